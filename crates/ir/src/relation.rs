//! The logical plan: what a query means, as relational algebra over numbered columns.
//!
//! A relation is immutable, and may be the input of many others. It is identified by a digest of its content, so comparing,
//! hashing and serialising one take time in proportion to its distinct parts, however often each is mentioned.
//!
//! Grouping, `DISTINCT` and the set operations compare values by representation, and to them null equals null.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use deltaflow_model::{SortKey, Table, Type, Value, ViewId};
use deltaflow_scalar::{Expr, work};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::digest::digest;
use crate::{Aggregate, Framing, Ranking};

/// The units of [work] charged for visiting one operator of a relation, which takes a few lookups in hash tables.
const VISIT_UNITS: usize = 40;

/// A logical plan for a multiset of rows. Build one with `Operator::into`, or with methods such as [`Self::filter`].
#[derive(Clone, Debug)]
pub struct Relation(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    operator: Operator,
    types: Vec<Type>,
    digest: u128,
    height: usize,
}

/// One step of a logical plan. `R` is how it refers to its inputs: as relations, or as positions when serialized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operator<R = Relation> {
    /// The rows of a table, with the columns that it had when the query was bound.
    Table(Arc<Table>),
    /// A materialized view. Plain views are inlined by the binder.
    View {
        /// The view's id in the catalog.
        id: ViewId,
        /// The type of each column of the view.
        types: Vec<Type>,
    },
    /// A fixed set of rows, as in `VALUES`.
    Constant {
        /// The type of each column.
        types: Vec<Type>,
        /// The rows, each with one value for each type.
        rows: Vec<Vec<Value>>,
    },
    /// The rows for which `predicate` is true.
    Filter {
        /// The rows to filter.
        input: R,
        /// A boolean expression over the input's columns.
        predicate: Expr,
    },
    /// One output row for each input row.
    Project {
        /// The rows to project.
        input: R,
        /// An expression over the input's columns for each output column.
        exprs: Vec<Expr>,
    },
    /// Matches the rows of two inputs.
    Join {
        /// The input whose columns come first.
        left: R,
        /// The input whose columns come second.
        right: R,
        /// What becomes of rows with and without a match.
        kind: JoinType,
        /// The join condition, which reads the left row's columns followed by the right row's.
        on: Expr,
    },
    /// For each group, its `keys` followed by its `aggregates`. With no keys there is always exactly one row.
    Aggregate {
        /// The rows to group.
        input: R,
        /// The columns of `GROUP BY`.
        keys: Vec<usize>,
        /// The aggregate calls, over the input's columns.
        aggregates: Vec<Aggregate>,
    },
    /// One copy of each row.
    Distinct {
        /// The rows, which may have duplicates.
        input: R,
    },
    /// The rows whose rank in their group is above `offset`, and at most `offset + limit`.
    Top {
        /// The rows to choose from.
        input: R,
        /// How rows are grouped and ranked.
        window: Window,
        /// How many ranks to skip in each group.
        offset: u64,
        /// How many ranks to keep after the offset, or `None` for all.
        limit: Option<u64>,
    },
    /// Each row followed by its rank in its group, a `bigint` from 1.
    Number {
        /// The rows to rank.
        input: R,
        /// How rows are grouped and ranked.
        window: Window,
    },
    /// The rows of all the inputs, as `UNION ALL` gives them.
    Union {
        /// At least one input. All have the same column layouts.
        inputs: Vec<R>,
    },
    /// The SQL operation `EXCEPT`.
    Except {
        /// The rows to start from.
        left: R,
        /// The rows to remove, with the same column layouts as `left`.
        right: R,
        /// Whether duplicates are counted, as in `EXCEPT ALL`.
        all: bool,
    },
    /// The SQL operation `INTERSECT`.
    Intersect {
        /// The first input, which gives the result its types.
        left: R,
        /// The second input, with the same column layouts as `left`.
        right: R,
        /// Whether duplicates are counted, as in `INTERSECT ALL`.
        all: bool,
    },
    /// Each row followed by the values of some window functions.
    Frames {
        /// The rows that the functions read.
        input: R,
        /// The window and its functions.
        framing: Framing,
    },
    /// Each row once for each `bigint` from 1 up to one of its columns, followed by that number.
    Series {
        /// The rows to repeat.
        input: R,
        /// The column that holds the last number of the series.
        count: usize,
    },
    /// `WITH RECURSIVE`: the seed rows, and every row that can be reached from them by following edges.
    Recursion {
        /// The non-recursive term.
        seed: R,
        /// The rows that the recursive term joins with the result so far.
        edges: R,
        /// Whether an edge leads from a row. It reads the row's columns followed by the edge's.
        on: Expr,
        /// The columns of the next row, over the same columns as `on`.
        next: Vec<Expr>,
        /// Whether a row counts once for each path to it (`UNION ALL`), rather than once in total (`UNION`).
        all: bool,
    },
}

