//! Compares a key table with runs, and with a bare hash table that shows what the memory system allows.
//!
//! Each tick upserts rows like Marrow's manifests, with 8% deletes and 8% new keys, and probes as many keys. Half of the
//! upserts and probes follow Zipf's law. The designs take turns at every tick, and their answers must agree.
//!
//! `cargo bench --bench key_table -- --keys 20000000 --lag 1`

use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use deltaflow_ir::{Probe, ProbeBound, ProbeLimit};
use deltaflow_model::{Chunk, Column, CommitTime, Layout, ValueRef, prefetch};
use deltaflow_state::{
    Arrangement, ArrangementReader, HeldRows, KeyRevision, MemoryBudget, PIECE_WEIGHT, Run, StateFormat, StateImage,
    TableSizes,
};
use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: deltaflow_allocator::CachingAllocator = deltaflow_allocator::CachingAllocator;

const LAYOUTS: [Layout; 7] = {
    use Layout::{Bytes, Word};
    [Word, Word, Word, Bytes, Word, Word, Word]
};
const SERVICES: [&str; 3] = ["economy", "standard", "express"];
const TICK_MILLIS: u64 = 50;
const ALL_COLUMNS: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 4_000_000)]
    keys: u64,
    /// Makes keys serial numbers, and not 60-bit barcodes.
    #[arg(long)]
    serial: bool,
    #[arg(long, default_value_t = 200)]
    ticks: u64,
    /// The changes in a tick, and the probes.
    #[arg(long, default_value_t = 20_000)]
    rows: usize,
    /// The most rows that are applied or probed at once.
    #[arg(long, default_value_t = PIECE_WEIGHT)]
    piece: usize,
    /// How many ticks old the probed time is. Nothing is measured until so many have passed.
    #[arg(long, default_value_t = 1)]
    lag: u64,
    /// Makes an image of the key table after every so many ticks.
    #[arg(long)]
    image_every: Option<u64>,
    /// Holds a snapshot of the key table from the first tick on, and scans it at the end.
    #[arg(long)]
    backfill: bool,
    /// Leaves out the runs.
    #[arg(long)]
    no_runs: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// One way to keep the rows.
trait Design {
    /// Applies one change to each key, and returns the changes to the rows.
    fn upsert(&mut self, time: CommitTime, changes: &Chunk) -> Chunk;
    /// The rows that `keys` had just `before` a time, or `None` if the design cannot tell.
    fn probe(&mut self, before: CommitTime, keys: &Chunk) -> Option<Chunk>;
    /// Gives up the times `before` this one.
    fn advance(&mut self, before: CommitTime);
    fn bytes(&self) -> usize;
}

#[derive(Default)]
struct Costs {
    load: Duration,
    updates: Duration,
    probes: Duration,
    worst_tick: Duration,
    loaded_bytes: usize,
}

