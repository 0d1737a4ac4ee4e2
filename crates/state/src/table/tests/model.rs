//! Drives a table with random changes, readers and images, beside a map for each time.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Layout, SortKey, Value};
use fastrand::Rng;
use itertools::Itertools;

use crate::KeyGroup;
use crate::format::rank::KeyRank;
use crate::format::{Groups, StateFormat};
use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::table::{KeyTable, TableImage, TableReader, TableSizes, TableSnapshot};

/// The row of each key.
pub(super) type Content = BTreeMap<Vec<Value>, Vec<Value>>;

pub(super) struct Scenario {
    pub(super) rng: Rng,
    pub(super) traffic: Traffic,
    pub(super) table: KeyTable,
    /// The time that is being written.
    pub(super) time: CommitTime,
    pub(super) content: Content,
    /// The content just before each time.
    history: Vec<Content>,
    readers: Vec<(TableReader, u64)>,
    snapshots: Vec<(TableSnapshot, u64)>,
    /// Images that have been asked for and not yet made.
    images: Vec<(TableImage, u64)>,
    /// How likely a change is to be a deletion. It varies, so that the table fills and empties.
    deletions: f32,
    memory: Arc<MemoryBudget>,
}

/// Makes keys and rows, and checks reads of them.
#[derive(Clone)]
pub(super) struct Traffic {
    seed: u64,
    format: Arc<StateFormat>,
    keys: u64,
    max_changes: usize,
}

impl Scenario {
    pub(super) fn new(seed: u64, sizes: TableSizes) -> Self {
        let mut rng = Rng::with_seed(seed);
        let width = if seed % 25 == 7 { 70 } else { rng.usize(1..6) };
        let layouts = Vec::from_iter((0..width).map(|_| if rng.u8(..3) == 0 { Layout::Bytes } else { Layout::Word }));
        let mut key = Vec::from_iter(0..width);
        rng.shuffle(&mut key);
        key.truncate([0, 1, 1, 1, 1, 2, 2, 3][rng.usize(..8)]);
        let order = [SortKey { column: rng.usize(..width), descending: rng.bool(), nulls_first: rng.bool() }];
        let format = Arc::new(StateFormat::unique(&layouts, &key, &order));
        let group = KeyGroup::new(&format, &MemoryBudget::unbounded(), sizes);
        Self::in_group(seed, rng, format, &group)
    }

    /// Another table in this one's group, whose keys are drawn from the same ones.
    pub(super) fn neighbour(&self, seed: u64) -> Self {
        let format = Arc::clone(&self.traffic.format);
        Self::in_group(self.traffic.seed, Rng::with_seed(seed), format, &self.table.group())
    }

    fn in_group(seed: u64, mut rng: Rng, format: Arc<StateFormat>, group: &KeyGroup) -> Self {
        let (memory, sizes) = group.context();
        let table = KeyTable::new(&format, group);
        // The log soon passes the position at which links wrap around.
        let start = (1 << u32::BITS) - (8 << sizes.log_chunk_bits) + 1;
        table.0.store.write().log.head = start;
        table.0.store.write().log.tail = start;
        Self {
            traffic: Traffic { seed, format, keys: [5, 40, 200][rng.usize(..3)], max_changes: 30 },
            rng,
            table,
            time: CommitTime(0),
            content: Content::new(),
            history: vec![Content::new()],
            readers: Vec::new(),
            snapshots: Vec::new(),
            images: Vec::new(),
            deletions: 0.1,
            memory,
        }
    }

    pub(super) fn with_keys(mut self, keys: u64, max_changes: usize) -> Self {
        self.traffic.keys = keys;
        self.traffic.max_changes = max_changes;
        self
    }

