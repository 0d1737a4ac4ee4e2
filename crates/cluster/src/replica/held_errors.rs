//! Limits the errors that a view holds, however few each tick adds.
//!
//! Errors never spill, and a feed keeps several copies of them. Only the feed knows which a view holds, since the dataflow
//! keeps no state for them. Whether a view passes the limit depends on the log alone, so its replicas agree.

use std::collections::HashMap;
use std::hash::BuildHasher;

use deltaflow_dataflow::MAX_ERROR_BYTES;
use deltaflow_model::{CommitTime, Diff, Error};

use crate::feed::ViewFeed;

/// The size of an error besides its message, as a row.
const FIXED_ERROR_BYTES: usize = 32;

/// Counts the different errors of one view.
#[derive(Default)]
pub(super) struct HeldErrors {
    /// The copies of each error, by its hash.
    copies: HashMap<u64, Diff>,
    bytes: usize,
    /// Whether the errors that the view began with, or was restored with, have been counted.
    has_begun: bool,
}

impl HeldErrors {
    /// Counts the `changes` that `view` is about to be given at `time`. An error is the reason to suspend the view.
    pub(super) fn admit(&mut self, view: &ViewFeed, time: CommitTime, changes: &[(Diff, Error)]) -> Result<(), String> {
        // A replay repeats ticks that the view already has.
        if changes.is_empty() || view.complete().is_none_or(|complete| time <= complete) {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            view.history()
                .iter()
                .flat_map(|history| history.changes_to_errors())
                .for_each(|changes| self.add(&changes));
        }
        self.add(changes);
        if self.bytes > MAX_ERROR_BYTES {
            return Err(format!("its rows raise {} different errors at one time", self.copies.len()));
        }
        Ok(())
    }

    fn add(&mut self, changes: &[(Diff, Error)]) {
        for (diff, error) in changes.iter().filter(|(diff, _)| *diff != 0) {
            let hash = self.copies.hasher().hash_one(error);
            let before = self.copies.remove(&hash).unwrap_or(0);
            let after = before.saturating_add(*diff);
            let bytes = FIXED_ERROR_BYTES + error.message.len();
            self.bytes = self.bytes + bytes * usize::from(after != 0) - bytes * usize::from(before != 0);
            self.copies.extend((after != 0).then_some((hash, after)));
        }
    }
}
