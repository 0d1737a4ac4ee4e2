//! Measured figures about tables, from which the planner estimates what a plan costs.
//!
//! Statistics affect only which plan is chosen, and never an answer. They are whole numbers, so that every node reads
//! the same figures from the log.

use std::collections::BTreeMap;

use deltaflow_model::TableId;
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
}
