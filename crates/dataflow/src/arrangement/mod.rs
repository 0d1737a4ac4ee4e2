//! Indexed state. Everything that an operator remembers is in an arrangement, so all state is shared, compacted and
//! checkpointed in the same way.
//!
//! An arrangement is a differential trace whose batches are lists of [`Run`]s. A run holds bit-packed rows, sorted by a
//! rank of their key, and is read many keys at a time. `journal/arrangements.md` gives the reasons.

mod aged;
mod batch;
mod cache;
mod candidates;
mod cursor;
mod directory;
mod disk;
mod expiry;
mod format;
mod index;
mod listing;
mod mark;
mod memory;
mod merge;
mod merge_thread;
mod nearby;
mod page;
mod page_block;
mod probe;
mod ranges;
mod rank;
mod run;
mod saved_finder;
mod search;
mod share;
mod slicing;
mod snapshot;
mod sort;
mod trace;
mod waste;
mod write_lead;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use self::cache::{Cache, CachedRows};
pub(crate) use self::cursor::MergeCursor;
pub use self::directory::{Membership, RunDirectory, StripeVersion};
pub(crate) use self::disk::Spilled;
pub use self::disk::{Lease, PageFile};
pub(crate) use self::format::{Groups, Picks, RunFormat, Sorted};
pub(crate) use self::mark::RowMark;
pub(crate) use self::memory::BufferCharge;
pub use self::memory::MemoryBudget;
use self::merge_thread::BackgroundJob;
#[cfg(test)]
pub(crate) use self::merge_thread::MERGES_AT_ONCE;
pub(crate) use self::merge_thread::merge_thread_busy;
pub use self::page::Page;
pub use self::page_block::{BlockContents, PageBlock, PageHeaders};
pub(crate) use self::ranges::RowCut;
pub use self::run::Run;
pub use self::saved_finder::{DirectoryLoader, PageIndexes, SavedStripe};
pub(crate) use self::snapshot::{Found, Snapshot};
pub(crate) use self::trace::ArrangementReader;
use self::trace::Trace;
use crate::PIECE_WEIGHT;
use crate::tick_gaps::TickGaps;

/// Deferred changes are written as a run once there are this many chunks of them, however small.
const MAX_DEFERRED: usize = 32;

/// The writer's handle to an arrangement. Clones refer to the same arrangement.
#[derive(Clone)]
pub(crate) struct Arrangement {
    format: Arc<RunFormat>,
    memory: Arc<MemoryBudget>,
    writer: Rc<RefCell<WriterState>>,
}

struct WriterState {
    trace: Trace,
    cache: Cache,
    deferred: Vec<Chunk>,
    deferred_size: Size,
    /// The last insertion's changes to rows that have expired. Only a further step at the same time needs them.
    expired: Option<Sorted>,
    /// The time of the last change.
    changed_at: CommitTime,
    cache_charge: BufferCharge,
    deferred_charge: BufferCharge,
}

/// The size of some runs, counting updates that will cancel when they are merged.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::AddAssign, derive_more::Sum)]
pub(crate) struct Size {
    pub(crate) rows: usize,
    retractions: usize,
    replacements: usize,
    /// The bytes in memory and on disk together.
    pub(crate) bytes: usize,
}

impl Size {
    /// How many rows would disappear if these runs were merged with all older ones.
    pub(crate) fn undone_rows(self) -> usize {
        2 * self.retractions + self.replacements
    }
}

impl Arrangement {
    /// Creates an arrangement that holds `runs`, oldest first, as of `time`.
    pub(crate) fn new(format: RunFormat, memory: &Arc<MemoryBudget>, time: CommitTime, runs: Vec<Arc<Run>>) -> Self {
        let format = Arc::new(format);
        let cache_charge = BufferCharge::new(memory);
        let mut trace = Trace::new(&format, memory);
        let cache = Cache::new(&format, runs.is_empty());
        trace.restore(time, runs);
        if format.expiry.is_some() {
            trace.forget_before(time.next());
        }
        let writer = WriterState {
            trace,
            cache,
            deferred: Vec::new(),
            deferred_size: Size::default(),
            expired: None,
            changed_at: time,
            cache_charge,
            deferred_charge: BufferCharge::new(memory),
        };
        Self { format, memory: Arc::clone(memory), writer: Rc::new(RefCell::new(writer)) }
    }

