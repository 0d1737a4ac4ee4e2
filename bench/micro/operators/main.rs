//! Measures the cost of each operator in a workload's plan, by feeding ticks to the dataflow alone as fast as it takes
//! them.
//!
//! `cargo bench --bench operators -- --help`. It ends with a checksum of all output, which no speed-up may change.

mod answers;
mod growth;
mod plans;
mod script;
mod shards;
mod work;

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;
use deltaflow_catalog::Item;
use deltaflow_dataflow::{MemoryBudget, WorkerStats};
use deltaflow_ir::{Graph, Node, NodeId, Route, Sharding};
use deltaflow_marrow::MarrowSchema;
use deltaflow_model::CommitTime;
use deltaflow_plan::{Migration, NodeLabels, Planner};
use itertools::{Either, Itertools};

use self::growth::Sample;
use self::script::{START, Script, bind, decode};
use self::shards::Shards;

#[global_allocator]
static ALLOCATOR: deltaflow_allocator::CachingAllocator = deltaflow_allocator::CachingAllocator;

/// A whole number of the cycles in which Marrow's rarer events repeat.
const SAMPLE_EVERY_MS: u64 = 40_000;

#[derive(Parser)]
struct Options {
    /// Play this file from bench/workloads/record.py, in place of Marrow's traffic
    #[arg(long, conflicts_with_all = ["rate", "retention", "journey", "barcodes"])]
    recording: Option<PathBuf>,
    /// Scans in each second of commit time
    #[arg(long, default_value_t = 400_000)]
    rate: u64,
    /// Seconds of commit time before the measurement
    #[arg(long, default_value_t = 20)]
    warmup: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 50)]
    tick_ms: u64,
    /// In each shard
    #[arg(long, default_value_t = 4)]
    workers: usize,
    #[arg(long, default_value_t = 1)]
    leaves: usize,
    #[arg(long, default_value_t = 0)]
    root_shards: usize,
    /// Leave out the tables' `partition_by` and `replicated`
    #[arg(long)]
    no_hints: bool,
    /// Identify parcels by text in no order, in place of serial numbers
    #[arg(long)]
    barcodes: bool,
    /// Send no rows after the warm-up, to measure what an empty tick costs
    #[arg(long)]
    empty_ticks: bool,
    /// In seconds
    #[arg(long, default_value_t = MarrowSchema::default().retention_s)]
    retention: u32,
    /// For how many seconds each parcel is scanned. The longer that is, the more parcels are live at once
    #[arg(long, default_value_t = MarrowSchema::default().journey_s)]
    journey: u32,
    /// State that doesn't fit in this much goes to the temporary folder
    #[arg(long, default_value_t = ByteSize::pib(1))]
    memory: ByteSize,
    /// Plot the cost of a scan against the scans sent, in this SVG file
    #[arg(long, value_name = "FILE", conflicts_with = "recording")]
    plot: Option<PathBuf>,
    /// Write every view's plan to this file, with the cost of each operator
    #[arg(long, value_name = "FILE", conflicts_with_all = ["leaves", "root_shards"])]
    plans: Option<PathBuf>,
    /// Write every view's final rows to this file. All input and output is held in memory, so that there is no pause
    /// between ticks
    #[arg(long, value_name = "FILE")]
    answers: Option<PathBuf>,
    /// How many operators to list
    #[arg(long, default_value_t = 30)]
    top: usize,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let options = Options::parse();
    let seconds = options.warmup + options.seconds;
    let Script { sql, batches } = match &options.recording {
        Some(path) => Script::recorded(path),
        None => Script::marrow(options.rate, options.retention, options.journey, options.barcodes, seconds),
    };
    let catalog = bind(&sql, !options.no_hints);
    let sharding = Sharding { leaves: options.leaves, root_shards: options.root_shards };
    let Migration { graph, tables, views, .. } = Planner::default().follow(&catalog);
    let memory = MemoryBudget::new(options.memory.0 as usize, std::env::temp_dir());
    let mut rig = Shards::start(sharding, options.workers, &memory, &graph, &tables, &views, options.answers.is_some());

    let batches = batches.take_while(|batch| batch.due_ms < START.0 + 1000 * seconds);
    let batches = batches.map(|batch| (batch.due_ms, decode(&catalog, batch)));
    // A pause for decoding gives the merge threads time that no tick is charged with.
    let batches = if options.answers.is_some() {
        Either::Left(batches.collect_vec().into_iter())
    } else {
        Either::Right(batches)
    };
    let mut now = START;
    let mut before = None;
    let mut latencies = Vec::new();
    let scans_table = catalog.get("scans").and_then(Item::as_table).map(|table| table.id);
    let mut scans = 0;
    let mut measured_rows = 0;
    let mut samples = Vec::new();
    for (tick, batches) in &batches.chunk_by(|(due_ms, _)| (due_ms - START.0) / options.tick_ms) {
        now = now.next().max(CommitTime(START.0 + (tick + 1) * options.tick_ms));
        if before.is_none() && now.since(START).as_secs() >= options.warmup {
            (before, latencies) = (Some(rig.stats()), Vec::new());
            rig.begin_measuring();
        }
        let is_empty = options.empty_ticks && before.is_some();
        let batches: Vec<_> = batches.map(|(_, batch)| batch).filter(|_| !is_empty).collect();
        scans += batches.iter().filter(|batch| Some(batch.0) == scans_table).map(|batch| batch.2.len()).sum::<usize>();
        measured_rows += batches.iter().filter(|_| before.is_some()).map(|batch| batch.2.len()).sum::<usize>();
        latencies.push(rig.tick(now, batches));
        if options.plot.is_some() && (tick * options.tick_ms).is_multiple_of(SAMPLE_EVERY_MS) {
            samples.push(Sample::new(scans, options.rate * u64::from(options.retention), &rig.stats()));
        }
    }
    if let Some(path) = &options.plot {
        growth::plot(&samples, path).expect("the plot can be written");
    }

    rig.print_traffic(latencies.len(), options.seconds);
    let before = before.expect("the warm-up ends");
    let after = rig.stats();
    let costs = costs_between(&before, &after, options.seconds as f64);
    if let Some(path) = &options.plans {
        std::fs::write(path, plans::draw(&catalog, &graph, &views, &costs)).expect("the plans can be written");
    }
    let graph = deltaflow_plan::shard_graph(sharding, graph, []);
    work::print(&graph, &before, &after, measured_rows, options.top);
    print_costs(&graph, &costs, options.top);
    print_balance(&before, &after, options.seconds as f64);
    latencies.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let mean = latencies.iter().sum::<Duration>() / latencies.len() as u32;
    println!("the mean of {} ticks is {:.2} ms", latencies.len(), 1e3 * mean.as_secs_f64());
    println!("a tick takes {median:.1?}, p99 {p99:.1?}, at worst {max:.1?}; checksum {:016x}", rig.checksum);
    if let Some((path, changes)) = options.answers.zip(rig.changes.take()) {
        answers::write(&catalog, changes, &path).expect("the answers can be written");
    }
}

