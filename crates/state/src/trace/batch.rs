//! The batch type of differential's spine: a list of runs, some of which may be merging.
//!
//! The spine combines batches in pairs, and merging at each step would copy a row a dozen times. So combining two
//! batches only concatenates their lists, and the runs are merged once there are several, or many rows would cancel. A
//! large merge runs in the background, and readers use its input runs until it is done. To the spine, every merge
//! appears instant.

use std::cell::{Cell, Ref, RefCell};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use deltaflow_model::containment::{contain, describe};
use differential_dataflow::trace::implementations::spine_fueled::{Merger, SpineBatch};
use timely::progress::frontier::AntichainRef;

use crate::format::StateFormat;
use crate::run::Run;
use crate::run::expiry::{drop_expired_runs, have_expired};
use crate::size::StateSize;
use crate::trace::merge::Merge;
use crate::trace::merge_thread::{self, BackgroundJob};
use crate::trace::waste::is_worth_merging;

/// The spine is told sizes in units of this many rows, since at every insertion it visits one level per power of two.
const ROWS_IN_UNIT: usize = 32;
/// Runs are merged early if that drops one dead row for at most this many that it rewrites.
const MAX_REWRITES_PER_DEAD_ROW: usize = 4;
/// While an arrangement is written more than it is read, and all state fits in memory, this many runs are merged at once.
/// That halves the number of times that a row is rewritten.
const LAZY_FAN_IN: usize = 16;
/// The counterpart of [`MAX_REWRITES_PER_DEAD_ROW`] for such an arrangement.
const LAZY_REWRITES_PER_DEAD_ROW: usize = 2;
/// A lighter merge is done on the worker: it takes about a millisecond, and its rows are still in the worker's cache.
const MIN_BACKGROUND_WEIGHT: usize = 16_384;
/// With more runs than this in a batch, the merge thread is falling behind, and the operator that writes them
/// merges before it writes more.
const MAX_RUNS: usize = 64;

/// A commit time, and the number of earlier runs at that time. A node's initial content arrives as many runs.
pub(crate) type Moment = (u64, u64);

#[derive(Clone)]
pub(crate) struct RunBatch(Rc<RefCell<RunList>>);

pub(crate) struct RunList {
    /// The runs, oldest first.
    pub(crate) runs: Vec<Arc<Run>>,
    pub(crate) size: StateSize,
    /// The merges in progress, each with the range of `runs` that it will replace.
    merging: Vec<(Range<usize>, Arc<Merge>)>,
    format: Arc<StateFormat>,
    /// Merges may drop what expired or was due before this time, which the trace advances.
    since: Rc<Cell<CommitTime>>,
    /// Whether every reader is past these runs, as it is once the spine has joined their batch to another.
    pub(crate) is_compactable: bool,
    /// Why a merge failed. The runs are then left as they were, which is still correct, and are never merged again.
    pub(crate) failure: Option<String>,
    /// Why the disk could not supply a page for a merge. Unlike a `failure`, this is no view's fault, and ends the
    /// worker.
    pub(crate) disk_failure: Option<String>,
}

impl RunBatch {
    pub(crate) fn new(run: Arc<Run>, format: &Arc<StateFormat>, since: &Rc<Cell<CommitTime>>) -> Self {
        let size = run.size();
        let format = Arc::clone(format);
        RunList {
            runs: vec![run],
            size,
            merging: Vec::new(),
            format,
            since: Rc::clone(since),
            is_compactable: false,
            failure: None,
            disk_failure: None,
        }
        .into()
    }

    /// Removes and returns all of the batch's runs, and cancels their merges.
    pub(crate) fn take_runs(&self) -> Vec<Arc<Run>> {
        let run_list = &mut *self.0.borrow_mut();
        run_list.merging.clear();
        run_list.size = StateSize::default();
        std::mem::take(&mut run_list.runs)
    }

    /// Drops the runs that have expired, and starts to merge the others if that would drop half of their rows. Nothing
    /// else would, since rows that expire bring no new runs.
    pub(crate) fn drop_expired(&self) {
        self.0.borrow_mut().cancel_expired_merges();
        if self.run_list().can_merge() {
            self.0.borrow_mut().without_unwinding(RunList::drop_expired);
        }
    }

