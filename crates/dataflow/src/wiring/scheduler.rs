//! Decides which of a worker's operators runs next.
//!
//! An operator that is woken gets a slice of time at once, after its inputs, so that one sweep takes an ordinary tick
//! as far as it can go. One that has work left after its slice is *backlogged*, and so is one that only costly views
//! need, as soon as it has any work. All the backlogged operators together get one slice in each sweep, which is
//! divided by the [cost](super::cost) of their views ([`FairQueue`]). See `journal/scheduling-by-cost.md`.
//!
//! A step that cannot be divided, such as storing one very wide row, may be far longer than a slice, and a tick would wait for
//! one at each of its exchanges. So all workers keep such steps to the first part of each period of commit time, and a
//! tick gets through in the rest. See `journal/bounded-steps.md`. The same operators also wait while the disk is behind.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::{Chunk, CommitTime, NARROW_ROW_BYTES};

use super::Inlet;
use super::fair_queue::{FairQueue, FairTurn, QueuePlace, is_costly};
use super::harness::TimeSlice;
use super::run_queue::{self, StreamFrontier};
use super::{Harness, Meter, Outlet, Scrambler, Subscription};
use crate::buffer::BufferPool;
use crate::crash_record::StepRecorder;
use crate::operators::PhysicalOperator;

/// A tick needs a sweep for each exchange on its way, which is a dozen or two, so slices of this length delay it by a
/// few tens of milliseconds. Shorter ones would be less than one step of most operators.
const SLICE: Duration = Duration::from_millis(2);
/// The most operators that run within each other's turns. It bounds the depth of the stack, and few plans come near it.
const MAX_PIPELINE_DEPTH: usize = 8;
/// The least cost of work that no tick waits for. It is that of a view that needs a whole worker.
const BACKGROUND_COST: f64 = 1.0;

/// A turn that takes longer than this is *long*. A dozen such would take a third of the second that answers may lag.
const LONG_TURN: Duration = Duration::from_millis(30);
/// An operator is held back only if its views cost a whole worker or more, and so cannot be fresh in any case.
const LAGGING_COST: f64 = 1.0;
/// The period, of which long turns may take up [`LONG_TURNS_END_MS`]. The rest is enough for a tick or two.
const PERIOD_MS: u64 = 500;
const LONG_TURNS_END_MS: u64 = 350;
/// Ticks come at least this often while the log is running, so a window of this length has a tick in it.
const TICK_GAP: Duration = Duration::from_millis(100);
/// How often a worker looks whether the disk has caught up. A sync takes at least about this long.
const DISK_POLL: Duration = Duration::from_millis(5);

/// Runs the operators of one worker.
pub(crate) struct Scheduler {
    backlogged: Vec<Weak<ScheduledTask>>,
    queue: FairQueue,
    sweeps: u64,
    /// The time of the last tick, and when it came.
    last_tick: (CommitTime, Instant),
    pool: Arc<BufferPool>,
    pub(crate) recorder: StepRecorder,
    scrambler: Option<Scrambler>,
}

/// Keeps an operator running. Dropping it frees the operator's state at once.
#[derive(Clone)]
pub(crate) struct Running {
    pub(crate) outlet: Rc<Outlet>,
    pub(crate) meter: Rc<Meter>,
    task: Rc<ScheduledTask>,
}

/// An operator as the scheduler sees it.
pub(super) struct ScheduledTask {
    /// The frontier of its outlet.
    pub(super) frontier: StreamFrontier,
    is_background: bool,
    is_backlogged: Cell<bool>,
    place: QueuePlace,
    meter: Rc<Meter>,
    /// How long its recent turns have taken at most. This halves at each turn, since long and short steps may alternate.
    longest_turn: Cell<Duration>,
    /// The last sweep in which it ran within its writers' turns, and for how long it did.
    pipelined: Cell<(u64, Duration)>,
    harness: RefCell<Harness>,
}

impl Scheduler {
    pub(crate) fn new(pool: Arc<BufferPool>, recorder: StepRecorder, scrambler: Option<Scrambler>) -> Self {
        Self {
            backlogged: Vec::new(),
            queue: FairQueue::default(),
            sweeps: 0,
            last_tick: (CommitTime::default(), Instant::now()),
            pool,
            recorder,
            scrambler,
        }
    }

