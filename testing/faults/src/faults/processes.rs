//! Faults of processes and their clocks.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use rustix::process::Signal;

use super::{ANY_ROLE, Nemesis, OUR_ROLES};
use crate::system::disk;
use crate::system::shim::Switch;
use crate::{TIMEOUT, stalled, wait_until};

pub(super) fn kill(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    nemesis.kill(&[node]);
    // Half the time it is back before anyone has missed it.
    if nemesis.rng.bool() { nemesis.endure() } else { Ok(()) }
}

pub(super) fn terminate(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    nemesis.excuse(&[node]);
    nemesis.node(node).signal(Signal::TERM);
    nemesis.endure()?;
    wait_until(TIMEOUT, || !nemesis.node(node).is_alive());
    Ok(())
}

pub(super) fn pause(nemesis: &mut Nemesis) -> Result<()> {
    pause_for(nemesis, 0)
}

/// Pauses a node for longer than a segment may wait to be admitted.
pub(super) fn pause_for_long(nemesis: &mut Nemesis) -> Result<()> {
    pause_for(nemesis, 5_000)
}

fn pause_for(nemesis: &mut Nemesis, min_millis: u64) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    nemesis.node(node).pause();
    nemesis.sleep(min_millis..min_millis + 1);
    nemesis.endure()?;
    nemesis.node(node).signal(Signal::CONT);
    Ok(())
}

/// Pauses a node repeatedly, each time for about as long as the others wait before they take over.
pub(super) fn stutter(nemesis: &mut Nemesis) -> Result<()> {
    let role = nemesis.pick(ANY_ROLE);
    let nodes = nemesis.system.with_role(&nemesis.node(role).role);
    nemesis.announce(&nodes);
    for _ in 0..10 {
        let node = nodes[nemesis.rng.usize(..nodes.len())];
        nemesis.node(node).pause();
        nemesis.sleep(30..300);
        nemesis.node(node).signal(Signal::CONT);
        nemesis.sleep(0..50);
    }
    Ok(())
}

pub(super) fn crash_while_recovering(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    nemesis.kill(&[node]);
    if nemesis.is_cluster() && nemesis.rng.bool() {
        nemesis.note("its disk is emptied too".into());
        disk::empty(&nemesis.node(node).data)?;
    }
    for longest in [400, 50, 200] {
        nemesis.system.launch(node)?;
        nemesis.sleep(0..longest);
        nemesis.crash(&[node])?;
    }
    Ok(())
}

pub(super) fn crash_while_checkpointing(nemesis: &mut Nemesis) -> Result<()> {
    let writer = await_new_file(nemesis, &nemesis.workers(), "checkpoints/");
    crash(nemesis, &[writer])
}

pub(super) fn crash_while_compacting(nemesis: &mut Nemesis) -> Result<()> {
    let store = nemesis.pick(&["store"]);
    let stage = ["tables/", "snapshots/"][nemesis.rng.usize(..2)];
    let is_folder = nemesis.is_cluster() && nemesis.rng.u8(..3) > 0;
    let victims = if is_folder { nemesis.system.with_role("sequencer") } else { vec![store] };
    await_new_file(nemesis, &[store], stage);
    crash(nemesis, &victims)
}

pub(super) fn crash_while_defining(nemesis: &mut Nemesis) -> Result<()> {
    let store = nemesis.pick(&["store"]);
    let victim = nemesis.pick(ANY_ROLE);
    await_new_file(nemesis, &[store], ".catalog");
    nemesis.sleep(0..30);
    crash(nemesis, &[victim])
}

/// Kills several nodes of one role: both replicas, two or three stores, every sequencer, and so on.
pub(super) fn kill_role(nemesis: &mut Nemesis) -> Result<()> {
    let role = ANY_ROLE[nemesis.rng.usize(..ANY_ROLE.len())];
    let mut nodes = nemesis.system.with_role(role);
    nemesis.rng.shuffle(&mut nodes);
    nodes.truncate(nemesis.rng.usize(2.max(nodes.len() - 1)..=nodes.len()));
    crash(nemesis, &nodes)
}

pub(super) fn kill_all(nemesis: &mut Nemesis) -> Result<()> {
    crash(nemesis, &nemesis.everyone())
}

/// A machine that runs one node of each role fails, and half the time is replaced by one with empty disks.
pub(super) fn lose_machine(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.one_of_each_role();
    crash(nemesis, &nodes)?;
    nemesis.endure()?;
    if nemesis.rng.bool() {
        nemesis.note("their disks are emptied too".into());
        nodes.iter().try_for_each(|&node| disk::empty(&nemesis.node(node).data))?;
    }
    Ok(())
}

/// Keeps the engine down for longer than the lateness, so that batches in doubt are too late when they are resent.
pub(super) fn long_outage(nemesis: &mut Nemesis) -> Result<()> {
    kill_all(nemesis)?;
    nemesis.sleep(16_000..20_000);
    Ok(())
}

/// One node of each role is dead or paused until the log has deleted the place where it left off.
pub(super) fn long_absence(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.one_of_each_role();
    nemesis.announce(&nodes);
    for &node in &nodes {
        if nemesis.rng.bool() { nemesis.kill(&[node]) } else { nemesis.node(node).pause() }
    }
    nemesis.sleep(100_000..110_000);
    nemesis.endure()?;
    nodes.iter().for_each(|&node| nemesis.node(node).signal(Signal::CONT));
    Ok(())
}

