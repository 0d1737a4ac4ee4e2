//! Faults of disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use itertools::Itertools;
use rustix::io::Errno;
use rustix::process::Signal;

use super::{ANY_ROLE, Nemesis};
use crate::record::{Promise, Violation, clock};
use crate::schema::Table;
use crate::system::disk::{self, Damage};
use crate::system::shim::{Switch, Syncs};
use crate::{TIMEOUT, stalled, wait_until};

/// The roles that keep state on disk. Stores are listed twice, so that they are picked more often.
pub(super) const KEEPERS: &[&str] = &["store", "store", "etcd", "worker"];

pub(super) fn empty(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&[KEEPERS, ANY_ROLE].concat());
    wipe(nemesis, node)
}

/// Empties the disks of nodes one after another, moving on as soon as each reports that it has caught up.
pub(super) fn empty_each_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.system.with_role(KEEPERS[nemesis.rng.usize(..KEEPERS.len())]);
    nemesis.announce(&nodes);
    nodes.into_iter().try_for_each(|node| wipe(nemesis, node).and_then(|()| nemesis.restart_the_dead()))
}

pub(super) fn empty_all_workers(nemesis: &mut Nemesis) -> Result<()> {
    let workers = nemesis.workers();
    nemesis.announce(&workers);
    nemesis.kill(&workers);
    workers.into_iter().try_for_each(|worker| wipe(nemesis, worker))
}

pub(super) fn old(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    let backup = some_backup(nemesis, node)?;
    nemesis.kill(&[node]);
    disk::copy(&backup, &nemesis.node(node).data)
}

/// Of three etcd members or stores, one lags, one goes back to an old disk, and the only one that knows better is
/// down. The first two are a majority, and agree on a past that lacks acknowledged batches.
pub(super) fn forgetful_majority(nemesis: &mut Nemesis) -> Result<()> {
    let mut nodes = nemesis.system.with_role(if nemesis.rng.bool() { "etcd" } else { "store" });
    nemesis.rng.shuffle(&mut nodes);
    nemesis.announce(&nodes);
    let forgetful = nodes[0];
    let lagging = nodes[1];
    let knowing = nodes[2];
    let backup = take_backup(nemesis, forgetful)?;
    nemesis.kill(&[lagging]);
    nemesis.endure()?;
    nemesis.kill(&[forgetful, knowing]);
    disk::copy(&backup, &nemesis.node(forgetful).data)?;
    let mut restarted = vec![forgetful, lagging];
    if nemesis.rng.bool() {
        nemesis.note("everyone else is restarted too, so that nobody remembers".into());
        let others = nemesis.everyone().into_iter().filter(|node| !nodes.contains(node)).collect_vec();
        nemesis.kill(&others);
        restarted.extend(others);
    }
    restarted.iter().try_for_each(|&node| nemesis.system.launch(node))?;
    nemesis.sleep(2_000..4_000);
    Ok(())
}

/// Like [`forgetful_majority`], for three machines that each keep a store and an etcd member on one disk. Everything is
/// restarted, so that nobody remembers, and the machine that knows better is the last to start.
pub(super) fn forgetful_machine(nemesis: &mut Nemesis) -> Result<()> {
    let pairs = nemesis.system.with_role("store").into_iter().zip(nemesis.system.with_role("etcd"));
    let mut machines = pairs.map(|(store, member)| [store, member]).collect_vec();
    nemesis.rng.shuffle(&mut machines);
    nemesis.announce(&machines.concat());
    let forgetful = machines[0];
    let lagging = machines[1];
    let knowing = machines[2];
    nemesis.kill(&lagging);
    let backups: Vec<_> = forgetful.iter().map(|&node| take_backup(nemesis, node)).try_collect()?;
    nemesis.endure()?;
    nemesis.kill(&nemesis.everyone());
    forgetful.iter().zip(backups).try_for_each(|(&node, backup)| disk::copy(&backup, &nemesis.node(node).data))?;
    let mut early = nemesis.everyone().into_iter().filter(|node| !knowing.contains(node));
    early.try_for_each(|node| nemesis.system.launch(node))?;
    nemesis.sleep(6_000..8_000);
    Ok(())
}

