//! Chains each tick to the one before it by a hash, so that a witness never splices two histories.
//!
//! Invariant: a sequencer proposes a tick only after it has read the one before, so a tick's link proves which tick
//! stood at the index before. The first tick of a log has no link, and nor has any tick of cluster version 1.
//!
//! The link goes with the tick's content, and leaves its layout where every release looks for it. A release that cannot
//! read the link thus learns that the cluster's version is beyond it.

use bytes::Bytes;
use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::content_of_tick;

const FORMAT: Format = Format::tagged("chained tick");

/// What a tick says of the history that it continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainLink {
    /// The hash of the tick at which the chain began. It tells two logs apart even if they have no index in common.
    pub(super) log: u64,
    /// The hash of the tick before.
    previous: u64,
}

impl ChainLink {
    /// The link for the tick that follows the `stored` one.
    pub(crate) fn after(stored: &[u8]) -> Self {
        let previous = xxh3_64(stored);
        Self { log: Self::of(stored).map_or(previous, |link| link.log), previous }
    }

    /// The link of a stored tick, if it has one.
    pub(super) fn of(stored: &[u8]) -> Option<Self> {
        split(&content_of_tick(stored)?).map(|(link, _)| link)
    }

    /// The content that is stored for `tick` with this link.
    pub(crate) fn attach(self, tick: Bytes) -> Bytes {
        FORMAT.encode(&(self, tick))
    }
}

/// The link and the tick in a stored tick's `content`, if it has a link.
pub(crate) fn split(content: &[u8]) -> Option<(ChainLink, Bytes)> {
    FORMAT.decode(content).ok()
}

/// The tick in a stored tick's `content`.
pub(crate) fn without_link(content: Bytes) -> Bytes {
    split(&content).map_or(content, |(_, tick)| tick)
}

/// Whether `next` may directly follow `previous`.
pub(crate) fn may_follow(previous: &[u8], next: &[u8]) -> bool {
    match ChainLink::of(next) {
        Some(link) => link.previous == xxh3_64(previous),
        None => ChainLink::of(previous).is_none(),
    }
}
