//! What an operator does to a cluster that is serving.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{Nemesis, OUR_ROLES};
use crate::record::{Promise, Violation};
use crate::system::{Layout, disk};
use crate::{TIMEOUT, stalled, wait_until};

/// What a node says when it is refused for its configuration.
const REFUSAL: &str = "the configuration differs from the cluster's";

pub(super) fn restart_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&nemesis.everyone());
    see_through(nemesis, "restart", &[])
}

/// Widens the replicas, and narrows them again. Half the time everything is killed midway, and the operator tries again.
pub(super) fn resize(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&nemesis.workers());
    let usual = nemesis.system.shape.layout();
    let processes_per_replica = usual.processes_per_replica + 1;
    let wider = Layout { processes_per_replica, workers: 2 * usual.shards * processes_per_replica, ..usual };
    for layout in [wider, usual] {
        let size = nemesis.system.size_arguments(layout);
        if nemesis.rng.bool() {
            let limit = Duration::from_millis(nemesis.rng.u64(500..5_000));
            nemesis.system.operate("resize", &size, limit)?;
            nemesis.note("everything is killed".into());
            nemesis.kill(&nemesis.everyone());
            nemesis.recover()?;
        }
        see_through(nemesis, "resize", &size)?;
        nemesis.endure()?;
    }
    Ok(())
}

/// Restarts one node, or every worker, with a configuration file that differs from the others'. Each must exit with the
/// reason. Then the cluster's own file is edited in the same way, and `cluster restart` must refuse to stop anything.
pub(super) fn misconfigure(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = if nemesis.rng.u8(..3) == 0 { nemesis.workers() } else { vec![nemesis.pick(OUR_ROLES)] };
    nemesis.announce(&nodes);
    let right = fs::read_to_string(nemesis.system.configuration_file())?;
    let wrong = edit_configuration(nemesis, &right);
    ensure!(wrong != right, "the suite cannot edit this configuration:\n{right}");
    let wrong_file = nemesis.system.scratch("wrong.toml");
    fs::write(&wrong_file, &wrong)?;

    for &node in &nodes {
        nemesis.kill(&[node]);
        if nemesis.rng.bool() {
            nemesis.note(format!("the disk of {} is emptied too", nemesis.node(node).name));
            disk::empty(&nemesis.node(node).data)?;
        }
        let earlier_refusals = nemesis.node(node).mentions(REFUSAL);
        let mut process = nemesis.system.run_node(node, &wrong_file, &[])?;
        let has_exited = wait_until(TIMEOUT, || process.ending().is_some());
        let victim = nemesis.node(node);
        let what = format!("{} was not refused for its configuration: {}", victim.name, victim.last_words());
        ensure!(
            has_exited && victim.mentions(REFUSAL) > earlier_refusals,
            Violation { promise: Promise::Progress, what }
        );
    }
    if nodes.len() == 1 {
        nemesis.endure()?;
    }
    nemesis.recover()?;

    let process_ids = |nemesis: &Nemesis| Vec::from_iter(nemesis.system.nodes.iter().map(|node| node.pid));
    let before = process_ids(nemesis);
    fs::write(nemesis.system.configuration_file(), &wrong)?;
    let status = nemesis.system.operate("restart", &[], TIMEOUT);
    fs::write(nemesis.system.configuration_file(), &right)?;
    let is_refused = status?.is_some_and(|status| !status.success()) && process_ids(nemesis) == before;
    let what = "`cluster restart` did not refuse an edited configuration; see launcher.log".to_owned();
    ensure!(is_refused, Violation { promise: Promise::Progress, what });
    Ok(())
}

/// The text of a configuration file, with one more shard, root shard or store.
fn edit_configuration(nemesis: &mut Nemesis, text: &str) -> String {
    let Layout { shards, root_shards, .. } = nemesis.system.shape.layout();
    let (old, new) = match nemesis.rng.u8(..3) {
        0 if root_shards + 1 < shards => {
            (format!("root-shards = {root_shards}"), format!("root-shards = {}", root_shards + 1))
        }
        1 if nemesis.system.bucket.is_none() => ("]\nsequencers".into(), "\"127.0.0.9:9000\"]\nsequencers".into()),
        _ => (format!("shards = {shards}"), format!("shards = {}", shards + 1)),
    };
    nemesis.note(format!("the file has {new:?} in place of {old:?}"));
    text.replace(&old, &new)
}

pub(super) fn see_through(nemesis: &mut Nemesis, verb: &str, arguments: &[String]) -> Result<()> {
    let status = nemesis.system.operate(verb, arguments, TIMEOUT)?;
    let status = status.ok_or_else(|| stalled(&format!("`cluster {verb}` to return")))?;
    let what = format!("`cluster {verb}` failed; see launcher.log");
    ensure!(status.success(), Violation { promise: Promise::Progress, what });
    Ok(())
}
