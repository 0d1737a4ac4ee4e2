//! Turns the record of a run into figures.

use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;

use super::disk::DiskUsage;
use super::lookups::TimedLookup;
use super::minutes::{self, EngineReading, MinuteFigures, ScanCosts};
use super::options::TrafficOptions;
use super::usage::ResourceUsage;
use super::watcher::Sightings;
use crate::check::CheckVerdict;
use crate::figures::{Delays, grouped};
use crate::sender::SentBatch;
use crate::traffic::BatchContent;

/// After a kill, answers count as fresh again once they are this recent.
const FRESH_MS: u64 = 1000;
/// If one batch in a hundred is sent later than this, the figures reflect the benchmark's own delays too much to be
/// valid.
const MAX_OWN_DELAY_MS: u64 = 50;

pub(super) struct TrialRecord {
    pub measured_ms: Range<u64>,
    pub streamed: Vec<SentBatch>,
    pub sightings: Sightings,
    /// How stale a dashboard's data was just before each update.
    pub dashboards: Option<Delays>,
    pub pages: PageFigures,
    pub lookups: Option<LookupFigures>,
    pub killed_at_ms: Option<u64>,
    pub readings: Vec<EngineReading>,
    pub minutes: Vec<MinuteFigures>,
    pub answers: CheckVerdict,
}

#[derive(Debug, Serialize)]
pub(super) struct TrialReport {
    pub seed: u64,
    pub views: u32,
    pub seconds: u64,
    pub offered_rate: u64,
    /// Of the scans that were due during the measurement, how many a second were ever accepted.
    pub accepted_rate: u64,
    /// How many batches of live scans were accepted each second.
    pub batch_rate: u64,
    pub live: Option<Delays>,
    /// The worst freshness among the live scans due in each second. It shows when the tail occurs, and whether it
    /// grows.
    pub worst_ms_by_second: Vec<u64>,
    /// The part of `live` that passed before the live scans were acknowledged.
    pub receipts: Option<Delays>,
    pub backlog: Option<Delays>,
    /// How old what a dashboard showed had become, each time that it was updated.
    pub dashboards: Option<Delays>,
    pub pages: PageFigures,
    pub lookups: Option<LookupFigures>,
    pub recovery: Option<Recovery>,
    /// How late batches were sent because of the benchmark itself.
    pub own_delay: Option<Delays>,
    pub usage: Option<ResourceUsage>,
    pub disk: Option<DiskUsage>,
    pub per_scan: ScanCosts,
    pub minutes: Vec<MinuteFigures>,
    pub answers: CheckVerdict,
}

/// What the pages that subscribe to a parcel or a customer have seen.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct PageFigures {
    /// How many subscriptions had their summed changes checked.
    pub checked: usize,
    /// From when a page was due to open until it had its first answer.
    pub first_answers: Option<Delays>,
    /// From when a change was due to be sent until its page saw it complete.
    pub changes: Option<Delays>,
}

#[derive(Debug, Serialize)]
pub(super) struct Recovery {
    /// From the kill until the subscriber first saw a fresh answer, if it ever did.
    pub fresh_after_ms: Option<u64>,
}

/// How the lookups of single parcels went.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct LookupFigures {
    pub count: u64,
    /// How many scans they returned between them.
    pub scans: u64,
    pub delays: Delays,
}

impl LookupFigures {
    /// Returns `None` if there were no lookups.
    pub(super) fn of(lookups: &[TimedLookup]) -> Option<Self> {
        let delays = Delays::of(lookups.iter().map(|lookup| (lookup.took_ms, 1)))?;
        let scans = lookups.iter().map(|lookup| lookup.answer.scans()).sum();
        Some(Self { count: lookups.len() as u64, scans, delays })
    }
}

