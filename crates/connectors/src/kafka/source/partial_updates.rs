//! Completes the updates from Debezium that leave out the large values which did not change, as they do unless the
//! replica identity is full.
//!
//! Invariant: a value is taken only from the row that the previous record of the key left. If that record was refused, or
//! compaction may have removed it, the update stays refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Inflow;
use deltaflow_log::Position;
use deltaflow_model::{Op, Result, Table, Type, Value};
use deltaflow_scalar::text;
use itertools::Itertools;

use super::SourceTables;
use super::batch::SourceBatch;
use super::held_rows::{Key, held_rows, select, sql_name, values};
use crate::context::ConnectorContext;
use crate::offsets::limits_event_time;
use crate::postgres::literal;
use crate::refused;
use crate::thread::offload;

/// The latest row of each key that has a partial update, if it has a row and that is known.
type LatestRows = BTreeMap<Key, Option<Vec<Value>>>;

/// Returns `batches` with those partial updates accepted that can be completed. All earlier batches must have been
/// committed by `head`. A batch reserves a whole row's memory for each partial update, so there are few of them.
pub(super) async fn complete(
    context: &ConnectorContext,
    head: &Position,
    inflow: &Inflow,
    tables: &SourceTables,
    batches: Arc<Vec<SourceBatch>>,
) -> Result<Arc<Vec<SourceBatch>>> {
    if batches.iter().all(|batch| batch.partial_updates().next().is_none()) {
        return Ok(batches);
    }
    let table = &tables.rows;
    let find_keys = {
        let inflow = inflow.clone();
        let table = table.clone();
        move || (Vec::from_iter(batches.iter().map(|batch| keys_of_updates(batch, &inflow, &table))), batches)
    };
    let (updates, batches) = offload(find_keys).await?;
    let mut latest = LatestRows::from_iter(updates.iter().flatten().map(|(_, key)| (key.clone(), None)));
    if latest.is_empty() {
        return Ok(batches);
    }
    let keys = latest.keys().cloned().collect();
    for row in held_rows(context, head, table, keys, (0..table.fields.len()).collect()).await? {
        latest.insert(table.key.iter().map(|&column| row[column].clone()).collect(), Some(row));
    }
    // The table has an older row if the log has refused a record for its time, which does not stop the source.
    if limits_event_time(table) {
        let mut record_keys = Vec::new();
        for (batch, updates) in batches.iter().zip(&updates) {
            record_keys.extend(updates.iter().map(|(at, key)| (refused::text(batch.record(*at).key), key)));
        }
        let untimely = untimely_keys(context, head, &tables.refused, &record_keys).await?;
        for (_, key) in record_keys.into_iter().filter(|(record_key, _)| untimely.contains(record_key)) {
            latest.insert(key.clone(), None);
        }
    }

    let inflow = inflow.clone();
    let table = table.clone();
    let complete_all = move || {
        let mut batches = Arc::unwrap_or_clone(batches);
        for (batch, updates) in batches.iter_mut().zip(updates) {
            complete_batch(batch, updates, &mut latest, &inflow, &table);
        }
        Arc::new(batches)
    };
    offload(complete_all).await
}

/// Those of some records' `keys` that have a record which is `refused` as too late or too early.
async fn untimely_keys(
    context: &ConnectorContext,
    head: &Position,
    refused: &Table,
    keys: &[(Value, &Key)],
) -> Result<Vec<Value>> {
    let texts =
        keys.iter().filter(|(key, _)| *key != Value::Null).map(|(key, _)| text::to_string(key.as_ref(), Type::Text));
    let list = texts.chain([String::new()]).map(|key| literal(&key)).join(", ");
    let query = format!(
        "SELECT DISTINCT key FROM {} WHERE code IN ('too_late', 'too_early') AND coalesce(key, '') IN ({list})",
        sql_name(refused)
    );
    let found = select(context, head, &query).await?;
    Ok((0..found.len()).map(|row| found.column(0).get(row).to_value()).collect())
}

/// The index and the key of each partial update of `batch`.
fn keys_of_updates(batch: &SourceBatch, inflow: &Inflow, table: &Table) -> Vec<(u32, Key)> {
    let with_key = |at| {
        let row = batch.decode_event(at, Op::Delete, &[], inflow, table)?;
        Some((at, values(&row, 0, table.key.iter().copied())))
    };
    batch.partial_updates().filter_map(with_key).collect()
}

/// Follows the `latest` rows through a batch, and completes its partial `updates` from them.
fn complete_batch(
    batch: &mut SourceBatch,
    updates: Vec<(u32, Key)>,
    latest: &mut LatestRows,
    inflow: &Inflow,
    table: &Table,
) {
    // Each change to one of the keys, by its record. A partial update is in no run.
    let mut changes = BTreeMap::from_iter(updates.into_iter().map(|(at, key)| (at, (key, None))));
    for run in &batch.runs {
        for (row, &at) in run.records.iter().enumerate() {
            let key = values(&run.rows, row, table.key.iter().copied());
            if latest.contains_key(&key) {
                changes.insert(at, (key, Some((run, row))));
            }
        }
    }

    let mut completed = BTreeMap::new();
    for (at, (key, decoded)) in changes {
        let earlier = latest.remove(&key).flatten().filter(|_| !batch.record(at).context.may_follow_compaction);
        let row = match decoded {
            Some((run, row)) => (run.op == Op::Upsert).then(|| values(&run.rows, row, 0..table.fields.len())),
            None => {
                let whole = earlier.and_then(|earlier| batch.decode_event(at, Op::Upsert, &earlier, inflow, table));
                completed.extend(whole.clone().map(|whole| (at, whole)));
                whole.map(|whole| values(&whole, 0, 0..table.fields.len()))
            }
        };
        latest.insert(key, row);
    }
    if !completed.is_empty() {
        batch.accept(completed, table);
    }
}
