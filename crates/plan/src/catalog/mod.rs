//! The tables and views that exist, by name and by id.
//!
//! Invariant: whatever an item depends on exists, and has a lower id. A change is bound against one version of the
//! catalog and applies to that version alone, so everyone who applies the same changes holds the same catalog.

mod alter;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Field, Result, SortKey, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Access, AccessEdit, Choice, Connector, Graph, Node, Relation, Role, ViewPlan};

/// A snapshot, which is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    version: u64,
    next_id: u64,
    items: Arc<BTreeMap<u64, Item>>,
    ids: Arc<BTreeMap<Arc<str>, u64>>,
    /// What `next_id` was when this version began. Later items are a draft's.
    first_draft_id: u64,
    choices: Arc<Vec<Arc<Choice>>>,
    suspensions: Arc<BTreeMap<ViewId, String>>,
    questions: Arc<BTreeMap<ViewId, Arc<Question>>>,
    build: Build,
    /// They have names of their own.
    connectors: Arc<BTreeMap<String, Arc<Connector>>>,
    access: Arc<Access>,
    /// For each view that has taken the place of another, the first of that line.
    origins: Arc<BTreeMap<ViewId, ViewId>>,
}

/// Tables and views share one space of names, and one of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Table(Arc<Table>),
    View(Arc<View>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub id: ViewId,
    pub name: String,
    /// A standing query, rather than just a name for one.
    pub materialized: bool,
    /// The query's text.
    pub sql: String,
    /// Has a column for each of `fields`, and then any that only `order` needs, which clients never see.
    pub relation: Relation,
    pub fields: Vec<Field>,
    /// The order in which its rows are listed.
    pub order: Vec<SortKey>,
    /// The names of the tables and views that `sql` mentions.
    pub dependencies: BTreeSet<String>,
    /// How many columns each of those tables had when `sql` was written. With more, it might mean something else.
    pub table_widths: BTreeMap<TableId, usize>,
}

/// A one-off query that several cells must begin at one tick. It comes with its plan, and has no name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub graph: Graph,
    pub plan: ViewPlan,
    /// What it may hold on any one node, if its asker has a limit.
    pub most_bytes: Option<u64>,
}

/// One start of all the cells from the log's tables. The first is from the start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub number: u64,
    /// The index of the first tick that is not in those tables.
    pub base: u64,
}

/// Edits that take effect together, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The version of the catalog that they were bound against.
    pub version: u64,
    pub edits: Vec<Edit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// The item's id is [`Catalog::next_id`].
    Create(Item),
    /// Drops the item with this name, on which nothing depends.
    Drop(String),
    /// From [`choose_plans`](crate::choose_plans).
    Plan(Arc<Choice>),
    /// Stops maintaining a view, if it still exists, and with it every view that reads it.
    Suspend {
        view: ViewId,
        reason: String,
    },
    /// Has no effect if a table that it reads is gone. Its id is one that no view will ever have.
    Ask(ViewId, Arc<Question>),
    Withdraw(ViewId),
    /// Begins the next [`Build`].
    Rebuild {
        base: u64,
    },
    /// A new connector has [`Catalog::next_id`]. One with an older id is a new definition of that one.
    Connect(Arc<Connector>),
    Disconnect(String),
    Access(AccessEdit),
    /// The table with this id gains columns at its end, which may be null. It keeps its placement.
    Widen(Arc<Table>),
    /// Takes the place of the view with its name, under [`Catalog::next_id`]. Edits of the same kind must follow for the
    /// views that depend on that.
    Replace(Arc<View>),
}

impl Catalog {
    /// How many changes have been applied, leaving out questions, on which no statement's meaning depends.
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

