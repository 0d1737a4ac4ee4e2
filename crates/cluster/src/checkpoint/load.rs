//! Loads a checkpoint part.
//!
//! A part that is on another node is first copied to this one's folder.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{BufferPool, MemoryBudget, RowStore, STATE_VERSION, SortedRun, SortedRunBuilder, WorkerState};
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::ViewId;
use deltaflow_model::containment::contain;
use deltaflow_state::{Stored, cut_short};
use futures::TryStreamExt;

use super::decoding::DecodedPieces;
use super::folder::{CheckpointFolder, OpenPart};
use super::manifest::{CheckpointManifest, CheckpointPiece, MANIFEST, StoredHead, StoredView};
use super::transfer::Download;
use super::warming::warm;
use super::{CheckpointHead, CheckpointLedger, CheckpointPart, PartId};
use crate::exchange::{ChunkMessages, OutboxChunk, OutboxSnapshot};
use crate::feed::{History, Update, are_too_many_to_stay_loose};
use crate::threads::blocking;

/// A checkpoint part whose manifest has been read and checked, and whose pieces have yet to be loaded.
pub(crate) struct PartLoader {
    folder: Arc<CheckpointFolder>,
    manifest: CheckpointManifest,
    source: PieceSource,
}

/// Where the pieces of a part come from.
enum PieceSource {
    Folder(OpenPart),
    OtherNode(Download),
}

/// Builds a checkpoint part from its decoded pieces, which arrive in the order of [`CheckpointManifest::extents`].
struct Assembly {
    pieces: DecodedPieces,
    memory: Arc<MemoryBudget>,
    folder: Arc<CheckpointFolder>,
    ledger: CheckpointLedger,
    /// How many updates of views have been loaded.
    update_count: usize,
}

impl PartLoader {
    /// Reads the manifest from the `download`, or without one from the `folder`, and checks that it describes `part` in
    /// the current state version.
    pub(crate) async fn begin(
        folder: &Arc<CheckpointFolder>,
        part: PartId,
        download: Option<Download>,
    ) -> io::Result<Self> {
        let (sealed, source) = match download {
            Some(mut download) => {
                (download.pieces.try_next().await?.ok_or_else(cut_short)?, PieceSource::OtherNode(download))
            }
            None => folder.open_to_load(part).await.map(|part| (part.manifest.clone(), PieceSource::Folder(part)))?,
        };
        let manifest: CheckpointManifest =
            blocking(move || MANIFEST.decode(&sealed)).await.map_err(io::Error::other)?;
        if manifest.state_version != STATE_VERSION {
            let found = manifest.state_version;
            return Err(io::Error::other(format!("its state is of version {found}, not {STATE_VERSION}")));
        }
        if manifest.part != part {
            return Err(io::Error::other("it is not what its name says"));
        }
        Ok(Self { folder: folder.clone(), manifest, source })
    }

    /// The shard and build that took the checkpoint, and its position in the log. Only the first process's part has
    /// them.
    pub(crate) fn origin(&self) -> Option<(Place, usize, Build, &Position)> {
        self.manifest.head.as_ref().map(|head| (head.place, head.pool, head.build, &head.position))
    }

    /// Loads the rest of the part, and returns it with a record of where its pieces are stored.
    pub(crate) async fn finish(self, memory: Arc<MemoryBudget>) -> io::Result<(CheckpointPart, CheckpointLedger)> {
        let Self { folder, manifest, source } = self;
        let (manifest, part) = match source {
            PieceSource::Folder(part) => (manifest, part),
            PieceSource::OtherNode(download) => {
                let manifest = folder.receive(manifest, download).await?;
                let part = folder.open_to_load(manifest.part).await?;
                (manifest, part)
            }
        };
        warm(&folder.path, manifest.extents(), &memory);
        let pieces = DecodedPieces::of(part);
        let assembly = Assembly { pieces, memory, folder, ledger: CheckpointLedger::default(), update_count: 0 };
        blocking(move || assembly.part(manifest)).await
    }

