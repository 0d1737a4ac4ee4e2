//! Cuts state whose rows all expire into *slabs* of time, which are never merged with each other and are dropped whole.
//!
//! New rows are merged in the spine, as in any trace. Once most of them belong to a later slab than the spine's oldest
//! run does, all its runs are *sealed*: one merge sorts them by key, and divides them by the time at which they expire.
//!
//! ```text
//!  expires at    0..10     10..20    20..30    30..40
//!  slabs         [a c f]   [a b e]                       spine: [b d f] [a' c] [d']     a' is late, and d' is newer
//!  sealed        [a c f]   [a b e]   [b c d f]  [d']
//!                [a']
//! ```
//!
//! So a slab is one large run and a few small ones, of late rows and of early retractions. A retraction has its row's
//! time, so the two meet in their slab.
//!
//! Invariant: which slab a run is in follows from its rows' times alone, and no reader depends on it. So nothing of the
//! cut is saved, and replicas need not agree on it. See `journal/slabs.md`.

pub(crate) mod coder;
pub(crate) mod cut;
pub(crate) mod queue;
mod recoding;
mod seal;
mod time_sort;

use std::ops::Range;
use std::sync::{Arc, Weak};

use deltaflow_model::CommitTime;
use itertools::Itertools;

use self::coder::SlabCoder;
use self::cut::SlabCut;
use self::recoding::Recoding;
use self::seal::Seal;
use crate::format::StateFormat;
use crate::format::rank::KeyRank;
use crate::memory::MemoryBudget;
use crate::run::expiry::have_expired;
use crate::run::page::PAGE_ROWS;
use crate::run::{Run, RunRole};
use crate::size::StateSize;
use crate::snapshot::Snapshot;
use crate::trace::merge_thread::{self, BackgroundJob};
use crate::trace::stepwise::Stepwise;

/// How many slabs a retention is cut into. About one and a half are overhead: the rows of the oldest that have expired,
/// and those that have been sorted by time. But a lookup searches each slab, and each stores a key again.
pub(crate) const SLABS: usize = 24;
/// Smaller state stays in the spine, unless it is much of the memory budget. Its slabs would be of a page or two.
const MIN_CUT_ROWS: usize = 2 * SLABS * PAGE_ROWS;
const MIN_CUT_BYTES: usize = 8 << 20;
/// A run is merged with the smaller ones of its slab once it is no more than this many times as large as they are.
const MAX_SIZE_RATIO: usize = 4;
/// The same for coded runs, whose rows take less than half as long to write.
const MAX_CODED_SIZE_RATIO: usize = 8;
/// All the runs of a slab are merged if that drops one row for at most this many.
const MAX_REWRITES_PER_DROPPED_ROW: usize = 3;

/// Decides when one arrangement's runs are sealed, and merges them within their slabs.
pub(crate) struct Slabs {
    cut: SlabCut,
    merges: Vec<SlabMerge>,
    /// The runs that were not worth coding by themselves.
    examined: Vec<Weak<Run>>,
    /// For how many more rounds of merges a slab is merged whole if it has any retraction.
    eager_rounds: usize,
    recoding: Recoding,
}

/// The input of a merge that is in progress, and that merge.
type SlabMerge = (Vec<Arc<Run>>, Arc<Stepwise<Seal>>);

impl Slabs {
    /// The slabs of state in this `format`, if it is cut by time.
    pub(crate) fn of(format: &StateFormat) -> Option<Self> {
        // A unique key's runs must stay in their order, and a candidate must meet the rows that outlast it.
        let expiry = format.expiry.filter(|_| !format.is_unique() && format.candidates_for.is_none())?;
        Some(Self {
            cut: SlabCut::new(expiry),
            merges: Vec::new(),
            examined: Vec::new(),
            eager_rounds: 0,
            recoding: Recoding::NONE,
        })
    }

    pub(crate) fn cut(&self) -> SlabCut {
        self.cut
    }

    /// Whether state of this `size` is large enough to be cut.
    pub(crate) fn suit(size: StateSize, memory: &MemoryBudget) -> bool {
        size.rows >= MIN_CUT_ROWS || size.bytes >= MIN_CUT_BYTES.min(memory.budget_bytes() / 2)
    }

