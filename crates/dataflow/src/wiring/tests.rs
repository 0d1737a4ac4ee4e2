//! Runs stand-in operators under a scheduler.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Node, Place, Route};
use deltaflow_model::{Chunk, CommitTime, Layout, containment};

use super::*;
use crate::MemoryBudget;
use crate::buffer::BufferPool;
use crate::crash_record::StepRecorder;
use crate::operators::{Intake, PhysicalOperator, Pieces};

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

/// Passes each chunk on some number of times, and runs a hook before each copy. It records the frontiers that it is told.
struct Copier {
    copies: usize,
    hook: Rc<dyn Fn()>,
    frontiers: Rc<RefCell<Vec<u64>>>,
}

impl PhysicalOperator for Copier {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let hook = Rc::clone(&self.hook);
        Box::new(vec![changes.concat(); self.copies].into_iter().flatten().inspect(move |_| hook()))
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.frontiers.borrow_mut().push(frontier.0);
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

/// A scheduler and the outlet of a table.
struct Workbench {
    scheduler: Scheduler,
    table: Rc<Outlet>,
    frontiers: Rc<RefCell<Vec<u64>>>,
}

impl Workbench {
    fn new() -> Self {
        let pool = BufferPool::for_worker(&MemoryBudget::unbounded(), 1);
        let scheduler = Scheduler::new(pool, StepRecorder::new(None, 0), None);
        Self { scheduler, table: Rc::default(), frontiers: Rc::default() }
    }

    /// Starts an operator that reads `input`, or else the table.
    fn copier(&mut self, input: Option<&Running>, copies: usize, hook: impl Fn() + 'static) -> Running {
        let changes = input.map_or(&self.table, |input| &input.outlet).subscribe(CommitTime(1));
        let operator = Box::new(Copier { copies, hook: Rc::new(hook), frontiers: Rc::clone(&self.frontiers) });
        self.scheduler.launch(Harness::new(operator, vec![Inlet::new(0, changes, None)], CommitTime(0), Rc::default()))
    }

    /// Runs one sweep of the tick at `time`.
    fn tick(&mut self, time: u64, has_rows: bool) {
        if has_rows {
            self.table.send(CommitTime(time), &self.scheduler.pool().hold(Chunk::new(Vec::new(), vec![1; 1000])));
        }
        self.table.advance_to(CommitTime(time + 1));
        self.scheduler.sweep(CommitTime(time));
    }

