//! Puts [`Shortlists`] in front of a top-k, for as long as they fit in memory and their groups keep changing.
//!
//! Invariant: the lists are only a cache. The arrangements are given every change, so the lists may be dropped at any
//! moment, and a step that they cannot take is taken from the arrangements alone.

use deltaflow_ir::{self as ir};
use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::CacheLimit;

use super::shortlists::Shortlists;
use super::{PURPOSE, TopOperator};
use crate::operators::workspace::{BatchTooLarge, insert_in_pieces};
use crate::operators::{PhysicalOperator, Pieces, Preparation, first_input, in_bounded_pieces, one};

/// A greater limit than this has no shortlists, since few of its groups would fit.
const MAX_LIMIT: u64 = 4096;
/// Once lists have proved of no use, this many times the rows that they were given are taken without any.
const REST_FACTOR: usize = 16;

/// A top-k in which no rows tie.
pub(in crate::operators) struct CachedTopOperator {
    top: TopOperator,
    plan: ir::Top,
    lists: Shortlists,
    limit: CacheLimit,
    /// How many changes the present lists have been given.
    listed_changes: usize,
    /// How many more changes are to be taken without lists.
    resting_changes: usize,
}

impl CachedTopOperator {
    pub(in crate::operators) fn new(top: TopOperator, plan: &ir::Top) -> Self {
        Self {
            plan: plan.clone(),
            lists: Shortlists::new(top.winners.format(), plan, top.winners.size().rows == 0),
            limit: CacheLimit::new(top.workspace.budget()),
            listed_changes: 0,
            resting_changes: 0,
            top,
        }
    }

    /// Drops the lists. Unless they `were_useful`, no new ones are begun for a while.
    fn forget_lists(&mut self, were_useful: bool) {
        // Lists that served well for long, and then met one step that was too large, need no long rest.
        let wasted_changes = std::mem::take(&mut self.listed_changes).min(2 * self.lists.len() + crate::PIECE_WEIGHT);
        self.resting_changes = if were_useful { 0 } else { REST_FACTOR * wasted_changes };
        self.lists = Shortlists::new(self.top.winners.format(), &self.plan, false);
        self.charge();
    }

    fn charge(&mut self) {
        let bytes = self.lists.bytes();
        self.limit.charge(bytes);
        self.top.winners.count_cached_bytes(bytes);
    }

    /// Records and returns some `changes` to the winners.
    fn emit(&self, time: CommitTime, changes: Chunk) -> Pieces {
        let winners = &self.top.winners;
        if changes.is_empty() {
            return Box::new(std::iter::empty());
        }
        // A join expects sorted changes. And deferred changes to rows that have expired are dropped, although a further
        // step at this time may have to read them.
        if winners.is_read() || winners.format().expiry.is_some() {
            return in_bounded_pieces(insert_in_pieces(winners, time, winners.format().sort(&changes)));
        }
        winners.defer(time, changes.clone());
        in_bounded_pieces(one(changes))
    }
}

impl PhysicalOperator for CachedTopOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        if self.resting_changes > 0 || self.plan.limit > MAX_LIMIT {
            self.resting_changes = self.resting_changes.saturating_sub(changes[0].iter().map(Chunk::len).sum());
            return self.top.step(time, changes);
        }
        let changes = first_input(&changes);
        let TopOperator { winners, retained, workspace, .. } = &self.top;
        winners.complete_before(time);
        if let Some(retained) = retained {
            let keeps_retractions = retained.format().candidates_for.is_none();
            let additions = || changes.filter(|row| changes.diffs()[row] > 0);
            retained.defer(time, if keeps_retractions { changes.clone() } else { additions() });
        }
        let groups_before = self.lists.len();
        let revision = self.lists.revise(
            time,
            &changes,
            // The changes that are deferred are to groups that have lists, unless the lists are new.
            || {
                if groups_before == 0 || winners.format().expiry.is_some() {
                    winners.latest()
                } else {
                    winners.written()
                }
            },
            || retained.as_ref().expect("only kept losers are read").latest(),
            &mut workspace.small_allowance(PURPOSE),
        );
        self.listed_changes += changes.len();
        let revision = match revision {
            Ok(revision) => revision,
            Err(BatchTooLarge) => {
                self.forget_lists(false);
                let format = self.top.winners.format();
                return self.top.revise_in_batches(time, format.groups(format.sort(&changes)));
            }
        };
        let new_groups = self.lists.len() - groups_before;
        self.limit.note_keys(changes.len() - new_groups, new_groups);
        self.charge();
        if self.limit.is_pressed() || self.limit.is_reached() && !self.limit.raise() {
            self.forget_lists(self.listed_changes >= 2 * self.lists.len());
        }
        self.emit(time, revision)
    }

    fn preparation(&self) -> Preparation {
        self.top.preparation()
    }
}
