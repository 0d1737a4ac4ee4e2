//! Measures each table for the planner: its rows, its rate of change, and the distinct values of its columns, with
//! the share of each where they are few.
//!
//! Each worker keeps a [`TableSketch`] of its partition of each table. Distinct values are counted by HyperLogLog, whose
//! sketches can be merged, so [`statistics_of`] can combine those of any number of workers, shards and replicas.
//!
//! A sketch also says since when no row has expired, which [`have_kept_rows`] tells a transaction.
//!
//! Invariant: a sketch takes a bounded amount of memory, is never saved, and has no effect on the rows of any view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use deltaflow_ir::{Place, Statistics, TableStatistics};
use deltaflow_model::{Chunk, CommitTime, Table, TableId};
use hyperloglockless::HyperLogLog;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A HyperLogLog of this precision takes 1 KiB and has a standard error of 3%, which is ample for comparing plans.
const PRECISION: u8 = 10;
/// Only this many leading columns are measured, which bounds the memory and the work per row of a wide table.
const MAX_COLUMNS: usize = 64;
/// The rate of change is an exponential moving average with this time constant.
const RATE_WINDOW_MS: f64 = 60_000.0;
/// A generation takes in at least this many rows, so that a tiny table's sketches are not replaced at every tick.
const MIN_GENERATION_ROWS: u64 = 10_000;
/// The values of a column are counted in one row of this many. It is a prime, so that it keeps step with few patterns.
const ROWS_PER_SAMPLE: usize = 61;
/// They are counted only while the column has shown no more values than this, as a kind or a status does.
const MAX_COUNTED_VALUES: usize = 32;
/// With fewer samples than this, one value in a hundred could go unseen, so no shares are given.
const MIN_SAMPLES: u64 = 1000;

/// One worker's measurements of its partition of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableSketch {
    table: TableId,
    partition: TablePartition,
    /// The last tick that the sketch includes.
    as_of: CommitTime,
    rows: i64,
    /// The number of changes, each weighted by how recent it is. At a steady rate it is the changes of one window.
    recent_changes: f64,
    /// The table's primary key, which may be empty.
    key: Vec<usize>,
    /// A HyperLogLog cannot forget a value. So that deleted and expired rows stop counting, a new generation begins
    /// whenever twice as many rows as the partition holds have been inserted, and only two generations are kept.
    current: Generation,
    previous: Option<Generation>,
    /// No row has expired after the first of these times and by the second.
    without_expiry: (CommitTime, CommitTime),
}

/// The part of a table that one worker holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TablePartition {
    shard: usize,
    /// The number of shards among which the table is divided.
    shards: usize,
    worker: usize,
    /// The number of workers in the worker's replica.
    workers: usize,
}

/// The distinct values among the rows that were inserted during some period.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Generation {
    inserted: u64,
    keys: HyperLogLog,
    columns: Vec<HyperLogLog>,
    /// For each column, how many sampled rows had each fingerprint. It is `None` once there are too many.
    samples: Vec<Option<BTreeMap<u16, u64>>>,
}

/// A sketch that a table's operator updates and other threads read.
pub(crate) type SharedSketch = Arc<Mutex<TableSketch>>;

/// The sketches of the tables that the workers of one process are running.
#[derive(Clone, Default)]
pub struct TableSketches(Arc<Mutex<SketchesByTableAndWorker>>);

type SketchesByTableAndWorker = BTreeMap<(TableId, usize), Weak<Mutex<TableSketch>>>;

impl TableSketches {
    /// Copies the sketches of `tables`.
    pub fn read(&self, tables: &[TableId]) -> Vec<TableSketch> {
        let all = self.0.lock();
        let wanted = tables.iter().flat_map(|&table| all.range((table, 0)..=(table, usize::MAX)));
        wanted.filter_map(|(_, sketch)| Some(sketch.upgrade()?.lock().clone())).collect()
    }

    /// Lists a worker's sketch of `table` for as long as its operator runs, in place of any earlier one.
    pub(crate) fn register(&self, sketch: &SharedSketch, table: &Table, place: Place, worker: usize, workers: usize) {
        sketch.lock().partition = match table.replicated {
            true => TablePartition { shard: 0, shards: 1, worker, workers },
            false => TablePartition { shard: place.shard, shards: place.sharding.leaves, worker, workers },
        };
        let mut all = self.0.lock();
        all.retain(|_, sketch| sketch.strong_count() > 0);
        all.insert((table.id, worker), Arc::downgrade(sketch));
    }
}

