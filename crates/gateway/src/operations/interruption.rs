//! Stops a read when it is cancelled, when it takes too long, or when its caller's token is revoked.

use std::time::Duration;

use deltaflow_model::{Code, Error, Result};

use super::SessionActivity;
use crate::Gateway;
use crate::access::Principal;

impl Gateway {
    /// The shorter of the timeout of the caller's role and the one that its session has `set`.
    pub(crate) fn statement_timeout(&self, caller: &Principal, set: Option<Duration>) -> Option<Duration> {
        self.limits(caller).and_then(|limits| limits.statement_timeout).into_iter().chain(set).min()
    }

    /// Runs `read` until it ends or is interrupted.
    pub(crate) fn interruptible<T, F>(
        &self,
        caller: &Principal,
        session: &SessionActivity,
        timeout: Option<Duration>,
        read: F,
    ) -> impl Future<Output = Result<T>> + use<T, F>
    where
        F: Future<Output = Result<T>>,
    {
        let mut cancelled = session.cancelled.subscribe();
        let revoked = self.revocation(caller);
        let cancel = |why| Err(Error::new(Code::Cancelled, format!("canceling statement due to {why}")));
        async move {
            let expiry = tokio::time::sleep(timeout.unwrap_or_default());
            tokio::select! {
                biased;
                Ok(_) = cancelled.wait_for(|&cancelled| cancelled) => cancel("user request"),
                outcome = read => outcome,
                error = revoked => Err(error),
                () = expiry, if timeout.is_some() => cancel("statement timeout"),
            }
        }
    }
}
