//! Says what a query reads in the end, once the views in it are seen through.

use std::collections::{BTreeSet, HashMap};

use deltaflow_model::ViewId;

use crate::{Catalog, Operator, Relation};

impl Catalog {
    /// The same rows, from tables alone.
    pub fn without_views(&self, relation: &Relation) -> Relation {
        let (mut wanted, mut unvisited) = (BTreeSet::new(), Vec::from_iter(relation.views()));
        let query = |id| &self.view(id).expect("whatever a query reads exists").relation;
        while let Some(id) = unvisited.pop() {
            if wanted.insert(id) {
                unvisited.extend(query(id).views());
            }
        }
        // A view's id is above those of the views that it reads.
        let mut inlined = HashMap::new();
        for id in wanted {
            inlined.insert(id, substitute(query(id), &inlined));
        }
        substitute(relation, &inlined)
    }

    /// The names of the tables that it reads, directly or not.
    pub fn tables_under(&self, relation: &Relation) -> BTreeSet<String> {
        let name = |part: &Relation| {
            if let Operator::Table(table) = part.operator() { Some(table.name.clone()) } else { None }
        };
        self.without_views(relation).parts().into_iter().filter_map(name).collect()
    }
}

fn substitute(relation: &Relation, views: &HashMap<ViewId, Relation>) -> Relation {
    relation.rewrite(|_, operator| match operator {
        Operator::View { id, .. } => views[&id].clone(),
        other => other.into(),
    })
}