impl TrialReport {
    pub(super) fn new(
        load: &TrafficOptions,
        record: TrialRecord,
        usage: Option<ResourceUsage>,
        disk: Option<DiskUsage>,
    ) -> Self {
        let freshness = |wanted: fn(BatchContent) -> bool| {
            Delays::of(record.measured(wanted).map(|sent| (record.freshness_ms(sent), sent.applied.receipt.accepted)))
        };
        let scans =
            || record.measured(|content| content == BatchContent::Scans).map(|sent| sent.applied.receipt.accepted);
        let accepted_rate = scans().sum::<u64>() / load.seconds;
        Self {
            seed: load.seed,
            views: load.views,
            seconds: load.seconds,
            offered_rate: load.rate,
            accepted_rate,
            batch_rate: scans().count() as u64 / load.seconds,
            live: freshness(|content| !matches!(content, BatchContent::Backlog(_))),
            worst_ms_by_second: record.worst_ms_by_second(),
            receipts: Delays::of(
                record.measured(|content| content == BatchContent::Scans).map(|sent| (sent.receipt_ms, 1)),
            ),
            backlog: freshness(|content| matches!(content, BatchContent::Backlog(_))),
            dashboards: record.dashboards,
            pages: record.pages,
            lookups: record.lookups,
            recovery: record.killed_at_ms.map(|at_ms| Recovery { fresh_after_ms: record.fresh_after_ms(at_ms) }),
            own_delay: Delays::of(record.measured(|_| true).map(|sent| (sent.own_delay_ms, 1))),
            usage,
            disk,
            per_scan: ScanCosts::new(&record.readings, accepted_rate),
            minutes: record.minutes,
            answers: record.answers,
        }
    }

    /// Whether every live scan was accepted, and 99 rows in 100 were visible within the limit.
    pub(super) fn holds(&self, p99_ms: u64) -> bool {
        self.accepted_rate >= self.offered_rate && self.live.is_some_and(|live| live.p99_ms <= p99_ms)
    }

    pub(super) fn fell_behind_itself(&self) -> bool {
        self.own_delay.is_some_and(|delay| delay.p99_ms > MAX_OWN_DELAY_MS)
    }
}

impl TrialRecord {
    fn measured(&self, wanted: fn(BatchContent) -> bool) -> impl Iterator<Item = &SentBatch> {
        let counts =
            move |sent: &&SentBatch| wanted(sent.applied.dispatch.content) && self.measured_ms.contains(&due_ms(sent));
        self.streamed.iter().filter(counts)
    }

    fn freshness_ms(&self, sent: &SentBatch) -> u64 {
        self.sightings.seen_ms(sent.applied.receipt.stamp).saturating_sub(due_ms(sent))
    }

    fn worst_ms_by_second(&self) -> Vec<u64> {
        let second = |sent: &SentBatch| (due_ms(sent) - self.measured_ms.start) / 1000;
        let scans =
            self.measured(|content| content == BatchContent::Scans).map(|sent| (second(sent), self.freshness_ms(sent)));
        scans.into_grouping_map().max().into_iter().sorted().map(|(_, worst_ms)| worst_ms).collect()
    }

    /// Returns how long after the kill answers were fresh again. It requires a whole second of fresh scans, since the
    /// first scan to get through may have overtaken others.
    fn fresh_after_ms(&self, killed_at_ms: u64) -> Option<u64> {
        let later = self.measured(|content| content == BatchContent::Scans).filter(|sent| due_ms(sent) > killed_at_ms);
        let by_freshness =
            later.sorted_by_key(|sent| due_ms(sent)).chunk_by(|sent| self.freshness_ms(sent) <= FRESH_MS);
        by_freshness.into_iter().filter(|(fresh, _)| *fresh).find_map(|(_, mut streak)| {
            let first = streak.next()?;
            let last = streak.last()?;
            (due_ms(last) - due_ms(first) >= 1000).then(|| due_ms(first) + self.freshness_ms(first) - killed_at_ms)
        })
    }
}

