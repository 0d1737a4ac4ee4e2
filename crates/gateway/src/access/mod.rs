//! Authentication and authorization, for both protocols. `docs/operations/security.md` lists the threats that they
//! address.
//!
//! Invariant: a [`Principal`] holds only the identity that was proved. Its [`Rights`] are looked up again for each
//! action, in the latest catalog, so a request that first learns the head of the log respects every acknowledged
//! revocation.

pub(crate) mod accounts;
mod limits;
mod ownership;
mod principal;
mod rates;
mod rights;
mod row_errors;
pub(crate) mod secret;
mod signed;
mod stale_reads;
mod statements;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use deltaflow_catalog::{ADMIN, Limits, MONITOR};
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};
use tokio::sync::watch;

pub(crate) use self::limits::ConnectionPermit;
pub(crate) use self::ownership::{ORDINARY_VIEW_BYTES, check_catalog_bytes, definitions_of, stored_bytes};
pub(crate) use self::principal::Principal;
pub(crate) use self::rates::RateUnit;
pub(crate) use self::rights::Rights;
pub(crate) use self::row_errors::{as_seen_in_query, is_row_error, without_values};
pub(crate) use self::signed::{MAX_SIGNED_LIFETIME, SignedClaims, SignedToken, signed_token_expired};
pub(crate) use self::stale_reads::ReadGrants;
pub(crate) use self::statements::privileges;
use crate::Gateway;

