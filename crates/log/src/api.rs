//! What gateways, cells and the program call.
#![allow(unused, clippy::todo)]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Chunk, CommitTime, Error, EventTime, Op, Result, TableId};
use deltaflow_plan::{Catalog, CatalogChange};
use serde::{Deserialize, Serialize};

use crate::{BlobStore, Clock, TickIndex, TickStore};

/// The two stores that hold a log. Cheap to clone.
#[derive(Clone)]
pub struct Log {
    pub blobs: Arc<dyn BlobStore>,
    pub ticks: Arc<dyn TickStore>,
}

impl Log {
    /// Opens or creates a log in a local folder, which no other process may be using.
    pub fn open(folder: &Path) -> Result<Self> {
        todo!()
    }
    /// Reads the ticks that follow `position`. The reader fails with `HistoryGone` if they have been trimmed.
    pub fn read_after(&self, position: Position) -> Reader {
        todo!()
    }
    /// The tables as of a position at least a minute of running time old, or the very start of a young log.
    pub async fn base(&self) -> Result<Base> {
        todo!()
    }
}

/// A point between two ticks. The default is the start of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// The index of the next tick.
    pub next: TickIndex,
    /// The time of the last tick.
    pub time: CommitTime,
    /// For how long the log has been ticking, outages left out.
    pub running: Duration,
    pub catalog: Arc<Catalog>,
}

/// One tick. Its batches apply in order, to the tables of the catalog before it; then the catalog changes.
pub struct Tick {
    /// Where the log stands after it.
    pub position: Position,
    pub batches: Vec<(TableId, Op, Chunk)>,
    pub change: Option<Arc<CatalogChange>>,
}

pub struct Reader;
impl Reader {
    /// Waits for the next tick, through any outage. Cancel safe. Errors are final: `HistoryGone`, `Damaged`, `UnknownVersion`.
    pub async fn next(&mut self) -> Result<Tick> {
        todo!()
    }
    /// The next tick, if it has been fetched already.
    pub fn try_next(&mut self) -> Result<Option<Tick>> {
        todo!()
    }
}

/// Every table's content at a position.
pub struct Base {
    pub position: Position,
}
impl Base {
    /// Batches which, applied in order to empty tables, give that content, and perhaps some expired rows.
    pub async fn next(&mut self) -> Result<Option<(TableId, Op, Chunk)>> {
        todo!()
    }
}

/// Gives stamps, or stands by to. Also folds and trims the log. Stops when dropped.
pub struct Sequencer;
impl Sequencer {
    /// Of several sequencers, that of the lowest `rank` (from 0) is the first to step in.
    pub fn start(log: Log, clock: Arc<dyn Clock>, rank: u32) -> Self {
        todo!()
    }
    /// A link to this sequencer alone, from the same process.
    pub fn link(&self) -> Link {
        todo!()
    }
    /// Resolves if the log is damaged or unwritable for good. The process should then exit.
    pub async fn failed(&self) -> Error {
        todo!()
    }
}

/// The way to every sequencer. Cheap to clone.
#[derive(Clone)]
pub struct Link;

/// Tells the sequencers how a cell is doing, until dropped. None of its calls block.
pub struct Progress;
impl Progress {
    pub fn start(link: Link) -> Self {
        todo!()
    }
    /// The cell has applied every tick before `next`. Input is held back when the fastest cell lags.
    pub fn applied(&self, next: TickIndex) {
        todo!()
    }
    /// Keeps the ticks from `next` on, and the base at `next` if there is one, in place of what was kept before.
    pub fn keep_from(&self, next: TickIndex) {
        todo!()
    }
}

/// A gateway's end of the log. Cheap to clone.
#[derive(Clone)]
pub struct Writer;
impl Writer {
    /// Returns at once. Calls fail with `Unavailable` if the log can't be reached within a few seconds.
    pub fn start(log: Log, link: Link) -> Self {
        todo!()
    }
    /// Errors: `SequenceConflict`, `AlreadyApplied`, `UndefinedTable`, `Overloaded`, `DiskFull`, and `Unavailable` (in doubt).
    pub async fn submit(&self, batch: Batch) -> Result<Receipt> {
        todo!()
    }
    /// Applies every row at one stamp, or none, as SQL must: a late or early row is an error.
    pub async fn transact(&self, writes: Vec<(TableId, Op, Chunk)>) -> Result<CommitTime> {
        todo!()
    }
    /// Applies `change` if the catalog is still at its version, and returns the position after it. `None`: bind again.
    pub async fn change_catalog(&self, change: CatalogChange) -> Result<Option<Position>> {
        todo!()
    }
    /// The latest position that this process has heard of, which may be stale.
    pub fn latest(&self) -> Position {
        todo!()
    }
    /// A position at or after everything that was acknowledged or declared, anywhere, before this call.
    pub async fn head(&self) -> Result<Position> {
        todo!()
    }
}

pub struct Batch {
    pub table: TableId,
    pub op: Op,
    /// The well-formed rows, in the order sent, with all of the table's columns.
    pub rows: Chunk,
    /// The rows left out of `rows`, by rising index in the request.
    pub malformed: Vec<Refusal>,
    pub origin: Option<Origin>,
}

/// What makes a batch safe to resend.
pub struct Origin {
    pub producer: String,
    pub sequence: i64,
    /// A hash of the request's body. The table and the operation are mixed in for you.
    pub digest: u64,
}

/// If `accepted` is 0, nothing was applied and the sequence is still free.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub time: CommitTime,
    pub order: u32,
    pub accepted: usize,
    /// Malformed, late and early rows, by rising index in the request.
    pub refused: Vec<Refusal>,
    pub duplicate: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub row: usize,
    pub error: Error,
}

/// No row with an event time at or before this is accepted after `complete`, into a table with this `lateness`.
pub fn sealed(complete: CommitTime, lateness: Duration) -> EventTime {
    todo!()
}
