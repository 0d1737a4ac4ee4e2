//! Finds the views that have replaced those of a subscription, so that it can continue if they have the same columns.

use std::sync::Arc;

use deltaflow_catalog::View;
use deltaflow_cluster::ViewFeed;
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Field, Result, ViewId};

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
        let outward = |field: &Field| (field.name.clone(), field.ty);
        if !successor.fields.iter().map(outward).eq(view.fields.iter().map(outward)) {
            return Err(start_again(format!("view \"{}\" has been replaced by one with other columns", view.name)));
        }
        // The subscriber goes on knowing a renamed view by the name that it asked for.
        let under_old_name = || Arc::new(View { name: view.name.clone(), ..View::clone(successor) });
        successors.push(if successor.name == view.name { successor.clone() } else { under_old_name() });
    }
    if successors.iter().zip(views).all(|(new, old)| new.id == old.id) { Err(ending) } else { Ok((head, successors)) }
}

/// The error for a subscription that cannot go on without a gap.
pub(crate) fn start_again(message: String) -> Error {
    Error::new(Code::HistoryGone, message).with_hint("Start again from the view's present content.")
}
