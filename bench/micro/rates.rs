//! How many rows each query of TPC-H or Nexmark takes in for each second of one worker's CPU, as a Markdown table.
//!
//! ```sh
//! cargo run --release --bin rates -- tpch
//! ```

use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::rig::{Batch, Rig, Size};
use deltaflow_tests::suites::{Query, Suite, Table, nexmark, tpch};
use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: deltaflow_allocator::CachingAllocator = deltaflow_allocator::CachingAllocator;

const ROWS_PER_TICK: usize = 10_000;
const RUNS: usize = 3;

#[derive(Parser)]
enum Options {
    Tpch {
        #[arg(long, default_value_t = 0.1)]
        scale: f64,
    },
    Nexmark {
        #[arg(long, default_value_t = 500_000)]
        events: usize,
    },
}

fn main() -> Result<()> {
    let suite = match Options::parse() {
        Options::Tpch { scale } => tpch(scale),
        Options::Nexmark { events } => nexmark(events, 10_000),
    };
    let ticks = suite.tables.iter().map(|table| table.rows.len()).sum::<usize>().div_ceil(ROWS_PER_TICK);
    // Each tick has the next slice of every table. Then the oldest fifth is deleted in the same way.
    let slices = |op, tick: usize| {
        let slice =
            |table: &Table| table.batch(op, table.rows.len() * tick / ticks..table.rows.len() * (tick + 1) / ticks);
        suite.tables.iter().map(slice).filter(|batch| !batch.rows.is_empty()).collect_vec()
    };
    let inserts = (0..ticks).map(|tick| slices(Op::Upsert, tick)).collect_vec();
    let deletes = (0..ticks.div_ceil(5)).map(|tick| slices(Op::Delete, tick)).collect_vec();

    println!("| view | thousand inserts | thousand deletes |\n| --- | ---: | ---: |");
    let each = suite.queries.iter().map(|query| (&*query.name, std::slice::from_ref(query)));
    for (name, queries) in [("none", &[][..])].into_iter().chain(each).chain([("all", &suite.queries[..])]) {
        let run = |_| start(&suite, queries).map(|mut rig| (rate(&mut rig, &inserts), rate(&mut rig, &deletes)));
        let (inserted, deleted) = (0..RUNS).map(run).collect::<Result<(Vec<_>, Vec<_>)>>()?;
        println!("| {name} | {:.0} | {:.0} |", median(inserted) / 1e3, median(deleted) / 1e3);
    }
    Ok(())
}

fn start(suite: &Suite, queries: &[Query]) -> Result<Rig> {
    let mut rig = Rig::start(Size::one_process(1), CommitTime(1));
    let tables = suite.tables.iter().map(|table| format!("CREATE TABLE {} ({})", table.name, table.columns));
    let views = queries.iter().map(|query| format!("CREATE MATERIALIZED VIEW {} AS {}", query.name, query.sql));
    tables.chain(views).try_for_each(|statement| rig.define(&statement))?;
    rig.settle();
    Ok(rig)
}

/// In rows for each second of the engine's CPU.
fn rate(rig: &mut Rig, ticks: &[Vec<Batch>]) -> f64 {
    let before = engine_cpu();
    for batches in ticks {
        rig.tick(CommitTime(rig.time().0 + 50), batches);
        rig.settle();
    }
    let rows: usize = ticks.iter().flatten().map(|batch| batch.rows.len()).sum();
    rows as f64 / (engine_cpu() - before).as_secs_f64()
}

/// Of every thread but this one, which parses the rows and keeps the answers.
fn engine_cpu() -> Duration {
    let used = |clock| Duration::try_from(clock_gettime(clock)).expect("CPU time is not negative");
    let own = used(ClockId::ThreadCPUTime);
    used(ClockId::ProcessCPUTime).saturating_sub(own)
}

fn median(mut rates: Vec<f64>) -> f64 {
    rates.sort_by(f64::total_cmp);
    rates[rates.len() / 2]
}
