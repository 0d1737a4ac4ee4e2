//! Records a replica's own decisions in the log, so that every replica and every later replay acts on them at the same
//! tick.

use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit};
use deltaflow_log::Writer;
use deltaflow_model::Result;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Commits the `edits` that the latest catalog calls for, retrying until they succeed or it calls for none.
pub(super) async fn amend<Edits: IntoIterator<Item = Edit>>(writer: &Writer, edits: impl Fn(&Catalog) -> Edits) {
    let edits = move |catalog: &Catalog| Vec::from_iter(edits(catalog));
    while !try_to_amend(writer, &edits).await.unwrap_or(false) {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn try_to_amend(writer: &Writer, edits: impl Fn(&Catalog) -> Vec<Edit>) -> Result<bool> {
    let catalog = writer.head().await?.catalog;
    let edits = edits(&catalog);
    if edits.is_empty() {
        return Ok(true);
    }
    Ok(writer.change_catalog(CatalogChange { version: catalog.version(), edits }).await?.is_some())
}
