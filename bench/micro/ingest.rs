//! Measures the log alone, in a real folder: the latency of a receipt, the CPU used, and the speed of replay.
//!
//! `cargo bench -p deltaflow-log -- --batches 40000 --rows 10 --producers 39000`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_log::{Batch, Clock, Log, Origin, Sequencer, SystemClock, Writer};
use deltaflow_model::{Chunk, Column, Field, Layout, Op, Result, Table, TableId, Type, ValueRef};
use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Options {
    /// Batches a second, sent when they are due whatever became of the others.
    #[arg(long, default_value_t = 200)]
    batches: u32,
    /// Rows in each batch.
    #[arg(long, default_value_t = 2000)]
    rows: usize,
    #[arg(long, default_value_t = 4)]
    producers: u32,
    /// How long to run. It should be over 80 seconds, so that there is a base to read.
    #[arg(long, default_value_t = 100)]
    seconds: u32,
    /// Leaves the log here, rather than in a temporary folder.
    #[arg(long)]
    data: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let options = Options::parse();
    let scratch = tempfile::tempdir().expect("a temporary folder");
    let log = Log::open(options.data.as_deref().unwrap_or(scratch.path()))?;
    let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
    let writer = Writer::start(log.clone(), sequencer.link());
    writer
        .change_catalog(CatalogChange { version: 0, edits: vec![Edit::Create(Item::Table(Arc::new(table())))] })
        .await?;

    let mut waits = ingest(&writer, &options).await?;
    waits.sort_unstable();
    let percentile = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    println!("receipts: p50 {:.1?}, p99 {:.1?}, worst {:.1?}", percentile(0.5), percentile(0.99), percentile(1.0));
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("a positive time");
    println!("cores, making the rows included: {:.2}", cpu.as_secs_f64() / f64::from(options.seconds));
    drop(sequencer);

    let started = Instant::now();
    let mut rows = 0;
    let mut base = log.base().await?;
    while let Some((.., chunk)) = base.next().await? {
        rows += chunk.len();
    }
    println!("base: {rows} rows in {:.2?}", started.elapsed());

    let started = Instant::now();
    let mut rows = 0;
    let mut reader = log.read_after(base.position.clone());
    for _ in base.position.next..log.ticks.head().await? {
        rows += reader.next().await?.batches.iter().map(|(.., chunk)| chunk.len()).sum::<usize>();
    }
    println!("replay: {rows} rows in {:.2?}", started.elapsed());

    let started = Instant::now();
    Sequencer::start(log, Arc::new(SystemClock), 0).catch_up().await?;
    println!("a sequencer starts in {:.2?}", started.elapsed());
    Ok(())
}

/// How long after it was due each batch had its receipt.
async fn ingest(writer: &Writer, options: &Options) -> Result<Vec<Duration>> {
    let started = Instant::now();
    let mut random = Rng::with_seed(0);
    let mut sends = JoinSet::new();
    let mut waits = Vec::new();
    for number in 0..options.batches * options.seconds {
        let due = started + Duration::from_secs(number.into()) / options.batches;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let producer = format!("scanner-{}", number % options.producers);
        let sequence = (number / options.producers).into();
        let origin = Some(Origin { producer, sequence, digest: random.u64(..), note: None });
        let batch = Batch {
            decoded_by: None,
            defaults_as_of: None,
            fingerprint: None,
            table: TableId(0),
            op: Op::Upsert,
            rows: events(&mut random, options.rows),
            malformed: vec![],
            origin,
        };
        let writer = writer.clone();
        sends.spawn(async move { writer.submit(batch).await.map(|_| due.elapsed()) });
        while let Some(wait) = sends.try_join_next() {
            waits.push(wait.expect("no send panics")?);
        }
    }
    sends.join_all().await.into_iter().chain(waits.into_iter().map(Ok)).collect()
}

fn table() -> Table {
    let columns = [
        ("item", Type::Int8),
        ("device", Type::Int4),
        ("site", Type::Int4),
        ("kind", Type::Text),
        ("at", Type::TimestampTz),
    ];
    Table {
        append_only: true,
        event_time: Some(4),
        lateness: Some(Duration::from_hours(6)),
        retention: Some(Duration::from_hours(8)),
        partition_by: vec![0],
        ..Table::new(
            TableId(0),
            "events",
            columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: false }).into(),
        )
    }
}

fn events(random: &mut Rng, rows: usize) -> Chunk {
    let now = SystemClock.now().expect("the clock is set").as_event_time().0;
    let mut words = |range: std::ops::Range<i64>| {
        Column::from_values(Layout::Word, (0..rows).map(|_| ValueRef::Word(random.i64(range.clone()))))
    };
    let [item, device, site, at] = [0..2_000_000, 0..39_000, 0..400, now - 2_000_000..now].map(&mut words);
    let kinds = ["arrived", "sorted", "loaded", "departed", "delivered"].map(|kind| ValueRef::Bytes(kind.as_bytes()));
    let kind = Column::from_values(Layout::Bytes, (0..rows).map(|_| kinds[random.usize(..kinds.len())]));
    Chunk::new(vec![item, device, site, kind, at], vec![1; rows])
}
