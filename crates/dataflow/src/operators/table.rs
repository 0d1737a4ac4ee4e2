//! Turns the batches sent to a table into changes to its rows, and takes rows out when they expire.
//!
//! The input is in the order in which it was sent: a positive diff is an upsert, and a negative one a delete.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{self as model, Chunk, CommitTime, Diff, NARROW_ROW_BYTES, ranges_within};
use itertools::Itertools;
use parking_lot::Mutex;

use super::schedule::{self, Schedule};
use super::workspace::halves;
use super::{Intake, PhysicalOperator, Pieces, first_input, one};
use crate::PIECE_WEIGHT;
use crate::arrangement::{Arrangement, Groups, Picks, RunFormat, Snapshot};
use crate::table_sketch::{SharedSketch, TableSketch};

/// The weight of the changes that are applied to a table's rows at once.
const RUN_WEIGHT: usize = 4 * PIECE_WEIGHT;
/// The long strings of the rows that are looked up at once in a table without a key, which make one piece.
const COUNTED_BYTES: usize = PIECE_WEIGHT * NARROW_ROW_BYTES;

pub(super) struct TableOperator {
    table: model::Table,
    /// The table's rows. This is `None` if rows leave only by expiring, since `expiries` then holds each of them.
    rows: Option<Arrangement>,
    expiries: Option<(Expiry, Rc<RefCell<Schedule>>)>,
    sketch: SharedSketch,
}

pub(super) fn formats(table: &model::Table) -> Vec<RunFormat> {
    let layouts = table.layouts();
    let rows = match &table.key[..] {
        _ if is_only_a_schedule(table) => None,
        [] => Some(RunFormat::new(&layouts, &(0..layouts.len()).collect::<Vec<_>>(), &[])),
        key => Some(RunFormat::new(&layouts, key, &[]).unique()),
    };
    rows.into_iter().chain(table.retention.map(|_| RunFormat::schedule(&layouts))).collect()
}

pub(crate) fn content(table: &model::Table, state: &Snapshot, now: CommitTime) -> Pieces {
    content_among(table, state, now, i64::MIN..=i64::MAX)
}

/// The table's rows that have one of these `ranks` in its first arrangement.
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
    table.only_grows() && table.retention.is_some()
}

impl PhysicalOperator for TableOperator {
    fn step(&mut self, now: CommitTime, sent: Vec<Vec<Chunk>>) -> Pieces {
        let expired = self.expiries.as_ref().map(|(_, schedule)| schedule.borrow_mut().release(now));
        let sketch = Arc::clone(&self.sketch);
        let expired = expired.into_iter().flatten().inspect(move |expired| sketch.lock().record(expired));
        let sent = first_input(&sent);
        let changes = match &self.rows {
            Some(rows) if !self.table.key.is_empty() => upsert(rows, &sent),
            Some(rows) if !self.table.append_only => one(add_and_remove(rows, &sent)),
            _ => one(sent),
        };
        let formerly_expired = self.table.event_time.zip(self.table.formerly_expired_through());
        let expiries = self.expiries.clone().filter(|_| !self.table.is_streamed);
        let sketch = Arc::clone(&self.sketch);
        sketch.lock().advance_to(now);
        let changes = changes.map(move |mut changes| {
            // A row that has expired by now cannot be replaced, and a row that arrives already expired is never
            // inserted. The log's files may still hold rows that expired under a former retention.
            if let Some((column, through)) = formerly_expired {
                let times = changes.column(column).words();
                changes = changes.filter(|row| times[row] > through.0);
            }
            if let Some((expiry, schedule)) = &expiries {
                changes = expiry.unexpired(&changes, now);
                let due = expiry.of_each(&changes).map(|time| time.0 as i64).collect();
                schedule.borrow_mut().add(now, &changes.negate(), due);
            }
            sketch.lock().record(&changes);
            changes
        });
        let mut pieces = expired.chain(changes);
        let Some(rows) = self.rows.clone() else { return Box::new(pieces) };
        // An ordinary tick makes one run. After a long outage the whole table may expire, and that makes many.
        Box::new(std::iter::from_fn(move || {
            let mut weight = 0;
            let run = Vec::from_iter(pieces.by_ref().take_while_inclusive(|piece| {
                weight += piece.heap_weight();
                weight < RUN_WEIGHT
            }));
            (!run.is_empty()).then(|| rows.apply(now, &Chunk::concat(&run)))
        }))
    }

    fn intake(&self) -> Intake {
        Intake::InOrder
    }

    fn table_sketch(&self) -> Option<SharedSketch> {
        Some(Arc::clone(&self.sketch))
    }
}

impl TableOperator {
    pub(super) fn new(table: &model::Table, arrangements: &[Arrangement], now: CommitTime) -> Self {
        let schedule = || Rc::new(Schedule::new(&arrangements[arrangements.len() - 1], now).into());
        let expiries = Expiry::of_table(table).map(|expiry| (expiry, schedule()));
        let rows = (!is_only_a_schedule(table)).then(|| arrangements[0].clone());

        // A schedule holds one retraction for each row, and none of them undoes another.
        let size = arrangements[0].size();
        let undone_rows = if rows.is_some() { size.undone_rows() } else { 0 };
        let restored = content(table, &arrangements[0].latest(), now);
        let sketch = TableSketch::new(table, now, size.rows.saturating_sub(undone_rows), restored);
        Self { table: table.clone(), rows, expiries, sketch: Arc::new(Mutex::new(sketch)) }
    }
}

/// Turns a table's changes into the input for a version of the same table with fewer columns.
pub(crate) struct Narrow {
    pub(crate) width: usize,
}

impl PhysicalOperator for Narrow {
    /// Deletes go first, since the last change to a key wins. Expired rows come too, and the table ignores them.
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let rows = first_input(&changes).project(0..self.width);
        one(Chunk::concat(&[true, false].map(|deletes| rows.filter(|row| (rows.diffs()[row] < 0) == deletes))))
    }

    fn intake(&self) -> Intake {
        Intake::InOrder
    }
}

/// Returns the changes that `sent` makes to a keyed table: the last change to each key replaces the key's row.
///
/// A few kilobytes of keys may replace gigabytes of rows, so those are read lazily. Each key is in one piece only.
fn upsert(rows: &Arrangement, sent: &Chunk) -> Pieces {
    let format = Arc::clone(rows.format());
    let (mut lasts, keys) = sent.group(format.key.iter().copied());
    sent.positions().zip(keys).for_each(|(row, key)| lasts[key as usize] = row);
    let mut waiting = vec![format.groups(format.sort(&sent.gather(&lasts)))];
    let held = rows.latest();
    Box::new(std::iter::from_fn(move || {
        loop {
            let last = waiting.pop()?;
            let Some(old) = held.lookup_within(&last, if last.len() > 1 { RUN_WEIGHT } else { usize::MAX }) else {
                waiting.extend(halves(&format, &last));
                continue;
            };
            return Some(Chunk::concat(&[old.rows.negate(), last.rows.filter(|row| last.rows.diffs()[row] > 0)]));
        }
    }))
}

/// How many copies of each of the `distinct` rows a table without a key holds. To count a row is to read it from every run
/// that has it, so wide rows are counted a few at a time, and page by page.
fn count_held(rows: &Arrangement, distinct: &Groups) -> Vec<Diff> {
    let held = rows.latest();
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
