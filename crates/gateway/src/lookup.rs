//! Plans queries as lookups, which read a few rows through indexes and install nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_cluster::Content;
use deltaflow_ir::Relation;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime, Result, TableId, Value};
use deltaflow_plan::{LookupInput, LookupPlan, LookupSource};
use deltaflow_scalar::{meter, work};

use crate::Gateway;
use crate::access::Principal;
use crate::read::Freshness;

/// Planning a lookup may take this much [work], which is a few tens of milliseconds. A query that needs more is far
/// too complex to gain from being one.
const MAX_PLANNING_UNITS: usize = 20_000_000;
/// The constants that are computed while a lookup is planned may take this much.
const MAX_CONSTANT_BYTES: usize = 16 << 20;
/// A new index of a view waits this long at most to be started, unless a lookup needs it sooner.
const KEEP_INDEXES_EVERY: Duration = Duration::from_secs(1);

impl Gateway {
    /// Plans `relation` as a lookup in `catalog`, if it can be one. For `position`, see [`LookupPlan::resuming`].
    pub(crate) async fn plan_lookup(
        &self,
        caller: &Principal,
        catalog: &Arc<Catalog>,
        relation: &Relation,
        position: Vec<Value>,
    ) -> Result<Option<Arc<LookupPlan>>> {
        let catalog = catalog.clone();
        let relation = relation.clone();
        self.interpret(caller, move || Ok(plan_lookup(&catalog, &relation, &position))).await
    }

    /// Keeps this gateway's copy of each index that is declared on a view, until the future is dropped.
    pub(crate) async fn keep_declared_indexes(&self) {
        loop {
            self.replicas.keep_declared_indexes(&self.writer.latest().catalog);
            tokio::time::sleep(KEEP_INDEXES_EVERY).await;
        }
    }

    /// Answers a lookup, or returns `None` if the query must run as a dataflow after all.
    pub(crate) async fn lookup(
        &self,
        plan: &Arc<LookupPlan>,
        parameters: &[Value],
        freshness: Freshness,
    ) -> Result<Option<Content>> {
        Ok(self.lookup_with_inputs(plan, parameters, freshness).await?.map(|(content, _)| content))
    }

    /// Like [`Self::lookup`], but also returns all the rows that it read from tables.
    pub(crate) async fn lookup_with_inputs(
        &self,
        plan: &Arc<LookupPlan>,
        parameters: &[Value],
        freshness: Freshness,
    ) -> Result<Option<(Content, Vec<(TableId, Chunk)>)>> {
        let found = self.replicas.while_live(async {
            // Building the index of a view may take long although the view is fresh, which is no reason to refuse.
            if freshness.may_be_stale {
                for probe in plan.inputs.iter().filter_map(LookupInput::as_probe) {
                    let LookupSource::View(id) = probe.source else { continue };
                    let view = freshness.bound(self.replicas.view(id, freshness.at_least)).await?;
                    freshness.bound(view.reach(freshness.at_least)).await?;
                    self.replicas.build_index(view, probe).await;
                }
            }
            freshness.bound(self.replicas.lookup_with_inputs(plan, parameters, freshness.at_least)).await
        });
        let Some((found, probed)) = found.await? else { return Ok(None) };
        if may_have_expired_rows(plan, &*self.catalog_at(freshness, found.time).await?, found.time) {
            return Ok(None);
        }
        self.counters.lookups.fetch_add(1, Ordering::Relaxed);
        Ok(Some((found, probed)))
    }
}

/// Whether a table that `plan` probes was revised at `time`, when a worker may still publish the index of the former
/// revision. The plan cannot know that if it was made earlier, so `catalog` is that of `time` or a later one. If it
/// no longer has the table, the answer is not known.
fn may_have_expired_rows(plan: &LookupPlan, catalog: &Catalog, time: CommitTime) -> bool {
    plan.inputs.iter().filter_map(LookupInput::as_probe).any(|probe| match probe.source {
        LookupSource::Table { id, .. } => catalog.table(id).is_none_or(|table| time <= table.revised_at()),
        LookupSource::View(_) => false,
    })
}

/// Plans `relation` as a lookup at a bounded cost. It may take too long for an async thread.
pub(crate) fn plan_lookup(catalog: &Catalog, relation: &Relation, position: &[Value]) -> Option<Arc<LookupPlan>> {
    within_planning_limits(|| LookupPlan::resuming(catalog, relation, position)).map(Arc::new)
}

/// Plans a shortcut that a query can do without. It is given up if it costs too much, or runs into a bug.
pub(crate) fn within_planning_limits<T>(plan: impl FnOnce() -> Option<T>) -> Option<T> {
    let plan = contain(|| work::within(MAX_PLANNING_UNITS, || meter::within(MAX_CONSTANT_BYTES, plan)));
    plan.inspect_err(|reason| tracing::error!("a shortcut could not be planned: {reason}")).ok()???
}
