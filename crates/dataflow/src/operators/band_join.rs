//! Joins points with the intervals that contain them, and keeps no state of its own.
//!
//! Under each key, the points are stored in order, so a changed interval reads only the points inside it. The intervals
//! are stored by length class and then by lower bound, so a changed point reads only those that start shortly before
//! it.
//!
//! The bounds are not output. An interval that moves therefore cancels with its old self where the two overlap, and a
//! moving threshold reads only the points that it passes. See `journal/reading-in-order.md`.

mod range_walk;

use std::cmp::Ordering;
use std::iter;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Band, BandEdge};
use deltaflow_model::{Chunk, Column, CommitTime, Diff, Value, ValueRef, diffs};
use deltaflow_state::{
    ArrangementReader, Found, Groups, MemoryBudget, RowCut, RowMark, Snapshot, StateFormat, WalkedRow,
};
use itertools::Itertools;

use self::range_walk::RangeWalk;
use super::departures::{ChangingKeys, Departures};
use super::join::by_key;
use super::{Intake, PhysicalOperator, Pieces, in_bounded_pieces, piece_rows};
use crate::PIECE_WEIGHT;

/// A key with at most this many stored updates is read whole, in one lookup with others. Searching one key's rows costs
/// as much as reading dozens of them.
const SMALL_KEY_UPDATES: usize = 64;
/// A key's intervals are also read whole if there are at most this many for each changed point, since each point might
/// take a search of its own.
const INTERVALS_PER_SEARCH: usize = 16;
/// How many keys are looked up at once.
const KEYS_AT_ONCE: usize = 256;
/// The most that the points of one lookup may weigh, which is as much as in any other join.
const MAX_LOOKUP_WEIGHT: usize = 4 * PIECE_WEIGHT;

pub(super) struct BandJoinOperator {
    points: ArrangementReader,
    intervals: ArrangementReader,
    band: Band,
    departures: Departures,
}

/// A place in the order of points, between two values.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum PointCut {
    Start,
    /// Just before a value, or just after it.
    Beside {
        value: Value,
        is_after: bool,
    },
    End,
}

/// A stretch in which every point matches `copies` intervals whose output columns are those of `row`.
#[derive(Clone)]
struct CoveredStretch {
    cuts: Range<PointCut>,
    row: usize,
    copies: Diff,
}

/// Some adjacent points, each of which matches `copies` intervals like that of `row`.
struct MatchedPoints {
    points: Range<usize>,
    row: usize,
    copies: Diff,
}

impl BandJoinOperator {
    pub(super) fn new(
        points: ArrangementReader,
        intervals: ArrangementReader,
        band: Band,
        memory: &Arc<MemoryBudget>,
    ) -> Self {
        Self { points, intervals, band, departures: Departures::new(memory) }
    }

    /// Joins one part of the `changes` at `time`. The points are the left input of the rule in [`Departures`].
    fn take_part(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>, is_last: bool) -> Pieces {
        let [points, intervals]: [Vec<Chunk>; 2] = changes.try_into().expect("a band join has two inputs");
        // An interval's retraction and its replacement may come in different chunks, and must meet to cancel.
        let intervals = (!intervals.is_empty()).then(|| self.intervals.format().sort(&Chunk::concat(&intervals)));
        let changed = intervals.iter().map(|sorted| &sorted.rows);
        let keys = if is_last { ChangingKeys::of(changed, &self.intervals.format().key) } else { ChangingKeys::Any };
        let points_before = self.points.before(time);
        let stored_intervals = [time, time.next()].map(|time| self.intervals.before(time));

        let format = self.points.format();
        let mut work = Vec::new();
        for rows in points {
            let divided = self.departures.divide(format.as_sorted(rows), &points_before, &keys);
            let divided = divided.into_iter().zip(stored_intervals.clone());
            work.extend(divided.filter_map(|(changes, stored)| Some((format.groups(changes?), stored))));
        }
        let band = self.band;
        let of_points = work.into_iter().flat_map(move |(changes, stored)| points_changed(changes, stored, band));

        let staying = self.departures.staying(points_before);
        let of_intervals =
            intervals.map(|changes| intervals_changed(self.intervals.format().groups(changes), staying, band));
        in_bounded_pieces(of_points.chain(of_intervals.into_iter().flatten()))
    }
}

