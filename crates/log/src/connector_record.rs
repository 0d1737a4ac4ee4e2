//! Small records that connectors keep in the log, such as a source's offsets or a lease.
//!
//! Invariant: a connector record's revisions are applied in order and once each, and the rows that were sent with one
//! are applied if and only if the revision is. So if several workers read the same revision and act on it, only one has
//! any effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, ConnectorId};
use deltaflow_model::ViewId;
use serde::{Deserialize, Serialize};

/// One revision of a value that a connector keeps in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorRecord {
    /// Which record this is a revision of.
    pub id: ConnectorRecordId,
    /// The revision number, which counts from 1.
    pub revision: u64,
    /// The value, which is opaque to the log. It is stored in a tick, so it should be short.
    pub note: Bytes,
    /// The view that the rows which come with the record were read from. The revision applies only while a view has
    /// this id, which it loses when its tables are purged or truncated.
    pub read_from: Option<ViewId>,
}

/// A connector, and a number that it chooses for one of its records. The records are deleted when the connector is
/// dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectorRecordId(pub ConnectorId, pub u8);

impl ConnectorRecordId {
    /// The record that says how far a source or an archive has got. Number 0 is the connector's lease.
    pub fn offsets(connector: ConnectorId) -> Self {
        Self(connector, 1)
    }
}

/// The latest revision of each connector record. It is cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConnectorRecords(Arc<BTreeMap<ConnectorRecordId, (Arc<ConnectorRecord>, Duration)>>);

impl ConnectorRecords {
    /// A record's latest revision, and the log's running time when that was stored.
    pub fn get(&self, id: ConnectorRecordId) -> Option<(&ConnectorRecord, Duration)> {
        self.0.get(&id).map(|(record, placed_at)| (&**record, *placed_at))
    }

    /// The number of a record's latest revision, or zero if there is none yet.
    pub fn revision(&self, id: ConnectorRecordId) -> u64 {
        self.get(id).map_or(0, |(record, _)| record.revision)
    }

    /// Whether `record` is the next revision, and its connector and its view still exist.
    pub(crate) fn would_take(&self, record: &ConnectorRecord, catalog: &Catalog) -> bool {
        record.revision == self.revision(record.id) + 1
            && is_owned(record.id, catalog)
            && record.read_from.is_none_or(|view| catalog.view(view).is_some())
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
