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
    let has_infinity = over_rows(AggregateFunction::Count, call("+", &x, &y)?)?.compare(Comparison::Lt, count.clone());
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
    let mut specials = vec![
        (count.clone().compare(Comparison::Le, Expr::bigint((name == "covar_samp").into())), null()),
        (has_infinity, Expr::Literal(float_to_word(f64::NAN).into(), Type::Float8)),
    ];
    let value = if name.starts_with("covar") || name.starts_with("regr_s") && name != "regr_slope" {
        let mean = call("/", &float(xy)?, &count)?;
        if name.starts_with("covar") {
            call("/", &mean, &count.clone().shift_count(-i64::from(name == "covar_samp")))?
        } else {
            mean
        }
    } else {
        let xx = excess(0, 0)?;
        specials.push((is_zero(&xx)?, null()));
        match name {
            "regr_slope" => call("/", &float(xy)?, &float(xx)?)?,
            "regr_intercept" => {
                let dividend = call("-", &call("*", &sums[1].1, &xx)?, &call("*", &sums[0].1, &xy)?)?;
                call("/", &float(dividend)?, &float(call("*", &xx, &count)?)?)?
            }
            _ => {
                let yy = excess(1, 1)?;
                specials.push((is_zero(&yy)?, if name == "corr" { null() } else { float(Expr::bigint(1))? }));
                let spread = float(call("*", &xx, &yy)?)?;
                match name {
                    "corr" => call("/", &float(xy)?, &Expr::call("sqrt", vec![spread])?)?,
                    _ => call("/", &float(call("*", &xy, &xy)?)?, &spread)?,
                }
            }
        }
    };
    Ok(Expr::Case(specials, Box::new(value)))
}