fn main() {
    let options = Options::parse();
    let format = StateFormat::unique(&LAYOUTS, &[0], &[]);
    let memory = MemoryBudget::unbounded();
    let table =
        Arrangement::key_table(format.alike(), &memory, CommitTime(0), StateImage::default(), TableSizes::USUAL);
    let slots = options.keys as usize + options.ticks as usize * options.rows / 10;
    let mut designs: Vec<(&str, Box<dyn Design>, Costs)> = vec![
        ("key table", Box::new(Arranged { arrangement: table.clone(), reader: None }), Costs::default()),
        ("bare hash table", Box::new(Bare::new(slots)), Costs::default()),
    ];
    let runs = Arrangement::new(format.alike(), &MemoryBudget::unbounded(), CommitTime(0));
    if !options.no_runs {
        designs.push(("runs", Box::new(Arranged { arrangement: runs.clone(), reader: None }), Costs::default()));
    }
    let mut traffic = Traffic { rng: Rng::with_seed(options.seed), keys: 0, serial: options.serial };
    let time = |tick: u64| CommitTime(1 + tick * TICK_MILLIS);

    let mut loaded_checksum = 0_u64;
    while traffic.keys < options.keys {
        let rows = (options.keys - traffic.keys).min(PIECE_WEIGHT as u64) as usize;
        let changes = traffic.changes(rows, 1.0);
        loaded_checksum = loaded_checksum.wrapping_add(changes.checksum());
        for (_, design, costs) in &mut designs {
            timed(&mut costs.load, || design.upsert(time(0), &changes));
            costs.loaded_bytes = design.bytes();
        }
    }
    if options.lag > 0 {
        designs.iter_mut().for_each(|(_, design, _)| design.advance(time(1)));
    }
    let backfill = options.backfill.then(|| table.reader(time(0)).before(time(1)));
    let mut images = Images::default();
    if options.image_every.is_some() {
        images.make(&table, time(1));
        images = Images { runs: images.runs, ..Images::default() };
    }

    let mut counts = [0; 2];
    let load_merges = merge_time();
    let mut earlier_merges = load_merges;
    for tick in 1..=options.lag + options.ticks {
        let pieces = options.rows.div_ceil(options.piece);
        let changes = Vec::from_iter((0..pieces).map(|_| traffic.changes(options.rows / pieces, 0.08)));
        let probes = Vec::from_iter((0..pieces).map(|_| traffic.changes(options.rows / pieces, 0.0)));
        let before = time((tick + 1).saturating_sub(options.lag).max(1));
        let mut answers = [Vec::new(), Vec::new()];
        for (_, design, costs) in &mut designs {
            let started = costs.updates;
            let mut update = |changes| timed(&mut costs.updates, || design.upsert(time(tick), changes));
            answers[0].push(checksum(changes.iter().map(&mut update)));
            if options.lag > 0 {
                timed(&mut costs.updates, || design.advance(before));
            }
            costs.worst_tick = costs.worst_tick.max(costs.updates - started);
            let found = probes.iter().map(|keys| timed(&mut costs.probes, || design.probe(before, keys)));
            answers[1].extend(found.collect::<Option<Vec<_>>>().map(checksum));
            if tick <= options.lag {
                *costs = Costs { load: costs.load, loaded_bytes: costs.loaded_bytes, ..Costs::default() };
            }
        }
        assert!(answers.iter().all(|all| all.iter().all(|it| *it == all[0])), "the designs disagree at tick {tick}");
        if tick <= options.lag {
            earlier_merges = merge_time();
        } else {
            counts[0] += changes.iter().map(Chunk::len).sum::<usize>();
            counts[1] += probes.iter().map(Chunk::len).sum::<usize>();
        }
        if options.image_every.is_some_and(|every| tick % every == 0) {
            images.make(&table, time(tick + 1));
        }
    }

    if let Some((_, _, runs)) = designs.get_mut(2) {
        runs.load += load_merges;
        runs.updates += merge_time().saturating_sub(earlier_merges);
    }
    let each = |total: Duration, count: usize| total.as_nanos() as f64 / count as f64;
    println!("| design | load, ns | update, ns | probe, ns | worst tick, ms | bytes a key: loaded | at the end |");
    for (name, design, costs) in &designs {
        println!(
            "| {name} | {:.0} | {:.0} | {:.0} | {:.1} | {:.1} | {:.1} |",
            each(costs.load, options.keys as usize),
            each(costs.updates, counts[0]),
            each(costs.probes, counts[1]),
            costs.worst_tick.as_secs_f64() * 1e3,
            costs.loaded_bytes as f64 / options.keys as f64,
            design.bytes() as f64 / table.size().rows as f64,
        );
    }
    for (name, span, limit) in [("ten keys", 10, None), ("the first ten rows from a key on", i64::MAX, Some(10))] {
        const RANGES: usize = 2000;
        let mut cpu = [Duration::ZERO; 2];
        let snapshots = [&table, &runs].map(Arrangement::latest);
        for _ in 0..RANGES {
            let first = traffic.changes(1, 0.0).column(0).words()[0];
            let bound = |key: i64| Some(ProbeBound { values: vec![key.into()], is_inclusive: true });
            let probe = Probe {
                prefixes: Chunk::new(Vec::new(), vec![1]),
                start: bound(first),
                end: bound(first.saturating_add(span)),
                limit: limit.map(|rows| ProbeLimit { rows, is_backwards: false }),
                placed_by: None,
            };
            cpu.iter_mut().zip(&snapshots).for_each(|(cpu, rows)| _ = timed(cpu, || rows.probe(&probe, usize::MAX)));
        }
        println!("a range of {name}: {:.0} ns, and {:.0} in runs", each(cpu[0], RANGES), each(cpu[1], RANGES));
    }
    if options.image_every.is_some() {
        println!(
            "images: {:.0} ns and {:.1} bytes an update; the last has {} runs, {:.1} bytes a key",
            each(images.cpu, counts[0]),
            images.written_bytes as f64 / counts[0] as f64,
            images.runs.len(),
            images.runs.iter().map(|run| run.bytes()).sum::<usize>() as f64 / table.size().rows as f64,
        );
    }
    if !images.runs.is_empty() {
        let mut cpu = Duration::ZERO;
        let restore =
            || Arrangement::key_table(format.alike(), &memory, time(0), images.runs.into(), TableSizes::USUAL);
        let size = timed(&mut cpu, restore).size();
        println!(
            "a restore: {:.0} ns and {:.1} bytes a key",
            each(cpu, size.rows),
            size.bytes as f64 / size.rows as f64
        );
    }
    if let Some(snapshot) = backfill {
        let mut cpu = Duration::ZERO;
        let mut pieces = snapshot.scan_ranks(i64::MIN..=i64::MAX);
        assert_eq!(checksum(std::iter::from_fn(|| timed(&mut cpu, || pieces.next()))), loaded_checksum);
        println!("a scan of the first tick: {:.0} ns a row", each(cpu, options.keys as usize));
    }
}

