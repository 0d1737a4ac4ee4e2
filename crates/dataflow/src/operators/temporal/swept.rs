//! A temporal filter that [sweeps](deltaflow_ir::Graph::sweeps), and so schedules only the changes that are due soonest.
//!
//! It begins by scheduling every change, as any temporal filter does. Once those are too many, it *cuts* its schedule: it
//! moves its *horizon* nearer, and forgets the changes that are due from then on. Shortly before the clock reaches the
//! horizon, a *sweep* finds them again in a snapshot of the table, a few rows at each tick.
//!
//! ```text
//!          now                sweep's first          horizon
//!  released │     scheduled         │   being swept     │   only in the table
//! ```
//!
//! Invariant: a change that is due before the horizon has been scheduled, unless a sweep has yet to read its row. The
//! horizon moves away only when a sweep takes its snapshot. Nothing is saved: a new operator sweeps at its first tick.

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::{Arrangement, MergeCursor, RowMark};

use super::{changes_due, visible};
use crate::operators::schedule::Schedule;
use crate::operators::sweep::{InputSweep, SweptInput};
use crate::operators::{PhysicalOperator, Pieces, Workspace};

/// The schedule is cut by half when it has a change for one in this many of the table's rows. So it holds about a 64th
/// of them, and a row is swept about 32 times before it is due.
const TABLE_ROWS_PER_CHANGE: usize = 16;
/// A schedule of fewer pieces than this is not cut, since it takes only about a megabyte.
const MIN_CUT_PIECES: usize = 4;

/// The operator's second input is the clock, which makes it step at every tick.
pub(in crate::operators) struct SweptTemporalOperator(Rc<RefCell<NearSchedule>>);

/// The changes that are due before a horizon, and the means to find the others.
struct NearSchedule {
    input: SweptInput,
    /// The node's own arrangement. It has no rows, and reports the size of the schedule.
    account: Arrangement,
    schedule: Schedule,
    /// The time of the last step.
    now: CommitTime,
    horizon: CommitTime,
    sweep: Option<TableSweep>,
    /// The changes that have yet to be copied from a schedule that was cut.
    uncopied: Option<MergeCursor>,
    /// The number of rows in the table at the last step, and of changes that the last cut left.
    table_rows: usize,
    kept_changes: usize,
    workspace: Workspace,
}

/// A sweep in progress.
struct TableSweep {
    unread: InputSweep,
    /// The changes that are due sooner than this have been scheduled already.
    first: CommitTime,
}

impl SweptTemporalOperator {
    /// Makes the operator of a node that has this `account`, as of `now`.
    pub(in crate::operators) fn new(
        input: SweptInput,
        account: &Arrangement,
        now: CommitTime,
        workspace: Workspace,
    ) -> Self {
        Self(Rc::new(RefCell::new(NearSchedule {
            input,
            account: account.clone(),
            schedule: empty_schedule(account, now, &workspace),
            now,
            horizon: now.next(),
            sweep: None,
            uncopied: None,
            table_rows: 0,
            kept_changes: 0,
            workspace,
        })))
    }
}

impl PhysicalOperator for SweptTemporalOperator {
    fn step(&mut self, now: CommitTime, mut changes: Vec<Vec<Chunk>>) -> Pieces {
        self.0.borrow_mut().begin(now);
        let near = Rc::clone(&self.0);
        let mut arrived = changes.swap_remove(0).into_iter().filter(|rows| !rows.is_empty());
        let mut due: Option<Pieces> = None;
        Box::new(std::iter::from_fn(move || {
            let near = &mut *near.borrow_mut();
            if near.keep_up() {
                return Some(Chunk::empty(&[]));
            }
            due.get_or_insert_with(|| near.schedule.release(now)).next().or_else(|| {
                let rows = arrived.next()?;
                near.add(&rows, now.next());
                Some(visible(&rows, now))
            })
        }))
    }

    fn release_inputs(&mut self) {
        self.0.borrow_mut().input.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        let near = &mut *self.0.borrow_mut();
        near.input.advance_to(frontier.min(near.now.next()));
    }
}

