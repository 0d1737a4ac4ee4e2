//! Follows a new replica from its start until it has caught up, says in the log where the time goes, and gives the
//! [`ShortcutPolicy`] its readings.

use std::time::Duration;

use deltaflow_log::Writer;
use deltaflow_model::CommitTime;
use tokio::time::{Instant, sleep};

use super::WorkerNode;
use super::shortcut::{ReplayReading, ReplayStanding, ShortcutPolicy, StartCost, longest_warm_up};
use crate::replica::STATS_EVERY;
use crate::stats::{CAUGHT_UP_WITHIN, ReachedTimes};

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
        time = review(node, writer, policy) => time,
        never = async { log_replay(node, writer, cost).await; std::future::pending().await } => never,
    }
}

/// Waits until the replica has loaded the checkpoint of the time `from`, and most views have moved on or should have.
/// Returns how long that took.
async fn until_open(node: &WorkerNode, from: CommitTime) -> Duration {
    let began = Instant::now();
    let reached = || node.health.lock().reached.map(|reached| reached.most_views);
    node.health.lock().is_opening = true;
    while reached().is_none() {
        sleep(STATS_EVERY / 10).await;
    }
    let loading = began.elapsed();
    let deadline = Instant::now() + longest_warm_up(state_bytes(node).await);
    while reached() < Some(from.saturating_add(FIRST_STRETCH)) && Instant::now() < deadline {
        sleep(STATS_EVERY / 10).await;
    }
    node.health.lock().is_opening = false;
    let opening = began.elapsed();
    tracing::info!("opened the checkpoint in {opening:.1?}, of which loading and planning took {loading:.1?}");
    opening
}

async fn review(node: &WorkerNode, writer: &Writer, policy: &mut ShortcutPolicy) -> CommitTime {
    let mut last_reached = None;
    loop {
        sleep(STATS_EVERY).await;
        let Some(reached) = node.health.lock().reached else { continue };
        let before = last_reached.replace(reached).unwrap_or(reached);
        let Some(other) = node.health.lock().other_checkpoint else { continue };
        let standing =
            |now: CommitTime, before| ReplayStanding { advanced: now.since(before), gap: other.time.since(now) };
        let are_most_behind = writer.latest().time.since(reached.most_views) >= CAUGHT_UP_WITHIN;
        let most_views = are_most_behind.then(|| standing(reached.most_views, before.most_views));
        let slowest_view = standing(reached.slowest_view, before.slowest_view);
        let gap = slowest_view.gap;
        let state_bytes = if gap.is_zero() { 0 } else { state_bytes(node).await };
        let reading = ReplayReading { most_views, slowest_view, state_bytes, can_serve: other.can_serve };
        if policy.review(STATS_EVERY, reading) {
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
    let mut logged: Option<(Instant, [Duration; 2])> = None;
    loop {
        let reached = node.health.lock().reached;
        if let Some(ReachedTimes { most_views, slowest_view }) = reached {
            let lags = [most_views, slowest_view].map(|time| writer.latest().time.since(time));
            if lags[1] < CAUGHT_UP_WITHIN {
                let [fetching, opening, replaying] = [fetching, opening, began.elapsed()].map(|it| it.as_secs_f64());
                return tracing::info!(
                    "caught up with the log: fetching took {fetching:.1}s, opening {opening:.1}s and replaying {replaying:.1}s"
                );
            }
            let (at, lags_then) = *logged.get_or_insert((Instant::now(), lags));
            // A view may lag for hours, so the lines grow rarer.
            if at.elapsed() >= LOG_EVERY.max(began.elapsed() / 20) {
                let [most, slowest] = [0, 1].map(|which| {
                    let gain =
                        (lags_then[which].as_secs_f64() - lags[which].as_secs_f64()) / at.elapsed().as_secs_f64();
                    format!("{:.1?} behind, gaining {gain:.2} s a second", lags[which])
                });
                tracing::info!("replaying the log: most views are {most}, and the slowest is {slowest}");
                logged = Some((Instant::now(), lags));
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
