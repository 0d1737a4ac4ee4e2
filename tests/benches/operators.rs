//! What each operator of Marrow's plan costs: the dataflow alone, fed one tick after another as fast as it goes.
//!
//! `cargo bench --bench operators -- --help`. It ends with a checksum of all output, which no speed-up may change.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use arrow_array::cast::AsArray;
use arrow_array::types::{Int32Type, Int64Type, TimestampMicrosecondType};
use clap::Parser;
use deltaflow_dataflow::{Command, Engine, Opening, Report, Shape, WorkerStats};
use deltaflow_marrow::{Schema, rehearsal};
use deltaflow_model::{Chunk, Column, CommitTime, Field, Op, Strings, TableId, Type, ValueRef};
use deltaflow_plan::{Catalog, Item, NodeId, Planner, choose_plans};
use deltaflow_sql::Statement;
use itertools::Itertools;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START: CommitTime = CommitTime(1_800_001_000_000);

#[derive(Parser)]
struct Options {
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
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// In seconds
    #[arg(long, default_value_t = Schema::default().retention_s)]
    retention: u32,
    /// How many operators to list
    #[arg(long, default_value_t = 30)]
    top: usize,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

struct Rig {
    engine: Engine,
    reports: mpsc::Receiver<Report>,
    views: usize,
    checksum: u64,
}

fn main() {
    let options = Options::parse();
    let lateness_s = Schema::default().lateness_s.min(options.retention * 4 / 5);
    let schema = Schema { retention_s: options.retention, lateness_s, ..Schema::default() };
    let (catalog, mut planner) = (bind(&schema.sql()), Planner::default());
    let mut rig = Rig::start(options.workers, &mut planner, &catalog);

    let batches = rehearsal::batches(schema, options.rate, START.0, 1000 * (options.warmup + options.seconds));
    let (mut now, mut before, mut latencies) = (START, None, Vec::new());
    for (tick, batches) in &batches.chunk_by(|batch| (batch.due_ms - START.0) / options.tick_ms) {
        now = now.next().max(CommitTime(START.0 + (tick + 1) * options.tick_ms));
        if before.is_none() && now.since(START).as_secs() >= options.warmup {
            (before, latencies) = (Some(rig.stats()), Vec::new());
        }
        latencies.push(rig.tick(now, batches.map(|batch| convert(&catalog, &batch)).collect()));
    }

    print_costs(&planner, &before.expect("the warm-up ends"), &rig.stats(), &options);
    latencies.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("a tick takes {median:.1?}, p99 {p99:.1?}, at worst {max:.1?}; checksum {:016x}", rig.checksum);
}

impl Rig {
    fn start(workers: usize, planner: &mut Planner, catalog: &Catalog) -> Self {
        let (sender, reports) = mpsc::channel();
        let mut engine = Engine::start(Shape::alone(workers), Vec::new(), move |report| drop(sender.send(report)));
        let plan = planner.follow(catalog);
        let views: Vec<_> = plan.views.into_iter().map(|(id, plan)| (id, plan, Opening::Changes)).collect();
        let count = views.len();
        engine.send(Command::Tick { time: START, batches: Vec::new() });
        engine.send(Command::Install { graph: plan.graph, tables: plan.tables, views });
        Self { engine, reports, views: count, checksum: 0 }
    }

    /// Says how long it took until every view was complete.
    fn tick(&mut self, time: CommitTime, batches: Vec<(TableId, Op, Chunk)>) -> Duration {
        let (began, mut awaited) = (Instant::now(), self.views);
        self.engine.send(Command::Tick { time, batches });
        while awaited > 0 {
            match self.reports.recv().expect("the engine is running") {
                Report::Completed { views, .. } => {
                    awaited -= views.len();
                    let sums = views.iter().map(|(id, changes)| changes.rows.checksum().wrapping_mul(id.0 * 2 + 1));
                    self.checksum = sums.fold(self.checksum, |all, sum| all.wrapping_add(sum.wrapping_mul(time.0 | 1)));
                }
                Report::Failed(why) => panic!("{why}"),
                _ => {}
            }
        }
        began.elapsed()
    }

