//! Finds where a query's errors come from: every `Map` below it that can fail, and every `Recursion`.
//!
//! In a parameterized, a row that fails must break only the instances that would have met it. So we follow the columns that
//! pick a instance down from the root, for as long as they decide which instance a row could have reached.

use std::collections::BTreeSet;

use deltaflow_ir::{Graph, JoinKind, Node, NodeId, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use crate::exprs::{as_column, inline, opaque_columns};

/// A node of errors, whose rows begin with the values of these of the parameterized's parameters.
pub(crate) type Source = (NodeId, Vec<usize>);

/// Parameters, and how to compute each from a node's row.
type Blame = Vec<(usize, Expr)>;

/// The first `parameters` columns of `root` pick a instance. The search stops at `ends`, which answer for themselves.
pub(crate) fn sources(graph: &mut Graph, root: NodeId, parameters: usize, ends: &BTreeSet<NodeId>) -> BTreeSet<Source> {
    let blame: Blame = opaque_columns(&graph.layouts(root)[..parameters]).into_iter().enumerate().collect();
    let mut stack = vec![(root, blame)];
    let mut seen = BTreeSet::new();
    let mut sources = BTreeSet::new();
    while let Some((id, blame)) = stack.pop() {
        if ends.contains(&id) || !seen.insert((id, blame.clone())) {
            continue;
        }
        let inputs = blame_inputs(graph, id, &blame);
        if let Node::Map { input, map } = graph.node(id).clone()
            && map.can_fail()
        {
            sources.insert(add_source(graph, input, map, &inputs[0].1));
        }
        if let Node::Recursion { .. } = graph.node(id) {
            sources.insert(add_failed_steps(graph, id));
        }
        stack.extend(inputs);
    }
    sources
}

fn blame_inputs(graph: &Graph, id: NodeId, blame: &Blame) -> Vec<(NodeId, Blame)> {
    let moved = |to: &dyn Fn(usize) -> Option<usize>| -> Blame {
        let kept = blame.iter().filter(|(_, key)| key.columns().into_iter().all(|column| to(column).is_some()));
        kept.map(|(parameter, key)| (*parameter, key.clone().remap(|column| to(column).unwrap_or(column)))).collect()
    };
    match graph.node(id) {
        Node::Map { input, map } => {
            let inlined = blame.iter().map(|(parameter, key)| (*parameter, inline(key, &map.project)));
            vec![(*input, inlined.filter(|(_, key)| !key.can_fail()).collect())]
        }
        Node::Join { left, right, kind } => {
            let [left_key, right_key] = [left, right].map(|side| graph.arranged_by(*side).unwrap_or_default());
            let split = graph.layouts(*left).len();
            let on_right = |column: usize| match left_key.iter().position(|&part| part == column) {
                Some(at) => Some(right_key[at]),
                None => column.checked_sub(split).filter(|_| *kind == JoinKind::Inner),
            };
            vec![(*left, moved(&|column| (column < split).then_some(column))), (*right, moved(&on_right))]
        }
        Node::Sum { input, .. } | Node::Top { input, .. } | Node::Number { input, .. } | Node::List { input } => {
            let group = graph.arranged_by(id).unwrap_or_default();
            vec![(input.node, moved(&|column| group.contains(&column).then_some(column)))]
        }
        Node::Window { input, framing } => {
            vec![(input.node, moved(&|column| framing.group.contains(&column).then_some(column)))]
        }
        Node::Recursion { input, .. } => vec![(input.node, Blame::new())],
        Node::Clock { input, .. } | Node::Series { input, .. } => {
            vec![(*input, moved(&|column| (column < graph.layouts(*input).len()).then_some(column)))]
        }
        other => other.inputs().into_iter().map(|input| (input, blame.clone())).collect(),
    }
}

/// The errors are arranged, so that a new instance learns of its own without running the `Map` again.
fn add_source(graph: &mut Graph, mut input: NodeId, map: Map, blame: &Blame) -> Source {
    let route = match *graph.node(input) {
        Node::OnWorker { worker, .. } => Route::Assigned { worker, by: Vec::new() },
        _ => Route::Stay,
    };
    let (parameters, keys): (Vec<usize>, Vec<Expr>) = blame.iter().cloned().unzip();
    let columns = keys.iter().map(as_column).collect::<Option<_>>().unwrap_or_else(|| {
        let project = [opaque_columns(graph.layouts(input)), keys].concat();
        let added = project.len() - parameters.len()..project.len();
        input = graph.add(Node::Map { input, map: Map { filter: Vec::new(), project } });
        added.collect()
    });
    let node = graph.add(Node::Failures { input, map, blame: columns });
    (arranged(graph, RoutedInput { node, route }), parameters)
}

fn add_failed_steps(graph: &mut Graph, recursion: NodeId) -> Source {
    let mut columns = opaque_columns(graph.layouts(recursion));
    let project = columns.split_off(columns.len() - 2);
    let node =
        graph.add(Node::Map { input: recursion, map: Map { filter: vec![!project[0].clone().test_null()], project } });
    (arranged(graph, RoutedInput { node, route: Route::Stay }), Vec::new())
}

fn arranged(graph: &mut Graph, input: RoutedInput) -> NodeId {
    graph.add(Node::Arrange { input, key: Vec::new() })
}
