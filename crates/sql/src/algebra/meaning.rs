//! Restates what a query computes, in a way that ignores the columns of its tables that it does not read.
//!
//! So `SELECT a FROM t` keeps its digest when `t` gains a column, and `SELECT * FROM t` does not.

use std::collections::HashMap;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::ViewId;
use deltaflow_scalar::Expr;

use super::{Variable, position_or_push};

/// The parts that have been narrowed so far, by the columns that were wanted of them.
#[derive(Default)]
struct NarrowedParts(HashMap<(Relation, Vec<usize>), Relation>);

/// A form that two relations share only if they have the same rows and errors. They may have free variables.
pub(crate) fn meaning_of(relation: &Relation) -> Relation {
    NarrowedParts::default().narrowed(relation, (0..relation.width()).collect())
}

impl NarrowedParts {
    /// Restates the `wanted` columns of `part`, in that order, over only the columns of its inputs that those depend on.
    fn narrowed(&mut self, part: &Relation, wanted: Vec<usize>) -> Relation {
        let key = (part.clone(), wanted);
        if let Some(known) = self.0.get(&key) {
            return known.clone();
        }
        let narrowed = self.narrow(part, &key.1);
        self.0.insert(key, narrowed.clone());
        narrowed
    }

    fn narrow(&mut self, part: &Relation, wanted: &[usize]) -> Relation {
        // The input columns that are read. An added column changes their positions, but not their order.
        let mut read = Vec::new();
        let outputs = || wanted.iter().map(|&column| part.column(column));
        match part.operator() {
            // Tables and views share one space of ids, so a view can stand for the first columns of a table.
            Operator::Table(table) => {
                let types = part.types()[..wanted.iter().max().map_or(0, |last| last + 1)].to_vec();
                Relation::from(Operator::View { id: ViewId(table.id.0), types }).select(wanted.iter().copied())
            }
            Operator::Project { input, exprs } => {
                let fallible = exprs.iter().filter(|expr| expr.can_fail());
                let kept = Vec::from_iter(wanted.iter().map(|&column| &exprs[column]).chain(fallible));
                // The binder leaves out a projection of all columns, so one that only picks columns must leave no trace.
                if let Some(columns) = kept.iter().map(|expr| position_of(expr)).collect() {
                    return self.narrowed(input, columns);
                }
                let kept = kept.into_iter().map(|expr| over_read(expr.clone(), &mut read)).collect();
                self.narrowed(input, read).project(kept).select(0..wanted.len())
            }
            Operator::Filter { input, predicate } => {
                let outputs = outputs().map(|output| over_read(output, &mut read)).collect();
                let predicate = over_read(predicate.clone(), &mut read);
                self.narrowed(input, read).filter(predicate).project(outputs)
            }
            Operator::Aggregate { input, keys, aggregates } => {
                let keys = keys.iter().map(|&key| position_or_push(&mut read, key)).collect();
                let mut aggregates = aggregates.clone();
                for expr in aggregates.iter_mut().flat_map(|aggregate| aggregate.exprs_mut()) {
                    *expr = over_read(expr.clone(), &mut read);
                }
                self.narrowed(input, read).aggregate(keys, aggregates).select(wanted.iter().copied())
            }
            Operator::Join { left, right, kind, on } => self.narrow_join(left, right, *kind, on, wanted),
            other => {
                let whole = other.map_inputs(|input| self.narrowed(input, (0..input.width()).collect()));
                Relation::from(whole).select(wanted.iter().copied())
            }
        }
    }

    fn narrow_join(
        &mut self,
        left: &Relation,
        right: &Relation,
        kind: JoinType,
        on: &Expr,
        wanted: &[usize],
    ) -> Relation {
        let mut read = wanted.to_vec();
        over_read(on.clone(), &mut read);
        let (of_left, of_right): (Vec<usize>, Vec<usize>) = read.into_iter().partition(|&column| column < left.width());
        let mut read = [&of_left[..], &of_right].concat();
        let on = over_read(on.clone(), &mut read);
        let right = self.narrowed(right, of_right.into_iter().map(|column| column - left.width()).collect());
        let joined = self.narrowed(left, of_left).join(right, kind, on);
        joined.select(wanted.iter().map(|&column| position_or_push(&mut read, column)))
    }
}

/// The position that `expr` reads, if it is nothing but a reference to one.
fn position_of(expr: &Expr) -> Option<usize> {
    if let Expr::Column(column, _) = *expr { Variable::from_column(column).is_none().then_some(column) } else { None }
}

/// Adds the positions that `expr` reads to `read`, and restates it over that list.
fn over_read(expr: Expr, read: &mut Vec<usize>) -> Expr {
    let is_position = |column: usize| Variable::from_column(column).is_none();
    for column in expr.columns().into_iter().filter(|&column| is_position(column)) {
        position_or_push(read, column);
    }
    expr.remap(|column| read.iter().position(|&known| known == column).unwrap_or(column))
}
