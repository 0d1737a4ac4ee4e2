//! Indexed state: all that an operator remembers is in one of these, shared, compacted and checkpointed alike.
//!
//! An arrangement is a differential trace. Differential's spine decides when batches merge and meters out the work,
//! and its agents let any number of readers hold compaction back to what they still need. The batches are our own:
//! [`Run`]s of bit-packed rows, in the order of a rank of the key, and read many keys at a time.
//! `journal/arrangements.md` says why.

mod cache;
mod cursor;
mod disk;
mod format;
mod index;
mod mark;
mod memory;
mod merge;
mod nearby;
mod page;
mod rank;
mod run;
mod snapshot;
mod sort;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltaflow_model::{Chunk, CommitTime};
use differential_dataflow::operators::arrange::{TraceAgent, TraceWriter};
use differential_dataflow::trace::implementations::spine_fueled::Spine;
use differential_dataflow::trace::{Description, Span, Trace, TraceReader};
use timely::dataflow::operators::generic::OperatorInfo;
use timely::progress::{Antichain, Stamp};

use self::cache::{Cache, Held};
pub(crate) use self::format::{Format, Groups, Picks, Sorted};
pub(crate) use self::mark::Mark;
use self::memory::Charge;
pub use self::memory::Memory;
use self::merge::Batch;
pub use self::page::Page;
pub use self::run::Run;
pub(crate) use self::snapshot::{Found, Snapshot};
use crate::PIECE_ROWS;

/// A commit time, and how many runs came before at that time: a node's opening content arrives in many.
type Moment = (u64, u64);

/// So many deferred chunks make a run, however small they are.
const MOST_DEFERRED: usize = 32;

/// The writing end. Clones are the same arrangement.
#[derive(Clone)]
pub(crate) struct Arrangement {
    format: Rc<Format>,
    memory: Arc<Memory>,
    head: Rc<RefCell<Head>>,
}

struct Head {
    writer: TraceWriter<Spine<Batch>>,
    /// Keeps the trace alive, and is always at `upper`.
    agent: TraceAgent<Spine<Batch>>,
    upper: Moment,
    /// Set by the spine when it is asked to merge with no new input, to say whether it had anything to merge.
    exerted: Arc<AtomicBool>,
    cache: Cache,
    deferred: Vec<Chunk>,
    deferred_size: Size,
    /// The time of the last change that was cached or deferred.
    changed_at: CommitTime,
    cache_charge: Charge,
    /// Each reader has a clone.
    readers: Rc<()>,
}

/// The right to read an arrangement from some time on. Until it advances or is dropped, later runs are not merged.
pub(crate) struct Reader {
    format: Rc<Format>,
    agent: TraceAgent<Spine<Batch>>,
    _counted: Rc<()>,
}

/// How much an arrangement holds, counting updates that will cancel when they are merged.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::AddAssign, derive_more::Sum)]
pub(crate) struct Size {
    pub(crate) rows: usize,
    retractions: usize,
    replacements: usize,
    /// In memory and on disk.
    pub(crate) bytes: usize,
}

impl Size {
    /// How many rows would be gone if these were merged with all that came before.
    fn undone_rows(self) -> usize {
        2 * self.retractions + self.replacements
    }
}

impl Arrangement {
    /// An arrangement that holds `runs`, oldest first, as of `time`.
    pub(crate) fn new(format: Format, memory: &Arc<Memory>, time: CommitTime, runs: Vec<Arc<Run>>) -> Self {
        // It only labels log events, which are off.
        let operator = OperatorInfo::new(0, 0, Rc::from([]));
        let (mut spine, exerted) = (Spine::new(operator.clone(), None, None), Arc::new(AtomicBool::new(false)));
        let note = Arc::clone(&exerted);
        spine.set_exert_logic(Arc::new(move |levels| {
            let batches: usize = levels.iter().filter(|(_, _, rows)| *rows > 0).map(|(_, batches, _)| batches).sum();
            note.store(batches > 1, Ordering::Relaxed);
            (batches > 1).then_some(PIECE_ROWS)
        }));
        let (agent, writer) = TraceAgent::new(spine, operator, None);
        let head = Rc::new(RefCell::new(Head {
            writer,
            agent,
            upper: (0, 0),
            exerted,
            cache: Cache::new(&format, runs.is_empty()),
            deferred: Vec::new(),
            deferred_size: Size::default(),
            changed_at: time,
            cache_charge: Charge::new(memory),
            readers: Rc::default(),
        }));
        let arrangement = Self { format: Rc::new(format), memory: Arc::clone(memory), head };
        runs.into_iter().for_each(|run| arrangement.append(time, run));
        arrangement
    }

    pub(crate) fn format(&self) -> &Rc<Format> {
        &self.format
    }

    /// Adds changes that happen at `time`, which is no earlier than any before.
    pub(crate) fn insert(&self, time: CommitTime, changes: &Sorted) {
        self.write(time, self.format.for_run(changes).as_ref().unwrap_or(changes));
    }

    /// Adds `changes` that are unlikely to be read soon. They are written when there are enough to be worth a run, or
    /// when they are read after all.
    pub(crate) fn defer(&self, time: CommitTime, changes: Chunk) {
        let mut head = self.head.borrow_mut();
        head.changed_at = time;
        head.deferred_size += Size { rows: changes.len(), bytes: changes.heap_bytes(), ..Size::default() };
        head.deferred.extend(Some(changes).filter(|changes| !changes.is_empty()));
        let is_enough =
            head.deferred.len() >= MOST_DEFERRED || head.deferred_size.bytes > self.memory.cache_bytes() / 4;
        drop(head);
        if is_enough || self.is_read() {
            self.write_back();
        }
    }