    /// Declares that the writer may step within these `gaps` between ticks.
    pub(crate) fn minding(self, gaps: &TickGaps) -> Self {
        self.writer.borrow_mut().trace.mind(gaps);
        self
    }

    pub(crate) fn format(&self) -> &Arc<RunFormat> {
        &self.format
    }

    /// Adds changes that happen at `time`, which must not be earlier than that of any previous change.
    ///
    /// The writer's own snapshots show the rows that expire at `time` until it has inserted their retractions.
    pub(crate) fn insert(&self, time: CommitTime, changes: &Sorted) {
        self.begin(time);
        self.write_expired();
        let for_run = self.format.for_run(changes);
        let changes = for_run.as_ref().unwrap_or(changes);
        let expired = self.format.only_expired(changes, self.expired_before(time));
        self.write_unexpired(time, changes);
        self.writer.borrow_mut().expired = expired;
    }

    /// Declares that the writer has made all its changes before `time`. From then on, its own snapshots hide the rows
    /// that expired at those times.
    pub(crate) fn complete_before(&self, time: CommitTime) {
        let WriterState { trace, changed_at, expired, .. } = &mut *self.writer.borrow_mut();
        if self.format.expiry.is_some() && *changed_at < time {
            trace.forget_before(trace.expired_before(*changed_at));
            *expired = None;
        }
    }

    /// Adds `changes` that are unlikely to be read soon. They are buffered until there are enough for a run, or until
    /// they are read.
    pub(crate) fn defer(&self, time: CommitTime, changes: Chunk) {
        // A checkpoint may write these changes, outside any operator's step, and there their sums must not overflow. So
        // large diffs are written at once. It would take 2^32 smaller ones to overflow.
        let has_large_diff = changes.diffs().iter().any(|diff| diff.unsigned_abs() >= 1 << 31);
        self.begin(time);
        let mut writer = self.writer.borrow_mut();
        writer.deferred_size += Size { rows: changes.len(), bytes: changes.heap_bytes(), ..Size::default() };
        writer.deferred.extend(Some(changes).filter(|changes| !changes.is_empty()));
        let bytes = writer.deferred_size.bytes;
        writer.deferred_charge.set(bytes);
        let is_enough = writer.deferred.len() >= MAX_DEFERRED
            || bytes > self.memory.cache_bytes() / 4
            || writer.deferred_charge.is_over_share();
        drop(writer);
        if is_enough || has_large_diff || self.is_read() {
            self.write_back();
        }
    }

    /// Looks up the row under the key of each of `rows`, in a unique format. This and [`replace`](Self::replace) go
    /// through a cache, so a writer that uses them must not write in any other way.
    pub(crate) fn held_under(&self, rows: &Chunk) -> CachedRows {
        let WriterState { cache, trace, .. } = &mut *self.writer.borrow_mut();
        cache.fetch(&self.format, rows, || trace.latest())
    }

