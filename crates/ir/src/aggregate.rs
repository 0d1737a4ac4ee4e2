//! The aggregate functions, and the types that PostgreSQL gives them.

use deltaflow_model::Type;
use deltaflow_scalar::Expr;
use serde::{Deserialize, Serialize};

/// One call of an aggregate function. Its expressions read the input of the aggregation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// Rows for which it is null are skipped. `count(*)` counts any literal but null.
    pub argument: Expr,
    pub distinct: bool,
    pub filter: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    BoolAnd,
    BoolOr,
    /// The [list](deltaflow_scalar::list) of some entries.
    List,
}

impl Aggregate {
    pub fn new(function: AggregateFunction, argument: Expr) -> Self {
        Self { function, argument, distinct: false, filter: None }
    }

    /// `count(*)`.
    pub fn count_rows() -> Self {
        Self::new(AggregateFunction::Count, Expr::Literal(1.into(), Type::Bool))
    }

    /// The argument, or null for a row that the filter rejects.
    pub fn filtered_argument(&self) -> Expr {
        match &self.filter {
            Some(filter) => {
                Expr::Case(vec![(filter.clone(), self.argument.clone())], Box::new(Expr::null(self.argument.ty())))
            }
            None => self.argument.clone(),
        }
    }

    /// Its argument, and its filter if it has one.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        std::iter::once(&self.argument).chain(&self.filter)
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        std::iter::once(&mut self.argument).chain(&mut self.filter)
    }

    pub fn ty(&self) -> Type {
        self.function.result_type(self.argument.ty()).expect("the binder checks an aggregate's argument")
    }
}

impl AggregateFunction {
    /// `None` if it takes no argument of this type.
    pub fn result_type(self, argument: Type) -> Option<Type> {
        use Type::{Bool, Float4, Float8, Int2, Int4, Int8, Interval, Numeric, Text, Varchar};
        match (self, argument) {
            (Self::Count, _) | (Self::Sum, Int2 | Int4) => Some(Int8),
            (Self::Sum, Int8 | Numeric(_)) | (Self::Avg, Int2 | Int4 | Int8 | Numeric(_)) => Some(Numeric(None)),
            (Self::Sum, Float4 | Float8 | Interval) | (Self::Avg, Interval) => Some(argument),
            (Self::Avg, Float4 | Float8) => Some(Float8),
            (Self::BoolAnd | Self::BoolOr, Bool) => Some(Bool),
            (Self::Sum | Self::Avg | Self::BoolAnd | Self::BoolOr, _) | (Self::Min | Self::Max, Bool) => None,
            (Self::List, _) => Some(Text),
            (Self::Min | Self::Max, Varchar(_)) => Some(Text),
            (Self::Min | Self::Max, _) => Some(argument),
        }
    }
}
