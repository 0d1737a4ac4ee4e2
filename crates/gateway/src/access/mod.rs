//! Who is calling, and what they may do, for either protocol. `docs/operations/security.md` has the threats that this answers.
//!
//! Invariant: a [`Principal`] says only what was proved. Its [`Rights`] are looked up afresh for each act, in the latest
//! catalog, so whoever learns the head of the log first obeys every revocation that has been acknowledged.

mod accounts;
mod rights;
pub(crate) mod secret;
mod statements;

use std::sync::Arc;

use deltaflow_catalog::{ADMIN, AccessToken, MONITOR, Verifier};
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Result};
use tokio::sync::watch;

use self::accounts::Accounts;
pub(crate) use self::accounts::{AccountCharge, ConnectionPermit};
pub(crate) use self::rights::Rights;
pub(crate) use self::statements::privileges;
use crate::Gateway;

#[derive(Clone)]
pub(crate) enum Principal {
    /// Of a server that has no token.
    Anyone,
    /// It has the server's own token.
    Owner,
    Holder(Arc<AccessToken>),
}

/// What a gateway needs, besides the catalog, to let callers in.
pub(crate) struct Authenticator {
    /// Of the server's own token.
    pub owner: Option<Verifier>,
    accounts: Accounts,
    /// Marked when roles or tokens change, which spares those who wait for that from waking at every tick.
    changes: watch::Sender<()>,
}

impl Principal {
    /// Its token, if that is held to a role's limits.
    pub(crate) fn limited(&self) -> Option<&AccessToken> {
        match self {
            Self::Holder(token) if token.role != ADMIN => Some(token),
            _ => None,
        }
    }
}

impl Authenticator {
    pub(crate) fn new(token: Option<&str>) -> Self {
        let owner = token.map(|token| secret::verifier(secret::OWNER, token));
        Self { owner, accounts: Accounts::default(), changes: watch::Sender::new(()) }
    }
}

impl Gateway {
    /// Whether it lets in whoever comes. A gateway that was started without its token must not open a locked cluster.
    pub(crate) fn is_open(&self) -> bool {
        self.authenticator.owner.is_none() && self.writer.latest().catalog.access().tokens().is_empty()
    }

    pub(crate) async fn identify(&self, presented: &[u8]) -> Result<Principal> {
        if self.is_open() {
            return Ok(Principal::Anyone);
        }
        let digest = secret::digest(presented);
        if self.authenticator.owner.as_ref().is_some_and(|owner| secret::matches(owner, &digest)) {
            return Ok(Principal::Owner);
        }
        let name = secret::name(presented).ok_or_else(unauthorized)?;
        let find = |position: Position| {
            let token = position.catalog.access().tokens().get(name)?;
            secret::matches(&token.verifier, &digest).then(|| Principal::Holder(token.clone()))
        };
        match find(self.writer.latest()) {
            Some(caller) => Ok(caller),
            // It may have been issued a moment ago, at another gateway.
            None => find(self.writer.head().await?).ok_or_else(unauthorized),
        }
    }

    pub(crate) fn rights(&self, caller: &Principal) -> Result<Rights> {
        let token = match caller {
            Principal::Anyone => return if self.is_open() { Ok(Rights::All) } else { Err(unauthorized()) },
            Principal::Owner => return Ok(Rights::All),
            Principal::Holder(token) => token,
        };
        let catalog = self.writer.latest().catalog;
        if catalog.access().tokens().get(&token.name) != Some(token) {
            return Err(Error::new(Code::Unauthorized, format!("token \"{}\" has been revoked", token.name)));
        }
        Ok(match token.role.as_str() {
            ADMIN => Rights::All,
            MONITOR => Rights::Monitor,
            role => Rights::Granted(catalog.access().roles()[role].clone()),
        })
    }

    /// The head of the log, and the caller's rights there or later.
    pub(crate) async fn head_for(&self, caller: &Principal) -> Result<(Position, Rights)> {
        Ok((self.writer.head().await?, self.rights(caller)?))
    }

    /// Marked whenever anyone's rights may have changed.
    pub(crate) fn access_changes(&self) -> watch::Receiver<()> {
        self.authenticator.changes.subscribe()
    }

    /// Resolves once the caller's token is revoked.
    pub(crate) fn revocation(&self, caller: &Principal) -> impl Future<Output = Error> + use<> {
        let (gateway, caller, mut changes) = (self.clone(), caller.clone(), self.access_changes());
        async move {
            loop {
                if let Err(error) = gateway.rights(&caller) {
                    return error;
                }
                changes.changed().await.expect("the gateway holds the sender");
            }
        }
    }

    /// Marks [`Self::access_changes`], until dropped.
    pub(crate) async fn watch_access(&self) {
        let (mut positions, mut known) = (self.writer.positions(), Arc::default());
        loop {
            let access = positions.borrow_and_update().catalog.access().clone();
            if !Arc::ptr_eq(&access, &known) {
                self.authenticator.accounts.close_revoked(&access);
                known = access;
                self.authenticator.changes.send_replace(());
            }
            positions.changed().await.expect("the writer follows the log while it is held");
        }
    }
}

fn unauthorized() -> Error {
    Error::new(Code::Unauthorized, "the token is missing, wrong or revoked")
        .with_hint("Send the header \"Authorization: Bearer TOKEN\".")
}
