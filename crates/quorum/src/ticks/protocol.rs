//! The requests that a witness serves.

use bytes::Bytes;
use deltaflow_log::TickIndex;
use deltaflow_model::CommitTime;
use deltaflow_wire::{Format, Protocol};
use serde::{Deserialize, Serialize};

use super::voucher::WitnessVoucher;
use crate::ClusterLayout;

pub(crate) struct WitnessProtocol;

impl Protocol for WitnessProtocol {
    const FORMAT: Format = Format::tagged("witness protocol");
    type Request = WitnessRequest;
    type Response = WitnessStatus;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum WitnessRequest {
    /// Asks for the witness's status, which it sends at once.
    Status,
    /// Asks for the ticks from this index on. The witness answers once it holds that tick or has trimmed it.
    Read(TickIndex),
    /// Asks the witness to hold this tick, which etcd has chosen for this index.
    Offer(TickIndex, Bytes),
    /// Asks the witness to drop the ticks before this index.
    Trim(TickIndex),
    /// Runs [`Witness::catch_up`](super::Witness::catch_up). The status says that the witness has caught up only if
    /// that succeeds.
    CatchUp,
    /// Passes on an operator's word that the witness at this address is lost.
    DeclareLost(String),
    /// Says that the sender has seen a tick which the log now lacks. The witness stops, unless this is the id of another log.
    ReportLoss(Option<u64>),
}

/// The response to any request. It describes only what is synced to the witness's disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessStatus {
    /// The ticks before this one have been trimmed.
    pub(super) first: TickIndex,
    /// The index after the last tick that the witness holds.
    pub(super) head: TickIndex,
    /// Whether the witness has caught up since it started. Until it has, `head` may be lower than it once was.
    pub(super) has_caught_up: bool,
    /// The id of the log that the witness holds, if its ticks are chained.
    pub(super) log: Option<u64>,
    /// The time that the witness votes for.
    pub(crate) clock: Option<CommitTime>,
    /// What its machine's wall clock says.
    pub(crate) wall_clock: Option<CommitTime>,
    /// The time that it [keeps](super::kept_time), if it has one yet.
    pub(super) kept_time: Option<CommitTime>,
    /// Release 0.4.0 sent a weaker voucher under another name, which must not be heeded.
    pub(super) term_voucher: Option<WitnessVoucher>,
    /// The latest layout that the witness knows of, which is no earlier than that of any tick that it holds.
    pub(super) layout: ClusterLayout,
    /// The ticks that a read asked for. It is empty for other requests.
    pub(super) ticks: Vec<Bytes>,
}
