//! Turns a table into runs for a checkpoint, writing in proportion to what has changed.
//!
//! An image is a list of runs of a unique format, so it is saved, loaded and scanned as any arrangement is. The writer only
//! notes which keys change. Whoever saves the image reads their rows from a snapshot, and appends them to the last image as
//! a *journal* run. For each row that this supersedes, it also appends a *copy* of a row from a sweep that circles through the
//! ranks. A run is dropped once the sweep has gone full circle since, so an image has about twice the table's rows.
//!
//! ```text
//! table      a b c d        a B c d              a B c D
//! image      [a b c d]      [a b c d] [B] [a]    [a b c d] [B] [a] [D] [B]      and so on, until the sweep passes d
//! ```
//!
//! Invariant: the newest run that has a key determines its row, and a diff of 1 means that no older run gives it one.
//! See `journal/key-table-images.md`.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Weak};

use deltaflow_model::work::WorkAccount;
use deltaflow_model::{Chunk, Column, CommitTime, Diff, ValueRef};

use super::pins::SnapshotPin;
use super::snapshot::TableSnapshot;
use super::{KeyTable, TableSizes};
use crate::PIECE_WEIGHT;
use crate::format::rank::KeyRank;
use crate::format::{Groups, Sorted, StateFormat};
use crate::run::Run;
use crate::run::cursor::MergeCursor;

/// Each noted change has this added to its diff, so that the changes of a key never cancel.
const ONE_CHANGE: Diff = 1 << 32;
/// However few keys a write changes, noting them takes about this much memory.
const NOTE_BYTES: usize = 256;

/// A table as of one time, which any thread can turn into runs.
#[derive(Clone)]
pub(crate) struct TableImage(TableSnapshot);

/// The keys that have changed since the last image.
#[derive(Default)]
pub(super) struct ChangedKeys {
    /// The keys of each write, oldest first. A diff is [`ONE_CHANGE`] plus the number of rows that the key gained.
    writes: VecDeque<(CommitTime, Chunk)>,
    weight: usize,
    pub(super) bytes: usize,
    /// The last time of which changes were forgotten, since copying the table had become as cheap.
    forgotten_through: Option<CommitTime>,
    /// The images that have been asked for and not yet made.
    wanted: Vec<Weak<SnapshotPin>>,
}

/// The newest image that has been made, to which the next one appends.
pub(super) struct LastImage {
    before: CommitTime,
    /// The runs, oldest first, each with where the sweep was when it had been added.
    runs: Vec<(Arc<Run>, SweepPosition)>,
    sweep: SweepPosition,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SweepPosition {
    lap: u64,
    next: KeyRank,
}

impl KeyTable {
    /// Has the first image after `time` copy the table, since the runs of earlier ones may have rows that are gone.
    pub(crate) fn forget_images_through(&self, time: CommitTime) {
        let forgotten_through = &mut self.0.changed.lock().forgotten_through;
        *forgotten_through = Some(time.next()).max(*forgotten_through);
    }
}

impl TableSnapshot {
    /// What a checkpoint saves. This does no work yet. Every change before the snapshot's time must have been written.
    pub(crate) fn image(&self) -> TableImage {
        let wanted = &mut self.table.changed.lock().wanted;
        wanted.retain(|pin| pin.strong_count() > 0);
        wanted.extend(self.pin.iter().filter(|pin| pin.image.get().is_none()).map(Arc::downgrade));
        TableImage(self.clone())
    }

    /// Copies about `max_rows` rows from the start of `ranks`, with this `diff`. Also returns the first rank that remains.
    pub(super) fn copy(&self, ranks: RangeInclusive<KeyRank>, max_rows: usize, diff: Diff) -> (Run, Option<KeyRank>) {
        let mut run = Run::unindexed(&self.table.memory, Vec::new());
        let mut rest = Some(ranks);
        while let Some(ranks) = rest.take_if(|_| run.len() < max_rows) {
            let mut sorted;
            (sorted, rest) = self.read_ranks(ranks, PIECE_WEIGHT.min(max_rows - run.len()), false);
            sorted.rows = sorted.rows.with_diffs(vec![diff; sorted.rows.len()]);
            self.push(&mut run, &sorted);
        }
        (run, rest.map(|ranks| *ranks.start()))
    }

    fn copy_all(&self) -> Vec<Arc<Run>> {
        let (run, _) = self.copy(KeyRank::MIN..=KeyRank::MAX, usize::MAX, 1);
        Vec::from_iter((run.len() > 0).then(|| Arc::new(run)))
    }

