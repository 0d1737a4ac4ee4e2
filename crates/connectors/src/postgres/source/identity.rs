//! Notices what PostgreSQL has done to the published tables without a word in the stream.
//!
//! Invariant: transactions are committed here only once PostgreSQL's catalog, read after they were received, has shown
//! that nothing but the stream has changed the tables since their snapshot. The versions of the catalog's rows are
//! compared, and not only their content, so a change that has been undone is noticed too.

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
    tables: Vec<TableStorage>,
}

/// Hashes of the files of a table, and of its [marker of rewrites](PublishedTable::rewrite_marker).
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct TableStorage {
    files: u64,
    rewrite_marker: Option<u64>,
}

impl UpstreamIdentity {
    pub(super) fn of(slot: &str, published: &[PublishedTable]) -> Self {
        let catalog_rows = published.iter().map(|table| &table.catalog_rows).join("\n");
        let storage = |table: &PublishedTable| TableStorage {
            files: xxh3_64(table.files.iter().join(" ").as_bytes()),
            rewrite_marker: table.rewrite_marker.as_ref().map(|marker| xxh3_64(marker.as_bytes())),
        };
        let tables = published.iter().map(storage).collect();
        Self { slot: slot.into(), catalog_rows: xxh3_64(catalog_rows.as_bytes()), tables }
    }

    /// Returns the identity that is on record for `slot`. There is none if release 0.1.0 took the snapshot.
    pub(super) fn at(position: &Position, source: ConnectorId, slot: &str) -> Option<Self> {
        serde_json::from_slice(recorded_identity(position, source)?).ok().filter(|it: &Self| it.slot == slot)
    }

    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    /// Whether the stream gives all that has happened to the tables between this identity and a `later` one. A table that
    /// has a new file and the same marker has been truncated, which the stream says, or copied as it was.
    pub(super) fn leads_to(&self, later: &Self) -> bool {
        let is_covered = |(old, new): (&TableStorage, &TableStorage)| {
            old.files == new.files || old.rewrite_marker.is_some() && old.rewrite_marker == new.rewrite_marker
        };
        self.catalog_rows == later.catalog_rows && self.tables.iter().zip(&later.tables).all(is_covered)
    }
}