impl TableSketch {
    /// The table that was measured.
    pub fn table(&self) -> TableId {
        self.table
    }

    /// The last tick that the sketch includes.
    pub fn as_of(&self) -> CommitTime {
        self.as_of
    }

    /// Starts the sketch of a partition that has about `estimated_rows`, from the first pieces of its `content`.
    pub(crate) fn new(
        table: &Table,
        now: CommitTime,
        estimated_rows: usize,
        content: impl Iterator<Item = Chunk>,
    ) -> Self {
        /// This many rows take about a millisecond to read, and cover the whole of a table of reference data.
        const MAX_SAMPLED_ROWS: i64 = 20_000;
        let mut sketch = Self {
            table: table.id,
            partition: TablePartition::default(),
            as_of: now,
            rows: 0,
            recent_changes: 0.0,
            key: table.key.clone(),
            current: Generation::new(table.fields.len().min(MAX_COLUMNS)),
            previous: None,
            without_expiry: (now, now),
        };
        for piece in content {
            sketch.record(&piece);
            if sketch.rows >= MAX_SAMPLED_ROWS {
                sketch.rows = sketch.rows.max(estimated_rows as i64);
                break;
            }
        }
        Self { recent_changes: 0.0, ..sketch }
    }

    /// Moves on to the tick at `now`.
    pub(crate) fn advance_to(&mut self, now: CommitTime) {
        let elapsed_ms = now.since(self.as_of).as_millis() as f64;
        self.recent_changes *= RATE_WINDOW_MS / (RATE_WINDOW_MS + elapsed_ms);
        self.as_of = now;
    }

    /// Takes in some changes to the table.
    pub(crate) fn record(&mut self, changes: &Chunk) {
        let inserted: i64 = changes.diffs().iter().filter(|&&diff| diff > 0).sum();
        let net: i64 = changes.diffs().iter().sum();
        self.rows += net;
        self.recent_changes += (2 * inserted - net) as f64;
        if inserted == 0 {
            return;
        }
        if self.current.inserted >= MIN_GENERATION_ROWS.max(2 * self.rows.max(0) as u64) {
            let next = Generation::new(self.current.columns.len());
            self.previous = Some(std::mem::replace(&mut self.current, next));
        }

        // The values of retracted rows are added too. They were in the table until now, and skipping them costs more.
        let first_sample = (self.current.inserted % ROWS_PER_SAMPLE as u64) as usize;
        self.current.inserted += inserted as u64;
        let mut hashes = vec![0; changes.len()];
        let add = |counter: &mut HyperLogLog, columns: &[usize], hashes: &mut [u64]| {
            hashes.fill(TableStatistics::SEED);
            columns.iter().for_each(|&column| changes.column(column).mix_into(hashes));
            hashes.iter().for_each(|&hash| counter.insert_hash(hash));
        };
        for (column, (counter, samples)) in self.current.columns.iter_mut().zip(&mut self.current.samples).enumerate() {
            add(counter, &[column], &mut hashes);
            let sampled = hashes.iter().skip(first_sample).step_by(ROWS_PER_SAMPLE);
            count_samples(samples, sampled.map(|&hash| (TableStatistics::fingerprint(hash), 1)));
        }
        if !self.key.is_empty() {
            add(&mut self.current.keys, &self.key, &mut hashes);
        }
    }
}

/// Adds `more` counts of fingerprints to a column's `samples`, or gives those up if they become too many.
fn count_samples(samples: &mut Option<BTreeMap<u16, u64>>, more: impl IntoIterator<Item = (u16, u64)>) {
    let Some(counts) = samples else { return };
    more.into_iter().for_each(|(fingerprint, count)| *counts.entry(fingerprint).or_default() += count);
    samples.take_if(|counts| counts.len() > MAX_COUNTED_VALUES);
}

/// Takes the rows that have `expired` by `now` into `sketch` as they pass.
pub(crate) fn record_expiry(
    sketch: &SharedSketch,
    now: CommitTime,
    mut expired: impl Iterator<Item = Chunk> + 'static,
) -> Box<dyn Iterator<Item = Chunk>> {
    let sketch = Arc::clone(sketch);
    sketch.lock().advance_to(now);
    Box::new(std::iter::from_fn(move || {
        let piece = expired.next();
        match &piece {
            Some(rows) if rows.is_empty() => {}
            Some(rows) => {
                let mut sketch = sketch.lock();
                sketch.record(rows);
                sketch.without_expiry = (now, now);
            }
            None => sketch.lock().without_expiry.1 = now,
        }
        piece
    }))
}

