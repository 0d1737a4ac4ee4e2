//! Counts the rows of a snapshot of Debezium's as they come, and then finds the rows of the table that it lacks.
//!
//! The keys are kept in memory. Those that came before the snapshot was known to be needed are read from the topic again.
//!
//! Invariant: a row counts as lacking only once as many reads have come as Debezium has counted, and only if no event since
//! the snapshot's beginning has its key.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use deltaflow_log::{Divert, Position};
use deltaflow_model::{Chunk, Code, Op, Result, Table, Value};
use xxhash_rust::xxh3::xxh3_64;

use super::SourceTables;
use super::batch::{SourceBatch, SourceRecord};
use super::evidence::TableScan;
use super::held_rows::{key_hash, select, sql_name};
use super::history::EventFacts;
use super::offsets::Offsets;
use super::past::TopicPast;
use crate::context::ConnectorContext;
use crate::kafka::client::Consumer;
use crate::offsets::SourceCommitter;
use crate::postgres::identifier;
use crate::refused;
use crate::thread::offload;

/// The most cells in one commit of deletes. It is what a batch of records may have.
const MAX_COMMIT_CELLS: usize = 250_000;
/// Keys that are too many for one answer are divided by this many digits of their hashes at most.
const MAX_PREFIX_DIGITS: usize = 4;
/// How far the records' timestamps may be behind Debezium's clock, if the brokers set them.
const CLOCK_SLACK_MS: u64 = 60_000;

/// What has come of one snapshot.
pub(super) struct SnapshotTally {
    pub scan: TableScan,
    /// By the hash of its key, each row that has been written since it began. One that it has read has a hash of its record's key.
    written: HashMap<u64, Option<NonZeroU64>>,
    reads: u64,
    /// Whether compaction may have removed some of its reads.
    has_gaps: bool,
    /// Whether two of its rows have one key here.
    pub has_shared_keys: bool,
    /// Whether the source has had no event before it.
    pub is_first: bool,
}

/// The search for the rows of a table that a snapshot lacks.
pub(super) struct UnwrittenRows {
    tally: Arc<SnapshotTally>,
    /// The beginnings of the hashes of the keys that have yet to be looked at.
    prefixes: Vec<String>,
}

/// Some keys of a table, and the positions of those among them that a snapshot lacks.
pub(super) struct UnwrittenKeys(Chunk, Vec<usize>);

impl SnapshotTally {
    /// Counts what the `past` has of a `scan`. The source has applied no record before the offsets `skipped_to`.
    pub(super) async fn recall(scan: TableScan, past: &TopicPast<'_>, skipped_to: &[i64]) -> Result<Self> {
        let source = past.source.clone();
        let since_ms = scan.began_ms.saturating_sub(CLOCK_SLACK_MS);
        let mut from = offload(move || Consumer::new(&source, &[])?.fetch_offsets_since(since_ms)).await??;
        from.iter_mut().zip(skipped_to).for_each(|(from, &floor)| *from = floor.max(*from));
        let is_first = from.iter().all(|&offset| offset == 0);
        let written = HashMap::new();
        let mut tally = Self { scan, written, reads: 0, has_gaps: false, has_shared_keys: false, is_first };
        if from.iter().zip(past.next).any(|(from, next)| from < next) {
            past.read(from, |record, key, facts| _ = tally.add(record, key, facts)).await?;
        }
        Ok(tally)
    }

    /// Counts the next `batches`, and returns whether they have events from before the snapshot.
    pub(super) fn count(&mut self, batches: &[SourceBatch], table: &Table) -> bool {
        let mut has_earlier_events = false;
        for batch in batches {
            for (at, key) in (0..).zip(batch.keys(table)) {
                has_earlier_events |= self.add(batch.record(at), key, batch.facts.get(&at));
            }
        }
        has_earlier_events
    }

