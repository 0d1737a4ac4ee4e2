//! A top-k that [sweeps](deltaflow_ir::Graph::sweeps), and so stores only a *reserve* of each large group's losers.
//!
//! It begins by storing every row. Once those are many, it *cuts* its large groups: it gives each a cutoff, and drops the
//! rows beyond that and all later changes to them. When some group has used up half of its reserve, a sweep *refills* them
//! all, a few rows at each tick. Only if a group runs dry before that sweep has ended does a tick wait for it.
//!
//! ```text
//!            limit           cutoff            new cutoff
//!   winners    │    reserve    │   being swept     │   only in the tables
//! ```
//!
//! Invariant: at the end of each time, every group is whole or stores enough rows to fill its places. So the ordinary top-k
//! of the stored rows is that of all the rows. See `journal/reserves.md`.

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_ir::{self as ir, Route};
use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, CommitTime, Diff, Layout};
use deltaflow_state::{Arrangement, BufferCharge, StateFormat};

use super::cut::Cut;
use super::cutoffs::{GroupCount, GroupCutoffs, ROWS_PER_SPARE_ROW, WHOLE};
use super::refill::Refill;
use super::{CachedTopOperator, TopOperator};
use crate::operators::net_output::NettedSteps;
use crate::operators::sweep::SweptInput;
use crate::operators::{ByRole, Intake, PhysicalOperator, Pieces, Preparation, StateRole, Workspace, one};

/// A reserve is no larger than this, since cutting or refilling so many rows takes some 30 ms.
const MAX_RESERVE: Diff = 1 << 17;
/// It has at least this many rows, and one for each [`SWEPT_ROWS_PER_SPARE_ROW`] that a sweep scans. A group that loses
/// one more row then hurries a sweep by no more than about 30 ms.
const MIN_RESERVE: usize = 8;
const SWEPT_ROWS_PER_SPARE_ROW: usize = 1 << 17;
/// Sweeping this many rows costs about as much as storing a change. If sweeps come so often that they scan more for each
/// change, all reserves are doubled. Nor is an input cut that has less than one row for this many that a sweep scans.
const SWEPT_ROWS_PER_CHANGE: usize = 32;
/// A cut drops at least this many pieces of rows, which take about a megabyte.
const MIN_CUT_PIECES: usize = 4;

/// The operator's second input is the clock, which makes it step at every tick.
pub(in crate::operators) struct SweptTopOperator(Rc<RefCell<Reserves>>);

/// An ordinary top-k, and the means to keep it supplied with the rows that may win.
struct Reserves {
    top: NettedSteps,
    /// The rows that `top` stores, and the keys of the groups that have cutoffs.
    stored: Arrangement,
    cut_keys: Arrangement,
    cutoffs: GroupCutoffs,
    input: SweptInput,
    refill: Option<Refill>,
    /// The work that must end before any more changes are taken.
    chore: Option<Chore>,
    /// The time as of which the operator was made, at which its output is not read, and that of its last step.
    opening: CommitTime,
    now: CommitTime,
    /// Whether some of the output at this time is being held back, to be added up.
    is_holding: bool,
    /// How many times larger than usual the reserves are.
    scale: Diff,
    /// How many changes have come since the groups were last reviewed, since a sweep last began, and since the scale last moved.
    unreviewed_changes: usize,
    unswept_changes: usize,
    unscaled_changes: usize,
    /// How many groups were left when some were last forgotten.
    remembered_groups: usize,
    charge: BufferCharge,
    workspace: Workspace,
}

enum Chore {
    /// Reads the keys of the groups that had cutoffs before a restart.
    Recall(Pieces),
    Cut(Cut),
    /// Stores the rows that a refill has found.
    Store(Pieces),
}

