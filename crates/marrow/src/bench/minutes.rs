//! The figures of each minute of a run: freshness, the scans held, and what the engine reports in `/metrics`.
//!
//! A line is printed soon after each minute, from the first lane's batches alone. The report computes the minutes again
//! from the batches of all lanes.

use std::cell::RefCell;
use std::fmt::Write;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use deltaflow_client::ApiClient;
use foldhash::HashMap;
use itertools::Itertools;
use serde::Serialize;
use tokio::time::timeout;

use super::watcher::Sightings;
use crate::clock::{now_ms, sleep_until};
use crate::figures::{Delays, grouped};
use crate::sender::SentBatch;
use crate::traffic::BatchContent;

const MINUTE_MS: u64 = 60_000;
/// A minute's line waits this long for its last rows to be seen. A row that takes longer counts with its delay so far.
const SETTLE_MS: u64 = 3000;
/// A reading that takes longer than this is left out. The engine itself waits two seconds for a node that is down.
const READING_TIMEOUT: Duration = Duration::from_secs(15);

const CSV_HEADER: &str = "minute,live_p50_ms,live_p99_ms,live_max_ms,backlog_p50_ms,backlog_p99_ms,backlog_max_ms,\
    held_scans,cores,resident_bytes,state_bytes,disk_read_bytes,disk_written_bytes";
pub(super) const TABLE_HEADER: &str = "  minute   live p50/p99/max ms     backlog ms      scans held  cores  resident MB   state MB   read MB  written MB";

/// The figures of one minute, or of what remains of the last. A figure is absent if the engine did not report it.
#[derive(Debug, Serialize)]
pub(super) struct MinuteFigures {
    /// The number of the minute, from 1.
    minute: usize,
    live: Option<Delays>,
    backlog: Option<Delays>,
    held_scans: Option<u64>,
    cores: Option<f64>,
    resident_bytes: Option<u64>,
    /// The size of all arrangements, in memory and on disk.
    state_bytes: Option<u64>,
    disk_read_bytes: Option<u64>,
    disk_written_bytes: Option<u64>,
}

/// What a scan cost the engine over the whole measurement. A figure is absent if the engine did not report it.
#[derive(Debug, Serialize)]
pub(super) struct ScanCosts {
    pub cpu_us: Option<f64>,
    pub disk_read_bytes: Option<f64>,
    pub disk_written_bytes: Option<f64>,
    /// The size of all state at the end, divided by the scans that were held then.
    pub state_bytes: Option<f64>,
}

/// What the engine reported at the boundary between two minutes.
pub(super) struct EngineReading {
    at_ms: u64,
    held_scans: Option<u64>,
    /// The samples of the metrics that are used here, by name and then by labels.
    metrics: HashMap<&'static str, HashMap<String, f64>>,
}

/// A batch, as far as its freshness is concerned.
pub(super) struct TimedBatch {
    due_ms: u64,
    stamp: u64,
    rows: u64,
    is_backlog: bool,
}

const CPU: &str = "deltaflow_process_cpu_seconds_total";
const RESIDENT: &str = "deltaflow_process_resident_bytes";
const READ: &str = "deltaflow_process_disk_read_bytes_total";
const WRITTEN: &str = "deltaflow_process_disk_written_bytes_total";
const STATE: [&str; 2] = ["deltaflow_arrangement_bytes", "deltaflow_arrangement_spilled_bytes"];

/// Takes a reading at the start and after each minute, and returns them all. Meanwhile it prints each minute but the
/// last, and keeps the file `csv` up to date, so that a run that fails still leaves its figures.
pub(super) async fn follow(
    client: &ApiClient,
    measured_ms: &Range<u64>,
    batches: &RefCell<Vec<TimedBatch>>,
    sightings: &Sightings,
    csv: Option<&Path>,
) -> Result<Vec<EngineReading>> {
    sleep_until(measured_ms.start).await;
    let mut readings = vec![EngineReading::take(client).await];
    let mut minutes = Vec::new();
    for (index, span_ms) in spans(measured_ms).enumerate() {
        sleep_until(span_ms.end).await;
        readings.push(EngineReading::take(client).await);
        if span_ms.end == measured_ms.end {
            break;
        }
        sleep_until(span_ms.end + SETTLE_MS).await;
        let due = batches.borrow_mut().extract_if(.., |batch| batch.due_ms < span_ms.end).collect_vec();
        let minute = MinuteFigures::new(index, &span_ms, &due, sightings, &readings);
        eprintln!("{}{}", if index == 0 { format!("{TABLE_HEADER}\n") } else { String::new() }, minute.line());
        minutes.push(minute);
        csv.map(|path| write_csv(path, &minutes)).transpose()?;
    }
    Ok(readings)
}

