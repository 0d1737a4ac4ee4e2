//! Changes of a cluster's shards, stores, etcd nodes and program, which are interrupted by failures and then seen through.

use std::time::Duration;

use anyhow::{Result, bail};

use super::operators::see_through;
use super::{ANY_ROLE, Nemesis};
use crate::record::{Promise, Violation};
use crate::system::{Layout, disk};

/// Changes the number of shards, and changes it back. A third of the first changes are abandoned midway.
pub(super) fn reshard(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&nemesis.workers());
    let usual = nemesis.system.shape.layout();
    let choices = [(1, 0), (2, 0), (3, 0), (3, 1), (5, 0)].into_iter().filter(|&(shards, _)| shards != usual.shards);
    let (shards, root_shards) = nemesis.rng.choice(Vec::from_iter(choices)).expect("there are several");
    let other = Layout { workers: 2 * shards, shards, root_shards, processes_per_replica: 1 };
    let arguments = |nemesis: &Nemesis, layout: Layout| {
        let shards = [format!("--shards={}", layout.shards), format!("--root-shards={}", layout.root_shards)];
        [nemesis.system.size_arguments(layout), shards.into()].concat()
    };
    if nemesis.rng.u8(..3) == 0 {
        nemesis.note(format!("a change to {shards} shards will be abandoned"));
        interrupt(nemesis, "reshard", &arguments(nemesis, other))?;
    } else {
        change(nemesis, "reshard", &arguments(nemesis, other))?;
    }
    change(nemesis, "reshard", &arguments(nemesis, usual))
}

/// Upgrades the cluster to another program, and rolls it back. A third of the upgrades are abandoned midway.
pub(super) fn upgrade(nemesis: &mut Nemesis) -> Result<()> {
    for is_abandoned in [nemesis.rng.u8(..3) == 0, false] {
        nemesis.announce(&nemesis.everyone());
        nemesis.system.switch_program()?;
        if is_abandoned {
            nemesis.note("the upgrade will be abandoned".into());
            interrupt(nemesis, "upgrade", &[])?;
            continue;
        }
        change(nemesis, "upgrade", &[])?;
        if let Some(node) = nemesis.system.node_of_other_program() {
            let what = format!("`cluster upgrade` returned, but {} runs the other program", node.name);
            bail!(Violation { promise: Promise::Progress, what });
        }
    }
    Ok(())
}

/// Replaces a store by one at another address: in one step, in two, or after it has been lost with its disk. The old
/// store's disk is emptied as soon as the command says that it may be.
pub(super) fn replace_store(nemesis: &mut Nemesis) -> Result<()> {
    let victim = nemesis.victim(&["store"]);
    let old = nemesis.node(victim).clone();
    let stores = nemesis.system.with_role("store").into_iter();
    let numbers = stores.filter_map(|store| nemesis.node(store).name.strip_prefix("store-")?.parse::<usize>().ok());
    let new = format!("store-{}", numbers.max().unwrap_or_default() + 1);
    match nemesis.rng.u8(..3) {
        0 => change(nemesis, "replace-store", &[old.name, new])?,
        1 => {
            change(nemesis, "add-store", &[new])?;
            change(nemesis, "retire-store", &[old.name])?;
        }
        _ => {
            nemesis.note(format!("{} is lost", old.name));
            nemesis.kill(&[victim]);
            disk::empty(&old.data)?;
            nemesis.endure()?;
            see_through(nemesis, "replace-store", &[old.name, new, "--lost".into()])?;
            nemesis.may_be_dead.clear();
        }
    }
    disk::empty(&old.data)
}

/// Moves an etcd node to another port, and back.
pub(super) fn move_etcd(nemesis: &mut Nemesis) -> Result<()> {
    let victim = nemesis.victim(&["etcd"]);
    let node = nemesis.node(victim).clone();
    let number: u16 = node.name.trim_start_matches("etcd-").parse()?;
    for port in [nemesis.system.spare_port(), nemesis.system.etcd_port(number)] {
        change(nemesis, "move-etcd", &[node.name.clone(), format!("--address={}:{port}", node.address)])?;
    }
    Ok(())
}

/// Makes a change, which is interrupted up to twice.
fn change(nemesis: &mut Nemesis, verb: &str, arguments: &[String]) -> Result<()> {
    for _ in 0..nemesis.rng.u8(..3) {
        interrupt(nemesis, verb, arguments)?;
    }
    see_through(nemesis, verb, arguments)?;
    nemesis.endure()
}

/// Kills a command midway. While the nodes go on with the change, it kills one of them, one of each role, or all.
fn interrupt(nemesis: &mut Nemesis, verb: &str, arguments: &[String]) -> Result<()> {
    let longest_ms = if matches!(verb, "reshard" | "upgrade") { 8_000 } else { 2_000 };
    let limit = Duration::from_millis(nemesis.rng.u64(500..longest_ms));
    nemesis.system.operate(verb, arguments, limit)?;
    // The command may have killed a node that has left the cluster, and not yet taken it out of the listing. An upgrade may
    // have killed any node, and not yet started it again.
    for node in nemesis.everyone() {
        if nemesis.system.has_left(node)? || verb == "upgrade" && !nemesis.node(node).is_alive() {
            nemesis.may_be_dead.insert(node);
        }
    }

    let victims = match nemesis.rng.u8(..3) {
        0 => vec![nemesis.pick(ANY_ROLE)],
        1 => nemesis.one_of_each_role(),
        _ => nemesis.everyone(),
    };
    nemesis.note(format!("`cluster {verb}` was cut short after {limit:?}, and {} nodes are killed", victims.len()));
    nemesis.kill(&victims);
    // An upgrade restarts nodes itself, so the victim may be the second that is out.
    if victims.len() == 1 && (verb != "upgrade" || nemesis.node(victims[0]).role == "worker") {
        nemesis.endure()?;
    }
    nemesis.recover()
}