    /// The memory for the queues between this worker's operators.
    pub(crate) fn pool(&self) -> &Arc<BufferPool> {
        &self.pool
    }

    /// Starts an operator. Its inputs must have been launched before it.
    pub(crate) fn launch(&mut self, harness: Harness) -> Running {
        self.launch_task(harness, false)
    }

    /// Starts an operator that runs only in the time that ticks leave over.
    pub(super) fn launch_in_background(&mut self, harness: Harness) -> Running {
        self.launch_task(harness, true)
    }

    /// Gives a slice to each woken operator, and one to the backlogged ones together, on times up to `now`.
    pub(crate) fn sweep(&mut self, now: CommitTime) {
        if now != self.last_tick.0 {
            self.last_tick = (now, Instant::now());
        }
        self.sweeps += 1;
        self.backlogged.retain(|task| task.strong_count() > 0);
        self.run_woken(now);
        let mut left = SLICE;
        while !left.is_zero()
            && let Some((task, turn)) = self.next_backlogged(now)
        {
            let worked = self.run(&task, now, left);
            self.queue.charge(&task.place, turn, worked);
            left = left.saturating_sub(worked);
        }
        self.run_woken(now);
    }

    /// How long it is until another sweep may do anything though no message has come, if one ever may.
    pub(crate) fn next_sweep_in(&self, now: CommitTime) -> Option<Duration> {
        if run_queue::has_due_tasks() || self.runnable(now).next().is_some() {
            return Some(Duration::ZERO);
        }
        self.has_backlog().then(|| if self.pool.is_disk_behind() { DISK_POLL } else { TICK_GAP })
    }

    /// Has the next sweep tell the resting operators how far time has moved, so that they let go of old state.
    pub(crate) fn wake_all(&self) {
        run_queue::wake_all();
    }

    /// Whether some operator is waiting for a turn. Costs matter only then.
    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlogged.is_empty()
    }

    fn launch_task(&mut self, harness: Harness, is_background: bool) -> Running {
        let outlet = Rc::clone(&harness.outlet);
        let meter = Rc::clone(&harness.meter);
        let task = Rc::new(ScheduledTask {
            frontier: outlet.frontier.clone(),
            is_background,
            is_backlogged: Cell::new(false),
            place: QueuePlace::default(),
            meter: Rc::clone(&meter),
            longest_turn: Cell::default(),
            pipelined: Cell::default(),
            harness: harness.into(),
        });
        task.harness.borrow().inlets.iter().for_each(|inlet| inlet.subscription.is_read_by(&task));
        task.frontier.is_written_by(&task);
        Running { outlet, meter, task }
    }

    fn run_woken(&mut self, now: CommitTime) {
        loop {
            let Some(task) = run_queue::next_task() else { return };
            task.harness.borrow().prefetch();
            if task.harness.borrow_mut().advance_if_idle() {
                continue;
            }
            let must_queue = task.is_backlogged.get() || is_costly(task.cost());
            self.run(&task, now, if must_queue { Duration::ZERO } else { SLICE });
        }
    }

    /// Gives `task` a turn, keeps the list of backlogged tasks true, and returns the time that the turn took.
    fn run(&mut self, task: &Rc<ScheduledTask>, now: CommitTime, slice: Duration) -> Duration {
        let mut harness = task.harness.borrow_mut();
        let fair_weight = self.pool.step_bytes() / NARROW_ROW_BYTES / self.backlogged.len().max(1);
        let worked = harness.work(TimeSlice {
            now,
            slice,
            sweep: self.sweeps,
            depth: 0,
            fair_weight,
            pool: &self.pool,
            recorder: &self.recorder,
            scrambler: self.scrambler.as_ref(),
        });
        task.note_turn(worked);
        let has_work = harness.next_time(now).is_some();
        match (task.is_backlogged.replace(has_work), has_work) {
            (false, true) => self.backlogged.push(Rc::downgrade(task)),
            (true, false) => self.backlogged.retain(|other| other.as_ptr() != Rc::as_ptr(task)),
            _ => {}
        }
        worked
    }

    /// The backlogged task whose turn it is.
    fn next_backlogged(&self, now: CommitTime) -> Option<(Rc<ScheduledTask>, FairTurn)> {
        self.queue.choose(self.runnable(now), |task| (task.cost(), &task.place))
    }

    /// The backlogged tasks that have room for their output, and need not wait for the next period.
    fn runnable(&self, now: CommitTime) -> impl Iterator<Item = Rc<ScheduledTask>> {
        self.backlogged.iter().filter_map(Weak::upgrade).filter(move |task| {
            let harness = task.harness.borrow();
            harness.next_time(now).is_some_and(|time| harness.has_room_at(time)) && !self.holds_back(task, now)
        })
    }

    /// Whether `task` must wait for the next period or for the disk. If ticks have stopped coming, there is nothing that
    /// it could delay.
    fn holds_back(&self, task: &ScheduledTask, now: CommitTime) -> bool {
        task.cost() >= LAGGING_COST
            && (!fits_in_period(task.longest_turn.get(), now) || self.pool.is_disk_behind())
            && self.last_tick.1.elapsed() < 2 * TICK_GAP
    }
}

