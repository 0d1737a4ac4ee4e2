//! Compares the key of each record with the key of its row.
//!
//! A tombstone has only its key. That may be in another format, as an integer in four bytes is, or be of another column, and
//! still read as the key of some row. Only the records that have values show whether it does.
//!
//! Invariant: once a record's key has not been that of its row, no tombstone with a key of that form deletes anything.

use deltaflow_catalog::{Envelope, Inflow};
use deltaflow_model::{Error, Op, Table};
use serde::{Deserialize, Serialize};

use super::batch::{SourceBatch, decoder, takes_deletes};
use super::held_rows::key_hash;
use crate::refused::bad;

/// So many keys are decoded at a time, so that little is wasted on a topic in which none can be read.
const KEYS_PER_STEP: usize = 128;

/// Whether a bare key, and whether an object, has differed from the key of its record's row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ForeignKeys([bool; 2]);

impl ForeignKeys {
    /// The forms that differ among the records of `batch`.
    pub(super) fn among(batch: &SourceBatch, inflow: &Inflow, table: &Table) -> Self {
        let mut found = Self::default();
        let notations = batch.notations(inflow);
        // Debezium makes an object of the row's own values, which only its schema can read.
        let is_compared = |key: &&[u8]| !key.is_empty() && (inflow.envelope == Envelope::Json || !is_object(key));
        for run in batch.runs.iter().filter(|run| run.op == Op::Upsert && takes_deletes(table)) {
            let keyed = |(row, &at)| Some((row, batch.key(at).filter(is_compared)?));
            for step in Vec::from_iter(run.records.iter().enumerate().filter_map(keyed)).chunks(KEYS_PER_STEP) {
                if step.iter().all(|(_, key)| found.has(key)) {
                    continue;
                }
                let mut keys = decoder(Op::Delete, inflow, table, batch.now);
                let count = step.iter().take_while(|(_, key)| keys.push(key, &notations).is_ok()).count();
                let decoded = keys.finish();
                let mut decoded_rows = 0..decoded.rows.len();
                for (at, &(row, key)) in step[..count].iter().enumerate() {
                    let is_malformed = decoded.malformed.iter().any(|(malformed, _)| *malformed as usize == at);
                    let hash = if is_malformed { None } else { decoded_rows.next() };
                    let hash = hash.map(|decoded_row| key_hash(&decoded.rows, decoded_row, &table.key));
                    found.0[usize::from(is_object(key))] |= hash != Some(key_hash(&run.rows, row, &table.key));
                }
            }
        }
        found
    }

    pub(super) fn add(&mut self, other: Self) {
        self.0 = [0, 1].map(|form| self.0[form] || other.0[form]);
    }

    /// Whether this `key` has one of the forms.
    pub(super) fn has(self, key: &[u8]) -> bool {
        self.0[usize::from(is_object(key))]
    }
}

/// Why a tombstone with such a key is refused.
pub(super) fn foreign_key() -> Error {
    bad(
        "the tombstone might delete another row, since this topic has had records whose keys are not their rows' primary \
         keys in text or JSON; delete its row yourself",
    )
}

fn is_object(key: &[u8]) -> bool {
    key.trim_ascii().starts_with(b"{") && key.trim_ascii().ends_with(b"}")
}
