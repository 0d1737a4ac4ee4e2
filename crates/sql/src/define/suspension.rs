//! `ALTER MATERIALIZED VIEW ... SUSPEND`, `RESUME` and `REPLAN`. Each is safe to send again.

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_model::containment::retry_pause;
use deltaflow_model::{Code, Error, Result, ViewId};
use sqlparser::ast;

use super::replace::replace;
use crate::{Statement, names};

const TAG: &str = "ALTER MATERIALIZED VIEW";

/// Stops maintaining the view, and every view that reads it.
pub(crate) fn suspend_view(catalog: &Catalog, name: &ast::ObjectName) -> Result<Statement> {
    let view = materialized_view(catalog, name)?;
    let edit = Edit::Suspend { view: view.id, reason: Catalog::SUSPENDED_BY_ADMINISTRATOR.into() };
    let may_end = |reason: &str| retry_pause(reason).is_some() || Catalog::is_inherited(reason);
    let would_run = catalog.suspension(view.id).is_none_or(may_end);
    Ok(Statement::Define { tag: TAG, edits: Vec::from_iter(would_run.then_some(edit)) })
}

/// Recomputes the view, and every view that reads it, and maintains them again.
pub(crate) fn resume_view(catalog: &Catalog, name: &ast::ObjectName) -> Result<Statement> {
    let view = materialized_view(catalog, name)?;
    if let Some(reason) = catalog.inherited_suspension(view) {
        return Err(Error::new(Code::ViewSuspended, format!("cannot resume \"{}\": {reason}", view.name))
            .with_hint("Resume the view that it reads, and this one will resume with it."));
    }
    let is_suspended = catalog.suspension(view.id).is_some();
    Ok(Statement::Define { tag: TAG, edits: Vec::from_iter(is_suspended.then_some(Edit::Resume(view.id))) })
}

/// Replaces the view by itself, so that it and every view that reads it are planned from the tables as they are now.
pub(crate) fn replan_view(catalog: &Catalog, name: &ast::ObjectName) -> Result<Statement> {
    let view = materialized_view(catalog, name)?;
    let renewed = catalog.on_whole_tables(View { id: ViewId(catalog.next_id()), ..view.clone() });
    Ok(Statement::Define { tag: TAG, edits: replace(catalog, renewed)? })
}

fn materialized_view<'a>(catalog: &'a Catalog, name: &ast::ObjectName) -> Result<&'a View> {
    match names::look_up(catalog, &names::relation(catalog, name)?)? {
        Item::View(view) if view.materialized => Ok(view),
        other => Err(names::wrong_kind(other, "materialized view")),
    }
}
