//! Reads a top-k's stored rows in order, to give some groups nearer cutoffs or to find again those that they had.
//!
//! Invariant: no change reaches the top-k while a cut is under way, other than the retractions that the cut yields.

use std::sync::Arc;

use deltaflow_model::{Chunk, Diff};
use deltaflow_state::{MergeCursor, Snapshot, StateFormat};

use super::cutoffs::{GroupCutoffs, ROWS_PER_SPARE_ROW, WHOLE};

/// One pass over the stored rows.
pub(super) struct Cut {
    format: Arc<StateFormat>,
    unread: MergeCursor,
    /// What has been read of each group that is being cut, by the group's number.
    groups: Vec<Option<GroupCut>>,
}

#[derive(Clone, Copy)]
struct GroupCut {
    /// How many rows are to be kept, and how many have been.
    wanted: Diff,
    kept: Diff,
    last_head: u64,
    /// Whether the group has rows beyond those that are kept.
    has_more: bool,
}

impl Cut {
    /// Begins to cut each of some groups of the `stored` rows down to a number of rows.
    pub(super) fn new(
        stored: &Snapshot,
        cutoffs: &mut GroupCutoffs,
        wanted: impl Iterator<Item = (u32, Diff)>,
    ) -> Self {
        let mut groups = vec![None; cutoffs.groups.len()];
        for (id, wanted) in wanted {
            let has_more = cutoffs.groups[id as usize].cutoff != WHOLE;
            groups[id as usize] = Some(GroupCut { wanted, kept: 0, last_head: 0, has_more });
            cutoffs.mark(id, true);
        }
        Self { format: Arc::clone(stored.format()), unread: stored.merge_cursor(), groups }
    }

    /// Reads a piece of the stored rows, and returns the retractions of those that are cut off. `None` if all are read.
    pub(super) fn next_piece(&mut self, cutoffs: &GroupCutoffs) -> Option<Chunk> {
        let rows = self.unread.next()?;
        if rows.is_empty() {
            return Some(rows);
        }
        let rows = self.format.sort(&rows).rows;
        let mut dropped = Vec::new();
        for (row, id, head) in cutoffs.of_marked(&rows) {
            let Some(group) = &mut self.groups[id] else { continue };
            assert!(head >= group.last_head, "a group's rows are stored in order");
            if group.kept < group.wanted || head == group.last_head {
                group.kept = group.kept.saturating_add(rows.diffs()[row as usize]);
                group.last_head = head;
            } else {
                group.has_more = true;
                dropped.push(row);
            }
        }
        Some(rows.gather(&dropped).negate())
    }

    /// Moves the cutoffs, and returns the groups that were whole until now. `reserve_for` gives that of a group's size.
    pub(super) fn finish(self, cutoffs: &mut GroupCutoffs, reserve_for: impl Fn(Diff) -> Diff) -> Vec<u32> {
        let mut newly_cut = Vec::new();
        for (id, cut) in (0..).zip(self.groups).filter_map(|(id, cut)| Some((id, cut?))) {
            let group = &mut cutoffs.groups[id as usize];
            newly_cut.extend((cut.has_more && group.cutoff == WHOLE).then_some(id));
            group.cutoff = if cut.has_more { cut.last_head } else { WHOLE };
            group.stored = cut.kept;
            group.left_by_cut = cut.kept;
            // After a restart, the size is known only from the reserve.
            if cut.wanted == Diff::MAX {
                group.size = (cut.kept - cutoffs.limit).saturating_mul(ROWS_PER_SPARE_ROW);
            }
            group.reserve = reserve_for(group.size);
            cutoffs.mark(id, cut.has_more);
            cutoffs.watch(id);
        }
        newly_cut
    }
}
