//! Finds the columns that were added upstream with a default which Debezium cannot parse, and so leaves out of its schemas.
//!
//! Only an update of an older row shows that: its `before` has a value that no event has given to the table here.
//!
//! Invariant: an update is reported only if the table's row differs from its `before`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_codec::decode::folded_name;
use deltaflow_log::Position;
use deltaflow_model::{Error, Result, Table, Value};

use super::batch::SourceBatch;
use super::columns::ADDED_WITH_VALUES;
use super::held_rows::held_rows;
use super::history::EventHistory;
use super::shared_keys::{RecordPlace, changes_of};
use crate::context::ConnectorContext;
use crate::refused::bad;

/// The most rows that are compared for one commit, since any older row shows the fault.
const MAX_COMPARED_ROWS: usize = 500;

/// The updates of `batches` that show such a column. All earlier batches must have been committed by `head`.
pub(super) async fn find_unsent_values(
    context: &ConnectorContext,
    head: &Position,
    table: &Arc<Table>,
    batches: &[SourceBatch],
    history: &EventHistory,
) -> Result<Vec<(RecordPlace, Error)>> {
    // A table with limits may rightly have refused the event that gave the value.
    if !history.has_new_columns() || table.lateness.or(table.earliness).is_some() {
        return Ok(Vec::new());
    }
    let names = Vec::from_iter(table.fields.iter().map(|field| folded_name(&field.name)));
    let mut written = BTreeSet::new();
    let mut claims = BTreeMap::new();
    for (index, batch) in batches.iter().enumerate() {
        for (at, _, key) in changes_of(batch, table) {
            let is_comparable = written.insert(key.clone()) && !batch.record(at).context.may_follow_compaction;
            if let Some(facts) = batch.facts.get(&at).filter(|_| is_comparable && claims.len() < MAX_COMPARED_ROWS) {
                let position = |name: &str| names.iter().position(|it| *it == folded_name(name));
                let columns = Vec::from_iter(history.new_columns_filled_in(facts).filter_map(position));
                claims.extend((!columns.is_empty()).then_some((key, ((index, at), columns))));
            }
        }
    }
    if claims.is_empty() {
        return Ok(Vec::new());
    }
    let claimed = BTreeSet::from_iter(claims.values().flat_map(|(_, columns)| columns).copied());
    let selected = table.key.iter().chain(&claimed).copied().collect();
    let held = held_rows(context, head, table, claims.keys().cloned().collect(), selected).await?;
    let fault = |row: &Vec<Value>| {
        let (key, values) = row.split_at(table.key.len());
        let (place, columns) = claims.get(key)?;
        let (&column, _) =
            claimed.iter().zip(values).find(|&(it, value)| columns.contains(it) && *value == Value::Null)?;
        Some((*place, bad(format!("column \"{}\" {ADDED_WITH_VALUES}", table.fields[column].name))))
    };
    Ok(held.iter().filter_map(fault).collect())
}
