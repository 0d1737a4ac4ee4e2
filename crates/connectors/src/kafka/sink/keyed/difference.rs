//! Pairs the retractions and the insertions of a view by key, and checks that no key has two rows. This module does no
//! I/O.

use std::sync::Arc;

use deltaflow_cluster::{RowSet, Update};
use deltaflow_ir::digest;
use deltaflow_model::{Code, CommitTime, Diff, Error, EventTime, Result};
use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::format::{EncodedRow, KeyedEncoder};

/// What a row takes in memory besides its bytes: its allocations, and its entry in a table that may be half empty.
const ROW_OVERHEAD_BYTES: usize = 192;
/// What the hash of a key takes in a set that may be half empty.
const KEY_HASH_BYTES: usize = 32;

/// A change to the row of one key. Keys and rows are as [`KeyedEncoder`] writes them.
pub(super) struct KeyedChange {
    pub time: CommitTime,
    pub key: Vec<u8>,
    pub before: Option<Vec<u8>>,
    pub after: Option<Vec<u8>>,
    /// The final window that `after` belongs to.
    pub window: Option<WindowId>,
    /// Whether the row has left the view with its final window. Such a change is not sent.
    pub is_expiry: bool,
}

/// Stands for the rows of a view with `EMIT FINAL` that expire together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WindowId {
    pub hash: u64,
    /// The start of the window, which the records of release 0.3.0 do not state.
    pub start: Option<EventTime>,
}

/// The keys and the final windows that a view decides about.
pub(super) struct ViewScope {
    key_hashes: HashSet<u128>,
    window_hashes: HashSet<u64>,
    /// The start of the first window.
    pub first: EventTime,
}

/// Rows by key, within a limit on their size.
#[derive(Clone)]
pub(super) struct KeyedRows {
    rows: HashMap<Vec<u8>, Vec<u8>>,
    bytes: usize,
    max_bytes: usize,
}

/// What a sink knows of its view's content: which keys it has.
pub(super) struct KeyedView {
    encoder: Arc<KeyedEncoder>,
    key_hashes: HashSet<u128>,
    max_bytes: usize,
}

impl KeyedChange {
    /// What the change adds to the checksum of the rows.
    pub(super) fn checksum(&self) -> u64 {
        let of = |row: &Option<Vec<u8>>| row.as_ref().map_or(0, |row| row_checksum(&self.key, row));
        of(&self.after).wrapping_sub(of(&self.before))
    }
}

impl ViewScope {
    /// Whether the view decides what becomes of the row that has this `key` and `window`. A row with no window is of a
    /// view that had other columns.
    pub(super) fn covers(&self, key: &[u8], window: Option<WindowId>) -> bool {
        let is_covered =
            |window: WindowId| window.start >= Some(self.first) || self.window_hashes.contains(&window.hash);
        window.is_none_or(is_covered) || self.key_hashes.contains(&digest(key))
    }
}

impl KeyedRows {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { rows: HashMap::default(), bytes: 0, max_bytes }
    }

    /// Sets the row of `key`, or removes it if `row` is `None`.
    pub(super) fn set(&mut self, key: Vec<u8>, row: Option<Vec<u8>>) -> Result<()> {
        self.take(&key);
        if let Some(row) = row {
            self.bytes += row_bytes(&key, &row);
            self.rows.insert(key, row);
        }
        check_size(self.bytes, self.max_bytes)
    }

    /// The sum of the checksums of the rows.
    pub(super) fn checksum(&self) -> u64 {
        self.rows.iter().fold(0, |sum, (key, row)| sum.wrapping_add(row_checksum(key, row)))
    }

    pub(super) fn take(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.remove(key).inspect(|row| self.bytes -= row_bytes(key, row))
    }
}

impl KeyedView {
    pub(super) fn new(encoder: Arc<KeyedEncoder>, max_bytes: usize) -> Self {
        Self { encoder, key_hashes: HashSet::default(), max_bytes }
    }

    /// Starts again from this `content`, and returns its checksum.
    pub(super) fn reset_to(&mut self, content: &RowSet) -> Result<u64> {
        self.key_hashes.clear();
        let mut checksum = 0_u64;
        for row in self.encoder.clone().rows(content, 1) {
            let EncodedRow { key, row, copies, .. } = row?;
            self.add_key(&key, copies)?;
            checksum = checksum.wrapping_add(row_checksum(&key, &row));
        }
        Ok(checksum)
    }

    /// The scope of these `contents`, which are all the windows from the start `first` on.
    pub(super) fn scope_of(&self, contents: &[RowSet], first: EventTime) -> Result<ViewScope> {
        let mut scope = ViewScope { key_hashes: self.key_hashes.clone(), window_hashes: HashSet::default(), first };
        for row in contents.iter().flat_map(|content| self.encoder.rows(content, 1)) {
            scope.window_hashes.extend(row?.window.map(|window| window.hash));
        }
        Ok(scope)
    }

    /// Takes out of the `held` rows those that have the key of a row of the `departed` windows, which are in order. Fails
    /// if one window has a key twice.
    pub(super) fn take_departed(&self, held: &mut KeyedRows, departed: Option<&RowSet>) -> Result<KeyedRows> {
        let mut taken = KeyedRows::new(self.max_bytes);
        let mut of_window = Self::new(self.encoder.clone(), self.max_bytes);
        let mut last_window = None;
        for row in departed.into_iter().flat_map(|rows| self.encoder.rows(rows, 1)) {
            let EncodedRow { key, copies, window, .. } = row?;
            if std::mem::replace(&mut last_window, window) != window {
                of_window.key_hashes.clear();
            }
            of_window.add_key(&key, copies)?;
            if let Some(row) = held.take(&key) {
                taken.set(key, Some(row))?;
            }
        }
        Ok(taken)
    }

