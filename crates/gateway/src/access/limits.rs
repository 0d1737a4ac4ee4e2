//! Enforces the limits of a token's role on connections, memory and threads, by charging the token's account.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{AccessToken, Limits};
use deltaflow_memory::{MemoryClass, MemoryHolder, Reservation};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::{footprint, meter};
use tokio::sync::OwnedSemaphorePermit;

use super::principal::Principal;
use crate::budget::{AccountCharge, Allowance};
use crate::follow::ReaderAccount;
use crate::offload::{offload, offload_scan, offload_untrusted};
use crate::transaction_memory::TransactionAllowance;
use crate::{Gateway, connection_memory, request_memory, statement_memory};

/// How long a statement waits for a full process to have room, in rounds. A burst is forgotten after a second.
const WAIT_ROUNDS: usize = 40;
const WAIT_ROUND: Duration = Duration::from_millis(50);
/// State makes way for a statement of this size before it is parsed. Eviction keeps up with smaller ones by itself.
const RECLAIMED_FROM_BYTES: usize = 8 << 20;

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

    /// The node of a `limited` token in the tree of reservations.
    fn holder(&self, limited: Option<&AccessToken>) -> Option<MemoryHolder> {
        limited.map(|token| self.authenticator.accounts.of(token).memory.clone())
    }

    fn reservation(&self, class: MemoryClass, limited: Option<&AccessToken>) -> Reservation {
        self.memory.reservation(class, self.holder(limited))
    }

    /// Reserves `bytes` for a session or a subscription, which leaves room for others if it is a `limited` token's.
    pub(crate) fn admit_connection(&self, limited: Option<&AccessToken>, bytes: usize) -> Result<Reservation> {
        connection_memory::admit(self.reservation(MemoryClass::Connections, limited), bytes)
    }

    /// Reserves `bytes` for an unfinished request, which leaves room for others if it is a `limited` token's.
    pub(crate) fn admit_request(
        &self,
        limited: Option<&AccessToken>,
        bytes: usize,
        is_batch: bool,
    ) -> Result<Reservation> {
        request_memory::admit(self.reservation(MemoryClass::Requests, limited), bytes, is_batch)
    }

    /// The input that the gateway holds.
    pub(crate) fn input_bytes(&self) -> usize {
        self.memory.held_bytes(MemoryClass::Input)
    }

    /// Returns an empty allowance of the gateway's budget for input.
    pub(crate) fn allowance(&self, caller: &Principal) -> Allowance {
        Allowance(self.reservation(MemoryClass::Input, caller.limited()))
    }

    /// Returns an empty allowance of the gateway's budget for HTTP bodies.
    pub(crate) fn body_allowance(&self, caller: &Principal) -> Allowance {
        Allowance(self.reservation(MemoryClass::Bodies, caller.limited()))
    }

    /// Returns an empty allowance of the gateway's room for uncommitted rows, for a transaction that holds
    /// `earlier_bytes` of it already.
    pub(crate) fn transaction_allowance(&self, caller: &Principal, earlier_bytes: usize) -> TransactionAllowance {
        TransactionAllowance::new(&self.memory, self.holder(caller.limited()), earlier_bytes)
    }

    /// Waits until the caller's token may decode one more input, which it may until the permit is dropped. A caller
    /// without limits needs no permit.
    pub(crate) async fn decoding_permit(&self, caller: &Principal) -> Option<OwnedSemaphorePermit> {
        let permits = self.authenticator.accounts.of(caller.limited()?).decoding_permits.clone();
        Some(permits.acquire_owned().await.expect("the semaphore is never closed"))
    }

    /// Returns an empty allowance of the gateway's budget for answers that are being sent.
    pub(crate) fn answer_allowance(&self, caller: &Principal) -> Allowance {
        Allowance(self.reservation(MemoryClass::SortedAnswers, caller.limited()))
    }

    /// Returns an account for one reader, in the gateway's memory for rows that are being sent.
    pub(crate) fn reader_account(&self, caller: &Principal) -> ReaderAccount {
        ReaderAccount::new(self.reservation(MemoryClass::Readers, caller.limited()))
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

    /// Charges the gateway's memory for statements, and the caller's share of it.
    pub(crate) fn charge_statement(&self, caller: &Principal, bytes: usize) -> Result<Reservation> {
        statement_memory::charge(&self.memory, bytes, self.holder(caller.limited()).as_ref())
    }

    /// Like [`Self::charge_statement`], but waits a little while the process is full, and has state make way.
    pub(crate) async fn wait_for_statement_room(&self, caller: &Principal, bytes: usize) -> Result<Reservation> {
        let mut outcome = self.charge_statement(caller, bytes);
        for _ in 0..WAIT_ROUNDS {
            if !outcome.as_ref().is_err_and(|error| error.code == Code::Overloaded) {
                break;
            }
            tokio::time::sleep(WAIT_ROUND).await;
            outcome = self.charge_statement(caller, bytes);
        }
        if outcome.is_ok() && bytes >= RECLAIMED_FROM_BYTES {
            let state = Arc::clone(self.replicas.row_store().memory());
            offload(move || state.reclaim(bytes)).await;
        }
        outcome
    }

    /// Fails if a transaction or a connection of the caller that keeps `count` statements may not keep another.
    pub(crate) fn check_room_to_keep(&self, caller: &Principal, count: usize) -> Result<()> {
        statement_memory::check_room_to_keep(&self.memory, count, self.holder(caller.limited()).as_ref())
    }

    /// Runs `work`, which passes over the rows of a view, on a blocking thread. The passes of limited roles have their own
    /// permits, so they cannot keep an administrator waiting, and one token has only a few of those.
    pub(crate) async fn scan<T: Send + 'static>(
        &self,
        caller: &Principal,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(token) = caller.limited() else { return offload(work).await };
        let permit = self.authenticator.accounts.of(token).scanning_permits.clone().acquire_owned().await;
        offload_scan(move || (work(), permit).0).await
    }

    /// Runs `work`, which parses or binds a statement, on a blocking thread. The statement's author controls how long
    /// that takes, so the work of a limited role has its own permits and cannot delay anyone's batches. A panic
    /// fails only the statement, and so does taking too much memory, so `work` must change nothing that is shared.
    pub(crate) async fn interpret<T, F>(&self, caller: &Principal, work: F) -> Result<T>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T> + Send + 'static,
    {
        let budget_bytes = self.replicas.row_store().budget_bytes();
        let work = move || footprint::within(budget_bytes, || contained(work));
        let Some((token, limits)) = caller.limited().zip(self.rights(caller)?.limits()) else {
            return offload(work).await;
        };
        let permit = self.authenticator.accounts.of(token).permits.clone().acquire_owned().await;
        let outcome = offload_untrusted(move || (meter::within(limits.query_bytes as usize, work), permit).0).await;
        outcome.unwrap_or_else(|| Err(beyond(limits, "the statement's constants")))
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

fn contained<T>(interpret: impl FnOnce() -> Result<T>) -> Result<T> {
    let failure = |why| Err(Error::new(Code::TooComplex, format!("the statement could not be interpreted: {why}")));
    contain(interpret).unwrap_or_else(failure)
}

pub(super) fn beyond(limits: Limits, what: &str) -> Error {
    Error::new(Code::TooLarge, format!("{what} would take more than its role's {} MB", limits.query_bytes >> 20))
}

#[cfg(test)]
mod tests {
    use deltaflow_model::containment;

    use super::*;

    #[test]
    fn a_panic_in_the_parser_or_the_binder_fails_only_its_statement() {
        // The program's panic hook ends the process unless containment is active.
        let error = contained::<()>(|| panic!("contained: {}", containment::is_active())).unwrap_err();
        assert!(error.message.contains("contained: true"), "{error}");
    }
}
