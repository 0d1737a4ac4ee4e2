//! Lets a large transaction with definitions go first once it has lost a race for the catalog's next version.
//!
//! Its rows take longer to store than another's definition, so it could lose every race. Correctness does not depend on this.
//!
//! Invariant: between two turns, some other change is made.

use std::time::Duration;

use deltaflow_model::CommitTime;

use crate::Position;
use crate::segment::Header;

/// Enough to store the largest transaction again, and half of the time for which another's segment can wait.
const LENGTH: Duration = Duration::from_secs(2);
/// Rows of less [weight](deltaflow_model::weight) are stored about as fast as a definition.
const LARGE_WEIGHT: usize = 10_000;

/// The latest turn of large transactions.
#[derive(Default)]
pub(super) struct DefinitionTurn {
    until: CommitTime,
}

impl DefinitionTurn {
    /// Takes note of the tick that led to `position`, given the segments that it has `taken` and those that are `waiting`.
    pub(super) fn follow<'a>(
        &mut self,
        position: &Position,
        mut taken: impl Iterator<Item = &'a Header>,
        mut waiting: impl Iterator<Item = &'a Header>,
    ) {
        let has_lost = |header: &Header| header.change().is_some_and(|change| !position.catalog.admits(change));
        if taken.any(is_large) {
            self.until = position.time;
        } else if waiting.any(|header| is_large(header) && header.judged_at >= self.until && has_lost(header)) {
            self.until = position.time.saturating_add(LENGTH);
        }
    }

    /// Whether the segment has a change that must wait at `time`.
    pub(super) fn holds_back(&self, header: &Header, time: CommitTime) -> bool {
        time < self.until && header.change().is_some() && !is_large(header)
    }
}

fn is_large(header: &Header) -> bool {
    header.is_mixed() && header.batches().iter().any(|batch| batch.weight >= LARGE_WEIGHT)
}
