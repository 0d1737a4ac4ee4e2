//! Deletes the rows that a snapshot of Debezium's lacks, once it has ended.
//!
//! Debezium streams from where its latest snapshot was taken, so it never sends the deletes before that. The snapshot's
//! keys are kept in memory, so those that came before a restart are read from the topic a second time.
//!
//! Invariant: a row is deleted only if no record since the snapshot's beginning has its key.

use std::sync::Arc;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_log::{Divert, Position};
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table, Value};

use super::batch::SourceRecord;
use super::held_rows::{key_hash, select, sql_name};
use super::history::{RowMemory, cannot_replace};
use super::notifications::{CountSearch, NOTIFICATION_TOPIC};
use super::offsets::Offsets;
use super::past::TopicPast;
use super::replacement::SnapshotEnd;
use super::{NEW_SNAPSHOT, SourceTables, has_several_sources};
use crate::context::ConnectorContext;
use crate::offsets::SourceCommitter;
use crate::postgres::identifier;
use crate::refused;
use crate::thread::offload;

/// The most cells in one commit of deletes. It is what a batch of records may have.
const MAX_COMMIT_CELLS: usize = 250_000;
/// Keys that are too many for one answer are divided by this many digits of their hashes at most.
const MAX_PREFIX_DIGITS: usize = 4;

/// Ends the snapshots that one instance of a source reads.
pub(super) struct RowReplacer<'a> {
    pub context: &'a ConnectorContext,
    pub source: &'a Connector,
    pub inflow: &'a Inflow,
    pub tables: &'a SourceTables,
    pub search: CountSearch,
}

impl RowReplacer<'_> {
    /// Replaces the table's rows if a snapshot is over at `offsets`, which then forget it, and returns whether one was. The
    /// source stays at its `committed` offsets. The topic `is_silent` if it has long had no read.
    pub(super) async fn replace_if_over(
        &mut self,
        committer: &mut SourceCommitter<'_>,
        committed: &Offsets,
        offsets: &mut Offsets,
        memory: &mut RowMemory,
        is_silent: bool,
    ) -> Result<bool> {
        // If compaction has removed a row's read, the later event that has replaced it must come first.
        let Some(snapshot) = offsets.history.ended_snapshot().filter(|_| offsets.compacted_before.is_empty()) else {
            return Ok(false);
        };
        let count = || self.search.count_of(snapshot, self.source, &self.tables.rows);
        let Some(end) = snapshot.end(offsets.next.len(), count, is_silent, self.inflow.may_diverge) else {
            return Ok(false);
        };
        delete_unwritten(self, snapshot.is_initial, end, committer, committed, memory).await?;
        offsets.history.end_snapshot();
        self.search = CountSearch::default();
        Ok(true)
    }
}

/// What a source says while a snapshot is silent, and yet not known to be over.
pub(super) fn awaited_rows() -> String {
    format!(
        "the rows that Debezium's snapshot lacks stay until the topic \"{NOTIFICATION_TOPIC}\" shows that all its rows have \
         come; check that Debezium runs and that the source may read that topic, or have Debezium take a new snapshot"
    )
}

fn doubtful_end() -> Error {
    let message = "Debezium's snapshot may have been cut short, so the rows that it lacks may not have been deleted";
    Error::new(Code::HistoryGone, format!("{message}; {NEW_SNAPSHOT}"))
}

/// Deletes the rows that have not been written since the snapshot began, or fails if it is not known that they must go.
async fn delete_unwritten(
    &RowReplacer { context, source, inflow, tables, .. }: &RowReplacer<'_>,
    is_initial: bool,
    end: SnapshotEnd,
    committer: &mut SourceCommitter<'_>,
    offsets: &Offsets,
    memory: &mut RowMemory,
) -> Result<()> {
    let table = &tables.rows;
    let head = context.writer.head().await?;
    let mut prefixes = vec![String::new()];
    let past = TopicPast { source, inflow, table, next: &offsets.next, now: head.time };
    if !past.recall_written(&offsets.history, memory).await? {
        if !inflow.may_diverge {
            let message = format!("a snapshot left the topic before it had replaced the table's rows; {NEW_SNAPSHOT}");
            return Err(Error::new(Code::HistoryGone, message));
        }
        prefixes.clear();
    }

    let kept = Arc::new(std::mem::take(&mut memory.written));
    let refused = tables.refused.clone();
    let now = head.time;
    let divert: Divert = Arc::new(move |untimely| {
        refused::write(&refused, untimely.iter().map(|(.., why)| SourceRecord::default().refused(why)), now)
    });
    while let Some(prefix) = prefixes.pop() {
        let keys = match keys_of(context, &context.writer.head().await?, table, &prefix).await {
            Err(error) if error.code == Code::TooLarge && prefix.len() < MAX_PREFIX_DIGITS => {
                prefixes.extend((0..16).map(|digit| format!("{prefix}{digit:x}")));
                continue;
            }
            keys => keys?,
        };
        let kept = kept.clone();
        let find_stale = move || {
            let columns = Vec::from_iter(0..keys.width());
            (Vec::from_iter((0..keys.len()).filter(|&row| !kept.contains_key(&key_hash(&keys, row, &columns)))), keys)
        };
        let (stale, keys) = offload(find_stale).await?;
        // Another source may have been created since the snapshot's last read, and have written some of these keys.
        let is_shared = has_several_sources(&context.writer.head().await?.catalog, table);
        if !stale.is_empty() && (is_shared || end == SnapshotEnd::Doubtful) {
            let why = if is_shared { cannot_replace() } else { doubtful_end() };
            if is_initial {
                return Ok(());
            } else if !inflow.may_diverge {
                let message = format!("{}, or set on_divergence = 'continue' and mend its rows", why.message);
                return Err(Error::new(why.code, message));
            }
            let note = refused::write(&tables.refused, [SourceRecord::default().refused(&why)].into_iter(), now);
            return committer.commit_rows(offsets.encode(), vec![note]).await;
        }
        for rows in stale.chunks(MAX_COMMIT_CELLS.div_ceil(table.fields.len())) {
            let delete = |&row: &usize| {
                let mut values = vec![Value::Null; table.fields.len()];
                table.key.iter().zip(keys.row(row)).for_each(|(&column, value)| values[column] = value.to_value());
                (values, 1)
            };
            let deletes = (table.id, Op::Delete, Chunk::from_rows(&table.layouts(), rows.iter().map(delete)));
            committer.commit(offsets.encode(), vec![deletes], divert.clone(), None).await?;
        }
    }
    Ok(())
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
