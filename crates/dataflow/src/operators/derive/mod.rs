//! A `DISTINCT`, a top-k or a window function that keeps no copy of its input, which its source has arranged by a key.
//!
//! For a *light* key, which has few rows, it looks up the rows that the key had, computes the function with and without
//! the changes, and emits the difference. That would be quadratic for a key with many rows. So such a key is *promoted*:
//! its output is retracted, and its rows are given to the ordinary operator, which stores them. The key is then *heavy*,
//! and its changes go to that operator until it has no row left.
//!
//! Invariant: the storing operator holds exactly the rows of the heavy keys. Which keys those are affects no time's net
//! output. So the node is right with no state at all, and needs no backfill. See `journal/derive-and-do-not-copy.md`.

mod buckets;
mod function;
mod light;
mod storing;
mod tally;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_ir::{Derivation, Graph, NodeId};
use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::{Arrangement, ArrangementReader, Snapshot, StateFormat};

use self::light::{BatchOutcome, LightKeys};
use self::storing::{HeavyKeys, StoringPlan};
use self::tally::SharedTally;
use super::sort_buffer::SortBuffer;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, Workspace, one};

/// How many rows of the source a new tally counts for each change. That costs about as much as the change's lookup.
const COUNTED_PER_CHANGE: usize = 16;
/// A tally that is still being taken is given up after this long without a change. Its scan keeps old runs from being freed.
const MAX_IDLE_MS: u64 = 10_000;

pub(super) struct DeriveOperator {
    source: ArrangementReader,
    light: Rc<LightKeys>,
    storing: Rc<StoringPlan>,
    heavy: Rc<RefCell<HeavyKeys>>,
    /// The changes to light keys at the current time.
    changes: SortBuffer,
    /// The number of all the changes at the current time.
    change_count: usize,
    tally: Option<SharedTally>,
    changed_at: CommitTime,
}

/// The formats of the storing operator's state, and of the set of heavy keys.
pub(super) fn formats(graph: &Graph, source: NodeId, derivation: &Derivation) -> ByRole<StateFormat> {
    let key = graph.arranged_by(source).expect("a source is arranged");
    let layouts = Vec::from_iter(key.iter().map(|&column| graph.layouts(source)[column]));
    let (storing, node) = derivation.storing_node();
    let mut formats = super::formats(&storing, node);
    formats.insert(StateRole::HeavyKeys, StateFormat::multiset(&layouts, &Vec::from_iter(0..key.len())));
    formats
}

/// The output for the keys of some `rows` of the `source`, which are all the rows of those keys.
pub(super) fn content(derivation: &Derivation, rows: Pieces, source: Snapshot, workspace: &Workspace) -> Pieces {
    let light = Rc::new(LightKeys::new(derivation, source.format(), workspace));
    let storing = Rc::new(StoringPlan::new(derivation, &light, workspace));
    let buffer = Rc::new(RefCell::new(light.buffer()));
    let sorting = rows.filter(|rows| !rows.is_empty()).flat_map({
        let light = Rc::clone(&light);
        let buffer = Rc::clone(&buffer);
        move |rows| {
            let buffer = &mut *buffer.borrow_mut();
            buffer.push(light.narrowed(&rows));
            buffer.merging().chain([Chunk::empty(&[])])
        }
    });
    let revisions = std::iter::once_with(move || light.revise(&mut buffer.borrow_mut(), None, None)).flatten();
    Box::new(sorting.chain(revisions.flat_map(move |BatchOutcome { output, promoted }| {
        one(output).chain(promoted.map(|keys| storing.output(source.clone(), keys)).into_iter().flatten())
    })))
}

