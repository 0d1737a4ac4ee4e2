//! Computes an operator's input again from the state that it comes from, a few rows at each tick.
//!
//! An operator that [sweeps](Graph::sweeps) stores only the rows that it will need soonest. A sweep reads the others from a
//! snapshot of a key table, and passes them through the maps, temporal filters and joins that lie between. Only the columns
//! that the operator needs are unpacked.
//!
//! Invariant: a sweep as of some time yields exactly the sum of the changes that the operator has had up to that time.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Graph, JoinKind, Node, NodeId};
use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, CommitTime};
use deltaflow_scalar::PreparedMap;
use deltaflow_state::{Arrangement, ArrangementReader, StateFormat};

use super::join::{self, ColumnsRead};
use super::temporal::visible;
use super::{Pieces, has_key_table, one};
use crate::PIECE_WEIGHT;

/// The pace of a sweep that is in no hurry, at which it takes one or two hundredths of a core.
const SWEPT_ROWS_PER_MS: usize = 200;
/// A table of fewer rows is quick to sweep even from disk.
const MIN_SLOW_ROWS: usize = 8 * PIECE_WEIGHT;

/// The means to sweep for one operator's input.
pub(super) struct SweptInput {
    /// The state that is scanned, and the columns of it that are read.
    scanned: SweptSource,
    columns: Vec<usize>,
    /// The nodes that lead from there to the operator.
    stages: Vec<InputStage>,
}

struct SweptSource {
    state: Arrangement,
    reader: ArrangementReader,
    /// Whether the state is a key table for as long as it fits in memory.
    is_meant_as_key_table: bool,
}

enum InputStage {
    Map(Rc<PreparedMap>),
    Temporal,
    Join { left: Arc<StateFormat>, right: SweptSource, kind: JoinKind, read: ColumnsRead },
}

/// A sweep in progress. It yields the operator's input in pieces, which may be empty.
pub(super) struct InputSweep {
    unread: Pieces,
    /// About how many of the scanned rows are left.
    unread_rows: Rc<Cell<usize>>,
    rows: usize,
}

