//! Binds and plans every definition again, at the first start after an upgrade.
//!
//! Every gateway tries this, and the catalog's version lets only one commit it. Until then no node gets the head of the
//! log. See `journal/a-views-text-is-its-definition.md`.

use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit};
use deltaflow_log::Position;
use deltaflow_model::Result;
use deltaflow_model::containment::contain;
use deltaflow_plan::{choose_plans, recorded_statistics};
use deltaflow_sql::{Rebinding, rebind, review_limits};

use crate::Gateway;
use crate::offload::offload;

const RETRY_AFTER: Duration = Duration::from_millis(100);

impl Gateway {
    /// Returns once the log holds no definition in an earlier release's form.
    pub(crate) async fn rebind_definitions(&self) {
        loop {
            match self.try_rebinding().await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::debug!("cannot tell yet whether the definitions are up to date: {error}"),
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Returns whether the definitions are up to date.
    async fn try_rebinding(&self) -> Result<bool> {
        let Position { catalog, time, .. } = self.writer.head_as_stored().await?;
        if !catalog.needs_rebinding() {
            return Ok(true);
        }
        // Final windows are bound by their tables' committed limits, so those come first.
        let (edits, warnings) = review_limits(&catalog, time);
        if !edits.is_empty() {
            return self.commit_definitions(catalog.version(), edits, &warnings).await.map(|_| false);
        }
        tracing::info!("binding and planning the definitions of an earlier release again");
        let version = catalog.version();
        let Rebinding { edits, warnings, draft } = offload(move || rebind_and_plan(&catalog)).await;
        let has_committed = self.commit_definitions(version, edits, &warnings).await?;
        if has_committed {
            self.report_violations(&draft).await;
        }
        Ok(has_committed)
    }

    /// Commits `edits` and logs their `warnings`, unless the catalog has left this `version`. Returns whether it did.
    async fn commit_definitions(&self, version: u64, edits: Vec<Edit>, warnings: &[String]) -> Result<bool> {
        let outcome = self.writer.change_catalog(CatalogChange { version, edits }).await;
        let committed =
            outcome.inspect_err(|error| tracing::warn!("cannot commit the new definitions yet: {error}"))?;
        if committed.is_some() {
            warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        }
        Ok(committed.is_some())
    }
}

/// No worker can measure the tables yet, so the plans are made from the figures that the former ones were made from.
fn rebind_and_plan(catalog: &Catalog) -> Rebinding {
    let mut rebinding = rebind(catalog);
    match contain(|| choose_plans(&mut rebinding.draft, &recorded_statistics(catalog))) {
        Ok(choices) => rebinding.edits.extend(choices),
        Err(reason) => rebinding.warnings.push(format!("the views share little, since planning them failed: {reason}")),
    }
    rebinding
}
