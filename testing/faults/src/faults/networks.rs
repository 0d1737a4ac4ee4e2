//! Faults of the network. Unless it says otherwise, clients still reach every gateway, and may be told stale things.

use anyhow::Result;
use itertools::Itertools;

use super::disks::take_backup;
use super::{ANY_ROLE, Nemesis};
use crate::system::{disk, network};

pub(super) fn cut(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    split(nemesis, &[node])?;
    if nemesis.rng.u8(..4) == 0 {
        nemesis.note("clients can't reach it either".into());
        network::lose(nemesis.node(node), 100)?;
    }
    nemesis.endure()?;
    mend(nemesis)
}

pub(super) fn cut_one_way(nemesis: &mut Nemesis) -> Result<()> {
    let node = [nemesis.victim(ANY_ROLE)];
    let others = others(nemesis, &node);
    if nemesis.rng.bool() { deafen(nemesis, &node, &others) } else { deafen(nemesis, &others, &node) }?;
    nemesis.endure()?;
    mend(nemesis)
}

/// Partitions off one node of each role, which could mistake themselves for a cluster. The other nodes still have a
/// quorum.
pub(super) fn cut_minority(nemesis: &mut Nemesis) -> Result<()> {
    let minority = nemesis.one_of_each_role();
    nemesis.announce(&minority);
    split(nemesis, &minority)?;
    nemesis.endure()?;
    mend(nemesis)
}

/// Partitions the nodes into two random sides, or breaks random links so that no two nodes see the same network.
pub(super) fn cut_at_random(nemesis: &mut Nemesis) -> Result<()> {
    let mut nodes = nemesis.everyone();
    nemesis.rng.shuffle(&mut nodes);
    let side = &nodes[..nemesis.rng.usize(2..=nodes.len() / 2)];
    nemesis.announce(side);
    if nemesis.rng.bool() {
        split(nemesis, side)?;
    } else {
        for &node in side {
            let senders = nemesis.rng.choose_multiple(others(nemesis, &[node]), 3);
            nemesis.note(format!("{} is deaf to nodes {senders:?}", nemesis.node(node).name));
            deafen(nemesis, &[node], &senders)?;
        }
    }
    nemesis.sleep(500..2_500);
    mend(nemesis)
}

/// A sequencer is cut off while the log goes on, and etcd then forgets all that it missed. So once it is back
/// it can win places that are taken. It is then the only sequencer, for long enough to compact the log.
pub(super) fn stale_sequencer(nemesis: &mut Nemesis) -> Result<()> {
    let stale = nemesis.victim(&["sequencer"]);
    let mut members = nemesis.system.with_role("etcd");
    nemesis.rng.shuffle(&mut members);
    let forgetful = members[0];
    let lagging = members[1];
    let knowing = members[2];
    let backup = take_backup(nemesis, forgetful)?;
    nemesis.kill(&[lagging]);
    nemesis.endure()?;
    split(nemesis, &[stale])?;
    nemesis.endure()?;

    let rivals = nemesis.system.with_role("sequencer").into_iter().filter(|&node| node != stale).collect_vec();
    nemesis.kill(&[&rivals[..], &[forgetful, knowing]].concat());
    disk::copy(&backup, &nemesis.node(forgetful).data)?;
    [forgetful, lagging].into_iter().try_for_each(|node| nemesis.system.launch(node))?;
    nemesis.sleep(1_500..3_000);
    // Answers that are slow in coming make it ask twice, and find a place taken by its own tick.
    members.iter().try_for_each(|&member| network::throttle(nemesis.node(member), 100))?;
    mend(nemesis)?;
    network::lose(nemesis.node(stale), 20)?;
    nemesis.sleep(3_000..5_000);
    members.iter().try_for_each(|&member| network::unthrottle(nemesis.node(member)))?;
    mend(nemesis)?;
    nemesis.sleep(11_000..13_000);
    Ok(())
}

pub(super) fn flap(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    for _ in 0..6 {
        network::lose(nemesis.node(node), 100)?;
        nemesis.sleep(30..400);
        network::mend(nemesis.node(node))?;
        nemesis.sleep(0..200);
    }
    Ok(())
}

/// Drops packets. TCP turns the loss into delays, which differ by connection and so reorder messages.
pub(super) fn lose_packets(nemesis: &mut Nemesis) -> Result<()> {
    let (nodes, percent) =
        if nemesis.rng.bool() { (vec![nemesis.pick(ANY_ROLE)], 30) } else { (nemesis.everyone(), 5) };
    nemesis.announce(&nodes);
    nodes.iter().try_for_each(|&node| network::lose(nemesis.node(node), percent))?;
    if nodes.len() == 1 {
        nemesis.endure()?;
    }
    nemesis.sleep(500..2_000);
    mend(nemesis)
}

/// Slow links with long queues, so that messages arrive whole but as much as a second late.
pub(super) fn congest(nemesis: &mut Nemesis) -> Result<()> {
    let (nodes, kilobits) =
        if nemesis.rng.bool() { (vec![nemesis.pick(ANY_ROLE)], 200) } else { (nemesis.everyone(), 2_000) };
    nemesis.announce(&nodes);
    nodes.iter().try_for_each(|&node| network::throttle(nemesis.node(node), kilobits))?;
    if nodes.len() == 1 {
        nemesis.endure()?;
    }
    nemesis.sleep(1_000..3_000);
    nodes.iter().try_for_each(|&node| network::unthrottle(nemesis.node(node)))
}

pub(super) fn split(nemesis: &Nemesis, side: &[usize]) -> Result<()> {
    let others = others(nemesis, side);
    deafen(nemesis, side, &others)?;
    deafen(nemesis, &others, side)
}

fn deafen(nemesis: &Nemesis, hearers: &[usize], senders: &[usize]) -> Result<()> {
    let senders = || senders.iter().map(|&sender| nemesis.node(sender));
    hearers.iter().try_for_each(|&hearer| network::deafen(nemesis.node(hearer), senders()))
}

pub(super) fn mend(nemesis: &Nemesis) -> Result<()> {
    nemesis.system.nodes.iter().try_for_each(network::mend)
}

fn others(nemesis: &Nemesis, side: &[usize]) -> Vec<usize> {
    nemesis.everyone().into_iter().filter(|node| !side.contains(node)).collect()
}
