//! Watches the cluster from one gateway: keeps an hour's history, measures latencies, and finds out which nodes the
//! clients are waiting for.
//!
//! Invariant: nothing here asks the log, so it all goes on working during an outage.

mod history;
mod latencies;
mod waits;

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use deltaflow_log::Position;
use deltaflow_model::{CommitTime, NodeLiveness, NodeUsage};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::history::RecentHistory;
pub(crate) use self::history::{HISTORY_STEP, HistoryPoint};
pub(crate) use self::latencies::Latencies;
use crate::operations::wall_clock_ms;
use crate::{Gateway, NodeProbe};

/// How often freshness is measured. It is the most that the engine aims to be late by, and no multiple of the tick, so
/// that the samples do not all fall at the same point between two ticks.
const SAMPLE_EVERY: Duration = Duration::from_millis(237);
/// Answers that are older than this are late, and clients count as waiting.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// The least pause between two rounds of probes, for each node. It keeps a large cluster from being probed constantly.
const PROBE_PAUSE_PER_NODE: Duration = Duration::from_millis(50);

/// What a gateway has lately observed of its cluster.
#[derive(Default)]
pub(crate) struct ClusterMonitor {
    pub latencies: Latencies,
    history: Mutex<RecentHistory>,
    delays: Mutex<AnswerDelays>,
    /// The usage that each node reported when it last answered, which may show why it no longer does.
    last_usages: Mutex<HashMap<String, NodeUsage>>,
    /// The nodes that clients are waiting for, in words, or `None` if answers are on time.
    awaited: Mutex<Option<String>>,
    /// Since when a view has had no answer here for want of a replica.
    unanswered_since: Mutex<Option<Instant>>,
    /// Signalled while answers are late, so that the nodes are probed at once.
    is_late: Notify,
}

/// The two parts of the age of the oldest answer.
#[derive(Clone, Copy, Default)]
pub(crate) struct AnswerDelays {
    /// How long ago this gateway last saw the log advance.
    pub log_silence: Duration,
    /// The most that a running view trails the log.
    pub view_lag: Duration,
}

impl ClusterMonitor {
    pub(crate) fn history(&self) -> Vec<HistoryPoint> {
        self.history.lock().points()
    }

    /// The usage in `probe`, or else the last that its node has reported.
    pub(crate) fn last_usage(&self, probe: &NodeProbe) -> Option<NodeUsage> {
        let mut last_usages = self.last_usages.lock();
        if let Some(&usage) = probe.usage() {
            last_usages.insert(probe.name.clone(), usage);
        }
        last_usages.get(&probe.name).copied()
    }

    pub(crate) fn delays(&self) -> AnswerDelays {
        *self.delays.lock()
    }
}

impl Gateway {
    /// Samples freshness and probes the nodes, until the future is dropped.
    pub(crate) async fn keep_monitoring(&self) {
        tokio::join!(self.keep_sampling(), self.keep_probing());
    }

    /// The most that a running view trails the log at `position`. A view that no replica serves to this gateway is behind
    /// by at least as long as that has been so. One that is only backfilling does not count.
    pub(crate) fn slowest_view_lag(&self, Position { time, catalog, .. }: &Position) -> Duration {
        let running = catalog.materialized_views().filter(|view| catalog.suspension(view.id).is_none());
        let feeds = Vec::from_iter(running.map(|view| self.replicas.view_if_heard(view.id)));
        let is_ready = self.replicas.is_ready();
        let is_unanswered =
            feeds.iter().any(|feed| feed.as_ref().is_none_or(|it| it.complete().is_none() && !is_ready));
        let mut since = self.monitor.unanswered_since.lock();
        *since = is_unanswered.then(|| since.unwrap_or_else(Instant::now));
        let slowest = feeds.iter().flatten().filter_map(|feed| feed.complete()).min();
        let lag = slowest.map_or(Duration::ZERO, |complete| time.since(complete));
        lag.max(since.map_or(Duration::ZERO, |since| since.elapsed()))
    }

    async fn keep_sampling(&self) {
        let monitor = &self.monitor;
        let mut last_tick = CommitTime::default();
        let mut ticked_at = Instant::now();
        let mut counted_rows = 0;
        loop {
            sleep(SAMPLE_EVERY).await;
            let latest = self.writer.latest();
            if latest.time != last_tick {
                last_tick = latest.time;
                ticked_at = Instant::now();
            }
            let delays = AnswerDelays { log_silence: ticked_at.elapsed(), view_lag: self.slowest_view_lag(&latest) };
            *monitor.delays.lock() = delays;
            let age = delays.log_silence + delays.view_lag;
            monitor.latencies.freshness.observe(age.as_secs_f64());
            let rows = self.counters.rows.accepted.load(Relaxed);
            monitor.history.lock().note_sample(wall_clock_ms(), age, rows - counted_rows);
            counted_rows = rows;
            if age > LATE_AFTER || !self.replicas.is_ready() {
                monitor.is_late.notify_one();
            }
        }
    }

    async fn keep_probing(&self) {
        loop {
            let probes = self.neighbours.probe_nodes().await;
            let running = probes.iter().filter(|probe| !matches!(probe.liveness, NodeLiveness::Down));
            let usages = running.filter_map(|probe| self.monitor.last_usage(probe));
            let resident_bytes = usages.map(|usage| usage.process.resident_bytes).sum();
            self.monitor.history.lock().note_memory(resident_bytes);
            let awaited = self.find_awaited(&probes).await;
            let pause = if awaited.is_some() { Duration::ZERO } else { HISTORY_STEP };
            *self.monitor.awaited.lock() = awaited;
            sleep(LATE_AFTER.max(PROBE_PAUSE_PER_NODE * probes.len() as u32)).await;
            tokio::time::timeout(pause, self.monitor.is_late.notified()).await.ok();
        }
    }
}