/// Whether no row of these `tables` has expired after `from` and by `through`. It is false if a worker has lost a row since,
/// or has started since, and no other speaks for its partition. It is `None` if some partition has yet to be heard from.
pub fn have_kept_rows(
    sketches: &[TableSketch],
    tables: &[TableId],
    from: CommitTime,
    through: CommitTime,
) -> Option<bool> {
    let has_kept = |&table: &TableId| {
        let vouches =
            |it: &&TableSketch| it.table == table && it.without_expiry.0 <= from && it.without_expiry.1 >= through;
        let partitions = BTreeSet::from_iter(sketches.iter().filter(vouches).map(|it| it.partition));
        // Replicas of different sizes divide a shard differently, and any one division will do.
        let is_whole = |it: &&TablePartition| {
            (0..it.workers).all(|worker| partitions.contains(&TablePartition { worker, ..**it }))
        };
        let shards = partitions.iter().filter(is_whole).map(|it| (it.shards, it.shard)).unique();
        shards.counts_by(|(shards, _)| shards).into_iter().any(|(shards, whole)| shards == whole)
    };
    if tables.iter().all(has_kept) {
        return Some(true);
    }
    sketches.iter().any(|it| it.without_expiry.0 > from).then_some(false)
}

impl Generation {
    fn new(columns: usize) -> Self {
        let counter = HyperLogLog::seeded(PRECISION, 0);
        Self {
            inserted: 0,
            columns: vec![counter.clone(); columns],
            keys: counter,
            samples: vec![Some(BTreeMap::new()); columns],
        }
    }

    /// Adds the rows of `other`. A column that only one of the two has is dropped.
    fn merge(mut self, other: Self) -> Self {
        self.inserted += other.inserted;
        self.columns.truncate(other.columns.len());
        let counters = self.columns.iter_mut().zip(&other.columns).chain([(&mut self.keys, &other.keys)]);
        counters.for_each(|(own, other)| own.union(other).expect("all sketches have the same precision"));
        self.samples.truncate(other.samples.len());
        for (own, other) in self.samples.iter_mut().zip(other.samples) {
            match other {
                Some(counts) => count_samples(own, counts),
                None => *own = None,
            }
        }
        self
    }
}

/// Estimates the statistics of whole tables from the `sketches` of some of their partitions. Sketches of the same
/// partition from several replicas count once.
pub fn statistics_of(sketches: Vec<TableSketch>) -> Statistics {
    let by_table = sketches.into_iter().into_group_map_by(|sketch| sketch.table);
    by_table.into_iter().map(|(table, sketches)| (table, combine(sketches))).collect()
}

