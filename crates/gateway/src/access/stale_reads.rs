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

impl Gateway {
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
        let Some(token) = caller.limited() else { return read.await };
        let check = || {
            let latest = self.writer.latest().catalog;
            let [before, now] = [catalog, &latest].map(|catalog| catalog.access().roles().get(&token.role));
            // A role that has been dropped has no tokens left, and that ends its reads.
            let Some((before, now)) = before.zip(now).filter(|(before, now)| !Arc::ptr_eq(before, now)) else {
                return Ok(());
            };
            match names.iter().find(|name| is_revoked(name, (before, catalog), (now, &latest))) {
                Some(name) => Err(Error::new(Code::Forbidden, format!("SELECT on \"{name}\" has been revoked"))),
                None => Ok(()),
            }
        };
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

/// Whether a role could read what had this `name` in the `earlier` catalog, and cannot in the `later` one. What has been
/// dropped does not count, since it has no later rows.
fn is_revoked(name: &str, (before, earlier): (&Role, &Catalog), (now, later): (&Role, &Catalog)) -> bool {
    before.may(Privilege::Select, name)
        && present_name(earlier, name, later).is_some_and(|name| !now.may(Privilege::Select, name))
}

/// The name in the `later` catalog of what has this `name` in the `earlier` one, unless it has been dropped.
fn present_name<'a>(earlier: &Catalog, name: &str, later: &'a Catalog) -> Option<&'a str> {
    let id = earlier.get(name)?.id();
    later.items().find(|item| item.id() == id).or(later.get(name)).map(|item| item.name())
}
