//! Keeps a read from outliving a revocation.
//!
//! A read that waits, as for a backfill, is answered at a much later time than it was authorized at. One that accepts a
//! stale answer takes its rights from the catalog that the gateway happens to have, but its rows from the workers, which
//! may be further on. They are much further on if the gateway has lost only the log.
//!
//! Invariant: a token is told nothing of a time until the gateway has read the log up to that time.
//!
//! Invariant: a revocation is confirmed only once every gateway has read it, or can no longer trust what it read before.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Privilege, Role};
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};

use super::{Principal, Rights};
use crate::Gateway;
use crate::operations::PeerRequest;
use crate::read::Freshness;
use crate::recent_heads::too_stale;

/// A gateway trusts a token for this long after it has last asked for the head of the log. That outlasts a failover of the log.
const RIGHTS_HOLD_FOR: Duration = Duration::from_secs(5);

/// The name and id of each table or view whose grant of `SELECT` a read has used.
#[derive(Default)]
pub(crate) struct ReadGrants(Vec<(String, u64)>);

impl ReadGrants {
    /// The grants that a read of the `names` uses, if it is authorized in `catalog`.
    pub(crate) fn of(caller: &Principal, catalog: &Catalog, names: &BTreeSet<String>) -> Self {
        let Some(role) = caller.limited().and_then(|token| catalog.access().roles().get(&token.role)) else {
            return Self::default();
        };
        let granted = names.iter().filter(|name| role.may(Privilege::Select, name));
        Self(granted.filter_map(|name| Some((name.clone(), catalog.get(name)?.id()))).collect())
    }
}

impl Gateway {
    /// Fails if the caller's role has lost one of these `grants`, as far as this gateway has read the log.
    pub(crate) fn check_grants(&self, caller: &Principal, grants: &ReadGrants) -> Result<()> {
        let Some(token) = caller.limited() else { return Ok(()) };
        let latest = self.writer.latest().catalog;
        // A role that has been dropped has no tokens left, and that ends its reads.
        let Some(role) = latest.access().roles().get(&token.role) else { return Ok(()) };
        match grants.0.iter().find(|(name, id)| has_lost(role, &latest, name, *id)) {
            Some((name, _)) => Err(Error::new(Code::Forbidden, format!("SELECT on \"{name}\" has been revoked"))),
            None => Ok(()),
        }
    }

    /// Returns once no gateway can answer a read by the rights from before the commit at `time`.
    pub(crate) async fn spread_rights(&self, time: CommitTime) {
        let all_know = async {
            let heard = self.ask_gateways::<bool>(&PeerRequest::HasRead { time: time.0 }).await;
            if !heard.silent.is_empty() || heard.answers.contains(&false) {
                std::future::pending::<()>().await;
            }
        };
        // The margin is for clocks that run at different rates.
        tokio::time::timeout(RIGHTS_HOLD_FOR.mul_f64(1.02), all_know).await.ok();
    }

    /// Runs a `read` of the `names` that was authorized in `catalog`, and fails as soon as the caller's role loses the
    /// right to read one of them.
    pub(crate) async fn while_granted<T>(
        &self,
        caller: &Principal,
        catalog: &Catalog,
        names: &BTreeSet<String>,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if caller.limited().is_none() {
            return read.await;
        }
        let grants = ReadGrants::of(caller, catalog, names);
        let check = || self.check_grants(caller, &grants);
        let mut changes = self.access_changes();
        let revoked = async {
            loop {
                if let Err(error) = check() {
                    return error;
                }
                changes.changed().await.expect("the gateway holds the sender");
            }
        };
        tokio::select! {
            biased;
            outcome = read => check().and(outcome),
            error = revoked => Err(error),
        }
    }

    /// Passes on the `outcome` of a read that was authorized at `head`, once the caller is known to have kept its rights
    /// until the time that `time_of` gives.
    pub(crate) async fn unless_revoked<T>(
        &self,
        caller: &Principal,
        head: &Position,
        freshness: Freshness,
        outcome: Result<T>,
        time_of: impl FnOnce(&T) -> CommitTime,
    ) -> Result<T> {
        let (Principal::Holder(token), true) = (caller, freshness.may_be_stale) else { return outcome };
        self.recent_head(RIGHTS_HOLD_FOR).await?;
        match outcome.as_ref().map(time_of) {
            Ok(time) => self.read_log_through(freshness, time).await?,
            Err(error) if matches!(error.code, Code::Unavailable | Code::Cancelled) => return outcome,
            // An error may quote a row, and does not say of which time.
            Err(_) => drop(freshness.bound(self.writer.head()).await?),
        }
        if let Rights::Granted(now) = self.rights(caller)?
            && let Some(before) = head.catalog.access().roles().get(&token.role)
            && !Arc::ptr_eq(before, &now)
        {
            // The read may have named anything that the role could read.
            let latest = self.writer.latest().catalog;
            if before.grants.keys().any(|name| is_revoked(name, (before, &head.catalog), (&now, &latest))) {
                return Err(too_stale());
            }
        }
        outcome
    }
}

/// Whether a role could read what had this `name` in the `earlier` catalog, and cannot in the `later` one.
fn is_revoked(name: &str, (before, earlier): (&Role, &Catalog), (now, later): (&Role, &Catalog)) -> bool {
    before.may(Privilege::Select, name) && earlier.get(name).is_some_and(|item| has_lost(now, later, name, item.id()))
}

/// Whether `role` may not read what once had this `name` and `id`, whatever `catalog` calls it. What has been dropped does
/// not count, since it has no later rows.
fn has_lost(role: &Role, catalog: &Catalog, name: &str, id: u64) -> bool {
    let named = catalog.get(name);
    let present = named.filter(|item| item.id() == id).or_else(|| catalog.items().find(|item| item.id() == id));
    present.or(named).is_some_and(|item| !role.may(Privilege::Select, item.name()))
}
