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
    pub(super) fn widen(&mut self, table: &Arc<Table>) {
        let old = self.table(table.id).expect("it was bound against this catalog").clone();
        assert!(table.fields.starts_with(&old.fields) && table.placement() == old.placement(), "rows keep their place");
        Arc::make_mut(&mut self.items).insert(table.id.0, Item::Table(table.clone()));
        let plain = self.items().filter_map(Item::as_view).filter(|view| !view.materialized);
        let widened = Vec::from_iter(plain.map(|view| self.on_whole_tables(View::clone(view))));
        Arc::make_mut(&mut self.items).extend(widened.into_iter().map(|view| (view.id.0, Item::View(view.into()))));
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
