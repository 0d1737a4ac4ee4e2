//! `CREATE TABLE`: its columns, their defaults, and its constraints.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::{Code, Error, Field, Result, Table, TableId, Type, Value};
use deltaflow_scalar::Expr;
use deltaflow_scalar::postgres::unconstrained;
use itertools::Itertools;
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, ColumnOption, Spanned, TableConstraint};

use super::rules::RulePlace;
use super::{constraint_names, create, invalid, options};
use crate::algebra::equality::is_canonical;
use crate::bind::{Binder, collation_named};
use crate::errors::{no_sequences, refuse_any, unsupported};
use crate::parse::TYPE_OF_QUERY;
use crate::{Statement, names, types};

/// The maximum number of columns in a table, as in PostgreSQL.
pub(super) const MAX_COLUMNS: usize = 1_600;
/// The maximum number of `CHECK` constraints on a table. Each takes a pass over every batch that arrives.
const MAX_CHECKS: usize = 100;

/// Binds `CREATE TABLE`. With `AS`, it defines only the empty table, which the caller then fills.
pub(crate) fn create_table(binder: &mut Binder<'_>, syntax: &ast::CreateTable) -> Result<Statement> {
    refuse_other_clauses(syntax)?;
    let catalog = binder.catalog;
    create(catalog, "CREATE TABLE", &syntax.name, syntax.if_not_exists, |name| {
        let mut table = Table::new(TableId(catalog.next_id()), name, Vec::new());
        if let Some(query) = &syntax.query {
            let query = binder.query(query)?;
            table.collations = binder.collations_of(&query)?;
            table.fields = query.fields.into_iter().map(copied).try_collect()?;
            for (position, field) in table.fields.iter_mut().enumerate() {
                field.ty = unconstrained(field.ty);
                let declared = binder.declared_type(&query.relation, position);
                if let Some(declared) = declared.filter(|declared| unconstrained(declared.ty) == field.ty) {
                    field.ty = declared.ty;
                    table.precisions.extend(declared.time_precision.map(|decimals| (position, decimals)));
                }
            }
            if syntax.columns.len() > table.fields.len() {
                return Err(Error::new(Code::Syntax, "too many column names were specified"));
            }
            table
                .fields
                .iter_mut()
                .zip(&syntax.columns)
                .for_each(|(field, given)| field.name = names::folded(&given.name));
        } else {
            syntax
                .columns
                .iter()
                .take(MAX_COLUMNS + 1)
                .try_for_each(|column| add_column(catalog, &mut table, column))?;
        }
        if !(1..=MAX_COLUMNS).contains(&table.fields.len()) {
            return Err(invalid(format!("a table must have between 1 and {MAX_COLUMNS} columns")));
        }
        names::check_distinct(table.fields.iter().map(|field| &field.name))?;
        add_constraints(catalog, &mut table, syntax)?;
        options::apply(&mut table, &syntax.table_options)?;
        Ok(Item::Table(Arc::new(table)))
    })
}

/// Adds the checks in the order in which they are written, and then the key. PostgreSQL names them in that order.
fn add_constraints(catalog: &Catalog, table: &mut Table, syntax: &ast::CreateTable) -> Result<()> {
    let (checks, others): (Vec<_>, Vec<_>) =
        syntax.constraints.iter().partition(|it| matches!(it, TableConstraint::Check(_)));
    let mut checks = checks.into_iter().map(|check| (check.span().start, check)).peekable();
    let mut keys = Vec::new();
    for column in &syntax.columns {
        while let Some((_, check)) = checks.next_if(|(start, _)| start.line > 0 && *start < column.name.span.start) {
            add_constraint(catalog, table, check)?;
        }
        for ast::ColumnOptionDef { name, option } in &column.options {
            match option {
                ColumnOption::PrimaryKey(key) => keys.push((key, name.as_ref(), names::folded(&column.name))),
                ColumnOption::Check(check) => add_check(catalog, table, name.as_ref(), check)?,
                _ => {}
            }
        }
    }
    checks.map(|(_, check)| check).chain(others).try_for_each(|it| add_constraint(catalog, table, it))?;
    keys.into_iter().try_for_each(|(key, name, column)| set_key(catalog, table, key, name, &[column]))
}

/// The column that holds a column of a query's result. A scale that was only inferred would round later values.
pub(super) fn copied(field: Field) -> Result<Field> {
    let is_storable = !field.ty.is_of_catalog() && field.ty.element().unwrap_or(field.ty) != Type::Record;
    refuse_any(&[(!is_storable, &format!("a column of type {}", field.ty))])?;
    let is_numeric = matches!(field.ty.element().unwrap_or(field.ty), Type::Numeric(_));
    Ok(Field { ty: if is_numeric { unconstrained(field.ty) } else { field.ty }, nullable: true, ..field })
}

/// Appends a column with its default. Its keys and checks are left to the caller, since they may name later columns.
pub(super) fn add_column(catalog: &Catalog, table: &mut Table, column: &ast::ColumnDef) -> Result<()> {
    let position = table.fields.len();
    let ty = types::named(catalog, &column.data_type)?;
    table.fields.push(Field { name: names::folded(&column.name), ty, nullable: true });
    table.precisions.extend(types::time_precision(&column.data_type).map(|decimals| (position, decimals)));
    for definition in &column.options {
        match &definition.option {
            ColumnOption::NotNull => table.fields[position].nullable = false,
            ColumnOption::Default(default) => set_default(catalog, table, position, default)?,
            ColumnOption::Collation(name) => {
                table.collations.extend(collation_named(name, ty)?.map(|collation| (position, collation)))
            }
            ColumnOption::Null | ColumnOption::PrimaryKey(_) | ColumnOption::Check(_) => {}
            ColumnOption::Generated { generation_expr: None, .. } => return Err(no_sequences()),
            other => return Err(unenforced(other)),
        }
    }
    Ok(())
}

