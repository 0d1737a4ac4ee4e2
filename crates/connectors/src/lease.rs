//! Decides which gateway node runs a connector.
//!
//! The lease is a connector record in the log, which its holder renews every second together with its
//! [`ConnectorReport`]. The lease's age is measured in the log's running time, so it does not depend on any gateway's
//! clock, and no lease expires during an outage of the log.

use std::time::Duration;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::{ConnectorRecord, ConnectorRecordId, Position, Writer};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::report::{ConnectorReport, ConnectorState, StatusReporter};

const RENEW_EVERY: Duration = Duration::from_secs(1);
/// How long a lease lasts without a renewal.
const TERM: Duration = Duration::from_secs(3);
/// After this many renewals in a row that report a failure, another node may take the lease. The holder may be the only
/// node that cannot reach the brokers or the replicas.
const FAILURES_ALLOWED: u32 = 15;
/// The longest random pause before a standby checks a lease. The randomness spreads connectors over the nodes.
const LOOK_WITHIN_MS: u64 = 400;

/// This process, as a competitor for leases.
#[derive(Clone)]
pub(crate) struct LeaseCandidate {
    /// A random number that tells this process from an earlier one at the same address.
    instance: u64,
    address: String,
}

/// A connector's lease, as the log stores it in JSON.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConnectorLease {
    instance: u64,
    pub address: String,
    pub report: ConnectorReport,
    /// For how many renewals in a row the holder has been failing.
    failures: u32,
    /// The log's running time since the last renewal.
    #[serde(skip)]
    age: Duration,
}

impl ConnectorLease {
    /// Returns the connector's lease at `position`, or `None` if no node has claimed it yet.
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

    /// Waits until this process holds the lease. The returned reporter starts from the previous holder's report.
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

    /// Keeps renewing the lease, and returns once another node has it or might have it.
    pub(crate) async fn hold(&self, writer: &Writer, connector: ConnectorId, reporter: &StatusReporter) {
        let renew = async {
            loop {
                let position = writer.latest();
                let report = reporter.read();
                let lease = ConnectorLease::at(&position, connector).filter(|lease| lease.instance == self.instance);
                let Some(ConnectorLease { failures, .. }) = lease else { return };
                let failures = if report.state == ConnectorState::Failing { failures.saturating_add(1) } else { 0 };
                // A failed renewal is ignored: while the log takes no input, it takes no other node's claim either.
                _ = tokio::join!(
                    writer.put_record(self.claim(&position, connector, report, failures)),
                    sleep(RENEW_EVERY)
                );
            }
        };
        // A node that sees no new tick for a whole term cannot tell whether it still holds the lease.
        let lose_contact = async {
            let mut last_seen = None;
            while last_seen.replace(writer.latest().next) != last_seen {
                sleep(TERM).await;
            }
        };
        tokio::select! {
            () = renew => {}
            () = lose_contact => {}
        }
    }

    /// Makes the next revision of the lease record. The log refuses it if another node has written that revision first.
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
            read_from: None,
            id,
            revision: position.connector_records.revision(id) + 1,
            note: note.expect("it is plain data").into(),
        }
    }
}

fn lease_id(connector: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(connector, 0)
}
