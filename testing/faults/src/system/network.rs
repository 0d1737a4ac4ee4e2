//! Drops and delays packets, inside the namespaces of an isolated cluster and nowhere else.
//!
//! Packets are dropped where they arrive, so that a sender learns nothing but silence.

use std::process::Command;

use anyhow::{Context, Result};
use itertools::Itertools;

use super::{Node, run};

/// Has `node` hear nothing from `senders`.
pub(crate) fn deafen<'a>(node: &Node, senders: impl IntoIterator<Item = &'a Node>) -> Result<()> {
    drop_input(node, &format!("ip saddr {{ {} }}", senders.into_iter().map(|sender| &sender.address).join(", ")))
}

/// Has `node` lose that share of what it is sent, by clients too.
pub(crate) fn lose(node: &Node, percent: u8) -> Result<()> {
    drop_input(node, &format!("iifname != lo numgen random mod 101 <= {percent}"))
}

/// Has `node` hear nothing on the connections that it makes, whose ports the kernel picks above those of any listener.
pub(crate) fn drop_replies(node: &Node) -> Result<()> {
    drop_input(node, "iifname != lo tcp dport >= 32768")
}

pub(crate) fn mend(node: &Node) -> Result<()> {
    run(inside(node, "nft")?.arg("add table inet faults; delete table inet faults"))
}

/// Has `node` send no more than that in a second, and queue a second's worth.
pub(crate) fn throttle(node: &Node, kilobits: u32) -> Result<()> {
    let limits = ["tbf", "rate", &format!("{kilobits}kbit"), "burst", "16k", "latency", "1s"];
    run(inside(node, "tc")?.args(["qdisc", "add", "dev", &link(node)?, "root"]).args(limits))
}

pub(crate) fn unthrottle(node: &Node) -> Result<()> {
    run(inside(node, "tc")?.args(["qdisc", "delete", "dev", &link(node)?, "root"]))
}

fn link(node: &Node) -> Result<String> {
    let listing = inside(node, "ip")?.args(["-oneline", "address", "show", "to", &node.address]).output()?;
    let name = str::from_utf8(&listing.stdout)?.split_whitespace().nth(1);
    Ok(name.context("no link has the node's address")?.to_owned())
}

fn drop_input(node: &Node, condition: &str) -> Result<()> {
    run(inside(node, "nft")?.arg(format!(
        "add table inet faults; add chain inet faults input {{ type filter hook input priority 0; }}; \
         add rule inet faults input {condition} drop"
    )))
}

fn inside(node: &Node, program: &str) -> Result<Command> {
    let mut command = Command::new("ip");
    command.args(["netns", "exec", node.netns.as_ref().context("the node has no namespace")?, program]);
    Ok(command)
}