impl SweptInput {
    /// Prepares to sweep for the rows of the node `input` as of `now` or later, given a way to find each node's output.
    pub(super) fn new<'a>(
        graph: &Graph,
        input: NodeId,
        now: CommitTime,
        output: impl Fn(NodeId) -> &'a Arrangement,
    ) -> Self {
        let source = |id| {
            let reader = output(id).reader(now);
            reader.accept_unsorted();
            SweptSource { state: output(id).clone(), reader, is_meant_as_key_table: has_key_table(graph.node(id)) }
        };
        let mut stages = Vec::new();
        let mut id = input;
        let mut columns = BTreeSet::from_iter(0..graph.layouts(id).len());
        loop {
            id = match graph.node(id) {
                Node::Map { input, map } => {
                    columns = deltaflow_ir::columns_read(map, |copy| columns.contains(&copy)).collect();
                    stages.push(InputStage::Map(Rc::new(map.prepare())));
                    *input
                }
                Node::Temporal { input } | Node::SharedTemporal { input, .. } => {
                    columns.extend(graph.layouts(id).len()..graph.layouts(*input).len());
                    stages.push(InputStage::Temporal);
                    *input
                }
                &Node::Join { left, right, kind } => {
                    let format = Arc::clone(output(left).format());
                    let read = ColumnsRead::of([&format, output(right).format()], &columns);
                    columns.retain(|&column| column < format.layouts.len());
                    columns.extend(&format.key);
                    stages.push(InputStage::Join { left: format, right: source(right), kind, read });
                    left
                }
                Node::Matched { input, key, among } => {
                    let format = Arc::new(StateFormat::multiset(graph.layouts(id), key));
                    let read = ColumnsRead::of([&format, output(*among).format()], &columns);
                    columns.extend(key);
                    stages.push(InputStage::Join { left: format, right: source(*among), kind: JoinKind::Semi, read });
                    *input
                }
                _ => break,
            };
        }
        stages.reverse();
        Self { scanned: source(id), columns: columns.into_iter().collect(), stages }
    }

    /// About how many rows a sweep would scan now.
    pub(super) fn rows(&self) -> usize {
        self.scanned.state.size().rows
    }

    /// The time at which a sweep of so many `rows` would end, if it began `now` and were in no hurry.
    pub(super) fn end_of_sweep(now: CommitTime, rows: usize) -> CommitTime {
        CommitTime(now.0.saturating_add((rows / SWEPT_ROWS_PER_MS) as u64))
    }

    /// Whether a large key table has turned into runs, so that a sweep may have to wait for the disk.
    pub(super) fn has_left_memory(&self) -> bool {
        let probed = self.stages.iter().filter_map(|stage| match stage {
            InputStage::Join { right, .. } => Some(right),
            _ => None,
        });
        let mut tables = probed.chain([&self.scanned]).filter(|source| source.is_meant_as_key_table);
        tables.any(|table| !table.state.is_key_table() && table.state.size().rows >= MIN_SLOW_ROWS)
    }

    /// Begins a sweep of the input as of `time`, which the input must have completed.
    pub(super) fn sweep(&self, time: CommitTime) -> InputSweep {
        let rows = self.rows();
        let unread_rows = Rc::new(Cell::new(rows));
        let left = Rc::clone(&unread_rows);
        let scanned = self.scanned.reader.before(time.next()).sweep(self.columns.clone()).inspect(move |rows| {
            work::count(Work::RowsSwept, rows.len());
            left.update(|left| left.saturating_sub(rows.len()));
        });
        let unread = self.stages.iter().fold(Box::new(scanned) as Pieces, |rows, stage| stage.apply(rows, time));
        InputSweep { unread, unread_rows, rows }
    }

    /// Gives up the right to begin a sweep as of any time more than one before `frontier`.
    pub(super) fn advance_to(&mut self, frontier: CommitTime) {
        self.readers().for_each(|reader| reader.advance_to(frontier));
    }

    /// See [`PhysicalOperator::release_inputs`](super::PhysicalOperator::release_inputs).
    pub(super) fn detach(&mut self) {
        self.readers().for_each(ArrangementReader::detach);
    }

    fn readers(&mut self) -> impl Iterator<Item = &mut ArrangementReader> {
        let probed = self.stages.iter_mut().filter_map(|stage| match stage {
            InputStage::Join { right, .. } => Some(&mut right.reader),
            _ => None,
        });
        probed.chain([&mut self.scanned.reader])
    }
}

impl InputStage {
    /// The stage's rows as of `time`. Each piece of its `input` makes at least one, so that none takes long to draw.
    fn apply(&self, input: Pieces, time: CommitTime) -> Pieces {
        let apply: Box<dyn Fn(Chunk) -> Pieces> = match self {
            Self::Map(map) => {
                let map = Rc::clone(map);
                Box::new(move |rows| one(map.apply(&rows).rows))
            }
            Self::Temporal => Box::new(move |rows| one(visible(&rows, time))),
            Self::Join { left, right, kind, read } => {
                let left = Arc::clone(left);
                let right = right.reader.before(time.next());
                let kind = *kind;
                let read = read.clone();
                Box::new(move |rows| {
                    let pairs = join::content_of(read.clone(), Arc::clone(&left), one(rows), right.clone(), kind);
                    Box::new(pairs.chain([Chunk::empty(&[])]))
                })
            }
        };
        Box::new(input.flat_map(move |rows| if rows.is_empty() { one(rows) } else { apply(rows) }))
    }
}

impl InputSweep {
    /// Whether the sweep must go on `now` if it is to end by the `deadline` without hurrying.
    pub(super) fn is_due(&self, now: CommitTime, deadline: CommitTime) -> bool {
        SweptInput::end_of_sweep(now, self.unread_rows.get()) >= deadline
    }

    /// The part of the rows that is left, from one down to zero.
    pub(super) fn unread_share(&self) -> f64 {
        self.unread_rows.get() as f64 / self.rows.max(1) as f64
    }
}

impl Iterator for InputSweep {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        self.unread.next()
    }
}
