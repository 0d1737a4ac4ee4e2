//! Checks streams in groups against a full copy of every time.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Expiry, Probe, ProbeBound};
use deltaflow_model::{Chunk, CommitTime, Diff, Layout, Value};
use fastrand::Rng;

use crate::format::rank::{KeyRank, ranks};
use crate::run::RunRole;
use crate::{
    Arrangement, ArrangementReader, KeyGroup, MemoryBudget, Snapshot, StateFormat, StateImage, StreamWriter, TableSizes,
};

const LAYOUTS: [Layout; 3] = [Layout::Word, Layout::Bytes, Layout::Word];
const EXPIRY: Expiry = Expiry { column: 2, retention: Duration::from_millis(40) };

type Content = BTreeMap<Vec<Value>, Diff>;

/// A stream, a table that shares its group, and what the stream should hold.
struct Scenario {
    rng: Rng,
    group: KeyGroup,
    stream: Arrangement,
    writer: StreamWriter,
    table: Arrangement,
    now: u64,
    content: Content,
    /// A reader that lags, with the content after each time that it may still read.
    reader: ArrangementReader,
    history: BTreeMap<u64, Content>,
    snapshots: Vec<(u64, Snapshot, Content)>,
}

impl Scenario {
    fn restore(rng: Rng, memory: &Arc<MemoryBudget>, sizes: TableSizes, now: u64, image: StateImage) -> Self {
        let group = KeyGroup::new(&format(), memory, sizes);
        let stream = Arrangement::member(format(), &group, CommitTime(now), image);
        stream.number_rows(true);
        let writer = StreamWriter::new(&stream, CommitTime(now));
        let table = StateFormat::unique(&[Layout::Bytes], &[0], &[]);
        let table = Arrangement::member(table, &group, CommitTime(now), StateImage::default());
        let reader = stream.reader(CommitTime(now));
        let content = content_of(stream.latest().scan());
        let history = [(now, content.clone())].into();
        Self { rng, group, stream, writer, table, now, content, reader, history, snapshots: Vec::new() }
    }

    fn new(memory: &Arc<MemoryBudget>, sizes: TableSizes) -> Self {
        Self::restore(Rng::with_seed(1), memory, sizes, 1000, StateImage::default())
    }

    /// Keys drift, so that ids are freed and given to others.
    fn key(&mut self) -> Value {
        let number = self.now / 4 + self.rng.u64(..12);
        match self.rng.u8(..40) {
            0 => Value::Null,
            1 => Value::Bytes(vec![7; 2000]),
            2..10 => Value::Bytes(format!("a key that is too long to be inline {number}").into()),
            _ => Value::Bytes(format!("{number}").into()),
        }
    }

    fn row(&mut self) -> Vec<Value> {
        let micros = 1000 * (self.now + 3 - self.rng.u64(..30));
        vec![Value::Word(self.rng.i64(0..2)), self.key(), Value::Word(micros as i64)]
    }

    /// Takes a step with some `changes`, and checks what the writer makes of them.
    fn apply(&mut self, changes: &Chunk) {
        let now = CommitTime(self.now);
        let mut pieces = Vec::from_iter(std::iter::from_fn(|| self.writer.next_due(now)));
        pieces.push(changes.clone());
        let output = self.writer.apply(now, &Chunk::concat(&pieces));
        let expected = content_of([chunk_of(&self.content), changes.clone()].into_iter());
        let is_live = |row: &Vec<Value>| matches!(row[2], Value::Word(micros) if EXPIRY.of(micros) > now);
        self.content = content_of([chunk_of(&self.content), output].into_iter());
        assert_eq!(self.content, Content::from_iter(expected.into_iter().filter(|(row, _)| is_live(row))));
        self.history.insert(self.now, self.content.clone());
        self.stream.complete_before(now.next());
    }

    fn tick(&mut self) {
        let longest = if self.rng.u8(..50) == 0 { 60 } else { 4 };
        self.now += self.rng.u64(1..longest);
        let mut changes = Vec::from_iter((0..self.rng.usize(..12)).map(|_| (self.row(), self.rng.i64(1..3))));
        if self.rng.u8(..10) == 0 {
            let key = self.key();
            let now = CommitTime(self.now);
            let is_purged =
                |row: &Vec<Value>| row[1] == key && matches!(row[2], Value::Word(it) if EXPIRY.of(it) > now);
            changes.extend(
                self.content.iter().filter(|(row, _)| is_purged(row)).map(|(row, copies)| (row.clone(), -copies)),
            );
        }
        self.apply(&Chunk::from_rows(&LAYOUTS, changes));
        let keys = Chunk::from_rows(&[Layout::Bytes], [([Value::Bytes(format!("{}", self.now / 4 + 14).into())], 1)]);
        let old = self.table.latest().scan().map(|rows| rows.filter(|row| row % 3 == 0).negate());
        self.table.apply(CommitTime(self.now), &Chunk::concat(&Vec::from_iter(old.chain([keys]))));
    }

