//! Saves a checkpoint part incrementally, writing only what no earlier part has written.
//!
//! Reuse is tracked for ranges of pages rather than whole runs, since a merge of large runs keeps most of their pages
//! unchanged. Data with a similar lifetime shares a file: large runs, small runs, indexes, view updates and outbox chunks each
//! have one. Holes are punched where pages are no longer needed, and if half of a file is garbage all the same, its
//! live data is written again. So the folder is little larger than the state.

use std::any::Any;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Weak};

use deltaflow_dataflow::{
    BlockContents, Lease, Page, PageBlock, Run, RunDirectory, STATE_VERSION, SortedRun, TraceId, WorkerState,
};
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, ViewId, ranges_within};
use itertools::Itertools;
use rustix::process::{Resource, getrlimit};

use super::folder::{CheckpointFolder, DataFile};
use super::manifest::{
    CheckpointManifest, CheckpointPiece, Extent, FileId, PIECE, Stored, StoredHead, StoredRun, StoredView,
};
use super::{CheckpointHead, CheckpointPart, PartId};
use crate::exchange::OutboxChunk;
use crate::feed::{History, Update};

const LARGE_BYTES: usize = 4 << 20;
const PAGES_IN_PIECE: usize = 64;
/// A piece is encoded, sent and decoded whole, and dozens are read ahead, so it ends at this size unless it is a single
/// page or update. `PAGES_IN_PIECE` pages of narrow rows usually take less.
const PIECE_BYTES: usize = 4 << 20;

/// Records where the contents of the last saved or loaded part are stored, so that the next save can reuse them.
#[derive(Default)]
pub(crate) struct CheckpointLedger {
    /// Where everything but pages is stored, by the address of the object (for a group of updates, of its last, and for
    /// indexes, of their run). The `Weak` keeps the allocator from reusing that address.
    stored: HashMap<usize, (Weak<dyn Any + Send + Sync>, Stored)>,
    /// What each group of updates in `stored` holds, by the same address.
    groups: HashMap<usize, SavedUpdates>,
    /// The ranges of pages that have been written, by the address of their first page.
    stretches: HashMap<usize, Arc<SavedPages>>,
    /// The leases on all the part's pages. Two ranges may begin with the same page, and only one is in `stretches`.
    leases: Vec<Arc<Lease>>,
    file_names: Vec<String>,
    /// Whether the last part is a partial checkpoint, which is of use only beside a whole one.
    is_partial: bool,
    /// The time of the last part's checkpoint.
    time: CommitTime,
    /// Whether the last part is of no use, because some other process lacks its own part of that checkpoint.
    is_orphan: bool,
    /// The files of an earlier part, which is kept in case the last turns out to be damaged or of no use.
    older_file_names: Vec<String>,
    older_leases: Vec<Arc<Lease>>,
}

/// Consecutive pages of a run that were written as one piece.
struct SavedPages {
    pages: Vec<Weak<Page>>,
    extent: Extent,
    lease: Arc<Lease>,
}

/// Consecutive updates of a view that were written as one piece.
///
/// An update is replaced by another object when it spills, so the last of a group does not vouch for the others.
struct SavedUpdates {
    first: CommitTime,
    /// The times of those whose rows were in runs.
    in_runs: Vec<CommitTime>,
}

/// The state of one save that is in progress.
struct Saving<'a> {
    folder: &'a CheckpointFolder,
    old: &'a CheckpointLedger,
    new: CheckpointLedger,
    reusable: HashSet<FileId>,
    open_files: HashMap<FileClass, DataFile>,
    /// The pages written so far, with their leases. Pages may refer to these files only once the part is committed, or
    /// they would keep the files of a failed save from being deleted.
    page_blocks: Vec<(BlockContents, Arc<Lease>)>,
}

/// Which of a save's data files a piece goes to. The pieces of one class tend to become garbage at the same time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum FileClass {
    Large,
    Small,
    /// The indexes of large runs, and directories. Both are replaced long before the pages are.
    Indexes,
    Updates,
    Messages,
}

