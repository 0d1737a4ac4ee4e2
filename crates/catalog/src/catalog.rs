//! The catalog's contents, and lookups by name and by id.
//!
//! Invariant: whatever an item depends on exists, and has a lower id. A change is bound against one version of the
//! catalog and applies to that version alone, so everyone who applies the same changes holds the same catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::Choice;
use deltaflow_model::{Code, CommitTime, Error, Result, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::shadows::ShadowLease;
use crate::{
    Access, AdHocQuery, Connector, DeclaredIndex, Item, LiveQuery, NameResolution, Namespace, Privilege, Purge, Role,
    SuspensionCause, View,
};

/// A snapshot of all definitions. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) version: u64,
    pub(crate) next_id: u64,
    /// Tables and views, by id.
    pub(crate) items: Arc<BTreeMap<u64, Item>>,
    /// The id of each table and view, by name.
    pub(crate) ids: Arc<BTreeMap<Arc<str>, u64>>,
    /// The value of `next_id` when this version began. Items with this id or a higher one exist only in a draft.
    pub(crate) first_draft_id: u64,
    /// The planner's recorded decisions, oldest first.
    pub(crate) choices: Arc<Vec<Arc<Choice>>>,
    /// The reason for each suspended view.
    pub(crate) suspensions: Arc<BTreeMap<ViewId, String>>,
    /// The cause of each suspension, other than those in a snapshot of 0.1.0 or 0.2.0.
    pub(crate) suspension_causes: Arc<BTreeMap<ViewId, SuspensionCause>>,
    pub(crate) ad_hoc_queries: Arc<BTreeMap<ViewId, Arc<AdHocQuery>>>,
    pub(crate) queries_paused_until: CommitTime,
    pub(crate) clock_delay: Duration,
    /// The live queries. Their tables and views are among `items`, but have no entry in `ids`.
    pub(crate) live_queries: Arc<BTreeMap<ViewId, Arc<LiveQuery>>>,
    /// The tables that have a [guard](crate::TableGuard). The guards are among `items`, but have no entry in `ids`.
    pub(crate) guarded: Arc<BTreeSet<TableId>>,
    /// How many times every pool of workers has had to start again, for a purge, a reload or a restore.
    pub(crate) restarts: u64,
    /// The base of the pools that have not started again on their own account.
    pub(crate) restart_base: u64,
    /// For each pool of workers that has started again on its own account, how often it has and from which base.
    pub(crate) rebuilds: Arc<BTreeMap<usize, (u64, u64)>>,
    /// How many purges there have been that made no worker start again.
    pub(crate) online_purges: u64,
    /// Each purge of a table that still exists, by the value that it gave to the sum of `restarts` and `online_purges`.
    pub(crate) purges: Arc<BTreeMap<u64, Arc<Purge>>>,
    /// The purges that have been prepared since their tables were last revised.
    pub(crate) prepared_purges: Arc<Vec<Arc<Purge>>>,
    /// The lease of each statement that has shadow views.
    pub(crate) shadow_leases: Arc<BTreeMap<u64, ShadowLease>>,
    /// Connectors by name. Their names are separate from those of tables and views.
    pub(crate) connectors: Arc<BTreeMap<String, Arc<Connector>>>,
    pub(crate) access: Arc<Access>,
    /// The indexes that were declared, by name.
    pub(crate) indexes: Arc<BTreeMap<String, Arc<DeclaredIndex>>>,
    /// For each view that replaced another, the id of the first view in that chain of replacements.
    pub(crate) origins: Arc<BTreeMap<ViewId, ViewId>>,
    /// For each table that took over the rows of another, the id of the first table in that chain.
    pub(crate) table_origins: Arc<BTreeMap<TableId, TableId>>,
    /// The new id of each view that is being planned again. See `replan.rs`.
    pub(crate) replanning: Arc<BTreeMap<ViewId, ViewId>>,
    pub(crate) namespace: Arc<Namespace>,
    /// This is set only in the copies that statements are bound against.
    #[serde(skip)]
    pub(crate) resolution: Arc<NameResolution>,
    /// The present form of each table that a copy for binding a view again has without its later columns.
    #[serde(skip)]
    pub(crate) whole_tables: Arc<BTreeMap<TableId, Arc<Table>>>,
    /// The views that are being backfilled in slices, and have yet to declare their first time.
    pub(crate) backfilling: Arc<BTreeSet<ViewId>>,
    /// For each table that has been reloaded, the value that its last reload gave to `restarts`, and its definition then.
    pub(crate) reloads: Arc<BTreeMap<TableId, (u64, Arc<Table>)>>,
    /// The [spool](Self::spool) of each sink that has one. Those are among `items`, but have no entry in `ids`.
    pub(crate) spools: Arc<BTreeMap<crate::ConnectorId, TableId>>,
    /// The tables that are yet to be purged or reloaded. This is set only by [`Self::surviving_in`].
    #[serde(skip)]
    pub(crate) awaiting_purge: Arc<BTreeSet<TableId>>,
    /// The views that the role owns. This is set only by [`Self::seen_by`].
    #[serde(skip)]
    pub(crate) owned_views: Arc<BTreeSet<ViewId>>,
    /// The `items` of the whole catalog. This is set only by [`Self::seen_by`], for [`Self::all_views_under`].
    #[serde(skip)]
    pub(crate) all_items: Arc<BTreeMap<u64, Item>>,
}