    /// Does one thing at random, and then checks a read.
    pub(super) fn step(&mut self) {
        let now = self.time.0;
        let rng = &mut self.rng;
        match rng.u8(..100) {
            0..40 => self.write(),
            40..60 => self.tick(),
            60..63 => self.readers.push((self.table.reader(self.time.next()), now + 1)),
            63..65 => self.readers.extend(rng.choice(&self.readers).cloned()),
            65..71 => drop(take_any(rng, &mut self.readers)),
            71..75 if let Some((mut reader, since)) = take_any(rng, &mut self.readers) => {
                let since = rng.u64(since..=now + 1);
                reader.advance_to(CommitTime(since));
                self.readers.push((reader, since));
            }
            75..79 if let Some((reader, since)) = rng.choice(&self.readers) => {
                let before = rng.u64(*since..=now + 1);
                self.snapshots.push((reader.before(CommitTime(before)), before));
            }
            79..82 => self.snapshots.push((self.table.reader(self.time.next()).before(self.time.next()), now + 1)),
            82..87 => drop(take_any(rng, &mut self.snapshots)),
            87..91 => {
                let snapshot = self.table.reader(self.time.next()).before(self.time.next());
                self.images.push((snapshot.image(), now + 1));
                self.tick();
            }
            91 if let Some((snapshot, before)) = rng.choice(&self.snapshots).filter(|it| it.1 <= now) => {
                self.images.push((snapshot.image(), *before));
            }
            92..97 if let Some((image, before)) = take_any(rng, &mut self.images) => self.check_image(&image, before),
            97 => self.deletions = [0.0, 0.1, 0.5, 0.95][rng.usize(..4)],
            _ => self.table.tidy(),
        }

        let rng = &mut self.rng;
        let (snapshot, before) = match rng.u8(..4) {
            0 | 1 if let Some(held) = rng.choice(&self.snapshots) => held.clone(),
            2 if let Some((reader, since)) = rng.choice(&self.readers) => {
                let before = rng.u64(*since..=self.time.0 + 1);
                (reader.before(CommitTime(before)), before)
            }
            _ => (self.table.latest(), u64::MAX),
        };
        self.traffic.check(rng, &snapshot, self.history.get(before as usize).unwrap_or(&self.content));
        assert_eq!(self.table.len(), self.content.len(), "seed {}", self.traffic.seed);
    }

    /// Writes some changes at the present time, in either of the two ways.
    pub(super) fn write(&mut self) {
        let format = Arc::clone(&self.table.0.format);
        let rows = Vec::from_iter((0..self.rng.usize(..=self.traffic.max_changes)).map(|_| {
            let row = self.traffic.row(&mut self.rng, self.time.0);
            (row, if self.rng.f32() < self.deletions { -1 } else { 1 })
        }));
        let rows = Vec::from_iter(rows.into_iter().unique_by(|(row, _)| key_of(&format, row)));
        let mut changes = Vec::new();
        for (row, diff) in &rows {
            changes.extend(self.content.remove(&key_of(&format, row)).map(|old| (old, -1)));
            if *diff > 0 {
                self.content.insert(key_of(&format, row), row.clone());
                changes.push((row.clone(), 1));
            }
        }
        let changes = format.sort(&Chunk::from_rows(&format.layouts, changes));
        if self.rng.bool() {
            self.table.insert(self.time, &changes);
        } else {
            let rows = Chunk::from_rows(&format.layouts, rows);
            let old = super::upsert(&self.table, self.time, &rows, usize::MAX).unwrap();
            let applied = format.sort(&Chunk::concat(&[old.negate(), rows.filter(|row| rows.diffs()[row] > 0)]));
            assert_eq!(applied.rows, changes.rows, "seed {}", self.traffic.seed);
        }
    }

    /// Checks that the table, which is alone in its group, leaves nothing behind once it is [empty](Self::empty).
    pub(super) fn check_that_all_is_freed(self) {
        let memory = Arc::clone(&self.memory);
        let group = self.table.group();
        let seed = self.traffic.seed;
        self.empty();
        assert!(group.key_count() == 0 && !group.read().codec.may_own_text(), "seed {seed}");
        assert_eq!(memory.used_bytes(), 0, "seed {seed}");
    }