impl CheckpointLedger {
    /// Blocks until the part is on disk. Whether or not that succeeds, the folder keeps the last part that was
    /// saved, and the latest before it that is neither partial nor known to be an orphan.
    pub(crate) fn save(&mut self, folder: &CheckpointFolder, id: PartId, part: CheckpointPart) -> io::Result<()> {
        let _writing = folder.lock();
        let reusable = self.files_worth_keeping(folder);
        let saving = Saving {
            folder,
            old: self,
            new: Self::default(),
            reusable,
            open_files: HashMap::new(),
            page_blocks: Vec::new(),
        };
        let saved = saving.write(id, part).map(|new| {
            let old = std::mem::take(self);
            let (older_file_names, older_leases) = if old.is_partial || old.is_orphan {
                (old.older_file_names, old.older_leases)
            } else {
                (old.file_names, old.leases)
            };
            *self = Self { is_partial: id.is_partial(), older_file_names, older_leases, ..new };
        });
        folder.sweep(&self.file_names.iter().chain(&self.older_file_names).collect());
        saved
    }

    /// Whether no part has been saved or loaded with this ledger.
    pub(crate) fn is_empty(&self) -> bool {
        self.file_names.is_empty()
    }

    /// Notes the time of the last checkpoint of which every process has saved its part. Any later part is an orphan.
    pub(crate) fn note_complete(&mut self, time: CommitTime) {
        self.is_orphan = self.time > time;
    }

    pub(super) fn note<T: Any + Send + Sync>(&mut self, anchor: &Arc<T>, stored: &Stored) {
        self.stored.insert(address(anchor), (Arc::downgrade(anchor) as _, stored.clone()));
    }

    /// Notes a group of `updates`, of which there must be some.
    pub(super) fn note_updates(&mut self, updates: &[Arc<Update>], stored: &Stored) {
        let last = updates.last().expect("a group has an update");
        self.note(last, stored);
        let group = SavedUpdates { first: updates[0].time(), in_runs: times_in_runs(updates).collect() };
        self.groups.insert(address(last), group);
    }

    /// Where just these `updates` are stored, as they are now. If they are the `oldest` of their history, the piece may
    /// begin with others that have been trimmed.
    fn find_updates(&self, updates: &[Arc<Update>], are_oldest: bool) -> Option<&Stored> {
        let first = updates.first()?.time();
        let last = address(updates.last()?);
        let group = self.groups.get(&last)?;
        let has_same_times = group.first == first || are_oldest && group.first < first;
        let has_same_runs = group.in_runs.iter().copied().filter(|&time| time >= first).eq(times_in_runs(updates));
        self.stored.get(&last).filter(|_| has_same_times && has_same_runs).map(|(_, stored)| stored)
    }

    pub(super) fn note_pages(&mut self, pages: &[Arc<Page>], extent: Extent, lease: Arc<Lease>) {
        self.leases.push(Arc::clone(&lease));
        let stretch = SavedPages { pages: pages.iter().map(Arc::downgrade).collect(), extent, lease };
        self.stretches.extend(pages.first().map(|first| (address(first), Arc::new(stretch))));
    }

    pub(super) fn note_files(&mut self, manifest: &CheckpointManifest) {
        self.file_names = manifest.file_names();
        self.time = manifest.part.checkpoint.time;
    }

    /// The data files that the next part may refer to: those that are on this disk and at least half live.
    fn files_worth_keeping(&self, folder: &CheckpointFolder) -> HashSet<FileId> {
        let mut live_bytes = HashMap::<FileId, u64>::new();
        let pages = self.stretches.values().map(|stretch| &stretch.extent);
        for extent in self.stored.values().flat_map(|(_, stored)| stored).chain(pages) {
            *live_bytes.entry(extent.file).or_default() += extent.bytes as u64;
        }
        let worth_keeping = |(file, bytes): &(FileId, u64)| live_bytes.get(file).is_some_and(|live| 2 * live >= *bytes);
        let files = folder.data_file_bytes().into_iter().filter(worth_keeping);
        files.k_largest_by_key(max_files(), |&(_, bytes)| bytes).map(|(file, _)| file).collect()
    }
}

