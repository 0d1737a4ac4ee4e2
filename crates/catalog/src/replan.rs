//! Gives running views new plans, without a gap in their history.
//!
//! [`Edit::BeginReplan`](crate::Edit::BeginReplan) adds a shadow view with the same query for each view, which is planned
//! and backfilled like any new view. [`Edit::FinishReplan`](crate::Edit::FinishReplan) then gives each shadow view the
//! name of its original. Unlike a replacement, a shadow view keeps its id here, and so keeps the history that it has
//! gathered. That history is valid for the name, because the query is the same.
//!
//! Invariant: at most one replanning is under way, and it covers every view that reads one of its views. Any edit that
//! would break this cancels it. Its shadow views have no names and no dependencies, so they never block a statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::ViewId;

use crate::{Catalog, Item, View};

impl Catalog {
    /// For each view that is being planned again, the id that it will have. The new id of a materialized view is that
    /// of its shadow view, and that of a plain view is only reserved.
    pub fn replanning(&self) -> &BTreeMap<ViewId, ViewId> {
        &self.replanning
    }

    /// Begins to plan `views`, and all that read them, again. It does nothing while another replanning is under way, or
    /// if any of those views is suspended or is being replaced.
    pub(crate) fn begin_replan(&mut self, views: &[ViewId]) {
        // Each view comes after those that it reads, so one pass finds indirect dependents too.
        let mut names = BTreeSet::new();
        let mut affected = Vec::new();
        for view in self.items().filter_map(Item::as_view) {
            if views.contains(&view.id) || !view.dependencies.is_disjoint(&names) {
                names.insert(view.name.clone());
                affected.push(view.clone());
            }
        }
        let is_unsettled = |view: &Arc<View>| view.is_shadow() || self.suspension(view.id).is_some();
        if !self.replanning.is_empty() || affected.iter().any(is_unsettled) {
            return;
        }

        self.replanning = Arc::new(affected.iter().map(|view| view.id).zip((self.next_id..).map(ViewId)).collect());
        self.next_id += affected.len() as u64;
        for view in affected.iter().filter(|view| view.materialized) {
            let renewed = self.on_whole_tables(renewed(view, &self.replanning));
            let shadow = View { name: renewed.shadow_name(), dependencies: BTreeSet::new(), ..renewed };
            Arc::make_mut(&mut self.items).insert(shadow.id.0, Item::View(Arc::new(shadow)));
        }
    }

    /// Puts the new views in the places of the old ones.
    pub(crate) fn finish_replan(&mut self) {
        let new_ids = std::mem::take(&mut self.replanning);
        for (&old, &new) in new_ids.iter() {
            let view = self.view(old).expect("removing a view cancels its replanning").clone();
            let view = match self.view(new) {
                // The shadow view's query stays as it was planned, even if a table has gained a column since.
                Some(shadow) => View { id: new, relation: shadow.relation.clone(), ..View::clone(&view) },
                None => renewed(&view, &new_ids),
            };
            let origin = self.origin(old);
            self.remove_item(old.0);
            Arc::make_mut(&mut self.origins).insert(new, origin);
            Arc::make_mut(&mut self.ids).insert(view.name.as_str().into(), new.0);
            Arc::make_mut(&mut self.items).insert(new.0, Item::View(Arc::new(view)));
        }
    }

    /// Drops the shadow views of the replanning that is under way, if there is one.
    pub(crate) fn cancel_replan(&mut self) {
        std::mem::take(&mut self.replanning).values().for_each(|new| self.remove_item(new.0));
    }
}

/// The view under its new id, reading the new ids of the views that have one.
fn renewed(view: &View, new_ids: &BTreeMap<ViewId, ViewId>) -> View {
    View { id: new_ids[&view.id], relation: with_new_ids(&view.relation, new_ids), ..view.clone() }
}

/// Rewrites `relation` to read each view under its new id, if it has one.
pub(crate) fn with_new_ids(relation: &Relation, new_ids: &BTreeMap<ViewId, ViewId>) -> Relation {
    relation.rewrite(|_, operator| match operator {
        Operator::View { id, types } => Operator::View { id: *new_ids.get(&id).unwrap_or(&id), types }.into(),
        other => other.into(),
    })
}