/// Whether a turn of this length may begin at `now`. One that is too long to end in time may begin as a period does.
fn fits_in_period(turn: Duration, now: CommitTime) -> bool {
    let latest_start = Duration::from_millis(LONG_TURNS_END_MS).saturating_sub(turn).max(TICK_GAP);
    turn <= LONG_TURN || Duration::from_millis(now.0 % PERIOD_MS) < latest_start
}

impl Running {
    /// Gives the operator another stream into an input that it has already. Its changes must all be yet to come.
    pub(crate) fn add_inlet(&self, inlet: Inlet) {
        inlet.subscription.is_read_by(&self.task);
        self.task.harness.borrow_mut().inlets.push(inlet);
        self.task.wake();
    }

    /// Why the operator has stopped for good, if it has.
    pub(crate) fn failure(&self) -> Option<&String> {
        self.meter.failure.get()
    }

    /// Brings the operator's demand up to date. See [`OperatorDemand::measure`](super::cost::OperatorDemand::measure).
    pub(crate) fn measure_demand(&self) {
        self.meter.cost.measure(self.meter.busy.get(), self.outlet.frontier());
    }

    pub(crate) fn operator(&self) -> RefMut<'_, dyn PhysicalOperator> {
        RefMut::map(self.task.harness.borrow_mut(), |harness| &mut *harness.operator)
    }
}

impl ScheduledTask {
    fn cost(&self) -> f64 {
        self.meter.cost.get().max(if self.is_background { BACKGROUND_COST } else { 0.0 })
    }

    fn note_turn(&self, worked: Duration) {
        if !worked.is_zero() {
            self.longest_turn.update(|longest| worked.max(longest / 2));
        }
    }

    /// Runs the task on `rows` within its writer's turn, and returns true, unless the rows must be queued. In one sweep
    /// it gets one slice in this way, and none if only costly views need it.
    pub(super) fn take_at_once(
        &self,
        by: &Subscription,
        time: CommitTime,
        rows: &Chunk,
        writer: TimeSlice<'_>,
    ) -> bool {
        let (sweep, spent) = self.pipelined.get();
        let spent = if sweep == writer.sweep { spent } else { Duration::ZERO };
        let turn = TimeSlice { slice: SLICE.saturating_sub(spent), depth: writer.depth + 1, ..writer };
        let mut harness = self.harness.borrow_mut();
        harness.prefetch();
        let is_allowed = || !turn.slice.is_zero() && turn.depth < MAX_PIPELINE_DEPTH && !is_costly(self.cost());
        if !(harness.can_take_at_once(time, rows, spent.is_zero(), turn) && is_allowed()) {
            return false;
        }
        let worked = harness.take_at_once(by, time, rows, turn);
        self.pipelined.set((turn.sweep, spent + worked));
        self.note_turn(worked);
        self.wake();
        true
    }

    /// Schedules the task to look at its inputs in the present sweep, or the next.
    pub(super) fn wake(&self) {
        self.frontier.wake();
    }
}

impl Drop for ScheduledTask {
    fn drop(&mut self) {
        self.frontier.stop();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_turns_leave_the_end_of_each_period_free_but_are_never_shut_out() {
        let starts = |turn_ms| {
            let period = 7 * PERIOD_MS..8 * PERIOD_MS;
            period.take_while(|&now| fits_in_period(Duration::from_millis(turn_ms), CommitTime(now))).count()
        };
        assert_eq!([2, 50, 200, 5_000].map(starts), [500, 300, 150, 100]);
    }
}
