//! Turns the batches sent to a table into changes to its rows, and takes rows out when they expire.
//!
//! The input is in the order in which it was sent: a positive diff is an upsert, and a negative one a delete.
//!
//! These are the tables without a primary key, and each stores its rows once:
//!
//! | table | its rows are kept by |
//! | --- | --- |
//! | append-only, with a partition key | that key, so that joins and lookups read them in place |
//! | append-only, with a retention alone | the time at which they expire |
//! | any other | all their columns, so that a delete finds its row |

pub(super) mod admission;

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{self as model, Chunk, CommitTime, Diff, NARROW_ROW_BYTES, bounds, ranges_within};
use deltaflow_state::{Arrangement, Groups, Picks, Snapshot, StateFormat, StreamWriter};
use itertools::Itertools;
use parking_lot::Mutex;

use self::admission::{Expiries, TableAdmission};
use super::schedule;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, first_input, one};
use crate::PIECE_WEIGHT;
use crate::table_sketch::{SharedSketch, TableSketch, record_expiry};

/// The weight of the changes that are applied to a table's rows at once.
pub(super) const RUN_WEIGHT: usize = 4 * PIECE_WEIGHT;
/// The long strings of the rows that are looked up at once in a table without a key, which make one piece.
const COUNTED_BYTES: usize = PIECE_WEIGHT * NARROW_ROW_BYTES;
/// A large table is measured from this many places, since the first rows in the order of its key may all have one key.
const SAMPLED_PLACES: usize = 128;
const WEIGHT_PER_PLACE: usize = 128;

pub(super) struct TableOperator {
    table: model::Table,
    rows: KeylessRows,
    sketch: SharedSketch,
}

/// How a table holds its rows. Clones refer to the same rows.
#[derive(Clone)]
enum KeylessRows {
    /// As a schedule of their retractions.
    Scheduled(Expiries),
    /// By a key, in slabs of time that tell which rows expire.
    Expiring(Arrangement, Rc<RefCell<StreamWriter>>),
    /// By a key, for ever.
    Lasting(Arrangement),
}

pub(super) fn formats(table: &model::Table) -> ByRole<StateFormat> {
    let layouts = table.layouts();
    if !table.key.is_empty() {
        let expiries = table.retention.map(|_| (StateRole::Schedule, StateFormat::schedule(&layouts)));
        let aged_by = Expiry::of_table(table).map(|expiry| expiry.column);
        let rows = (StateRole::Output, StateFormat::unique(&layouts, &table.key, &[]).aged_by(aged_by));
        return expiries.into_iter().chain([rows]).collect();
    }
    let key = table.stream_key().map_or_else(|| (0..layouts.len()).collect(), <[usize]>::to_vec);
    let rows = match Expiry::of_table(table) {
        _ if is_only_a_schedule(table) => StateFormat::schedule(&layouts),
        Some(expiry) if !table.is_streamed => StateFormat::stream(&layouts, &key, expiry),
        _ => StateFormat::multiset(&layouts, &key),
    };
    [(StateRole::Output, rows)].into()
}

pub(crate) fn content(table: &model::Table, state: &Snapshot, now: CommitTime) -> Pieces {
    content_among(table, state, now, i64::MIN..=i64::MAX)
}

/// The table's rows that have one of these `ranks` in its output.
pub(super) fn content_among(
    table: &model::Table,
    state: &Snapshot,
    now: CommitTime,
    ranks: RangeInclusive<i64>,
) -> Pieces {
    if is_only_a_schedule(table) {
        // A schedule's ranks are the times at which the rows expire.
        let [first, last] = [ranks.start(), ranks.end()].map(|&rank| CommitTime(rank.max(0) as u64));
        Box::new(schedule::due(state, first.max(now.next()), last).map(|expiries| expiries.negate()))
    } else {
        Box::new(state.scan_ranks(ranks))
    }
}

fn is_only_a_schedule(table: &model::Table) -> bool {
    table.only_grows() && table.retention.is_some() && table.stream_key().is_none()
}

impl PhysicalOperator for TableOperator {
    fn step(&mut self, now: CommitTime, sent: Vec<Vec<Chunk>>) -> Pieces {
        let sent = first_input(&sent);
        let (due, expiries): (Pieces, _) = match self.rows.clone() {
            KeylessRows::Scheduled(expiries) => (expiries.release(now), Some(expiries)),
            KeylessRows::Expiring(_, queue) => {
                (Box::new(std::iter::from_fn(move || queue.borrow_mut().next_due(now))), None)
            }
            KeylessRows::Lasting(_) => (Box::new(std::iter::empty()), None),
        };
        let admission = TableAdmission::new(&self.table, now, &expiries, &self.sketch);
        let expired = record_expiry(&self.sketch, now, due);
        let has_deletes = || !self.table.append_only && sent.diffs().iter().any(|&diff| diff < 0);
        let changes = match &self.rows {
            KeylessRows::Expiring(rows, _) | KeylessRows::Lasting(rows) if has_deletes() => add_and_remove(rows, &sent),
            _ => sent,
        };
        let pieces = expired.chain(std::iter::once_with(move || {
            let changes = admission.live(&changes);
            admission.record(&changes);
            changes
        }));
        match self.rows.clone() {
            KeylessRows::Scheduled(_) => Box::new(pieces),
            KeylessRows::Expiring(_, queue) => in_runs(pieces, move |run| queue.borrow_mut().apply(now, run)),
            KeylessRows::Lasting(rows) => in_runs(pieces, move |run| rows.apply(now, run)),
        }
    }

