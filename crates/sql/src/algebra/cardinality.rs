//! Infers from a relation's shape how many rows it has, whatever the values of its free variables.

use deltaflow_ir::{Operator, Ranking, Relation};
use deltaflow_model::Table;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::Variable;

pub(crate) fn exactly_one_row(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Constant { rows, .. } => rows.len() == 1,
        Operator::Aggregate { keys, .. } => keys.is_empty(),
        Operator::Project { input, .. } | Operator::Distinct { input } => exactly_one_row(input),
        _ => false,
    }
}

pub(crate) fn at_most_one_row(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Distinct { input } if is_uniform(input) => true,
        Operator::Project { input, .. } | Operator::Distinct { input } => at_most_one_row(input),
        Operator::Top { input, window, limit, .. } => {
            let takes_one = window.group.is_empty() && window.ranking == Ranking::RowNumber && *limit == Some(1);
            takes_one || at_most_one_row(input)
        }
        Operator::Filter { input, predicate } => match input.operator() {
            Operator::Table(table) => fixes_key(predicate, table),
            _ => at_most_one_row(input),
        },
        _ => exactly_one_row(relation),
    }
}

/// Whether all rows of the relation are equal.
fn is_uniform(relation: &Relation) -> bool {
    matches!(relation.operator(), Operator::Project { exprs, .. } if !exprs.iter().any(reads_row))
}

/// Whether `predicate` equates every column of the table's primary key with a value that is the same for all rows.
fn fixes_key(predicate: &Expr, table: &Table) -> bool {
    let fixed: Vec<usize> = predicate.clone().conjuncts().iter().filter_map(fixed_column).collect();
    !table.key.is_empty() && table.key.iter().all(|column| fixed.contains(column))
}

/// The column that `term` equates with something that is the same for every row.
fn fixed_column(term: &Expr) -> Option<usize> {
    let Expr::Call(Function::Compare(Comparison::Eq), sides, _) = term else { return None };
    [(&sides[0], &sides[1]), (&sides[1], &sides[0])].into_iter().find_map(|sides| match sides {
        (Expr::Column(column, _), other) if Variable::from_column(*column).is_none() && !reads_row(other) => {
            Some(*column)
        }
        _ => None,
    })
}

/// Whether the expression reads any column by position, as opposed to only variables.
pub(super) fn reads_row(expr: &Expr) -> bool {
    expr.any(&|part| matches!(part, Expr::Column(..)) && Variable::of(part).is_none())
}
