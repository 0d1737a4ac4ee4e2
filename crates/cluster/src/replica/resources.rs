//! Finds the views that would exhaust a node's memory or disk.
//!
//! Being late is no reason to stop a view. But a late view costs space: its input waits on the worker's disk, and the
//! log is kept from where the view stands. A view is stopped when that, or its state, no longer fits.
//!
//! Invariant: no view is blamed for less than [`MIN_BLAMED_BYTES`]. See `journal/when-a-view-is-suspended.md`.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use deltaflow_ir::NodeId;
use deltaflow_model::{CommitTime, ViewId};

use super::trouble::{Cause, Trouble};
use crate::stats::Usage;

/// A node that cannot hold this much, on disk or in memory, has a problem that stopping a view would not cure. It is a
/// few times the size of the program itself.
const MIN_BLAMED_BYTES: u64 = 256 << 20;
/// The most log that a late view may keep from being trimmed, however large the worker's disk is. The stores' disks may
/// be smaller, and a restart replays it all. It is about a quarter of an hour of 400,000 narrow rows a second.
const MAX_HELD_LOG_BYTES: u64 = 16 << 30;
/// What a tick is counted as, besides its rows. This limits a view to a million ticks, which etcd can hold.
const TICK_BYTES: u64 = MAX_HELD_LOG_BYTES >> 20;
/// How finely [`LogVolume`] records the past.
const MARK_EVERY: Duration = Duration::from_secs(1);

/// How much log a replica has read, by time. Rows are counted at their size in memory, which is more than on disk.
#[derive(Default)]
pub(super) struct LogVolume {
    total_bytes: u64,
    /// Some times in rising order, each with the total up to and including its tick.
    marks: VecDeque<(CommitTime, u64)>,
}

impl LogVolume {
    /// Records a tick whose rows take `row_bytes`.
    pub(super) fn note_tick(&mut self, time: CommitTime, row_bytes: usize) {
        self.total_bytes += TICK_BYTES + row_bytes as u64;
        if self.marks.back().is_none_or(|&(last, _)| time.since(last) >= MARK_EVERY) {
            self.marks.push_back((time, self.total_bytes));
        }
    }

    /// About how much log there is after `from` and up to `to`.
    pub(super) fn between(&self, from: CommitTime, to: CommitTime) -> u64 {
        let total_at = |time| {
            let at = self.marks.partition_point(|&(marked, _)| marked < time);
            self.marks.get(at).map_or(self.total_bytes, |&(_, total)| total)
        };
        total_at(to).saturating_sub(total_at(from))
    }

    /// Forgets the times before `time`.
    pub(super) fn forget_before(&mut self, time: CommitTime) {
        while self.marks.pop_front_if(|(marked, _)| *marked < time).is_some() {}
    }
}

/// The trouble of a view that is `lag` behind, if the process with this `usage` cannot let it fall further behind. The
/// view consists of `nodes`, and keeps `log_bytes` of the log from being trimmed.
pub(super) fn lag_trouble(usage: &Usage, nodes: &[NodeId], lag: Duration, log_bytes: u64) -> Option<Trouble> {
    let own = usage.nodes.iter().filter(|stats| stats.waiting_bytes > 0 && nodes.contains(&stats.node));
    let held = log_bytes + own.map(|stats| stats.waiting_bytes as u64).sum::<u64>();
    let excess = if log_bytes > MAX_HELD_LOG_BYTES {
        "is kept for any view"
    } else if exceeds_disk(usage, held) {
        "the disk has left"
    } else {
        return None;
    };
    let reason = format!(
        "it is {} s behind, and the {} MiB of input that it has yet to work through are more than {excess}. \
         Make the query cheaper, or give the workers more cores",
        lag.as_secs(),
        held >> 20
    );
    Some(Trouble { cause: Cause::Slow, reason })
}

/// The view to blame if the process with this `usage` is running out of memory or disk, given the nodes of each view.
pub(super) fn state_trouble(usage: &Usage, footprints: &[(ViewId, &[NodeId])]) -> Option<(ViewId, Trouble)> {
    let mut bytes = HashMap::<NodeId, u64>::new();
    for stats in &usage.nodes {
        *bytes.entry(stats.node).or_default() += (stats.bytes + stats.spilled_bytes + stats.waiting_bytes) as u64;
    }
    let is_out_of_memory = usage.used_bytes > usage.budget_bytes.max(MIN_BLAMED_BYTES);
    if !is_out_of_memory && !exceeds_disk(usage, bytes.values().sum()) {
        return None;
    }
    let (view, held) = dominant_view(&bytes, footprints)?;
    let (cause, problem) = if is_out_of_memory {
        (Cause::Memory, "what cannot go to disk has filled --memory. Raise --memory, free some disk")
    } else if exceeds_disk(usage, held) {
        (Cause::Disk, "that is more than the disk has left. Give the workers more disk")
    } else {
        return None;
    };
    let reason = format!("it holds {} MiB on one node, and {problem}, or make the query keep fewer rows", held >> 20);
    Some((view, Trouble { cause, reason }))
}

/// Whether `held_bytes` are more than the disk has left. So a view that grows is stopped when it has taken half of the
/// room that it found, and the rest remains for merges, checkpoints and the log.
fn exceeds_disk(usage: &Usage, held_bytes: u64) -> bool {
    usage.free_disk_bytes.is_some_and(|free| held_bytes > free.max(MIN_BLAMED_BYTES))
}

/// Returns the view that holds more state than everything else together, if there is one, and how many bytes it holds.
///
/// The bytes of a node are divided equally among the views that use it. If no view stands out, then the machine is too
/// small, and stopping a view would not help.
fn dominant_view(bytes: &HashMap<NodeId, u64>, footprints: &[(ViewId, &[NodeId])]) -> Option<(ViewId, u64)> {
    let mut readers = HashMap::<NodeId, u64>::new();
    footprints.iter().flat_map(|&(_, nodes)| nodes).for_each(|&node| *readers.entry(node).or_default() += 1);
    let share = |node: &NodeId| bytes.get(node).map_or(0, |bytes| bytes / readers[node]);
    let shares = footprints.iter().map(|(view, nodes)| (*view, nodes.iter().map(share).sum::<u64>()));
    shares.max_by_key(|&(_, held)| held).filter(|&(_, held)| 2 * held > bytes.values().sum())
}

#[cfg(test)]
#[path = "resources_tests.rs"]
mod tests;
