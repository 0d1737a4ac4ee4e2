//! Plots the cost of a scan against the number of scans that have been sent.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use deltaflow_dataflow::WorkerStats;
use deltaflow_model::ProcessResources;
use plotters::prelude::*;

/// The workers' totals at one moment.
pub(crate) struct Sample {
    scans: f64,
    /// About how many of those scans have not expired.
    held: f64,
    process: ProcessResources,
    busy: Duration,
    bytes: usize,
    spilled_bytes: usize,
}

/// A label, and a figure for so many million scans.
type Line = (&'static str, Vec<(f64, f64)>);

impl Sample {
    pub(crate) fn new(scans: usize, max_held: u64, workers: &[WorkerStats]) -> Self {
        let nodes = || workers.iter().flat_map(|worker| &worker.nodes);
        Self {
            scans: scans as f64,
            held: max_held.min(scans as u64) as f64,
            process: ProcessResources::measure().expect("the system has /proc"),
            busy: workers.iter().map(|worker| worker.busy).sum(),
            bytes: nodes().map(|node| node.bytes).sum(),
            spilled_bytes: nodes().map(|node| node.spilled_bytes).sum(),
        }
    }
}

/// Also prints the figures.
pub(crate) fn plot(samples: &[Sample], path: &Path) -> Result<(), Box<dyn Error>> {
    let line = |figure: fn(&Sample, &Sample) -> f64| {
        samples.windows(2).map(|pair| (pair[1].scans / 1e6, figure(&pair[0], &pair[1]))).collect::<Vec<_>>()
    };
    let time = line(|before, now| (now.busy - before.busy).as_secs_f64() * 1e6 / (now.scans - before.scans));
    let all = line(|_, now| (now.bytes + now.spilled_bytes) as f64 / now.held);
    let in_memory = line(|_, now| now.bytes as f64 / now.held);
    println!(
        "million sent  µs a scan  bytes a scan  in memory  process: µs a scan  read a scan  written a scan  resident MB"
    );
    for (at, pair) in samples.windows(2).enumerate() {
        let per_scan = |total: fn(&ProcessResources) -> f64| {
            (total(&pair[1].process) - total(&pair[0].process)) / (pair[1].scans - pair[0].scans)
        };
        println!(
            "{:12.0} {:10.2} {:13.1} {:10.1} {:19.2} {:12.1} {:15.1} {:12}",
            time[at].0,
            time[at].1,
            all[at].1,
            in_memory[at].1,
            per_scan(|process| process.cpu_seconds * 1e6),
            per_scan(|process| process.disk_read_bytes as f64),
            per_scan(|process| process.disk_written_bytes as f64),
            pair[1].process.resident_bytes / 1_000_000,
        );
    }

    let sheet = SVGBackend::new(path, (900, 340)).into_drawing_area();
    sheet.fill(&WHITE)?;
    let panels: [(_, &[Line]); 2] = [
        ("CPU for each new scan, µs", &[("all workers", time)]),
        ("State for each scan held, bytes", &[("memory and disk", all), ("memory", in_memory)]),
    ];
    for (area, (title, lines)) in sheet.split_evenly((1, 2)).iter().zip(panels) {
        let points = lines.iter().flat_map(|(_, points)| points);
        let (right, top) = points.fold((0.0, 0.0), |(right, top), &(x, y)| (x.max(right), y.max(top)));
        let mut chart = ChartBuilder::on(area);
        chart.caption(title, ("sans-serif", 18)).margin(14).x_label_area_size(40).y_label_area_size(36);
        let mut chart = chart.build_cartesian_2d(0.0..right, 0.0..top * 1.1)?;
        let whole = |number: &f64| format!("{number:.0}");
        chart.configure_mesh().max_light_lines(0).x_desc("million scans sent").x_label_formatter(&whole).draw()?;
        for ((label, points), colour) in lines.iter().zip([RGBColor(31, 95, 170), RGBColor(214, 110, 20)]) {
            let series = chart.draw_series(LineSeries::new(points.clone(), colour.stroke_width(2)))?;
            series.label(*label).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2)));
        }
        chart.configure_series_labels().position(SeriesLabelPosition::LowerLeft).background_style(WHITE).draw()?;
    }
    Ok(sheet.present()?)
}
