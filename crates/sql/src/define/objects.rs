//! Schemas, enum types, comments, renaming and `TRUNCATE`.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Commented, Edit, Item, NameEdit, PUBLIC, full_name, split_name};
use deltaflow_model::{Code, CommitTime, EnumType, Error, Result, Table, TableId};
use deltaflow_scalar::postgres::TYPES;
use sqlparser::ast::ObjectName;

use super::drop::drop_all;
use super::drop_type::drop_types;
use super::index::move_indexes;
use super::replace::{redefine_enum, rename_column};
use super::time_limits::alter_limits;
use super::{check_not_system, invalid};
use crate::errors::{refuse_any, syntax};
use crate::parse::{DropList, NameChange, ObjectSyntax};
use crate::{Statement, names, system, types};

/// The longest comment. Every node holds all comments in memory, and a page of documentation takes a few kilobytes.
const MAX_COMMENT_BYTES: usize = 16 << 10;

pub(crate) fn object(catalog: &Catalog, syntax: &ObjectSyntax, now: CommitTime) -> Result<Statement> {
    let one = |edit: Option<NameEdit>| Vec::from_iter(edit.map(Edit::Names));
    let (tag, edits) = match syntax {
        ObjectSyntax::CreateSchema { name, if_not_exists } => {
            ("CREATE SCHEMA", one(create_schema(catalog, name, *if_not_exists)?))
        }
        ObjectSyntax::DropSchemas(list) => ("DROP SCHEMA", drop_schemas(catalog, list)?),
        ObjectSyntax::CreateEnum { name, labels } => ("CREATE TYPE", one(Some(create_enum(catalog, name, labels)?))),
        ObjectSyntax::AddLabel { name, label, if_not_exists, neighbour } => {
            let old = types::enum_named(catalog, name)?;
            let is_needed = !(*if_not_exists && old.value(label).is_some());
            ("ALTER TYPE", if is_needed { add_label(catalog, old, label, neighbour.as_ref())? } else { Vec::new() })
        }
        ObjectSyntax::DropTypes(DropList { names, if_exists, cascade }) => {
            let found =
                names.iter().map(|name| types::enum_named(catalog, name)).filter(|found| found.is_ok() || !if_exists);
            ("DROP TYPE", drop_types(catalog, &found.collect::<Result<Vec<_>>>()?, *cascade)?)
        }
        ObjectSyntax::Comment { kind, name, text } => {
            if text.as_ref().is_some_and(|text| text.len() > MAX_COMMENT_BYTES || text.contains('\0')) {
                return Err(invalid(format!("a comment must be a text of at most {} KiB", MAX_COMMENT_BYTES >> 10)));
            }
            ("COMMENT", one(Some(NameEdit::Comment(commented(catalog, kind, name)?, text.clone()))))
        }
        &ObjectSyntax::Rename { kind, ref name, if_exists, ref change } => {
            let tag = match kind {
                "table" => "ALTER TABLE",
                "view" => "ALTER VIEW",
                _ => "ALTER MATERIALIZED VIEW",
            };
            match item(catalog, name) {
                Err(error) if if_exists && error.code == Code::UndefinedTable => (tag, Vec::new()),
                // As in PostgreSQL, `ALTER TABLE` renames views too.
                found => (tag, rename(catalog, if kind == "table" { found? } else { of_kind(found?, kind)? }, change)?),
            }
        }
        ObjectSyntax::AlterOptions { name, if_exists, set, reset } => match names::table(catalog, name) {
            Err(error) if *if_exists && error.code == Code::UndefinedTable => ("ALTER TABLE", Vec::new()),
            table => ("ALTER TABLE", alter_limits(catalog, table?, set, reset, now)?),
        },
        ObjectSyntax::Truncate(tables) => ("TRUNCATE TABLE", truncate(catalog, tables)?),
        // A materialized view is always current.
        ObjectSyntax::Refresh(name) => {
            of_kind(item(catalog, name)?, "materialized view")?;
            ("REFRESH MATERIALIZED VIEW", Vec::new())
        }
    };
    Ok(Statement::Define { tag, edits })
}

fn item<'a>(catalog: &'a Catalog, name: &ObjectName) -> Result<&'a Item> {
    names::look_up(catalog, &names::relation(catalog, name)?)
}

fn of_kind<'a>(item: &'a Item, kind: &str) -> Result<&'a Item> {
    if names::kind_of(item) == kind { Ok(item) } else { Err(names::wrong_kind(item, kind)) }
}

fn create_schema(catalog: &Catalog, name: &str, if_not_exists: bool) -> Result<Option<NameEdit>> {
    if catalog.has_schema(name) || system::SCHEMAS.contains(&name) {
        let taken = Error::new(Code::DuplicateSchema, format!("schema \"{name}\" already exists"));
        return if if_not_exists { Ok(None) } else { Err(taken) };
    }
    if name.starts_with("pg_") || name.contains('.') {
        return Err(invalid(format!("unacceptable schema name \"{name}\""))
            .with_hint("It may not begin with \"pg_\" or contain a dot."));
    }
    Ok(Some(NameEdit::CreateSchema(name.into())))
}

