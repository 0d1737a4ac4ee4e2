//! Decides which gateway runs a connector.
//!
//! The lease is a bookmark that its holder renews every second, with its [`Report`]. Its age is measured in the log's
//! running time, so no gateway's clock has a say, and an outage of the log expires nothing.

use std::time::Duration;

use deltaflow_log::{ConnectorRecord, ConnectorRecordId, Position, Writer};
use deltaflow_plan::ConnectorId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::status::{Gauge, Report, State};

const RENEW_EVERY: Duration = Duration::from_secs(1);
const TERM: Duration = Duration::from_secs(3);
/// A holder that has been failing for this many renewals may be the only one that can't reach the brokers or the replicas.
const FAILURES_ALLOWED: u32 = 15;
/// Standbys look at random moments within this, so that connectors spread among them.
const LOOK_WITHIN_MS: u64 = 400;

#[derive(Clone)]
pub(super) struct Candidate {
    /// Tells it from an earlier process at the same address.
    instance: u64,
    address: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Lease {
    instance: u64,
    pub address: String,
    pub report: Report,
    /// For how many renewals in a row the holder has been failing.
    failures: u32,
    #[serde(skip)]
    age: Duration,
}

impl Lease {
    pub(super) fn at(position: &Position, connector: ConnectorId) -> Option<Self> {
        let (bookmark, placed_at) = position.connector_records.get(bookmark_of(connector))?;
        Some(Self { age: position.running - placed_at, ..serde_json::from_slice(&bookmark.note).ok()? })
    }

    pub(super) fn has_lapsed(&self) -> bool {
        self.age > TERM
    }

    fn is_open_to(&self, candidate: &Candidate) -> bool {
        self.instance == candidate.instance || self.has_lapsed() || self.failures > FAILURES_ALLOWED
    }
}

impl Candidate {
    pub(super) fn new(address: String) -> Self {
        Self { instance: fastrand::u64(..), address }
    }

    /// Waits for the lease. The gauge starts from the last holder's report.
    pub(super) async fn win(&self, writer: &Writer, connector: ConnectorId) -> Gauge {
        loop {
            sleep(Duration::from_millis(fastrand::u64(..LOOK_WITHIN_MS))).await;
            let position = writer.latest();
            let lease = Lease::at(&position, connector);
            if lease.as_ref().is_none_or(|lease| lease.is_open_to(self)) {
                let report = lease.map(|lease| lease.report.handed_over()).unwrap_or_default();
                if let Ok(Some(_)) = writer.put_record(self.claim(&position, connector, report.clone(), 0)).await {
                    return Gauge::new(report);
                }
            }
        }
    }

    /// Renews the lease, and returns when another has it or might.
    pub(super) async fn hold(&self, writer: &Writer, connector: ConnectorId, gauge: &Gauge) {
        let renew = async {
            loop {
                let (position, report) = (writer.latest(), gauge.read());
                let lease = Lease::at(&position, connector).filter(|lease| lease.instance == self.instance);
                let Some(Lease { failures, .. }) = lease else { return };
                let failures = if report.state == State::Failing { failures.saturating_add(1) } else { 0 };
                // If the log is taking no input, it is taking no rival's claim either.
                _ = tokio::join!(
                    writer.put_record(self.claim(&position, connector, report, failures)),
                    sleep(RENEW_EVERY)
                );
            }
        };
        let lose_touch = async {
            let mut heard = None;
            while heard.replace(writer.latest().next) != heard {
                sleep(TERM).await;
            }
        };
        tokio::select! {
            () = renew => {}
            () = lose_touch => {}
        }
    }

    fn claim(&self, position: &Position, connector: ConnectorId, report: Report, failures: u32) -> ConnectorRecord {
        let Self { instance, address } = self.clone();
        let note = serde_json::to_vec(&Lease { instance, address, report, failures, age: Duration::ZERO });
        let id = bookmark_of(connector);
        ConnectorRecord {
            id,
            revision: position.connector_records.revision(id) + 1,
            note: note.expect("it is plain data").into(),
        }
    }
}

fn bookmark_of(connector: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(connector, 0)
}
