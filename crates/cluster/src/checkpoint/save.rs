//! Writes a part, less whatever an earlier part has written already.
//!
//! State is reused by the stretch of pages, since a merge of large runs takes most of their pages over as they are.
//! Things that die together share a file: a checkpoint's large runs have one, its small runs another, and its views'
//! updates a third. Dead pages are punched out, and if half of a file is dead all the same, what still lives in it is
//! written again. So the folder is little larger than the state.

use std::any::Any;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Weak};

use deltaflow_dataflow::{Contents, Lease, Page, PageBlock, Run, STATE_VERSION, TraceId, WorkerState};
use deltaflow_model::{ViewId, ranges_within};
use itertools::Itertools;

use super::folder::{CheckpointFolder, DataFile};
use super::manifest::{CheckpointManifest, CheckpointPiece, Extent, FileId, PIECE, Stored, StoredHead, StoredView};
use super::{CheckpointHead, CheckpointPart, PartId};
use crate::feed::{History, Update};

const LARGE_BYTES: usize = 4 << 20;
/// A part is read with all its files open. Beyond so many, the smallest are written again, into one.
const MAX_FILES: usize = 500;
const PAGES_IN_PIECE: usize = 64;
/// A piece is encoded, sent and decoded whole, and dozens are read ahead. It ends at this size, which is more than
/// `PAGES_IN_PIECE` of narrow rows usually come to, unless it is a single page or update.
const PIECE_BYTES: usize = 4 << 20;

/// What the last part saved or loaded holds, and where.
#[derive(Default)]
pub(crate) struct CheckpointLedger {
    /// By the address of a base, or the last update of a stretch. The `Weak` keeps that from being used again.
    stored: HashMap<usize, (Weak<dyn Any + Send + Sync>, Stored)>,
    /// By the address of their first page.
    stretches: HashMap<usize, Arc<SavedPages>>,
    file_names: Vec<String>,
    /// Those of the part before, which is kept in case the last turns out to be damaged.
    older_file_names: Vec<String>,
    _older_leases: Vec<Arc<Lease>>,
}

/// Some neighbouring pages that were written as one piece.
struct SavedPages {
    pages: Vec<Weak<Page>>,
    extent: Extent,
    lease: Arc<Lease>,
}