    /// Counts one `record`, and returns whether it is an event from before the snapshot.
    fn add(&mut self, record: SourceRecord<'_>, key: Option<u64>, facts: Option<&EventFacts>) -> bool {
        self.has_gaps |= record.context.may_follow_compaction;
        let Some(facts) = facts else { return false };
        if facts.sent_ms < self.scan.began_ms {
            self.is_first = false;
            return true;
        }
        let read = (facts.is_read && facts.sent_ms <= self.scan.ended_ms)
            .then(|| NonZeroU64::MIN | xxh3_64(record.key.unwrap_or_default()));
        match key.map(|key| self.written.entry(key).or_default()) {
            // A producer may send a record twice.
            Some(Some(earlier)) => self.has_shared_keys |= read.is_some_and(|read| read != *earlier),
            Some(earlier) => {
                *earlier = read;
                self.reads += u64::from(read.is_some());
            }
            // The record is refused, which either stops the source or leaves its row to the user.
            None => self.reads += u64::from(read.is_some()),
        }
        false
    }

    /// Whether all its rows have come. Compaction replaces a read with a later event, so then the source must be `at_end`.
    pub(super) fn is_whole(&self, at_end: bool) -> bool {
        self.reads >= self.scan.rows || self.has_gaps && at_end
    }
}

impl UnwrittenRows {
    pub(super) fn of(tally: SnapshotTally) -> Self {
        Self { tally: Arc::new(tally), prefixes: vec![String::new()] }
    }

    /// Some more of the rows of `table` that the snapshot lacks, if there are any.
    pub(super) async fn next(&mut self, context: &ConnectorContext, table: &Table) -> Result<Option<UnwrittenKeys>> {
        while let Some(prefix) = self.prefixes.pop() {
            let keys = match keys_of(context, &context.writer.head().await?, table, &prefix).await {
                Err(error) if error.code == Code::TooLarge && prefix.len() < MAX_PREFIX_DIGITS => {
                    self.prefixes.extend((0..16).map(|digit| format!("{prefix}{digit:x}")));
                    continue;
                }
                keys => keys?,
            };
            let tally = self.tally.clone();
            let find = move || {
                let columns = Vec::from_iter(0..keys.width());
                let rows = (0..keys.len()).filter(|&row| !tally.written.contains_key(&key_hash(&keys, row, &columns)));
                let rows = rows.collect();
                UnwrittenKeys(keys, rows)
            };
            let found = offload(find).await?;
            if !found.1.is_empty() {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

impl UnwrittenKeys {
    /// Deletes the rows, while the source stays at its `offsets`.
    pub(super) async fn delete(
        self,
        context: &ConnectorContext,
        tables: &SourceTables,
        offsets: &Offsets,
        committer: &mut SourceCommitter<'_>,
    ) -> Result<()> {
        let Self(keys, rows) = self;
        let table = &tables.rows;
        let refused = tables.refused.clone();
        let now = context.writer.latest().time;
        let divert: Divert = Arc::new(move |untimely| {
            refused::write(&refused, untimely.iter().map(|(.., why)| SourceRecord::default().refused(why)), now)
        });
        for rows in rows.chunks(MAX_COMMIT_CELLS.div_ceil(table.fields.len())) {
            let delete = |&row: &usize| {
                let mut values = vec![Value::Null; table.fields.len()];
                table.key.iter().zip(keys.row(row)).for_each(|(&column, value)| values[column] = value.to_value());
                (values, 1)
            };
            let deletes = (table.id, Op::Delete, Chunk::from_rows(&table.layouts(), rows.iter().map(delete)));
            committer.commit(offsets.encode(), vec![deletes], divert.clone(), None).await?;
        }
        Ok(())
    }
}

/// The keys of `table` at `head` whose hashes begin with `prefix`.
async fn keys_of(context: &ConnectorContext, head: &Position, table: &Table, prefix: &str) -> Result<Chunk> {
    let key = Vec::from_iter(table.key.iter().map(|&column| identifier(&table.fields[column].name)));
    let filter = match prefix {
        "" => String::new(),
        _ => format!("WHERE md5({}::text) LIKE '{prefix}%'", key.join("::text || ")),
    };
    select(context, head, &format!("SELECT {} FROM {} {filter}", key.join(", "), sql_name(table))).await
}
