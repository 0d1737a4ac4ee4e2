//! Simulates the whole loop of flow control: the real batcher, proposer and view backpressure, around a model replica.
//!
//! Time advances in steps of a millisecond and nothing is random, so each run gives the same figures. The tests record
//! the present behaviour, with a small margin. A change of policy is expected to move them.

mod overload;

use std::collections::VecDeque;

use deltaflow_model::{Code, ViewId};
use tokio::sync::oneshot;

use self::overload::CostlyViews;
use super::*;
use crate::entry::TickEntry;
use crate::flow_control::batcher::{Batcher, Effect, Event, Outcome};
use crate::flow_control::{OtherShards, OverloadWatch, STRAGGLING_AFTER, ViewBackpressure, ViewReading};
use crate::ledger::Ledger;
use crate::link::Message;
use crate::progress::Report;
use crate::request::{Request, SegmentDraft};
use crate::segment::{BatchHeader, Header, Notice, Segment, SegmentPayload};
use crate::sequencer::proposer::Proposer;
use crate::{LONGEST_TICK, TICK, TickPolicy, USUAL_FRESHNESS};

const VIEWS: u64 = 10;
/// How many rows the replica applies in a second.
const REPLICA_SPEED: usize = 500_000;
/// What a tick costs the replica, apart from its rows.
const TICK_COST: Duration = Duration::from_millis(2);
const SEGMENT_WRITE_TIME: Duration = Duration::from_millis(5);
const LIVE_BATCH_ROWS: usize = 1000;
const BACKLOG_BATCH_ROWS: usize = 10_000;
/// How many batches of backlog the clients send before they wait for an answer.
const BACKLOG_CONNECTIONS: usize = 32;

/// What the clients send, and for how long.
#[derive(Default)]
struct FlowScenario {
    seconds: u64,
    policy: TickPolicy,
    /// Live rows are sent on schedule whatever the answers, and are not sent again if they are refused.
    live_rows_per_second: usize,
    /// Late rows, which are sent as fast as they are answered, and are sent again if they are refused.
    backlog_rows: usize,
    /// How many of the views are slower than the rest of the replica, and their speed in rows a second.
    slow_views: usize,
    slow_view_speed: usize,
    /// The microseconds that a row costs each of some further views, which share the replica's one thread.
    costly_view_micros: &'static [u64],
    /// Whether the replica does without its overload watch.
    is_unwatched: bool,
    /// How many rows the replica applies in a second, if not [`REPLICA_SPEED`].
    replica_speed: Option<usize>,
    /// How long a tick takes to be committed. A segment takes this much longer to be written, too.
    log_delay: Duration,
}

/// What the clients and the readers of views saw in one run.
#[derive(Debug, Default)]
struct FlowMeasurements {
    live_rows_accepted: usize,
    rows_refused: usize,
    /// The longest that a live batch waited for its receipt.
    max_live_wait: Duration,
    /// The furthest that the tables, and the views that keep up with them, were behind the present.
    max_staleness: Duration,
    max_tick_interval: Duration,
    ticks: u64,
    /// When the last batch of the backlog had its receipt.
    backlog_finished_at: Option<Duration>,
    /// The furthest that the slow views were behind the present.
    max_slow_view_lag: Duration,
    /// The same for each of the costly views.
    max_costly_view_lags: Vec<Duration>,
}

/// A model of a dataflow, which applies one tick after another at a fixed speed.
struct ModelDataflow {
    rows_per_second: usize,
    /// The ticks that have not been completed, each with the moment at which it will be.
    queue: VecDeque<(CommitTime, Duration)>,
    complete: CommitTime,
}

impl ModelDataflow {
    fn new(rows_per_second: usize) -> Self {
        Self { rows_per_second, queue: VecDeque::new(), complete: START }
    }

    fn send(&mut self, now: Duration, time: CommitTime, rows: usize) {
        let begins = self.queue.back().map_or(now, |&(_, ends)| ends.max(now));
        let work = TICK_COST + Duration::from_secs_f64(rows as f64 / self.rows_per_second as f64);
        self.queue.push_back((time, begins + work));
    }

    fn complete_at(&mut self, now: Duration) -> CommitTime {
        while let Some((time, _)) = self.queue.pop_front_if(|(_, ends)| *ends <= now) {
            self.complete = time;
        }
        self.complete
    }
}

/// A batch whose answer a client is waiting for.
struct AwaitedBatch {
    is_backlog: bool,
    sent_at: Duration,
    answer: oneshot::Receiver<Result<Outcome>>,
}