    /// The run that has the rows of the keys of these `writes`, or says that they have none.
    fn journal(&self, writes: &[Chunk]) -> Run {
        let mut run = Run::unindexed(&self.table.memory, Vec::new());
        let Some(first) = writes.first() else { return run };
        let key_format = StateFormat::multiset(&first.layouts(), &Vec::from_iter(0..first.width()));
        let keys = key_format.groups(key_format.sort(&Chunk::concat(writes)));
        let mut start = 0;
        let mut len = PIECE_WEIGHT;
        while start < keys.len() {
            let wanted = start..keys.len().min(start + len);
            let Some(found) = self.lookup(&keys, wanted.clone(), &self.table.columns, PIECE_WEIGHT) else {
                len = wanted.len() / 2;
                continue;
            };
            self.push(&mut run, &self.journal_piece(&keys, wanted.clone(), &found.rows, &found.groups));
            start = wanted.end;
            len = PIECE_WEIGHT.min(2 * len);
        }
        run
    }

    /// The journal's rows for the `wanted` keys, of which the `owners` have these `rows`.
    fn journal_piece(&self, keys: &Groups, wanted: Range<usize>, rows: &Chunk, owners: &[u32]) -> Sorted {
        let format = self.format();
        let mut deleted = Vec::new();
        let mut ranks = Vec::with_capacity(wanted.len());
        let mut positions = Vec::with_capacity(wanted.len());
        let mut diffs = Vec::with_capacity(wanted.len());
        let mut owners = owners.iter().zip(0..).peekable();
        for key in wanted {
            let gain = Diff::from(keys.rows.diffs()[key] as i32);
            let row = owners.next_if(|&(&owner, _)| owner as usize == key);
            assert!(if row.is_some() { gain >= 0 } else { gain <= 0 }, "the noted changes agree with the table");
            match row {
                Some((_, row)) => positions.push(row),
                // The key has come and gone since the last image.
                None if gain == 0 => continue,
                None => {
                    positions.push((rows.len() + deleted.len()) as u32);
                    deleted.push(key as u32);
                }
            }
            ranks.push(keys.ranks[key]);
            diffs.push(gain);
        }
        if deleted.is_empty() {
            return Sorted { ranks, rows: rows.with_diffs(diffs) };
        }
        // A deletion needs only its key. The other columns repeat some row's words, which widens no page's packing.
        let column = |(column, &layout)| match format.key.iter().position(|&key| key == column) {
            Some(key) => keys.rows.column(key).gather(&deleted),
            // A deletion that seemed to have expired would be skipped, and an older row would show.
            None if format.expiry.is_some_and(|expiry| expiry.column == column) => vec![i64::MAX; deleted.len()].into(),
            None => {
                let word = rows.column(column).iter().next().filter(|value| matches!(value, ValueRef::Word(_)));
                Column::repeat(layout, word.unwrap_or(ValueRef::Null), deleted.len())
            }
        };
        let deletions = Chunk::new(format.layouts.iter().enumerate().map(column).collect(), vec![-1; deleted.len()]);
        Sorted { ranks, rows: Chunk::new(Chunk::concat(&[rows.clone(), deletions]).gather_columns(&positions), diffs) }
    }

    fn merge(&self, runs: &[Arc<Run>]) -> Run {
        let mut merged = Run::unindexed(&self.table.memory, Vec::new());
        let mut cursor = MergeCursor::new(self.format(), runs, |run| 0..run.len());
        while !cursor.is_done() {
            if let Some(page) = cursor.pass_until_page(PIECE_WEIGHT) {
                merged.push_page(page);
            } else {
                let (ranks, rows) = cursor.take_passed();
                self.push(&mut merged, &self.format().merge(&rows, &ranks));
            }
        }
        merged
    }

    fn push(&self, run: &mut Run, sorted: &Sorted) {
        if !sorted.rows.is_empty() {
            run.push_rows(self.format(), sorted);
        }
    }
}

impl TableImage {
    /// The runs whose sum is the table, oldest first. Those that the last image had are the same objects.
    ///
    /// The first call does the work, in time that is proportional to the changes, so a worker should leave it to another
    /// thread. An image that is older than the last one that was made copies the whole table.
    pub(crate) fn runs(&self) -> Vec<Arc<Run>> {
        let table = &self.0.table;
        let _charged = table.format.owner.get().map(WorkAccount::charge);
        let Some(pin) = &self.0.pin else { return self.0.copy_all() };
        let mut last = table.last_image.lock();
        // Older images that are wanted go first, so that they too can append.
        let mut pins = Vec::from_iter(table.changed.lock().wanted.iter().filter_map(Weak::upgrade));
        pins.retain(|other| other.before < pin.before);
        pins.sort_by_key(|other| other.before);
        for pin in pins.iter().chain([pin]) {
            pin.image.get_or_init(|| LastImage::advance(&mut last, pin));
        }
        pin.image.get().expect("it has just been made").clone()
    }

    /// Drops from memory the large runs' pages that a checkpoint has saved, since the table has their rows.
    pub(crate) fn evict_saved(&self) {
        let runs = self.0.pin.iter().filter_map(|pin| pin.image.get()).flatten();
        evict_saved(runs, self.0.table.sizes);
    }
}

/// Small runs stay, since they will be read when they are merged.
pub(super) fn evict_saved<'a>(runs: impl Iterator<Item = &'a Arc<Run>>, sizes: TableSizes) {
    let large = runs.filter(|run| run.weight() >= sizes.small_run_weight);
    large.flat_map(|run| run.pages()).for_each(|page| page.evict_if_saved());
}

