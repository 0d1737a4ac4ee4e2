//! Prints the counts of work for each row of input. A crowded machine changes them far less than it does the times.

use std::collections::HashMap;

use deltaflow_dataflow::WorkerStats;
use deltaflow_ir::{Graph, NodeId};
use deltaflow_model::work::Work;
use deltaflow_plan::NodeLabels;
use itertools::Itertools;

/// A figure for each of [`Work::ALL`].
type Figures = [f64; Work::ALL.len()];

/// Lists the `top` operators with the largest shares of the work between two readings, and then the totals.
pub(crate) fn print(graph: &Graph, before: &[WorkerStats], after: &[WorkerStats], input_rows: usize, top: usize) {
    let mut by_node = HashMap::<NodeId, Figures>::new();
    for (workers, sign) in [(after, 1.0), (before, -1.0)] {
        for node in workers.iter().flat_map(|worker| &worker.nodes) {
            for (figure, work) in by_node.entry(node.node).or_default().iter_mut().zip(Work::ALL) {
                *figure += sign * node.work[work] as f64;
            }
        }
    }
    let totals: Figures = std::array::from_fn(|kind| by_node.values().map(|figures| figures[kind]).sum());
    let share = |figures: &Figures| figures.iter().zip(totals).map(|(own, total)| own / total.max(1.0)).sum::<f64>();
    let cells = |figures: &Figures| {
        let cell = |(figure, work): (&f64, Work)| format!("{:1$.3}", figure / input_rows as f64, work.name().len());
        figures.iter().zip(Work::ALL).map(cell).join(" ")
    };

    let labels = NodeLabels::new(graph, by_node.keys().copied());
    println!("{}  for each row of input", Work::ALL.map(Work::name).join(" "));
    for (&id, figures) in by_node.iter().sorted_by(|(_, a), (_, b)| share(b).total_cmp(&share(a))).take(top) {
        println!("{}  {:.100}", cells(figures), crate::name_with_inputs(graph, &labels, id));
    }
    println!("{}  all operators", cells(&totals));
}
