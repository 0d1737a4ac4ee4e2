//! What a replica's other tasks ask of its driver.

use deltaflow_log::Position;
use deltaflow_model::{CommitTime, ViewId};
use tokio::sync::oneshot;

use super::queries::QueryRequest;

/// Work that the driver starts between two ticks.
pub(super) enum DriverRequest {
    Query(QueryRequest),
    /// Starts a checkpoint, and answers with the position in the log at which it is taken.
    Checkpoint {
        fallback: CommitTime,
        answer: oneshot::Sender<Position>,
    },
    /// The same for a partial checkpoint of these views.
    PartialCheckpoint(Vec<ViewId>, oneshot::Sender<Position>),
}