impl LastImage {
    /// An image that lacks only changes at or after `before`.
    pub(super) fn new(before: CommitTime, runs: Vec<Arc<Run>>) -> Self {
        let sweep = SweepPosition { lap: 0, next: KeyRank::MIN };
        Self { before, runs: runs.into_iter().map(|run| (run, sweep)).collect(), sweep }
    }

    /// Makes the image of `pin`, which becomes the `last` one unless it is older.
    fn advance(last: &mut Option<Self>, pin: &Arc<SnapshotPin>) -> Vec<Arc<Run>> {
        let snapshot = TableSnapshot { table: Arc::clone(&pin.table), pin: Some(Arc::clone(pin)) };
        if last.as_ref().is_some_and(|last| last.before > pin.before) {
            return snapshot.copy_all();
        }
        // If this fails halfway, there is no last image, and the next one needs none of the changes that were taken.
        let old = last.take();
        let (writes, forgotten_through) = pin.table.changed.lock().take_before(pin.before);
        let image = match old.filter(|old| forgotten_through.is_none_or(|time| time < old.before)) {
            Some(old) => Self { before: pin.before, ..old.append(&snapshot, &writes) },
            None => Self::new(pin.before, snapshot.copy_all()),
        };
        last.insert(image).runs.iter().map(|(run, _)| Arc::clone(run)).collect()
    }

    fn append(mut self, snapshot: &TableSnapshot, writes: &[Chunk]) -> Self {
        let journal = snapshot.journal(writes);
        let mut copied_rows = journal.size().undone_rows();
        self.push(snapshot, journal);
        // A restart begins the sweep anew, so with frequent restarts it must hurry to ever drop a run.
        if self.runs.iter().map(|(run, _)| run.len()).sum::<usize>() > 3 * snapshot.table.store.read().len {
            copied_rows *= 4;
        }
        if copied_rows > 0 {
            let (copy, rest) = snapshot.copy(self.sweep.next..=KeyRank::MAX, copied_rows, 0);
            let lap = self.sweep.lap + u64::from(rest.is_none());
            self.sweep = SweepPosition { lap, next: rest.unwrap_or(KeyRank::MIN) };
            self.runs.retain(|&(_, added)| SweepPosition { lap: added.lap + 1, ..added } > self.sweep);
            self.push(snapshot, copy);
        }
        self
    }

    /// Adds a run, and merges into it the small ones before it that are not much larger. That bounds the number of runs.
    fn push(&mut self, snapshot: &TableSnapshot, run: Run) {
        let mut weight = run.weight();
        let mut runs = vec![Arc::new(run)];
        let small_weight = snapshot.table.sizes.small_run_weight;
        while let Some((older, _)) = self.runs.pop_if(|(older, _)| older.weight() < small_weight.min(2 * weight)) {
            weight += older.weight();
            runs.insert(0, older);
        }
        let run = if runs.len() > 1 { Arc::new(snapshot.merge(&runs)) } else { runs.remove(0) };
        if run.len() > 0 {
            self.runs.push((run, self.sweep));
        }
    }
}

impl ChangedKeys {
    /// Notes that some `keys` changed at `time`, and their `gains` in rows. All is forgotten beyond `max_weight`.
    pub(super) fn note(&mut self, time: CommitTime, keys: Vec<Column>, mut gains: Vec<Diff>, max_weight: usize) {
        if self.forgotten_through == Some(time) {
            return;
        }
        gains.iter_mut().for_each(|gain| *gain += ONE_CHANGE);
        let keys = Chunk::new(keys, gains);
        let (weight, bytes) = Self::size_of(&keys);
        self.weight += weight;
        self.bytes += bytes;
        self.writes.push_back((time, keys));
        if self.weight > max_weight {
            *self = Self { forgotten_through: Some(time), wanted: std::mem::take(&mut self.wanted), ..Self::default() };
        }
    }

    /// Takes the keys that changed `before` a time. Also returns the last time of which some are missing.
    fn take_before(&mut self, before: CommitTime) -> (Vec<Chunk>, Option<CommitTime>) {
        let earlier = self.writes.partition_point(|&(time, _)| time < before);
        let writes = Vec::from_iter(self.writes.drain(..earlier).map(|(_, keys)| keys));
        for (weight, bytes) in writes.iter().map(Self::size_of) {
            self.weight -= weight;
            self.bytes -= bytes;
        }
        (writes, self.forgotten_through)
    }

    /// The weight and the bytes of one write's keys.
    fn size_of(keys: &Chunk) -> (usize, usize) {
        (keys.heap_weight() + NOTE_BYTES / size_of::<u128>(), keys.heap_bytes() + NOTE_BYTES)
    }
}
