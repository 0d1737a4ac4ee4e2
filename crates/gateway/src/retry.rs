//! Resumes the views that were suspended because their node kept dying, since it may have been killed from outside.
//!
//! Every gateway does this. The pause is part of the suspension's cause, and the catalog's version lets only one gateway
//! resume a view.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, CatalogChange, Edit, SuspensionCause};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use deltaflow_plan::{choose_backfills, choose_plans, tables_to_backfill_from};

use crate::Gateway;
use crate::offload::offload;

const POLL_EVERY: Duration = Duration::from_secs(1);

impl Gateway {
    /// Resumes each such view once its pause is over, until the future is dropped.
    pub(crate) async fn keep_retrying_views(&self) -> Infallible {
        let mut due_at = HashMap::<ViewId, Instant>::new();
        loop {
            tokio::time::sleep(POLL_EVERY).await;
            let head = self.writer.latest();
            let now = Instant::now();
            let due = |view| {
                let SuspensionCause::Deaths(pause) = head.catalog.suspension_cause(view)? else { return None };
                Some((view, due_at.get(&view).copied().unwrap_or(now + pause)))
            };
            due_at = head.catalog.materialized_views().filter_map(|view| due(view.id)).collect();
            let views = BTreeSet::from_iter(due_at.iter().filter(|&(_, &at)| at <= now).map(|(&view, _)| view));
            if !views.is_empty()
                && self.replicas.is_ready()
                && let Err(error) = self.resume(&head, views).await
            {
                tracing::debug!("resuming views has to wait: {error}");
            }
        }
    }

    async fn resume(&self, head: &Position, views: BTreeSet<ViewId>) -> Result<()> {
        let before = &head.catalog;
        let mut draft = Catalog::clone(before);
        let mut edits = Vec::from_iter(views.into_iter().map(Edit::Resume));
        edits.iter().try_for_each(|edit| draft.edit(edit))?;

        // That has also resumed the views that read these. Those that had a lasting reason of their own stay suspended.
        for view in before.materialized_views().filter(|view| draft.view(view.id).is_none()).collect::<Vec<_>>() {
            if let Some(renewed) = draft.successor(&view.name, before.origin(view.id))
                && let Some(edit) = before.carry_suspension(view.id, renewed.id, |cause| !cause.ends_by_itself())
            {
                draft.edit(&edit)?;
                edits.push(edit);
            }
        }
        self.check_room_for_views(before, &draft)?;

        let resumed = Vec::from_iter(draft.unplanned_views().map(|view| view.id));
        let tables =
            BTreeSet::from_iter(draft.unplanned_views().flat_map(|view| tables_to_backfill_from(&draft, view)));
        let measured = self.replicas.statistics(Vec::from_iter(tables), CommitTime::default()).await;
        let choose = move || {
            let mut edits = choose_plans(&mut draft, &measured);
            edits.extend(choose_backfills(&draft, &resumed, &measured));
            edits
        };
        edits.extend(offload(move || contain(choose)).await.map_err(|reason| Error::new(Code::TooComplex, reason))?);
        self.check_memory_for(before, &edits).await?;
        if self.writer.change_catalog(CatalogChange { version: before.version(), edits }).await?.is_some() {
            tracing::info!("trying again the views that were suspended because their node kept dying");
        }
        Ok(())
    }
}
