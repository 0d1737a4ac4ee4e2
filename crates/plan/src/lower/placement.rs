//! Where there are hundreds of different queries, gives each one's grouping to a single worker.
//!
//! An operator costs each worker that runs it some microseconds a tick, however few rows it gets. With thousands of
//! operators that is most of the work, and there are enough queries to keep all workers evenly busy. So workers then
//! divide the queries among them, and not the rows. See `journal/a-crowd-of-queries.md`.

use deltaflow_ir::{AssignedWorker, Node, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::stream::Stream;

/// Telling every worker of all a node's changes costs about as much as each of so many queries saves by it.
const READERS_FOR_BROADCAST: f64 = 4.0;

impl Lowering<'_> {
    /// The worker that is to group these rows by `keys`, if it is to be one. It follows from what is grouped, so equal
    /// groupings are still one node. All of a query's groupings of the same rows get the worker of the first.
    pub(super) fn assign_worker(&mut self, rows: &Stream, keys: &[Expr]) -> Option<AssignedWorker> {
        let Stream { node, map: Map { filter, .. } } = rows.clone();
        let grouping = Node::Map { input: node, map: Map { filter: filter.clone(), project: keys.to_vec() } };
        let places_per_query = self.context.places_per_query;
        self.facts(rows).worker.or_else(|| {
            places_per_query
                .then(|| *self.assigned_workers.entry((node, filter)).or_insert(grouping.id().assigned_worker()))
        })
    }

    /// The way into a node that groups `rows` by some of their columns. It takes exactly the stream's columns.
    pub(super) fn gather(&mut self, rows: &Stream, group: &[usize]) -> RoutedInput {
        let node = self.materialize(rows);
        let route = self.facts[&node].route_to(group);
        let keys: Vec<Expr> = group.iter().map(|&column| rows.map.project[column].clone()).collect();
        let (Route::Hash(by), Some(worker)) = (&route, self.assign_worker(rows, &keys)) else {
            return RoutedInput { node, route };
        };
        let broadcast = self.add(Node::Broadcast { input: rows.node });
        let route = Route::Assigned { worker, by: by.clone() };
        if !self.shares(broadcast, 1.0 / READERS_FOR_BROADCAST) {
            return RoutedInput { node, route };
        }
        let on_worker = self.add(Node::OnWorker { input: broadcast, worker });
        RoutedInput { node: self.materialize(&rows.on(on_worker)), route }
    }
}
