//! Adds the nodes that report a query's errors: one for every `Map` that can fail, and one for every `Recursion`.
//!
//! In a parameterized plan, a row that fails must break only the instances whose own query would have evaluated it. So
//! the search traces each parameter column down from the root, for as long as a node's row determines its value.
//!
//! For example, the instances of `SELECT 6 / v FROM t WHERE k = ?` share one `Map` that computes `k` and `6 / v`. Its
//! errors are reported with the failing row's `k`, and each instance selects those with its own value.

use std::collections::BTreeSet;

use deltaflow_ir::{Band, Graph, JoinKind, Node, NodeId, Route, RoutedInput, ViewPlan};
use deltaflow_scalar::{Expr, Map};

use crate::exprs::{as_column, inline, instance_filter, opaque_columns};

/// A node of errors, and the numbers of the parameters whose values its rows begin with.
pub(crate) type Source = (NodeId, Vec<usize>);

/// The parameters that a node's row determines, each with the expression that computes it from the row.
type Blame = Vec<(usize, Expr)>;

/// The node through which a query must read an instance of a parameterized plan that can fail. It has that instance's
/// rows alone. The plan's root cannot stand for the view, since the query may compute the same node for other values.
pub(crate) fn own_rows(graph: &Graph, plan: &ViewPlan) -> Option<Node> {
    let input = plan.rows.node;
    (!plan.rows.instance.is_empty() && !plan.errors.is_empty()).then(|| Node::Map {
        input,
        map: Map { filter: instance_filter(graph, &plan.rows), project: opaque_columns(graph.layouts(input)) },
    })
}

/// Adds to `graph` the error nodes for everything below `root`, whose first `parameters` columns identify an instance.
/// The search stops at `ends`, which stand for other views and have error nodes already.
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

/// Restates `blame` for each input of the node `id`, without the parameters that the input's rows do not determine.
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
        Node::BandJoin { points, intervals, .. } => {
            let keys = graph.arranged_by(*points).unwrap_or_default().len();
            let split = graph.layouts(*points).len();
            let kept = Vec::from_iter(Band::output_columns(keys, graph.layouts(*intervals).len()));
            let of_intervals =
                |column: usize| if column < keys { Some(column) } else { Some(kept[column.checked_sub(split)?]) };
            vec![(*points, moved(&|column| (column < split).then_some(column))), (*intervals, moved(&of_intervals))]
        }
        Node::Sum { input, .. }
        | Node::Top { input, .. }
        | Node::Number { input, .. }
        | Node::List { input }
        | Node::Percentiles { input, .. } => {
            let group = graph.arranged_by(id).unwrap_or_default();
            vec![(input.node, moved(&|column| group.contains(&column).then_some(column)))]
        }
        Node::Window { input, framing, .. } => {
            vec![(input.node, moved(&|column| framing.group.contains(&column).then_some(column)))]
        }
        Node::Derive { source, derivation } => {
            let (storing, node) = derivation.storing_node();
            let (_, of_input) = blame_inputs(&storing, node, blame).remove(0);
            let inlined =
                of_input.into_iter().map(|(parameter, key)| (parameter, inline(&key, &derivation.map.project)));
            vec![(*source, inlined.collect())]
        }
        Node::Matched { input, among, .. } => vec![(*input, blame.clone()), (*among, Blame::new())],
        Node::Recursion { input, .. } => vec![(input.node, Blame::new())],
        Node::Clock { input, .. } | Node::Series { input, .. } => {
            vec![(*input, moved(&|column| (column < graph.layouts(*input).len()).then_some(column)))]
        }
        other => other.inputs().into_iter().map(|input| (input, blame.clone())).collect(),
    }
}

/// Adds the error node for `map`. It is arranged, so that a new instance finds its errors without running `map` again.
fn add_source(graph: &mut Graph, mut input: NodeId, mut map: Map, blame: &Blame) -> Source {
    let route = match *graph.node(input) {
        Node::OnWorker { worker, .. } => Route::Assigned { worker, by: Vec::new() },
        _ => Route::Stay,
    };
    let (parameters, keys): (Vec<usize>, Vec<Expr>) = blame.iter().cloned().unzip();

    // `Failures` can only copy columns, so a parameter that is an expression is first computed into an extra column.
    let columns = keys.iter().map(as_column).collect::<Option<_>>().unwrap_or_else(|| {
        let project = [opaque_columns(graph.layouts(input)), keys].concat();
        let added = project.len() - parameters.len()..project.len();
        input = graph.add(Node::Map { input, map: Map { filter: Vec::new(), project } });
        added.collect()
    });
    map.project.retain(Expr::can_fail);
    let node = graph.add(Node::Failures { input, map, blame: columns });
    (arranged(graph, RoutedInput { node, route }), parameters)
}

/// Adds the error node for a recursion, which reports failed steps in its last two columns.
fn add_failed_steps(graph: &mut Graph, recursion: NodeId) -> Source {
    let mut columns = opaque_columns(graph.layouts(recursion));
    let project = columns.split_off(columns.len() - 2);
    let node =
        graph.add(Node::Map { input: recursion, map: Map { filter: vec![!project[0].clone().test_null()], project } });
    (arranged(graph, RoutedInput { node, route: Route::Stay }), Vec::new())
}

fn arranged(graph: &mut Graph, input: RoutedInput) -> NodeId {
    graph.add(Node::Arrange { input, key: Vec::new(), expiry: None, is_ordered: false })
}
