//! Keeps a small right input of a join unpacked in a hash table, for as long as that pays.
//!
//! A stream that is joined with a dimension would otherwise be sorted, and searched for in each of the dimension's runs. A
//! mirror answers for each row with one probe. It is only a cache: it is in no checkpoint, and may be dropped between any two
//! steps. See `journal/mirrored-dimensions.md`.
//!
//! Invariant: while a time is joined, a mirror has exactly the rows that the right input has after that time. No key has two.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, KeyedRecords, NARROW_ROW_BYTES};
use deltaflow_state::{CacheLimit, Found, MemoryBudget, Snapshot, StateFormat};

use crate::PIECE_WEIGHT;
use crate::operators::departures::ChangingKeys;

/// No more updates than this are read to make a mirror, which then takes a few milliseconds.
const MAX_UPDATES: usize = 8 * PIECE_WEIGHT;
/// Reading one changed key again costs about what this many probes save.
const PROBES_PER_CHANGE: usize = 4;
/// The mark of a record whose key has a row.
const HAS_ROW: u32 = 1;

/// Makes, updates and drops one join's mirror.
///
/// Probes earn *credit*, and changes to the right input spend it. A mirror is made once the credit would pay for reading the
/// input, and is dropped when the credit runs out. So it never costs more than a small multiple of the probes.
pub(super) struct MirrorKeeper {
    mirror: Option<Rc<MirroredRows>>,
    credit_probes: usize,
    /// The credit that the next attempt to make a mirror waits for. It grows with each that fails.
    price_probes: usize,
    limit: CacheLimit,
}

/// Some columns of every row of a join's right input.
pub(super) struct MirroredRows {
    format: Arc<StateFormat>,
    /// The ascending positions of the columns that are read, including the key.
    read: Rc<[usize]>,
    /// For each column of the records, its position in the input. The key comes first.
    stored: Vec<usize>,
    records: KeyedRecords,
    /// How many of the records stand for a row.
    rows: usize,
}

impl MirrorKeeper {
    pub(super) fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { mirror: None, credit_probes: 0, price_probes: 1, limit: CacheLimit::new(memory) }
    }

    /// Moves the mirror on to the input as it is `after` a time, at which only these `keys` change.
    pub(super) fn follow<'a>(&mut self, keys: &ChangingKeys, after: impl FnOnce() -> &'a Snapshot) {
        let ChangingKeys::Among(keys, _) = keys else { return self.forget() };
        let cost = PROBES_PER_CHANGE * keys.iter().map(Chunk::len).sum::<usize>();
        let Some(credit) = self.credit_probes.checked_sub(cost) else { return self.forget() };
        self.credit_probes = credit;
        if let Some(mirror) = self.mirror.as_mut().filter(|_| cost > 0) {
            let mirror = Rc::get_mut(mirror).expect("the last time's output has been read");
            if !mirror.read_again(Chunk::concat(keys), after(), &mut self.limit) {
                self.give_up();
            }
        }
    }

    /// The mirror that is to answer this many `probes`, if there is one or is now worth making from the `input`.
    pub(super) fn for_probes<'a>(
        &mut self,
        probes: usize,
        read: &Rc<[usize]>,
        input: impl FnOnce() -> &'a Snapshot,
    ) -> Option<Rc<MirroredRows>> {
        self.credit_probes = (self.credit_probes + probes).min(self.price_probes.saturating_add(MAX_UPDATES));
        if self.mirror.is_none() && self.credit_probes >= self.price_probes {
            self.try_to_make(input(), read);
        }
        self.mirror.clone()
    }

    /// Drops the mirror if the caches of the process take too much together.
    pub(super) fn yield_memory(&mut self) {
        if self.limit.is_pressed() {
            self.give_up();
        }
    }

    pub(super) fn forget(&mut self) {
        self.mirror = None;
        self.credit_probes = 0;
        self.limit.charge(0);
    }

    /// Drops the mirror, and waits longer before making another.
    fn give_up(&mut self) {
        self.price_probes = self.price_probes.saturating_mul(2);
        self.forget();
    }

    fn try_to_make(&mut self, input: &Snapshot, read: &Rc<[usize]>) {
        let updates = input.stored_updates();
        self.price_probes = self.price_probes.max(updates);
        if self.credit_probes < self.price_probes {
            return;
        }
        let mut mirror = MirroredRows::empty(input.format(), read);
        match updates <= MAX_UPDATES && input.scan().all(|rows| mirror.add(&rows, &mut self.limit)) {
            true => self.mirror = Some(Rc::new(mirror)),
            false => self.give_up(),
        }
    }
}

