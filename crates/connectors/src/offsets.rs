//! Finds a source's committed offsets in the log. Their format is the source's own, but it is always text.

use deltaflow_catalog::ConnectorId;
use deltaflow_log::{ConnectorRecordId, Position};

/// The id of the log record that holds the offsets of `source`. Number 0 is the connector's lease.
pub(crate) fn offsets_id(source: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(source, 1)
}

/// The offsets that `source` had committed at `position`, or `None` if it has committed none yet.
pub(crate) fn committed_offsets(position: &Position, source: ConnectorId) -> Option<&str> {
    let (record, _) = position.connector_records.get(offsets_id(source))?;
    Some(str::from_utf8(&record.note).expect("a source writes its offsets as text"))
}
