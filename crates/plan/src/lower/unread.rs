//! Keeps a column that is computed only to break ties from making a query fail.
//!
//! Such a column counts as null where it fails. A reader that wants the column gets the error, so all the readers that
//! have an answer still agree on the ties.

use std::collections::BTreeSet;

use deltaflow_ir::{Framing, Operator, Relation};
use deltaflow_scalar::Expr;

use super::context::Lowering;
use crate::exprs::columns_of;

impl Lowering<'_> {
    /// `relation`, with null in place of each failure that neither its rows nor the columns `read` depend on.
    pub(super) fn without_unread_failures(&self, relation: &Relation, read: &BTreeSet<usize>) -> Relation {
        // A barrier is computed with all its columns in any case.
        if self.barriers.contains(relation) && !self.barriers_for_now.contains(relation) {
            return relation.clone();
        }
        let forgive = |expr: &mut Expr| *expr = expr.clone().or_null();
        let mut operator = relation.operator().clone();

        // Find the columns of the inputs, numbered consecutively, that are needed for what is read.
        let mut needed = read.clone();
        match &mut operator {
            Operator::Project { exprs, .. } => {
                needed = columns_of(read.iter().map(|&column| &exprs[column]));
                exprs.iter_mut().enumerate().filter(|(at, _)| !read.contains(at)).for_each(|(_, expr)| forgive(expr));
            }
            Operator::Aggregate { keys, aggregates, .. } => {
                needed = keys.iter().copied().collect();
                for (column, call) in (keys.len()..).zip(aggregates) {
                    match read.contains(&column) {
                        true => needed.extend(columns_of(call.exprs())),
                        false => call.exprs_mut().for_each(forgive),
                    }
                }
            }
            Operator::Filter { predicate, .. } | Operator::Join { on: predicate, .. } => {
                needed.extend(predicate.columns());
            }
            Operator::Top { window, .. } | Operator::Number { window, .. } => needed.extend(window.keys()),
            Operator::Frames { input, framing } => {
                let calls = read.range(input.width()..).map(|column| framing.calls[column - input.width()]).collect();
                needed.extend(Framing { calls, ..framing.clone() }.columns());
            }
            Operator::Series { count, .. } => _ = needed.insert(*count),
            Operator::Union { .. } => {}
            _ => return relation.clone(),
        }
        let is_join = matches!(operator, Operator::Join { .. });
        let mut first = 0;
        let rewritten = operator.map_inputs(|input| {
            let own = needed.range(first..first + input.width()).map(|column| column - first).collect();
            first += if is_join { input.width() } else { 0 };
            self.without_unread_failures(input, &own)
        });
        rewritten.into()
    }
}
