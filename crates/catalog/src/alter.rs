//! The edits that alter an existing table or view: adding columns, replacing, emptying, resuming and purging.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{CommitTime, Result, Table, TableId, ViewId};

use crate::replan::with_new_ids;
use crate::{Catalog, Item, Purge, PurgeMethod, View};

impl Catalog {
    /// The id of the first view in the chain of replacements that led to `view`. It identifies a view across
    /// replacements.
    pub fn origin(&self, view: ViewId) -> ViewId {
        self.origins.get(&view).copied().unwrap_or(view)
    }

    /// The id that `table` had when it was created or last truncated. It identifies a table across new constraints.
    pub fn table_origin(&self, table: TableId) -> TableId {
        self.table_origins.get(&table).copied().unwrap_or(table)
    }

    /// The view that has this [origin](Self::origin), unless it has been dropped. It is found at once if it still has
    /// this `name`.
    pub fn successor(&self, name: &str, origin: ViewId) -> Option<&Arc<View>> {
        let named = self.get(name).and_then(Item::as_view).filter(|view| self.origin(view.id) == origin);
        let replaced = || self.origins.iter().filter(|&(_, &it)| it == origin).find_map(|(&id, _)| self.view(id));
        named.or_else(|| self.view(origin)).or_else(replaced)
    }

    /// A copy for binding the SQL of `view` again. It lacks the columns that tables have gained since the view was
    /// created, names mean in it what they meant then, and nothing in it is suspended.
    pub fn known_to(&self, view: &View) -> Self {
        let resolution = Arc::new(view.resolution.clone());
        let mut known = Self { resolution, suspensions: Arc::default(), ..self.clone() };
        if !view.bound_by.records_names() {
            known.restore_types_of(view);
        }
        for (id, &width) in &view.table_widths {
            // Changing an item copies the whole map, which is too slow to do for each of thousands of views.
            if known.table(*id).is_some_and(|table| table.fields.len() > width)
                && let Some(Item::Table(table)) = Arc::make_mut(&mut known.items).get_mut(&id.0)
            {
                Arc::make_mut(&mut known.whole_tables).insert(*id, table.clone());
                Arc::make_mut(table).fields.truncate(width);
            }
        }
        known
    }

    /// The table with all its columns, if this copy was made by [`Self::known_to`] and lacks some.
    pub fn whole_table(&self, id: deltaflow_model::TableId) -> Option<&Arc<Table>> {
        self.whole_tables.get(&id)
    }

    /// Rewrites `view` to select its columns from the current definitions of its tables. Workers then need not keep an
    /// older, narrower form of a table for it.
    pub fn on_whole_tables(&self, view: View) -> View {
        let whole = |read: &Table| self.table(read.id).filter(|table| table.fields.len() > read.fields.len());
        let relation = view.relation.rewrite(|_, operator| match &operator {
            Operator::Table(read) if let Some(table) = whole(read) => {
                Relation::from(Operator::Table(table.clone())).select(0..read.fields.len())
            }
            _ => operator.into(),
        });
        View { relation, ..view }
    }