    /// Copies the rest of the part to this node's folder, if it is on another node.
    pub(crate) async fn store(self) -> io::Result<()> {
        let PieceSource::OtherNode(download) = self.source else { return Ok(()) };
        self.folder.receive(self.manifest, download).await.map(drop)
    }
}

impl Assembly {
    fn part(mut self, manifest: CheckpointManifest) -> io::Result<(CheckpointPart, CheckpointLedger)> {
        self.ledger.note_files(&manifest);
        let next_piece = || match self.pieces.next()? {
            CheckpointPiece::State(piece) => Ok(piece),
            _ => Err(cut_short()),
        };
        let workers = manifest.state.load(next_piece, &self.memory, &self.folder.leases, &mut self.ledger.pieces)?;
        let worker = |traces| WorkerState { traces, rescaling: None, backfills: manifest.backfills.clone() };
        let workers = workers.into_iter().map(worker).collect();
        let head = manifest.head.map(|head| self.head(head)).transpose()?;
        Ok((CheckpointPart { workers, head }, self.ledger))
    }

    fn head(
        &mut self,
        StoredHead { place, pool, build, position, views, released, messages }: StoredHead,
    ) -> io::Result<CheckpointHead> {
        let views = views.into_iter().map(|view| self.view(view)).collect::<io::Result<_>>()?;
        let buffers = BufferPool::for_shard_exchange(&self.memory);
        let chunks = messages.iter().map(|stored| self.messages(stored, &buffers)).collect::<io::Result<_>>()?;
        Ok(CheckpointHead { place, pool, build, position, views, messages: OutboxSnapshot { released, chunks } })
    }

    fn messages(&mut self, stored: &Stored, pool: &Arc<BufferPool<ChunkMessages>>) -> io::Result<Arc<OutboxChunk>> {
        let CheckpointPiece::Messages(messages) = self.pieces.next()? else { return Err(cut_short()) };
        let chunk = OutboxChunk::new(messages, pool);
        self.ledger.pieces.note(&chunk, stored);
        Ok(chunk)
    }

    fn view(&mut self, view: StoredView) -> io::Result<(ViewId, History)> {
        let base = self.updates(&view.base)?.pop().ok_or_else(cut_short)?;
        let stretches = view.stretches.iter().map(|stretch| self.updates(stretch)).collect::<io::Result<Vec<_>>>()?;
        let updates = stretches.into_iter().flatten().filter(|update| update.time() > view.outline.since).collect();
        let mut history = History { outline: view.outline, base, bundles: VecDeque::new(), updates };
        let mut runs = view.runs.iter().map(|run| self.sorted_run(run)).collect::<io::Result<Vec<_>>>()?.into_iter();
        let is_whole = history.base_and_updates().all(|update| update.attach_runs(&mut runs));
        is_whole.then_some(()).ok_or_else(cut_short)?;
        // The feed would bundle the histories only once all of them have been loaded.
        self.update_count += history.updates.len();
        if are_too_many_to_stay_loose(self.update_count, &self.memory) {
            history.bundle();
        }
        Ok((view.id, history))
    }

    fn sorted_run(&mut self, stored: &Stored) -> io::Result<Arc<SortedRun>> {
        let mut run = SortedRunBuilder::new(&RowStore::new(&self.memory));
        for _ in stored {
            let CheckpointPiece::Rows(blocks) = self.pieces.next()? else { return Err(cut_short()) };
            contain(|| blocks.into_iter().for_each(|block| run.push_encoded(block))).map_err(io::Error::other)?;
        }
        let run = run.finish();
        self.ledger.pieces.note(&run, stored);
        Ok(run)
    }

    fn updates(&mut self, stored: &Stored) -> io::Result<Vec<Arc<Update>>> {
        let CheckpointPiece::Updates(updates) = self.pieces.next()? else { return Err(cut_short()) };
        updates.last().ok_or_else(cut_short)?;
        self.ledger.note_updates(&updates, stored);
        Ok(updates)
    }
}
