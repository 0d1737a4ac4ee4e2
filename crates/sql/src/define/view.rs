//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, FinalWindows, Item, NameResolution, View};
use deltaflow_model::{BinderVersion, Code, Error, Result, ViewId};
use deltaflow_plan::{check_cost, check_heights};
use sqlparser::ast::{self, Ident, ViewColumnDef};

use super::options::name_and_text;
use super::replace::replace;
use super::{create, invalid};
use crate::algebra::{limit_drift, skipping_errors};
use crate::bind::later_columns::{LaterColumns, check_query_compares_no_rows};
use crate::bind::{Binder, Query, QueryParameters};
use crate::errors::{refuse_any, syntax, unsupported};
use crate::parse::ViewSyntax;
use crate::{Statement, names};

pub(crate) fn create_view(catalog: &Catalog, written: &ViewSyntax) -> Result<Statement> {
    let statement = &written.statement;
    refuse_any(&[
        (statement.or_alter, "CREATE OR ALTER"),
        (statement.or_replace && statement.if_not_exists, "OR REPLACE with IF NOT EXISTS"),
        (statement.temporary, "a temporary view"),
    ])?;
    skips_errors(statement)?;
    let tag = if statement.materialized { "CREATE MATERIALIZED VIEW" } else { "CREATE VIEW" };
    let view = |name: String| match bind_view(catalog, &name, written) {
        Err(error) if error.code == Code::NotMaintainable && statement.materialized => {
            Err(Error { message: format!("cannot maintain materialized view \"{name}\" incrementally"), ..error })
        }
        outcome => outcome,
    };
    match catalog.get(&names::new_name(catalog, &statement.name)?).filter(|_| statement.or_replace) {
        Some(Item::View(old)) if old.materialized == statement.materialized => {
            let view = view(old.name.clone())?;
            super::archive::check_not_union(catalog, old, &view)?;
            Ok(Statement::Define { tag, edits: replace(catalog, view)? })
        }
        Some(other) => Err(names::wrong_kind(other, if statement.materialized { "materialized view" } else { "view" })),
        None => {
            create(catalog, tag, &statement.name, statement.if_not_exists, |name| Ok(Item::View(Arc::new(view(name)?))))
        }
    }
}

/// Whether the statement has `on_error = 'skip'`, which is the only option of a view.
fn skips_errors(statement: &ast::CreateView) -> Result<bool> {
    let options = match &statement.options {
        ast::CreateTableOptions::None => return Ok(false),
        ast::CreateTableOptions::With(options) => options.iter().map(name_and_text).collect::<Result<Vec<_>>>()?,
        other => return Err(unsupported(other)),
    };
    if let Some((name, _)) = options.iter().find(|(name, _)| name != "on_error") {
        return Err(unsupported(format_args!("the option {name} of a view")).with_hint("Its only option is on_error."));
    }
    refuse_any(&[(!statement.materialized, "on_error for a view that is not materialized")])?;
    match &options[..] {
        [(_, value)] if ["skip", "fail"].contains(&&**value) => Ok(value == "skip"),
        [(_, value)] => Err(invalid(format!("option \"on_error\" must be 'fail' or 'skip', and not '{value}'"))),
        _ => Err(invalid("option \"on_error\" specified more than once")),
    }
}

/// A view's query, with what the binder has learned of it.
pub(super) struct BoundViewQuery {
    pub query: Query,
    pub resolution: NameResolution,
    pub windows: Option<FinalWindows>,
}

pub(super) fn bind_query(
    catalog: &Catalog,
    ViewSyntax { statement, is_final, .. }: &ViewSyntax,
) -> Result<BoundViewQuery> {
    let bind = |later_columns| {
        let mut binder = Binder::new(catalog, QueryParameters::Given(&[]));
        binder.later_columns = later_columns;
        binder.is_plain_view = !statement.materialized;
        let query = if *is_final { binder.final_query(&statement.query)? } else { binder.query(&statement.query)? };
        Ok::<_, Error>((query, binder))
    };
    let (mut query, mut binder) = bind(LaterColumns::Hidden)?;
    if binder.later_columns == LaterColumns::Missed {
        (query, binder) = bind(LaterColumns::Read)?;
        check_query_compares_no_rows(&query.relation)?;
    }
    refuse_any(&[(binder.locks, "FOR UPDATE or FOR SHARE in a view")])?;
    let fields_of = |column| Some((column, binder.fields_of_column(&query.relation, column)?.clone()));
    // A text that is bound again has no options, and the catalog then has the view's own resolution.
    let skips_errors = skips_errors(statement)? || catalog.resolution().skips_errors;
    let resolution = NameResolution {
        skips_errors,
        may_lack_rows: skips_errors || catalog.any_may_lack_rows(binder.mentions.values()),
        record_fields: (0..query.fields.len()).filter_map(fields_of).collect(),
        collations: binder.collations_of(&query)?,
        relations: binder.mentions,
        view_columns: binder.view_columns,
        types: binder.named_types,
        lateness_as_of: catalog.resolution().lateness_as_of.or(binder.limits_since),
        ..catalog.resolution().clone()
    };
    Ok(BoundViewQuery { query, resolution, windows: binder.windows })
}

/// Binds the text of `view` against `catalog`, so that its names mean what they meant. Its columns keep theirs.
pub(super) fn bind_text(catalog: &Catalog, view: &View, written: &ViewSyntax) -> Result<View> {
    let column = |name: &str| ViewColumnDef { name: Ident::with_quote('"', name), data_type: None, options: None };
    let mut written = written.clone();
    written.statement.columns = view.fields.iter().map(|field| column(&field.name)).collect();
    bind_view(&catalog.known_to(view), &view.name, &written).map(|view| catalog.on_whole_tables(view))
}

pub(super) fn bind_view(catalog: &Catalog, name: &str, written: &ViewSyntax) -> Result<View> {
    let ViewSyntax { statement, text, is_final } = written;
    let BoundViewQuery { query: Query { relation, mut fields, order, .. }, resolution, windows } =
        bind_query(catalog, written)?;
    let mut relation = limit_drift(catalog, &relation);
    if resolution.skips_errors {
        relation = skipping_errors(&relation);
        relation.skips().iter().try_for_each(|skip| check_cost(catalog, &skip.tally(), None).map(drop))?;
    }
    let dependencies: BTreeSet<String> = resolution.relations.values().cloned().collect();
    if statement.columns.len() > fields.len() {
        return Err(syntax("CREATE VIEW specifies more column names than columns"));
    }
    fields.iter_mut().zip(&statement.columns).for_each(|(field, column)| field.name = names::folded(&column.name));
    names::check_distinct(fields.iter().map(|field| &field.name))
        .map_err(|error| error.with_hint("Give each column of a view its own name, with AS."))?;
    if statement.materialized {
        check_cost(catalog, &relation, None)?;
    } else {
        check_heights(&relation)?;
    }
    let tables = dependencies.iter().filter_map(|name| catalog.get(name)?.as_table());
    Ok(View {
        id: ViewId(catalog.next_id()),
        name: name.into(),
        materialized: statement.materialized,
        sql: format!("{text}{}", if *is_final { " EMIT FINAL" } else { "" }),
        relation,
        fields,
        order,
        table_widths: tables.map(|table| (table.id, table.fields.len())).collect(),
        dependencies,
        resolution,
        emits_final: *is_final,
        bound_by: BinderVersion::CURRENT,
        doubt: None,
        windows,
    })
}
