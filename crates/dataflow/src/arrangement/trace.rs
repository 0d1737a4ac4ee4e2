//! An arrangement's runs through time, in a differential trace.
//!
//! Differential's spine decides when batches meet, and its agents let any number of readers hold compaction back to
//! what they still need.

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

/// A commit time, and how many runs came before at that time: a node's opening content arrives in many.
pub(super) type Moment = (u64, u64);

pub(super) struct Trace {
    writer: TraceWriter<Spine<RunBatch>>,
    /// Keeps the trace alive, and is always at its end.
    own: ArrangementReader,
    /// Set by the spine when it is asked to merge with no new input, to say whether it had anything to merge.
    exerted: Arc<AtomicBool>,
}

/// The right to read an arrangement from some time on. Until it advances or is dropped, later runs are not merged.
pub(crate) struct ArrangementReader {
    format: Arc<RunFormat>,
    agent: TraceAgent<Spine<RunBatch>>,
    /// What the agent was last told.
    holds: Moment,
    /// Where the trace ends.
    upper: Rc<Cell<Moment>>,
}

impl Trace {
    pub(super) fn new(format: &Arc<RunFormat>) -> Self {
        // It only labels log events, which are off.
        let operator = OperatorInfo::new(0, 0, Rc::from([]));
        let (mut spine, exerted) = (Spine::new(operator.clone(), None, None), Arc::new(AtomicBool::new(false)));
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

    /// Adds the changes of `time`, which is no earlier than any before.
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

    /// A reader of the times after `time`. Nothing later may have been appended yet.
    pub(super) fn reader(&self, time: CommitTime) -> ArrangementReader {
        let ArrangementReader { format, agent, holds, upper } = &self.own;
        assert!(upper.get() <= start_of(time.next()), "a reader at {time} came after changes at {}", upper.get().0);
        let mut reader = ArrangementReader {
            format: Arc::clone(format),
            agent: agent.clone(),
            holds: *holds,
            upper: Rc::clone(upper),
        };
        // A new node's content is yet to come, at `time`. Held back, its thousands of runs would all merge at once.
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

    /// Why some of its runs could not be merged, if that has happened.
    pub(super) fn merge_failure(&self) -> Option<String> {
        let mut failure = None;
        self.for_each_run_list(|run_list| failure = failure.take().or_else(|| run_list.failure.clone()));
        failure
    }

    /// Whether a merge that is under way could change its size by much.
    pub(super) fn is_merging_most(&self) -> bool {
        let mut merging_rows = 0;
        self.for_each_run_list(|run_list| merging_rows += if run_list.is_merging() { run_list.size.rows } else { 0 });
        4 * merging_rows > self.size().rows
    }

    /// No reader that comes later will ask for the changes of a schedule that were due before `time`.
    pub(super) fn forget_before(&mut self, time: CommitTime) {
        self.own.agent.set_logical_compaction(Antichain::from_elem(start_of(time)).borrow());
    }

    /// Takes a step towards having all runs in one batch, and says whether there was one to take.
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
        // Most arrangements don't change at most ticks, and then there is nothing to let go of.
        if self.holds < start_of(time).min(self.upper.get()) {
            self.hold(start_of(time));
        }
    }

    /// A span begins where the last one ended, but its changes are all at its end. So it is wholly in or wholly out.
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

/// What the spine is to do when it has no input, given each level's number, batches and size, from the top. If two
/// batches have met, this is fuel. If not, it is the size of an empty batch, which sends the lowest one a level up.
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
