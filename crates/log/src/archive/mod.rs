//! Keeps the log bounded.

use deltaflow_model::Result;

use crate::entry::Archive;
use crate::segment::Write;
use crate::sequencer::Ledger;
use crate::{Log, Position, TickIndex};

pub(crate) const SNAPSHOTS: &str = "snapshots";

#[derive(Default)]
pub(crate) struct Manifest {
    pub position: Position,
}

pub(crate) struct Archivist;

impl Archivist {
    pub(crate) fn start(_: Log) -> Self {
        Self
    }

    pub(crate) fn pin(&self, _: Option<TickIndex>) {}

    pub(crate) async fn offer(&mut self) -> Archive {
        std::future::pending().await
    }
}

/// Every table's content at a position.
pub struct Base {
    pub position: Position,
}

impl Base {
    /// Batches which, applied in order to empty tables, give that content, and perhaps some expired rows.
    pub async fn next(&mut self) -> Result<Option<Write>> {
        Ok(None)
    }
}

impl Log {
    /// The tables as of a position at least a minute of running time old, or the very start of a young log.
    pub async fn base(&self) -> Result<Base> {
        Ok(Base { position: Position::default() })
    }

    pub(crate) async fn last_manifest(&self) -> Result<Manifest> {
        Ok(Manifest::default())
    }

    pub(crate) async fn last_fold(&self) -> Result<(Manifest, Ledger)> {
        Ok(Default::default())
    }
}
