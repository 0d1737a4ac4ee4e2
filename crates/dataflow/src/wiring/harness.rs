//! Feeds a [`PhysicalOperator`], so that no operator has to know of frontiers, backpressure or taking turns.
//!
//! Changes wait here by time. An operator that keeps or reads state gets times in order, and others get changes as
//! they come. Output is drawn from the operator one piece at a time, and only while its turn lasts and a reader has
//! room.
//!
//! Invariant: an operator that fails never completes another time, so nothing that it left half done is ever declared.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::containment::{self, contain};
use deltaflow_model::{Chunk, CommitTime};

use super::outlet::ReaderDemand;
use super::queue::{InputQueue, PartSize};
use super::{Meter, Outlet, Scrambler, Subscription};
use crate::PIECE_WEIGHT;
use crate::arrangement::Arrangement;
use crate::buffer::BufferPool;
use crate::crash_record::StepRecorder;
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};

/// The weight that an operator takes in one step, which then lasts a few milliseconds.
const PART_WEIGHT: usize = 2 * PIECE_WEIGHT;
/// Pieces of output are joined until they weigh this much, since every reader pays for each chunk.
const MIN_OUTPUT_WEIGHT: usize = 512;

/// An operator with its queue and its outlet.
pub(crate) struct Harness {
    pub(super) operator: Box<dyn PhysicalOperator>,
    pub(super) inlets: Vec<Inlet>,
    ports: usize,
    /// The arrangements that the operator writes.
    state: Vec<Arrangement>,
    /// The time as of which the operator was created. Its input at this time is the backfill.
    opening: CommitTime,
    queue: InputQueue,
    /// A lower bound on the times of the operator's future steps.
    unstepped: CommitTime,
    /// The steps whose output has not all been sent, with the earliest last. There are several only if the operator
    /// takes changes as they come, and earlier ones came while it was waiting for room to send later ones.
    emitting: Vec<(CommitTime, Pieces)>,
    pub(super) outlet: Rc<Outlet>,
    pub(super) meter: Rc<Meter>,
    counts_updates: bool,
    /// The operator may begin on a time that is not complete once more than this weight of it has arrived.
    early_weight: usize,
}

/// One stream into an operator.
pub(crate) struct Inlet {
    /// Which of the operator's inputs it feeds.
    port: usize,
    pub(super) subscription: Rc<Subscription>,
    /// The transformation that is applied to the rows before the operator gets them.
    prepare: Option<Preparation>,
}

/// What the scheduler allows an operator at one turn.
#[derive(Clone, Copy)]
pub(super) struct TimeSlice<'a> {
    /// The time of the last tick. Other workers may be further on, but no step passes this time, since a node may yet
    /// be installed as of it.
    pub(super) now: CommitTime,
    /// For how long the operator may work. With zero, the harness only queues the input that has arrived.
    pub(super) slice: Duration,
    /// The weight that each backlogged operator could hold between its turns, if they were to share the pool's room.
    pub(super) fair_weight: usize,
    pub(super) pool: &'a Arc<BufferPool>,
    pub(super) recorder: &'a StepRecorder,
    pub(super) scrambler: Option<&'a Scrambler>,
}

impl Inlet {
    pub(crate) fn new(port: usize, subscription: Rc<Subscription>, prepare: Option<Preparation>) -> Self {
        Self { port, subscription, prepare }
    }
}

impl Harness {
    pub(crate) fn new(
        operator: Box<dyn PhysicalOperator>,
        inlets: Vec<Inlet>,
        opening: CommitTime,
        meter: Rc<Meter>,
    ) -> Self {
        let ports = inlets.iter().map(|inlet| inlet.port + 1).max().expect("an operator has an input");
        Self {
            operator,
            inlets,
            ports,
            state: Vec::new(),
            opening,
            queue: InputQueue::default(),
            unstepped: CommitTime::default(),
            emitting: Vec::new(),
            outlet: Rc::default(),
            meter,
            counts_updates: true,
            early_weight: 2 * PART_WEIGHT,
        }
    }

    /// Makes the operator wait for the merging of its `state`, whenever that falls behind.
    pub(crate) fn writing(self, state: &[Arrangement]) -> Self {
        Self { state: state.to_vec(), ..self }
    }

    /// Takes over an outlet that has readers already.
    pub(crate) fn sending_to(self, outlet: Rc<Outlet>) -> Self {
        Self { outlet, ..self }
    }

