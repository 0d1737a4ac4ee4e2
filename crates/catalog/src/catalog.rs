//! The tables and views that exist, by name and by id.
//!
//! Invariant: whatever an item depends on exists, and has a lower id. A change is bound against one version of the
//! catalog and applies to that version alone, so everyone who applies the same changes holds the same catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::Choice;
use deltaflow_model::{Code, Error, Result, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Access, AdHocQuery, Connector, Item, Purge, Role, View};

/// A snapshot, which is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) version: u64,
    pub(crate) next_id: u64,
    pub(crate) items: Arc<BTreeMap<u64, Item>>,
    pub(crate) ids: Arc<BTreeMap<Arc<str>, u64>>,
    /// What `next_id` was when this version began. Later items are a draft's.
    pub(crate) first_draft_id: u64,
    pub(crate) choices: Arc<Vec<Arc<Choice>>>,
    pub(crate) suspensions: Arc<BTreeMap<ViewId, String>>,
    pub(crate) ad_hoc_queries: Arc<BTreeMap<ViewId, Arc<AdHocQuery>>>,
    pub(crate) build: Build,
    /// Each purge of a table that still exists, by the number of the build that it began.
    pub(crate) purges: Arc<BTreeMap<u64, Arc<Purge>>>,
    /// They have names of their own.
    pub(crate) connectors: Arc<BTreeMap<String, Arc<Connector>>>,
    pub(crate) access: Arc<Access>,
    /// For each view that has taken the place of another, the first of that line.
    pub(crate) origins: Arc<BTreeMap<ViewId, ViewId>>,
}

/// One start of all the shards from the log's tables. The first is from the start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub number: u64,
    /// The index of the first tick that is not in those tables.
    pub base: u64,
}

impl Catalog {
    /// How many changes have been applied, leaving out ad_hoc_queries, on which no statement's meaning depends.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The id that the next table or view must have.
    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    pub fn get(&self, name: &str) -> Option<&Item> {
        self.ids.get(name).map(|id| &self.items[id])
    }

