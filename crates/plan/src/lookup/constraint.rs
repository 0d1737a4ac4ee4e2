//! The conditions on single columns that a probe can use, and how they are found in a query's predicates.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::KeyValues;
use crate::exprs::{as_column, as_equality, conjuncts};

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
            && let Some((left, right)) = as_column(left).zip(as_column(right))
        {
            let equals = |column, other| Self { column, test: ColumnTest::Equals { other, nulls_match } };
            return vec![equals(left, right), equals(right, left)];
        }
        let among = listed_values(term).map(|(column, values)| (column, ColumnTest::Among(KeyValues::Listed(values))));
        let bounded =
            || bound(term).map(|(column, comparison, value)| (column, ColumnTest::Bounded(comparison, value)));
        Vec::from_iter(among.or_else(bounded).map(|(column, test)| Self { column, test }))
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
fn listed_values(term: &Expr) -> Option<(usize, Vec<Expr>)> {
    match term {
        Expr::Call(Function::In, operands, _) if operands[1..].iter().all(is_value) => {
            Some((as_column(&operands[0])?, operands[1..].to_vec()))
        }
        Expr::Or(choices) => {
            let lists = choices.iter().map(listed_values).collect::<Option<Vec<_>>>()?;
            let &(column, _) = lists.first()?;
            let is_one_column = lists.iter().all(|&(other, _)| other == column);
            is_one_column.then(|| (column, lists.into_iter().flat_map(|(_, values)| values).collect()))
        }
        _ => match compared(term)? {
            (column, Comparison::Eq, value) => Some((as_column(column)?, vec![value.clone()])),
            _ => None,
        },
    }
}

/// Recognizes `column < value` and the like, for a type whose stored order is exactly the order of that comparison.
fn bound(term: &Expr) -> Option<(usize, Comparison, Expr)> {
    let (column, comparison, value) = compared(term)?;
    let is_exact = column.clone().canonical() == *column && !matches!(column.ty(), Type::Numeric(_) | Type::Char(_));
    let is_range = !matches!(comparison, Comparison::Eq | Comparison::Ne);
    (is_exact && is_range).then_some((as_column(column)?, comparison, value.clone()))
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
