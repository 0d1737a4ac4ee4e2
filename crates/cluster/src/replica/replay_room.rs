//! Keeps a replica that is loading its tables or replaying the log from taking in rows that it has no room for.
//!
//! Holding back input does not slow rows that the log already has. So the replica waits until room is freed. If the log
//! drops something meanwhile, the replica starts again and leaves that out, since it would never reach the tick that does.
//!
//! Those rows were admitted when they had room, and a process that starts again has given that room up. So until the
//! replay ends they may spill into most of the disk's reserve.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_dataflow::MemoryBudget;
use deltaflow_log::Writer;
use deltaflow_model::Result;

use super::build::superseded;
use super::resources::shortage;
use crate::stats::MemoryUse;

/// How often a replay that waits looks again. The memory of a process is measured about as often.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Lasts from a replica's start until it has read the log as far as that then reached.
pub(super) struct ReplayRoom {
    memory: Arc<MemoryBudget>,
    /// The catalog at the head of the log when the replica started.
    known: Arc<Catalog>,
    has_warned: bool,
    _reserve: Arc<()>,
}

impl ReplayRoom {
    pub(super) fn new(memory: &Arc<MemoryBudget>, known: Arc<Catalog>) -> Self {
        Self { memory: memory.clone(), known, has_warned: false, _reserve: memory.borrow_disk_reserve() }
    }

    /// Whether the replay may go on now. Fails if it may not, and would need less room if it started again.
    pub(super) fn has_room(&mut self, writer: &Writer) -> Result<bool> {
        if !self.memory.is_out_of_room() || shortage(MemoryUse::of(&self.memory)).is_none() {
            return Ok(true);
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
