//! Adds the columns of window functions, each with the cheapest operator that can compute it.

use deltaflow_ir::{Aggregate, Edge, Fold, Framed, Framing, JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::Expr;

use super::equality::identical;
use super::{LogicalRows, Variable, position_or_push, project};

/// The `PARTITION BY` and `ORDER BY` of a window. The `column` of each sort key is unused.
#[derive(Clone, PartialEq)]
pub(crate) struct Over {
    pub partition: Vec<Expr>,
    pub order: Vec<(Expr, SortKey)>,
}

/// One of the simple calls that every window function is expressed in.
#[derive(Clone, PartialEq)]
pub(crate) enum AnalyticCall {
    Rank(Ranking),
    /// An aggregate over the whole partition.
    Total(Aggregate),
    Aggregate(Aggregate, FrameBounds),
    /// The value in the frame's row at the given index, or in its last row if there is no index.
    Pick(Expr, Option<u32>, FrameBounds),
}

/// The start and the end of a frame.
pub(crate) type FrameBounds = [FrameBound; 2];

#[derive(Clone, PartialEq)]
pub(crate) enum FrameBound {
    Fixed(Edge),
    /// Like [`Edge::Value`], with expressions in place of columns.
    Value {
        of: Expr,
        bound: Expr,
    },
}

/// Collects the input columns and the calls of one window operator.
struct WindowBuilder<'a> {
    rows: &'a LogicalRows,
    columns: Vec<Expr>,
    calls: Vec<Framed>,
}

impl Over {
    pub(crate) fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.partition.iter_mut().chain(self.order.iter_mut().map(|(expr, _)| expr))
    }

    /// Adds a column for each of `calls`, which all break ties in the same way. None may be an [`AnalyticCall::Total`].
    pub(crate) fn add(&self, rows: LogicalRows, calls: &[(Variable, AnalyticCall)]) -> LogicalRows {
        let mut builder = WindowBuilder { rows: &rows, columns: rows.relation.columns(), calls: Vec::new() };
        let group = self.partition.iter().map(|key| builder.column(key.clone().canonical())).collect();
        let order =
            self.order.iter().map(|(expr, key)| SortKey { column: builder.column(expr.clone().canonical()), ..*key });
        let order = order.collect();
        let values: Vec<Expr> = calls.iter().map(|(_, call)| builder.value(call)).collect();

        let input = project(rows.relation.clone(), builder.columns);
        let values = values.into_iter().map(|value| value.remap(|call| input.width() + call));
        let columns = rows.relation.columns().into_iter().chain(values).collect();
        let extended = match calls {
            // A single ranking gets its own operator, which the planner turns into a top-k if only the first places are
            // wanted.
            &[(_, AnalyticCall::Rank(ranking))] => {
                Operator::Number { input, window: Window { group, order, ranking } }.into()
            }
            _ => input.framed(Framing { group, order, calls: builder.calls }),
        };
        let variables = rows.variables.iter().copied().chain(calls.iter().map(|(variable, _)| *variable)).collect();
        LogicalRows { relation: project(extended, columns), variables }
    }

    /// Joins `rows` to the `totals` of each partition of `source`, which has the same rows and perhaps fewer columns.
    pub(crate) fn add_totals(
        &self,
        rows: LogicalRows,
        source: &LogicalRows,
        totals: Vec<(Variable, Aggregate)>,
    ) -> LogicalRows {
        let keys = || self.partition.iter().cloned().map(Expr::canonical);
        let (variables, calls): (Vec<Variable>, Vec<Aggregate>) = totals.into_iter().unzip();
        let (input, group) = source.with(keys());
        let totals = input.aggregate(group, calls.into_iter().map(|call| source.place_aggregate(call)).collect());
        let width = rows.variables.len();
        let on = keys().zip(width..).map(|(key, at)| identical(rows.place(key.clone()), Expr::Column(at, key.ty())));
        let joined = rows.relation.clone().join(totals, JoinType::Inner, Expr::and(on));
        let kept = (0..width).chain(width + self.partition.len()..joined.width());
        LogicalRows { relation: Relation::select(joined, kept), variables: [rows.variables, variables].concat() }
    }
}

impl AnalyticCall {
    pub(crate) fn ty(&self) -> Type {
        match self {
            Self::Rank(_) => Type::Int8,
            Self::Total(call) | Self::Aggregate(call, _) => call.ty(),
            Self::Pick(value, ..) => value.ty(),
        }
    }

    pub(crate) fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        let (mut exprs, frame): (Vec<&mut Expr>, &mut [FrameBound]) = match self {
            Self::Rank(_) => (Vec::new(), &mut []),
            Self::Total(call) => (call.exprs_mut().collect(), &mut []),
            Self::Aggregate(call, frame) => (call.exprs_mut().collect(), frame),
            Self::Pick(value, _, frame) => (vec![value], frame),
        };
        for bound in frame {
            if let FrameBound::Value { of, bound } = bound {
                exprs.extend([of, bound]);
            }
        }
        exprs
    }
}

impl WindowBuilder<'_> {
    /// The expression for a call's value. Its column `i` stands for the result of the operator's call `i`.
    fn value(&mut self, call: &AnalyticCall) -> Expr {
        match call {
            AnalyticCall::Rank(ranking) => self.call(Framed::ranking(*ranking)),
            AnalyticCall::Total(_) => unreachable!("totals are joined"),
            AnalyticCall::Aggregate(call, frame) => {
                deltaflow_plan::aggregate_over_frame(call, |fold, of| self.fold(fold, of, frame))
            }
            AnalyticCall::Pick(value, None, frame) => {
                self.fold(|column| Fold::Last { column, marker: None }, value.clone(), frame)
            }
            &AnalyticCall::Pick(ref value, Some(index), ref frame) => {
                self.fold(|column| Fold::Nth { column, index }, value.clone(), frame)
            }
        }
    }

    fn fold(&mut self, fold: impl Fn(usize) -> Fold, of: Expr, frame: &FrameBounds) -> Expr {
        let [start, end] = frame.clone().map(|bound| match bound {
            FrameBound::Fixed(edge) => edge,
            FrameBound::Value { of, bound } => Edge::Value { of: self.column(of), bound: self.column(bound) },
        });
        let fold = fold(self.column(of));
        self.call(Framed { fold, start, end })
    }

    fn call(&mut self, call: Framed) -> Expr {
        let types: Vec<Type> = self.columns.iter().map(Expr::ty).collect();
        Expr::Column(position_or_push(&mut self.calls, call), call.fold.ty(&types))
    }

    fn column(&mut self, expr: Expr) -> usize {
        position_or_push(&mut self.columns, self.rows.place(expr))
    }
}