/// For each node: its cores, its updates a second, and the rows and the bytes that it holds.
type Costs = HashMap<NodeId, [f64; 4]>;

fn costs_between(before: &[WorkerStats], after: &[WorkerStats], seconds: f64) -> Costs {
    let mut costs = Costs::new();
    for (workers, sign) in [(before, -1.0), (after, 1.0)] {
        for node in workers.iter().flat_map(|worker| &worker.nodes) {
            let [cores, updates, rows, bytes] = costs.entry(node.node).or_default();
            *cores += sign * node.busy.as_secs_f64() / seconds;
            *updates += sign * node.updates as f64 / seconds;
            *rows += f64::max(sign, 0.0) * node.rows as f64;
            *bytes += f64::max(sign, 0.0) * node.bytes as f64;
        }
    }
    costs
}

fn print_costs(graph: &Graph, costs: &Costs, top: usize) {
    let [all_cores, all_updates, all_bytes] =
        [0, 1, 3].map(|figure| costs.values().map(|cost| cost[figure]).sum::<f64>());
    let share = |cost: &[f64; 4]| cost[0] / all_cores + cost[3] / all_bytes;
    let labels = NodeLabels::new(graph, costs.keys().copied());
    println!("cores  updates/s       rows     MB  operator");
    for (&id, [cores, updates, rows, bytes]) in
        costs.iter().sorted_by(|(_, a), (_, b)| share(b).total_cmp(&share(a))).take(top)
    {
        let name = name_with_inputs(graph, &labels, id);
        println!("{cores:5.3} {updates:10.0} {rows:10.0} {:6.1}  {name:.150}", bytes / 1e6);
    }
    let by_kind = costs.iter().into_group_map_by(|&(&id, _)| kind(graph.node(id)));
    println!("cores  updates/s      nodes  kind");
    for (kind, nodes) in by_kind.into_iter().sorted_by(|(a, _), (b, _)| a.cmp(b)) {
        let [cores, updates] = [0, 1].map(|figure| nodes.iter().map(|(_, cost)| cost[figure]).sum::<f64>());
        println!("{cores:5.3} {updates:10.0} {:10}  {kind}", nodes.len());
    }
    let nodes = costs.len();
    let megabytes = all_bytes / 1e6;
    println!("{nodes} operators take {all_cores:.2} cores for {all_updates:.0} updates/s, and hold {megabytes:.1} MB");
}

fn print_balance(before: &[WorkerStats], after: &[WorkerStats], seconds: f64) {
    let busy = after.iter().zip(before).map(|(after, before)| (after.busy - before.busy).as_secs_f64() / seconds);
    let busiest = busy.clone().fold(0.0, f64::max);
    let total = busy.sum::<f64>();
    println!(
        "the workers take {total:.2} cores, the busiest {:.2} times the mean",
        busiest * after.len() as f64 / total
    );
}

fn name_with_inputs(graph: &Graph, labels: &NodeLabels, id: NodeId) -> String {
    let inputs = graph.node(id).inputs().into_iter().map(|input| format!(" < {:.60}", labels.label(input))).join("");
    labels.label(id) + &inputs
}

fn kind(node: &Node) -> String {
    let is_exchanged = node.route().is_some_and(|route| *route != Route::Stay);
    let name: String = format!("{node:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    name + if is_exchanged { ", after an exchange" } else { "" }
}
