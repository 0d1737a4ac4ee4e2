//! Remembers where the last checkpoint stored each immutable object and each range of pages.
//!
//! Objects are known by their addresses. A `Weak` to each keeps the allocator from using its address again.

use std::any::Any;
use std::collections::HashMap;
use std::sync::{Arc, Weak};

use super::extent::{Extent, FileId, Stored};
use crate::memory::disk::Lease;
use crate::run::page::Page;

/// Records where the contents of one saved or loaded checkpoint part are stored, so that the next save can reuse them.
#[derive(Default)]
pub struct PieceLedger {
    /// Where everything but pages is stored, by the address of the object (for indexes, of their run).
    pub(super) stored: HashMap<usize, (Weak<dyn Any + Send + Sync>, Stored)>,
    /// The ranges of pages that have been written, by the address of their first page.
    pub(super) stretches: HashMap<usize, Arc<SavedPages>>,
    /// The leases on all the part's pages. Two ranges may begin with the same page, and only one is in `stretches`.
    pub(super) leases: Vec<Arc<Lease>>,
}

/// Consecutive pages of a run that were written as one piece.
pub(super) struct SavedPages {
    pub(super) pages: Vec<Weak<Page>>,
    pub(super) extent: Extent,
    pub(super) lease: Arc<Lease>,
}

impl PieceLedger {
    /// Notes where the object `anchor` is `stored`.
    pub fn note<T: Any + Send + Sync>(&mut self, anchor: &Arc<T>, stored: &Stored) {
        self.stored.insert(address(anchor), (Arc::downgrade(anchor) as _, stored.clone()));
    }

    /// Whether the object `anchor` has been noted.
    pub fn has<T>(&self, anchor: &Arc<T>) -> bool {
        self.stored.contains_key(&address(anchor))
    }

    /// How many bytes of each file hold something that has been noted.
    pub fn live_bytes(&self) -> HashMap<FileId, u64> {
        let mut live_bytes = HashMap::<FileId, u64>::new();
        let pages = self.stretches.values().map(|stretch| &stretch.extent);
        for extent in self.stored.values().flat_map(|(_, stored)| stored).chain(pages) {
            *live_bytes.entry(extent.file).or_default() += extent.bytes as u64;
        }
        live_bytes
    }

    /// The size of the pieces whose pages or objects are gone from the process.
    pub fn dead_bytes(&self) -> u64 {
        let objects =
            self.stored.values().filter(|(anchor, _)| anchor.strong_count() == 0).flat_map(|(_, stored)| stored);
        let pages = self.stretches.values().filter(|stretch| stretch.is_dead()).map(|stretch| &stretch.extent);
        objects.chain(pages).map(|extent| extent.bytes as u64).sum()
    }

    /// Forgets those pieces and ends the leases on them. The part can no longer be loaded afterwards.
    pub fn forget_dead(&mut self) {
        self.stored.retain(|_, (anchor, _)| anchor.strong_count() > 0);
        self.stretches.retain(|_, stretch| !stretch.is_dead());
        self.leases = self.stretches.values().map(|stretch| Arc::clone(&stretch.lease)).collect();
    }

    /// The leases that keep the part's pages from being punched out of their files.
    pub fn into_leases(self) -> Vec<Arc<Lease>> {
        self.leases
    }

    pub(super) fn note_pages(&mut self, pages: &[Arc<Page>], extent: Extent, lease: Arc<Lease>) {
        self.leases.push(Arc::clone(&lease));
        let stretch = SavedPages { pages: pages.iter().map(Arc::downgrade).collect(), extent, lease };
        self.stretches.extend(pages.first().map(|first| (address(first), Arc::new(stretch))));
    }
}

impl SavedPages {
    fn is_dead(&self) -> bool {
        self.pages.iter().all(|page| page.strong_count() == 0)
    }
}

pub(super) fn address<T>(anchor: &Arc<T>) -> usize {
    Arc::as_ptr(anchor).addr()
}