/// How soon a gateway that has started without reaching the log tries again.
const LEARN_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Gateway {
    /// Whether the gateway accepts clients without a token. It does not if there has ever been one, even when this
    /// gateway was started without one of its own, nor before it has [learned](Self::learn_tokens) whether that is so.
    pub(crate) fn is_open(&self) -> bool {
        self.authenticator.knows_tokens.load(Acquire) && self.may_be_open()
    }

    /// Whether the gateway knows of no token, although it may have yet to read the log.
    pub(crate) fn may_be_open(&self) -> bool {
        self.authenticator.owner.is_none() && !self.writer.latest().catalog.access().has_had_tokens()
    }

    /// A secret that the gateways share and that only administrators can know. It comes from the server's own token, or
    /// else from an administrator's. A server that is open needs none.
    pub(crate) fn shared_secret(&self) -> [u8; 32] {
        if let Some(owner) = &self.authenticator.owner {
            return owner.server_key;
        }
        let catalog = self.writer.latest().catalog;
        let tokens = catalog.access().tokens();
        match tokens.values().find(|token| token.role == ADMIN) {
            Some(token) => token.verifier.server_key,
            None if tokens.is_empty() => [0; 32],
            None => self.authenticator.own_secret,
        }
    }

    /// Waits until this gateway has once read the log to its head. Until then its catalog is empty or old, and so may
    /// lack all tokens, or have some that were revoked.
    pub(crate) async fn learn_tokens(&self) -> Result<()> {
        if !self.authenticator.knows_tokens.load(Acquire) {
            self.writer.head().await?;
            self.authenticator.knows_tokens.store(true, Release);
        }
        Ok(())
    }

    /// Returns the principal that the `presented` token proves.
    pub(crate) async fn identify(&self, presented: &[u8]) -> Result<Principal> {
        let digest = secret::digest(presented);
        if self.authenticator.owner.as_ref().is_some_and(|owner| secret::matches(owner, &digest)) {
            return Ok(Principal::Owner);
        }
        let name = secret::name(presented);
        if name.is_some() || self.authenticator.owner.is_none() {
            self.learn_tokens().await?;
        }
        if self.is_open() {
            return Ok(Principal::Anyone);
        }
        let name = name.ok_or_else(unauthorized)?;
        let find = |position: Position| {
            let token = position.catalog.access().tokens().get(name)?;
            secret::matches(&token.verifier, &digest).then(|| Principal::Holder(token.clone()))
        };
        match find(self.writer.latest()) {
            Some(caller) => Ok(caller),
            // The token may have been issued a moment ago at another gateway, so look again at the head of the log.
            None => find(self.writer.head().await?).ok_or_else(unauthorized),
        }
    }

    /// Returns the caller's rights in the latest catalog that this gateway knows, and fails if its token has been
    /// revoked or has expired.
    pub(crate) fn rights(&self, caller: &Principal) -> Result<Rights> {
        let token = match caller {
            Principal::Anyone => return if self.is_open() { Ok(Rights::All) } else { Err(unauthorized()) },
            Principal::Owner => return Ok(Rights::All),
            Principal::Holder(token) => token,
        };
        let Position { time, catalog, .. } = self.writer.latest();
        if token.expires_at.is_some_and(|expiry| expiry <= time) {
            return Err(Error::new(Code::Unauthorized, format!("token \"{}\" has expired", token.name))
                .with_hint("An administrator can issue another, with CREATE OR REPLACE TOKEN."));
        }
        if catalog.access().tokens().get(&token.name) != Some(token) {
            return Err(Error::new(Code::Unauthorized, format!("token \"{}\" has been revoked", token.name)));
        }
        Ok(match token.role.as_str() {
            ADMIN => Rights::All,
            MONITOR => Rights::Monitor,
            role => Rights::Granted(catalog.access().roles()[role].clone()),
        })
    }

    /// Returns the limits of the caller's role, if any apply to it.
    pub(crate) fn limits(&self, caller: &Principal) -> Option<Limits> {
        caller.limited()?;
        self.rights(caller).ok()?.limits()
    }

    /// Returns the name that a refused client gave, if a token has it. Any other text might be a secret in the wrong place.
    pub(crate) fn known_token<'a>(&self, claimed: Option<&'a str>) -> Option<&'a str> {
        claimed
            .filter(|&name| name == secret::OWNER || self.writer.latest().catalog.access().tokens().contains_key(name))
    }

    /// Returns the head of the log, and the caller's rights at that position or later.
    pub(crate) async fn head_for(&self, caller: &Principal) -> Result<(Position, Rights)> {
        Ok((self.writer.head().await?, self.rights(caller)?))
    }

    /// Returns a receiver that is signalled whenever anyone's rights may have changed.
    pub(crate) fn access_changes(&self) -> watch::Receiver<()> {
        self.authenticator.changes.subscribe()
    }

    /// Resolves once the caller's token is revoked or expires.
    pub(crate) fn revocation(&self, caller: &Principal) -> impl Future<Output = Error> + use<> {
        let gateway = self.clone();
        let caller = caller.clone();
        let mut changes = self.access_changes();
        async move {
            loop {
                if let Err(error) = gateway.rights(&caller) {
                    return error;
                }
                changes.changed().await.expect("the gateway holds the sender");
            }
        }
    }

    /// Follows the log and signals [`Self::access_changes`], until the future is dropped.
    pub(crate) async fn watch_access(&self) {
        let mut positions = self.writer.positions();
        let mut known = Arc::default();
        let mut next_expiry: Option<CommitTime> = None;
        while self.learn_tokens().await.is_err() {
            tokio::time::sleep(LEARN_AGAIN_AFTER).await;
        }
        loop {
            let (time, access) = {
                let position = positions.borrow_and_update();
                (position.time, position.catalog.access().clone())
            };
            if !Arc::ptr_eq(&access, &known) || next_expiry.is_some_and(|expiry| expiry <= time) {
                next_expiry =
                    access.tokens().values().filter_map(|token| token.expires_at).filter(|&expiry| expiry > time).min();
                self.authenticator.accounts.close_revoked(&access);
                known = access;
                self.authenticator.changes.send_replace(());
            }
            positions.changed().await.expect("the writer follows the log while it is held");
        }
    }
}

pub(crate) fn unauthorized() -> Error {
    Error::new(Code::Unauthorized, "the token is missing, wrong or revoked")
        .with_hint("Send the header \"Authorization: Bearer TOKEN\".")
}
