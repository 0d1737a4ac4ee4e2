//! The operators of a plan, as one worker runs them on its share of the rows.
//!
//! An operator takes the changes to its inputs at one time, and returns the changes to its output. Its work is
//! proportional to the rows that change, not to the rows that it holds. It keeps all its state in [`Arrangement`]s, and
//! knows nothing of other workers.
//!
//! Invariant: an operator does its work as its output is drawn, and each piece takes little time and memory. What
//! cannot be divided reserves its memory first (`workspace`).

mod arrange;
mod band_join;
mod clock;
mod departures;
mod derive;
mod distinct;
mod join;
mod keyed_expiry;
mod keyed_revision;
mod keyed_table;
mod list;
mod matched;
mod net_output;
mod number;
mod once;
mod percentiles;
mod piece_sizer;
mod ranking;
mod recursion;
mod reduction;
mod retraction_gate;
mod roles;
mod rowwise;
mod scan_progress;
mod schedule;
mod series;
mod sort_buffer;
mod sum;
mod sweep;
mod table;
mod temporal;
mod top;
mod top_one;
mod window;
mod workspace;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Graph, Node, NodeId, Ranking};
use deltaflow_model::{Chunk, CommitTime, NARROW_ROW_BYTES};
use deltaflow_state::{Arrangement, Snapshot, StateFormat};
use itertools::{Either, Itertools};

use self::net_output::NetOutput;
pub(crate) use self::once::evaluate_once;
pub(crate) use self::retraction_gate::{GateOrders, RetractionGate};
pub(crate) use self::roles::{ByRole, StateRole};
pub(crate) use self::scan_progress::ScanProgress;
pub(crate) use self::table::{Narrow, content as table_content};
pub(crate) use self::workspace::{WorkingMemory, Workspace};
use crate::PIECE_WEIGHT;
use crate::table_sketch::SharedSketch;

/// An operator's output, which is computed lazily. A piece may be empty.
pub(crate) type Pieces = Box<dyn Iterator<Item = Chunk>>;

/// A transformation that is applied to rows before they are routed to an operator, such as partial aggregation.
pub(crate) type Preparation = Box<dyn Fn(Chunk) -> Chunk>;

/// One node of a plan, as it runs on one worker.
pub(crate) trait PhysicalOperator {
    /// Takes in some of the `changes` to each input at `time`. Its state is up to date once the output has been read.
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces;

    /// Takes the place of [`step`](Self::step) for all but the last part of a time, so that the operator can put work or
    /// output off until it has seen the whole. See [`Intake`] for when it is called.
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.step(time, changes)
    }

    /// Precedes each [staged](Self::stage) part of a time that is taken [by input](Intake::ByInput). `later` gives all the
    /// changes to the second input that follow that part, unless they are many.
    fn foresee(&mut self, _later: &dyn Fn() -> Option<Vec<Chunk>>) {}

    /// Promises that no more steps will come at times before `frontier`. Once that has passed the last step, the next
    /// call may wait for up to a second, or until just before the next step.
    fn advance_to(&mut self, _frontier: CommitTime) {}

    /// Whether the operator must be told of each new frontier at once, even one that is past its last step.
    fn awaits_frontier(&self) -> bool {
        false
    }

    /// How the operator needs its input to be divided into steps.
    fn intake(&self) -> Intake {
        Intake::InParts
    }

    fn preparation(&self) -> Preparation {
        Box::new(|rows| rows)
    }

    /// A transformation that makes fewer prepared rows of many, with the same effect on the operator, if there is one.
    fn combination(&self) -> Option<Preparation> {
        None
    }

    /// For an operator that sends its rows to another thread, the earliest time for which there is no room there.
    fn full_from(&self) -> CommitTime {
        CommitTime::END
    }

    /// Changes are waiting for the operator, which must not meanwhile keep its inputs' arrangements from being
    /// compacted.
    fn release_inputs(&mut self) {}

    /// Declares that from the next step on, only these output columns are read. The others may then hold anything.
    fn note_columns_read(&mut self, _columns: &BTreeSet<usize>) {}

    /// The measurements that a table's operator keeps. Other operators have none.
    fn table_sketch(&self) -> Option<SharedSketch> {
        None
    }
}

