//! Consolidates the changes of the views that this shard owns, and releases them in order of time.
//!
//! Small changes pass straight through. A change that is too wide for memory has to be merged from its runs, which may
//! take many seconds, so that is done in slices between the collector's other work. Only that view's later times wait.
//! Many errors wait for a slice too, so that only those of a few views are decoded at once.
//! A merge holds memory between its slices, so once many are under way, those finish before others begin.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::containment::{self, contain};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Layout, ViewId};
use foldhash::HashMap;

use crate::buffer::{Buffer, BufferPool};
use crate::row_set::ErrorCharge;
use crate::shard_exchange::{ReceivedRows, unpack_batch};
use crate::{ChangeSet, MAX_ERROR_BYTES, PIECE_WEIGHT, RowSet, RowSorter, RowStore};

/// How long one view's merge runs before another has its turn. It is a tenth of a tick.
const SLICE: Duration = Duration::from_millis(5);
/// The longest that merges keep the collector from its events. It is one tick.
const MAX_MERGING: Duration = Duration::from_millis(50);

/// While the errors of all views fill their share of memory, one view may raise only this much at one time.
const FEW_ERROR_BYTES: usize = 256 << 10;
/// More errors than this wait for their view's turn to be decoded, which doubles their size. It is about a dozen of them.
const PROMPT_ERROR_BYTES: usize = 1 << 10;

/// For each time, the views that are complete then.
pub(super) type Completed = BTreeMap<CommitTime, Vec<(ViewId, ChangeSet)>>;

/// Some or all of the changes to a view at one time.
#[derive(Default)]
pub(super) struct PartialChanges {
    pub(super) rows: Option<RowSorter>,
    /// Rows of an error's code and message. They spill, since any number of views and times may be under way.
    errors: Vec<Arc<Buffer>>,
    /// The size of the errors that have come since they were last added up.
    error_bytes: usize,
    /// The size of all of `errors`, as a part of what the process's views hold.
    error_charge: Option<ErrorCharge>,
    /// How many rows the workers have produced.
    pub(super) produced_rows: usize,
    /// Rows from the exchange that have yet to be given to the sorter.
    received: Vec<ReceivedRows>,
    /// The packed size of the rows that have been sent ahead to the view's owner.
    pub(super) sent_packed_bytes: usize,
    /// The unpacked size of the same rows.
    pub(super) sent_value_bytes: usize,
}

/// The views that this shard owns.
pub(super) struct ViewOutputs {
    store: RowStore,
    views: HashMap<ViewId, ViewOutput>,
    /// The views that have changes waiting, in the order of their turns.
    merging: VecDeque<ViewId>,
    /// The views whose changes could not be added up, and why, until the collector takes them.
    pub(super) failed: Vec<(ViewId, String)>,
}

struct ViewOutput {
    no_rows: Chunk,
    /// The whole changes at each time that has yet to be released, oldest first.
    waiting: VecDeque<(CommitTime, PartialChanges)>,
}

impl PartialChanges {
    /// The changes that consist of these rows from all the shards.
    pub(super) fn received(received: Vec<ReceivedRows>) -> Self {
        Self { received, ..Self::default() }
    }

    /// The sorter that holds the rows, which have the layouts of `like`.
    pub(super) fn sorter(&mut self, store: &RowStore, like: &Chunk) -> &mut RowSorter {
        self.rows.get_or_insert_with(|| RowSorter::new(store, like))
    }

    /// Adds rows that end in an error's code and message.
    pub(super) fn add_errors(&mut self, store: &RowStore, pool: &Arc<BufferPool>, errors: &Chunk) {
        let errors = errors.project(errors.width() - 2..errors.width()).consolidate();
        self.error_bytes += errors.value_bytes();
        let charge = self.error_charge.get_or_insert_with(|| ErrorCharge::new(store));
        charge.set(charge.bytes() + errors.value_bytes());
        self.errors.push(pool.hold(errors));
        let max_bytes = if charge.is_crowded() { FEW_ERROR_BYTES } else { MAX_ERROR_BYTES };
        if self.error_bytes > max_bytes {
            let sum = sum_of(std::mem::take(&mut self.errors));
            self.error_bytes = 0;
            // The errors that are retracted were within the limit when the view held them.
            let raised = sum.filter(|row| sum.diffs()[row] > 0);
            if raised.value_bytes() > max_bytes {
                containment::fail(format!("its rows raise {} different errors at one time", raised.len()));
            }
            charge.set(sum.value_bytes());
            self.errors = vec![pool.hold(sum)];
        }
    }

