//! Runs a plan once over a few rows, on the calling thread, with the operators that workers use.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_ir::{Graph, Node, NodeId};
use deltaflow_model::{Chunk, CommitTime, Result, Value};
use deltaflow_scalar::{Expr, Map};
use deltaflow_state::Arrangement;

use super::{
    ByRole, ContentScan, Pieces, StateRole, WorkingMemory, Workspace, build_storing, content, formats, matched, one,
};

/// The operators start empty at time zero, and get all their input at this time.
const STEP: CommitTime = CommitTime(1);

/// The most that an operator may reserve. Many lookups run at once, outside the process's budget. One that needs more
/// fails here, and so runs as a dataflow.
const WORKING_BYTES: usize = 16 << 20;

thread_local! {
    /// The operators' state lasts for one call, and the caller bounds it.
    static WORKSPACE: Workspace = Workspace::new(&WorkingMemory::limited_to(WORKING_BYTES), &Rc::default());
}

/// The rows of the node `root`, or the first error that a row causes. Each table stands for the one of `inputs` whose
/// position is its id. Returns `None` if the inputs or the output of any operator weigh more than `max_weight`.
pub(crate) fn evaluate_once(
    graph: &Graph,
    root: NodeId,
    inputs: &[Chunk],
    parameters: &[Value],
    max_weight: usize,
) -> Option<Result<Chunk>> {
    let mut outputs = BTreeMap::<NodeId, Chunk>::new();
    let mut states = BTreeMap::<NodeId, ByRole<Arrangement>>::new();
    for id in graph.reachable([root]) {
        let rows = match graph.node(id) {
            Node::Table(table) => inputs[table.id.0 as usize].project(0..table.fields.len()),
            Node::Map { input, map } => {
                let given =
                    |exprs: &[Expr]| exprs.iter().map(|expr| expr.clone().with_parameters(parameters)).collect();
                let map = Map { filter: given(&map.filter), project: given(&map.project) };
                let mapped = map.prepare().apply(&outputs[input]);
                if let Some((_, error)) = mapped.failures.into_iter().next() {
                    return Some(Err(error));
                }
                mapped.rows
            }
            _ => {
                let pieces = WORKSPACE.with(|workspace| run_operator(graph, id, &outputs, &mut states, workspace));
                let mut room = max_weight;
                let within_room = |piece: Chunk| {
                    room = room.checked_sub(piece.weight())?;
                    Some(piece)
                };
                // An empty piece may lack the columns.
                let pieces = pieces.filter(|piece| !piece.is_empty()).chain([Chunk::empty(graph.layouts(id))]);
                let pieces = pieces.map(within_room);
                Chunk::concat(&pieces.collect::<Option<Vec<_>>>()?).consolidate()
            }
        };
        outputs.insert(id, Some(rows).filter(|rows| rows.weight() <= max_weight)?);
    }
    let rows = outputs.remove(&root).expect("the root is the last node");
    Some(Ok(if rows.len() > 1 { rows.consolidate() } else { rows }))
}

/// The output of the node `id`, given the `outputs` and the `states` of the nodes that it reads.
fn run_operator(
    graph: &Graph,
    id: NodeId,
    outputs: &BTreeMap<NodeId, Chunk>,
    states: &mut BTreeMap<NodeId, ByRole<Arrangement>>,
    workspace: &Workspace,
) -> Pieces {
    let node = graph.node(id);
    // A join has no state, and its rows follow from the finished arrangements of its inputs.
    if let Node::Join { .. } | Node::BandJoin { .. } | Node::Derive { .. } | Node::Constant { .. } = node {
        let state = &|source| states[&source][&StateRole::Output].latest();
        let ranks = &|_| Some(i64::MIN..=i64::MAX);
        let scan = ContentScan { now: STEP, state, ranks, has_constants: true, workspace, progress: &Rc::default() };
        return content(graph, id, &scan);
    }
    if let Node::Matched { input, key, among } = node {
        let keys = states[among][&StateRole::Output].latest();
        return matched::content(graph.layouts(id), key, one(outputs[input].clone()), keys);
    }
    let start = CommitTime::default();
    let empty = |(role, format)| (role, Arrangement::new(format, workspace.budget(), start));
    let state = states.entry(id).or_insert(formats(graph, id).into_iter().map(empty).collect());
    let mut operator = build_storing(graph, id, start, workspace.clone(), |_| state);
    let prepare = operator.preparation();
    let changes = Vec::from_iter(node.inputs().iter().map(|input| vec![prepare(outputs[input].clone())]));
    // Workers never step an operator that has no changes.
    if changes.iter().flatten().all(Chunk::is_empty) {
        return Box::new(std::iter::empty());
    }
    operator.step(STEP, changes)
}
