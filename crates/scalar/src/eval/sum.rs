//! The steps before and after an exact sum, which [`crate::aggregate`] describes.

use super::Evaluated;
use super::arithmetic::checked_float;
use super::call::Call;
use crate::numeric::{Numeric, Rounding};
use crate::types::TypeFamily;
use crate::{Interval, SumFunction};

pub(super) fn apply(function: SumFunction, call: &Call<'_>) -> Evaluated {
    use SumFunction::*;
    match function {
        ExactNumeric => call.map(Numeric::exactly),
        WithScale => call.map2(|number: Numeric, scale: i64| number.round(scale as i32, Rounding::Nearest)),
        Mean => match call.family_of(0) {
            TypeFamily::Numeric => call.map2(|sum: Numeric, count: i64| sum.over(count.into()).ok()),
            TypeFamily::Float => call.map2(|sum: f64, count: i64| (count != 0).then(|| sum / count as f64)),
            _ => call.map2(|sum: Interval, count: i64| sum.scaled(|part| part / count as f64).ok()),
        },
        FloatQuotient => call.map2(|dividend: Numeric, divisor: Numeric| {
            /// Twice the digits of a double, so that rounding to these all but never changes the nearest double.
            const DIGITS: i32 = 34;
            let scale = (DIGITS + divisor.whole_digits() - dividend.whole_digits()).max(0);
            let quotient = dividend.divide(divisor, scale as u32, Rounding::Nearest)?;
            checked_float(quotient.to_float(), call.ty, false, true)
        }),
        Months => call.map(|interval: Interval| i64::from(interval.months)),
        Days => call.map(|interval: Interval| i64::from(interval.days)),
        Micros => call.map(|interval: Interval| interval.micros),
        JoinInterval => call.map3(|months: i64, days: i64, micros: Numeric| {
            Interval::from_parts(months.into(), days.into(), micros.to_integer().map_or(i128::MAX, i128::from))
        }),
    }
}
