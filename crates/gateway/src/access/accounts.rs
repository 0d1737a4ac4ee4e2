//! Counts the connections, memory and threads that each token uses on a gateway, so that no one token can take them
//! all.
//!
//! The server's own token and administrators' tokens have no limits, since they could drop every table anyway.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use deltaflow_catalog::{Access, AccessToken, Limits};
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::meter;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Principal;
use crate::Gateway;
use crate::budget::Allowance;
use crate::offload::{offload, offload_untrusted};

/// How many of one token's statements may be parsed or bound at once.
const PERMITS: usize = 2;

/// How many of one token's inputs may be decoded at once. It is a quarter of what the gateway decodes at once.
const DECODING_PERMITS: usize = 2;

/// The account of each token. Accounts are keyed by the token's digest, so that a new token with an old name does not
/// inherit the old token's usage.
#[derive(Default)]
pub(super) struct Accounts(Mutex<HashMap<[u8; 32], Arc<Account>>>);

/// What one token is using on this gateway.
struct Account {
    name: Arc<str>,
    connections: Arc<AtomicUsize>,
    input_bytes: Arc<AtomicUsize>,
    decoding_permits: Arc<Semaphore>,
    snapshot_bytes: Arc<AtomicUsize>,
    sql_bytes: Arc<AtomicUsize>,
    permits: Arc<Semaphore>,
}

/// An amount that is added to one of an account's totals until the charge is dropped.
pub(crate) struct AccountCharge {
    total: Arc<AtomicUsize>,
    amount: usize,
}

/// Counts one connection against a token's limit until it is dropped.
pub(crate) struct ConnectionPermit {
    token: Arc<AccessToken>,
    _charge: AccountCharge,
}

impl Gateway {
    /// Counts a connection against its token's limit.
    pub(crate) fn connection_permit(&self, token: &Arc<AccessToken>) -> Result<ConnectionPermit> {
        let limit = self.rights(&Principal::Holder(token.clone()))?.limits().map_or(u32::MAX, |it| it.connections);
        let Some(charge) = AccountCharge::within(&self.authenticator.accounts.of(token).connections, 1, limit as usize)
        else {
            let message = format!("token \"{}\" has as many connections as its role allows: {limit}", token.name);
            return Err(Error::new(Code::Overloaded, message).with_hint("Close one, or raise its CONNECTION LIMIT."));
        };
        Ok(ConnectionPermit { token: token.clone(), _charge: charge })
    }

    /// Returns an empty allowance of the gateway's budget for input.
    pub(crate) fn allowance(&self, caller: &Principal) -> Allowance {
        let charge = |token| AccountCharge::empty(&self.authenticator.accounts.of(token).input_bytes);
        self.budget.empty_allowance(caller.limited().map(charge))
    }

    /// Waits until the caller's token may decode one more input, which it may until the permit is dropped. A caller
    /// without limits needs no permit.
    pub(crate) async fn decoding_permit(&self, caller: &Principal) -> Option<OwnedSemaphorePermit> {
        let permits = self.authenticator.accounts.of(caller.limited()?).decoding_permits.clone();
        Some(permits.acquire_owned().await.expect("the semaphore is never closed"))
    }

    /// Returns an empty allowance of the gateway's budget for rows that are being sent to subscribers.
    pub(crate) fn snapshot_allowance(&self, caller: &Principal) -> Allowance {
        let charge = |token| AccountCharge::empty(&self.authenticator.accounts.of(token).snapshot_bytes);
        self.snapshots.budget.empty_allowance(caller.limited().map(charge))
    }

    /// Charges the caller's token for keeping `bytes` of a statement, its parameters or its answer. A caller without
    /// limits is not charged.
    pub(crate) fn keep(&self, caller: &Principal, bytes: usize) -> Result<Option<AccountCharge>> {
        let Some((token, limits)) = caller.limited().zip(self.rights(caller)?.limits()) else { return Ok(None) };
        let charge =
            AccountCharge::within(&self.authenticator.accounts.of(token).sql_bytes, bytes, limits.query_bytes as usize);
        charge.map(Some).ok_or_else(|| {
            beyond(limits, "this token's statements and portals")
                .with_hint("Send less at once, close what you have prepared, or have the MEMORY LIMIT raised.")
        })
    }

    /// Runs `work`, which parses or binds a statement, on a blocking thread. The statement's author controls how long
    /// that takes, so the work of a limited role has its own permits and cannot delay anyone's batches.
    pub(crate) async fn interpret<T, F>(&self, caller: &Principal, work: F) -> Result<T>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T> + Send + 'static,
    {
        let Some((token, limits)) = caller.limited().zip(self.rights(caller)?.limits()) else {
            return offload(work).await;
        };
        let permit = self.authenticator.accounts.of(token).permits.clone().acquire_owned().await;
        let outcome = offload_untrusted(move || (meter::within(limits.query_bytes as usize, work), permit).0).await;
        outcome.unwrap_or_else(|| Err(beyond(limits, "the statement's constants")))
    }
}

impl Accounts {
    fn of(&self, token: &AccessToken) -> Arc<Account> {
        let open = || {
            let name = token.name.clone();
            let permits = Arc::new(Semaphore::new(PERMITS));
            let decoding_permits = Arc::new(Semaphore::new(DECODING_PERMITS));
            Arc::new(Account {
                name,
                connections: Arc::default(),
                input_bytes: Arc::default(),
                decoding_permits,
                snapshot_bytes: Arc::default(),
                sql_bytes: Arc::default(),
                permits,
            })
        };
        self.0.lock().entry(token.verifier.digest).or_insert_with(open).clone()
    }

    /// Forgets the accounts of tokens that no longer exist.
    pub(super) fn close_revoked(&self, access: &Access) {
        let digest_of = |name: &str| access.tokens().get(name).map(|token| &token.verifier.digest);
        self.0.lock().retain(|digest, account| digest_of(&account.name) == Some(digest));
    }
}

impl AccountCharge {
    pub(crate) fn empty(total: &Arc<AtomicUsize>) -> Self {
        Self { total: total.clone(), amount: 0 }
    }

    fn within(total: &Arc<AtomicUsize>, amount: usize, limit: usize) -> Option<Self> {
        let add = |held: usize| held.checked_add(amount).filter(|&sum| sum <= limit);
        total.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Self { total: total.clone(), amount })
    }

    /// The part of the total that the token's other charges make up.
    pub(crate) fn others(&self) -> usize {
        self.total.load(Relaxed) - self.amount
    }

    pub(crate) fn grow(&mut self, amount: usize) {
        self.total.fetch_add(amount, Relaxed);
        self.amount += amount;
    }
}

impl Drop for AccountCharge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.amount, Relaxed);
    }
}

impl ConnectionPermit {
    pub(crate) fn holder(&self) -> Principal {
        Principal::Holder(self.token.clone())
    }

    pub(crate) fn is_for(&self, token: &Arc<AccessToken>) -> bool {
        Arc::ptr_eq(&self.token, token)
    }
}

fn beyond(limits: Limits, what: &str) -> Error {
    Error::new(Code::TooLarge, format!("{what} would take more than its role's {} MB", limits.query_bytes >> 20))
}
