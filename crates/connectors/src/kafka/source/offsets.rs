//! A Kafka source's position in its topic.

use std::fmt;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::Position;

use crate::offsets::committed_offsets;

/// The offset of the next record to read, by partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Offsets(pub Vec<i64>);

impl Offsets {
    /// Returns the committed offsets, or `None` if the source has never reached its topic.
    pub(super) fn at(position: &Position, source: ConnectorId) -> Option<Self> {
        let text = committed_offsets(position, source)?;
        Some(Self(serde_json::from_str(text).expect("only the source writes its offsets")))
    }
}

/// Formats the offsets as a JSON array, which is how the log stores them.
impl fmt::Display for Offsets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}]", itertools::join(&self.0, ", "))
    }
}
