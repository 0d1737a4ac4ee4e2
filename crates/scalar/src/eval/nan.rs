//! Gives the functions of numerics their results for the rows in which an argument is `NaN`.

use deltaflow_model::{Code, Column, Error, Layout, Result, Type, Value, ValueRef, float_to_word};

use super::Evaluated;
use super::call::Call;
use crate::numeric::{NAN, Numeric};
use crate::types::TypeFamily;
use crate::{Function, MathFunction, TextFunction, errors, text};

/// Computes a call of `function`. The rows that have no `NaN` are left to `apply`, which sees a null in place of each.
#[inline]
pub(super) fn around(function: Function, call: &Call<'_>, apply: impl FnOnce(&Call<'_>) -> Evaluated) -> Evaluated {
    let is_numeric = |argument: usize| call.family_of(argument) == TypeFamily::Numeric;
    let has_nan = |argument: usize| is_numeric(argument) && call.columns[argument].strings().iter().any(|it| it == NAN);
    if !reads_numbers(function, call.ty) || !(0..call.columns.len()).any(has_nan) {
        return apply(call);
    }
    let without_nans = |(argument, column): (usize, &Column)| {
        let number = |value| if value == ValueRef::Bytes(NAN) { ValueRef::Null } else { value };
        if is_numeric(argument) {
            Column::from_values(Layout::Bytes, column.iter().map(number))
        } else {
            column.clone()
        }
    };
    let columns = Vec::from_iter(call.columns.iter().enumerate().map(without_nans));
    let of_numbers = apply(&Call { columns: &columns, ..*call }).spread(call.len);
    let mut all = call.strictly(|row| {
        let is_nan = |argument| is_numeric(argument) && call.reader(argument).read::<&[u8]>(row) == NAN;
        match (0..call.columns.len()).any(is_nan) {
            true => result(function, call, row),
            false => Ok(of_numbers.column.get(row).to_value()),
        }
    });
    all.failures.merge(of_numbers.failures);
    all
}

/// Whether the function, with a result of type `ty`, decodes its numerics. The others compare, copy or print them.
fn reads_numbers(function: Function, ty: Type) -> bool {
    use Function::*;
    match function {
        Add | Subtract | Multiply | Divide | Modulo | Negate | Math(_) | Sum(_) | Canonical => true,
        Cast => matches!(TypeFamily::of(ty), TypeFamily::Integer | TypeFamily::Float | TypeFamily::Numeric),
        _ => function == Text(TextFunction::FormatNumber),
    }
}

/// PostgreSQL's result for a `row` that has a `NaN` among its arguments, and no null.
fn result(function: Function, call: &Call<'_>, row: usize) -> Result<Value> {
    let equals = |argument: usize, integer: i64| {
        let bytes: &[u8] = call.reader(argument).read(row);
        bytes != NAN && Numeric::decode(bytes).minus(integer.into()).is_zero()
    };
    match (function, TypeFamily::of(call.ty)) {
        (Function::Math(MathFunction::Power), _) if equals(0, 1) || equals(1, 0) => {
            text::parse("1", call.ty, &mut Vec::new()).map(ValueRef::to_value)
        }
        (Function::Math(MathFunction::Scale), _) => Ok(Value::Null),
        (Function::Math(MathFunction::WidthBucket), _) => {
            Err(errors::invalid_argument("operand, lower bound, and upper bound cannot be NaN"))
        }
        (_, TypeFamily::Numeric) => Ok(Value::Bytes(NAN.into())),
        (_, TypeFamily::Float) => Ok(float_to_word(f64::NAN).into()),
        (_, TypeFamily::Text) => text::format_nan(call.reader(1).read(row)).map(|text| Value::from(&*text)),
        _ => Err(Error::new(Code::NotSupported, format!("cannot convert NaN to {}", call.ty))),
    }
}