/// How an operator's input may be divided into steps. A very wide time always comes in several.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Intake {
    /// A step may have any part of any time's changes.
    AsItComes,
    /// Times in order, beginning before they are complete. Retractions come after the additions that they undo. The
    /// operator is told which part is the last only if its output at that time is read.
    InParts,
    /// Times in order, beginning before they are complete. A retraction may come before the addition that it undoes.
    Unordered,
    /// Like [`InParts`](Self::InParts), but only once a time is complete, and the operator is always told which part is the
    /// last. This is for operators that would redo much of their work for each part.
    WholeTimes,
    /// Times in order, once they are complete. Chunks come as they were sent, in the order in which they were.
    InOrder,
    /// Times in order, once they are complete. All the changes to the first input come before any to the second, and
    /// the operator is told which part is the last.
    ByInput,
}

/// The formats of the arrangements that a node keeps.
pub(crate) fn formats(graph: &Graph, id: NodeId) -> ByRole<StateFormat> {
    let output = |format| ByRole::from([(StateRole::Output, format)]);
    let layouts = graph.layouts(id);
    match graph.node(id) {
        Node::Table(table) => table::formats(table),
        Node::SharedTemporal { .. } if !graph.sweeps(id) => ByRole::new(),
        Node::Temporal { .. } | Node::SharedTemporal { .. } => {
            [(StateRole::Schedule, StateFormat::schedule(layouts))].into()
        }
        Node::Clock { input, .. } => {
            let layouts = graph.layouts(*input);
            output(StateFormat::multiset(layouts, &(0..layouts.len()).collect::<Vec<_>>()).seldom_read())
        }
        Node::Arrange { key, expiry, is_ordered: true, .. } => {
            output(StateFormat::ordered(layouts, key, &[]).expiring(*expiry))
        }
        Node::Arrange { key, expiry, .. } => output(StateFormat::multiset(layouts, key).expiring(*expiry)),
        Node::Distinct { .. } => output(distinct::format(layouts)),
        Node::Sum { keys, .. } => output(sum::format(layouts, *keys)),
        Node::List { .. } => list::formats(layouts),
        Node::Percentiles { input, .. } => percentiles::formats(layouts, graph.layouts(input.node)),
        Node::Top { top, .. } if graph.sweeps(id) => top::swept::formats(layouts, top),
        Node::Top { top, .. } => top::formats(layouts, top),
        Node::Number { group, order, .. } => output(StateFormat::ordered(layouts, group, order)),
        Node::Window { framing, expiry, .. } => output(window::format(layouts, framing, *expiry)),
        Node::Recursion { input, recursion } => recursion::formats(graph.layouts(input.node), recursion),
        Node::Derive { source, derivation } => derive::formats(graph, *source, derivation),
        Node::Matched { key, .. } => matched::formats(layouts, key),
        Node::Constant { .. } | Node::Map { .. } | Node::Failures { .. } | Node::Series { .. } => ByRole::new(),
        Node::Repeat { .. } | Node::Union(_) | Node::Join { .. } => ByRole::new(),
        Node::BandJoin { .. } => ByRole::new(),
        Node::Broadcast { .. } | Node::OnWorker { .. } => ByRole::new(),
    }
}

/// Whether the output of `node` is kept in a key table, for as long as that fits in memory.
pub(crate) fn has_key_table(node: &Node) -> bool {
    match node {
        Node::Table(table) => !table.key.is_empty(),
        Node::Top { top, .. } => top_one::computes(top),
        Node::Percentiles { .. } => true,
        _ => false,
    }
}

