//! Bounds the memory of the requests that have begun and have not been answered, apart from their bodies.
//!
//! An HTTP request is charged as soon as its token is known, and a long PostgreSQL message while it arrives. Until an
//! HTTP request has been charged, its connection is either counted as one that stays open, or may be evicted.
//!
//! Invariant: a request is refused or evicted only before any of it has been carried out. One that has been charged is
//! never ended to make room, however long it waits.

use std::net::IpAddr;
use std::sync::Arc;

use deltaflow_memory::{MemoryClass, MemoryTree, Reservation};
use deltaflow_model::{Code, Error, Result};
use tokio_util::sync::CancellationToken;

use crate::unauthenticated::{UnauthenticatedConnection, UnauthenticatedConnections};

/// Batches leave one part in this many to other requests, so that an operator can look into what they are waiting for.
const OTHER_REQUESTS_FRACTION: usize = 16;
/// Limited tokens leave one part in this many to administrators.
const ADMIN_FRACTION: usize = 32;
/// One connection for each this many bytes of the limit may be in the middle of long headers. Each was measured at up to
/// 100 kB, so they add a quarter to the limit. As many again may be strangers', who have yet to show a token.
const BYTES_FOR_EACH_LONG_HEAD: usize = 400 << 10;

/// What an HTTP request was measured to take, beyond an idle connection.
pub(crate) const HTTP_REQUEST_BYTES: usize = 24 << 10;

/// Makes an empty `reservation` hold `bytes` for a request, or refuses it. A limited token must leave as much free as it holds.
pub(crate) fn admit(reservation: Reservation, bytes: usize, is_batch: bool) -> Result<Reservation> {
    let limit_bytes = reservation.limit_bytes();
    let for_other_requests = if is_batch { limit_bytes / OTHER_REQUESTS_FRACTION } else { 0 };
    let for_other_tokens = reservation.holders_other_bytes().map_or(0, |held| limit_bytes / ADMIN_FRACTION + held);
    reservation.grown(bytes, for_other_requests + for_other_tokens).map_err(|_| {
        Error::new(Code::Overloaded, "this node has as many unfinished requests as fit in its memory")
            .with_hint("Send it again shortly, or to another node.")
    })
}

/// The connections that are in the middle of long headers.
pub(crate) struct LongHeads {
    known: Arc<UnauthenticatedConnections>,
    /// These are counted apart, so that a stranger can evict no connection that has shown a token.
    strangers: Arc<UnauthenticatedConnections>,
}

impl LongHeads {
    pub(crate) fn within(memory: &MemoryTree) -> Self {
        let count = memory.limit_bytes(MemoryClass::Requests) / BYTES_FOR_EACH_LONG_HEAD;
        Self { known: UnauthenticatedConnections::new(count), strangers: UnauthenticatedConnections::new(count) }
    }

    /// Counts a connection from `address` that is in the middle of long headers, whose token cannot be known yet. If
    /// there are too many, the oldest of the address that has the most is told through its `evicted` to close.
    pub(crate) fn admit(
        &self,
        address: IpAddr,
        is_stranger: bool,
        evicted: CancellationToken,
    ) -> UnauthenticatedConnection {
        let slots = if is_stranger { &self.strangers } else { &self.known };
        slots.admit_at_once(address, evicted)
    }
}
