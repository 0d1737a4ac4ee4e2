//! One run of the benchmark: set up, send, wait for the last stamp, check.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use deltaflow_client::ApiClient;
use futures::FutureExt;
use futures::future::try_join;
use itertools::Itertools;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::disk::DiskUsage;
use super::engine::BenchEngine;
use super::history;
use super::lanes::{self, LeadingLane};
use super::lookups::track_parcels;
use super::minutes::{self, EngineReading, TimedBatch};
use super::options::{EngineOptions, TrafficOptions};
use super::report::{LookupFigures, PageFigures, TrialRecord, TrialReport};
use super::share::{self, ProcessShare, RunStep};
use super::trackers;
use super::usage::UsageMeter;
use super::watcher::Watcher;
use crate::check;
use crate::clock::{now_ms, sleep_until};
use crate::figures::{Delays, grouped};
use crate::sender::SentBatch;

pub(super) const LONG_GRACE: Duration = Duration::from_secs(120);
/// The delay before the stream begins, in which the first batches are generated.
const HEAD_START_MS: u64 = 300;
/// The delay before the stream begins when other lanes must learn of it and set up their producers.
const LANES_HEAD_START_MS: u64 = 3000;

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

/// What was observed while the stream ran.
struct StreamOutcome {
    share: ProcessShare,
    readings: Vec<EngineReading>,
    killed_at_ms: Option<u64>,
    /// The time at which the late views could be read, if they were asked for, or why they could not.
    late_views_at: Result<Option<u64>>,
}

