//! Expands the materialized views in a query, to find what the query ultimately reads.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::ViewId;

use crate::{Catalog, View};

impl Catalog {
    /// An equivalent of `relation` that reads only tables, with each materialized view replaced by its query.
    pub fn without_views(&self, relation: &Relation) -> Relation {
        let mut inlined = HashMap::new();
        for (id, query) in self.views_under(relation) {
            inlined.insert(id, substitute(query, &inlined));
        }
        substitute(relation, &inlined)
    }

    /// The queries of the materialized views that `relation` reads, directly or not. Each view comes after the views
    /// that it reads, since its id is higher.
    pub fn views_under(&self, relation: &Relation) -> BTreeMap<ViewId, &Relation> {
        views_under(relation, |id| self.view(id))
    }

    /// Like [`Self::views_under`], but with the views that are hidden from the role that [sees](Self::seen_by) this
    /// catalog too. Nothing of those may be shown to the role.
    pub fn all_views_under(&self, relation: &Relation) -> BTreeMap<ViewId, &Relation> {
        views_under(relation, |id| self.view(id).or_else(|| self.all_items.get(&id.0)?.as_view()))
    }

    /// Whether any of the views with these `names` [may lack rows](crate::NameResolution::may_lack_rows).
    pub fn any_may_lack_rows<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> bool {
        names.into_iter().filter_map(|name| self.get(name)?.as_view()).any(|view| view.resolution.may_lack_rows)
    }

    /// The names of the tables that `relation` reads, directly or through views.
    pub fn tables_under(&self, relation: &Relation) -> BTreeSet<String> {
        let name = |part: &Relation| {
            if let Operator::Table(table) = part.operator() { Some(table.name.clone()) } else { None }
        };
        self.without_views(relation).parts().into_iter().filter_map(name).collect()
    }
}

fn views_under<'a>(
    relation: &Relation,
    find: impl Fn(ViewId) -> Option<&'a Arc<View>>,
) -> BTreeMap<ViewId, &'a Relation> {
    let mut queries = BTreeMap::new();
    let mut unvisited = Vec::from_iter(relation.views());
    while let Some(id) = unvisited.pop() {
        if let Some(view) = find(id)
            && queries.insert(id, &view.relation).is_none()
        {
            unvisited.extend(view.relation.views());
        }
    }
    queries
}

fn substitute(relation: &Relation, views: &HashMap<ViewId, Relation>) -> Relation {
    relation.rewrite(|_, operator| match operator {
        Operator::View { id, .. } => views[&id].clone(),
        other => other.into(),
    })
}
