//! Exact percentiles, which cost the rows that change and not the size of their group.
//!
//! Each group's values are stored in order. For each percentile the operator remembers the value that it picked, and
//! how many values are below that one. A change of n values moves the wanted position by at most n, so the new value is
//! found by reading on from the old one, forwards or backwards. See `journal/reading-in-order.md`.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::Percentile;
use deltaflow_model::{Chunk, Column, CommitTime, Diff, Layout, Value, ValueRef, diffs};

use super::workspace::{BatchTooLarge, PieceAllowance, Workspace, insert_in_pieces, working_bytes};
use super::{PhysicalOperator, Pieces, Preparation, first_input};
use crate::PIECE_WEIGHT;
use crate::arrangement::{Arrangement, Groups, RowMark, RunFormat, Snapshot, Sorted};

/// A group of up to this many rows is read whole, in one lookup with the others. Searching one group costs as much as
/// reading dozens of rows.
const SMALL_GROUP_ROWS: Diff = 32;
/// How many rows of each run the first read of a search takes. Each further read takes four times as many.
const FIRST_READ_ROWS: usize = 4;

pub(super) struct PercentilesOperator {
    picker: Picker,
    /// The output: one row for each group, as [`deltaflow_ir::Node::Percentiles`] describes.
    results: Arrangement,
    /// The input, by group and then by value. Nulls come last.
    values: Arrangement,
    workspace: Workspace,
}

/// Picks the percentiles' values. It holds no state, so any thread can use it.
#[derive(Clone)]
struct Picker {
    percentiles: Arc<[Percentile]>,
    /// The format of the values.
    format: Arc<RunFormat>,
    /// The most that is read of the small groups at once.
    lookup_weight: usize,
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
pub(super) fn formats(output: &[Layout], input: &[Layout]) -> Vec<RunFormat> {
    let key = Vec::from_iter(0..input.len() - 1);
    vec![RunFormat::new(output, &key, &[]).unique(), RunFormat::new(input, &key, &[])]
}

impl PhysicalOperator for PercentilesOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.values.format();
        let changes = format.sort(&first_input(&changes));
        self.values.insert(time, &changes);
        let picker = self.picker.clone();
        let results = self.results.clone();
        self.workspace.in_batches(
            format,
            format.groups(changes),
            "the percentiles of one group",
            vec![self.results.clone(), self.values.clone()],
            move |state, changes, allowance| picker.revise(&state(0), &state(1), changes, allowance),
            move |revision| insert_in_pieces(&results, time, revision),
        )
    }

    /// Equal values are counted before they are routed, so a frequent one costs one update from each worker.
    fn preparation(&self) -> Preparation {
        Box::new(|rows| rows.consolidate())
    }
}

impl PercentilesOperator {
    pub(super) fn new(percentiles: &[Percentile], arrangements: &[Arrangement], workspace: Workspace) -> Self {
        let [results, values] = std::array::from_fn(|index| arrangements[index].clone());
        let format = Arc::clone(values.format());
        let picker = Picker { percentiles: percentiles.into(), format, lookup_weight: 4 * workspace.piece_weight() };
        Self { picker, results, values, workspace }
    }
}