/// The kinds of logical join. The binder writes a right join as a left join with its sides swapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinType {
    /// Each pair of rows that match.
    Inner,
    /// The matching pairs, and each unmatched left row padded with nulls.
    Left,
    /// The matching pairs, and each unmatched row of either side padded with nulls.
    Full,
    /// The left rows that have a match, with the left columns only.
    Semi,
    /// The left rows that have no match, with the left columns only.
    Anti,
}

/// How to rank each row among the rows of its group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The columns that define a group. With none, all rows are in one group.
    pub group: Vec<usize>,
    /// The order within a group.
    pub order: Vec<SortKey>,
    /// How tied rows are ranked.
    pub ranking: Ranking,
}

impl Relation {
    /// The operator at the root of the relation.
    pub fn operator(&self) -> &Operator {
        &self.0.operator
    }

    /// The type of each output column.
    pub fn types(&self) -> &[Type] {
        &self.0.types
    }

    /// The number of output columns.
    pub fn width(&self) -> usize {
        self.0.types.len()
    }

    /// The most operators on a path from this one down to a table, a view or a constant, counting both ends.
    pub fn height(&self) -> usize {
        self.0.height
    }

    /// An expression that reads one output column.
    pub fn column(&self, index: usize) -> Expr {
        Expr::Column(index, self.0.types[index])
    }

    /// An expression for each output column, in order.
    pub fn columns(&self) -> Vec<Expr> {
        work::spend(self.width() * size_of::<Expr>());
        (0..self.width()).map(|index| self.column(index)).collect()
    }

    /// Keeps the rows for which `predicate` is true.
    pub fn filter(self, predicate: Expr) -> Self {
        Operator::Filter { input: self, predicate }.into()
    }

    /// Replaces the columns with the values of `exprs`.
    pub fn project(self, exprs: Vec<Expr>) -> Self {
        Operator::Project { input: self, exprs }.into()
    }

    /// The rows of `table` with all its columns, but without its [tombstones](deltaflow_model::Versioning).
    pub fn of_table(table: &Arc<Table>) -> Self {
        let stored = Self::from(Operator::Table(table.clone()));
        match table.versioning {
            Some(versioning) => stored.clone().filter(stored.column(versioning.mark).test_null()),
            None => stored,
        }
    }

    /// The rows of `table` as users know them, which is also without the hidden column.
    pub fn of_visible_table(table: &Arc<Table>) -> Self {
        let rows = Self::of_table(table);
        if table.versioning.is_some() { rows.select(table.visible_columns()) } else { rows }
    }

    /// Whether `now()` occurs anywhere in the relation.
    pub fn mentions_now(&self) -> bool {
        self.parts().into_iter().flat_map(|part| part.operator().exprs()).any(|expr| expr.mentions_now())
    }

    /// Keeps only these columns, in this order.
    pub fn select(self, columns: impl IntoIterator<Item = usize>) -> Self {
        let exprs = columns.into_iter().map(|index| self.column(index)).collect();
        self.project(exprs)
    }

    /// Appends a column for each of `exprs`.
    pub fn extend(self, exprs: impl IntoIterator<Item = Expr>) -> Self {
        let exprs = self.columns().into_iter().chain(exprs).collect();
        self.project(exprs)
    }

    /// Joins with `right`. The condition `on` reads this relation's columns followed by those of `right`.
    pub fn join(self, right: Self, kind: JoinType, on: Expr) -> Self {
        Operator::Join { left: self, right, kind, on }.into()
    }

    /// Groups by the columns `keys`. The result has the keys followed by the `aggregates`.
    pub fn aggregate(self, keys: Vec<usize>, aggregates: Vec<Aggregate>) -> Self {
        Operator::Aggregate { input: self, keys, aggregates }.into()
    }

    /// Removes duplicate rows.
    pub fn distinct(self) -> Self {
        Operator::Distinct { input: self }.into()
    }

    /// Appends a column for each window function in `framing`.
    pub fn framed(self, framing: Framing) -> Self {
        Operator::Frames { input: self, framing }.into()
    }

    /// The materialized views that the relation reads directly.
    pub fn views(&self) -> impl Iterator<Item = ViewId> {
        self.parts().into_iter().filter_map(|part| match part.operator() {
            Operator::View { id, .. } => Some(*id),
            _ => None,
        })
    }

    /// A cryptographic hash of the whole relation, so only equal relations have equal digests. The names in a table are
    /// left out, so a view keeps its plan when they change.
    pub fn digest(&self) -> u128 {
        self.0.digest
    }