    fn stats(&self) -> Vec<WorkerStats> {
        std::thread::sleep(Duration::from_secs(1));
        self.engine.stats()
    }
}

fn print_costs(planner: &Planner, before: &[WorkerStats], after: &[WorkerStats], options: &Options) {
    let seconds = options.seconds as f64;
    let mut costs = HashMap::<NodeId, [f64; 4]>::new();
    for (workers, sign) in [(before, -1.0), (after, 1.0)] {
        for node in workers.iter().flat_map(|worker| &worker.nodes) {
            let [cores, updates, rows, bytes] = costs.entry(node.node).or_default();
            *cores += sign * node.busy.as_secs_f64() / seconds;
            *updates += sign * node.updates as f64 / seconds;
            *rows += f64::max(sign, 0.0) * node.rows as f64;
            *bytes += f64::max(sign, 0.0) * node.bytes as f64;
        }
    }
    let [all_cores, all_bytes] = [0, 3].map(|figure| costs.values().map(|cost| cost[figure]).sum::<f64>());
    let share = |cost: &[f64; 4]| cost[0] / all_cores + cost[3] / all_bytes;
    println!("cores  updates/s       rows     MB  operator");
    for (&id, [cores, updates, rows, bytes]) in
        costs.iter().sorted_by(|(_, a), (_, b)| share(b).total_cmp(&share(a))).take(options.top)
    {
        let mut name = planner.graph().node(id).to_string();
        for input in planner.graph().node(id).inputs() {
            name += &format!(" < {:.40}", planner.graph().node(input).to_string());
        }
        println!("{cores:5.3} {updates:10.0} {rows:10.0} {:6.1}  {name:.120}", bytes / 1e6);
    }
    let busy = after.iter().zip(before).map(|(after, before)| (after.busy - before.busy).as_secs_f64() / seconds);
    let (busiest, total) = (busy.clone().fold(0.0, f64::max), busy.sum::<f64>());
    println!("{} operators take {all_cores:.2} cores and hold {:.0} MB", costs.len(), all_bytes / 1e6);
    println!(
        "the workers take {total:.2} cores, the busiest {:.2} times the mean",
        busiest * after.len() as f64 / total
    );
}

fn bind(script: &str) -> Catalog {
    let mut catalog = Catalog::default();
    for statement in deltaflow_sql::parse(script).expect("Marrow's SQL parses") {
        let Ok(Statement::Define { edits, .. }) = statement.bind(&catalog, &[], START) else {
            panic!("not a definition")
        };
        edits.iter().for_each(|edit| catalog.edit(edit).expect("it was bound against this catalog"));
    }
    choose_plans(&mut catalog);
    catalog
}

fn convert(catalog: &Catalog, batch: &rehearsal::Batch) -> (TableId, Op, Chunk) {
    let table = catalog.get(batch.table).and_then(Item::as_table).expect("the table exists");
    let column = |field: &Field| match (batch.rows.column_by_name(&field.name), field.ty) {
        (None, ty) => Column::repeat(ty.layout(), ValueRef::Null, batch.rows.num_rows()),
        (Some(array), Type::Text) => array.as_string::<i32>().iter().flatten().collect::<Strings>().into(),
        (Some(array), Type::Int8) => array.as_primitive::<Int64Type>().values().to_vec().into(),
        (Some(array), Type::Int4) => {
            array.as_primitive::<Int32Type>().values().iter().map(|&int| int.into()).collect::<Vec<i64>>().into()
        }
        (Some(array), _) => array.as_primitive::<TimestampMicrosecondType>().values().to_vec().into(),
    };
    let rows = Chunk::new(table.fields.iter().map(column).collect(), vec![1; batch.rows.num_rows()]);
    (table.id, if batch.deletes { Op::Delete } else { Op::Upsert }, rows)
}
