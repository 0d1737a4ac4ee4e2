//! Counts the rows that PostgreSQL has and a table here lacks, and keeps the table's guard in step with the count.
//!
//! Every row that PostgreSQL updates or deletes is either in the table or missing, so
//! the count falls by one for each that the table does not have, and rises by one for each row that is refused. But a row
//! that has expired or been purged is absent too. So the keys of the missing rows are listed, if they are few.
//!
//! Invariant: the counts are committed with the offsets, at the stamp of the rows and of the guards' errors. A snapshot
//! counts from zero, for new tables.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_catalog::{Catalog, ConnectorId, Edit, Flow};
use deltaflow_log::{Position, Write};
use deltaflow_model::{Code, Error, Result, TableId};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::rows::{TargetTable, TupleValue};
use crate::offsets::committed_note;

/// The list is part of every commit, and takes about 4 kB at this length.
const MAX_LISTED_KEYS: usize = 200;

/// How many rows each guarded table lacks, by its id. A table that lacks none is not listed.
#[derive(Clone, Default)]
pub(super) struct MissingRows {
    counts: BTreeMap<u64, u64>,
    /// The hashes of the keys of some or all of those rows.
    keys: BTreeMap<u64, BTreeSet<u64>>,
}

impl MissingRows {
    /// The counts that `source` had committed at `position`.
    pub(super) fn at(position: &Position, source: ConnectorId) -> Self {
        let line = |number| committed_note(position, source).and_then(|note| note.lines().nth(number)).unwrap_or("{}");
        let counts = serde_json::from_str(line(1)).expect("the source wrote it");
        Self { counts, keys: serde_json::from_str(line(2)).expect("the source wrote it") }
    }

    /// The note that commits these counts with `offsets`.
    pub(super) fn noted_with(&self, offsets: &str) -> String {
        format!("{offsets}\n{}\n{}", json!(self.counts), json!(self.keys))
    }

    /// How many of these `keys` are those of missing rows, if all of those are listed.
    pub(super) fn count_among(&self, target: &TargetTable, keys: &[Vec<TupleValue>]) -> Option<u64> {
        let listed = self.keys.get(&target.table.id.0).filter(|listed| listed.len() as u64 == self.of(target))?;
        Some(keys.iter().filter_map(|key| hash(key)).filter(|hash| listed.contains(hash)).count() as u64)
    }

    /// Takes the `changed` keys off the list, and then puts the `refused` ones on it while there is room.
    pub(super) fn note_keys<'a>(
        &mut self,
        target: &TargetTable,
        changed: impl IntoIterator<Item = &'a Vec<TupleValue>>,
        refused: Vec<Vec<TupleValue>>,
    ) {
        let mut listed = self.keys.remove(&target.table.id.0).unwrap_or_default();
        if !listed.is_empty() {
            changed.into_iter().filter_map(|key| hash(key)).for_each(|hash| _ = listed.remove(&hash));
        }
        let room = MAX_LISTED_KEYS - listed.len() - self.keys.values().map(BTreeSet::len).sum::<usize>();
        listed.extend(refused.iter().filter_map(|key| hash(key)).take(room));
        if target.guard.is_some() && !listed.is_empty() {
            self.keys.insert(target.table.id.0, listed);
        }
    }

    /// Empties the list of a table that has been truncated.
    pub(super) fn forget_keys(&mut self, target: &TargetTable) {
        self.keys.remove(&target.table.id.0);
    }

    /// Whether any table lacks a row.
    pub(super) fn any(&self) -> bool {
        !self.counts.is_empty()
    }

    /// Whether the table that `catalog` has under this `name` lacks a row.
    pub(super) fn any_in(&self, catalog: &Catalog, name: &str) -> bool {
        catalog.get(name).is_some_and(|table| self.counts.contains_key(&table.id()))
    }

    pub(super) fn of(&self, target: &TargetTable) -> u64 {
        self.counts.get(&target.table.id.0).copied().unwrap_or(0)
    }

    /// Records that `target` lacks so many `rows`, and returns the write to its guard if that is news. The rows are
    /// described in the table `refused`, by the source called `source`.
    pub(super) fn set(&mut self, target: &TargetTable, rows: u64, source: &str, refused: &str) -> Option<Write> {
        let guard = target.guard.as_ref().filter(|_| rows != self.of(target))?;
        if rows == 0 {
            self.counts.remove(&target.table.id.0);
            return Some(guard.write(None));
        }
        self.counts.insert(target.table.id.0, rows);
        let name = &target.replicated.name;
        let (noun, pronoun) = if rows == 1 { ("row", "it") } else { ("rows", "them") };
        Some(guard.write(Some(&format!(
            "table \"{name}\" lacks {rows} {noun} that source \"{source}\" has refused; see why in \"{refused}\", and \
             mend or delete {pronoun} in PostgreSQL"
        ))))
    }
}

/// Fails if `edits`, which turn the catalog at `head` into `after`, drop a source but keep a table whose reads it makes
/// fail. Those would then be answered without the missing rows.
pub fn check_dropped_sources(head: &Position, edits: &[Edit], after: &Catalog) -> Result<()> {
    let mut altered = BTreeMap::new();
    for edit in edits {
        if let Edit::Connect(source) = edit {
            altered.insert(&source.name, source);
        }
        if let Edit::Disconnect(name) = edit
            && let Some(source) = altered.get(name).copied().or(head.catalog.connector(name))
            && let Flow::PostgresSource(inflow) = &source.flow
            && !inflow.sets_rows_aside
            && let Some(table) = MissingRows::at(head, source.id).counts.keys().find_map(|&id| after.table(TableId(id)))
        {
            let message = format!("table \"{}\" lacks rows that source \"{name}\" has refused", table.name);
            return Err(Error::new(Code::DependentObjects, message).with_hint(
                "Mend them in PostgreSQL, or drop the table too. To keep it without them, first run ALTER SOURCE ... SET \
                 (on_refused = 'set_aside').",
            ));
        }
    }
    Ok(())
}

/// The hash of a key, unless its row was too large to receive.
fn hash(key: &[TupleValue]) -> Option<u64> {
    key.iter().try_fold(0, |seed, value| Some(xxh3_64_with_seed(value.bytes()?, seed)))
}
