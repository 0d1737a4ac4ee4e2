//! `rank(value) WITHIN GROUP (ORDER BY key)` and its like: the rank that a row would have if it were added to the
//! group. Each is a count of the rows that would come before it.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Expr};
use sqlparser::ast::{self, FunctionArguments};

use super::call::plain_arguments;
use super::operand::BoundOperand;
use super::order::Ordering;
use super::{Binder, Clause};
use crate::errors::refuse_any;

pub(super) fn is_hypothetical(name: &str) -> bool {
    matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist")
}

impl Binder<'_> {
    pub(super) fn hypothetical(&mut self, name: &str, call: &ast::Function) -> Result<Expr> {
        let values =
            if let FunctionArguments::List(list) = &call.args { plain_arguments(&list.args)? } else { Vec::new() };
        if values.len() != call.within_group.len() {
            return Err(Error::new(
                Code::UndefinedFunction,
                format!("{name} takes one argument for each term of its ORDER BY"),
            ));
        }
        refuse_any(&[(call.over.is_some(), "WITHIN GROUP with OVER")])?;

        // Both rows become texts that sort as the rows do, so that one comparison decides which comes first.
        let mut sides = [Vec::new(), Vec::new()];
        for (value, term) in values.into_iter().zip(&call.within_group) {
            let pair: Vec<BoundOperand> = self.operands([&term.expr, value])?;
            for (side, key) in sides.iter_mut().zip(self.unify("WITHIN GROUP", pair)?) {
                side.push(Ordering::new(key, term)?.into_list_key());
            }
        }
        let [existing, added] = sides.map(|keys| Expr::call("concat", keys));
        let existing = existing?;
        let added = added?;
        // A key of the group would be read from each row, and so would not be null in a grouping set that lacks it.
        refuse_any(&[(!added.columns().is_empty(), "the rank of anything but a constant WITHIN GROUP")])?;
        let filter = call
            .filter
            .as_ref()
            .map(|filter| self.in_clause(Clause::Filter, |binder| binder.condition(filter, "FILTER")));
        let filter = filter.transpose()?;
        let comes_first = Expr::call(if name == "cume_dist" { "<=" } else { "<" }, vec![existing.clone(), added])?;
        let all = Aggregate { filter: filter.clone(), ..Aggregate::new(AggregateFunction::Count, existing) };
        let earlier = Aggregate {
            distinct: name == "dense_rank",
            filter: Some(Expr::and(filter.into_iter().chain([comes_first]))),
            ..all.clone()
        };
        let earlier = self.note_aggregate(name, earlier)?;
        let share = |part: Expr, whole: Expr| {
            Expr::call(
                "/",
                vec![part.cast(Type::Float8, Coercion::Implicit)?, whole.cast(Type::Float8, Coercion::Implicit)?],
            )
        };
        match name {
            "cume_dist" => share(earlier.shift_count(1), self.note_aggregate(name, all)?.shift_count(1)),
            "percent_rank" => {
                share(earlier, Expr::call("greatest", vec![self.note_aggregate(name, all)?, Expr::bigint(1)])?)
            }
            _ => Ok(earlier.shift_count(1)),
        }
    }
}
