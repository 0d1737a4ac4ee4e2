//! Decides on how many workers a grouping runs.
//!
//! An operator costs each worker that runs it some microseconds a tick, however few rows it gets. With thousands of
//! operators that overhead is most of the work, and there are enough queries to keep all workers evenly busy. So the
//! workers then divide the queries among them, instead of the rows. See `journal/a-crowd-of-queries.md`.
//!
//! With dozens of queries, one heavy grouping could still overload a single worker. So only those that look light are
//! confined, and to a third of the workers, which bounds the harm of a wrong guess. See `journal/light-groupings.md`.

use deltaflow_ir::{AssignedWorker, Node, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::dimensions::has_high_cardinality;
use super::stream::Stream;

/// Broadcasting a node's changes to every worker costs about as much as it saves this many queries.
const READERS_FOR_BROADCAST: f64 = 4.0;
/// Fewer changes a second than this are light. It is a quarter of the rate that is assumed for a stream, so without
/// statistics a stream is light only behind a selective filter.
const LIGHT_RATE: f64 = 250.0;
/// With this many groups, summing on each worker first hardly reduces the rows of a tick.
const MANY_GROUPS: f64 = 100_000.0;

impl Lowering<'_> {
    /// The workers that group `rows` by `keys`, or `None` if all of them do. The choice follows from a hash of the
    /// grouping, so equal groupings are still one node. All of a query's groupings of the same rows get the same
    /// worker.
    fn assign_worker(&mut self, rows: &Stream, keys: &[Expr], is_reduced: bool) -> Option<AssignedWorker> {
        let Stream { node, map: Map { filter, .. } } = rows.clone();
        let grouping = Node::Map { input: node, map: Map { filter: filter.clone(), project: keys.to_vec() } };
        let places_per_query = self.context.places_per_query;
        let is_narrowed = self.context.narrows_light_groupings && (is_reduced || self.estimate(rows).rate < LIGHT_RATE);
        self.facts(rows).worker.or_else(|| {
            (places_per_query || is_narrowed).then(|| {
                let worker = *self.assigned_workers.entry((node, filter)).or_insert(grouping.id().assigned_worker());
                if places_per_query { worker } else { worker.with_neighbours() }
            })
        })
    }

    /// The input for a node that groups `rows` by the columns `group`. The input has exactly the stream's columns.
    pub(super) fn gather(&mut self, rows: &Stream, group: &[usize]) -> RoutedInput {
        self.route_groups(rows, group, false)
    }

    /// Like [`gather`](Self::gather), for a node to which each worker sends only one row of each group at a tick.
    pub(super) fn gather_partial_sums(&mut self, rows: &Stream, group: &[usize]) -> RoutedInput {
        let has_many_groups = group.iter().any(|&column| has_high_cardinality(&rows.map.project[column]))
            || self.estimate(rows).combinations(group).is_some_and(|groups| groups >= MANY_GROUPS);
        self.route_groups(rows, group, !has_many_groups)
    }

    /// Brings each group together. If the input `is_reduced`, far fewer rows move than it has.
    fn route_groups(&mut self, rows: &Stream, group: &[usize], is_reduced: bool) -> RoutedInput {
        let node = self.materialize(rows);
        let route = self.facts[&node].route_to(group);
        let keys: Vec<Expr> = group.iter().map(|&column| rows.map.project[column].clone()).collect();
        let (Route::Hash(by), Some(worker)) = (&route, self.assign_worker(rows, &keys, is_reduced)) else {
            return RoutedInput { node, route };
        };
        let route = Route::Assigned { worker, by: by.clone() };
        if worker == worker.with_neighbours() {
            return RoutedInput { node, route };
        }

        // If enough queries read the same node, broadcast its changes once, and filter them on each assigned worker.
        let broadcast = self.add(Node::Broadcast { input: rows.node });
        if !self.shares(broadcast, 1.0 / READERS_FOR_BROADCAST) {
            return RoutedInput { node, route };
        }
        let on_worker = self.add(Node::OnWorker { input: broadcast, worker });
        RoutedInput { node: self.materialize(&rows.on(on_worker)), route }
    }
}
