//! Deletes the rows that a snapshot of Debezium's lacks, once it has ended.
//!
//! Debezium streams from where its latest snapshot was taken, so it never sends the deletes before that. The snapshot's
//! keys are read from the topic a second time, so nothing has to be kept while it arrives.
//!
//! Invariant: a row is deleted only if no record since the snapshot's beginning has its key.

use std::collections::HashSet;
use std::sync::Arc;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_log::{Divert, Position};
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table, Value};
use itertools::Itertools;

use super::batch::SourceRecord;
use super::held_rows::{key_hash, select, sql_name};
use super::offsets::Offsets;
use super::{NEW_SNAPSHOT, SourceTables, open_reader};
use crate::context::ConnectorContext;
use crate::offsets::SourceCommitter;
use crate::postgres::identifier;
use crate::refused;
use crate::thread::offload;

/// The most cells in one commit of deletes. It is what a batch of records may have.
const MAX_COMMIT_CELLS: usize = 250_000;
/// Keys that are too many for one answer are divided by this many digits of their hashes at most.
const MAX_PREFIX_DIGITS: usize = 4;

/// Carries out the replacement that is due at the committed `offsets`, if there is one, and commits that it is done.
pub(super) async fn finish(
    context: &ConnectorContext,
    source: &Connector,
    inflow: &Inflow,
    tables: &SourceTables,
    committer: &mut SourceCommitter<'_>,
    offsets: &mut Offsets,
) -> Result<()> {
    let Some(replacement) = offsets.history.replacement.as_ref().filter(|it| it.is_due()) else { return Ok(()) };
    let table = &tables.rows;
    let head = context.writer.head().await?;
    let mut from = Offsets { next: offsets.next.clone(), caught_up_at: head.time, ..Offsets::default() };
    replacement.from.iter().for_each(|(&partition, &offset)| from.next[partition] = offset);

    // Gather the keys of the snapshot, and of the changes that have followed it.
    let reader = open_reader(source, inflow, table, Some(from), None, head.time).await?;
    let mut kept = HashSet::new();
    let mut prefixes = vec![String::new()];
    loop {
        let now = head.time;
        let batch = reader.call(move |reader| reader.next_batch(|| now)).await?;
        let is_committed =
            |record: &SourceRecord<'_>| offsets.next.get(record.partition).is_some_and(|&next| record.offset < next);
        let is_lost = |(record, why): (SourceRecord<'_>, &Error)| {
            why.code == Code::HistoryGone && !record.context.may_hide_deletes && is_committed(&record)
        };
        if batch.refusals().any(is_lost) {
            if !inflow.may_diverge {
                let message =
                    format!("a snapshot left the topic before it had replaced the table's rows; {NEW_SNAPSHOT}");
                return Err(Error::new(Code::HistoryGone, message));
            }
            prefixes.clear();
            break;
        }
        for run in &batch.runs {
            let rows = run.records.iter().positions(|&at| is_committed(&batch.record(at)));
            kept.extend(rows.map(|row| key_hash(&run.rows, row, &table.key)));
        }
        if batch.offsets.next.iter().zip(&offsets.next).all(|(reached, next)| reached >= next) {
            break;
        }
    }
    drop(reader);

    // Delete the table's other keys.
    let kept = Arc::new(kept);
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
            (Vec::from_iter((0..keys.len()).filter(|&row| !kept.contains(&key_hash(&keys, row, &columns)))), keys)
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
    offsets.history.replacement = None;
    committer.commit_rows(offsets.encode(), Vec::new()).await
}

/// Whether `table` has no row at `head`, so that a snapshot has nothing to replace.
pub(super) async fn is_empty(context: &ConnectorContext, head: &Position, table: &Table) -> Result<bool> {
    Ok(select(context, head, &format!("SELECT DISTINCT true FROM {}", sql_name(table))).await?.is_empty())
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
