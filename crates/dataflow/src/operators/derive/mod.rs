//! A `DISTINCT`, a top-k or a window function that keeps no copy of its input, which its source has arranged by a key.
//!
//! For a *light* key, which has few rows, it looks up the rows that the key had, computes the function with and without
//! the changes, and emits the difference. That would be quadratic for a key with many rows. So such a key is *promoted*:
//! its output is retracted, and its rows are given to the ordinary operator, which stores them. The key is then *heavy*,
//! and its changes go to that operator until it has no row left.
//!
//! A `DISTINCT` of a stream in a key group needs no lookups at all, since it [counts](counted) the rows of each group by id.
//!
//! Invariant: the storing operator holds exactly the rows of the heavy keys. Which keys those are affects no time's net
//! output. So the node is right with no state at all, and needs no backfill. See `journal/derive-and-do-not-copy.md`.

mod buckets;
mod counted;
mod counts;
mod function;
mod group_list;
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

use self::counted::{CountedDistinct, SharedCounts};
use self::light::{BatchOutcome, LightKeys};
use self::storing::{HeavyKeys, StoringPlan};
use self::tally::SharedTally;
use super::sort_buffer::SortBuffer;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, Workspace, one};

/// How many rows of the source a new tally counts for each change. That costs about as much as the change's lookup.
const COUNTED_PER_CHANGE: usize = 16;
/// The same for counts by id, which take far less for a row, and spare far more.
const COUNTED_BY_ID_PER_CHANGE: usize = 128;
/// Counts that have proved too large are taken again after this many changes for each row of the source.
const CHANGES_PER_ROW_BEFORE_RETRY: usize = 4;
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
    counts: Option<SharedCounts>,
    /// How many changes must pass before counts are taken.
    changes_before_counting: usize,
    /// The source before and after the current time, once that has begun.
    source_now: Option<[Snapshot; 2]>,
    /// The arrangement whose size includes that of the counts.
    account: Arrangement,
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
        Self {
            source,
            changes: light.buffer(),
            change_count: 0,
            tally: None,
            counts: None,
            changes_before_counting: 0,
            source_now: None,
            account: state[&StateRole::HeavyKeys].clone(),
            changed_at: now,
            light,
            storing,
            heavy,
        }
    }

    /// The source before and after `time`. The first call for a time drops counts that can no longer be kept.
    fn begin(&mut self, time: CommitTime) -> [Snapshot; 2] {
        let source = self.source_now.get_or_insert_with(|| {
            let source = [time, time.next()].map(|time| self.source.before(time));
            if self.counts.take_if(|counts| counts.borrow().is_too_large()).is_some() {
                self.changes_before_counting = CHANGES_PER_ROW_BEFORE_RETRY * source[1].stored_updates();
            }
            self.counts.take_if(|_| !source.iter().all(Snapshot::is_numbered));
            self.counts.iter().for_each(|counts| counts.borrow_mut().allow_for(&source[1]));
            self.account.count_cached_bytes(self.counts.as_ref().map_or(0, |counts| counts.borrow().bytes()));
            source
        });
        source.clone()
    }

    /// The counts, if they are complete and so give the output of the light keys.
    fn complete_counts(&self) -> Option<SharedCounts> {
        self.counts.clone().filter(|counts| counts.borrow().is_complete())
    }

    /// Takes in some `changes`, and returns those to light keys and those to heavy keys. Complete counts have yet to be given
    /// the former.
    fn divide(&mut self, changes: &[Chunk], source: &[Snapshot; 2]) -> (Vec<Chunk>, Chunk) {
        let mut of_light_keys = vec![self.light.no_rows()];
        let mut of_heavy_keys = vec![self.light.no_rows()];
        let mut hashed = Vec::new();
        for rows in changes.iter().filter(|rows| !rows.is_empty()) {
            let narrow = self.light.narrowed(rows);
            self.change_count += rows.len();
            hashed.extend(self.tally.iter().flat_map(|_| self.light.hashed(&narrow)));
            match self.heavy.borrow_mut().mark(self.source.format(), rows) {
                None => of_light_keys.push(narrow),
                Some(is_heavy) => {
                    of_heavy_keys.push(narrow.filter(|row| is_heavy[row]));
                    of_light_keys.push(narrow.filter(|row| !is_heavy[row]));
                }
            }
        }
        self.tally.iter().for_each(|tally| tally.borrow_mut().apply(&hashed));
        if let Some(counts) = &mut self.counts.as_ref().map(|counts| counts.borrow_mut()) {
            let of_light_keys = if counts.is_complete() { &[] } else { &of_light_keys[..] };
            of_heavy_keys.iter().chain(of_light_keys).for_each(|narrow| drop(counts.apply(narrow, source)));
        }
        (of_light_keys, Chunk::concat(&of_heavy_keys))
    }

    /// Begins counts of the source as it is `after` the current time, if they are due, and goes on with them in empty pieces.
    fn keep_counts(&mut self, after: &Snapshot) -> Pieces {
        self.changes_before_counting = self.changes_before_counting.saturating_sub(self.change_count);
        if self.counts.is_none() && self.light.is_countable && self.changes_before_counting == 0 && after.is_numbered()
        {
            self.counts = Some(CountedDistinct::new(&self.light, after));
        }
        let Some(counts) = self.counts.clone() else { return self.keep_tally(after) };
        self.tally = None;
        let mut allowed_rows = Some(COUNTED_BY_ID_PER_CHANGE * std::mem::take(&mut self.change_count));
        Box::new(std::iter::from_fn(move || {
            allowed_rows = allowed_rows?.checked_sub(counts.borrow_mut().count_more()?);
            Some(Chunk::empty(&[]))
        }))
    }

    /// The output for the light keys at a time, by lookups in the `source`, given the last of their changes.
    fn look_up(&mut self, time: CommitTime, last: Vec<Chunk>, [before, after]: [Snapshot; 2]) -> Pieces {
        last.into_iter().filter(|rows| !rows.is_empty()).for_each(|rows| self.changes.push(rows));
        let counting = self.keep_counts(&after);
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
        Box::new(counting.chain(of_light_keys))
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
        let source = self.begin(time);
        let (mut of_light_keys, of_heavy_keys) = self.divide(&changes[0], &source);
        let mut output = Chunk::empty(&[]);
        // A retraction waits for the additions, since one of those may keep its group from ending.
        if let Some(counts) = self.complete_counts() {
            let all = Chunk::concat(&of_light_keys);
            output = counts.borrow_mut().apply(&all.filter(|row| all.diffs()[row] > 0), &source);
            of_light_keys = vec![all.filter(|row| all.diffs()[row] < 0)];
        }
        of_light_keys.into_iter().filter(|rows| !rows.is_empty()).for_each(|rows| self.changes.push(rows));
        Box::new(one(output).chain(self.heavy.borrow_mut().stage(time, &of_heavy_keys)).chain(self.changes.merging()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let source = self.begin(time);
        self.source_now = None;
        self.changed_at = time;
        let (last, of_heavy_keys) = self.divide(&changes[0], &source);
        let of_light_keys = match self.complete_counts() {
            Some(counts) => {
                self.change_count = 0;
                let changes = one(Chunk::concat(&last)).chain(self.changes.drain());
                Box::new(changes.map(move |narrow| counts.borrow_mut().apply(&narrow, &source)))
            }
            None => self.look_up(time, last, source),
        };

        let heavy = Rc::clone(&self.heavy);
        let last_part = std::iter::once_with(move || heavy.borrow_mut().finish(time, &of_heavy_keys)).flatten();
        Box::new(of_light_keys.chain(last_part))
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
        let is_idle = frontier.0 > self.changed_at.0 + MAX_IDLE_MS;
        self.tally.take_if(|tally| is_idle && !tally.borrow().is_complete());
        self.counts.take_if(|counts| is_idle && !counts.borrow().is_complete());
    }
}