    /// Merges all the runs in place of a merge that waits for room, if that has room. It needs less if later runs have undone
    /// the rows of earlier ones, whose room nothing else would free.
    pub(crate) fn pass_waiting_merges(&self) {
        let has_room = |it: &RunList| Merge::new(&it.format, &it.runs, it.since.get()).has_room();
        if self.run_list().is_waiting_for_room() && has_room(&self.run_list()) {
            self.merge_now();
        }
    }

    /// Starts to merge all the runs, in place of any merges of some of them.
    pub(crate) fn merge_now(&self) {
        let run_list = &mut *self.0.borrow_mut();
        run_list.merging.clear();
        if run_list.can_merge() && run_list.runs.len() > 1 {
            run_list.without_unwinding(RunList::merge_all);
        }
    }

    /// The batch's runs, after the inputs of every finished merge have been replaced by its output.
    #[inline]
    pub(crate) fn run_list(&self) -> Ref<'_, RunList> {
        if self.0.borrow().merging.iter().any(|(_, merge)| merge.is_over()) {
            self.0.borrow_mut().without_unwinding(RunList::settle);
        }
        self.0.borrow()
    }
}

impl From<RunList> for RunBatch {
    fn from(run_list: RunList) -> Self {
        Self(Rc::new(RefCell::new(run_list)))
    }
}

impl SpineBatch for RunBatch {
    type Time = Moment;
    type Merger = JoinedBatches;

    /// The length is at least one, because the spine skips a batch of length zero and would never release it.
    fn len(&self) -> usize {
        self.0.borrow().size.rows.div_ceil(ROWS_IN_UNIT).max(1)
    }
}

impl RunList {
    pub(crate) fn is_merging(&self) -> bool {
        !self.merging.is_empty()
    }

    pub(crate) fn is_waiting_for_room(&self) -> bool {
        self.merging.iter().any(|(_, merge)| !merge.has_room())
    }

    /// Does the rest of the merges in progress, and says whether there are any.
    #[cfg(test)]
    pub(crate) fn complete_merges(&self) -> bool {
        self.merging.iter().for_each(|(_, merge)| merge.complete());
        self.is_merging()
    }

    /// The newest merge, if so many runs are waiting for it that the merger cannot be keeping up.
    pub(crate) fn overdue_merge(&self) -> Option<Arc<Merge>> {
        self.merging.last().filter(|_| self.runs.len() > MAX_RUNS).map(|(_, merge)| Arc::clone(merge))
    }

    /// Does `work`, which may read pages, and records its failure in place of unwinding.
    ///
    /// The spine calls this module in the middle of its own changes, and also from the destructors of its readers and
    /// its writer. To unwind from there would leave it broken, or abort the process.
    fn without_unwinding(&mut self, work: fn(&mut Self)) {
        match catch_unwind(AssertUnwindSafe(|| contain(|| work(self)))) {
            Ok(Ok(())) => {}
            Ok(Err(reason)) => self.failure = Some(reason),
            Err(escalation) => self.disk_failure = Some(describe(&*escalation).to_owned()),
        }
    }

    fn settle(&mut self) {
        while let Some(at) = self.merging.iter().position(|(_, merge)| merge.is_over()) {
            self.finish(at);
        }
        self.merge_if_due();
    }

    fn can_merge(&self) -> bool {
        self.merging.is_empty() && self.failure.is_none() && self.disk_failure.is_none()
    }

    fn merge_if_due(&mut self) {
        let Self { runs, format, since, .. } = &*self;
        let is_due = || {
            let is_lazy = format.write_lead.is_ahead() && !runs[0].memory().may_have_spilled();
            let fan_in = if is_lazy { LAZY_FAN_IN } else { format.fan_in };
            let price = if is_lazy { LAZY_REWRITES_PER_DEAD_ROW } else { MAX_REWRITES_PER_DEAD_ROW };
            runs.len() >= fan_in || is_worth_merging(format, runs, since.get(), price)
        };
        if self.can_merge() && runs.len() > 1 && is_due() {
            self.merge_all();
        }
    }

    fn cancel_expired_merges(&mut self) {
        self.merging.retain(|(inputs, _)| !have_expired(&self.runs[inputs.clone()], self.since.get()));
    }

