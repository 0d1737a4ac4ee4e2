//! An arrangement's runs over time, kept in a differential trace.
//!
//! Differential's spine decides when batches are combined, and its agents let any number of readers hold back
//! compaction to the times that they still need.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltaflow_model::CommitTime;
use differential_dataflow::operators::arrange::{TraceAgent, TraceWriter};
use differential_dataflow::trace::implementations::spine_fueled::Spine;
use differential_dataflow::trace::{Description, Span, Trace as _, TraceReader};
use timely::dataflow::operators::generic::OperatorInfo;
use timely::progress::{Antichain, Stamp};

use super::Size;
use super::batch::{RunBatch, RunList};
use super::format::RunFormat;
use super::run::Run;
use super::snapshot::Snapshot;

/// A commit time, and the number of earlier runs at that time. A node's initial content arrives as many runs.
pub(super) type Moment = (u64, u64);

pub(super) struct Trace {
    writer: TraceWriter<Spine<RunBatch>>,
    /// A reader that keeps the trace alive, and is always at its end.
    own: ArrangementReader,
    /// Whether the spine had anything to merge when it was last asked to merge without new input.
    exerted: Arc<AtomicBool>,
}

/// The right to read an arrangement from some time on. Later runs are not merged until the reader advances or is
/// dropped.
pub(crate) struct ArrangementReader {
    format: Arc<RunFormat>,
    agent: TraceAgent<Spine<RunBatch>>,
    /// The compaction frontier that the agent was last given.
    holds: Moment,
    /// The end of the trace, which all its readers share.
    upper: Rc<Cell<Moment>>,
}

impl Trace {
    pub(super) fn new(format: &Arc<RunFormat>) -> Self {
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
            own: ArrangementReader { format: Arc::clone(format), agent, holds: (0, 0), upper: Rc::default() },
            exerted,
        }
    }

    /// Adds the changes of `time`, which must not be earlier than that of any previous change.
    pub(super) fn append(&mut self, time: CommitTime, run: Arc<Run>) {
        let lower = self.own.upper.get();
        assert!(lower.0 <= time.0, "changes at {time} came after changes at {}", lower.0);
        let upper = (time.0, lower.max(start_of(time)).1 + 1);
        self.own.upper.set(upper);
        let [from, until, since] = [lower, upper, (0, 0)].map(Antichain::from_elem);
        let batch = RunBatch::new(run, &self.own.format);
        self.writer.insert(Span::new(Description::new(from, until, since), Some(batch)), Stamp::new());
        self.own.hold(upper);
    }

    pub(super) fn latest(&self) -> Snapshot {
        self.own.snapshot(self.own.upper.get())
    }

    /// Creates a reader of the times after `time`. No later change may have been appended yet.
    pub(super) fn reader(&self, time: CommitTime) -> ArrangementReader {
        let ArrangementReader { format, agent, holds, upper } = &self.own;
        assert!(upper.get() <= start_of(time.next()), "a reader at {time} came after changes at {}", upper.get().0);
        let mut reader = ArrangementReader {
            format: Arc::clone(format),
            agent: agent.clone(),
            holds: *holds,
            upper: Rc::clone(upper),
        };
        // A new node's content has yet to arrive, at `time`. If it were held back, its thousands of runs would merge
        // all at once.
        reader.hold(start_of(time.next()));
        reader
    }

    pub(super) fn is_read(&self) -> bool {
        Rc::strong_count(&self.own.upper) > 1
    }

    pub(super) fn size(&self) -> Size {
        let mut size = Size::default();
        self.for_each_run_list(|run_list| size += run_list.size);
        size
    }

    /// Why a merge failed, if one has.
    pub(super) fn merge_failure(&self) -> Option<String> {
        let mut failure = None;
        self.for_each_run_list(|run_list| failure = failure.take().or_else(|| run_list.failure.clone()));
        failure
    }

    /// Whether the merges in progress cover more than a quarter of the rows.
    pub(super) fn is_merging_most(&self) -> bool {
        let mut merging_rows = 0;
        self.for_each_run_list(|run_list| merging_rows += if run_list.is_merging() { run_list.size.rows } else { 0 });
        4 * merging_rows > self.size().rows
    }

    /// Promises that no future reader will ask for a schedule's changes that were due before `time`.
    pub(super) fn forget_before(&mut self, time: CommitTime) {
        self.own.agent.set_logical_compaction(Antichain::from_elem(start_of(time)).borrow());
    }

    /// Takes one step towards having all runs in one batch, and returns whether there was a step to take.
    pub(super) fn exert(&mut self) -> bool {
        self.writer.exert();
        self.exerted.load(Ordering::Relaxed)
    }

    fn for_each_run_list(&self, mut visit: impl FnMut(&RunList)) {
        self.own.agent.map_spans(|span| span.inner.iter().for_each(|batch| visit(&batch.run_list())));
    }
}

impl ArrangementReader {
    pub(crate) fn format(&self) -> &Arc<RunFormat> {
        &self.format
    }

    /// The rows as of the time before `time`, which the writer must have completed.
    pub(crate) fn before(&self, time: CommitTime) -> Snapshot {
        assert!(self.holds <= start_of(time), "the time before {time} was given up at {}", self.holds.0);
        self.snapshot(start_of(time))
    }

    /// Gives up the right to read before any time earlier than `time`.
    pub(crate) fn advance_to(&mut self, time: CommitTime) {
        // Most arrangements don't change at most ticks, and then there is nothing to release.
        if self.holds < start_of(time).min(self.upper.get()) {
            self.hold(start_of(time));
        }
    }

    /// The runs before `until`. A span begins where the previous one ended, but all its changes are at its end, so it
    /// is either wholly included or wholly excluded.
    fn snapshot(&self, until: Moment) -> Snapshot {
        let mut runs = Vec::with_capacity(16);
        self.agent.map_spans(|span| {
            if let Some(batch) = span.inner.as_ref().filter(|_| span.upper().less_equal(&until)) {
                runs.extend_from_slice(&batch.run_list().runs);
            }
        });
        Snapshot { format: Arc::clone(&self.format), runs }
    }

    fn hold(&mut self, moment: Moment) {
        self.holds = moment;
        let frontier = Antichain::from_elem(moment);
        // Only merges that forget by time look at the logical frontier.
        if self.format.is_schedule || self.format.candidates.is_some() {
            self.agent.set_logical_compaction(frontier.borrow());
        }
        self.agent.set_physical_compaction(frontier.borrow());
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
