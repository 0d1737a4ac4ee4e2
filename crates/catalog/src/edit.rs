//! The ways in which a catalog changes.
//!
//! Invariant: a change applies whole or not at all, and only to the version that it was bound against. The exceptions are
//! the progress of a backfill, which applies for as long as its views run, and the renewal or end of a lease on shadow views.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Choice, Slice};
use deltaflow_model::{Code, CommitTime, Error, Result, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{
    AccessEdit, AdHocQuery, Archive, Build, Catalog, Connector, DeclaredIndex, Flow, Item, LiveQuery, NameEdit, Purge,
    SuspensionCause, View,
};

/// Edits that take effect together, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The version of the catalog that the edits were bound against.
    pub version: u64,
    /// The edits, each of which sees the effects of those before it.
    pub edits: Vec<Edit>,
}

/// One step of a [`CatalogChange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Adds a table or a view, whose id must be [`Catalog::next_id`].
    Create(Item),
    /// Drops the table or view with this name. It fails if anything depends on that item.
    Drop(String),
    /// Records the decisions that the planner made for some new views.
    Plan(Arc<Choice>),
    /// Stops maintaining a view, if it still exists, and with it every view that reads it.
    Suspend {
        /// The view to suspend.
        view: ViewId,
        /// The explanation that the view's readers get.
        reason: String,
        /// The cause, which 0.1.0 and 0.2.0 did not state.
        cause: Option<SuspensionCause>,
    },
    /// Starts an ad-hoc query under an id that no view will ever have. It has no effect if the query reads a dropped
    /// table.
    StartQuery(ViewId, Arc<AdHocQuery>),
    /// Ends the ad-hoc query with this id, if it is still running.
    EndQuery(ViewId),
    /// Begins the next [`Build`] of one pool of workers.
    Rebuild {
        /// The pool, which is known by the number of its first worker.
        pool: usize,
        /// The new [`Build::base`].
        base: u64,
    },
    /// Creates a connector if its id is [`Catalog::next_id`], and otherwise redefines the connector that has its id.
    Connect(Arc<Connector>),
    /// Drops the connector with this name, and any staging tables that it has, and lifts the guards of its tables.
    Disconnect(String),
    /// Changes the roles or the tokens.
    Access(AccessEdit),
    /// Appends nullable columns to the table that has this table's id. The table's placement must not change.
    Widen(Arc<Table>),
    /// Replaces the view of the same name with this one, whose id must be [`Catalog::next_id`]. The change must go on
    /// to replace every view that depends on it.
    Replace(Arc<View>),
    /// Removes rows from a table. One that [revises](crate::PurgeMethod::Revise) the table follows a [`Self::Revise`].
    Purge(Arc<Purge>),
    /// States which rows a revision will lack, so that shadow views can read it before this purge is committed.
    PreparePurge(Arc<Purge>),
    /// Recomputes a suspended view, and every view that reads it, from the start. Those views get new ids, as if each
    /// had been replaced by itself.
    Resume(ViewId),
    /// Adds a shadow view for each of these views and of the views that read them, to be planned afresh. It has no
    /// effect while [another replanning](Catalog::replanning) is under way.
    BeginReplan(Vec<ViewId>),
    /// Replaces the views that are being planned again by their shadow views, which keep their ids and their history.
    FinishReplan,
    /// Drops the shadow views of the replanning that is under way.
    CancelReplan,
    /// Replaces a table by another, which takes its name. The views that depend on the table get new ids, as if each
    /// had been replaced by itself.
    SwapIn {
        /// The name of the table whose rows are dropped.
        name: String,
        /// The name of the table that takes its place. It must begin with the same columns.
        staging: String,
    },
    /// Changes schemas, types, comments or names.
    Names(NameEdit),
    /// Gives the table that has this table's id these defaults, constraints, lateness and earliness. Nothing else in it
    /// may change.
    SetRules(Arc<Table>),
    /// Replaces the table of the same name with this empty one, whose id must be [`Catalog::next_id`] and whose columns
    /// must have the same types. The views that depend on it get new ids, as if each had been replaced by itself.
    Recreate(Arc<Table>),
    /// Declares an index, whose name must be free.
    CreateIndex(Arc<DeclaredIndex>),
    /// Drops the index with this name, if there is one.
    DropIndex(String),
    /// Has these new views backfilled in slices, instead of at the tick that creates them.
    BeginBackfills(Vec<ViewId>),
    /// Feeds these slices to the nodes of the views that are backfilling. The catalog keeps no record of them.
    Backfill {
        /// The pool of workers whose shards the slices are for. Other pools have slices of their own.
        pool: usize,
        /// The slices, in the order in which they take effect.
        slices: Vec<Slice>,
    },
    /// Ends the backfills of these views, which declare their first time at this tick.
    FinishBackfills(Vec<ViewId>),
    /// Adds a live query, whose table's id must be [`Catalog::next_id`].
    AddLiveQuery(Arc<LiveQuery>),
    /// Drops the live query whose view has this id, if it still exists.
    DropLiveQuery(ViewId),
    /// Gives the table that has this table's id its next revision, with another retention or event time column. The views
    /// that depend on it get new ids, as if each had been replaced by itself. Or it gives a key to a stream that has never
    /// had a row or a running view.
    Revise(Arc<Table>),
    /// States the times at which the old and the new plans were found equal. It goes with [`Self::FinishReplan`], and
    /// the catalog keeps no record of it.
    PlansAgreed {
        /// The first time that was compared.
        from: CommitTime,
        /// The last time that was compared.
        through: CommitTime,
    },
    /// Records that a table which has been recreated takes over the rows of the one that it replaced.
    KeepOrigin {
        /// The table's new id.
        table: TableId,
        /// The [origin](Catalog::table_origin) of the table that it replaced.
        origin: TableId,
    },
    /// Lets the [`Self::Backfill`] or [`Self::FinishBackfills`] that it follows apply to later versions too, until one of
    /// the `views` is dropped, replaced or suspended, or the `pool` begins another build.
    WhileRunning {
        /// The views that the progress is for.
        views: Vec<ViewId>,
        /// The pool of workers that has made the progress.
        pool: usize,
        /// The build in which it has.
        build: Build,
    },
    /// Has roles' new ad-hoc queries wait until this time at least.
    PauseQueries(CommitTime),
    /// Gives the table that has just been created a [guard](crate::TableGuard).
    Guard(TableId),
    /// Drops the guard of the table with this name, if it has one. The views that depend on the table then get new ids, as
    /// if each had been replaced by itself.
    LiftGuard(String),
    /// Adds shadow views for a statement, in place of any that it has.
    BeginShadows {
        /// A random number that identifies the statement.
        statement: u64,
        /// The views, with rising ids from [`Catalog::next_id`] on.
        views: Vec<Arc<View>>,
        /// The running time at which the statement's lease on them lapses.
        until: Duration,
    },
    /// Extends a statement's lease on its shadow views, if it still has one.
    RenewShadows {
        /// The statement.
        statement: u64,
        /// The running time at which the lease is to lapse.
        until: Duration,
    },
    /// Drops whatever shadow views this statement has, and the purge that it has prepared.
    EndShadows(u64),
    /// Gives this [`Build::base`] to the builds that the change's purge or reload begins.
    RestartFrom(u64),
    /// Has the workers start again and load this table as it is now defined, instead of copying it. The views that depend on
    /// it get new ids, as if each had been replaced by itself.
    Reload(TableId),
    /// Has the sinks that fill tables from a table wait for as long as a statement, which purges it, has its lease.
    HoldSinks {
        /// The statement, which gets a lease if it has none.
        statement: u64,
        /// The table that it purges.
        table: TableId,
        /// The running time at which the lease is to lapse.
        until: Duration,
    },
    /// Drops the [spool](Catalog::spool) of a sink, whose table now has those rows.
    DropSpool(crate::ConnectorId),
    /// Sets [how far commit time runs behind the clock](Catalog::clock_delay). Once the log has begun, that can only shrink.
    DelayClock(Duration),
}