impl MirroredRows {
    pub(super) fn format(&self) -> &StateFormat {
        &self.format
    }

    /// Does what [`Snapshot::match_each`] does, for `columns` that are read.
    pub(super) fn match_each(&self, rows: &Chunk, key: &[usize], columns: &[usize]) -> Found {
        work::count(Work::KeysProbed, rows.len());
        let keys = rows.project(key.iter().copied());
        let (positions, ids) = self.records.find_marked(&keys);
        let column = |column: &usize| match self
            .stored
            .iter()
            .position(|stored| stored == column)
            .expect("the column is read")
        {
            at if at >= key.len() => self.records.column(at, &ids),
            at if ids.len() == rows.len() => keys.column(at).clone(),
            at => keys.column(at).gather(&positions),
        };
        Found { rows: Chunk::new(columns.iter().map(column).collect(), vec![1; ids.len()]), groups: positions }
    }

    fn empty(format: &Arc<StateFormat>, read: &Rc<[usize]>) -> Self {
        let key = &format.key;
        let stored = Vec::from_iter(key.iter().chain(read.iter().filter(|column| !key.contains(column))).copied());
        let layouts = Vec::from_iter(stored.iter().map(|&column| format.layouts[column]));
        let records = KeyedRecords::new(&layouts, key.len());
        Self { format: Arc::clone(format), read: Rc::clone(read), stored, records, rows: 0 }
    }

    /// Gives some `keys` the rows that they have in the `input`. It fails as [`add`](Self::add) does.
    fn read_again(&mut self, keys: Chunk, input: &Snapshot, limit: &mut CacheLimit) -> bool {
        for id in self.records.find_marked(&keys).1 {
            self.rows -= usize::from(self.records.mark(id) == HAS_ROW);
            self.records.set_mark(id, 0);
        }
        if self.records.len() > 2 * (self.rows + keys.len()) {
            self.records.retain(|mark| mark == HAS_ROW);
        }
        let groups = StateFormat::multiset(&keys.layouts(), &Vec::from_iter(0..keys.width())).group_by_key(keys);
        input.clone().lookup_in_pieces(Rc::new(groups), Rc::clone(&self.read)).all(|found| self.add(&found.rows, limit))
    }

    /// Adds `rows` of the input. Returns false, and leaves the mirror unusable, if a key gets a second row, a row is too wide to
    /// be copied for each match, or the mirror passes its `limit`.
    fn add(&mut self, rows: &Chunk, limit: &mut CacheLimit) -> bool {
        if rows.is_empty() {
            return true;
        }
        let widest_bytes = rows.fixed_row_bytes() + rows.long_string_bytes_by_row().into_iter().max().unwrap_or(0);
        if widest_bytes > NARROW_ROW_BYTES || rows.diffs().iter().any(|&diff| diff != 1) {
            return false;
        }
        let rows = rows.project(self.stored.iter().copied());
        let ids = self.records.ids(&rows);
        for &id in &ids {
            if self.records.mark(id) == HAS_ROW {
                return false;
            }
            self.records.set_mark(id, HAS_ROW);
        }
        self.rows += ids.len();
        (self.format.key.len()..rows.width()).for_each(|column| self.records.set(column, &ids, rows.column(column)));
        limit.charge(self.records.heap_bytes());
        !limit.is_reached() && !limit.is_pressed()
    }
}
