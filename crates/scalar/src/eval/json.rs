//! Functions of `jsonb`. Those that build a value write plain JSON, which [`json::normalise`] then puts in stored form.

use std::collections::HashSet;

use deltaflow_model::{Result, Type, Value, ValueRef};
use itertools::Itertools;

use super::call::Call;
use super::{Evaluated, check_growth};
use crate::json::{self, Json, quote};
use crate::types::TypeFamily;
use crate::{JsonFunction, errors, text, work};

pub(super) fn apply(function: JsonFunction, call: &Call<'_>) -> Evaluated {
    use JsonFunction::*;
    let by_index = call.arguments.len() == 2 && call.family_of(1) == TypeFamily::Integer;
    let argument = |index, row| to_json(call.reader(index).read(row), call.type_of(index));
    match function {
        // PostgreSQL subscripts a scalar as if it were an array of one element.
        Member if by_index => call.map2(|json: &str, index| match Json::open(json) {
            Json::Object(_) => None,
            _ => item(&items(json), index),
        }),
        Member => call.map2(|json, key| member(&Json::open(json), key)),
        Step => call.map2(|json, step: &str| match Json::open(json) {
            Json::Array(items) => item(&items, step.trim_start().parse().ok()?),
            other => member(&other, step),
        }),
        AsText => call.map(|json: &str| match json::kind(json) {
            "null" => None,
            "string" if let Json::String(text) = Json::open(json) => Some(text),
            _ => Some(json.to_owned()),
        }),
        Contains => call.map2(|whole: &str, part: &str| match (json::kind(whole), json::kind(part)) {
            ("array", "string" | "number" | "boolean" | "null") => contains(whole, &format!("[{part}]")),
            _ => contains(whole, part),
        }),
        HasKey => call.map2(has_key),
        HasAnyKey | HasAllKeys => call.map2(|json, keys| {
            let mut found = texts(keys, call.type_of(1)).flatten().map(|key| has_key(json, key));
            if function == HasAnyKey { found.any(|has| has) } else { found.all(|has| has) }
        }),
        StripNulls => call.map(|json| normal(&without_nulls(json))),
        Set => call.strictly(|row| {
            let json: &str = call.reader(0).read(row);
            let new: &str = call.reader(2).read(row);
            if !matches!(json::kind(json), "object" | "array") {
                return Err(errors::invalid_argument("cannot set path in scalar"));
            }
            check_growth(json.len().min(new.len()))?;
            let path: Vec<_> = texts(call.reader(1).read(row), call.type_of(1)).collect();
            let created = call.optional::<i64>(3, row) != Some(0);
            normal(&set(json, if json == "[]" && !created { &[] } else { &path }, new, created)?)
        }),
        Typeof => call.map(json::kind),
        ArrayLength => call.map(|json| match Json::open(json) {
            Json::Array(items) => Ok(items.len() as i64),
            _ => Err(errors::invalid_argument(format!("expected a jsonb array, but found a {}", json::kind(json)))),
        }),
        Keys => call.map(|json| match Json::open(json) {
            Json::Object(members) => array(members.iter().map(|(key, _)| quote(key))),
            _ => Err(errors::invalid_argument(format!("expected a jsonb object, but found a {}", json::kind(json)))),
        }),
        Merge => call.map2(|this: &str, that: &str| {
            check_growth(this.len().min(that.len()))?;
            match (Json::open(this), Json::open(that)) {
                (Json::Object(these), Json::Object(those)) => object(these.into_iter().chain(those)),
                _ => array(items(this).into_iter().chain(items(that))),
            }
        }),
        Remove => call.strictly(|row| match (Json::open(call.reader(0).read(row)), call.reader(1)) {
            (Json::Array(mut items), index) if by_index => {
                position(items.len(), index.read(row)).map(|at| items.remove(at));
                array(items.into_iter())
            }
            (Json::Array(items), key) => array(items.into_iter().filter(|item| *item != quote(key.read(row)))),
            (Json::Object(members), key) if !by_index => {
                object(members.into_iter().filter(|(name, _)| name != key.read::<&str>(row)))
            }
            _ => Err(errors::invalid_argument("cannot delete from a scalar, or from an object by an index")),
        }),
        ToJsonb => call.strictly(|row| normal(&argument(0, row))),
        BuildArray | BuildObject => call.leniently(|row| {
            let parts = (0..call.columns.len()).map(|index| argument(index, row)).collect_vec();
            check_growth(
                parts.iter().map(String::len).sum::<usize>() - parts.iter().map(String::len).max().unwrap_or(0),
            )?;
            if function == BuildArray {
                return array(parts.into_iter());
            }
            let members: Vec<_> =
                parts.iter().tuples().map(|(key, value)| Ok((as_key(key)?, &**value))).collect::<Result<_>>()?;
            object(members.into_iter())
        }),
    }
}

pub(super) fn to_json(value: ValueRef<'_>, ty: Type) -> String {
    let text = text::to_string(value, ty);
    match TypeFamily::of(ty) {
        _ if value == ValueRef::Null => "null".into(),
        TypeFamily::Bool => (text == "t").to_string(),
        TypeFamily::Json | TypeFamily::Integer | TypeFamily::Numeric => text,
        TypeFamily::Float if text.ends_with(|last: char| last.is_ascii_digit()) => text,
        TypeFamily::Array if let ValueRef::Bytes(array) = value => {
            let item = |element| to_json(element, crate::array::element_type(ty));
            format!("[{}]", crate::array::elements(array, ty).map(item).join(","))
        }
        TypeFamily::Timestamp => quote(&text.replacen(' ', "T", 1).replace("+00", "+00:00")),
        _ => quote(&text),
    }
}