/// Like [`forgetful_majority`] of the stores, but the one that knows better is up, and cannot read its blobs. The ticks can
/// then be read, so sequencers and workers that start ask for segments that the other two lack. They must wait for them.
pub(super) fn forgetful_stores(nemesis: &mut Nemesis) -> Result<()> {
    let mut stores = nemesis.system.with_role("store");
    nemesis.rng.shuffle(&mut stores);
    nemesis.announce(&stores);
    let forgetful = stores[0];
    let lagging = stores[1];
    let knowing = stores[2];
    nemesis.kill(&[lagging]);
    let backup = take_backup(nemesis, forgetful)?;
    nemesis.endure()?;

    // The third store is restarted too, since it serves its latest segments from memory.
    let readers = [nemesis.system.with_role("sequencer"), nemesis.workers()].concat();
    nemesis.kill(&stores);
    nemesis.kill(&readers);
    disk::copy(&backup, &nemesis.node(forgetful).data)?;
    nemesis.system.shim.set(nemesis.node(knowing), Switch::BlobReadError, Errno::IO.raw_os_error().into())?;
    stores.iter().chain(&readers).try_for_each(|&node| nemesis.system.launch(node))?;
    // They were excused for the kill, but may not exit again.
    nemesis.may_be_dead.retain(|node| !readers.contains(node));
    nemesis.sleep(6_000..8_000);
    nemesis.system.shim.set(nemesis.node(knowing), Switch::BlobReadError, 0)
}

pub(super) fn kill_all_and_lose_one(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    let backup = if nemesis.rng.bool() { Some(some_backup(nemesis, node)?) } else { None };
    nemesis.kill(&nemesis.everyone());
    let data = &nemesis.node(node).data;
    backup.map_or_else(|| disk::empty(data), |backup| disk::copy(&backup, data))
}

/// Erases every disk of etcd, and creates etcd anew as an operator would. Half the time only the witnesses' disks still
/// hold the ticks.
pub(super) fn refound_etcd(nemesis: &mut Nemesis) -> Result<()> {
    let members = nemesis.system.with_role("etcd");
    nemesis.announce(&members);
    let victims = if nemesis.rng.bool() { nemesis.everyone() } else { members.clone() };
    nemesis.crash(&victims)?;
    members.iter().try_for_each(|&member| wipe(nemesis, member))?;
    let _refounded: Vec<_> = members.iter().map(|&member| nemesis.system.refound(member)).try_collect()?;
    victims.iter().filter(|node| !members.contains(node)).try_for_each(|&node| nemesis.system.launch(node))?;
    nemesis.endure()
}

pub(super) fn roll_back_all(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.everyone();
    nemesis.announce(&nodes);
    let backups: Vec<_> = nodes.iter().map(|&node| take_backup(nemesis, node)).try_collect()?;
    nemesis.sleep(1_000..2_000);
    nemesis.load.await_progress("before the rollback")?;
    nemesis.kill(&nodes);
    nodes.iter().zip(backups).try_for_each(|(&node, backup)| disk::copy(&backup, &nemesis.node(node).data))
}

pub(super) fn flip_bits(nemesis: &mut Nemesis) -> Result<()> {
    damage(nemesis, Damage::FlipBit)
}

pub(super) fn truncate(nemesis: &mut Nemesis) -> Result<()> {
    damage(nemesis, Damage::Truncate)
}

/// Corrupts the tables' files on one store after another, moving on as soon as each reports that it has caught up.
pub(super) fn damage_each_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    let stores = nemesis.system.with_role("store");
    nemesis.announce(&stores);
    for store in stores {
        nemesis.kill(&[store]);
        damage_tables(nemesis, store)?;
        nemesis.restart_the_dead()?;
    }
    Ok(())
}

/// Corrupts the tables' files under a running store, and has the replicas rebuilt so that they read those files.
pub(super) fn rot(nemesis: &mut Nemesis) -> Result<()> {
    let store = nemesis.victim(&["store"]);
    nemesis.node(store).pause();
    damage_tables(nemesis, store)?;
    nemesis.node(store).signal(Signal::CONT);
    nemesis.workers().into_iter().try_for_each(|worker| wipe(nemesis, worker))?;
    nemesis.recover()?;
    // Only a node that starts has a way to say that it is whole again.
    nemesis.kill(&[store]);
    Ok(())
}

/// Overwrites bytes all over the files that hold a running worker's pages. It finds out only as it reads them.
pub(super) fn rot_state(nemesis: &mut Nemesis) -> Result<()> {
    harm_state_files(nemesis, disk::damage_in_place)
}

/// Deletes about half of the files that hold a running worker's pages.
pub(super) fn lose_state_file(nemesis: &mut Nemesis) -> Result<()> {
    harm_state_files(nemesis, |file, rng| Ok(if rng.bool() { fs::remove_file(file) } else { Ok(()) }?))
}

