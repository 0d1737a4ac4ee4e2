//! Applies ticks of another log to a snapshot of it, for a log that is to begin from the outcome.

use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::StreamExt;
use futures::stream::BoxStream;

use super::Manifest;
use super::tables::Tables;
use crate::compaction_lease::CompactionLease;
use crate::ledger::Ledger;
use crate::reader::Fetched;
use crate::{Log, Position};

/// A snapshot, and what has been applied to it.
pub(super) struct ReplayedSnapshot {
    log: Log,
    snapshot: Manifest,
    ledger: Ledger,
    tables: Tables,
}

impl Log {
    /// Begins from a `snapshot` whose blobs this log has.
    pub(super) async fn replay_onto(&self, snapshot: Manifest) -> Result<ReplayedSnapshot> {
        let ledger = self.ledger(&snapshot).await?;
        let tables = Tables::new(self.clone(), &snapshot, CompactionLease::default().epoch, snapshot.position.clone());
        Ok(ReplayedSnapshot { log: self.clone(), snapshot, ledger, tables })
    }
}

impl ReplayedSnapshot {
    /// Applies `ticks` up to the first that is damaged or missing, and returns what is wrong with that one.
    /// `purges_at` gives any further purges that are to follow the tick of some time.
    pub(super) async fn apply_whole(
        &mut self,
        mut ticks: BoxStream<'_, Result<Fetched>>,
        purges_at: impl Fn(CommitTime) -> Vec<Arc<Purge>>,
    ) -> Result<Option<Error>> {
        let mut half = None;
        let fault = loop {
            match ticks.next().await {
                Some(Ok(tick)) => {
                    if let Some(definitions) = half.take() {
                        self.apply(definitions).await?;
                    }
                    let purges = purges_at(tick.entry.time);
                    if tick.is_half() {
                        half = Some(tick)
                    } else {
                        self.apply(tick).await?
                    }
                    for purge in &purges {
                        self.purge(purge).await?;
                    }
                }
                Some(Err(error)) if error.code == Code::Damaged => break Some(error),
                Some(Err(error)) => return Err(error),
                None => break None,
            }
        };
        // A transaction's definitions are left out with its rows. The other batches of their tick have that tick's stamp.
        if let Some(mut tick) = half {
            tick.entry.change = None;
            tick.headers.pop();
            self.apply(tick).await?;
        }
        Ok(fault)
    }

    async fn apply(&mut self, tick: Fetched) -> Result<()> {
        self.tables.apply(tick.batches, &tick.entry, &tick.headers, &mut self.ledger).await?;
        crate::sequencer::check_purges_are_repeatable(&self.snapshot.position.catalog, &self.ledger.position.catalog)
    }

    /// The position after the last tick.
    pub(super) fn position(&self) -> &Position {
        &self.ledger.position
    }

    /// Applies a purge after the last tick.
    pub(super) async fn purge(&mut self, purge: &Arc<Purge>) -> Result<()> {
        self.tables.purge(purge, &self.ledger.position).await
    }

    pub(super) async fn finish(mut self) -> Result<Manifest> {
        let epoch = CompactionLease::default().epoch;
        let files = self.tables.finish(&self.ledger.position).await?;
        if self.ledger.position.next == self.snapshot.position.next {
            let dedup = self.snapshot.dedup.clone();
            return Ok(self.snapshot.advanced_to(self.ledger.position, files, dedup));
        }
        let (dedup, ledger) = self.log.save_dedup_state(&self.snapshot, epoch, self.ledger).await?;
        Ok(self.snapshot.advanced_to(ledger.position, files, dedup))
    }
}
