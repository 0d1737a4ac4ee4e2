//! `jsonb`, which is stored as the text that PostgreSQL would print for it, so that sending it needs no conversion.
//!
//! Invariant: a stored value is in normal form. It is valid, is not too deep, and has each object's keys distinct and
//! in order. It can therefore be opened one level at a time, and any part of it is a stored value too.
//!
//! A `json` value is stored as it was written, but is checked, so it can be opened in the same way.

use std::collections::BTreeMap;
use std::fmt::Write;

use deltaflow_model::{Code, Error, Result, Type};
use itertools::Itertools;
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::numeric::{self, Numeric};
use crate::{errors, eval};

pub(crate) const MAX_DEPTH: usize = 100;

/// One level of a value, with the text of each of its parts.
pub(crate) enum Json<'a> {
    /// Null, a boolean or a number.
    Plain(&'a str),
    String(String),
    Array(Vec<&'a str>),
    /// The members in PostgreSQL's order, which has shorter keys first.
    Object(Vec<(String, &'a str)>),
}

impl<'a> Json<'a> {
    pub(crate) fn open(normal: &'a str) -> Self {
        Self::read(normal.trim_ascii()).expect("stored JSON is valid")
    }

    /// The members of an object as they were written, with any repeated keys. Any other value has none.
    pub(crate) fn written_members(json: &'a str) -> Option<Vec<(String, &'a str)>> {
        struct WrittenMembers;
        impl<'de> Visitor<'de> for WrittenMembers {
            type Value = Vec<(String, &'de str)>;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
                let members = std::iter::from_fn(|| map.next_entry::<String, &RawValue>().transpose());
                members.map_ok(|(key, value)| (key, value.get())).collect()
            }
        }
        serde_json::Deserializer::from_str(json).deserialize_map(WrittenMembers).ok()
    }

    fn read(json: &'a str) -> serde_json::Result<Self> {
        Ok(match json.as_bytes()[0] {
            b'"' => Self::String(serde_json::from_str(json)?),
            b'[' => Self::Array(serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().map(RawValue::get).collect()),
            b'{' => {
                let members = serde_json::from_str::<BTreeMap<String, &RawValue>>(json)?.into_iter();
                Self::Object(
                    members.map(|(key, value)| (key, value.get())).sorted_by_key(|(key, _)| key.len()).collect(),
                )
            }
            _ => Self::Plain(json),
        })
    }
}

/// Appends the normal form of any JSON text.
pub(crate) fn normalise(text: &str, out: &mut Vec<u8>) -> Result<()> {
    let json: &RawValue = serde_json::from_str(text).map_err(|_| errors::invalid_text(Type::Jsonb, text))?;
    // Added spaces lengthen the text by at most half. More growth comes from numbers such as `1e99999`, and is limited.
    write(json.get(), 0, out.len() + 2 * text.len(), out)
}

/// Fails unless `text` can be the value of a `json`. The members that a repeated key hides must be valid too.
pub(crate) fn check(text: &str) -> Result<()> {
    fn check_part(json: &str, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH {
            return Err(Error::new(Code::TooLarge, format!("json may nest at most {MAX_DEPTH} deep")));
        }
        let unsupported =
            || Error::new(Code::NotSupported, "JSON with \\u0000 or half of a surrogate pair is not supported");
        let check_string = |text: &str| if text.contains('\0') { Err(unsupported()) } else { Ok(()) };
        if kind(json) == "object" {
            let members = Json::written_members(json).ok_or_else(unsupported)?;
            return members.iter().try_for_each(|(key, value)| check_string(key).and(check_part(value, depth + 1)));
        }
        match Json::read(json).map_err(|_| unsupported())? {
            Json::String(text) => check_string(&text),
            Json::Array(items) => items.into_iter().try_for_each(|item| check_part(item, depth + 1)),
            _ => Ok(()),
        }
    }
    let json: &RawValue = serde_json::from_str(text).map_err(|_| errors::invalid_text(Type::Json, text))?;
    check_part(json.get(), 0)
}

fn write(json: &str, depth: usize, usual_end: usize, out: &mut Vec<u8>) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(Error::new(Code::TooLarge, format!("jsonb may nest at most {MAX_DEPTH} deep")));
    }
    eval::check_growth(out.len().saturating_sub(usual_end))?;
    let (brackets, parts): (_, Vec<(Option<String>, &str)>) =
        match Json::read(json).map_err(|_| errors::invalid_text(Type::Jsonb, json))? {
            Json::Array(items) => (b"[]", items.into_iter().map(|item| (None, item)).collect()),
            Json::Object(members) => (b"{}", members.into_iter().map(|(key, value)| (Some(key), value)).collect()),
            Json::String(text) => return write_string(&text, out),
            Json::Plain(plain) => {
                if kind(plain) == "number" {
                    Numeric::parse(plain)?.print(out)
                } else {
                    out.extend(plain.as_bytes())
                }
                return Ok(());
            }
        };
    out.push(brackets[0]);
    for (index, (key, value)) in parts.into_iter().enumerate() {
        out.extend(if index > 0 { &b", "[..] } else { b"" });
        if let Some(key) = key {
            write_string(&key, out)?;
            out.extend(b": ");
        }
        write(value, depth + 1, usual_end, out)?;
    }
    out.push(brackets[1]);
    Ok(())
}

fn write_string(text: &str, out: &mut Vec<u8>) -> Result<()> {
    out.extend(quote(crate::text::fit(text, Type::Text)?).as_bytes());
    Ok(())
}

pub(crate) fn quote(text: &str) -> String {
    serde_json::to_string(text).expect("any string can be written")
}

/// The type of a value, as `jsonb_typeof` names it.
pub(crate) fn kind(json: &str) -> &'static str {
    match json.trim_ascii_start().as_bytes()[0] {
        b'{' => "object",
        b'[' => "array",
        b'"' => "string",
        b't' | b'f' => "boolean",
        b'n' => "null",
        _ => "number",
    }
}

/// Returns a text whose bytes sort as PostgreSQL sorts the values.
pub(crate) fn sort_key(json: &str) -> String {
    let mut key = String::new();
    // At the top level, an empty array sorts before every other value.
    if json != "[]" {
        write_key(json, &mut key);
    }
    key
}

fn write_key(json: &str, key: &mut String) {
    const TAKES_ALL: &str = "a string takes all that is written";
    match Json::open(json) {
        Json::Plain("null") => key.push('0'),
        Json::String(text) => key.extend(["1", &text, "\0"]),
        Json::Plain(boolean @ ("false" | "true")) => key.extend(["3", boolean]),
        Json::Plain(number) => {
            let mut encoded = Vec::new();
            Numeric::parse(number).expect("a stored number is valid").encode(&mut encoded);
            write!(key, "2{:02x}\0", numeric::comparable(&encoded).iter().format("")).expect(TAKES_ALL);
        }
        Json::Array(items) => {
            write!(key, "4{:08x}", items.len()).expect(TAKES_ALL);
            items.into_iter().for_each(|item| write_key(item, key));
        }
        Json::Object(members) => {
            write!(key, "5{:08x}", members.len()).expect(TAKES_ALL);
            for (name, value) in members {
                key.extend([&name, "\0"]);
                write_key(value, key);
            }
        }
    }
}