/// Clients, one gateway, one sequencer and one replica. Messages between them take no time.
struct FlowSimulation {
    scenario: FlowScenario,
    started: Instant,
    elapsed: Duration,
    measured: FlowMeasurements,

    live_batch: Arc<Request>,
    backlog_batch: Arc<Request>,
    live_rows_sent: usize,
    backlog_rows_accepted: usize,
    awaited: Vec<AwaitedBatch>,

    batcher: Batcher,
    /// The segments on their way to the blob store, each with the moment at which it will be durable.
    writes: VecDeque<(SegmentDraft, Duration)>,

    proposer: Proposer,
    /// The tick that has been proposed, and when it will have been committed.
    appending: Option<(Instant, TickEntry)>,
    head: Position,

    /// The ticks that the replica has not read yet: the position after each, and its number of rows.
    unread: VecDeque<(Position, usize)>,
    dataflow: ModelDataflow,
    slow_view: ModelDataflow,
    /// How long each of the slow views has worked.
    slow_view_work: Duration,
    costly_views: CostlyViews,
    backpressure: ViewBackpressure,
    overload: OverloadWatch,
}

impl FlowSimulation {
    fn new(scenario: FlowScenario) -> Self {
        let started = Instant::now();
        let mut head = Position { time: START, ..Position::default() };
        Arc::make_mut(&mut head.catalog).edit(&Edit::Create(Item::Table(Arc::new(scans())))).unwrap();
        let ledger = Ledger { position: head.clone(), ..Ledger::default() };
        let request = |count: usize, event_time| {
            let writes = vec![(SCANS, Op::Upsert, rows((0..count as i64).map(|id| (id, event_time))))];
            Arc::new(Request::Rows {
                writes,
                origin: None,
                sent: None,
                is_mark: false,
                all_or_nothing: false,
                guard: None,
                bound_to: Vec::new(),
                defaults_as_of: None,
            })
        };
        Self {
            started,
            elapsed: Duration::ZERO,
            measured: FlowMeasurements::default(),
            // Rows that are dated at the end of the run count as live throughout it.
            live_batch: request(LIVE_BATCH_ROWS, START.saturating_add(Duration::from_secs(scenario.seconds))),
            backlog_batch: request(BACKLOG_BATCH_ROWS, START.saturating_sub(LATENESS / 2)),
            live_rows_sent: 0,
            backlog_rows_accepted: 0,
            awaited: Vec::new(),
            batcher: Batcher::new(head.clone(), started),
            writes: VecDeque::new(),
            // The sequencer has stood by for long enough to take the lead at once.
            proposer: Proposer::new(1, 0, scenario.policy, ledger, started - 2 * LONGEST_TICK),
            appending: None,
            head,
            unread: VecDeque::new(),
            dataflow: ModelDataflow::new(scenario.replica_speed.unwrap_or(REPLICA_SPEED)),
            slow_view: ModelDataflow::new(scenario.slow_view_speed.max(1)),
            slow_view_work: Duration::ZERO,
            costly_views: CostlyViews::new(scenario.costly_view_micros),
            backpressure: ViewBackpressure::new(START, 0),
            overload: OverloadWatch::default(),
            scenario,
        }
    }

    fn run(scenario: FlowScenario) -> FlowMeasurements {
        let mut simulation = Self::new(scenario);
        while simulation.elapsed.as_secs() < simulation.scenario.seconds {
            simulation.elapsed += Duration::from_millis(1);
            simulation.send_batches();
            simulation.step_gateway();
            simulation.step_sequencer();
            simulation.step_replica();
            simulation.read_answers();
        }
        FlowMeasurements { max_costly_view_lags: simulation.costly_views.max_lags(), ..simulation.measured }
    }

    fn now(&self) -> Instant {
        self.started + self.elapsed
    }

    fn send_batches(&mut self) {
        let live_rows_due = self.scenario.live_rows_per_second * self.elapsed.as_millis() as usize / 1000;
        while self.live_rows_sent < live_rows_due {
            self.live_rows_sent += LIVE_BATCH_ROWS;
            self.submit(self.live_batch.clone(), false);
        }
        let awaited = self.awaited.iter().filter(|batch| batch.is_backlog).count();
        let has_more = self.backlog_rows_accepted + awaited * BACKLOG_BATCH_ROWS < self.scenario.backlog_rows;
        if has_more && awaited < BACKLOG_CONNECTIONS {
            self.submit(self.backlog_batch.clone(), true);
        }
    }

