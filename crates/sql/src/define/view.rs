//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use std::sync::Arc;

use deltaflow_model::{Code, Error, Result, ViewId};
use deltaflow_plan::{Catalog, Item, View};
use sqlparser::ast;

use super::create;
use crate::bind::{Binder, Parameters, Query};
use crate::errors::{refuse_any, syntax};
use crate::{Statement, names};

pub(crate) fn create_view(catalog: &Catalog, statement: &ast::CreateView, is_final: bool) -> Result<Statement> {
    refuse_any(&[
        (statement.or_replace || statement.or_alter, "CREATE OR REPLACE"),
        (statement.temporary, "a temporary view"),
        (statement.options != ast::CreateTableOptions::None, "WITH (...) on a view"),
    ])?;
    let tag = if statement.materialized { "CREATE MATERIALIZED VIEW" } else { "CREATE VIEW" };
    create(catalog, tag, &statement.name, statement.if_not_exists, |name| {
        match view(catalog, &name, statement, is_final) {
            Ok(view) => Ok(Item::View(Arc::new(view))),
            Err(error) if error.code == Code::NotMaintainable && statement.materialized => {
                Err(Error { message: format!("cannot maintain materialized view \"{name}\" incrementally"), ..error })
            }
            Err(error) => Err(error),
        }
    })
}

fn view(catalog: &Catalog, name: &str, statement: &ast::CreateView, is_final: bool) -> Result<View> {
    let mut binder = Binder::new(catalog, Parameters::Given(&[]));
    let Query { relation, mut fields, order } =
        if is_final { binder.final_query(&statement.query)? } else { binder.query(&statement.query)? };
    refuse_any(&[(binder.locks, "FOR UPDATE or FOR SHARE in a view")])?;
    if statement.columns.len() > fields.len() {
        return Err(syntax("CREATE VIEW specifies more column names than columns"));
    }
    fields.iter_mut().zip(&statement.columns).for_each(|(field, column)| field.name = names::folded(&column.name));
    names::check_distinct(fields.iter().map(|field| &field.name))
        .map_err(|error| error.with_hint("Give each column of a view its own name, with AS."))?;
    Ok(View {
        id: ViewId(catalog.next_id()),
        name: name.into(),
        materialized: statement.materialized,
        sql: format!("{}{}", statement.query, if is_final { " EMIT FINAL" } else { "" }),
        relation,
        fields,
        order,
        dependencies: binder.dependencies,
    })
}
