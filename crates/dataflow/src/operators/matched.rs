//! Keeps the rows whose key a small table has, and stores only the others.
//!
//! A join stores its input for the sake of changes to the other side. Here only a key that comes or goes matters. A new key
//! needs the rows that had no match, which are stored. A key that goes needs the rows that had one, which a
//! [sweep](super::sweep) finds, unless a count shows that there are none. The tick waits for that sweep. So if a second
//! comes soon after, or few rows have a match anyway, it stores every row, and there is no further one.
//!
//! Invariant: at the end of each time, the stored rows are those that the [`StoredRows`] say. See `journal/matched-rows.md`.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::JoinKind;
use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, Column, CommitTime, KeyedRecords, Layout};
use deltaflow_state::{Arrangement, ArrangementReader, BufferCharge, Snapshot, StateFormat};

use super::sweep::SweptInput;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, Workspace, join, one};

/// The marks of a key that the small table has, and of one that leaves it at the current time.
const PRESENT: u32 = 1;
const LEAVING: u32 = 2;
/// A sweep of fewer pieces than this takes a few milliseconds, and so may come at every tick.
const MIN_COSTLY_PIECES: usize = 4;
/// With more rows stored than this for each that has a match, as with a watch list, storing the rest is cheaper than sweeps.
const MAX_STORED_PER_MATCHED: i64 = 8;

/// The operator's second input is the small table's keys. Its third is the clock, by which it sweeps at its first tick.
pub(super) struct MatchedOperator(Rc<RefCell<MatchedRows>>);

/// Which of the input's rows are stored. It only ever moves on, and is saved as that many rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StoredRows {
    /// None, until the first sweep.
    Unswept,
    Unmatched,
    All,
}

struct MatchedRows {
    input: SweptInput,
    /// The time of the last step.
    now: CommitTime,
    stored: Arrangement,
    storing: StoredRows,
    saved_storing: Arrangement,
    /// The small table's keys before the current time, each followed by a count of its rows in the input.
    keys: KeyedRecords,
    /// Whether those counts are right. They are not saved, and so are unknown from a restart until the next sweep.
    are_counted: bool,
    /// Where the keys are read from at the first step.
    unread_keys: Option<ArrangementReader>,
    /// The changes to the keys at the current time.
    changed_keys: Vec<Chunk>,
    /// How many changes have come since a tick last waited for a sweep.
    unswept_changes: usize,
    min_costly_rows: usize,
    charge: BufferCharge,
}

pub(super) fn formats(layouts: &[Layout], key: &[usize]) -> ByRole<StateFormat> {
    let storing = StateFormat::multiset(&[Layout::Word], &[0]);
    [(StateRole::Input, StateFormat::multiset(layouts, key)), (StateRole::Storing, storing)].into()
}

/// Those `rows`, which have these `layouts`, whose `key` is `among` some keys.
pub(super) fn content(layouts: &[Layout], key: &[usize], rows: Pieces, among: Snapshot) -> Pieces {
    let format = Arc::new(StateFormat::multiset(layouts, key));
    Box::new(rows.flat_map(move |rows| match rows.is_empty() {
        true => one(Chunk::empty(&format.layouts)),
        false => join::content(Arc::clone(&format), one(rows), among.clone(), JoinKind::Semi),
    }))
}

impl MatchedOperator {
    /// Makes the operator as of `now`, from its `state`, and a reader of the keys that rows must be `among`.
    pub(super) fn new(
        input: SweptInput,
        among: ArrangementReader,
        state: &ByRole<Arrangement>,
        now: CommitTime,
        workspace: &Workspace,
    ) -> Self {
        let [stored, saved_storing] = [StateRole::Input, StateRole::Storing].map(|role| state[&role].clone());
        let format = stored.format();
        let layouts = Vec::from_iter(format.key.iter().map(|&column| format.layouts[column]).chain([Layout::Word]));
        among.accept_unsorted();
        Self(Rc::new(RefCell::new(MatchedRows {
            input,
            now,
            storing: [StoredRows::Unswept, StoredRows::Unmatched, StoredRows::All][saved_storing.size().rows],
            keys: KeyedRecords::new(&layouts, format.key.len()),
            are_counted: false,
            unread_keys: Some(among),
            changed_keys: Vec::new(),
            unswept_changes: usize::MAX,
            min_costly_rows: MIN_COSTLY_PIECES * workspace.piece_weight(),
            charge: BufferCharge::new(workspace.budget()),
            stored,
            saved_storing,
        })))
    }