impl fmt::Display for TrialReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nMarrow, {} views, seed {}, measured for {} s", self.views, self.seed, self.seconds)?;
        writeln!(f, "{}\n{}\n", minutes::TABLE_HEADER, self.minutes.iter().map(MinuteFigures::line).join("\n"))?;
        writeln!(f, "  scans a second   {} of {}", grouped(self.accepted_rate), grouped(self.offered_rate))?;
        writeln!(f, "  batches a second {}", grouped(self.batch_rate))?;
        for (label, delays) in [
            ("live rows", self.live),
            ("  of it, receipt", self.receipts),
            ("backlogs", self.backlog),
            ("dashboards", self.dashboards),
            ("pages' openings", self.pages.first_answers),
            ("pages' changes", self.pages.changes),
            ("own delay", self.own_delay),
        ] {
            if let Some(Delays { p50_ms, p99_ms, max_ms }) = delays {
                writeln!(f, "  {label:16} p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms")?;
            }
        }
        if let Some(LookupFigures { count, scans, delays: Delays { p50_ms, p99_ms, max_ms } }) = self.lookups {
            let sizes = format!("{} lookups found {} scans", grouped(count), grouped(scans));
            writeln!(f, "  lookups          p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms; {sizes}")?;
        }
        match self.recovery.as_ref().map(|recovery| recovery.fresh_after_ms) {
            Some(Some(ms)) => writeln!(f, "  after kill -9    fresh in {:.1} s", ms as f64 / 1000.0)?,
            Some(None) => writeln!(f, "  after kill -9    not fresh again before the run ended")?,
            None => {}
        }
        if let Some(usage) = &self.usage {
            write_usage(f, usage)?;
        }
        if let Some(disk) = &self.disk {
            write_disk(f, disk)?;
        }
        writeln!(f, "  scans held       {}", grouped(self.answers.held_scans))?;
        write_scan_costs(f, &self.per_scan)?;
        if self.pages.checked > 0 {
            writeln!(f, "  pages checked    {}", grouped(self.pages.checked as u64))?;
        }
        if self.fell_behind_itself() {
            writeln!(f, "  WARNING          the benchmark sent late, so the engine may be better than this")?;
        }
        let CheckVerdict { views, rows, unread_views, wrong, .. } = &self.answers;
        if *unread_views > 0 {
            writeln!(
                f,
                "  WARNING          {unread_views} views were read too late, so only their changes were checked"
            )?;
        }
        match &wrong[..] {
            [] => write!(f, "  answers          right, in {views} views of {} rows", grouped(*rows)),
            _ => write!(f, "  answers          WRONG\n    {}", wrong.join("\n    ")),
        }
    }
}

fn write_usage(f: &mut fmt::Formatter<'_>, usage: &ResourceUsage) -> fmt::Result {
    let steady = megabytes(usage.steady_bytes);
    let peak = megabytes(usage.peak_bytes);
    let ratio = usage.peak_bytes as f64 / usage.steady_bytes as f64;
    writeln!(f, "  cores            {:.2}", usage.cores)?;
    writeln!(f, "  memory           {steady} steady, {peak} at peak ({ratio:.2} times)")
}

fn write_disk(f: &mut fmt::Formatter<'_>, disk: &DiskUsage) -> fmt::Result {
    write!(f, "  disk             {}", megabytes(disk.bytes))?;
    if disk.scan_rows > 0 {
        let each = disk.scan_bytes as f64 / disk.scan_rows as f64;
        write!(f, "; {each:.1} bytes for each of the {} scans in table files", grouped(disk.scan_rows))?;
    }
    writeln!(f)
}

fn write_scan_costs(f: &mut fmt::Formatter<'_>, costs: &ScanCosts) -> fmt::Result {
    for (label, figure, unit) in [
        ("read", costs.disk_read_bytes, "bytes a scan"),
        ("written", costs.disk_written_bytes, "bytes a scan"),
        ("CPU", costs.cpu_us, "microseconds a scan"),
        ("state", costs.state_bytes, "bytes a scan held"),
    ] {
        if let Some(figure) = figure {
            writeln!(f, "  {label:16} {figure:.1} {unit}")?;
        }
    }
    Ok(())
}

fn megabytes(bytes: u64) -> String {
    format!("{} MB", grouped(bytes / 1_000_000))
}

fn due_ms(sent: &SentBatch) -> u64 {
    sent.applied.dispatch.due_ms()
}
