//! Where there are hundreds of different queries, gives each one's grouping to a single worker.
//!
//! An operator costs each worker that runs it some microseconds a tick, however few rows it gets. With thousands of
//! operators that is most of the work, and there are enough queries to keep all workers evenly busy. So workers then
//! divide the queries among them, and not the rows. See `journal/a-crowd-of-queries.md`.

use deltaflow_scalar::{Expr, Map};

use super::{Lowering, Stream};
use crate::{Home, Input, Node, Route};

/// Telling every worker of all a node's changes costs about as much as each of so many queries saves by it.
const READERS_FOR_BROADCAST: f64 = 4.0;

impl Lowering<'_> {
    /// The worker that is to group these rows by `keys`, if it is to be one. It follows from what is grouped, so equal
    /// groupings are still one node. All of a query's groupings of the same rows get the home of the first.
    pub(super) fn home_for(&mut self, rows: &Stream, keys: &[Expr]) -> Option<Home> {
        let Stream { node, map: Map { filter, .. } } = rows.clone();
        let grouping = Node::Map { input: node, map: Map { filter: filter.clone(), project: keys.to_vec() } };
        let is_crowded = self.surroundings.is_crowded;
        self.facts(rows)
            .home
            .or_else(|| is_crowded.then(|| *self.homes.entry((node, filter)).or_insert(grouping.id().home())))
    }

    /// The way into a node that groups `rows` by some of their columns. It takes exactly the stream's columns.
    pub(super) fn gather(&mut self, rows: &Stream, group: &[usize]) -> Input {
        let node = self.materialize(rows);
        let route = self.facts[&node].route_to(group);
        let keys: Vec<Expr> = group.iter().map(|&column| rows.map.project[column].clone()).collect();
        let (Route::Hash(by), Some(home)) = (&route, self.home_for(rows, &keys)) else { return Input { node, route } };
        let (broadcast, route) = (self.add(Node::Broadcast { input: rows.node }), Route::Home { home, by: by.clone() });
        if !self.shares(broadcast, 1.0 / READERS_FOR_BROADCAST) {
            return Input { node, route };
        }
        let at_home = self.add(Node::AtHome { input: broadcast, home });
        Input { node: self.materialize(&rows.on(at_home)), route }
    }
}