    /// Whether to seal the `young` runs, oldest first, of state that has this `size` in all.
    pub(crate) fn is_due(&self, young: &[Arc<Run>], size: StateSize) -> bool {
        let Some(oldest) = young.first() else { return false };
        let own: StateSize = young.iter().map(|run| run.size()).sum();
        let is_elsewhere = |run: &&Arc<Run>| self.cut.home_of(run) != self.cut.home_of(oldest);
        let has_moved_on = || 16 * young.iter().filter(is_elsewhere).map(|run| run.len()).sum::<usize>() >= own.rows;
        // While a seal is in progress the spine keeps its runs, since only it can slow a writer that is too fast.
        !self.is_merging()
            && own.rows >= size.rows / (2 * SLABS)
            && (is_too_large(own + own, size, oldest.memory()) || has_moved_on())
    }

    /// Merges each slab that has a retraction, once the next rounds have divided the new runs among the slabs.
    pub(crate) fn cancel_retractions(&mut self) {
        self.eager_rounds = 3;
        self.recoding.is_wanted = true;
    }

    pub(crate) fn is_merging(&self) -> bool {
        !self.merges.is_empty()
    }

    pub(crate) fn has_finished_a_merge(&self) -> bool {
        self.merges.iter().any(|(_, merge)| merge.is_over())
    }

    pub(crate) fn cancel_expired_merges(&mut self, since: CommitTime) {
        self.merges.retain(|(input, _)| !have_expired(input, since));
    }

    /// Puts the output of each merge that is over in the place of its input among `runs`.
    pub(crate) fn finish_merges(&mut self, runs: &mut Vec<Arc<Run>>) -> Result<(), String> {
        for (input, merge) in self.merges.extract_if(.., |(_, merge)| merge.is_over()) {
            let output = std::mem::take(&mut merge.outcome()?.output);
            // A run that was listed meanwhile is another object, with the same pages.
            runs.retain(|run| !input.iter().any(|merged| Arc::ptr_eq(&run.pages()[0], &merged.pages()[0])));
            runs.extend(output);
        }
        Ok(())
    }

    /// Starts a merge in each slab of `runs` that needs one. Rows that expired before `since` may go.
    pub(crate) fn start_merges(
        &mut self,
        format: &Arc<StateFormat>,
        runs: &[Arc<Run>],
        since: CommitTime,
        now: CommitTime,
    ) {
        let mut of_rows = Vec::from_iter(runs.iter().filter(|run| run.ids().is_none()).cloned());
        self.cut.adapt(&of_rows, now);
        let size = runs.iter().map(|run| run.size()).sum();
        let cut = self.cut;
        let place = |run: &Arc<Run>| (cut.home_of(run), run.role() == RunRole::Coded);
        let recoded = self.recoding.next_slab(cut, runs, self.eager_rounds == 0);
        let least_id = self.recoding.least_id;
        if let Some(slab) = recoded {
            let input = Vec::from_iter(of_rows.extract_if(.., |run| cut.home_of(run) == slab));
            let keys = runs.iter().filter(|run| run.ids().is_some());
            let rows = Snapshot::of_runs(format, keys.chain(&input).cloned().collect(), since);
            let merge = Arc::new(Seal::recoding(rows, cut, SlabCoder::new(format, slab, runs, least_id, now)));
            merge_thread::hand_over(&merge);
            self.merges.push((input, merge));
        }
        let by_slab = of_rows.into_iter().sorted_by_cached_key(|run| (place(run), run.len()));
        // Only one merge at a time may give out ids.
        let mut is_coding = recoded.is_some();
        let is_eager = self.eager_rounds > 0;
        self.eager_rounds -= usize::from(is_eager);
        for ((slab, is_coded), own) in &by_slab.chunk_by(place) {
            let own = Vec::from_iter(own);
            let is_whole = is_eager && own.len() > 1 && own.iter().any(|run| run.size().undone_rows() > 0);
            let chosen = if is_whole { own.clone() } else { runs_to_merge(cut, own.clone(), size, now) };
            // A load of many slabs at once leaves runs that need no merge, but that are worth coding.
            let longest = chosen.iter().map(|run| run.len()).max().unwrap_or(own[own.len() - 1].len());
            let to_code = Vec::from_iter(own.iter().filter(|run| run.len() <= longest).cloned());
            let is_candidate =
                !is_coding && !is_coded && (!chosen.is_empty() || self.is_unexamined(&own[own.len() - 1], slab, now));
            let coder = is_candidate
                .then(|| SlabCoder::if_worthwhile(format, cut, slab, &to_code, runs, least_id, now))
                .flatten();
            is_coding |= coder.is_some();
            let input = if coder.is_some() { to_code } else { chosen };
            if !input.is_empty() {
                let merge = Arc::new(Seal::job(format, &input, since, self.cut, coder));
                merge_thread::hand_over(&merge);
                self.merges.push((input, merge));
            }
        }
    }

