//! Small notes that connectors keep in the log, such as how far a source has read.
//!
//! Invariant: a bookmark's revisions are applied in order and once each, and the rows that were sent with one are
//! applied exactly if it is. So of all who read a revision and act on it, however slowly, only one has any effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, ConnectorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorRecord {
    pub id: ConnectorRecordId,
    /// Counts from 1.
    pub revision: u64,
    /// It travels in a tick, so keep it short.
    pub note: Bytes,
}

/// A connector numbers its own bookmarks. They go when it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectorRecordId(pub ConnectorId, pub u8);

/// The latest revision of each, with the running time at which it was placed. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConnectorRecords(Arc<BTreeMap<ConnectorRecordId, (Arc<ConnectorRecord>, Duration)>>);

impl ConnectorRecords {
    pub fn get(&self, id: ConnectorRecordId) -> Option<(&ConnectorRecord, Duration)> {
        self.0.get(&id).map(|(record, placed_at)| (&**record, *placed_at))
    }

    /// Zero if there is none yet.
    pub fn revision(&self, id: ConnectorRecordId) -> u64 {
        self.get(id).map_or(0, |(record, _)| record.revision)
    }

    pub(crate) fn would_take(&self, record: &ConnectorRecord, catalog: &Catalog) -> bool {
        record.revision == self.revision(record.id) + 1 && is_owned(record.id, catalog)
    }

    pub(crate) fn put_record(&mut self, record: &Arc<ConnectorRecord>, running: Duration) {
        assert_eq!(record.revision, self.revision(record.id) + 1, "{:?} skips or repeats", record.id);
        Arc::make_mut(&mut self.0).insert(record.id, (record.clone(), running));
    }

    pub(crate) fn forget_orphans(&mut self, catalog: &Catalog) {
        Arc::make_mut(&mut self.0).retain(|&id, _| is_owned(id, catalog));
    }
}

fn is_owned(ConnectorRecordId(owner, _): ConnectorRecordId, catalog: &Catalog) -> bool {
    catalog.connectors().any(|connector| connector.id == owner)
}