    /// The row under the key of each of `rows`, where a key has at most one. This and [`replace`](Self::replace) go
    /// through a cache, so a writer that uses them uses nothing else.
    pub(crate) fn held_under(&self, rows: &Chunk) -> Held {
        let Head { cache, agent, upper, .. } = &mut *self.head.borrow_mut();
        cache.fetch(&self.format, rows, || snapshot(&self.format, agent, *upper))
    }

    /// Puts `rows` in the places of those that were just found to be `held`. A diff of 0 leaves a key with none.
    pub(crate) fn replace(&self, time: CommitTime, held: &Held, rows: &Chunk) {
        let mut head = self.head.borrow_mut();
        head.cache.replace(&self.format, held, rows);
        head.changed_at = time;
        let bytes = head.cache.bytes();
        let is_full = bytes > self.memory.cache_bytes();
        head.cache_charge.set(if is_full { 0 } else { bytes });
        drop(head);
        if is_full || self.is_read() {
            self.write_back();
        }
        if is_full {
            self.head.borrow_mut().cache = Cache::new(&self.format, false);
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        Rc::strong_count(&self.head.borrow().readers) > 1
    }

    /// Sorts `changes`, inserts them, and gives them back consolidated.
    pub(crate) fn apply(&self, time: CommitTime, changes: &Chunk) -> Chunk {
        let changes = self.format.sort(changes);
        self.insert(time, &changes);
        changes.rows
    }

    /// All that has been added.
    pub(crate) fn latest(&self) -> Snapshot {
        self.write_back();
        self.written()
    }

    /// All but the changes that are cached or deferred.
    pub(crate) fn written(&self) -> Snapshot {
        let head = &mut *self.head.borrow_mut();
        snapshot(&self.format, &mut head.agent, head.upper)
    }

    /// A reader of the times after `time`. Nothing later may have been inserted yet.
    pub(crate) fn reader(&self, time: CommitTime) -> Reader {
        self.write_back();
        let head = self.head.borrow();
        assert!(head.upper <= start_of(time.next()), "a reader at {time} came after changes at {}", head.upper.0);
        let mut reader =
            Reader { format: Rc::clone(&self.format), agent: head.agent.clone(), _counted: Rc::clone(&head.readers) };
        reader.advance_to(time.next());
        reader
    }

    pub(crate) fn size(&self) -> Size {
        let written: Size = self.written().runs.iter().map(|run| run.size()).sum();
        let Head { cache, deferred_size, .. } = &*self.head.borrow();
        written + *deferred_size + Size { rows: cache.unwritten_rows(), bytes: cache.bytes(), ..Size::default() }
    }

    /// About how many of its bytes are only on disk.
    pub(crate) fn spilled_bytes(&self) -> usize {
        if self.memory.may_have_spilled() { self.written().runs.iter().map(|run| run.spilled_bytes()).sum() } else { 0 }
    }

    /// Merges a little if over half of a large arrangement would cancel, and says whether it did. Left to itself the
    /// spine merges only as input comes, and so would keep for ever the rows of a table that has gone quiet and expired.
    pub(crate) fn tidy(&self) -> bool {
        let size = self.size();
        // A schedule's retractions are changes to come, and need have nothing to cancel.
        if self.format.is_schedule || size.rows < 8 * PIECE_ROWS || size.undone_rows() < size.rows / 2 {
            return false;
        }
        let head = &mut *self.head.borrow_mut();
        head.writer.exert();
        head.exerted.load(Ordering::Relaxed)
    }

    fn write_back(&self) {
        let mut head = self.head.borrow_mut();
        let (time, deferred) = (head.changed_at, std::mem::take(&mut head.deferred));
        head.deferred_size = Size::default();
        let cached = (head.cache.unwritten_rows() > 0).then(|| head.cache.take_unwritten(&self.format));
        drop(head);
        cached.inspect(|rows| self.write(time, rows));
        if !deferred.is_empty() {
            self.apply(time, &Chunk::concat(&deferred));
        }
    }

    fn write(&self, time: CommitTime, rows: &Sorted) {
        if !rows.rows.is_empty() {
            let mut run = Run::new(&self.memory);
            run.push_rows(&self.format, rows);
            self.append(time, Arc::new(run));
        }
    }

    fn append(&self, time: CommitTime, run: Arc<Run>) {
        let head = &mut *self.head.borrow_mut();
        assert!(head.upper.0 <= time.0, "changes at {time} came after changes at {}", head.upper.0);
        let lower = head.upper.max(start_of(time));
        head.upper = (lower.0, lower.1 + 1);
        // Readers cut between times, so a span with changes must not cover the idle time before it.
        head.writer.seal(Antichain::from_elem(lower));
        let [lower, upper, since] = [lower, head.upper, (0, 0)].map(Antichain::from_elem);
        let batch = Batch { runs: [run].into(), format: Rc::clone(&self.format) };
        head.writer.insert(Span::new(Description::new(lower, upper, since), Some(batch)), Stamp::new());
        compact(&mut head.agent, head.upper);
    }
}

impl Reader {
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
    Snapshot { format: Rc::clone(format), runs: batches.iter().flat_map(|batch| batch.runs.iter().cloned()).collect() }
}

fn compact(agent: &mut TraceAgent<Spine<Batch>>, moment: Moment) {
    let frontier = Antichain::from_elem(moment);
    agent.set_logical_compaction(frontier.borrow());
    agent.set_physical_compaction(frontier.borrow());
}

#[cfg(test)]
mod tests;