/// Makes a node's operator as of `now`, given a way to find the arrangements of the node and of its inputs.
pub(crate) fn build<'a>(
    graph: &Graph,
    id: NodeId,
    now: CommitTime,
    workspace: Workspace,
    arrangements: impl Fn(NodeId) -> &'a ByRole<Arrangement>,
) -> Box<dyn PhysicalOperator> {
    if !graph.sweeps(id) {
        return build_storing(graph, id, now, workspace, arrangements);
    }
    let node = graph.node(id);
    let own = arrangements(id);
    let input = sweep::SweptInput::new(graph, node.inputs()[0], now, |id| &arrangements(id)[&StateRole::Output]);
    match node {
        Node::Top { top, .. } => Box::new(top::swept::SweptTopOperator::new(top, input, own, now, workspace)),
        _ => Box::new(temporal::SweptTemporalOperator::new(input, &own[&StateRole::Schedule], now, workspace)),
    }
}

/// Does what [`build`] does, with a temporal filter or a top-k that never sweeps.
fn build_storing<'a>(
    graph: &Graph,
    id: NodeId,
    now: CommitTime,
    workspace: Workspace,
    arrangements: impl Fn(NodeId) -> &'a ByRole<Arrangement>,
) -> Box<dyn PhysicalOperator> {
    let own = arrangements(id);
    let output = || &own[&StateRole::Output];
    let net = |operator| Box::new(NetOutput::new(operator, own, &workspace));
    match graph.node(id) {
        Node::Table(table) if !table.key.is_empty() => Box::new(keyed_table::KeyedTableOperator::new(table, own, now)),
        Node::Table(table) => Box::new(table::TableOperator::new(table, own, now)),
        Node::Temporal { .. } => Box::new(temporal::TemporalOperator::new(&own[&StateRole::Schedule], now)),
        &Node::SharedTemporal { longer, sooner_ms, .. } => {
            Box::new(temporal::SharedTemporalOperator::new(&arrangements(longer)[&StateRole::Schedule], sooner_ms, now))
        }
        Node::Clock { grain_ms, .. } => Box::new(clock::ClockOperator::new(output(), *grain_ms, now)),
        Node::Arrange { .. } => Box::new(arrange::ArrangeOperator(output().clone())),
        Node::Distinct { .. } => Box::new(distinct::DistinctOperator(sum::SumOperator(output().clone()))),
        Node::Sum { .. } => net(Box::new(sum::SumOperator(output().clone()))),
        Node::List { .. } => Box::new(list::ListOperator::new(own, workspace)),
        Node::Top { input, top } if top_one::computes(top) => {
            net(Box::new(top_one::TopOneOperator::new(output(), &input.route, &workspace)))
        }
        Node::Top { input, top } => {
            let operator = top::TopOperator::new(top, &input.route, own, workspace.clone());
            match top.ranking {
                Ranking::RowNumber => net(Box::new(top::CachedTopOperator::new(operator, top))),
                Ranking::Rank | Ranking::DenseRank => Box::new(top::TiedTopOperator::new(operator)),
            }
        }
        Node::Number { order, ranking, .. } => {
            net(Box::new(number::NumberOperator::new(output(), order, *ranking, workspace.clone())))
        }
        Node::Window { framing, .. } => window::operator(framing, output(), workspace),
        Node::Derive { source, derivation } => {
            let source = arrangements(*source)[&StateRole::Output].reader(now);
            Box::new(derive::DeriveOperator::new(derivation, source, own, now, workspace))
        }
        &Node::Matched { input, among, .. } => {
            let output = |id| &arrangements(id)[&StateRole::Output];
            let input = sweep::SweptInput::new(graph, input, now, output);
            Box::new(matched::MatchedOperator::new(input, output(among).reader(now), own, now, &workspace))
        }
        Node::Series { count, .. } => Box::new(series::SeriesOperator(*count)),
        Node::Recursion { recursion, .. } => Box::new(recursion::RecursionOperator::new(recursion, own, workspace)),
        Node::Join { left, right, kind } => {
            let [left, right] = [left, right].map(|&side| arrangements(side)[&StateRole::Output].reader(now));
            Box::new(join::JoinOperator::new(left, right, *kind, workspace.budget()))
        }
        Node::BandJoin { points, intervals, band } => {
            let [points, intervals] =
                [points, intervals].map(|&side| arrangements(side)[&StateRole::Output].reader(now));
            Box::new(band_join::BandJoinOperator::new(points, intervals, *band, workspace.budget()))
        }
        Node::Percentiles { percentiles, .. } => {
            net(Box::new(percentiles::PercentilesOperator::new(percentiles, own, workspace.clone())))
        }
        node @ (Node::Constant { .. }
        | Node::Map { .. }
        | Node::Failures { .. }
        | Node::Repeat { .. }
        | Node::Broadcast { .. }
        | Node::OnWorker { .. }
        | Node::Union(_)) => Box::new(rowwise::RowwiseOperator::new(node, &workspace)),
    }
}