    /// Replaces the rows that [`held_under`](Self::held_under) just returned with `rows`. A diff of 0 deletes a key's
    /// row.
    pub(crate) fn replace(&self, time: CommitTime, held: &CachedRows, rows: &Chunk) {
        let mut writer = self.writer.borrow_mut();
        writer.cache.replace(&self.format, held, rows);
        writer.changed_at = time;
        let bytes = writer.cache.bytes();
        writer.cache_charge.set(bytes);
        let is_full = bytes > self.memory.cache_bytes() || writer.cache_charge.is_over_share();
        drop(writer);
        if is_full || self.is_read() {
            self.write_back();
        }
        if is_full {
            let mut writer = self.writer.borrow_mut();
            writer.cache = Cache::new(&self.format, false);
            writer.cache_charge.set(0);
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        self.writer.borrow().trace.is_read()
    }

    /// Sorts and inserts `changes`, and returns them consolidated. Unlike [`insert`](Self::insert), this keeps no change to
    /// a row that has expired, even for the writer.
    pub(crate) fn apply(&self, time: CommitTime, changes: &Chunk) -> Chunk {
        let changes = self.format.sort(changes);
        self.begin(time);
        self.write_unexpired(time, self.format.for_run(&changes).as_ref().unwrap_or(&changes));
        changes.rows
    }

    /// A snapshot with every change that has been added.
    pub(crate) fn latest(&self) -> Snapshot {
        self.write_expired();
        self.write_back();
        self.written()
    }

    /// A snapshot without the changes that are still cached or deferred.
    pub(crate) fn written(&self) -> Snapshot {
        self.writer.borrow().trace.latest()
    }

    /// Creates a reader of the times after `time`. No later change may have been inserted yet.
    pub(crate) fn reader(&self, time: CommitTime) -> ArrangementReader {
        self.write_back();
        self.writer.borrow().trace.reader(time)
    }

    pub(crate) fn size(&self) -> Size {
        let WriterState { trace, cache, deferred_size, .. } = &*self.writer.borrow();
        trace.size() + *deferred_size + Size { rows: cache.unwritten_rows(), bytes: cache.bytes(), ..Size::default() }
    }

    /// If runs are being written faster than they are merged, does one piece of that merging and says so.
    pub(crate) fn help_to_merge(&self) -> bool {
        let overdue = self.writer.borrow().trace.overdue_merge();
        overdue.inspect(|merge| merge.advance()).is_some()
    }

    /// Why a merge failed, if one has. The arrangement can still be read, but would grow without bound.
    pub(crate) fn merge_failure(&self) -> Option<String> {
        self.writer.borrow().trace.merge_failure()
    }

    /// Estimates how many of the arrangement's bytes are only on disk.
    pub(crate) fn spilled_bytes(&self) -> usize {
        if self.memory.may_have_spilled() { self.written().runs.iter().map(|run| run.spilled_bytes()).sum() } else { 0 }
    }

    /// Allows merges to drop a schedule's changes that were due before `time`.
    pub(crate) fn forget_before(&self, time: CommitTime) {
        self.writer.borrow().trace.forget_before(time);
    }

    /// Starts a full merge of a large arrangement if much of it is dead. On its own, the spine merges its largest batch
    /// only when the rest is as large, and never once a table is idle.
    pub(crate) fn tidy(&self) {
        const MAX_REWRITES_PER_DEAD_ROW: usize = 2;
        let trace = &mut self.writer.borrow_mut().trace;
        let since = trace.forget_unneeded();
        trace.maintain_aged_runs();
        trace.drop_expired();
        if trace.size().rows >= 8 * PIECE_WEIGHT
            && !trace.is_merging_most()
            && waste::is_worth_merging(&self.format, &trace.runs_in_spine(), since, MAX_REWRITES_PER_DEAD_ROW)
        {
            while trace.exert() {}
        }
    }

    /// Notes that the writer has changes at `time`.
    fn begin(&self, time: CommitTime) {
        self.complete_before(time);
        self.writer.borrow_mut().changed_at = time;
    }

    fn write_back(&self) {
        let mut writer = self.writer.borrow_mut();
        let time = writer.changed_at;
        let deferred = std::mem::take(&mut writer.deferred);
        writer.deferred_size = Size::default();
        writer.deferred_charge.set(0);
        let cached = (writer.cache.unwritten_rows() > 0).then(|| writer.cache.take_unwritten(&self.format));
        drop(writer);
        cached.inspect(|rows| self.write(time, rows));
        if !deferred.is_empty() {
            self.apply(time, &Chunk::concat(&deferred));
        }
    }

    fn expired_before(&self, time: CommitTime) -> CommitTime {
        self.writer.borrow().trace.expired_before(time)
    }

    fn write_expired(&self) {
        let expired = self.writer.borrow_mut().expired.take();
        let time = self.writer.borrow().changed_at;
        expired.inspect(|rows| self.write(time, rows));
    }

    fn write_unexpired(&self, time: CommitTime, rows: &Sorted) {
        self.write(time, self.format.without_expired(rows, self.expired_before(time)).as_ref().unwrap_or(rows));
        self.writer.borrow_mut().trace.note_expiry(time);
    }

    fn write(&self, time: CommitTime, rows: &Sorted) {
        if !rows.rows.is_empty() {
            self.format.write_lead.note_written(rows.rows.len());
            let mut run = Run::new(&self.memory);
            run.push_rows(&self.format, rows);
            self.writer.borrow_mut().trace.append(time, Arc::new(run));
        }
    }
}

#[cfg(test)]
mod tests;
