//! Rows as values, such as `(a, b)` in `count(DISTINCT (a, b))`.
//!
//! A record can be compared, sorted and printed. Its fields have no types. It is stored as a sort key in letters, a space,
//! and its text. Only the key counts in comparisons, so `(1.0)` equals `(1.00)`.

use deltaflow_model::{Code, Error, Result, Type, Value, ValueRef};

use crate::eval::{check_growth, comparable, write_key};
use crate::types::TypeFamily;
use crate::{Comparison, Expr, Function, postgres, text};

impl Expr {
    /// The record that has these fields.
    pub fn record(fields: Vec<Self>) -> Result<Self> {
        if fields.is_empty() {
            return Err(Error::new(Code::NotSupported, "a row without columns is not supported"));
        }
        Ok(Self::Call(Function::Record, fields, Type::Record).fold_top())
    }

    /// The field of a record at this `position`, which was made from a value of type `ty`.
    pub fn record_field(self, position: u8, ty: Type) -> Self {
        Self::Call(Function::RecordField(position), vec![self], ty).fold_top()
    }

    /// `self IS NULL` if `is_null` is set, and otherwise `self IS NOT NULL`. A record passes only if all its fields do.
    pub fn test_all_fields(self, is_null: bool) -> Result<Self> {
        if self.ty() != Type::Record {
            return Ok(if is_null { self.test_null() } else { !self.test_null() });
        }
        // A null field is a `z` in the key, and no other field has that letter.
        let search = vec![self.canonical(), Self::parse("z", Type::Text)?];
        let count = if is_null {
            Self::call("length", vec![Self::call("ltrim", search)?])
        } else {
            Self::call("strpos", search)
        };
        Ok(Self::Coalesce(vec![count?.compare(Comparison::Eq, Self::bigint(0)), Self::boolean(is_null)]))
    }

    /// The same stored bytes, as a value of the type `ty`. This turns a record into a text that has its sort key too,
    /// and an array of such texts into an array of records.
    pub fn relabel(self, ty: Type) -> Self {
        Self::Call(Function::Relabel, vec![self], ty).fold_top()
    }
}

/// The part of a stored record by which SQL compares it.
pub(crate) fn key(record: &[u8]) -> &[u8] {
    &record[..record.iter().position(|&byte| byte == b' ').unwrap_or(0)]
}

/// Reads the field at `position` as a value of type `ty`.
pub(crate) fn field(record: &[u8], position: u8, ty: Type) -> Result<Value> {
    let Some(Some(field)) = texts(record).into_iter().nth(position.into()) else { return Ok(Value::Null) };
    text::parse(&String::from_utf8_lossy(&field), ty, &mut Vec::new()).map(ValueRef::to_value)
}

/// The text of each field that is not null.
fn texts(record: &[u8]) -> Vec<Option<Vec<u8>>> {
    let mut rest = &record[key(record).len() + " (".len()..record.len() - ")".len()];
    let mut fields = vec![None::<Vec<u8>>];
    let mut is_quoted = false;
    while let Some(&byte) = rest.split_off_first() {
        if byte == b',' && !is_quoted {
            fields.push(None);
            continue;
        }
        let field = fields.last_mut().expect("there is always one").get_or_insert_default();
        match byte {
            // Within quotes, a quote or a backslash is doubled.
            b'"' | b'\\' if is_quoted && rest.first() == Some(&byte) => field.extend(rest.split_off_first()),
            b'"' => is_quoted = !is_quoted,
            _ => field.push(byte),
        }
    }
    fields
}

/// Appends a record in PostgreSQL's binary format. The types of its fields are not stored, so each is sent as a text.
pub(crate) fn print_binary(record: &[u8], out: &mut Vec<u8>) {
    let fields = texts(record);
    out.extend((fields.len() as u32).to_be_bytes());
    for field in fields {
        out.extend(postgres::about(Type::Text).oid.to_be_bytes());
        out.extend(field.as_ref().map_or(-1, |text| text.len() as i32).to_be_bytes());
        out.extend(field.unwrap_or_default());
    }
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
