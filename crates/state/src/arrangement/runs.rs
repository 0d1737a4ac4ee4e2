//! Writes an arrangement that is kept in sorted runs. [`Arrangement`](super::Arrangement) says what each method does.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::work::{self, Work, WorkAccount};
use deltaflow_model::{Chunk, CommitTime, DiskSpace};

use super::cache::{Cache, TouchedRows};
use super::deferred::DeferredChanges;
use crate::cache_limit::CacheLimit;
use crate::format::rank::ranks;
use crate::format::{Sorted, StateFormat};
use crate::memory::{BufferCharge, MemoryBudget};
use crate::run::Run;
use crate::run::pending::PendingRun;
use crate::saved::image::StateImage;
use crate::size::StateSize;
use crate::slab::cut::SlabCut;
use crate::snapshot::Snapshot;
use crate::tick_gaps::TickGaps;
use crate::trace::merge_thread::BackgroundJob;
use crate::trace::{RunReader, Trace, waste};
use crate::{PIECE_BYTES, PIECE_WEIGHT};

/// Clones refer to the same runs.
#[derive(Clone)]
pub(crate) struct RunWriter {
    format: Arc<StateFormat>,
    memory: Arc<MemoryBudget>,
    writer: Rc<RefCell<WriterState>>,
}

struct WriterState {
    trace: Trace,
    cache: Cache,
    /// Whether the cache is being written out, a piece at each step, so that it can be emptied.
    is_emptying: bool,
    /// The size of a cache that the operator keeps.
    operator_bytes: usize,
    deferred: DeferredChanges,
    /// The times of the images that are wanted. Each has a reader of the trace, for which nothing is written through.
    image_times: Vec<Weak<CommitTime>>,
    /// What was cached or deferred when an image was last taken, if the trace does not have it yet.
    handed_over: Option<HandedOverRows>,
    /// The last insertion's changes to rows that have expired. Only a further step at the same time needs them.
    expired: Option<Sorted>,
    /// The time of the last change.
    changed_at: CommitTime,
    cache_limit: CacheLimit,
    deferred_charge: BufferCharge,
}

/// Changes that follow all those of the trace, and precede all that are cached or deferred.
struct HandedOverRows {
    /// The time of the last of them.
    time: CommitTime,
    size: StateSize,
    run: PendingRun,
}

impl RunWriter {
    pub(super) fn restore(
        format: &Arc<StateFormat>,
        memory: &Arc<MemoryBudget>,
        time: CommitTime,
        runs: Vec<Arc<Run>>,
    ) -> Self {
        let format = Arc::clone(format);
        let mut trace = Trace::new(&format, memory);
        let cache = Cache::new(&format, runs.is_empty());
        trace.restore(time, runs);
        if format.expiry.is_some() {
            trace.forget_before(time.next());
        }
        let writer = WriterState {
            trace,
            cache,
            is_emptying: false,
            operator_bytes: 0,
            deferred: DeferredChanges::default(),
            image_times: Vec::new(),
            handed_over: None,
            expired: None,
            changed_at: time,
            cache_limit: CacheLimit::new(memory),
            deferred_charge: BufferCharge::new(memory),
        };
        Self { format, memory: Arc::clone(memory), writer: Rc::new(RefCell::new(writer)) }
    }

    pub(crate) fn memory(&self) -> &Arc<MemoryBudget> {
        &self.memory
    }

    pub(crate) fn slab_cut(&self) -> Option<SlabCut> {
        self.writer.borrow().trace.slab_cut()
    }

    pub(super) fn mind(&self, gaps: &TickGaps) {
        self.writer.borrow_mut().trace.mind(gaps);
    }

    pub(super) fn insert(&self, time: CommitTime, changes: &Sorted) {
        self.begin(time);
        self.write_expired();
        let for_run = self.format.for_run(changes);
        let changes = for_run.as_ref().unwrap_or(changes);
        let expired = self.format.only_expired(changes, self.expired_before(time));
        self.write_unexpired(time, changes);
        self.writer.borrow_mut().expired = expired;
    }

