//! Copies a checkpoint part from one node's folder to another's.
//!
//! Each piece is written straight to the same offset of a file of the same name. The copy is therefore a checkpoint of
//! the receiver as soon as it ends, and it takes no more disk than the state. From then on the two nodes have the same
//! names for their cold pages, so a later transfer in either direction leaves those out.
//!
//! Invariant: both ends check every byte, so damage never spreads from one disk to another.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use bytes::Bytes;
use deltaflow_log::local::check_room;
use deltaflow_state::Extent;
use futures::StreamExt;
use itertools::Itertools;
use tokio::sync::mpsc;

use super::PartId;
use super::folder::{CheckpointFolder, PieceStream, read_range};
use super::manifest::{CheckpointManifest, is_intact};
use crate::threads::blocking;

/// How many pieces may wait to be written, which lets the network carry on during a sync.
const PIECES_BUFFERED: usize = 8;

/// A part that is on its way from another node.
pub(crate) struct Download {
    /// The manifest, and then each piece that is not `held`, in the order of [`missing_extents`].
    pub(crate) pieces: PieceStream,
    /// The extents that the sender was told to leave out.
    pub(crate) held: Vec<Extent>,
}

impl CheckpointFolder {
    /// The extents of every part in the folder, other than those in files that are gone.
    pub(crate) async fn held_extents(self: &Arc<Self>) -> Vec<Extent> {
        self.erasure.note_loading();
        let folder = self.clone();
        blocking(move || {
            let files = folder.data_file_bytes();
            let extents = folder.manifests().flat_map(|manifest| manifest.extents().copied().collect_vec());
            extents.filter(|extent| files.contains_key(&extent.file)).unique().collect()
        })
        .await
    }

    /// Streams the manifest of `part` for another node, and the pieces that are not `held` there.
    pub(crate) async fn upload(self: &Arc<Self>, part: PartId, held: Vec<Extent>) -> io::Result<PieceStream> {
        let folder = self.clone();
        let open = move || {
            let mut part = folder.open(part)?;
            let files: HashMap<_, _> = part.extents.iter().map(|(file, extent)| (extent.file, file.clone())).collect();
            let missing = missing_extents(part.extents.iter().map(|(_, extent)| extent), held);
            part.extents = missing.into_iter().map(|extent| (files[&extent.file].clone(), extent)).collect();
            io::Result::Ok(part)
        };
        Ok(blocking(open).await?.stream(|file, extent| {
            let piece = read_range(file, extent.whole())?;
            // Without the file, the next checkpoint writes its pages again, or finds that they are lost.
            if is_intact(extent, &piece) { Ok(piece) } else { Err(file.discard("a checksum does not match")) }
        }))
    }

    /// Writes the pieces of a download whose `manifest` has been read, commits the part, and returns the manifest.
    /// It fails with [`io::ErrorKind::StorageFull`] if this node's disk will not take them, for whatever reason.
    pub(super) async fn receive(
        self: &Arc<Self>,
        manifest: CheckpointManifest,
        download: Download,
    ) -> io::Result<CheckpointManifest> {
        let Download { mut pieces, held } = download;
        // The pieces are fetched here and not by the writing thread, so that dropping this future ends the transfer.
        let (pass_on, arrived) = mpsc::channel(PIECES_BUFFERED);
        let fetching = async move {
            while let Some(piece) = pieces.next().await
                && pass_on.send(piece).await.is_ok()
            {}
        };
        let folder = self.clone();
        let writing = blocking(move || folder.write_pieces(&manifest, held, arrived).map(|()| manifest));
        // Errors of the transfer itself are all of the kind `Other`.
        let is_from_disk = |error: &io::Error| error.kind() != io::ErrorKind::Other;
        let written = tokio::join!(fetching, writing).1;
        written.map_err(
            |error| if is_from_disk(&error) { io::Error::new(io::ErrorKind::StorageFull, error) } else { error },
        )
    }

    fn write_pieces(
        &self,
        manifest: &CheckpointManifest,
        held: Vec<Extent>,
        mut pieces: mpsc::Receiver<io::Result<Bytes>>,
    ) -> io::Result<()> {
        let _writing = self.lock();
        let began = Instant::now();
        let missing = missing_extents(manifest.extents(), held);
        let bytes = missing.iter().map(|extent| extent.bytes as u64).sum();
        fs::create_dir_all(&self.path)?;
        self.delete_broken_manifests()?;
        self.make_room(manifest, bytes)?;
        for extents in missing.chunk_by(|this, that| this.file == that.file) {
            let mut file = self.open_for_writing(extents[0].file)?;
            for extent in extents {
                let piece = pieces.blocking_recv().ok_or_else(|| io::Error::other("its transfer ended early"))??;
                if !is_intact(*extent, &piece) {
                    return Err(io::Error::other("a piece of it arrived damaged"));
                }
                file.write_at(extent.offset, &piece)?;
            }
            file.finish()?;
        }
        self.commit(manifest)?;
        tracing::info!("fetched {} MB of {} in {:.1?}", bytes / 1_000_000, manifest.part.checkpoint, began.elapsed());
        Ok(())
    }

    /// Deletes the other checkpoints, unless the disk has room for the `incoming` part's `bytes` beside them, and for a
    /// quarter more. While there is room they are kept, since the sender may fail before the transfer ends.
    fn make_room(&self, incoming: &CheckpointManifest, bytes: u64) -> io::Result<()> {
        if check_room(&self.path, bytes + bytes / 4).is_err() {
            // A process that rescales loads several parts of one checkpoint.
            let siblings = self.manifests().filter(|other| other.part.checkpoint == incoming.part.checkpoint);
            let kept = siblings.flat_map(|other| other.file_names()).chain(incoming.file_names()).collect_vec();
            self.delete_all_but(&kept.iter().collect());
        }
        check_room(&self.path, bytes)
    }

    /// Deletes the manifests that lack a file. A transfer may bring that file back with only some of their pieces.
    fn delete_broken_manifests(&self) -> io::Result<()> {
        let files = self.data_file_bytes();
        let mut broken = self.manifests().filter(|it| it.extents().any(|extent| !files.contains_key(&extent.file)));
        broken.try_for_each(|manifest| fs::remove_file(self.path.join(manifest.part.name())))
    }

    /// The manifests in the folder that can be read.
    fn manifests(&self) -> impl Iterator<Item = CheckpointManifest> {
        self.names().filter_map(|name| Some(self.manifest(PartId::from_name(&name)?).ok()?.1))
    }
}

/// Those of `extents` that are not `held`, file by file and in the order of their offsets.
fn missing_extents<'a>(extents: impl Iterator<Item = &'a Extent>, held: Vec<Extent>) -> Vec<Extent> {
    let held = HashSet::<Extent>::from_iter(held);
    let missing = extents.filter(|extent| !held.contains(extent)).copied();
    missing.sorted_by_key(|extent| (extent.file.0, extent.offset)).dedup().collect()
}