    /// Deletes every row and drops every reader, after which the table must hold no key, entry or string.
    pub(super) fn empty(mut self) {
        let format = Arc::clone(&self.table.0.format);
        let rows = Chunk::from_rows(&format.layouts, self.content.values().map(|row| (row, -1)));
        self.table.insert(self.time, &format.sort(&rows));
        self.readers.clear();
        self.snapshots.clear();
        self.images.clear();
        (0..1000).for_each(|_| self.table.tidy());
        let keys = self.table.latest().count_ranks(KeyRank::MIN..=KeyRank::MAX);
        let store = self.table.0.store.read();
        let held = [keys, store.retired.len(), store.deletions.len()];
        assert_eq!(held, [0; 3], "seed {}", self.traffic.seed);
        assert!(
            store.log.tail == store.log.head && !store.codec.text.has_owned_strings(),
            "seed {}",
            self.traffic.seed
        );
    }

    fn tick(&mut self) {
        self.history.push(self.content.clone());
        self.time = self.time.next();
    }

    /// Checks an image as runs, and sometimes goes on from a table that is restored from it.
    fn check_image(&mut self, image: &TableImage, before: u64) {
        let format = Arc::clone(&self.table.0.format);
        let runs = image.runs();
        let content = &self.history[before as usize];
        assert_eq!(&content_of_runs(&format, runs.clone()), content, "seed {}", self.traffic.seed);
        if self.rng.u8(..8) == 0 {
            self.table = KeyTable::restore(&format, &self.table.group(), CommitTime(before - 1), &runs).unwrap();
            self.content = content.clone();
            self.time = CommitTime(before);
            self.history.truncate(before as usize + 1);
            self.readers.clear();
            self.snapshots.clear();
            self.images.clear();
        }
    }
}

impl Traffic {
    /// Checks a lookup of some keys and a read of some ranks.
    pub(super) fn check(&self, rng: &mut Rng, snapshot: &TableSnapshot, content: &Content) {
        let format = &*self.format;
        let seed = self.seed;
        let groups = self.some_keys(rng);
        let wanted = rng.usize(..=groups.len().min(2))..groups.len();
        let columns = Vec::from_iter((0..format.layouts.len()).filter(|_| rng.u8(..4) > 0));
        let found = snapshot.lookup(&groups, wanted.clone(), &columns, usize::MAX).unwrap();
        let row_of = |group: usize| content.get(&key_of(format, &values(&groups.rows, groups.rows_of(group).start)));
        let (owners, rows): (Vec<_>, Vec<_>) = wanted.filter_map(|at| Some((at as u32, (row_of(at)?, 1)))).unzip();
        assert_eq!(found.groups, owners, "seed {seed}");
        assert_eq!(found.rows, Chunk::from_rows(&format.layouts, rows).project(columns), "seed {seed}");

        let all = format.sort(&Chunk::from_rows(&format.layouts, content.values().map(|row| (row, 1))));
        let mut bound = |open| rng.choice(&groups.ranks).copied().filter(|_| rng.bool()).unwrap_or(open);
        let ranks = bound(KeyRank::MIN)..=bound(KeyRank::MAX);
        let among =
            all.gather(&Vec::from_iter(all.rows.positions().filter(|&at| ranks.contains(&all.ranks[at as usize]))));
        let backwards = rng.bool();
        let mut pieces = Vec::new();
        let mut rest = Some(ranks.clone());
        while let Some(ranks) = rest {
            let piece;
            (piece, rest) = snapshot.read_ranks(ranks, rng.usize(..self.max_changes), backwards);
            pieces.insert(if backwards { 0 } else { pieces.len() }, piece);
        }
        assert_eq!(pieces.iter().flat_map(|piece| piece.ranks.clone()).collect_vec(), among.ranks, "seed {seed}");
        assert_eq!(Chunk::concat(&pieces.into_iter().map(|piece| piece.rows).collect_vec()), among.rows, "seed {seed}");

        assert!(snapshot.count_ranks(ranks.clone()) >= among.rows.len(), "seed {seed}");
        if let Some((count, &rank)) = rng.choice(among.ranks.iter().dedup().enumerate().collect_vec()) {
            let after = snapshot.rank_after(*ranks.start(), count + 1).expect("there are so many");
            assert!((*ranks.start()..=rank).contains(&after), "seed {seed}");
        }
    }

