//! Suspends a view by way of the log, so that twins, and every later replay, stop it at the same tick.

use std::time::Duration;

use deltaflow_log::Writer;
use deltaflow_model::{Code, Error, Result, ViewId};
use deltaflow_plan::{CatalogChange, Edit};

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Returns once the view is suspended or dropped, by whomever.
pub(super) async fn suspend(writer: Writer, view: ViewId, reason: String) {
    tracing::warn!(view = view.0, "suspending a view: {reason}");
    while !try_to_suspend(&writer, view, &reason).await.unwrap_or(false) {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn try_to_suspend(writer: &Writer, view: ViewId, reason: &str) -> Result<bool> {
    let catalog = writer.head().await?.catalog;
    if catalog.view(view).is_none() || catalog.suspension(view).is_some() {
        return Ok(true);
    }
    let edits = vec![Edit::Suspend { view, reason: reason.to_owned() }];
    Ok(writer.change_catalog(CatalogChange { version: catalog.version(), edits }).await?.is_some())
}

/// What the readers of a suspended view are told.
pub(super) fn error(name: &str, reason: &str) -> Error {
    Error::new(Code::ViewSuspended, format!("materialized view \"{name}\" is suspended: {reason}"))
        .with_hint("Drop it, and create it again in a cheaper form or on larger machines.")
}
