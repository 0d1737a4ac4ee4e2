//! The status of each connector. It is read from the log, so every gateway reports the same.

use deltaflow_catalog::{Catalog, Connector, ConnectorKind, Flow};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Field, Value};

use crate::lease::ConnectorLease;
use crate::offsets::committed_offsets;
use crate::report::{ConnectorReport, ConnectorState};

/// A connector's state and progress, as of one position in the log.
pub struct ConnectorStatus {
    state: ConnectorState,
    /// How far the connector is behind: in records for a source, and in milliseconds for a sink. It is `None` until the
    /// connector has reported progress.
    pub lag: Option<u64>,
    gateway: Option<String>,
    report: ConnectorReport,
}

impl ConnectorStatus {
    /// Reads the status of `connector` from its lease at `position`.
    pub fn of(connector: &Connector, position: &Position) -> Self {
        let lease = ConnectorLease::at(position, connector.id);
        let report = lease.as_ref().map(|lease| lease.report.clone()).unwrap_or_default();
        let gateway = lease.filter(|lease| !lease.has_lapsed() && !connector.paused).map(|lease| lease.address);
        let state = match gateway {
            _ if connector.paused => ConnectorState::Paused,
            Some(_) => report.state,
            None => report.clone().handed_over().state,
        };
        let lag = report.records_behind.or(report.delivered.map(|time| position.time.0.saturating_sub(time.0)));
        Self { state, lag, gateway, report }
    }

    /// Whether the connector should be running and is not.
    pub fn is_stalled(&self) -> bool {
        !matches!(self.state, ConnectorState::Running | ConnectorState::Paused)
    }
}

/// Returns the rows of `SHOW SOURCES` or `SHOW SINKS`, whose `fields` come from the binder.
pub fn list(head: &Position, catalog: &Catalog, kind: ConnectorKind, fields: &[Field]) -> Chunk {
    let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
    let number = |number: Option<u64>| number.map_or(Value::Null, |number| Value::Word(number as i64));
    let row = |connector: &Connector| {
        let ConnectorStatus { state, lag, gateway, report } = ConnectorStatus::of(connector, head);
        let (relation, position) = match &connector.flow {
            Flow::Source(inflow) => (&inflow.table, text(committed_offsets(head, connector.id))),
            Flow::Sink(outflow) => (&outflow.view, number(report.delivered.map(|time| time.0))),
        };
        let state = format!("{state:?}").to_lowercase();
        let described = [&connector.name, relation, &connector.topic, &connector.brokers.addresses, &state];
        let progress = [number(lag), position, text(gateway.as_deref()), text(report.error.as_deref())];
        (described.into_iter().map(|it| Value::from(&**it)).chain(progress).collect::<Vec<_>>(), 1)
    };
    let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
    let connectors = catalog.connectors().filter(|connector| connector.kind() == kind);
    Chunk::from_rows(&layouts, connectors.map(|it| row(it)))
}
