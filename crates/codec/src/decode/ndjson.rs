//! Reads one JSON object a line, or a JSON document of objects. Blank lines are not rows, and a column that an object leaves out gets its default.

use std::borrow::Cow;
use std::fmt;

use deltaflow_model::{Code, Error, Result, Type};
use serde::de::{Error as _, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::builder::{BatchBuilder, excerpt};

/// An object is not read beyond this many members, each of which takes 40 bytes. It is several times the number of
/// columns that a table may have, since a Kafka record may have members that fill no column.
pub(super) const MAX_MEMBERS: usize = 10_000;

/// Reads an NDJSON body into `builder`.
pub(super) fn read(body: &[u8], builder: &mut BatchBuilder<'_>) -> Result<()> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    read_rows(lines(body).filter(|line| !line.trim_ascii().is_empty()), builder)
}

/// Reads a JSON array of objects, or objects that follow each other, into `builder`. Text that is not JSON is a fault of the
/// whole body, since nothing says where its next row begins.
pub(super) fn read_document(body: &[u8], builder: &mut BatchBuilder<'_>) -> Result<()> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // One row too many is enough to have the batch refused.
    let limit = builder.quota.max_rows + 1;
    let mut json = serde_json::Deserializer::from_slice(body);
    let rows = match body.trim_ascii_start() {
        [b'[', ..] => json.deserialize_seq(FirstElements(limit)).and_then(|rows| json.end().map(|()| rows)),
        _ => json.into_iter().take(limit).collect(),
    };
    let rows = rows.map_err(|fault| Error::new(Code::InvalidText, format!("the body is not JSON: {fault}")))?;
    read_rows(rows.into_iter().map(|row: &RawValue| row.get().as_bytes()), builder)
}

/// Collects at most so many elements of a JSON array.
struct FirstElements(usize);

impl<'de> Visitor<'de> for FirstElements {
    type Value = Vec<&'de RawValue>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut first = Vec::new();
        while let Some(element) = elements.next_element()? {
            first.extend((first.len() < self.0).then_some::<&RawValue>(element));
        }
        Ok(first)
    }
}

fn read_rows<'a>(rows: impl Iterator<Item = &'a [u8]>, builder: &mut BatchBuilder<'_>) -> Result<()> {
    let mut object = Object::default();
    let mut order = MemberOrder::default();
    let mut unescaped = String::new();
    for line in rows {
        builder.open_rows(1)?;
        if let Err(fault) = object.read(line) {
            builder.reject_row(format_args!("not a JSON object: {fault}"))?;
            continue;
        }
        if order.names != object.names {
            builder.charge_for_names(object.names.len())?;
            match builder.match_names(&object.names) {
                Ok(columns) => order = MemberOrder { names: object.names.clone(), columns },
                Err(fault) => {
                    builder.reject_row(fault)?;
                    continue;
                }
            }
        }
        for (&column, json) in order.columns.iter().zip(&object.values) {
            if let Some(column) = column {
                let json = json.get();
                let text =
                    builder.check_json_length(json).and_then(|()| text(json, builder.ty(column), &mut unescaped));
                builder.push_text(column, text)?;
            }
        }
    }
    Ok(())
}

fn lines(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    ends.scan(0, |start, end| Some(&body[std::mem::replace(start, end + 1)..end]))
}

/// Returns the text to parse for a JSON value, or `None` for a null.
///
/// A string may stand for a value of any type but `json` and `jsonb`, to which it is a string. Numbers are read from their digits,
/// so that none is rounded on the way.
pub(super) fn text<'a>(json: &'a str, ty: Type, unescaped: &'a mut String) -> Result<Option<&'a str>> {
    let is_number = matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(_));
    let text = match json.as_bytes() {
        b"null" => return Ok(None),
        _ if matches!(ty, Type::Json | Type::Jsonb) => json,
        [b'[', ..] if let Some(element) = ty.element() => {
            let mut scratch = String::new();
            *unescaped = array_literal(json, |item| Ok(text(item, element, &mut scratch)?.map(str::to_owned)))?;
            unescaped
        }
        b"true" | b"false" if ty == Type::Bool => json,
        [b'-' | b'0'..=b'9', ..] if is_number => json,
        [b'-' | b'0'..=b'9', ..] if matches!(ty, Type::Timestamp | Type::TimestampTz) => {
            // A number is a count since 1970, even if it has as many digits as a date has. The point says so.
            if !matches!(json.len(), 6 | 8) || json.contains(['.', 'e', 'E']) {
                return Ok(Some(json));
            }
            *unescaped = format!("{json}.0");
            unescaped
        }
        [b'"', inner @ .., b'"'] if !inner.contains(&b'\\') => &json[1..json.len() - 1],
        [b'"', ..] => {
            *unescaped =
                serde_json::from_str(json).map_err(|fault| Error::new(Code::InvalidText, fault.to_string()))?;
            unescaped
        }
        _ => return Err(Error::new(Code::TypeMismatch, format!("expected {ty}, but found {}", excerpt(json)))),
    };
    Ok(Some(text))
}

/// Rewrites a JSON array as an SQL array literal. For example, `[1, null]` becomes `{"1",NULL}`. `text_of` gives the
/// text of an element, or `None` for a null.
pub(super) fn array_literal(json: &str, mut text_of: impl FnMut(&str) -> Result<Option<String>>) -> Result<String> {
    let items: Vec<&RawValue> =
        serde_json::from_str(json).map_err(|fault| Error::new(Code::InvalidText, fault.to_string()))?;
    let mut literal = String::from("{");
    for (position, item) in items.into_iter().enumerate() {
        literal.extend((position > 0).then_some(','));
        match text_of(item.get())? {
            Some(item) => literal.extend(["\"", &item.replace('\\', "\\\\").replace('"', "\\\""), "\""]),
            None => literal.push_str("NULL"),
        }
    }
    Ok(literal + "}")
}

/// Caches the column that each member name fills, since most lines have the same names as the line before.
#[derive(Default)]
struct MemberOrder<'a> {
    names: Vec<Cow<'a, str>>,
    columns: Vec<Option<usize>>,
}

/// The members of one JSON object in their order, repeats included, with their values not yet interpreted.
#[derive(Default)]
pub(super) struct Object<'a> {
    pub names: Vec<Cow<'a, str>>,
    pub values: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Object<'a> {
    /// Replaces the members with those of the object in `line`.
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
            if self.names.len() == MAX_MEMBERS {
                return Err(A::Error::custom(format_args!("it has more than {MAX_MEMBERS} members")));
            }
            self.names.push(name);
            self.values.push(value);
        }
        Ok(())
    }
}
