//! Builds state from the pieces that a checkpoint has stored.
//!
//! Of a run, only the headers of its pages are read, and what finds its ranks. Both stay in memory, so loading takes a
//! time that the budget bounds.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;

use super::extent::{Extent, Stored};
use super::finder::DirectoryLoader;
use super::image::{PieceContent, StateImage, StatePiece, StoredRun, StoredState};
use super::leases::Leases;
use super::ledger::PieceLedger;
use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::run::page::Page;

/// One load that is in progress.
struct StateLoader<'a> {
    next_piece: &'a mut dyn FnMut() -> io::Result<StatePiece>,
    /// The pages of each piece so far, since an arrangement shares some with a backfill that has pinned its runs.
    pages: HashMap<Extent, Vec<Arc<Page>>>,
    /// The manifest's directories, in which its runs are listed.
    directories: Vec<DirectoryLoader>,
    memory: &'a Arc<MemoryBudget>,
    leases: &'a Leases,
    ledger: &'a mut PieceLedger,
}

impl<Id> StoredState<Id> {
    /// Loads the images of each worker, and notes in `ledger` where they are stored. `next_piece` gives the pieces in
    /// the order of [`extents`](Self::extents), and `leases` must have granted those that have bodies.
    pub fn load(
        self,
        mut next_piece: impl FnMut() -> io::Result<StatePiece>,
        memory: &Arc<MemoryBudget>,
        leases: &Leases,
        ledger: &mut PieceLedger,
    ) -> io::Result<Vec<Vec<(Id, StateImage)>>> {
        let mut loader = StateLoader {
            next_piece: &mut next_piece,
            pages: HashMap::new(),
            directories: Vec::new(),
            memory,
            leases,
            ledger,
        };
        loader.directories =
            self.directories.iter().map(|stripes| loader.directory(stripes)).collect::<io::Result<_>>()?;
        let mut image = |(id, stored): (Id, Vec<StoredRun>)| Ok((id, loader.runs(&stored)?.into()));
        self.workers.into_iter().map(|images| images.into_iter().map(&mut image).collect()).collect()
    }
}

impl StateLoader<'_> {
    fn directory(&mut self, stripes: &[Stored]) -> io::Result<DirectoryLoader> {
        let mut directory = DirectoryLoader::new(self.memory, stripes.len());
        for stored in stripes {
            let PieceContent::Stripe(stripe) = (self.next_piece)()?.0 else { return Err(cut_short()) };
            self.ledger.note(&directory.push(stripe), stored);
        }
        Ok(directory)
    }

    fn runs(&mut self, stored: &[StoredRun]) -> io::Result<Vec<Arc<Run>>> {
        let mut runs = Vec::with_capacity(stored.len());
        for run in stored {
            runs.push(self.run(run)?);
            Run::make_room_for_loading(&mut runs);
        }
        Ok(runs)
    }

    fn run(&mut self, stored: &StoredRun) -> io::Result<Arc<Run>> {
        let pages = self.pages(&stored.pages)?;
        let mut indexes = Vec::new();
        for _ in &stored.indexes {
            let PieceContent::Indexes(piece) = (self.next_piece)()?.0 else { return Err(cut_short()) };
            indexes.push(piece);
        }
        let run = Arc::new(match stored.listed_in {
            Some((directory, id)) => Run::listed(self.memory, pages, self.directories[directory].member(id)),
            None => Run::indexed(self.memory, pages, indexes).ok_or_else(cut_short)?,
        });
        self.ledger.note(&run, &stored.indexes);
        Ok(run)
    }

    fn pages(&mut self, stored: &Stored) -> io::Result<Vec<Arc<Page>>> {
        let mut pages = Vec::new();
        for &extent in stored {
            let PieceContent::Pages(headers) = (self.next_piece)()?.0 else { return Err(cut_short()) };
            if let Entry::Vacant(unopened) = self.pages.entry(extent) {
                let lease = self.leases.renew(extent).ok_or_else(cut_short)?;
                self.ledger.note_pages(unopened.insert(headers.open(&lease)), extent, lease);
            }
            pages.extend_from_slice(&self.pages[&extent]);
        }
        Ok(pages)
    }
}

/// The error for a checkpoint whose pieces are not those that its manifest lists.
pub fn cut_short() -> io::Error {
    io::Error::other("it lacks a piece that its manifest lists")
}