/// The formats of a top-k that sweeps. The rows that it stores are few, so it stores their retractions even if they expire.
pub(in crate::operators) fn formats(layouts: &[Layout], top: &ir::Top) -> ByRole<StateFormat> {
    let mut formats = super::formats(layouts, &ir::Top { expiry: None, ..top.clone() });
    // The cutoffs themselves are not saved, since each is the value of a row that may have been purged.
    let keys = Vec::from_iter(top.group.iter().map(|&column| layouts[column]));
    formats.insert(StateRole::CutKeys, StateFormat::multiset(&keys, &Vec::from_iter(0..keys.len())));
    formats
}

impl SweptTopOperator {
    /// Makes the operator as of `now`, from its `state`.
    pub(in crate::operators) fn new(
        plan: &ir::Top,
        input: SweptInput,
        state: &ByRole<Arrangement>,
        now: CommitTime,
        workspace: Workspace,
    ) -> Self {
        let plan = ir::Top { expiry: None, ..plan.clone() };
        let top = TopOperator::new(&plan, &Route::Stay, state, workspace.clone());
        let [stored, cut_keys] = [StateRole::Input, StateRole::CutKeys].map(|role| state[&role].clone());
        Self(Rc::new(RefCell::new(Reserves {
            cutoffs: GroupCutoffs::new(stored.format(), top.rule.limit),
            top: NettedSteps::new(Box::new(CachedTopOperator::new(top, &plan)), state, &workspace),
            chore: (cut_keys.size().rows > 0).then(|| Chore::Recall(Box::new(cut_keys.latest().scan()))),
            stored,
            cut_keys,
            input,
            refill: None,
            opening: now,
            now,
            is_holding: false,
            scale: 1,
            unreviewed_changes: 0,
            unswept_changes: usize::MAX,
            unscaled_changes: 0,
            remembered_groups: 0,
            charge: BufferCharge::new(workspace.budget()),
            workspace,
        })))
    }

    fn take(&mut self, time: CommitTime, mut changes: Vec<Vec<Chunk>>, is_last: bool) -> Pieces {
        self.0.borrow_mut().now = time;
        let reserves = Rc::clone(&self.0);
        let mut part = Some(changes.swap_remove(0));
        Box::new(std::iter::from_fn(move || reserves.borrow_mut().next_work(&mut part, is_last)).flatten())
    }
}

impl PhysicalOperator for SweptTopOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.take(time, changes, false)
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.take(time, changes, true)
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }

    fn preparation(&self) -> Preparation {
        let prepare = self.0.borrow().top.preparation();
        Box::new(move |rows| if rows.is_empty() { rows } else { prepare(rows) })
    }

    fn release_inputs(&mut self) {
        self.0.borrow_mut().input.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        let reserves = &mut *self.0.borrow_mut();
        reserves.input.advance_to(frontier.min(reserves.now.next()));
    }
}

impl Reserves {
    /// The output of the next piece of work for a `part` of a time's changes, if any is left.
    fn next_work(&mut self, part: &mut Option<Vec<Chunk>>, is_last: bool) -> Option<Pieces> {
        if let Some(chore) = self.chore.take() {
            let changes = self.go_on_with(chore).filter(|changes| !changes.is_empty());
            return Some(changes.map_or_else(pause, |changes| self.pass_on(vec![changes], false)));
        }
        if let Some(changes) = part.take() {
            let changes = Vec::from_iter(changes.into_iter().filter_map(|changes| self.admit(changes)));
            if !changes.is_empty() {
                let is_final = is_last && !self.is_dry();
                return Some(self.pass_on(changes, is_final));
            }
        }
        if self.review() || is_last && self.keep_up() {
            return Some(pause());
        }
        let bytes = self.cutoffs.bytes() + self.refill.as_ref().map_or(0, Refill::bytes);
        self.charge.set(bytes);
        self.stored.count_cached_bytes(bytes);
        (is_last && std::mem::take(&mut self.is_holding)).then(|| self.top.sum())
    }

    /// Has the top-k take some `changes`. Its output is held back unless that `is_final`, and is the only output.
    fn pass_on(&mut self, changes: Vec<Chunk>, is_final: bool) -> Pieces {
        self.is_holding |= !is_final && self.now != self.opening;
        if self.is_holding { self.top.stage(self.now, changes) } else { self.top.step(self.now, changes) }
    }

