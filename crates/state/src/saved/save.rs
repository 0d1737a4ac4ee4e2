//! Saves state incrementally, writing only what no earlier checkpoint has written.
//!
//! Reuse is tracked for ranges of pages rather than whole runs, since a merge of large runs keeps most of their pages
//! unchanged.

use std::any::Any;
use std::collections::HashSet;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use deltaflow_model::work::WorkAccount;
use deltaflow_model::{containment, ranges_within};
use itertools::Itertools;

use super::extent::{Extent, FileId, Stored};
use super::image::{PieceContent, StateImage, StatePiece, StoredRun, StoredState};
use super::ledger::{PieceLedger, SavedPages, address};
use super::page_block::{BlockContents, PageBlock};
use crate::memory::disk::Lease;
use crate::run::directory::RunDirectory;
use crate::run::page::Page;
use crate::run::{Run, RunRole};
use crate::table::TableImage;

const LARGE_BYTES: usize = 4 << 20;
const PAGES_IN_PIECE: usize = 64;
/// A piece is encoded, sent and decoded whole, and dozens are read ahead, so it ends at this size unless it is a single
/// page or update. `PAGES_IN_PIECE` pages of narrow rows usually take less.
pub const PIECE_BYTES: usize = 4 << 20;

/// One save that is in progress.
pub struct PieceSaver<'a, Files> {
    files: Files,
    old: &'a PieceLedger,
    new: PieceLedger,
    reusable: HashSet<FileId>,
    /// The pages written so far, with their leases. Pages may refer to these files only once the part is committed, or
    /// they would keep the files of a failed save from being deleted.
    page_blocks: Vec<(BlockContents, Arc<Lease>)>,
    /// The images of key tables. Once their pages are in the files, those would only be a second copy in memory.
    tables: Vec<TableImage>,
    /// The keys of groups, of which the same holds.
    group_keys: Vec<Arc<Run>>,
}

/// The new files that one save writes to.
pub trait DataFiles {
    /// Writes `piece` in an envelope, followed by `bodies`, to the file of this `class`.
    fn append(&mut self, class: FileClass, piece: StatePiece, bodies: &[u8]) -> io::Result<Extent>;

    /// A lease on an `extent` that has been written to the file of this `class`.
    fn lease(&self, class: FileClass, extent: Extent) -> Arc<Lease>;
}

/// Which of a save's data files a piece goes to. The pieces of one class tend to become garbage at the same time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FileClass {
    /// Large runs, and the content of large views.
    Large,
    /// Small runs with their indexes, and the content of small views.
    Small,
    /// Sealed slabs, which last until they expire.
    Slabs,
    /// The indexes of large runs, and directories. Both are replaced long before the pages are.
    Indexes,
    /// Views' recent changes.
    Updates,
    /// Messages for other shards.
    Messages,
}

impl<'a, Files: DataFiles> PieceSaver<'a, Files> {
    /// Begins a save that may refer to whatever the `old` ledger has in the `reusable` files.
    pub fn new(files: Files, old: &'a PieceLedger, reusable: HashSet<FileId>) -> Self {
        Self {
            files,
            old,
            new: PieceLedger::default(),
            reusable,
            page_blocks: Vec::new(),
            tables: Vec::new(),
            group_keys: Vec::new(),
        }
    }

    /// Saves the images of some `workers`.
    pub fn state<Id>(&mut self, workers: Vec<Vec<(Id, StateImage)>>) -> io::Result<StoredState<Id>> {
        self.tables.extend(workers.iter().flatten().filter_map(|(_, image)| image.table.clone()));
        let runs_of = |images: Vec<(Id, StateImage)>| images.into_iter().map(|(id, image)| (id, image.into_runs()));
        // Making a key table's runs may read pages of its last image, and unwinds if the disk has lost one.
        let all_runs = || Vec::from_iter(workers.into_iter().map(|images| Vec::from_iter(runs_of(images))));
        let workers = catch_unwind(AssertUnwindSafe(all_runs))
            .map_err(|failure| io::Error::new(io::ErrorKind::InvalidData, containment::describe(&*failure)))?;
        // The directories come first, since they keep a run's entries only until the run is dropped.
        let runs = workers.iter().flatten().flat_map(|(_, runs)| runs);
        let directories = runs.filter_map(|run| Some(&run.membership()?.directory)).unique_by(|it| Arc::as_ptr(it));
        let directories = Vec::from_iter(directories.cloned());
        Ok(StoredState {
            directories: directories.iter().map(|directory| self.directory(directory)).try_collect()?,
            workers: workers.into_iter().map(|images| self.worker(images, &directories)).try_collect()?,
        })
    }

