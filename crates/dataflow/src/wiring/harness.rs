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
use deltaflow_model::{Chunk, CommitTime, prefetch, prefetch_at, prefetch_start};
use deltaflow_state::Arrangement;

use super::outlet::ReaderDemand;
use super::queue::{InputQueue, PartSize};
use super::{Meter, Outlet, PostedFrontier, Scrambler, Subscription};
use crate::PIECE_WEIGHT;
use crate::buffer::{BufferPool, Loan};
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
    /// The arrangement whose readers take each chunk of the output for sorted, if there is one.
    sorted_as: Option<Arrangement>,
    /// The time as of which the operator was created. Its input at this time is the backfill.
    opening: CommitTime,
    queue: InputQueue,
    /// A lower bound on the times of the operator's future steps.
    unstepped: CommitTime,
    /// The latest time at which it has taken a step, or else its opening.
    last_step: CommitTime,
    /// The steps whose output has not all been sent, with the earliest last. There are several only if the operator
    /// takes changes as they come, and earlier ones came while it was waiting for room to send later ones.
    emitting: Vec<OpenStep>,
    pub(super) outlet: Rc<Outlet>,
    pub(super) meter: Rc<Meter>,
    counts_updates: bool,
    /// Whether the last turn left nothing in the queue and nothing to send.
    is_drained: bool,
    /// The operator may begin on a time that is not complete once more than this weight of it has arrived.
    early_weight: usize,
}

/// A step whose output has not all been sent.
struct OpenStep {
    time: CommitTime,
    pieces: Pieces,
    /// The copies of its input that other readers share, and the pool's account of that input.
    _input: (Vec<Arc<Chunk>>, Loan),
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
    /// The number of the sweep.
    pub(super) sweep: u64,
    /// Within how many other operators' turns this one is.
    pub(super) depth: usize,
    /// The weight that each backlogged operator could hold between its turns, if they were to share the pool's room.
    pub(super) fair_weight: usize,
    pub(super) pool: &'a Arc<BufferPool>,
    pub(super) recorder: &'a StepRecorder,
    pub(super) scrambler: Option<&'a Scrambler>,
}

/// Rows that bypass an operator's queue.
struct HandedRows<'a> {
    time: CommitTime,
    inlet: usize,
    rows: &'a Chunk,
}

impl Inlet {
    pub(crate) fn new(port: usize, subscription: Rc<Subscription>, prepare: Option<Preparation>) -> Self {
        Self { port, subscription, prepare }
    }