/// Harms each data file of one worker's checkpoints. The worker then either runs on or is killed, and in neither case
/// is it allowed to exit by itself.
fn harm_state_files(nemesis: &mut Nemesis, harm: fn(&Path, &mut Rng) -> Result<()>) -> Result<()> {
    let node = nemesis.victim(&["worker"]);
    let folder = nemesis.node(node).data.join("checkpoints");
    let has_extension = |file: &PathBuf, wanted: &str| file.extension().is_some_and(|extension| extension == wanted);
    // A spare has no checkpoint, and the fault then does nothing.
    wait_until(Duration::from_secs(10), || disk::files(&folder).iter().any(|file| has_extension(file, "manifest")));
    nemesis.node(node).pause();
    for file in disk::files(&folder).iter().filter(|file| has_extension(file, "data")) {
        harm(file, &mut nemesis.rng)?;
    }
    if nemesis.rng.bool() {
        nemesis.kill(&[node]);
    } else {
        nemesis.node(node).signal(Signal::CONT);
        nemesis.sleep(1_000..3_000);
    }
    Ok(())
}

/// For a moment no store can read its blobs, just as the replicas are rebuilt from the oldest of them. Nothing is damaged,
/// so each store may then be replaced as soon as the last has caught up, and the replicas can be rebuilt once more.
pub(super) fn fail_reads_then_replace_stores(nemesis: &mut Nemesis) -> Result<()> {
    let stores = nemesis.system.with_role("store");
    nemesis.announce(&stores);
    let set = |nemesis: &Nemesis, error: i32| {
        let set_one =
            |&store: &usize| nemesis.system.shim.set(nemesis.node(store), Switch::BlobReadError, error.into());
        stores.iter().try_for_each(set_one)
    };
    let empty_workers = |nemesis: &mut Nemesis| {
        let workers = nemesis.workers();
        nemesis.kill(&workers);
        workers.into_iter().try_for_each(|worker| wipe(nemesis, worker))
    };
    // A store serves its latest segments from memory, so it takes a few seconds of input for any to be read from disk.
    nemesis.sleep(3_000..4_000);

    let error = if nemesis.rng.bool() { Errno::IO } else { Errno::NOMEM };
    set(nemesis, error.raw_os_error())?;
    empty_workers(nemesis)?;
    nemesis.workers().into_iter().try_for_each(|worker| nemesis.system.launch(worker))?;
    nemesis.sleep(2_000..3_000);
    set(nemesis, 0)?;
    nemesis.restart_the_dead()?;

    for &store in &stores {
        wipe(nemesis, store)?;
        nemesis.restart_the_dead()?;
    }
    empty_workers(nemesis)
}

pub(super) fn slow(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&["store", "store", "worker"]);
    let millis = nemesis.rng.i64(50..1_500);
    with_switch(nemesis, node, Switch::SyncDelayMs, millis)
}

/// Stalls syncs on so many disks that nothing may be acknowledged. Each kind of sync is stalled separately, since
/// waiting for one kind could hide that another is skipped.
pub(super) fn stall_syncs(nemesis: &mut Nemesis) -> Result<()> {
    const STALL: i64 = 2_000;
    let nodes =
        if nemesis.is_cluster() { nemesis.rng.choose_multiple(nemesis.system.with_role("store"), 2) } else { vec![0] };
    nemesis.announce(&nodes);
    let set =
        |switch, value| nodes.iter().try_for_each(|&node| nemesis.system.shim.set(nemesis.node(node), switch, value));
    let kinds = [Syncs::OfTicks, Syncs::OfRows, Syncs::OfFolders];
    for &syncs in if nemesis.system.bucket.is_some() { &kinds[..1] } else { &kinds } {
        set(Switch::DelayedSyncs, syncs as i64)?;
        set(Switch::SyncDelayMs, STALL)?;
        let stalled_at = clock();
        let is_acknowledged = wait_until(Duration::from_millis(1_500), nemesis.load.send_waves(Table::Flood, 1));
        let what = format!("a batch was acknowledged while syncs {syncs:?} hung");
        ensure!(!is_acknowledged || clock() >= stalled_at + STALL, Violation { promise: Promise::KeptOnce, what });
        set(Switch::SyncDelayMs, 0)?;
        nemesis.load.await_progress("after syncs had hung")?;
    }
    set(Switch::DelayedSyncs, Syncs::All as i64)
}

pub(super) fn fail_syncs(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&["store", "store", "worker"]);
    nemesis.excuse(&[node]);
    with_switch(nemesis, node, Switch::SyncsFail, 1)
}

