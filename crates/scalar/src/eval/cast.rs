//! Casts. Anything becomes text by being printed, and comes from text by being parsed.

use deltaflow_model::{Column, Result, Type, Value, ValueRef, is_infinite_time};

use super::arithmetic::{checked_float, checked_integer};
use super::call::{Call, written};
use super::{Evaluated, check_growth, nan};
use crate::calendar::DAY;
use crate::infinity::if_finite;
use crate::numeric::{self, NAN, Numeric};
use crate::types::{TypeFamily, is_subtype};
use crate::{Expr, Function, Interval, array, check_range, errors, json, text};

/// The length at which PostgreSQL cuts a `name`.
const MAX_NAME_BYTES: usize = 63;

pub(super) fn cast(call: &Call<'_>) -> Evaluated {
    let from = call.type_of(0);
    let to = call.ty;
    match (TypeFamily::of(from), TypeFamily::of(to)) {
        _ if is_subtype(from, to) => call.unchanged(),
        (TypeFamily::Char, TypeFamily::Char) if to == Type::Char(None) => {
            call.map(|value| written(move |out| text::print(value, from, out)))
        }
        (TypeFamily::Text | TypeFamily::Char, TypeFamily::Text | TypeFamily::Char) => call.map(|text: &str| {
            let text = if from == Type::Char(None) { text.trim_end_matches(' ') } else { text };
            match to {
                Type::Varchar(Some(length)) => text::first_chars(text, length as usize),
                Type::Char(Some(length)) => text::first_chars(text, length as usize).trim_end_matches(' '),
                Type::Name => &text[..text.floor_char_boundary(MAX_NAME_BYTES)],
                Type::SingleByte => text::first_chars(text, 1),
                _ => text,
            }
        }),
        (_, TypeFamily::Array) if from == Type::Int2Vector => {
            call.map(|_: &[u8]| Err::<i64, _>(errors::array_from_zero()))
        }
        (TypeFamily::Array, TypeFamily::Array) => each_element(call, |call| nan::around(Function::Cast, call, cast)),
        (TypeFamily::Bytea, _) => call.map(|bytes: &[u8]| {
            check_growth(bytes.len()).map(|()| written(move |out| text::print(ValueRef::Bytes(bytes), from, out)))
        }),
        (TypeFamily::Bool, TypeFamily::Text) => call.map(|boolean: i64| if boolean == 0 { "false" } else { "true" }),
        (_, TypeFamily::Text) => call.map(|value| written(move |out| text::print(value, from, out))),
        (_, TypeFamily::Integer) if from == Type::SingleByte => {
            call.map(|text: &str| text.bytes().next().map_or(0, |byte| i64::from(byte.cast_signed())))
        }
        (TypeFamily::Text, _) | (TypeFamily::Json, TypeFamily::Json) => {
            call.map(|text| text::parse(text, to, &mut Vec::new()).map(ValueRef::to_value))
        }

        (TypeFamily::Char | TypeFamily::Enum, _) => {
            call.map(|value| text::parse(&text::to_string(value, from), to, &mut Vec::new()).map(ValueRef::to_value))
        }
        (TypeFamily::Time, _) => call.map(|micros| Interval { months: 0, days: 0, micros }),
        (TypeFamily::Interval, _) => call.map(|interval: Interval| interval.micros.rem_euclid(DAY)),
        (_, TypeFamily::Time) => call.map(|at: i64| (!is_infinite_time(at)).then(|| at.rem_euclid(DAY))),
        (TypeFamily::Json, _) => call.map(|json| from_json(json, to)),

        (TypeFamily::Bool, _) => call.unchanged(),
        (_, TypeFamily::Bool) => call.map(|integer: i64| integer != 0),
        (TypeFamily::Date, _) => call.map(|days: i64| days.saturating_mul(DAY)),
        (_, TypeFamily::Date) => call.map(|at| if_finite(at, |at| at.div_euclid(DAY))),

        (TypeFamily::Integer, TypeFamily::Integer) => call.map(move |integer| check_range(integer, to)),
        (TypeFamily::Integer, TypeFamily::Float) if to == Type::Float4 => {
            call.map(|integer: i64| f64::from(integer as f32))
        }
        (TypeFamily::Integer, TypeFamily::Float) => call.map(|integer: i64| integer as f64),
        (TypeFamily::Integer, _) => call.map(|integer: i64| Numeric::from(integer).fit(to)),
        (TypeFamily::Float, TypeFamily::Integer) => call.map(|float| float_to_integer(float, to)),
        (TypeFamily::Float, TypeFamily::Float) => {
            call.map(|float: f64| checked_float(float, to, float.is_infinite(), float == 0.0))
        }
        (TypeFamily::Float, _) => call.map(|float: f64| {
            let number = (!float.is_nan()).then(|| float_to_numeric(float, from)?.fit(to)).transpose();
            number.map(|number| written(|out| number.map(|it| it.encode(out)).unwrap_or_else(|| out.extend(NAN))))
        }),
        (_, TypeFamily::Integer) => call.map(|number: Numeric| checked_integer(number.to_integer(), to)),
        (_, TypeFamily::Float) => call.map(|number| numeric_to_float(&number, to)),
        _ => call.map(|number: Numeric| number.fit(to)),
    }
}

