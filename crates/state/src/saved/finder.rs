//! What a checkpoint saves, beside a run's pages, so that the run can be searched as soon as it is opened.
//!
//! For most runs that is the index of each page. For a run that is listed, it is the arrangement's
//! [directory](crate::run::directory), which is saved a stripe at a time. Both were in memory when they were saved, so a
//! restart reads no more than the budget, however much state there is on disk.
//!
//! Invariant: a stripe that is saved while a run exists has all of that run's entries. So the stripes need not be saved
//! at one moment, and the directory may go on changing meanwhile.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use deltaflow_model::ranges_within;
use serde::{Deserialize, Serialize};

use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::run::directory::{Membership, PackedEntries, RunDirectory, StripeVersion};
use crate::run::index::Index;
use crate::run::page::Page;

/// The indexes of some consecutive pages of a run.
#[derive(Serialize, Deserialize)]
pub struct PageIndexes(Vec<Arc<Index>>);

/// One stripe of a directory.
#[derive(Serialize, Deserialize)]
pub struct SavedStripe {
    /// The id of each member that the entries refer to, or `None` if its run is gone.
    members: Vec<Option<u64>>,
    packed: PackedEntries,
}

/// Builds a directory from its saved stripes. Its members that no run has claimed go when this is dropped.
pub struct DirectoryLoader {
    directory: Arc<RunDirectory>,
    members: HashMap<u64, Arc<Membership>>,
    next_stripe: usize,
}

impl Run {
    /// The indexes of all the pages, in pieces of about `piece_bytes`. A listed run has none, nor has a key table's.
    pub fn indexes(&self, piece_bytes: usize) -> Vec<PageIndexes> {
        let indexes = Vec::from_iter((0..self.pages().len()).map_while(|page| self.pinned_index(page).cloned()));
        let pieces = ranges_within(piece_bytes, indexes.iter().map(|index| index.heap_bytes()));
        pieces.into_iter().map(|piece| PageIndexes(indexes[piece].to_vec())).collect()
    }

    /// Creates a run of `pages` and their [`indexes`](Self::indexes), unless it has some but not as many.
    pub fn indexed(memory: &Arc<MemoryBudget>, pages: Vec<Arc<Page>>, indexes: Vec<PageIndexes>) -> Option<Self> {
        if indexes.is_empty() {
            return Some(Self::unindexed(memory, pages));
        }
        let mut indexes = indexes.into_iter().flat_map(|piece| piece.0);
        let mut run = Self::new(memory);
        for page in pages {
            let index = indexes.next()?;
            page.restore_index(&index);
            run.push_indexed(page, index);
        }
        indexes.next().is_none().then_some(run)
    }
}

impl RunDirectory {
    /// The present content of a `stripe`, and its version.
    pub fn save_stripe(&self, stripe: usize) -> (Arc<StripeVersion>, SavedStripe) {
        let (version, runs, packed) = self.stripe(stripe);
        (version, SavedStripe { members: runs.iter().map(|run| Some(run.upgrade()?.id)).collect(), packed })
    }
}

impl DirectoryLoader {
    /// Begins a directory of this many `stripes`.
    pub fn new(memory: &Arc<MemoryBudget>, stripes: usize) -> Self {
        Self { directory: RunDirectory::with_stripes(memory, stripes.ilog2()), members: HashMap::new(), next_stripe: 0 }
    }

    /// Adds the next stripe, and returns its version.
    pub fn push(&mut self, SavedStripe { members, packed }: SavedStripe) -> Arc<StripeVersion> {
        let runs = members.into_iter().map(|id| id.map_or_else(Weak::new, |id| Arc::downgrade(&self.member(id))));
        let runs = runs.collect();
        self.next_stripe += 1;
        self.directory.replace(self.next_stripe - 1, runs, packed)
    }

    /// The member with this `id`, for [`Run::listed`].
    pub fn member(&mut self, id: u64) -> Arc<Membership> {
        let new = || Arc::new(Membership { directory: Arc::clone(&self.directory), id });
        Arc::clone(self.members.entry(id).or_insert_with(new))
    }
}