    /// For an operator that carries rows to the one whose `meter` this is, and leaves it to that one to count them.
    pub(crate) fn on_behalf(operator: Box<dyn PhysicalOperator>, inlets: Vec<Inlet>, meter: Rc<Meter>) -> Self {
        Self { counts_updates: false, ..Self::new(operator, inlets, CommitTime::END, meter) }
    }

    /// Takes a turn, and returns how long it worked.
    pub(super) fn work(&mut self, turn: TimeSlice<'_>) -> Duration {
        if self.meter.failure.get().is_none() {
            match contain(|| self.work_and_advance(turn)) {
                Ok(worked) => return worked,
                Err(reason) => _ = self.meter.failure.set(reason),
            }
        }
        // Until the operator's views are dropped, its input is thrown away.
        self.emitting.clear();
        self.meter.queued_bytes.update(|bytes| bytes.saturating_sub(self.queue.bytes()));
        self.queue = InputQueue::default();
        for Inlet { subscription, .. } in &self.inlets {
            subscription.drain(|_, _| {});
            subscription.set_demand(ReaderDemand::NONE);
        }
        Duration::ZERO
    }

    /// The time that the operator would work on if it had a turn and room for its output.
    pub(super) fn next_time(&self, now: CommitTime) -> Option<CommitTime> {
        self.next_step(now).or(self.emitting.last().map(|&(time, _)| time))
    }

    /// Whether there is room for the operator's output at `time`.
    pub(super) fn has_room_at(&self, time: CommitTime) -> bool {
        time < self.outlet.full_from().min(self.operator.full_from()) || self.discards(time)
    }

    fn work_and_advance(&mut self, turn: TimeSlice<'_>) -> Duration {
        let queued_before = self.queue.bytes();
        let scrambler = turn.scrambler.filter(|_| self.operator.intake() != Intake::InOrder);
        if scrambler.is_some() {
            self.early_weight = Scrambler::EARLY_WEIGHT;
        }
        for (index, inlet) in self.inlets.iter().enumerate() {
            inlet.subscription.drain(|time, changes| match scrambler {
                None => self.queue.push(time, index, changes),
                Some(scrambler) => self.queue.push_scrambled(time, index, &changes.read(), scrambler, turn.pool),
            });
        }

        // Most turns only pass a frontier on, which takes less time than it does to read the clock.
        let mut began = None;
        let mut worked = Duration::ZERO;
        while worked < turn.slice
            && let Some(time) = self.next_time(turn.now).filter(|&time| self.has_room_at(time))
        {
            let _step = self.meter.node.map(|node| turn.recorder.begin(node, time));
            let began = *began.get_or_insert_with(Instant::now);
            if !self.state.iter().any(Arrangement::help_to_merge) {
                if let Some(time) = self.next_step(turn.now) {
                    let weight = match scrambler {
                        Some(scrambler) => scrambler.part_weight(self.queue.earliest_weight()),
                        None if self.operator.intake() == Intake::AsItComes || self.must_take_little(turn.pool) => {
                            turn.fair_weight.clamp(1, PART_WEIGHT)
                        }
                        None => PART_WEIGHT,
                    };
                    self.step(time, weight, turn.pool);
                }
                self.emit(began + turn.slice, turn.pool);
            }
            worked = began.elapsed();
        }
        self.meter.busy.update(|busy| busy + worked);
        self.meter.queued_bytes.update(|bytes| bytes + self.queue.bytes() - queued_before);

        if self.queue.bytes() > turn.pool.overdraft_bytes() && turn.pool.is_overdrawn() {
            containment::fail("the changes that it has yet to work through fit neither in memory nor on disk");
        }
        self.publish_demand(turn);
        self.advance();
        worked
    }

    /// The time of the step that can begin now, if any can.
    fn next_step(&self, now: CommitTime) -> Option<CommitTime> {
        let time = self.queue.earliest().filter(|&time| time <= now)?;
        let frontier = self.input_frontier();
        let has_a_part = || time <= frontier && self.queue.earliest_weight() > self.early_weight;
        let can_begin = match self.operator.intake() {
            Intake::AsItComes => self.emitting.last().is_none_or(|&(later, _)| time < later),
            _ if !self.emitting.is_empty() => false,
            Intake::InParts => time < frontier || has_a_part(),
            // A backfill may be a whole table, and its order does not matter, so it may begin before it is complete.
            Intake::InOrder | Intake::ByInput | Intake::WholeTimes => {
                time < frontier || time == self.opening && has_a_part()
            }
        };
        can_begin.then_some(time)
    }