    fn submit(&mut self, request: Arc<Request>, is_backlog: bool) {
        let (caller, answer) = oneshot::channel();
        self.awaited.push(AwaitedBatch { is_backlog, sent_at: self.elapsed, answer });
        self.tell_batcher(Event::Arrived(request, caller));
    }

    fn read_answers(&mut self) {
        let measured = &mut self.measured;
        self.awaited.retain_mut(|batch| {
            let Ok(answer) = batch.answer.try_recv() else { return true };
            match answer {
                Ok(_) if batch.is_backlog => self.backlog_rows_accepted += BACKLOG_BATCH_ROWS,
                Ok(_) => {
                    measured.live_rows_accepted += LIVE_BATCH_ROWS;
                    measured.max_live_wait = measured.max_live_wait.max(self.elapsed - batch.sent_at);
                }
                Err(error) => {
                    assert_eq!(error.code, Code::Overloaded);
                    measured.rows_refused += if batch.is_backlog { BACKLOG_BATCH_ROWS } else { LIVE_BATCH_ROWS };
                }
            }
            false
        });
        if self.backlog_rows_accepted >= self.scenario.backlog_rows {
            measured.backlog_finished_at.get_or_insert(self.elapsed);
        }
    }

    fn step_gateway(&mut self) {
        while let Some((draft, _)) = self.writes.pop_front_if(|(_, durable_at)| *durable_at <= self.elapsed) {
            self.tell_batcher(Event::Written(draft.number, Ok(notice_of(&draft))));
        }
        if self.batcher.due().is_some_and(|due| due <= self.now()) {
            self.tell_batcher(Event::Due);
        }
    }

    fn tell_batcher(&mut self, event: Event) {
        for effect in self.batcher.step(event, self.now()) {
            match effect {
                Effect::Write(draft) => {
                    self.writes.push_back((draft, self.elapsed + SEGMENT_WRITE_TIME + self.scenario.log_delay))
                }
                Effect::Announce(notice) => self.proposer.receive(Message::Written(notice), self.now()),
                Effect::Answer(caller, outcome) => drop(caller.send(outcome)),
            }
        }
    }

    fn step_sequencer(&mut self) {
        let now = self.now();
        if self.appending.is_none() && now >= self.proposer.due(now) {
            let entry = self.proposer.propose(Some(START.saturating_add(self.elapsed)), now).unwrap();
            self.appending = Some((now + self.scenario.log_delay, entry));
        }
        let Some((_, mut entry)) = self.appending.take_if(|(committed_at, _)| *committed_at <= now) else { return };
        // Compaction keeps up.
        entry.compaction.running = Some(self.elapsed);
        let headers: Vec<_> = entry.segments().map(|segment| self.proposer.header(segment).unwrap().clone()).collect();
        self.proposer.apply(&entry, &headers, now);
        self.measured.max_tick_interval = self.measured.max_tick_interval.max(entry.time.since(self.head.time));
        self.measured.ticks += 1;
        self.head.advance(&entry, None);
        let rows = headers.iter().flat_map(|header| header.batches()).map(|batch| batch.weight).sum();
        self.unread.push_back((self.head.clone(), rows));
        self.tell_batcher(Event::Tick(entry, self.head.clone()));
    }

    fn step_replica(&mut self) {
        let now = self.elapsed;
        let applied = self.dataflow.complete_at(now);
        let slow = self.slow_view.complete_at(now);
        self.slow_view_work += Duration::from_millis((!self.slow_view.queue.is_empty()).into());
        self.costly_views.work_for_a_millisecond(now, applied, !self.dataflow.queue.is_empty());
        let mut progress = vec![(applied, Duration::ZERO); VIEWS as usize];
        progress[..self.scenario.slow_views].fill((slow, self.slow_view_work));
        progress.extend(self.costly_views.progress());
        let views = Vec::from_iter((0..).map(ViewId).zip(progress.iter().map(|&(complete, _)| complete)));
        if now.subsec_millis() == 1 && !self.scenario.is_unwatched {
            let reading = |(view, (complete, work))| ViewReading { view, complete, work, tables: &[SCANS] };
            self.overload.review(now, applied, &Vec::from_iter((0..).map(ViewId).zip(progress).map(reading)));
        }
        self.backpressure.note_overloaded(self.overload.awaited().map(|view| views[view.0 as usize].1));
        self.measured.max_staleness = self.measured.max_staleness.max(START.saturating_add(now).since(applied));
        self.measured.max_slow_view_lag = self.measured.max_slow_view_lag.max(START.saturating_add(now).since(slow));

        let decision = self.backpressure.review(now, applied, views.into_iter(), |_| applied, OtherShards::NONE);
        let report = Report { replica: 1, shard: 0, applied: Some(decision.applied), keep_from: None, advances: 0 };
        self.proposer.receive(Message::Progress(report), self.now());

        if let Some((position, rows)) = self.unread.pop_front_if(|_| decision.has_room) {
            self.backpressure.note_sent(now, position.time, position.next, rows);
            self.dataflow.send(now, position.time, rows);
            self.slow_view.send(now, position.time, rows);
            self.costly_views.send(position.time, rows);
            if rows > 0 {
                self.overload.note_sent(position.time, SCANS, rows);
            }
        }
    }
}

