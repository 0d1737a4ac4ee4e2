//! The ways in which a value can fail, in the words that PostgreSQL's users know.

use deltaflow_model::{Code, Error, Type};

#[cold]
pub(crate) fn division_by_zero() -> Error {
    Error::new(Code::DivisionByZero, "division by zero")
}

#[cold]
pub(crate) fn out_of_range(ty: Type) -> Error {
    match ty {
        Type::Timestamp | Type::TimestampTz => Error::new(Code::DatetimeOverflow, "timestamp out of range"),
        Type::Date | Type::Time | Type::Interval => Error::new(Code::DatetimeOverflow, format!("{ty} out of range")),
        Type::Float4 | Type::Float8 => Error::new(Code::OutOfRange, "value out of range: overflow"),
        _ => Error::new(Code::OutOfRange, format!("{ty} out of range")),
    }
}

#[cold]
pub(crate) fn underflow() -> Error {
    Error::new(Code::OutOfRange, "value out of range: underflow")
}

pub(crate) fn numeric_overflow() -> Error {
    Error::new(Code::OutOfRange, "value overflows numeric format")
}

pub(crate) fn field_overflow(precision: u16, scale: u16) -> Error {
    let whole_digits = i32::from(precision) - i32::from(scale);
    Error::new(Code::OutOfRange, "numeric field overflow")
        .with_detail(format!("A numeric({precision},{scale}) must round to less than 10^{whole_digits}."))
}

pub(crate) fn invalid_text(ty: Type, text: &str) -> Error {
    let (code, name) = match ty {
        Type::Timestamp => (Code::InvalidDatetime, "timestamp".to_owned()),
        Type::Time => (Code::InvalidDatetime, "time".to_owned()),
        Type::TimestampTz | Type::Date | Type::Interval => (Code::InvalidDatetime, ty.to_string()),
        _ => (Code::InvalidText, ty.to_string()),
    };
    Error::new(code, format!("invalid input syntax for type {name}: {}", quoted(text)))
}

#[cold]
pub(crate) fn infinite_time() -> Error {
    Error::new(Code::DatetimeOverflow, "cannot compute with an infinite date or timestamp")
        .with_hint("Leave such rows out with isfinite().")
}

pub(crate) fn invalid_argument(message: impl Into<String>) -> Error {
    Error::new(Code::InvalidArgument, message)
}

pub(crate) fn negative_root() -> Error {
    invalid_argument("cannot take square root of a negative number")
}

pub(crate) fn bad_logarithm(of_zero: bool) -> Error {
    invalid_argument(format!("cannot take logarithm of {}", if of_zero { "zero" } else { "a negative number" }))
}

pub(crate) fn zero_to_negative_power() -> Error {
    invalid_argument("zero raised to a negative power is undefined")
}

pub(crate) fn complex_power() -> Error {
    invalid_argument("a negative number raised to a non-integer power yields a complex result")
}

/// Quotes enough of `text` to recognise it. An error is stored for as long as its row, so it must not be large.
pub(crate) fn quoted(text: &str) -> String {
    match text.char_indices().nth(100) {
        Some((end, _)) => format!("\"{}...\"", &text[..end]),
        None => format!("\"{text}\""),
    }
}

pub(crate) fn array_from_zero() -> Error {
    Error::new(Code::NotSupported, "an array that counts from 0 is not supported")
        .with_detail("An int2vector counts from 0, and so would an array that is made from it.")
        .with_hint("Leave out the cast, or take a slice such as indkey[0:], which counts from 1.")
}
