//! Lets an index that nobody is probing gather the changes of many ticks, and write them as one run.
//!
//! A stream is stored for a join with a dimension, but is probed only when the dimension changes. A run for each tick would be
//! sorted, packed and merged with its neighbours for nothing. See `journal/postponed-runs.md`.
//!
//! ```text
//! postponed     10  11  12 │ 13  14        a reader may still ask for the rows before 13
//! written as    ─── 12 ─── │ 13  14
//! ```
//!
//! Invariant: every read first writes the changes that it would see, and times are joined only if no reader can tell them apart.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::work::WorkAccount;
use deltaflow_model::{Chunk, CommitTime};

use super::Arrangement;
use super::runs::RunWriter;
use crate::PIECE_WEIGHT;
use crate::format::StateFormat;
use crate::memory::BufferCharge;
use crate::saved::image::StateImage;
use crate::size::StateSize;
use crate::snapshot::Snapshot;
use crate::trace::RunReader;

/// The changes are written once they weigh this much, which takes about a millisecond.
const MAX_WEIGHT: usize = 2 * PIECE_WEIGHT;
/// What each chunk adds to that weight, so that a trickle is written every few seconds.
const CHUNK_WEIGHT: usize = 256;
/// The memory that a chunk takes for each of its columns, besides the values.
const COLUMN_BYTES: usize = 128;
/// After a read, this many steps write at once. Changes that are postponed and then read are consolidated twice.
const PROMPT_STEPS: u8 = 2;

/// The changes to an arrangement of runs that have not been written yet.
pub(super) struct PostponedChanges {
    format: Arc<StateFormat>,
    writer: RunWriter,
    /// The consolidated changes of each step, in order.
    steps: RefCell<Vec<(CommitTime, Chunk)>>,
    rows: Cell<usize>,
    charge: RefCell<BufferCharge>,
    readers: RefCell<Vec<Weak<ReaderPosition>>>,
    /// Each image that is wanted holds a reference to this.
    images: Rc<()>,
    /// How many more steps must write at once.
    prompt_steps: Cell<u8>,
    /// Whether a step has been postponed since the last call to [`tidy`](Self::tidy).
    is_busy: Cell<bool>,
}

/// The reader of an arrangement that may postpone changes.
pub(super) struct PostponedReader {
    position: Rc<ReaderPosition>,
    changes: Rc<PostponedChanges>,
}

/// What the writer must know of one reader.
struct ReaderPosition {
    /// This does not pass the time of any change that is postponed.
    runs: RefCell<RunReader>,
    /// The earliest time before which the reader may read.
    since: Cell<CommitTime>,
    accepts_unsorted: Cell<bool>,
}

impl Arrangement {
    /// Allows [`apply_when_needed`](Self::apply_when_needed) to postpone changes. The arrangement must be a new multiset.
    pub fn postponing(self) -> Self {
        assert!(!self.format.is_unique(), "only a multiset's changes add up in any order");
        let writer = self.in_runs().clone();
        let postponed = PostponedChanges {
            format: Arc::clone(&self.format),
            charge: BufferCharge::new(writer.memory()).into(),
            writer,
            steps: RefCell::default(),
            rows: Cell::default(),
            readers: RefCell::default(),
            images: Rc::default(),
            prompt_steps: Cell::default(),
            is_busy: Cell::default(),
        };
        Self { postponed: Some(Rc::new(postponed)), ..self }
    }

    /// Like [`apply`](Self::apply), but the result is not sorted if every reader
    /// [accepts](crate::ArrangementReader::accept_unsorted) that, and none has read lately.
    pub fn apply_when_needed(&self, time: CommitTime, changes: &Chunk) -> Chunk {
        match &self.postponed {
            Some(postponed) if postponed.admits(changes) => postponed.push(time, changes.consolidate()),
            _ => self.apply(time, changes),
        }
    }

    pub(super) fn write_postponed(&self) {
        self.postponed.iter().for_each(|postponed| postponed.write());
    }
}

