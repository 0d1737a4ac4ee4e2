//! A relation whose columns have names.

use std::collections::BTreeSet;

use deltaflow_ir::{Aggregate, JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Function};

/// Names one column throughout a statement. In an [`Expr`] it is a column number too large to be a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Variable(usize);

/// A relation under construction, with a variable that names each of its columns.
#[derive(Clone)]
pub(crate) struct LogicalRows {
    pub relation: Relation,
    /// The variable of each column, in the order of the columns.
    pub variables: Vec<Variable>,
}

impl Variable {
    const FIRST: usize = 1 << 30;

    pub(crate) fn nth(index: usize) -> Self {
        Self(index)
    }

    pub(crate) fn index(self) -> usize {
        self.0
    }

    /// The variable that a column number stands for, or `None` if the number is a position.
    pub(crate) fn from_column(column: usize) -> Option<Self> {
        column.checked_sub(Self::FIRST).map(Self)
    }

    /// The variable that `expr` reads, if `expr` is nothing but a reference to one.
    pub(crate) fn of(expr: &Expr) -> Option<Self> {
        if let Expr::Column(column, _) = expr { Self::from_column(*column) } else { None }
    }

    pub(crate) fn all_in(expr: &Expr) -> impl Iterator<Item = Self> + use<> {
        expr.columns().into_iter().filter_map(Self::from_column)
    }

    pub(crate) fn read(self, ty: Type) -> Expr {
        Expr::Column(Self::FIRST + self.0, ty)
    }
}

impl LogicalRows {
    /// One row of no columns, which is what a `SELECT` without `FROM` reads.
    pub(crate) fn unit() -> Self {
        Self {
            relation: Operator::Constant { types: Vec::new(), rows: vec![Vec::new()] }.into(),
            variables: Vec::new(),
        }
    }

    pub(crate) fn has(&self, variable: Variable) -> bool {
        self.variables.contains(&variable)
    }

    pub(crate) fn position(&self, variable: Variable) -> Option<usize> {
        self.variables.iter().position(|&own| own == variable)
    }

    /// Puts positions in place of the variables that these rows have.
    pub(crate) fn place(&self, expr: Expr) -> Expr {
        expr.remap(|column| Variable::from_column(column).and_then(|named| self.position(named)).unwrap_or(column))
    }

    pub(crate) fn place_aggregate(&self, mut call: Aggregate) -> Aggregate {
        call.exprs_mut().for_each(|expr| *expr = self.place(expr.clone()));
        call
    }

    pub(crate) fn filter(self, predicate: Expr) -> Self {
        if predicate == Expr::and([]) || predicate == Expr::boolean(true) {
            return self;
        }
        let predicate = self.place(predicate);
        Self { relation: self.relation.filter(predicate), ..self }
    }

    pub(crate) fn project(&self, exprs: impl IntoIterator<Item = Expr>) -> Relation {
        project(self.relation.clone(), exprs.into_iter().map(|expr| self.place(expr)).collect())
    }

    /// Appends a column for each of `exprs` that the relation lacks, and returns the position of each expression.
    pub(crate) fn with(&self, exprs: impl IntoIterator<Item = Expr>) -> (Relation, Vec<usize>) {
        let mut columns = self.relation.columns();
        let positions = exprs.into_iter().map(|expr| position_or_push(&mut columns, self.place(expr))).collect();
        (project(self.relation.clone(), columns), positions)
    }

    /// Keeps only the first `width` columns.
    pub(crate) fn truncate(mut self, width: usize) -> Self {
        self.variables.truncate(width);
        let columns = self.relation.columns().into_iter().take(width).collect();
        Self { relation: project(self.relation, columns), ..self }
    }
}

/// Projects `exprs`, without adding an operator if that would change nothing.
pub(crate) fn project(relation: Relation, exprs: Vec<Expr>) -> Relation {
    if exprs == relation.columns() { relation } else { relation.project(exprs) }
}

/// Joins two relations. An inner join with [`LogicalRows::unit`] becomes a filter of the other side.
pub(super) fn joined(left: Relation, right: Relation, kind: JoinType, on: Expr) -> Relation {
    let unit = LogicalRows::unit().relation;
    match kind {
        JoinType::Inner if left == unit => right.filter(on),
        JoinType::Inner if right == unit => left.filter(on),
        _ => left.join(right, kind, on),
    }
}

pub(crate) fn position_or_push<T: PartialEq>(list: &mut Vec<T>, wanted: T) -> usize {
    list.iter().position(|known| *known == wanted).unwrap_or_else(|| {
        list.push(wanted);
        list.len() - 1
    })
}

pub(crate) fn free_variables(relation: &Relation) -> BTreeSet<Variable> {
    relation.parts().into_iter().flat_map(expressions).flat_map(Variable::all_in).collect()
}

pub(crate) fn parts_reading_clock(relation: &Relation) -> usize {
    relation.parts().into_iter().filter(|part| expressions(part).into_iter().any(Expr::mentions_now)).count()
}

/// Whether some row might make the relation report an error.
pub(crate) fn can_fail(relation: &Relation) -> bool {
    let fails = |part: &Relation| {
        matches!(part.operator(), Operator::Recursion { .. }) || expressions(part).into_iter().any(Expr::can_fail)
    };
    relation.parts().into_iter().any(fails)
}

/// Whether the relation reads the value of a scalar subquery that may have several rows.
pub(super) fn may_find_several(relation: &Relation) -> bool {
    let raises = |part: &Expr| matches!(part, Expr::Call(Function::Raise(_), ..));
    relation.parts().into_iter().flat_map(expressions).any(|expr| expr.any(&raises))
}

/// The expressions of the relation's own operator.
pub(super) fn expressions(relation: &Relation) -> Vec<&Expr> {
    match relation.operator() {
        Operator::Filter { predicate, .. } | Operator::Join { on: predicate, .. } => vec![predicate],
        Operator::Project { exprs, .. } => exprs.iter().collect(),
        Operator::Recursion { on, next, .. } => std::iter::once(on).chain(next).collect(),
        Operator::Aggregate { aggregates, .. } => {
            aggregates.iter().flat_map(|aggregate| aggregate.filter.iter().chain([&aggregate.argument])).collect()
        }
        _ => Vec::new(),
    }
}
