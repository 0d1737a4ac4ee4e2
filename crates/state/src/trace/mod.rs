//! An arrangement's runs over time, kept in a differential trace.
//!
//! Differential's spine decides when batches are combined, and its agents let any number of readers hold back
//! compaction to the times that they still need.

pub(crate) mod aged;
pub(crate) mod batch;
pub(crate) mod listing;
pub(crate) mod merge;
pub(crate) mod merge_thread;
pub(crate) mod stepwise;
pub(crate) mod waste;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltaflow_model::CommitTime;
use deltaflow_model::containment::escalate;
use differential_dataflow::operators::arrange::{TraceAgent, TraceWriter};
use differential_dataflow::trace::implementations::spine_fueled::Spine;
use differential_dataflow::trace::{Description, Span, Trace as _, TraceReader};
use timely::dataflow::operators::generic::OperatorInfo;
use timely::progress::{Antichain, Stamp};

use crate::format::StateFormat;
use crate::memory::MemoryBudget;
use crate::run::expiry::drop_expired_runs;
use crate::run::search::prefetch_run;
use crate::run::{Run, RunRole};
use crate::size::StateSize;
use crate::slab::Slabs;
use crate::slab::cut::SlabCut;
use crate::snapshot::Snapshot;
use crate::tick_gaps::TickGaps;
use crate::trace::aged::{AgedRuns, retiring_bytes};
use crate::trace::batch::{Moment, RunBatch, RunList};
use crate::trace::merge::Merge;

pub(crate) struct Trace {
    writer: TraceWriter<Spine<RunBatch>>,
    /// A reader that keeps the trace alive, and is always at its end.
    own: RunReader,
    /// Whether the spine had anything to merge when it was last asked to merge without new input.
    exerted: Arc<AtomicBool>,
    memory: Arc<MemoryBudget>,
    /// The [`needs_from`](RunReader::needs_from) of each reader other than `own`.
    readers: RefCell<Vec<Weak<Cell<CommitTime>>>>,
    /// The [`holds`](RunReader::holds) of each of them.
    holds: RefCell<Vec<Weak<Cell<Moment>>>>,
    /// The end of the changes that are to be [settled](Self::settle), until that has begun.
    unsettled_until: Option<Moment>,
    /// Neither the writer nor any reader needs what expired or was due before this time.
    forgotten_before: Rc<Cell<CommitTime>>,
    /// Whether a run has been added since no merge was [overdue](Self::overdue_merge).
    may_be_overdue: Cell<bool>,
}

/// The right to read a trace from some time on. Later runs are not merged until the reader advances or is
/// dropped.
pub(crate) struct RunReader {
    format: Arc<StateFormat>,
    agent: TraceAgent<Spine<RunBatch>>,
    aged: Rc<RefCell<AgedRuns>>,
    /// The earliest time that [`before`](Self::before) may be given.
    since: CommitTime,
    /// The compaction frontier that the agent was last given.
    holds: Moment,
    /// A copy of that, which the trace can see.
    shown_hold: Rc<Cell<Moment>>,
    /// The reader needs no row that expired before this time, and no change of a schedule that was due before it.
    needs_from: Rc<Cell<CommitTime>>,
    gaps: TickGaps,
    /// The end of the trace, which all its readers share.
    upper: Rc<Cell<Moment>>,
    /// For each time before `holds` at which the rows changed and that may yet be read, the rows just before it.
    detached: VecDeque<(CommitTime, Snapshot)>,
}

impl Trace {
    pub(crate) fn new(format: &Arc<StateFormat>, memory: &Arc<MemoryBudget>) -> Self {
        // The operator's identity only labels log events, which are turned off.
        let operator = OperatorInfo::new(0, 0, Rc::from([]));
        let mut spine = Spine::new(operator.clone(), None, None);
        let exerted = Arc::new(AtomicBool::new(false));
        let note = Arc::clone(&exerted);
        spine.set_exert_logic(Arc::new(move |levels| {
            let effort = effort(levels);
            note.store(effort.is_some(), Ordering::Relaxed);
            effort
        }));
        let (agent, writer) = TraceAgent::new(spine, operator, None);
        Self {
            writer,
            own: RunReader {
                format: Arc::clone(format),
                agent,
                aged: Rc::default(),
                since: CommitTime::default(),
                holds: (0, 0),
                shown_hold: Rc::default(),
                needs_from: Rc::default(),
                gaps: TickGaps::default(),
                upper: Rc::default(),
                detached: VecDeque::new(),
            },
            exerted,
            memory: Arc::clone(memory),
            readers: RefCell::default(),
            holds: RefCell::default(),
            unsettled_until: None,
            forgotten_before: Rc::default(),
            may_be_overdue: Cell::default(),
        }
    }