impl CatalogChange {
    /// The slices for this `pool` of workers among the change's edits.
    pub fn slices(&self, pool: usize) -> impl Iterator<Item = &Slice> {
        self.edits.iter().flat_map(move |edit| match edit {
            Edit::Backfill { pool: meant_for, slices } if *meant_for == pool => &slices[..],
            _ => &[],
        })
    }

    /// The definitions of the tables that the change creates or alters.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.edits.iter().filter_map(|edit| match edit {
            Edit::Create(Item::Table(table)) | Edit::Widen(table) | Edit::SetRules(table) | Edit::Recreate(table) => {
                Some(table)
            }
            _ => None,
        })
    }

    /// The purges among the change's edits.
    pub fn purges(&self) -> impl Iterator<Item = &Arc<Purge>> {
        self.edits.iter().filter_map(|edit| if let Edit::Purge(purge) = edit { Some(purge) } else { None })
    }
}

impl Catalog {
    /// Whether `change` may be applied to this version. Once it is outdated, it is for every later version too, since a
    /// view that is resumed has a new id.
    pub fn admits(&self, change: &CatalogChange) -> bool {
        match &change.edits[..] {
            [Edit::Backfill { .. } | Edit::FinishBackfills(_), Edit::WhileRunning { views, pool, build }] => {
                change.version <= self.version
                    && self.build(*pool) == *build
                    && views.iter().all(|&view| self.is_running(view))
            }
            [Edit::RenewShadows { .. } | Edit::EndShadows(_) | Edit::HoldSinks { .. }] => {
                change.version <= self.version
            }
            _ => change.version == self.version,
        }
    }

