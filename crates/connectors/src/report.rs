//! The progress report that a running connector publishes with each renewal of its lease.

use deltaflow_model::{CommitTime, Error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A report travels in a tick.
const MAX_ERROR_BYTES: usize = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ConnectorState {
    /// No gateway has it, or one has and is finding its place.
    #[default]
    Starting,
    Running,
    Failing,
    Paused,
}

/// What the holder of a lease says of its work.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ConnectorReport {
    pub state: ConnectorState,
    pub error: Option<String>,
    /// A source's.
    pub records_behind: Option<u64>,
    /// A sink's.
    pub delivered: Option<CommitTime>,
}

/// Where an instance keeps its report, for the next renewal to pick up.
pub(crate) struct StatusReporter(Mutex<ConnectorReport>);

impl ConnectorReport {
    /// An error stands until somebody gets past it.
    pub(crate) fn handed_over(self) -> Self {
        Self { state: if self.error.is_some() { ConnectorState::Failing } else { ConnectorState::Starting }, ..self }
    }
}

impl StatusReporter {
    pub(crate) fn new(report: ConnectorReport) -> Self {
        Self(Mutex::new(report))
    }

    pub(crate) fn read(&self) -> ConnectorReport {
        self.0.lock().clone()
    }

    pub(crate) fn behind(&self, records: u64) {
        *self.0.lock() = ConnectorReport {
            state: ConnectorState::Running,
            records_behind: Some(records),
            ..ConnectorReport::default()
        };
    }

    pub(crate) fn delivered(&self, time: CommitTime) {
        *self.0.lock() =
            ConnectorReport { state: ConnectorState::Running, delivered: Some(time), ..ConnectorReport::default() };
    }

    /// It has reached the brokers, but has long work to do before it runs. Nobody should take that from it.
    pub(crate) fn recovering(&self) {
        self.0.lock().state = ConnectorState::Starting;
    }

    /// Says whether that is news.
    pub(crate) fn fail(&self, Error { message, .. }: &Error) -> bool {
        let mut report = self.0.lock();
        report.state = ConnectorState::Failing;
        report.error.replace(message[..message.floor_char_boundary(MAX_ERROR_BYTES)].into()).is_none()
    }
}
