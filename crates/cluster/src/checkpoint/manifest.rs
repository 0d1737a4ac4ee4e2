//! The format of a checkpoint on disk.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{EncodedRows, SavedBackfills, TraceId};
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, ViewId};
use deltaflow_state::{Extent, FileId, StatePiece, Stored, StoredState};
use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};

use super::{CheckpointId, Incarnation, PartId};
use crate::exchange::ChunkMessages;
use crate::feed::{Outline, Update};

pub(super) const PIECE: Format = Format::new("checkpoint piece", 10);
pub(super) const MANIFEST: Format = Format::tagged("checkpoint manifest");

/// Describes one process's part of a checkpoint, and says where in the data files each piece of it lies.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointManifest {
    pub(super) state_version: u32,
    pub(super) part: PartId,
    /// The state of each worker thread.
    pub(super) state: StoredState<TraceId>,
    /// How far the sliced backfills have got, which is the same for every worker.
    pub(super) backfills: SavedBackfills,
    pub(super) head: Option<StoredHead>,
}

/// The stored form of a [`CheckpointHead`](super::CheckpointHead).
#[derive(Serialize, Deserialize)]
pub(super) struct StoredHead {
    pub(super) place: Place,
    pub(super) pool: usize,
    pub(super) build: Build,
    pub(super) position: Position,
    pub(super) views: Vec<StoredView>,
    pub(super) released: Vec<CommitTime>,
    pub(super) messages: Vec<Stored>,
}

/// The stored form of one view's history.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredView {
    pub(super) id: ViewId,
    pub(super) outline: Outline,
    pub(super) base: Stored,
    /// The view's updates, in the groups in which successive checkpoints wrote them. The first group may begin with
    /// updates that the history has since trimmed.
    pub(super) stretches: Vec<Stored>,
    /// The runs of the base, and then those of the updates that have not been trimmed.
    pub(super) runs: Vec<Stored>,
}

/// The unit in which a checkpoint is checksummed, sent to another node, and decoded.
#[derive(Serialize, Deserialize)]
pub(crate) enum CheckpointPiece {
    State(StatePiece),
    Updates(Vec<Arc<Update>>),
    Messages(ChunkMessages),
    /// Consecutive blocks of one of a view's runs.
    Rows(Vec<EncodedRows>),
}

impl CheckpointManifest {
    /// The extents of all pieces, in the order in which loading needs them: state, views and outbox chunks.
    pub(super) fn extents(&self) -> impl Iterator<Item = &Extent> {
        let views = self
            .head
            .iter()
            .flat_map(|head| &head.views)
            .flat_map(|view| std::iter::once(&view.base).chain(&view.stretches).chain(&view.runs));
        let messages = self.head.iter().flat_map(|head| &head.messages);
        self.state.extents().chain(views.chain(messages).flatten())
    }

    /// The names of the manifest and of the data files that it points into.
    pub(super) fn file_names(&self) -> Vec<String> {
        let files: HashSet<FileId> = self.extents().map(|extent| extent.file).collect();
        files.into_iter().map(FileId::name).chain([self.part.name()]).collect()
    }
}

/// Whether `piece`, which is all the bytes of an `extent`, passes every checksum.
pub(super) fn is_intact(extent: Extent, piece: &[u8]) -> bool {
    if piece.len() != extent.bytes {
        return false;
    }
    match piece.split_at(extent.bytes - extent.body_bytes) {
        (envelope, []) => PIECE.open(envelope).is_ok(),
        (envelope, bodies) => matches!(PIECE.decode(envelope), Ok(CheckpointPiece::State(it)) if it.matches(bodies)),
    }
}

impl PartId {
    /// The id of one `process`'s part of a partial checkpoint. It is that of a part beyond the last, so no replica takes it
    /// for part of a whole checkpoint.
    pub(crate) fn partial(checkpoint: CheckpointId, process: usize) -> Self {
        Self { checkpoint, process: checkpoint.by.processes + process }
    }

    pub(crate) fn is_partial(self) -> bool {
        self.process >= self.checkpoint.by.processes
    }

    /// The file name of the part's manifest. It holds enough to choose among checkpoints without reading any.
    pub(super) fn name(self) -> String {
        let CheckpointId { time, by: Incarnation { nonce, processes, threads } } = self.checkpoint;
        let extension = if self.is_partial() { "partial" } else { "manifest" };
        format!("{time}-{nonce}-{processes}-{threads}-{}.{extension}", self.process)
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        let numbers = name
            .strip_suffix(".manifest")
            .or(name.strip_suffix(".partial"))?
            .split('-')
            .map(|number| number.parse().ok());
        let [time, nonce, processes, threads, process] = numbers.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
        let by = Incarnation { nonce, processes: processes as usize, threads: threads as usize };
        Some(Self { checkpoint: CheckpointId { time: CommitTime(time), by }, process: process as usize })
    }
}

impl fmt::Display for CheckpointId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the checkpoint at {}", self.time)
    }
}
