//! Bounds the memory of the requests that have begun and have not been answered, apart from their bodies.
//!
//! An HTTP request is charged as soon as its token is known, and a long PostgreSQL message while it arrives. Until an
//! HTTP request has been charged, its connection is either counted as one that stays open, or may be evicted.
//!
//! Invariant: a request is refused or evicted only before any of it has been carried out. One that has been charged is
//! never ended to make room, however long it waits.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_model::{Code, Error, Result};
use tokio_util::sync::CancellationToken;

use crate::budget::AccountCharge;
use crate::unauthenticated::{UnauthenticatedConnection, UnauthenticatedConnections};

/// Requests may take this fraction of the process's budget, or else [`MIN_LIMIT_BYTES`]. That is about enough for one on
/// each connection that may stay open.
const BUDGET_FRACTION: usize = 4;
const MIN_LIMIT_BYTES: usize = 64 << 20;
/// Batches leave one part in this many to other requests, so that an operator can look into what they are waiting for.
const OTHER_REQUESTS_FRACTION: usize = 16;
/// Limited tokens leave one part in this many to administrators.
const ADMIN_FRACTION: usize = 32;
/// One connection for each this many bytes of the limit may be in the middle of long headers. Each was measured at up to
/// 100 kB, so they add a quarter to the limit. As many again may be strangers', who have yet to show a token.
const BYTES_FOR_EACH_LONG_HEAD: usize = 400 << 10;

/// What an HTTP request was measured to take, beyond an idle connection.
pub(crate) const HTTP_REQUEST_BYTES: usize = 24 << 10;

/// The count of what unfinished requests take, and its limit.
pub(crate) struct RequestMemory {
    limit_bytes: usize,
    held_bytes: Arc<AtomicUsize>,
    long_heads: Arc<UnauthenticatedConnections>,
    /// These are counted apart, so that a stranger can evict no connection that has shown a token.
    strangers_long_heads: Arc<UnauthenticatedConnections>,
}

/// The memory of one request, which is counted until this is dropped.
pub(crate) struct RequestCharge {
    _total: AccountCharge,
    _token: Option<AccountCharge>,
}

impl RequestMemory {
    /// The share of a process that has this budget.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        let limit_bytes = (budget_bytes / BUDGET_FRACTION).max(MIN_LIMIT_BYTES);
        let slots = || UnauthenticatedConnections::new(limit_bytes / BYTES_FOR_EACH_LONG_HEAD);
        Self { limit_bytes, held_bytes: Arc::default(), long_heads: slots(), strangers_long_heads: slots() }
    }

    /// Reserves `bytes` for a request, or refuses it. A limited token, whose requests hold `token_bytes`, must leave as
    /// much free as it holds.
    pub(crate) fn admit(
        &self,
        bytes: usize,
        is_batch: bool,
        token_bytes: Option<&Arc<AtomicUsize>>,
    ) -> Result<RequestCharge> {
        let for_other_requests = if is_batch { self.limit_bytes / OTHER_REQUESTS_FRACTION } else { 0 };
        let for_other_tokens = token_bytes.map_or(0, |held| self.limit_bytes / ADMIN_FRACTION + held.load(Relaxed));
        let limit_bytes = self.limit_bytes.saturating_sub(for_other_requests + for_other_tokens);
        let total = AccountCharge::within(&self.held_bytes, bytes, limit_bytes).ok_or_else(|| {
            Error::new(Code::Overloaded, "this node has as many unfinished requests as fit in its memory")
                .with_hint("Send it again shortly, or to another node.")
        })?;
        let mut token = token_bytes.map(AccountCharge::empty);
        token.iter_mut().for_each(|charge| charge.grow(bytes));
        Ok(RequestCharge { _total: total, _token: token })
    }

    /// Counts a connection from `address` that is in the middle of long headers, whose token cannot be known yet. If
    /// there are too many, the oldest of the address that has the most is told through its `evicted` to close.
    pub(crate) fn admit_long_head(
        &self,
        address: IpAddr,
        is_stranger: bool,
        evicted: CancellationToken,
    ) -> UnauthenticatedConnection {
        let slots = if is_stranger { &self.strangers_long_heads } else { &self.long_heads };
        slots.admit_at_once(address, evicted)
    }
}
