//! What a gateway sees of the computation, whether that runs in its own process or on other machines.

use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::Relation;

use crate::{Content, Feed, ProcessStats};

/// A handle on the cells. Clones share it.
#[derive(Clone)]
pub struct Cells {
    feed: Feed,
}

impl Cells {
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// Runs a one-off query at one complete time, `at_least` or later. Dropping the future cancels it.
    pub async fn query(&self, _relation: Relation, _at_least: CommitTime) -> Result<Content> {
        todo!()
    }

    /// Whether a cell that has caught up with the log is being heard from.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    /// The latest from each process of each cell.
    pub fn stats(&self) -> Vec<ProcessStats> {
        todo!()
    }
}