    fn some_keys(&self, rng: &mut Rng) -> Groups {
        let rows = (0..rng.usize(..3 * self.max_changes)).map(|_| (self.row(rng, 0), 1));
        self.format.groups(self.format.sort(&Chunk::from_rows(&self.format.layouts, rows)))
    }

    /// A row whose key is one of a few busy ones about half of the time, and whose numbers drift with `time`.
    fn row(&self, rng: &mut Rng, time: u64) -> Vec<Value> {
        let keys = if rng.bool() { self.keys } else { 4 };
        let mut key_rng = Rng::with_seed(self.seed << 32 | rng.u64(..keys));
        let value = |(column, &layout): (usize, &Layout)| match self.format.key.contains(&column) {
            true => value(&mut key_rng, layout, self.seed + column as u64, 0),
            false => value(rng, layout, self.seed + column as u64, time as i64),
        };
        self.format.layouts.iter().enumerate().map(value).collect()
    }
}

/// A value of a column, whose `style` says what is usual in it.
fn value(rng: &mut Rng, layout: Layout, style: u64, drift: i64) -> Value {
    let kind = if rng.u8(..10) == 0 { rng.u64(..6) } else { style % 4 };
    match (layout, kind) {
        (_, 4) => Value::Null,
        (Layout::Word, 0) => Value::Word(rng.i64(-2..3)),
        (Layout::Word, 1) => Value::Word(1_700_000_000_000 + 100 * drift + rng.i64(0..30_000)),
        (Layout::Word, 2) => Value::Word(rng.i64(..) >> rng.u8(..8)),
        (Layout::Word, 3) => Value::Word(rng.i64(0..1000) - drift * drift),
        (Layout::Word, _) => Value::Word([i64::MIN, i64::MAX, 0][rng.usize(..3)]),
        (Layout::Bytes, 0) => ["", "air", "road", "a kind whose name is long"][rng.usize(..4)].into(),
        (Layout::Bytes, _) => {
            let len = if kind == 5 { rng.usize(240..260) } else { rng.usize(..20 * kind as usize) };
            Value::Bytes(std::iter::repeat_with(|| rng.u8(..)).take(len).collect())
        }
    }
}

/// What `runs` hold, as an arrangement would scan them.
pub(super) fn content_of_runs(format: &Arc<StateFormat>, runs: Vec<Arc<Run>>) -> Content {
    let mut content = Content::new();
    for rows in MergeCursor::new(format, &runs, |run| 0..run.len()) {
        assert!(rows.diffs().iter().all(|&diff| diff == 1));
        for row in (0..rows.len()).map(|row| values(&rows, row)) {
            assert!(content.insert(key_of(format, &row), row).is_none(), "a key has one row");
        }
    }
    content
}

fn take_any<T>(rng: &mut Rng, items: &mut Vec<T>) -> Option<T> {
    rng.choice(0..items.len()).map(|at| items.swap_remove(at))
}

fn values(rows: &Chunk, row: usize) -> Vec<Value> {
    rows.row(row).map(|value| value.to_value()).collect()
}

fn key_of(format: &StateFormat, row: &[Value]) -> Vec<Value> {
    format.key.iter().map(|&column| row[column].clone()).collect()
}