impl Picker {
    /// The changes to the `results` that bring the groups of `changes` up to date with the stored `values`.
    fn revise(
        &self,
        results: &Snapshot,
        values: &Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Sorted, BatchTooLarge> {
        let old = allowance.lookup(results, changes)?;

        // Bring each group's counts up to date, and read the groups that were small.
        let mut groups = Vec::from_iter(old.by_group(changes.len()).map(|mut row| self.stored(&old.rows, row.next())));
        let mut small =
            Vec::from_iter((0..changes.len() as u32).filter(|&at| groups[at as usize].rows <= SMALL_GROUP_ROWS));
        let whole = match values.lookup_within(&changes.select(&small), self.lookup_weight) {
            Some(whole) => whole,
            None if changes.len() > 1 => return Err(BatchTooLarge),
            // The group has few values, but they are wide or have changed often, so it is searched like a large one.
            None => {
                small.clear();
                values.lookup(&changes.select(&small))
            }
        };
        let mut whole_groups = std::iter::zip(&small, whole.by_group(small.len())).peekable();
        for (index, group) in groups.iter_mut().enumerate() {
            group.count_changes(&changes.rows, changes.rows_of(index));
            let in_whole = whole_groups.next_if(|&(&small, _)| small as usize == index).map(|(_, rows)| rows);

            // Find the value that is now at each percentile's position.
            for (pick, percentile) in group.picks.iter_mut().zip(&*self.percentiles) {
                *pick = match (group.count > 0).then(|| percentile.position(group.count)) {
                    None => NOTHING_PICKED,
                    Some(position) if let Some(rows) = in_whole.clone() => {
                        find_forwards(&whole.rows, rows, &mut 0, position).expect("the group has the counted values")
                    }
                    Some(position) => search(values, &values.mark_of(changes, index), pick, position, allowance)?,
                };
                if let Value::Bytes(bytes) = &pick.value {
                    allowance.take(working_bytes(0, bytes.len()))?;
                }
            }
        }

        let remaining = Vec::from_iter((0..changes.len()).filter(|&index| groups[index].rows > 0));
        let firsts = Vec::from_iter(remaining.iter().map(|&index| changes.rows_of(index).start as u32));
        let keys = changes.rows.project(0..changes.key.len()).gather_columns(&firsts);
        let new = self.output(keys, &Vec::from_iter(remaining.iter().map(|&index| &groups[index])));
        Ok(results.format().sort(&Chunk::concat(&[old.rows.negate(), new])))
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

/// Finds the value at `position` in the group of `key`, by reading from the value that was picked before.
///
/// For example, the median of `1 3 5 7 9` is 5, with two values below it. After `0` and `2` are inserted there are four
/// below it, and the wanted position is 3. So the search counts backwards from 5 past that position, and then reads
/// forwards to the value there, 3.
fn search(
    values: &Snapshot,
    key: &RowMark,
    from: &PickedValue,
    position: Diff,
    allowance: &mut PieceAllowance<'_>,
) -> Result<PickedValue, BatchTooLarge> {
    let group = key.range();
    let mut below = from.below;
    let mut cut = if from.value == Value::Null { group.start.clone() } else { key.cut([from.value.clone()], false) };
    let mut read_sizes = std::iter::successors(Some(FIRST_READ_ROWS), |rows| Some(PIECE_WEIGHT.min(4 * rows)));
    // Step back until the wanted value is at the cut or after it. The rows are only counted, since they may be wide.
    while position < below {
        let rows = read_sizes.next().expect("the sizes do not end");
        allowance.read(rows)?;
        let near_end = values.value_near_end(&(group.start.clone()..cut.clone()), rows);
        let is_last_read = near_end.is_none();
        let start = key.cut(near_end, false);
        below -= values.read_range(&(start.clone()..cut)).map(|piece| diffs::sum(piece.diffs())).sum::<Diff>();
        assert!(!is_last_read || below == 0, "the group has other values than were counted");
        cut = start;
    }
    let mut cursor = values.read_range(&(cut..group.end));
    loop {
        let rows = read_sizes.next().expect("the sizes do not end");
        allowance.read(rows)?;
        let piece = cursor.next_piece(values.weight_per_run(rows)).expect("the group has the counted values");
        let piece = values.format().sort(&piece).rows;
        if let Some(found) = find_forwards(&piece, 0..piece.len(), &mut below, position) {
            return Ok(found);
        }
    }
}

/// Finds the value at `position` among some sorted `rows`, before which there are `below` values. If it is not among
/// them, adds their number to `below`.
fn find_forwards(values: &Chunk, rows: Range<usize>, below: &mut Diff, position: Diff) -> Option<PickedValue> {
    for row in rows {
        if position - *below < values.diffs()[row] {
            return Some(PickedValue { value: values.column(values.width() - 1).get(row).to_value(), below: *below });
        }
        *below += values.diffs()[row];
    }
    None
}
