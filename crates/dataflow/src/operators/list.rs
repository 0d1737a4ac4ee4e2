//! Aggregates the entries of each group into a list. A change rebuilds its group's list, which must be emitted whole
//! anyway.

use std::sync::Arc;

use deltaflow_model::{Chunk, Column, CommitTime, Layout, Value, ValueRef};

use super::join::by_key;
use super::sort_buffer::SortBuffer;
use super::workspace::{BatchTooLarge, PieceAllowance, Workspace, working_bytes};
use super::{Intake, PhysicalOperator, Pieces, first_input, one};
use crate::arrangement::{Arrangement, Groups, RunFormat};

pub(super) struct ListOperator {
    state: ListState,
    /// The keys of the groups that have changed at the current time, each with a null entry.
    changed: SortBuffer,
    workspace: Workspace,
}

#[derive(Clone)]
struct ListState {
    /// The output: one list per group.
    lists: Arrangement,
    /// The input, by group.
    entries: Arrangement,
}

pub(super) fn formats(layouts: &[Layout]) -> Vec<RunFormat> {
    let format = || RunFormat::new(layouts, &Vec::from_iter(0..layouts.len() - 1), &[]);
    vec![format().unique(), format()]
}

impl ListOperator {
    pub(super) fn new(arrangements: &[Arrangement], workspace: Workspace) -> Self {
        let state = ListState { lists: arrangements[0].clone(), entries: arrangements[1].clone() };
        Self { changed: SortBuffer::new(state.entries.format(), &workspace), state, workspace }
    }
}

impl PhysicalOperator for ListOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.state.entries.format();
        let changes = format.sort(&first_input(&changes));
        self.state.entries.insert(time, &changes);
        let changes = format.groups(changes);
        let firsts = Vec::from_iter((0..changes.len()).map(|group| changes.rows_of(group).start as u32));
        let mut columns = changes.rows.project(0..changes.rows.width() - 1).gather_columns(&firsts);
        columns.push(Column::repeat(Layout::Bytes, ValueRef::Null, firsts.len()));
        self.changed.push(Chunk::new(columns, vec![1; firsts.len()]));
        self.changed.merging()
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let merging = self.stage(time, changes);
        let state = self.state.clone();
        let workspace = self.workspace.clone();
        Box::new(merging.chain(self.changed.drain().flat_map(move |keys| {
            let state = state.clone();
            let format = Arc::clone(state.entries.format());
            let purpose = "the entries of one group of string_agg, array_agg or jsonb_agg";
            workspace.in_batches(&format, by_key(&format, &keys), purpose, move |changed, allowance| {
                state.rebuild(time, changed, allowance).map(one)
            })
        })))
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

impl ListState {
    /// Replaces the lists of the `changed` groups, and returns the changes to the output.
    fn rebuild(
        &self,
        time: CommitTime,
        changed: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let old = allowance.lookup(&self.lists.latest(), changed)?.rows;
        // In a backfill, an entry may be retracted before the slice that adds it has come.
        let found = allowance.lookup(&self.entries.latest(), changed)?;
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
        Ok(self.lists.apply(time, &Chunk::concat(&[old.negate(), Chunk::new(columns, vec![1; firsts.len()])])))
    }
}
