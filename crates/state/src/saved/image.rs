//! What a checkpoint takes of state, and the form in which it stores that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::extent::{Extent, Stored};
use super::finder::{PageIndexes, SavedStripe};
use super::page_block::PageHeaders;
use crate::run::Run;
use crate::run::pending::PendingRun;
use crate::stream::NumberedImage;
use crate::table::TableImage;

/// The content of one arrangement as of one time, which any thread can save. The default is empty.
#[derive(Clone, Default)]
pub struct StateImage {
    runs: Vec<Arc<Run>>,
    /// A run that follows the others, and may have yet to be made.
    pub(crate) pending: Option<PendingRun>,
    /// In place of `runs`, the key table that makes them when they are first wanted, so that its worker does not.
    pub(super) table: Option<TableImage>,
    /// The numbered part of a stream, whose runs follow all the others.
    numbered: Option<NumberedImage>,
}

/// Says where the images of some workers are stored. Each image has an id of the type `Id`, which its owner chooses.
#[derive(Serialize, Deserialize)]
pub struct StoredState<Id> {
    /// For each directory in which runs are listed, where each of its stripes is stored.
    pub(super) directories: Vec<Vec<Stored>>,
    /// For each worker, the runs of each of its images.
    pub(super) workers: Vec<Vec<(Id, Vec<StoredRun>)>>,
}

/// The stored form of one of an arrangement's runs.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredRun {
    pub(super) pages: Stored,
    /// The indexes of the pages, if the run is not listed.
    pub(super) indexes: Stored,
    /// If the run is listed, the position of its directory in the manifest, and its id in that directory.
    pub(super) listed_in: Option<(usize, u64)>,
}

/// The unit in which state is checksummed, sent to another node, and decoded.
#[derive(Serialize, Deserialize)]
pub struct StatePiece(pub(super) PieceContent);

#[derive(Serialize, Deserialize)]
pub(super) enum PieceContent {
    /// The headers of a block of pages. Their bodies follow the piece in the file, outside its envelope.
    Pages(PageHeaders),
    Indexes(PageIndexes),
    Stripe(SavedStripe),
}

impl StateImage {
    pub(crate) fn of_table(table: TableImage) -> Self {
        Self { table: Some(table), ..Self::default() }
    }

    pub(crate) fn with_numbered(self, numbered: NumberedImage) -> Self {
        Self { numbered: Some(numbered), ..self }
    }

    /// The runs, oldest first. Only this crate and tests of the file format have a use for them.
    pub fn into_runs(mut self) -> Vec<Arc<Run>> {
        self.runs.extend(self.pending.and_then(|pending| pending.make()));
        self.runs.extend(self.numbered.into_iter().flat_map(NumberedImage::into_runs));
        self.table.map_or(self.runs, |table| table.runs())
    }
}

impl From<Vec<Arc<Run>>> for StateImage {
    fn from(runs: Vec<Arc<Run>>) -> Self {
        Self { runs, ..Self::default() }
    }
}

impl<Id> StoredState<Id> {
    /// The extents of all pieces, in the order in which loading needs them.
    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        let runs = self.workers.iter().flatten().flat_map(|(_, runs)| runs).flat_map(|run| [&run.pages, &run.indexes]);
        self.directories.iter().flatten().chain(runs).flatten()
    }

    /// The size of the pages of each image. An id comes once for each worker.
    pub fn image_bytes(&self) -> impl Iterator<Item = (&Id, u64)> {
        let bytes = |runs: &[StoredRun]| runs.iter().flat_map(|run| &run.pages).map(|it| it.bytes as u64).sum();
        self.workers.iter().flatten().map(move |(id, runs)| (id, bytes(runs)))
    }
}

impl StatePiece {
    /// Whether `bodies` are those that follow this piece in its file, undamaged.
    pub fn matches(&self, bodies: &[u8]) -> bool {
        matches!(&self.0, PieceContent::Pages(headers) if headers.matches(bodies))
    }
}
