//! The stateless operators, which look at one row at a time.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::Node;
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Strings, diffs};
use deltaflow_scalar::{PreparedMap, meter};

use super::piece_sizer::PieceSizer;
use super::workspace::{STRING_COPIES, Workspace};
use super::{Intake, PhysicalOperator, Pieces};
use crate::wiring::Meter;

/// A stateless node.
#[derive(Clone)]
pub(super) struct RowwiseOperator {
    work: Arc<RowwiseWork>,
    sizer: PieceSizer,
    meter: Rc<Meter>,
}

/// The rows of one step that have yet to be evaluated, which count in the operator's meter until this is dropped.
struct UnevaluatedRows {
    meter: Rc<Meter>,
    rows: u64,
}

/// What a stateless node does to its rows.
enum RowwiseWork {
    Map(PreparedMap),
    Failures { map: PreparedMap, blame: Vec<usize> },
    Repeat,
    PassOn,
}

impl RowwiseOperator {
    pub(super) fn new(node: &Node, workspace: &Workspace) -> Self {
        let work = match node {
            Node::Map { map, .. } => RowwiseWork::Map(map.prepare()),
            Node::Failures { map, blame, .. } => RowwiseWork::Failures { map: map.prepare(), blame: blame.clone() },
            Node::Repeat { .. } => RowwiseWork::Repeat,
            _ => RowwiseWork::PassOn,
        };
        Self { work: Arc::new(work), sizer: PieceSizer::new(workspace), meter: Rc::clone(&workspace.meter) }
    }

    /// Applies the node to `input` lazily.
    pub(super) fn pieces(self, input: impl Iterator<Item = Chunk> + 'static) -> Pieces {
        let Self { work, sizer, .. } = self;
        Box::new(sizer.map(input, move |rows| apply(&work, rows)))
    }
}

impl PhysicalOperator for RowwiseOperator {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let Self { work, sizer, meter } = self.clone();
        let mut left = UnevaluatedRows { meter, rows: 0 };
        left.set(changes.iter().flatten().map(|rows| rows.len() as u64).sum());
        let pieces = sizer.map(changes.into_iter().flatten(), move |rows| (rows.len() as u64, apply(&work, rows)));
        Box::new(pieces.map(move |(evaluated, output)| {
            left.set(left.rows - evaluated);
            output
        }))
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

impl UnevaluatedRows {
    fn set(&mut self, rows: u64) {
        self.meter.unevaluated.update(|all| all + rows - std::mem::replace(&mut self.rows, rows));
    }
}

impl Drop for UnevaluatedRows {
    fn drop(&mut self) {
        self.set(0);
    }
}

fn apply(work: &RowwiseWork, rows: Chunk) -> Chunk {
    match work {
        RowwiseWork::Map(map) => {
            // A column that is selected many times takes no memory here, but does each time that the row is packed.
            let mapped = map.apply(&rows).rows;
            meter::spend(STRING_COPIES * mapped.long_string_bytes().saturating_sub(rows.long_string_bytes()));
            mapped
        }
        RowwiseWork::Failures { map, blame } => {
            failures(&rows.project(blame.iter().copied()), map.apply(&rows).failures)
        }
        RowwiseWork::Repeat => repeat(&rows),
        RowwiseWork::PassOn => rows,
    }
}

/// Encodes `failures` as rows: the `blamed` columns of the failed row, then the error's code and its message.
pub(super) fn failures(blamed: &Chunk, failures: Vec<(u32, Error)>) -> Chunk {
    let failed = blamed.gather(&failures.iter().map(|(row, _)| *row).collect::<Vec<_>>());
    let code = |error: &Error| Code::ALL.iter().position(|&code| code == error.code).expect("it lists them all") as i64;
    let codes: Vec<i64> = failures.iter().map(|(_, error)| code(error)).collect();
    let messages: Strings = failures.iter().map(|(_, error)| &error.message).collect();
    failed.with_columns([failed.columns(), &[codes.into(), messages.into()]].concat())
}

/// Multiplies each row's diff by its last column, and drops that column.
fn repeat(rows: &Chunk) -> Chunk {
    let last = rows.width() - 1;
    let times = rows.column(last).words();
    let diffs: Vec<Diff> = rows.diffs().iter().zip(times).map(|(&diff, &times)| diffs::multiply(diff, times)).collect();
    rows.project(0..last).with_diffs(diffs).filter(|row| times[row] != 0)
}
