//! `ALTER MATERIALIZED VIEW ... SUSPEND`, `RESUME` and `REPLAN`. Each is safe to send again.

use deltaflow_catalog::{Catalog, Doubt, Edit, Item, SuspensionCause, View};
use deltaflow_model::{Code, Error, Result, ViewId};
use sqlparser::ast;

use super::replace::replace;
use crate::{Statement, names};

const TAG: &str = "ALTER MATERIALIZED VIEW";

/// Stops maintaining the view, and every view that reads it.
pub(crate) fn suspend_view(catalog: &Catalog, name: &ast::ObjectName) -> Result<Statement> {
    let view = materialized_view(catalog, name)?;
    let edit = Edit::suspend(view.id, SuspensionCause::Administrator, "an administrator suspended it");
    let would_run = catalog.suspension_cause(view.id).is_none_or(SuspensionCause::ends_by_itself);
    Ok(Statement::Define { tag: TAG, edits: Vec::from_iter(would_run.then_some(edit)) })
}

/// Recomputes the view, and every view that reads it, and maintains them again.
pub(crate) fn resume_view(catalog: &Catalog, name: &ast::ObjectName) -> Result<Statement> {
    let view = materialized_view(catalog, name)?;
    check_not_in_doubt(view)?;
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
    check_not_in_doubt(view)?;
    let renewed = catalog.on_whole_tables(View { id: ViewId(catalog.next_id()), ..view.clone() });
    Ok(Statement::Define { tag: TAG, edits: replace(catalog, renewed)? })
}

fn check_not_in_doubt(view: &View) -> Result<()> {
    view.doubt.map_or(Ok(()), |doubt| {
        let message = format!("cannot run \"{}\": {}", view.name, doubt.cause());
        Err(Error::new(Code::ViewSuspended, message).with_hint(Doubt::HINT))
    })
}

/// Fails if the plain `view` is suspended. Its query would become part of the reader's, which knows nothing of that.
pub(crate) fn check_may_inline(catalog: &Catalog, view: &View) -> Result<()> {
    let suspended = |reason| Error::new(Code::ViewSuspended, format!("view \"{}\" is suspended: {reason}", view.name));
    match view.doubt {
        _ if catalog.suspension(view.id).is_none() => Ok(()),
        Some(doubt) => Err(suspended(doubt.cause()).with_hint(Doubt::HINT)),
        // The reader may have no right to know the name of the view beneath.
        None => Err(suspended("it reads another view, which is suspended")),
    }
}

fn materialized_view<'a>(catalog: &'a Catalog, name: &ast::ObjectName) -> Result<&'a View> {
    match names::look_up(catalog, &names::relation(catalog, name)?)? {
        Item::View(view) if view.materialized => Ok(view),
        other => Err(names::wrong_kind(other, "materialized view")),
    }
}
