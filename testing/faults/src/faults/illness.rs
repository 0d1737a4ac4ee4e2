//! Faults that leave one node alive but of no use, while other workers must start again and a `PURGE` runs.
//!
//! A dead node would hold up neither, so the ill one may not. It stays ill until the views have answered after each.

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde_json::json;

use super::clients::execute;
use super::degraded::get;
use super::disks::allowing_exit;
use super::{ANY_ROLE, Nemesis};
use crate::record::{Promise, Violation, clock};
use crate::system::network;

pub(super) fn hang(nemesis: &mut Nemesis) -> Result<()> {
    let node = patient(nemesis)?;
    nemesis.system.drives[node].clone().while_frozen(|| start_replicas(nemesis, node))
}

pub(super) fn fill(nemesis: &mut Nemesis) -> Result<()> {
    let node = patient(nemesis)?;
    nemesis.excuse(&[node]);
    allowing_exit(nemesis, node, |nemesis| {
        nemesis.system.drives[node].fill()?;
        start_replicas(nemesis, node)?;
        nemesis.system.drives[node].make_room()
    })
}

/// Cuts a node off from the nodes of one role, or lets it be called while its own calls go unanswered.
pub(super) fn cut_partly(nemesis: &mut Nemesis) -> Result<()> {
    let node = patient(nemesis)?;
    match ["store", "sequencer", "worker", "gateway"].get(nemesis.rng.usize(..5)) {
        Some(role) => {
            nemesis.note(format!("it hears no {role}"));
            let senders = nemesis.system.with_role(role).into_iter().filter(|&sender| sender != node).collect_vec();
            network::deafen(nemesis.node(node), senders.iter().map(|&sender| nemesis.node(sender)))?;
        }
        None => {
            nemesis.note("it can be called, but cannot call".into());
            network::drop_replies(nemesis.node(node))?;
        }
    }
    start_replicas(nemesis, node)?;
    network::mend(nemesis.node(node))
}

/// Picks a spare, a worker of a replica, or a node of any role, each a third of the time.
fn patient(nemesis: &mut Nemesis) -> Result<usize> {
    let metrics = get(nemesis, "/metrics")?;
    let busy = metrics.body.as_str().unwrap_or_default().lines().filter(|line| line.contains("busy_seconds_total{"));
    let is_at_work =
        |&worker: &usize| busy.clone().any(|line| line.contains(&format!("node=\"{}\"", nemesis.node(worker).name)));
    let (at_work, spares): (Vec<usize>, Vec<usize>) = nemesis.workers().into_iter().partition(is_at_work);
    let (kind, candidates) =
        [("a spare", spares), ("a worker", at_work), ("", Vec::new())][nemesis.rng.usize(..3)].clone();
    let node = nemesis.rng.choice(candidates).inspect(|_| nemesis.note(format!("the next fault strikes {kind}")));
    let node = node.unwrap_or_else(|| nemesis.pick(ANY_ROLE));
    nemesis.announce(&[node]);
    Ok(node)
}

/// Has replicas start from their checkpoints and, for a purge, from the log's tables, in either order.
fn start_replicas(nemesis: &mut Nemesis, ill: usize) -> Result<()> {
    // A short illness has not been noticed yet, and a long one has.
    nemesis.sleep(0..6_000);
    if nemesis.rng.bool() {
        restart_workers(nemesis, ill)?;
        purge(nemesis)
    } else {
        purge(nemesis)?;
        restart_workers(nemesis, ill)
    }
}

/// Restarts all the healthy workers, so that no replica without the ill node carries on.
fn restart_workers(nemesis: &mut Nemesis, ill: usize) -> Result<()> {
    let healthy = nemesis.workers().into_iter().filter(|&worker| worker != ill).collect_vec();
    nemesis.note("the other workers are restarted".into());
    nemesis.kill(&healthy);
    healthy.iter().try_for_each(|&worker| nemesis.system.launch(worker))?;
    healthy.iter().for_each(|worker| _ = nemesis.may_be_dead.remove(worker));
    Ok(nemesis.load.await_progress(&format!("after a restart of the workers during {}", nemesis.kind))?)
}

/// Purges a table of its own, in each way. The last has every view computed again.
fn purge(nemesis: &mut Nemesis) -> Result<()> {
    let view = format!("purged_{}", clock());
    let script = format!(
        "CREATE TABLE IF NOT EXISTS {view}_of (n int PRIMARY KEY);
         CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS SELECT n FROM {view}_of"
    );
    execute(nemesis, &script)?;
    execute(nemesis, &format!("INSERT INTO {view}_of VALUES (1), (2), (3), (4)"))?;
    nemesis.note(format!("{view}_of is purged"));
    execute(nemesis, &format!("PURGE FROM {view}_of WHERE n = 3"))?;
    execute(nemesis, &format!("PURGE IN PLACE FROM {view}_of WHERE n = 4"))?;
    check_purged(nemesis, &view, &json!([[1], [2]]))?;
    execute(nemesis, &format!("PURGE REBUILD FROM {view}_of WHERE n = 1"))?;
    check_purged(nemesis, &view, &json!([[2]]))?;
    nemesis.load.await_progress(&format!("after a purge during {}", nemesis.kind))?;
    execute(nemesis, &format!("DROP TABLE IF EXISTS {view}_of CASCADE")).map(drop)
}

fn check_purged(nemesis: &mut Nemesis, view: &str, rows: &serde_json::Value) -> Result<()> {
    let answer = get(nemesis, &format!("/v1/views/{view}"))?;
    let what = format!("a view of a purged table answered {:.300}", answer.body.to_string());
    ensure!(answer.status == Some(200), Violation { promise: Promise::Progress, what });
    ensure!(answer.body["rows"] == *rows, Violation { promise: Promise::RightAnswer, what });
    Ok(())
}