    /// Makes the trace, which has no readers yet, allow for these `gaps` between ticks.
    pub(crate) fn mind(&mut self, gaps: &TickGaps) {
        self.own.gaps = gaps.clone();
    }

    /// See [`TickGaps::expired_before`].
    pub(crate) fn expired_before(&self, time: CommitTime) -> CommitTime {
        self.own.gaps.expired_before(time)
    }

    /// Fills an empty trace with the `runs` of a checkpoint, oldest first, as of `time`.
    pub(crate) fn restore(&mut self, time: CommitTime, mut runs: Vec<Arc<Run>>) {
        // Runs that had retired must not go back into the spine, which would merge them all.
        let total_bytes = runs.iter().map(|run| run.bytes()).sum();
        let least_bytes = retiring_bytes(total_bytes, self.memory.budget_bytes());
        let had_retired = |run: &Arc<Run>| run.bytes() >= least_bytes || run.membership().is_some();
        let retired = runs.iter().rposition(had_retired).filter(|_| self.can_retire());
        // The spine would merge coded runs and their keys as if they were rows, so those stay slabs however few they are.
        let is_coded = runs.iter().any(|run| run.role() != RunRole::Plain);
        let retired = match Slabs::of(&self.own.format) {
            Some(_) if is_coded || Slabs::suit(runs.iter().map(|run| run.size()).sum(), &self.memory) => runs.len(),
            _ => retired.map_or(0, |last| last + 1),
        };
        self.own.aged.replace(AgedRuns::restored(&self.own.format, runs.drain(..retired).collect()));
        runs.into_iter().for_each(|run| self.append(time, run));
        self.note_expiry(time);
    }

    /// Records that rows may have expired at `time`, so that readers can tell it from earlier times even if it has no run.
    pub(crate) fn note_expiry(&mut self, time: CommitTime) {
        if self.own.format.expiry.is_some() && self.own.upper.get() <= start_of(time) {
            self.append_span(time, None);
        }
    }

    /// Adds the changes of `time`, which must not be earlier than that of any previous change.
    pub(crate) fn append(&mut self, time: CommitTime, run: Arc<Run>) {
        assert!(run.role() == RunRole::Plain, "the spine takes only rows that have their keys");
        self.may_be_overdue.set(true);
        self.append_span(time, Some(RunBatch::new(run, &self.own.format, &self.forgotten_before)));
    }

    fn append_span(&mut self, time: CommitTime, batch: Option<RunBatch>) {
        self.forget_unneeded();
        let lower = self.own.upper.get();
        assert!(lower.0 <= time.0, "changes at {time} came after changes at {}", lower.0);
        let upper = (time.0, lower.max(start_of(time)).1 + 1);
        self.own.upper.set(upper);
        let [from, until, since] = [lower, upper, (0, 0)].map(Antichain::from_elem);
        self.writer.insert(Span::new(Description::new(from, until, since), batch), Stamp::new());
        self.own.hold(upper);
        if self.slab_cut().is_some() {
            self.seal_if_due();
        } else if self.can_retire() {
            self.retire_large_runs();
        }
        if self.own.aged.borrow().has_finished_a_job() {
            self.maintain_aged_runs();
        }
    }

    /// Carries on with the merging of the runs that have retired.
    pub(crate) fn maintain_aged_runs(&mut self) {
        if !self.own.aged.borrow().runs().is_empty() {
            let least_bytes = retiring_bytes(self.size().bytes, self.memory.budget_bytes());
            let now = CommitTime(self.own.upper.get().0);
            self.own.aged.borrow_mut().maintain(&self.own.format, least_bytes, self.forgotten_before.get(), now);
        }
    }

    /// Lets the spine's batches drop the rows that have expired, and that no one needs.
    pub(crate) fn drop_expired(&self) {
        if self.own.format.expiry.is_some() {
            self.own.agent.map_spans(|span| span.inner.iter().for_each(RunBatch::drop_expired));
        }
    }

