//! The operators that look at one row at a time, and so remember nothing.

use std::rc::Rc;

use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Strings};
use deltaflow_plan::Node;

use super::{Operator, Pace, Pieces};

pub(super) struct Rowwise(Rc<Node>);

impl Rowwise {
    pub(super) fn new(node: &Node) -> Self {
        Self(Rc::new(node.clone()))
    }
}

impl Operator for Rowwise {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let node = Rc::clone(&self.0);
        Box::new(changes.into_iter().flatten().map(move |rows| apply(&node, rows)))
    }

    fn pace(&self) -> Pace {
        Pace::AsItComes
    }
}

pub(super) fn apply(node: &Node, rows: Chunk) -> Chunk {
    match node {
        Node::Map { map, .. } => map.apply(&rows).rows,
        Node::Failures { map, blame, .. } => failures(&rows.project(blame.iter().copied()), map.apply(&rows).failures),
        Node::Repeat { .. } => repeat(&rows),
        _ => rows,
    }
}

pub(super) fn failures(blamed: &Chunk, failures: Vec<(u32, Error)>) -> Chunk {
    let failed = blamed.gather(&failures.iter().map(|(row, _)| *row).collect::<Vec<_>>());
    let code = |error: &Error| Code::ALL.iter().position(|&code| code == error.code).expect("it lists them all") as i64;
    let codes: Vec<i64> = failures.iter().map(|(_, error)| code(error)).collect();
    let messages: Strings = failures.iter().map(|(_, error)| &error.message).collect();
    failed.with_columns([failed.columns(), &[codes.into(), messages.into()]].concat())
}

fn repeat(rows: &Chunk) -> Chunk {
    let last = rows.width() - 1;
    let times = rows.column(last).words();
    let diffs: Vec<Diff> = rows.diffs().iter().zip(times).map(|(diff, &times)| diff.wrapping_mul(times)).collect();
    rows.project(0..last).with_diffs(diffs).filter(|row| times[row] != 0)
}
