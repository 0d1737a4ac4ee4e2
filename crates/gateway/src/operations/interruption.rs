//! Stops a read when it is cancelled, when it takes too long, or when its caller's token is revoked.

use std::time::Duration;

use deltaflow_model::{Code, Error, Result};

use super::SessionActivity;
use crate::Gateway;
use crate::access::Principal;

const USER_REQUEST: &str = "user request";
/// How long a revoked token's connection is kept for new secrets. It outlasts the wait for other gateways to hear of them.
const SECRETS_TIMEOUT: Duration = Duration::from_secs(15);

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
        let cancel = |why| Err(cancellation(why));
        async move {
            let expiry = tokio::time::sleep(timeout.unwrap_or_default());
            tokio::select! {
                biased;
                Ok(_) = cancelled.wait_for(|&cancelled| cancelled) => cancel(USER_REQUEST),
                outcome = read => outcome,
                error = revoked => Err(error),
                () = expiry, if timeout.is_some() => cancel("statement timeout"),
            }
        }
    }
}

impl SessionActivity {
    /// Waits until the client has been sent the tokens that it has created. If it has replaced its own, it needs them more
    /// than ever, so its connection is closed only after this. It can run nothing meanwhile.
    pub(crate) async fn secrets_sent(&self) {
        tokio::time::timeout(SECRETS_TIMEOUT, self.owes_secrets.subscribe().wait_for(|&owes| !owes)).await.ok();
    }

    /// Fails if what the session is running has been cancelled.
    pub(crate) fn check_not_cancelled(&self) -> Result<()> {
        if *self.cancelled.borrow() { Err(cancellation(USER_REQUEST)) } else { Ok(()) }
    }

    /// Waits until what the session is running is cancelled, and returns the error for it.
    pub(crate) async fn cancellation(&self) -> Error {
        self.cancelled.subscribe().wait_for(|&cancelled| cancelled).await.expect("the session holds the sender");
        cancellation(USER_REQUEST)
    }
}

fn cancellation(why: &str) -> Error {
    Error::new(Code::Cancelled, format!("canceling statement due to {why}"))
}