fn drop_schemas(catalog: &Catalog, list: &DropList) -> Result<Vec<Edit>> {
    let mut schemas = BTreeSet::new();
    for name in list.names.iter().map(|name| names::parts(name).join(".")) {
        refuse_any(&[(name == PUBLIC, "dropping the schema \"public\"")])?;
        if catalog.has_schema(&name) || !list.if_exists {
            schemas.insert(names::schema_named(catalog, &name)?.to_owned());
        }
    }
    let is_inside = |name: &&str| schemas.contains(split_name(name).0);
    let items: BTreeSet<&str> =
        catalog.items().map(Item::name).filter(|name| is_inside(name) && catalog.get(name).is_some()).collect();
    let types =
        Vec::from_iter(catalog.namespace().types.values().copied().filter(|definition| is_inside(&definition.name())));
    if let Some(member) =
        items.first().copied().or(types.first().map(|definition| definition.name())).filter(|_| !list.cascade)
    {
        let message = format!("cannot drop schema \"{}\" because other objects depend on it", split_name(member).0);
        return Err(Error::new(Code::DependentObjects, message)
            .with_detail(format!("It holds \"{member}\"."))
            .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
    }
    let mut edits = drop_all(catalog, items, "relation", true)?;
    let mut draft = catalog.clone();
    edits.iter().try_for_each(|edit| draft.edit(edit))?;
    edits.extend(drop_types(&draft, &types, true)?);
    edits.extend(schemas.iter().cloned().map(NameEdit::DropSchema).map(Edit::Names));
    Ok(edits)
}

fn create_enum(catalog: &Catalog, name: &ObjectName, labels: &[String]) -> Result<NameEdit> {
    let name = names::new_name(catalog, name)?;
    if catalog.namespace().types.contains_key(&name) || TYPES.iter().any(|known| known.name == name) {
        return Err(Error::new(Code::DuplicateObject, format!("type \"{name}\" already exists")));
    }
    EnumType::define(catalog.next_id(), &name, labels).map(NameEdit::DefineType)
}

fn add_label(catalog: &Catalog, old: &EnumType, label: &str, neighbour: Option<&(String, bool)>) -> Result<Vec<Edit>> {
    let position = match neighbour {
        None => old.labels().len(),
        Some((other, is_after)) => {
            let missing = || Error::new(Code::InvalidArgument, format!("\"{other}\" is not an existing enum label"));
            old.labels().position(|known| known == other).ok_or_else(missing)? + usize::from(*is_after)
        }
    };
    redefine_enum(catalog, old.with_label(position, label)?)
}

fn commented(catalog: &Catalog, kind: &str, name: &ObjectName) -> Result<Commented> {
    Ok(match (kind, names::parts(name).split_last()) {
        ("schema", Some((schema, []))) => Commented::Schema(names::schema_named(catalog, schema)?.into()),
        ("type", _) => Commented::Type(types::enum_named(catalog, name)?.name().into()),
        ("column", Some((column, relation @ [_, ..]))) => {
            let item = names::look_up(catalog, &names::relation_at(catalog, relation)?)?;
            position(item, column)?;
            Commented::Relation(item.name().into(), Some(column.clone()))
        }
        ("schema" | "column", _) => return Err(syntax(format!("{name} is not the name of a {kind}"))),
        _ => Commented::Relation(of_kind(item(catalog, name)?, kind)?.name().into(), None),
    })
}

fn position(item: &Item, column: &str) -> Result<usize> {
    item.fields().iter().position(|field| field.name == column).filter(|&at| item.is_visible(at)).ok_or_else(|| {
        Error::new(Code::UndefinedColumn, format!("column \"{column}\" of relation \"{}\" does not exist", item.name()))
    })
}

fn rename(catalog: &Catalog, item: &Item, change: &NameChange) -> Result<Vec<Edit>> {
    let (schema, name) = split_name(item.name());
    let to = match change {
        NameChange::Name(name) => full_name(schema, name),
        NameChange::Schema(schema) => full_name(names::schema_named(catalog, schema)?, name),
        NameChange::Column { to, .. } if item.fields().iter().any(|field| field.name == *to) => {
            let message = format!("column \"{to}\" of relation \"{}\" already exists", item.name());
            return Err(Error::new(Code::DuplicateColumn, message));
        }
        NameChange::Column { from, to } => return rename_column(catalog, item, position(item, from)?, to),
    };
    check_not_system(&to)?;
    if catalog.get(&to).is_some() {
        return Err(Error::new(Code::DuplicateTable, format!("relation \"{to}\" already exists")));
    }
    let moves = move_indexes(catalog, item, split_name(&to).0)?;
    // A key keeps its name, also one that an earlier release did not store.
    let unnamed = item.as_table().filter(|table| table.key_name != names::of_key(table));
    let kept =
        unnamed.map(|table| Edit::SetRules(Arc::new(Table { key_name: names::of_key(table), ..Table::clone(table) })));
    Ok(kept.into_iter().chain([Edit::Names(NameEdit::Rename { from: item.name().into(), to })]).chain(moves).collect())
}

/// Puts an empty table in the place of each, which takes the same time whatever the number of rows.
fn truncate(catalog: &Catalog, tables: &[ObjectName]) -> Result<Vec<Edit>> {
    let mut draft = catalog.clone();
    let mut edits = Vec::new();
    let mut seen = BTreeSet::new();
    for name in tables {
        let table = names::table(catalog, name)?;
        if seen.insert(table.id) {
            let edit = Edit::Recreate(Arc::new(Table { id: TableId(draft.next_id()), ..Table::clone(table) }));
            draft.edit(&edit)?;
            edits.push(edit);
        }
    }
    Ok(edits)
}
