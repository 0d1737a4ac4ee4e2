//! Serves subscriptions to queries.
//!
//! ```text
//!  subscriber ── values ──▶ table of leases ──▶ the live query's view ──▶ router ──▶ answer ──▶ cursor ──▶ subscriber
//! ```
//!
//! All the subscriptions of one role to one query share a [`LiveQuery`], which the first of them creates. Every gateway
//! runs a router for every live query, so a subscriber can resume at any of them. See `journal/live-queries.md`.
//!
//! Invariant: whatever a gateway writes for a subscriber expires, or is dropped by any other gateway once it is unused.

mod answer_log;
mod cursor;
mod router;

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use deltaflow_catalog::{ADMIN, Catalog, CatalogChange, Edit, LiveQuery};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Error, Locale, Result, Type, Value, ViewId};
use deltaflow_plan::{check_union_branches, choose_backfills, choose_plans, tables_to_backfill_from};
use deltaflow_sql::bind_live_query;
use parking_lot::Mutex;
use tokio::task::JoinSet;

pub(crate) use self::cursor::{LiveCursor, LiveRequest, LiveStep};
use self::router::LiveRouter;
use crate::Gateway;
use crate::access::{ORDINARY_VIEW_BYTES, Principal, Rights, check_catalog_bytes, definitions_of, stored_bytes};
use crate::offload::offload_untrusted;

/// How often a gateway looks for live queries to route and to drop.
const UPKEEP_EVERY: Duration = Duration::from_millis(500);
/// How often it looks for roles with stopped queries. Those stay in the catalog for a minute.
const SUSPECTS_EVERY: Duration = Duration::from_secs(5);
/// The most bound queries that are remembered. Each has at most 32 kB of text.
const MAX_BOUND_QUERIES: usize = 256;
/// A query that is larger than this once it is bound is not remembered.
const MAX_REMEMBERED_BYTES: usize = 2 * ORDINARY_VIEW_BYTES;

/// The text of a query, with what else decides its meaning: the declared types of its parameters, the search path and the
/// locale.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct QueryText {
    pub(crate) sql: String,
    pub(crate) declared: Vec<Option<Type>>,
    pub(crate) search_path: Option<Vec<String>>,
    pub(crate) locale: Locale,
}

impl Default for QueryText {
    fn default() -> Self {
        Self { sql: String::new(), declared: Vec::new(), search_path: None, locale: Locale::STANDARD }
    }
}

/// A gateway's state for subscriptions to queries.
#[derive(Default)]
pub(crate) struct LiveQueries {
    routers: Mutex<HashMap<ViewId, Arc<LiveRouter>>>,
    router_tasks: Mutex<JoinSet<()>>,
    bound: Mutex<BoundQueries>,
    /// Held while a live query is created, so that subscribers who arrive together plan it once.
    creating: tokio::sync::Mutex<()>,
    /// The roles that have had a stopped query since no checkpoint was last found to be overdue.
    suspects: Mutex<BTreeSet<String>>,
    /// When the workers last said whether a checkpoint is overdue, and whether one was.
    checkpoint_overdue: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

/// The queries that roles have bound against one version of the catalog.
#[derive(Default)]
struct BoundQueries {
    version: u64,
    by_role_and_text: HashMap<(String, QueryText), Arc<LiveQuery>>,
}

/// Stops the routers when it is dropped. They hold the gateway, which would otherwise never be freed.
struct RouterShutdown<'a>(&'a LiveQueries);

impl LiveQueries {
    /// The number of routers, and the memory that they hold.
    pub(crate) fn usage(&self) -> (usize, usize) {
        let routers = self.routers.lock();
        (routers.len(), routers.values().map(|router| router.bytes.load(Relaxed)).sum())
    }
}

impl Drop for RouterShutdown<'_> {
    fn drop(&mut self) {
        self.0.router_tasks.lock().abort_all();
    }
}

