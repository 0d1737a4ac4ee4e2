//! Reads one JSON object a line. Blank lines are not rows, and a column that an object leaves out is null.

use std::borrow::Cow;
use std::fmt;

use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::text;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::Sheet;

pub(super) fn read(body: &[u8], sheet: &mut Sheet<'_>) -> Result<()> {
    let mut scratch = Scratch::default();
    for line in body.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().is_empty()) {
        sheet.open_rows(1)?;
        match serde_json::from_slice(line) {
            Ok(object) => read_object(&object, sheet, &mut scratch)?,
            Err(fault) => sheet.spoil_row(format_args!("not a JSON object: {fault}")),
        }
    }
    Ok(())
}

fn read_object(Object(members): &Object<'_>, sheet: &mut Sheet<'_>, scratch: &mut Scratch) -> Result<()> {
    let columns = sheet.match_names(members.iter().map(|(Text(name), _)| name)).unwrap_or_else(|fault| {
        sheet.spoil_row(fault);
        Vec::new()
    });
    for (column, (_, json)) in columns.into_iter().zip(members) {
        if let Some(column) = column {
            sheet.push(column, value(json.get(), sheet.ty(column), scratch))?;
        }
    }
    Ok(())
}

/// A string may stand for a value of any type but `jsonb`, to which it is a string. Numbers are read from their digits, so that none is rounded on the way.
fn value<'a>(json: &'a str, ty: Type, scratch: &'a mut Scratch) -> Result<ValueRef<'a>> {
    let is_number = matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(_));
    let text = match json.as_bytes() {
        b"null" => return Ok(ValueRef::Null),
        _ if ty == Type::Jsonb => json,
        b"true" | b"false" if ty == Type::Bool => json,
        [b'-' | b'0'..=b'9', ..] if is_number => json,
        [b'"', inner @ .., b'"'] if !inner.contains(&b'\\') => &json[1..json.len() - 1],
        [b'"', ..] => {
            let unescaped = serde_json::from_str(json);
            scratch.unescaped = unescaped.map_err(|fault| Error::new(Code::InvalidText, fault.to_string()))?;
            &scratch.unescaped
        }
        _ => return Err(Error::new(Code::TypeMismatch, format!("expected {ty}, but found {json}"))),
    };
    text::parse(text, ty, &mut scratch.encoded)
}

#[derive(Default)]
struct Scratch {
    unescaped: String,
    encoded: Vec<u8>,
}

/// Members in their order, repeats included, with their values not yet interpreted.
struct Object<'a>(Vec<(Text<'a>, &'a RawValue)>);

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
