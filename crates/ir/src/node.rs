//! The operators of a physical plan. Every worker runs each operator on its own partition of the rows.
//!
//! A node's id is a hash of its operator and of its inputs' ids. Equal sub-plans are therefore one node, whichever view
//! asked for them and whenever, and a checkpoint can be matched to its node by id alone.
//!
//! Invariant: a row is retracted on the worker where it was added, so each worker's partition of a node is itself a
//! valid multiset. A worker can therefore rank or sum its partition without asking the other workers.
//!
//! All operators compare values by their representation, and treat null as equal to null.

use std::fmt;

use deltaflow_model::{Layout, SortKey, Table, Value};
use deltaflow_scalar::{Expr, Map, work};
use serde::{Deserialize, Serialize};

use crate::digest::digest;
use crate::{AssignedWorker, Band, Derivation, Expiry, Framing, Percentile, Ranking, Route, Top};

/// One operator of a physical plan. Each variant's comment describes the rows that it outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    /// A table's rows, less those that have expired, placed by a hash of [`Table::placement`].
    Table(Table),
    /// A fixed set of rows, all held by the first worker.
    Constant {
        /// The layout of each column.
        layouts: Vec<Layout>,
        /// The rows, each with one value for each layout.
        rows: Vec<Vec<Value>>,
    },
    /// The input, filtered and projected. Rows on which an expression fails are left out.
    Map {
        /// The node whose rows are mapped.
        input: NodeId,
        /// The filter and the projection, which never mention `now()`.
        map: Map,
    },
    /// For each row on which `map` fails: its `blame` columns, the error's position in `Code::ALL`, and the message.
    Failures {
        /// The input of the [`Node::Map`] whose errors are reported.
        input: NodeId,
        /// The filter of that node, and those of its projections that can fail.
        map: Map,
        /// The input columns that tell which instances of a parameterized plan an error belongs to.
        blame: Vec<usize>,
    },
    /// Each input row without its last column, repeated as many times as that column says.
    Repeat {
        /// A node whose last column is a count that is never negative.
        input: NodeId,
    },
    /// The input's rows, with every change sent to every worker. Only a [`Node::OnWorker`] may read this node.
    Broadcast {
        /// The node whose changes are broadcast.
        input: NodeId,
    },
    /// The rows of a [`Node::Broadcast`], whose changes only one worker passes on.
    ///
    /// The input's existing content stays on its original workers. So a stateful node that stores these rows, or rows
    /// derived from them, must receive them by a [`Route::Assigned`].
    OnWorker {
        /// A [`Node::Broadcast`].
        input: NodeId,
        /// The worker that passes the changes on.
        worker: AssignedWorker,
    },
    /// The rows of all the inputs, as `UNION ALL` gives them.
    Union(Vec<NodeId>),
    /// A temporal filter: each input row without its last two columns, for as long as `from <= now() < until`.
    Temporal {
        /// A node whose last two columns are the timestamps `from` and `until`. Neither is null: `i64::MIN` and
        /// `i64::MAX` leave an end open.
        input: NodeId,
    },
    /// Each input row followed by `now()`, rounded down. Every row changes whenever the rounded time does.
    Clock {
        /// The node whose rows get the time.
        input: NodeId,
        /// The time is rounded down to a multiple of this many milliseconds.
        grain_ms: u64,
        /// Whether only rows with extreme values reach the clock, so that it usually has none.
        is_for_rare_rows: bool,
    },
    /// The input's rows, stored in an index.
    Arrange {
        /// The rows to store, and the workers that store them.
        input: RoutedInput,
        /// The columns by which rows can be looked up.
        key: Vec<usize>,
        /// The time by which each row is certain to be retracted, if there is one. Those retractions are not stored.
        expiry: Option<Expiry>,
        /// Whether a key's rows are walked in the order of their columns, as a band join does. That rules out some layouts.
        is_ordered: bool,
    },
    /// Matches the rows that two [arranged](crate::Graph::arranged_by) nodes hold on the same worker. It has no state.
    Join {
        /// An arranged node.
        left: NodeId,
        /// An arranged node whose key has the same layouts as the left key.
        right: NodeId,
        /// Which rows the join outputs.
        kind: JoinKind,
    },
    /// One copy of each input row.
    Distinct {
        /// The rows, routed so that equal rows meet.
        input: RoutedInput,
    },
    /// For each group: its key columns, the number of its rows, and the sum of each other column.
    ///
    /// Nulls count as zero. A sum of words that overflows fails the view, unless it is `widened`. Byte columns hold
    /// numerics, and are summed exactly.
    Sum {
        /// The rows to sum. Each worker pre-aggregates before it routes, so the route may name only key columns, and a
        /// hot key does not overload one worker.
        input: RoutedInput,
        /// How many leading columns form the grouping key.
        keys: usize,
        /// How many trailing columns hold words whose sums are numerics, and so cannot overflow.
        widened: usize,
    },
    /// For each group: its key columns, and the [list](deltaflow_scalar::list) of the values in the last column.
    List {
        /// The rows, which are grouped by all columns but the last.
        input: RoutedInput,
    },
    /// The first rows of each group (top-k).
    Top {
        /// The rows to choose from.
        input: RoutedInput,
        /// The grouping, the order and the limit.
        top: Top,
    },
    /// Each row followed by its rank in its group, from 1. A change renumbers the whole group, so groups must be small.
    Number {
        /// The rows, routed so that each group is on one worker.
        input: RoutedInput,
        /// The columns that define a group.
        group: Vec<usize>,
        /// The order within a group.
        order: Vec<SortKey>,
        /// How tied rows are ranked.
        ranking: Ranking,
    },
    /// Each row followed by the values of some window functions. A change recomputes only the rows near it.
    Window {
        /// The rows, routed so that each partition is on one worker.
        input: RoutedInput,
        /// The window and its functions.
        framing: Framing,
        /// A time by which each row is surely retracted. If the frames have a short [reach](Framing::reach), the state
        /// then stores no retraction for a row that expires.
        expiry: Option<Expiry>,
    },
    /// Each row once for each number from 1 up to one of its columns, followed by that number.
    Series {
        /// The rows to repeat.
        input: NodeId,
        /// The column that holds the last number of the series.
        count: usize,
    },
    /// The result of `WITH RECURSIVE`, with two extra columns for errors.
    ///
    /// A row that can be reached has nulls in the extra columns. A step that fails gives a row of nulls that ends in
    /// the last two columns of [`Node::Failures`].
    Recursion {
        /// The seeds and the edges, in the form that [`Recursion`] describes.
        input: RoutedInput,
        /// How a row and an edge make the next row.
        recursion: Recursion,
    },
    /// The same rows as a [`Node::Temporal`] of `input`. It has no state, and reads the schedule of a longer window.
    SharedTemporal {
        /// A node like the input of `longer`, except for the one end of each row's lifetime that is not open.
        input: NodeId,
        /// A [`Node::Temporal`].
        longer: NodeId,
        /// How much sooner that end comes here than in `longer`. It is positive.
        sooner_ms: u64,
    },
    /// Matches each point with the intervals that have its key and contain it. It has no state.
    ///
    /// The output is the point's columns followed by the interval's, without its length class and its bounds.
    BandJoin {
        /// A [`Node::Arrange`] whose columns are the key, the point, and any others. No point is null.
        points: NodeId,
        /// A [`Node::Arrange`] whose columns are the key, the length class, the lower and the upper bound, and any
        /// others.
        intervals: NodeId,
        /// Which bounds the intervals have.
        band: Band,
    },
    /// For each group: its key columns, and each percentile of the values in the last column, leaving out nulls.
    ///
    /// The operator's own state follows: the number of rows, the number of values, and for each percentile the number
    /// of values below it.
    Percentiles {
        /// The rows, which are grouped by all columns but the last.
        input: RoutedInput,
        /// The percentiles to compute.
        percentiles: Vec<Percentile>,
    },
    /// The rows of a `Map` followed by a `Distinct`, a `Top` or a `Window`. It looks each changed key's rows up in its
    /// source, and has state only for the keys that have many.
    Derive {
        /// An [arranged](crate::Graph::arranged_by) node that has all the rows of a key on one worker.
        source: NodeId,
        /// What is computed from each key's rows.
        derivation: Derivation,
    },
    /// The input's rows whose key is among those of a small table. It stores the rows that have no match, and finds the
    /// others by a sweep if their key goes.
    Matched {
        /// A node that [can be swept](crate::Graph::can_be_swept).
        input: NodeId,
        /// The columns of the input's key.
        key: Vec<usize>,
        /// A [`Node::Arrange`] by all its columns, which has each key once, on every worker.
        among: NodeId,
    },
}

