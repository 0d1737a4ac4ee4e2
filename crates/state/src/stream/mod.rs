//! A stream as a member of a [key group](crate::KeyGroup): its rows are *numbered*, and have their key's id in place of the key.
//!
//! Numbered rows are an ordinary arrangement in [slabs](crate::slab), whose key is one dense word. So they are sorted without
//! comparing text, their indexes are bitmaps, and they spill and are saved as any runs are.
//!
//! A group cannot leave memory. So a row stays *plain*, in the stream's own runs, if its key is new while memory is scarce, if
//! its key is very long, or if the stream shares its key with nothing. A stream thus changes its form within one retention,
//! in either direction, and no row is ever copied for that.
//!
//! Invariant: the stream is the sum of both parts, and a retraction goes to the part that has its row. The stream holds an id
//! until its last row has left and every reader has passed that time. Whatever is still stored under the id then is expired or
//! cancelled, so another key may have it. See `journal/key-group.md`.

mod counts;
pub(crate) mod held;
mod image;
#[cfg(test)]
mod tests;
pub(crate) mod writer;

use std::cell::{Cell, RefCell};

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, Column, CommitTime, Layout};

use self::counts::RowCounts;
use self::held::{HeldKeys, KeysPin};
pub(crate) use self::image::NumberedImage;
use crate::arrangement::Arrangement;
use crate::arrangement::reader::ArrangementReader;
use crate::format::StateFormat;
use crate::memory::table_share::TableCharge;
use crate::size::StateSize;
use crate::snapshot::Snapshot;
use crate::table::{KeyGroup, KeyId, TIDY_FACTOR};

/// The numbered part of a stream, as its worker keeps it.
pub(crate) struct NumberedPart {
    pub(crate) rows: Arrangement,
    pub(crate) keys: HeldKeys,
    counts: RefCell<RowCounts>,
    charge: RefCell<TableCharge>,
    /// Whether new rows are to be numbered.
    pub(crate) is_wanted: Cell<bool>,
    /// The time of the last change.
    changed_at: Cell<CommitTime>,
}

/// The right to read the numbered part of a stream from some time on.
pub(crate) struct NumberedReader {
    rows: ArrangementReader,
    pin: KeysPin,
}

impl NumberedPart {
    /// An empty part of a stream that has this `format`.
    pub(crate) fn new(format: &StateFormat, group: &KeyGroup, time: CommitTime) -> Self {
        Self::of_rows(Arrangement::new(numbered_format(format), &group.context().0, time), group, time)
    }

    fn of_rows(rows: Arrangement, group: &KeyGroup, time: CommitTime) -> Self {
        Self {
            rows,
            keys: HeldKeys::new(group),
            counts: RefCell::default(),
            charge: TableCharge::new(&group.context().0).into(),
            is_wanted: false.into(),
            changed_at: time.into(),
        }
    }

    /// Creates a reader of the times after `time`.
    pub(crate) fn reader(&self, time: CommitTime) -> NumberedReader {
        NumberedReader { rows: self.rows.reader(time), pin: self.keys.pin(time.next()) }
    }

    /// The stream with every change so far, given its `plain` part.
    pub(crate) fn latest(&self, plain: Snapshot) -> Snapshot {
        let time = self.changed_at.get();
        plain.with_numbered(self.rows.latest().unexpired_at(time), || self.keys.pin(time.next()))
    }

    pub(crate) fn size(&self) -> StateSize {
        self.rows.size() + StateSize::of_key_table(0, self.charge.borrow().bytes())
    }

    pub(crate) fn tidy(&self) {
        self.rows.tidy();
        let steps = TIDY_FACTOR * self.keys.group().context().1.upkeep_steps;
        self.release(self.changed_at.get().next(), steps);
        self.keys.group().write().tidy(steps);
        self.review_size();
    }

    /// See [`Arrangement::erase_undone_rows`].
    pub(crate) fn erase_undone_rows(&self, now: CommitTime) -> bool {
        self.keys.erase(now, self.counts.borrow().emptied_ids());
        self.rows.erase_undone_rows(now)
    }

    /// Lets go of up to `steps` of the ids whose last rows left `before` a time, and that no reader needs.
    fn release(&self, before: CommitTime, steps: usize) {
        let before = self.keys.oldest_pin().min(before);
        self.keys.let_go(&self.counts.borrow_mut().take_emptied(before, steps), steps);
    }

    fn review_size(&self) {
        self.charge.borrow_mut().set(self.keys.bytes() + self.counts.borrow().bytes());
    }
}

impl NumberedReader {
    /// The stream as of the time before `time`, given its `plain` part then.
    pub(crate) fn before(&self, time: CommitTime, plain: Snapshot) -> Snapshot {
        plain.with_numbered(self.rows.before(time), || self.pin.keys.pin(time))
    }

    pub(crate) fn group(&self) -> KeyGroup {
        self.pin.keys.group()
    }

    pub(crate) fn detach(&mut self) {
        self.rows.detach();
    }

    pub(crate) fn advance_to(&mut self, time: CommitTime) {
        self.rows.advance_to(time);
        if time > self.pin.before {
            self.pin = self.pin.keys.pin(time);
        }
    }
}

/// The format of the numbered rows of a stream: the id, and then the columns that are not of the key.
fn numbered_format(format: &StateFormat) -> StateFormat {
    let values = format.value_columns().map(|column| format.layouts[column]);
    let expiry = format.expiry.expect("a stream's rows expire");
    let expiry = Expiry { column: numbered_column(format, expiry.column), ..expiry };
    StateFormat::stream(&Vec::from_iter([Layout::Word].into_iter().chain(values)), &[0], expiry)
}

/// Where a numbered row has a `column` of the stream that is not of its key.
pub(crate) fn numbered_column(format: &StateFormat, column: usize) -> usize {
    1 + format.value_columns().take_while(|&other| other < column).count()
}

/// The `rows` of a stream with these `ids` in place of their keys.
fn numbered(format: &StateFormat, rows: &Chunk, ids: &[KeyId]) -> Chunk {
    let ids = Column::from_words(ids.iter().map(|&id| id.into()));
    rows.with_columns(
        [ids].into_iter().chain(format.value_columns().map(|column| rows.column(column).clone())).collect(),
    )
}

/// The ids of some numbered `rows`.
pub(crate) fn ids_in(rows: &Chunk) -> Vec<KeyId> {
    rows.column(0).words().iter().map(|&id| id as KeyId).collect()
}

/// Some numbered `rows` with the columns of their `keys` in place of their ids.
pub(crate) fn with_keys(format: &StateFormat, rows: &Chunk, keys: &[Column]) -> Chunk {
    let mut values = rows.columns()[1..].iter();
    let column =
        |column| format.key.iter().position(|&key| key == column).map(|at| &keys[at]).or_else(|| values.next());
    rows.with_columns((0..format.layouts.len()).filter_map(column).cloned().collect())
}
