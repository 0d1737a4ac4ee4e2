//! Statistics on this gateway's recent input: a sample of each table's rows, which shows hot keys, and a list of the
//! batches that were refused.
//!
//! Invariant: the statistics take a bounded amount of memory for each table, whatever is sent.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use deltaflow_catalog::Catalog;
use deltaflow_model::{Chunk, CommitTime, Error, Field, Table, TableId, Value, ValueRef};
use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;

const SAMPLE_EVERY: Duration = Duration::from_millis(40);
const ROWS_AT_ONCE: usize = 16;
const MAX_SAMPLED_ROWS: usize = 2000;
/// The smallest sample from which common values are reported. In a smaller one, any value might look common.
const MIN_SAMPLED_ROWS: usize = 100;
const MAX_VALUE_BYTES: usize = 256;
const MAX_REFUSALS: usize = 200;

/// The samples and the refusals that `GET /v1/input` reports.
#[derive(Default)]
pub(crate) struct IntakeStats {
    tables: Mutex<HashMap<TableId, TableSample>>,
    /// The recent refusals, with the most recent last.
    refusals: Mutex<VecDeque<Refusals>>,
}

#[derive(Default)]
struct TableSample {
    rows: u64,
    sample: VecDeque<Vec<Value>>,
    sampled_at: Option<Instant>,
}

/// All the refusals that share a token, a producer, a table and an error code.
#[derive(Serialize)]
struct Refusals {
    token: Option<String>,
    producer: Option<String>,
    table: String,
    code: &'static str,
    batches: u64,
    /// The message of the latest of these refusals.
    message: String,
    time: CommitTime,
}

impl IntakeStats {
    /// Counts the rows of a batch, and samples a few of them if the table's last sample is old enough. A table's first
    /// batch also frees the samples of the tables that have been dropped.
    pub(crate) fn arrived(&self, catalog: &Catalog, table: TableId, rows: &Chunk) {
        let mut tables = self.tables.lock();
        if !tables.contains_key(&table) {
            tables.retain(|&known, _| catalog.table(known).is_some());
        }
        let stats = tables.entry(table).or_default();
        stats.rows += rows.len() as u64;
        if stats.sampled_at.is_none_or(|at| at.elapsed() >= SAMPLE_EVERY) {
            stats.sampled_at = Some(Instant::now());
            let picked = (0..rows.len()).step_by(rows.len().div_ceil(ROWS_AT_ONCE).max(1));
            stats.sample.extend(picked.map(|row| rows.row(row).map(unless_long).collect()));
            stats.sample.drain(..stats.sample.len().saturating_sub(MAX_SAMPLED_ROWS));
        }
    }

    /// Notes that some or all of a batch was refused.
    pub(crate) fn refused(
        &self,
        token: Option<&str>,
        producer: Option<&str>,
        table: &str,
        error: &Error,
        time: CommitTime,
    ) {
        let mut refusals = self.refusals.lock();
        let code = error.code.name();
        let is_alike = |old: &Refusals| {
            old.code == code
                && old.token.as_deref() == token
                && old.producer.as_deref() == producer
                && old.table == table
        };
        let earlier = refusals.iter().rposition(is_alike).and_then(|at| refusals.remove(at));
        refusals.push_back(Refusals {
            token: token.map(String::from),
            producer: producer.map(String::from),
            table: shortened(table),
            code,
            batches: earlier.map_or(1, |earlier| earlier.batches + 1),
            message: shortened(&error.message),
            time,
        });
        if refusals.len() > MAX_REFUSALS {
            refusals.pop_front();
        }
    }

    pub(crate) fn report(&self, catalog: &Catalog) -> serde_json::Value {
        self.tables.lock().retain(|&table, _| catalog.table(table).is_some());
        let table = |table: &Table| {
            let (rows, sample) = self.tables.lock().get(&table.id).map(|it| (it.rows, it.sample.clone()))?;
            let columns = table.fields.iter().enumerate().filter(|_| sample.len() >= MIN_SAMPLED_ROWS);
            let commonest = columns.filter_map(|(at, field)| commonest(field, sample.iter().map(|row| row.get(at))));
            Some(json!({ "name": table.name, "rows": rows, "commonest": Vec::from_iter(commonest) }))
        };
        let tables = Vec::from_iter(catalog.tables().filter_map(|it| table(it)));
        json!({ "tables": tables, "refusals": *self.refusals.lock() })
    }
}

/// Describes a column's most common value that is not null, its share of the rows, and the number of distinct values.
fn commonest<'a>(field: &Field, sample: impl ExactSizeIterator<Item = Option<&'a Value>>) -> Option<serde_json::Value> {
    let rows = sample.len();
    let counts = sample.flatten().filter(|value| **value != Value::Null).counts();
    let (value, &count) = counts.iter().max_by_key(|&(value, count)| (count, value))?;
    let mut text = Vec::new();
    deltaflow_scalar::text::print(value.as_ref(), field.ty, &mut text);
    let value = String::from_utf8_lossy(&text);
    let share = count as f64 / rows as f64;
    Some(json!({ "column": field.name, "value": value, "share": share, "values": counts.len() }))
}

fn unless_long(value: ValueRef<'_>) -> Value {
    if matches!(value, ValueRef::Bytes(bytes) if bytes.len() > MAX_VALUE_BYTES) {
        Value::Null
    } else {
        value.to_value()
    }
}

fn shortened(text: &str) -> String {
    text.chars().take(MAX_VALUE_BYTES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_samples_of_dropped_tables_do_not_pile_up() {
        let intake = IntakeStats::default();
        (0..100).for_each(|id| intake.arrived(&Catalog::default(), TableId(id), &Chunk::empty(&[])));
        assert_eq!(intake.tables.lock().len(), 1);
    }
}
