//! Keeps its input by key, for joins to read.

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::Arrangement;

use super::{Intake, PhysicalOperator, Pieces, first_input, one};

/// The operator that indexes its input by key.
pub(super) struct ArrangeOperator(pub(super) Arrangement);

impl PhysicalOperator for ArrangeOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        one(self.0.apply_when_needed(time, &first_input(&changes)))
    }

    /// A row is often replaced by an equal one, and the two cancel only if they are in one part.
    fn intake(&self) -> Intake {
        Intake::Unordered
    }
}
