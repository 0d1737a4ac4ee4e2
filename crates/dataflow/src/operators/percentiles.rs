//! Exact percentiles, which cost the rows that change and not the size of their group.
//!
//! Each group's values are stored in order. For each percentile the operator remembers the value that it picked, and
//! how many values are below that one. A change of n values moves the wanted position by at most n, so the new value is
//! found by reading on from the old one, forwards or backwards. See `journal/reading-in-order.md` and
//! `journal/walking-packed-rows.md`.

mod spans;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::Percentile;
use deltaflow_model::{Chunk, Column, CommitTime, Diff, Layout, Value, ValueRef, diffs};
use deltaflow_state::{Arrangement, Groups, KeyMemo, Snapshot, Sorted, StateFormat, WalkDirection};
use parking_lot::Mutex;

use self::spans::{VALUES_AHEAD, ValueSpans};
use super::workspace::{BatchTooLarge, PieceAllowance, Workspace, insert_in_pieces, working_bytes};
use super::{ByRole, PhysicalOperator, Pieces, Preparation, StateRole, first_input};

/// A group with fewer values gets no spans. It lies in few runs, and there may be millions like it.
const MIN_VALUES_FOR_SPANS: Diff = 64;

pub(super) struct PercentilesOperator {
    picker: Picker,
    /// The output: one row for each group, as [`deltaflow_ir::Node::Percentiles`] describes.
    results: Arrangement,
    /// The input, by group and then by value. Nulls come last.
    values: Arrangement,
    workspace: Workspace,
}

/// Picks the percentiles' values. It reads snapshots of the state, so any thread can use it.
#[derive(Clone)]
struct Picker {
    percentiles: Arc<[Percentile]>,
    /// The format of the values.
    format: Arc<StateFormat>,
    spans: Arc<Mutex<KeyMemo<ValueSpans>>>,
}

/// What the output says about one group.
struct GroupPercentiles {
    rows: Diff,
    /// How many of the rows have a value.
    count: Diff,
    picks: Vec<PickedValue>,
}

/// A value, and how many of its group's values are less. The value is null if the group had none.
#[derive(Clone)]
struct PickedValue {
    value: Value,
    below: Diff,
}

const NOTHING_PICKED: PickedValue = PickedValue { value: Value::Null, below: 0 };

/// The formats of the results and of the values.
pub(super) fn formats(output: &[Layout], input: &[Layout]) -> ByRole<StateFormat> {
    let key = Vec::from_iter(0..input.len() - 1);
    [
        (StateRole::Output, StateFormat::unique(output, &key, &[])),
        (StateRole::Input, StateFormat::multiset(input, &key)),
    ]
    .into()
}

impl PhysicalOperator for PercentilesOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.values.format();
        let changes = format.groups(format.sort(&first_input(&changes)));
        self.values.defer(time, changes.rows.clone());
        self.picker.apply_to_spans(&changes);
        self.values.count_cached_bytes(self.picker.spans.lock().bytes());
        let picker = self.picker.clone();
        let results = self.results.clone();
        self.workspace.in_batches(
            format,
            changes,
            "the percentiles of one group",
            vec![self.results.clone(), self.values.clone()],
            move |state, changes, allowance| picker.revise(&state(0), || state(1), changes, allowance),
            move |revision| insert_in_pieces(&results, time, revision),
        )
    }

    /// Equal values are counted before they are routed, so a frequent one costs one update from each worker.
    fn preparation(&self) -> Preparation {
        Box::new(|rows| rows.consolidate())
    }
}

impl PercentilesOperator {
    pub(super) fn new(percentiles: &[Percentile], arrangements: &ByRole<Arrangement>, workspace: Workspace) -> Self {
        let [results, values] = [StateRole::Output, StateRole::Input].map(|role| arrangements[&role].clone());
        let format = Arc::clone(values.format());
        let spans = Arc::new(Mutex::new(KeyMemo::new(workspace.budget())));
        let picker = Picker { percentiles: percentiles.into(), format, spans };
        Self { picker, results, values, workspace }
    }
}