impl Saving<'_> {
    fn write(mut self, id: PartId, part: CheckpointPart) -> io::Result<CheckpointLedger> {
        // The directories come first, since they keep a run's entries only until the run is dropped.
        let runs = part.workers.iter().flat_map(|state| &state.traces).flat_map(|(_, runs)| runs);
        let directories = runs.filter_map(|run| Some(&run.membership()?.directory)).unique_by(|it| Arc::as_ptr(it));
        let directories = Vec::from_iter(directories.cloned());
        let manifest = CheckpointManifest {
            state_version: STATE_VERSION,
            part: id,
            backfills: part.workers.first().map(|state| state.backfills.clone()).unwrap_or_default(),
            directories: directories.iter().map(|directory| self.directory(directory)).try_collect()?,
            traces: part.workers.into_iter().map(|state| self.worker(state, &directories)).try_collect()?,
            head: part.head.map(|head| self.head(head)).transpose()?,
        };
        self.open_files.into_values().try_for_each(DataFile::finish)?;
        self.folder.commit(&manifest)?;
        self.new.note_files(&manifest);
        self.page_blocks.into_iter().for_each(|(contents, lease)| contents.refer_to(&lease));
        Ok(self.new)
    }

    fn head(
        &mut self,
        CheckpointHead { place, pool, build, position, views, messages }: CheckpointHead,
    ) -> io::Result<StoredHead> {
        let views = views.into_iter().map(|(id, history)| self.view(id, history)).collect::<io::Result<_>>()?;
        let store = |chunk: &Arc<OutboxChunk>| {
            self.store(chunk, FileClass::Messages, || CheckpointPiece::Messages(chunk.read()))
        };
        let stored = messages.chunks.iter().map(store).collect::<io::Result<_>>()?;
        Ok(StoredHead { place, pool, build, position, views, released: messages.released, messages: stored })
    }

    /// Saves those stripes of a `directory` that have changed.
    fn directory(&mut self, directory: &RunDirectory) -> io::Result<Vec<Stored>> {
        let stripes = (0..directory.stripe_count()).map(|stripe| directory.save_stripe(stripe));
        stripes
            .map(|(version, stripe)| self.store(&version, FileClass::Indexes, || CheckpointPiece::Stripe(stripe)))
            .collect()
    }

    /// Saves one worker's runs. Each is dropped once it is written, since the worker may have merged it away by now.
    fn worker(
        &mut self,
        state: WorkerState,
        directories: &[Arc<RunDirectory>],
    ) -> io::Result<Vec<(TraceId, Vec<StoredRun>)>> {
        let mut runs =
            |runs: Vec<Arc<Run>>| runs.into_iter().map(|run| self.run(&run, directories)).collect::<io::Result<_>>();
        state.traces.into_iter().map(|(trace, its_runs)| Ok((trace, runs(its_runs)?))).collect()
    }

    /// Saves a run, which may be listed in one of `directories`.
    fn run(&mut self, run: &Arc<Run>, directories: &[Arc<RunDirectory>]) -> io::Result<StoredRun> {
        let listed_in = run.membership().map(|member| {
            let position = directories.iter().position(|directory| Arc::ptr_eq(directory, &member.directory));
            (position.expect("every run's directory has been saved"), member.id)
        });
        let pages = self.pages_of(run)?;
        let class = if run.bytes() < LARGE_BYTES { FileClass::Small } else { FileClass::Indexes };
        let indexes = self.store_with(run, |saving| {
            let pieces = run.indexes(PIECE_BYTES).into_iter();
            pieces.map(|indexes| saving.append(class, &CheckpointPiece::Indexes(indexes), &[])).collect()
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
                (pages.len(), self.pages(pages, FileClass::for_size(run.bytes()))?)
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
        let extent = self.append(class, &CheckpointPiece::Pages(headers), &bodies)?;
        let lease = self.folder.leases.grant(&self.open_files[&class].file, extent);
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

    fn view(&mut self, id: ViewId, history: History) -> io::Result<StoredView> {
        let runs = history.base_and_updates().flat_map(|update| update.runs()).map(|run| self.sorted_run(run));
        let runs = runs.collect::<io::Result<_>>()?;
        let History { outline, base, updates } = history;
        let base = self.updates(std::slice::from_ref(&base), false, FileClass::for_size(base.bytes_without_runs()))?;
        let old = self.old;
        let updates = Vec::from(updates);
        // Splitting after each update that ended a saved group reproduces the old groups, which are then reused
        // unless some of their updates have spilled since.
        let stretches = updates.split_inclusive(|update| old.stored.contains_key(&address(update)));
        let stretches = stretches.flat_map(|stretch| {
            let pieces = ranges_within(PIECE_BYTES, stretch.iter().map(|update| update.bytes_without_runs()));
            pieces.into_iter().map(|piece| &stretch[piece])
        });
        let stretches = stretches.enumerate().map(|(at, stretch)| self.updates(stretch, at == 0, FileClass::Updates));
        Ok(StoredView { id, outline, base, stretches: stretches.collect::<io::Result<_>>()?, runs })
    }

    /// Saves one of a view's runs a piece at a time, unless the last part stored it.
    fn sorted_run(&mut self, run: &Arc<SortedRun>) -> io::Result<Stored> {
        self.store_with(run, |saving| {
            let append = |part| {
                let blocks = contain(|| run.encode(part)).map_err(io::Error::other)?;
                saving.append(FileClass::for_size(run.packed_bytes()), &CheckpointPiece::Rows(blocks), &[])
            };
            run.parts(PIECE_BYTES).into_iter().map(append).collect()
        })
    }

    /// Writes `updates` as one piece, unless the last part stored the same in a file that is being kept.
    fn updates(&mut self, updates: &[Arc<Update>], are_oldest: bool, class: FileClass) -> io::Result<Stored> {
        let stored = match self.old.find_updates(updates, are_oldest) {
            Some(stored) if stored.iter().all(|extent| self.reusable.contains(&extent.file)) => stored.clone(),
            _ => vec![self.append(class, &CheckpointPiece::Updates(updates.to_vec()), &[])?],
        };
        self.new.note_updates(updates, &stored);
        Ok(stored)
    }

    /// Writes `piece`, unless the last part stored it under the address of `anchor` in a file that is being kept.
    fn store<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        class: FileClass,
        piece: impl FnOnce() -> CheckpointPiece,
    ) -> io::Result<Stored> {
        self.store_with(anchor, |saving| Ok(vec![saving.append(class, &piece(), &[])?]))
    }

    /// Like [`Self::store`], for an object that `write` stores in any number of pieces.
    fn store_with<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        write: impl FnOnce(&mut Self) -> io::Result<Stored>,
    ) -> io::Result<Stored> {
        let stored = match self.old.stored.get(&address(anchor)) {
            Some((_, stored)) if stored.iter().all(|extent| self.reusable.contains(&extent.file)) => stored.clone(),
            _ => write(self)?,
        };
        self.new.note(anchor, &stored);
        Ok(stored)
    }

    fn append(&mut self, class: FileClass, piece: &CheckpointPiece, bodies: &[u8]) -> io::Result<Extent> {
        let file = match self.open_files.entry(class) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(none) => none.insert(self.folder.create()?),
        };
        file.append(&PIECE.encode(piece), bodies)
    }
}

impl FileClass {
    fn for_size(bytes: usize) -> Self {
        if bytes < LARGE_BYTES { Self::Small } else { Self::Large }
    }
}

/// The most data files that a part may refer to. They are all held open, so they get an eighth of what the process may
/// open. The smallest files beyond that are rewritten. Eight hours of checkpoints make about 6,000 files of large runs.
fn max_files() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8).clamp(500, 8192) as usize
}

fn times_in_runs(updates: &[Arc<Update>]) -> impl Iterator<Item = CommitTime> {
    updates.iter().filter(|update| update.has_runs()).map(|update| update.time())
}

fn address<T>(anchor: &Arc<T>) -> usize {
    Arc::as_ptr(anchor).addr()
}
