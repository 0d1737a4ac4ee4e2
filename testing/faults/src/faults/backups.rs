//! A backup, single or continuous, that is taken while a node crashes, and then restored into an engine of its own.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{ANY_ROLE, Nemesis};
use crate::record::{self, Line, Millis, Promise, Violation};
use crate::system::{Stray, disk};
use crate::{TIMEOUT, stalled, wait_until};

pub(super) fn back_up_and_restore(nemesis: &mut Nemesis) -> Result<()> {
    let Backup { name, time, began_after } = back_up(nemesis)?;
    let (_restored, address) = nemesis.system.restore(&name)?;
    Ok(nemesis.load.read_restored(&address, time, began_after)?)
}

/// Restores a backup of one process into a cluster of two shards. The command and every node are killed up to twice
/// meanwhile.
pub(super) fn restore_into_cluster(nemesis: &mut Nemesis) -> Result<()> {
    let Backup { name, time, began_after } = back_up(nemesis)?;
    let mut cluster = nemesis.system.cluster_beside()?;
    let arguments = [cluster.creation_arguments(), vec![format!("--restore={name}")]].concat();
    for _ in 0..nemesis.rng.u8(1..3) {
        let limit = Duration::from_millis(nemesis.rng.u64(..2_500));
        cluster.operate_and_kill("up", &arguments, limit)?;
        nemesis.note(format!("the restore and its nodes were killed after {limit:?}"));
    }
    let status = cluster.operate("up", &arguments, TIMEOUT)?.ok_or_else(|| stalled("a restore to end"))?;
    let what = "a restore into a cluster failed; see beside/launcher.log".to_owned();
    ensure!(status.success(), Violation { promise: Promise::Progress, what });
    Ok(nemesis.load.read_restored(&cluster.gateways[0], time, began_after)?)
}

/// Crashes a sequencer and another node, and restores the continuous backup as of a moment around that.
pub(super) fn recover_moment(nemesis: &mut Nemesis) -> Result<()> {
    let place = nemesis.system.continuous_backup.clone().expect("the engine has one for this fault");
    let nodes = BTreeSet::from([nemesis.victim(&["sequencer"]), nemesis.victim(ANY_ROLE)]);
    let began_after = nemesis.recorder.last_line();
    let around = record::clock() + nemesis.rng.i64(0..600);
    std::thread::sleep(Duration::from_millis(300));
    nemesis.crash(&Vec::from_iter(nodes))?;
    nemesis.recover()?;

    // The third number in a shipment's name is the time of its last tick, and shipments may be written out of order.
    let shipped_through = |file: &PathBuf| file.file_name()?.to_str()?.split('-').nth(2)?.parse::<Millis>().ok();
    let shipped = || Vec::from_iter(disk::files(&place.join("continuous/ticks")).iter().filter_map(shipped_through));
    let later = record::clock().max(around) + 5_000;
    ensure!(
        wait_until(TIMEOUT, || shipped().iter().any(|&it| it > later)),
        stalled("the continuous backup to catch up")
    );
    // The record may name only the times of ticks, since those are when views expire their rows.
    let time = shipped().into_iter().filter(|&time| time >= around).min().unwrap_or(around);
    let (_restored, address) = nemesis.system.restore(&format!("{}@{time}", place.display()))?;
    Ok(nemesis.load.read_restored(&address, time, began_after)?)
}

/// A backup that has been completed.
struct Backup {
    /// What `--restore` takes.
    name: String,
    time: Millis,
    began_after: Line,
}

/// All the run's backups go to one place, so each builds on the last, and on what a killed one left.
fn back_up(nemesis: &mut Nemesis) -> Result<Backup> {
    let node = nemesis.victim(ANY_ROLE);
    let place = nemesis.system.scratch("safe");
    if nemesis.rng.bool() {
        drop(amid_backup(nemesis, &place)?);
    }
    let began_after = nemesis.recorder.last_line();
    let mut backup = amid_backup(nemesis, &place)?;
    nemesis.crash(&[node])?;
    if !nemesis.is_cluster() {
        nemesis.recover()?;
        backup = nemesis.system.back_up(&place)?;
    }
    ensure!(wait_until(TIMEOUT, || backup.ending().is_some()), stalled("a backup to end"));
    let what = "a backup failed for the loss of one node; see backup.log".to_owned();
    ensure!(backup.ending().is_some_and(|it| it.success()), Violation { promise: Promise::Progress, what });

    let times = fs::read_dir(place.join("backups"))?.flatten().filter_map(|entry| time_in(entry.file_name().to_str()?));
    let time = times.max().unwrap_or(0);
    Ok(Backup { name: format!("{}@{time}", place.display()), time, began_after })
}

/// Waits until a backup is under way: usually until it writes its first file, and otherwise while it still waits for a
/// snapshot.
fn amid_backup(nemesis: &mut Nemesis, place: &Path) -> Result<Stray> {
    let files = disk::files(place).len();
    let mut backup = nemesis.system.back_up(place)?;
    let limit = if nemesis.rng.u8(..4) == 0 { Duration::from_millis(200) } else { TIMEOUT };
    wait_until(limit, || disk::files(place).len() > files || backup.ending().is_some());
    Ok(backup)
}

fn time_in(name: &str) -> Option<Millis> {
    name.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}
