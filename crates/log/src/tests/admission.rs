//! When ticks come and how much they admit. The runtime's clock is paused, so the times here are exact.

use deltaflow_model::Code;
use futures::StreamExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::Progress;
use crate::tasks::{Task, spawn};

impl Server {
    /// A replica that takes this long over each thousand rows.
    fn replica(&self, a_thousand_rows: Duration) -> Task {
        let mut reader = self.log.read_after(self.writer.latest());
        let progress = Progress::start(self.sequencer.link(), 0);
        spawn(async move {
            while let Ok(tick) = reader.next().await {
                let rows: usize = tick.batches.iter().map(|(.., rows)| rows.len()).sum();
                if rows >= 1000 {
                    sleep(a_thousand_rows * (rows / 1000) as u32).await;
                }
                progress.applied(crate::AppliedTicks::before(tick.position.next));
            }
        })
    }

    /// How long it takes to stamp this many rows of this age.
    async fn stamp(&self, count: i64, age: Duration) -> Result<Duration> {
        let sent = Instant::now();
        let at = self.writer.latest().time.saturating_sub(age);
        self.writer.submit(batch(rows((0..count).map(|id| (id, at))))).await.map(|_| sent.elapsed())
    }
}

#[tokio::test(start_paused = true)]
async fn live_rows_overtake_backlogs_which_go_at_the_replicas_speed() {
    let server = Server::with(scans()).await;
    let _replica = server.replica(Duration::from_millis(2));
    let backlogs = join_all((0..10).map(|_| server.stamp(80_000, LATENESS / 2)));
    let live = async {
        for _ in 0..40 {
            assert!(server.stamp(1000, Duration::ZERO).await.unwrap() <= Duration::from_millis(65));
        }
    };
    let (waits, ()) = tokio::join!(backlogs, live);
    let longest = waits.into_iter().map(Result::unwrap).max().unwrap();
    assert!((9 * 160..9 * 210).contains(&longest.as_millis()), "the last waited {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn backlogs_in_small_batches_are_throttled_too_and_a_slow_clock_is_not() {
    let server = Server::with(scans()).await;
    let _replica = server.replica(Duration::from_millis(2));
    let backlogs = join_all((0..400).map(|_| server.stamp(2000, LATENESS / 2)));
    let slow_scanner = async {
        for _ in 0..20 {
            assert!(server.stamp(10, LATENESS / 2).await.unwrap() <= Duration::from_millis(65));
        }
    };
    let (waits, ()) = tokio::join!(backlogs, slow_scanner);
    let longest = waits.into_iter().map(Result::unwrap).max().unwrap();
    assert!((1400..2400).contains(&longest.as_millis()), "the last waited {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn backlogs_that_outlast_the_admission_window_are_written_once_and_not_refused() {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(Table { lateness: None, ..scans() }).await;
    let _replica = server.replica(Duration::from_millis(10));
    sleep(Duration::from_secs(1)).await;
    let waits = join_all((0..20).map(|_| server.stamp(80_000, LATENESS))).await;
    assert!(waits.into_iter().map(Result::unwrap).max() > Some(Duration::from_secs(15)));
    assert_eq!(stores.names("segments").iter().filter(|name| name.holds_rows()).count(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_keeps_the_replica_busy() {
    let server = Server::with(scans()).await;
    let _replica = server.replica(Duration::from_micros(1200));
    let waits = join_all((0..40).map(|_| server.stamp(50_000, LATENESS / 2))).await;
    let longest = waits.into_iter().map(Result::unwrap).max().unwrap();
    assert!(longest < 40 * Duration::from_millis(75), "the last waited {longest:?}, where each takes 60 ms");
}

#[tokio::test(start_paused = true)]
async fn a_quick_replica_is_given_a_larger_backlog_window() {
    let server = Server::with(scans()).await;
    let _replica = server.replica(Duration::from_micros(100));
    let waits = join_all((0..30).map(|_| server.stamp(50_000, LATENESS / 2))).await;
    let longest = waits.into_iter().map(Result::unwrap).max().unwrap();
    assert!(longest < Duration::from_millis(20 * 50), "the last waited {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn input_is_refused_only_while_even_the_fastest_living_replica_lags() {
    let server = Server::with(scans()).await;
    let stuck = server.replica(Duration::from_hours(1));
    let peer = server.replica(Duration::ZERO);
    sleep(Duration::from_secs(1)).await;
    server.stamp(1000, Duration::ZERO).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    server.stamp(1, Duration::ZERO).await.unwrap();

    drop(peer);
    sleep(Duration::from_secs(2)).await;
    let later_batch = async {
        sleep(Duration::from_secs(2)).await;
        let sent = Instant::now();
        (server.stamp(1, Duration::ZERO).await.unwrap_err().code, sent.elapsed())
    };
    let (held, refused) = tokio::join!(server.stamp(1, Duration::ZERO), later_batch);
    assert_eq!((held.unwrap_err().code, refused), (Code::Overloaded, (Code::Overloaded, Duration::ZERO)));
    server.create(Table { id: TableId(1), name: "the catalog can still change".into(), ..scans() }).await;

    drop(stuck);
    server.stamp(1, Duration::ZERO).await.unwrap();
    assert_eq!(server.ids().await.unwrap().len(), 1002);
}

#[tokio::test(start_paused = true)]
async fn a_mark_is_taken_and_its_repeat_is_noticed_while_input_is_held_back() {
    let server = Server::with(scans()).await;
    let _stuck = server.replica(Duration::from_hours(1));
    sleep(Duration::from_secs(1)).await;
    server.stamp(1000, Duration::ZERO).await.unwrap();
    sleep(Duration::from_secs(7)).await;
    let mark = async || {
        sleep(Duration::from_millis(1500)).await;
        let origin = crate::Origin { producer: "tab".into(), sequence: 1, digest: 0, note: None };
        let fingerprint = crate::BatchFingerprint { content: [0; 16], table_name: std::num::NonZeroU64::MIN };
        server.writer.mark(None, origin, fingerprint).await.unwrap().duplicate
    };
    let (held, repeats) = tokio::join!(server.stamp(1, Duration::ZERO), async { [mark().await, mark().await] });
    assert_eq!((held.unwrap_err().code, repeats), (Code::Overloaded, [false, true]));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_replica_holds_back_input_only_if_no_other_does_its_shards_work() {
    for (shard, is_held_back) in [(0, false), (1, true)] {
        let server = Server::with(scans()).await;
        let _replica = server.replica(Duration::ZERO);
        let stuck = Progress::start(server.sequencer.link(), shard);
        stuck.applied(crate::AppliedTicks::before(0));
        sleep(Duration::from_secs(10)).await;
        assert_eq!(server.stamp(1, Duration::ZERO).await.is_err(), is_held_back);
    }
}

#[tokio::test(start_paused = true)]
async fn input_counts_as_taken_while_it_is_held_back_but_not_while_it_cannot_be_stored_or_stamped() {
    let memory = Memory::default();
    let server = Server::start(memory.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    assert_eq!(server.writer.check_input().await, Ok(()));
    let unheard = crate::SequencerLink::local().0;
    assert!(Writer::start(memory.log(), unheard).check_input().await.is_err());
    assert!(Writer::start(memory.refusing(false, true), server.sequencer.link()).check_input().await.is_err());

    let stuck = Progress::start(server.sequencer.link(), 0);
    stuck.applied(crate::AppliedTicks::before(0));
    sleep(Duration::from_secs(10)).await;
    assert!(server.stamp(1, Duration::ZERO).await.is_err());
    assert_eq!(server.writer.check_input().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_replica_too_slow_for_even_empty_ticks_is_given_fewer_and_still_takes_input() {
    let server = Server::with(scans()).await;
    let mut reader = server.log.read_after(server.writer.latest());
    let progress = Progress::start(server.sequencer.link(), 0);
    let _replica = spawn(async move {
        while let Ok(tick) = reader.next().await {
            sleep(Duration::from_millis(120)).await;
            progress.applied(crate::AppliedTicks::before(tick.position.next));
        }
    });
    sleep(Duration::from_secs(30)).await;
    assert!(server.stamp(1, Duration::ZERO).await.unwrap() <= Duration::from_millis(250));
}

#[tokio::test(start_paused = true)]
async fn one_slow_tick_does_not_put_off_those_that_follow() {
    let server = Server::with(scans()).await;
    let _replica = server.replica(Duration::from_millis(240));
    sleep(Duration::from_secs(1)).await;
    server.stamp(1000, Duration::ZERO).await.unwrap();
    for _ in 0..20 {
        assert!(server.stamp(1, Duration::ZERO).await.unwrap() <= crate::TICK);
    }
}

#[tokio::test(start_paused = true)]
async fn a_loop_of_commits_gets_a_tick_for_each_at_once_while_every_view_keeps_up() {
    for (slowest_view_lag, max_wait_ms) in [(0, 4..=5), (1, 50..=50)] {
        let server = Server::with(scans()).await;
        let mut reader = server.log.read_after(server.writer.latest());
        let progress = Progress::start(server.sequencer.link(), 0);
        let _replica = spawn(async move {
            while let Ok(crate::Tick { position, .. }) = reader.next().await {
                let by_all_views = position.next - slowest_view_lag;
                progress.applied(crate::AppliedTicks { by_all_views, ..crate::AppliedTicks::before(position.next) });
            }
        });
        sleep(Duration::from_secs(1)).await;
        let mut max_wait = Duration::ZERO;
        for _ in 0..100 {
            max_wait = max_wait.max(server.stamp(1, Duration::ZERO).await.unwrap());
        }
        assert!(max_wait_ms.contains(&max_wait.as_millis()), "{max_wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_steps_in_at_once_and_not_before() {
    let log = Memory::default().log();
    let clock = RuntimeClock::from(START);
    let leader = Sequencer::start(log.clone(), clock.clone(), 0);
    let _standby = Sequencer::start(log.clone(), clock, 1);
    sleep(Duration::from_secs(1)).await;
    drop(leader);
    sleep(Duration::from_secs(1)).await;

    let entries: Vec<_> = log.entries(0).take(30).map(Result::unwrap).collect().await;
    let steps = entries.windows(2).map(|pair| (pair[1].time.0 - pair[0].time.0, pair[1].author != pair[0].author));
    assert_eq!(steps.filter(|&step| step != (95, false)).collect::<Vec<_>>(), [(175, true)]);
}

#[tokio::test(start_paused = true)]
async fn a_standby_steps_in_for_a_leader_that_cannot_hear_a_writer() {
    let log = Memory::default().log();
    let clock = RuntimeClock::from(START);
    let server = Server::start(log.clone(), clock.clone());
    server.create(scans()).await;
    let standby = Sequencer::start(log.clone(), clock, 1);
    let unheard = Writer::start(log, standby.link());
    sleep(Duration::from_secs(1)).await;

    let sent = Instant::now();
    unheard.submit(batch(rows([(1, START)]))).await.unwrap();
    assert!(sent.elapsed() < Duration::from_secs(1), "it waited for {:?}", sent.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_idle_log_ticks_less_often_and_keeps_neither_rows_nor_a_standby_waiting() {
    let log = Memory::default().log();
    let clock = RuntimeClock::from(START);
    let server = Server::start(log.clone(), clock.clone());
    let _standby = Sequencer::start(log.clone(), clock, 1);
    server.create(scans()).await;
    sleep(Duration::from_secs(5)).await;
    let idle: Vec<_> = log.entries(server.writer.latest().next).take(3).map(Result::unwrap).collect().await;
    assert!(idle.windows(2).all(|pair| pair[1].time.0 - pair[0].time.0 == 95 && pair[1].author == pair[0].author));
    assert!(server.stamp(1, Duration::ZERO).await.unwrap() <= crate::TICK);

    sleep(Duration::from_secs(5)).await;
    drop(server.sequencer);
    let dropped = Instant::now();
    log.entries(log.ticks.head().await.unwrap()).next().await;
    assert!(dropped.elapsed() <= Duration::from_millis(175));
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_missed_the_notices_keeps_up_though_a_read_outlasts_a_tick() {
    let stores = Memory::default();
    let clock = RuntimeClock::from(START);
    let server = Server::start(stores.log(), clock.clone());
    server.create(scans()).await;
    let standby = Sequencer::start(stores.distant(Duration::from_millis(100)), clock, 1);
    for _ in 0..200 {
        server.stamp(1, Duration::ZERO).await.unwrap();
    }
    let asked = Instant::now();
    standby.catch_up().await.unwrap();
    assert!(asked.elapsed() < Duration::from_millis(300), "it was {:?} behind", asked.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_tick_stays_small_however_many_batches_it_admits() {
    let server = Server::with(scans()).await;
    let submit = |id: i64| {
        let origin = Some(Origin { producer: format!("scanner-{id}"), sequence: 0, digest: 0, note: None });
        server.writer.submit(Batch { origin, ..batch(rows([(id, START)])) })
    };
    assert!(join_all((0..5000).map(submit)).await.iter().all(Result::is_ok));
    assert!(server.log.ticks.read(0).await.unwrap().iter().all(|tick| tick.len() < 1000));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_needs_longer_ticks_gets_them_without_staying_far_behind() {
    let server = Server::with(scans()).await;
    let mut reader = server.log.read_after(server.writer.latest());
    let progress = Progress::start(server.sequencer.link(), 0);
    for tick in 0..200 {
        let position = reader.next().await.unwrap().position;
        sleep(Duration::from_millis(130)).await;
        progress.applied(crate::AppliedTicks::before(position.next));
        let behind = server.writer.latest().time.since(position.time);
        assert!(tick < 100 || behind < Duration::from_millis(600), "at tick {tick} it is {behind:?} behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_decoded_again_if_its_default_time_has_become_late_in_a_short_outage() {
    let now = deltaflow_scalar::Expr::Now.stored("now()".into()).unwrap();
    let defaults = [(scans().event_time.unwrap(), now)].into();
    let server = Server::with(Table { lateness: Some(Duration::from_secs(1)), defaults, ..scans() }).await;
    let before = server.writer.head().await.unwrap().time;
    let table = server.writer.latest().catalog.table(SCANS).cloned();
    let dated = |at| Batch {
        decoded_by: table.clone(),
        defaults_as_of: Some((before, Instant::now())),
        ..batch(rows([(1, at)]))
    };
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(server.writer.submit(dated(before)).await.unwrap_err().code, Code::Conflict);
    let rounded = before.saturating_sub(Duration::from_millis(500));
    assert_eq!(server.writer.submit(dated(rounded)).await.unwrap_err().code, Code::Conflict);

    // The same holds for the rows of a source.
    let id = crate::ConnectorRecordId::offsets(deltaflow_catalog::ConnectorId(1));
    let record = crate::ConnectorRecord { id, revision: 1, note: "1".into(), read_from: None };
    let writes = vec![(SCANS, Op::Upsert, rows([(1, before)]))];
    let divert = Arc::new(|_| (SCANS, Op::Upsert, rows([])));
    let outcome = server.writer.commit_with_defaults(record, writes, divert, Some(before)).await;
    assert_eq!(outcome.err().map(|error| error.code), Some(Code::Conflict));

    let with_own_time = server.writer.submit(dated(before.saturating_sub(Duration::from_secs(2)))).await.unwrap();
    assert_eq!(with_own_time.refused[0].error.code, Code::TooLate);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_turns_late_is_refused_at_once_if_its_table_has_no_default_time() {
    let server = Server::with(Table { lateness: Some(Duration::from_secs(1)), ..scans() }).await;
    let before = server.writer.head().await.unwrap().time;
    let dated = Batch {
        decoded_by: server.writer.latest().catalog.table(SCANS).cloned(),
        defaults_as_of: Some((before, Instant::now())),
        ..batch(rows([(1, before.next())]))
    };
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(server.writer.submit(dated).await.unwrap().refused[0].error.code, Code::TooLate);
}
