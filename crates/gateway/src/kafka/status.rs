//! How each connector fares. It is read from the log, so every gateway gives the same account.

use deltaflow_log::Position;
use deltaflow_model::{Chunk, CommitTime, Error, Field, Value};
use deltaflow_plan::{Catalog, Connector, ConnectorKind, Flow};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::lease::Lease;
use super::source::Offsets;
use crate::read::Answer;

/// A report travels in a tick.
const LONGEST_ERROR_BYTES: usize = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// No gateway has it, or one has and is finding its place.
    #[default]
    Starting,
    Running,
    Failing,
    Paused,
}

/// What the holder of a lease says of its work.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub state: State,
    error: Option<String>,
    /// A source's.
    records_behind: Option<u64>,
    /// A sink's.
    delivered: Option<CommitTime>,
}

/// Where an instance keeps its report, for the next renewal to pick up.
pub(super) struct Gauge(Mutex<Report>);

pub(crate) struct Standing {
    state: State,
    /// A source's in records, and a sink's in milliseconds.
    pub lag: Option<u64>,
    gateway: Option<String>,
    report: Report,
}

impl Report {
    /// An error stands until somebody gets past it.
    pub(super) fn handed_over(self) -> Self {
        Self { state: if self.error.is_some() { State::Failing } else { State::Starting }, ..self }
    }
}

impl Gauge {
    pub(super) fn new(report: Report) -> Self {
        Self(Mutex::new(report))
    }

    pub(super) fn read(&self) -> Report {
        self.0.lock().clone()
    }

    pub(super) fn behind(&self, records: u64) {
        *self.0.lock() = Report { state: State::Running, records_behind: Some(records), ..Report::default() };
    }

    pub(super) fn delivered(&self, time: CommitTime) {
        *self.0.lock() = Report { state: State::Running, delivered: Some(time), ..Report::default() };
    }

    /// It has reached the brokers, but has long work to do before it runs. Nobody should take that from it.
    pub(super) fn recovering(&self) {
        self.0.lock().state = State::Starting;
    }

    /// Says whether that is news.
    pub(super) fn fail(&self, Error { message, .. }: &Error) -> bool {
        let mut report = self.0.lock();
        report.state = State::Failing;
        report.error.replace(message[..message.floor_char_boundary(LONGEST_ERROR_BYTES)].into()).is_none()
    }
}

impl Standing {
    pub(crate) fn of(connector: &Connector, position: &Position) -> Self {
        let lease = Lease::at(position, connector.id);
        let report = lease.as_ref().map(|lease| lease.report.clone()).unwrap_or_default();
        let gateway = lease.filter(|lease| !lease.has_lapsed() && !connector.paused).map(|lease| lease.address);
        let state = match gateway {
            _ if connector.paused => State::Paused,
            Some(_) => report.state,
            None => report.clone().handed_over().state,
        };
        let lag = report.records_behind.or(report.delivered.map(|time| position.time.0.saturating_sub(time.0)));
        Self { state, lag, gateway, report }
    }

    /// Whether it should be running and is not.
    pub(crate) fn is_stalled(&self) -> bool {
        !matches!(self.state, State::Running | State::Paused)
    }
}

/// The answer to `SHOW SOURCES` or `SHOW SINKS`, whose `fields` come from the binder.
pub(crate) fn list(head: &Position, catalog: &Catalog, kind: ConnectorKind, fields: Vec<Field>) -> Answer {
    let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
    let number = |number: Option<u64>| number.map_or(Value::Null, |number| Value::Word(number as i64));
    let row = |connector: &Connector| {
        let Standing { state, lag, gateway, report } = Standing::of(connector, head);
        let (relation, position) = match &connector.flow {
            Flow::Source(inflow) => {
                let offsets = Offsets::at(head, connector.id).map(|offsets| offsets.to_string());
                (&inflow.table, text(offsets.as_deref()))
            }
            Flow::Sink(outflow) => (&outflow.view, number(report.delivered.map(|time| time.0))),
        };
        let state = format!("{state:?}").to_lowercase();
        let described = [&connector.name, relation, &connector.topic, &connector.brokers.addresses, &state];
        let progress = [number(lag), position, text(gateway.as_deref()), text(report.error.as_deref())];
        (described.into_iter().map(|it| Value::from(&**it)).chain(progress).collect::<Vec<_>>(), 1)
    };
    let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
    let connectors = catalog.connectors().filter(|connector| connector.kind() == kind);
    Answer { time: head.time, rows: Chunk::from_rows(&layouts, connectors.map(|it| row(it))), fields }
}
