//! The folder in which a node keeps its checkpoints.
//!
//! Invariant: a manifest gets its name only once it and all the data that it points to are on disk. Anything else that
//! a crash leaves behind is named by no manifest, and is deleted by a later sweep.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_state::{Extent, FileId, Lease, Leases, PageFile};
use futures::stream::{self, BoxStream, StreamExt};
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;

use super::PartId;
use super::disk_watch::DiskWatch;
use super::erasure::FolderErasure;
use super::manifest::{CheckpointManifest, MANIFEST};
use crate::threads::blocking;

/// A data file is synced after this many bytes, so that no long sync delays the log's own syncs on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;
const PIECES_READ_AHEAD: usize = 16;

/// The manifest of a checkpoint part, followed by pieces that it points to, all still encoded and checksummed.
pub(crate) type PieceStream = BoxStream<'static, io::Result<Bytes>>;

/// Reads one piece of a part.
type PieceReader = fn(&PageFile, Extent) -> io::Result<Bytes>;

/// A checkpoint part whose files are open, so that it can be read to the end even if a sweep deletes them.
pub(super) struct OpenPart {
    pub(super) manifest: Bytes,
    pub(super) extents: Vec<(Arc<PageFile>, Extent)>,
    _leases: Vec<Arc<Lease>>,
    _reader: Arc<()>,
    pub(super) disk: DiskWatch,
}

/// Reads, writes and deletes the manifests and data files in one node's checkpoint folder.
pub(crate) struct CheckpointFolder {
    pub(super) path: PathBuf,
    /// Allows one save at a time. A replica's last save may outlive it, and overlap with the next replica's first.
    writer: Mutex<()>,
    pub(super) leases: Leases,
    pub(crate) disk: DiskWatch,
    pub(crate) erasure: FolderErasure,
}

/// A data file being written.
pub(super) struct DataFile {
    id: FileId,
    folder: PathBuf,
    pub(super) file: Arc<PageFile>,
    /// Where the last piece that was written ends.
    end: u64,
    unsynced_bytes: u64,
    disk: DiskWatch,
}

impl CheckpointFolder {
    pub(crate) fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            path,
            writer: Mutex::new(()),
            leases: Leases::default(),
            disk: DiskWatch::default(),
            erasure: FolderErasure::default(),
        })
    }

    /// Lists the parts whose manifests are in the folder, without checking that they can be read.
    pub(crate) async fn parts(self: &Arc<Self>) -> Vec<PartId> {
        self.named_parts().await.into_iter().filter(|part| !part.is_partial()).collect()
    }

    /// The latest partial checkpoint in the folder, without checking that it can be read.
    pub(crate) async fn latest_partial(self: &Arc<Self>) -> Option<PartId> {
        self.named_parts().await.into_iter().filter(|part| part.is_partial()).max_by_key(|part| part.checkpoint.time)
    }

    async fn named_parts(self: &Arc<Self>) -> Vec<PartId> {
        let folder = self.clone();
        blocking(move || folder.names().filter_map(|name| PartId::from_name(&name)).collect()).await
    }

    /// Opens `part` in order to load it.
    pub(super) async fn open_to_load(self: &Arc<Self>, part: PartId) -> io::Result<OpenPart> {
        self.erasure.note_loading();
        let folder = self.clone();
        blocking(move || folder.open(part)).await
    }

    /// Opens the files of `part`. It fails if one of them is missing or too short.
    pub(super) fn open(&self, part: PartId) -> io::Result<OpenPart> {
        let _reader = self.erasure.readers.clone();
        let (sealed, manifest) = self.manifest(part)?;
        let mut ends = HashMap::<FileId, u64>::new();
        for extent in manifest.extents() {
            let end = ends.entry(extent.file).or_default();
            *end = extent.whole().end.max(*end);
        }
        let mut files = HashMap::new();
        for (id, end) in ends {
            let path = self.path.join(id.name());
            let name_the_file = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", id.name()));
            let file = File::options().read(true).write(true).open(&path).map_err(name_the_file)?;
            let file = PageFile::new(file, path);
            if file.handle.metadata()?.len() < end {
                return Err(file.discard("it has been cut short"));
            }
            files.insert(id, file);
        }
        self.leases.forget_deleted_files();
        let page_extents = manifest.extents().filter(|extent| extent.body_bytes > 0);
        Ok(OpenPart {
            manifest: sealed,
            _reader,
            extents: manifest.extents().map(|&extent| (files[&extent.file].clone(), extent)).collect(),
            _leases: page_extents.map(|&extent| self.leases.grant(&files[&extent.file], extent)).collect(),
            disk: self.disk.clone(),
        })
    }

    /// Reads the manifest of `part`, and returns it both encoded and decoded.
    pub(super) fn manifest(&self, part: PartId) -> io::Result<(Bytes, CheckpointManifest)> {
        let sealed = self.disk.time(|| fs::read(self.path.join(part.name())))?;
        let manifest = MANIFEST.decode(&sealed).map_err(io::Error::other)?;
        Ok((sealed.into(), manifest))
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, ()> {
        self.writer.lock()
    }

    /// The disk space that each data file takes, not counting the holes that have been punched in it.
    pub(crate) fn data_file_bytes(&self) -> HashMap<FileId, u64> {
        let bytes = |name| fs::metadata(self.path.join(name)).ok().map(|file| file.len().min(512 * file.blocks()));
        let measure = |name: String| Some((FileId::from_name(&name)?, bytes(name)?));
        self.names().filter_map(measure).collect()
    }

    pub(super) fn create(&self) -> io::Result<DataFile> {
        self.open_for_writing(FileId(super::nonce()))
    }

    /// Opens a data file, creating it if need be, and keeps what it holds.
    pub(super) fn open_for_writing(&self, id: FileId) -> io::Result<DataFile> {
        fs::create_dir_all(&self.path)?;
        let path = self.path.join(id.name());
        let file =
            self.disk.time(|| File::options().read(true).write(true).create(true).truncate(false).open(&path))?;
        let file = PageFile::new(file, path);
        Ok(DataFile { id, folder: self.path.clone(), file, end: 0, unsynced_bytes: 0, disk: self.disk.clone() })
    }

    /// Writes and syncs the manifest, which makes its part visible. The part's data files must have been finished.
    pub(super) fn commit(&self, manifest: &CheckpointManifest) -> io::Result<()> {
        let mut draft = self.create()?;
        draft.append(&MANIFEST.encode(manifest), &[])?;
        let draft_path = self.path.join(draft.id.name());
        draft.finish()?;
        let folder = File::open(&self.path)?;
        self.disk.time(|| folder.sync_all())?;
        self.disk.time(|| fs::rename(draft_path, self.path.join(manifest.part.name())))?;
        self.disk.time(|| folder.sync_all())
    }

    /// Deletes all checkpoint files that are not in `kept`, and frees the parts of the others that no one may read.
    pub(super) fn sweep(&self, kept: &HashSet<&String>) {
        self.delete_all_but(kept);
        self.leases.reclaim();
    }

    /// Deletes all checkpoint files that are not in `kept`, manifests first. A failed deletion is retried by the next
    /// sweep.
    pub(super) fn delete_all_but(&self, kept: &HashSet<&String>) {
        let manifests = self.names().filter(|name| PartId::from_name(name).is_some());
        let data = self.names().filter(|name| FileId::from_name(name).is_some());
        for name in manifests.chain(data).filter(|name| !kept.contains(name)) {
            if let Err(error) = fs::remove_file(self.path.join(&name)) {
                tracing::warn!("cannot delete {name}, of an old checkpoint: {error}");
            }
        }
        self.leases.forget_deleted_files();
    }

    /// The names of the files in the folder. A folder that cannot be listed counts as empty.
    pub(super) fn names(&self) -> impl Iterator<Item = String> {
        let entries = self.disk.time(|| fs::read_dir(&self.path).into_iter().flatten().flatten().collect_vec());
        entries.into_iter().filter_map(|entry| entry.file_name().into_string().ok())
    }
}