impl PhysicalOperator for BandJoinOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        Box::new(self.take_part(time, changes, false).chain(self.departures.merging()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let pieces = self.take_part(time, changes, true);
        self.departures.clear();
        pieces
    }

    fn intake(&self) -> Intake {
        Intake::ByInput
    }

    fn release_inputs(&mut self) {
        self.points.detach();
        self.intervals.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.points.advance_to(frontier);
        self.intervals.advance_to(frontier);
    }
}

/// The whole result of joining two snapshots.
pub(super) fn content(format: Arc<StateFormat>, points: Pieces, intervals: Snapshot, band: Band) -> Pieces {
    in_bounded_pieces(points.flat_map(move |rows| points_changed(by_key(&format, &rows), intervals.clone(), band)))
}

/// The output changes that `changes` to the points cause.
fn points_changed(changes: Groups, intervals: Snapshot, band: Band) -> Pieces {
    let keys = changes.key.len();
    let updates = intervals.updates_under(&changes);
    let (small, large): (Vec<u32>, Vec<u32>) = (0..changes.len() as u32).partition(|&group| {
        updates[group as usize] <= SMALL_KEY_UPDATES + INTERVALS_PER_SEARCH * changes.rows_of(group as usize).len()
    });
    let changes = Rc::new(changes);

    // Find the intervals that may match: all those of a small key, and for a large key those near its points.
    let every_column = (0..intervals.format().layouts.len()).collect();
    let of_small =
        intervals.clone().lookup_in_pieces(Rc::new(changes.select(&small)), every_column).map(move |found| Found {
            groups: found.groups.iter().map(|&group| small[group as usize]).collect(),
            rows: found.rows,
        });
    let points = Rc::clone(&changes);
    let mut large = large.into_iter();
    let of_large = iter::from_fn(move || {
        let (found, ranges) = (large.len() > 0).then(|| intervals_near(&intervals, &points, &mut large, band))?;
        let intervals = intervals.clone();
        Some(iter::once(found).chain(ranges.into_iter().flat_map(move |(group, range)| {
            let pieces = iter::once(Chunk::empty(&intervals.format().layouts)).chain(intervals.read_range(&range));
            pieces.map(move |rows| Found { groups: vec![group; rows.len()], rows })
        })))
    });

    Box::new(
        of_small
            .chain(of_large.flatten())
            .flat_map(move |found| pairs(changes.rows.clone(), &found.rows, keys, matches(&changes, &found, band))),
    )
}

/// Finds the `points` that lie in each of some `intervals`, which were found under their keys.
fn matches(points: &Groups, intervals: &Found, band: Band) -> Vec<MatchedPoints> {
    let keys = points.key.len();
    let values = points.rows.column(keys);
    let points_of = |row: usize| points.rows_of(intervals.groups[row] as usize);
    let mut matched = Vec::new();
    let mut pairs = 0;
    for (row, &copies) in intervals.rows.diffs().iter().enumerate() {
        let bound = |column: usize| intervals.rows.column(keys + column).get(row);
        let mut inside = points_of(row);
        if band.lower != BandEdge::Unbounded {
            inside.start = position(values, inside.clone(), bound(1), band.lower == BandEdge::Exclusive);
        }
        if band.upper != BandEdge::Unbounded {
            inside.end = position(values, inside.clone(), bound(2), band.upper == BandEdge::Inclusive);
        }
        pairs += inside.len();
        matched.extend((!inside.is_empty()).then_some(MatchedPoints { points: inside, row, copies }));
    }
    // Adding up the intervals that are alike takes a sort, which pays only if they overlap and so give many pairs.
    if pairs <= 2 * (points.rows.len() + intervals.rows.len()) {
        return matched;
    }
    covered_stretches(&intervals.rows, keys, band).iter().map(|it| it.among(values, points_of(it.row))).collect()
}

