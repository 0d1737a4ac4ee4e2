//! Finds the views that would exhaust a node's memory or disk.
//!
//! Being late is no reason to stop a view. But a late view costs space: its input waits on the worker's disk, and the
//! log is kept from where the view stands. A view is stopped when that, or its state, no longer fits.
//!
//! When state fills a process's memory, input is held back first. If that does not help, the costliest views are stopped,
//! a few at a time, until there is room. Ad-hoc and live queries go first.
//!
//! Invariant: no named view is blamed for a shortage unless the views hold more than the tables. See `journal/when-a-view-is-suspended.md`.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;

use deltaflow_dataflow::NodeStats;
use deltaflow_ir::NodeId;
use deltaflow_model::{CommitTime, ViewId};

use super::trouble::{Cause, Trouble};
use crate::host::MAX_HELD_LOG_BYTES;
use crate::stats::{CAUGHT_UP_WITHIN, MemoryUse, Usage};

/// A node that cannot hold this much, on disk or in memory, has a problem that stopping a view would not cure. It is a
/// few times the size of the program itself.
pub(super) const MIN_BLAMED_BYTES: u64 = 256 << 20;
/// What a tick is counted as, besides its rows. This limits a view to a million ticks, which etcd can hold.
const TICK_BYTES: u64 = MAX_HELD_LOG_BYTES >> 20;
/// How finely [`LogVolume`] records the past.
const MARK_EVERY: Duration = Duration::from_secs(1);
/// How long memory must stay short, with input held back, before a view is blamed. Bursts and merges end sooner.
const SHORT_FOR: Duration = Duration::from_secs(5);
/// How long a view that was stopped is given to free its memory and disk, before another is blamed.
const FREED_WITHIN: Duration = Duration::from_secs(3);
/// The views that are blamed together hold at least this fraction of the state.
const BLAMED_FRACTION: u64 = 10;

/// How short of memory a process is, because of state that cannot go to disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Shortage {
    /// The process should be given no more rows.
    Short,
    /// The process will soon be killed, unless state is freed.
    Critical,
}

