//! What a connector needs from the node that runs it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use deltaflow_catalog::{Catalog, Connector, Item};
use deltaflow_cluster::Replicas;
use deltaflow_log::Writer;
use deltaflow_model::{Code, Error, Result, Table};

/// The handles through which connectors write to the log and read views. It is cheap to clone.
#[derive(Clone)]
pub struct ConnectorContext {
    /// Commits the rows and offsets of sources, and the leases of all connectors.
    pub writer: Writer,
    /// Serves the views that sinks read.
    pub replicas: Replicas,
    /// The node's counts of input rows, to which sources add their own.
    pub rows: Arc<RowCounters>,
    /// The sources whose slots this node has named. One may be dropped before the catalog is next looked at.
    pub slot_owners: Arc<Mutex<Vec<Arc<Connector>>>>,
}

/// Counts the input rows that a node has handled since it started, for its metrics.
#[derive(Default)]
pub struct RowCounters {
    /// Rows that were committed to their table.
    pub accepted: AtomicU64,
    /// Rows that were refused one by one, while the rest of their batch was committed.
    pub refused: AtomicU64,
}

impl RowCounters {
    pub(crate) fn add(&self, accepted: usize, refused: usize) {
        self.accepted.fetch_add(accepted as u64, Relaxed);
        self.refused.fetch_add(refused as u64, Relaxed);
    }
}

/// Returns a table that a source writes. It is missing only if the source is being dropped too.
pub(crate) fn required_table(catalog: &Catalog, name: &str) -> Result<Arc<Table>> {
    let table = catalog.get(name).and_then(Item::as_table).cloned();
    table.ok_or_else(|| Error::new(Code::UndefinedTable, format!("table \"{name}\" has been dropped")))
}
