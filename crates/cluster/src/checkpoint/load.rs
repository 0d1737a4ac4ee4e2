//! Loads a checkpoint part, checking and decoding its pieces on several threads.
//!
//! A part that is on another node is first copied to this one's folder.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::Build;
use deltaflow_dataflow::{BufferPool, MemoryBudget, RowStore, STATE_VERSION, SortedRun, SortedRunBuilder, WorkerState};
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::ViewId;
use deltaflow_model::containment::contain;
use deltaflow_state::{Stored, cut_short};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;

use super::folder::{CheckpointFolder, PieceStream};
use super::manifest::{CheckpointManifest, CheckpointPiece, MANIFEST, PIECE, StoredHead, StoredView};
use super::transfer::Download;
use super::{CheckpointHead, CheckpointLedger, CheckpointPart, PartId};
use crate::exchange::{ChunkMessages, OutboxChunk, OutboxSnapshot};
use crate::feed::{History, Update, are_too_many_to_stay_loose};
use crate::threads::{blocking, spawn_critical};

/// The number of decoder threads, which take the pieces in turn. With a task for each piece the runtime started
/// hundreds of threads, whose heaps took more memory than the state.
const LANES: usize = 4;
const PIECES_IN_LANE: usize = 8;

/// The output of one decoder thread.
type DecoderLane = mpsc::Receiver<io::Result<CheckpointPiece>>;

/// A checkpoint part whose manifest has been read and checked, and whose pieces have yet to be loaded.
pub(crate) struct PartLoader {
    folder: Arc<CheckpointFolder>,
    manifest: CheckpointManifest,
    source: PieceSource,
}

/// Where the pieces of a part come from.
enum PieceSource {
    Folder(PieceStream),
    OtherNode(Download),
}

/// Builds a checkpoint part from its decoded pieces, which arrive in the order of [`CheckpointManifest::extents`].
struct Assembly {
    /// The decoder threads' outputs, rotated so that the first always has the next piece.
    lanes: VecDeque<DecoderLane>,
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
        let mut source = match download {
            Some(download) => PieceSource::OtherNode(download),
            None => PieceSource::Folder(folder.read(part).await?),
        };
        let (PieceSource::Folder(pieces) | PieceSource::OtherNode(Download { pieces, .. })) = &mut source;
        let sealed = pieces.try_next().await?.ok_or_else(cut_short)?;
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
        let (manifest, mut pieces) = match source {
            PieceSource::Folder(pieces) => (manifest, pieces),
            PieceSource::OtherNode(download) => {
                let manifest = folder.receive(manifest, download).await?;
                let pieces = folder.read(manifest.part).await?.skip(1).boxed();
                (manifest, pieces)
            }
        };
        let (inlets, lanes): (Vec<_>, _) = (0..LANES).map(|_| open_lane()).unzip();
        let dealing = async move {
            for inlet in inlets.iter().cycle() {
                let Some(piece) = pieces.next().await else { break };
                if inlet.send(piece).await.is_err() {
                    break;
                }
            }
        };
        let assembly = Assembly { lanes, memory, folder, ledger: CheckpointLedger::default(), update_count: 0 };
        tokio::join!(dealing, blocking(move || assembly.part(manifest))).1
    }
}

impl Assembly {
    fn part(mut self, manifest: CheckpointManifest) -> io::Result<(CheckpointPart, CheckpointLedger)> {
        self.ledger.note_files(&manifest);
        let next_piece = || match next_piece(&mut self.lanes)? {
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
        let CheckpointPiece::Messages(messages) = self.piece()? else { return Err(cut_short()) };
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
            let CheckpointPiece::Rows(blocks) = self.piece()? else { return Err(cut_short()) };
            contain(|| blocks.into_iter().for_each(|block| run.push_encoded(block))).map_err(io::Error::other)?;
        }
        let run = run.finish();
        self.ledger.pieces.note(&run, stored);
        Ok(run)
    }

    fn updates(&mut self, stored: &Stored) -> io::Result<Vec<Arc<Update>>> {
        let CheckpointPiece::Updates(updates) = self.piece()? else { return Err(cut_short()) };
        updates.last().ok_or_else(cut_short)?;
        self.ledger.note_updates(&updates, stored);
        Ok(updates)
    }

    fn piece(&mut self) -> io::Result<CheckpointPiece> {
        next_piece(&mut self.lanes)
    }
}

fn next_piece(lanes: &mut VecDeque<DecoderLane>) -> io::Result<CheckpointPiece> {
    let piece = lanes[0].blocking_recv();
    lanes.rotate_left(1);
    piece.ok_or_else(cut_short)?
}

/// Starts a thread that decodes pieces in order, until its input or its output is dropped.
fn open_lane() -> (mpsc::Sender<io::Result<Bytes>>, DecoderLane) {
    let (inlet, mut sealed) = mpsc::channel(PIECES_IN_LANE);
    let (decoded, lane) = mpsc::channel(PIECES_IN_LANE);
    let decode = |piece: io::Result<Bytes>| PIECE.decode(&piece?).map_err(io::Error::other);
    spawn_critical("decoder", move || {
        while let Some(piece) = sealed.blocking_recv()
            && decoded.blocking_send(decode(piece)).is_ok()
        {}
    });
    (inlet, lane)
}