/// Adds to `total` this thread's CPU time during `work`.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let started = cpu_time(ClockId::ThreadCPUTime);
    let result = work();
    *total += cpu_time(ClockId::ThreadCPUTime) - started;
    result
}

/// The CPU time of all other threads so far, which do nothing but merge runs.
fn merge_time() -> Duration {
    cpu_time(ClockId::ProcessCPUTime).saturating_sub(cpu_time(ClockId::ThreadCPUTime))
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn checksum(chunks: impl IntoIterator<Item = Chunk>) -> u64 {
    chunks.into_iter().fold(0, |sum, chunk| sum.wrapping_add(chunk.checksum()))
}

struct Traffic {
    rng: Rng,
    /// How many keys there have been.
    keys: u64,
    serial: bool,
}

impl Traffic {
    /// About this many changes to distinct keys. A share of `new` are of new keys, and unless that is all, as many delete.
    fn changes(&mut self, rows: usize, new: f64) -> Chunk {
        let mut numbers = Vec::from_iter((0..rows).map(|_| self.number(new)));
        numbers.sort_unstable();
        numbers.dedup();
        let serial = self.serial;
        let rng = &mut self.rng;
        let mut words = |word: &dyn Fn(&mut Rng, u64) -> i64| Vec::from_iter(numbers.iter().map(|&it| word(rng, it)));
        // A parcel is booked every 30 microseconds.
        let created_at = |number: u64| 1_800_000_000_000_000 + 30 * number as i64;
        let services = words(&|rng, _| rng.i64(0..3));
        let columns = vec![
            words(&|_, number| if serial { number as i64 } else { (mix(number) >> 4) as i64 }).into(),
            words(&|rng, _| rng.i64(0..2000)).into(),
            words(&|rng, _| rng.i64(0..50_000)).into(),
            Column::from_values(Layout::Bytes, services.into_iter().map(service)),
            words(&|rng, _| rng.i64(50..30_000)).into(),
            words(&|_, number| created_at(number)).into(),
            words(&|rng, number| created_at(number) + rng.i64(1..=3) * 86_400_000_000).into(),
        ];
        let diffs = words(&|rng, _| if new < 1.0 && rng.f64() < new { -1 } else { 1 });
        Chunk::new(columns, diffs)
    }

    fn number(&mut self, new: f64) -> u64 {
        if self.rng.f64() < new {
            self.keys += 1;
            self.keys - 1
        } else if self.rng.bool() {
            self.rng.u64(..self.keys)
        } else {
            // The busy keys are spread over the first million.
            mix((self.keys as f64).powf(self.rng.f64()) as u64) % self.keys.min(1 << 20)
        }
    }
}

fn service(code: i64) -> ValueRef<'static> {
    ValueRef::Bytes(SERVICES[code as usize].as_bytes())
}

fn mix(number: u64) -> u64 {
    Rng::with_seed(number).u64(..)
}

struct Arranged {
    arrangement: Arrangement,
    reader: Option<ArrangementReader>,
}