/// Chooses the views to stop when a replica runs out of memory or disk, and paces those choices.
#[derive(Default)]
pub(super) struct LastResort {
    short_since: Option<Duration>,
    /// The choice stands for as long as its cause does, since the replicas need some seconds to act on it.
    blamed: Vec<(ViewId, Trouble)>,
    rests_until: Duration,
    /// The time of the last tick that had been read at the previous review.
    read_through: CommitTime,
}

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
/// view consists of `nodes`, and keeps `log_bytes` of the log from being trimmed, where `max_log_bytes` are allowed.
pub(super) fn lag_trouble(
    usage: &Usage,
    nodes: &[NodeId],
    lag: Duration,
    log_bytes: u64,
    max_log_bytes: u64,
) -> Option<Trouble> {
    let own = usage.nodes.iter().filter(|stats| stats.waiting_bytes > 0 && nodes.contains(&stats.node));
    let held = log_bytes + own.map(|stats| stats.waiting_bytes as u64).sum::<u64>();
    let excess = if log_bytes > max_log_bytes {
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

/// How short of memory a process is, if it is.
///
/// Eviction aims well below the budget, so a process that is over it has little left to evict. A burst of other work can
/// take it there too, but neither refusing rows nor stopping a view is called for unless state has a real part in it.
pub(crate) fn shortage(MemoryUse { budget_bytes, resident_bytes, unspillable_bytes }: MemoryUse) -> Option<Shortage> {
    if budget_bytes < MIN_BLAMED_BYTES {
        return (unspillable_bytes > MIN_BLAMED_BYTES).then_some(Shortage::Critical);
    }
    let is_mostly_state = unspillable_bytes > budget_bytes / 2;
    let overrun = resident_bytes.saturating_sub(budget_bytes);
    if overrun > budget_bytes / 20 && unspillable_bytes > budget_bytes / 6 {
        Some(if is_mostly_state { Shortage::Critical } else { Shortage::Short })
    } else {
        (overrun > 0 && is_mostly_state).then_some(Shortage::Short)
    }
}

impl LastResort {
    /// Whether a replica that has read the log through `position`, and is to be reviewed now, is still being fed old
    /// ticks. One that is stuck on a single large time, as when a table expires after an outage, is given no more rows.
    pub(super) fn is_replaying(&mut self, position: CommitTime, head: CommitTime) -> bool {
        let has_read_more = std::mem::replace(&mut self.read_through, position) < position;
        has_read_more && head.since(position) > CAUGHT_UP_WITHIN
    }

    /// The troubles at `now` of a replica whose processes have these `usages`, given the nodes of each view. They include
    /// one of [`Trouble::WHOLE_REPLICA`] if it has run out of room, whether or not any view is to blame.
    ///
    /// The `queries` are those of the views that are ad-hoc or live queries. While a replica `is_replaying`, holding back input
    /// gives it no relief, so it does not count as having been tried.
    pub(super) fn review(
        &mut self,
        now: Duration,
        usages: &[Usage],
        footprints: &[(ViewId, &[NodeId])],
        queries: &HashSet<ViewId>,
        is_replaying: bool,
    ) -> Vec<(ViewId, Trouble)> {
        if self.blamed.iter().any(|(blamed, _)| footprints.iter().all(|(view, _)| view != blamed)) {
            *self = Self { rests_until: now + FREED_WITHIN, ..Self::default() };
        }
        let is_short = !is_replaying && usages.iter().any(|usage| shortage(usage.memory()).is_some());
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        let has_lasted = self.short_since.is_some_and(|since| now - since >= SHORT_FOR);

        let exhausted = usages.iter().filter_map(|usage| exhaustion(usage, footprints, queries, has_lasted));
        let Some((trouble, blamed)) = exhausted.max_by_key(|(trouble, _)| trouble.cause) else {
            self.blamed.clear();
            return Vec::new();
        };
        if now >= self.rests_until && self.blamed.first().is_none_or(|(_, before)| before.cause != trouble.cause) {
            let explain = |held: u64| {
                let reason = format!(
                    "it holds {} MiB on one node, and {}, or make the query keep fewer rows",
                    held.div_ceil(1 << 20),
                    trouble.reason
                );
                Trouble { cause: trouble.cause, reason }
            };
            self.blamed = blamed.into_iter().map(|(view, held)| (view, explain(held))).collect();
        }
        self.blamed.iter().cloned().chain([(Trouble::WHOLE_REPLICA, trouble)]).collect()
    }
}

/// What the process with this `usage` has run out of, if anything, and the views to blame with the bytes that each holds.
fn exhaustion(
    usage: &Usage,
    footprints: &[(ViewId, &[NodeId])],
    queries: &HashSet<ViewId>,
    has_lasted: bool,
) -> Option<(Trouble, Vec<(ViewId, u64)>)> {
    if let Some(shortage) = shortage(usage.memory()).filter(|&it| has_lasted || it == Shortage::Critical) {
        let cause = if shortage == Shortage::Critical { Cause::Memory } else { Cause::Disk };
        let reason = "what cannot go to disk has filled --memory. Raise --memory, free some disk".into();
        let shares = StateShares::of(usage, footprints, |it| it.bytes);
        let blamed = shares.costliest_queries(usage, footprints, queries, |it| it.bytes);
        return Some((Trouble { cause, reason }, blamed.unwrap_or_else(|| shares.costliest())));
    }
    let disk = usage.disk()?;
    let all_bytes = |it: &NodeStats| it.bytes + it.spilled_bytes + it.waiting_bytes;
    if !exceeds_disk(usage, usage.nodes.iter().map(all_bytes).sum::<usize>() as u64) {
        return None;
    }
    let shares = StateShares::of(usage, footprints, all_bytes);
    let &(_, most) = shares.views.first()?;
    // One view that stands out is stopped early. The others are stopped only when rows are about to be refused, and not
    // if something else has filled the disk.
    let is_nearly_full = disk.free_bytes < disk.reserve_bytes() * 3 / 2;
    let problem = if 2 * most > shares.total_bytes && exceeds_disk(usage, most) {
        "that is more than the disk has left"
    } else if is_nearly_full && shares.of_views() > MIN_BLAMED_BYTES.max(disk.total_bytes / 3) {
        "the views have filled the disk"
    } else {
        return None;
    };
    let reason = format!("{problem}. Give the workers more disk");
    let blamed = shares.costliest_queries(usage, footprints, queries, all_bytes).unwrap_or_else(|| shares.costliest());
    Some((Trouble { cause: Cause::Disk, reason }, blamed)).filter(|(_, blamed)| !blamed.is_empty())
}

/// Whether `held_bytes` are more than the disk has left. So a view that grows is stopped when it has taken half of the
/// room that it found, and the rest remains for merges, checkpoints and the log.
fn exceeds_disk(usage: &Usage, held_bytes: u64) -> bool {
    usage.disk().is_some_and(|disk| held_bytes > disk.free_bytes.max(MIN_BLAMED_BYTES))
}

/// How a process's state is divided among the views. The bytes of a node are divided equally among those that use it.
struct StateShares {
    /// The costliest view comes first.
    views: Vec<(ViewId, u64)>,
    /// The bytes of the views and of the tables.
    total_bytes: u64,
}

impl StateShares {
    fn of(usage: &Usage, footprints: &[(ViewId, &[NodeId])], figure: impl Fn(&NodeStats) -> usize) -> Self {
        let mut bytes = HashMap::<NodeId, u64>::new();
        usage.nodes.iter().for_each(|stats| *bytes.entry(stats.node).or_default() += figure(stats) as u64);
        let mut readers = HashMap::<NodeId, u64>::new();
        footprints.iter().flat_map(|&(_, nodes)| nodes).for_each(|&node| *readers.entry(node).or_default() += 1);
        let share = |node: &NodeId| bytes.get(node).map_or(0, |bytes| bytes / readers[node]);
        let mut views = Vec::from_iter(footprints.iter().map(|(view, nodes)| (*view, nodes.iter().map(share).sum())));
        views.sort_by_key(|&(view, held): &(ViewId, u64)| Reverse((held, view)));
        Self { views, total_bytes: bytes.values().sum() }
    }

    fn of_views(&self) -> u64 {
        self.views.iter().map(|&(_, held)| held).sum()
    }

    /// The views to stop next. There are none if the tables hold most of the state, since the machine is then too small.
    fn costliest(self) -> Vec<(ViewId, u64)> {
        let wanted = if 2 * self.of_views() > self.total_bytes { self.total_bytes / BLAMED_FRACTION } else { 0 };
        self.first_holding(wanted)
    }

    /// The queries to stop in place of any view, if that would free as much. Any role may start queries, and they can be
    /// run again. They are charged only for the nodes that no other view uses, since no others would be freed.
    fn costliest_queries(
        &self,
        usage: &Usage,
        footprints: &[(ViewId, &[NodeId])],
        queries: &HashSet<ViewId>,
        figure: fn(&NodeStats) -> usize,
    ) -> Option<Vec<(ViewId, u64)>> {
        let (queries, views): (Vec<_>, Vec<_>) = footprints.iter().partition(|(id, _)| queries.contains(id));
        let kept: HashSet<&NodeId> = views.iter().flat_map(|&(_, nodes)| nodes).collect();
        let shares = Self::of(usage, &queries, |stats| if kept.contains(&stats.node) { 0 } else { figure(stats) });
        let wanted = (self.total_bytes / BLAMED_FRACTION).max(1);
        (shares.of_views() >= wanted).then(|| shares.first_holding(wanted))
    }

    /// As many of the costliest views as hold the `wanted` bytes together.
    fn first_holding(mut self, mut wanted: u64) -> Vec<(ViewId, u64)> {
        self.views.retain(|&(_, held)| {
            let is_wanted = wanted > 0;
            wanted = wanted.saturating_sub(held);
            is_wanted
        });
        self.views
    }
}

#[cfg(test)]
#[path = "resources_tests.rs"]
mod tests;
