//! Keeps a replica that is loading its tables or replaying the log from taking in rows that it has no room for.
//!
//! Holding back input does not slow rows that the log already has. So the replica waits until room is freed. If the log
//! drops something meanwhile, the replica starts again and leaves that out, since it would never reach the tick that does.
//!
//! Those rows were admitted when they had room, and a process that starts again has given that room up. So until the
//! replay ends they may spill into most of the disk's reserve.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::Catalog;
use deltaflow_dataflow::MemoryBudget;
use deltaflow_log::{Write, Writer};
use deltaflow_model::Result;

use super::build::superseded;
use super::process::{Process, STATS_EVERY};
use super::resources::{MIN_BLAMED_BYTES, shortage};
use crate::stats::{MemoryUse, Usage};

/// How often a replay that waits looks again. The memory of a process is measured about as often.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Lasts from a replica's start until it has read the log as far as that then reached.
pub(super) struct ReplayRoom {
    memory: Arc<MemoryBudget>,
    /// The catalog at the head of the log when the replica started.
    known: Arc<Catalog>,
    /// When the present period began, and the size of the rows that have been sent in it. Members report once in a period.
    period: (Instant, u64),
    has_warned: bool,
    _reserve: Arc<()>,
}

impl ReplayRoom {
    pub(super) fn new(memory: &Arc<MemoryBudget>, known: Arc<Catalog>) -> Self {
        Self {
            memory: memory.clone(),
            known,
            period: (Instant::now(), 0),
            has_warned: false,
            _reserve: memory.borrow_disk_reserve(),
        }
    }

    /// Counts `batches` that are sent to the engine.
    pub(super) fn note_sent(&mut self, batches: &[Write]) {
        self.period.1 += batches.iter().map(|(.., rows)| rows.value_bytes() as u64).sum::<u64>();
    }

    /// Whether the replay may go on now. Fails if it may not, and would need less room if it started again.
    pub(super) fn has_room(&mut self, writer: &Writer, process: &Process) -> Result<bool> {
        if self.period.0.elapsed() > STATS_EVERY {
            self.period = (Instant::now(), 0);
        }
        let allowed_bytes = least_allowance_bytes(process.health.lock().members.values());
        let is_full = self.memory.is_out_of_room() && shortage(MemoryUse::of(&self.memory)).is_some();
        if !is_full && allowed_bytes > 0 {
            return Ok(self.period.1 < allowed_bytes);
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "the rows in the log fit neither in memory nor on disk, so this replica waits: free some disk, drop a \
                 table or shorten its retention"
            );
        }
        let latest = writer.latest().catalog;
        let has_dropped = latest.version() > self.known.version() && self.known.surviving_in(&latest).is_some();
        if has_dropped { Err(superseded()) } else { Ok(false) }
    }
}

fn least_allowance_bytes<'a>(members: impl IntoIterator<Item = &'a Usage>) -> u64 {
    members.into_iter().map(allowance_bytes).min().unwrap_or(u64::MAX)
}

/// The rows that another process of the replica surely has room for until its next report, after this `usage`.
fn allowance_bytes(usage: &Usage) -> u64 {
    /// A row may be held by its table, a schedule of expiry, an index and a merge.
    const COPIES: u64 = 4;
    let Some(disk) = usage.disk() else { return u64::MAX };
    if disk.free_bytes < disk.reserve_bytes() && shortage(usage.memory()).is_some() {
        return 0;
    }
    let slack_bytes = usage.memory().budget_bytes.max(MIN_BLAMED_BYTES) / 10;
    disk.free_bytes.saturating_sub(disk.reserve_bytes() / 2).saturating_add(slack_bytes) / COPIES
}

#[test]
fn a_replay_goes_by_the_process_that_has_the_least_room() {
    let usage = |&(free_mib, resident_mib): &(u64, u64)| {
        let memory =
            MemoryUse { budget_bytes: 256 << 20, resident_bytes: resident_mib << 20, unspillable_bytes: 150 << 20 };
        let disk = deltaflow_model::DiskSpace { total_bytes: 1 << 40, free_bytes: free_mib << 20 };
        Usage::new(Vec::new(), memory, Some(disk))
    };
    let allowed_mib = |members: &[_]| least_allowance_bytes(&Vec::from_iter(members.iter().map(usage))) >> 20;
    assert!(allowed_mib(&[(10_000, 270)]) > 1000, "a process that can spill holds nothing up");
    assert_eq!(allowed_mib(&[(10_000, 200), (100, 200)]), 6, "all copies must fit in a tenth of the budget");
    assert_eq!(allowed_mib(&[(10_000, 200), (100, 270)]), 0);
}