/// The notice of a draft's segment. The rows are not packed, since flow control reads only the header.
fn notice_of(draft: &SegmentDraft) -> Notice {
    let batch = |request: &Arc<Request>| BatchHeader { weight: request.weight(), ..BatchHeader::default() };
    let batches = draft.requests.iter().map(batch).collect();
    let payload = SegmentPayload::Batches { tables: vec![SCANS], batches, backlog: draft.is_backlog };
    let header = Header { judged_at: draft.judged_at.time, payload };
    let segment = Segment::new(header, &[], Place::default().sharding);
    Notice { segment: segment.encode(&draft.number.to_string()).0, header: segment.header }
}

fn live(seconds: u64, live_rows_per_second: usize) -> FlowScenario {
    FlowScenario { seconds, live_rows_per_second, ..FlowScenario::default() }
}

#[test]
fn a_steady_load_under_capacity_is_never_held_back() {
    let measured = FlowSimulation::run(live(20, 400_000));
    assert_eq!(measured.rows_refused, 0);
    assert_eq!(measured.max_tick_interval, LONGEST_TICK);
    assert!(measured.max_live_wait <= Duration::from_millis(125), "{measured:?}");
    assert!(measured.max_staleness <= Duration::from_millis(200), "{measured:?}");
}

#[test]
fn ticks_lengthen_with_the_load_as_far_as_the_freshness_allows() {
    let mean_interval_ms = |freshness_ms, rows_per_second| {
        let policy = TickPolicy::Freshness(Duration::from_millis(freshness_ms));
        let measured = FlowSimulation::run(FlowScenario { policy, ..live(20, rows_per_second) });
        20_000 / measured.ticks
    };
    let intervals = [mean_interval_ms(250, 80_000), mean_interval_ms(250, 200_000), mean_interval_ms(125, 200_000)];
    assert!(matches!(intervals, [10..=25, 85..=95, 45..=60]), "{intervals:?}");
}

#[test]
fn ticks_leave_room_within_the_freshness_for_a_slow_log() {
    let log_delay = Duration::from_millis(55);
    let measured = FlowSimulation::run(FlowScenario { log_delay, ..live(20, 200_000) });
    let interval = Duration::from_secs(20) / measured.ticks as u32;
    // A row lingers, is written, waits for its tick, and is committed and applied.
    let applying = TICK_COST + interval * 200_000 / REPLICA_SPEED as u32;
    let slowest_row = interval / 4 + SEGMENT_WRITE_TIME + log_delay + interval + log_delay + applying;
    assert!(measured.rows_refused == 0 && slowest_row <= USUAL_FRESHNESS, "{slowest_row:?}, {measured:?}");
}

#[test]
fn an_overload_is_refused_while_the_replica_stays_busy_and_a_bounded_time_behind() {
    let measured = FlowSimulation::run(live(30, 2 * REPLICA_SPEED));
    assert!((15_000_000..16_500_000).contains(&measured.live_rows_accepted), "{measured:?}");
    assert!(measured.rows_refused >= 13_000_000, "{measured:?}");
    assert_eq!(measured.max_tick_interval, 4 * TICK);
    assert!(measured.max_live_wait <= Duration::from_millis(3500), "{measured:?}");
    assert!(measured.max_staleness <= Duration::from_secs(3), "{measured:?}");
}

#[test]
fn a_backlog_takes_the_spare_capacity_and_does_not_delay_live_rows() {
    // With 300,000 rows a second to spare, the backlog needs at least ten seconds.
    let measured = FlowSimulation::run(FlowScenario { backlog_rows: 3_000_000, ..live(20, 200_000) });
    assert_eq!(measured.backlog_finished_at.map(|at| at.as_secs()), Some(10), "{measured:?}");
    assert_eq!(measured.rows_refused, 0);
    assert!(measured.max_live_wait <= Duration::from_millis(125), "{measured:?}");
    assert!(measured.max_staleness <= Duration::from_millis(350), "{measured:?}");
}

