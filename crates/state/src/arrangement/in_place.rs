//! Keeps an arrangement in a key table for as long as that fits in memory, and in runs from then on.
//!
//! When the table is outgrown, its rows are copied into runs, a piece at a time, as changes at the time of its last change.
//! The table then stays as it is for the readers of earlier times, and is freed when the last of them has moved on.
//!
//! ```text
//! read from the table ◀──  before(last change) │ before(any later time)  ──▶ read from the runs
//! ```
//!
//! Invariant: nothing is written between the first piece of the copy and the last. See `journal/key-table-memory.md`.

use std::cell::{OnceCell, RefCell};
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::CommitTime;

use super::LayoutWriter;
use super::runs::RunWriter;
use crate::PIECE_WEIGHT;
use crate::format::StateFormat;
use crate::format::rank::KeyRank;
use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::snapshot::Snapshot;
use crate::table::{KeyGroup, KeyTable, TableReader};
use crate::tick_gaps::TickGaps;
use crate::trace::RunReader;

/// The writer of an arrangement that began as a key table.
pub(super) struct InPlaceWriter {
    format: Arc<StateFormat>,
    memory: Arc<MemoryBudget>,
    gaps: RefCell<TickGaps>,
    /// This is `None` once there is a successor.
    table: RefCell<Option<KeyTable>>,
    /// While the table is being copied, the runs so far and the ranks that remain.
    copy: RefCell<Option<(RunWriter, RangeInclusive<KeyRank>)>>,
    successor: OnceCell<LayoutWriter>,
    readers: RefCell<Vec<Weak<SuccessorReader>>>,
}

/// The reader of an arrangement that was a key table when the reader began.
pub(super) struct InPlaceReader {
    pub(super) format: Arc<StateFormat>,
    /// This is `None` once the reader has passed the table's last change.
    table: Option<TableReader>,
    successor: Rc<SuccessorReader>,
}

/// Once a table has given way, the time of its last change and a reader of the later times.
type SuccessorReader = RefCell<Option<(CommitTime, RunReader)>>;

impl InPlaceWriter {
    /// The writer of the rows that `runs` held at `time`, which keeps them in a key table if they fit.
    pub(super) fn restore(
        format: &Arc<StateFormat>,
        group: &KeyGroup,
        time: CommitTime,
        runs: Vec<Arc<Run>>,
    ) -> LayoutWriter {
        let (memory, _) = &group.context();
        let Some(table) = KeyTable::restore(format, group, time, &runs) else {
            return LayoutWriter::Runs(RunWriter::restore(
                format,
                memory,
                time,
                runs.into_iter().map(indexed).collect(),
            ));
        };
        LayoutWriter::Table(Rc::new(Self {
            format: Arc::clone(format),
            memory: Arc::clone(memory),
            gaps: RefCell::default(),
            table: RefCell::new(Some(table)),
            copy: RefCell::default(),
            successor: OnceCell::new(),
            readers: RefCell::default(),
        }))
    }

    /// The writer of the runs that have taken the table's place, if any have.
    #[inline]
    pub(super) fn successor(&self) -> Option<&LayoutWriter> {
        self.successor.get()
    }

    pub(super) fn table(&self) -> KeyTable {
        self.table.borrow().clone().expect("a table that has given way is not written")
    }

    pub(super) fn mind(&self, gaps: &TickGaps) {
        self.gaps.replace(gaps.clone());
    }

    /// Creates a reader of the times after `time`.
    pub(super) fn reader(&self, time: CommitTime) -> InPlaceReader {
        let successor = Rc::default();
        let readers = &mut *self.readers.borrow_mut();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Rc::downgrade(&successor));
        InPlaceReader { format: Arc::clone(&self.format), table: Some(self.table().reader(time.next())), successor }
    }

    /// If the table is outgrown, does one piece of the work of turning it into runs, and says so.
    #[inline]
    pub(super) fn give_way(&self) -> bool {
        let is_outgrown = self.table.borrow().as_ref().is_some_and(KeyTable::is_outgrown);
        if is_outgrown {
            self.copy_piece();
        }
        is_outgrown
    }

    fn copy_piece(&self) {
        let table = self.table();
        let time = table.changed_at();
        let (runs, ranks) = self.copy.take().unwrap_or_else(|| {
            let runs = RunWriter::restore(&self.format, &self.memory, CommitTime::default(), Vec::new());
            runs.mind(&self.gaps.borrow());
            (runs, KeyRank::MIN..=KeyRank::MAX)
        });
        let rest = if runs.help_to_merge() {
            Some(ranks)
        } else {
            let (rows, rest) = table.latest().read_ranks(ranks, PIECE_WEIGHT, false);
            runs.insert(time, &rows);
            rest
        };
        if let Some(rest) = rest {
            self.copy.replace(Some((runs, rest)));
            return;
        }
        for reader in self.readers.take().iter().filter_map(Weak::upgrade) {
            reader.replace(Some((time, runs.reader(time))));
        }
        self.table.take();
        self.successor.get_or_init(|| LayoutWriter::Runs(runs));
    }
}

/// The same rows as a `run`, with the indexes that a table's image lacks.
fn indexed(run: Arc<Run>) -> Arc<Run> {
    if run.has_indexes() || run.membership().is_some() {
        return run;
    }
    let mut indexed = Run::new(run.memory());
    run.pages().iter().for_each(|page| indexed.push_page(Arc::clone(page)));
    Arc::new(indexed)
}

impl InPlaceReader {
    pub(super) fn before(&self, time: CommitTime) -> Snapshot {
        match &*self.successor.borrow() {
            Some((changed_at, runs)) if time > *changed_at => runs.before(time),
            _ => Snapshot::of_table(self.table.as_ref().expect("the time has not been given up").before(time)),
        }
    }

    pub(super) fn group(&self) -> Option<KeyGroup> {
        self.table.as_ref().map(TableReader::group)
    }

    pub(super) fn detach(&mut self) {
        if let Some((_, runs)) = &mut *self.successor.borrow_mut() {
            runs.detach();
        }
    }

    pub(super) fn advance_to(&mut self, time: CommitTime) {
        if let Some((changed_at, runs)) = &mut *self.successor.borrow_mut() {
            runs.advance_to(time);
            self.table.take_if(|_| time > *changed_at);
        }
        if let Some(table) = &mut self.table {
            table.advance_to(time);
        }
    }
}
