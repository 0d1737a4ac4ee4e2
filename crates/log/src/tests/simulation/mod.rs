//! The whole log, cores and shells alike, on a simulated network and clock, under faults drawn from a seed.
//!
//! Three sequencers, two gateways and two cells are killed, stalled and cut off for some minutes, which is long enough
//! for the log to be folded and trimmed beneath them. Then all that anyone was told is held against the untrimmed log.
//!
//! `SEEDS=0..10000 cargo test --release -p deltaflow-log simulation` runs more of them.

mod clients;
mod cluster;
mod network;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, EventTime};
use fastrand::Rng;
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep, timeout};

use self::clients::{Clients, Record, Request};
use self::cluster::{CELLS, Cluster};
use super::model::Model;
use super::{LATENESS, SCANS};
use crate::{Log, Position, Receipt, Tick, sealed};

const STRIKE_FOR: Duration = Duration::from_secs(240);

#[test]
fn promises_hold_under_faults() {
    let seeds = seeds_to_run();
    let next = AtomicU64::new(seeds.start);
    let unclaimed = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
    std::thread::scope(|threads| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4)) {
            threads.spawn(|| std::iter::from_fn(unclaimed).map(simulate).count());
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in seeds_to_run().step_by(16) {
        assert_eq!(simulate(seed), simulate(seed), "seed {seed}");
    }
}

fn seeds_to_run() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..32 };
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Returns a fingerprint of the log.
fn simulate(seed: u64) -> u64 {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| runtime.block_on(run(Rng::with_seed(seed)))));
    match outcome {
        Ok(fingerprint) if !PANICKED.take() => fingerprint,
        _ => panic!("replay with: SEEDS={seed}..{} cargo test -p deltaflow-log promises_hold", seed + 1),
    }
}

thread_local!(static PANICKED: Cell<bool> = const { Cell::new(false) });

/// The runtime would keep a task's panic to itself, where the real program would stop.
fn notice_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            report(panic);
        }));
    });
}

async fn run(mut random: Rng) -> u64 {
    notice_panics();
    let cluster = Cluster::start(&mut random);
    let clients = Clients { cluster: cluster.clone(), record: Arc::default(), until: Instant::now() + STRIKE_FOR };
    clients.create_scans(&mut random).await;
    let mut tasks = vec![
        tokio::spawn(clients.clone().scanner(random.fork(), 0, Some("truck"))),
        tokio::spawn(clients.clone().scanner(random.fork(), 1 << 20, Some("hub"))),
        tokio::spawn(clients.clone().scanner(random.fork(), 2 << 20, None)),
        tokio::spawn(clients.clone().editor(random.fork())),
        tokio::spawn(clients.clone().editor(random.fork())),
    ];
    tasks.extend((0..CELLS).map(|index| tokio::spawn(clients.clone().cell(random.fork(), index))));

    cluster.strike(&mut random, clients.until).await;
    let finished = timeout(Duration::from_secs(300), futures::future::try_join_all(tasks)).await;
    finished.expect("every request is answered once the faults stop").unwrap();
    check_garbage_goes(&cluster).await;
    cluster.assert_no_sequencer_failed();

    let mut record = std::mem::take(&mut *clients.record.lock().unwrap());
    let mut base = cluster.stores.log().base().await.unwrap();
    record.bases.push((base.position.clone(), Model::load(&mut base).await.unwrap()));
    check(&record, &cluster.stores.history()).await
}

async fn check_garbage_goes(cluster: &Cluster) {
    sleep(Duration::from_secs(180)).await;
    assert_eq!(cluster.stores.names("segments"), []);
    assert_eq!(cluster.stores.names("tables/0/"), [], "every scan has expired");
    assert!(cluster.stores.names("snapshots").len() <= 14);
    assert!(cluster.stores.held_ticks() <= 100 * 20);
}

async fn check(record: &Record, history: &Log) -> u64 {
    let (mut reader, mut ticks, mut stamps) = (history.read_after(Position::default()), Vec::new(), BTreeMap::new());
    for _ in 0..history.ticks.head().await.unwrap() {
        let tick = reader.next().await.unwrap();
        for (.., rows) in tick.batches.iter().filter(|(table, ..)| *table == SCANS) {
            for (&id, &at) in rows.column(0).words().iter().zip(rows.column(1).words()) {
                assert_eq!(stamps.insert(id, tick.position.time), None, "scan {id} was applied twice");
                assert!(
                    EventTime(at) > sealed(CommitTime(tick.position.time.0 - 1), LATENESS),
                    "scan {id} broke a seal"
                );
            }
        }
        ticks.push((tick.position.time, checksum(&tick)));
    }

    record.requests.iter().for_each(|request| check_request(request, &stamps));
    for (position, checksum) in &record.ticks {
        assert_eq!(ticks[position.next as usize - 1], (position.time, *checksum), "a cell read another log");
    }
    let bases: BTreeMap<_, _> = record.bases.iter().map(|base| (base.0.next, base)).collect();
    for (position, tables) in bases.into_values() {
        assert_eq!(*tables, Model::replay(history, position).await, "the base at {} is wrong", position.next);
    }
    ticks.iter().fold(0, |sum, (time, checksum)| sum.rotate_left(7) ^ time.0 ^ checksum)
}

/// Every answer must be true of the log, so two that both tell of the same thing agree.
fn check_request(Request { rows, answers }: &Request, stamps: &BTreeMap<i64, CommitTime>) {
    let stamped: Vec<Option<CommitTime>> = rows.column(0).words().iter().map(|id| stamps.get(id).copied()).collect();
    let stamp = stamped.iter().flatten().next().copied();
    for (its_stamp, &at) in stamped.iter().zip(rows.column(1).words()) {
        let is_in_time = stamp.is_some_and(|stamp| EventTime(at) >= stamp.as_event_time().saturating_sub(LATENESS));
        assert!(
            *its_stamp == stamp || (its_stamp.is_none() && !is_in_time),
            "a batch was applied in part: {stamped:?}"
        );
    }

    let receipts = || answers.iter().flatten();
    for receipt in receipts() {
        let told = |row| Some(receipt.time).filter(|_| receipt.refused.iter().all(|refusal| refusal.row != row));
        assert_eq!((0..rows.len()).map(told).collect::<Vec<_>>(), stamped, "{answers:?}");
        assert_eq!(receipt.accepted, stamped.iter().flatten().count());
    }
    let applied: Vec<&Receipt> = receipts().filter(|receipt| receipt.accepted > 0).collect();
    assert!(applied.iter().filter(|receipt| !receipt.duplicate).count() <= 1, "{answers:?}");
    assert!(applied.windows(2).all(|pair| (pair[0].order, &pair[0].refused) == (pair[1].order, &pair[1].refused)));
    for error in answers.iter().filter_map(|answer| answer.as_ref().err()) {
        let is_true = match error.code {
            Code::AlreadyApplied => stamp.is_some(),
            code => matches!(code, Code::Unavailable | Code::Overloaded),
        };
        assert!(is_true, "{error}");
    }
}

fn checksum(tick: &Tick) -> u64 {
    tick.batches.iter().fold(0, |sum, (.., rows)| sum.rotate_left(1) ^ rows.checksum())
}
