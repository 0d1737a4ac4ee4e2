//! Renews a statement's lease on its shadow views, and drops the shadow views of every lease that has lapsed.
//!
//! Invariant: shadow views outlive their statement by at most [`LEASE`] and a moment, however it ends, as long as any
//! gateway reaches the log. A lease that lapses too early costs its statement only time.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, View};
use deltaflow_log::Writer;
use deltaflow_model::TableId;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Gateway;

/// The running time for which a lease holds. It outlasts a few renewals that fail or are slow.
const LEASE: Duration = Duration::from_secs(10);
const RENEW_EVERY: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// One transaction's hold on its shadow views. Dropping it drops any that the transaction has not taken over.
pub(super) struct ShadowViews {
    statement: u64,
    writer: Writer,
    _held: oneshot::Sender<Infallible>,
}

impl ShadowViews {
    /// Begins to renew a lease, which the log need not have yet.
    pub(super) fn hold(writer: &Writer) -> Self {
        let statement = RandomState::new().hash_one(());
        let (held, mut released) = oneshot::channel();
        let hold = Self { statement, writer: writer.clone(), _held: held };
        let writer = writer.clone();
        tokio::spawn(async move {
            while timeout(RENEW_EVERY, &mut released).await.is_err() {
                let until = writer.latest().running + LEASE;
                amend_lease(&writer, statement, Edit::RenewShadows { statement, until }).await;
            }
            amend_lease(&writer, statement, Edit::EndShadows(statement)).await;
        });
        hold
    }

    /// The edit that makes these the transaction's shadow views.
    pub(super) fn begin(&self, views: Vec<View>) -> Edit {
        let views = views.into_iter().map(Arc::new).collect();
        Edit::BeginShadows { statement: self.statement, views, until: self.writer.latest().running + LEASE }
    }

    /// The edit that has the sinks that fill tables from `table` wait until the lease ends.
    pub(super) fn hold_sinks(&self, table: TableId) -> Edit {
        Edit::HoldSinks { statement: self.statement, table, until: self.writer.latest().running + LEASE }
    }

    /// Whether that edit is in force in `catalog`.
    pub(super) fn holds_sinks(&self, table: TableId, catalog: &Catalog) -> bool {
        catalog.holds_on_sinks().any(|hold| hold == (self.statement, table))
    }

    /// The edit that drops the shadow views, and lets the sinks go on.
    pub(super) fn end(&self) -> Edit {
        Edit::EndShadows(self.statement)
    }
}

impl Gateway {
    /// Drops the shadow views of any gateway's statements whose leases have lapsed, until the future is dropped.
    pub(crate) async fn keep_dropping_shadow_views(&self) -> Infallible {
        loop {
            sleep(CHECK_EVERY).await;
            let latest = self.writer.latest();
            for (statement, _) in latest.catalog.shadow_leases().filter(|&(_, until)| until < latest.running) {
                tracing::info!("dropping the shadow views of a statement that has ended");
                amend_lease(&self.writer, statement, Edit::EndShadows(statement)).await;
            }
        }
    }
}

/// Tries once to commit `edit`, if the `statement` has a lease.
async fn amend_lease(writer: &Writer, statement: u64, edit: Edit) {
    let catalog = writer.latest().catalog;
    if catalog.shadow_leases().any(|(holder, _)| holder == statement)
        && let Err(error) = writer.change_catalog(CatalogChange { version: catalog.version(), edits: vec![edit] }).await
    {
        tracing::debug!("cannot change a lease on shadow views yet: {error}");
    }
}