/// Follows edges from some seed rows until no new row can be reached.
///
/// An input row has the columns of a seed, the columns of an edge, and a boolean that is true for an edge. The columns
/// of the other kind are null.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recursion {
    /// Expressions over a row, which cannot fail. An edge leads from the row if its first columns equal their values.
    pub key: Vec<Expr>,
    /// Reads a row followed by a matching edge, and produces the next row.
    pub step: Map,
    /// Whether a row counts once for each path to it (`UNION ALL`), rather than once in total (`UNION`).
    pub all: bool,
    /// How many of a row's last columns do not tell it from other rows. Of the rows that differ only in those, `UNION`
    /// keeps one that is reached in the fewest steps.
    pub payload: usize,
}

/// The input of a stateful node. These inputs are the only points at which rows move between workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedInput {
    /// The node that produces the rows.
    pub node: NodeId,
    /// The worker or workers that each row is sent to.
    pub route: Route,
}

/// The kinds of physical join. The planner builds the other outer joins from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    /// The left row's columns followed by the right row's, for each pair.
    Inner,
    /// The left rows that have a match. The right side has at most one row for each key.
    Semi,
    /// The left rows that have no match. The right side has at most one row for each key.
    Anti,
    /// The pairs of an inner join, and the left rows that have no match, followed by nulls. The right side has at most
    /// one row for each key.
    Left,
}