impl Gateway {
    /// Binds a query for the caller, and checks that the caller may read what it names. The result has the next ids of
    /// the catalog at `head`, whether or not an equal live query exists.
    pub(crate) async fn bind_live(
        &self,
        caller: &Principal,
        head: &Position,
        text: &QueryText,
    ) -> Result<Arc<LiveQuery>> {
        let rights = self.rights(caller)?;
        rights.check_live_queries()?;
        let role = caller.limited().map_or(ADMIN, |token| &token.role);
        let version = head.catalog.version();
        let key = (role.to_owned(), text.clone());
        let known = {
            let bound = self.live_queries.bound.lock();
            bound.by_role_and_text.get(&key).filter(|_| bound.version == version).cloned()
        };
        if let Some(query) = known {
            return rights.check_live_query(&query.view).map(|()| query);
        }

        let catalog = rights.visible(&head.catalog).searching(text.search_path.clone()).in_locale(text.locale.clone());
        let whole = head.catalog.clone();
        let (role, text) = key.clone();
        let bind = move || {
            let query = bind_live_query(&text.sql, &text.declared, &role, &catalog)?;
            rights.check_live_query(&query.view)?;
            rights.check_bulk(&query.view.relation)?;
            // The binder did not see the views that are hidden from the role.
            check_union_branches(&whole, &query.view.relation)?;
            if let Rights::Granted(granted) = &rights
                && whole.live_query_like(&query).is_none()
            {
                check_catalog_bytes(definitions_of(&role, granted, &whole).chain([&*query.view]))?;
            }
            Ok((stored_bytes(&query.view) <= MAX_REMEMBERED_BYTES, Arc::new(query)))
        };
        let (is_small, query) = self.interpret(caller, bind).await?;
        // Only queries that are running are remembered, so that one which is refused costs no memory.
        let mut bound = self.live_queries.bound.lock();
        if bound.version < version || bound.by_role_and_text.len() >= MAX_BOUND_QUERIES {
            *bound = BoundQueries { version, ..BoundQueries::default() };
        }
        if is_small && bound.version == version && head.catalog.live_query_like(&query).is_some() {
            bound.by_role_and_text.entry(key).or_insert_with(|| query.clone());
        }
        Ok(query)
    }

    /// Refuses a new live query to a `role` that has a stopped one, while a checkpoint is overdue.
    ///
    /// A checkpoint waits for every live query, and is abandoned if one is stopped first. So a role that replaced its slow
    /// queries as they were stopped would prevent them all. A stopped query stays in the catalog for a minute, which
    /// outlasts the role's other slow ones. Several roles might take turns, so each stays refused until a checkpoint is saved.
    async fn check_room_for_checkpoint(&self, role: &str, catalog: &Catalog) -> Result<()> {
        if self.note_suspects(catalog).contains(role) && self.is_checkpoint_overdue().await {
            let message = "the role may start no live query now, since others were stopped and a checkpoint is overdue";
            return Err(Error::new(Code::Overloaded, message).with_hint(
                "Try again in a minute. An administrator can find the stopped ones with SHOW LIVE QUERIES.",
            ));
        }
        Ok(())
    }

    /// Adds the roles that have stopped queries in `catalog` to the suspects, and returns them all.
    fn note_suspects(&self, catalog: &Catalog) -> BTreeSet<String> {
        let stopped = catalog.live_queries().iter().filter(|&(&id, _)| catalog.suspension(id).is_some());
        let mut suspects = self.live_queries.suspects.lock();
        suspects.extend(stopped.map(|(_, query)| query.role.clone()));
        suspects.clone()
    }

    /// Whether a worker's checkpoint is overdue. If none is, the suspects are forgotten.
    async fn is_checkpoint_overdue(&self) -> bool {
        // The answer is reused, or a client that tries again at once would have every worker asked each time.
        let mut known = self.live_queries.checkpoint_overdue.lock().await;
        if let Some((_, is_overdue)) = known.filter(|(at, _)| at.elapsed() < UPKEEP_EVERY) {
            return is_overdue;
        }
        let is_overdue = self.replicas.is_checkpoint_overdue().await;
        *known = Some((Instant::now(), is_overdue));
        if !is_overdue {
            self.live_queries.suspects.lock().clear();
        }
        is_overdue
    }

    /// Keeps the suspects up to date, also while no role asks for a new query.
    async fn tend_suspects(&self) -> Infallible {
        loop {
            tokio::time::sleep(SUSPECTS_EVERY).await;
            if !self.note_suspects(&self.writer.latest().catalog).is_empty() {
                self.is_checkpoint_overdue().await;
            }
        }
    }

