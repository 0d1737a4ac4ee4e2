//! Reads records from before a source's offsets, for what its memory or its history lacks.
//!
//! Invariant: nothing that is read here is applied to the table, and no record from the offsets on is looked at.

use std::sync::Arc;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_model::{Code, CommitTime, Error, Result, Table};

use super::batch::{SourceBatch, SourceRecord};
use super::history::{EventFacts, EventHistory, RowMemory, upstream_row};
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
    /// Calls `visit` with each record from the offsets `from` on, the hash of its row's key, and its facts. Returns whether
    /// the topic still had them all, apart from those that compaction has removed.
    pub(super) async fn read(
        &self,
        from: Vec<i64>,
        mut visit: impl FnMut(SourceRecord<'_>, Option<u64>, Option<&EventFacts>),
    ) -> Result<bool> {
        let &Self { source, inflow, table, next, now } = self;
        let from = Offsets { next: from, caught_up_at: now, ..Offsets::default() };
        let reader = open_reader(source, inflow, table, Some(from), None, now).await?;
        let is_past = |record: SourceRecord<'_>| next.get(record.partition).is_some_and(|&next| record.offset < next);
        let is_lost = |(record, why): (SourceRecord<'_>, &Error)| {
            why.code == Code::HistoryGone && !record.context.may_hide_deletes && is_past(record)
        };
        let mut is_whole = true;
        loop {
            let batch = reader.call(move |reader| reader.next_batch(|| now)).await?;
            is_whole &= !batch.refusals().any(is_lost);
            for (at, key) in (0..).zip(batch.keys(table)).filter(|&(at, _)| is_past(batch.record(at))) {
                visit(batch.record(at), key, batch.facts.get(&at));
            }
            if batch.offsets.next.iter().zip(next).all(|(reached, next)| reached >= next) {
                return Ok(is_whole);
            }
        }
    }

    /// Adds to `history` and `memory` what they lack for following the `batches` that come next.
    pub(super) async fn recall_for(
        &self,
        batches: &[SourceBatch],
        history: &mut EventHistory,
        memory: &mut RowMemory,
    ) -> Result<()> {
        let has_event = |test: &dyn Fn(&EventFacts) -> bool| batches.iter().any(|batch| batch.facts.values().any(test));
        let has_snapshot = history.needs_past() && has_event(&|facts| facts.read.is_some());
        let may_repeat = |latest| has_event(&|facts| facts.version.is_some_and(|it| it.precedes(&latest)));
        if memory.forgotten_through.is_some_and(may_repeat) {
            memory.versions = self.recent_versions().await?;
            memory.forgotten_through = None;
        }
        if has_snapshot {
            self.list_tables(history).await?;
        }
        if history.replacement.is_some() && has_event(&|facts| facts.read.is_some()) {
            self.recall_written(history, memory).await?;
        }
        Ok(())
    }

    /// Adds to `memory` the rows that earlier instances have written since the snapshot that is under way began. Returns
    /// whether it has them all, which it does unless the topic has lost some.
    pub(super) async fn recall_written(&self, history: &EventHistory, memory: &mut RowMemory) -> Result<bool> {
        if !memory.is_whole && !memory.has_recalled {
            let mut from = self.next.to_vec();
            let beginning = history.replacement.iter().flat_map(|replacement| &replacement.from);
            beginning.for_each(|(&partition, &offset)| from[partition] = offset);
            let written = &mut memory.written;
            let read =
                self.read(from, |record, key, facts| written.extend(key.map(|key| (key, upstream_row(record, facts)))));
            memory.is_whole = read.await?;
            memory.has_recalled = true;
        }
        Ok(memory.is_whole)
    }

    /// Tells `history` which upstream tables have had events here.
    async fn list_tables(&self, history: &mut EventHistory) -> Result<()> {
        let from = vec![0; self.next.len()];
        let is_whole =
            self.read(from, |_, _, facts| facts.into_iter().for_each(|it| history.note_table(it.table))).await?;
        history.note_past_read(is_whole);
        Ok(())
    }

    /// The versions of the rows that the last records have changed.
    async fn recent_versions(&self) -> Result<RecentVersions> {
        let mut versions = RecentVersions::default();
        let from = self.next.iter().map(|next| (next - KEYS_PER_GENERATION as i64).max(0)).collect();
        self.read(from, |record, key, facts| match (key, facts) {
            (_, Some(EventFacts { read: Some(_), .. })) => versions = RecentVersions::default(),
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