    /// If a merge waits for room while most rows have been undone, joins the batches so that one merge can drop those.
    pub(crate) fn pass_waiting_merges(&mut self) {
        let mut is_waiting = false;
        self.for_each_run_list(|run_list| is_waiting |= run_list.is_waiting_for_room());
        if is_waiting && 2 * self.size().undone_rows() > self.size().rows {
            while self.exert() {}
            self.own.agent.map_spans(|span| span.inner.iter().for_each(RunBatch::pass_waiting_merges));
        }
    }

    /// Does the rest of the work that is going on in the background, and says whether there was any.
    #[cfg(test)]
    pub(crate) fn complete_jobs(&self) -> bool {
        let mut was_merging = false;
        self.for_each_run_list(|run_list| was_merging |= run_list.complete_merges());
        self.own.aged.borrow().complete_job() || was_merging
    }

    /// The runs that have not retired, oldest first.
    pub(crate) fn runs_in_spine(&self) -> Vec<Arc<Run>> {
        let mut runs = Vec::new();
        self.for_each_run_list(|run_list| runs.extend_from_slice(&run_list.runs));
        runs
    }

    /// A snapshot of all the runs. It hides only the rows that the writer has [given up](Self::forget_before).
    pub(crate) fn latest(&self) -> Snapshot {
        self.own.snapshot_hiding(self.own.upper.get(), self.own.needs_from.get())
    }

    /// Creates a reader of the times after `time`. No later change may have been appended yet.
    pub(crate) fn reader(&self, time: CommitTime) -> RunReader {
        let RunReader { format, agent, aged, holds, needs_from, gaps, upper, .. } = &self.own;
        assert!(upper.get() <= start_of(time.next()), "a reader at {time} came after changes at {}", upper.get().0);
        let mut reader = RunReader {
            format: Arc::clone(format),
            agent: agent.clone(),
            aged: Rc::clone(aged),
            since: time.next(),
            holds: *holds,
            shown_hold: Rc::default(),
            needs_from: Rc::new(Cell::new(needs_from.get())),
            gaps: gaps.clone(),
            upper: Rc::clone(upper),
            detached: VecDeque::new(),
        };
        // A new node's content has yet to arrive, at `time`. If it were held back, its thousands of runs would merge
        // all at once.
        reader.hold(start_of(time.next()));
        self.readers.borrow_mut().push(Rc::downgrade(&reader.needs_from));
        let holds = &mut *self.holds.borrow_mut();
        holds.retain(|held| held.strong_count() > 0);
        holds.push(Rc::downgrade(&reader.shown_hold));
        reader
    }

    pub(crate) fn reader_count(&self) -> usize {
        Rc::strong_count(&self.own.upper) - 1
    }

    pub(crate) fn size(&self) -> StateSize {
        let mut size = self.own.aged.borrow().size();
        self.for_each_run_list(|run_list| size += run_list.size);
        size
    }

    /// Why a merge failed, if one has. If the disk was the cause, this fails the worker instead.
    pub(crate) fn merge_failure(&self) -> Option<String> {
        let mut disk_failure = None;
        self.for_each_run_list(|run_list| disk_failure = disk_failure.take().or_else(|| run_list.disk_failure.clone()));
        if let Some(reason) = disk_failure {
            escalate(reason);
        }
        let mut failure = self.own.aged.borrow().failure().cloned();
        self.for_each_run_list(|run_list| failure = failure.take().or_else(|| run_list.failure.clone()));
        failure
    }

    /// A merge that runs are piling up behind, if there is one.
    pub(crate) fn overdue_merge(&self) -> Option<Arc<Merge>> {
        let mut overdue = None;
        if self.may_be_overdue.get() {
            self.for_each_run_list(|run_list| overdue = run_list.overdue_merge().or(overdue.take()));
            self.may_be_overdue.set(overdue.is_some());
        }
        overdue
    }

    /// Whether the merges in progress cover more than a quarter of the rows.
    pub(crate) fn is_merging_most(&self) -> bool {
        let mut merging_rows = 0;
        self.for_each_run_list(|run_list| merging_rows += if run_list.is_merging() { run_list.size.rows } else { 0 });
        4 * merging_rows > self.size().rows
    }

    /// Promises that neither the writer nor a future reader will ask for what expired or was due before `time`.
    pub(crate) fn forget_before(&self, time: CommitTime) {
        self.own.needs_from.update(|old| old.max(time));
    }

    /// Lets merges drop what the writer and all readers have given up, and returns the time before which they may.
    pub(crate) fn forget_unneeded(&self) -> CommitTime {
        let readers = &mut *self.readers.borrow_mut();
        readers.retain(|reader| reader.strong_count() > 0);
        let needs = readers.iter().filter_map(Weak::upgrade).map(|needs_from| needs_from.get());
        self.forgotten_before.set(needs.fold(self.own.needs_from.get(), Ord::min));
        self.forgotten_before.get()
    }