    fn intake(&self) -> Intake {
        Intake::InOrder
    }

    fn table_sketch(&self) -> Option<SharedSketch> {
        Some(Arc::clone(&self.sketch))
    }
}

impl TableOperator {
    pub(super) fn new(table: &model::Table, arrangements: &ByRole<Arrangement>, now: CommitTime) -> Self {
        let output = &arrangements[&StateRole::Output];
        let rows = match output.format() {
            format if format.is_stream => {
                KeylessRows::Expiring(output.clone(), Rc::new(StreamWriter::new(output, now).into()))
            }
            format if format.is_schedule() => {
                KeylessRows::Scheduled(Expiries::of(table, arrangements, now).expect("the table has a retention"))
            }
            _ => KeylessRows::Lasting(output.clone()),
        };

        let held = output.latest();
        // A schedule holds one retraction for each row, and none of them undoes another.
        let count = if is_only_a_schedule(table) { output.size().rows } else { held.estimated_rows() };
        let is_sampled = table.stream_key().is_some() && count >= 4 * SAMPLED_PLACES * WEIGHT_PER_PLACE;
        let sample = is_sampled.then(|| held.sample(SAMPLED_PLACES, WEIGHT_PER_PLACE)).into_iter().flatten();
        let sketch = TableSketch::new(table, now, count, sample.chain(content(table, &held, now)));
        Self { table: table.clone(), rows, sketch: Arc::new(Mutex::new(sketch)) }
    }
}

/// Has `apply` write `pieces` as runs, and returns what it makes of them.
///
/// An ordinary tick makes one run. After a long outage the whole table may expire, and that makes many. An empty piece
/// stands for other work, so it ends a run and lets the worker turn to something else.
fn in_runs(
    mut pieces: impl Iterator<Item = Chunk> + 'static,
    mut apply: impl FnMut(&Chunk) -> Chunk + 'static,
) -> Pieces {
    Box::new(std::iter::from_fn(move || {
        let mut weight = 0;
        let run = Vec::from_iter(pieces.by_ref().take_while_inclusive(|piece| {
            weight += piece.heap_weight();
            weight < RUN_WEIGHT && !piece.is_empty()
        }));
        let run = (!run.is_empty()).then(|| Chunk::concat(&run))?;
        Some(if run.is_empty() { run } else { apply(&run) })
    }))
}

/// Turns a table's changes into the input for another version of the same table, which may have fewer columns.
pub(crate) struct Narrow {
    pub(crate) width: usize,
    /// Whether a row may come and go within one time. The two changes must then cancel, since they lose their order.
    pub(crate) takes_deletes: bool,
}

impl PhysicalOperator for Narrow {
    /// Deletes go first, since the last change to a key wins. Expired rows come too, and the table ignores them.
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let rows = first_input(&changes).project(0..self.width);
        let rows = if self.takes_deletes { rows.consolidate() } else { rows };
        one(Chunk::concat(&[true, false].map(|deletes| rows.filter(|row| (rows.diffs()[row] < 0) == deletes))))
    }

    fn intake(&self) -> Intake {
        Intake::InOrder
    }
}

/// How many copies of each of the `distinct` rows a table without a key holds. To count a row is to read it from every run
/// that has it, so wide rows are counted a few at a time, and page by page.
fn count_held(rows: &Arrangement, distinct: &Groups) -> Vec<Diff> {
    let mut held = rows.latest();
    if let Some(expiry) = rows.format().expiry {
        let (first, last) = bounds(distinct.rows.column(expiry.column).words());
        held = held.expiring_within(expiry.of(first)..=expiry.of(last));
    }
    if distinct.rows.long_string_bytes() <= COUNTED_BYTES {
        return held.count(distinct);
    }
    let format = rows.format();
    let pieces = ranges_within(COUNTED_BYTES, distinct.rows.long_string_bytes_by_row()).into_iter();
    pieces.flat_map(|piece| held.count_by_page(&format.groups(format.as_sorted(distinct.rows.slice(piece))))).collect()
}

/// Returns the changes that `sent` makes to a table without a key. A row's number of copies never goes below zero.
fn add_and_remove(rows: &Arrangement, sent: &Chunk) -> Chunk {
    let format = rows.format();
    let distinct = format.groups(format.sort(&sent.with_diffs(vec![1; sent.len()])));
    let held = count_held(rows, &distinct);

    // The distinct rows come first, so that each group's number is the position of its distinct row.
    let (_, groups) = Chunk::concat(&[distinct.rows.clone(), sent.clone()]).group(0..sent.width());
    let mut copies: Vec<Diff> = held.clone();
    for (&group, diff) in groups[distinct.len()..].iter().zip(sent.diffs()) {
        copies[group as usize] = (copies[group as usize] + diff).max(0);
    }
    let mut changes = Picks::with_capacity(distinct.len());
    copies.iter().zip(held).enumerate().for_each(|(row, (copies, held))| changes.push(row, copies - held));
    changes.gather(&distinct.rows)
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Layout, Value};

    use super::*;

    #[test]
    fn a_row_that_comes_and_goes_in_one_step_is_not_passed_to_another_version() {
        let change = |key, diff| Chunk::from_rows(&[Layout::Word], [([Value::Word(key)], diff)]);
        let parts = vec![change(1, 1), change(2, 1), change(1, -1)];
        let passed = Narrow { width: 1, takes_deletes: true }.step(CommitTime(1), vec![parts]);
        assert_eq!(Vec::from_iter(passed), [change(2, 1)]);
    }
}