    pub(super) fn complete_before(&self, time: CommitTime) {
        let WriterState { trace, changed_at, expired, .. } = &mut *self.writer.borrow_mut();
        if self.format.expiry.is_some() && *changed_at < time {
            trace.forget_before(trace.expired_before(*changed_at));
            *expired = None;
        }
    }

    pub(super) fn defer(&self, time: CommitTime, changes: Chunk) {
        // A checkpoint may write these changes, outside any operator's step, and there their sums must not overflow. So
        // large diffs are written at once. It would take 2^32 smaller ones to overflow.
        let has_large_diff = changes.diffs().iter().any(|diff| diff.unsigned_abs() >= 1 << 31);
        self.begin(time);
        let mut writer = self.writer.borrow_mut();
        writer.deferred.push(changes);
        let bytes = writer.deferred.size.bytes;
        writer.deferred_charge.set(bytes);
        let is_enough = writer.deferred.is_overdue()
            || bytes > self.memory.cache_bytes() / 4
            || writer.deferred_charge.is_over_share();
        drop(writer);
        if is_enough || has_large_diff || self.is_read() {
            self.write_back();
        }
    }

    pub(super) fn update<T>(&self, time: CommitTime, rows: &Chunk, update: impl FnOnce(TouchedRows<'_>) -> T) -> T {
        self.begin(time);
        let mut writer = self.writer.borrow_mut();
        let WriterState { cache, trace, cache_limit: limit, is_emptying, handed_over, .. } = &mut *writer;
        let touched = cache.touch(&self.format, rows, || trace.latest());
        limit.note_keys(touched.known_keys, touched.ids.len() - touched.known_keys);
        let result = update(touched);

        limit.charge(cache.bytes());
        if cache.is_mostly_replaced() || limit.is_reached() && !*is_emptying && cache.has_many_absent() {
            append_handed_over(handed_over, trace);
            cache.compact();
            limit.charge(cache.bytes());
        }
        *is_emptying = *is_emptying || limit.is_reached() && !limit.raise();
        // Each step writes more keys than the next is likely to change, so the cache is soon clean.
        let piece_rows = 2 * (PIECE_WEIGHT + rows.len());
        let is_emptying = *is_emptying;
        let is_emptied = limit.is_pressed() || is_emptying && cache.unwritten_rows() <= piece_rows;
        drop(writer);
        if is_emptied {
            self.empty_cache();
        } else if self.is_read() {
            self.write_back();
        } else if is_emptying {
            self.write_cached(piece_rows);
        }
        result
    }

    pub(super) fn count_cached_bytes(&self, bytes: usize) {
        self.writer.borrow_mut().operator_bytes = bytes;
    }

    pub(super) fn is_read(&self) -> bool {
        let WriterState { trace, image_times, .. } = &*self.writer.borrow();
        trace.reader_count() > image_times.iter().filter(|time| time.strong_count() > 0).count()
    }

    pub(super) fn insert_unexpired(&self, time: CommitTime, changes: &Sorted) {
        self.begin(time);
        self.write_unexpired(time, self.format.for_run(changes).as_ref().unwrap_or(changes));
    }

    pub(super) fn latest(&self) -> Snapshot {
        self.write_expired();
        self.write_back();
        self.written()
    }

    pub(super) fn written(&self) -> Snapshot {
        self.writer.borrow().trace.latest()
    }

    pub(super) fn reader(&self, time: CommitTime) -> RunReader {
        self.write_back();
        self.writer.borrow().trace.reader(time)
    }

    pub(super) fn image_at(&self, time: CommitTime) -> impl FnOnce() -> StateImage + use<> {
        let WriterState { trace, image_times, changed_at, .. } = &mut *self.writer.borrow_mut();
        assert!(*changed_at <= time, "an image at {time} came after changes at {changed_at}");
        let reader = trace.reader(time);
        let time = Rc::new(time);
        image_times.retain(|time| time.strong_count() > 0);
        image_times.push(Rc::downgrade(&time));
        let this = self.clone();
        move || {
            this.hand_over_before(time.next());
            let mut image = reader.before(time.next()).into_image();
            let handed_over = &this.writer.borrow().handed_over;
            image.pending = handed_over.as_ref().filter(|rows| rows.time <= *time).map(|rows| rows.run.clone());
            image
        }
    }

    pub(super) fn size(&self) -> StateSize {
        let WriterState { trace, cache, deferred, operator_bytes, handed_over, .. } = &*self.writer.borrow();
        let bytes = cache.bytes() + operator_bytes;
        trace.size()
            + deferred.size
            + handed_over.as_ref().map(|rows| rows.size).unwrap_or_default()
            + StateSize { rows: cache.unwritten_rows(), bytes, ..StateSize::default() }
    }

    pub(super) fn help_to_merge(&self) -> bool {
        let overdue = self.writer.borrow().trace.overdue_merge().filter(|merge| merge.has_room());
        overdue.inspect(|merge| merge.advance()).is_some()
    }

    pub(super) fn merge_failure(&self) -> Option<String> {
        self.writer.borrow().trace.merge_failure()
    }

    pub(super) fn spilled_bytes(&self) -> usize {
        if self.memory.may_have_spilled() { self.written().all_runs().map(|run| run.spilled_bytes()).sum() } else { 0 }
    }

    pub(super) fn forget_before(&self, time: CommitTime) {
        self.writer.borrow().trace.forget_before(time);
    }

    /// Starts a full merge of a large arrangement if much of it is dead. On its own, the spine merges its largest batch
    /// only when the rest is as large, and never once a table is idle.
    pub(super) fn tidy(&self) {
        const MAX_REWRITES_PER_DEAD_ROW: usize = 2;
        if self.writer.borrow().cache_limit.is_pressed() {
            self.empty_cache();
        }
        let WriterState { trace, handed_over, .. } = &mut *self.writer.borrow_mut();
        if handed_over.as_ref().is_some_and(|rows| !rows.run.is_awaited()) {
            append_handed_over(handed_over, trace);
        }
        let since = trace.forget_unneeded();
        trace.maintain_aged_runs();
        trace.drop_expired();
        if trace.size().rows >= 8 * PIECE_WEIGHT
            && !trace.is_merging_most()
            && waste::is_worth_merging(&self.format, &trace.runs_in_spine(), since, MAX_REWRITES_PER_DEAD_ROW)
        {
            while trace.exert() {}
        }
        trace.pass_waiting_merges();
    }

    pub(super) fn erase_undone_rows(&self) -> bool {
        // A large merge keeps its input until it ends, and a checkpoint then writes its output.
        let bytes = self.size().bytes as u64;
        let lacks_room = |space: DiskSpace| space.free_bytes < 2 * bytes + space.reserve_bytes();
        if bytes > PIECE_BYTES as u64 && self.memory.disk_space().is_some_and(lacks_room) {
            return false;
        }
        self.write_back();
        self.writer.borrow_mut().trace.settle()
    }

    #[cfg(test)]
    pub(super) fn trace(&self) -> std::cell::Ref<'_, Trace> {
        std::cell::Ref::map(self.writer.borrow(), |writer| &writer.trace)
    }

