//! A probe of a table, and how one process of a replica answers it.

use deltaflow_dataflow::{ReadTime, SnapshotMiss, TableSnapshots};
use deltaflow_ir::{Probe, TableIndex};
use serde::{Deserialize, Serialize};

use super::{ProbeMiss, ProbeOutcome, probe_snapshots};

/// A request for rows of one index of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TableProbe {
    pub(super) index: TableIndex,
    pub(super) probe: Probe,
    pub(super) when: ReadTime,
    /// The weight of the updates that may be read.
    pub(super) max_weight: usize,
}

/// Answers `request` with the rows that the workers of one process hold. Returns `None` if their engine has stopped.
pub(crate) async fn answer_probe(snapshots: &TableSnapshots, request: &TableProbe) -> Option<ProbeOutcome> {
    Some(match snapshots.find(&request.index, &request.probe, request.when).await {
        Ok((time, probes)) => probe_snapshots(probes, request.max_weight).await.map(|parts| (time, parts)),
        Err(SnapshotMiss::NoIndex) => Err(ProbeMiss::NoIndex),
        Err(SnapshotMiss::Expired) => Err(ProbeMiss::Expired),
        Err(SnapshotMiss::Stopped) => return None,
    })
}
