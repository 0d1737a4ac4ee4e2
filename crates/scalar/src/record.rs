//! Rows as values, such as `(a, b)` in `count(DISTINCT (a, b))`.
//!
//! A record can be compared, sorted and printed, but not taken apart. It is stored as a sort key in letters, a space,
//! and its text. Only the key counts in comparisons, so `(1.0)` equals `(1.00)`.

use deltaflow_model::{Code, Error, Result, Type, Value, ValueRef};

use crate::eval::{check_growth, comparable, write_key};
use crate::types::TypeFamily;
use crate::{Expr, Function, text};

impl Expr {
    /// The record that has these fields.
    pub fn record(fields: Vec<Self>) -> Result<Self> {
        if fields.is_empty() {
            return Err(Error::new(Code::NotSupported, "a row without columns is not supported"));
        }
        Ok(Self::Call(Function::Record, fields, Type::Record).fold_top())
    }
}

/// The part of a stored record by which SQL compares it.
pub(crate) fn key(record: &[u8]) -> &[u8] {
    &record[..record.iter().position(|&byte| byte == b' ').unwrap_or(0)]
}

/// Stores a record. A null field sorts last, and fields of unlike types are never equal.
pub(crate) fn of<'a>(fields: impl Iterator<Item = (ValueRef<'a>, Type)>) -> Result<Vec<u8>> {
    let mut key = Vec::new();
    let mut texts = Vec::new();
    for (value, ty) in fields {
        let is_null = value == ValueRef::Null;
        let family = if matches!(ty, Type::Char(_)) { TypeFamily::Text } else { TypeFamily::of(ty) };
        key.push(if is_null { b'z' } else { b'A' + family as u8 });
        match comparable(value, ty) {
            Value::Word(word) => write_key(&(word ^ i64::MIN).to_be_bytes(), false, &mut key),
            Value::Bytes(bytes) => write_key(&bytes, false, &mut key),
            Value::Null => {}
        }
        check_growth(key.len())?;
        let text = text::to_string(value, ty);
        let needs_quotes = text.is_empty() || text.contains(|c: char| "\"\\(),".contains(c) || c.is_ascii_whitespace());
        texts.push(match needs_quotes && !is_null {
            true => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\"")),
            false => text,
        });
    }
    key.extend(format!(" ({})", texts.join(",")).bytes());
    check_growth(key.len()).map(|()| key)
}
