//! The edits that change a table or a view, rather than make or drop one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Chunk, Op, Result, Table, TableId, ViewId};

use crate::{Catalog, Item, Purge, View};

impl Catalog {
    /// The same for a view and for whichever views replace it, and for no other.
    pub fn origin(&self, view: ViewId) -> ViewId {
        self.origins.get(&view).copied().unwrap_or(view)
    }

    /// The view that has this name and [origin](Self::origin), unless it has been dropped.
    pub fn successor(&self, name: &str, origin: ViewId) -> Option<&Arc<View>> {
        self.get(name)?.as_view().filter(|view| self.origin(view.id) == origin)
    }

    /// Without the columns that tables have gained since the view was written. It is for binding that text again.
    pub fn known_to(&self, view: &View) -> Self {
        let mut known = self.clone();
        for (id, &width) in &view.table_widths {
            if let Some(Item::Table(table)) = Arc::make_mut(&mut known.items).get_mut(&id.0) {
                Arc::make_mut(table).fields.truncate(width);
            }
        }
        known
    }

    /// The same view, but taking its columns from the tables as they now are, so that no earlier shape is kept for it.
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

    /// Materialized views go on reading the table as it was, since their plans never change.
    pub(crate) fn widen(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog").clone();
        assert!(table.fields.starts_with(&old.fields) && table.placement() == old.placement(), "rows keep their place");
        Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table.clone()));
        let plain = self.items().filter_map(Item::as_view).filter(|view| !view.materialized);
        let widened = Vec::from_iter(plain.map(|view| self.on_whole_tables(View::clone(view))));
        Arc::make_mut(&mut self.items).extend(widened.into_iter().map(|view| (view.id.0, Item::View(view.into()))));
    }

    /// Grants and connectors go by name, and so pass to the new view.
    pub(crate) fn replace(&mut self, view: &Arc<View>) -> Result<()> {
        let old = Arc::make_mut(&mut self.ids).remove(view.name.as_str()).expect("it was bound against this catalog");
        let origin = self.origin(ViewId(old));
        self.remove_item(old);
        Arc::make_mut(&mut self.origins).insert(view.id, origin);
        self.create(&Item::View(view.clone()))
    }

    /// A suspended view has a gap in its history, and its feeds have ended. Under a new id it begins afresh like any new
    /// view, so nothing downstream has to know of resuming.
    pub(crate) fn resume(&mut self, id: ViewId) {
        let Some(first) = self.view(id).filter(|_| self.suspension(id).is_some()).cloned() else { return };
        self.renew_views(&first.name);
    }

    /// Gives a new id to the view with this `name`, if it is a view's, and to every view that depends on it, as if each had
    /// been replaced by itself. Returns the new ids by the old. Only a view that reads a suspended one stays suspended.
    pub(crate) fn renew_views(&mut self, name: &str) -> BTreeMap<ViewId, ViewId> {
        // Each view comes after all that it reads, so one pass finds indirect dependents too.
        let mut names = BTreeSet::from([name.to_owned()]);
        let mut affected = Vec::from_iter(self.get(name).and_then(Item::as_view).cloned());
        for view in self.items().filter_map(Item::as_view) {
            if !view.dependencies.is_disjoint(&names) {
                names.insert(view.name.clone());
                affected.push(view.clone());
            }
        }

        let mut new_ids = BTreeMap::new();
        for old in affected {
            let origin = self.origin(old.id);
            self.remove_item(old.id.0);
            Arc::make_mut(&mut self.ids).remove(old.name.as_str());
            // Whoever made an understudy knows it by its id, and so would never drop one that was made anew.
            if old.is_shadow() {
                continue;
            }
            let id = ViewId(self.next_id);
            self.next_id += 1;
            new_ids.insert(old.id, id);
            let relation = old.relation.rewrite(|_, operator| match operator {
                Operator::View { id, types } => Operator::View { id: *new_ids.get(&id).unwrap_or(&id), types }.into(),
                other => other.into(),
            });
            let view = self.on_whole_tables(View { id, relation, ..View::clone(&old) });
            // A dependent that also reads another suspended view has to wait for that one.
            if let Some(reason) = self.inherited_suspension(&view) {
                Arc::make_mut(&mut self.suspensions).insert(id, reason);
            }
            Arc::make_mut(&mut self.origins).insert(id, origin);
            Arc::make_mut(&mut self.ids).insert(view.name.as_str().into(), id.0);
            Arc::make_mut(&mut self.items).insert(id.0, Item::View(Arc::new(view)));
        }
        new_ids
    }
}

impl Catalog {
    /// The purges that this catalog has had since it was `earlier`, oldest first.
    pub fn purges_since(&self, earlier: &Self) -> impl Iterator<Item = &Arc<Purge>> {
        self.purges.range(earlier.build.number + 1..).map(|(_, purge)| purge)
    }

    /// Rewrites `batches`, which were written under the catalog `earlier`, to leave out the rows purged since then.
    pub fn without_purged_rows(
        &self,
        earlier: &Self,
        mut batches: Vec<(TableId, Op, Chunk)>,
    ) -> Vec<(TableId, Op, Chunk)> {
        for purge in self.purges_since(earlier) {
            for (table, op, rows) in std::mem::take(&mut batches) {
                let rewritten = if table == purge.table.id { purge.rewrite(op, rows) } else { vec![(op, rows)] };
                let nonempty = rewritten.into_iter().filter(|(_, rows)| !rows.is_empty());
                batches.extend(nonempty.map(|(op, rows)| (table, op, rows)));
            }
        }
        batches
    }

    /// Records a purge. Plans assume that nothing is deleted from an append-only table, so the views that read its table
    /// begin again under new ids, and the one-off queries that read it end.
    pub(crate) fn purge(&mut self, purge: &Arc<Purge>) {
        // A suspended view stays so, since it may be one that kills workers.
        let suspensions = self.suspensions.clone();
        for (old, new) in self.renew_views(&purge.table.name) {
            if let Some(reason) = suspensions.get(&old) {
                Arc::make_mut(&mut self.suspensions).insert(new, reason.clone());
            }
        }
        self.build.number += 1;
        Arc::make_mut(&mut self.purges).insert(self.build.number, purge.clone());
        Arc::make_mut(&mut self.ad_hoc_queries).retain(|_, query| query.tables().all(|table| table != purge.table.id));
    }
}
