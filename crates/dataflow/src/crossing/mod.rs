//! Carries rows between cells, as parcels that may come late, early, twice, and from either twin.
//!
//! ```text
//! sinks ─▶ collector ─▶ outgoing ══ parcels ══▶ incoming ─┬─▶ workers, for a node
//!                                                         └─▶ report, for a view
//! ```
//!
//! Rows cross in *strands*. At every tick, each cell that feeds a strand sends one *load*, often empty, to each cell that
//! reads it, and a reader goes on once it has a load from them all. So a slow strand holds back no other.
//!
//! Invariant: a load follows from the log, its sender, its strand and its time. Twins' loads may list their rows
//! differently, so a load is taken whole from one of them.

mod incoming;
mod outgoing;

use std::sync::{Weak, mpsc};

use deltaflow_model::{Chunk, CommitTime, ViewId};
use deltaflow_plan::NodeId;
use serde::{Deserialize, Serialize};

pub(crate) use self::incoming::Incoming;
pub(crate) use self::outgoing::Outgoing;
use crate::PIECE_ROWS;
use crate::collector::Event;

/// Some of what one cell has for another at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub from: usize,
    pub time: CommitTime,
    loads: Vec<(Strand, Load)>,
}

/// Takes parcels for an engine, on any thread, and drops them once the engine is gone.
#[derive(Clone, Default)]
pub struct Inbox(pub(crate) Weak<mpsc::Sender<Vec<Event>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Strand {
    /// The input of a node.
    Node(NodeId),
    /// A view's changes, on the way to its front.
    View(ViewId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub(crate) rows: Vec<Chunk>,
    /// Only a view has any.
    pub(crate) errors: Vec<Chunk>,
}

impl Inbox {
    pub fn put(&self, parcel: Parcel) {
        self.0.upgrade().inspect(|events| drop(events.send(vec![Event::Parcel(parcel)])));
    }
}

/// The same rows in fewer chunks, none of them huge.
pub(crate) fn coalesce(chunks: &[Chunk]) -> impl Iterator<Item = Chunk> {
    let mut rest = chunks;
    std::iter::from_fn(move || {
        let (mut count, mut rows) = (0, 0);
        while count < rest.len() && rows < 4 * PIECE_ROWS {
            (count, rows) = (count + 1, rows + rest[count].len());
        }
        rest.split_off(..count).filter(|parts| !parts.is_empty()).map(Chunk::concat)
    })
}