/// Casts a text, or an array of texts, to a type with a length. It fails if anything but spaces would be cut off.
pub(super) fn fit_length(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Array => each_element(call, fit_length),
        _ => call.map(|text| text::fit(text, call.ty)),
    }
}

/// Converts each array by applying `convert` to a column of its elements.
fn each_element(call: &Call<'_>, convert: fn(&Call<'_>) -> Evaluated) -> Evaluated {
    let from = array::element_type(call.type_of(0));
    let arguments = [Expr::Column(0, from)];
    call.map(|whole: &[u8]| {
        let column = Column::from_values(from.layout(), array::elements(whole, call.type_of(0)));
        let len = column.len();
        let converted =
            convert(&Call { arguments: &arguments, columns: &[column], ty: array::element_type(call.ty), len });
        if let Some((_, error)) = converted.failures.into_vec().into_iter().next() {
            return Err(error);
        }
        let mut result = Vec::new();
        converted.column.iter().for_each(|element| array::push(element, &mut result));
        check_growth(result.len().saturating_sub(4 * whole.len())).map(|()| result)
    })
}

fn from_json(json: &str, to: Type) -> Result<Value> {
    match (json::kind(json), TypeFamily::of(to)) {
        ("boolean", TypeFamily::Bool) => Ok(i64::from(json == "true").into()),
        ("number", TypeFamily::Integer) => checked_integer(Numeric::parse(json)?.to_integer(), to).map(Value::Word),
        ("number", TypeFamily::Float | TypeFamily::Numeric) => {
            text::parse(json, to, &mut Vec::new()).map(ValueRef::to_value)
        }
        (kind, _) => Err(errors::invalid_argument(format!("cannot cast jsonb {kind} to type {to}"))),
    }
}

fn float_to_integer(float: f64, ty: Type) -> Result<i64> {
    let rounded = (!float.is_nan()).then(|| float.round_ties_even() as i128);
    checked_integer(rounded.and_then(|rounded| rounded.try_into().ok()), ty)
}

/// Keeps only the digits that a float is sure to have right, so that `0.1` stays `0.1`.
fn float_to_numeric(float: f64, ty: Type) -> Result<Numeric> {
    if float.is_infinite() {
        return Err(numeric::infinite());
    }
    let decimals = if ty == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as usize - 1;
    Numeric::parse(&format!("{float:.decimals$e}")).map(Numeric::trim)
}

fn numeric_to_float(number: &Numeric, ty: Type) -> Result<f64> {
    let float =
        if ty == Type::Float4 { number.to_string().parse::<f32>().map_or(0.0, f64::from) } else { number.to_float() };
    if float.is_infinite() || (float == 0.0 && !number.is_zero()) {
        return Err(errors::out_of_range(ty));
    }
    Ok(float)
}