#[test]
fn a_bulk_load_goes_at_the_speed_of_the_replica() {
    let measured = FlowSimulation::run(FlowScenario { backlog_rows: 10 * REPLICA_SPEED, ..live(20, 0) });
    assert_eq!(measured.backlog_finished_at.map(|at| at.as_secs()), Some(10), "{measured:?}");
    assert_eq!(measured.rows_refused, 0);
    assert!(measured.max_staleness <= Duration::from_millis(350), "{measured:?}");
}

#[test]
fn a_replica_that_applies_millions_of_rows_a_second_is_kept_busy() {
    let replica_speed = Some(10 * REPLICA_SPEED);
    let overload = FlowSimulation::run(FlowScenario { replica_speed, ..live(15, 12 * REPLICA_SPEED) });
    let bulk = FlowSimulation::run(FlowScenario { replica_speed, backlog_rows: 100 * REPLICA_SPEED, ..live(30, 0) });
    assert!(overload.live_rows_accepted >= 70_000_000, "{overload:?}");
    assert!(overload.max_staleness <= Duration::from_secs(1), "{overload:?}");
    assert!(bulk.backlog_finished_at.is_some_and(|at| at.as_secs() <= 11), "{bulk:?}");
    assert!(bulk.max_staleness <= Duration::from_millis(350), "{bulk:?}");
}

fn with_slow_views(slow_views: usize, slow_view_speed: usize, scenario: FlowScenario) -> FlowMeasurements {
    FlowSimulation::run(FlowScenario { slow_views, slow_view_speed, ..scenario })
}

#[test]
fn a_slow_view_holds_back_no_live_rows_at_any_load() {
    for (speed, load) in [(5000, 10_000), (200_000, 400_000), (1000, 400_000)] {
        let measured = with_slow_views(1, speed, live(125, load));
        assert_eq!((measured.rows_refused, measured.max_tick_interval), (0, LONGEST_TICK));
        assert!(measured.max_live_wait <= Duration::from_millis(125), "{measured:?}");
    }
}

#[test]
fn several_stuck_views_are_left_behind_before_any_row_is_refused() {
    let measured = with_slow_views(4, 1000, live(30, 400_000));
    assert_eq!(measured.rows_refused, 0);
    assert!(measured.max_staleness <= Duration::from_millis(500), "{measured:?}");
}

#[test]
fn several_views_that_are_a_little_too_slow_are_an_overload_and_do_not_straggle() {
    let measured = with_slow_views(4, 300_000, live(125, 400_000));
    assert!((36_000_000..39_000_000).contains(&measured.live_rows_accepted), "{measured:?}");
    assert!(measured.max_slow_view_lag < STRAGGLING_AFTER, "{measured:?}");
}

#[test]
fn light_input_is_admitted_even_if_most_views_are_stuck() {
    let measured = with_slow_views(9, 1, live(60, 2000));
    assert_eq!(measured.rows_refused, 0);
    assert!(measured.max_live_wait <= Duration::from_millis(500), "{measured:?}");
}

#[test]
fn a_bulk_load_waits_for_a_slow_view_while_live_rows_do_not() {
    let measured = with_slow_views(1, 100_000, FlowScenario { backlog_rows: 12_000_000, ..live(140, 10_000) });
    assert!(measured.backlog_finished_at.is_some_and(|at| at.as_secs() > 120), "{measured:?}");
    assert!(measured.max_slow_view_lag < STRAGGLING_AFTER, "{measured:?}");
    assert!(measured.max_live_wait <= Duration::from_millis(300), "{measured:?}");
}

#[test]
fn a_writer_for_many_leaves_puts_more_backlog_in_each_segment() {
    let batches_in_segment = |leaves| {
        let mut simulation = FlowSimulation::new(FlowScenario::default());
        simulation.batcher.write_for(leaves);
        for _ in 0..1_000_000 / BACKLOG_BATCH_ROWS {
            simulation.submit(simulation.backlog_batch.clone(), true);
        }
        // The first batch went alone, and the others have gathered behind it.
        simulation.elapsed += Duration::from_millis(50);
        simulation.step_gateway();
        simulation.writes.back().unwrap().0.requests.len()
    };
    assert_eq!(batches_in_segment(8), batches_in_segment(1));
    assert!(batches_in_segment(48) >= 3 * batches_in_segment(1));
}
