//! One view's changes at one time, in the form in which they are kept in memory, sent and saved.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use deltaflow_dataflow::{ChangeSet, Changes, RowSet, RowStore, SortedRun};
use deltaflow_model::{CommitTime, Diff, Error, diffs, weight};
use deltaflow_tagged::UnknownFields;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// An update costs about as much to unpack as this many rows, however few it has.
const FIXED_COST_ROWS: usize = 16;
/// A run takes about 400 bytes of memory and 4 KiB of disk however few rows it has, so smaller updates stay as they are.
const MIN_SPILLED_BYTES: usize = 2 << 10;
/// A row of a few columns takes about this much more once it is unpacked.
const UNPACKED_ROW_BYTES: usize = 32;

/// A view's consolidated changes at one time. All readers of a feed share the same object.
///
/// The rows are packed into a single buffer, since a minute of 600 views is most of a million updates, and most of
/// those are a few rows each. The rows of a large update are in runs instead, which may be on disk. Those are not
/// serialized with the update: they are sent or saved in parts, and attached afterwards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    time: CommitTime,
    /// The checksum of the view's whole content before this update.
    checksum_before: u64,
    /// The checksum of the view's whole content after this update.
    checksum: u64,
    rows: usize,
    /// The net change in the number of errors that the view holds.
    errors: Diff,
    packed: Bytes,
    run_count: u8,
    /// The runs, largest first. Only the base of a history has more than one, or has packed rows as well.
    #[serde(skip)]
    runs: OnceLock<Box<[Arc<SortedRun>]>>,
    /// Whether the update came from [`Self::in_runs`], so that what is still packed is errors, which do not spill.
    #[serde(skip)]
    is_spilled: bool,
    #[serde(skip)]
    encodings: Mutex<Encodings>,
    /// The net change in the number of rows that the view skips, once that has been asked for.
    #[serde(skip)]
    skipped: OnceLock<Diff>,
}

/// What an update holds besides its time, its checksums and its runs.
#[derive(Serialize, Deserialize)]
pub(super) struct UpdateBody {
    rows: usize,
    errors: Diff,
    packed: Bytes,
    run_count: u8,
}

/// A cache of an update as encoded for subscribers, by format.
#[derive(Debug)]
enum Encodings {
    Kept(Vec<(u64, Bytes)>),
    /// The cache has been freed, since every subscriber that keeps up has read the update.
    Released,
}

impl Update {
    pub(super) fn new(time: CommitTime, changes: &ChangeSet, checksum_before: u64) -> Self {
        Self::on_top_of(Vec::new(), time, changes, checksum_before)
    }

    /// Makes an update that is the sum of `runs` and `changes`.
    pub(super) fn on_top_of(
        mut runs: Vec<Arc<SortedRun>>,
        time: CommitTime,
        changes: &ChangeSet,
        checksum_before: u64,
    ) -> Self {
        let rows = postcard::to_stdvec(&changes.rows.chunk()).expect("rows are plain data");
        let mut packed = deltaflow_tagged::append(rows, &changes.errors);
        packed.shrink_to_fit();
        let sum = runs.iter().map(|run| run.checksum()).fold(checksum(changes), u64::wrapping_add);
        let rows = runs.iter().map(|run| run.len()).sum::<usize>() + changes.rows.len() + changes.errors.len();
        runs.extend(changes.rows.runs().cloned());
        Self {
            time,
            checksum_before,
            checksum: checksum_before.wrapping_add(sum),
            rows,
            errors: breaking(changes).map(|&(diff, _)| diff).fold(0, diffs::add),
            packed: packed.into(),
            run_count: runs.len().try_into().expect("each run is several times the size of the next"),
            runs: runs.into_boxed_slice().into(),
            is_spilled: false,
            encodings: Mutex::default(),
            skipped: changes
                .errors
                .iter()
                .filter(|(_, it)| it.is_skipped_row())
                .map(|(diff, _)| diff)
                .sum::<Diff>()
                .into(),
        }
    }

    pub(super) fn body(&self) -> UpdateBody {
        UpdateBody { rows: self.rows, errors: self.errors, packed: self.packed.clone(), run_count: self.run_count }
    }

    /// Makes an update again from its [`body`](Self::body). Its runs have yet to be [attached](Self::attach_runs).
    pub(super) fn with_body(time: CommitTime, checksum_before: u64, checksum: u64, body: UpdateBody) -> Self {
        let UpdateBody { rows, errors, packed, run_count } = body;
        let encodings = Mutex::new(Encodings::Released);
        let runs = OnceLock::new();
        let skipped = OnceLock::new();
        Self {
            time,
            checksum_before,
            checksum,
            rows,
            errors,
            packed,
            run_count,
            runs,
            is_spilled: false,
            encodings,
            skipped,
        }
    }

    /// The memory that [`Self::in_runs`] would free. It is zero if that is not worth a block of the disk.
    pub(super) fn spillable_bytes(&self) -> usize {
        let is_worth_it = self.packed.len() >= MIN_SPILLED_BYTES && self.run_count == 0 && !self.is_spilled;
        if is_worth_it { self.packed.len() } else { 0 }
    }

    /// The same update with its rows in a run, which `store` keeps on disk unless it has room in memory.
    pub(super) fn in_runs(&self, store: &RowStore) -> Self {
        let Changes { rows, errors } = self.unpack();
        let update =
            Self::new(self.time, &ChangeSet { rows: RowSet::in_run(rows, store), errors }, self.checksum_before);
        assert_eq!(update.checksum, self.checksum, "an update keeps its rows when they are spilled");
        Self { is_spilled: true, encodings: Mutex::new(Encodings::Released), ..update }
    }

