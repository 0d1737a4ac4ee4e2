//! Runs a prepared query that is a lookup without binding or planning it again.
//!
//! Invariant: a kept plan is used only with the catalog version and the settings that it was made for. Grants are part
//! of the catalog, so the caller's rights need no second check.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_ir::Relation;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Field, Result, SortKey};
use deltaflow_plan::LookupPlan;
use deltaflow_sql::{SelectSource, Settings, Statement};
use parking_lot::Mutex;

use super::call::StatementCall;
use super::state::{Block, SqlSession};
use crate::access::ReadGrants;
use crate::lookup::plan_lookup;
use crate::read::Answer;

/// What is kept between the executions of one prepared statement.
#[derive(Default)]
pub(crate) struct PlanCache(Mutex<CachedPlan>);

#[derive(Clone, Default)]
enum CachedPlan {
    /// Many drivers prepare a statement for each execution, so none is planned for reuse until it is run again.
    #[default]
    NeverRun,
    RunOnce,
    Planned(Arc<GenericPlan>),
}

/// The outcome of planning a statement for any values of its parameters.
struct GenericPlan {
    catalog_version: u64,
    settings: Settings,
    /// It is `None` if the statement is not a lookup, or is one only for some values.
    lookup: Option<PreparedLookup>,
}

struct PreparedLookup {
    plan: Arc<LookupPlan>,
    fields: Vec<Field>,
    order: Vec<SortKey>,
    /// Whether the query uses `now()`, which the plan takes to be the time of each execution.
    reads_clock: bool,
    /// The names of the tables that it reads, directly or through views.
    tables: BTreeSet<String>,
    /// The names of the tables and views that the query itself has.
    mentions: BTreeSet<String>,
}

impl SqlSession {
    /// Answers a prepared query by its kept plan. Returns `None` if the statement has to be bound as usual.
    pub(super) async fn run_prepared(&mut self, call: &StatementCall) -> Result<Option<Answer>> {
        // A transaction that has changes must see them, and a serializable one must note what it reads.
        let is_plain = self.transaction.is_empty() && self.block != Block::Failed && !self.settings.is_serializable();
        // So must one that has aimed a write at a table, even if that found no rows.
        let is_plain = is_plain && self.transaction.steps.is_empty();
        let Some(cache) = call.plan_cache.as_ref().filter(|_| is_plain) else { return Ok(None) };
        let cached = cache.0.lock().clone();
        let kept = match cached {
            CachedPlan::NeverRun => {
                *cache.0.lock() = CachedPlan::RunOnce;
                return Ok(None);
            }
            CachedPlan::Planned(plan) if plan.lookup.is_none() && self.may_reuse(&plan) => return Ok(None),
            CachedPlan::Planned(plan) => Some(plan),
            CachedPlan::RunOnce => None,
        };
        let mut access_changes = self.gateway.access_changes();
        self.transaction.refresh_for_read(self.settings.max_staleness()).await?;
        self.gateway.rights(&self.caller)?;
        let generic = match kept.filter(|plan| self.may_reuse(plan)) {
            Some(plan) => plan,
            None => Arc::new(self.plan_generically(call).await?),
        };
        *cache.0.lock() = CachedPlan::Planned(generic.clone());
        let Some(PreparedLookup { plan, fields, order, reads_clock, tables, mentions }) = &generic.lookup else {
            return Ok(None);
        };
        // The usual way of running a statement gives the notices, since it knows the names that the caller may see.
        let is_stale = !deltaflow_connectors::stale_among(self.transaction.head(), tables).is_empty();
        if is_stale || *reads_clock && (self.is_in_block() || self.transaction.now.is_some()) {
            return Ok(None);
        }

        self.transaction.has_read = true;
        let parameters = Vec::from_iter(call.parameters.iter().map(|(value, _)| value.clone()));
        let outcome = tokio::select! {
            biased;
            outcome = self.interruptible(self.gateway.lookup(plan, &parameters, self.freshness())) => outcome,
            // The usual way of running a statement checks whether the caller may still read its names.
            _ = access_changes.changed(), if self.caller.limited().is_some() => return Ok(None),
        };
        let content = match outcome {
            Ok(Some(content)) => Ok(content),
            Ok(None) => return Ok(None),
            // A view may have been replaced meanwhile, which the usual way of running a statement deals with.
            Err(error) if matches!(error.code, Code::UndefinedTable | Code::ViewSuspended) => return Ok(None),
            // It also knows how much of a row's error the caller may see.
            Err(error) if self.caller.limited().is_some() && crate::access::is_row_error(&error) => return Ok(None),
            Err(error) => Err(error),
        };
        let content = self.unless_revoked(content, |content| content.time).await?;
        // Any change of the catalog leaves the names for the usual way to check.
        if self.gateway.catalog_at(self.freshness(), content.time).await?.version() > generic.catalog_version {
            return Ok(None);
        }
        self.seen = self.seen.max(content.time);
        self.warn_of_skipped_rows(mentions, content.time).await;
        self.read_grants = ReadGrants::of(&self.caller, &self.transaction.head().catalog, mentions);
        self.gateway.sorted(content, fields.clone(), order.clone()).await.map(Some)
    }

    fn may_reuse(&self, plan: &GenericPlan) -> bool {
        plan.catalog_version == self.transaction.catalog().version() && plan.settings == self.settings
    }

    /// Binds and plans `call` with placeholders for its parameters. If that fails, so will the usual binding, or else
    /// the statement needs the values, as it does for a `LIMIT`.
    async fn plan_generically(&self, call: &StatementCall) -> Result<GenericPlan> {
        let rights = self.gateway.rights(&self.caller)?;
        let catalog = self.transaction.head().catalog.clone();
        let catalog_version = catalog.version();
        let settings = self.transaction.with_role(self.settings.clone(), &rights);
        let parsed = call.parsed.clone();
        let types = Vec::from_iter(call.parameters.iter().map(|&(_, ty)| ty));
        let plan = move || {
            let visible = rights.visible(&catalog);
            let (statement, mentions) = parsed.bind_generically(&settings, &visible, &types).ok()??;
            rights.check_statement(&statement, &visible).ok()?;
            let Statement::Select {
                fields,
                source: SelectSource::Query { relation, order },
                locks: false,
                assignments,
            } = statement
            else {
                return None;
            };
            if !assignments.is_empty() {
                return None;
            }
            let reads_clock =
                |part: &Relation| part.operator().clone().exprs_mut().iter().any(|expr| expr.mentions_now());
            let reads_clock = relation.parts().into_iter().any(reads_clock);
            let tables = catalog.tables_under(&relation);
            let plan = plan_lookup(&catalog, &relation, &[])?;
            Some(PreparedLookup { plan, fields, order, reads_clock, tables, mentions })
        };
        let lookup = self.gateway.interpret(&self.caller, move || Ok(contain(plan).ok().flatten())).await?;
        Ok(GenericPlan { catalog_version, settings: self.settings.clone(), lookup })
    }
}
