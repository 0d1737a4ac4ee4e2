//! Ends a subscription's wait once its caller loses the right to it. A wait for a backfill, or after a purge, can take hours.

use std::sync::Arc;

use deltaflow_catalog::View;
use deltaflow_model::{Result, ViewId};
use tokio::sync::watch;

use crate::Gateway;
use crate::access::Principal;

pub(super) struct RightsWatch {
    gateway: Gateway,
    caller: Principal,
    changes: watch::Receiver<()>,
    followed: FollowedViews,
}

/// What a subscription follows.
pub(super) enum FollowedViews {
    /// The view of a live query.
    Query(Arc<View>),
    /// Views, each with its origin.
    Views(Vec<(Arc<View>, ViewId)>),
}

impl FollowedViews {
    pub(super) fn views(views: &[Arc<View>], origins: &[ViewId]) -> Self {
        Self::Views(views.iter().cloned().zip(origins.iter().copied()).collect())
    }
}

impl RightsWatch {
    pub(super) fn new(
        gateway: &Gateway,
        caller: &Principal,
        changes: watch::Receiver<()>,
        followed: FollowedViews,
    ) -> Self {
        Self { gateway: gateway.clone(), caller: caller.clone(), changes, followed }
    }

    /// Awaits `work`, but fails as soon as the caller may no longer follow what it waits for.
    pub(super) async fn guard<T>(mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                changed = self.changes.changed() => changed.expect("the gateway holds the sender"),
            }
            self.check()?;
        }
    }

    /// What has been dropped has lost its grants too. It is left out, since the wait gives the better error for it.
    fn check(&self) -> Result<()> {
        let rights = self.gateway.rights(&self.caller)?;
        let catalog = self.gateway.writer.latest().catalog;
        match &self.followed {
            FollowedViews::Query(view) if view.dependencies.iter().any(|name| catalog.get(name).is_none()) => Ok(()),
            FollowedViews::Query(view) => rights.check_live_query(view),
            FollowedViews::Views(views) => {
                let kept = views.iter().filter_map(|(view, origin)| catalog.successor(&view.name, *origin));
                rights.check_views(&Vec::from_iter(kept.cloned()))
            }
        }
    }
}
