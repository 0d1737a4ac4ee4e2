//! The edits that change a table or a view, rather than make or drop one.

use std::sync::Arc;

use deltaflow_model::{Result, Table, ViewId};

use super::{Catalog, Item, View};
use crate::{Operator, Relation};

/// Comes between the name of a view and an id, in the name of its understudy.
const UNDERSTUDY: &str = " (replacement ";

impl Catalog {
    /// The same for a view and for whichever views replace it, and for no other.
    pub fn origin(&self, view: ViewId) -> ViewId {
        self.origins.get(&view).copied().unwrap_or(view)
    }

    /// The view that has this name and [origin](Self::origin), unless it has been dropped.
    pub fn successor(&self, name: &str, origin: ViewId) -> Option<&Arc<View>> {
        self.get(name)?.as_view().filter(|view| self.origin(view.id) == origin)
    }

    /// Materialized views go on reading the table as it was, since their plans never change.
    pub(super) fn widen(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog").clone();
        assert!(table.fields.starts_with(&old.fields) && table.placement() == old.placement(), "rows keep their place");
        let as_it_was = Relation::from(Operator::Table(table.clone())).select(0..old.fields.len());
        let items = Arc::make_mut(&mut self.items);
        items.insert(table.id.0, Item::Table(table.clone()));
        for item in items.values_mut() {
            if let Item::View(view) = item
                && !view.materialized
            {
                Arc::make_mut(view).relation = view.relation.rewrite(|_, operator| match operator {
                    Operator::Table(read) if read.id == table.id => as_it_was.clone(),
                    other => other.into(),
                });
            }
        }
    }

    /// Grants and connectors go by name, and so pass to the new view.
    pub(super) fn replace(&mut self, view: &Arc<View>) -> Result<()> {
        let old = Arc::make_mut(&mut self.ids).remove(view.name.as_str()).expect("it was bound against this catalog");
        let origin = self.origin(ViewId(old));
        self.remove_item(old);
        Arc::make_mut(&mut self.origins).insert(view.id, origin);
        self.create(&Item::View(view.clone()))
    }
}

impl View {
    /// The name under which it is kept while it catches up, before it takes the place of another.
    pub fn understudy_name(&self) -> String {
        format!("{}{UNDERSTUDY}{})", self.name, self.id.0)
    }

    pub fn is_understudy(&self) -> bool {
        self.name.ends_with(&format!("{UNDERSTUDY}{})", self.id.0))
    }
}
