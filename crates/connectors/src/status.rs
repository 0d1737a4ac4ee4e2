//! The status of each connector. It is read from the log, so every gateway reports the same.

use std::collections::BTreeMap;

use deltaflow_catalog::{Catalog, Connector, ConnectorKind, Flow, Item};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Field, Value};

use crate::lease::ConnectorLease;
use crate::offsets::{committed_offsets, committed_refusals};
use crate::report::{ConnectorReport, ConnectorState, SourceLag};
use crate::table_sink;

/// A connector's state and progress, as of one position in the log.
pub struct ConnectorStatus {
    state: ConnectorState,
    /// How many records a Kafka source has yet to commit. Each lag is `None` until the connector has reported it.
    pub lag_records: Option<u64>,
    /// How much of the write-ahead log a PostgreSQL source has yet to commit.
    pub lag_bytes: Option<u64>,
    /// How far a sink trails the log, or its spool does.
    pub lag_ms: Option<u64>,
    /// The address of the gateway that runs the connector.
    pub gateway: Option<String>,
    /// What a sink into a table has last had to go on without, for good. It quotes no row.
    pub missed: Option<String>,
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
        let followed =
            position.catalog.spool(connector.id).and_then(|_| table_sink::offset_of(connector.id, position).0);
        let lag_ms = followed.or(report.delivered).map(|time| position.time.0.saturating_sub(time.0));
        let missed = table_sink::missed_by(connector, position).map(String::from);
        Self { state, lag_records, lag_bytes, lag_ms, gateway, missed, report }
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

    /// Whether a sink is going on without some of its view's rows, or has done so.
    pub fn lacks_rows(&self) -> bool {
        self.missed.is_some()
            || self.state == ConnectorState::Running && self.lag_ms.is_some() && self.error().is_some()
    }

    /// Whether the connector should be running and is not.
    pub fn is_stalled(&self) -> bool {
        !matches!(self.state, ConnectorState::Snapshotting | ConnectorState::Running | ConnectorState::Paused)
    }
}

/// Those of the tables and views with these `names` that may lack some of a source's rows at `position`, each with what is
/// the matter with that source, such as `is failing`.
pub fn stale_among<'a>(
    position: &Position,
    names: impl IntoIterator<Item = &'a String>,
) -> Vec<(&'a String, &'static str)> {
    let catalog = &position.catalog;
    let mut troubles = BTreeMap::new();
    for source in catalog.connectors().filter(|connector| connector.kind() == ConnectorKind::Source) {
        if let Some(trouble) = trouble_of(source, position) {
            troubles.extend(source.relations().into_iter().map(|table| (table, trouble)));
        }
    }
    if troubles.is_empty() {
        return Vec::new();
    }
    let trouble_behind = |name: &String| match catalog.get(name) {
        Some(Item::View(view)) => catalog.tables_read_by(view).iter().find_map(|it| troubles.get(&*it.name).copied()),
        _ => troubles.get(name.as_str()).copied(),
    };
    names.into_iter().filter_map(|name| Some((name, trouble_behind(name)?))).collect()
}

/// Whether the view with this `name` is [stale](stale_among).
pub(crate) fn is_stale(position: &Position, name: &String) -> bool {
    !stale_among(position, [name]).is_empty()
}

fn trouble_of(source: &Connector, position: &Position) -> Option<&'static str> {
    let report = ConnectorStatus::of(source, position).report;
    let has_refused = report.refused_rows > Some(0);
    match &source.flow {
        _ if source.paused => Some("is paused"),
        _ if report.error.is_some() => Some("is failing"),
        _ if report.is_kept_waiting => Some("gets no answer"),
        Flow::KafkaSource(_) if report.state == ConnectorState::Snapshotting => Some("is loading a snapshot"),
        Flow::PostgresSource(inflow) if !inflow.state.is_loaded => Some("is loading a snapshot"),
        Flow::PostgresSource(inflow) if !(inflow.sets_rows_aside && has_refused) => None,
        _ if has_refused || committed_refusals(position, source.id) > report.counted_refusals => {
            Some("has set records aside")
        }
        _ => None,
    }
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
        if kind == ConnectorKind::Source {
            let is_exact = if let Flow::KafkaSource(inflow) = &connector.flow { inflow.is_exact() } else { None };
            row.push(is_exact.map_or(Value::Null, |is_exact| Value::Word(is_exact.into())));
        } else {
            row.push(text(status.missed.as_deref()));
        }
        (row, 1)
    };
    let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
    let connectors = catalog.connectors().filter(|connector| connector.kind() == kind);
    Chunk::from_rows(&layouts, connectors.map(|it| row(it)))
}