impl JoinKind {
    /// Whether the output has the right side's columns.
    pub fn has_right_columns(self) -> bool {
        matches!(self, Self::Inner | Self::Left)
    }
}

/// Where a view's rows and errors come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewPlan {
    /// The view's result.
    pub rows: Selection,
    /// The view's errors. The rows of each selection have the last two columns of [`Node::Failures`].
    pub errors: Vec<Selection>,
}

/// The rows of `node` that begin with the values in `instance`, without those leading columns.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Selection {
    /// The node to select from.
    pub node: NodeId,
    /// The view's parameter values, which tell the instances of a parameterized plan apart. Empty for other plans.
    pub instance: Vec<Value>,
}

/// A cryptographic hash of a node's operator and of its inputs' ids. It is the same in every process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(u128);

impl Node {
    /// Computes the node's id by serializing and hashing the node.
    pub fn id(&self) -> NodeId {
        let content = self.identity();

        // The caller has just built the node, and will derive its properties next. The factor of 4 pays for those
        // steps.
        work::spend(4 * (size_of::<Self>() + content.len()));
        if let Self::Constant { layouts, rows } = self {
            work::spend(rows.len() * (1 + layouts.len()) * size_of::<Value>());
        }
        NodeId(digest(&content))
    }

    /// The bytes that say what the node computes.
    fn identity(&self) -> Vec<u8> {
        match self {
            Self::Table(table) => deltaflow_tagged::encode(&Self::Table(table.storage())),
            _ => deltaflow_tagged::encode(self),
        }
    }

