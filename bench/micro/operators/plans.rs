//! Prints the plans of all views with their costs. A node is printed once, under the first view that needs it.

use std::collections::HashSet;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, NodeId, ViewPlan};
use deltaflow_model::ViewId;
use deltaflow_plan::NodeLabels;

use crate::Costs;

pub(crate) fn draw(catalog: &Catalog, graph: &Graph, views: &[(ViewId, ViewPlan)], costs: &Costs) -> String {
    let labels = NodeLabels::new(graph, views.iter().flat_map(|(_, plan)| plan.nodes()));
    let mut drawn = HashSet::new();
    let mut text = String::new();
    for (view, plan) in views {
        let mut lines = String::new();
        let mut added_cores = 0.0;
        let mut unvisited: Vec<(NodeId, usize)> =
            plan.nodes().filter(|node| !drawn.contains(node)).map(|node| (node, 0)).collect();
        while let Some((node, depth)) = unvisited.pop() {
            if !drawn.insert(node) {
                lines += &format!("{:21}{:depth$}see {node}\n", "", "");
                continue;
            }
            let [cores, updates, _, bytes] = costs.get(&node).copied().unwrap_or_default();
            added_cores += cores;
            lines +=
                &format!("{cores:5.3} {updates:8.0} {:5.1} {:depth$}{node} {}\n", bytes / 1e6, "", labels.label(node));
            unvisited.extend(graph.node(node).inputs().into_iter().rev().map(|input| (input, depth + 1)));
        }
        if !lines.is_empty() {
            let name = &catalog.view(*view).expect("the view exists").name;
            text += &format!("{name} adds {added_cores:.3} cores\n{lines}");
        }
    }
    text
}