impl DeriveOperator {
    pub(super) fn new(
        derivation: &Derivation,
        source: ArrangementReader,
        state: &ByRole<Arrangement>,
        now: CommitTime,
        workspace: Workspace,
    ) -> Self {
        let light = Rc::new(LightKeys::new(derivation, source.format(), &workspace));
        let storing = Rc::new(StoringPlan::new(derivation, &light, &workspace));
        let heavy = Rc::new(RefCell::new(HeavyKeys::new(&storing, state, now)));
        Self { source, changes: light.buffer(), change_count: 0, tally: None, changed_at: now, light, storing, heavy }
    }

    /// Sets the `changes` to light keys aside, and returns those to heavy keys.
    fn divide(&mut self, changes: &[Chunk]) -> Chunk {
        let mut of_heavy_keys = vec![self.light.no_rows()];
        let mut hashed = Vec::new();
        for rows in changes.iter().filter(|rows| !rows.is_empty()) {
            let narrow = self.light.narrowed(rows);
            self.change_count += rows.len();
            hashed.extend(self.tally.iter().flat_map(|_| self.light.hashed(&narrow)));
            match self.heavy.borrow_mut().mark(self.source.format(), rows) {
                None => self.changes.push(narrow),
                Some(is_heavy) => {
                    of_heavy_keys.push(narrow.filter(|row| is_heavy[row]));
                    self.changes.push(narrow.filter(|row| !is_heavy[row]));
                }
            }
        }
        self.tally.iter().for_each(|tally| tally.borrow_mut().apply(&hashed));
        Chunk::concat(&of_heavy_keys)
    }

    /// Begins a tally of the source as it is `after` the current time, if one is due, and goes on with it in empty pieces.
    fn keep_tally(&mut self, after: &Snapshot) -> Pieces {
        self.tally.take_if(|tally| tally.borrow().is_ill_fitting(after.stored_updates()));
        self.tally = self.tally.take().or_else(|| self.light.tally(after));
        let tally = self.tally.clone();
        let mut allowed_rows = Some(COUNTED_PER_CHANGE * std::mem::take(&mut self.change_count));
        Box::new(std::iter::from_fn(move || {
            allowed_rows = allowed_rows?.checked_sub(tally.as_ref()?.borrow_mut().count_more()?);
            Some(Chunk::empty(&[]))
        }))
    }
}

impl PhysicalOperator for DeriveOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let of_heavy_keys = self.divide(&changes[0]);
        Box::new(self.heavy.borrow_mut().stage(time, &of_heavy_keys).chain(self.changes.merging()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let of_heavy_keys = self.divide(&changes[0]);
        self.changed_at = time;
        let [before, after] = [time, time.next()].map(|time| self.source.before(time));
        let counting = self.keep_tally(&after);
        let revisions = Rc::clone(&self.light).revise(&mut self.changes, Some(before.clone()), self.tally.clone());

        // A promoted key's changes are not needed, since the storing operator gets its rows as they are after the time.
        let light = Rc::clone(&self.light);
        let storing = Rc::clone(&self.storing);
        let heavy = Rc::clone(&self.heavy);
        let promote = move |keys| {
            let heavy = Rc::clone(&heavy);
            let old = storing.output(before.clone(), Rc::clone(&keys)).map(|rows| rows.negate());
            old.chain(light.rows_of(after.clone(), keys).flat_map(move |rows| heavy.borrow_mut().stage(time, &rows)))
        };
        let of_light_keys = revisions.flat_map(move |BatchOutcome { output, promoted }| {
            one(output).chain(promoted.map(&promote).into_iter().flatten())
        });

        let heavy = Rc::clone(&self.heavy);
        let last_part = std::iter::once_with(move || heavy.borrow_mut().finish(time, &of_heavy_keys)).flatten();
        Box::new(counting.chain(of_light_keys).chain(last_part))
    }

    /// A key's old rows are looked up once, so all its changes must be known.
    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }

    fn release_inputs(&mut self) {
        self.source.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.source.advance_to(frontier);
        self.tally.take_if(|tally| frontier.0 > self.changed_at.0 + MAX_IDLE_MS && !tally.borrow().is_complete());
    }
}
