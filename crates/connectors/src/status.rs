//! The status of each connector. It is read from the log, so every gateway reports the same.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Connector, ConnectorKind, Item};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Field, Value};

use crate::lease::ConnectorLease;
use crate::offsets::committed_offsets;
use crate::report::{ConnectorReport, ConnectorState, SourceLag};

/// A connector's state and progress, as of one position in the log.
pub struct ConnectorStatus {
    state: ConnectorState,
    /// How many records a Kafka source has yet to commit. Each lag is `None` until the connector has reported it.
    pub lag_records: Option<u64>,
    /// How much of the write-ahead log a PostgreSQL source has yet to commit.
    pub lag_bytes: Option<u64>,
    /// How far a sink trails the log.
    pub lag_ms: Option<u64>,
    /// The address of the gateway that runs the connector.
    pub gateway: Option<String>,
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
        let lag_records = if let Some(SourceLag::Records(records)) = report.behind { Some(records) } else { None };
        let lag_bytes = if let Some(SourceLag::Bytes(bytes)) = report.behind { Some(bytes) } else { None };
        let lag_ms = report.delivered.map(|time| position.time.0.saturating_sub(time.0));
        Self { state, lag_records, lag_bytes, lag_ms, gateway, report }
    }

    /// The connector's state in a word, such as `running`.
    pub fn state_name(&self) -> String {
        format!("{:?}", self.state).to_lowercase()
    }

    /// The last error, unless the connector has made progress since.
    pub fn error(&self) -> Option<&str> {
        self.report.error.as_deref()
    }

    /// How many records a source has set aside that nobody has dealt with, or `None` until it has counted them.
    pub fn refused_rows(&self) -> Option<u64> {
        self.report.refused_rows
    }

    /// Whether the connector should be running and is not.
    pub fn is_stalled(&self) -> bool {
        !matches!(self.state, ConnectorState::Snapshotting | ConnectorState::Running | ConnectorState::Paused)
    }
}

/// Those of the tables and views with these `names` that get rows from a source which is failing at `position`.
pub fn stale_among<'a>(position: &Position, names: impl IntoIterator<Item = &'a String>) -> Vec<&'a String> {
    let catalog = &position.catalog;
    let sources = catalog.connectors().filter(|connector| connector.kind() == ConnectorKind::Source);
    let failing = sources.filter(|source| ConnectorStatus::of(source, position).error().is_some());
    let stopped = BTreeSet::from_iter(failing.flat_map(|source| source.relations()));
    let is_stale = |name: &&String| match catalog.get(name) {
        Some(Item::View(view)) => catalog.tables_read_by(view).iter().any(|table| stopped.contains(&*table.name)),
        _ => stopped.contains(name.as_str()),
    };
    if stopped.is_empty() { Vec::new() } else { names.into_iter().filter(is_stale).collect() }
}

/// Returns the rows of `SHOW SOURCES` or `SHOW SINKS`, whose `fields` come from the binder.
pub fn list(head: &Position, catalog: &Catalog, kind: ConnectorKind, fields: &[Field]) -> Chunk {
    let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
    let number = |number: Option<u64>| number.map_or(Value::Null, |number| Value::Word(number as i64));
    let row = |connector: &Connector| {
        let status = ConnectorStatus::of(connector, head);
        let system = connector.system();
        let relations = connector.relations().join(", ");
        let state = status.state_name();
        let described =
            [&*connector.name, system, &relations, &connector.endpoint.addresses, &connector.resource, &state];
        let mut row = Vec::from(described.map(Value::from));
        match kind {
            ConnectorKind::Source => {
                row.extend([status.refused_rows(), status.lag_records, status.lag_bytes].map(number));
                row.push(text(committed_offsets(head, connector.id)));
            }
            ConnectorKind::Sink => row.extend([status.lag_ms, status.report.delivered.map(|time| time.0)].map(number)),
        }
        row.extend([status.gateway.as_deref(), status.error()].map(text));
        (row, 1)
    };
    let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
    let connectors = catalog.connectors().filter(|connector| connector.kind() == kind);
    Chunk::from_rows(&layouts, connectors.map(|it| row(it)))
}