    /// The nodes that this node reads. A join's left side comes first.
    pub fn inputs(&self) -> Vec<NodeId> {
        match self {
            Self::Table(_) | Self::Constant { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Failures { input, .. } => vec![*input],
            Self::Repeat { input } | Self::Temporal { input } | Self::Clock { input, .. } => vec![*input],
            Self::SharedTemporal { input, longer, .. } => vec![*input, *longer],
            Self::Matched { input, among, .. } => vec![*input, *among],
            Self::Union(inputs) => inputs.clone(),
            Self::Derive { source, .. } => vec![*source],
            Self::Join { left, right, .. } | Self::BandJoin { points: left, intervals: right, .. } => {
                vec![*left, *right]
            }
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => vec![input.node],
            Self::Top { input, .. } | Self::Number { input, .. } | Self::Percentiles { input, .. } => vec![input.node],
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => vec![input.node],
            Self::Series { input, .. } | Self::Broadcast { input } | Self::OnWorker { input, .. } => vec![*input],
        }
    }

    /// How rows reach a stateful node. `None` for a node without a [`RoutedInput`].
    pub fn route(&self) -> Option<&Route> {
        match self {
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => Some(&input.route),
            Self::Top { input, .. } | Self::Number { input, .. } | Self::Percentiles { input, .. } => {
                Some(&input.route)
            }
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => Some(&input.route),
            _ => None,
        }
    }

    /// The input of a stateful node, for rewriting. `None` for a node without a [`RoutedInput`].
    pub fn input_mut(&mut self) -> Option<&mut RoutedInput> {
        match self {
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => Some(input),
            Self::Top { input, .. } | Self::Number { input, .. } | Self::Percentiles { input, .. } => Some(input),
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => Some(input),
            _ => None,
        }
    }

    /// The node itself or, for a [`Node::Derive`], the operator that it stands for, whose input is in no graph.
    pub fn as_stored(&self) -> Self {
        let Self::Derive { derivation, .. } = self else { return self.clone() };
        let (graph, id) = derivation.storing_node();
        graph.node(id).clone()
    }

    /// A copy of the node in which `replace` has mapped each input's id.
    pub fn with_inputs(&self, mut replace: impl FnMut(NodeId) -> NodeId) -> Self {
        let mut node = self.clone();
        let inputs = match &mut node {
            Self::Table(_) | Self::Constant { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Failures { input, .. } => vec![input],
            Self::Repeat { input } | Self::Temporal { input } | Self::Clock { input, .. } => vec![input],
            Self::SharedTemporal { input, longer, .. } => vec![input, longer],
            Self::Matched { input, among, .. } => vec![input, among],
            Self::Union(inputs) => inputs.iter_mut().collect(),
            Self::Derive { source, .. } => vec![source],
            Self::Join { left, right, .. } | Self::BandJoin { points: left, intervals: right, .. } => vec![left, right],
            Self::Arrange { input, .. } | Self::Distinct { input } | Self::Sum { input, .. } => vec![&mut input.node],
            Self::Top { input, .. } | Self::Number { input, .. } | Self::Percentiles { input, .. } => {
                vec![&mut input.node]
            }
            Self::Window { input, .. } | Self::Recursion { input, .. } | Self::List { input } => vec![&mut input.node],
            Self::Series { input, .. } | Self::Broadcast { input } | Self::OnWorker { input, .. } => vec![input],
        };
        inputs.into_iter().for_each(|input| *input = replace(*input));
        node
    }
}

impl ViewPlan {
    /// The selection of the view's rows, followed by those of its errors.
    pub fn selections(&self) -> impl Iterator<Item = &Selection> {
        std::iter::once(&self.rows).chain(&self.errors)
    }

    /// The node of each selection. These are the roots of the view's part of the graph.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.selections().map(|selection| selection.node)
    }
}

impl Selection {
    /// Selects the rows of `node` that begin with the values of `instance`.
    pub fn of<'a>(node: NodeId, instance: impl IntoIterator<Item = &'a Value>) -> Self {
        Self { node, instance: instance.into_iter().cloned().collect() }
    }
}

impl NodeId {
    /// A worker chosen by the id's low bits, which spreads different nodes evenly and is the same in every process.
    pub fn assigned_worker(self) -> AssignedWorker {
        AssignedWorker::of_hash(self.0 as u16)
    }
}

/// Shows the first eight hexadecimal digits, which are enough for people to tell nodes apart.
impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0 >> 96)
    }
}
