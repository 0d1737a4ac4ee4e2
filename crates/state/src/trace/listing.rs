//! Lists runs in their arrangement's [directory](crate::run::directory), a piece at a time.
//!
//! Adding entries rewrites the whole directory, so they are added in batches of a fixed fraction of its size. Each
//! entry is then rewritten a bounded number of times on average, and a fixed fraction of the keys is still unlisted.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::Mutex;

use crate::memory::MemoryBudget;
use crate::run::directory::{LooseEntry, Membership, RunDirectory};
use crate::run::{Run, RunRole};
use crate::trace::merge_thread::BackgroundJob;

/// A batch is this fraction of the directory. That leaves one or two aged runs to be searched singly, and the
/// rewriting takes about 2% of the CPU.
const BATCH_FRACTION: usize = 16;
/// A batch may take this fraction of the memory budget, however small the directory is.
const BATCH_BUDGET_FRACTION: usize = 256;
/// A run whose indexes take no more than this for each key is not listed, since the entries would take more. Its ranks
/// are dense, as serial numbers are, so most searches pass it by its range alone.
const MAX_DENSE_BYTES_PER_KEY: usize = 2;
/// How many pages' ranks are gathered in one piece of work, which takes about a millisecond.
const PAGES_AT_ONCE: usize = 32;

/// The listing of some runs. It reads only their indexes, which are in memory, so it cannot fail.
pub(crate) struct RunListing {
    directory: Arc<RunDirectory>,
    memory: Arc<MemoryBudget>,
    runs: Vec<Arc<Run>>,
    /// The membership that each of `runs` will have.
    members: Vec<Arc<Membership>>,
    batch_keys: usize,
    progress: Mutex<ListingProgress>,
    is_done: AtomicBool,
}

struct ListingProgress {
    /// The run, and the page of it, whose ranks are gathered next.
    run: usize,
    page: usize,
    /// By stripe, the entries of the present batch.
    batch: Vec<Vec<LooseEntry>>,
    gathered_keys: usize,
    /// The stripe that is rewritten next, once the batch is complete.
    stripe: usize,
}

impl RunListing {
    /// Prepares to list the oldest of `runs` that are not listed yet, if they and the directory's stale entries add up
    /// to a batch.
    pub(crate) fn if_due(runs: &[Arc<Run>]) -> Option<Self> {
        let directory = directory_of(runs);
        let listed_keys: usize = runs.iter().filter(|run| run.membership().is_some()).map(|run| run.keys()).sum();
        let stale_entries = directory.map_or(0, |directory| directory.entries().saturating_sub(listed_keys));
        let unlisted = runs.iter().filter(|run| run.index_bytes() > MAX_DENSE_BYTES_PER_KEY * run.keys());
        let unlisted_keys: usize = unlisted.clone().map(|run| run.keys()).sum();
        // Stale entries alone are no reason, since a snapshot that keeps their runs alive would keep them in place.
        if unlisted_keys == 0 || (unlisted_keys + stale_entries) * BATCH_FRACTION < listed_keys {
            return None;
        }

        let memory = Arc::clone(runs[0].memory());
        let directory = directory.map_or_else(|| RunDirectory::new(&memory), Arc::clone);
        let affordable_keys = memory.budget_bytes() / BATCH_BUDGET_FRACTION / size_of::<LooseEntry>();
        let batch_keys = (listed_keys / BATCH_FRACTION).max(affordable_keys).max(1);
        let mut chosen_keys = 0;
        let has_room = |run: &&Arc<Run>| {
            chosen_keys += run.keys();
            chosen_keys < batch_keys
        };
        let runs = Vec::from_iter(unlisted.take_while_inclusive(has_room).cloned());
        let members = runs.iter().map(|_| Membership::new(&directory)).collect();
        let batch = vec![Vec::new(); directory.stripe_count()];
        let progress = Mutex::new(ListingProgress { run: 0, page: 0, batch, gathered_keys: 0, stripe: 0 });
        // The last run may pass the end of the batch, and a second rewrite for those few keys would be wasteful.
        Some(Self { directory, memory, runs, members, batch_keys: 2 * batch_keys, progress, is_done: false.into() })
    }

    /// Completes the listing, and replaces each of its runs that is still among `runs` with its listed form.
    pub(crate) fn finish(&self, runs: &mut [Arc<Run>]) {
        self.complete();
        for (unlisted, member) in self.runs.iter().zip(&self.members) {
            if let Some(run) = runs.iter_mut().find(|run| Arc::ptr_eq(run, unlisted)) {
                *run = Arc::new(unlisted.listed_as(member));
            }
        }
    }

    /// Adds the ranks of the next few pages to the batch.
    fn gather(&self, ListingProgress { run, page, batch, gathered_keys, .. }: &mut ListingProgress) {
        let pages = self.runs[*run].pages();
        let end = pages.len().min(*page + PAGES_AT_ONCE);
        for page in *page..end {
            let ranks = self.runs[*run].pinned_index(page).expect("the run is not listed").distinct_ranks();
            *gathered_keys += ranks.len();
            for (stripe, hash) in ranks.into_iter().map(|rank| self.directory.hash(rank)) {
                batch[stripe].push(u64::from(hash) << 32 | *run as u64);
            }
        }
        *page = end % pages.len().max(1);
        *run += usize::from(end == pages.len());
    }
}

impl BackgroundJob for RunListing {
    /// Rewriting an entry takes about a tenth of the time that merging a row does.
    fn weight(&self) -> usize {
        self.directory.entries() / 10
    }

    fn memory(&self) -> &MemoryBudget {
        &self.memory
    }

    fn advance(&self) {
        let progress = &mut *self.progress.lock();
        let has_gathered_all = progress.run == self.runs.len();
        if self.is_over() {
            return;
        } else if !has_gathered_all && progress.gathered_keys < self.batch_keys {
            return self.gather(progress);
        }
        self.directory.rewrite(progress.stripe, &self.members, std::mem::take(&mut progress.batch[progress.stripe]));
        progress.stripe = (progress.stripe + 1) % progress.batch.len();
        if progress.stripe == 0 {
            progress.gathered_keys = 0;
            self.is_done.store(has_gathered_all, Relaxed);
        }
    }

    fn is_over(&self) -> bool {
        self.is_done.load(Relaxed)
    }
}

/// The directory in which some of `runs` are listed, if any are.
pub(crate) fn directory_of(runs: &[Arc<Run>]) -> Option<&Arc<RunDirectory>> {
    runs.iter().find_map(|run| Some(&run.membership()?.directory))
}

impl Run {
    /// Keeps the indexes of `runs`, which are those of one arrangement that have been loaded so far, from filling the
    /// memory. That needs nothing unless the checkpoint was taken with a larger budget.
    pub fn make_room_for_loading(runs: &mut [Arc<Self>]) {
        // The plain and the numbered runs of a stream are two traces, which must not share a directory.
        let numbered_from = runs.iter().rposition(|run| run.role() == RunRole::GroupKeys).map_or(0, |last| last + 1);
        let runs = &mut runs[numbered_from..];
        let is_short = |run: &Arc<Self>| run.memory().used_bytes() > run.memory().budget_bytes() / 2;
        while runs.first().is_some_and(is_short)
            && let Some(listing) = RunListing::if_due(runs)
        {
            listing.finish(runs);
        }
    }
}
