//! Bounds the memory of the connections that stay open: PostgreSQL sessions, subscriptions, and HTTP connections between
//! their requests.
//!
//! An HTTP connection that finds no room is still answered, and is then closed. So idle clients can keep no request out.

use deltaflow_memory::{MemoryClass, MemoryTree, NoRoom, Reservation};
use deltaflow_model::{Code, Error, Result};

/// Idle HTTP connections leave one part in this many to sessions and subscriptions, which cannot take turns.
const SPARE_FRACTION: usize = 4;
/// Limited tokens leave one part in this many to administrators.
const ADMIN_FRACTION: usize = 32;
/// Besides that, a limited token leaves free as much as it holds, up to one part in this many.
const OTHER_TOKENS_FRACTION: usize = 8;

/// What an idle connection was measured to take, with its task and its buffers.
pub(crate) const HTTP_BYTES: usize = 22 << 10;
pub(crate) const POSTGRES_BYTES: usize = 64 << 10;
/// About what TLS adds to that.
pub(crate) const TLS_BYTES: usize = 12 << 10;

/// Makes an empty `reservation` hold `bytes` for a session or a subscription, or refuses that.
pub(crate) fn admit(reservation: Reservation, bytes: usize) -> Result<Reservation> {
    let limit_bytes = reservation.limit_bytes();
    let for_others = |held: usize| limit_bytes / ADMIN_FRACTION + held.min(limit_bytes / OTHER_TOKENS_FRACTION);
    let spare_bytes = reservation.holders_other_bytes().map_or(0, for_others);
    reservation.grown(bytes, spare_bytes).map_err(exhausted)
}

/// Reserves `bytes` for a larger buffer, which only makes a connection faster, if half of the room is free.
pub(crate) fn grow_buffer(memory: &MemoryTree, bytes: usize) -> Option<Reservation> {
    memory.optional(MemoryClass::Connections, bytes, memory.limit_bytes(MemoryClass::Connections) / 2).ok()
}

/// Reserves `bytes` for an HTTP connection that would await its next request, if there is room to spare.
pub(crate) fn keep_alive(memory: &MemoryTree, bytes: usize) -> Result<Reservation> {
    let spare_bytes = memory.limit_bytes(MemoryClass::Connections) / SPARE_FRACTION;
    memory.optional(MemoryClass::Connections, bytes, spare_bytes).map_err(exhausted)
}

fn exhausted(_: NoRoom) -> Error {
    Error::new(Code::Overloaded, "this node has as many open connections as fit in its memory")
        .with_hint("Close some, connect to another node, or raise --memory.")
}
