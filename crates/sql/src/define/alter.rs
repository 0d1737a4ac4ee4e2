//! `ALTER TABLE ... ADD COLUMN`.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_model::{Code, Error, Result, Table};
use sqlparser::ast::{self, AlterTableOperation, ColumnOption};

use super::invalid;
use super::table::{MAX_COLUMNS, field};
use crate::errors::unsupported;
use crate::{Statement, names};

pub(crate) fn alter_table(catalog: &Catalog, syntax: &ast::AlterTable) -> Result<Statement> {
    let statement = |edits| Ok(Statement::Define { tag: "ALTER TABLE", edits });
    let old = match names::table(catalog, &syntax.name) {
        Err(error) if error.code == Code::UndefinedTable && syntax.if_exists => return statement(Vec::new()),
        table => table?,
    };
    // Rows in flight or in a checkpoint were partitioned by the table's old columns, so the partitioning must not
    // change.
    let mut table = Table { partition_by: old.placement(), ..Table::clone(old) };
    for operation in &syntax.operations {
        let AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. } = operation else {
            return Err(
                unsupported(format_args!("ALTER TABLE ... {operation}")).with_hint("A table can only gain columns.")
            );
        };
        if let Some(constraint) = column_def.options.iter().find(|it| it.option != ColumnOption::Null) {
            return Err(unsupported(format_args!("adding a column with {constraint}"))
                .with_hint("It is null in the rows that are there, and in those of producers that don't know of it."));
        }
        let field = field(column_def)?;
        if !table.fields.iter().any(|known| known.name == field.name) {
            table.fields.push(field);
        } else if !if_not_exists {
            let message = format!("column \"{}\" of relation \"{}\" already exists", field.name, table.name);
            return Err(Error::new(Code::DuplicateColumn, message));
        }
    }
    if table.fields.len() > MAX_COLUMNS {
        return Err(invalid(format!("a table can have at most {MAX_COLUMNS} columns")));
    }
    statement(Vec::from_iter((table.fields.len() > old.fields.len()).then(|| Edit::Widen(Arc::new(table)))))
}
