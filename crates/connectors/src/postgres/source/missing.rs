//! Counts the rows that PostgreSQL has and a table here lacks, and keeps the table's guard in step with the count.
//!
//! No list of those rows is needed. Every row that PostgreSQL updates or deletes is either in the table or missing, so
//! the count falls by one for each that the table does not have, and rises by one for each row that is refused.
//!
//! Invariant: the counts are committed with the offsets, at the stamp of the rows and of the guards' errors. A snapshot
//! counts from zero, for new tables.

use std::collections::BTreeMap;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::{Position, Write};
use serde::{Deserialize, Serialize};

use super::rows::TargetTable;
use crate::offsets::committed_note;

/// How many rows each guarded table lacks, by its id. A table that lacks none is not listed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MissingRows(BTreeMap<u64, u64>);

impl MissingRows {
    /// The counts that `source` had committed at `position`.
    pub(super) fn at(position: &Position, source: ConnectorId) -> Self {
        let line = committed_note(position, source).and_then(|note| note.lines().nth(1));
        line.map(|line| serde_json::from_str(line).expect("the source wrote it")).unwrap_or_default()
    }

    /// The note that commits these counts with `offsets`.
    pub(super) fn noted_with(&self, offsets: &str) -> String {
        format!("{offsets}\n{}", serde_json::to_string(self).expect("it is plain data"))
    }

    /// Whether any table lacks a row.
    pub(super) fn any(&self) -> bool {
        !self.0.is_empty()
    }

    pub(super) fn of(&self, target: &TargetTable) -> u64 {
        self.0.get(&target.table.id.0).copied().unwrap_or(0)
    }

    /// Records that `target` lacks so many `rows`, and returns the write to its guard if that is news. The rows are
    /// described in the table `refused`, by the source called `source`.
    pub(super) fn set(&mut self, target: &TargetTable, rows: u64, source: &str, refused: &str) -> Option<Write> {
        let guard = target.guard.as_ref().filter(|_| rows != self.of(target))?;
        if rows == 0 {
            self.0.remove(&target.table.id.0);
            return Some(guard.write(None));
        }
        self.0.insert(target.table.id.0, rows);
        let name = &target.replicated.name;
        let (noun, pronoun) = if rows == 1 { ("row", "it") } else { ("rows", "them") };
        Some(guard.write(Some(&format!(
            "table \"{name}\" lacks {rows} {noun} that source \"{source}\" has refused; see why in \"{refused}\", and \
             mend or delete {pronoun} in PostgreSQL"
        ))))
    }
}