    /// The changes that send the rows of the `departed` windows, other than those that the topic has `held`, and let each
    /// expire. They may be too many for memory. The rows must have passed [`Self::take_departed`].
    pub(super) fn passing_changes<'a>(
        &'a self,
        mut held: KeyedRows,
        departed: Option<&'a RowSet>,
        time: CommitTime,
    ) -> impl Iterator<Item = KeyedChange> {
        departed.into_iter().flat_map(|rows| self.encoder.rows(rows, 1)).flat_map(move |row| {
            let EncodedRow { key, row, window, .. } = row.expect("it has been encoded before");
            let change =
                |before, after, is_expiry| KeyedChange { time, key: key.clone(), before, after, window, is_expiry };
            let before = held.take(&key);
            let arrival = (before.as_ref() != Some(&row)).then(|| change(before, Some(row.clone()), false));
            arrival.into_iter().chain([change(Some(row), None, true)])
        })
    }

    /// Starts again from this `content`, and returns the changes that lead to it from the rows that are `held`.
    pub(super) fn difference_from(
        &mut self,
        held: KeyedRows,
        content: &RowSet,
        time: CommitTime,
    ) -> Result<Vec<KeyedChange>> {
        self.key_hashes.clear();
        let mut changes = Vec::new();
        self.pair(held, content, time, &mut changes, &mut 0).map(|()| changes)
    }

    /// Returns the changes that some updates make, in order of time. After an error the view must start again.
    pub(super) fn apply<'a>(&mut self, updates: impl Iterator<Item = &'a Update>) -> Result<Vec<KeyedChange>> {
        let mut changes = Vec::new();
        let mut bytes = 0;
        for update in updates {
            let change_set = update.changes();
            if let Some((_, error)) = change_set.errors.first() {
                return Err(error.clone());
            }
            let mut retracted = KeyedRows::new(self.max_bytes);
            for row in self.encoder.rows(&change_set.rows, -1) {
                let EncodedRow { key, row, .. } = row?;
                self.key_hashes.remove(&digest(&key));
                retracted.set(key, Some(row))?;
            }
            self.pair(retracted, &change_set.rows, update.time(), &mut changes, &mut bytes)?;
        }
        if self.encoder.windows.is_some() {
            changes.iter_mut().for_each(|change| change.is_expiry = change.after.is_none());
        }
        Ok(changes)
    }

    /// Appends the changes that replace the `old` rows by those of `new` that have positive diffs, and adds their size
    /// to `bytes`.
    ///
    /// For example, the old rows `a: 1, b: 2, c: 3` and the new rows `a: 1, b: 5, d: 6` give `c: 3 → none`, `b: 2 → 5`
    /// and `d: none → 6`. Deletes come first, because a consumer may take a key that goes to be equal to one that comes.
    fn pair(
        &mut self,
        mut old: KeyedRows,
        new: &RowSet,
        time: CommitTime,
        changes: &mut Vec<KeyedChange>,
        bytes: &mut usize,
    ) -> Result<()> {
        let first = changes.len();
        for row in self.encoder.clone().rows(new, 1) {
            let EncodedRow { key, row, copies, window } = row?;
            self.add_key(&key, copies)?;
            let before = old.take(&key);
            if before.as_ref() != Some(&row) {
                *bytes += row_bytes(&key, &row) + before.as_ref().map_or(0, Vec::len);
                check_size(*bytes, self.max_bytes)?;
                changes.push(KeyedChange { time, key, before, after: Some(row), window, is_expiry: false });
            }
        }
        *bytes += old.bytes;
        let deletes = old.rows.len();
        changes.extend(old.rows.into_iter().map(|(key, row)| KeyedChange {
            time,
            key,
            before: Some(row),
            after: None,
            window: None,
            is_expiry: false,
        }));
        changes[first..].rotate_right(deletes);
        Ok(())
    }

    fn add_key(&mut self, key: &[u8], copies: Diff) -> Result<()> {
        if copies > 1 || !self.key_hashes.insert(digest(key)) {
            let message =
                format!("nothing is sent while the view has two rows with the key {}", self.encoder.describe_key(key));
            return Err(Error::new(Code::DuplicateKey, message));
        }
        check_size(self.key_hashes.len() * KEY_HASH_BYTES, self.max_bytes)
    }
}

fn row_checksum(key: &[u8], row: &[u8]) -> u64 {
    xxh3_64_with_seed(row, xxh3_64(key))
}

fn row_bytes(key: &[u8], row: &[u8]) -> usize {
    ROW_OVERHEAD_BYTES + key.len() + row.len()
}

fn check_size(bytes: usize, max_bytes: usize) -> Result<()> {
    if bytes <= max_bytes {
        return Ok(());
    }
    let message = format!(
        "the view's rows take more than the {} MiB that a sink of this format may use; raise the gateways' --memory, or use \
         format = 'changes'",
        max_bytes >> 20
    );
    Err(Error::new(Code::TooLarge, message))
}
