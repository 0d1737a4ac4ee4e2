//! Functions of `json` and `jsonb`. Those that build a value write plain JSON, spaced as PostgreSQL spaces a `json`. For
//! a `jsonb`, [`json::normalise`] then puts that in stored form.

use std::collections::HashSet;

use deltaflow_model::{Result, Type, Value, ValueRef};
use itertools::Itertools;

use super::call::Call;
use super::{Evaluated, MAX_GROWTH_BYTES, check_growth};
use crate::json::{self, Json, quote};
use crate::types::TypeFamily;
use crate::{JsonFunction, errors, text, work};

pub(super) fn apply(function: JsonFunction, call: &Call<'_>) -> Evaluated {
    use JsonFunction::*;
    let by_index = call.arguments.len() == 2 && call.family_of(1) == TypeFamily::Integer;
    let argument = |index, row| to_json(call.reader(index).read(row), call.type_of(index));
    let finish = |json: &str| text::parse(json, call.ty, &mut Vec::new()).map(ValueRef::to_value);
    match function {
        // PostgreSQL subscripts a scalar as if it were an array of one element.
        Member if by_index => call.map2(|json: &str, index| match Json::open(json) {
            Json::Object(_) => None,
            Json::Plain(_) | Json::String(_) if call.ty == Type::Json => None,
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
            _ => Some(json.trim_ascii().to_owned()),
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
        StripNulls => call.map(|json| finish(&without_nulls(json))),
        Set | Insert | RemovePath => call.strictly(|row| {
            let json: &str = call.reader(0).read(row);
            let new: &str = call.optional(2, row).unwrap_or_default();
            if !matches!(json::kind(json), "object" | "array") {
                return Err(errors::invalid_argument("cannot set path in scalar"));
            }
            check_growth(json.len().min(new.len()))?;
            let path: Vec<_> = texts(call.reader(1).read(row), call.type_of(1)).collect();
            let flag = call.optional::<i64>(3, row).map(|flag| flag != 0);
            let change = match function {
                Set => PathChange::Set { new, may_add: flag != Some(false) },
                Insert => PathChange::Insert { new, is_after: flag == Some(true) },
                _ => PathChange::Remove,
            };
            let is_idle = matches!(json, "[]" | "{}")
                && matches!(change, PathChange::Remove | PathChange::Set { may_add: false, .. });
            normal(&change_at(json, if is_idle { &[] } else { &path }, change)?)
        }),
        Typeof => call.map(json::kind),
        ArrayLength => call.map(|json| match Json::open(json) {
            Json::Array(items) => Ok(items.len() as i64),
            _ => Err(errors::invalid_argument(format!("expected a jsonb array, but found a {}", json::kind(json)))),
        }),
        Keys | Values => call.map(|json| {
            let mismatch =
                || errors::invalid_argument(format!("expected a JSON object, but found a {}", json::kind(json)));
            let members = Json::written_members(json).ok_or_else(mismatch)?.into_iter();
            let mut parts = members.map(|(key, value)| if function == Keys { quote(&key) } else { value.into() });
            Ok(format!("[{}]", parts.join(", ")))
        }),
        Pretty => call.map(|json: &str| {
            let mut pretty = String::new();
            indent(json, 0, &mut pretty);
            check_growth(pretty.len().saturating_sub(4 * json.len())).map(|()| pretty)
        }),
        Remove if call.family_of(1) == TypeFamily::Array => call.map2(|json, keys| {
            let keys: HashSet<&str> = texts(keys, call.type_of(1)).flatten().collect();
            let is_listed = |item: &&str| matches!(Json::open(item), Json::String(text) if keys.contains(&*text));
            match Json::open(json) {
                Json::Array(items) => array(items.into_iter().filter(|item| !is_listed(item))),
                Json::Object(members) => object(members.into_iter().filter(|(name, _)| !keys.contains(&**name))),
                _ => Err(errors::invalid_argument("cannot delete from scalar")),
            }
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
        ToJsonb => call.strictly(|row| finish(&argument(0, row))),
        BuildArray | BuildObject | BuildRow => call.leniently(|row| {
            let parts = within_growth((0..call.columns.len()).map(|index| argument(index, row)))?;
            if function == BuildArray {
                return finish(&format!("[{}]", parts.join(", ")));
            }
            let [colon, comma] = if function == BuildRow { [":", ","] } else { [" : ", ", "] };
            let member = |(key, value): (&String, &String)| Ok(format!("{}{colon}{value}", quote(&as_key(key)?)));
            let members: Vec<String> = parts.iter().tuples().map(member).collect::<Result<_>>()?;
            finish(&format!("{{{}}}", members.join(comma)))
        }),
    }
}

/// Collects the `parts` of a value, and fails if they would lengthen the longest of them too much. It stops as soon as that
/// shows, since each part may be a copy of the same long string.
fn within_growth(parts: impl Iterator<Item = String>) -> Result<Vec<String>> {
    let mut longest_bytes = 0;
    let mut growth_bytes = 0;
    let parts = parts.take_while(|part| {
        growth_bytes += part.len().min(longest_bytes);
        longest_bytes = longest_bytes.max(part.len());
        growth_bytes <= MAX_GROWTH_BYTES
    });
    let parts = parts.collect();
    check_growth(growth_bytes).map(|()| parts)
}

pub(super) fn to_json(value: ValueRef<'_>, ty: Type) -> String {
    let text = text::to_string(value, ty);
    match TypeFamily::of(ty) {
        _ if value == ValueRef::Null => "null".into(),
        // Of the types that are stored as integers, only these are numbers in JSON. An `oid` is a string.
        TypeFamily::Integer if !matches!(ty, Type::Int2 | Type::Int4 | Type::Int8) => quote(&text),
        TypeFamily::Bool => (text == "t").to_string(),
        TypeFamily::Numeric if text == "NaN" => quote(&text),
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
        Json::Object(_) => {
            let present = Json::written_members(json).into_iter().flatten().filter(|(_, value)| *value != "null");
            format!("{{{}}}", present.map(|(key, value)| format!("{}:{}", quote(&key), without_nulls(value))).join(","))
        }
        Json::String(text) => quote(&text),
        Json::Plain(plain) => plain.into(),
    }
}

/// Writes `json`, which is nested `depth` deep, with each element and member on a line of its own.
fn indent(json: &str, depth: usize, out: &mut String) {
    let parts = match Json::open(json) {
        Json::Array(items) => items.into_iter().map(|item| (String::new(), item)).collect_vec(),
        Json::Object(members) => members.into_iter().map(|(key, value)| (quote(&key) + ": ", value)).collect(),
        _ => return out.push_str(json),
    };
    out.push_str(&json[..1]);
    for (position, (key, value)) in parts.into_iter().enumerate() {
        out.extend([if position == 0 { "\n" } else { ",\n" }, &"    ".repeat(depth + 1), &key]);
        indent(value, depth + 1, out);
    }
    out.extend(["\n", &"    ".repeat(depth), &json[json.len() - 1..]]);
}

/// What happens at the end of a path.
#[derive(Clone, Copy)]
enum PathChange<'a> {
    /// Replaces the part that is there or, if `may_add` is set, adds one that is missing.
    Set {
        new: &'a str,
        may_add: bool,
    },
    /// Adds an element before or after the one that is there, or a member that is missing.
    Insert {
        new: &'a str,
        is_after: bool,
    },
    Remove,
}

/// Makes a `change` at the end of `path`. If any earlier step is missing, the value is unchanged.
fn change_at(json: &str, path: &[Option<&str>], change: PathChange<'_>) -> Result<String> {
    let Some((step, rest)) = path.split_first() else { return Ok(json.into()) };
    let step = step.ok_or_else(|| errors::invalid_argument("a path element is null"))?;

    // Find the parts, each with its key if it has one, and the part that the step names or the place for a new one.
    let (mut parts, found, key) = match Json::open(json) {
        Json::Array(items) => {
            let index = step.trim_start().parse::<i32>().map_err(|_| errors::invalid_text(Type::Int4, step))?;
            let found = position(items.len(), index.into()).ok_or(if index < 0 { 0 } else { items.len() });
            (items.into_iter().map(String::from).collect_vec(), found, String::new())
        }
        Json::Object(members) => {
            let found = members.iter().position(|(name, _)| name == step).ok_or(0);
            let parts = members.iter().map(|(name, value)| format!("{}:{value}", quote(name)));
            (parts.collect(), found, quote(step) + ":")
        }
        _ => return Ok(json.into()),
    };
    match (found, change) {
        (Ok(at), _) if !rest.is_empty() => {
            parts[at] = format!("{key}{}", change_at(&parts[at][key.len()..], rest, change)?)
        }
        (Err(_), _) if !rest.is_empty() => {}
        (Ok(at), PathChange::Set { new, .. }) => parts[at] = key + new,
        (Ok(at), PathChange::Insert { new, is_after }) if key.is_empty() => {
            parts.insert(at + usize::from(is_after), new.into())
        }
        (Ok(_), PathChange::Insert { .. }) => return Err(errors::invalid_argument("cannot replace existing key")),
        (Ok(at), PathChange::Remove) => drop(parts.remove(at)),
        (Err(at), PathChange::Set { new, may_add: true } | PathChange::Insert { new, .. }) => {
            parts.insert(at, key + new)
        }
        (Err(_), _) => {}
    }
    Ok([&json[..1], &parts.join(","), &json[json.len() - 1..]].concat())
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