/// The nodes whose arrangements [`content`] reads for the node `id`.
pub(crate) fn content_sources(graph: &Graph, id: NodeId) -> Vec<NodeId> {
    let node = graph.node(id);
    if matches!(node, Node::Temporal { .. } | Node::SharedTemporal { .. } | Node::Derive { .. } | Node::Matched { .. })
        || formats(graph, id).is_empty()
    {
        node.inputs().into_iter().flat_map(|input| content_sources(graph, input)).collect()
    } else {
        vec![id]
    }
}

/// Those of the [`content_sources`] of the node `id` that [`content`] scans, each once. It looks keys up in the others.
pub(crate) fn scanned_sources(graph: &Graph, id: NodeId) -> Vec<NodeId> {
    match graph.node(id) {
        Node::Temporal { input } | Node::SharedTemporal { input, .. } | Node::Matched { input, .. } => {
            scanned_sources(graph, *input)
        }
        Node::Join { left, .. } | Node::BandJoin { points: left, .. } => vec![*left],
        Node::Derive { source, .. } => vec![*source],
        node if formats(graph, id).is_empty() => {
            node.inputs().into_iter().flat_map(|input| scanned_sources(graph, input)).unique().collect()
        }
        _ => vec![id],
    }
}

/// What [`content`] reads.
pub(crate) struct ContentScan<'a> {
    /// The time as of which the content is read.
    pub(crate) now: CommitTime,
    /// The [output](StateRole::Output) of each of the [`content_sources`] at that time.
    pub(crate) state: &'a dyn Fn(NodeId) -> Snapshot,
    /// The ranks to read of each of the [`scanned_sources`], if any.
    pub(crate) ranks: &'a dyn Fn(NodeId) -> Option<RangeInclusive<i64>>,
    /// Whether the rows of constants are read.
    pub(crate) has_constants: bool,
    pub(crate) workspace: &'a Workspace,
    pub(crate) progress: &'a Rc<ScanProgress>,
}

