//! Aggregates the entries of each group into a list. A change rebuilds its group's list, which must be emitted whole
//! anyway.

use deltaflow_model::{Chunk, Column, CommitTime, Layout, Value};

use super::{Intake, PhysicalOperator, Pieces, first_input, one};
use crate::arrangement::{Arrangement, RunFormat};

pub(super) struct ListOperator {
    /// The output: one list per group.
    pub(super) lists: Arrangement,
    /// The input, by group.
    pub(super) entries: Arrangement,
}

pub(super) fn formats(layouts: &[Layout]) -> Vec<RunFormat> {
    let format = || RunFormat::new(layouts, &Vec::from_iter(0..layouts.len() - 1), &[]);
    vec![format().unique(), format()]
}

impl PhysicalOperator for ListOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.entries.format();
        let changes = format.sort(&first_input(&changes));
        self.entries.insert(time, &changes);
        let changed = format.groups(changes);
        let old = self.lists.latest().lookup(&changed).rows;
        let found = self.entries.latest().lookup(&changed);

        let last = old.width() - 1;
        let diffs = found.rows.diffs();
        let groups = found.by_group(changed.len()).filter(|rows| !rows.is_empty());
        let entry = |row| (found.rows.column(last).get(row), diffs[row]);
        let (firsts, lists): (Vec<u32>, Vec<Value>) =
            groups.map(|rows| (rows.start as u32, deltaflow_scalar::list(rows.map(entry)))).unzip();
        let mut columns = found.rows.project(0..last).gather_columns(&firsts);
        columns.push(Column::from_values(Layout::Bytes, lists.iter().map(Value::as_ref)));
        one(self.lists.apply(time, &Chunk::concat(&[old.negate(), Chunk::new(columns, vec![1; firsts.len()])])))
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}