    fn check(&mut self, snapshot: &Snapshot, content: &Content) {
        assert_eq!(&content_of(snapshot.scan()), content);
        let rank = ranks(&Chunk::from_rows(&LAYOUTS, [(self.row(), 1)]), &[1])[0];
        let halves = [KeyRank::MIN..=rank, rank + 1..=KeyRank::MAX].map(|ranks| snapshot.scan_ranks(ranks));
        assert_eq!(&content_of(halves.into_iter().flatten()), content);

        let own = content.keys().filter(|_| self.rng.u8(..8) == 0).cloned().collect::<Vec<_>>();
        let sought = Chunk::from_rows(&LAYOUTS, own.into_iter().chain([self.row(), self.row()]).map(|row| (row, 1)));
        let groups = format().groups(format().sort(&sought));
        let is_sought = |row: &Vec<Value>| sought.column(1).iter().any(|key| key.to_value() == row[1]);
        let expected = Content::from_iter(content.clone().into_iter().filter(|(row, _)| is_sought(row)));
        let found = snapshot.lookup(&groups);
        assert!(found.groups.is_sorted() && found.rows.len() == expected.len());
        assert_eq!(content_of([found.rows].into_iter()), expected);
        assert_eq!(snapshot.count(&groups).iter().sum::<Diff>(), expected.values().sum::<Diff>());
        let matched = format().group_by_key(snapshot.possible_matches(sought.clone(), &[1]));
        let pieces = snapshot.clone().lookup_in_pieces(Rc::new(matched), [0, 1, 2].into());
        assert_eq!(content_of(pieces.map(|found| found.rows)), expected);

        let prefixes = sought.project([1]).with_diffs(vec![1; sought.len()]).consolidate();
        let start = Some(ProbeBound { values: vec![Value::Word(1)], is_inclusive: true });
        let probed = snapshot
            .probe(&Probe { prefixes, start, end: None, limit: None, placed_by: Default::default() }, usize::MAX);
        assert!(content_of(probed.into_iter()).iter().eq(expected.iter().filter(|(row, _)| row[0] == Value::Word(1))));

        // A row that has left is not found at all, and not once with each sign.
        let left = Arrangement::new(snapshot.format_of_retractions(), &MemoryBudget::unbounded(), CommitTime(0));
        left.insert(CommitTime(1), &format().sort(&chunk_of(&expected).negate()));
        let mut staying =
            snapshot.clone().followed_by(left.latest()).lookup_in_pieces(Rc::new(groups), [0, 1, 2].into());
        assert!(staying.all(|found| found.rows.is_empty()));
    }

    /// Does something at random. Returns a stream that has been restored, if that is to take this one's place.
    fn step(&mut self) -> Option<Self> {
        let (time, content) = self.rng.choice(self.history.clone()).unwrap();
        match self.rng.u8(..24) {
            0 | 1 => self.snapshots.push((time, self.reader.before(CommitTime(time + 1)), content)),
            2 => self.snapshots.retain(|_| self.rng.bool()),
            3..7 => {
                self.reader.advance_to(CommitTime(time + 1));
                self.history = self.history.split_off(&time);
            }
            7 => self.stream.tidy(),
            8 => _ = self.stream.erase_undone_rows(CommitTime(self.now)),
            9 => self.stream.number_rows(self.rng.u8(..8) > 0),
            10 => self.check(&self.reader.before(CommitTime(time + 1)), &content),
            11 | 12 => {
                let (time, snapshot, content) = self.rng.choice(&self.snapshots)?.clone();
                self.check(&snapshot, &content);
                let image = StateImage::from(snapshot.into_image().into_runs());
                self.check(&Snapshot::new(format(), image.clone(), CommitTime(time)), &content);
                let (memory, _) = self.group.context();
                let sizes = TableSizes::TINY.up_to([0, 15, 1000, 1000, 1000][self.rng.usize(..5)]);
                let restored = Self::restore(self.rng.fork(), &memory, sizes, time, image);
                assert_eq!(restored.content, content);
                return (self.rng.u8(..6) == 0).then_some(restored);
            }
            _ => self.tick(),
        }
        None
    }
}

#[test]
fn every_held_time_and_every_image_reads_as_a_full_copy_does() {
    let mut numbered = 0;
    let mut mixed = 0;
    for seed in 0..40 {
        println!("seed {seed}");
        let mut scenario =
            Scenario { rng: Rng::with_seed(seed), ..Scenario::new(&MemoryBudget::unbounded(), TableSizes::TINY) };
        for _ in 0..500 {
            scenario = scenario.step().unwrap_or(scenario);
            numbered += usize::from(scenario.stream.holds_keys());
            mixed += usize::from(scenario.stream.holds_keys() && !scenario.stream.latest().is_numbered());
        }
        scenario.snapshots.clear();
        scenario.now += 100;
        scenario.apply(&Chunk::empty(&LAYOUTS));
        scenario.reader.advance_to(CommitTime(scenario.now + 1));
        let Scenario { stream, group, table, .. } = scenario;
        drop(table);
        (0..200).for_each(|_| stream.tidy());
        assert_eq!(group.key_count(), 0);
    }
    assert!(mixed > 1000 && numbered > mixed + 100, "{numbered} steps had numbered rows, and {mixed} plain ones too");
}

