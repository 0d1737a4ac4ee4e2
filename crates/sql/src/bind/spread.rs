//! `variance` and `stddev`, computed from a count and two exact sums. Because the sums are exact, subtracting them
//! loses no precision.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type, float_to_word};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use sqlparser::ast;

use super::Binder;
use super::call::Arguments;
use crate::errors::refuse_any;

/// The most decimals of a number whose square is exact.
const MAX_DECIMALS: i64 = 8_191;

/// Which of the variance and standard deviation functions a call is.
#[derive(Clone, Copy)]
pub(super) struct Spread {
    is_root: bool,
    is_of_sample: bool,
}

impl Spread {
    pub(super) fn named(name: &str) -> Option<Self> {
        let known = matches!(name, "variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop");
        known.then(|| Self { is_root: name.starts_with("stddev"), is_of_sample: !name.ends_with("pop") })
    }

    /// Builds the function's value as `(n * sum(x * x) - sum(x) * sum(x)) / (n * degrees of
    /// freedom)`, or its root. `aggregate` binds a simpler aggregate over the same rows as the `given` one.
    fn of(self, name: &str, given: &Aggregate, mut aggregate: impl FnMut(Aggregate) -> Result<Expr>) -> Result<Expr> {
        let value = given.argument.clone();
        let numeric = Type::Numeric(None);
        let is_float = matches!(value.ty(), Type::Float4 | Type::Float8);
        let value_has_any_scale = value.ty() == numeric;
        let number = if is_float {
            Ok(value.clone().exact_numeric())
        } else {
            Expr::call("*", vec![value.clone(), Expr::number("1.")?])
        };
        let number = number.ok().filter(|number| matches!(number.ty(), Type::Numeric(_)));
        let number = number.ok_or_else(|| {
            Error::new(Code::UndefinedFunction, format!("function {name}({}) does not exist", value.ty()))
        })?;

        let call = |name, left: &Expr, right: &Expr| Expr::call(name, vec![left.clone(), right.clone()]);
        let mut over_rows = |function, argument| aggregate(Aggregate { function, argument, ..given.clone() });
        let count = over_rows(AggregateFunction::Count, value)?;
        let squares = over_rows(AggregateFunction::Sum, call("*", &number, &number)?)?;
        let sum = over_rows(AggregateFunction::Sum, number.clone())?;
        let degrees = count.clone().shift_count(-i64::from(self.is_of_sample));
        let excess = call("-", &call("*", &squares, &count)?, &call("*", &sum, &sum)?)?;
        let divisor = call("*", &count.clone().cast(numeric, Coercion::Implicit)?, &degrees)?;
        let variance = if is_float { excess.clone().float_quotient(divisor) } else { call("/", &excess, &divisor)? };

        let ty = if is_float { Type::Float8 } else { numeric };
        let spread = match (self.is_root, variance.cast(ty, Coercion::Explicit)?) {
            (false, variance) => variance,
            (true, variance) if is_float => Expr::call("sqrt", vec![variance])?,
            (true, variance) => variance.deviation(),
        };
        let mut specials = vec![(degrees.compare(Comparison::Le, Expr::bigint(0)), Expr::null(ty))];
        if is_float {
            let has_infinity = over_rows(AggregateFunction::Count, number)?.compare(Comparison::Lt, count);
            specials.push((has_infinity, Expr::Literal(float_to_word(f64::NAN).into(), ty)));
        }
        if value_has_any_scale {
            let is_too_fine = Expr::call("scale", vec![sum])?.compare(Comparison::Gt, Expr::bigint(MAX_DECIMALS));
            let message = format!("{name} of numbers with more than {MAX_DECIMALS} decimals is not supported");
            specials.push((is_too_fine, Expr::null(ty).failing_if(Expr::boolean(true), Code::NotSupported, &message)));
        }
        specials.push((call("=", &excess, &Expr::bigint(0))?, Expr::parse("0", ty)?));
        Ok(Expr::Case(specials, Box::new(spread)))
    }
}

impl Binder<'_> {
    pub(super) fn spread(
        &mut self,
        spread: Spread,
        name: &str,
        arguments: &Arguments<'_>,
        call: &ast::Function,
    ) -> Result<Expr> {
        refuse_any(&[(arguments.distinct, "DISTINCT in a variance or a deviation")])?;
        let given = |binder: &mut Self| {
            binder.aggregate_call(name, AggregateFunction::Count, arguments, call.filter.as_deref())
        };
        match &call.over {
            None => spread.of(name, &given(self)?, |part| self.note_aggregate(name, part)),
            Some(window) => self.in_window(window, |binder, over, frame| {
                spread.of(name, &given(binder)?, |part| binder.over_window(&over, part, &frame))
            }),
        }
    }
}