    fn finish(&mut self, time: u64) {
        while self.scheduler.next_sweep_in(CommitTime(time)) == Some(Duration::ZERO) {
            self.scheduler.sweep(CommitTime(time));
        }
    }
}

#[test]
fn an_operator_without_input_is_not_visited_and_learns_of_the_time_before_its_next_step() {
    let mut bench = Workbench::new();
    let operator = bench.copier(None, 1, || {});
    for time in 1..100 {
        bench.tick(time, time == 50);
        bench.finish(time);
        assert_eq!(operator.outlet.frontier(), CommitTime(time + 1));
    }
    bench.scheduler.wake_all();
    bench.finish(99);
    assert_eq!(*bench.frontiers.borrow(), [2, 50, 51, 100]);

    let outlet = Rc::clone(&operator.outlet);
    drop(operator);
    bench.tick(100, true);
    assert_eq!(outlet.frontier(), CommitTime(100), "an operator that is gone completes nothing");
}

#[test]
fn a_piece_goes_through_a_chain_before_the_next_is_made_and_a_failure_stops_only_its_own_branch() {
    let mut bench = Workbench::new();
    let calls = Rc::new(RefCell::new(String::new()));
    let note = |name| {
        let calls = Rc::clone(&calls);
        move || calls.borrow_mut().push(name)
    };
    let source = bench.copier(None, 3, note('a'));
    let failing = bench.copier(Some(&source), 1, || containment::fail("too many"));
    let middle = bench.copier(Some(&source), 1, note('b'));
    let last = bench.copier(Some(&middle), 1, note('c'));
    bench.tick(1, false);
    bench.tick(2, true);
    bench.finish(2);

    assert!(calls.borrow().starts_with("abca"), "{}", calls.borrow());
    assert_eq!(last.meter.updates.get(), 3000);
    let outcomes = [&source, &failing, &last].map(|it| (it.failure().is_some(), it.outlet.frontier().0));
    assert_eq!(outcomes, [(false, 3), (true, 2), (false, 3)]);
}

#[test]
fn a_slow_reader_leaves_the_pipeline_once_it_has_had_its_slice() {
    let mut bench = Workbench::new();
    let steps = Rc::new(Cell::new(0));
    let counted = Rc::clone(&steps);
    let source = bench.copier(None, 50, || {});
    let slow = bench.copier(Some(&source), 1, move || {
        counted.update(|steps| steps + 1);
        std::thread::sleep(Duration::from_millis(3));
    });
    bench.tick(1, false);
    bench.tick(2, true);
    assert!(steps.get() <= 3, "one sweep took {} slow steps", steps.get());
    bench.finish(2);
    assert_eq!((steps.get(), slow.outlet.frontier()), (50, CommitTime(3)));
}

#[test]
fn a_very_long_chain_does_not_overflow_the_stack() {
    let mut bench = Workbench::new();
    let mut chain = Vec::new();
    for _ in 0..20_000 {
        chain.push(bench.copier(chain.last(), 1, || {}));
    }
    bench.tick(1, false);
    bench.tick(2, true);
    bench.finish(2);
    assert_eq!(chain.last().unwrap().meter.updates.get(), 1000);
}

#[test]
fn rows_go_to_exactly_the_assigned_workers_since_no_others_have_receivers() {
    let rows = Chunk::new(vec![Vec::from_iter(0..2000).into()], vec![1; 2000]);
    for (width, workers) in itertools::iproduct!(0..20, [1, 2, 4, 7, 12]) {
        let one = Node::Constant { layouts: vec![Layout::Word; width], rows: Vec::new() }.id().assigned_worker();
        for (worker, expected) in [(one, 1), (one.with_neighbours(), usize::div_ceil(workers, 3))] {
            let shares = Route::Assigned { worker, by: vec![0] }.divide(&rows, Place::default().workers(workers));
            let assigned = Vec::from_iter((0..workers).filter(|&index| worker.includes(index, workers)));
            assert_eq!(Vec::from_iter(shares.iter().map(|&(index, _)| index)), assigned);
            assert_eq!(assigned.len(), expected);
        }
    }
}

/// Counts the rows that it is given.
struct Counter(Intake, Rc<Cell<usize>>);

impl PhysicalOperator for Counter {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.1.update(|rows| rows + changes[0].iter().map(Chunk::len).sum::<usize>());
        Box::new(std::iter::empty())
    }

    fn intake(&self) -> Intake {
        self.0
    }
}

#[test]
fn a_reader_that_waits_for_more_of_a_time_is_sent_a_queue_at_a_time_until_it_has_it_all() {
    const ROWS: usize = 1000;
    const COPIES: usize = 400;
    let folder = tempfile::tempdir().unwrap();
    let pool = BufferPool::for_worker(&MemoryBudget::new(64 << 20, folder.path().into()), 1);
    let rows = pool.hold(Chunk::new(vec![vec![0; ROWS].into()], vec![1; ROWS]));
    let recorder = StepRecorder::new(None, 0);
    let now = CommitTime(1);
    // No turn ends by the clock.
    let slice = Duration::from_secs(3600);
    let turn = harness::TimeSlice {
        now,
        slice,
        sweep: 0,
        depth: 0,
        fair_weight: usize::MAX,
        pool: &pool,
        recorder: &recorder,
        scrambler: None,
    };
    let reading = |operator: Box<dyn PhysicalOperator>, input: &Outlet| {
        Harness::new(operator, vec![Inlet::new(0, input.subscribe(now), None)], CommitTime(0), Rc::default())
    };

    for intake in [Intake::InParts, Intake::WholeTimes] {
        let table = Outlet::default();
        let counted = Rc::new(Cell::new(0));
        let copier = Copier { copies: COPIES, hook: Rc::new(|| {}), frontiers: Rc::default() };
        let mut writer = reading(Box::new(copier), &table);
        let mut reader = reading(Box::new(Counter(intake, Rc::clone(&counted))), &writer.outlet);
        table.send(now, &rows);
        table.advance_to(now.next());
        // The reader has one chunk, which is too little to begin on.
        writer.outlet.send(now, &rows);
        writer.outlet.advance_to(now);
        reader.work(turn);
        for _ in 0..COPIES {
            let queued_before = reader.meter.queued_bytes.get();
            writer.work(turn);
            reader.work(harness::TimeSlice { slice: Duration::ZERO, ..turn });
            let sent = reader.meter.queued_bytes.get() - queued_before;
            assert!(sent <= pool.queue_bytes() + rows.bytes(), "one turn sent {sent} bytes");
            reader.work(turn);
        }
        assert_eq!((counted.get(), reader.outlet.frontier()), ((COPIES + 1) * ROWS, now.next()));
    }
}
