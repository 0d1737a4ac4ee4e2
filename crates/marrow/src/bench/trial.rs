//! One run of the benchmark: set up, send, wait for the last stamp, check.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use deltaflow_client::ApiClient;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::disk::DiskUsage;
use super::engine::BenchEngine;
use super::lanes;
use super::options::{EngineOptions, TrafficOptions};
use super::report::{TrialRecord, TrialReport};
use super::share::{self, ProcessShare};
use super::usage::UsageMeter;
use super::watcher::Watcher;
use crate::check;
use crate::clock::{now_ms, sleep_until};
use crate::figures::{Delays, grouped};
use crate::sender::{self, LOADING, SentBatch};

pub(super) const LONG_GRACE: Duration = Duration::from_secs(120);
/// The delay before the stream begins, in which the first batches are generated.
const HEAD_START_MS: u64 = 300;
/// The delay before the stream begins when other lanes must start and set up their producers.
const LANES_HEAD_START_S: u64 = 3;

/// Runs one trial. Returns `None` if the engine is still behind at `grace` after the last row was due.
pub(super) async fn run(load: &TrafficOptions, target: &EngineOptions, grace: Duration) -> Result<Option<TrialReport>> {
    if !target.http.is_empty() {
        let client = ApiClient::trusting(target.http.clone(), target.token.clone(), target.authority.as_deref())?;
        let record = Trial { client, load, grace, kill_after_s: None, kill: Notify::new() }.drive().await?;
        return Ok(record.map(|record| TrialReport::new(load, record, None, None)));
    }

    let (mut engine, client) = BenchEngine::start(target).await?;
    let trial = Trial { client, load, grace, kill_after_s: target.kill_after, kill: Notify::new() };
    let mut meter = UsageMeter::new()?;
    let record = tokio::select! {
        record = trial.drive() => record?,
        Err(failure) = engine.supervise(&mut meter, &trial.kill) => return Err(failure),
    };
    Ok(record.map(|record| {
        let usage = meter.usage(&record.measured_ms);
        TrialReport::new(load, record, usage, Some(DiskUsage::measure(&engine.folder())))
    }))
}

struct Trial<'a> {
    client: ApiClient,
    load: &'a TrafficOptions,
    grace: Duration,
    kill_after_s: Option<u64>,
    /// Tells the engine's supervisor to kill the engine now.
    kill: Notify,
}

impl Trial<'_> {
    async fn drive(&self) -> Result<Option<TrialRecord>> {
        let load = self.load;
        let traffic = self.load.traffic();
        let loaded = self.set_up().await?;
        let mut watcher = Watcher::start(self.client.clone());
        watcher.catch_up().await?;

        let start_at = load.start_at.or((load.processes > 1).then(|| now_ms() / 1000 + LANES_HEAD_START_S));
        let begin_ms = start_at.map_or(now_ms() + HEAD_START_MS, |seconds| seconds * 1000);
        // A history that lasts until --start-at can't have been loaded before then.
        let begin_ms = if load.steady { now_ms() + HEAD_START_MS } else { begin_ms };
        ensure!(begin_ms > now_ms(), "setting up took until after --start-at: choose a later time");
        let measured_ms = load.measured_ms(begin_ms);
        eprintln!("sending {} scans a second for {} + {} s", grouped(load.rate), load.warmup, load.seconds);

        let limit = Duration::from_millis(measured_ms.end.saturating_sub(now_ms())) + self.grace;
        let Ok(outcome) = timeout(limit, self.measure(begin_ms, &measured_ms, &mut watcher)).await else {
            return Ok(None);
        };
        let (ProcessShare { streamed, watched }, killed_at_ms) = outcome?;
        let (sightings, sums) = watcher.finish().await?;

        eprintln!("checking the answers");
        let ledger = loaded.iter().chain(&streamed).map(|sent| sent.applied.clone()).collect();
        let mut answers = check::judge(&self.client, traffic, ledger, sums, load.late_views).await?;
        answers.wrong.extend(watched.wrong);
        Ok(Some(TrialRecord {
            measured_ms,
            streamed,
            sightings,
            dashboards: Delays::of(watched.ages_ms),
            killed_at_ms,
            answers,
        }))
    }

    async fn set_up(&self) -> Result<Vec<SentBatch>> {
        let traffic = self.load.traffic();
        let history_ms = self.load.history_ms();
        let began_ms = now_ms();
        self.client.sql(&traffic.schema.sql()).await?;
        lanes::prepare(&self.client, self.load.lane).await?;
        let created_ms = now_ms();
        eprintln!("created {} views in {} ms", traffic.schema.views, created_ms.saturating_sub(began_ms));

        let end_ms = self.load.start_at.filter(|_| self.load.steady).map_or(created_ms, |seconds| seconds * 1000);
        let start_ms = end_ms - history_ms;
        let mut ledger = Vec::new();
        let dispatches = traffic.opening(start_ms).chain(traffic.history(start_ms, history_ms));
        sender::send(sender::pool(&self.client, LOADING), traffic, dispatches, |sent| ledger.push(sent)).await?;
        let rows = ledger.iter().map(|sent| sent.applied.receipt.accepted).sum();
        eprintln!("loaded {} rows in {} ms", grouped(rows), grouped(now_ms().saturating_sub(created_ms)));
        Ok(ledger)
    }

    /// Returns once the watcher has seen every lane's last stamp complete.
    async fn measure(
        &self,
        begin_ms: u64,
        measured_ms: &Range<u64>,
        watcher: &mut Watcher,
    ) -> Result<(ProcessShare, Option<u64>)> {
        let streaming = share::perform(&self.client, self.load, begin_ms);
        let others = lanes::run_others(&self.client, self.load, begin_ms);
        let everything =
            async { tokio::try_join!(streaming, others, self.ask_late(measured_ms), self.strike(measured_ms)) };
        let (mut share, (), late_views_at, killed_at_ms) = tokio::select! {
            outcome = everything => outcome?,
            Err(failure) = watcher.reach(u64::MAX) => return Err(failure),
        };
        lanes::collect(&self.client, self.load.lane, &mut share).await?;
        let stamps = share.streamed.iter().map(|sent| sent.applied.receipt.stamp);
        watcher.reach(stamps.chain(late_views_at).max().unwrap_or(0)).await?;
        Ok((share, killed_at_ms))
    }

    /// Creates the late views, if they were asked for, and returns a time at which they can be read.
    async fn ask_late(&self, measured_ms: &Range<u64>) -> Result<Option<u64>> {
        if !self.load.late_views {
            return Ok(None);
        }
        let schema = self.load.traffic().schema;
        let halfway_ms = measured_ms.start.midpoint(measured_ms.end);
        sleep_until(halfway_ms).await;
        self.client.sql(&schema.late_sql()).await?;
        let readable_at = check::await_late_views(&self.client, &schema).await?;
        eprintln!("the late views answered after {} ms", grouped(now_ms().saturating_sub(halfway_ms)));
        Ok(Some(readable_at))
    }

    /// Kills the engine, if that was asked for, and returns the time of the kill.
    async fn strike(&self, measured_ms: &Range<u64>) -> Result<Option<u64>> {
        let Some(after_s) = self.kill_after_s else { return Ok(None) };
        sleep_until(measured_ms.start + after_s * 1000).await;
        eprintln!("killing the engine");
        self.kill.notify_one();
        Ok(Some(now_ms()))
    }
}
