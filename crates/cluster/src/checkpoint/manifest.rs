//! The form of a checkpoint on disk.

use std::fmt;
use std::sync::Arc;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{PageBlock, TraceId};
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, ViewId};
use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};

use super::{CheckpointId, Incarnation, PartId};
use crate::exchange::OutboxChunk;
use crate::feed::{Outline, Update};

pub(super) const PIECE: Format = Format::new("checkpoint piece", 5);
pub(super) const MANIFEST: Format = Format::new("checkpoint manifest", 10);

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointManifest {
    pub(super) state_version: u32,
    pub(super) part: PartId,
    /// For each worker, each trace's runs.
    pub(super) workers: Vec<Vec<(TraceId, Vec<Stored>)>>,
    pub(super) head: Option<StoredHead>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredHead {
    pub(super) place: Place,
    pub(super) build: Build,
    pub(super) position: Position,
    pub(super) views: Vec<StoredView>,
    pub(super) released: Vec<CommitTime>,
    pub(super) messages: Vec<Stored>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredView {
    pub(super) id: ViewId,
    pub(super) outline: Outline,
    pub(super) base: Stored,
    /// Its updates, as successive checkpoints found them. The first may begin with some that are forgotten by now.
    pub(super) stretches: Vec<Stored>,
}

/// Where the pieces of one run, base or stretch lie.
pub(super) type Stored = Vec<Extent>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    pub(super) file: FileId,
    pub(super) offset: u64,
    pub(super) bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct FileId(pub(super) u64);

/// The unit that is checksummed, sent to another node, and decoded on a thread of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum CheckpointPiece {
    Pages(PageBlock),
    Updates(Vec<Arc<Update>>),
    Messages(Arc<OutboxChunk>),
}

impl CheckpointManifest {
    /// In the order that loading wants them.
    pub(super) fn extents(&self) -> impl Iterator<Item = &Extent> {
        let views = self
            .head
            .iter()
            .flat_map(|head| &head.views)
            .flat_map(|view| std::iter::once(&view.base).chain(&view.stretches));
        self.page_extents().chain(views.chain(self.head.iter().flat_map(|head| &head.messages)).flatten())
    }

    pub(super) fn page_extents(&self) -> impl Iterator<Item = &Extent> {
        self.workers.iter().flatten().flat_map(|(_, runs)| runs).flatten()
    }
}

impl FileId {
    pub(super) fn name(self) -> String {
        format!("{:016x}.data", self.0)
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        u64::from_str_radix(name.strip_suffix(".data")?, 16).ok().map(Self)
    }
}

impl PartId {
    /// The name of its manifest, which says all that is needed to choose among checkpoints without reading any.
    pub(super) fn name(self) -> String {
        let CheckpointId { time, by: Incarnation { nonce, processes, threads } } = self.checkpoint;
        format!("{time}-{nonce}-{processes}-{threads}-{}.manifest", self.process)
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        let numbers = name.strip_suffix(".manifest")?.split('-').map(|number| number.parse().ok());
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
