//! Filters and projects a chunk.
//!
//! A row that any filter rejects is dropped, even if another filter fails on it. The planner may therefore reorder and
//! merge filters without changing which rows are errors.

use deltaflow_model::{Chunk, Error};
use serde::{Deserialize, Serialize};

use crate::Expr;
use crate::eval::{Evaluated, Failures, Repeated, Rows};

/// Keeps the rows that pass every `filter`, and computes `project` for them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Map {
    /// Boolean conditions over the input's columns. A row passes if all are true.
    pub filter: Vec<Expr>,
    /// One expression over the input's columns for each column of the output.
    pub project: Vec<Expr>,
}

/// A [`Map`] that is ready to be applied to many chunks. It computes each distinct subexpression once.
#[derive(Clone, Debug)]
pub struct PreparedMap {
    map: Map,
    repeated: Repeated,
}

/// The result of [`PreparedMap::apply`].
pub struct Mapped {
    /// The rows that passed and did not fail, in their order and with their diffs.
    pub rows: Chunk,
    /// The position in the input of each row that failed, and why.
    pub failures: Vec<(u32, Error)>,
}

impl Map {
    /// Whether any of the expressions might fail for some row.
    pub fn can_fail(&self) -> bool {
        self.filter.iter().chain(&self.project).any(Expr::can_fail)
    }

    /// Finds the repeated subexpressions.
    pub fn prepare(&self) -> PreparedMap {
        let mut map = self.clone();
        PreparedMap { repeated: Repeated::extract(&mut map), map }
    }
}

impl PreparedMap {
    /// Filters and projects `input`, and reports the rows that fail separately.
    pub fn apply(&self, input: &Chunk) -> Mapped {
        let mut rows = Rows::all(input, &self.repeated);
        let mut failures = Failures::default();
        // Each filter narrows the selection. A row on which it fails stays selected, since a later filter may reject
        // it.
        for filter in &self.map.filter {
            let Evaluated { column, failures: undecided } = rows.evaluate(filter).spread(rows.len());
            let undecided = undecided.renumber(|row| rows.position(row));
            let mut passed = rows.positions_where(column.words());
            if !undecided.is_empty() {
                passed.extend(undecided.rows());
                passed.sort_unstable();
            }
            failures.merge(undecided);
            failures.retain(|position| passed.binary_search(&position).is_ok());
            rows.narrow(passed);
        }

        // Project the selected rows, and then leave out those for which a filter or a projection has failed.
        let project = |expr| {
            let evaluated = rows.evaluate(expr).spread(rows.len());
            failures.merge(evaluated.failures.renumber(|row| rows.position(row)));
            evaluated.column
        };
        let mut output = rows.with_columns(self.map.project.iter().map(project).collect());
        if !failures.is_empty() {
            output = output.filter(|row| !failures.contains(rows.position(row as u32)));
        }
        Mapped { rows: output, failures: failures.into_vec() }
    }
}
