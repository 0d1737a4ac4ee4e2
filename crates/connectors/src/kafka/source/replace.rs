//! Deletes the rows that a snapshot of Debezium's lacks, once it has ended.
//!
//! Debezium streams from where its latest snapshot was taken, so it never sends the deletes before that. The snapshot's
//! keys are kept in memory, so those that came before a restart are read from the topic a second time.
//!
//! Invariant: a row is deleted only if no record since the snapshot's beginning has its key.

use std::sync::Arc;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_log::{Divert, Position};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table, Value};

use super::batch::SourceRecord;
use super::held_rows::{key_hash, select, sql_name};
use super::history::RowMemory;
use super::offsets::Offsets;
use super::past::TopicPast;
use super::{NEW_SNAPSHOT, SourceTables};
use crate::context::ConnectorContext;
use crate::offsets::SourceCommitter;
use crate::postgres::identifier;
use crate::refused;
use crate::thread::offload;

/// The most cells in one commit of deletes. It is what a batch of records may have.
const MAX_COMMIT_CELLS: usize = 250_000;
/// Keys that are too many for one answer are divided by this many digits of their hashes at most.
const MAX_PREFIX_DIGITS: usize = 4;

/// Deletes the rows that have not been written since the snapshot began. The source stays at its committed `offsets`.
pub(super) async fn delete_unwritten(
    context: &ConnectorContext,
    source: &Connector,
    inflow: &Inflow,
    tables: &SourceTables,
    committer: &mut SourceCommitter<'_>,
    offsets: &Offsets,
    memory: &mut RowMemory,
) -> Result<()> {
    let table = &tables.rows;
    let head = context.writer.head().await?;
    let mut prefixes = vec![String::new()];
    if !memory.is_whole && !recall(source, inflow, table, offsets, memory, head.time).await? {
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

/// Adds to `memory` the rows that were written from the snapshot's beginning up to `offsets`. Returns whether the topic
/// still had them all.
async fn recall(
    source: &Connector,
    inflow: &Inflow,
    table: &Arc<Table>,
    offsets: &Offsets,
    memory: &mut RowMemory,
    now: CommitTime,
) -> Result<bool> {
    let mut from = offsets.next.clone();
    let beginning = offsets.history.replacement.iter().flat_map(|replacement| &replacement.from);
    beginning.for_each(|(&partition, &offset)| from[partition] = offset);
    let past = TopicPast { source, inflow, table, next: &offsets.next, now };
    past.read(from, |_, key, _| memory.written.extend(key.map(|key| (key, 0)))).await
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