/// Combines at least one sketch of one table.
fn combine(mut sketches: Vec<TableSketch>) -> TableStatistics {
    /// A column with more values than this fraction of the rows seen is taken to gain values as the table gains rows.
    /// Any other is taken to have shown all its values.
    const GROWING_FRACTION: f64 = 0.1;

    // Keep the latest sketch of each partition. Replicas of different sizes divide a shard differently, so only the
    // division of the replica with the latest sketch counts.
    sketches.sort_by_key(|sketch| std::cmp::Reverse(sketch.as_of));
    let mut workers_of_shard = BTreeMap::new();
    let is_same_division = |&TableSketch { partition, .. }: &TableSketch| {
        *workers_of_shard.entry(partition.shard).or_insert(partition.workers) == partition.workers
    };
    let sketches =
        sketches.into_iter().filter(is_same_division).unique_by(|it| (it.partition.shard, it.partition.worker));
    let sketches = Vec::from_iter(sketches);

    // Scale the counts from the partitions that were heard from to the whole table.
    let share: f64 = sketches.iter().map(|it| 1.0 / (it.partition.shards * it.partition.workers).max(1) as f64).sum();
    let rows = (sketches.iter().map(|sketch| sketch.rows.max(0) as f64).sum::<f64>() / share).round();
    let changes = sketches.iter().map(|sketch| sketch.recent_changes).sum::<f64>() / share;
    let has_key = !sketches[0].key.is_empty();
    let generations = sketches.into_iter().flat_map(|sketch| sketch.previous.into_iter().chain([sketch.current]));
    let seen = generations.reduce(Generation::merge).expect("there is a sketch");
    let rows_seen = if has_key { seen.keys.count() as f64 } else { seen.inserted as f64 }.max(1.0);
    let distinct = |counter: &HyperLogLog| {
        let values = counter.count() as f64;
        let scaled = if values > GROWING_FRACTION * rows_seen { values * rows / rows_seen } else { values };
        scaled.min(rows).round() as u64
    };
    let shares = |samples: Option<BTreeMap<u16, u64>>| {
        let total: u64 = samples.iter().flat_map(BTreeMap::values).sum();
        let share = |(fingerprint, count)| (fingerprint, (count * u64::from(TableStatistics::WHOLE) / total) as u32);
        samples.filter(|_| total >= MIN_SAMPLES).into_iter().flatten().map(share).collect()
    };
    TableStatistics {
        rows: rows as u64,
        changes_per_minute: (changes * 60_000.0 / RATE_WINDOW_MS) as u64,
        distinct: seen.columns.iter().map(distinct).collect(),
        shares: seen.samples.into_iter().map(shares).collect(),
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::Sharding;
    use deltaflow_model::{Field, Layout, Type, Value};

    use super::*;

    /// A table of `(id, id / 50, id % 100)`, of whose rows each of 2 shards has half.
    fn sketch(shard: usize) -> TableSketch {
        let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
        let table = Table::new(TableId(1), "", vec![field; 3]);
        let sketch = Arc::new(Mutex::new(TableSketch::new(&table, CommitTime(0), 0, std::iter::empty())));
        let place = Place { sharding: Sharding { leaves: 2, root_shards: 0 }, shard };
        TableSketches::default().register(&sketch, &table, place, 0, 1);
        sketch.lock().clone()
    }

    fn rows(ids: impl Iterator<Item = i64>, diff: i64) -> Chunk {
        Chunk::from_rows(&[Layout::Word; 3], ids.map(|id| ([id, id / 50, id % 100].map(Value::Word), diff)))
    }

    #[track_caller]
    fn assert_within(factor: f64, measured: u64, expected: u64) {
        let ratio = measured as f64 / expected as f64;
        assert!(ratio <= factor && ratio >= 1.0 / factor, "{measured} is far from {expected}");
    }

    #[test]
    fn replicas_count_once_and_missing_shards_are_extrapolated() {
        let [first, second] = [0, 1].map(|shard| {
            let mut sketch = sketch(shard);
            sketch.record(&rows((0..50_000).map(|id| id + 50_000 * shard as i64), 1));
            sketch
        });
        for heard in [vec![first.clone(), second, first.clone()], vec![first]] {
            let measured = combine(heard);
            assert_eq!(measured.rows, 100_000);
            assert_within(1.15, measured.distinct[0], 100_000);
            assert_within(1.15, measured.distinct[2], 100);
        }
    }

    #[test]
    fn the_values_of_a_column_that_has_few_get_their_shares() {
        let mut sketch = sketch(0);
        for first in (0..200_000).step_by(500) {
            let row = |id: i64| ([id, (id % 8).min(2), id % 100].map(Value::Word), 1);
            sketch.record(&Chunk::from_rows(&[Layout::Word; 3], (first..first + 500).map(row)));
        }
        let measured = combine(vec![sketch]);
        let permille =
            |column, value| Some((1e3 * measured.share_of(column, Layout::Word, &Value::Word(value))?) as u64);
        assert_within(1.2, permille(1, 0).unwrap(), 125);
        assert_within(1.2, permille(1, 2).unwrap(), 750);
        assert_eq!([permille(1, 3), permille(2, 0)], [Some(0), None]);
    }

    #[test]
    fn expired_rows_stop_counting() {
        let mut sketch = sketch(0);
        sketch.partition.shards = 1;
        for second in 0..600 {
            sketch.advance_to(CommitTime(1000 * second as u64));
            sketch.record(&rows(second * 1000..(second + 1) * 1000, 1));
            sketch.record(&rows((second - 10).max(0) * 1000..(second - 9).max(0) * 1000, -1));
        }
        let measured = combine(vec![sketch]);
        assert_eq!(measured.rows, 10_000);
        assert_within(1.1, measured.changes_per_minute, 120_000);
        assert_within(1.15, measured.distinct[0], 10_000);
        assert_within(5.0, measured.distinct[1], 200);
    }
}