impl NearSchedule {
    /// Moves on to the time `now`, and begins a sweep if the horizon is near. That reads the table as of the step before,
    /// since the changes of this one have yet to be scheduled.
    fn begin(&mut self, now: CommitTime) {
        let time = std::mem::replace(&mut self.now, now);
        if time == now {
            return;
        }
        self.table_rows = self.input.rows();
        if self.sweep.is_none() && self.horizon <= self.after_sweeps(1) {
            let first = std::mem::replace(&mut self.horizon, CommitTime::END);
            self.sweep = Some(TableSweep { unread: self.input.sweep(time), first });
            self.kept_changes = 0;
        } else if self.horizon <= now {
            // The clock has leapt past the times that the sweep in progress was for, so all is begun again.
            self.schedule = empty_schedule(&self.account, time, &self.workspace);
            self.sweep = None;
            self.horizon = time.next();
            self.now = time;
            self.begin(now);
        }
    }

    /// The time at which so many sweeps would end, if the first began now.
    fn after_sweeps(&self, sweeps: usize) -> CommitTime {
        SweptInput::end_of_sweep(self.now, sweeps * self.table_rows)
    }

    /// Does a piece of the merging, the cutting or the sweeping that is due, or says that none is.
    fn keep_up(&mut self) -> bool {
        let size = self.schedule.changes().size();
        self.account.count_cached_bytes(size.bytes);
        let usual_max = (self.table_rows / TABLE_ROWS_PER_CHANGE).max(MIN_CUT_PIECES * self.workspace.piece_weight());
        if self.schedule.changes().help_to_merge() {
            return true;
        } else if let Some(mut uncopied) = self.uncopied.take() {
            if let Some(changes) = uncopied.next() {
                let due = changes.width() - 1;
                self.schedule.add(
                    self.schedule.released(),
                    &changes.project(0..due),
                    changes.column(due).words().to_vec(),
                );
                self.uncopied = Some(uncopied);
            }
        } else if size.rows > usual_max.max(2 * self.kept_changes) {
            self.cut(usual_max / 2);
        } else {
            return self.sweep_a_piece();
        }
        true
    }

    /// Moves the horizon so that about this many `changes` are due before it, unless the next sweep would then be too soon.
    fn cut(&mut self, changes: usize) {
        let released = self.schedule.released();
        let all = self.schedule.changes().latest();
        let due_by = |last: u64| all.updates_due(released.next()..=CommitTime(last));
        let mut last = self.after_sweeps(4).max(self.now.next()).0.min(self.horizon.0 - 1);
        // Bisect. No time that a row can name is as late as the greatest rank.
        let mut too_late = self.horizon.0.min(i64::MAX as u64);
        while too_late - last > 1 {
            let middle = last.midpoint(too_late);
            if due_by(middle) <= changes { last = middle } else { too_late = middle }
        }
        self.horizon = CommitTime(too_late);
        tracing::debug!("cutting the schedule of a temporal filter at {}", self.horizon);
        self.sweep.take_if(|sweep| self.horizon <= sweep.first);
        self.kept_changes = due_by(last);
        self.uncopied = Some(all.between(&RowMark::of_time(released.next()), &RowMark::of_time(CommitTime(last))));
        self.schedule = empty_schedule(&self.account, released, &self.workspace);
    }

    /// Reads more of the table, unless the sweep can wait and still end in time. Says whether it did.
    fn sweep_a_piece(&mut self) -> bool {
        let Some(mut sweep) = self.sweep.take_if(|sweep| sweep.unread.is_due(self.now, sweep.first)) else {
            return false;
        };
        if let Some(rows) = sweep.unread.next() {
            if !rows.is_empty() {
                self.add(&rows, sweep.first);
            }
            self.sweep = Some(sweep);
        }
        true
    }

    /// Schedules the starts and the ends of `rows` that are due from `first` up to the horizon.
    fn add(&mut self, rows: &Chunk, first: CommitTime) {
        let (changes, due) = changes_due(rows, first..self.horizon);
        if !due.is_empty() {
            self.schedule.add(self.schedule.released(), &changes, due);
        }
    }
}

/// A schedule like the `account`, of changes that are due after `now`.
fn empty_schedule(account: &Arrangement, now: CommitTime, workspace: &Workspace) -> Schedule {
    Schedule::new(&Arrangement::new(account.format().alike(), workspace.budget(), now), now)
}

#[cfg(test)]
mod tests;