    /// The errors so far, as rows of a code and a message.
    pub(super) fn errors(&self) -> impl Iterator<Item = Chunk> {
        self.errors.iter().map(|errors| errors.read())
    }

    fn has_few_errors(&self) -> bool {
        self.error_charge.as_ref().is_none_or(|charge| charge.bytes() <= PROMPT_ERROR_BYTES)
    }

    /// The unpacked size of the rows so far.
    pub(super) fn value_bytes(&self) -> usize {
        self.sent_value_bytes + self.rows.as_ref().map_or(0, RowSorter::value_bytes)
    }

    /// Moves one piece of the received rows to the sorter, and returns whether there were any.
    fn unpack_some(&mut self, store: &RowStore) -> bool {
        let rows = unpack_batch(&mut self.received, &mut PIECE_WEIGHT.clone());
        rows.map(|rows| self.sorter(store, &rows).push(rows)).is_some()
    }

    fn finish(self, no_rows: &Chunk) -> ChangeSet {
        let rows = self.rows.map_or_else(|| RowSet::from(no_rows.clone()), RowSorter::finish);
        ChangeSet { rows, errors: decode_errors(self.errors) }
    }
}

impl ViewOutput {
    fn awaits_memory(&self) -> bool {
        self.waiting.front().and_then(|(_, changes)| changes.rows.as_ref()).is_some_and(RowSorter::awaits_memory)
    }
}

impl ViewOutputs {
    pub(super) fn new(store: RowStore) -> Self {
        Self { store, views: HashMap::default(), merging: VecDeque::new(), failed: Vec::new() }
    }

    pub(super) fn add(&mut self, view: ViewId, layouts: &[Layout]) {
        self.views.insert(view, ViewOutput { no_rows: Chunk::empty(layouts), waiting: VecDeque::new() });
    }

    pub(super) fn remove(&mut self, view: ViewId) {
        self.views.remove(&view);
        self.merging.retain(|&merging| merging != view);
    }

    /// Takes the `sum` of all shards' changes to a view at its next `time`, and releases it now if that is quick.
    pub(super) fn complete(
        &mut self,
        view: ViewId,
        time: CommitTime,
        sum: impl FnOnce(&RowStore) -> PartialChanges,
        completed: &mut Completed,
    ) {
        let Some(output) = self.views.get_mut(&view) else { return };
        let outcome = contain(|| {
            let mut changes = sum(&self.store);
            changes.unpack_some(&self.store);
            let is_small = changes.received.is_empty() && changes.rows.as_ref().is_none_or(RowSorter::is_small);
            if is_small && changes.has_few_errors() && output.waiting.is_empty() {
                let changes = changes.finish(&output.no_rows);
                return completed.entry(time).or_default().push((view, changes));
            }
            self.merging.extend(output.waiting.is_empty().then_some(view));
            output.waiting.push_back((time, changes));
        });
        outcome.unwrap_or_else(|reason| self.fail(view, reason));
    }

    /// Gives the views that are merging a slice each in turn, for at least one slice and otherwise for `duration`, and
    /// releases the times that are finished.
    pub(super) fn merge_some(&mut self, duration: Duration, completed: &mut Completed) {
        let began = Instant::now();
        while self.is_merging() && began.elapsed() < duration.clamp(SLICE, MAX_MERGING) {
            self.merge_slice(completed);
        }
    }

    fn merge_slice(&mut self, completed: &mut Completed) {
        // If every view awaits memory, none of them holds it, so the first goes ahead.
        let next = self.merging.iter().position(|view| !self.views[view].awaits_memory());
        let Some(view) = self.merging.remove(next.unwrap_or(0)) else { return };
        let output = self.views.get_mut(&view).expect("a view that is removed has no turn");
        let began = Instant::now();
        let outcome = contain(|| {
            while let Some((_, changes)) = output.waiting.front_mut().filter(|_| began.elapsed() < SLICE) {
                if !changes.unpack_some(&self.store) && !changes.rows.as_mut().is_some_and(|rows| rows.step(1)) {
                    let (time, changes) = output.waiting.pop_front().expect("it was just seen");
                    let changes = changes.finish(&output.no_rows);
                    completed.entry(time).or_default().push((view, changes));
                }
                if output.awaits_memory() {
                    break;
                }
            }
            self.merging.extend((!output.waiting.is_empty()).then_some(view));
        });
        outcome.unwrap_or_else(|reason| self.fail(view, reason));
    }