impl Trial<'_> {
    async fn drive(&self) -> Result<Option<TrialRecord>> {
        tokio::select! {
            record = self.lead() => record,
            Err(failure) = lanes::run_others(&self.client, self.load) => Err(failure),
        }
    }

    async fn lead(&self) -> Result<Option<TrialRecord>> {
        let load = self.load;
        let traffic = self.load.traffic();
        let began_ms = now_ms();
        self.client.sql(&traffic.schema.sql()).await?;
        eprintln!("created {} views in {} ms", traffic.schema.views, now_ms().saturating_sub(began_ms));
        let _running_queries = trackers::prepare(&self.client, load).await?;
        let mut leader = LeadingLane::new(&self.client, load.lane).await?;
        let (history, mut watcher) = history::load(&self.client, load, &mut leader).await?;

        let head_start_ms = if load.lane.count > 1 { LANES_HEAD_START_MS } else { HEAD_START_MS };
        let begin_ms = (now_ms() + head_start_ms).max(1000 * load.start_at.unwrap_or(0));
        let measured_ms = load.measured_ms(begin_ms);
        let step = RunStep::Stream { begin_ms, history_ms: history.length_ms };
        eprintln!("sending {} scans a second for {} + {} s", grouped(load.rate), load.warmup, load.seconds);

        let limit = Duration::from_millis(measured_ms.end.saturating_sub(now_ms())) + self.grace;
        let origin_ms = begin_ms - history.length_ms;
        let lookups = track_parcels(self.client.clone(), load.clone(), origin_ms, measured_ms.clone());
        let stream = self.measure(&mut leader, step, &measured_ms, &mut watcher);
        let Ok(outcome) = timeout(limit, try_join(stream, lookups.map(Ok))).await else { return Ok(None) };
        let (outcome, lookups) = outcome?;
        let (timed_lookups, failed_lookups): (Vec<_>, Vec<_>) = lookups.into_iter().partition_result();
        let StreamOutcome {
            share: ProcessShare { sent: streamed, watched, tracked },
            readings,
            killed_at_ms,
            late_views_at,
        } = outcome;
        let sightings = watcher.sightings.clone();
        let sums = watcher.finish().await?;
        let minutes = minutes::summarise(&measured_ms, &streamed, &sightings, &readings);
        load.csv.as_ref().map(|path| minutes::write_csv(path, &minutes)).transpose()?;

        eprintln!("checking the answers");
        let began_ms = now_ms();
        let mut ledger = history.ledger;
        ledger.extend(streamed.iter().map(|sent| sent.applied.clone()));
        let pages = PageFigures {
            checked: tracked.sums.len(),
            first_answers: Delays::of(tracked.first_answers_ms.clone()),
            changes: Delays::of(tracked.change_delays_ms(&streamed)),
        };
        let tracked_ledger = if tracked.sums.is_empty() { Vec::new() } else { ledger.clone() };
        let check_pages = spawn_blocking(move || check::wrong_tracked_sums(&traffic, &tracked_ledger, &tracked.sums));
        let lookups = LookupFigures::of(&timed_lookups);
        let parcels = timed_lookups.into_iter().map(|lookup| lookup.answer).collect();
        let has_late_views = matches!(late_views_at, Ok(Some(_)));
        let mut answers = check::judge(&self.client, traffic, ledger, sums, has_late_views, parcels).await?;
        // What failed counts as a wrong answer, so that the rest of a long run is still checked.
        answers.wrong.extend(late_views_at.err().map(|why| format!("the late views are unchecked: {why:#}")));
        let of_lookups = |why| format!("{} lookups failed, and the first said: {why:#}", failed_lookups.len());
        answers.wrong.extend(failed_lookups.first().map(of_lookups));
        answers.wrong.extend(check_pages.await?);
        answers.wrong.extend(watched.wrong);
        eprintln!("checked them in {} ms", grouped(now_ms().saturating_sub(began_ms)));
        let dashboards = Delays::of(watched.ages_ms);
        Ok(Some(TrialRecord {
            measured_ms,
            streamed,
            sightings,
            dashboards,
            pages,
            lookups,
            killed_at_ms,
            readings,
            minutes,
            answers,
        }))
    }

    /// Runs the stream, and returns once the watcher has seen every lane's last stamp complete.
    async fn measure(
        &self,
        leader: &mut LeadingLane<'_>,
        step: RunStep,
        measured_ms: &Range<u64>,
        watcher: &mut Watcher,
    ) -> Result<StreamOutcome> {
        leader.announce(&step).await?;
        let batches = RefCell::new(Vec::new());
        let observe = |sent: &SentBatch| batches.borrow_mut().push(TimedBatch::of(sent));
        let streaming = share::perform(&self.client, self.load, &step, &observe);
        let sightings = watcher.sightings.clone();
        let minutes = minutes::follow(&self.client, measured_ms, &batches, &sightings, self.load.csv.as_deref());
        let late_views = self.ask_late(measured_ms).map(Ok);
        let everything = async { tokio::try_join!(streaming, minutes, late_views, self.strike(measured_ms)) };
        let (mut share, readings, late_views_at, killed_at_ms) = tokio::select! {
            outcome = everything => outcome?,
            Err(failure) = watcher.reach(u64::MAX) => return Err(failure),
        };
        leader.collect(&mut share).await?;
        let stamps = share.sent.iter().map(|sent| sent.applied.receipt.stamp);
        watcher.reach(stamps.chain(late_views_at.iter().flatten().copied()).max().unwrap_or(0)).await?;
        Ok(StreamOutcome { share, readings, killed_at_ms, late_views_at })
    }

    /// Creates the late views, if they were asked for, and returns a time at which they can be read.
    async fn ask_late(&self, measured_ms: &Range<u64>) -> Result<Option<u64>> {
        if !self.load.late_views {
            return Ok(None);
        }
        let schema = self.load.traffic().schema;
        let halfway_ms = measured_ms.start.midpoint(measured_ms.end);
        sleep_until(halfway_ms).await;
        eprintln!("creating the late views");
        self.client.sql(&schema.late_sql()).await?;
        let limit = Duration::from_millis(measured_ms.end.saturating_sub(now_ms())) + self.grace / 2;
        let patient = self.client.giving_up_after(limit);
        let answered = timeout(limit, check::await_late_views(&patient, &schema)).await;
        let readable_at = answered.context("they did not answer in time")??;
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
