//! Reads records from before a source's offsets, for what it does not remember.
//!
//! Invariant: nothing that is read here is applied to the table, and no record from the offsets on is looked at.

use std::sync::Arc;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_model::{CommitTime, Result, Table};

use super::batch::SourceRecord;
use super::history::EventFacts;
use super::offsets::Offsets;
use super::open_reader;
use super::versions::{KEYS_PER_GENERATION, RecentVersions};

/// The part of a topic that lies before the offsets `next`.
pub(super) struct TopicPast<'a> {
    pub source: &'a Connector,
    pub inflow: &'a Inflow,
    pub table: &'a Arc<Table>,
    pub next: &'a [i64],
    pub now: CommitTime,
}

impl TopicPast<'_> {
    /// Calls `visit` with each record from the offsets `from` on, the hash of its row's key, and its facts.
    pub(super) async fn read(
        &self,
        from: Vec<i64>,
        mut visit: impl FnMut(SourceRecord<'_>, Option<u64>, Option<&EventFacts>),
    ) -> Result<()> {
        let &Self { source, inflow, table, next, now } = self;
        let from = Offsets { next: from, caught_up_at: now, ..Offsets::default() };
        let reader = open_reader(source, inflow, table, Some(from), None, now).await?;
        let is_past = |record: SourceRecord<'_>| next.get(record.partition).is_some_and(|&next| record.offset < next);
        loop {
            let batch = reader.call(move |reader| reader.next_batch(|| now)).await?;
            for (at, key) in (0..).zip(batch.keys(table)).filter(|&(at, _)| is_past(batch.record(at))) {
                visit(batch.record(at), key, batch.facts.get(&at));
            }
            if batch.offsets.next.iter().zip(next).all(|(reached, next)| reached >= next) {
                return Ok(());
            }
        }
    }

    /// The versions of the rows that the last records have changed.
    pub(super) async fn recent_versions(&self) -> Result<RecentVersions> {
        let mut versions = RecentVersions::default();
        let from = self.next.iter().map(|next| (next - KEYS_PER_GENERATION as i64).max(0)).collect();
        self.read(from, |record, key, facts| match (key, facts) {
            (_, Some(EventFacts { is_read: true, .. })) => versions = RecentVersions::default(),
            (Some(key), Some(&EventFacts { version: Some(version), .. })) => _ = versions.is_outdated(key, version),
            (Some(key), None) if record.value.is_none() => {
                versions.is_tombstone_outdated(key, record.context.may_follow_compaction);
            }
            _ => {}
        })
        .await?;
        Ok(versions)
    }
}
