//! Filtering and projecting a chunk.
//!
//! A row that any filter rejects is simply gone, even if another filter fails on it. So the planner may reorder and
//! merge filters without changing which rows are errors.

use deltaflow_model::{Chunk, Error};
use serde::{Deserialize, Serialize};

use crate::Expr;
use crate::eval::{Evaluated, Failures, Rows};

/// Keeps the rows that pass every `filter`, and computes `project` for them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Map {
    pub filter: Vec<Expr>,
    pub project: Vec<Expr>,
}

pub struct Mapped {
    /// The rows that passed and did not fail, in their order and with their diffs.
    pub rows: Chunk,
    /// The position in the input of each row that failed, and why.
    pub failures: Vec<(u32, Error)>,
}

impl Map {
    pub fn can_fail(&self) -> bool {
        self.filter.iter().chain(&self.project).any(Expr::can_fail)
    }

    pub fn apply(&self, input: &Chunk) -> Mapped {
        let mut rows = Rows::all(input);
        let mut failures = Failures::default();
        for filter in &self.filter {
            let Evaluated { column, failures: undecided } = rows.evaluate(filter).spread(rows.len());
            let undecided = undecided.renumber(|row| rows.position(row));
            let mut passed = rows.positions_where(column.words());
            if !undecided.is_empty() {
                passed.extend(undecided.rows());
                passed.sort_unstable();
            }
            failures.merge(undecided);
            failures.retain(|position| passed.binary_search(&position).is_ok());
            rows = Rows::at(input, passed);
        }

        let project = |expr| {
            let evaluated = rows.evaluate(expr).spread(rows.len());
            failures.merge(evaluated.failures.renumber(|row| rows.position(row)));
            evaluated.column
        };
        let mut output = rows.with_columns(self.project.iter().map(project).collect());
        if !failures.is_empty() {
            output = output.filter(|row| !failures.contains(rows.position(row as u32)));
        }
        Mapped { rows: output, failures: failures.into_vec() }
    }
}