    /// Rebuilds the relation from the leaves up. `rewriter` gets each original part together with that part's operator
    /// over the already rewritten inputs, and returns the part's replacement.
    pub fn rewrite(&self, mut rewriter: impl FnMut(&Self, Operator) -> Self) -> Self {
        let mut rewritten: HashMap<&Self, Self> = HashMap::new();
        for part in self.parts() {
            let operator = part.operator().map_inputs(|input| rewritten[input].clone());
            rewritten.insert(part, rewriter(part, operator));
        }
        rewritten[self].clone()
    }

    /// This relation and every relation below it. Each comes once, after its inputs.
    pub fn parts(&self) -> Vec<&Self> {
        let mut order = Vec::new();
        let mut seen = HashSet::new();
        let mut stack = vec![(self, false)];
        while let Some((part, inputs_done)) = stack.pop() {
            work::spend(VISIT_UNITS);
            if inputs_done {
                order.push(part);
            } else if seen.insert(part.0.digest) {
                stack.push((part, true));
                stack.extend(part.operator().inputs().into_iter().rev().map(|input| (input, false)));
            }
        }
        order
    }
}

impl Window {
    /// A window that ranks first the row of each group with the smallest non-null value of `column`, or with the
    /// largest if `descending`.
    pub fn extreme(group: Vec<usize>, column: usize, descending: bool) -> Self {
        Self { group, order: vec![SortKey { column, descending, nulls_first: false }], ranking: Ranking::RowNumber }
    }

    /// The columns of the group and of the order.
    pub fn keys(&self) -> BTreeSet<usize> {
        self.group.iter().copied().chain(self.order.iter().map(|key| key.column)).collect()
    }
}

impl<R> Operator<R> {
    /// The operator's inputs, from left to right.
    pub fn inputs(&self) -> Vec<&R> {
        match self {
            Self::Table(_) | Self::View { .. } | Self::Constant { .. } => Vec::new(),
            Self::Filter { input, .. } | Self::Project { input, .. } | Self::Aggregate { input, .. } => vec![input],
            Self::Distinct { input } | Self::Top { input, .. } | Self::Number { input, .. } => vec![input],
            Self::Join { left, right, .. } | Self::Except { left, right, .. } => vec![left, right],
            Self::Intersect { left, right, .. } => vec![left, right],
            Self::Union { inputs } => inputs.iter().collect(),
            Self::Frames { input, .. } | Self::Series { input, .. } => vec![input],
            Self::Recursion { seed, edges, .. } => vec![seed, edges],
        }
    }

    /// A copy of the operator in which `f` has replaced each input.
    pub fn map_inputs<S>(&self, mut f: impl FnMut(&R) -> S) -> Operator<S> {
        match self {
            Self::Table(table) => Operator::Table(table.clone()),
            Self::View { id, types } => Operator::View { id: *id, types: types.clone() },
            Self::Constant { types, rows } => Operator::Constant { types: types.clone(), rows: rows.clone() },
            Self::Filter { input, predicate } => Operator::Filter { input: f(input), predicate: predicate.clone() },
            Self::Project { input, exprs } => Operator::Project { input: f(input), exprs: exprs.clone() },
            Self::Join { left, right, kind, on } => {
                Operator::Join { left: f(left), right: f(right), kind: *kind, on: on.clone() }
            }
            Self::Aggregate { input, keys, aggregates } => {
                Operator::Aggregate { input: f(input), keys: keys.clone(), aggregates: aggregates.clone() }
            }
            Self::Distinct { input } => Operator::Distinct { input: f(input) },
            Self::Top { input, window, offset, limit } => {
                Operator::Top { input: f(input), window: window.clone(), offset: *offset, limit: *limit }
            }
            Self::Number { input, window } => Operator::Number { input: f(input), window: window.clone() },
            Self::Frames { input, framing } => Operator::Frames { input: f(input), framing: framing.clone() },
            Self::Series { input, count } => Operator::Series { input: f(input), count: *count },
            Self::Recursion { seed, edges, on, next, all } => {
                Operator::Recursion { seed: f(seed), edges: f(edges), on: on.clone(), next: next.clone(), all: *all }
            }
            Self::Union { inputs } => Operator::Union { inputs: inputs.iter().map(f).collect() },
            Self::Except { left, right, all } => Operator::Except { left: f(left), right: f(right), all: *all },
            Self::Intersect { left, right, all } => Operator::Intersect { left: f(left), right: f(right), all: *all },
        }
    }
}

impl Operator {
    /// The total length of the string literals in the operator's expressions.
    pub fn literal_bytes(&self) -> usize {
        self.exprs().into_iter().map(Expr::literal_bytes).sum()
    }