    /// Those of some `changes` to the input that are to be stored, if any are.
    fn admit(&mut self, changes: Chunk) -> Option<Chunk> {
        if changes.is_empty() {
            return None;
        } else if self.cutoffs.are_all_whole() && !self.may_cut() {
            return Some(changes);
        }
        for count in [&mut self.unreviewed_changes, &mut self.unswept_changes, &mut self.unscaled_changes] {
            *count = count.saturating_add(changes.len());
        }
        let mut wanted = Vec::new();
        let admitted = self.cutoffs.admit(&changes, |row, group, head| {
            wanted.extend(self.refill.as_ref().is_some_and(|refill| refill.wants(group, head)).then_some(row))
        });
        self.refill.iter().for_each(|refill| refill.add(changes.gather(&wanted)));
        Some(admitted).filter(|admitted| !admitted.is_empty())
    }

    fn may_cut(&self) -> bool {
        self.input.rows() >= MIN_CUT_PIECES * self.workspace.piece_weight() && !self.input.has_left_memory()
    }

    fn is_dry(&mut self) -> bool {
        self.cutoffs.lowest_reserve().is_some_and(|left| left < 0.0)
    }

    /// Gives the reserve that a group should now have, from its size.
    fn reserve_for(&self) -> impl Fn(Diff) -> Diff + use<> {
        let usual_min = MIN_RESERVE.min(self.workspace.piece_weight());
        let min = (usual_min.max(self.input.rows() / SWEPT_ROWS_PER_SPARE_ROW) as Diff).min(MAX_RESERVE);
        let scale = self.scale;
        move |size| (size / ROWS_PER_SPARE_ROW).clamp(min, MAX_RESERVE) * scale
    }

    /// Now and then, looks through the groups and begins a cut if that would drop enough rows. Says whether it has.
    fn review(&mut self) -> bool {
        let piece_weight = self.workspace.piece_weight();
        if self.unreviewed_changes < piece_weight.max(self.cutoffs.groups.len()) || self.refill.is_some() {
            return false;
        }
        self.unreviewed_changes = 0;
        let swept_rows = self.input.rows();
        if self.unscaled_changes / 2 > swept_rows {
            self.rescale(self.scale / 2);
        }
        let limit = self.cutoffs.limit;
        let reserve_for = self.reserve_for();
        let usual_groups = (MIN_CUT_PIECES * piece_weight).max(swept_rows / SWEPT_ROWS_PER_CHANGE / 2);
        if self.cutoffs.groups.len() > usual_groups.max(2 * self.remembered_groups) {
            self.cutoffs.forget_smaller_than(reserve_for(0));
            self.remembered_groups = self.cutoffs.groups.len();
        }

        // A group that has grown needs a larger reserve, and so may have run low without losing a row.
        for id in 0..self.cutoffs.groups.len() {
            let group = &mut self.cutoffs.groups[id];
            group.reserve = reserve_for(group.size);
            self.cutoffs.watch(id as u32);
        }

        let wanted = |group: &GroupCount| {
            let reserve = reserve_for(group.size);
            let wanted = reserve.saturating_add(limit);
            (group.stored - reserve / 2 > wanted.max(group.left_by_cut.saturating_mul(3) / 2)).then_some(wanted)
        };
        let total = |rows: &dyn Fn(&GroupCount) -> Diff| {
            self.cutoffs.groups.iter().map(|group| rows(group).max(0) as usize).fold(0, usize::saturating_add)
        };
        let surplus = total(&|group| wanted(group).map_or(0, |wanted| group.stored - wanted));
        // A cut reads all the stored rows, so it waits until it would drop a good part of them.
        let is_worthwhile = surplus >= (MIN_CUT_PIECES * piece_weight).max(self.stored.size().rows / 4)
            && total(&|group| group.size) >= swept_rows / SWEPT_ROWS_PER_CHANGE;
        if is_worthwhile && self.may_cut() {
            let wanted = (0..).zip(&self.cutoffs.groups).filter_map(|(id, group)| Some((id, wanted(group)?)));
            let wanted = Vec::from_iter(wanted).into_iter();
            self.chore = Some(Chore::Cut(Cut::new(&self.stored.latest(), &mut self.cutoffs, wanted)));
        }
        self.chore.is_some()
    }