    fn drop_expired(&mut self) {
        let since = self.since.get();
        drop_expired_runs(&mut self.runs, since);
        self.size = self.runs.iter().map(|run| run.size()).sum();
        if 2 * self.runs.iter().map(|run| run.expired_rows(since)).sum::<usize>() > self.size.rows {
            self.merge_all();
        }
    }

    fn merge_all(&mut self) {
        let merge = Arc::new(Merge::new(&self.format, &self.runs, self.since.get()));
        self.merging.push((0..self.runs.len(), Arc::clone(&merge)));
        if merge.weight() < MIN_BACKGROUND_WEIGHT { self.finish(0) } else { merge_thread::hand_over(&merge) }
    }

    fn finish(&mut self, at: usize) {
        let (inputs, merge) = self.merging.remove(at);
        let before = self.runs.len();
        match merge.finish() {
            Ok(merged) => drop(self.runs.splice(inputs, merged)),
            Err(reason) => self.failure = Some(reason),
        }
        let fewer = before - self.runs.len();
        self.merging[at..].iter_mut().for_each(|(later, _)| *later = later.start - fewer..later.end - fewer);
        self.size = self.runs.iter().map(|run| run.size()).sum();
    }
}

/// The spine's merger: it combines two batches into one for the next level.
pub(crate) struct JoinedBatches(Option<RunList>);

impl Merger<RunBatch> for JoinedBatches {
    fn new(_: &RunBatch, _: &RunBatch, _: AntichainRef<Moment>) -> Self {
        Self(None)
    }

    /// Does all the work at once. It leaves the fuel untouched, which tells the spine that the work is done.
    fn work(&mut self, older: &RunBatch, newer: &RunBatch, _: &mut isize) {
        let older = older.run_list();
        let newer = newer.run_list();
        let after_older = |(runs, merge): &(Range<usize>, Arc<Merge>)| {
            (older.runs.len() + runs.start..older.runs.len() + runs.end, Arc::clone(merge))
        };
        let run_list = self.0.insert(RunList {
            runs: [&older.runs[..], &newer.runs].concat(),
            size: older.size + newer.size,
            merging: older.merging.iter().cloned().chain(newer.merging.iter().map(after_older)).collect(),
            format: Arc::clone(&older.format),
            since: Rc::clone(&older.since),
            is_compactable: true,
            failure: older.failure.clone().or_else(|| newer.failure.clone()),
            disk_failure: older.disk_failure.clone().or_else(|| newer.disk_failure.clone()),
        });
        run_list.without_unwinding(RunList::merge_if_due);
    }

    fn done(self) -> Option<RunBatch> {
        self.0.filter(|run_list| !run_list.runs.is_empty()).map(RunBatch::from)
    }
}

#[test]
fn retractions_free_the_rows_of_a_merge_that_waits_for_room() {
    use deltaflow_model::{Chunk, Layout};

    const ROWS: i64 = 1_000_000;
    let folder = tempfile::tempdir().unwrap();
    let memory = crate::MemoryBudget::new(2 << 20, folder.path().into());
    memory.pretend_resident(0);
    memory.pretend_disk_full(true);
    let format = Arc::new(StateFormat::multiset(&[Layout::Word], &[0]));
    let batch = |keys: Range<i64>, diff| {
        let rows = Chunk::new(
            vec![Vec::from_iter(keys.clone().map(|key| key.wrapping_mul(0x1e37_79b9_7f4a_7c15))).into()],
            keys.map(|_| diff).collect(),
        );
        let mut run = Run::new(&memory);
        run.push_rows(&format, &format.sort(&rows));
        RunBatch::new(Arc::new(run), &format, &Rc::default())
    };
    let join = |older: RunBatch, newer: RunBatch| {
        let mut joined = JoinedBatches(None);
        joined.work(&older, &newer, &mut 0);
        joined.done().unwrap()
    };
    let inserted = join(batch(0..ROWS / 2, 1), batch(ROWS / 2..ROWS, 1));
    inserted.merge_now();
    let all = join(inserted, batch(1..ROWS, -1));
    assert!(all.run_list().is_waiting_for_room());
    all.pass_waiting_merges();
    assert!(!all.run_list().is_waiting_for_room());
    all.run_list().complete_merges();
    assert_eq!(all.run_list().size.rows, 1);
}
