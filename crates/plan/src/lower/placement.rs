//! Per-query placement: when there are hundreds of different queries, each one's grouping runs on a single worker.
//!
//! An operator costs each worker that runs it some microseconds a tick, however few rows it gets. With thousands of
//! operators that overhead is most of the work, and there are enough queries to keep all workers evenly busy. So the
//! workers then divide the queries among them, instead of the rows. See `journal/a-crowd-of-queries.md`.

use deltaflow_ir::{AssignedWorker, Node, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::stream::Stream;

/// Broadcasting a node's changes to every worker costs about as much as it saves this many queries.
const READERS_FOR_BROADCAST: f64 = 4.0;

impl Lowering<'_> {
    /// The worker that groups `rows` by `keys`, or `None` if all workers do. The choice follows from a hash of the
    /// grouping, so equal groupings are still one node. All of a query's groupings of the same rows get the same
    /// worker.
    pub(super) fn assign_worker(&mut self, rows: &Stream, keys: &[Expr]) -> Option<AssignedWorker> {
        let Stream { node, map: Map { filter, .. } } = rows.clone();
        let grouping = Node::Map { input: node, map: Map { filter: filter.clone(), project: keys.to_vec() } };
        let places_per_query = self.context.places_per_query;
        self.facts(rows).worker.or_else(|| {
            places_per_query
                .then(|| *self.assigned_workers.entry((node, filter)).or_insert(grouping.id().assigned_worker()))
        })
    }

    /// The input for a node that groups `rows` by the columns `group`. The input has exactly the stream's columns.
    pub(super) fn gather(&mut self, rows: &Stream, group: &[usize]) -> RoutedInput {
        let node = self.materialize(rows);
        let route = self.facts[&node].route_to(group);
        let keys: Vec<Expr> = group.iter().map(|&column| rows.map.project[column].clone()).collect();
        let (Route::Hash(by), Some(worker)) = (&route, self.assign_worker(rows, &keys)) else {
            return RoutedInput { node, route };
        };

        // If enough queries read the same node, broadcast its changes once, and filter them on each assigned worker.
        let broadcast = self.add(Node::Broadcast { input: rows.node });
        let route = Route::Assigned { worker, by: by.clone() };
        if !self.shares(broadcast, 1.0 / READERS_FOR_BROADCAST) {
            return RoutedInput { node, route };
        }
        let on_worker = self.add(Node::OnWorker { input: broadcast, worker });
        RoutedInput { node: self.materialize(&rows.on(on_worker)), route }
    }
}