/// The part of this worker's share of a node's rows that `read` selects. Every diff is positive.
pub(crate) fn content(graph: &Graph, id: NodeId, read: &ContentScan<'_>) -> Pieces {
    let &ContentScan { now, state, ranks, has_constants, workspace, progress } = read;
    let of = |input: NodeId| content(graph, input, read);
    let scan = |source: NodeId| {
        let rows = ranks(source).map(|ranks| state(source).scan_ranks(ranks));
        progress.track(&state(source), rows.into_iter().flatten())
    };
    let counted = |pieces: Pieces| -> Pieces {
        let meter = Rc::clone(&workspace.meter);
        Box::new(
            pieces.inspect(move |rows| *meter.backfill_rows.borrow_mut().entry(id).or_default() += rows.len() as u64),
        )
    };
    match graph.node(id) {
        Node::Constant { layouts, rows } => {
            let share = if has_constants { &rows[..] } else { &[] };
            one(Chunk::from_rows(layouts, share.iter().map(|row| (row, 1))))
        }
        Node::Table(table) => {
            let rows = ranks(id).map(|ranks| table::content_among(table, &state(id), now, ranks));
            progress.track(&state(id), rows.into_iter().flatten())
        }
        Node::Temporal { input } | Node::SharedTemporal { input, .. } => {
            Box::new(of(*input).map(move |rows| temporal::visible(&rows, now)))
        }
        &Node::Clock { grain_ms, .. } => {
            Box::new(scan(id).map(move |rows| clock::beside(&rows, clock::reading(now, grain_ms))))
        }
        Node::Distinct { .. } => Box::new(scan(id).map(|counts| distinct::content(&counts))),
        Node::Join { left, right, kind } => {
            counted(join::content(Arc::clone(state(*left).format()), scan(*left), state(*right), *kind))
        }
        Node::Matched { input, key, among } => {
            counted(matched::content(graph.layouts(id), key, of(*input), state(*among)))
        }
        Node::Arrange { .. } | Node::Sum { .. } | Node::Top { .. } | Node::Number { .. } => scan(id),
        Node::BandJoin { points, intervals, band } => {
            counted(band_join::content(Arc::clone(state(*points).format()), scan(*points), state(*intervals), *band))
        }
        Node::Recursion { .. } | Node::List { .. } | Node::Percentiles { .. } => scan(id),
        Node::Window { framing, .. } => window::content(framing, state(id), scan(id), workspace),
        Node::Derive { source, derivation } => {
            let no_rows = Chunk::empty(graph.layouts(id));
            let pieces = derive::content(derivation, of(*source), state(*source), workspace);
            counted(Box::new(pieces.map(move |rows| if rows.is_empty() { no_rows.clone() } else { rows })))
        }
        Node::Broadcast { input } | Node::OnWorker { input, .. } => of(*input),
        &Node::Series { input, count } => {
            counted(Box::new(of(input).flat_map(move |rows| series::expand(rows, count))))
        }
        node @ (Node::Map { .. } | Node::Failures { .. } | Node::Repeat { .. } | Node::Union(_)) => {
            let inputs: Vec<Pieces> = node.inputs().into_iter().map(of).collect();
            rowwise::RowwiseOperator::new(node, workspace).pieces(inputs.into_iter().flatten())
        }
    }
}

/// Reconstructs prepared input from which an empty operator would reach the same `state`, which is a snapshot of each
/// of its arrangements as of `now`. Rescaling uses this.
pub(crate) fn input(graph: &Graph, id: NodeId, now: CommitTime, state: ByRole<Snapshot>) -> Pieces {
    let fullest = state.get(&StateRole::Input).unwrap_or(&state[&StateRole::Output]);
    match graph.node(id) {
        Node::Table(table) => table::content(table, fullest, now),
        Node::Arrange { .. } | Node::Distinct { .. } | Node::Sum { .. } | Node::List { .. } => Box::new(fullest.scan()),
        Node::Percentiles { .. } | Node::Top { .. } => Box::new(fullest.scan()),
        Node::Number { .. } => Box::new(fullest.scan().map(|rows| rows.project(0..rows.width() - 1))),
        Node::Window { input, .. } => {
            let width = graph.layouts(input.node).len();
            Box::new(fullest.scan().map(move |rows| rows.project(0..width)))
        }
        Node::Recursion { .. } => recursion::input(&state),
        node => unreachable!("no rows are routed to {node:?}"),
    }
}

/// Cuts those of `pieces` that are much too heavy. Rows that share one long string take little memory, but whatever
/// reads them next may copy it for each.
fn in_bounded_pieces(pieces: impl Iterator<Item = Chunk> + 'static) -> Pieces {
    Box::new(pieces.flat_map(|piece| match piece.weight() > 4 * PIECE_WEIGHT {
        true => Either::Left(piece.pieces(PIECE_WEIGHT)),
        false => Either::Right(std::iter::once(piece)),
    }))
}

/// How many rows make a piece, if each has columns of this size. Their long strings are shared, and not copied.
fn piece_rows(fixed_row_bytes: usize) -> usize {
    (PIECE_WEIGHT * NARROW_ROW_BYTES / fixed_row_bytes.max(NARROW_ROW_BYTES)).max(1)
}

fn one(piece: Chunk) -> Pieces {
    Box::new(std::iter::once(piece))
}

/// The changes to an operator's first input, as one chunk.
fn first_input(changes: &[Vec<Chunk>]) -> Chunk {
    Chunk::concat(&changes[0])
}
