//! `CREATE TABLE`: its columns and its key.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::{Field, Result, Table, TableId};
use itertools::Itertools;
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, ColumnOption, TableConstraint};

use super::{create, invalid, options};
use crate::algebra::equality::is_canonical;
use crate::errors::{refuse_any, unsupported};
use crate::{Statement, names, types};

/// The maximum number of columns in a table, as in PostgreSQL.
pub(super) const MAX_COLUMNS: usize = 1_600;

pub(crate) fn create_table(catalog: &Catalog, syntax: &ast::CreateTable) -> Result<Statement> {
    refuse_other_clauses(syntax)?;
    create(catalog, "CREATE TABLE", &syntax.name, syntax.if_not_exists, |name| {
        if !(1..=MAX_COLUMNS).contains(&syntax.columns.len()) {
            return Err(invalid(format!("a table must have between 1 and {MAX_COLUMNS} columns")));
        }
        let mut table = Table::new(TableId(catalog.next_id()), name, syntax.columns.iter().map(field).try_collect()?);
        names::check_distinct(table.fields.iter().map(|field| &field.name))?;
        set_key(&mut table, syntax)?;
        options::apply(&mut table, &syntax.table_options)?;
        Ok(Item::Table(Arc::new(table)))
    })
}

pub(super) fn field(column: &ast::ColumnDef) -> Result<Field> {
    let mut field = Field { name: names::folded(&column.name), ty: types::named(&column.data_type)?, nullable: true };
    for definition in &column.options {
        match &definition.option {
            ColumnOption::NotNull => field.nullable = false,
            ColumnOption::Null | ColumnOption::PrimaryKey(_) => {}
            other => return Err(unenforced(other)),
        }
    }
    Ok(field)
}

fn set_key(table: &mut Table, syntax: &ast::CreateTable) -> Result<()> {
    let mut keys: Vec<Vec<String>> = Vec::new();
    for column in &syntax.columns {
        let marks = column.options.iter().filter(|definition| matches!(definition.option, ColumnOption::PrimaryKey(_)));
        keys.extend(marks.map(|_| vec![names::folded(&column.name)]));
    }
    for constraint in &syntax.constraints {
        let TableConstraint::PrimaryKey(key) = constraint else { return Err(unenforced(constraint)) };
        let name = |part: &ast::IndexColumn| match &part.column.expr {
            ast::Expr::Identifier(name) => Ok(names::folded(name)),
            _ => Err(invalid("a primary key is made of columns, not expressions")),
        };
        keys.push(key.columns.iter().map(name).try_collect()?);
    }
    let several = |_| invalid(format!("multiple primary keys for table \"{}\" are not allowed", table.name));
    table.key = names::columns_of(table, &keys.into_iter().at_most_one().map_err(several)?.unwrap_or_default())?;
    for &column in &table.key {
        let Field { name, ty, nullable } = &mut table.fields[column];
        *nullable = false;
        if !is_canonical(*ty) {
            return Err(invalid(format!("column \"{name}\" of type {ty} cannot be part of a primary key"))
                .with_detail("Keys are matched as they are stored, and this type stores equal values in several ways.")
                .with_hint("Use an integer, or a numeric with a fixed scale, such as numeric(18, 2)."));
        }
    }
    Ok(())
}

fn unenforced(constraint: &impl std::fmt::Display) -> deltaflow_model::Error {
    unsupported(constraint).with_hint("A column can be NOT NULL, and a table can have a PRIMARY KEY.")
}

fn refuse_other_clauses(syntax: &ast::CreateTable) -> Result<()> {
    if syntax.query.is_some() {
        return Err(unsupported("CREATE TABLE ... AS").with_hint("Use CREATE MATERIALIZED VIEW, which stays current."));
    }
    let understood = CreateTableBuilder::new(syntax.name.clone())
        .if_not_exists(syntax.if_not_exists)
        .columns(syntax.columns.clone())
        .constraints(syntax.constraints.clone())
        .table_options(syntax.table_options.clone());
    refuse_any(&[(syntax.temporary, "a temporary table"), (understood.build() != *syntax, "this form of CREATE TABLE")])
}
