//! Plans a query as a *lookup*: a few probes of indexes, and an ordinary plan that runs once over the rows they find.
//!
//! For `SELECT ... FROM manifests m JOIN routes r USING (route_id) WHERE m.parcel_id = 7`:
//!
//! ```text
//!   input 0: probe manifests where parcel_id = 7 ───────────────────┐
//!   input 1: probe routes where route_id is any route_id of input 0 ─┴─▶ the whole query, with its join and its filter
//! ```
//!
//! Invariant: each probe finds at least the rows that can affect the answer. The query still applies all its own
//! conditions, so finding more does no harm, and a lookup needs no semantics of its own. See `journal/lookups.md`.

mod access;
mod constraint;
mod describe;
mod narrow;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, IndexShape, NodeId, Operator, Ranking, Relation};
use deltaflow_model::{Chunk, CommitTime, Layout, SortKey, TableId, Type, Value, ViewId};
use deltaflow_scalar::Expr;

use self::narrow::{FirstRows, Narrowing};
use crate::Planner;
use crate::prepare::prepare;
use crate::ties::postpone_columns;

/// A query that can be answered by probing indexes. It holds for any values of the query's parameters.
#[derive(Debug)]
pub struct LookupPlan {
    /// The inputs, in the order in which they must be read.
    pub inputs: Vec<LookupInput>,
    /// The operators that compute the answer. Each table in it stands for the input whose position is its id.
    pub graph: Graph,
    /// The node of the answer.
    pub root: NodeId,
    /// The query's `LIMIT` and `OFFSET`, if a probe reads only the first rows of its range because of them.
    pub limit: Option<(u64, u64)>,
    /// Whether the query reads [the time](Expr::time_parameter).
    pub reads_time: bool,
}

/// The rows that stand for one mention of a table, a view or a list of values.
#[derive(Debug)]
pub enum LookupInput {
    /// Rows that the query lists.
    Constant(Chunk),
    /// Rows that a probe finds.
    Probe(Box<ProbePlan>),
}

/// How to make a [`Probe`](deltaflow_ir::Probe), given the parameters and the earlier inputs.
#[derive(Debug)]
pub struct ProbePlan {
    /// The table or view to read.
    pub source: LookupSource,
    /// The index to read it through.
    pub shape: IndexShape,
    /// The layout of each column of the source.
    pub layouts: Vec<Layout>,
    /// The type of each column of the source.
    pub types: Vec<Type>,
    /// The values that are wanted for each of the index's first few terms.
    pub prefix: Vec<KeyValues>,
    /// Where the range begins in the order of the index.
    pub start: Option<BoundPlan>,
    /// Where the range ends.
    pub end: Option<BoundPlan>,
    /// If only the rows at one end of the range are needed, whether those are the last ones.
    pub reads_backwards: Option<bool>,
    /// If the index then breaks ties in another way than the query, on how many of its terms the two orders agree.
    pub agreed_terms: Option<usize>,
    /// See [`Probe::placed_by`](deltaflow_ir::Probe::placed_by).
    pub placed_by: Option<Vec<usize>>,
}

/// What a probe reads.
#[derive(Clone, Copy, Debug)]
pub enum LookupSource {
    /// A table, whose indexes are on the workers.
    Table {
        /// The table's id.
        id: TableId,
        /// Whether every shard has all the table's rows.
        is_replicated: bool,
        /// When the table got its retention. At that very time a probe may still find the index that had the old one.
        retention_since: CommitTime,
    },
    /// A materialized view, whose indexes are in the gateway.
    View(ViewId),
}

/// The values that are wanted for one column. A null among them matches nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyValues {
    /// The values of these expressions, which read no column.
    Listed(Vec<Expr>),
    /// The values in one column of an earlier input. Columns of the same input are taken row by row.
    Column {
        /// The position of the input.
        input: usize,
        /// The position of the column in it.
        column: usize,
    },
}

/// One end of a range.
#[derive(Debug)]
pub struct BoundPlan {
    /// An expression, which reads no column, for each of some terms that follow the prefix.
    pub values: Vec<Expr>,
    /// Whether the rows that have those values are in the range.
    pub is_inclusive: bool,
    /// Which stored form of the first value is meant.
    pub form: BoundForm,
}

/// Where a bound lies among the [stored forms](deltaflow_scalar::stored_forms) of its value.
#[derive(Clone, Copy, Debug)]
pub enum BoundForm {
    /// At the form that it was given in.
    Given,
    /// Before all the others.
    Least,
    /// After all the others.
    Greatest,
}

impl LookupPlan {
    /// Plans `relation` as a lookup, or returns `None` if it reads some table or view in a way that no index serves.
    pub fn new(catalog: &Catalog, relation: &Relation) -> Option<Self> {
        Self::resuming(catalog, relation, &[])
    }

    /// Like [`Self::new`], for a query with a `LIMIT` whose conditions reject every row that sorts before `position`.
    /// That has a value for each of the first few terms of the query's order.
    pub fn resuming(catalog: &Catalog, relation: &Relation, position: &[Value]) -> Option<Self> {
        let mut reads_time = false;
        let relation = postpone_columns(relation).rewrite(|_, mut operator| {
            for expr in operator.exprs_mut() {
                reads_time |= expr.mentions_now();
                expr.replace_now(&Expr::time_parameter());
                *expr = std::mem::replace(expr, Expr::Now).fold();
            }
            operator.into()
        });
        let limit = outermost_limit(&relation);
        let first_rows = limit.map(|(order, ..)| FirstRows {
            order: order.to_vec(),
            position: position.to_vec(),
            ..FirstRows::default()
        });
        let (narrowed, inputs) = Narrowing::run(catalog, &relation, first_rows)?;
        let probes = || inputs.iter().filter_map(LookupInput::as_probe);
        probes().next()?;
        let is_limited = probes().any(|probe| probe.reads_backwards.is_some());
        let limit = limit.filter(|_| is_limited).map(|(_, limit, offset)| (limit, offset));
        let (graph, plans) = Planner::default().plan_unshared(prepare(&narrowed, None));
        Some(Self { inputs, graph, root: plans[0].rows.node, limit, reads_time })
    }
}

impl LookupInput {
    /// The probe, unless the input is a constant.
    pub fn as_probe(&self) -> Option<&ProbePlan> {
        if let Self::Probe(probe) = self { Some(probe) } else { None }
    }
}

/// The order, the limit and the offset of a `LIMIT` that has only projections above it.
fn outermost_limit(relation: &Relation) -> Option<(&[SortKey], u64, u64)> {
    match relation.operator() {
        Operator::Project { input, .. } => outermost_limit(input),
        Operator::Top { window, offset, limit: Some(limit), .. }
            if window.group.is_empty() && window.ranking == Ranking::RowNumber =>
        {
            Some((&window.order, *limit, *offset))
        }
        _ => None,
    }
}
