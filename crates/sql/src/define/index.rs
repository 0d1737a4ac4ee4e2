//! `CREATE INDEX` and `DROP INDEX`.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, DeclaredIndex, Edit, Item, full_name, split_name};
use deltaflow_model::{Code, Error, Result, SortKey};
use itertools::Itertools;
use sqlparser::ast::{self, IndexType, ObjectName, OrderBySort};

use crate::errors::{refuse_any, unsupported};
use crate::{Statement, names};

/// The most indexes on one table or view. Each holds a whole copy of the rows.
const MAX_INDEXES: usize = 16;

pub(crate) fn create_index(catalog: &Catalog, statement: &ast::CreateIndex) -> Result<Statement> {
    if statement.unique {
        return Err(unsupported("a unique index").with_hint("Leave UNIQUE out. Only a primary key is kept unique."));
    }
    // `INCLUDE` and `CONCURRENTLY` ask for nothing more: an index has every column, and building it blocks no write.
    refuse_any(&[
        (statement.predicate.is_some(), "a partial index"),
        (!statement.with.is_empty() || !statement.index_options.is_empty(), "an option on an index"),
    ])?;
    let is_hash = match &statement.using {
        None | Some(IndexType::BTree) => false,
        Some(IndexType::Hash) => true,
        Some(other) => return Err(unsupported(format_args!("an index using {other}")).with_hint("Use btree or hash.")),
    };
    let item = names::look_up(catalog, &names::relation(catalog, &statement.table_name)?)?;
    if item.as_view().is_some_and(|view| !view.materialized) {
        return Err(names::wrong_kind(item, "table or a materialized view")
            .with_hint("Index the tables that it reads. A lookup through the view uses their indexes."));
    }
    let columns: Vec<SortKey> = statement.columns.iter().map(|column| sort_key(item, column)).try_collect()?;
    let column_names = || columns.iter().map(|key| &item.fields()[key.column].name);
    names::check_distinct(column_names())?;

    let is_taken = |name: &str| is_index(catalog, name) || catalog.get(name).is_some();
    let name = match &statement.name {
        // An index is in the schema of its table or view.
        Some(name) => full_name(split_name(item.name()).0, &names::unqualified(name)?),
        None => {
            let stem = format!("{}_{}_idx", item.name(), column_names().format("_"));
            let numbered = (1..).map(|number| format!("{stem}{number}"));
            [stem.clone()].into_iter().chain(numbered).find(|name| !is_taken(name)).expect("the numbers never end")
        }
    };
    let on = catalog.permanent_id(item);
    let edits = match is_taken(&name) {
        true if statement.if_not_exists => Vec::new(),
        true => return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists"))),
        false if catalog.indexes_on(on).count() >= MAX_INDEXES => {
            let message = format!("\"{}\" has {MAX_INDEXES} indexes, which is the most that it may", item.name());
            return Err(Error::new(Code::TooLarge, message).with_hint("Drop one first. SHOW INDEXES lists them."));
        }
        false => vec![Edit::CreateIndex(Arc::new(DeclaredIndex { name, on, columns, is_hash }))],
    };
    Ok(Statement::Define { tag: "CREATE INDEX", edits })
}

pub(crate) fn drop_index(catalog: &Catalog, targets: &[ObjectName], if_exists: bool) -> Result<Statement> {
    let mut edits = Vec::new();
    for target in targets {
        let name = names::search(catalog, &names::parts(target), |name| is_index(catalog, name))?;
        if catalog.index(&name).is_some() {
            edits.push(Edit::DropIndex(name));
        } else if is_index(catalog, &name) {
            let message = format!("cannot drop index \"{name}\" because a primary key requires it");
            return Err(Error::new(Code::DependentObjects, message));
        } else if !if_exists {
            let error = Error::new(Code::UndefinedObject, format!("index \"{name}\" does not exist"));
            return Err(names::suggest(error, &name, catalog.indexes().map(|index| &*index.name)));
        }
    }
    Ok(Statement::Define { tag: "DROP INDEX", edits })
}

/// The edits by which the indexes on `item` follow it to `schema`.
pub(super) fn move_indexes(catalog: &Catalog, item: &Item, schema: &str) -> Result<Vec<Edit>> {
    let mut edits = Vec::new();
    for index in catalog.indexes_on(catalog.permanent_id(item)).filter(|_| split_name(item.name()).0 != schema) {
        let name = full_name(schema, split_name(&index.name).1);
        if name != index.name && (is_index(catalog, &name) || catalog.get(&name).is_some()) {
            return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists")));
        }
        let moved = DeclaredIndex { name, ..DeclaredIndex::clone(index) };
        edits.extend([Edit::DropIndex(index.name.clone()), Edit::CreateIndex(Arc::new(moved))]);
    }
    Ok(edits)
}

/// Whether a declared index or that of a primary key has this full name.
fn is_index(catalog: &Catalog, name: &str) -> bool {
    let mut keys = catalog.tables().filter_map(|it| Some(full_name(split_name(&it.name).0, &names::of_key(it)?)));
    catalog.index(name).is_some() || keys.any(|key| key == name)
}

fn sort_key(item: &Item, ast::IndexColumn { column, operator_class }: &ast::IndexColumn) -> Result<SortKey> {
    let is_using = matches!(column.options.sort, Some(OrderBySort::Using(_)));
    refuse_any(&[(operator_class.is_some() || is_using, "an operator class in an index")])?;
    let ast::Expr::Identifier(name) = &column.expr else {
        return Err(unsupported("an index on an expression")
            .with_hint("Compute the expression in a materialized view, and index that column."));
    };
    let name = names::folded(name);
    let known = || item.fields().iter().map(|field| &*field.name);
    let position = known().position(|known| known == name).filter(|&at| item.is_visible(at)).ok_or_else(|| {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", item.name());
        names::suggest(
            Error::new(Code::UndefinedColumn, message),
            &name,
            item.visible_fields().map(|field| &*field.name),
        )
    })?;
    let descending = column.options.sort == Some(OrderBySort::Desc);
    Ok(SortKey { column: position, descending, nulls_first: column.options.nulls_first.unwrap_or(descending) })
}