/// The output changes that `changes` to the intervals cause.
fn intervals_changed(changes: Groups, points: Snapshot, band: Band) -> Pieces {
    let keys = changes.key.len();
    let group_of_row = Vec::from_iter((0..changes.len()).flat_map(|group| changes.rows_of(group).map(move |_| group)));
    let mut by_group = vec![Vec::new(); changes.len()];
    for stretch in covered_stretches(&changes.rows, keys, band) {
        by_group[group_of_row[stretch.row]].push(stretch);
    }
    let updates = points.updates_under(&changes);
    let affected = (0..).zip(by_group).filter(|(_, stretches)| !stretches.is_empty());
    let (small, large): (Vec<(u32, _)>, Vec<_>) =
        affected.partition(|&(group, _)| updates[group as usize] <= SMALL_KEY_UPDATES);
    let changes = Rc::new(changes);

    // The points of small keys are read whole, many keys at a time. A batch whose points are too wide is halved.
    let intervals = Rc::clone(&changes);
    let stored = points.clone();
    let batches = (0..small.len()).step_by(KEYS_AT_ONCE).map(|first| first..small.len().min(first + KEYS_AT_ONCE));
    let mut waiting = Vec::from_iter(batches);
    let of_small = iter::from_fn(move || {
        loop {
            let Range { start, end } = waiting.pop()?;
            let batch = &small[start..end];
            let batch_keys = intervals.select(&batch.iter().map(|&(group, _)| group).collect_vec());
            if let Some(found) = stored.lookup_within(&batch_keys, MAX_LOOKUP_WEIGHT) {
                let values = found.rows.column(keys);
                let matched = iter::zip(batch, found.by_group(batch.len())).flat_map(|((_, stretches), rows)| {
                    stretches.iter().map(move |stretch| stretch.among(values, rows.clone()))
                });
                return Some(Box::new(pairs(found.rows.clone(), &intervals.rows, keys, matched.collect())) as Pieces);
            } else if batch.len() == 1 {
                return Some(pair_by_stretch(&intervals, batch.to_vec(), stored.clone()));
            }
            waiting.extend([start..start.midpoint(end), start.midpoint(end)..end]);
        }
    });
    Box::new(of_small.flatten().chain(pair_by_stretch(&changes, large, points)))
}

/// Pairs the stretches of some `groups` of the `changes` to the intervals with exactly the points that are in each.
fn pair_by_stretch(changes: &Rc<Groups>, groups: Vec<(u32, Vec<CoveredStretch>)>, points: Snapshot) -> Pieces {
    let changes = Rc::clone(changes);
    let mut stretches = groups.into_iter().flat_map(|(group, stretches)| iter::repeat(group).zip(stretches)).peekable();
    let batches = iter::from_fn(move || {
        stretches.peek()?;
        let keys = changes.key.len();
        let mut walk = RangeWalk::new(&points, &changes);
        let mut matched = Vec::new();
        let mut long = Vec::new();
        while let Some((group, stretch)) = stretches.next_if(|_| !walk.has_piece()) {
            let CoveredStretch { ref cuts, row, copies } = stretch;
            walk.turn_to(group);
            let first =
                if let PointCut::Beside { value, .. } = &cuts.start { std::slice::from_ref(value) } else { &[] };
            let place = |point: &WalkedRow<'_>| {
                let point = point.value(keys);
                cuts.end.precedes(&point).cmp(&!cuts.start.precedes(&point))
            };
            match walk.take(first, place) {
                Some(points) => matched.push(MatchedPoints { points, row, copies }),
                None => long.push((group, stretch)),
            }
        }
        let of_short = pairs(walk.rows(), &changes.rows, keys, matched);
        let points = points.clone();
        let changes = Rc::clone(&changes);
        Some(of_short.chain(long.into_iter().flat_map(move |(group, CoveredStretch { cuts, row, copies })| {
            let key = points.mark_of(&changes, group as usize);
            let inside = points.read_range(&(cuts.start.under(&key)..cuts.end.under(&key)));
            let intervals = Rc::clone(&changes);
            iter::once(Chunk::empty(&points.format().layouts)).chain(inside).flat_map(move |rows| {
                let all = MatchedPoints { points: 0..rows.len(), row, copies };
                pairs(rows, &intervals.rows, keys, vec![all])
            })
        })))
    });
    Box::new(batches.flatten())
}

