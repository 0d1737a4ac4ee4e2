//! Finds the rows that follow the cutoffs of a top-k's groups, by one sweep for all the groups.
//!
//! The sweep reads the input as of the time when it began, and later changes are added to what it finds. It does not know
//! beforehand how far each cutoff should move. So it begins with none, and draws each nearer as it finds better rows.
//!
//! Invariant: once the sweep has ended, it has found exactly the rows between each group's old cutoff and its new one. It
//! may have found others beyond that, and only some of the changes to those.

use std::collections::BinaryHeap;

use deltaflow_model::{Chunk, CommitTime, Diff};
use deltaflow_state::Arrangement;

use super::cutoffs::{GroupCutoffs, WHOLE};
use crate::operators::Pieces;
use crate::operators::sweep::{InputSweep, SweptInput};

/// A sweep begins when some group has half of its reserve left, and is hurried so that it ends when it has this much.
const LAST_RESERVE: f64 = 0.125;

/// A refill in progress.
pub(super) struct Refill {
    sweep: InputSweep,
    /// The time as of which the sweep reads, and that at which it ends unless it is hurried.
    began: CommitTime,
    deadline: CommitTime,
    /// The search for each group's rows, by the group's number.
    searches: Vec<GroupSearch>,
    /// How many heads the searches hold.
    heads: usize,
    found: Arrangement,
}

struct GroupSearch {
    /// The new cutoff, unless better rows draw it nearer.
    cutoff: u64,
    /// The reserve that the group is to have.
    reserve: Diff,
    /// How many more rows are wanted than `best` has.
    wanted: Diff,
    /// The heads of the best rows so far, each with its copies.
    best: BinaryHeap<(u64, Diff)>,
}

impl Refill {
    /// Begins to sweep the `input` as of `time` into `found`, which is empty. Each group that stores less than the reserve
    /// that `reserve_for` gives for its size is to get somewhat more, since it goes on losing rows meanwhile.
    pub(super) fn new(
        input: &SweptInput,
        time: CommitTime,
        found: Arrangement,
        cutoffs: &mut GroupCutoffs,
        reserve_for: impl Fn(Diff) -> Diff,
    ) -> Self {
        let takes_all = input.has_left_memory();
        let searches = Vec::from_iter(cutoffs.groups.iter_mut().map(|group| {
            let reserve = reserve_for(group.size);
            let lacking = reserve.saturating_add(cutoffs.limit).saturating_sub(group.stored);
            let wanted = if takes_all { Diff::MAX } else { lacking.saturating_add(reserve / 4) };
            // The sweep counts the rows that are not stored.
            group.size = group.stored;
            group.reserve = group.reserve.min(reserve);
            let cutoff = if takes_all || lacking > 0 { WHOLE } else { group.cutoff };
            GroupSearch { cutoff, reserve, wanted, best: BinaryHeap::new() }
        }));
        let deadline = SweptInput::end_of_sweep(time.next(), input.rows());
        Self { sweep: input.sweep(time), began: time, deadline, searches, heads: 0, found }
    }

    /// The memory that the refill takes, besides the rows that it has found.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.searches) + self.heads * size_of::<(u64, Diff)>()
    }

    /// Whether a change with this `head`, which is beyond the old cutoff of its `group`, is to be [added](Self::add).
    #[inline]
    pub(super) fn wants(&self, group: usize, head: u64) -> bool {
        head <= self.searches[group].cutoff
    }

    pub(super) fn add(&self, changes: Chunk) {
        if !changes.is_empty() {
            self.found.defer(self.began, changes);
        }
    }

    /// Whether the sweep must go on `now`, given the [lowest reserve](GroupCutoffs::lowest_reserve).
    pub(super) fn is_due(&self, now: CommitTime, lowest_reserve: Option<f64>) -> bool {
        let is_pressed = |left: f64| left < LAST_RESERVE + self.sweep.unread_share() * (0.5 - LAST_RESERVE);
        self.sweep.is_due(now, self.deadline) || lowest_reserve.is_some_and(is_pressed)
    }

    /// Does a piece of the work, or says that the sweep has ended.
    pub(super) fn work(&mut self, cutoffs: &mut GroupCutoffs) -> bool {
        if self.found.help_to_merge() {
            return true;
        }
        let Some(rows) = self.sweep.next() else { return false };
        if rows.is_empty() {
            return true;
        }
        let mut kept = Vec::new();
        for (row, id, head) in cutoffs.of_marked(&rows) {
            let group = &mut cutoffs.groups[id];
            let copies = rows.diffs()[row as usize];
            if head > group.cutoff {
                group.size = group.size.saturating_add(copies);
                let search = &mut self.searches[id];
                if head <= search.cutoff {
                    self.heads -= search.best.len();
                    search.take(head, copies);
                    self.heads += search.best.len();
                    kept.push(row);
                }
            }
        }
        self.add(rows.gather(&kept));
        true
    }

    /// Moves the cutoffs. Returns the groups that are now whole, and the rows to [admit](GroupCutoffs::admit).
    pub(super) fn finish(self, cutoffs: &mut GroupCutoffs) -> (Vec<u32>, Pieces) {
        let mut now_whole = Vec::new();
        for (id, search) in (0..).zip(self.searches) {
            let group = &mut cutoffs.groups[id as usize];
            if std::mem::replace(&mut group.cutoff, search.cutoff) != search.cutoff {
                group.reserve = search.reserve;
                if search.cutoff == WHOLE {
                    now_whole.push(id);
                    cutoffs.mark(id, false);
                }
            }
        }
        (now_whole, Box::new(self.found.latest().scan()))
    }
}

impl GroupSearch {
    /// Takes note of a row that is within the cutoff, and draws the cutoff as near as leaves the rows that are wanted.
    fn take(&mut self, head: u64, copies: Diff) {
        if self.wanted == Diff::MAX {
            return;
        }
        self.best.push((head, copies));
        self.wanted = self.wanted.saturating_sub(copies);
        while let Some(&(head, copies)) = self.best.peek().filter(|_| self.wanted <= 0) {
            self.cutoff = head;
            if self.wanted.saturating_add(copies) > 0 {
                break;
            }
            self.wanted += copies;
            self.best.pop();
        }
    }
}
