//! What a connector needs from the node that runs it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use deltaflow_cluster::Replicas;
use deltaflow_log::Writer;

/// The handles through which connectors write to the log and read views. It is cheap to clone.
#[derive(Clone)]
pub struct ConnectorContext {
    /// Commits the rows and offsets of sources, and the leases of all connectors.
    pub writer: Writer,
    /// Serves the views that sinks read.
    pub replicas: Replicas,
    /// The node's counts of input rows, to which sources add their own.
    pub rows: Arc<RowCounters>,
}

/// Counts the input rows that a node has handled since it started, for its metrics.
#[derive(Default)]
pub struct RowCounters {
    /// Rows that were committed to their table.
    pub accepted: AtomicU64,
    /// Rows that were refused one by one, while the rest of their batch was committed.
    pub refused: AtomicU64,
}