    /// Whether [`Self::merge_some`] has work to do.
    pub(super) fn is_merging(&self) -> bool {
        !self.merging.is_empty()
    }

    /// The view's changes at some time are lost, so it is forgotten, and no later time of it is released.
    fn fail(&mut self, view: ViewId, reason: String) {
        self.remove(view);
        self.failed.push((view, reason));
    }
}

/// Consolidates `errors`, of which there must be some.
fn sum_of(errors: Vec<Arc<Buffer>>) -> Chunk {
    let all = Chunk::concat(&Vec::from_iter(errors.into_iter().map(|errors| errors.read())));
    all.consolidate()
}

/// Consolidates rows of an error's code and message, and decodes them in a fixed order.
fn decode_errors(errors: Vec<Arc<Buffer>>) -> Vec<(i64, Error)> {
    if errors.is_empty() {
        return Vec::new();
    }
    let errors = sum_of(errors).sort(&[]);
    let codes = errors.column(0).words().iter().map(|&code| Code::ALL[code as usize]);
    let messages = errors.column(1).strings().iter().map(String::from_utf8_lossy);
    errors.diffs().iter().copied().zip(codes.zip(messages).map(|(code, message)| Error::new(code, message))).collect()
}

#[cfg(test)]
mod tests {
    use deltaflow_model::Strings;

    use super::*;
    use crate::MemoryBudget;

    #[test]
    fn only_a_few_views_of_wide_rows_are_in_the_middle_of_a_merge_at_once() {
        const VIEWS: u64 = 24;
        let folder = tempfile::tempdir().unwrap();
        let store = RowStore::new(&MemoryBudget::new(64 << 20, folder.path().into()));
        let mut outputs = ViewOutputs::new(store.clone());
        let mut completed = Completed::new();
        for view in (0..VIEWS).map(ViewId) {
            let mut changes = PartialChanges::default();
            for letter in "abcdef".chars() {
                let text: Strings = [letter.to_string().repeat(2 << 20)].iter().collect();
                let row = Chunk::new(vec![text.into()], vec![1]);
                changes.sorter(&store, &row).push(row.clone());
            }
            outputs.add(view, &[Layout::Bytes]);
            outputs.complete(view, CommitTime(1), |_| changes, &mut completed);
        }
        while outputs.is_merging() {
            outputs.merge_slice(&mut completed);
            assert!(store.resident_bytes() < 32 << 20, "merges hold {} bytes", store.resident_bytes());
        }
        let views = &completed[&CommitTime(1)];
        assert!(views.len() == VIEWS as usize && views.iter().all(|(_, changes)| changes.rows.len() == 6));
    }

    #[test]
    fn errors_of_many_views_wait_on_disk_and_come_back_whole_a_view_at_a_time() {
        const VIEWS: u64 = 100;
        const ERRORS: usize = 2000;
        let folder = tempfile::tempdir().unwrap();
        let memory = MemoryBudget::new(256 << 20, folder.path().into());
        let store = RowStore::new(&memory);
        let pool = BufferPool::for_errors(&memory);
        let mut outputs = ViewOutputs::new(store.clone());
        let mut completed = Completed::new();
        let messages = |view: ViewId| (0..ERRORS).map(move |row| format!("row {row:060} breaks view {}", view.0));
        for view in (0..VIEWS).map(ViewId) {
            let text: Strings = messages(view).collect();
            let errors = Chunk::new(vec![vec![0; ERRORS].into(), text.into()], vec![1; ERRORS]);
            let mut changes = PartialChanges::default();
            changes.add_errors(&store, &pool, &errors);
            outputs.add(view, &[Layout::Word]);
            outputs.complete(view, CommitTime(1), |_| changes, &mut completed);
            outputs.complete(view, CommitTime(2), |_| PartialChanges::default(), &mut completed);
        }
        assert!(pool.resident_bytes() <= 4 << 20, "the errors take {} bytes", pool.resident_bytes());
        assert!(completed.is_empty(), "the errors were all decoded at once, or a later time passed them");

        while outputs.is_merging() {
            outputs.merge_slice(&mut completed);
        }
        assert!(completed.values().all(|views| views.len() == VIEWS as usize));
        for (view, changes) in &completed[&CommitTime(1)] {
            let expected = messages(*view).map(|message| (1, Error::new(Code::ALL[0], message)));
            assert!(changes.errors.iter().cloned().eq(expected));
        }
    }
}
