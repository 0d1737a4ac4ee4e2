//! Decides which gateway runs a connector.
//!
//! The lease is a bookmark that its holder renews every second, with its [`ConnectorReport`]. Its age is measured in the log's
//! running time, so no gateway's clock has a say, and an outage of the log expires nothing.

use std::time::Duration;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::{ConnectorRecord, ConnectorRecordId, Position, Writer};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::report::{ConnectorReport, ConnectorState, StatusReporter};

const RENEW_EVERY: Duration = Duration::from_secs(1);
const TERM: Duration = Duration::from_secs(3);
/// A holder that has been failing for this many renewals may be the only one that can't reach the brokers or the replicas.
const FAILURES_ALLOWED: u32 = 15;
/// Standbys look at random moments within this, so that connectors spread among them.
const LOOK_WITHIN_MS: u64 = 400;

#[derive(Clone)]
pub(crate) struct LeaseCandidate {
    /// Tells it from an earlier process at the same address.
    instance: u64,
    address: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ConnectorLease {
    instance: u64,
    pub address: String,
    pub report: ConnectorReport,
    /// For how many renewals in a row the holder has been failing.
    failures: u32,
    #[serde(skip)]
    age: Duration,
}

impl ConnectorLease {
    pub(crate) fn at(position: &Position, connector: ConnectorId) -> Option<Self> {
        let (log_record, placed_at) = position.connector_records.get(lease_id(connector))?;
        Some(Self { age: position.running - placed_at, ..serde_json::from_slice(&log_record.note).ok()? })
    }

    pub(crate) fn has_lapsed(&self) -> bool {
        self.age > TERM
    }

    fn is_open_to(&self, candidate: &LeaseCandidate) -> bool {
        self.instance == candidate.instance || self.has_lapsed() || self.failures > FAILURES_ALLOWED
    }
}

impl LeaseCandidate {
    pub(crate) fn new(address: String) -> Self {
        Self { instance: fastrand::u64(..), address }
    }

    /// Waits for the lease. The gauge starts from the last holder's report.
    pub(crate) async fn win(&self, writer: &Writer, connector: ConnectorId) -> StatusReporter {
        loop {
            sleep(Duration::from_millis(fastrand::u64(..LOOK_WITHIN_MS))).await;
            let position = writer.latest();
            let lease = ConnectorLease::at(&position, connector);
            if lease.as_ref().is_none_or(|lease| lease.is_open_to(self)) {
                let report = lease.map(|lease| lease.report.handed_over()).unwrap_or_default();
                if let Ok(Some(_)) = writer.put_record(self.claim(&position, connector, report.clone(), 0)).await {
                    return StatusReporter::new(report);
                }
            }
        }
    }

    /// Renews the lease, and returns when another has it or might.
    pub(crate) async fn hold(&self, writer: &Writer, connector: ConnectorId, reporter: &StatusReporter) {
        let renew = async {
            loop {
                let (position, report) = (writer.latest(), reporter.read());
                let lease = ConnectorLease::at(&position, connector).filter(|lease| lease.instance == self.instance);
                let Some(ConnectorLease { failures, .. }) = lease else { return };
                let failures = if report.state == ConnectorState::Failing { failures.saturating_add(1) } else { 0 };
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

    fn claim(
        &self,
        position: &Position,
        connector: ConnectorId,
        report: ConnectorReport,
        failures: u32,
    ) -> ConnectorRecord {
        let Self { instance, address } = self.clone();
        let note = serde_json::to_vec(&ConnectorLease { instance, address, report, failures, age: Duration::ZERO });
        let id = lease_id(connector);
        ConnectorRecord {
            id,
            revision: position.connector_records.revision(id) + 1,
            note: note.expect("it is plain data").into(),
        }
    }
}

fn lease_id(connector: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(connector, 0)
}
