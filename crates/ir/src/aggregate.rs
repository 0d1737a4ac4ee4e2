//! The aggregate functions, and the types that PostgreSQL gives them.

use deltaflow_model::Type;
use deltaflow_scalar::Expr;
use serde::{Deserialize, Serialize};

use crate::Percentile;

/// One call of an aggregate function. Its expressions read the input of the aggregation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// The function that is called.
    pub function: AggregateFunction,
    /// The value to aggregate. Rows for which it is null are skipped. `count(*)` has a non-null literal here.
    pub argument: Expr,
    /// Whether equal values count once, as in `count(DISTINCT x)`.
    pub distinct: bool,
    /// The condition of a `FILTER (WHERE ...)` clause, if the call has one.
    pub filter: Option<Expr>,
}

/// The aggregate functions that the planner knows. The binder expresses all others in terms of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// The number of non-null values.
    Count,
    /// The sum of the values, or null if there are none.
    Sum,
    /// The arithmetic mean of the values, or null if there are none.
    Avg,
    /// The smallest value.
    Min,
    /// The largest value.
    Max,
    /// Whether every value is true.
    BoolAnd,
    /// Whether any value is true.
    BoolOr,
    /// Collects the values into a [list](deltaflow_scalar::list).
    List,
    /// The sum of partial counts or partial sums of integers, as a `bigint`. Only the planner uses it.
    Total,
    /// The value at a position in the order of the values.
    Percentile(Percentile),
    /// The most frequent value.
    Mode {
        /// Whether the greatest of several equally frequent values is chosen, rather than the least.
        descending: bool,
    },
}

impl Aggregate {
    /// A call without `DISTINCT` or `FILTER`.
    pub fn new(function: AggregateFunction, argument: Expr) -> Self {
        Self { function, argument, distinct: false, filter: None }
    }

    /// The call `count(*)`.
    pub fn count_rows() -> Self {
        Self::new(AggregateFunction::Count, Expr::Literal(1.into(), Type::Bool))
    }

    /// An expression that is the argument for rows that pass the filter, and null for the others.
    pub fn filtered_argument(&self) -> Expr {
        match &self.filter {
            Some(filter) => {
                Expr::Case(vec![(filter.clone(), self.argument.clone())], Box::new(Expr::null(self.argument.ty())))
            }
            None => self.argument.clone(),
        }
    }

    /// The call's argument, followed by its filter if it has one.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        std::iter::once(&self.argument).chain(&self.filter)
    }

    /// The same expressions as [`exprs`](Self::exprs), for rewriting.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        std::iter::once(&mut self.argument).chain(&mut self.filter)
    }

    /// The type of the call's result.
    pub fn ty(&self) -> Type {
        self.function.result_type(self.argument.ty()).expect("the binder checks an aggregate's argument")
    }
}

impl AggregateFunction {
    /// The type of the function's result, or `None` if the function takes no argument of this type.
    pub fn result_type(self, argument: Type) -> Option<Type> {
        use Type::{Bool, Float4, Float8, Int2, Int4, Int8, Interval, Numeric, Text, Varchar};
        match (self, argument) {
            (Self::Count, _) | (Self::Sum, Int2 | Int4) => Some(Int8),
            (Self::Sum, Int8 | Numeric(_)) | (Self::Avg, Int2 | Int4 | Int8 | Numeric(_)) => Some(Numeric(None)),
            (Self::Sum, Float4 | Float8 | Interval) | (Self::Avg, Interval) => Some(argument),
            (Self::Avg, Float4 | Float8) => Some(Float8),
            (Self::BoolAnd | Self::BoolOr, Bool) => Some(Bool),
            (Self::Sum | Self::Avg | Self::BoolAnd | Self::BoolOr, _) | (Self::Min | Self::Max, Bool) => None,
            (Self::Total, _) => (argument == Int8).then_some(Int8),
            (Self::List, _) => Some(Text),
            (Self::Min | Self::Max, Varchar(_)) => Some(Text),
            (Self::Min | Self::Max | Self::Percentile(_) | Self::Mode { .. }, _) => Some(argument),
        }
    }
}
