//! Keeps a read that accepts a stale answer from outliving a revocation.
//!
//! Such a read takes its rights from the catalog that the gateway happens to have, but its rows from the workers, which
//! may be further on. They are much further on if the gateway has lost only the log.
//!
//! Invariant: a token is told nothing of a time until the gateway has read the log up to that time.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Privilege};
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Result};

use super::{Principal, Rights};
use crate::Gateway;
use crate::read::Freshness;
use crate::recent_heads::too_stale;

impl Gateway {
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
            // The read may have named anything that the role could read. What has been dropped has no later rows.
            let latest = self.writer.latest().catalog;
            let is_revoked = |name: &String| {
                before.may(Privilege::Select, name)
                    && present_name(&head.catalog, name, &latest).is_some_and(|name| !now.may(Privilege::Select, name))
            };
            if before.grants.keys().any(is_revoked) {
                return Err(too_stale());
            }
        }
        outcome
    }
}

/// The name in the `later` catalog of what has this `name` in the `earlier` one, unless it has been dropped.
fn present_name<'a>(earlier: &Catalog, name: &str, later: &'a Catalog) -> Option<&'a str> {
    let id = earlier.get(name)?.id();
    later.items().find(|item| item.id() == id).or(later.get(name)).map(|item| item.name())
}