    /// Adds columns to a table. Materialized views keep reading the old definition, since their plans never change.
    pub(crate) fn widen(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog").clone();
        assert!(table.fields.starts_with(&old.fields) && table.placement() == old.placement(), "rows keep their place");
        Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table.clone()));
        self.widen_spools(table);
        let plain = self.items().filter_map(Item::as_view).filter(|view| !view.materialized);
        let widened = Vec::from_iter(plain.map(|view| self.on_whole_tables(View::clone(view))));
        Arc::make_mut(&mut self.items).extend(widened.into_iter().map(|view| (view.id.0, Item::View(view.into()))));
    }

    pub(crate) fn set_rules(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog");
        assert!(old.anonymous() == table.anonymous(), "only the rules of a table may change");
        Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table.clone()));
    }

    /// Gives a table its next revision. Plans rely on when rows expire, so the views that read the table start again.
    ///
    /// A revision may instead give a stream its key, if no row has ever been written to it and no view of it has a plan.
    pub(crate) fn revise(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog");
        let gains_key = old.stream_key().is_none() && table.stream_key().is_some();
        let keeps_place = gains_key || table.placement() == old.placement();
        assert!(table.revision == old.revision + 1 && keeps_place, "rows keep their place");
        Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table.clone()));
        if gains_key {
            self.point_readers_at(table.id, table)
        } else {
            self.redirect_readers(table.id, table)
        }
        Arc::make_mut(&mut self.prepared_purges).retain(|purge| purge.table.id != table.id);
    }

    /// Replaces the table that has the same name. Grants, comments and connectors refer to names, so they pass to the
    /// new table.
    pub(crate) fn recreate(&mut self, table: &Arc<Table>) -> Result<()> {
        self.check_not_replicated(&table.name)?;
        let old = Arc::make_mut(&mut self.ids).remove(table.name.as_str()).expect("it was bound against this catalog");
        self.remove_item(old);
        self.create(&Item::Table(table.clone()))?;
        self.move_indexes(old, table.id.0);
        self.redirect_readers(TableId(old), table);
        Ok(())
    }

    /// Replaces the view that has the same name. Grants and connectors refer to names, so they pass to the new view.
    pub(crate) fn replace(&mut self, view: &Arc<View>) -> Result<()> {
        self.drop_shadows_reading(&view.name);
        let old = Arc::make_mut(&mut self.ids).remove(view.name.as_str()).expect("it was bound against this catalog");
        let origin = self.origin(ViewId(old));
        self.carry_indexes_over(&self.view(ViewId(old)).expect("only a view is replaced").clone(), view);
        self.remove_item(old);
        Arc::make_mut(&mut self.origins).insert(view.id, origin);
        self.create(&Item::View(view.clone()))
    }

    /// Resumes a suspended view under a new id. The view has a gap in its history and its feeds have ended. With a new
    /// id it backfills like any new view, so no other component needs to know about resuming.
    pub(crate) fn resume(&mut self, id: ViewId) {
        let Some(first) = self.view(id).filter(|_| self.suspension(id).is_some()).cloned() else { return };
        self.renew_views(&first.name);
    }

    /// Gives a new id to the view called `name`, if there is one, and to every view that depends on `name`, as if each
    /// had been replaced by itself. Returns the new ids by the old ones.
    ///
    /// The renewed views are no longer suspended, unless they are in doubt or read another view that still is.
    pub(crate) fn renew_views(&mut self, name: &str) -> BTreeMap<ViewId, ViewId> {
        self.drop_live_queries_reading(name);

        // Find the affected views. Each view comes after those that it reads, so one pass finds indirect dependents
        // too.
        let mut names = BTreeSet::from([name.to_owned()]);
        let mut affected = Vec::from_iter(self.get(name).and_then(Item::as_view).cloned());
        for view in self.items().filter_map(Item::as_view) {
            if !view.dependencies.is_disjoint(&names) {
                names.insert(view.name.clone());
                affected.push(view.clone());
            }
        }

        // Recreate the views in the same order, so that the new ids of a view's inputs are known when its turn comes.
        let mut new_ids = BTreeMap::new();
        for old in affected {
            // A shadow view is dropped instead. Its statement knows it by its id, and so would never drop a renewed one.
            if old.is_shadow() {
                self.remove_named(old.id.0);
                continue;
            }
            let origin = self.origin(old.id);
            self.remove_item(old.id.0);
            Arc::make_mut(&mut self.ids).remove(old.name.as_str());
            let id = ViewId(self.next_id);
            self.next_id += 1;
            new_ids.insert(old.id, id);
            let relation = with_new_ids(&old.relation, &new_ids);
            let view = self.on_whole_tables(View { id, relation, ..View::clone(&old) });
            self.suspend_unless_able(&view);
            Arc::make_mut(&mut self.origins).insert(id, origin);
            Arc::make_mut(&mut self.ids).insert(view.name.as_str().into(), id.0);
            Arc::make_mut(&mut self.items).insert(id.0, Item::View(Arc::new(view)));
        }
        new_ids
    }

    /// Like [`Self::renew_views`], but a suspended view stays suspended, since it may be one that crashes workers.
    pub(crate) fn renew_views_keeping_suspensions(&mut self, name: &str) {
        let before = self.clone();
        for (old, new) in self.renew_views(name) {
            if let Some((cause, reason)) = before.suspension_cause(old).zip(before.suspension(old)) {
                self.record_suspension(new, cause, reason.into());
            }
        }
    }
}