    /// Passes each of `pieces` that has rows through `action`.
    fn each(
        &self,
        pieces: impl Iterator<Item = Chunk> + 'static,
        action: impl Fn(&mut MatchedRows, Chunk) -> Chunk + 'static,
    ) -> Pieces {
        let this = Rc::clone(&self.0);
        Box::new(pieces.map(move |rows| if rows.is_empty() { rows } else { action(&mut this.borrow_mut(), rows) }))
    }

    /// The output of some `work`, which begins only once all that is before it has been drawn.
    fn later(&self, work: impl FnOnce(Self) -> Pieces + 'static) -> Pieces {
        let this = Self(Rc::clone(&self.0));
        Box::new(std::iter::once_with(move || work(this)).flatten())
    }

    /// Retracts the rows of the keys that have `left` at `time`, and makes the first sweep if that is due.
    fn retract(&self, time: CommitTime, left: Chunk) -> Pieces {
        let this = &mut *self.0.borrow_mut();
        let ids = this.mark(&left, LEAVING);
        let has_rows = |&id: &u32| !this.are_counted || this.keys.word(id, left.width()) != 0;
        let was_storing = this.storing;
        match was_storing {
            StoredRows::All => return Box::new(this.stored_under(left).map(|rows| rows.negate())),
            StoredRows::Unmatched if !ids.iter().any(has_rows) => return Box::new(std::iter::empty()),
            StoredRows::Unmatched => work::count(Work::LateSweeps, 1),
            StoredRows::Unswept => {}
        }

        let rows = this.input.rows();
        let is_too_soon = was_storing == StoredRows::Unmatched
            && std::mem::take(&mut this.unswept_changes) < rows
            && rows >= this.min_costly_rows;
        let all_keys = Vec::from_iter(0..this.keys.len() as u32);
        let matched_rows: i64 = all_keys.iter().map(|&id| this.keys.word(id, left.width())).sum();
        let saves_little = this.are_counted && this.stored.size().rows as i64 / MAX_STORED_PER_MATCHED > matched_rows;
        let stores_all = is_too_soon || saves_little || this.input.has_left_memory();
        this.begin_storing(time, if stores_all { StoredRows::All } else { StoredRows::Unmatched });
        this.keys.set(left.width(), &all_keys, &vec![0; all_keys.len()].into());
        this.are_counted = true;
        self.each(this.input.sweep(time), move |this, rows| {
            let (positions, ids) = this.count(&rows);
            let mut is_new = vec![was_storing == StoredRows::Unswept; rows.len()];
            let mut leaving = Vec::new();
            for (row, id) in positions.into_iter().zip(ids) {
                let is_leaving = this.keys.mark(id) == LEAVING;
                is_new[row as usize] = is_leaving || stores_all;
                leaving.extend(is_leaving.then_some(row));
            }
            this.store(time, rows.filter(|row| is_new[row]));
            rows.gather(&leaving).negate()
        })
    }

    /// Adds the rows of the keys that have `come` at `time`.
    fn release(&self, time: CommitTime, come: Chunk) -> Pieces {
        let this = &mut *self.0.borrow_mut();
        this.mark(&come, PRESENT);
        self.each(this.stored_under(come), move |this, rows| {
            this.count(&rows);
            if this.storing != StoredRows::All {
                this.store(time, rows.clone().negate());
            }
            rows
        })
    }
}

