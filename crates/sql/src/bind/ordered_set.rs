//! `percentile_cont`, `percentile_disc` and `mode`, the aggregates whose argument is given by `WITHIN GROUP`.

use deltaflow_ir::{Aggregate, AggregateFunction, Percentile, PercentileRounding};
use deltaflow_model::{Code, Error, Result, Type, Value, float_to_word, word_to_float};
use deltaflow_scalar::{Coercion, Comparison, Expr, array};
use itertools::Itertools;
use sqlparser::ast::{self, FunctionArguments};

use super::call::plain_arguments;
use super::order::Ordering;
use super::{Binder, Clause};
use crate::errors::{refuse_any, syntax, unsupported};

/// The most percentiles that one call may list. Each is searched for separately whenever its group changes.
const MAX_FRACTIONS: usize = 256;

pub(super) fn is_ordered_set(name: &str) -> bool {
    matches!(name, "percentile_cont" | "percentile_disc" | "mode")
}

impl Binder<'_> {
    pub(super) fn ordered_set(&mut self, name: &str, call: &ast::Function) -> Result<Expr> {
        let no_such_function = |detail: &str| {
            Error::new(Code::UndefinedFunction, format!("function {name} does not exist for these arguments"))
                .with_hint(detail)
        };
        let FunctionArguments::List(list) = &call.args else { return Err(no_such_function("It takes parentheses.")) };
        if list.duplicate_treatment.is_some() || !list.clauses.is_empty() {
            return Err(syntax("cannot use DISTINCT or ORDER BY with WITHIN GROUP"));
        }
        refuse_any(&[
            (call.over.is_some(), &format!("{name} as a window function")),
            (call.null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
            (call.parameters != FunctionArguments::None, "a second list of arguments"),
        ])?;
        let term = match &call.within_group[..] {
            [] => {
                return Err(Error::new(
                    Code::WrongObjectType,
                    format!("WITHIN GROUP is required for ordered-set aggregate {name}"),
                ));
            }
            [term] => term,
            _ => return Err(no_such_function("It orders by one value.")),
        };
        let (mut value, key) = Ordering::new(self.expr(&term.expr)?, term)?.into_pair();
        refuse_any(&[(!value.ty().is_stored_in_order(), &format!("{name} of {}", value.ty()))])?;
        if name == "percentile_cont" && value.ty() != Type::Interval {
            value = value
                .cast(Type::Float8, Coercion::Implicit)
                .map_err(|_| no_such_function("It takes numbers or intervals. Try percentile_disc."))?;
        }
        let filter = call
            .filter
            .as_ref()
            .map(|filter| self.in_clause(Clause::Filter, |binder| binder.condition(filter, "FILTER")));
        let values = Aggregate { filter: filter.transpose()?, ..Aggregate::new(AggregateFunction::Count, value) };

        match (name, &plain_arguments(&list.args)?[..]) {
            ("mode", []) => self.note_aggregate(
                name,
                Aggregate { function: AggregateFunction::Mode { descending: key.descending }, ..values },
            ),
            ("percentile_cont" | "percentile_disc", [fractions]) => {
                self.percentiles(name, fractions, &values, key.descending)
            }
            _ => Err(no_such_function("mode takes no argument, and a percentile takes its fraction.")),
        }
    }

    /// Binds the percentiles for a constant that is one fraction or an array of them. `count` counts the values.
    fn percentiles(&mut self, name: &str, fractions: &ast::Expr, count: &Aggregate, descending: bool) -> Result<Expr> {
        let operand = self.operand(fractions)?;
        let is_array = operand.ty().is_some_and(|ty| ty.element().is_some());
        let ty = if is_array { array::type_of(Type::Float8)? } else { Type::Float8 };
        let fractions = self.coerce(operand, ty, Coercion::Implicit)?;
        if !fractions.columns().is_empty() || fractions.mentions_now() {
            return Err(unsupported(format_args!("{name} of a fraction that is not a constant")));
        }
        let Value::Bytes(list) = fractions.evaluate_constant()? else {
            let picked = self.percentile(name, &fractions.evaluate_constant()?, count, descending)?;
            return if is_array { Ok(Expr::null(array::type_of(picked.ty())?)) } else { Ok(picked) };
        };
        let fractions = Vec::from_iter(array::elements(&list, ty).map(|fraction| fraction.to_value()));
        refuse_any(&[(fractions.len() > MAX_FRACTIONS, &format!("a list of more than {MAX_FRACTIONS} percentiles"))])?;
        let picks: Vec<Expr> =
            fractions.iter().map(|fraction| self.percentile(name, fraction, count, descending)).try_collect()?;
        let picks = Expr::array(picks.first().map_or(count.argument.ty(), Expr::ty), picks)?;
        let has_values = self.note_aggregate(name, count.clone())?.compare(Comparison::Gt, Expr::bigint(0));
        let nothing = Expr::null(picks.ty());
        Ok(Expr::Case(vec![(has_values, picks)], Box::new(nothing)))
    }

    fn percentile(&mut self, name: &str, fraction: &Value, count: &Aggregate, descending: bool) -> Result<Expr> {
        let &Value::Word(fraction) = fraction else {
            // The result is null, but the query is an aggregate all the same.
            let any = self.percentile(name, &float_to_word(0.0).into(), count, descending)?;
            return Ok(Expr::null(any.ty()));
        };
        let fraction = word_to_float(fraction);
        if !(0.0..=1.0).contains(&fraction) {
            return Err(Error::new(Code::OutOfRange, format!("percentile value {fraction} is not between 0 and 1")));
        }
        let mut pick = |rounding| {
            let function = AggregateFunction::Percentile(Percentile::new(fraction, descending, rounding));
            self.note_aggregate(name, Aggregate { function, ..count.clone() })
        };
        if name == "percentile_disc" {
            return pick(PercentileRounding::Discrete);
        }

        // The exact position is `fraction * (count - 1)`. If it is not whole, the values on either side are mixed.
        let earlier = pick(PercentileRounding::Earlier)?;
        let later = pick(PercentileRounding::Later)?;
        let float = |value: f64| Expr::Literal(float_to_word(value).into(), Type::Float8);
        let call = |name, left: &Expr, right: &Expr| Expr::call(name, vec![left.clone(), right.clone()]);
        let last = self.note_aggregate(name, count.clone())?.shift_count(-1).cast(Type::Float8, Coercion::Implicit)?;
        let position = call("*", &float(fraction), &last)?;
        let share = call("-", &position, &Expr::call("floor", vec![position.clone()])?)?;
        let mixed = call("+", &call("*", &call("-", &later, &earlier)?, &share)?, &earlier)?;
        Ok(Expr::Case(vec![(share.compare(Comparison::Gt, float(0.0)), mixed)], Box::new(earlier)))
    }
}