pub(super) fn fail_writes(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    nemesis.excuse(&[node]);
    if nemesis.node(node).role != "etcd" {
        return with_switch(nemesis, node, Switch::WritesFail, 1);
    }
    nemesis.node(node).forbid_writes()?;
    nemesis.endure()?;
    nemesis.kill(&[node]);
    Ok(())
}

/// Empties a node's folder. A single server loses only its checkpoints, which it must be able to recompute.
pub(super) fn wipe(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    nemesis.kill(&[node]);
    let data = &nemesis.node(node).data;
    disk::empty(&if nemesis.is_cluster() { data.clone() } else { data.join("checkpoints") })
}

fn with_switch(nemesis: &mut Nemesis, node: usize, switch: Switch, value: i64) -> Result<()> {
    allowing_exit(nemesis, node, |nemesis| {
        nemesis.system.shim.set(nemesis.node(node), switch, value)?;
        nemesis.sleep(300..1_000);
        nemesis.endure()?;
        nemesis.system.shim.set(nemesis.node(node), switch, 0)
    })
}

/// A node that has just met an error must have time to exit, or it would seem to die for no reason later. One that
/// has panicked must exit, though on a busy machine its backtrace can take seconds.
pub(super) fn allowing_exit(
    nemesis: &mut Nemesis,
    node: usize,
    harm: impl FnOnce(&mut Nemesis) -> Result<()>,
) -> Result<()> {
    let panics = nemesis.node(node).panics();
    harm(nemesis)?;
    nemesis.sleep(500..501);
    let node = nemesis.node(node);
    let is_settled = node.panics() == panics || wait_until(TIMEOUT, || !node.is_alive());
    ensure!(is_settled, stalled(&format!("{} to exit after its panic", node.name)));
    Ok(())
}

/// Damages a few files of each folder, since the files that matter most are the fewest.
fn damage(nemesis: &mut Nemesis, how: Damage) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    nemesis.kill(&[node]);
    let data = nemesis.node(node).data.clone();
    // A lone server's last tick can't be told from one that was being written, as `docs/internals/log.md` admits.
    let files = disk::files(&data).into_iter().filter(|file| !file.starts_with(data.join("ticks")));
    let folders = files.into_group_map_by(|file| file.parent().map(PathBuf::from));
    let mut originals = Vec::new();
    for (_, files) in folders.into_iter().sorted() {
        let is_hit = nemesis.rng.u8(..3) > 0 && files[0].parent() != Some(&data) || nemesis.rng.u8(..8) == 0;
        for file in nemesis.rng.choose_multiple(files, if is_hit { 4 } else { 0 }) {
            originals.push((file.clone(), fs::read(&file)?));
            let place = disk::damage(&file, how, &mut nemesis.rng)?;
            nemesis.note(format!("{} is damaged at byte {place}", file.display()));
        }
    }
    if nemesis.is_cluster() {
        nemesis.damaged = Some(node);
        return Ok(());
    }
    // With no second copy it need only not lie. Then the files come back, as if from a backup.
    nemesis.system.launch(node)?;
    nemesis.sleep(1_000..2_000);
    nemesis.kill(&[node]);
    originals.iter().filter(|(file, _)| file.exists()).try_for_each(|(file, bytes)| disk::overwrite(file, bytes))
}

fn damage_tables(nemesis: &mut Nemesis, store: usize) -> Result<()> {
    let how = if nemesis.rng.bool() { Damage::FlipBit } else { Damage::Truncate };
    let mut tables = disk::files(&nemesis.node(store).data);
    tables.retain(|file| file.extension().is_some_and(|extension| extension == "parquet"));
    tables.iter().try_for_each(|file| disk::damage(file, how, &mut nemesis.rng).map(drop))
}

/// A copy of the node's disk from a moment ago, or from whenever the last was taken, which may be minutes.
fn some_backup(nemesis: &mut Nemesis, node: usize) -> Result<PathBuf> {
    let backup = backup_folder(nemesis, node);
    if nemesis.rng.u8(..3) == 0 || !backup.exists() {
        take_backup(nemesis, node)?;
        nemesis.sleep(200..1_200);
    }
    Ok(backup)
}

pub(super) fn take_backup(nemesis: &Nemesis, node: usize) -> Result<PathBuf> {
    let backup = backup_folder(nemesis, node);
    nemesis.node(node).pause();
    disk::copy(&nemesis.node(node).data, &backup)?;
    nemesis.node(node).signal(Signal::CONT);
    Ok(backup)
}

fn backup_folder(nemesis: &Nemesis, node: usize) -> PathBuf {
    nemesis.system.scratch("backups").join(&nemesis.node(node).name)
}