impl Design for Arranged {
    fn upsert(&mut self, time: CommitTime, changes: &Chunk) -> Chunk {
        let revision = |(row, &diff)| if diff < 0 { KeyRevision::Delete } else { KeyRevision::Take(row) };
        let choose = |_: &HeldRows| (0..).zip(changes.diffs()).map(revision).collect();
        let changes = self.arrangement.revise(time, changes, &Vec::from_iter(changes.positions()), usize::MAX, choose);
        while self.arrangement.help_to_merge() {}
        changes.expect("there is no limit")
    }

    fn probe(&mut self, before: CommitTime, keys: &Chunk) -> Option<Chunk> {
        let snapshot = self.reader.as_ref().map_or_else(|| self.arrangement.latest(), |reader| reader.before(before));
        let in_runs = || snapshot.lookup(&snapshot.format().group_by_key(keys.project([0])));
        Some(snapshot.match_each(keys, &[0], &ALL_COLUMNS).unwrap_or_else(in_runs).rows)
    }

    fn advance(&mut self, before: CommitTime) {
        self.reader.get_or_insert_with(|| self.arrangement.reader(CommitTime(before.0 - 1))).advance_to(before);
        self.arrangement.tidy();
    }

    fn bytes(&self) -> usize {
        self.arrangement.size().bytes
    }
}

/// Open addressing with a row to a cache line. It never grows, and has neither earlier times nor an order.
struct Bare(Vec<Line>);

/// The words of a row, with a code for its service, and then 0 if the line is unused, 1 if it has a row, or else -1.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([i64; 8]);

impl Bare {
    fn new(keys: usize) -> Self {
        Self(vec![Line::default(); 3 * keys / 2])
    }

    /// Returns the rows of `keys`, and passes each key's line to `visit`.
    fn visit(&mut self, keys: &Chunk, mut visit: impl FnMut(usize, &mut Line)) -> Chunk {
        const AHEAD: usize = 32;
        let keys = keys.column(0).words();
        let len = self.0.len();
        let home = |key: i64| ((u128::from(mix(key as u64)) * len as u128) >> 64) as usize;
        let mut found = Vec::with_capacity(keys.len());
        for (row, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(row + AHEAD) {
                prefetch(&self.0[home(later)..len.min(home(later) + 2)]);
            }
            let mut at = home(key);
            while self.0[at].0[7] != 0 && self.0[at].0[0] != key {
                at = if at + 1 == len { 0 } else { at + 1 };
            }
            found.extend(Some(self.0[at]).filter(|line| line.0[7] == 1));
            visit(row, &mut self.0[at]);
        }
        let column = |at: usize| match LAYOUTS[at] {
            Layout::Word => Vec::from_iter(found.iter().map(|line| line.0[at])).into(),
            Layout::Bytes => {
                let codes = Vec::from_iter(found.iter().map(|line| line.0[at] as u32));
                Column::from_values(Layout::Bytes, (0..3).map(service)).gather(&codes)
            }
        };
        Chunk::new(ALL_COLUMNS.map(column).into(), vec![1; found.len()])
    }
}

impl Design for Bare {
    fn upsert(&mut self, _: CommitTime, rows: &Chunk) -> Chunk {
        let old = self.visit(rows, |row, line| {
            for (at, column) in rows.columns().iter().enumerate() {
                line.0[at] = match column.get(row) {
                    ValueRef::Word(word) => word,
                    text => (0..3).find(|&code| service(code) == text).expect("it is a service"),
                };
            }
            line.0[7] = rows.diffs()[row];
        });
        Chunk::concat(&[old.negate(), rows.filter(|row| rows.diffs()[row] > 0)])
    }

    fn probe(&mut self, _: CommitTime, keys: &Chunk) -> Option<Chunk> {
        std::hint::black_box(self.visit(keys, |_, _| {}));
        None
    }

    fn advance(&mut self, _: CommitTime) {}

    fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

#[derive(Default)]
struct Images {
    runs: Vec<Arc<Run>>,
    cpu: Duration,
    written_bytes: usize,
}

impl Images {
    fn make(&mut self, table: &Arrangement, before: CommitTime) {
        let runs =
            timed(&mut self.cpu, || table.reader(CommitTime(before.0 - 1)).before(before).into_image().into_runs());
        let new = runs.iter().filter(|run| !self.runs.iter().any(|old| Arc::ptr_eq(old, run)));
        self.written_bytes += new.map(|run| run.bytes()).sum::<usize>();
        self.runs = runs;
    }
}
