//! The physical plan: a graph of operators that every worker runs on its share of the rows.
//!
//! A node is named by a hash of its operator and its inputs' names. Equal sub-plans are therefore one node, whichever
//! view asked for them and whenever, and a checkpoint finds its node again with no bookkeeping.
//!
//! Invariant: a row is retracted on the worker where it was added, so each worker's share of a node is a multiset in
//! its own right. That is what lets a worker rank or sum its share without asking the others.
//!
//! Throughout, values are equal if their representations are, and null equals null.

use std::fmt;

use deltaflow_model::{Layout, SortKey, Table, Value};
use deltaflow_scalar::{Expr, Map, work};
use serde::{Deserialize, Serialize};

use crate::{AssignedWorker, Framing, Ranking, Route, Top};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    /// A table's rows, less those that have expired, placed by a hash of [`Table::placement`].
    Table(Table),
    /// These rows, all on the first worker.
    Constant { layouts: Vec<Layout>, rows: Vec<Vec<Value>> },
    /// Filters and projects. Rows that fail are left out. Its expressions never mention `now()`.
    Map { input: NodeId, map: Map },
    /// For each row that `map` fails on: its `blame` columns, the error's position in `Code::ALL`, and its message.
    Failures { input: NodeId, map: Map, blame: Vec<usize> },
    /// Each row without its last column, which says how many times to repeat it, and is not negative.
    Repeat { input: NodeId },
    /// The rows of its input, whose changes every worker is told. It is only fit to be read by [`Node::OnWorker`].
    Broadcast { input: NodeId },
    /// The rows of a [`Node::Broadcast`], whose changes only one worker passes on. Its content stays where it was, so
    /// whatever keeps these rows, or something made of them, must have them sent by a [`Route::Assigned`].
    OnWorker { input: NodeId, worker: AssignedWorker },
    /// The rows of all its inputs.
    Union(Vec<NodeId>),
    /// Each row without its last two columns, which are timestamps, for as long as `from <= now() < until`.
    /// Neither is null: `i64::MIN` and `i64::MAX` leave an end open.
    Temporal { input: NodeId },
    /// Each row followed by `now()`, rounded down to a multiple of `grain_ms`. So all of them change that often.
    Clock { input: NodeId, grain_ms: u64 },
    /// The rows of its input, indexed by `key`.
    Arrange { input: RoutedInput, key: Vec<usize> },
    /// Matches the rows that two nodes hold on the same worker. Both are [arranged](crate::Graph::arranged_by), by keys of
    /// the same layouts. It keeps no state of its own.
    Join { left: NodeId, right: NodeId, kind: JoinKind },
    /// One copy of each row.
    Distinct { input: RoutedInput },
    /// For each group of rows that agree on the first `keys` columns: those, the number of rows, and the sum of each
    /// other column. Nulls count as zero. Words that overflow fail the view. Bytes are numerics, summed exactly.
    /// Each worker sums what it has before routing it, so the route may only name keys, and a hot key costs nothing.
    Sum { input: RoutedInput, keys: usize },
    /// For each group of rows that agree on all but their last column: the [list](deltaflow_scalar::list) of that.
    List { input: RoutedInput },
    /// The first rows of each group.
    Top { input: RoutedInput, top: Top },
    /// Each row followed by its place in its group, from 1. A change renumbers the group, so keep groups small.
    Number { input: RoutedInput, group: Vec<usize>, order: Vec<SortKey>, ranking: Ranking },
    /// Each row followed by the values of some window functions. A change touches only the rows near it.
    Window { input: RoutedInput, framing: Framing },
    /// Each row followed in turn by each number from 1 up to its column `count`.
    Series { input: NodeId, count: usize },
    /// The rows that can be reached, each followed by two nulls; and for each step that fails, nulls followed by the last
    /// two columns of [`Node::Failures`].
    Recursion { input: RoutedInput, recursion: Recursion },
}

/// Follows edges from some seeds for as long as there are any to follow.
///
/// An input row is a seed and then an edge, of which one is all nulls, and last a boolean: whether it is the edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recursion {
    /// What an edge must begin with to lead from a row. It cannot fail.
    pub key: Vec<Expr>,
    /// Reads a row followed by such an edge, and makes the next row.
    pub step: Map,
    /// Whether a row counts once for each way to reach it, or just once.
    pub all: bool,
}

