//! The folder in which a node keeps its checkpoints.
//!
//! Invariant: a manifest gets its name only once it and all the data that it points to are on disk. Anything else that
//! a crash leaves behind is named by no manifest, and is deleted by a later sweep.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_dataflow::Lease;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};
use tokio::sync::mpsc;

use super::PartId;
use super::leases::Leases;
use super::manifest::{CheckpointManifest, Extent, FileId, MANIFEST};
use crate::threads::blocking;

/// A data file is synced after this many bytes, so that no long sync delays the log's own syncs on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;
const PIECES_READ_AHEAD: usize = 16;

/// The manifest of a checkpoint part, followed by each piece that it points to, all still encoded and checksummed.
pub(crate) type PieceStream = BoxStream<'static, io::Result<Bytes>>;

/// A checkpoint part whose files are open, so that it can be read to the end even if a sweep deletes them.
struct OpenPart {
    manifest: Bytes,
    extents: Vec<(Arc<File>, Extent)>,
    _leases: Vec<Arc<Lease>>,
}

/// Reads, writes and deletes the manifests and data files in one node's checkpoint folder.
pub(crate) struct CheckpointFolder {
    path: PathBuf,
    /// Allows one save at a time. A replica's last save may outlive it, and overlap with the next replica's first.
    writer: Mutex<()>,
    pub(super) leases: Leases,
}

/// A data file being written.
pub(super) struct DataFile {
    id: FileId,
    folder: PathBuf,
    pub(super) file: Arc<File>,
    bytes: u64,
    synced_bytes: u64,
}

impl CheckpointFolder {
    pub(crate) fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self { path, writer: Mutex::new(()), leases: Leases::default() })
    }

    /// Lists the parts whose manifests are in the folder, without checking that they can be read.
    pub(crate) async fn parts(self: &Arc<Self>) -> Vec<PartId> {
        let folder = self.clone();
        blocking(move || folder.names().filter_map(|name| PartId::from_name(&name)).collect()).await
    }

    /// Streams the manifest and the pieces of `part`, which a background thread reads ahead.
    pub(crate) async fn read(self: &Arc<Self>, part: PartId) -> io::Result<PieceStream> {
        let folder = self.clone();
        let part = blocking(move || folder.open(part)).await?;
        let (pass_on, mut pieces) = mpsc::channel(PIECES_READ_AHEAD);
        tokio::task::spawn_blocking(move || part.pieces().try_for_each(|piece| pass_on.blocking_send(piece)));
        Ok(stream::poll_fn(move |context| pieces.poll_recv(context)).boxed())
    }

    fn open(&self, part: PartId) -> io::Result<OpenPart> {
        let sealed = fs::read(self.path.join(part.name()))?;
        let manifest: CheckpointManifest = MANIFEST.decode(&sealed).map_err(io::Error::other)?;
        let files = self.open_files(manifest.extents(), Arc::new)?;
        let leased = self.open_files(manifest.page_extents(), for_pages)?;
        Ok(OpenPart {
            manifest: sealed.into(),
            extents: manifest.extents().map(|&extent| (files[&extent.file].clone(), extent)).collect(),
            _leases: manifest.page_extents().map(|&extent| self.leases.grant(&leased[&extent.file], extent)).collect(),
        })
    }

    fn open_files<'a>(
        &self,
        extents: impl Iterator<Item = &'a Extent>,
        prepare: fn(File) -> Arc<File>,
    ) -> io::Result<HashMap<FileId, Arc<File>>> {
        let ids: HashSet<FileId> = extents.map(|extent| extent.file).collect();
        ids.into_iter().map(|id| Ok((id, prepare(File::open(self.path.join(id.name()))?)))).collect()
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, ()> {
        self.writer.lock()
    }

    /// The disk space that each data file takes, not counting the holes that have been punched in it.
    pub(super) fn data_file_bytes(&self) -> HashMap<FileId, u64> {
        let bytes = |name| fs::metadata(self.path.join(name)).ok().map(|file| file.len().min(512 * file.blocks()));
        let measure = |name: String| Some((FileId::from_name(&name)?, bytes(name)?));
        self.names().filter_map(measure).collect()
    }

    pub(super) fn create(&self) -> io::Result<DataFile> {
        fs::create_dir_all(&self.path)?;
        let id = FileId(super::nonce());
        let file = for_pages(File::create_new(self.path.join(id.name()))?);
        Ok(DataFile { id, folder: self.path.clone(), file, bytes: 0, synced_bytes: 0 })
    }

    /// Writes and syncs the manifest, which makes its part visible. The part's data files must have been finished.
    pub(super) fn commit(&self, manifest: &CheckpointManifest) -> io::Result<()> {
        let mut draft = self.create()?;
        draft.append(&MANIFEST.encode(manifest))?;
        let draft_path = self.path.join(draft.id.name());
        draft.finish()?;
        let folder = File::open(&self.path)?;
        folder.sync_all()?;
        fs::rename(draft_path, self.path.join(manifest.part.name()))?;
        folder.sync_all()
    }

    /// Deletes all checkpoint files that are not in `kept`, manifests first. A failed deletion is retried by the next
    /// sweep.
    pub(super) fn sweep(&self, kept: &HashSet<&String>) {
        let manifests = self.names().filter(|name| PartId::from_name(name).is_some());
        let data = self.names().filter(|name| FileId::from_name(name).is_some());
        for name in manifests.chain(data).filter(|name| !kept.contains(name)) {
            if let Err(error) = fs::remove_file(self.path.join(&name)) {
                tracing::warn!("cannot delete {name}, of an old checkpoint: {error}");
            }
        }
        self.leases.reclaim(&self.path, |file| kept.contains(&file.name()));
    }

    /// The names of the files in the folder. A folder that cannot be listed counts as empty.
    fn names(&self) -> impl Iterator<Item = String> {
        fs::read_dir(&self.path)
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(|entry| entry.file_name().into_string().ok())
    }
}

impl OpenPart {
    fn pieces(&self) -> impl Iterator<Item = io::Result<Bytes>> {
        let read = |(file, extent): &(Arc<File>, Extent)| {
            let mut bytes = vec![0; extent.bytes];
            file.read_exact_at(&mut bytes, extent.offset).map(|()| bytes.into())
        };
        [Ok(self.manifest.clone())].into_iter().chain(self.extents.iter().map(read))
    }
}

impl DataFile {
    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let extent = Extent { file: self.id, offset: self.bytes, bytes: bytes.len() };
        // Checkpoints can be recomputed and the log cannot, so the last free space on the disk is left to the log.
        deltaflow_log::local::check_room(&self.folder, bytes.len() as u64)?;
        self.file.write_all(bytes)?;
        self.bytes += bytes.len() as u64;
        if self.bytes - self.synced_bytes >= SYNC_EVERY_BYTES {
            self.file.sync_data()?;
            self.synced_bytes = self.bytes;
        }
        Ok(extent)
    }

    pub(super) fn finish(self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Turns off the kernel's read-ahead for a file from which single pages will be read.
fn for_pages(file: File) -> Arc<File> {
    let _ = fadvise(&file, 0, None, Advice::Random);
    Arc::new(file)
}