    /// Notes that the writer has changes at `time`.
    fn begin(&self, time: CommitTime) {
        self.hand_over_before(time);
        self.complete_before(time);
        self.writer.borrow_mut().changed_at = time;
    }

    /// Hands over the changes that are cached or deferred, if they are the last before an image that precedes `time`.
    fn hand_over_before(&self, time: CommitTime) {
        let writer = &mut *self.writer.borrow_mut();
        let changed_at = writer.changed_at;
        let is_wanted = writer.image_times.iter().filter_map(Weak::upgrade).any(|at| (changed_at..time).contains(&at));
        if !is_wanted || writer.deferred.is_empty() && writer.cache.unwritten_rows() == 0 {
            return;
        }
        append_handed_over(&mut writer.handed_over, &mut writer.trace);
        let cached = writer.cache.take_unwritten(&self.format, usize::MAX);
        let deferred = std::mem::take(&mut writer.deferred);
        writer.deferred_charge.set(0);
        let size = deferred.size + StateSize { rows: cached.len(), bytes: cached.heap_bytes(), ..StateSize::default() };
        let mut charge = BufferCharge::new(&self.memory);
        charge.set(size.bytes);
        let is_over_share = charge.is_over_share();

        let expired_before = writer.trace.expired_before(changed_at);
        let format = Arc::clone(&self.format);
        let memory = Arc::clone(&self.memory);
        let run = PendingRun::new(move || {
            let _charge = charge;
            let _charged = format.owner.get().map(WorkAccount::charge);
            let rows = match deferred.is_empty() {
                true => sort_cached(&format, &cached),
                false => deferred.into_sorted(&format, expired_before),
            };
            run_of(&format, &memory, &rows)
        });
        writer.handed_over = Some(HandedOverRows { time: changed_at, size, run });
        if is_over_share {
            append_handed_over(&mut writer.handed_over, &mut writer.trace);
        }
    }

