//! Joins two arrangements, and keeps no state of its own.
//!
//! At each time it emits only pairs that exist before or after that time (`departures`). However many rows a change
//! matches, they are found and emitted one piece at a time.
//!
//! Changes may come in any order. Where the other side is a key table, or is small enough to be mirrored (`mirror`), each is
//! probed as it is and has its match appended. Only for a search of runs are they grouped by key.
//!
//! Columns that no consumer reads are left blank, and a row that changes only in those columns is not looked up at all.

mod mirror;
#[cfg(test)]
mod tests;

use std::cell::{LazyCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::JoinKind;
use deltaflow_model::{Blanks, Chunk, Column, CommitTime, Diff, Layout, ValueRef, diffs, positions_where};
use deltaflow_state::{ArrangementReader, Found, Groups, MemoryBudget, Snapshot, StateFormat};

use self::mirror::{MirrorKeeper, MirroredRows};
use super::departures::{ChangingKeys, Departures};
use super::{Intake, PhysicalOperator, Pieces, in_bounded_pieces, one, piece_rows};

pub(super) struct JoinOperator {
    left: ArrangementReader,
    right: ArrangementReader,
    kind: JoinKind,
    read: ColumnsRead,
    departures: Departures,
    mirror: MirrorKeeper,
    /// The changes to the right input that follow the first part of the current time, if they have been shown.
    foreseen: Option<Vec<Chunk>>,
    /// The keys under which the right input changes at the current time, once that time has begun.
    changing_keys: Option<ChangingKeys>,
    /// How many chunks of changes the right input has had at the current time.
    right_chunks: usize,
}

/// Where some changes to the left input find their matches.
enum RightRows {
    Stored(Snapshot),
    Mirrored(Rc<MirroredRows>),
}

#[derive(Clone, Copy)]
pub(super) enum JoinInput {
    Left,
    Right,
}

/// Some changes to one input, in any order.
struct SideChanges {
    rows: Chunk,
    format: Arc<StateFormat>,
}

/// For the left and the right input, the ascending positions of the columns that are needed, including the key.
#[derive(Clone)]
pub(super) struct ColumnsRead([Rc<[usize]>; 2]);

impl JoinOperator {
    pub(super) fn new(
        left: ArrangementReader,
        right: ArrangementReader,
        kind: JoinKind,
        memory: &Arc<MemoryBudget>,
    ) -> Self {
        let read = ColumnsRead::all([left.format(), right.format()]);
        left.accept_unsorted();
        right.accept_unsorted();
        Self {
            left,
            right,
            kind,
            read,
            departures: Departures::new(memory),
            mirror: MirrorKeeper::new(memory),
            foreseen: None,
            changing_keys: None,
            right_chunks: 0,
        }
    }

    /// Joins one part of the `changes` at `time`.
    fn take_part(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>, is_last: bool) -> Pieces {
        let [left, right]: [Vec<Chunk>; 2] = changes.try_into().expect("a join has two inputs");
        // The ids that the inputs' group has for the changes are kept through each selection of them.
        let group = self.left.group().filter(|left| self.right.group().is_some_and(|right| left.is(&right)));
        let gather = |rows: &Chunk, key: &[usize], positions: &[u32]| match &group {
            Some(group) => group.select(rows, key, positions),
            None => rows.gather(positions),
        };
        let seen = |side: JoinInput, chunks: Vec<Chunk>| {
            let read = &self.read.0[side as usize];
            let key = &[&self.left, &self.right][side as usize].format().key;
            let seen = chunks.into_iter().map(|rows| {
                // A departure is recorded with all its columns, so none may be blanked here.
                let seen = (read.len() < rows.width()).then(|| seen_among(&rows, read)).flatten();
                seen.map(|seen| gather(&rows, key, &seen)).unwrap_or(rows)
            });
            Vec::from_iter(seen.filter(|rows| !rows.is_empty()))
        };
        let left = seen(JoinInput::Left, left);
        let right = seen(JoinInput::Right, right);
        let left_before = LazyCell::new(|| self.left.before(time));
        let right_before = LazyCell::new(|| self.right.before(time));
        let right_after = LazyCell::new(|| self.right.before(time.next()));

        // At the first part of a time, learn which keys of the right input change, and bring its mirror up to date.
        let keys = &*self.changing_keys.get_or_insert_with(|| {
            let later = self.foreseen.take().or(is_last.then(Vec::new));
            let keys = later.map_or(ChangingKeys::Any, |later| {
                ChangingKeys::of(right.iter().chain(&seen(JoinInput::Right, later)), &self.right.format().key)
                    .in_group(group.clone())
            });
            self.mirror.follow(&keys, || &right_after);
            keys
        });
        let is_right_unchanged = matches!(keys, ChangingKeys::Among(keys, _) if keys.is_empty());
        // Changes that come with their ids read a key table with no probe, so a mirror of it would spare nothing.
        let is_read_by_id = group.is_some() && self.right.format().is_unique();
        let probes =
            if is_read_by_id || matches!(keys, ChangingKeys::Any) { 0 } else { left.iter().map(Chunk::len).sum() };
        let mirror = self.mirror.for_probes(probes, &self.read.0[1], || &right_after);
        let after = || mirror.clone().map_or_else(|| RightRows::Stored(right_after.clone()), RightRows::Mirrored);

        let mut left_work = Vec::new();
        for changes in left {
            let side = |rows| SideChanges { rows, format: Arc::clone(self.left.format()) };
            let divided = if is_right_unchanged { None } else { self.departures.record(&changes, &left_before, keys) };
            let Some(divided) = divided else {
                left_work.push((side(changes), after()));
                continue;
            };
            let sides = [RightRows::Stored(right_before.clone()), after()];
            for (rows, right) in divided.iter().zip(sides).filter(|(rows, _)| !rows.is_empty()) {
                let read = &self.read.0[0];
                let key = Vec::from_iter(self.left.format().key.iter().filter_map(|key| read.binary_search(key).ok()));
                let selected = gather(&changes.project(read.iter().copied()), &key, rows);
                left_work.push((side(selected.spread(&changes.layouts(), read)), right));
            }
        }
        let kind = self.kind;
        let read = self.read.clone();
        let of_left =
            left_work.into_iter().flat_map(move |(changes, right)| left_changed(changes, right, kind, read.clone()));
        if right.is_empty() {
            return in_bounded_pieces(of_left);
        }

        self.right_chunks += right.len();
        let is_divided = !is_last || self.right_chunks > 1;
        let staying = self.departures.staying(left_before.clone());
        let right_rows = is_divided.then(|| [right_before.clone(), right_after.clone()]);
        let format = Arc::clone(self.right.format());
        let read = self.read.clone();
        let of_right = right.into_iter().flat_map(move |rows| {
            let changes = SideChanges { rows, format: Arc::clone(&format) };
            right_changed(changes, staying.clone(), kind, read.clone(), right_rows.as_ref())
        });
        in_bounded_pieces(of_left.chain(of_right))
    }
}

impl SideChanges {
    fn groups(self) -> Groups {
        self.format.group_by_key(self.rows)
    }

    /// Some `columns` of each change's match in the `other` side, if that can be probed row by row.
    fn matches(&self, other: &Snapshot, columns: &[usize]) -> Option<Found> {
        other.match_each(&self.rows, &self.format.key, columns)
    }

    /// The pairs of these changes to one `side` and their `matches`, which have just the columns that are read.
    fn beside(&self, side: JoinInput, matches: &Found, other: &[Layout], read: &ColumnsRead) -> Chunk {
        let matched = select(&self.rows, &matches.groups, &read.0[side as usize]);
        let matches = matches.rows.spread(other, &read.0[1 - side as usize]);
        matched.with_columns(match side {
            JoinInput::Left => [matched.columns(), matches.columns()].concat(),
            JoinInput::Right => [matches.columns(), matched.columns()].concat(),
        })
    }

    /// Does what [`pair_up`] does.
    fn pair_up(self, side: JoinInput, other: Snapshot, read: ColumnsRead) -> Pieces {
        match self.matches(&other, &read.0[1 - side as usize]) {
            Some(matches) => one(self.beside(side, &matches, &other.format().layouts, &read)),
            None => {
                let rows = other.possible_matches(self.rows, &self.format.key);
                pair_up(self.format.group_by_key(rows), side, other, read)
            }
        }
    }
}

impl ColumnsRead {
    pub(super) fn all(sides: [&StateFormat; 2]) -> Self {
        Self(sides.map(|side| (0..side.layouts.len()).collect()))
    }

    /// What it takes to fill in these `columns` of the output.
    pub(super) fn of([left, right]: [&StateFormat; 2], columns: &BTreeSet<usize>) -> Self {
        let of = |side: &StateFormat, first: usize| {
            let is_read = |column: &usize| side.key.contains(column) || columns.contains(&(first + column));
            (0..side.layouts.len()).filter(is_read).collect()
        };
        Self([of(left, 0), of(right, left.layouts.len())])
    }
}

impl PhysicalOperator for JoinOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        Box::new(self.take_part(time, changes, false).chain(self.departures.merging()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let pieces = self.take_part(time, changes, true);
        self.departures.clear();
        self.changing_keys = None;
        self.right_chunks = 0;
        pieces
    }

    fn foresee(&mut self, later: &dyn Fn() -> Option<Vec<Chunk>>) {
        if self.changing_keys.is_none() {
            self.foreseen = later();
        }
    }

    fn note_columns_read(&mut self, columns: &BTreeSet<usize>) {
        let read = ColumnsRead::of([self.left.format(), self.right.format()], columns);
        if read.0[1] != self.read.0[1] {
            self.mirror.forget();
        }
        self.read = read;
    }

    fn intake(&self) -> Intake {
        Intake::ByInput
    }

    fn release_inputs(&mut self) {
        self.left.detach();
        self.right.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.left.advance_to(frontier);
        self.right.advance_to(frontier);
        self.mirror.yield_memory();
    }
}

/// The whole result of joining the `left` rows, which are in this `format`, with a snapshot.
pub(super) fn content(format: Arc<StateFormat>, left: Pieces, right: Snapshot, kind: JoinKind) -> Pieces {
    content_of(ColumnsRead::all([&format, right.format()]), format, left, right, kind)
}

/// Does what [`content`] does, with blanks for the columns that are not `read`.
pub(super) fn content_of(
    read: ColumnsRead,
    format: Arc<StateFormat>,
    left: Pieces,
    right: Snapshot,
    kind: JoinKind,
) -> Pieces {
    let left = left.map(move |rows| SideChanges { rows, format: Arc::clone(&format) });
    in_bounded_pieces(
        left.flat_map(move |rows| left_changed(rows, RightRows::Stored(right.clone()), kind, read.clone())),
    )
}

/// Sorts `rows` and groups them by the key of `format`.
pub(super) fn by_key(format: &StateFormat, rows: &Chunk) -> Groups {
    format.groups(format.sort(rows))
}

/// Drops each adjacent retraction and insertion that agree in all the columns that are `read`, since they would cancel.
fn without_unseen(rows: Chunk, read: &[usize]) -> Chunk {
    seen_among(&rows, read).map(|seen| rows.gather(&seen)).unwrap_or(rows)
}

/// The positions of the rows that [`without_unseen`] keeps, unless it keeps all.
fn seen_among(rows: &Chunk, read: &[usize]) -> Option<Vec<u32>> {
    let diffs = rows.diffs();
    // Each row that may cancel with the next is a candidate, and each column in turn rules some out.
    let mut cancels = Vec::from_iter(diffs.windows(2).map(|pair| pair[0] == pair[1].wrapping_neg()));
    // Words are the quickest to compare, so they come first.
    for layout in [Layout::Word, Layout::Bytes] {
        for column in read.iter().map(|&column| rows.column(column)).filter(|column| column.layout() == layout) {
            if !cancels.contains(&true) {
                return None;
            }
            column.keep_if_next_is_equal(&mut cancels);
        }
    }
    let mut is_second = false;
    let seen = positions_where((0..rows.len()).map(|row| {
        let is_first = !is_second & (cancels.get(row) == Some(&true));
        !(is_first | std::mem::replace(&mut is_second, is_first))
    }));
    (seen.len() < rows.len()).then_some(seen)
}

/// The rows at some ascending `positions`, with blanks for the columns that are not `read`.
fn select(rows: &Chunk, positions: &[u32], read: &[usize]) -> Chunk {
    let columns = rows.project(read.iter().copied());
    if positions.len() == rows.len() { columns } else { columns.gather(positions) }.spread(&rows.layouts(), read)
}

/// The output changes that `changes` to the left input cause.
fn left_changed(changes: SideChanges, right: RightRows, kind: JoinKind, read: ColumnsRead) -> Pieces {
    let columns = if matches!(kind, JoinKind::Inner | JoinKind::Left) { &read.0[1][..] } else { &[] };
    let (matches, format) = match &right {
        RightRows::Mirrored(right) => (right.match_each(&changes.rows, &changes.format.key, columns), right.format()),
        RightRows::Stored(right) => match changes.matches(right, columns) {
            Some(matches) => (matches, &**right.format()),
            None => return left_groups_changed(changes.groups(), right.clone(), kind, read),
        },
    };
    let layouts = &format.layouts;
    let pairs = || changes.beside(JoinInput::Left, &matches, layouts, &read);
    let unmatched = || {
        let mut is_unmatched = vec![true; changes.rows.len()];
        matches.groups.iter().for_each(|&row| is_unmatched[row as usize] = false);
        select(&changes.rows, &positions_where(is_unmatched.into_iter()), &read.0[0])
    };
    match kind {
        JoinKind::Inner => one(pairs()),
        JoinKind::Semi => one(select(&changes.rows, &matches.groups, &read.0[0])),
        JoinKind::Anti => one(unmatched()),
        JoinKind::Left if matches.groups.len() == changes.rows.len() => one(pairs()),
        JoinKind::Left => Box::new([pairs(), padded(&unmatched(), layouts)].into_iter()),
    }
}

/// Does what [`left_changed`] does, with one lookup for each key.
fn left_groups_changed(changes: Groups, right: Snapshot, kind: JoinKind, read: ColumnsRead) -> Pieces {
    match kind {
        JoinKind::Inner => pair_up(changes, JoinInput::Left, right, read),
        JoinKind::Semi => one(rows_where(&changes, right.count(&changes).iter().map(|&matches| matches > 0))),
        JoinKind::Anti => one(rows_where(&changes, right.count(&changes).iter().map(|&matches| matches == 0))),
        JoinKind::Left => {
            // The lookup that finds the pairs also counts each key's matches, so the rows without one come last.
            let changes = Rc::new(changes);
            let format = Arc::clone(right.format());
            let counts = Rc::new(RefCell::new(vec![0; changes.len()]));
            let counting = Rc::clone(&counts);
            let found = right.lookup_in_pieces(Rc::clone(&changes), Rc::clone(&read.0[1])).inspect(move |found| {
                let counts = &mut *counting.borrow_mut();
                found.groups.iter().zip(found.rows.diffs()).for_each(|(&group, diff)| counts[group as usize] += diff);
            });
            Box::new(pairs_of(Rc::clone(&changes), JoinInput::Left, found, read).chain(std::iter::once_with(
                move || {
                    padded(&rows_where(&changes, counts.borrow().iter().map(|&matches| matches == 0)), &format.layouts)
                },
            )))
        }
    }
}

/// The rows of the groups that are `wanted`, which has an element for each group.
fn rows_where(changes: &Groups, wanted: impl Iterator<Item = bool>) -> Chunk {
    let groups = wanted.enumerate().filter(|&(_, is_wanted)| is_wanted);
    let kept = Vec::from_iter(groups.flat_map(|(group, _)| changes.rows_of(group)).map(|row| row as u32));
    if kept.len() == changes.rows.len() { changes.rows.clone() } else { changes.rows.gather(&kept) }
}

/// Appends to `rows` null columns of these `layouts`.
fn padded(rows: &Chunk, layouts: &[Layout]) -> Chunk {
    let [words, bytes] = [Layout::Word, Layout::Bytes].map(|layout| Column::repeat(layout, ValueRef::Null, rows.len()));
    let nulls = layouts.iter().map(|&layout| if layout == Layout::Word { &words } else { &bytes });
    rows.with_columns(rows.columns().iter().chain(nulls).cloned().collect())
}

/// The output changes that `changes` to the right input cause. If that input has other changes at the same time, `right`
/// is its rows before and after them all.
fn right_changed(
    changes: SideChanges,
    left: Snapshot,
    kind: JoinKind,
    read: ColumnsRead,
    right: Option<&[Snapshot; 2]>,
) -> Pieces {
    match kind {
        JoinKind::Inner => changes.pair_up(JoinInput::Right, left, read),
        JoinKind::Semi => newly_matched(&changes, left, 1, &read, right),
        JoinKind::Anti => newly_matched(&changes, left, -1, &read, right),
        JoinKind::Left => {
            let layouts = changes.rows.layouts();
            let unmatched =
                newly_matched(&changes, left.clone(), -1, &read, right).map(move |rows| padded(&rows, &layouts));
            Box::new(changes.pair_up(JoinInput::Right, left, read).chain(unmatched))
        }
    }
}

/// The `left` rows whose key `changes` add to the right input, with this `sign`, and those whose key they remove, with
/// the opposite one.
fn newly_matched(
    changes: &SideChanges,
    left: Snapshot,
    sign: Diff,
    read: &ColumnsRead,
    right: Option<&[Snapshot; 2]>,
) -> Pieces {
    // Only whether a key is there matters, so a row that replaces another changes nothing, even if the two come in
    // different chunks.
    let key = &changes.format.key;
    let mut keys =
        without_unseen(changes.rows.project(key.iter().copied()), &Vec::from_iter(0..key.len())).consolidate();
    let by_all_columns = StateFormat::multiset(&keys.layouts(), &Vec::from_iter(0..key.len()));
    if let Some(right) = right {
        let groups = by_all_columns.group_by_key(keys);
        let [before, after] = right.each_ref().map(|rows| rows.count(&groups));
        keys = groups.rows.filter(|key| before[key] != after[key]);
    }
    let keys = if sign < 0 { keys.negate() } else { keys };
    let width = left.format().layouts.len();
    let read = ColumnsRead([Rc::clone(&read.0[0]), Rc::from([])]);
    let keys = SideChanges { rows: keys, format: Arc::new(by_all_columns) };
    Box::new(keys.pair_up(JoinInput::Right, left, read).map(move |pairs| pairs.project(0..width)))
}

/// Pairs each of the `changes` to one side with each row of the `other` side that has the same key.
pub(super) fn pair_up(changes: Groups, side: JoinInput, other: Snapshot, read: ColumnsRead) -> Pieces {
    let changes = Rc::new(changes);
    let pieces = other.lookup_in_pieces(Rc::clone(&changes), Rc::clone(&read.0[1 - side as usize]));
    pairs_of(changes, side, pieces, read)
}

/// Pairs the `changes` to one side with the rows that were `found` for them on the other.
fn pairs_of(
    changes: Rc<Groups>,
    side: JoinInput,
    found: impl Iterator<Item = Found> + 'static,
    read: ColumnsRead,
) -> Pieces {
    let pairs =
        move |found| Pairs { changes: Rc::clone(&changes), side, found, read: read.clone(), next: Some((0, 0)) };
    in_bounded_pieces(found.flat_map(pairs))
}

/// The pairs for one piece of a lookup. It yields at least one piece, even an empty one, so that the worker can turn to
/// other work during a long search without matches.
struct Pairs {
    changes: Rc<Groups>,
    side: JoinInput,
    found: Found,
    read: ColumnsRead,
    /// Where to resume: a row of `found`, and how many of its group's changes it has been paired with.
    next: Option<(usize, usize)>,
}

impl Iterator for Pairs {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let (mut next, mut paired) = self.next?;
        let max_rows = piece_rows(self.changes.rows.fixed_row_bytes() + self.found.rows.fixed_row_bytes());
        let capacity = max_rows.min(2 * self.found.rows.len());
        let mut changed = Vec::with_capacity(capacity);
        let mut found = Vec::with_capacity(capacity);
        while let Some(&group) = self.found.groups.get(next).filter(|_| changed.len() < max_rows) {
            let rows = self.changes.rows_of(group as usize);
            let end = rows.end.min(rows.start + paired + max_rows);
            for row in rows.start + paired..end {
                changed.push(row as u32);
                found.push(next as u32);
            }
            (next, paired) = if end == rows.end { (next + 1, 0) } else { (next, end - rows.start) };
        }
        self.next = (next < self.found.rows.len()).then_some((next, paired));

        let changed = (&self.changes.rows, changed);
        let found = (&self.found.rows, found);
        let sides = match self.side {
            JoinInput::Left => [changed, found],
            JoinInput::Right => [found, changed],
        };
        let [left, right] = sides.each_ref().map(|(rows, at)| at.iter().map(|&row| rows.diffs()[row as usize]));
        let diffs: Vec<Diff> = left.zip(right).map(|(left, right)| diffs::multiply(left, right)).collect();
        let mut blanks = Blanks::new(diffs.len());
        let mut columns = Vec::with_capacity(sides[0].0.width() + sides[1].0.width());
        for ((rows, at), read) in sides.iter().zip(&self.read.0) {
            let layouts = rows.columns().iter().map(Column::layout);
            columns.extend(blanks.around(layouts, read, |column| rows.column(column).gather(at)));
        }
        Some(Chunk::new(columns, diffs))
    }
}
