//! Chooses between state that is cut to one query's needs and state that is whole, so that others can use it.
//!
//! A narrow copy costs some fraction of the whole one. The whole one is built once those fractions, over all the
//! queries that could use it, add up to one: by then it is no dearer, and it is free to every query that follows.
//! Queries say what they could use in a survey, which lowers each as if all were shared. See
//! `journal/sharing-and-narrowing.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Lowering, Stream};
use crate::NodeId;
use crate::exprs::{columns_of, selectivity};

/// The whole nodes that a query could use, and what doing without each would cost it, as a fraction of that node.
pub(crate) type Wishes = BTreeMap<NodeId, f64>;

/// The wishes of all standing queries: by node, and then by the digest of the query, so that a family wishes once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demand(BTreeMap<NodeId, BTreeMap<u128, f64>>);

#[derive(Clone, Copy)]
pub(crate) enum Sharing<'a> {
    /// Takes everything whole, to learn what the query wishes for.
    Survey,
    By(&'a Demand),
}

impl Demand {
    pub(crate) fn record(&mut self, query: u128, wishes: Wishes) {
        for (node, fraction) in wishes {
            self.0.entry(node).or_default().insert(query, fraction);
        }
    }

    pub(crate) fn retain(&mut self, queries: &BTreeSet<u128>) {
        self.0.retain(|_, wishes| {
            wishes.retain(|query, _| queries.contains(query));
            !wishes.is_empty()
        });
    }

    fn total(&self, node: NodeId) -> f64 {
        self.0.get(&node).map_or(0.0, |wishes| wishes.values().sum())
    }
}

impl Lowering<'_> {
    /// Whether to use `whole`, rather than a narrow copy that costs `fraction` of it.
    pub(super) fn shares(&mut self, whole: NodeId, fraction: f64) -> bool {
        let wish = self.wishes.entry(whole).or_default();
        *wish = wish.max(fraction);
        match self.surroundings.sharing {
            Sharing::Survey => true,
            Sharing::By(demand) => self.surroundings.graph.contains(whole) || demand.total(whole).max(fraction) >= 1.0,
        }
    }

    /// What it costs to store the stream, as a fraction of what its node costs. Half the cost of a row is for its
    /// columns, and half for being a row at all.
    pub(super) fn fraction(&self, stream: &Stream) -> f64 {
        let width = self.graph.layouts(stream.node).len().max(1);
        let columns = columns_of(&stream.map.project).len() as f64 / width as f64;
        selectivity(&stream.map.filter) * (1.0 + columns) / 2.0
    }
}
