//! Keeps a second run from changing what a statement wrote from tables that the commit does not check.
//!
//! Such a table is read as of the statement's start, but it keeps no history, so a second run reads it as it is then.
//!
//! Invariant: once the client has a statement's outcome, its rows change only with the tables in the read set.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::Item;
use deltaflow_log::Reading;
use deltaflow_model::{Chunk, CommitTime, Result};

use super::commit::conflict;
use super::digest::{OutcomeDigest, digest_changes};
use super::expiry::clocked_tables;
use super::snapshot::{items_behind, means_the_same};
use super::state::SqlSession;

/// What a statement wrote, and what it computed that from.
pub(super) struct WrittenRows {
    pub digest: OutcomeDigest,
    /// The head of the log before the statement read anything.
    began: CommitTime,
    /// The committed tables and views that it read, through any depth of views.
    sources: Vec<Item>,
    /// Whether one of those views goes by the time of the read.
    is_clocked: bool,
}

impl SqlSession {
    /// Describes the `changes` that a statement has computed from what it `mentions`, unless the commit checks all of that.
    pub(super) async fn written_rows(
        &self,
        mentions: &BTreeSet<String>,
        changes: Chunk,
    ) -> Result<Option<Arc<WrittenRows>>> {
        let committed = &self.transaction.head().catalog;
        let as_committed = |item: Item| match item {
            Item::Table(table) => committed.table(table.id).cloned().map(Item::Table),
            Item::View(view) => committed.view(view.id).cloned().map(Item::View),
        };
        let items = items_behind(self.transaction.catalog(), mentions);
        let sources = self.unchecked(items.into_iter().filter_map(as_committed));
        if sources.is_empty() {
            return Ok(None);
        }
        let mut views = sources.iter().filter_map(Item::as_view);
        let is_clocked = views.any(|view| clocked_tables(committed, &view.relation).is_some());
        let digest = digest_changes(changes).await?;
        Ok(Some(Arc::new(WrittenRows { digest, began: self.time(), sources, is_clocked })))
    }

    /// Fails unless only the read set can explain that a second run has written other rows than the `first`.
    pub(super) async fn check_rewritten(&self, first: &WrittenRows) -> Result<()> {
        let sources = self.unchecked(first.sources.iter().cloned());
        if sources.is_empty() {
            return Ok(());
        }
        let tables = Vec::from_iter(sources.iter().filter_map(Item::as_table).map(|table| table.id));
        let expiring = sources.iter().filter_map(Item::as_table).filter(|table| table.retention.is_some());
        let expiring = Vec::from_iter(expiring.map(|table| table.id));
        let may_have_aged = first.is_clocked && !tables.is_empty()
            || !self.gateway.replicas.have_kept_rows(&expiring, first.began, self.seen).await;
        // A view of checked tables is built again with them, which does not change what it means.
        let committed = &self.transaction.head().catalog;
        let is_defined = |item: &Item| committed.get(item.name()).is_some_and(|later| means_the_same(item, later));
        if !may_have_aged && sources.iter().all(is_defined) {
            if tables.is_empty() {
                return Ok(());
            }
            let reading = Some(Reading { tables, time: first.began, expires: None });
            if self.gateway.writer.transact_if(Vec::new(), Vec::new(), reading, None).await?.is_some() {
                return Ok(());
            }
        }
        Err(conflict().with_detail("What it read has changed, and one of its statements would now write other rows."))
    }

    /// Those of the `items` that are not tables in the read set.
    fn unchecked(&self, items: impl Iterator<Item = Item>) -> Vec<Item> {
        items.filter(|item| item.as_table().is_none_or(|table| !self.transaction.read_set.contains(table))).collect()
    }
}