pub(super) fn set_default(catalog: &Catalog, table: &mut Table, column: usize, syntax: &ast::Expr) -> Result<()> {
    let default = RulePlace::Default(column).bind(catalog, table, syntax)?;
    match default.expr {
        Expr::Literal(Value::Null, _) => table.defaults.remove(&column),
        _ => table.defaults.insert(column, default.stored(syntax.to_string())?),
    };
    Ok(())
}

pub(super) fn add_constraint(catalog: &Catalog, table: &mut Table, constraint: &TableConstraint) -> Result<()> {
    let name = |part: &ast::IndexColumn| match &part.column.expr {
        ast::Expr::Identifier(name) => Ok(names::folded(name)),
        _ => Err(invalid("a primary key is made of columns, not expressions")),
    };
    match constraint {
        TableConstraint::PrimaryKey(key) => {
            set_key(catalog, table, key, key.name.as_ref(), &key.columns.iter().map(name).collect::<Result<Vec<_>>>()?)
        }
        TableConstraint::Check(check) => add_check(catalog, table, check.name.as_ref(), check),
        other => Err(unenforced(other)),
    }
}

/// Adds a `CHECK` constraint. Without a name it gets one as in PostgreSQL, such as `scans_weight_check`.
fn add_check(
    catalog: &Catalog,
    table: &mut Table,
    name: Option<&ast::Ident>,
    check: &ast::CheckConstraint,
) -> Result<()> {
    refuse_any(&[(check.enforced == Some(false), "NOT ENFORCED")])?;
    let condition = RulePlace::Check("").bind(catalog, table, &check.expr)?;
    let name = name.map(names::folded).unwrap_or_else(|| {
        let column = condition.expr.columns().into_iter().exactly_one().ok().map(|at| &*table.fields[at].name);
        constraint_names::for_check(catalog, table, column)
    });
    if table.checks.len() == MAX_CHECKS {
        return Err(invalid(format!("a table can have at most {MAX_CHECKS} CHECK constraints")));
    }
    check_name_is_free(table, &name)?;
    table.checks.insert(name, condition.stored(check.expr.to_string())?);
    Ok(())
}

fn check_name_is_free(table: &Table, name: &str) -> Result<()> {
    if table.checks.contains_key(name) || names::of_key(table).is_some_and(|key| key == name) {
        return Err(Error::new(Code::DuplicateObject, format!("constraint \"{name}\" already exists")));
    }
    Ok(())
}

/// Removes the constraint called `name`, and returns whether there was one.
pub(super) fn drop_constraint(table: &mut Table, name: &str) -> Result<bool> {
    if table.checks.remove(name).is_some() {
        return Ok(true);
    }
    // An earlier release did not store a generated name, so PostgreSQL's for the same key may be any other such name.
    let is_generated = |name: &str| name.trim_end_matches(|sign: char| sign.is_ascii_digit()).ends_with("_pkey");
    let may_be_key = names::of_key(table).is_some_and(|key| key == name || is_generated(&key) && is_generated(name));
    refuse_any(&[(may_be_key, "dropping a primary key")]).map(|()| false)
}

fn set_key(
    catalog: &Catalog,
    table: &mut Table,
    syntax: &ast::PrimaryKeyConstraint,
    name: Option<&ast::Ident>,
    columns: &[String],
) -> Result<()> {
    let ast::ConstraintCharacteristics { deferrable, initially, enforced } = syntax.characteristics.unwrap_or_default();
    refuse_any(&[
        (deferrable == Some(true) || initially == Some(ast::DeferrableInitial::Deferred), "a DEFERRABLE primary key"),
        (enforced == Some(false), "NOT ENFORCED"),
    ])?;
    if !table.key.is_empty() {
        return Err(invalid(format!("multiple primary keys for table \"{}\" are not allowed", table.name)));
    }
    table.key_name = Some(name.map_or_else(|| constraint_names::for_key(catalog, table), names::folded));
    table.key_name.iter().try_for_each(|name| check_name_is_free(table, name))?;
    table.key = names::columns_of(table, columns)?;
    for &column in &table.key {
        let Field { name, ty, nullable } = &mut table.fields[column];
        *nullable = false;
        if !is_canonical(*ty) || *ty == Type::Json {
            return Err(invalid(format!("column \"{name}\" of type {ty} cannot be part of a primary key"))
                .with_detail("Keys are matched as they are stored, and this type stores equal values in several ways.")
                .with_hint("Use an integer, or a numeric with a fixed scale, such as numeric(18, 2)."));
        }
    }
    Ok(())
}

fn unenforced(constraint: &impl std::fmt::Display) -> Error {
    unsupported(constraint).with_hint("Leave it out. The constraints are NOT NULL, CHECK and PRIMARY KEY.")
}

fn refuse_other_clauses(syntax: &ast::CreateTable) -> Result<()> {
    let is_only_a_name = |column: &ast::ColumnDef| column.data_type.to_string() == TYPE_OF_QUERY;
    let understood = CreateTableBuilder::new(syntax.name.clone())
        .if_not_exists(syntax.if_not_exists)
        .query(syntax.query.clone())
        .unlogged(syntax.unlogged)
        .columns(syntax.columns.clone())
        .constraints(syntax.constraints.clone())
        .table_options(syntax.table_options.clone());
    refuse_any(&[
        (
            syntax.query.is_some() && !(syntax.columns.iter().all(is_only_a_name) && syntax.constraints.is_empty()),
            "a type or a constraint in CREATE TABLE ... AS",
        ),
        (syntax.temporary, "a temporary table"),
        (understood.build() != *syntax, "this form of CREATE TABLE"),
    ])
}
