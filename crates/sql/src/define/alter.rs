//! `ALTER TABLE`, apart from the forms that rename.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_model::{Code, Error, Result, Table, TableId};
use itertools::Itertools;
use sqlparser::ast::{self, AlterColumnOperation, AlterTableOperation, ColumnOption, TableConstraint};

use super::invalid;
use super::replace::follow_new_columns;
use super::table::{MAX_COLUMNS, add_column, add_constraint, drop_constraint, set_default};
use super::time_limits::{check_may_refuse_rows, final_view_of};
use crate::errors::{no_sequences, refuse_any, unsupported};
use crate::{Statement, names};

/// Whether an operation adds a rule that the table's rows must be checked against. The table is then created anew, and
/// the caller must copy its rows.
pub(crate) fn checks_rows(operation: &AlterTableOperation) -> bool {
    use AlterTableOperation::{AddConstraint, AlterColumn};
    matches!(
        operation,
        AddConstraint { constraint: TableConstraint::PrimaryKey(_) | TableConstraint::Check(_), .. }
            | AlterColumn { op: AlterColumnOperation::SetNotNull, .. }
    )
}

pub(crate) fn alter_table(catalog: &Catalog, syntax: &ast::AlterTable) -> Result<Statement> {
    let statement = |edits| Ok(Statement::Define { tag: "ALTER TABLE", edits });
    let old = match names::table(catalog, &syntax.name) {
        Err(error) if error.code == Code::UndefinedTable && syntax.if_exists => return statement(Vec::new()),
        table => table?,
    };
    let mut table = Table::clone(old);
    syntax
        .operations
        .iter()
        .sorted_by_key(|it| pass_of(it))
        .try_for_each(|operation| apply(catalog, &mut table, operation))?;
    let is_wider = table.fields.len() > old.fields.len();
    statement(if syntax.operations.iter().any(checks_rows) {
        refuse_any(&[(is_wider, "adding a column and a constraint in one statement")])?;
        check_may_refuse_rows(catalog, old)?;
        if table.key != old.key {
            check_may_replace_rows(catalog, old)?;
        }
        let id = TableId(catalog.next_id());
        let keep_origin = Edit::KeepOrigin { table: id, origin: catalog.table_origin(old.id) };
        vec![Edit::Recreate(Arc::new(Table { id, ..table })), keep_origin]
    } else if is_wider {
        // Rows in flight or in a checkpoint were partitioned by the table's old columns, so the partitioning must not
        // change.
        let widen = Edit::Widen(Arc::new(Table { partition_by: old.placement(), ..table }));
        let mut after = catalog.clone();
        after.edit(&widen)?;
        [vec![widen], follow_new_columns(catalog, &after, old)?].concat()
    } else {
        Vec::from_iter((table != **old).then(|| Edit::SetRules(Arc::new(table))))
    })
}

/// Fails if a view with `EMIT FINAL` or an archive relies on the rows of `table` leaving only by expiring.
fn check_may_replace_rows(catalog: &Catalog, table: &Table) -> Result<()> {
    let view = final_view_of(catalog, table).map(|view| format!("view \"{}\"", view.name));
    let archive = catalog.archives().find(|(_, archive)| archive.windows.tables.contains(&table.name));
    let Some(reader) = view.or(archive.map(|(sink, _)| format!("sink \"{}\"", sink.name))) else { return Ok(()) };
    let message = format!("cannot add a primary key to \"{}\" because {reader} relies on its having none", table.name);
    Err(Error::new(Code::DependentObjects, message)
        .with_detail("A row that replaces another could change a window that is final."))
}

/// As in PostgreSQL, a statement first drops, then adds its columns, and then does the rest, however it is written.
fn pass_of(operation: &AlterTableOperation) -> u8 {
    use AlterTableOperation::{AddColumn, AlterColumn, DropConstraint};
    match operation {
        DropConstraint { .. } | AlterColumn { op: AlterColumnOperation::DropDefault, .. } => 0,
        AddColumn { .. } => 1,
        _ => 2,
    }
}

fn apply(catalog: &Catalog, table: &mut Table, operation: &AlterTableOperation) -> Result<()> {
    let lacking = || unsupported(format_args!("ALTER TABLE ... {operation}"));
    match operation {
        AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
            let is_allowed = |option: &_| matches!(option, ColumnOption::Null | ColumnOption::Collation(_));
            if let Some(constraint) = column_def.options.iter().find(|it| !is_allowed(&it.option)) {
                return Err(unsupported(format_args!("adding a column with {constraint}")).with_hint(
                    "It is null in the rows that are there, and in those of producers that don't know of it.",
                ));
            }
            let name = names::folded(&column_def.name);
            if table.fields.iter().any(|known| known.name == name) {
                let message = format!("column \"{name}\" of relation \"{}\" already exists", table.name);
                return if *if_not_exists { Ok(()) } else { Err(Error::new(Code::DuplicateColumn, message)) };
            }
            if table.fields.len() == MAX_COLUMNS {
                return Err(invalid(format!("a table can have at most {MAX_COLUMNS} columns")));
            }
            add_column(catalog, table, column_def)?;
        }
        AlterTableOperation::AlterColumn { column_name, op } => {
            let column = names::columns_of(table, &[names::folded(column_name)])?[0];
            match op {
                AlterColumnOperation::SetDefault { value } => {
                    set_default(catalog, table, column, value)?;
                    check_default_applies(catalog, table, column)?;
                }
                AlterColumnOperation::DropDefault => drop(table.defaults.remove(&column)),
                AlterColumnOperation::SetNotNull => table.fields[column].nullable = false,
                AlterColumnOperation::AddGenerated { .. } => return Err(no_sequences()),
                AlterColumnOperation::DropNotNull | AlterColumnOperation::SetDataType { .. } => return Err(lacking()),
            }
        }
        AlterTableOperation::AddConstraint { constraint, not_valid: false } => {
            add_constraint(catalog, table, constraint)?
        }
        AlterTableOperation::DropConstraint { if_exists, name, .. } => {
            let name = names::folded(name);
            if !drop_constraint(table, &name)? && !if_exists {
                let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
                return Err(Error::new(Code::UndefinedObject, message));
            }
        }
        _ => return Err(lacking()),
    }
    Ok(())
}

/// Whether a PostgreSQL source writes to `table`, and fills `column` from no published one.
pub(super) fn is_left_null_by_source(catalog: &Catalog, table: &Table, column: usize) -> bool {
    let mut replicated = catalog.connectors().flat_map(|source| source.replicated_tables());
    replicated.any(|it| {
        (it.name == table.name || it.staging.as_ref() == Some(&table.name)) && !it.targets.contains(&Some(column))
    })
}

/// Fails if `column` has a default, and a PostgreSQL source would leave it null all the same.
fn check_default_applies(catalog: &Catalog, table: &Table, column: usize) -> Result<()> {
    if table.defaults.contains_key(&column) && is_left_null_by_source(catalog, table, column) {
        let name = &table.fields[column].name;
        return Err(invalid(format!("column \"{name}\" is not published, so its source would not apply a default")));
    }
    Ok(())
}