    /// The expressions that the operator evaluates.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Self::Filter { predicate, .. } | Self::Join { on: predicate, .. } => vec![predicate],
            Self::Project { exprs, .. } => exprs.iter().collect(),
            Self::Recursion { on, next, .. } => std::iter::once(on).chain(next).collect(),
            Self::Aggregate { aggregates, .. } => aggregates.iter().flat_map(Aggregate::exprs).collect(),
            _ => Vec::new(),
        }
    }

    /// The same expressions as [`exprs`](Self::exprs), for rewriting.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Filter { predicate, .. } | Self::Join { on: predicate, .. } => vec![predicate],
            Self::Project { exprs, .. } => exprs.iter_mut().collect(),
            Self::Recursion { on, next, .. } => std::iter::once(on).chain(next).collect(),
            Self::Aggregate { aggregates, .. } => aggregates.iter_mut().flat_map(Aggregate::exprs_mut).collect(),
            _ => Vec::new(),
        }
    }

    /// The bytes that say what the operator computes, given the digest of each input.
    fn identity(&self, digest_of: impl FnMut(&Relation) -> u128) -> Vec<u8> {
        deltaflow_tagged::encode(&match self {
            Self::Table(table) => Operator::Table(Arc::new(table.anonymous())),
            _ => self.map_inputs(digest_of),
        })
    }

    /// Whether [`Self::types`] can be computed without a panic. A deserialized operator may be malformed.
    fn has_types(&self) -> bool {
        match self {
            Self::Aggregate { input, keys, aggregates } => {
                keys.iter().all(|&key| key < input.width())
                    && aggregates.iter().all(|call| call.function.result_type(call.argument.ty()).is_some())
            }
            Self::Frames { input, framing } => framing.columns().into_iter().all(|column| column < input.width()),
            Self::Union { inputs } => !inputs.is_empty(),
            _ => true,
        }
    }

    fn types(&self) -> Vec<Type> {
        match self {
            Self::Table(table) => table.fields.iter().map(|field| field.ty).collect(),
            Self::View { types, .. } | Self::Constant { types, .. } => types.clone(),
            Self::Project { exprs, .. } => exprs.iter().map(Expr::ty).collect(),
            Self::Join { left, right, kind: JoinType::Inner | JoinType::Left | JoinType::Full, .. } => {
                [left.types(), right.types()].concat()
            }
            Self::Aggregate { input, keys, aggregates } => {
                keys.iter().map(|&key| input.types()[key]).chain(aggregates.iter().map(Aggregate::ty)).collect()
            }
            Self::Frames { input, framing } => input
                .types()
                .iter()
                .copied()
                .chain(framing.calls.iter().map(|call| call.fold.ty(input.types())))
                .collect(),
            Self::Number { input, .. } | Self::Series { input, .. } => [input.types(), &[Type::Int8]].concat(),
            _ => self.inputs()[0].types().to_vec(),
        }
    }
}

impl From<Operator> for Relation {
    fn from(operator: Operator) -> Self {
        let content = operator.identity(Self::digest);
        let types = operator.types();
        work::spend(size_of::<Inner>() + size_of_val(&*types) + content.len());
        if let Operator::Constant { rows, .. } = &operator {
            work::spend(rows.len() * (1 + types.len()) * size_of::<Value>());
        }
        let height = 1 + operator.inputs().into_iter().map(Self::height).max().unwrap_or(0);
        Self(Arc::new(Inner { types, height, digest: digest(&content), operator }))
    }
}

/// Dropping a relation drops its inputs recursively. Inlined views may be thousands deep, so the stack grows on demand.
impl Drop for Inner {
    fn drop(&mut self) {
        let operator = std::mem::replace(&mut self.operator, Operator::Union { inputs: Vec::new() });
        stacker::maybe_grow(256 << 10, 2 << 20, || drop(operator));
    }
}

impl PartialEq for Relation {
    fn eq(&self, other: &Self) -> bool {
        self.0.digest == other.0.digest
    }
}

impl Eq for Relation {}

impl Hash for Relation {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.digest.hash(state);
    }
}

/// A relation is serialized as the list of its parts, each of which names its inputs by their positions in the list.
impl Serialize for Relation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let parts = self.parts();
        let positions: HashMap<&Self, usize> = parts.iter().copied().zip(0..).collect();
        serializer.collect_seq(parts.iter().map(|part| part.operator().map_inputs(|input| positions[input])))
    }
}

impl<'de> Deserialize<'de> for Relation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut parts: Vec<Self> = Vec::new();
        for operator in Vec::<Operator<usize>>::deserialize(deserializer)? {
            if operator.inputs().into_iter().any(|&input| input >= parts.len()) {
                return Err(D::Error::custom("a relation comes before its input"));
            }
            let operator = operator.map_inputs(|&input| parts[input].clone());
            if !operator.has_types() {
                return Err(D::Error::custom("a relation does not fit its input"));
            }
            parts.push(operator.into());
        }
        parts.pop().ok_or_else(|| D::Error::custom("a relation has no parts"))
    }
}