    fn rescale(&mut self, scale: Diff) {
        self.scale = scale.clamp(1, MAX_RESERVE);
        self.unscaled_changes = 0;
    }

    /// At the end of a time, does a piece of the refilling that is due, or says that none is.
    fn keep_up(&mut self) -> bool {
        let lowest_reserve = self.cutoffs.lowest_reserve();
        let is_dry = lowest_reserve.is_some_and(|left| left < 0.0);
        let Some(mut refill) = self.refill.take_if(|refill| refill.is_due(self.now, lowest_reserve)) else {
            let begins = self.refill.is_none() && lowest_reserve.is_some();
            if begins {
                if std::mem::take(&mut self.unswept_changes) < self.input.rows() / SWEPT_ROWS_PER_CHANGE {
                    self.rescale(2 * self.scale);
                }
                let found = Arrangement::new(self.stored.format().alike(), self.workspace.budget(), self.now);
                let reserve_for = self.reserve_for();
                self.refill = Some(Refill::new(&self.input, self.now, found, &mut self.cutoffs, reserve_for));
            }
            return begins;
        };
        if refill.work(&mut self.cutoffs) {
            self.refill = Some(refill);
            return true;
        }
        work::count(Work::LateSweeps, is_dry.into());
        let (now_whole, found) = refill.finish(&mut self.cutoffs);
        self.note_cut_keys(&now_whole, -1);
        self.chore = Some(Chore::Store(found));
        true
    }

    /// Does a piece of the `chore`, and returns the changes that it makes to the stored rows.
    fn go_on_with(&mut self, mut chore: Chore) -> Option<Chunk> {
        let piece = match &mut chore {
            Chore::Recall(pieces) | Chore::Store(pieces) => pieces.next(),
            Chore::Cut(cut) => cut.next_piece(&self.cutoffs),
        };
        let Some(rows) = piece else {
            self.finish(chore);
            return None;
        };
        match self.chore.insert(chore) {
            _ if rows.is_empty() => None,
            Chore::Recall(_) => {
                self.cutoffs.number(&rows).into_iter().for_each(|id| self.cutoffs.groups[id as usize].cutoff = 0);
                None
            }
            Chore::Cut(_) => Some(rows),
            Chore::Store(_) => Some(self.cutoffs.admit_found(&rows)),
        }
    }

    fn finish(&mut self, chore: Chore) {
        match chore {
            // A group stores exactly the rows up to its last, so a cut that keeps them all finds a cutoff again.
            Chore::Recall(_) => {
                let all = (0..self.cutoffs.groups.len() as u32).map(|id| (id, Diff::MAX));
                self.chore = Some(Chore::Cut(Cut::new(&self.stored.latest(), &mut self.cutoffs, all)));
            }
            Chore::Cut(cut) => {
                let reserve_for = self.reserve_for();
                let newly_cut = cut.finish(&mut self.cutoffs, reserve_for);
                self.note_cut_keys(&newly_cut, 1);
            }
            Chore::Store(_) => {}
        }
    }

    fn note_cut_keys(&self, groups: &[u32], diff: Diff) {
        debug_assert!(groups.iter().all(|&id| (self.cutoffs.groups[id as usize].cutoff == WHOLE) == (diff < 0)));
        if !groups.is_empty() {
            self.cut_keys.apply(self.now, &self.cutoffs.keys_of(groups, diff));
        }
    }
}

/// Output without rows, after which the worker may turn to other operators.
fn pause() -> Pieces {
    one(Chunk::empty(&[]))
}

#[cfg(test)]
mod tests;
