//! The stateless operators, which look at one row at a time.
//!
//! A row can cost a nanosecond or a millisecond, and a piece cannot be interrupted. So each operator times its pieces,
//! and sizes them so that the worker's other views are not kept waiting.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use deltaflow_ir::Node;
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Strings, diffs};
use deltaflow_scalar::{PreparedMap, meter};

use super::{Intake, PhysicalOperator, Pieces};

/// How long one piece should take.
const TARGET_PIECE_DURATION: Duration = Duration::from_millis(2);
/// A piece whose expressions allocate more than this is abandoned, and retried with fewer rows.
const PIECE_BYTES: usize = 64 << 20;
const FIRST_PIECE_ROWS: usize = 64;
/// The largest factor by which a piece grows at once, since the next rows may cost more than those that were timed.
const MAX_GROWTH: usize = 4;

/// A stateless node, and the number of rows to take for its next piece.
#[derive(Clone)]
pub(super) struct RowwiseOperator(Rc<(RowwiseWork, Cell<usize>)>);

/// What a stateless node does to its rows.
enum RowwiseWork {
    Map(PreparedMap),
    Failures { map: PreparedMap, blame: Vec<usize> },
    Repeat,
    PassOn,
}

impl RowwiseOperator {
    pub(super) fn new(node: &Node) -> Self {
        let work = match node {
            Node::Map { map, .. } => RowwiseWork::Map(map.prepare()),
            Node::Failures { map, blame, .. } => RowwiseWork::Failures { map: map.prepare(), blame: blame.clone() },
            Node::Repeat { .. } => RowwiseWork::Repeat,
            _ => RowwiseWork::PassOn,
        };
        Self(Rc::new((work, Cell::new(FIRST_PIECE_ROWS))))
    }

    /// Applies the node to `input` lazily, one timed piece at a time.
    pub(super) fn pieces(self, mut input: impl Iterator<Item = Chunk> + 'static) -> Pieces {
        let mut unfinished = None;
        Box::new(std::iter::from_fn(move || {
            let (rows, start): (Chunk, usize) = unfinished.take().or_else(|| Some((input.next()?, 0)))?;
            let (work, piece_rows) = &*self.0;
            let began = Instant::now();
            let (end, output) = loop {
                let end = rows.len().min(start + piece_rows.get());
                // A single row cannot be divided further, so it gets no limit.
                let room_bytes = if end - start > 1 { PIECE_BYTES } else { usize::MAX };
                match meter::within(room_bytes, || apply(work, rows.slice(start..end))) {
                    Some(output) => break (end, output),
                    None => piece_rows.set((end - start).div_ceil(MAX_GROWTH)),
                }
            };
            // Resize only after a piece that was full or too slow. A short, quick piece says little.
            let fits = ((end - start) as f64 * TARGET_PIECE_DURATION.div_duration_f64(began.elapsed())) as usize;
            if end < rows.len() || fits < end - start {
                piece_rows.set(fits.clamp(1, MAX_GROWTH * piece_rows.get()));
            }
            unfinished = (end < rows.len()).then_some((rows, end));
            Some(output)
        }))
    }
}

impl PhysicalOperator for RowwiseOperator {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.clone().pieces(changes.into_iter().flatten())
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

fn apply(work: &RowwiseWork, rows: Chunk) -> Chunk {
    match work {
        RowwiseWork::Map(map) => map.apply(&rows).rows,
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