impl Catalog {
    /// The purges that were applied after the catalog `earlier`, oldest first. A catalog that comes from a file has only the
    /// last of each table and kind from before that file, and those are [erased](Purge::is_erased).
    pub fn purges_since(&self, earlier: &Self) -> impl Iterator<Item = &Arc<Purge>> {
        self.purges.range(earlier.restarts + earlier.online_purges + 1..).map(|(_, purge)| purge)
    }

    /// Those of them whose rows a replica leaves out of its replay.
    pub fn rebuilding_purges_since(&self, earlier: &Self) -> impl Iterator<Item = &Arc<Purge>> {
        self.purges_since(earlier).filter(|purge| purge.method() == PurgeMethod::Rebuild)
    }

    /// Each table's last purge in place, without its condition, if a checkpoint at `time` may hold its rows. Erasing them usually
    /// takes seconds, but waits for readers that lag and for room on disk.
    pub fn recent_retractions(&self, time: CommitTime) -> impl Iterator<Item = Arc<Purge>> {
        let time = time.saturating_sub(std::time::Duration::from_hours(24));
        let mut seen = BTreeSet::new();
        let may_retract = |it: &Purge| it.method() == PurgeMethod::Retract || it.needs_its_turn();
        let is_wanted = move |it: &&Arc<Purge>| may_retract(it) && it.table.purged_at >= time;
        self.purges
            .values()
            .rev()
            .filter(is_wanted)
            .filter(move |it| seen.insert(it.table.id))
            .map(|purge| Arc::new(purge.erased().as_retraction()))
    }

    /// Whether rows may ever have been purged from this log, or from one that it was restored from.
    pub fn may_have_purged(&self) -> bool {
        self.purge_count() > 0
    }

    /// A number that grows by one with each purge, and also with each reload and restore.
    pub fn purge_count(&self) -> u64 {
        self.restarts + self.online_purges
    }

    /// A copy without the purges that shadow views are being built for, and so without their conditions.
    pub fn without_prepared_purges(&self) -> Self {
        Self { prepared_purges: Arc::default(), ..self.clone() }
    }

    /// A copy that may be written to a file. A purge's condition can hold the very values that are to be erased, so only the
    /// purge's own tick keeps it, for as long as the log keeps the rows.
    pub fn without_conditions(&self) -> Self {
        let mut seen = BTreeSet::new();
        let is_last =
            |(_, it): &(&u64, &Arc<Purge>)| seen.insert((it.table.id, it.method(), it.bound_by.is_outdated()));
        let last = self.purges.iter().rev().filter(is_last);
        Self {
            purges: Arc::new(last.map(|(&number, purge)| (number, Arc::new(purge.erased()))).collect()),
            ..self.clone()
        }
    }

    /// Records a purge. A rebuild leaves the rows out from its start, so the views that read the table restart under new
    /// ids, and the ad-hoc queries that read it end.
    pub(crate) fn purge(&mut self, purge: &Arc<Purge>) {
        if purge.method() == PurgeMethod::Rebuild {
            self.reload(purge.table.id);
        } else {
            self.online_purges += 1;
        }
        let mut record = Purge::clone(purge);
        Arc::make_mut(&mut record.table).purged_at = CommitTime::END;
        Arc::make_mut(&mut self.purges).insert(self.restarts + self.online_purges, Arc::new(record));
    }
}