    /// Whether the next part must be no more than a fair share, even if that means cutting a chunk.
    ///
    /// An operator that only carries rows holds none between its turns. Nor is the input of tables and their indexes cut.
    /// They are few, and every view and lookup waits for them.
    fn must_take_little(&self, pool: &BufferPool) -> bool {
        let is_of_table = || self.operator.intake() == Intake::InOrder || self.outlet.never_waits.get();
        pool.is_crowded() && self.counts_updates && !is_of_table()
    }

    /// Hands the operator the next part of the changes at `time`, which has about this `weight`.
    fn step(&mut self, time: CommitTime, weight: usize, pool: &Arc<BufferPool>) {
        let intake = self.operator.intake();
        let is_complete = time < self.input_frontier();
        let additions_first = matches!(intake, Intake::InParts | Intake::WholeTimes);
        let prepare = |inlet: usize, rows| match &self.inlets[inlet].prepare {
            Some(prepare) => prepare(rows),
            None => rows,
        };
        if intake == Intake::ByInput {
            self.queue.sort_earliest_by_inlet();
        }
        let mut shared = Vec::new();
        let size = PartSize { weight, cuts_chunks: self.must_take_little(pool), additions_first, is_complete };
        let part = self.queue.take_part(size, prepare, pool, &mut shared);
        let loan = pool.lend(part.iter().map(|(_, rows)| rows.heap_bytes()).sum());

        let is_told_of_last_part = match intake {
            Intake::AsItComes | Intake::InOrder => false,
            Intake::InParts => !self.discards(time) && self.outlet.is_read_at(time),
            Intake::WholeTimes | Intake::ByInput => true,
        };
        if is_told_of_last_part && !is_complete && self.queue.earliest() != Some(time) {
            // Nothing more may come at this time, and the operator must still be given a last part.
            let (inlet, rows) = &part[0];
            self.queue.set_aside(time, *inlet, pool.hold(Chunk::empty(&rows.layouts())));
        }
        let is_staged = is_told_of_last_part && self.queue.earliest() == Some(time);

        let mut changes = vec![Vec::new(); self.ports];
        for (inlet, rows) in part {
            if self.counts_updates {
                self.meter.updates.update(|updates| updates + rows.len() as u64);
            }
            changes[self.inlets[inlet].port].push(rows);
        }
        let pieces = if is_staged { self.operator.stage(time, changes) } else { self.operator.step(time, changes) };
        // Only these operators work on their input as it is. Hundreds of them may be partway through one wide chunk.
        if intake != Intake::AsItComes {
            shared.clear();
        }
        self.emitting.push((time, Box::new(pieces.inspect(move |_| _ = (&shared, &loan)))));
    }

    /// Sends on some of the earliest step's output.
    fn emit(&mut self, deadline: Instant, pool: &Arc<BufferPool>) {
        let (time, pieces) = self.emitting.last_mut().expect("a step has begun");
        let time = *time;
        let mut gathered = Vec::new();
        let mut weight = 0;
        // A join takes each chunk for sorted, which two pieces together need not be.
        let may_join_pieces = !self.state.first().is_some_and(Arrangement::is_read);
        for drawn in 1.. {
            let Some(piece) = pieces.next() else {
                self.emitting.pop();
                break;
            };
            check_row_sizes(&piece);
            weight += piece.heap_weight().max(piece.weight());
            gathered.extend(Some(piece).filter(|piece| !piece.is_empty()));
            let is_enough = weight >= MIN_OUTPUT_WEIGHT || !may_join_pieces && !gathered.is_empty();
            if is_enough || drawn > 1 && Instant::now() > deadline {
                break;
            }
        }
        if !gathered.is_empty() && !self.discards(time) {
            self.outlet.send(time, &pool.hold(Chunk::concat(&gathered)));
        }
    }

    /// Whether the output at `time` is discarded. Readers backfill from an operator's state, so its initial output is
    /// not sent to them as changes.
    fn discards(&self, time: CommitTime) -> bool {
        time == self.opening
    }

