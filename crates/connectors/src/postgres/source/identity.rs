//! Notices what PostgreSQL has done to the published tables without a word in the stream.
//!
//! Invariant: transactions are committed here only once PostgreSQL's catalog, read after they were received, has shown
//! that nothing but the stream has changed the tables since their snapshot. The versions of the catalog's rows are
//! compared, and not only their content, so a change that has been undone is noticed too.

use std::collections::HashMap;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::Position;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::publication::PublishedTable;
use crate::offsets::recorded_identity;

/// What the log holds of the published tables besides their definitions.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UpstreamIdentity {
    /// The slot of the snapshot that this belongs to.
    slot: String,
    /// A hash of the versions of the catalog's rows, which may not change without a new snapshot.
    catalog_rows: u64,
    /// For each table, a hash of its files, which only a `TRUNCATE` in the stream may change.
    files: Vec<u64>,
}

/// Whether the stream gives all that has happened to the tables.
#[derive(PartialEq, Eq)]
pub(super) enum StreamCoverage {
    Complete,
    /// It does if a `TRUNCATE` is yet to arrive.
    AwaitsTruncation,
    Incomplete,
}

impl UpstreamIdentity {
    pub(super) fn of(slot: &str, published: &[PublishedTable]) -> Self {
        let catalog_rows = published.iter().map(|table| &table.catalog_rows).join("\n");
        let files = published.iter().map(|table| xxh3_64(table.files.iter().join(" ").as_bytes())).collect();
        Self { slot: slot.into(), catalog_rows: xxh3_64(catalog_rows.as_bytes()), files }
    }

    /// Returns the identity that is on record for `slot`. There is none if release 0.1.0 took the snapshot.
    pub(super) fn at(position: &Position, source: ConnectorId, slot: &str) -> Option<Self> {
        serde_json::from_slice(recorded_identity(position, source)?).ok().filter(|it: &Self| it.slot == slot)
    }

    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    /// Says whether the stream leads from this identity to that of the `published` tables. `truncations` has the last
    /// transaction in which the stream has truncated each table, by the table's position.
    pub(super) fn coverage(&self, published: &[PublishedTable], truncations: &HashMap<usize, u32>) -> StreamCoverage {
        let now = Self::of(&self.slot, published);
        if now.catalog_rows != self.catalog_rows {
            return StreamCoverage::Incomplete;
        }
        let mut coverage = StreamCoverage::Complete;
        for position in self.files.iter().zip(&now.files).positions(|(old, new)| old != new) {
            match published[position].last_written_by {
                None => return StreamCoverage::Incomplete,
                Some(transaction) if truncations.get(&position) == Some(&transaction) => {}
                Some(_) => coverage = StreamCoverage::AwaitsTruncation,
            }
        }
        coverage
    }
}