    /// Adds `query`, which was bound at `head`, to the catalog. It does nothing if the catalog has changed since.
    async fn create_live(&self, query: Arc<LiveQuery>, head: &Position, rights: &Rights) -> Result<()> {
        let others = head.catalog.live_queries().values().filter(|other| other.role == query.role).count();
        if let Some(limits) = rights.limits().filter(|limits| others >= limits.live_queries as usize) {
            let message = format!("the role has as many different live queries as it may: {}", limits.live_queries);
            return Err(Error::new(Code::Overloaded, message).with_hint(
                "Use parameters such as $1 for the values that vary, or have the role's LIVE QUERY LIMIT raised. \
                 A query counts for about two minutes after its last subscriber has left.",
            ));
        }
        self.check_room_for_live_query(&head.catalog)?;
        let _creating = self.live_queries.creating.lock().await;
        let version = head.catalog.version();
        if self.writer.latest().catalog.version() != version {
            return Ok(());
        }
        let mut draft = Catalog::clone(&head.catalog);
        let addition = Edit::AddLiveQuery(query.clone());
        draft.edit(&addition)?;

        let tables = tables_to_backfill_from(&draft, &query.view);
        let measured = self.replicas.statistics(Vec::from_iter(tables), head.time).await;
        let backfill = choose_backfills(&draft, &[query.view.id], &measured);
        let plans = offload_untrusted(move || contain(|| choose_plans(&mut draft, &measured))).await;
        let plans =
            plans.map_err(|why| Error::new(Code::TooComplex, format!("the query could not be planned: {why}")))?;
        let edits = Vec::from_iter([addition].into_iter().chain(plans).chain(backfill));
        // Other live queries end by themselves, so the client may try again.
        self.check_memory_for(&head.catalog, &edits)
            .await
            .map_err(|error| Error { code: Code::Overloaded, ..error })?;
        self.writer.change_catalog(CatalogChange { version, edits }).await.map(drop)
    }

    /// Whether the role may have had another answer maintained at `time` than the one that `request` asks for. The routers
    /// of its other queries may lag, so any such query counts.
    pub(crate) async fn had_other_answer(
        &self,
        head: &Position,
        request: &LiveRequest,
        time: CommitTime,
    ) -> Result<bool> {
        let Some(own) = head.catalog.live_query_like(&request.query) else { return Ok(true) };
        let router = self.live_router(own, head.time);
        match self.replicas.while_live(router.reach(time)).await {
            Err(error) if error.code == Code::UndefinedTable => return Ok(true),
            reached => reached?,
        };
        Ok(router.had_other_answer_at(time, &request.values) || head.live_queries_since(&own.role, time).len() > 1)
    }

    /// Returns the router of `query`, which the catalog had at `listed_at`, and starts it if need be.
    fn live_router(&self, query: &Arc<LiveQuery>, listed_at: CommitTime) -> Arc<LiveRouter> {
        let start = || {
            let router = Arc::new(LiveRouter::new(query.clone()));
            self.live_queries.router_tasks.lock().spawn(router.clone().run(self.clone(), listed_at));
            router
        };
        self.live_queries.routers.lock().entry(query.view.id).or_insert_with(start).clone()
    }

    /// Does the upkeep of live queries, until the future is dropped.
    pub(crate) async fn tend_live_queries(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.tend_routers() => never,
            never = self.tend_suspects() => never,
        }
    }

    /// Keeps a router for each live query, and drops those that are unused, were stopped or have lost their role.
    async fn tend_routers(&self) -> Infallible {
        let _shutdown = RouterShutdown(&self.live_queries);
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            let Position { catalog, time, .. } = self.writer.latest();
            let has_rested = |router: &LiveRouter| router.restarts_at.lock().is_some_and(|at| at <= Instant::now());
            let mut finished = BTreeSet::new();
            for (&id, query) in catalog.live_queries() {
                let router = self.live_router(query, time);
                let is_orphaned = !catalog.access().has_role(&query.role);
                if is_orphaned
                    || router.is_unused.load(Relaxed)
                    || has_rested(&router) && catalog.suspension(id).is_some()
                {
                    finished.insert(id);
                }
            }

            // A router that stopped for a reason of this node's is forgotten, and so is started again at the next look.
            let is_dropped = |id: ViewId| id.0 < catalog.next_id() && !catalog.live_queries().contains_key(&id);
            let is_kept = |id, router: &LiveRouter| finished.contains(&id) || !is_dropped(id) && !has_rested(router);
            self.live_queries.routers.lock().retain(|&id, router| is_kept(id, router));
            while self.live_queries.router_tasks.lock().try_join_next().is_some() {}

            // If a subscriber has arrived meanwhile at another gateway, that gateway creates the query again.
            if !finished.is_empty() {
                let edits = finished.into_iter().map(Edit::DropLiveQuery).collect();
                self.writer.change_catalog(CatalogChange { version: catalog.version(), edits }).await.ok();
            }
        }
    }
}

fn value_bytes(value: &Value) -> usize {
    size_of::<Value>() + if let Value::Bytes(bytes) = value { bytes.len() } else { 0 }
}