    /// Has `write` store the immutable object `anchor`, unless the last save stored it in files that are being kept.
    pub fn store<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        write: impl FnOnce(&mut Files) -> io::Result<Stored>,
    ) -> io::Result<Stored> {
        match self.old.stored.get(&address(anchor)) {
            Some((_, stored)) if stored.iter().all(|extent| self.reusable.contains(&extent.file)) => {
                self.store_anew(anchor, |_| Ok(stored.clone()))
            }
            _ => self.store_anew(anchor, write),
        }
    }

    /// Has `write` store the object `anchor`, whatever the last save did.
    pub fn store_anew<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        write: impl FnOnce(&mut Files) -> io::Result<Stored>,
    ) -> io::Result<Stored> {
        write(&mut self.files).inspect(|stored| self.new.note(anchor, stored))
    }

    /// Has `commit` make the files durable. If it does, cold pages are read from them from then on.
    pub fn finish(self, commit: impl FnOnce(Files) -> io::Result<()>) -> io::Result<PieceLedger> {
        commit(self.files)?;
        self.page_blocks.into_iter().for_each(|(contents, lease)| contents.refer_to(&lease));
        self.tables.iter().for_each(TableImage::evict_saved);
        self.group_keys.iter().flat_map(|run| run.pages()).for_each(|page| page.evict_if_saved());
        Ok(self.new)
    }

    /// Saves those stripes of a `directory` that have changed.
    fn directory(&mut self, directory: &RunDirectory) -> io::Result<Vec<Stored>> {
        let stripes = (0..directory.stripe_count()).map(|stripe| directory.save_stripe(stripe));
        stripes
            .map(|(version, stripe)| {
                self.store(&version, |files| {
                    Ok(vec![files.append(FileClass::Indexes, StatePiece(PieceContent::Stripe(stripe)), &[])?])
                })
            })
            .collect()
    }

    /// Saves one worker's runs. Each is dropped once it is written, since the worker may have merged it away by now.
    fn worker<Id>(
        &mut self,
        images: Vec<(Id, Vec<Arc<Run>>)>,
        directories: &[Arc<RunDirectory>],
    ) -> io::Result<Vec<(Id, Vec<StoredRun>)>> {
        let mut runs =
            |runs: Vec<Arc<Run>>| runs.into_iter().map(|run| self.run(&run, directories)).collect::<io::Result<_>>();
        images.into_iter().map(|(id, image)| Ok((id, runs(image)?))).collect()
    }

    /// Saves a run, which may be listed in one of `directories`.
    fn run(&mut self, run: &Arc<Run>, directories: &[Arc<RunDirectory>]) -> io::Result<StoredRun> {
        let _charged = run.pages().iter().find_map(|page| page.owner.as_ref()).map(WorkAccount::charge);
        let listed_in = run.membership().map(|member| {
            let position = directories.iter().position(|directory| Arc::ptr_eq(directory, &member.directory));
            (position.expect("every run's directory has been saved"), member.id)
        });
        let pages = self.pages_of(run)?;
        self.group_keys.extend((run.role() == RunRole::GroupKeys).then(|| Arc::clone(run)));
        let class = match FileClass::of_run(run) {
            // A coded run is never listed, so it needs its indexes to the end.
            FileClass::Slabs if run.role() == RunRole::Coded => FileClass::Slabs,
            FileClass::Small => FileClass::Small,
            _ => FileClass::Indexes,
        };
        let indexes = self.store(run, |files| {
            let pieces = run.indexes(PIECE_BYTES).into_iter();
            pieces.map(|indexes| files.append(class, StatePiece(PieceContent::Indexes(indexes)), &[])).collect()
        })?;
        Ok(StoredRun { pages, indexes, listed_in })
    }

    /// Saves a run's pages as a sequence of pieces, reusing each range of them that an earlier part wrote.
    ///
    /// For example, if pages `a b c` were saved as one piece and a merge produced the run `x a b c y`, then `x` and `y`
    /// are written as new pieces, and the manifest points to the old piece between them.
    fn pages_of(&mut self, run: &Run) -> io::Result<Stored> {
        let mut rest = run.pages();
        let mut stored = Stored::new();
        while !rest.is_empty() {
            let (len, extent) = if let Some(stretch) = self.written_already(rest).cloned() {
                self.new.leases.push(Arc::clone(&stretch.lease));
                self.new.stretches.insert(address(&rest[0]), Arc::clone(&stretch));
                (stretch.pages.len(), stretch.extent)
            } else {
                // A new piece ends at the size limit, or just before the next range that can be reused.
                let sizes = rest.iter().take(PAGES_IN_PIECE).map(|page| page.body_bytes());
                let most = ranges_within(PIECE_BYTES, sizes)[0].end;
                let pages = &rest[..(1..most).find(|&at| self.written_already(&rest[at..]).is_some()).unwrap_or(most)];
                (pages.len(), self.pages(pages, FileClass::of_run(run))?)
            };
            debug_assert!(len > 0, "every piece holds at least one page");
            stored.push(extent);
            rest = &rest[len..];
        }
        Ok(stored)
    }

    fn pages(&mut self, pages: &[Arc<Page>], class: FileClass) -> io::Result<Extent> {
        let PageBlock { headers, bodies } = PageBlock::new(pages)?;
        let contents = headers.contents();
        let extent = self.files.append(class, StatePiece(PieceContent::Pages(headers)), &bodies)?;
        let lease = self.files.lease(class, extent);
        self.new.note_pages(pages, extent, Arc::clone(&lease));
        self.page_blocks.push((contents, lease));
        Ok(extent)
    }

    /// The saved range of pages that `pages` begins with, if there is one and its file is being kept.
    fn written_already(&self, pages: &[Arc<Page>]) -> Option<&Arc<SavedPages>> {
        // A run that a backfill has pinned may be in two traces, and is then written for the first of them.
        let written_now = self.new.stretches.get(&address(&pages[0]));
        let stretch = written_now.or_else(|| self.old.stretches.get(&address(&pages[0])))?;
        let is_same =
            pages.iter().take(stretch.pages.len()).map(Arc::as_ptr).eq(stretch.pages.iter().map(Weak::as_ptr));
        (is_same && (written_now.is_some() || self.reusable.contains(&stretch.extent.file))).then_some(stretch)
    }
}

impl FileClass {
    fn of_run(run: &Run) -> Self {
        if run.is_sealed { Self::Slabs } else { Self::for_size(run.bytes()) }
    }

    /// The class for a run or a view of this size.
    pub fn for_size(bytes: usize) -> Self {
        if bytes < LARGE_BYTES { Self::Small } else { Self::Large }
    }
}