impl PhysicalOperator for MatchedOperator {
    /// All the changes to the input are matched with the keys as they were before the time.
    fn stage(&mut self, time: CommitTime, mut changes: Vec<Vec<Chunk>>) -> Pieces {
        let this = &mut *self.0.borrow_mut();
        this.now = time;
        this.changed_keys.extend(changes.swap_remove(1).into_iter().filter(|keys| !keys.is_empty()));
        let first_keys = this.unread_keys.take().map(|reader| reader.before(time).scan());
        let reading = self.each(first_keys.into_iter().flatten(), |this, keys| {
            this.mark(&keys, PRESENT);
            Chunk::empty(&[])
        });
        Box::new(reading.chain(self.each(changes.swap_remove(0).into_iter(), move |this, rows| this.pass(time, rows))))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let passed = self.stage(time, changes);
        let this = &mut *self.0.borrow_mut();
        let mut changed = std::mem::take(&mut this.changed_keys);
        if changed.is_empty() && this.storing != StoredRows::Unswept {
            return passed;
        }
        changed.push(this.key_of(&Chunk::empty(&this.stored.format().layouts)));
        let changed = Chunk::concat(&changed).consolidate();
        let [left, come] = [true, false].map(|leaves| changed.filter(|key| (changed.diffs()[key] < 0) == leaves));
        let has_any_left = !left.is_empty();
        let retractions = self.later(move |operator| operator.retract(time, left));
        Box::new(passed.chain(retractions).chain(self.later(move |operator| {
            if has_any_left {
                operator.0.borrow_mut().keys.retain(|mark| mark == PRESENT);
            }
            operator.release(time, come)
        })))
    }

    fn intake(&self) -> Intake {
        Intake::ByInput
    }

    fn release_inputs(&mut self) {
        let this = &mut *self.0.borrow_mut();
        this.input.detach();
        this.unread_keys.iter_mut().for_each(ArrangementReader::detach);
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        let this = &mut *self.0.borrow_mut();
        // The last step may yet begin a sweep, as its output is drawn.
        this.input.advance_to(frontier.min(this.now.next()));
        this.unread_keys.iter_mut().for_each(|reader| reader.advance_to(frontier));
    }
}

impl MatchedRows {
    /// Takes in some `changes` to the input, and returns those that have a match.
    fn pass(&mut self, time: CommitTime, changes: Chunk) -> Chunk {
        self.unswept_changes = self.unswept_changes.saturating_add(changes.len());
        let (matched, _) = self.count(&changes);
        let have_all_matched = matched.len() == changes.len();
        match self.storing {
            StoredRows::All => self.store(time, changes.clone()),
            StoredRows::Unmatched if !have_all_matched => {
                self.store(time, changes.filter(|row| matched.binary_search(&(row as u32)).is_err()))
            }
            _ => {}
        }
        if have_all_matched { changes } else { changes.gather(&matched) }
    }

    /// Adds `rows` to the counts of their keys. Returns the positions of those that have a match, and the ids of their keys.
    fn count(&mut self, rows: &Chunk) -> (Vec<u32>, Vec<u32>) {
        let keys = self.key_of(rows);
        let (positions, ids) = self.keys.find_marked(&keys);
        self.keys.add(keys.width(), &ids, positions.iter().map(|&row| rows.diffs()[row as usize]));
        (positions, ids)
    }

    /// Gives `keys` a `mark`, and returns their ids.
    fn mark(&mut self, keys: &Chunk, mark: u32) -> Vec<u32> {
        let ids = self.keys.ids(keys);
        ids.iter().for_each(|&id| self.keys.set_mark(id, mark));
        self.charge.set(self.keys.heap_bytes());
        self.stored.count_cached_bytes(self.keys.heap_bytes());
        ids
    }

    fn key_of(&self, rows: &Chunk) -> Chunk {
        rows.project(self.stored.format().key.iter().copied())
    }

    fn store(&self, time: CommitTime, changes: Chunk) {
        if !changes.is_empty() {
            self.stored.defer(time, changes);
        }
    }

    /// The stored rows that have one of these `keys`.
    fn stored_under(&self, keys: Chunk) -> Pieces {
        if keys.is_empty() {
            return Box::new(std::iter::empty());
        }
        let keys = StateFormat::multiset(&keys.layouts(), &Vec::from_iter(0..keys.width())).group_by_key(keys);
        let columns = (0..self.stored.format().layouts.len()).collect();
        Box::new(self.stored.latest().lookup_in_pieces(Rc::new(keys), columns).map(|found| found.rows))
    }

    fn begin_storing(&mut self, time: CommitTime, rows: StoredRows) {
        let steps = Column::from_words(std::mem::replace(&mut self.storing, rows) as i64..rows as i64);
        let diffs = vec![1; steps.len()];
        if !diffs.is_empty() {
            self.saved_storing.apply(time, &Chunk::new(vec![steps], diffs));
        }
    }
}
