//! Puts a cell's own decisions in the log, so that every cell, and every later replay, acts on them at the same tick.

use std::time::Duration;

use deltaflow_log::Writer;
use deltaflow_model::Result;
use deltaflow_plan::{Catalog, CatalogChange, Edit};

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Returns once the edit that the latest catalog calls for has been made, or it calls for none.
pub(super) async fn amend(writer: &Writer, edit: impl Fn(&Catalog) -> Option<Edit>) {
    while !try_to_amend(writer, &edit).await.unwrap_or(false) {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn try_to_amend(writer: &Writer, edit: impl Fn(&Catalog) -> Option<Edit>) -> Result<bool> {
    let catalog = writer.head().await?.catalog;
    let Some(edit) = edit(&catalog) else { return Ok(true) };
    Ok(writer.change_catalog(CatalogChange { version: catalog.version(), edits: vec![edit] }).await?.is_some())
}