    fn write_handed_over(&self) {
        let WriterState { handed_over, trace, .. } = &mut *self.writer.borrow_mut();
        append_handed_over(handed_over, trace);
    }

    fn write_back(&self) {
        self.write_handed_over();
        self.write_cached(usize::MAX);
        let mut writer = self.writer.borrow_mut();
        let time = writer.changed_at;
        let deferred = std::mem::take(&mut writer.deferred);
        writer.deferred_charge.set(0);
        drop(writer);
        if !deferred.is_empty() {
            self.write(time, &deferred.into_sorted(&self.format, self.expired_before(time)));
            self.writer.borrow_mut().trace.note_expiry(time);
        }
    }

    fn write_cached(&self, max_rows: usize) {
        let mut writer = self.writer.borrow_mut();
        if writer.cache.unwritten_rows() > 0 {
            let time = writer.changed_at;
            let rows = writer.cache.take_unwritten(&self.format, max_rows);
            drop(writer);
            self.write(time, &sort_cached(&self.format, &rows));
        }
    }

    fn empty_cache(&self) {
        self.write_back();
        let mut writer = self.writer.borrow_mut();
        writer.cache = Cache::new(&self.format, false);
        writer.cache_limit.charge(0);
        writer.is_emptying = false;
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
        self.write_handed_over();
        if let Some(run) = run_of(&self.format, &self.memory, rows) {
            self.writer.borrow_mut().trace.append(time, run);
        }
    }
}

fn append_handed_over(handed_over: &mut Option<HandedOverRows>, trace: &mut Trace) {
    if let Some(HandedOverRows { time, run, .. }) = handed_over.take() {
        run.make().into_iter().for_each(|run| trace.append(time, run));
        trace.note_expiry(time);
    }
}

/// Sorts the `rows` that have been taken from a cache.
fn sort_cached(format: &StateFormat, rows: &Chunk) -> Sorted {
    format.merge(rows, &ranks(rows, &format.key))
}

/// Packs `rows` as a run, unless there are none.
fn run_of(format: &StateFormat, memory: &Arc<MemoryBudget>, rows: &Sorted) -> Option<Arc<Run>> {
    (!rows.rows.is_empty()).then(|| {
        let _charged = format.owner.get().map(WorkAccount::charge);
        work::count(Work::RowsWritten, rows.rows.len());
        format.write_lead.note_written(rows.rows.len());
        let mut run = Run::new(memory);
        run.push_rows(format, rows);
        Arc::new(run)
    })
}
