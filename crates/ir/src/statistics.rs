//! Measured figures about tables, from which the planner estimates what a plan costs.
//!
//! Statistics affect only which plan is chosen, and never an answer. They are whole numbers, so that every node reads
//! the same figures from the log.

use std::collections::BTreeMap;

use deltaflow_model::{Chunk, Layout, TableId, Value};
use serde::{Deserialize, Serialize};

/// The statistics of some tables. The planner makes assumptions about a table that is missing or empty.
pub type Statistics = BTreeMap<TableId, TableStatistics>;

/// The approximate size, rate of change and distinct counts of one table at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStatistics {
    /// The number of rows.
    pub rows: u64,
    /// The rows that were inserted and retracted in a minute, at the recent rate. A replaced row counts twice.
    pub changes_per_minute: u64,
    /// The number of distinct values in each of the table's first columns. Later columns were not measured.
    pub distinct: Vec<u64>,
    /// For each of those columns that has few values, how many of a million rows have each. A value is known only by its
    /// [fingerprint](Self::fingerprint), so the catalog keeps nothing that a purge would have to erase.
    pub shares: Vec<BTreeMap<u16, u32>>,
}

impl TableStatistics {
    /// The seed with which values are hashed. Rows are routed by their plain hash, so a worker's rows agree on some of its
    /// bits. This seed gives unrelated bits.
    pub const SEED: u64 = 0x5851_f42d_4c95_7f2d;
    /// The sum of a column's shares.
    pub const WHOLE: u32 = 1_000_000;

    /// The part of a value's `hash` by which its share is listed.
    pub fn fingerprint(hash: u64) -> u16 {
        (hash >> 48) as u16
    }

    /// The fraction of the rows that have this `value` in a `column` of this `layout`, if that was measured.
    pub fn share_of(&self, column: usize, layout: Layout, value: &Value) -> Option<f64> {
        let shares = self.shares.get(column).filter(|shares| !shares.is_empty())?;
        let mut hash = [Self::SEED];
        Chunk::from_rows(&[layout], [([value.clone()], 1)]).column(0).mix_into(&mut hash);
        Some(shares.get(&Self::fingerprint(hash[0])).map_or(0.0, |&share| f64::from(share) / f64::from(Self::WHOLE)))
    }
}