    /// The time at which the changes take effect.
    pub fn time(&self) -> CommitTime {
        self.time
    }

    /// Returns the changes. Those of a large update are not read until they are streamed.
    pub fn changes(&self) -> ChangeSet {
        let mut changes = self.changes_with_skipped();
        changes.errors.retain(|(_, error)| !error.is_skipped_row());
        changes
    }

    /// The net change in the number of rows that the view skips.
    pub(super) fn skipped(&self) -> Diff {
        let count = || self.unpack().errors.iter().filter(|(_, it)| it.is_skipped_row()).map(|(diff, _)| diff).sum();
        *self.skipped.get_or_init(count)
    }

    /// Like [`Self::changes`], with the error that counts the [skipped rows](Error::skipped_row).
    pub(super) fn changes_with_skipped(&self) -> ChangeSet {
        let Changes { rows, errors } = self.unpack();
        let rows = if self.run_count == 0 { rows.into() } else { RowSet::of_runs(rows, self.runs().iter().cloned()) };
        ChangeSet { rows, errors }
    }

    /// Unpacks the changes that are not in runs.
    pub(super) fn unpack(&self) -> Changes {
        let (rows, rest) = postcard::take_from_bytes(&self.packed).expect("an update begins with its rows");
        let errors = deltaflow_tagged::decode(rest, UnknownFields::Skip).expect("an update ends with its errors");
        Changes { rows, errors }
    }

    pub(crate) fn runs(&self) -> &[Arc<SortedRun>] {
        if self.run_count == 0 {
            &[]
        } else {
            self.runs.get().expect("an update's runs are attached before it is used")
        }
    }

    /// Gives an update that has been deserialized its runs, which are the next ones of `runs`. Returns whether there
    /// were enough.
    pub(crate) fn attach_runs(&self, runs: &mut impl Iterator<Item = Arc<SortedRun>>) -> bool {
        self.runs.get_or_init(|| runs.take(self.run_count.into()).collect()).len() == usize::from(self.run_count)
    }

    /// Returns the changes as `encode` writes them. While the update is recent, `encode` is called only once for each
    /// `format`, however many subscribers ask.
    pub fn encoded(&self, format: u64, encode: impl FnOnce(&ChangeSet) -> Bytes) -> Bytes {
        let mut encodings = self.encodings.lock();
        let Encodings::Kept(kept) = &mut *encodings else {
            drop(encodings);
            return encode(&self.changes());
        };
        if let Some((_, encoded)) = kept.iter().find(|(kept_as, _)| *kept_as == format) {
            return encoded.clone();
        }
        let encoded = encode(&self.changes());
        kept.push((format, encoded.clone()));
        encoded
    }

    pub(super) fn release_encodings(&self) {
        *self.encodings.lock() = Encodings::Released;
    }

    pub(super) fn checksum_before(&self) -> u64 {
        self.checksum_before
    }

    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    /// How many rows and errors change.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The [weight] of the changes, estimated from their packed size.
    pub fn weight(&self) -> usize {
        weight(self.rows, self.bytes())
    }

    /// What it costs to add the update to a sum, as a weight.
    pub(super) fn cost(&self) -> usize {
        self.weight() + FIXED_COST_ROWS
    }

    /// The net change in the number of errors that the view holds.
    pub(super) fn errors(&self) -> Diff {
        self.errors
    }

    /// Whether the rows are in runs, so that reading them may take the disk.
    pub fn has_runs(&self) -> bool {
        self.run_count > 0
    }

    /// The least that the rows take once they are unpacked, as far as is known without unpacking them.
    pub fn min_value_bytes(&self) -> usize {
        self.packed.len() + self.runs().iter().map(|run| run.value_bytes()).sum::<usize>()
    }

    /// About the most memory that one reader of the rows holds at a time.
    pub fn reading_bytes(&self) -> usize {
        let in_runs: usize = self.runs().iter().map(|run| run.len()).sum();
        let unpacked_bytes = self.packed.len() + (self.rows - in_runs) * UNPACKED_ROW_BYTES;
        unpacked_bytes + self.runs().iter().map(|run| run.stream_bytes()).sum::<usize>()
    }

    /// Whether the rows are known to take more than `bytes` once they are unpacked.
    pub fn is_larger_than(&self, bytes: usize) -> bool {
        self.min_value_bytes() > bytes
    }

    /// The approximate packed size of the update with its runs.
    pub(super) fn bytes(&self) -> usize {
        self.bytes_without_runs() + self.runs().iter().map(|run| run.packed_bytes()).sum::<usize>()
    }

    /// The approximate size of the update when it is serialized.
    pub(crate) fn bytes_without_runs(&self) -> usize {
        self.packed.len() + 4 * size_of::<u64>()
    }
}

impl Default for Encodings {
    fn default() -> Self {
        Self::Kept(Vec::new())
    }
}

/// An additive checksum of rows and errors: the checksum of a view's content is the sum of those of its changes.
fn checksum(changes: &ChangeSet) -> u64 {
    let term = |(diff, error): &(Diff, Error)| {
        let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
        error.message.hash(&mut hasher);
        (hasher.finish() | 1).wrapping_mul(*diff as u64)
    };
    breaking(changes).map(term).fold(changes.rows.checksum(), u64::wrapping_add)
}

/// The changes to the errors that break a view.
fn breaking(changes: &ChangeSet) -> impl Iterator<Item = &(Diff, Error)> {
    changes.errors.iter().filter(|(_, error)| !error.is_skipped_row())
}
