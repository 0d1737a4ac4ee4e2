//! `corr`, `covar_pop`, `covar_samp` and the `regr_` aggregates, computed from a count and exact sums over the rows in
//! which neither argument is null. Because the sums are exact, subtracting them loses no precision.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type, float_to_word};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use sqlparser::ast;

use super::call::Arguments;
use super::{Binder, Clause};
use crate::errors::refuse_any;

pub(super) fn is_regression(name: &str) -> bool {
    let names = [
        "corr",
        "covar_pop",
        "covar_samp",
        "regr_avgx",
        "regr_avgy",
        "regr_count",
        "regr_intercept",
        "regr_r2",
        "regr_slope",
        "regr_sxx",
        "regr_sxy",
        "regr_syy",
    ];
    names.contains(&name)
}

impl Binder<'_> {
    pub(super) fn regression(&mut self, name: &str, arguments: &Arguments<'_>, call: &ast::Function) -> Result<Expr> {
        refuse_any(&[(arguments.distinct, &format!("DISTINCT in {name}"))])?;
        let &[y, x] = &arguments.values[..] else {
            return Err(Error::new(Code::UndefinedFunction, format!("{name} takes two arguments")));
        };
        let given = |binder: &mut Self| -> Result<([Expr; 2], Expr)> {
            let [y, x] = [y, x].map(|value| {
                binder.operand(value).and_then(|value| binder.coerce(value, Type::Float8, Coercion::Implicit))
            });
            let pair = [y?, x?];
            let filter = call
                .filter
                .as_ref()
                .map(|filter| binder.in_clause(Clause::Filter, |binder| binder.condition(filter, "FILTER")));
            let filter = Expr::and(pair.iter().map(|value| !value.clone().test_null()).chain(filter.transpose()?));
            Ok((pair, filter))
        };
        match &call.over {
            None => statistic(name, given(self)?, |part| self.note_aggregate(name, part)),
            Some(window) => self.in_window(window, |binder, over, frame| {
                statistic(name, given(binder)?, |part| binder.over_window(&over, part, &frame))
            }),
        }
    }
}

/// Builds one statistic of the rows that pass `filter`. `aggregate` binds a simpler aggregate over the same rows.
fn statistic(
    name: &str,
    ([y, x], filter): ([Expr; 2], Expr),
    mut aggregate: impl FnMut(Aggregate) -> Result<Expr>,
) -> Result<Expr> {
    let call = |name, left: &Expr, right: &Expr| Expr::call(name, vec![left.clone(), right.clone()]);
    let float = |number: Expr| number.cast(Type::Float8, Coercion::Explicit);
    let mut over_rows =
        |function, argument| aggregate(Aggregate { function, argument, distinct: false, filter: Some(filter.clone()) });
    let count = over_rows(AggregateFunction::Count, Expr::boolean(true))?;
    match name {
        "regr_count" => return Ok(count),
        "regr_avgx" => return over_rows(AggregateFunction::Avg, x),
        "regr_avgy" => return over_rows(AggregateFunction::Avg, y),
        _ => {}
    }

    // A float that is not finite has no exact form, and makes the result NaN.
    let [x, y] = match name {
        "regr_sxx" => [x.clone(), x],
        "regr_syy" => [y.clone(), y],
        _ => [x, y],
    }
    .map(Expr::exact_numeric);
    let [finite_x, finite_y] = [&x, &y].map(|value| over_rows(AggregateFunction::Count, value.clone()));
    let is_finite = [finite_x?, finite_y?].map(|finite| finite.compare(Comparison::Eq, count.clone()));
    let [sum_x, sum_y] = [&x, &y].map(|value| over_rows(AggregateFunction::Sum, value.clone()));
    let sums = [(&x, sum_x?), (&y, sum_y?)];
    // The count times the sum of the products of two arguments' deviations from their means.
    let mut excess = |this: usize, that: usize| {
        let products = over_rows(AggregateFunction::Sum, call("*", sums[this].0, sums[that].0)?)?;
        call("-", &call("*", &products, &count)?, &call("*", &sums[this].1, &sums[that].1)?)
    };
    let xy = excess(0, 1)?;
    let is_zero = |value: &Expr| call("=", value, &Expr::bigint(0));
    let null = || Expr::null(Type::Float8);
    let is_too_few = count.clone().compare(Comparison::Le, Expr::bigint((name == "covar_samp").into()));
    let mut specials = vec![(is_too_few, null())];
    let exact_count = count.clone().cast(Type::Numeric(None), Coercion::Implicit)?;
    // Only a quotient becomes a float, since its two parts may be far beyond the range of one.
    let value = match name {
        "regr_sxx" | "regr_sxy" | "regr_syy" => xy.float_quotient(exact_count),
        "covar_pop" | "covar_samp" => {
            xy.float_quotient(call("*", &exact_count, &count.shift_count(-i64::from(name == "covar_samp")))?)
        }
        _ => {
            // A constant argument decides the result, even if the other is not finite.
            let xx = excess(0, 0)?;
            specials.push((Expr::and([is_finite[0].clone(), is_zero(&xx)?]), null()));
            match name {
                "regr_slope" => xy.float_quotient(xx),
                "regr_intercept" => {
                    let dividend = call("-", &call("*", &sums[1].1, &xx)?, &call("*", &sums[0].1, &xy)?)?;
                    dividend.float_quotient(call("*", &xx, &count)?)
                }
                _ => {
                    let yy = excess(1, 1)?;
                    let if_level = if name == "corr" { null() } else { float(Expr::bigint(1))? };
                    specials.push((Expr::and([is_finite[1].clone(), is_zero(&yy)?]), if_level));
                    let square = call("*", &xy, &xy)?.float_quotient(call("*", &xx, &yy)?);
                    match name {
                        "corr" => {
                            call("*", &float(Expr::call("sign", vec![xy])?)?, &Expr::call("sqrt", vec![square])?)?
                        }
                        _ => square,
                    }
                }
            }
        }
    };
    specials.push((!Expr::and(is_finite), Expr::Literal(float_to_word(f64::NAN).into(), Type::Float8)));
    Ok(Expr::Case(specials, Box::new(value)))
}
