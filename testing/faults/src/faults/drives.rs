//! Faults that need a real file system under each node. Above all power cuts, which unlike kills lose what wasn't synced.

use anyhow::Result;

use super::disks::{KEEPERS, allowing_exit, wipe};
use super::{ANY_ROLE, Nemesis};
use crate::system::shim::Switch;

pub(super) fn lose_power(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&[KEEPERS, ANY_ROLE].concat());
    nemesis.cut_power(&[node])?;
    nemesis.endure()
}

/// Cuts the power of every node. Half the time a cluster also loses a disk, so that one synced copy is not enough.
pub(super) fn black_out(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.everyone();
    nemesis.announce(&nodes);
    with_unsynced_writes(nemesis, |nemesis| nemesis.cut_power(&nodes))?;
    if nemesis.is_cluster() && nemesis.rng.bool() {
        let node = nemesis.pick(KEEPERS);
        nemesis.note(format!("{} loses its disk too", nemesis.node(node).name));
        wipe(nemesis, node)?;
    }
    Ok(())
}

/// Cuts the power after a crash and restart. Unsynced writes survive the crash, and the node could mistake them for
/// durable ones.
pub(super) fn black_out_after_crash(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.everyone();
    nemesis.announce(&nodes);
    with_unsynced_writes(nemesis, |nemesis| {
        nemesis.kill(&nodes);
        Ok(())
    })?;
    nemesis.restart_the_dead()?;
    nemesis.sleep(0..1_000);
    nemesis.cut_power(&nodes)
}

/// Cuts the power after a repair. A node that reports that it has caught up must have synced what it copied.
pub(super) fn black_out_after_repair(nemesis: &mut Nemesis) -> Result<()> {
    let mut nodes = nemesis.system.with_role(["store", "store", "etcd"][nemesis.rng.usize(..3)]);
    nemesis.rng.shuffle(&mut nodes);
    nemesis.announce(&nodes[..2]);
    wipe(nemesis, nodes[0])?;
    nemesis.endure()?;
    nemesis.restart_the_dead()?;
    nemesis.cut_power(&nemesis.everyone())?;
    wipe(nemesis, nodes[1])
}

/// Makes the engine acknowledge batches without syncing them, which a power cut must expose.
pub(super) fn lie(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = [nemesis.system.with_role("store"), nemesis.workers()].concat();
    nemesis.announce(&nodes);
    let set = |nemesis: &Nemesis, value| {
        nodes.iter().try_for_each(|&node| nemesis.system.shim.set(nemesis.node(node), Switch::SyncsLie, value))
    };
    set(nemesis, 1)?;
    nemesis.sleep(1_000..2_000);
    nemesis.load.await_progress("before the power cut")?;
    nemesis.cut_power(&nemesis.everyone())?;
    set(nemesis, 0)
}

pub(super) fn hang(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    nemesis.system.drives[node].clone().while_frozen(|| {
        nemesis.sleep(500..2_000);
        nemesis.endure()
    })
}

/// Fails a node's disk while the node runs. The node may keep running or exit.
pub(super) fn unplug(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    nemesis.excuse(&[node]);
    nemesis.system.drives[node].cut_power()?;
    nemesis.sleep(300..1_000);
    nemesis.endure()?;
    nemesis.kill(&[node]);
    nemesis.system.drives[node].restore_power()
}

pub(super) fn fill(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(KEEPERS);
    nemesis.excuse(&[node]);
    allowing_exit(nemesis, node, |nemesis| {
        for _ in 0..3 {
            nemesis.system.drives[node].fill()?;
            nemesis.endure()?;
        }
        nemesis.system.drives[node].make_room()
    })
}

/// Slows every sync just before a fault, so that the fault falls between a write and its sync.
fn with_unsynced_writes(nemesis: &mut Nemesis, blow: impl FnOnce(&mut Nemesis) -> Result<()>) -> Result<()> {
    let nodes = [nemesis.system.with_role("store"), nemesis.workers()].concat();
    for &node in &nodes {
        let millis = nemesis.rng.i64(0..200);
        nemesis.system.shim.set(nemesis.node(node), Switch::SyncDelayMs, millis)?;
    }
    nemesis.sleep(0..1_000);
    blow(nemesis)?;
    nodes.iter().try_for_each(|&node| nemesis.system.shim.set(nemesis.node(node), Switch::SyncDelayMs, 0))
}