impl OpenPart {
    /// Streams the manifest, and then what `read` gives for each of the extents. A background thread reads
    /// ahead, and stops at the first error.
    pub(super) fn stream(self, read: PieceReader) -> PieceStream {
        let (pass_on, mut pieces) = mpsc::channel(PIECES_READ_AHEAD);
        tokio::task::spawn_blocking(move || {
            // The whole part is moved here, so that its leases last until the reading ends.
            let part = self;
            let pieces = part.extents.iter().map(|(file, extent)| part.disk.time(|| read(file, *extent)));
            let mut pieces = [Ok(part.manifest.clone())].into_iter().chain(pieces).take_while_inclusive(Result::is_ok);
            pieces.try_for_each(|piece| pass_on.blocking_send(piece))
        });
        stream::poll_fn(move |context| pieces.poll_recv(context)).boxed()
    }
}

impl DataFile {
    /// Writes a piece after the last one: its `envelope`, and then the `bodies` of its pages.
    pub(super) fn append(&mut self, envelope: &[u8], bodies: &[u8]) -> io::Result<Extent> {
        let bytes = envelope.len() + bodies.len();
        let extent = Extent { file: self.id, offset: self.end, bytes, body_bytes: bodies.len() };
        self.write_at(self.end, envelope)?;
        self.write_at(self.end, bodies)?;
        Ok(extent)
    }

    pub(super) fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        // Checkpoints can be recomputed and the log cannot, so the last free space on the disk is left to the log.
        deltaflow_log::local::check_room(&self.folder, bytes.len() as u64)?;
        self.disk.time(|| self.file.handle.write_all_at(bytes, offset))?;
        work::count(Work::DiskWrittenBytes, bytes.len());
        self.end = offset + bytes.len() as u64;
        self.unsynced_bytes += bytes.len() as u64;
        if self.unsynced_bytes >= SYNC_EVERY_BYTES { self.sync() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        self.sync()
    }

    /// Syncs the file and drops it from the system's cache. What is worth having in memory is kept within the budget.
    fn sync(&mut self) -> io::Result<()> {
        self.disk.time(|| self.file.handle.sync_data())?;
        self.file.uncache(0..self.end);
        self.unsynced_bytes = 0;
        Ok(())
    }
}

/// Reads a `range` of a data file, and leaves none of it in the system's cache.
pub(super) fn read_range(file: &PageFile, range: Range<u64>) -> io::Result<Bytes> {
    read_cached(file, range.clone()).inspect(|_| file.uncache(range))
}

/// Reads a `range` of a data file, which stays in the system's cache.
pub(super) fn read_cached(file: &PageFile, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.handle.read_exact_at(&mut bytes, range.start).map_err(|error| file.discard(&error.to_string()))?;
    Ok(bytes.into())
}

use deltaflow_model::work::{self, Work};