/// The input of a node that keeps state. Only here do rows change workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedInput {
    pub node: NodeId,
    pub route: Route,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    /// The left row's columns followed by the right row's, for each pair.
    Inner,
    /// The left rows that have a match. The right side has at most one row for each key.
    Semi,
    /// The left rows that have none. The right side has at most one row for each key.
    Anti,
}

/// Where a view's rows and errors come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewPlan {
    pub rows: Selection,
    /// Each has the last two columns of [`Node::Failures`].
    pub errors: Vec<Selection>,
}

/// The rows of `node` that begin with `instance`, without those columns. The views of a parameterized differ only in `instance`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Selection {
    pub node: NodeId,
    pub instance: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(u128);

impl Node {
    pub fn id(&self) -> NodeId {
        let content = postcard::to_stdvec(self).expect("a node is plain data");
        // Whoever asks for a node's id has just built the node, and goes on to work out the facts about it.
        work::spend(4 * (size_of::<Self>() + content.len()));
        if let Self::Constant { layouts, rows } = self {
            work::spend(rows.len() * (1 + layouts.len()) * size_of::<Value>());
        }
        NodeId(xxhash_rust::xxh3::xxh3_128(&content))
    }

    pub fn inputs(&self) -> Vec<NodeId> {
        match self {
            Self::Table(_) | Self::Constant { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Failures { input, .. } => vec![*input],
            Self::Repeat { input } | Self::Temporal { input } | Self::Clock { input, .. } => vec![*input],
            Self::Union(inputs) => inputs.clone(),
            Self::Join { left, right, .. } => vec![*left, *right],
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => vec![input.node],
            Self::Top { input, .. } | Self::Number { input, .. } => vec![input.node],
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => vec![input.node],
            Self::Series { input, .. } | Self::Broadcast { input } | Self::OnWorker { input, .. } => vec![*input],
        }
    }

    /// How the node's input reaches it, if it keeps that input's rows or something made of them.
    pub fn route(&self) -> Option<&Route> {
        match self {
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => Some(&input.route),
            Self::Top { input, .. } | Self::Number { input, .. } => Some(&input.route),
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => Some(&input.route),
            _ => None,
        }
    }

    pub fn input_mut(&mut self) -> Option<&mut RoutedInput> {
        match self {
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => Some(input),
            Self::Top { input, .. } | Self::Number { input, .. } => Some(input),
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => Some(input),
            _ => None,
        }
    }

    /// The same operator on other inputs.
    pub fn with_inputs(&self, mut replace: impl FnMut(NodeId) -> NodeId) -> Self {
        let mut node = self.clone();
        let inputs = match &mut node {
            Self::Table(_) | Self::Constant { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Failures { input, .. } => vec![input],
            Self::Repeat { input } | Self::Temporal { input } | Self::Clock { input, .. } => vec![input],
            Self::Union(inputs) => inputs.iter_mut().collect(),
            Self::Join { left, right, .. } => vec![left, right],
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => vec![&mut input.node],
            Self::Top { input, .. } | Self::Number { input, .. } => vec![&mut input.node],
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => vec![&mut input.node],
            Self::Series { input, .. } | Self::Broadcast { input } | Self::OnWorker { input, .. } => vec![input],
        };
        inputs.into_iter().for_each(|input| *input = replace(*input));
        node
    }
}

impl ViewPlan {
    pub fn selections(&self) -> impl Iterator<Item = &Selection> {
        std::iter::once(&self.rows).chain(&self.errors)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.selections().map(|selection| selection.node)
    }
}

impl Selection {
    pub fn of<'a>(node: NodeId, instance: impl IntoIterator<Item = &'a Value>) -> Self {
        Self { node, instance: instance.into_iter().cloned().collect() }
    }
}

impl NodeId {
    /// As good as one drawn at random.
    pub fn assigned_worker(self) -> AssignedWorker {
        AssignedWorker(self.0 as u16)
    }
}

/// Enough digits for people to tell nodes apart.
impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0 >> 96)
    }
}