/// Takes some of the `groups` of the `points`, and finds all the `intervals` that contain one of their points, among others.
/// Returns those that it has read, and disjoint ranges with the rest.
///
/// For example, an interval of class 4 is shorter than 16, so one that contains the point 100 starts from 85 to 100.
fn intervals_near(
    intervals: &Snapshot,
    points: &Groups,
    groups: &mut impl Iterator<Item = u32>,
    band: Band,
) -> (Found, Vec<(u32, Range<RowCut>)>) {
    let keys = points.key.len();
    let values = points.rows.column(keys);
    let mut walk = RangeWalk::new(intervals, points);
    let mut owners = Vec::new();
    let mut ranges = Vec::new();
    while !walk.has_piece()
        && let Some(group) = groups.next()
    {
        let rows = points.rows_of(group as usize);
        walk.turn_to(group);
        let mut unvisited = i64::MIN;
        while let Some(Value::Word(class)) = walk.least_from(unvisited) {
            unvisited = class + 1;
            let cut = |more: &[Value], is_after| {
                let key = intervals.mark_of(points, group as usize);
                key.cut(iter::once(class.into()).chain(more.iter().cloned()), is_after)
            };
            let mut read_later =
                |first: &[Value], last: &[Value]| ranges.push((group, cut(first, false)..cut(last, true)));
            if band.lower == BandEdge::Unbounded {
                // The lower bounds are all null, so these intervals are in the order of their upper bounds.
                read_later(&[Value::Null, values.get(rows.start).to_value()], &[]);
            } else if class == Band::ANY_LENGTH {
                read_later(&[], &[values.get(rows.end - 1).to_value()]);
            } else {
                let max_length = ((1_u64 << class) - 1) as i64;
                let starts =
                    values.words()[rows.clone()].iter().map(|&point| (point.saturating_sub(max_length), point));
                let merged = starts
                    .coalesce(|this, next| if next.0 <= this.1 { Ok((this.0, next.1)) } else { Err((this, next)) });
                for (first, last) in merged {
                    let place = |row: &WalkedRow<'_>| {
                        [row.value(keys), row.value(keys + 1)].cmp(&[class, last].map(Value::Word)).max(Ordering::Equal)
                    };
                    match walk.take(&[class, first].map(Value::Word), place) {
                        Some(rows) => owners.resize(rows.end, group),
                        None => read_later(&[first.into()], &[last.into()]),
                    }
                }
            }
        }
    }
    (Found { rows: walk.rows(), groups: owners }, ranges)
}

/// Adds up the `intervals` that have the same output columns, and returns the stretches in which the sum is not zero.
///
/// For example, when a threshold moves from 5 to 7, the changes are `-1 (5, ∞)` and `+1 (7, ∞)`, and their sum is the
/// one stretch `-1 (5, 7]`.
fn covered_stretches(intervals: &Chunk, keys: usize, band: Band) -> Vec<CoveredStretch> {
    if intervals.is_empty() {
        return Vec::new();
    }
    // Each interval raises the count of its kind at its start, and lowers it again at its end.
    let (firsts, kinds) = intervals.group(Band::output_columns(keys, intervals.width()));
    let mut steps = Vec::with_capacity(2 * intervals.len());
    for (row, &copies) in intervals.diffs().iter().enumerate() {
        let beside = |column: usize, is_after| PointCut::Beside {
            value: intervals.column(column).get(row).to_value(),
            is_after,
        };
        let start = match band.lower {
            BandEdge::Unbounded => PointCut::Start,
            edge => beside(keys + 1, edge == BandEdge::Exclusive),
        };
        let end = match band.upper {
            BandEdge::Unbounded => PointCut::End,
            edge => beside(keys + 2, edge == BandEdge::Inclusive),
        };
        if start < end {
            let like = firsts[kinds[row] as usize] as usize;
            steps.extend([(like, start, copies), (like, end, -copies)]);
        }
    }
    steps.sort_unstable();

    // The count returns to zero after the last step of each kind, so no stretch reaches into the next kind.
    let mut stretches = Vec::new();
    let mut copies = 0;
    for ((row, start, step), (_, end, _)) in steps.iter().tuple_windows() {
        copies = diffs::add(copies, *step);
        if copies != 0 && start != end {
            stretches.push(CoveredStretch { cuts: start.clone()..end.clone(), row: *row, copies });
        }
    }
    stretches
}