    pub fn table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.items.get(&id.0)?.as_table()
    }

    pub fn view(&self, id: ViewId) -> Option<&Arc<View>> {
        self.items.get(&id.0)?.as_view()
    }

    /// Oldest first, so each comes after those it depends on.
    pub fn items(&self) -> impl DoubleEndedIterator<Item = &Item> {
        self.items.values()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.items().filter_map(Item::as_table)
    }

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

    pub fn ad_hoc_queries(&self) -> &BTreeMap<ViewId, Arc<AdHocQuery>> {
        &self.ad_hoc_queries
    }

    /// In the order of their names.
    pub fn connectors(&self) -> impl Iterator<Item = &Arc<Connector>> {
        self.connectors.values()
    }

    pub fn connector(&self, name: &str) -> Option<&Arc<Connector>> {
        self.connectors.get(name)
    }

    pub fn build(&self) -> Build {
        self.build
    }

    pub fn access(&self) -> &Arc<Access> {
        &self.access
    }

    /// For a shard's checkpoints, which have no use for them. A fleet's take megabytes.
    pub fn without_tokens(&self) -> Self {
        Self { access: self.access.without_tokens().into(), ..self.clone() }
    }

    /// Only what the role has some grant on, and nothing of roles or plans. It is for binding names, not for editing.
    pub fn seen_by(&self, role: &Role) -> Self {
        let ids = role.grants.keys().filter_map(|name| self.ids.get_key_value(name.as_str()));
        let ids: BTreeMap<_, _> = ids.map(|(name, &id)| (name.clone(), id)).collect();
        let suspension = |&id| Some((ViewId(id), self.suspension(ViewId(id))?.into()));
        Self {
            version: self.version,
            next_id: self.next_id,
            items: Arc::new(ids.values().map(|id| (*id, self.items[id].clone())).collect()),
            suspensions: Arc::new(ids.values().filter_map(suspension).collect()),
            ids: Arc::new(ids),
            ..Self::default()
        }
    }

    /// This catalog without the tables, views and ad_hoc_queries that are gone in a `later` one, and with the views suspended
    /// that are suspended there. `None` if that would change nothing. It is for planning, not for editing.
    pub fn surviving_in(&self, later: &Self) -> Option<Self> {
        let mut surviving = self.clone();
        Arc::make_mut(&mut surviving.items).retain(|id, _| later.items.contains_key(id));
        Arc::make_mut(&mut surviving.ids).retain(|_, id| later.items.contains_key(id));
        Arc::make_mut(&mut surviving.ad_hoc_queries).retain(|id, _| later.ad_hoc_queries.contains_key(id));
        let suspended = later.suspensions.iter().filter(|&(&id, _)| self.view(id).is_some());
        Arc::make_mut(&mut surviving.suspensions).extend(suspended.map(|(&id, reason)| (id, reason.clone())));
        let counts = |catalog: &Self| [catalog.items.len(), catalog.ad_hoc_queries.len(), catalog.suspensions.len()];
        (counts(&surviving) != counts(self)).then_some(surviving)
    }

    /// Each has a view that still exists.
    pub fn choices(&self) -> impl Iterator<Item = &Arc<Choice>> {
        self.choices.iter()
    }

    /// The materialized views that this draft has gained, and made no choice for.
    pub fn unplanned_views(&self) -> impl Iterator<Item = &Arc<View>> {
        let planned: BTreeSet<ViewId> = self.choices().flat_map(|choice| choice.views()).collect();
        self.materialized_views().filter(move |view| view.id.0 >= self.first_draft_id && !planned.contains(&view.id))
    }

    /// Why the view is no longer maintained, if it isn't.
    pub fn suspension(&self, view: ViewId) -> Option<&str> {
        self.suspensions.get(&view).map(String::as_str)
    }

    /// The views that mention this name.
    pub fn dependents(&self, name: &str) -> impl Iterator<Item = &Arc<View>> {
        self.items().filter_map(Item::as_view).filter(move |view| view.dependencies.contains(name))
    }

    /// The longest lateness among the tables that the view reads, directly or not.
    pub fn lateness(&self, view: &View) -> Option<Duration> {
        let mut longest = None;
        let mut seen = BTreeSet::new();
        let mut names: Vec<&String> = view.dependencies.iter().collect();
        while let Some(name) = names.pop() {
            match self.get(name) {
                Some(Item::Table(table)) => longest = longest.max(table.lateness),
                Some(Item::View(view)) if seen.insert(view.id) => names.extend(&view.dependencies),
                _ => {}
            }
        }
        longest
    }

    /// Why the view cannot run even if there is nothing wrong with it: it reads one that is suspended.
    pub fn inherited_suspension(&self, view: &View) -> Option<String> {
        let is_suspended =
            |name: &&String| self.ids.get(name.as_str()).is_some_and(|&id| self.suspension(ViewId(id)).is_some());
        view.dependencies.iter().find(is_suspended).map(|name| format!("it reads \"{name}\", which is suspended"))
    }

    pub(crate) fn create(&mut self, item: &Item) -> Result<()> {
        let name = item.name();
        if self.ids.contains_key(name) {
            return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists")));
        }
        if let Some(reason) = item.as_view().and_then(|view| self.inherited_suspension(view)) {
            return Err(Error::new(Code::ViewSuspended, format!("cannot create \"{name}\": {reason}")));
        }
        assert_eq!(item.id(), self.next_id, "\"{name}\" was bound against another catalog");
        Arc::make_mut(&mut self.ids).insert(name.into(), self.next_id);
        Arc::make_mut(&mut self.items).insert(self.next_id, item.clone());
        self.next_id += 1;
        Ok(())
    }

    pub(crate) fn remove_item(&mut self, id: u64) {
        Arc::make_mut(&mut self.items).remove(&id);
        Arc::make_mut(&mut self.choices).retain(|choice| choice.views().any(|view| self.items.contains_key(&view.0)));
        Arc::make_mut(&mut self.origins).remove(&ViewId(id));
        Arc::make_mut(&mut self.purges).retain(|_, purge| purge.table.id.0 != id);
        Arc::make_mut(&mut self.suspensions).remove(&ViewId(id));
        Arc::make_mut(&mut self.ad_hoc_queries).retain(|_, query| query.tables().all(|table| table.0 != id));
    }
}
