//! Reads one JSON object a line. Blank lines are not rows, and a column that an object leaves out is null.

use std::borrow::Cow;
use std::fmt;

use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::text;
use serde::de::{Error as _, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::Sheet;

pub(super) fn read(body: &[u8], sheet: &mut Sheet<'_>) -> Result<()> {
    let (mut object, mut order, mut scratch) = (Object::default(), Order::default(), Scratch::default());
    for line in lines(body).filter(|line| !line.trim_ascii().is_empty()) {
        sheet.open_rows(1)?;
        if let Err(fault) = object.read(line) {
            sheet.spoil_row(format_args!("not a JSON object: {fault}"));
        } else if let Err(fault) = order.follow(&object, sheet) {
            sheet.spoil_row(fault);
        } else {
            for (&column, json) in order.columns.iter().zip(&object.values) {
                if let Some(column) = column {
                    sheet.push(column, value(json.get(), sheet.ty(column), &mut scratch))?;
                }
            }
        }
    }
    Ok(())
}

fn lines(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    ends.scan(0, |start, end| Some(&body[std::mem::replace(start, end + 1)..end]))
}

/// A string may stand for a value of any type but `jsonb`, to which it is a string. Numbers are read from their digits,
/// so that none is rounded on the way.
pub(super) fn value<'a>(json: &'a str, ty: Type, scratch: &'a mut Scratch) -> Result<ValueRef<'a>> {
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
pub(super) struct Scratch {
    unescaped: String,
    encoded: Vec<u8>,
}

/// The column that each name fills. Most lines have the same names as the one before.
#[derive(Default)]
struct Order<'a> {
    names: Vec<Cow<'a, str>>,
    columns: Vec<Option<usize>>,
}

impl<'a> Order<'a> {
    fn follow(&mut self, object: &Object<'a>, sheet: &Sheet<'_>) -> Result<()> {
        if self.names != object.names {
            *self = Self { columns: sheet.match_names(&object.names)?, names: object.names.clone() };
        }
        Ok(())
    }
}

/// Members in their order, repeats included, with their values not yet interpreted.
#[derive(Default)]
pub(super) struct Object<'a> {
    pub names: Vec<Cow<'a, str>>,
    pub values: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Object<'a> {
    pub(super) fn read(&mut self, line: &'a [u8]) -> serde_json::Result<()> {
        self.names.clear();
        self.values.clear();
        // Checking the whole line at once saves checking each name and value.
        let mut json = serde_json::Deserializer::from_str(str::from_utf8(line).map_err(serde_json::Error::custom)?);
        json.deserialize_map(self)?;
        json.end()
    }
}

impl<'de> Visitor<'de> for &mut Object<'de> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some((Text(name), value)) = members.next_entry()? {
            self.names.push(name);
            self.values.push(value);
        }
        Ok(())
    }
}
