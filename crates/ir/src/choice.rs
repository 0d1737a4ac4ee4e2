//! The planning decisions that depend on other views or on the data. The planner makes them once, and the catalog records them.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::{Value, ViewId};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Statistics};

/// The recorded decisions for one or more views that have the same shape and are planned as one query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// The views that the plan serves, each with its own literals. Some may have been dropped since.
    pub instances: Vec<(ViewId, QueryTemplate)>,
    /// Which of the views' literals became parameters.
    pub parameters: Parameters,
    /// The thresholds for which the plan computes its answer at once, if it does that.
    pub thresholds: Option<SharedThresholds>,
    /// The shared nodes that the plan uses where it could have built narrow copies of its own.
    pub shared: BTreeSet<NodeId>,
    /// The plan's sliding windows, by the id that each has as a [`Node::Temporal`](crate::Node::Temporal).
    pub windows: BTreeMap<NodeId, WindowChoice>,
    /// Whether each grouping runs on one assigned worker, instead of being partitioned among all workers.
    pub places_per_query: bool,
    /// Whether the groupings that look light run on a third of the workers, unless each runs on one.
    pub narrows_light_groupings: bool,
    /// The digest of the parameterized query. Later choices count equal queries once.
    pub query: u128,
    /// The nodes that the query could have shared. Later choices add these up to decide which are worth building.
    pub candidates: SharingCandidates,
    /// The figures from which the plan was made, for those of the query's tables that had any.
    pub statistics: Statistics,
}

/// A query, split into its shape and the literals that it compares with `=`.
///
/// `WHERE hub = 7` and `WHERE hub = 9` have the same shape, with the literals `[7]` and `[9]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryTemplate {
    /// The digest of the query with placeholders for the literals.
    pub shape: u128,
    /// The literals, in the order in which [`Relation::parts`](crate::Relation::parts) visits their filters.
    pub literals: Vec<Value>,
}

/// For each literal of a [`QueryTemplate`], the number of the parameter that replaces it, or `None` if it stays a literal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters(pub Vec<Option<usize>>);

/// The values that some views have for one bound or one `LIMIT`, such as the 5, 15 and 30 of `WHERE delay > 5`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SharedThresholds {
    /// The digest of the views' shape without the threshold.
    pub outline: u128,
    /// Which of the query's thresholds it is.
    pub site: usize,
    /// The distinct values, in ascending order.
    pub values: Vec<Value>,
}

/// Which schedule a sliding window reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowChoice {
    /// A digest that is equal for the windows that differ only in length.
    pub family: NodeId,
    /// The length of the window whose schedule is read. It is the window's own length if it keeps a schedule.
    pub schedule_micros: i64,
}

/// The shared nodes that a query could use. Each maps to the cost of the narrow copy that the query would need without
/// it, in thousandths of the shared node's cost.
pub type SharingCandidates = BTreeMap<NodeId, u32>;

impl Choice {
    /// The ids of the views that the plan serves.
    pub fn views(&self) -> impl Iterator<Item = ViewId> {
        self.instances.iter().map(|(id, _)| *id)
    }
}

impl Parameters {
    /// The value that one instance gives to each parameter, in the order of the parameters' numbers.
    pub fn values(&self, instance: &QueryTemplate) -> Vec<Value> {
        let bound = self.0.iter().zip(&instance.literals).filter_map(|(&parameter, value)| Some((parameter?, value)));
        bound.collect::<BTreeMap<_, _>>().into_values().cloned().collect()
    }
}
