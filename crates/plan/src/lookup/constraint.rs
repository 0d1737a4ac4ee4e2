//! The conditions on single columns that a probe can use, and how they are found in a query's predicates.

use deltaflow_model::Type;
use deltaflow_scalar::stored_forms::has_adjacent_forms;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::KeyValues;
use crate::exprs::{as_equality, conjuncts};

/// A condition on one column. A row that does not meet it cannot affect the answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Constraint {
    pub(super) column: usize,
    pub(super) test: ColumnTest,
}

/// What a column's value must be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum ColumnTest {
    /// One of these values, and not null.
    Among(KeyValues),
    /// Less or greater than a value that reads no column, and not null.
    Bounded(Comparison, Expr),
    /// The same as the value of another column.
    Equals { other: usize, nulls_match: bool },
}

impl Constraint {
    /// The constraints that `predicate` implies.
    pub(super) fn of(predicate: &Expr) -> Vec<Self> {
        conjuncts([predicate.clone()]).iter().flat_map(Self::of_term).collect()
    }

    /// The same constraint with its columns renumbered, unless `to` gives `None` for one of them.
    pub(super) fn moved(&self, to: impl Fn(usize) -> Option<usize>) -> Option<Self> {
        let test = match self.test {
            ColumnTest::Equals { other, nulls_match } => ColumnTest::Equals { other: to(other)?, nulls_match },
            ref test => test.clone(),
        };
        Some(Self { column: to(self.column)?, test })
    }

    /// Whether the constraint compares the column with values, which rules out null.
    pub(super) fn has_values(&self) -> bool {
        !matches!(self.test, ColumnTest::Equals { .. })
    }

    fn of_term(term: &Expr) -> Vec<Self> {
        if let Some((left, right, nulls_match)) = as_equality(term)
            && let Some((left, right)) = left.stored_column().zip(right.stored_column())
        {
            let equals = |column, other| Self { column, test: ColumnTest::Equals { other, nulls_match } };
            return vec![equals(left, right), equals(right, left)];
        }
        match listed_values(term) {
            Some((column, values)) => Self::among(column, values).unwrap_or_default(),
            None => Vec::from_iter(Self::bound(term)),
        }
    }

    /// The constraints by which `compared` equals one of the `values`. If the column may have a value in any of its forms, they
    /// give the range that has all those values.
    fn among(compared: &Expr, values: Vec<Expr>) -> Option<Vec<Self>> {
        let stored = compared.in_any_form();
        let column = stored.stored_column()?;
        let listed = |values| vec![Self { column, test: ColumnTest::Among(KeyValues::Listed(values)) }];
        let end = |comparison, extreme| {
            let value =
                if let [only] = &values[..] { only.clone() } else { Expr::Call(extreme, values.clone(), stored.ty()) };
            Self { column, test: ColumnTest::Bounded(comparison, value.fold()) }
        };
        Some(match stored.ty() {
            _ if compared.stored_column().is_some() => listed(values),
            _ if !values.iter().all(|value| has_adjacent_forms(value.ty())) => return None,
            Type::Numeric(Some((_, scale))) => {
                listed(values.into_iter().map(|value| value.with_scale(Expr::bigint(scale.into())).fold()).collect())
            }
            _ => vec![end(Comparison::Ge, Function::Least), end(Comparison::Le, Function::Greatest)],
        })
    }

    /// Recognizes `column < value` and the like, for a type that is stored in the order of that comparison.
    fn bound(term: &Expr) -> Option<Self> {
        let (column, comparison, value) = compared(term)?;
        let is_ordered = column.clone().canonical() == *column || has_adjacent_forms(column.ty());
        let is_range = !matches!(comparison, Comparison::Eq | Comparison::Ne);
        // A page's cursor gives a `bytea`, which is compared with the very form that the column has.
        let column = if has_adjacent_forms(value.ty()) { column.in_any_form() } else { column }.stored_column()?;
        (is_ordered && is_range).then(|| Self { column, test: ColumnTest::Bounded(comparison, value.clone()) })
    }
}

/// Adds what follows from the equalities among `constraints`: with `a = b` and `a < 5`, also `b < 5`.
pub(super) fn with_implied(mut constraints: Vec<Constraint>) -> Vec<Constraint> {
    /// No query that is worth a lookup has more, and the search is quadratic.
    const MAX_CONSTRAINTS: usize = 256;
    let mut next = 0;
    while let Some(known) = constraints.get(next).filter(|_| constraints.len() < MAX_CONSTRAINTS).cloned() {
        next += 1;
        let implied = constraints.iter().filter_map(|equality| match equality.test {
            ColumnTest::Equals { other, .. } if equality.column == known.column && known.has_values() => {
                Some(Constraint { column: other, test: known.test.clone() })
            }
            _ => None,
        });
        let new = Vec::from_iter(implied.filter(|implied| !constraints.contains(implied)));
        constraints.extend(new);
    }
    constraints
}

/// Recognizes `column = value`, `column IN (values)`, and an `OR` of those for one column.
fn listed_values(term: &Expr) -> Option<(&Expr, Vec<Expr>)> {
    match term {
        Expr::Call(Function::In, operands, _) if operands[1..].iter().all(is_value) => {
            Some((&operands[0], operands[1..].to_vec()))
        }
        Expr::Or(choices) => {
            let lists = choices.iter().map(listed_values).collect::<Option<Vec<_>>>()?;
            let &(column, _) = lists.first()?;
            let is_one_column = lists.iter().all(|&(other, _)| other == column);
            is_one_column.then(|| (column, lists.into_iter().flat_map(|(_, values)| values).collect()))
        }
        _ => match compared(term)? {
            (column, Comparison::Eq, value) => Some((column, vec![value.clone()])),
            _ => None,
        },
    }
}

/// The parts of a comparison with a value, turned so that the value is on the right.
fn compared(term: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
    let Expr::Call(Function::Compare(comparison), sides, _) = term else { return None };
    match &sides[..] {
        [left, right] if is_value(right) => Some((left, *comparison, right)),
        [left, right] if is_value(left) => Some((right, comparison.flipped(), left)),
        _ => None,
    }
}

/// Whether `expr` reads no column.
pub(super) fn is_value(expr: &Expr) -> bool {
    !expr.any(&|part| matches!(part, Expr::Column(..)))
}