/// One start of all the shards of a pool of workers from the log's table files. The first build starts from the
/// beginning of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    /// How many earlier builds were ended for all pools, by a purge or a restore.
    pub restarts: u64,
    /// How many earlier builds were ended for this pool alone.
    pub rebuilds: u64,
    /// The index of the first tick that the table files do not include.
    pub base: u64,
}

impl Catalog {
    /// How many changes have been applied. The start and the end of an ad-hoc query and the progress of backfills do not
    /// count, since they cannot change the meaning of a statement.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The id that the next table or view must have.
    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    /// The table or view with this name.
    pub fn get(&self, name: &str) -> Option<&Item> {
        self.ids.get(name).map(|id| &self.items[id])
    }

    /// The table with this id, unless it has been dropped.
    pub fn table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.items.get(&id.0)?.as_table()
    }

    /// The plain or materialized view with this id, unless it has been dropped or replaced.
    pub fn view(&self, id: ViewId) -> Option<&Arc<View>> {
        self.items.get(&id.0)?.as_view()
    }

    /// All tables and views, oldest first, so each comes after those that it depends on. Guards, spools and those of
    /// live queries are left out, here and in every list that is derived from this one.
    pub fn items(&self) -> impl DoubleEndedIterator<Item = &Item> {
        let is_hidden = |id| self.is_guard(id) || self.is_spool(id);
        self.items.values().filter(move |item| !self.is_of_live_query(item) && !is_hidden(item.id()))
    }

    /// All tables, oldest first.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.items().filter_map(Item::as_table)
    }

    /// All materialized views, oldest first, including suspended and shadow views.
    pub fn materialized_views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.items().filter_map(Item::as_view).filter(|view| view.materialized)
    }

    /// Returns the materialized view called `name`, or an error for a client that asked to read something else.
    pub fn require_materialized_view(&self, name: &str) -> Result<&Arc<View>, Error> {
        match self.get(name) {
            Some(Item::View(view)) if view.materialized => Ok(view),
            Some(_) => Err(Error::new(Code::WrongObjectType, format!("\"{name}\" is not a materialized view"))
                .with_hint("Read it with a SELECT, or make a materialized view of it.")),
            None => Err(Error::new(Code::UndefinedTable, format!("view \"{name}\" does not exist"))),
        }
    }

    /// The ad-hoc queries that are running on several shards, by the view id that each runs under.
    pub fn ad_hoc_queries(&self) -> &BTreeMap<ViewId, Arc<AdHocQuery>> {
        &self.ad_hoc_queries
    }

    /// The time until which roles' new ad-hoc queries wait, so that checkpoints can be taken without any.
    pub fn queries_paused_until(&self) -> CommitTime {
        self.queries_paused_until
    }

    /// How far commit time runs behind the clock. It is zero except after a recovery to an earlier moment.
    pub fn clock_delay(&self) -> Duration {
        self.clock_delay
    }

    /// All connectors, in the order of their names.
    pub fn connectors(&self) -> impl Iterator<Item = &Arc<Connector>> {
        self.connectors.values()
    }

    /// The connector with this name.
    pub fn connector(&self, name: &str) -> Option<&Arc<Connector>> {
        self.connectors.get(name)
    }

    /// The build that the shards of this `pool` of workers must be running at this version.
    pub fn build(&self, pool: usize) -> Build {
        let (rebuilds, base) = self.rebuilds.get(&pool).copied().unwrap_or((0, self.restart_base));
        Build { restarts: self.restarts, rebuilds, base }
    }

    /// Has every pool of workers start again from the beginning of the log, as it must in a log that has been restored.
    pub fn restart_builds(&mut self) {
        self.restarts += 1;
        self.restart_base = 0;
        self.rebuilds = Arc::default();
    }

    /// The roles and tokens.
    pub fn access(&self) -> &Arc<Access> {
        &self.access
    }

    /// A copy for a shard's checkpoints. Shards do not use tokens, and thousands of them take megabytes. It also lacks
    /// [the conditions of purges](Self::without_conditions).
    pub fn without_tokens(&self) -> Self {
        Self { access: self.access.without_tokens().into(), ..self.without_conditions() }
    }

    /// A copy with only the tables and views on which `role` has a grant, and without roles or plans. Use it to bind
    /// names, and never edit it.
    pub fn seen_by(&self, role: &Role) -> Self {
        let ids = role.grants.keys().filter_map(|name| self.ids.get_key_value(name.as_str()));
        let ids: BTreeMap<_, _> = ids.map(|(name, &id)| (name.clone(), id)).collect();
        let suspension = |&id| Some((ViewId(id), self.suspension(ViewId(id))?.into()));
        let owned = ids.iter().filter(|(name, _)| role.may(Privilege::Own, name));
        Self {
            version: self.version,
            next_id: self.next_id,
            owned_views: Arc::new(owned.map(|(_, &id)| ViewId(id)).collect()),
            items: Arc::new(ids.values().map(|id| (*id, self.items[id].clone())).collect()),
            all_items: self.items.clone(),
            suspensions: Arc::new(ids.values().filter_map(suspension).collect()),
            suspension_causes: self.suspension_causes.clone(),
            ids: Arc::new(ids),
            namespace: self.namespace.clone(),
            table_origins: self.table_origins.clone(),
            ..Self::default()
        }
    }

    /// The text of `view`, unless it would tell the role that [sees](Self::seen_by) this catalog a name that is hidden
    /// from it. A role knows the text of the views that it owns.
    pub fn visible_text<'a>(&self, view: &'a View) -> Option<&'a str> {
        let is_visible = |name: &String| self.get(name).is_some();
        (self.owned_views.contains(&view.id) || view.dependencies.iter().all(is_visible)).then_some(&view.sql)
    }

    /// A copy without the tables, views, indexes and ad-hoc queries that the `later` catalog lacks, with the views suspended
    /// that are suspended there, and with each table as it is [reloaded](Self::reloaded_since) by then.
    /// It also knows which tables [await a purge](Self::awaits_purge). Returns `None` if the
    /// copy would equal this catalog. Use it to plan, and never edit it.
    pub fn surviving_in(&self, later: &Self) -> Option<Self> {
        let mut surviving = self.clone();
        Arc::make_mut(&mut surviving.items).retain(|id, _| later.items.contains_key(id));
        Arc::make_mut(&mut surviving.ids).retain(|_, id| later.items.contains_key(id));
        Arc::make_mut(&mut surviving.ad_hoc_queries).retain(|id, _| later.ad_hoc_queries.contains_key(id));
        let suspended = later.suspensions.iter().filter(|&(&id, _)| self.view(id).is_some());
        Arc::make_mut(&mut surviving.suspensions).extend(suspended.map(|(&id, reason)| (id, reason.clone())));
        Arc::make_mut(&mut surviving.indexes)
            .retain(|_, index| later.indexes_on(index.on).any(|kept| kept.columns == index.columns));
        let reloaded = later.reloaded_since(self).filter(|table| self.table(table.id).is_some());
        Arc::make_mut(&mut surviving.items).extend(reloaded.map(|table| (table.id.0, Item::Table(table.clone()))));
        let counts = |it: &Self| [it.items.len(), it.ad_hoc_queries.len(), it.suspensions.len(), it.indexes.len()];
        let purged = later.rebuilding_purges_since(self).map(|purge| &purge.table);
        surviving.awaiting_purge = Arc::new(purged.chain(later.reloaded_since(self)).map(|table| table.id).collect());
        (counts(&surviving) != counts(self) || !surviving.awaiting_purge.is_empty()).then_some(surviving)
    }

    /// Whether a replica that replays the log leaves out rows that the table still has at this version. Nobody may then
    /// read the table there.
    pub fn awaits_purge(&self, table: TableId) -> bool {
        self.awaiting_purge.contains(&table)
    }

    /// The planner's recorded decisions, oldest first. At least one view of each still exists.
    pub fn choices(&self) -> impl Iterator<Item = &Arc<Choice>> {
        self.choices.iter()
    }

    /// The materialized views that were added to this draft, and that have no recorded [`Choice`] yet.
    pub fn unplanned_views(&self) -> impl Iterator<Item = &Arc<View>> {
        let planned: BTreeSet<ViewId> = self.choices().flat_map(|choice| choice.views()).collect();
        self.maintained_views().filter(move |view| view.id.0 >= self.first_draft_id && !planned.contains(&view.id))
    }

    /// Whether the view is being backfilled in slices. Its first time is that of the tick which ends this.
    pub fn is_backfilling(&self, view: ViewId) -> bool {
        self.backfilling.contains(&view)
    }

    /// The views whose SQL mentions the table or view with this name.
    pub fn dependents(&self, name: &str) -> impl Iterator<Item = &Arc<View>> {
        self.items().filter_map(Item::as_view).filter(move |view| view.dependencies.contains(name))
    }

    /// The tables that the view reads, directly or not. A table may be listed more than once.
    pub fn tables_read_by(&self, view: &View) -> Vec<&Arc<Table>> {
        let mut tables = Vec::new();
        let mut seen = BTreeSet::new();
        let mut names: Vec<&String> = view.dependencies.iter().collect();
        while let Some(name) = names.pop() {
            match self.get(name) {
                Some(Item::Table(table)) => tables.push(table),
                Some(Item::View(view)) if seen.insert(view.id) => names.extend(&view.dependencies),
                _ => {}
            }
        }
        tables
    }

    /// Adds a table or a view, whose id must be [`Self::next_id`].
    pub(crate) fn create(&mut self, item: &Item) -> Result<()> {
        let name = item.name();
        if self.ids.contains_key(name) {
            return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists")));
        }
        if let Some(reason) = item.as_view().and_then(|view| self.inherited_suspension(view)) {
            return Err(Error::new(Code::ViewSuspended, format!("cannot create \"{name}\": {reason}")));
        }
        assert_eq!(item.id(), self.next_id, "\"{name}\" was bound against another catalog");
        let is_replanned =
            |name: &String| self.get(name).is_some_and(|read| self.replanning.contains_key(&ViewId(read.id())));
        if item.as_view().is_some_and(|view| view.dependencies.iter().any(is_replanned)) {
            self.cancel_replan();
        }
        Arc::make_mut(&mut self.ids).insert(name.into(), self.next_id);
        Arc::make_mut(&mut self.items).insert(self.next_id, item.clone());
        self.next_id += 1;
        Ok(())
    }

    /// Removes an item and everything that is recorded about its id. The caller removes the name.
    pub(crate) fn remove_item(&mut self, id: u64) {
        if self.replanning.contains_key(&ViewId(id)) {
            self.cancel_replan();
        }
        if let Some(item) = self.items.get(&id).filter(|item| !self.is_of_live_query(item)).cloned() {
            self.drop_live_queries_reading(item.name());
        }
        self.remove_guard(id);
        Arc::make_mut(&mut self.items).remove(&id);
        Arc::make_mut(&mut self.choices).retain(|choice| choice.views().any(|view| self.items.contains_key(&view.0)));
        Arc::make_mut(&mut self.origins).remove(&ViewId(id));
        Arc::make_mut(&mut self.table_origins).remove(&TableId(id));
        Arc::make_mut(&mut self.reloads).remove(&TableId(id));
        Arc::make_mut(&mut self.purges).retain(|_, purge| purge.table.id.0 != id);
        Arc::make_mut(&mut self.prepared_purges).retain(|purge| purge.table.id.0 != id);
        Arc::make_mut(&mut self.suspensions).remove(&ViewId(id));
        Arc::make_mut(&mut self.suspension_causes).remove(&ViewId(id));
        Arc::make_mut(&mut self.backfilling).remove(&ViewId(id));
        Arc::make_mut(&mut self.ad_hoc_queries).retain(|_, query| query.tables().all(|table| table.0 != id));
    }
}