/// The output rows for the `matched` points. It yields at least one piece, even an empty one, so that the worker can
/// turn to other work during a long search without matches.
fn pairs(
    points: Chunk,
    intervals: &Chunk,
    keys: usize,
    mut matched: Vec<MatchedPoints>,
) -> impl Iterator<Item = Chunk> + use<> {
    let intervals = intervals.project(Band::output_columns(keys, intervals.width()));
    let max_rows = piece_rows(points.fixed_row_bytes() + intervals.fixed_row_bytes());
    let mut is_done = false;
    iter::from_fn(move || {
        if is_done {
            return None;
        }
        let mut point_rows = Vec::new();
        let mut interval_rows = Vec::new();
        let mut products = Vec::new();
        while let Some(next) = matched.last_mut().filter(|_| products.len() < max_rows) {
            for point in next.points.by_ref().take(max_rows - products.len()) {
                point_rows.push(point as u32);
                interval_rows.push(next.row as u32);
                products.push(diffs::multiply(points.diffs()[point], next.copies));
            }
            matched.pop_if(|last| last.points.is_empty());
        }
        is_done = matched.is_empty();
        Some(Chunk::new(
            [points.gather_columns(&point_rows), intervals.gather_columns(&interval_rows)].concat(),
            products,
        ))
    })
}

impl CoveredStretch {
    /// Finds the stretch among some `rows` of the `points`, which ascend.
    fn among(&self, points: &Column, rows: Range<usize>) -> MatchedPoints {
        let start = self.cuts.start.position(points, rows.clone());
        MatchedPoints {
            points: start..self.cuts.end.position(points, start..rows.end),
            row: self.row,
            copies: self.copies,
        }
    }
}

impl PointCut {
    /// The first of some `rows` of the ascending `points` that comes after this cut.
    fn position(&self, points: &Column, rows: Range<usize>) -> usize {
        match self {
            Self::Start => rows.start,
            Self::Beside { value, is_after } => position(points, rows, value.as_ref(), *is_after),
            Self::End => rows.end,
        }
    }

    fn precedes(&self, point: &Value) -> bool {
        match self {
            Self::Start => true,
            Self::Beside { value, is_after } => value < point || !is_after && value == point,
            Self::End => false,
        }
    }

    /// This cut among the stored points of `key`.
    fn under(self, key: &RowMark) -> RowCut {
        match self {
            Self::Start => key.cut([], false),
            Self::Beside { value, is_after } => key.cut([value], is_after),
            Self::End => key.cut([], true),
        }
    }
}

/// The first of some `rows` of the ascending `points` that is not less than `value`, or with `is_after`, greater than it.
#[inline]
fn position(points: &Column, mut rows: Range<usize>, value: ValueRef<'_>, is_after: bool) -> usize {
    if let ValueRef::Word(word) = value {
        return rows.start + points.words()[rows].partition_point(|&point| point < word || is_after && point == word);
    }
    while !rows.is_empty() {
        let middle = rows.start.midpoint(rows.end);
        match points.get(middle).cmp(&value) {
            Ordering::Less => rows.start = middle + 1,
            Ordering::Equal if is_after => rows.start = middle + 1,
            _ => rows.end = middle,
        }
    }
    rows.start
}