/// Kills, pauses and restarts whichever nodes, with no time to recover in between.
pub(super) fn storm(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = (0..10).map(|_| nemesis.pick(ANY_ROLE)).collect_vec();
    nemesis.announce(&nodes);
    for (turn, &node) in nodes.iter().enumerate() {
        if nemesis.rng.bool() {
            nemesis.kill(&[node]);
        } else {
            nemesis.node(node).pause();
        }
        nemesis.sleep(0..300);
        let spared = nodes[nemesis.rng.usize(..=turn)];
        nemesis.node(spared).signal(Signal::CONT);
        if !nemesis.node(spared).is_alive() && nemesis.may_be_dead.remove(&spared) {
            nemesis.system.launch(spared)?;
        }
    }
    nemesis.system.nodes.iter().for_each(|node| node.signal(Signal::CONT));
    Ok(())
}

/// Gives a node a wrong clock. A single server has no other clock to compare with, so its clock is only set back.
pub(super) fn wrong_clock(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(OUR_ROLES);
    let hours = nemesis.rng.i64(1..10) * if nemesis.is_cluster() && nemesis.rng.bool() { 1 } else { -1 };
    nemesis.note(format!("its clock is out by {hours} hours"));
    nemesis.system.shim.set(nemesis.node(node), Switch::ClockOffsetSeconds, hours * 3_600)?;
    nemesis.endure()?;
    // Then it starts with that clock, or another node fails and leaves it more say.
    let second = if nemesis.rng.bool() { node } else { nemesis.pick(&["store", "sequencer"]) };
    nemesis.note(format!("{} is killed", nemesis.node(second).name));
    nemesis.kill(&[second]);
    nemesis.sleep(0..1_500);
    if nemesis.system.bucket.is_some() { restart_unheard_by_bucket(nemesis, node, second) } else { nemesis.recover() }?;
    nemesis.system.shim.set(nemesis.node(node), Switch::ClockOffsetSeconds, 0)
}

/// Sets the clock that a store and a sequencer share days ahead, and kills another store, which leaves that clock half of
/// the vote.
pub(super) fn wrong_machine_clock(nemesis: &mut Nemesis) -> Result<()> {
    let stores = nemesis.rng.choose_multiple(nemesis.system.with_role("store"), 2);
    let machine = [stores[0], nemesis.pick(&["sequencer"])];
    nemesis.announce(&[machine[0], machine[1], stores[1]]);
    let set = |nemesis: &Nemesis, seconds| {
        machine
            .iter()
            .try_for_each(|&node| nemesis.system.shim.set(nemesis.node(node), Switch::ClockOffsetSeconds, seconds))
    };
    let days = nemesis.rng.i64(1..10);
    set(nemesis, days * 86_400)?;
    nemesis.kill(&[stores[1]]);
    nemesis.sleep(4_000..5_000);
    nemesis.endure()?;
    set(nemesis, 0)
}

/// A bucket refuses a node whose clock is wrong, so that one counts as dead. It must say why, and the rest must carry
/// on. That it rejoins once its clock is right is checked as after any fault.
fn restart_unheard_by_bucket(nemesis: &mut Nemesis, skewed: usize, killed: usize) -> Result<()> {
    let reasons = |nemesis: &Nemesis| nemesis.node(skewed).mentions("RequestTimeTooSkewed");
    let earlier = reasons(nemesis);
    nemesis.system.launch(killed)?;
    if killed == skewed {
        let what = format!("{} to say that the bucket refuses its clock", nemesis.node(skewed).name);
        ensure!(wait_until(TIMEOUT, || reasons(nemesis) > earlier), stalled(&what));
    } else {
        nemesis.may_be_dead.remove(&killed);
    }
    nemesis.endure()
}

fn crash(nemesis: &mut Nemesis, nodes: &[usize]) -> Result<()> {
    nemesis.crash(nodes)?;
    nemesis.announce(nodes);
    nemesis.sleep(0..1_000);
    Ok(())
}

/// Returns the first of the nodes to write a file with `mark` in its path, the moment it does.
pub(super) fn await_new_file(nemesis: &Nemesis, nodes: &[usize], mark: &str) -> usize {
    let marked = |node: usize| {
        disk::files(&nemesis.node(node).data).into_iter().filter(|file| file.to_string_lossy().contains(mark))
    };
    let old: HashSet<PathBuf> = nodes.iter().flat_map(|&node| marked(node)).collect();
    let give_up = Instant::now() + Duration::from_secs(20);
    while Instant::now() < give_up {
        if let Some(&node) = nodes.iter().find(|&&node| marked(node).any(|file| !old.contains(&file))) {
            return node;
        }
    }
    nemesis.note(format!("no file was written under {mark}, so this is a plain crash"));
    nodes[0]
}

/// Sets the clock that gives the stamps days ahead, and then right again. Nothing restarts meanwhile.
pub(super) fn jump_clock(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&["sequencer"]);
    let days = nemesis.rng.i64(1..10);
    nemesis.system.shim.set(nemesis.node(node), Switch::ClockOffsetSeconds, days * 86_400)?;
    nemesis.sleep(1_000..3_000);
    nemesis.system.shim.set(nemesis.node(node), Switch::ClockOffsetSeconds, 0)
}
