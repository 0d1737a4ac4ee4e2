//! Compares what the clients were told, and what is left on the disks, with the log's whole history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_cluster::WorkerStatus;
use deltaflow_log::{PlainTables, Position, Receipt, Tick, Write};
use deltaflow_model::{Code, CommitTime, EventTime};
use tokio::time::sleep;

use crate::clients::{ACCOUNTS, LATENESS, LEAF, Record, Request, SCANS};
use crate::cluster::Cluster;
use crate::history::History;
use crate::machine::{Machine, Role};
use crate::worker::{Replica, Worker};

/// How far one wrong clock may move commit time.
const CLOCK_LIMIT: Duration = Duration::from_secs(5);
/// How far the sealed time trails the oldest time that a table always accepts. The contract allows up to 5 s.
const SEAL_MARGIN: Duration = Duration::from_secs(4);

pub(crate) async fn record(record: &Record, history: &Arc<History>) {
    let mut reader = history.log().read_after(Position::default());
    let mut ticks = Vec::new();
    let mut stamps = BTreeMap::new();
    let mut tables = PlainTables::default();
    let mut before = Position::default();
    let mut accounts = BTreeMap::new();
    for index in 0..history.len() as usize {
        let tick = reader.next().await.unwrap();
        let time = tick.position.time;
        let shown_at = history.0.lock().ticks[index].1;
        assert!(time <= shown_at.saturating_add(CLOCK_LIMIT), "tick {index} was shown at {shown_at}, but says {time}");
        stamp_scans(&tick, &mut stamps);
        stamp_accounts(&tick, &mut accounts);
        ticks.push((time, checksum(&tick)));

        tick.batches.iter().for_each(|write| tables.apply(write, &before.catalog));
        before = tick.position;
        for (position, base) in record.bases.iter().filter(|(position, _)| position.next == before.next) {
            assert_eq!((position.time, position.running), (before.time, before.running));
            assert!(position.catalog == before.catalog && *base == tables.at(position), "base {index} is wrong");
        }
    }
    record.requests.iter().for_each(|request| check_request(request, &stamps));
    for (id, stamp) in &record.accounts {
        assert_eq!(accounts.get(id), stamp.as_ref(), "the writer of account {id} was misled");
    }
    for (position, checksum) in &record.ticks {
        assert_eq!(ticks[position.next as usize - 1], (position.time, *checksum), "a replica read another log");
    }
}

/// Reads back every tick and blob that should still be there. [`History`] objects to any that is missing or differs.
pub(crate) async fn nothing_is_lost(cluster: &Cluster) {
    let log = cluster.log_of(&cluster.those(Role::Replica)[0]).await;
    let mut next = 0;
    let end = cluster.history.len();
    while next < end {
        next = next.max(cluster.history.first_kept_tick());
        next += log.ticks.read(next).await.map_or(0, |ticks| ticks.len() as u64);
    }
    let read = async |blob| {
        while log.blobs.get(&blob).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    futures::future::join_all(cluster.history.kept_blobs().into_iter().map(read)).await;
}

/// Waits until an idle cluster's stores hold next to nothing, whatever old disks have brought back.
pub(crate) async fn garbage_goes(cluster: &Cluster) {
    let log = cluster.log_of(&cluster.those(Role::Replica)[0]).await;
    let count = async |folder| log.blobs.list(folder).await.unwrap().len();
    let held_ticks = || cluster.history.len() - cluster.history.first_kept_tick();
    while count("segments").await > 0 || count("snapshots").await > 14 || held_ticks() > 100 * 20 {
        sleep(Duration::from_secs(5)).await;
    }
}

/// Waits until the workers have made exactly two replicas, of different members, and have left them alone for a while.
pub(crate) async fn placement_settles(cluster: &Cluster) {
    let replicas = || Vec::from_iter(cluster.workers().iter().filter_map(|worker| worker.leading.lock().clone()));
    let mut earlier = Vec::new();
    while !cluster.workers().is_empty() {
        let now = replicas();
        let has_slot = |worker: &&Arc<Worker>| worker.status() != WorkerStatus::Idle;
        let members =
            BTreeSet::from_iter(now.iter().filter(|replica| replica.caught_up).flat_map(|replica| &replica.members));
        let counts = [members.len(), cluster.workers().iter().filter(has_slot).count()];
        if now == earlier && now.len() == 2 && counts == [2 * cluster.processes_per_replica; 2] {
            return;
        }
        earlier = now;
        sleep(Duration::from_secs(1)).await;
    }
}

/// Whether some replica that has caught up does without these machines.
pub(crate) fn a_replica_does_without(cluster: &Cluster, machines: &[Arc<Machine>]) -> bool {
    let lost = Vec::from_iter(machines.iter().filter(|it| it.role == Role::Worker).map(|worker| worker.number));
    let does_without = |replica: &Replica| replica.caught_up && !lost.iter().any(|it| replica.members.contains(it));
    lost.is_empty() || cluster.workers().iter().any(|worker| worker.leading.lock().iter().any(does_without))
}

fn stamp_scans(tick: &Tick, stamps: &mut BTreeMap<i64, CommitTime>) {
    // The seal follows from the contract alone, so that a mistake in the engine's own cannot hide a broken one.
    let before = CommitTime(tick.position.time.0 - 1);
    let seal = before.as_event_time().saturating_sub(LATENESS + SEAL_MARGIN);
    if let Some(scans) = tick.position.catalog.table(SCANS) {
        assert_eq!(scans.sealed(before), Some(seal), "the wrong time is sealed at {before}");
    }
    for (.., rows) in tick.batches.iter().filter(|(table, ..)| *table == SCANS) {
        for (&id, &at) in rows.column(0).words().iter().zip(rows.column(1).words()) {
            assert_eq!(stamps.insert(id, tick.position.time), None, "scan {id} was applied twice");
            assert!(EventTime(at) > seal, "scan {id} broke a seal");
        }
    }
}

fn stamp_accounts(tick: &Tick, stamps: &mut BTreeMap<i64, CommitTime>) {
    for (.., rows) in tick.batches.iter().filter(|(table, ..)| *table == ACCOUNTS) {
        for (&id, &read_at) in rows.column(0).words().iter().zip(rows.column(1).words()) {
            let last_write = stamps.values().max().copied().unwrap_or_default();
            assert!(last_write.as_event_time() <= EventTime(read_at), "account {id} rests on a table that had changed");
            assert_eq!(stamps.insert(id, tick.position.time), None, "account {id} was applied twice");
        }
    }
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
            code => matches!(code, Code::Unavailable | Code::Overloaded | Code::DiskFull),
        };
        assert!(is_true, "{error}");
    }
}

pub(crate) fn leaf_has_its_rows(leaf: &Tick, whole: &Tick, catalog: &Catalog) {
    let own = |tick: &Tick| {
        let own = |(id, op, rows): &Write| (*id, *op, LEAF.share_of_table(catalog.table(*id).unwrap(), rows));
        Vec::from_iter(tick.batches.iter().map(own).filter(|(.., rows)| !rows.is_empty()))
    };
    assert_eq!((leaf.position.time, own(leaf)), (whole.position.time, own(whole)), "a leaf read other rows");
}

pub(crate) fn checksum(tick: &Tick) -> u64 {
    tick.batches.iter().fold(0, |sum, (.., rows)| sum.rotate_left(1) ^ rows.checksum())
}