/// Returns the figures of every minute.
pub(super) fn summarise(
    measured_ms: &Range<u64>,
    sent: &[SentBatch],
    sightings: &Sightings,
    readings: &[EngineReading],
) -> Vec<MinuteFigures> {
    let batches = sent.iter().map(TimedBatch::of).collect_vec();
    let figures = |(index, span_ms)| MinuteFigures::new(index, &span_ms, &batches, sightings, readings);
    spans(measured_ms).enumerate().map(figures).collect()
}

pub(super) fn write_csv(path: &Path, minutes: &[MinuteFigures]) -> Result<()> {
    let mut text = format!("{CSV_HEADER}\n");
    for minute in minutes {
        let cell = |figure: Option<u64>| figure.map(|figure| figure.to_string()).unwrap_or_default();
        let delays = [minute.live, minute.backlog]
            .into_iter()
            .flat_map(|delays| [delays.map(|it| it.p50_ms), delays.map(|it| it.p99_ms), delays.map(|it| it.max_ms)]);
        let counts = delays.chain([minute.held_scans]).map(cell).join(",");
        let cores = minute.cores.map(|cores| format!("{cores:.2}")).unwrap_or_default();
        let bytes = minute.byte_figures().map(cell).join(",");
        writeln!(text, "{},{counts},{cores},{bytes}", minute.minute)?;
    }
    std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))
}

impl MinuteFigures {
    fn new(
        index: usize,
        span_ms: &Range<u64>,
        batches: &[TimedBatch],
        sightings: &Sightings,
        readings: &[EngineReading],
    ) -> Self {
        let freshness = |is_backlog| {
            let due = batches.iter().filter(|batch| batch.is_backlog == is_backlog && span_ms.contains(&batch.due_ms));
            Delays::of(due.map(|batch| (sightings.seen_ms(batch.stamp).saturating_sub(batch.due_ms), batch.rows)))
        };
        let before = &readings[index];
        let after = &readings[index + 1];
        let seconds = after.at_ms.saturating_sub(before.at_ms).max(1) as f64 / 1000.0;
        Self {
            minute: index + 1,
            live: freshness(false),
            backlog: freshness(true),
            held_scans: after.held_scans,
            cores: after.growth_since(before, CPU).map(|cpu_seconds| cpu_seconds / seconds),
            resident_bytes: after.total(RESIDENT),
            state_bytes: after.state_bytes(),
            disk_read_bytes: after.growth_since(before, READ).map(|bytes| bytes as u64),
            disk_written_bytes: after.growth_since(before, WRITTEN).map(|bytes| bytes as u64),
        }
    }

    /// Returns the minute as a line under [`TABLE_HEADER`].
    pub(super) fn line(&self) -> String {
        let shown = |figure: Option<String>| figure.unwrap_or_else(|| "-".into());
        let delays =
            |delays: Option<Delays>| shown(delays.map(|it| format!("{}/{}/{}", it.p50_ms, it.p99_ms, it.max_ms)));
        let [resident, state, read, written] =
            self.byte_figures().map(|bytes| shown(bytes.map(|bytes| grouped(bytes / 1_000_000))));
        format!(
            "  {:6} {:>21} {:>14} {:>15} {:>6} {resident:>12} {state:>10} {read:>9} {written:>11}",
            self.minute,
            delays(self.live),
            delays(self.backlog),
            shown(self.held_scans.map(grouped)),
            shown(self.cores.map(|cores| format!("{cores:.2}"))),
        )
    }

    fn byte_figures(&self) -> [Option<u64>; 4] {
        [self.resident_bytes, self.state_bytes, self.disk_read_bytes, self.disk_written_bytes]
    }
}

impl ScanCosts {
    /// Divides what the engine used between the first and the last of `readings` among `rate` scans a second.
    pub(super) fn new(readings: &[EngineReading], rate: u64) -> Self {
        let per_scan = |counter| {
            let spans = readings.iter().tuple_windows().filter_map(|(before, after)| {
                Some((after.growth_since(before, counter)?, after.at_ms.saturating_sub(before.at_ms)))
            });
            let (growth, ms) = spans.fold((0.0, 0), |total, span| (total.0 + span.0, total.1 + span.1));
            ratio(growth, rate * ms / 1000)
        };
        Self {
            cpu_us: per_scan(CPU).map(|seconds| seconds * 1e6),
            disk_read_bytes: per_scan(READ),
            disk_written_bytes: per_scan(WRITTEN),
            state_bytes: readings.last().and_then(|last| ratio(last.state_bytes()? as f64, last.held_scans?)),
        }
    }
}