    /// Takes one step towards having all runs in one batch, and returns whether there was a step to take.
    pub(crate) fn exert(&mut self) -> bool {
        self.writer.exert();
        self.exerted.load(Ordering::Relaxed)
    }

    /// Starts the merges that drop every row which had been undone by the first call. Returns false if it must be called
    /// again, because a reader or another merge is in the way.
    pub(crate) fn settle(&mut self) -> bool {
        if self.size().undone_rows() == 0 {
            self.unsettled_until = None;
            return true;
        }
        let until = *self.unsettled_until.get_or_insert(self.own.upper.get());
        if self.holds.borrow().iter().filter_map(Weak::upgrade).any(|held| held.get() < until) {
            return false;
        }
        while self.exert() {}
        // Every reader is past these batches, since the spine joins no others.
        let mut batches = Vec::new();
        self.own.agent.map_spans(|span| batches.extend(span.inner.clone().filter(|_| span.lower().less_than(&until))));
        if self.own.aged.borrow().runs().is_empty() {
            if batches.len() > 1 {
                return false;
            }
            batches.iter().for_each(RunBatch::merge_now);
        } else if self.own.aged.borrow().is_merging() {
            return false;
        } else {
            let aged = &mut *self.own.aged.borrow_mut();
            batches.iter().flat_map(RunBatch::take_runs).for_each(|run| aged.push(run));
            aged.merge_now(&self.own.format, self.forgotten_before.get());
        }
        self.unsettled_until = None;
        true
    }

    /// How the rows are cut into slabs, if they are.
    pub(crate) fn slab_cut(&self) -> Option<SlabCut> {
        self.own.aged.borrow().slabs().map(Slabs::cut)
    }

    /// Moves the runs that every reader is past from the spine to the slabs, if they are ready.
    fn seal_if_due(&mut self) {
        let size = self.size();
        if !Slabs::suit(size, &self.memory) {
            return;
        }
        let mut batches = Vec::new();
        self.own.agent.map_spans(|span| batches.extend(span.inner.clone()));
        let Some(last) = batches.iter().rposition(|batch| batch.run_list().is_compactable) else { return };
        let mut young = Vec::new();
        batches[..=last].iter().for_each(|batch| young.extend_from_slice(&batch.run_list().runs));
        if self.own.aged.borrow().slabs().is_some_and(|slabs| slabs.is_due(&young, size)) {
            batches[..=last].iter().flat_map(RunBatch::take_runs).for_each(|run| self.own.aged.borrow_mut().push(run));
            self.maintain_aged_runs();
        }
    }

    /// A schedule is in order of time already. And while memory is plentiful, few runs are faster to search than many.
    fn can_retire(&self) -> bool {
        !self.own.format.is_schedule() && self.memory.is_filling()
    }

    /// Moves the spine's oldest runs to the aged ones, up to the last that is large enough.
    fn retire_large_runs(&self) {
        let least_bytes = retiring_bytes(self.size().bytes, self.memory.budget_bytes());
        let mut batches = Vec::new();
        self.own.agent.map_spans(|span| batches.extend(span.inner.clone()));
        // Runs that are being merged must stay where they are, and so must all that follow them.
        let settled = batches.iter().take_while(|batch| !batch.run_list().is_merging()).count();
        let has_large_run = |batch: &RunBatch| {
            batch.run_list().is_compactable && batch.run_list().runs.iter().any(|run| run.bytes() >= least_bytes)
        };
        let Some(last) = batches[..settled].iter().rposition(has_large_run) else { return };
        let aged = &mut *self.own.aged.borrow_mut();
        batches[..=last].iter().flat_map(RunBatch::take_runs).for_each(|run| aged.push(run));
    }

    fn for_each_run_list(&self, mut visit: impl FnMut(&RunList)) {
        self.own.agent.map_spans(|span| span.inner.iter().for_each(|batch| visit(&batch.run_list())));
    }
}

impl RunReader {
    /// The columns, key and order of the rows.
    pub(crate) fn format(&self) -> &Arc<StateFormat> {
        &self.format
    }

