//! Stops a read when it is cancelled, when it takes too long, or when its caller's token is revoked.

use std::time::Duration;

use deltaflow_model::{Code, Error, Result};

use super::SessionActivity;
use crate::Gateway;
use crate::access::Principal;

impl Gateway {
    /// Runs `read` until it ends or is interrupted. `timeout` is the one that the session has set for itself.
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