    /// Whether `run` is seen here for the first time, and its `slab` will not expire soon after `now`.
    fn is_unexamined(&mut self, run: &Arc<Run>, slab: CommitTime, now: CommitTime) -> bool {
        self.examined.retain(|run| run.strong_count() > 0);
        let is_new = !self.examined.iter().any(|other| other.as_ptr() == Arc::as_ptr(run));
        self.examined.extend(is_new.then(|| Arc::downgrade(run)));
        is_new && slab.0 > now.0 + 2 * self.cut.width_ms()
    }

    /// Those of `runs` that belong in a [directory](crate::run::directory). Runs of keys always do, since they are many
    /// and a key is in one. Others do only to let their indexes leave memory.
    pub(crate) fn runs_to_list(&self, runs: &[Arc<Run>]) -> Vec<Arc<Run>> {
        let is_merging = |run| self.merges.iter().flat_map(|(input, _)| input).any(|input| Arc::ptr_eq(input, run));
        let belongs = |run: &&Arc<Run>| match run.role() {
            _ if run.membership().is_some() => true,
            RunRole::Keys { .. } => true,
            RunRole::Plain => run.memory().is_filling(),
            RunRole::Coded | RunRole::GroupKeys => false,
        };
        runs.iter().filter(belongs).filter(|&run| run.membership().is_some() || !is_merging(run)).cloned().collect()
    }

    /// Drops the runs of keys that none of the coded `runs` can refer to. No merge may be in progress.
    pub(crate) fn drop_unused_keys(runs: &mut Vec<Arc<Run>>) {
        let coded = Vec::from_iter(runs.iter().filter(|run| run.role() == RunRole::Coded).cloned());
        let is_used = |ids: Range<KeyRank>| coded.iter().any(|run| run.reaches_into(&(ids.start..=ids.end - 1)));
        runs.retain(|run| run.ids().is_none_or(is_used));
    }

    /// Does the rest of the merges in progress, and says whether there are any.
    #[cfg(test)]
    pub(crate) fn complete_merges(&self) -> bool {
        self.merges.iter().for_each(|(_, merge)| merge.complete());
        self.is_merging()
    }
}

/// Chooses among the runs of one `slab`, smallest first, in state that has this `size` in all.
fn runs_to_merge(cut: SlabCut, slab: Vec<Arc<Run>>, size: StateSize, now: CommitTime) -> Vec<Arc<Run>> {
    let own: StateSize = slab.iter().map(|run| run.size()).sum();
    if slab.len() > 1 && own.undone_rows() * MAX_REWRITES_PER_DROPPED_ROW >= own.rows {
        return slab;
    }
    // A run that has rows of other slabs must be rewritten. The others join it from the smallest up.
    let (mut chosen, others): (Vec<_>, Vec<_>) = slab.into_iter().partition(|run| cut.divides(run));
    let is_needed = !chosen.is_empty();
    // Its slab is known only from a sample, which may have been its one late row. So it is cut before an old slab joins it.
    if is_needed && cut.home_of(&chosen[0]).0 < now.0.saturating_add(SLABS as u64 / 2 * cut.width_ms()) {
        return chosen;
    }
    let mut merged: StateSize = chosen.iter().map(|run| run.size()).sum();
    let tiny_weight = PAGE_ROWS.min(size.rows / (SLABS * SLABS));
    let mut joining = 0;
    for (count, run) in (1..).zip(&others) {
        let max_ratio = if run.role() == RunRole::Coded { MAX_CODED_SIZE_RATIO } else { MAX_SIZE_RATIO };
        let is_small = run.len() <= max_ratio * merged.rows || run.weight() <= tiny_weight;
        merged += run.size();
        if is_small && !is_too_large(merged, size, run.memory()) {
            joining = count;
        }
    }
    chosen.extend_from_slice(&others[..joining]);
    if is_needed || chosen.len() > 1 { chosen } else { Vec::new() }
}

/// Whether a `run` of this size would be too much of state that has this size `in_all`.
///
/// A history that is much shorter than its retention has only one slab. Once memory fills, that is kept as runs in order
/// of age, so that the keys that were written lately lie on few pages.
fn is_too_large(run: StateSize, in_all: StateSize, memory: &MemoryBudget) -> bool {
    const BUDGET_FRACTION: usize = 1024;
    memory.is_filling() && run.rows > 3 * in_all.rows / SLABS && run.bytes > memory.budget_bytes() / BUDGET_FRACTION
}