    /// The rows as of the time before `time`, which the writer must have completed.
    pub(crate) fn before(&self, time: CommitTime) -> Snapshot {
        assert!(self.since <= time, "the time before {time} was given up at {}", self.since);
        match self.detached.iter().find(|&&(changed_at, _)| changed_at >= time) {
            Some((_, snapshot)) => snapshot.clone(),
            None => self.snapshot(start_of(time).max(self.holds)),
        }
    }

    /// Lets all the runs that there are be merged, and keeps the right to read them as they were.
    ///
    /// A reader that lags would otherwise leave a run unmerged for every tick that it is behind, and every other reader
    /// would have to search them all. This way it pays alone: it keeps alive runs that the trace has no more use for.
    pub(crate) fn detach(&mut self) {
        if self.upper.get() <= self.holds {
            return;
        }
        let mut changed_at = Vec::new();
        self.agent.map_spans(|span| {
            let unmerged = span.upper().iter().filter(|&&upper| self.holds < upper);
            changed_at.extend(unmerged.map(|&(time, _)| CommitTime(time)));
        });
        changed_at.dedup();
        for &time in &changed_at {
            self.detached.push_back((time, self.snapshot(start_of(time))));
        }
        // More runs may come at the last of those times. They may be merged too, since no one reads part of a time.
        self.hold(start_of(CommitTime(self.upper.get().0).next()));
    }

    /// Gives up the right to read before any time earlier than `time`.
    pub(crate) fn advance_to(&mut self, time: CommitTime) {
        self.since = self.since.max(time);
        while self.detached.pop_front_if(|&mut (changed_at, _)| changed_at < time).is_some() {}
        // Most arrangements don't change at most ticks, and then there is nothing to release.
        if self.holds < start_of(time).min(self.upper.get()) {
            self.hold(start_of(time));
        }
    }

    /// The rows as they were before `until`, which is the start of a time.
    fn snapshot(&self, until: Moment) -> Snapshot {
        self.snapshot_hiding(until, self.expired_before(until))
    }

    /// The runs before `until`. A span begins where the previous one ended, but all its changes are at its end, so it
    /// is either wholly included or wholly excluded.
    fn snapshot_hiding(&self, until: Moment, expired_before: CommitTime) -> Snapshot {
        let aged = self.aged.borrow();
        let mut runs = Vec::with_capacity(aged.runs().len() + 16);
        runs.extend_from_slice(aged.runs());
        self.agent.map_spans(|span| {
            if let Some(batch) = span.inner.as_ref().filter(|_| span.upper().less_equal(&until)) {
                let run_list = batch.run_list();
                run_list.runs.iter().for_each(prefetch_run);
                runs.extend_from_slice(&run_list.runs);
            }
        });
        if self.format.expiry.is_some() {
            drop_expired_runs(&mut runs, expired_before);
        }
        Snapshot::of_runs(&self.format, runs, expired_before)
    }

    /// The time before which rows had expired when the writer finished its last step before `until`.
    ///
    /// That is not `until` itself. A row that expires between the ticks at 10 and 20 is retracted at 20, and so a join
    /// that reads the rows as they were before 20 must still find it.
    fn expired_before(&self, until: Moment) -> CommitTime {
        let mut last_step = None;
        if self.format.expiry.is_some() {
            self.agent.map_spans(|span| last_step = span.upper().iter().copied().find(|&it| it <= until).or(last_step));
        }
        last_step.map_or_else(CommitTime::default, |(time, _)| self.gaps.expired_before(CommitTime(time)))
    }

    fn hold(&mut self, moment: Moment) {
        self.holds = moment;
        self.shown_hold.set(moment);
        let time = CommitTime(moment.0);
        let needs_from = if self.format.is_schedule() { time } else { self.expired_before(start_of(time)) };
        self.needs_from.update(|old| old.max(needs_from));
        self.agent.set_physical_compaction(Antichain::from_elem(moment).borrow());
    }
}

/// Tells the spine what to do when it has no input, given each level's number, batch count and size, from the top down.
/// If some level has two batches, the result is fuel for their merge. Otherwise it is the size of an empty batch that
/// pushes the lowest batch one level up.
fn effort(levels: &[(usize, usize, usize)]) -> Option<usize> {
    let held = || levels.iter().filter(|(_, _, size)| *size > 0);
    let (lowest, ..) = held().next_back()?;
    let is_merging = levels.iter().any(|&(_, batches, _)| batches > 1);
    let batches: usize = held().map(|(_, batches, _)| batches).sum();
    (batches > 1).then(|| if is_merging { 1 } else { 1 << lowest })
}

fn start_of(time: CommitTime) -> Moment {
    (time.0, 0)
}