impl Picker {
    fn apply_to_spans(&self, changes: &Groups) {
        let spans = &mut *self.spans.lock();
        spans.trim(usize::MAX);
        for group in 0..if spans.is_empty() { 0 } else { changes.len() } {
            spans.update(changes, group, |spans| spans.apply(&changes.rows, changes.rows_of(group)));
        }
    }

    /// The changes to the `results` that bring the groups of `changes` up to date with the stored `values`.
    fn revise(
        &self,
        results: &Snapshot,
        values: impl FnOnce() -> Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Sorted, BatchTooLarge> {
        let old = allowance.lookup(results, changes)?;

        let mut groups = Vec::from_iter(old.by_group(changes.len()).map(|mut row| self.stored(&old.rows, row.next())));
        let mut unfound = Vec::new();
        let memo = &mut *self.spans.lock();
        for (index, group) in groups.iter_mut().enumerate() {
            group.count_changes(&changes.rows, changes.rows_of(index));
            memo.update(changes, index, |spans| {
                if group.count == 0 {
                    *spans = ValueSpans::default();
                    return group.picks.fill(NOTHING_PICKED);
                }
                for (at, (pick, percentile)) in group.picks.iter_mut().zip(&*self.percentiles).enumerate() {
                    match pick.moved_within(spans, percentile.position(group.count)) {
                        Some(moved) => *pick = moved,
                        None => unfound.push((index, at)),
                    }
                }
            });
        }
        if !unfound.is_empty() {
            self.search(&values(), (changes, &mut groups), &unfound, memo, allowance)?;
        }

        let remaining = Vec::from_iter((0..changes.len()).filter(|&index| groups[index].rows > 0));
        let firsts = Vec::from_iter(remaining.iter().map(|&index| changes.rows_of(index).start as u32));
        let keys = changes.rows.project(0..changes.key.len()).gather_columns(&firsts);
        let new = self.output(keys, &Vec::from_iter(remaining.iter().map(|&index| &groups[index])));
        Ok(results.format().sort(&Chunk::concat(&[old.rows.negate(), new])))
    }

    /// Finds among the stored `values` the percentiles that are `unfound`, each given by its group and its own position.
    fn search(
        &self,
        values: &Snapshot,
        (keys, groups): (&Groups, &mut [GroupPercentiles]),
        unfound: &[(usize, usize)],
        memo: &mut KeyMemo<ValueSpans>,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<(), BatchTooLarge> {
        let column = keys.key.len();
        let mut walk = values.walk(keys);
        let mut current = None;
        for &(index, at) in unfound {
            if current.replace(index) != Some(index) {
                walk.turn_to(index);
            }
            let GroupPercentiles { count, picks, .. } = &mut groups[index];
            let from = &picks[at];
            let position = self.percentiles[at].position(*count);
            let direction = from.direction_to(position);
            walk.seek(usize::from(from.value != Value::Null), |_| from.value.as_ref());
            let mut passed = 0;
            let rows = std::iter::repeat_with(|| walk.step(direction).expect("the group has the counted values"));
            let rows = rows.take_while(|row| allowance.read(row.weight()).is_ok()).inspect(|_| passed += 1);
            let (row, below) = from.find(position, rows.map(|row| (row, row.copies))).ok_or(BatchTooLarge)?;
            picks[at] = PickedValue { value: row.value(column), below };

            // A percentile that has just moved further than a span reaches would leave that at once.
            match &picks[at].value {
                Value::Bytes(bytes) => allowance.take(working_bytes(0, bytes.len()))?,
                &Value::Word(value) if *count >= MIN_VALUES_FOR_SPANS && 2 * passed < VALUES_AHEAD => {
                    memo.update_if_room(keys, index, |spans| spans.read(at, &mut walk, column, (value, direction)));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Reads a group from its `row` of the `results`. Without a row, the group is empty.
    fn stored(&self, results: &Chunk, row: Option<usize>) -> GroupPercentiles {
        let picks = self.percentiles.len();
        let Some(row) = row else { return GroupPercentiles { rows: 0, count: 0, picks: vec![NOTHING_PICKED; picks] } };
        let first_value = self.format.key.len();
        let word = |offset: usize| results.column(first_value + picks + offset).words()[row];
        let pick =
            |at| PickedValue { value: results.column(first_value + at).get(row).to_value(), below: word(2 + at) };
        GroupPercentiles { rows: word(0), count: word(1), picks: (0..picks).map(pick).collect() }
    }

    /// The output rows of `groups`, whose keys are in `columns`.
    fn output(&self, mut columns: Vec<Column>, groups: &[&GroupPercentiles]) -> Chunk {
        let layout = self.format.layouts[columns.len()];
        let words =
            |of: &dyn Fn(&GroupPercentiles) -> Diff| Column::from(Vec::from_iter(groups.iter().map(|it| of(it))));
        let picks = 0..self.percentiles.len();
        let values = |at: usize| Column::from_values(layout, groups.iter().map(|group| group.picks[at].value.as_ref()));
        columns.extend(picks.clone().map(values));
        columns.extend([words(&|group| group.rows), words(&|group| group.count)]);
        columns.extend(picks.map(|at| words(&|group| group.picks[at].below)));
        Chunk::new(columns, vec![1; groups.len()])
    }
}

impl GroupPercentiles {
    /// Adjusts the counts for some `rows` of `changes`. The picked values stay, although they may have been deleted.
    fn count_changes(&mut self, changes: &Chunk, rows: Range<usize>) {
        let values = changes.column(changes.width() - 1);
        for row in rows {
            let value = values.get(row);
            let diff = changes.diffs()[row];
            self.rows = diffs::add(self.rows, diff);
            if value != ValueRef::Null {
                self.count = diffs::add(self.count, diff);
                for pick in
                    self.picks.iter_mut().filter(|pick| pick.value != Value::Null && value < pick.value.as_ref())
                {
                    pick.below = diffs::add(pick.below, diff);
                }
            }
        }
        assert!((0..=self.rows).contains(&self.count), "a group has {} values in {} rows", self.count, self.rows);
    }
}

impl PickedValue {
    fn direction_to(&self, position: Diff) -> WalkDirection {
        if position < self.below { WalkDirection::Backward } else { WalkDirection::Forward }
    }

    /// Finds the one of some `values` that is at `position`, and how many are below it. They come with their numbers of
    /// copies, from this value on in the [direction](Self::direction_to) of that position.
    ///
    /// For example, the median of `1 3 5 7 9` is 5, with two values below it. After `0` and `2` are inserted there are four
    /// below it, and the wanted position is 3. So the values go backwards from 5, until no more than three are below: to 3.
    fn find<T>(&self, position: Diff, mut values: impl Iterator<Item = (T, Diff)>) -> Option<(T, Diff)> {
        let mut passed = self.below..self.below;
        values.find_map(|(value, copies)| {
            passed = match self.direction_to(position) {
                WalkDirection::Backward => passed.start - copies..passed.start,
                WalkDirection::Forward => passed.end..passed.end + copies,
            };
            passed.contains(&position).then_some((value, passed.start))
        })
    }

    /// The value at `position`, if one of the `spans` has both that and this value.
    fn moved_within(&self, spans: &ValueSpans, position: Diff) -> Option<Self> {
        let Value::Word(value) = self.value else { return None };
        let (value, below) = spans.around(value).find_map(|[before, after]| match self.direction_to(position) {
            WalkDirection::Backward => self.find(position, before.iter().rev().copied()),
            WalkDirection::Forward => self.find(position, after.iter().copied()),
        })?;
        Some(Self { value: Value::Word(value), below })
    }
}