    fn prepare(&self, rows: Chunk) -> Chunk {
        match &self.prepare {
            Some(prepare) => prepare(rows),
            None => rows,
        }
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
            sorted_as: None,
            opening,
            queue: InputQueue::default(),
            unstepped: CommitTime::default(),
            last_step: opening,
            emitting: Vec::new(),
            outlet: Rc::default(),
            meter,
            counts_updates: true,
            is_drained: false,
            early_weight: 2 * PART_WEIGHT,
        }
    }

    /// Makes the operator wait for the merging of its `state`, whenever that falls behind.
    pub(crate) fn writing<'a>(self, state: impl IntoIterator<Item = &'a Arrangement>) -> Self {
        Self { state: state.into_iter().cloned().collect(), ..self }
    }

    /// Keeps each piece of output sorted for as long as the `output` arrangement, if there is one, has a reader.
    pub(crate) fn sorted_as(self, output: Option<&Arrangement>) -> Self {
        Self { sorted_as: output.cloned(), ..self }
    }

    /// Takes over an outlet that has readers already.
    pub(crate) fn sending_to(self, outlet: Rc<Outlet>) -> Self {
        Self { outlet, ..self }
    }

    /// Tells other threads of the operator's frontier.
    pub(crate) fn posting(self, frontier: PostedFrontier) -> Self {
        self.outlet.frontier.is_posted_as(frontier);
        self
    }

    /// For an operator that carries rows to the one whose `meter` this is, and leaves it to that one to count them.
    pub(crate) fn on_behalf(operator: Box<dyn PhysicalOperator>, inlets: Vec<Inlet>, meter: Rc<Meter>) -> Self {
        Self {
            counts_updates: false,
            last_step: CommitTime::default(),
            ..Self::new(operator, inlets, CommitTime::END, meter)
        }
    }

    /// Prefetches what a turn begins by reading. A worker has thousands of operators, so little of it is in the cache.
    pub(super) fn prefetch(&self) {
        prefetch_start(&self.inlets);
        prefetch(&*self.outlet);
        prefetch(&*self.meter);
        prefetch(&*self.operator);
        prefetch_start(&self.state);
        prefetch_at(self.emitting.as_ptr().addr(), self.emitting.capacity().min(1) * size_of::<OpenStep>());
        self.inlets.iter().take(2).for_each(|inlet| prefetch(&*inlet.subscription));
        self.outlet.prefetch_readers();
    }

    /// Passes the frontier on and returns true, if that is all that a turn would do.
    pub(super) fn advance_if_idle(&mut self) -> bool {
        self.is_idle() && contain(|| self.advance()).map_err(|reason| self.meter.failure.set(reason)).is_ok()
    }

    /// Whether the operator has no input and no output waiting, and has not failed.
    pub(super) fn is_idle(&self) -> bool {
        self.is_drained
            && self.inlets.iter().all(|inlet| !inlet.subscription.has_changes())
            && self.meter.failure.get().is_none()
    }

    /// Takes a turn, and returns how long it worked.
    pub(super) fn work(&mut self, turn: TimeSlice<'_>) -> Duration {
        self.contained(|harness| harness.work_and_advance(turn))
    }

    /// Whether the operator could begin on `rows` now, as one part, if they were queued.
    ///
    /// An operator that carries rows to other threads does better with few, large chunks. So it takes only a light chunk
    /// that `is_first` in the sweep, as an ordinary tick's only chunk is, and lets others gather in its queue.
    pub(super) fn can_take_at_once(&self, time: CommitTime, rows: &Chunk, is_first: bool, turn: TimeSlice<'_>) -> bool {
        self.operator.intake() == Intake::AsItComes
            && self.is_idle()
            && self.has_room_at(time)
            && !turn.pool.is_crowded()
            && (self.counts_updates || is_first)
            && rows.heap_weight() <= if self.counts_updates { 2 * PART_WEIGHT } else { PIECE_WEIGHT / 2 }
            && !turn.scrambler.is_some_and(Scrambler::delays)
    }

    /// Takes a turn on `rows` that come `by` a subscription and bypass the queue, and returns how long it worked.
    pub(super) fn take_at_once(
        &mut self,
        by: &Subscription,
        time: CommitTime,
        rows: &Chunk,
        turn: TimeSlice<'_>,
    ) -> Duration {
        let inlet = self.inlets.iter().position(|inlet| std::ptr::eq(&*inlet.subscription, by));
        let part = HandedRows { time, inlet: inlet.expect("a reader has an inlet for its subscription"), rows };
        self.contained(|harness| harness.take_steps(turn, Some(part)))
    }

    /// Does `work` on the operator's account, unless the operator has failed or now does.
    fn contained(&mut self, work: impl FnOnce(&mut Self) -> Duration) -> Duration {
        let _charged = self.meter.work.charge();
        if self.meter.failure.get().is_none() {
            match contain(|| {
                // The frontier may have moved while the operator rested.
                self.advance_operator(self.outlet.frontier());
                work(self)
            }) {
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
        self.next_step(now).or(self.emitting.last().map(|step| step.time))
    }

    /// Whether there is room for the operator's output at `time`.
    pub(super) fn has_room_at(&self, time: CommitTime) -> bool {
        time < self.outlet.full_from().min(self.operator.full_from()) || self.discards(time)
    }

    /// Whether the operator is a table, feeds one or is an index of one. To fail it would be to fail the engine.
    fn is_of_table(&self) -> bool {
        self.operator.intake() == Intake::InOrder || self.outlet.never_waits.get()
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

        let worked = self.take_steps(turn, None);
        self.meter.queued_bytes.update(|bytes| bytes + self.queue.bytes() - queued_before);

        if self.queue.bytes() > turn.pool.overdraft_bytes() && turn.pool.is_overdrawn() {
            if !self.is_of_table() {
                containment::fail("the changes that it has yet to work through fit neither in memory nor on disk");
            }
            self.meter.lacks_room.set(true);
        }
        if !self.state.is_empty() && turn.pool.memory().is_disk_refusing() {
            self.meter.state_bytes.set(self.state.iter().map(|it| it.size().bytes).sum());
        }
        self.publish_demand(turn);
        self.advance();
        worked
    }

    /// Steps and sends output for as long as the `turn` lasts, beginning with the rows that were `handed` over, if any
    /// were. Returns how long that took, without the time of the readers that ran meanwhile.
    fn take_steps(&mut self, turn: TimeSlice<'_>, mut handed: Option<HandedRows<'_>>) -> Duration {
        let mut worked = Duration::ZERO;
        let next_time = |this: &Self| this.next_time(turn.now).filter(|&time| this.has_room_at(time));
        while worked < turn.slice
            && let Some(time) = handed.as_ref().map(|handed| handed.time).or_else(|| next_time(self))
        {
            let recorded = self.meter.node.map(|node| turn.recorder.begin(node, time));
            let began = Instant::now();
            let must_merge = handed.is_none() && self.state.iter().any(Arrangement::help_to_merge);
            match handed.take() {
                Some(HandedRows { inlet, rows, .. }) => {
                    let part = [(inlet, self.inlets[inlet].prepare(rows.clone()))];
                    self.begin_step(time, part, false, Vec::new(), turn.pool);
                }
                None if must_merge || self.next_step(turn.now).is_none() => {}
                None => self.step(time, self.part_weight(turn), turn.pool),
            }
            let output = if must_merge { None } else { self.draw(began + (turn.slice - worked)) };
            worked += began.elapsed();
            drop(recorded);
            if let Some(rows) = output.filter(|_| !self.discards(time)) {
                self.outlet.hand_over(time, &rows, turn);
            }
        }
        self.meter.busy.update(|busy| busy + worked);
        self.is_drained = self.queue.earliest().is_none() && self.emitting.is_empty();
        worked
    }

    /// The weight of the next part that the operator should take from its queue.
    fn part_weight(&self, turn: TimeSlice<'_>) -> usize {
        let intake = self.operator.intake();
        match turn.scrambler.filter(|_| intake != Intake::InOrder) {
            Some(scrambler) => scrambler.part_weight(self.queue.earliest_weight()),
            None if intake == Intake::AsItComes || self.must_take_little(turn.pool) => {
                turn.fair_weight.clamp(1, PART_WEIGHT)
            }
            None => PART_WEIGHT,
        }
    }

    /// The time of the step that can begin now, if any can.
    fn next_step(&self, now: CommitTime) -> Option<CommitTime> {
        let time = self.queue.earliest().filter(|&time| time <= now)?;
        let frontier = self.input_frontier();
        let has_a_part = || time <= frontier && self.queue.earliest_weight() > self.early_weight;
        let can_begin = match self.operator.intake() {
            Intake::AsItComes => self.emitting.last().is_none_or(|later| time < later.time),
            _ if !self.emitting.is_empty() => false,
            Intake::InParts | Intake::Unordered => time < frontier || has_a_part(),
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
        pool.is_crowded() && self.counts_updates && !self.is_of_table()
    }

    /// Hands the operator the next part of the changes at `time`, which has about this `weight`.
    fn step(&mut self, time: CommitTime, weight: usize, pool: &Arc<BufferPool>) {
        let intake = self.operator.intake();
        let is_complete = time < self.input_frontier();
        let additions_first = matches!(intake, Intake::InParts | Intake::WholeTimes);
        let prepare = |inlet: usize, rows| self.inlets[inlet].prepare(rows);
        if intake == Intake::ByInput {
            self.queue.sort_earliest_by_inlet();
        }
        let mut shared = Vec::new();
        let size = PartSize { weight, cuts_chunks: self.must_take_little(pool), additions_first, is_complete };
        let part = self.queue.take_part(size, prepare, pool, &mut shared);

        let is_told_of_last_part = match intake {
            Intake::AsItComes | Intake::InOrder | Intake::Unordered => false,
            Intake::InParts => !self.discards(time) && self.outlet.is_read_at(time),
            Intake::WholeTimes | Intake::ByInput => true,
        };
        if is_told_of_last_part && !is_complete && self.queue.earliest() != Some(time) {
            // Nothing more may come at this time, and the operator must still be given a last part.
            let (inlet, rows) = &part[0];
            self.queue.set_aside(time, *inlet, pool.hold(Chunk::empty(&rows.layouts())));
        }
        let is_staged = is_told_of_last_part && self.queue.earliest() == Some(time);
        if is_staged && is_complete && intake == Intake::ByInput {
            self.operator.foresee(&|| self.queue.peek_earliest(|inlet| self.inlets[inlet].port == 1, weight));
        }
        // Only these operators work on their input as it is. Hundreds of them may be partway through one wide chunk.
        if intake != Intake::AsItComes {
            shared.clear();
        }
        self.begin_step(time, part, is_staged, shared, pool);
    }

    /// Hands the operator a `part` of the changes at `time`, each chunk with its inlet.
    fn begin_step(
        &mut self,
        time: CommitTime,
        part: impl IntoIterator<Item = (usize, Chunk)>,
        is_staged: bool,
        shared: Vec<Arc<Chunk>>,
        pool: &Arc<BufferPool>,
    ) {
        let mut changes = vec![Vec::new(); self.ports];
        let mut bytes = 0;
        for (inlet, rows) in part {
            if self.counts_updates {
                self.meter.updates.update(|updates| updates + rows.len() as u64);
            }
            let heap_bytes = rows.heap_bytes();
            pool.meet(rows.len(), heap_bytes);
            bytes += heap_bytes;
            changes[self.inlets[inlet].port].push(rows);
        }
        let _input = (shared, pool.lend(bytes));
        let pieces = if is_staged { self.operator.stage(time, changes) } else { self.operator.step(time, changes) };
        self.last_step = self.last_step.max(time);
        self.emitting.push(OpenStep { time, pieces, _input });
    }

    /// Draws some of the earliest step's output.
    fn draw(&mut self, deadline: Instant) -> Option<Chunk> {
        let OpenStep { pieces, .. } = self.emitting.last_mut().expect("a step has begun");
        let mut first = None;
        let mut others = Vec::new();
        let mut weight = 0;
        // A band join takes each chunk for sorted, which two pieces together need not be.
        let may_join_pieces = !self.sorted_as.as_ref().is_some_and(Arrangement::is_read);
        for drawn in 1.. {
            let Some(piece) = pieces.next() else {
                self.emitting.pop();
                break;
            };
            check_row_sizes(&piece);
            weight += piece.heap_weight().max(piece.weight());
            match first {
                _ if piece.is_empty() => {}
                None => first = Some(piece),
                Some(_) => others.push(piece),
            }
            let is_enough = weight >= MIN_OUTPUT_WEIGHT || !may_join_pieces && first.is_some();
            if is_enough || drawn > 1 && Instant::now() > deadline {
                break;
            }
        }
        if others.is_empty() { first } else { Some(Chunk::concat(&Vec::from_iter(first.into_iter().chain(others)))) }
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
        let demand = ReaderDemand { needed_before, room_bytes, lapses_after_bytes: turn.pool.queue_bytes() };
        self.inlets.iter().for_each(|inlet| inlet.subscription.set_demand(demand));
    }

    /// Tells the operator and its readers of the times that are now done.
    fn advance(&mut self) {
        let frontier = self.input_frontier();
        let unstepped = self.queue.earliest().map_or(frontier, |time| frontier.min(time));
        self.advance_operator(unstepped);
        if self.queue.earliest().is_some() {
            self.operator.release_inputs();
        }

        let unfinished = self.emitting.last().map_or(unstepped, |step| unstepped.min(step.time));
        if self.counts_updates && unfinished > self.outlet.frontier().max(self.opening) {
            self.meter.updates_at_last_time.set(self.meter.updates.get());
        }
        self.outlet.advance_to(unfinished);
        let is_done = self.is_drained && frontier > self.last_step && !self.operator.awaits_frontier();
        if is_done && self.inlets.iter().all(|inlet| inlet.subscription.follows_outlet()) {
            self.outlet.frontier.rest();
        }
    }

    fn advance_operator(&mut self, unstepped: CommitTime) {
        if unstepped > self.unstepped {
            self.unstepped = unstepped;
            self.operator.advance_to(unstepped);
        }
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