fn as_key(json: &str) -> Result<String> {
    match Json::open(json) {
        Json::String(key) => Ok(key),
        Json::Plain(key) if key != "null" => Ok(key.to_owned()),
        _ => Err(errors::invalid_argument("a key must be a scalar, and not null")),
    }
}

fn contains(whole: &str, part: &str) -> bool {
    // Each element of one array is compared with each of the other, and a comparison takes about 200 ns.
    work::spend(100 + whole.len() + part.len());
    match (Json::open(whole), Json::open(part)) {
        (object @ Json::Object(_), Json::Object(wanted)) => {
            wanted.iter().all(|(key, part)| member(&object, key).is_some_and(|whole| contains(whole, part)))
        }
        (Json::Array(items), Json::Array(wanted)) => {
            // An element that is written just as the part is contains it, and can be found without a search.
            let written: HashSet<&str> = items.iter().copied().filter(|_| wanted.len() > 1).collect();
            wanted.iter().all(|part| written.contains(part) || items.iter().any(|item| contains(item, part)))
        }
        (Json::Plain(_), Json::Plain(_)) => json::sort_key(whole) == json::sort_key(part),
        _ => whole == part,
    }
}

fn has_key(json: &str, key: &str) -> bool {
    work::spend(json.len());
    match Json::open(json) {
        object @ Json::Object(_) => member(&object, key).is_some(),
        _ => items(json).contains(&&*quote(key)),
    }
}

fn without_nulls(json: &str) -> String {
    match Json::open(json) {
        Json::Array(items) => format!("[{}]", items.into_iter().map(without_nulls).join(",")),
        Json::Object(members) => {
            let present = members.iter().filter(|(_, value)| *value != "null");
            format!("{{{}}}", present.map(|(key, value)| format!("{}:{}", quote(key), without_nulls(value))).join(","))
        }
        _ => json.into(),
    }
}

/// Puts `new` at the end of `path`. A missing last step is added if `created` is set. If any other step is missing, the
/// value is unchanged.
fn set(json: &str, path: &[Option<&str>], new: &str, created: bool) -> Result<String> {
    let Some((step, rest)) = path.split_first() else { return Ok(json.into()) };
    let step = step.ok_or_else(|| errors::invalid_argument("a path element is null"))?;
    let within = |old| if rest.is_empty() { Ok(new.into()) } else { set(old, rest, new, created) };
    let is_added = created && rest.is_empty();
    Ok(match Json::open(json) {
        Json::Array(items) => {
            let index: i64 =
                step.trim_start().parse::<i32>().map_err(|_| errors::invalid_text(Type::Int4, step))?.into();
            let mut parts: Vec<String> = items.iter().map(|&item| item.into()).collect();
            match position(items.len(), index) {
                Some(at) => parts[at] = within(items[at])?,
                None if is_added => parts.insert(if index < 0 { 0 } else { items.len() }, new.into()),
                None => {}
            }
            format!("[{}]", parts.join(","))
        }
        // The new member is appended. When two members have the same key, normalising keeps the last.
        object @ Json::Object(_) => match member(&object, step) {
            None if !is_added => json.into(),
            old => {
                let others = &json[1..json.len() - 1];
                let comma = if others.is_empty() { "" } else { "," };
                let value = old.map_or(Ok(new.into()), within)?;
                format!("{{{others}{comma}{}:{value}}}", quote(step))
            }
        },
        _ => json.into(),
    })
}

fn texts(array: &[u8], ty: Type) -> impl Iterator<Item = Option<&str>> {
    crate::array::elements(array, ty)
        .map(|element| if let ValueRef::Bytes(text) = element { str::from_utf8(text).ok() } else { None })
}

fn member<'a>(json: &Json<'a>, key: &str) -> Option<&'a str> {
    let Json::Object(members) = json else { return None };
    work::spend(members.len());
    members.iter().find(|(name, _)| name == key).map(|(_, value)| *value)
}

/// The elements of an array. Any other value counts as an array of itself.
fn items(json: &str) -> Vec<&str> {
    if let Json::Array(items) = Json::open(json) { items } else { vec![json] }
}

fn item<'a>(items: &[&'a str], index: i64) -> Option<&'a str> {
    position(items.len(), index).map(|at| items[at])
}

/// Turns an index into a position, if it is in range. A negative index counts from the end.
fn position(len: usize, index: i64) -> Option<usize> {
    usize::try_from(if index < 0 { index + len as i64 } else { index }).ok().filter(|&at| at < len)
}

fn array(mut items: impl Iterator<Item = impl std::fmt::Display>) -> Result<Value> {
    normal(&format!("[{}]", items.join(",")))
}

fn object<'a>(members: impl Iterator<Item = (String, &'a str)>) -> Result<Value> {
    normal(&format!("{{{}}}", members.map(|(key, value)| format!("{}:{value}", quote(&key))).join(",")))
}

fn normal(json: &str) -> Result<Value> {
    text::parse(json, Type::Jsonb, &mut Vec::new()).map(ValueRef::to_value)
}