struct Saving<'a> {
    folder: &'a CheckpointFolder,
    old: &'a CheckpointLedger,
    new: CheckpointLedger,
    reusable: HashSet<FileId>,
    open_files: HashMap<FileClass, DataFile>,
    /// Pages may rely on these only once the part exists, or they would keep a failed one from being deleted.
    page_blocks: Vec<(Contents, Arc<Lease>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum FileClass {
    Large,
    Small,
    Updates,
    Messages,
}

impl CheckpointLedger {
    /// Blocks until the part is on disk. Whether or not that works, the folder is left with the last two that did.
    pub(crate) fn save(&mut self, folder: &CheckpointFolder, id: PartId, part: CheckpointPart) -> io::Result<()> {
        let _writing = folder.lock();
        let reusable = self.files_worth_keeping(folder);
        let (new, open_files, page_blocks) = Default::default();
        let saving = Saving { folder, old: self, new, reusable, open_files, page_blocks };
        let saved = saving.write(id, part).map(|new| {
            let _older_leases = self.stretches.values().map(|stretch| Arc::clone(&stretch.lease)).collect();
            *self = Self { older_file_names: std::mem::take(&mut self.file_names), _older_leases, ..new };
        });
        folder.sweep(&self.file_names.iter().chain(&self.older_file_names).collect());
        saved
    }

    pub(super) fn note<T: Any + Send + Sync>(&mut self, anchor: &Arc<T>, stored: &Stored) {
        self.stored.insert(address(anchor), (Arc::downgrade(anchor) as _, stored.clone()));
    }

    pub(super) fn note_pages(&mut self, pages: &[Arc<Page>], extent: Extent, lease: Arc<Lease>) {
        let stretch = SavedPages { pages: pages.iter().map(Arc::downgrade).collect(), extent, lease };
        self.stretches.extend(pages.first().map(|first| (address(first), Arc::new(stretch))));
    }

    pub(super) fn note_files(&mut self, manifest: &CheckpointManifest) {
        let files: HashSet<FileId> = manifest.extents().map(|extent| extent.file).collect();
        self.file_names = files.into_iter().map(FileId::name).chain([manifest.part.name()]).collect();
    }

    /// Those that are here, which a part fetched from another node's are not, and are at least half alive.
    fn files_worth_keeping(&self, folder: &CheckpointFolder) -> HashSet<FileId> {
        let mut live_bytes = HashMap::<FileId, u64>::new();
        let pages = self.stretches.values().map(|stretch| &stretch.extent);
        for extent in self.stored.values().flat_map(|(_, stored)| stored).chain(pages) {
            *live_bytes.entry(extent.file).or_default() += extent.bytes as u64;
        }
        let worth_keeping = |(file, bytes): &(FileId, u64)| live_bytes.get(file).is_some_and(|live| 2 * live >= *bytes);
        let files = folder.data_file_bytes().into_iter().filter(worth_keeping);
        files.k_largest_by_key(MAX_FILES, |&(_, bytes)| bytes).map(|(file, _)| file).collect()
    }
}

impl Saving<'_> {
    fn write(mut self, id: PartId, part: CheckpointPart) -> io::Result<CheckpointLedger> {
        let manifest = CheckpointManifest {
            state_version: STATE_VERSION,
            part: id,
            workers: part.workers.into_iter().map(|state| self.worker(state)).collect::<io::Result<_>>()?,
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
        CheckpointHead { place, build, position, views, messages }: CheckpointHead,
    ) -> io::Result<StoredHead> {
        let views = views.into_iter().map(|(id, history)| self.view(id, history)).collect::<io::Result<_>>()?;
        let store = |chunk| self.store(chunk, FileClass::Messages, || CheckpointPiece::Messages(Arc::clone(chunk)));
        let stored = messages.chunks.iter().map(store).collect::<io::Result<_>>()?;
        Ok(StoredHead { place, build, position, views, released: messages.released, messages: stored })
    }

    /// Lets go of each run once it is written, since the worker may have merged it away by now.
    fn worker(&mut self, state: WorkerState) -> io::Result<Vec<(TraceId, Vec<Stored>)>> {
        let mut runs = |runs: Vec<Arc<Run>>| runs.into_iter().map(|run| self.run(&run)).collect::<io::Result<_>>();
        state.traces.into_iter().map(|(trace, its_runs)| Ok((trace, runs(its_runs)?))).collect()
    }

    fn run(&mut self, run: &Run) -> io::Result<Stored> {
        let (mut rest, mut stored) = (run.pages(), Stored::new());
        while !rest.is_empty() {
            let (len, extent) = if let Some(stretch) = self.written_already(rest).cloned() {
                self.new.stretches.insert(address(&rest[0]), Arc::clone(&stretch));
                (stretch.pages.len(), stretch.extent)
            } else {
                let sizes = rest.iter().take(PAGES_IN_PIECE).map(|page| page.row_bytes());
                let most = ranges_within(PIECE_BYTES, sizes)[0].end;
                let pages = &rest[..(1..most).find(|&at| self.written_already(&rest[at..]).is_some()).unwrap_or(most)];
                (pages.len(), self.pages(pages, FileClass::for_size(run.bytes()))?)
            };
            stored.push(extent);
            rest = &rest[len..];
        }
        Ok(stored)
    }

    fn pages(&mut self, pages: &[Arc<Page>], class: FileClass) -> io::Result<Extent> {
        let block = PageBlock::new(pages.to_vec());
        let (contents, extent) = (block.contents.clone(), self.append(class, &CheckpointPiece::Pages(block))?);
        let lease = self.folder.leases.grant(&self.open_files[&class].file, extent);
        self.new.note_pages(pages, extent, Arc::clone(&lease));
        self.page_blocks.push((contents, lease));
        Ok(extent)
    }

    /// The stretch that `pages` begin with, if it is in a file that is being kept.
    fn written_already(&self, pages: &[Arc<Page>]) -> Option<&Arc<SavedPages>> {
        let stretch = self.old.stretches.get(&address(&pages[0]))?;
        let is_same =
            pages.iter().take(stretch.pages.len()).map(Arc::as_ptr).eq(stretch.pages.iter().map(Weak::as_ptr));
        (is_same && self.reusable.contains(&stretch.extent.file)).then_some(stretch)
    }

    fn view(&mut self, id: ViewId, history: History) -> io::Result<StoredView> {
        let History { outline, base, updates } = history;
        let base = self.updates(std::slice::from_ref(&base), FileClass::for_size(base.bytes()))?;
        let (old, updates) = (self.old, Vec::from(updates));
        let stretches = updates.split_inclusive(|update| old.stored.contains_key(&address(update)));
        let stretches = stretches.flat_map(|stretch| {
            let pieces = ranges_within(PIECE_BYTES, stretch.iter().map(|update| update.bytes()));
            pieces.into_iter().map(|piece| &stretch[piece])
        });
        let stretches = stretches.map(|stretch| self.updates(stretch, FileClass::Updates));
        Ok(StoredView { id, outline, base, stretches: stretches.collect::<io::Result<_>>()? })
    }

    fn updates(&mut self, updates: &[Arc<Update>], class: FileClass) -> io::Result<Stored> {
        let last = updates.last().expect("a stretch has an update");
        self.store(last, class, || CheckpointPiece::Updates(updates.to_vec()))
    }

    fn store<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        class: FileClass,
        piece: impl FnOnce() -> CheckpointPiece,
    ) -> io::Result<Stored> {
        let stored = match self.old.stored.get(&address(anchor)) {
            Some((_, stored)) if stored.iter().all(|extent| self.reusable.contains(&extent.file)) => stored.clone(),
            _ => vec![self.append(class, &piece())?],
        };
        self.new.note(anchor, &stored);
        Ok(stored)
    }

    fn append(&mut self, class: FileClass, piece: &CheckpointPiece) -> io::Result<Extent> {
        let file = match self.open_files.entry(class) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(none) => none.insert(self.folder.create()?),
        };
        file.append(&PIECE.encode(piece))
    }
}

impl FileClass {
    fn for_size(bytes: usize) -> Self {
        if bytes < LARGE_BYTES { Self::Small } else { Self::Large }
    }
}

fn address<T>(anchor: &Arc<T>) -> usize {
    Arc::as_ptr(anchor).addr()
}