#[test]
fn an_image_writes_only_the_blocks_that_gained_a_key_and_lacks_purged_keys() {
    let mut scenario = Scenario::new(&MemoryBudget::unbounded(), TableSizes::USUAL);
    let keys_of = |scenario: &Scenario| {
        let mut runs = scenario.stream.latest().into_image().into_runs();
        runs.retain(|run| run.role() == RunRole::GroupKeys);
        runs
    };
    scenario.now += 1;
    scenario.apply(&parcels(0..10_000, 1));
    let first = keys_of(&scenario);
    scenario.now += 1;
    scenario.apply(&Chunk::concat(&[parcels(10_000..10_100, 1), parcels(0..100, 1)]));
    let second = keys_of(&scenario);
    assert_eq!(Vec::from_iter(first.iter().zip(&second).map(|(old, new)| Arc::ptr_eq(old, new))), [true, true, false]);

    // The reader still holds the purged keys.
    scenario.now += 1;
    scenario.apply(&parcels(200..210, -1));
    scenario.stream.erase_undone_rows(CommitTime(scenario.now));
    assert_eq!(keys_of(&scenario).iter().map(|run| run.len()).sum::<usize>(), 10_090);
    assert_eq!(scenario.group.key_count(), 10_100);
}

#[test]
fn numbered_rows_spill_and_slices_of_them_read_the_disk_about_once() {
    use deltaflow_model::work::{Work, WorkAccount};

    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(8 << 20, folder.path().into());
    memory.pretend_resident(0);
    let mut scenario = Scenario::new(&memory, TableSizes::USUAL);
    let mut rng = Rng::with_seed(1);
    for _ in 0..300 {
        let rows = parcels(0..4000, 1);
        let values = Vec::from_iter(rows.positions().map(|_| rng.i64(..)));
        scenario.writer.apply(CommitTime(1001), &rows.with_columns([&[values.into()], &rows.columns()[1..]].concat()));
        while scenario.stream.help_to_merge() {}
    }
    let snapshot = scenario.stream.latest();
    let bytes = scenario.stream.size().bytes;
    assert!(snapshot.is_numbered() && 3 * scenario.stream.spilled_bytes() > bytes);

    let account = WorkAccount::default();
    let charged = account.charge();
    let mut first = Some(KeyRank::MIN);
    let mut rows = 0;
    let mut slices = 0;
    while let Some(from) = first {
        let last = snapshot.rank_after(from, 20_000).unwrap_or(KeyRank::MAX);
        rows += snapshot.scan_ranks(from..=last).map(|rows| rows.len()).sum::<usize>();
        first = last.checked_add(1);
        slices += 1;
    }
    drop(charged);
    let read_bytes = account.counts()[Work::DiskReadBytes] as usize;
    assert!(rows == 1_200_000 && slices > 40 && read_bytes < 5 * bytes, "{slices} slices read {read_bytes} of {bytes}");
}

#[test]
fn a_slice_of_keys_that_have_many_rows_each_comes_in_small_pieces() {
    let folder = tempfile::tempdir().unwrap();
    let mut scenario = Scenario::new(&MemoryBudget::new(1 << 30, folder.path().into()), TableSizes::USUAL);
    let rows = parcels(0..10_000, 1);
    for value in 0..12 {
        let values = vec![value; rows.len()];
        scenario.writer.apply(CommitTime(1001), &rows.with_columns([&[values.into()], &rows.columns()[1..]].concat()));
    }
    let snapshot = scenario.stream.latest();
    let middle = snapshot.rank_after(KeyRank::MIN, 60_000).unwrap();
    let slices = [KeyRank::MIN..=middle, middle + 1..=KeyRank::MAX].map(|ranks| snapshot.scan_ranks(ranks));
    let pieces = Vec::from_iter(slices.into_iter().flatten().map(|rows| rows.len()));
    assert!(snapshot.is_numbered() && pieces.iter().sum::<usize>() == 120_000);
    assert!(pieces.iter().all(|&rows| rows <= crate::PIECE_WEIGHT / 2), "{pieces:?}");
}

fn format() -> StateFormat {
    StateFormat::stream(&LAYOUTS, &[1], EXPIRY)
}

/// A row for each of some keys.
fn parcels(numbers: std::ops::Range<i64>, diff: Diff) -> Chunk {
    let row = |number| ([Value::Word(0), Value::Bytes(format!("P{number}").into()), Value::Word(1_000_000)], diff);
    Chunk::from_rows(&LAYOUTS, numbers.map(row))
}

fn chunk_of(content: &Content) -> Chunk {
    Chunk::from_rows(&LAYOUTS, content.iter().map(|(row, &copies)| (row, copies)))
}

fn content_of(pieces: impl Iterator<Item = Chunk>) -> Content {
    let mut content = Content::new();
    for rows in pieces {
        for (row, &diff) in rows.diffs().iter().enumerate() {
            *content.entry(rows.row(row).map(|value| value.to_value()).collect()).or_default() += diff;
        }
    }
    content.retain(|_, copies| *copies != 0);
    content
}
