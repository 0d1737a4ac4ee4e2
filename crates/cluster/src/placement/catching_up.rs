//! Follows a new replica from its start until it has caught up, says in the log where the time goes, and gives the
//! [`ShortcutPolicy`] its readings.

use std::time::Duration;

use deltaflow_log::Writer;
use deltaflow_model::CommitTime;
use tokio::time::{Instant, sleep};

use super::WorkerNode;
use super::shortcut::{ReplayReading, ShortcutPolicy, StartCost, longest_warm_up};
use crate::replica::STATS_EVERY;
use crate::stats::CAUGHT_UP_WITHIN;

/// A replay has begun to move once it has covered this much of the log. Its first ticks may have no rows.
const FIRST_STRETCH: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(5);

/// Resolves, with the time of another replica's checkpoint, once this replica had better start again from that.
///
/// The replica is about to open the checkpoint of the time `from`, if it has one, and `fetching` that took this long.
pub(super) async fn until_shortcut(
    node: &WorkerNode,
    writer: &Writer,
    policy: &mut ShortcutPolicy,
    from: Option<CommitTime>,
    fetching: Duration,
) -> CommitTime {
    let opening = match from {
        Some(from) => until_open(node, from).await,
        None => Duration::ZERO,
    };
    let cost = StartCost { fetching, opening };
    policy.note_start(cost);
    tokio::select! {
        time = review(node, policy) => time,
        never = async { log_replay(node, writer, cost).await; std::future::pending().await } => never,
    }
}

/// Waits until the replica has loaded the checkpoint of the time `from`, and has moved on from there or should have.
/// Returns how long that took.
async fn until_open(node: &WorkerNode, from: CommitTime) -> Duration {
    let began = Instant::now();
    let slowest_time = || node.health.lock().slowest_time;
    node.health.lock().is_opening = true;
    while slowest_time().is_none() {
        sleep(STATS_EVERY / 10).await;
    }
    let loading = began.elapsed();
    let deadline = Instant::now() + longest_warm_up(state_bytes(node).await);
    while slowest_time() < Some(from.saturating_add(FIRST_STRETCH)) && Instant::now() < deadline {
        sleep(STATS_EVERY / 10).await;
    }
    node.health.lock().is_opening = false;
    let opening = began.elapsed();
    tracing::info!("opened the checkpoint in {opening:.1?}, of which loading and planning took {loading:.1?}");
    opening
}

async fn review(node: &WorkerNode, policy: &mut ShortcutPolicy) -> CommitTime {
    let mut last_reached = None;
    loop {
        sleep(STATS_EVERY).await;
        let Some(reached) = node.health.lock().slowest_time else { continue };
        let advanced = reached.since(last_reached.replace(reached).unwrap_or(reached));
        let Some(other) = node.health.lock().other_checkpoint else { continue };
        let gap = other.time.since(reached);
        let state_bytes = if gap.is_zero() { 0 } else { state_bytes(node).await };
        if policy.review(STATS_EVERY, ReplayReading { advanced, gap, state_bytes, can_serve: other.can_serve }) {
            tracing::info!(
                state_bytes,
                "the other replica's checkpoint is {gap:.1?} ahead, and the replay is too slow"
            );
            return other.time;
        }
    }
}

/// Logs how the replay gains on the log, until it has caught up.
async fn log_replay(node: &WorkerNode, writer: &Writer, StartCost { fetching, opening }: StartCost) {
    let began = Instant::now();
    let mut logged: Option<(Instant, Duration)> = None;
    loop {
        let reading = {
            let health = node.health.lock();
            health.slowest_time.zip(health.lag)
        };
        if let Some((reached, most_views)) = reading {
            let behind = writer.latest().time.since(reached);
            if behind < CAUGHT_UP_WITHIN {
                let replaying = began.elapsed();
                return tracing::info!(
                    "caught up with the log: fetching took {fetching:.1?}, opening {opening:.1?} and replaying {replaying:.1?}"
                );
            }
            let (at, behind_then) = *logged.get_or_insert((Instant::now(), behind));
            // A view may lag for hours, so the lines grow rarer.
            if at.elapsed() >= LOG_EVERY.max(began.elapsed() / 20) {
                let gain = (behind_then.as_secs_f64() - behind.as_secs_f64()) / at.elapsed().as_secs_f64();
                tracing::info!(
                    "replaying the log: the slowest view is {behind:.1?} behind and gains {gain:.2} s a second, \
                     and most views are {most_views:.1?} behind"
                );
                logged = Some((Instant::now(), behind));
            }
        }
        sleep(STATS_EVERY / 4).await;
    }
}

/// The size of this process's state. Its operators may not count what they have yet to read, and a replica that has
/// started from the tables may have saved nothing yet.
async fn state_bytes(node: &WorkerNode) -> u64 {
    let on_disk: u64 = node.host.on_disk(|host| host.folder.data_file_bytes().values().sum()).await;
    let health = node.health.lock();
    let nodes = health.workers.iter().flat_map(|worker| &worker.nodes);
    on_disk.max(nodes.map(|node| (node.bytes + node.spilled_bytes) as u64).sum())
}