impl PostponedChanges {
    /// See [`Arrangement::reader`].
    pub(super) fn reader(self: &Rc<Self>, time: CommitTime) -> PostponedReader {
        self.write();
        let runs = self.writer.reader(time).into();
        let position = Rc::new(ReaderPosition { runs, since: time.next().into(), accepts_unsorted: false.into() });
        let readers = &mut *self.readers.borrow_mut();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Rc::downgrade(&position));
        PostponedReader { position, changes: Rc::clone(self) }
    }

    /// See [`Arrangement::image_at`]. Nothing is postponed until the image has been taken.
    pub(super) fn image_at(&self, time: CommitTime) -> impl FnOnce() -> StateImage + use<> {
        self.write();
        let wanted = Rc::clone(&self.images);
        let take = self.writer.image_at(time);
        move || {
            drop(wanted);
            take()
        }
    }

    pub(super) fn size(&self) -> StateSize {
        StateSize { rows: self.rows.get(), bytes: self.charge.borrow().bytes(), ..StateSize::default() }
    }

    /// Writes the changes if they have stopped coming or are few, so that what they retract can be freed.
    pub(super) fn tidy(&self) {
        if !self.is_busy.take() || self.rows.get() < CHUNK_WEIGHT {
            self.write();
        }
    }

    /// Whether a step's `changes` may be postponed.
    fn admits(&self, changes: &Chunk) -> bool {
        // The changes may be written outside any operator's step, where their sums must not overflow.
        let has_small_diffs = || changes.diffs().iter().all(|diff| diff.unsigned_abs() < 1 << 31);
        self.prompt_steps.replace(self.prompt_steps.get().saturating_sub(1)) == 0
            && Rc::strong_count(&self.images) == 1
            && self.readers.borrow().iter().filter_map(Weak::upgrade).all(|reader| reader.accepts_unsorted.get())
            && changes.weight() <= MAX_WEIGHT / 4
            && changes.heap_bytes().max(changes.value_bytes()) <= self.max_bytes() / 4
            && has_small_diffs()
    }

    fn push(&self, time: CommitTime, changes: Chunk) -> Chunk {
        self.steps.borrow_mut().push((time, changes.clone()));
        self.rows.update(|rows| rows + changes.len());
        self.is_busy.set(true);
        let bytes = self.charge.borrow().bytes() + changes.heap_bytes() + COLUMN_BYTES * changes.width();
        self.charge.borrow_mut().set(bytes);
        let weight = self.rows.get() + CHUNK_WEIGHT * self.steps.borrow().len();
        if weight >= MAX_WEIGHT || bytes >= self.max_bytes() || self.charge.borrow().is_over_share() {
            self.write();
        }
        changes
    }

    fn max_bytes(&self) -> usize {
        self.writer.memory().cache_bytes() / 2
    }

    fn first_time(&self) -> CommitTime {
        self.steps.borrow().first().map_or(CommitTime::END, |&(time, _)| time)
    }

    /// Writes one run for the times that every reader has passed, and one for each later time.
    fn write(&self) {
        let steps = self.steps.take();
        if steps.is_empty() {
            return;
        }
        self.rows.set(0);
        self.charge.borrow_mut().set(0);
        let _charged = self.format.owner.get().map(WorkAccount::charge);
        let readers = Vec::from_iter(self.readers.borrow().iter().filter_map(Weak::upgrade));
        let since = readers.iter().map(|reader| reader.since.get()).min().unwrap_or(CommitTime::END);
        for steps in steps.chunk_by(|(this, _), (next, _)| *next < since || this == next) {
            let changes = Chunk::concat_slices(steps.iter().map(|(_, changes)| (changes, 0..changes.len())));
            self.writer.insert_unexpired(steps[steps.len() - 1].0, &self.format.sort(&changes));
        }
        readers.iter().for_each(|reader| reader.runs.borrow_mut().advance_to(reader.since.get()));
    }
}

/// [`ArrangementReader`](crate::ArrangementReader) says what each method does.
impl PostponedReader {
    pub(super) fn accept_unsorted(&self) {
        self.position.accepts_unsorted.set(true);
    }

    pub(super) fn format(&self) -> &Arc<StateFormat> {
        &self.changes.format
    }

    pub(super) fn before(&self, time: CommitTime) -> Snapshot {
        assert!(self.position.since.get() <= time, "the time before {time} was given up");
        self.changes.prompt_steps.set(PROMPT_STEPS);
        if self.changes.first_time() < time {
            self.changes.write();
        }
        self.position.runs.borrow().before(time)
    }

    pub(super) fn detach(&self) {
        self.position.runs.borrow_mut().detach();
    }

    pub(super) fn advance_to(&self, time: CommitTime) {
        self.position.since.update(|since| since.max(time));
        self.position.runs.borrow_mut().advance_to(time.min(self.changes.first_time()));
    }
}

#[cfg(test)]
#[path = "tests/postponed.rs"]
mod tests;
