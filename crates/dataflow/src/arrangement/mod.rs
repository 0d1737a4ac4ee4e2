//! Indexed state: all that an operator remembers is in one of these, shared, compacted and checkpointed alike.
//!
//! An arrangement is a differential trace. Differential's spine decides when batches merge and meters out the work,
//! and its agents let any number of readers hold compaction back to what they still need. The batches are our own:
//! [`Run`]s of bit-packed columns, in the order of a hash of the key, and read many keys at a time.
//! `journal/arrangements.md` says why.

mod cursor;
mod format;
mod merge;
mod page;
mod run;
mod snapshot;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};
use differential_dataflow::operators::arrange::{TraceAgent, TraceWriter};
use differential_dataflow::trace::implementations::spine_fueled::Spine;
use differential_dataflow::trace::{Description, Span, Trace, TraceReader};
use timely::dataflow::operators::generic::OperatorInfo;
use timely::progress::{Antichain, Stamp};

pub(crate) use self::format::{Format, Groups, Picks, Sorted};
use self::merge::Batch;
pub use self::page::Page;
pub(crate) use self::run::Mark;
pub use self::run::Run;
pub(crate) use self::snapshot::{Found, Snapshot};

/// A commit time, and how many runs came before at that time: a node's opening content arrives in many.
type Moment = (u64, u64);

/// The writing end. Clones are the same arrangement.
#[derive(Clone)]
pub(crate) struct Arrangement {
    format: Rc<Format>,
    head: Rc<RefCell<Head>>,
}

struct Head {
    writer: TraceWriter<Spine<Batch>>,
    /// Keeps the trace alive, and is always at `upper`.
    agent: TraceAgent<Spine<Batch>>,
    upper: Moment,
}

/// The right to read an arrangement from some time on. Until it advances or is dropped, later runs are not merged.
pub(crate) struct Reader {
    format: Rc<Format>,
    agent: TraceAgent<Spine<Batch>>,
}

/// How much an arrangement holds, counting updates that will cancel when they are merged.
#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    pub(crate) rows: usize,
    pub(crate) bytes: usize,
}

impl Arrangement {
    /// An arrangement that holds `runs` as of `time`.
    pub(crate) fn new(format: Format, time: CommitTime, runs: Vec<Arc<Run>>) -> Self {
        // It only labels log events, which are off.
        let operator = OperatorInfo::new(0, 0, Rc::from([]));
        let (agent, writer) = TraceAgent::new(Spine::new(operator.clone(), None, None), operator, None);
        let head = Rc::new(RefCell::new(Head { writer, agent, upper: (0, 0) }));
        let arrangement = Self { format: Rc::new(format), head };
        runs.into_iter().for_each(|run| arrangement.append(time, run));
        arrangement
    }

    pub(crate) fn format(&self) -> &Rc<Format> {
        &self.format
    }

    /// Adds changes that happen at `time`, which is no earlier than any before.
    pub(crate) fn insert(&self, time: CommitTime, changes: &Sorted) {
        if !changes.rows.is_empty() {
            let mut run = Run::default();
            run.push_rows(changes);
            self.append(time, Arc::new(run));
        }
    }

    /// Sorts `changes`, inserts them, and gives them back consolidated.
    pub(crate) fn apply(&self, time: CommitTime, changes: &Chunk) -> Chunk {
        let changes = self.format.sort(changes);
        self.insert(time, &changes);
        changes.rows
    }

    /// All that has been inserted.
    pub(crate) fn latest(&self) -> Snapshot {
        let head = &mut *self.head.borrow_mut();
        snapshot(&self.format, &mut head.agent, head.upper)
    }

    /// A reader of the times after `time`. Nothing later may have been inserted yet.
    pub(crate) fn reader(&self, time: CommitTime) -> Reader {
        let head = self.head.borrow();
        assert!(head.upper <= start_of(time.next()), "a reader at {time} came after changes at {}", head.upper.0);
        let mut reader = Reader { format: Rc::clone(&self.format), agent: head.agent.clone() };
        reader.advance_to(time.next());
        reader
    }

    pub(crate) fn size(&self) -> Size {
        let runs = self.latest().runs;
        Size { rows: runs.iter().map(|run| run.len()).sum(), bytes: runs.iter().map(|run| run.heap_bytes()).sum() }
    }

    fn append(&self, time: CommitTime, run: Arc<Run>) {
        let head = &mut *self.head.borrow_mut();
        assert!(head.upper.0 <= time.0, "changes at {time} came after changes at {}", head.upper.0);
        let lower = head.upper.max(start_of(time));
        head.upper = (lower.0, lower.1 + 1);
        // Readers cut between times, so a span with changes must not cover the idle time before it.
        head.writer.seal(Antichain::from_elem(lower));
        let [lower, upper, since] = [lower, head.upper, (0, 0)].map(Antichain::from_elem);
        let batch = Batch { run, format: Rc::clone(&self.format) };
        head.writer.insert(Span::new(Description::new(lower, upper, since), Some(batch)), Stamp::new());
        compact(&mut head.agent, head.upper);
    }
}

impl Reader {
    pub(crate) fn format(&self) -> &Rc<Format> {
        &self.format
    }

    /// The rows as of the time before `time`, which the writer must have completed.
    pub(crate) fn before(&mut self, time: CommitTime) -> Snapshot {
        snapshot(&self.format, &mut self.agent, start_of(time))
    }

    /// Gives up the right to read before any time earlier than `time`.
    pub(crate) fn advance_to(&mut self, time: CommitTime) {
        compact(&mut self.agent, start_of(time));
    }
}

fn start_of(time: CommitTime) -> Moment {
    (time.0, 0)
}

fn snapshot(format: &Rc<Format>, agent: &mut TraceAgent<Spine<Batch>>, upper: Moment) -> Snapshot {
    let batches = agent.batches_through(Antichain::from_elem(upper).borrow()).expect("spans end where times do");
    Snapshot { format: Rc::clone(format), runs: batches.into_iter().map(|batch| batch.run).collect() }
}

fn compact(agent: &mut TraceAgent<Spine<Batch>>, moment: Moment) {
    let frontier = Antichain::from_elem(moment);
    agent.set_logical_compaction(frontier.borrow());
    agent.set_physical_compaction(frontier.borrow());
}

#[cfg(test)]
mod tests;
