//! The writer's side of a piece of state. Everything that an operator remembers is in an arrangement, so all state is
//! shared, compacted and checkpointed in the same way.
//!
//! An arrangement is kept in sorted runs, or, if a key has only one row, perhaps in a [key table](crate::table).
//! Readers cannot tell which, and each can be restored from the other's image. A key table that outgrows its share of
//! the memory turns into runs. A [stream](crate::stream) may have a second part, whose rows have ids in place of their keys.

mod ageing;
pub(crate) mod cache;
mod deferred;
mod grouping;
mod in_place;
mod postponed;
pub(crate) mod reader;
pub(crate) mod revise;
mod runs;

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use self::cache::TouchedRows;
use self::in_place::InPlaceWriter;
use self::postponed::PostponedChanges;
use self::reader::ArrangementReader;
use self::runs::RunWriter;
use crate::format::{Sorted, StateFormat};
use crate::memory::MemoryBudget;
use crate::saved::image::StateImage;
use crate::size::StateSize;
use crate::snapshot::Snapshot;
use crate::stream::NumberedPart;
use crate::table::{KeyGroup, TableSizes};
use crate::tick_gaps::TickGaps;

/// The writer's handle to an arrangement. Clones refer to the same arrangement.
#[derive(Clone)]
pub struct Arrangement {
    format: Arc<StateFormat>,
    writer: LayoutWriter,
    /// The changes that the writer has yet to be given, if the arrangement is [postponing](Self::postponing).
    postponed: Option<Rc<PostponedChanges>>,
    /// The rows of a stream that are not in the writer's runs, if it is a member of a group.
    numbered: Option<Rc<NumberedPart>>,
}

#[derive(Clone)]
enum LayoutWriter {
    Runs(RunWriter),
    Table(Rc<InPlaceWriter>),
}

impl Arrangement {
    /// Creates an arrangement of runs that is empty as of `time`.
    pub fn new(format: StateFormat, memory: &Arc<MemoryBudget>, time: CommitTime) -> Self {
        Self::restore(format, memory, time, StateImage::default())
    }

    /// Creates an arrangement of runs that holds an `image`, which was taken at `time`.
    pub fn restore(format: StateFormat, memory: &Arc<MemoryBudget>, time: CommitTime, image: StateImage) -> Self {
        let format = Arc::new(format);
        let writer = LayoutWriter::Runs(RunWriter::restore(&format, memory, time, image.into_runs()));
        Self { format, writer, postponed: None, numbered: None }
    }

    /// Creates a key table with a group of its own, that holds an `image`, which was taken at `time`, or runs if that is too large. The format must
    /// be unique.
    pub fn key_table(
        format: StateFormat,
        memory: &Arc<MemoryBudget>,
        time: CommitTime,
        image: StateImage,
        sizes: TableSizes,
    ) -> Self {
        assert!(format.is_unique(), "a key table has one row for a key");
        let group = KeyGroup::new(&format, memory, sizes);
        Self::member(format, &group, time, image)
    }

    /// Declares that the writer may step within these `gaps` between ticks.
    pub fn minding(self, gaps: &TickGaps) -> Self {
        match self.writer() {
            LayoutWriter::Runs(runs) => runs.mind(gaps),
            LayoutWriter::Table(writer) => writer.mind(gaps),
        }
        self
    }

    /// The columns, key and order of the rows.
    pub fn format(&self) -> &Arc<StateFormat> {
        &self.format
    }

    /// Adds changes that happen at `time`, which must not be earlier than that of any previous change.
    ///
    /// The writer's own snapshots show the rows that expire at `time` until it has inserted their retractions.
    pub fn insert(&self, time: CommitTime, changes: &Sorted) {
        match self.ready_writer() {
            LayoutWriter::Runs(runs) => runs.insert(time, changes),
            LayoutWriter::Table(writer) => writer.table().insert(time, changes),
        }
    }

    /// Sorts and inserts `changes`, and returns them consolidated. Unlike [`insert`](Self::insert), this keeps no change to
    /// a row that has expired, even for the writer.
    pub fn apply(&self, time: CommitTime, changes: &Chunk) -> Chunk {
        let changes = self.format.sort(changes);
        match self.ready_writer() {
            LayoutWriter::Runs(runs) => runs.insert_unexpired(time, &changes),
            LayoutWriter::Table(writer) => writer.table().insert(time, &changes),
        }
        changes.rows
    }

    /// Adds `changes` that are unlikely to be read soon. They are buffered until there are enough for a run, or until
    /// they are read.
    pub fn defer(&self, time: CommitTime, changes: Chunk) {
        self.runs().expect("only runs put changes off").defer(time, changes);
    }

