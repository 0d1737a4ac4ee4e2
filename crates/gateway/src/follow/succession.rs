//! Finds the views that have replaced those of a subscription, so that it can continue if they have the same columns.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_cluster::ViewFeed;
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Result, ViewId};
pub(crate) use deltaflow_scalar::postgres::have_same_columns;

use crate::Gateway;

/// Returns the feed of each view.
pub(super) async fn feeds_of(gateway: &Gateway, views: &[Arc<View>], head: &Position) -> Result<Vec<Arc<ViewFeed>>> {
    let mut feeds = Vec::new();
    for view in views {
        feeds.push(gateway.replicas.view(view.id, head.time).await?);
    }
    Ok(feeds)
}

/// Returns the head of the log and the current version of each of the `views`, if some have been replaced. Otherwise it
/// returns `ending`, the error that ended their feeds.
pub(super) async fn successors(
    gateway: &Gateway,
    views: &[Arc<View>],
    origins: &[ViewId],
    ending: Error,
) -> Result<(Position, Vec<Arc<View>>)> {
    if ending.code != Code::UndefinedTable {
        return Err(ending);
    }
    let head = gateway.writer.head().await?;
    let mut successors = Vec::new();
    for (view, &origin) in views.iter().zip(origins) {
        let successor = head.catalog.successor(&view.name, origin).ok_or_else(|| ending.clone())?;
        if !have_same_columns(&view.fields, &successor.fields) {
            return Err(start_again(format!("view \"{}\" has been replaced by one with other columns", view.name)));
        }
        // The subscriber goes on knowing a renamed view by the name that it asked for.
        let under_old_name = || Arc::new(View { name: view.name.clone(), ..View::clone(successor) });
        successors.push(if successor.name == view.name { successor.clone() } else { under_old_name() });
    }
    if successors.iter().zip(views).all(|(new, old)| new.id == old.id) { Err(ending) } else { Ok((head, successors)) }
}

/// Fails if `name` no longer leads a subscriber that resumes to the view with this `origin`, nor to an error. One that
/// follows a renamed view by name gets an error until another view takes that name, but one that follows `all` gets none.
pub(super) fn check_name(catalog: &Catalog, name: &str, origin: ViewId, all: bool) -> Result<()> {
    let holder = catalog.get(name).and_then(Item::as_view).filter(|view| view.materialized);
    let is_taken = holder.is_some_and(|view| catalog.origin(view.id) != origin);
    match catalog.successor(name, origin) {
        Some(view) if view.name != name && (is_taken || all) => {
            Err(start_again(format!("view \"{name}\" has been renamed")))
        }
        None if is_taken => Err(Error::new(Code::UndefinedTable, format!("view \"{name}\" has been dropped"))),
        _ => Ok(()),
    }
}

/// The error for a subscription that cannot go on without a gap.
pub(crate) fn start_again(message: String) -> Error {
    Error::new(Code::HistoryGone, message).with_hint("Start again from the view's present content.")
}
