//! Normalises names, and looks them up in the catalog.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item, full_name, split_name};
use deltaflow_model::{Code, Error, Result, Table};
use itertools::Itertools;
use sqlparser::ast::{Ident, ObjectName};

use crate::errors::syntax;

/// The name of the only database, which is also the user name of the server's own token.
pub(crate) const DATABASE: &str = "deltaflow";

/// The text of an identifier, in lower case unless it was quoted.
pub(crate) fn folded(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The SQL for an identifier that is exactly `name`. `sqlparser` would leave some of its quotes undoubled.
pub(crate) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// The SQL for a name that may have several parts.
pub(crate) fn quoted_path(name: &ObjectName) -> String {
    parts(name).iter().map(|part| quoted(part)).join(".")
}

pub(crate) fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), folded)).collect()
}

/// The name of the primary key of `table` and of that key's index, if it has a key.
pub(crate) fn of_key(table: &Table) -> Option<String> {
    let usual = || format!("{}_pkey", split_name(&table.name).1);
    (!table.key.is_empty()).then(|| table.key_name.clone().unwrap_or_else(usual))
}

/// The full name of the table or view that `name` means. If there is none, it is a name that nothing has.
pub(crate) fn relation(catalog: &Catalog, name: &ObjectName) -> Result<String> {
    relation_at(catalog, &parts(name))
}

/// Like [`relation`], for a name that has been split into its parts.
pub(crate) fn relation_at(catalog: &Catalog, path: &[String]) -> Result<String> {
    match catalog.resolution().relations.get(path) {
        Some(known) => Ok(known.clone()),
        None => {
            // A role may create its views in any schema, so they come last. Otherwise it could put one in the place of a
            // table that an administrator's statement names.
            let is_trusted = |name: &str| catalog.get(name).is_some() && !catalog.access().is_owned(name);
            match search(catalog, path, is_trusted) {
                Ok(name) if is_trusted(&name) => Ok(name),
                _ => search(catalog, path, |name| catalog.get(name).is_some()),
            }
        }
    }
}

/// The full name that `path` means among the objects for which `exists` holds. If there is none, it is a name for which
/// that does not hold.
pub(crate) fn search(catalog: &Catalog, path: &[String], exists: impl Fn(&str) -> bool) -> Result<String> {
    match split(path)? {
        (Some(schema), name) if !schema.contains('.') => Ok(full_name(schema, name)),
        (None, name)
            if let Some(found) =
                catalog.searched_schemas().map(|schema| full_name(schema, name)).find(|it| exists(it)) =>
        {
            Ok(found)
        }
        (None, name) if !exists(name) => Ok(name.into()),
        _ => Err(missing(&path.join("."))),
    }
}

/// The full name of a new object. Without a schema, it goes into the first one of the search path.
pub(crate) fn new_name(catalog: &Catalog, name: &ObjectName) -> Result<String> {
    let path = parts(name);
    let (schema, name) = split(&path)?;
    let unselected = || Error::new(Code::UndefinedSchema, "no schema has been selected to create in");
    Ok(full_name(schema_named(catalog, schema.or(catalog.searched_schemas().next()).ok_or_else(unselected)?)?, name))
}

/// Returns `name`, if a user's schema has it.
pub(crate) fn schema_named<'a>(catalog: &Catalog, name: &'a str) -> Result<&'a str> {
    let missing = || Error::new(Code::UndefinedSchema, format!("schema \"{name}\" does not exist"));
    catalog.has_schema(name).then_some(name).ok_or_else(missing)
}

/// The last part of a name, which is how the rest of a query refers to a table.
pub(crate) fn unqualified(name: &ObjectName) -> Result<String> {
    split(&parts(name)).map(|(_, name)| name.into())
}

/// Splits a name into its schema, if it has one, and its last part.
pub(crate) fn split(path: &[String]) -> Result<(Option<&str>, &str)> {
    match path.iter().map(String::as_str).collect_vec()[..] {
        [.., ""] => Err(syntax("a quoted name cannot be empty")),
        [name] => Ok((None, name)),
        [schema, name] | [DATABASE, schema, name] => Ok((Some(schema), name)),
        _ => Err(missing(&path.join(".")).with_hint(format!("The only database is \"{DATABASE}\"."))),
    }
}

fn missing(name: &str) -> Error {
    Error::new(Code::UndefinedTable, format!("relation \"{name}\" does not exist"))
}

/// The name of a function or type, without the schema that PostgreSQL keeps them in.
pub(crate) fn builtin(name: &ObjectName) -> String {
    parts(name).iter().skip_while(|part| *part == "pg_catalog").join(".")
}

pub(crate) fn look_up<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a Item> {
    catalog.get(name).ok_or_else(|| suggest(missing(name), name, catalog.items().map(Item::name)))
}

pub(crate) fn table<'a>(catalog: &'a Catalog, name: &ObjectName) -> Result<&'a Arc<Table>> {
    let item = look_up(catalog, &relation(catalog, name)?)?;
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
        table.visible_columns().find(|&column| table.fields[column].name == *name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            suggest(
                Error::new(Code::UndefinedColumn, message),
                name,
                table.visible_columns().map(|column| &*table.fields[column].name),
            )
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
