//! Bounds the memory of the connections that stay open: PostgreSQL sessions, subscriptions, and HTTP connections between
//! their requests.
//!
//! An HTTP connection that finds no room is still answered, and is then closed. So idle clients can keep no request out.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use deltaflow_model::{Code, Error, Result};

use crate::budget::AccountCharge;

/// Connections may take this fraction of the process's budget, or else [`MIN_LIMIT_BYTES`].
const BUDGET_FRACTION: usize = 4;
const MIN_LIMIT_BYTES: usize = 64 << 20;
/// Idle HTTP connections leave one part in this many to sessions and subscriptions, which cannot take turns.
const SPARE_FRACTION: usize = 4;

/// What an idle connection was measured to take, with its task and its buffers.
pub(crate) const HTTP_BYTES: usize = 22 << 10;
pub(crate) const POSTGRES_BYTES: usize = 64 << 10;
/// About what TLS adds to that.
pub(crate) const TLS_BYTES: usize = 12 << 10;

/// The count of what open connections take, and its limit.
pub(crate) struct ConnectionMemory {
    limit_bytes: usize,
    held_bytes: Arc<AtomicUsize>,
}

impl ConnectionMemory {
    /// The share of a process that has this budget.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        Self { limit_bytes: (budget_bytes / BUDGET_FRACTION).max(MIN_LIMIT_BYTES), held_bytes: Arc::default() }
    }

    /// Reserves `bytes` for a session or a subscription, or refuses it.
    pub(crate) fn admit(&self, bytes: usize) -> Result<AccountCharge> {
        AccountCharge::within(&self.held_bytes, bytes, self.limit_bytes).ok_or_else(exhausted)
    }

    /// Reserves `bytes` for a larger buffer, which only makes a connection faster, if half of the room is free.
    pub(crate) fn grow_buffer(&self, bytes: usize) -> Option<AccountCharge> {
        AccountCharge::within(&self.held_bytes, bytes, self.limit_bytes / 2)
    }

    /// Reserves `bytes` for an HTTP connection that would await its next request, if there is room to spare.
    pub(crate) fn keep_alive(&self, bytes: usize) -> Result<AccountCharge> {
        AccountCharge::within(&self.held_bytes, bytes, self.limit_bytes - self.limit_bytes / SPARE_FRACTION)
            .ok_or_else(exhausted)
    }
}

fn exhausted() -> Error {
    Error::new(Code::Overloaded, "this node has as many open connections as fit in its memory")
        .with_hint("Close some, connect to another node, or raise --memory.")
}
