//! Keeps count of the groups of a top-k that sweeps, and says which of their rows are stored.
//!
//! A group is *whole* if all its rows are stored. Otherwise it has a *cutoff*, and exactly those rows are stored whose
//! [`heads`] are no greater. Its *spare* rows are those that it stores beyond its winners.
//!
//! Invariant: the count of a group that has a cutoff is exact. Those of whole groups only guide the choice of groups to cut,
//! and may be forgotten at any time.

use deltaflow_model::{Chunk, Diff, KeyedRecords, SortKey};
use deltaflow_state::StateFormat;

use super::shortlists::heads;

/// The cutoff of a whole group.
pub(super) const WHOLE: u64 = u64::MAX;
/// A reserve is one in this many of its group's rows, unless that proves too little.
pub(super) const ROWS_PER_SPARE_ROW: Diff = 8;

/// The groups of one worker's share of a top-k.
pub(super) struct GroupCutoffs {
    pub(super) limit: Diff,
    key: Vec<usize>,
    /// The first term of the order within a group.
    term: Option<SortKey>,
    /// Numbers the groups. One that has a cutoff, or is about to get one, is marked.
    keys: KeyedRecords,
    pub(super) groups: Vec<GroupCount>,
    /// How many groups are marked.
    marked: usize,
    /// The groups that may have used up half of their reserves.
    low: Vec<u32>,
}

#[derive(Clone, Copy)]
pub(super) struct GroupCount {
    pub(super) cutoff: u64,
    /// How many rows are stored, and about how many the group has.
    pub(super) stored: Diff,
    pub(super) size: Diff,
    /// How many spare rows the group is meant to have.
    pub(super) reserve: Diff,
    /// How many rows it was left with when it was last cut. Rows with equal heads may make those many.
    pub(super) left_by_cut: Diff,
    is_low: bool,
}

impl GroupCutoffs {
    /// No groups of rows that have this `format`.
    pub(super) fn new(format: &StateFormat, limit: Diff) -> Self {
        let key_layouts = Vec::from_iter(format.key.iter().map(|&column| format.layouts[column]));
        Self {
            limit,
            key: format.key.clone(),
            term: format.order.get(format.key_terms().len()).copied(),
            keys: KeyedRecords::new(&key_layouts, key_layouts.len()),
            groups: Vec::new(),
            marked: 0,
            low: Vec::new(),
        }
    }

    pub(super) fn are_all_whole(&self) -> bool {
        self.marked == 0
    }

    pub(super) fn bytes(&self) -> usize {
        self.keys.heap_bytes() + size_of_val(&*self.groups)
    }

    /// The number of each of `keys`, which are the leading columns. A new one gets a whole group.
    pub(super) fn number(&mut self, keys: &Chunk) -> Vec<u32> {
        let is_one_group = self.key.is_empty() && !self.groups.is_empty();
        let ids = if is_one_group { vec![0; keys.len()] } else { self.keys.ids(keys) };
        let new = GroupCount { cutoff: WHOLE, stored: 0, size: 0, reserve: 0, left_by_cut: 0, is_low: false };
        self.groups.resize(self.keys.len(), new);
        ids
    }

    /// The keys of some `groups`, each with this `diff`.
    pub(super) fn keys_of(&self, groups: &[u32], diff: Diff) -> Chunk {
        Chunk::new(self.keys.columns(self.key.len(), groups), vec![diff; groups.len()])
    }

    pub(super) fn mark(&mut self, group: u32, is_marked: bool) {
        self.marked = self.marked + usize::from(is_marked) - self.keys.mark(group) as usize;
        self.keys.set_mark(group, is_marked.into());
    }

    /// The position, the group and the head of each of `rows` whose group is marked.
    pub(super) fn of_marked(&self, rows: &Chunk) -> impl Iterator<Item = (u32, usize, u64)> + use<> {
        let (positions, groups) = self.keys.find_marked(&self.key_of(rows));
        let heads = self.heads(rows);
        positions.into_iter().zip(groups).map(move |(row, group)| (row, group as usize, heads[row as usize]))
    }

    /// Counts `changes`, and returns those that are to be stored. `pass_over` gets the position, the group and the head of
    /// each of the others.
    pub(super) fn admit(&mut self, changes: &Chunk, mut pass_over: impl FnMut(u32, usize, u64)) -> Chunk {
        let ids = self.number(&self.key_of(changes));
        let mut admitted = Vec::with_capacity(changes.len());
        for (((row, id), head), &diff) in changes.positions().zip(ids).zip(self.heads(changes)).zip(changes.diffs()) {
            let group = &mut self.groups[id as usize];
            group.size = group.size.saturating_add(diff);
            if head <= group.cutoff {
                group.stored = group.stored.saturating_add(diff);
                admitted.push(row);
                self.watch(id);
            } else {
                pass_over(row, id as usize, head);
            }
        }
        if admitted.len() == changes.len() { changes.clone() } else { changes.gather(&admitted) }
    }

    /// Does what [`admit`](Self::admit) does for `rows` that a sweep has found, and has counted towards their groups' sizes.
    pub(super) fn admit_found(&mut self, rows: &Chunk) -> Chunk {
        let ids = self.number(&self.key_of(rows));
        ids.into_iter().zip(rows.diffs()).for_each(|(id, &diff)| {
            let size = &mut self.groups[id as usize].size;
            *size = size.saturating_sub(diff);
        });
        self.admit(rows, |_, _, _| {})
    }

    /// Notes that the count, the cutoff or the reserve of the group `id` has changed.
    #[inline]
    pub(super) fn watch(&mut self, id: u32) {
        let group = &mut self.groups[id as usize];
        if !group.is_low && group.has_run_low(self.limit) {
            group.is_low = true;
            self.low.push(id);
        }
    }

    /// The least part of its reserve that any group has left, if that is no more than half. It is negative if the group
    /// has *run dry*, and so stores too few rows to fill its places.
    pub(super) fn lowest_reserve(&mut self) -> Option<f64> {
        self.low.retain(|&id| {
            let group = &mut self.groups[id as usize];
            group.is_low = group.has_run_low(self.limit);
            group.is_low
        });
        let left = |group: &GroupCount| (group.stored - self.limit) as f64 / group.reserve as f64;
        self.low.iter().map(|&id| left(&self.groups[id as usize])).reduce(f64::min)
    }

    /// Forgets the whole groups that have fewer than so many `rows`, and numbers the others afresh.
    pub(super) fn forget_smaller_than(&mut self, rows: Diff) {
        let is_kept = |group: &GroupCount| group.cutoff != WHOLE || group.stored >= rows;
        (0..).zip(&self.groups).for_each(|(id, group)| self.keys.set_mark(id, is_kept(group).into()));
        self.keys.retain(|mark| mark != 0);
        self.groups.retain(is_kept);
        self.groups.shrink_to_fit();
        self.low.clear();
        for (id, group) in (0..).zip(&self.groups) {
            self.keys.set_mark(id, (group.cutoff != WHOLE).into());
            self.low.extend(group.is_low.then_some(id));
        }
    }

    fn key_of(&self, rows: &Chunk) -> Chunk {
        rows.project(self.key.iter().copied())
    }

    fn heads(&self, rows: &Chunk) -> Vec<u64> {
        self.term.as_ref().map_or_else(|| vec![0; rows.len()], |term| heads(rows, term))
    }
}

impl GroupCount {
    #[inline]
    fn has_run_low(&self, limit: Diff) -> bool {
        self.cutoff != WHOLE && self.stored - limit <= self.reserve / 2
    }
}
