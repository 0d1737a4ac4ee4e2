//! What may be asked of a witness.

use bytes::Bytes;
use deltaflow_log::TickIndex;
use deltaflow_model::CommitTime;
use deltaflow_wire::{Format, Protocol};
use serde::{Deserialize, Serialize};

pub(crate) struct WitnessProtocol;

impl Protocol for WitnessProtocol {
    const FORMAT: Format = Format::new("witness protocol", 1);
    type Request = WitnessRequest;
    type Response = WitnessStatus;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum WitnessRequest {
    /// Answered at once.
    Status,
    /// Answered, with ticks, once the witness has the one at this index or has trimmed it.
    Read(TickIndex),
    /// etcd has chosen this tick.
    Offer(TickIndex, Bytes),
    Trim(TickIndex),
    /// Answered as having caught up only if [`Witness::catch_up`](super::Witness::catch_up) succeeds afresh.
    CatchUp,
}

/// The answer to any request. It speaks only of what is synced to the witness's disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessStatus {
    /// The ticks before this one have been trimmed.
    pub(super) first: TickIndex,
    pub(super) head: TickIndex,
    /// Until it has, `head` may be less than it once was.
    pub(super) has_caught_up: bool,
    pub(super) clock: Option<CommitTime>,
    pub(super) ticks: Vec<Bytes>,
}