    pub fn questions(&self) -> &BTreeMap<ViewId, Arc<Question>> {
        &self.questions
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

    /// For a cell's checkpoints, which have no use for them. A fleet's take megabytes.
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

    /// Each has a view that still exists.
    pub(crate) fn choices(&self) -> impl Iterator<Item = &Arc<Choice>> {
        self.choices.iter()
    }

    /// The materialized views that this draft has gained, and made no choice for.
    pub(crate) fn unplanned_views(&self) -> impl Iterator<Item = &Arc<View>> {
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
        let (mut longest, mut seen) = (None, BTreeSet::new());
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

    /// Moves to the next version, or fails and changes nothing.
    pub fn apply(&mut self, change: &CatalogChange) -> Result<()> {
        if change.version != self.version {
            let message = "the tables and views changed while this statement was being prepared";
            return Err(Error::new(Code::Unavailable, message).with_hint("Send it again."));
        }
        let mut next = self.clone();
        change.edits.iter().try_for_each(|edit| next.edit(edit))?;
        let only_asks = matches!(change.edits[..], [Edit::Ask(..) | Edit::Withdraw(_)]);
        *self = Self { version: self.version + u64::from(!only_asks), first_draft_id: next.next_id, ..next };
        Ok(())
    }

    /// Applies one edit and keeps the version, so that a script's later statements can be bound against a draft.
    pub fn edit(&mut self, edit: &Edit) -> Result<()> {
        match edit {
            Edit::Create(item) => self.create(item)?,
            Edit::Drop(name) => self.remove(name)?,
            Edit::Plan(choice) => Arc::make_mut(&mut self.choices).push(choice.clone()),
            Edit::Suspend { view, reason } => self.suspend(*view, reason),
            Edit::Ask(id, question) if question.tables().all(|table| self.table(table).is_some()) => {
                Arc::make_mut(&mut self.questions).insert(*id, question.clone());
            }
            Edit::Ask(..) => {}
            Edit::Withdraw(id) => drop(Arc::make_mut(&mut self.questions).remove(id)),
            Edit::Rebuild { base } => self.build = Build { number: self.build.number + 1, base: *base },
            Edit::Connect(connector) => {
                self.next_id = self.next_id.max(connector.id.0 + 1);
                Arc::make_mut(&mut self.connectors).insert(connector.name.clone(), connector.clone());
            }
            Edit::Disconnect(name) => drop(Arc::make_mut(&mut self.connectors).remove(name)),
            Edit::Widen(table) => self.widen(table),
            Edit::Replace(view) => self.replace(view)?,
            Edit::Access(edit) => Arc::make_mut(&mut self.access).edit(edit)?,
        }
        Ok(())
    }

    fn create(&mut self, item: &Item) -> Result<()> {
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

    fn remove(&mut self, name: &str) -> Result<()> {
        let views = self.dependents(name).map(|view| format!("View \"{}\"", view.name));
        let connectors = self.connectors().filter(|connector| connector.dependencies().contains(&name));
        if let Some(dependent) = views.chain(connectors.map(|it| format!("The {} \"{}\"", it.kind(), it.name))).next() {
            let message = format!("cannot drop \"{name}\" because other objects depend on it");
            return Err(Error::new(Code::DependentObjects, message)
                .with_detail(format!("{dependent} depends on \"{name}\"."))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        let missing = || Error::new(Code::UndefinedTable, format!("relation \"{name}\" does not exist"));
        let id = Arc::make_mut(&mut self.ids).remove(name).ok_or_else(missing)?;
        Arc::make_mut(&mut self.access).forget(name);
        self.remove_item(id);
        Ok(())
    }

    fn remove_item(&mut self, id: u64) {
        Arc::make_mut(&mut self.items).remove(&id);
        Arc::make_mut(&mut self.choices).retain(|choice| choice.views().any(|view| self.items.contains_key(&view.0)));
        Arc::make_mut(&mut self.origins).remove(&ViewId(id));
        Arc::make_mut(&mut self.suspensions).remove(&ViewId(id));
        Arc::make_mut(&mut self.questions).retain(|_, question| question.tables().all(|table| table.0 != id));
    }

    fn suspend(&mut self, id: ViewId, reason: &str) {
        for view in self.items.clone().range(id.0..).filter_map(|(_, item)| item.as_view()) {
            let reason = if view.id == id { Some(reason.to_owned()) } else { self.inherited_suspension(view) };
            if let Some(reason) = reason {
                Arc::make_mut(&mut self.suspensions).entry(view.id).or_insert(reason);
            }
        }
    }

    fn inherited_suspension(&self, view: &View) -> Option<String> {
        let is_suspended =
            |name: &&String| self.ids.get(name.as_str()).is_some_and(|&id| self.suspension(ViewId(id)).is_some());
        view.dependencies.iter().find(is_suspended).map(|name| format!("it reads \"{name}\", which is suspended"))
    }
}

impl Question {
    fn tables(&self) -> impl Iterator<Item = TableId> {
        self.graph.iter().filter_map(|(_, node)| if let Node::Table(table) = node { Some(table.id) } else { None })
    }
}

impl Item {
    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
        }
    }

    pub fn fields(&self) -> &[Field] {
        match self {
            Self::Table(table) => &table.fields,
            Self::View(view) => &view.fields,
        }
    }

    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    pub fn as_view(&self) -> Option<&Arc<View>> {
        if let Self::View(view) = self { Some(view) } else { None }
    }

    fn id(&self) -> u64 {
        match self {
            Self::Table(table) => table.id.0,
            Self::View(view) => view.id.0,
        }
    }
}