impl EngineReading {
    async fn take(client: &ApiClient) -> Self {
        let at_ms = now_ms();
        let page = timeout(READING_TIMEOUT, client.fetch("/metrics"));
        let totals = timeout(READING_TIMEOUT, client.read("national_totals", None));
        let (page, totals) = tokio::join!(page, totals);
        let page = page.ok().and_then(Result::ok).flatten().unwrap_or_default();
        let held_scans = totals.ok().and_then(|totals| totals.ok()?.rows.first()?.first()?.as_u64());
        Self::parse(at_ms, held_scans, &String::from_utf8_lossy(&page))
    }

    fn parse(at_ms: u64, held_scans: Option<u64>, page: &str) -> Self {
        let mut metrics = HashMap::<_, HashMap<_, _>>::default();
        for line in page.lines() {
            if let Some((name, rest)) = line.split_once('{')
                && let Some(name) = [CPU, RESIDENT, READ, WRITTEN].into_iter().chain(STATE).find(|used| *used == name)
                && let Some((labels, value)) = rest.rsplit_once(' ')
                && let Ok(value) = value.parse()
            {
                metrics.entry(name).or_default().insert(labels.to_owned(), value);
            }
        }
        Self { at_ms, held_scans, metrics }
    }

    fn state_bytes(&self) -> Option<u64> {
        STATE.into_iter().filter_map(|name| self.total(name)).sum1()
    }

    fn total(&self, gauge: &str) -> Option<u64> {
        Some(self.metrics.get(gauge)?.values().sum::<f64>() as u64)
    }

    /// Returns how much a counter grew, over the nodes that are in both readings. A counter that fell began again from
    /// zero, because its node was restarted.
    fn growth_since(&self, before: &Self, counter: &str) -> Option<f64> {
        let earlier = before.metrics.get(counter)?;
        let growth = |(labels, &now): (&String, &f64)| {
            earlier.get(labels).map(|&then| if now < then { now } else { now - then })
        };
        self.metrics.get(counter)?.iter().filter_map(growth).sum1()
    }
}

impl TimedBatch {
    pub(super) fn of(sent: &SentBatch) -> Self {
        let dispatch = &sent.applied.dispatch;
        let receipt = &sent.applied.receipt;
        let is_backlog = matches!(dispatch.content, BatchContent::Backlog(_));
        Self { due_ms: dispatch.due_ms(), stamp: receipt.stamp, rows: receipt.accepted, is_backlog }
    }
}

fn ratio(total: f64, scans: u64) -> Option<f64> {
    (scans > 0).then(|| total / scans as f64)
}

fn spans(measured_ms: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    measured_ms.clone().step_by(MINUTE_MS as usize).map(|from_ms| from_ms..measured_ms.end.min(from_ms + MINUTE_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_count_a_restarted_node_from_zero_and_leave_out_one_that_did_not_answer() {
        let reading = |at_ms, seconds: &[(&str, u64)]| {
            let page = seconds.iter().map(|(node, seconds)| format!("{CPU}{{node=\"{node}\"}} {seconds}")).join("\n");
            EngineReading::parse(at_ms, None, &page)
        };
        let readings = [reading(0, &[("a", 100), ("b", 900)]), reading(60_000, &[("a", 220), ("b", 30), ("c", 5000)])];
        let [minute] = &summarise(&(0..60_000), &[], &Sightings::default(), &readings)[..] else { panic!() };
        assert_eq!((minute.cores, minute.resident_bytes), (Some(2.5), None));
    }

    #[test]
    fn a_scan_costs_its_share_of_the_counters_growth_and_of_the_last_state() {
        let reading = |at_ms, held, values: [u64; 4]| {
            let samples = [CPU, WRITTEN, STATE[0], STATE[1]].into_iter().zip(values);
            let page = samples.map(|(name, value)| format!("{name}{{node=\"a\"}} {value}")).join("\n");
            EngineReading::parse(at_ms, Some(held), &page)
        };
        let readings = [
            reading(0, 1, [7, 100, 1, 1]),
            reading(3000, 1, [8, 9000, 1, 1]),
            reading(4000, 50, [9, 12_100, 700, 300]),
        ];
        let ScanCosts { cpu_us, disk_read_bytes, disk_written_bytes, state_bytes } = ScanCosts::new(&readings, 1000);
        assert_eq!(
            [cpu_us, disk_read_bytes, disk_written_bytes, state_bytes],
            [Some(500.0), None, Some(3.0), Some(20.0)]
        );
    }
}
