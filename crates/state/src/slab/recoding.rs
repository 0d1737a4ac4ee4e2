//! Takes purged rows and their keys out of coded slabs, where no ordinary merge brings a row to its retraction.
//!
//! A *pass* retires every id that has been given out, and codes one slab after another again. The runs of keys that have
//! those ids are then unused, and are dropped.
//!
//! Invariant: the slabs that have retractions come last. So if a restart ends a pass, a retraction is left to begin another.

use std::sync::Arc;

use deltaflow_model::CommitTime;

use super::cut::SlabCut;
use crate::format::rank::KeyRank;
use crate::run::{Run, RunRole};

/// The progress of one arrangement's passes.
pub(super) struct Recoding {
    /// The least id that has not been retired.
    pub(super) least_id: KeyRank,
    /// Whether a pass is to begin once the present one has ended.
    pub(super) is_wanted: bool,
}

impl Recoding {
    pub(super) const NONE: Self = Self { least_id: 1, is_wanted: false };

    /// The slab of these `runs` that is to be coded again next.
    pub(super) fn next_slab(&mut self, cut: SlabCut, runs: &[Arc<Run>], may_begin: bool) -> Option<CommitTime> {
        let with_retractions = || runs.iter().filter(|run| run.role() == RunRole::Plain && run.size().retractions > 0);
        let first_with_ids_below = |least_id: KeyRank| {
            let retired =
                runs.iter().filter(|run| run.role() == RunRole::Coded && run.pages()[0].first_rank < least_id);
            let has_retractions = |slab| with_retractions().any(|run| cut.home_of(run) == slab);
            retired.map(|run| cut.home_of(run)).min_by_key(|&slab| (has_retractions(slab), slab))
        };
        first_with_ids_below(self.least_id).or_else(|| {
            let begins = may_begin && std::mem::take(&mut self.is_wanted) && with_retractions().next().is_some();
            self.least_id = runs.iter().filter(|_| begins).filter_map(|run| Some(run.ids()?.end)).max()?;
            first_with_ids_below(self.least_id)
        })
    }
}
