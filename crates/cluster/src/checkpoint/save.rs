//! Writes a part, less whatever an earlier part has written already.
//!
//! Things that die together share a file: each large run has its own, a checkpoint's small runs have one, and its
//! views' updates another. Once half of a file is dead, what still lives in it is written again, so the folder stays
//! within a small multiple of the state.

use std::any::Any;
use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Weak};

use deltaflow_dataflow::{Run, STATE_VERSION, TraceId, WorkerState};
use deltaflow_model::ViewId;

use super::folder::{DataFile, Folder};
use super::manifest::{FileId, Manifest, PIECE, Piece, Stored, StoredHead, StoredView};
use super::{Head, Part, PartId};
use crate::feed::{History, Update};

const OWN_FILE_BYTES: usize = 4 << 20;
const PAGES_IN_PIECE: usize = 64;

/// What the last part saved or loaded holds, and where.
#[derive(Default)]
pub(crate) struct Ledger {
    /// By the address of a run, a base, or the last update of a stretch. The `Weak` keeps that from being used again.
    stored: HashMap<usize, (Weak<dyn Any + Send + Sync>, Stored)>,
    file_names: Vec<String>,
    /// Those of the part before, which is kept in case the last turns out to be damaged.
    older_file_names: Vec<String>,
}

struct Saving<'a> {
    folder: &'a Folder,
    old: &'a Ledger,
    new: Ledger,
    reusable: HashSet<FileId>,
    bundles: HashMap<Bundle, DataFile>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Bundle {
    State,
    Updates,
    Letters,
}

impl Ledger {
    /// Blocks until the part is on disk. Whether or not that works, the folder is left with the last two that did.
    pub(crate) fn save(&mut self, folder: &Folder, id: PartId, part: Part) -> io::Result<()> {
        let _writing = folder.lock();
        let reusable = self.files_worth_keeping(folder);
        let saving = Saving { folder, old: self, new: Self::default(), reusable, bundles: HashMap::new() };
        let saved = saving.write(id, part).map(|new| {
            *self = Self { older_file_names: std::mem::take(&mut self.file_names), ..new };
        });
        folder.sweep(&self.file_names.iter().chain(&self.older_file_names).collect());
        saved
    }

    pub(super) fn note<T: Any + Send + Sync>(&mut self, anchor: &Arc<T>, stored: &Stored) {
        self.stored.insert(address(anchor), (Arc::downgrade(anchor) as _, stored.clone()));
    }

    pub(super) fn note_files(&mut self, manifest: &Manifest) {
        let files: HashSet<FileId> = manifest.extents().map(|extent| extent.file).collect();
        self.file_names = files.into_iter().map(FileId::name).chain([manifest.part.name()]).collect();
    }

    /// Those that are here, which a part fetched from another node's are not, and are at least half alive.
    fn files_worth_keeping(&self, folder: &Folder) -> HashSet<FileId> {
        let mut live_bytes = HashMap::<FileId, u64>::new();
        for extent in self.stored.values().flat_map(|(_, stored)| stored) {
            *live_bytes.entry(extent.file).or_default() += extent.bytes as u64;
        }
        let worth_keeping = |(file, bytes): &(FileId, u64)| live_bytes.get(file).is_some_and(|live| 2 * live >= *bytes);
        folder.data_file_bytes().into_iter().filter(worth_keeping).map(|(file, _)| file).collect()
    }
}

impl Saving<'_> {
    fn write(mut self, id: PartId, part: Part) -> io::Result<Ledger> {
        let manifest = Manifest {
            state_version: STATE_VERSION,
            part: id,
            workers: part.workers.into_iter().map(|state| self.worker(state)).collect::<io::Result<_>>()?,
            head: part.head.map(|head| self.head(head)).transpose()?,
        };
        self.bundles.into_values().try_for_each(DataFile::finish)?;
        self.folder.commit(&manifest)?;
        self.new.note_files(&manifest);
        Ok(self.new)
    }

    fn head(&mut self, Head { place, position, views, letters }: Head) -> io::Result<StoredHead> {
        let views = views.into_iter().map(|(id, history)| self.view(id, history)).collect::<io::Result<_>>()?;
        let store = |sack| self.store(sack, Some(Bundle::Letters), std::iter::once(Piece::Letters(Arc::clone(sack))));
        let stored = letters.sacks.iter().map(store).collect::<io::Result<_>>()?;
        Ok(StoredHead { place, position, views, released: letters.released, letters: stored })
    }

    /// Lets go of each run once it is written, since the worker may have merged it away by now.
    fn worker(&mut self, state: WorkerState) -> io::Result<Vec<(TraceId, Vec<Stored>)>> {
        let mut runs = |runs: Vec<Arc<Run>>| runs.into_iter().map(|run| self.run(&run)).collect::<io::Result<_>>();
        state.traces.into_iter().map(|(trace, its_runs)| Ok((trace, runs(its_runs)?))).collect()
    }

    fn run(&mut self, run: &Arc<Run>) -> io::Result<Stored> {
        let pieces = run.pages().chunks(PAGES_IN_PIECE).map(|pages| Piece::Pages(pages.to_vec()));
        self.store(run, (run.bytes() < OWN_FILE_BYTES).then_some(Bundle::State), pieces)
    }

    fn view(&mut self, id: ViewId, history: History) -> io::Result<StoredView> {
        let History { outline, base, updates } = history;
        let base =
            self.updates(std::slice::from_ref(&base), (base.bytes() < OWN_FILE_BYTES).then_some(Bundle::State))?;
        let (old, updates) = (self.old, Vec::from(updates));
        let stretches = updates.split_inclusive(|update| old.stored.contains_key(&address(update)));
        let stretches = stretches.map(|stretch| self.updates(stretch, Some(Bundle::Updates)));
        Ok(StoredView { id, outline, base, stretches: stretches.collect::<io::Result<_>>()? })
    }

    fn updates(&mut self, updates: &[Arc<Update>], bundle: Option<Bundle>) -> io::Result<Stored> {
        let last = updates.last().expect("a stretch has an update");
        self.store(last, bundle, std::iter::once_with(|| Piece::Updates(updates.to_vec())))
    }

    fn store<T: Any + Send + Sync>(
        &mut self,
        anchor: &Arc<T>,
        bundle: Option<Bundle>,
        pieces: impl Iterator<Item = Piece>,
    ) -> io::Result<Stored> {
        let stored = match self.old.stored.get(&address(anchor)) {
            Some((_, stored)) if stored.iter().all(|extent| self.reusable.contains(&extent.file)) => stored.clone(),
            _ => self.append(bundle, pieces)?,
        };
        self.new.note(anchor, &stored);
        Ok(stored)
    }

    /// With no `bundle`, the pieces get a file of their own.
    fn append(&mut self, bundle: Option<Bundle>, pieces: impl Iterator<Item = Piece>) -> io::Result<Stored> {
        let open = bundle.and_then(|bundle| self.bundles.remove(&bundle));
        let mut file = open.map_or_else(|| self.folder.create(), Ok)?;
        let stored = pieces.map(|piece| file.append(&PIECE.encode(&piece))).collect::<io::Result<_>>()?;
        match bundle {
            Some(bundle) => drop(self.bundles.insert(bundle, file)),
            None => file.finish()?,
        }
        Ok(stored)
    }
}

fn address<T>(anchor: &Arc<T>) -> usize {
    Arc::as_ptr(anchor).addr()
}
