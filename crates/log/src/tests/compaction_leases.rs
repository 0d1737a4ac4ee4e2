//! Snapshots get published while the lead moves, and what abandoned attempts wrote is deleted.

use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tokio::time::sleep;

use super::*;
use crate::PlainTables;

async fn generation(stores: &Memory) -> u64 {
    stores.log().compaction().await.unwrap().generation
}

/// Leaves a log with one row that has not been compacted, and no sequencer.
async fn log_with_a_row(clock: Arc<dyn Clock>) -> Memory {
    let stores = Memory::default();
    let server = Server::start(stores.log(), clock);
    server.create(scans()).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    stores
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_published_though_the_lead_moves_more_often_than_one_can_be_written() {
    // The second of these durations outlasts a lease of the usual length.
    for lead_lasts in [Duration::from_millis(500), Duration::from_secs(5)] {
        let clock = RuntimeClock::from(START);
        let stores = log_with_a_row(clock.clone()).await;
        let nodes = [(); 2].map(|()| stores.slow_to_compact(Duration::from_secs(3)));
        let _sequencers = [0, 1].map(|rank| Sequencer::start(nodes[rank].log(), clock.clone(), rank as u32));
        let began = Instant::now();
        for node in nodes.iter().cycle().take_while(|_| began.elapsed() < Duration::from_secs(60)) {
            node.cannot_append.store(true, Relaxed);
            sleep(lead_lasts).await;
            node.cannot_append.store(false, Relaxed);
        }
        assert!(generation(&stores).await >= 1, "no snapshot while the lead moved every {lead_lasts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_loses_the_lead_keeps_its_lease_and_leaves_the_lead_to_the_other() {
    let clock = RuntimeClock::from(START);
    let stores = log_with_a_row(clock.clone()).await;
    let first = stores.slow_to_compact(Duration::from_secs(3));
    let _first = Sequencer::start(first.log(), clock.clone(), 0);
    sleep(Duration::from_secs(5)).await;
    let _second = Sequencer::start(stores.slow_to_compact(Duration::from_hours(1)).log(), clock, 1);
    first.cannot_append.store(true, Relaxed);
    sleep(Duration::from_millis(500)).await;
    first.cannot_append.store(false, Relaxed);

    let log = stores.log();
    let ticks: Vec<_> = log.entries(log.head().await.unwrap()).take(600).try_collect().await.unwrap();
    assert!(generation(&stores).await >= 2);
    assert!(ticks.iter().map(|tick| tick.compaction_lease.epoch).all_equal());
    let renewals = ticks.iter().dedup_by(|earlier, later| earlier.compaction_lease == later.compaction_lease).count();
    assert!(renewals < ticks.len() / 10, "the holder wrote {renewals} of {} ticks", ticks.len());
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_takes_over_publishes_before_it_has_reached_the_head() {
    let stores = Memory::default();
    let clock = RuntimeClock::from(START);
    let server = Server::start(stores.slow_to_compact(Duration::from_hours(1)).log(), clock.clone());
    server.create(scans()).await;
    for id in 0..100 {
        server.writer.submit(batch(rows([(id, server.writer.latest().time)]))).await.unwrap();
        sleep(Duration::from_millis(800)).await;
    }
    let taken_over_at = server.writer.latest().time;
    drop(server);
    let _sequencer = Sequencer::start(stores.slow_to_compact(Duration::from_secs(1)).log(), clock, 0);
    while generation(&stores).await == 0 {
        sleep(Duration::from_millis(100)).await;
    }
    // However many rows the log has had since the last snapshot, the next must not wait for them all.
    let reached = stores.log().last_manifest().await.unwrap().position.time;
    assert!(taken_over_at.since(reached) > Duration::from_secs(60));
}

#[tokio::test(start_paused = true)]
async fn abandoned_attempts_are_deleted_though_no_snapshot_is_published() {
    let clock = RuntimeClock::from(START);
    let stores = log_with_a_row(clock.clone()).await;
    for _ in 0..10 {
        // Each sequencer is stopped after it has written the table's file and the receipts, and before the manifest.
        let _sequencer = Sequencer::start(stores.slow_to_compact(Duration::from_secs(10)).log(), clock.clone(), 0);
        sleep(Duration::from_secs(35)).await;
        assert_eq!(stores.names("tables").len(), 1);
        assert!((1..=2).contains(&stores.names("snapshots").len()));
    }
    assert_eq!(generation(&stores).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_files_were_deleted_as_abandoned_is_never_published() {
    let clock = RuntimeClock::from(START);
    let stores = log_with_a_row(clock.clone()).await;
    let first = stores.slow_to_compact(Duration::from_millis(400));
    let _first = Sequencer::start(first.log(), clock.clone(), 0);
    while stores.names("tables").is_empty() {
        sleep(Duration::from_millis(10)).await;
    }

    // The first sequencer finishes its snapshot but cannot publish it, until the second has taken the lease and deleted
    // the files.
    first.cannot_append.store(true, Relaxed);
    let second = Sequencer::start(stores.slow_to_compact(Duration::from_hours(1)).log(), clock, 1);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(stores.names("tables"), []);
    first.cannot_append.store(false, Relaxed);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(generation(&stores).await, 0);

    drop(second);
    sleep(Duration::from_secs(100)).await;
    assert_eq!(PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_was_paused_spares_the_files_of_later_snapshots() {
    let clock = RuntimeClock::from(START);
    let stores = log_with_a_row(clock.clone()).await;
    let manifest_before_pause = stores.log().last_manifest().await.unwrap();
    let _sequencer = Sequencer::start(stores.log(), clock, 0);
    while generation(&stores).await == 0 {
        sleep(Duration::from_millis(100)).await;
    }

    crate::compaction::sweep(&stores.log(), &manifest_before_pause, 0).await;
    assert_eq!(stores.names("tables").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_read_or_write_blobs_leaves_compaction_to_another_sequencer() {
    for refuses_reads in [true, false] {
        let stores = Memory::default();
        let clock = RuntimeClock::from(START);
        let leader = Sequencer::start(stores.refusing(refuses_reads, true), clock.clone(), 0);
        let server =
            Server { writer: Writer::start(stores.log(), leader.link()), log: stores.log(), sequencer: leader };
        server.create(scans()).await;
        server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
        let _standby = Sequencer::start(stores.log(), clock, 1);
        sleep(Duration::from_secs(40)).await;
        assert!(generation(&stores).await >= 2, "with reads refused: {refuses_reads}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_delete_blobs_leaves_compaction_to_another_sequencer() {
    let stores = Memory::default();
    let clock = RuntimeClock::from(START);
    let leader = Sequencer::start(stores.refusing_deletions(), clock.clone(), 0);
    let server = Server { writer: Writer::start(stores.log(), leader.link()), log: stores.log(), sequencer: leader };
    server.create(scans()).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    sleep(Duration::from_secs(200)).await;
    assert!(generation(&stores).await >= 15, "snapshots go on while it is alone");

    let _standby = Sequencer::start(stores.log(), clock, 1);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(stores.names("segments"), []);
}
