//! Turns the errors of a live query into rows of its view, so that a gateway can route them by parameter value.
//!
//! For example, in `SELECT 6 / v FROM t WHERE k = $1`, a row with `k = 7` and `v = 0` breaks the answer for 7 alone.

use std::collections::BTreeSet;

use deltaflow_ir::{Graph, Node, NodeId, Selection, ViewPlan};
use deltaflow_model::{Layout, Type};
use deltaflow_scalar::{Expr, Map};

use crate::exprs::opaque_columns;
use crate::failures;

/// Returns `plan` with its own errors as rows, in the form that [`deltaflow_catalog::LiveQuery`] describes. The errors
/// of the views that it `reads` stay errors, since they break those views as a whole. The search for errors stops at their `ends`.
pub(crate) fn with_errors_as_rows(
    graph: &mut Graph,
    plan: &ViewPlan,
    parameters: usize,
    reads: &[&ViewPlan],
    ends: &BTreeSet<NodeId>,
) -> ViewPlan {
    assert!(plan.rows.instance.is_empty(), "a live query is never an instance of a parameterized plan");
    let root = plan.rows.node;
    let layouts = graph.layouts(root).to_vec();
    let mut inputs = vec![root];
    for (errors, blamed) in failures::sources(graph, root, parameters, ends) {
        inputs.push(as_rows(graph, errors, &blamed, &layouts));
    }
    let node = if inputs.len() == 1 { root } else { graph.add(Node::Union(inputs)) };
    let inherited = BTreeSet::from_iter(reads.iter().flat_map(|plan| &plan.errors).cloned());
    ViewPlan { rows: Selection { node, instance: Vec::new() }, errors: inherited.into_iter().collect() }
}

/// Gives the rows of `errors`, which are the values of the `blamed` parameters, a code and a message, these `layouts`.
fn as_rows(graph: &mut Graph, errors: NodeId, blamed: &[usize], layouts: &[Layout]) -> NodeId {
    let columns = opaque_columns(graph.layouts(errors));
    let value = |(position, column): (usize, Expr)| match blamed.iter().position(|&known| known == position) {
        Some(at) => columns[at].clone(),
        None => Expr::null(column.ty()),
    };
    let kind = Expr::bigint(blamed.iter().map(|parameter| 1 << parameter).sum());
    let message = Expr::Column(columns.len() - 1, Type::Text);
    let values = opaque_columns(&layouts[..layouts.len() - 2]).into_iter().enumerate().map(value);
    graph.add(Node::Map {
        input: errors,
        map: Map { filter: Vec::new(), project: values.chain([kind, message]).collect() },
    })
}
