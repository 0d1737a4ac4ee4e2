//! Normalises names, and looks them up in the catalog.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::{Code, Error, Result, Table};
use itertools::Itertools;
use sqlparser::ast::{Ident, ObjectName};

use crate::errors::syntax;

/// The name of the only database, which is also the user name of the server's own token.
pub(crate) const DATABASE: &str = "deltaflow";
/// The only schema.
pub(crate) const SCHEMA: &str = "public";

/// The text of an identifier, in lower case unless it was quoted.
pub(crate) fn folded(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub(crate) fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), folded)).collect()
}

/// The name of a table or view, without its schema.
pub(crate) fn relation(name: &ObjectName) -> Result<String> {
    unqualified(&parts(name)).map(String::from)
}

pub(crate) fn unqualified(parts: &[String]) -> Result<&str> {
    match parts.iter().map(String::as_str).collect_vec()[..] {
        [""] => Err(syntax("a quoted name cannot be empty")),
        [name] | [SCHEMA, name] | [DATABASE, SCHEMA, name] => Ok(name),
        _ => Err(Error::new(Code::UndefinedTable, format!("relation \"{}\" does not exist", parts.join(".")))
            .with_hint(format!("The only schema is \"{SCHEMA}\"."))),
    }
}

/// The name of a function or type, without the schema that PostgreSQL keeps them in.
pub(crate) fn builtin(name: &ObjectName) -> String {
    parts(name).iter().skip_while(|part| *part == "pg_catalog").join(".")
}

pub(crate) fn look_up<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a Item> {
    catalog.get(name).ok_or_else(|| {
        let error = Error::new(Code::UndefinedTable, format!("relation \"{name}\" does not exist"));
        suggest(error, name, catalog.items().map(Item::name))
    })
}

pub(crate) fn table<'a>(catalog: &'a Catalog, name: &ObjectName) -> Result<&'a Arc<Table>> {
    let item = look_up(catalog, &relation(name)?)?;
    item.as_table().ok_or_else(|| wrong_kind(item, "table"))
}

/// Adds a hint if one of the `known` names is likely to be what was meant.
pub(crate) fn suggest<'a>(error: Error, name: &str, known: impl Iterator<Item = &'a str>) -> Error {
    let name = name.to_lowercase();
    let near = known.filter(|known| known.len().abs_diff(name.len()) <= 2 && known.len() <= 64);
    let scored = near.map(|known| (strsim::osa_distance(&name, &known.to_lowercase()), known));
    match scored.filter(|(distance, _)| *distance <= (name.len() / 3).min(2)).min() {
        Some((_, nearest)) => error.with_hint(format!("Perhaps you meant \"{nearest}\".")),
        None => error,
    }
}

/// Refuses a list of column names that has one twice.
pub(crate) fn check_distinct<'a>(columns: impl Iterator<Item = &'a String>) -> Result<()> {
    columns.duplicates().next().map_or(Ok(()), |name| {
        Err(Error::new(Code::DuplicateColumn, format!("column \"{name}\" specified more than once")))
    })
}

/// The positions of these columns, none of which may be named twice.
pub(crate) fn columns_of(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    check_distinct(names.iter())?;
    let position = |name: &String| {
        table.fields.iter().position(|field| field.name == *name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            suggest(Error::new(Code::UndefinedColumn, message), name, table.fields.iter().map(|field| &*field.name))
        })
    };
    names.iter().map(position).collect()
}

/// The kind of an item, as `CREATE` and error messages name it.
pub(crate) fn kind_of(item: &Item) -> &'static str {
    match item {
        Item::Table(_) => "table",
        Item::View(view) if view.materialized => "materialized view",
        Item::View(_) => "view",
    }
}

pub(crate) fn wrong_kind(item: &Item, wanted: &str) -> Error {
    Error::new(Code::WrongObjectType, format!("\"{}\" is a {}, not a {wanted}", item.name(), kind_of(item)))
}