    /// Lets `update` change the rows under the keys of `rows` in place. The format must be unique, with its key first.
    ///
    /// This goes through a cache, so a writer that uses it must not write in any other way.
    pub fn update<T>(&self, time: CommitTime, rows: &Chunk, update: impl FnOnce(TouchedRows<'_>) -> T) -> T {
        self.runs().expect("only runs have a cache").update(time, rows, update)
    }

    /// Has [`size`](Self::size) include the `bytes` of a cache that the writer keeps, and charges, by itself.
    pub fn count_cached_bytes(&self, bytes: usize) {
        self.runs().inspect(|runs| runs.count_cached_bytes(bytes));
    }

    /// Declares that the writer has made all its changes before `time`. From then on, its own snapshots hide the rows
    /// that expired at those times. A key table has deleted them, on their retractions.
    pub fn complete_before(&self, time: CommitTime) {
        self.runs().inspect(|runs| runs.complete_before(time));
        self.numbered.iter().for_each(|part| part.rows.complete_before(time));
    }

    /// Whether any reader exists, such as a join.
    pub fn is_read(&self) -> bool {
        match self.writer() {
            LayoutWriter::Runs(runs) => runs.is_read(),
            LayoutWriter::Table(writer) => writer.table().is_read(),
        }
    }

    /// A snapshot with every change that has been added. That of a key table must be read before the next is made.
    pub fn latest(&self) -> Snapshot {
        self.write_postponed();
        match self.writer() {
            LayoutWriter::Runs(runs) => self.numbered.iter().fold(runs.latest(), |plain, part| part.latest(plain)),
            LayoutWriter::Table(writer) => Snapshot::of_table(writer.table().latest()),
        }
    }

    /// A snapshot without the changes that are still cached or deferred.
    pub fn written(&self) -> Snapshot {
        self.runs().filter(|_| self.numbered.is_none()).map_or_else(|| self.latest(), RunWriter::written)
    }

    /// Creates a reader of the times after `time`. No later change may have been inserted yet.
    pub fn reader(&self, time: CommitTime) -> ArrangementReader {
        if let Some(postponed) = &self.postponed {
            return ArrangementReader::of_postponed(postponed.reader(time));
        }
        match self.writer() {
            LayoutWriter::Runs(runs) => match &self.numbered {
                Some(part) => ArrangementReader::of_stream(runs.reader(time), part.reader(time)),
                None => ArrangementReader::of_runs(runs.reader(time)),
            },
            LayoutWriter::Table(writer) => ArrangementReader::of_table(writer.reader(time)),
        }
    }

    /// Arranges for an image as of `time`, when no later change has been inserted yet. Call the result once the writer has
    /// completed that time. Unlike a [reader](Self::reader), this leaves the writer no cached changes to sort.
    pub fn image_at(&self, time: CommitTime) -> Box<dyn FnOnce() -> StateImage> {
        if let Some(postponed) = &self.postponed {
            return Box::new(postponed.image_at(time));
        }
        if let Some(runs) = self.runs().filter(|_| self.numbered.is_none()) {
            return Box::new(runs.image_at(time));
        }
        let reader = self.reader(time);
        Box::new(move || reader.before(time.next()).into_image())
    }

    /// The size of all the changes that are held, written or not.
    pub fn size(&self) -> StateSize {
        match self.writer() {
            LayoutWriter::Runs(runs) => {
                runs.size()
                    + self.postponed.iter().map(|it| it.size()).chain(self.numbered.iter().map(|it| it.size())).sum()
            }
            LayoutWriter::Table(writer) => StateSize::of_key_table(writer.table().len(), writer.table().bytes()),
        }
    }

    /// If runs are being written faster than they are merged, or a key table must turn into runs, does one piece of that work
    /// and says so.
    pub fn help_to_merge(&self) -> bool {
        match self.writer() {
            LayoutWriter::Runs(runs) => {
                runs.help_to_merge() || self.numbered.iter().any(|part| part.rows.help_to_merge())
            }
            LayoutWriter::Table(writer) => writer.give_way(),
        }
    }

    /// Why a merge failed, if one has. The arrangement can still be read, but would grow without bound.
    pub fn merge_failure(&self) -> Option<String> {
        self.runs()?.merge_failure().or_else(|| self.numbered.as_ref()?.rows.merge_failure())
    }

    /// Estimates how many of the arrangement's bytes are only on disk.
    pub fn spilled_bytes(&self) -> usize {
        self.runs().map_or(0, RunWriter::spilled_bytes) + self.numbered.as_ref().map_or(0, |it| it.rows.spilled_bytes())
    }

    /// Allows merges to drop a schedule's changes that were due before `time`.
    pub fn forget_before(&self, time: CommitTime) {
        self.runs().expect("a schedule is kept in runs").forget_before(time);
    }

    /// Frees what no reader needs any longer, where no new changes would. Call it about once a second.
    pub fn tidy(&self) {
        self.postponed.iter().for_each(|postponed| postponed.tidy());
        self.numbered.iter().for_each(|part| part.tidy());
        match self.writer() {
            LayoutWriter::Runs(runs) => runs.tidy(),
            LayoutWriter::Table(writer) => writer.table().tidy(),
        }
    }

    /// Starts whatever it takes for later images to lack the rows that have been retracted or replaced. No image may have
    /// been asked for after `now`. Returns false if that has to wait, and must be asked for again.
    pub fn erase_undone_rows(&self, now: CommitTime) -> bool {
        self.write_postponed();
        match self.writer() {
            LayoutWriter::Runs(runs) => {
                return runs.erase_undone_rows() & self.numbered.iter().all(|part| part.erase_undone_rows(now));
            }
            LayoutWriter::Table(writer) => writer.table().forget_images_through(now),
        }
        true
    }

    /// The writer of an arrangement that is known not to be a key table.
    pub(crate) fn in_runs(&self) -> &RunWriter {
        self.runs().expect("the arrangement is kept in runs")
    }

    fn runs(&self) -> Option<&RunWriter> {
        if let LayoutWriter::Runs(runs) = self.writer() { Some(runs) } else { None }
    }

    #[inline]
    fn writer(&self) -> &LayoutWriter {
        let LayoutWriter::Table(table) = &self.writer else { return &self.writer };
        table.successor().unwrap_or(&self.writer)
    }

    /// The writer that takes the next change. A key table that has been outgrown first gives way.
    fn ready_writer(&self) -> &LayoutWriter {
        self.write_postponed();
        while matches!(&self.writer, LayoutWriter::Table(table) if table.give_way()) {}
        self.writer()
    }
}

#[cfg(test)]
mod tests;