    /// Tells the writers what this operator needs, and how much more its queue should be sent.
    fn publish_demand(&self, turn: TimeSlice<'_>) {
        let needed_before = match (self.next_time(turn.now), self.queue.earliest()) {
            // The operator has work at this time, so it needs only earlier changes.
            (Some(time), _) => time,
            // The operator cannot begin on this time until more of its changes have arrived.
            (None, Some(time)) => time.next(),
            (None, None) => CommitTime::default(),
        };
        let room_bytes = (turn.pool.queue_bytes() + 1).saturating_sub(self.queue.bytes());
        self.inlets.iter().for_each(|inlet| inlet.subscription.set_demand(ReaderDemand { needed_before, room_bytes }));
    }

    /// Tells the operator and its readers of the times that are now done.
    fn advance(&mut self) {
        let frontier = self.input_frontier();
        let unstepped = self.queue.earliest().map_or(frontier, |time| frontier.min(time));
        if unstepped > std::mem::replace(&mut self.unstepped, unstepped) {
            self.operator.advance_to(unstepped);
        }
        if self.queue.earliest().is_some() {
            self.operator.release_inputs();
        }

        let unfinished = self.emitting.last().map_or(unstepped, |&(time, _)| unstepped.min(time));
        if self.counts_updates && unfinished > self.outlet.frontier().max(self.opening) {
            self.meter.updates_at_last_time.set(self.meter.updates.get());
        }
        self.outlet.advance_to(unfinished);
    }

    fn input_frontier(&self) -> CommitTime {
        self.inlets.iter().map(|inlet| inlet.subscription.frontier()).min().expect("an operator has an input")
    }
}

/// Fails the operator if one of `rows` is too large. A row cannot be divided, and each join may double it.
fn check_row_sizes(rows: &Chunk) {
    /// Four times the largest row of a table, and the least that any operator may reserve.
    const MAX_ROW_BYTES: usize = 64 << 20;
    if rows.long_string_bytes() > MAX_ROW_BYTES
        && rows.long_string_bytes_by_row().iter().any(|&bytes| bytes > MAX_ROW_BYTES)
    {
        deltaflow_model::containment::fail(format!(
            "one row takes more than {} MiB. Select fewer of its long values",
            MAX_ROW_BYTES >> 20
        ));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::MemoryBudget;
    use crate::wiring::Scheduler;

    /// Counts the rows that it is given, and never finishes its first step.
    struct Endless(Intake, Rc<Cell<usize>>);

    impl PhysicalOperator for Endless {
        fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
            self.1.update(|rows| rows + changes[0].iter().map(Chunk::len).sum::<usize>());
            Box::new(std::iter::repeat(Chunk::empty(&[])))
        }

        fn intake(&self) -> Intake {
            self.0
        }
    }

    #[test]
    fn operators_in_the_middle_of_a_step_share_the_room_for_their_input_but_a_sink_takes_a_whole_chunk() {
        const ROWS: usize = 100_000;
        let folder = tempfile::tempdir().unwrap();
        let pool = BufferPool::for_worker(&MemoryBudget::new(64 << 20, folder.path().into()), 1);
        let mut scheduler = Scheduler::new(Arc::clone(&pool), StepRecorder::new(None, 0), None);
        let table = Outlet::default();
        let inlets = || vec![Inlet::new(0, table.subscribe(CommitTime(1)), None)];
        let [held, carried] = [(); 2].map(|()| Rc::new(Cell::new(0)));
        let mut running = Vec::new();
        for intake in [Intake::AsItComes, Intake::InParts, Intake::ByInput].repeat(20) {
            let operator = Box::new(Endless(intake, Rc::clone(&held)));
            running.push(scheduler.launch(Harness::new(operator, inlets(), CommitTime(0), Rc::default())));
        }
        let sink = Box::new(Endless(Intake::AsItComes, Rc::clone(&carried)));
        running.push(scheduler.launch(Harness::on_behalf(sink, inlets(), Rc::default())));

        table.send(CommitTime(1), &pool.hold(Chunk::new(vec![vec![0; ROWS].into()], vec![1; ROWS])));
        table.advance_to(CommitTime(2));
        scheduler.sweep(CommitTime(1));
        assert!(held.get() < 20 * ROWS, "60 operators hold {} rows", held.get());
        assert_eq!(carried.get(), ROWS);
    }
}
