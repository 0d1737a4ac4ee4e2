//! Loads the history that precedes the live stream, as fast as the engine takes it.
//!
//! The history is loaded oldest first, in rounds that all lanes share. A steady history expires while it is loaded, so
//! the rounds go on until it has caught up with the clock. The engine then holds one retention of scans, however long
//! that took.

use std::time::Duration;

use anyhow::Result;
use deltaflow_client::ApiClient;

use super::lanes::LeadingLane;
use super::options::TrafficOptions;
use super::share::{self, RunStep};
use super::watcher::Watcher;
use crate::check::AppliedBatch;
use crate::clock::now_ms;
use crate::figures::grouped;

/// The most scans that each lane loads in one round. Manifests run a round ahead of scans, and lanes wait for each
/// other after each half of a round, for about a second. A lane loads some 600,000 scans a second, so those waits are a
/// twentieth of the round.
const ROUND_SCANS_PER_LANE: u64 = 25_000_000;
/// The least time that a round covers while the history follows the clock.
const SHORTEST_ROUND_MS: u64 = 1000;
/// A steady history has caught up once it ends this close to the clock, which is about what the shortest round takes.
const CAUGHT_UP_MS: u64 = 3000;
/// A row that would arrive this close to its expiry is not worth sending. It also keeps clear of the five seconds in
/// which the engine may refuse some rows of a batch as too late.
const EXPIRING_MS: u64 = 10_000;
const REPORT_EVERY_MS: u64 = 10_000;

/// The history that has been loaded.
pub(super) struct LoadedHistory {
    pub ledger: Vec<AppliedBatch>,
    /// The length of the traffic that it contains.
    pub length_ms: u64,
}

struct HistoryLoader<'a, 'b> {
    client: &'a ApiClient,
    load: &'a TrafficOptions,
    leader: &'a mut LeadingLane<'b>,
    /// The time at which the history's traffic begins.
    start_ms: u64,
    loaded: LoadedHistory,
    rows: u64,
    began_ms: u64,
    reported_ms: u64,
}

/// Loads the history, and returns it with a subscriber to all views that has caught up.
pub(super) async fn load(
    client: &ApiClient,
    load: &TrafficOptions,
    leader: &mut LeadingLane<'_>,
) -> Result<(LoadedHistory, Watcher)> {
    let began_ms = now_ms();
    let end_ms = load.start_at.filter(|_| load.steady).map_or(began_ms, |seconds| began_ms.max(seconds * 1000));
    let start_ms = end_ms - load.history_ms();
    let loaded = LoadedHistory { ledger: Vec::new(), length_ms: 0 };
    let mut loader = HistoryLoader { client, load, leader, start_ms, loaded, rows: 0, began_ms, reported_ms: began_ms };
    loader.load_until(load.history_ms()).await?;
    loader.catch_up_with_clock().await?;

    // A subscription begins with the content of all views, during which a steady history falls behind again.
    let mut watcher = Watcher::start(client.clone(), load.traffic().schema.view_names());
    watcher.catch_up().await?;
    loader.catch_up_with_clock().await?;
    watcher.catch_up().await?;
    loader.report();
    if load.steady && loader.behind_ms() > 2 * CAUGHT_UP_MS {
        eprintln!("the history ends {} s ago, so that much less of it is held", loader.behind_ms() / 1000);
    }
    Ok((loader.loaded, watcher))
}

impl HistoryLoader<'_, '_> {
    /// Extends a steady history until it has caught up with the clock, or has stopped gaining on it.
    async fn catch_up_with_clock(&mut self) -> Result<()> {
        let mut last_behind_ms = u64::MAX;
        while self.load.steady && (CAUGHT_UP_MS..last_behind_ms).contains(&self.behind_ms()) {
            last_behind_ms = self.behind_ms();
            self.load_until(self.loaded.length_ms + last_behind_ms).await?;
        }
        Ok(())
    }

    /// Runs at least one round, and then more until `length_ms` of traffic has been loaded.
    async fn load_until(&mut self, length_ms: u64) -> Result<()> {
        loop {
            // No row is sent before it is due, so a load that is ahead of `--start-at` follows the clock.
            let from_ms = self.loaded.length_ms;
            let due_ms = self.start_ms + length_ms.min(from_ms + SHORTEST_ROUND_MS);
            tokio::time::sleep(Duration::from_millis(due_ms.saturating_sub(now_ms()))).await;
            let round_scans = ROUND_SCANS_PER_LANE * self.load.lane.count;
            let round_ms = (round_scans * 1000 / self.load.rate).min(self.behind_ms());
            let to_ms = length_ms.min(from_ms + round_ms);

            let start_ms = self.start_ms;
            let is_first = self.loaded.ledger.is_empty();
            self.run(RunStep::LoadBookings { start_ms, ms: from_ms..to_ms, is_first }).await?;
            let ms = self.oldest_worth_loading_ms().clamp(from_ms, to_ms)..to_ms;
            self.run(RunStep::LoadScans { start_ms, ms, is_first }).await?;
            self.loaded.length_ms = to_ms;
            if to_ms == length_ms {
                return Ok(());
            }
            if now_ms() >= self.reported_ms + REPORT_EVERY_MS {
                self.report();
            }
        }
    }

    async fn run(&mut self, step: RunStep) -> Result<()> {
        self.leader.announce(&step).await?;
        let mut share = share::perform(self.client, self.load, &step, &|_| ()).await?;
        self.leader.collect(&mut share).await?;
        self.rows += share.sent.iter().map(|sent| sent.applied.receipt.accepted).sum::<u64>();
        self.loaded.ledger.extend(share.sent.into_iter().map(|sent| sent.applied));
        Ok(())
    }

    /// Returns how far into the history the scans would be refused as too late, or would expire at once.
    fn oldest_worth_loading_ms(&self) -> u64 {
        let lateness_ms = u64::from(self.load.traffic().schema.lateness_s) * 1000;
        (now_ms() + EXPIRING_MS.min(lateness_ms / 10)).saturating_sub(self.start_ms + lateness_ms)
    }

    /// Returns how long ago the loaded history ends.
    fn behind_ms(&self) -> u64 {
        now_ms().saturating_sub(self.start_ms + self.loaded.length_ms)
    }

    fn report(&mut self) {
        self.reported_ms = now_ms();
        let took_ms = self.reported_ms.saturating_sub(self.began_ms).max(1);
        eprintln!(
            "loaded {} rows in {} ms ({} a second), up to {} s ago",
            grouped(self.rows),
            grouped(took_ms),
            grouped(self.rows * 1000 / took_ms),
            grouped(self.behind_ms() / 1000),
        );
    }
}
