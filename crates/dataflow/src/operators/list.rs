//! Aggregates the entries of each group into a list. A change rebuilds its group's list, which must be emitted whole
//! anyway.

use deltaflow_model::{Chunk, Column, CommitTime, Layout, Value, ValueRef};
use deltaflow_state::{Arrangement, Groups, Snapshot, Sorted, StateFormat};

use super::join::by_key;
use super::sort_buffer::SortBuffer;
use super::workspace::{BatchTooLarge, PieceAllowance, Workspace, insert_in_pieces, working_bytes};
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, first_input};

pub(super) struct ListOperator {
    /// The output: one list per group.
    lists: Arrangement,
    /// The input, by group.
    entries: Arrangement,
    /// The keys of the groups that have changed at the current time, each with a null entry.
    changed: SortBuffer,
    workspace: Workspace,
}

pub(super) fn formats(layouts: &[Layout]) -> ByRole<StateFormat> {
    let key = Vec::from_iter(0..layouts.len() - 1);
    [
        (StateRole::Output, StateFormat::unique(layouts, &key, &[])),
        (StateRole::Input, StateFormat::multiset(layouts, &key)),
    ]
    .into()
}

impl ListOperator {
    pub(super) fn new(arrangements: &ByRole<Arrangement>, workspace: Workspace) -> Self {
        let [lists, entries] = [StateRole::Output, StateRole::Input].map(|role| arrangements[&role].clone());
        Self { changed: SortBuffer::new(entries.format(), &workspace), lists, entries, workspace }
    }
}

impl PhysicalOperator for ListOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.entries.format();
        let changes = format.sort(&first_input(&changes));
        self.entries.insert(time, &changes);
        let changes = format.groups(changes);
        let firsts = Vec::from_iter((0..changes.len()).map(|group| changes.rows_of(group).start as u32));
        let mut columns = changes.rows.project(0..changes.rows.width() - 1).gather_columns(&firsts);
        columns.push(Column::repeat(Layout::Bytes, ValueRef::Null, firsts.len()));
        self.changed.push(Chunk::new(columns, vec![1; firsts.len()]));
        self.changed.merging()
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let merging = self.stage(time, changes);
        let lists = self.lists.clone();
        let entries = self.entries.clone();
        let workspace = self.workspace.clone();
        Box::new(merging.chain(self.changed.drain().flat_map(move |keys| {
            let output = lists.clone();
            workspace.in_batches(
                entries.format(),
                by_key(entries.format(), &keys),
                "the entries of one group of string_agg, array_agg or jsonb_agg",
                vec![lists.clone(), entries.clone()],
                |state, changed, allowance| rebuild(&state(0), &state(1), changed, allowance),
                move |revision| insert_in_pieces(&output, time, revision),
            )
        })))
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

/// The changes to the `old_lists` that replace those of the `changed` groups.
fn rebuild(
    old_lists: &Snapshot,
    entries: &Snapshot,
    changed: &Groups,
    allowance: &mut PieceAllowance<'_>,
) -> Result<Sorted, BatchTooLarge> {
    let old = allowance.lookup(old_lists, changed)?.rows;
    // In a backfill, an entry may be retracted before the slice that adds it has come.
    let found = allowance.lookup(entries, changed)?;
    let found = found.filter(|row| found.rows.diffs()[row] > 0);

    let last = old.width() - 1;
    let diffs = found.rows.diffs();
    let entry = |row| (found.rows.column(last).get(row), diffs[row]);
    let mut firsts = Vec::new();
    let mut lists = Vec::new();
    for rows in found.by_group(changed.len()).filter(|rows| !rows.is_empty()) {
        firsts.push(rows.start as u32);
        // An entry may have many copies, so a list can be far larger than its entries. Its size has a fixed limit.
        let list = deltaflow_scalar::list(rows.map(entry));
        if let Value::Bytes(bytes) = &list {
            allowance.take(working_bytes(0, bytes.len()))?;
        }
        lists.push(list);
    }
    let mut columns = found.rows.project(0..last).gather_columns(&firsts);
    columns.push(Column::from_values(Layout::Bytes, lists.iter().map(Value::as_ref)));
    Ok(old_lists.format().sort(&Chunk::concat(&[old.negate(), Chunk::new(columns, vec![1; firsts.len()])])))
}