    /// Whether the view exists and is not suspended.
    pub fn is_running(&self, view: ViewId) -> bool {
        self.view(view).is_some() && self.suspension(view).is_none()
    }

    /// Moves to the next version, or fails and changes nothing.
    pub fn apply(&mut self, change: &CatalogChange) -> Result<()> {
        if !self.admits(change) {
            let message = "the tables and views changed while this statement was being prepared";
            return Err(Error::new(Code::Unavailable, message).with_hint("Send it again."));
        }
        let mut next = self.clone();
        change.edits.iter().try_for_each(|edit| next.edit(edit))?;
        let keeps_version = matches!(
            change.edits[..],
            [Edit::StartQuery(..) | Edit::EndQuery(_) | Edit::Backfill { .. } | Edit::FinishBackfills(_)]
                | [Edit::PauseQueries(_) | Edit::RenewShadows { .. }]
                | [_, Edit::WhileRunning { .. }]
        );
        *self = Self { version: self.version + u64::from(!keeps_version), first_draft_id: next.next_id, ..next };
        Ok(())
    }

    /// Fills in the `time` of the tick that has committed the last change, wherever that change left it open.
    pub fn record_commit_time(&mut self, time: CommitTime) {
        let altered = Vec::from_iter(self.tables().filter(|table| table.limits_since() == CommitTime::END).cloned());
        for mut table in altered {
            Arc::make_mut(&mut table).former_limits.last_mut().expect("it has been altered").until = time;
            Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table));
        }
        for mut table in Vec::from_iter(self.tables().filter(|table| table.purged_at == CommitTime::END).cloned()) {
            Arc::make_mut(&mut table).purged_at = time;
            Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table));
        }
        self.date_reloads();
        let undated = self.purges.values().rev().take_while(|purge| purge.table.purged_at == CommitTime::END).count();
        if undated > 0 {
            for purge in Arc::make_mut(&mut self.purges).values_mut().rev().take(undated) {
                Arc::make_mut(&mut Arc::make_mut(purge).table).purged_at = time;
            }
        }
        let created = Vec::from_iter(self.archives().filter(|(_, archive)| archive.since == CommitTime::END));
        let dated = |(connector, archive): (&Arc<Connector>, &Archive)| {
            let flow = Flow::Archive(Archive { since: time, ..archive.clone() });
            (connector.name.clone(), Arc::new(Connector { flow, ..Connector::clone(connector) }))
        };
        for (name, connector) in Vec::from_iter(created.into_iter().map(dated)) {
            Arc::make_mut(&mut self.connectors).insert(name, connector);
        }
    }

    /// Applies one edit and keeps the version, so that a script's later statements can be bound against a draft.
    pub fn edit(&mut self, edit: &Edit) -> Result<()> {
        match edit {
            Edit::Create(item) => self.create(item)?,
            Edit::Drop(name) => self.remove(name)?,
            Edit::Plan(choice) => Arc::make_mut(&mut self.choices).push(choice.clone()),
            Edit::Suspend { view, reason, cause } => self.suspend(*view, *cause, reason),
            Edit::Resume(view) => self.resume(*view),
            Edit::BeginReplan(views) => self.begin_replan(views),
            Edit::FinishReplan => self.finish_replan(),
            Edit::CancelReplan => self.cancel_replan(),
            Edit::BeginBackfills(views) => Arc::make_mut(&mut self.backfilling).extend(views),
            Edit::Backfill { .. } | Edit::PlansAgreed { .. } | Edit::WhileRunning { .. } => {}
            Edit::FinishBackfills(views) => Arc::make_mut(&mut self.backfilling).retain(|view| !views.contains(view)),
            Edit::AddLiveQuery(query) => self.add_live_query(query)?,
            Edit::DropLiveQuery(id) => self.drop_live_query(*id),
            Edit::StartQuery(id, query) if query.tables().all(|table| self.table(table).is_some()) => {
                Arc::make_mut(&mut self.ad_hoc_queries).insert(*id, query.clone());
            }
            Edit::StartQuery(..) => {}
            Edit::EndQuery(id) => drop(Arc::make_mut(&mut self.ad_hoc_queries).remove(id)),
            &Edit::PauseQueries(until) => self.queries_paused_until = self.queries_paused_until.max(until),
            Edit::Rebuild { pool, base } => {
                let Build { rebuilds, .. } = self.build(*pool);
                Arc::make_mut(&mut self.rebuilds).insert(*pool, (rebuilds + 1, *base));
            }
            // The other system is at the present, so a source would bring rows too early, and a sink take its target back.
            Edit::Connect(connector) if connector.is_external() && !connector.paused && !self.clock_delay.is_zero() => {
                let message = format!("\"{}\" cannot run while commit time is behind the clock", connector.name);
                return Err(Error::new(Code::NotSupported, message).with_hint("Run RESUME CLOCK first."));
            }
            Edit::Connect(connector) => {
                self.next_id = self.next_id.max(connector.id.0 + 1);
                let former = Arc::make_mut(&mut self.connectors).insert(connector.name.clone(), connector.clone());
                if let (None, Flow::TableSink(sink)) = (former, &connector.flow) {
                    self.check_table_sinks(&sink.view)?;
                }
                self.provide_spool(connector);
            }
            &Edit::DropSpool(sink) => self.drop_spool(sink),
            Edit::Disconnect(name) => {
                let connector = Arc::make_mut(&mut self.connectors).remove(name);
                connector.iter().for_each(|it| self.drop_spool(it.id));
                connector.iter().flat_map(|it| it.staging_tables()).try_for_each(|table| self.remove(table))?;
                connector.iter().flat_map(|it| it.replicated_tables()).for_each(|table| self.lift_guard(&table.name));
            }
            &Edit::Guard(table) => self.add_guard(table),
            Edit::LiftGuard(name) => self.lift_guard(name),
            Edit::SwapIn { name, staging } => self.swap_in(name, staging)?,
            Edit::Names(edit) => self.edit_names(edit)?,
            Edit::SetRules(table) => {
                self.set_rules(table);
                self.check_table_sinks(&table.name)?;
            }
            Edit::Revise(table) => self.revise(table),
            &Edit::Reload(table) => self.reload(table),
            Edit::Recreate(table) => self.recreate(table)?,
            &Edit::KeepOrigin { table, origin } => _ = Arc::make_mut(&mut self.table_origins).insert(table, origin),
            Edit::CreateIndex(index) => _ = Arc::make_mut(&mut self.indexes).insert(index.name.clone(), index.clone()),
            Edit::DropIndex(name) => drop(Arc::make_mut(&mut self.indexes).remove(name)),
            Edit::Widen(table) => self.widen(table),
            Edit::Replace(view) => {
                self.replace(view)?;
                self.check_table_sinks(&view.name)?;
            }
            Edit::Purge(purge) => self.purge(purge),
            Edit::PreparePurge(purge) => Arc::make_mut(&mut self.prepared_purges).push(purge.clone()),
            Edit::BeginShadows { statement, views, until } => self.begin_shadows(*statement, views, *until)?,
            &Edit::RenewShadows { statement, until } => self.renew_shadows(statement, until),
            &Edit::HoldSinks { statement, table, until } => self.hold_sinks(statement, table, until),
            &Edit::EndShadows(statement) => self.end_shadows(statement),
            &Edit::RestartFrom(base) => {
                self.restart_base = base;
                self.rebuilds = Arc::default();
            }
            &Edit::DelayClock(delay) => self.clock_delay = delay,
            Edit::Access(edit) => Arc::make_mut(&mut self.access).edit(edit)?,
        }
        Ok(())
    }

    /// Drops the table or view with this name, unless a view or a connector depends on it.
    pub(crate) fn remove(&mut self, name: &str) -> Result<()> {
        self.drop_shadows_reading(name);
        let views = self.dependents(name).map(|view| format!("View \"{}\"", view.name));
        let connectors = self.connectors().filter(|connector| connector.dependencies().contains(&name));
        if let Some(dependent) = views.chain(connectors.map(|it| format!("The {} \"{}\"", it.kind(), it.name))).next() {
            let message = format!("cannot drop \"{name}\" because other objects depend on it");
            return Err(Error::new(Code::DependentObjects, message)
                .with_detail(format!("{dependent} depends on \"{name}\"."))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        let missing = || Error::new(Code::UndefinedTable, format!("relation \"{name}\" does not exist"));
        self.remove_named(self.get(name).ok_or_else(missing)?.id());
        Ok(())
    }

    /// Removes the item with this `id`, if there is one, and everything that is recorded about its name.
    pub(crate) fn remove_named(&mut self, id: u64) {
        let Some(name) = self.items.get(&id).map(|item| item.name().to_owned()) else { return };
        Arc::make_mut(&mut self.ids).remove(name.as_str());
        Arc::make_mut(&mut self.access).forget(&name);
        self.move_comments(|relation, column| (relation != name).then_some((relation, column)));
        self.drop_indexes_on(self.origin(ViewId(id)).0);
        self.remove_item(id);
    }
}
