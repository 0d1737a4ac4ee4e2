//! Compares a catalog with the one that superseded it, for those who remember former catalogs.

use std::sync::Arc;

use crate::{Catalog, Item};

/// What an entry takes in the maps that a change copies. It was measured with 30,000 views.
const ENTRY_BYTES: usize = 112;
/// What a bound query takes for each byte of its text. A long list of numbers was measured to take 9.
const BYTES_PER_SQL_BYTE: usize = 16;
/// What a definition takes for each column, which a `*` spares its text.
const COLUMN_BYTES: usize = 256;

impl Catalog {
    /// Each name that does not belong to the same table or view in the `later` catalog, with the id that it has here.
    pub fn names_lost_in(&self, later: &Self) -> Vec<(Arc<str>, u64)> {
        if Arc::ptr_eq(&self.ids, &later.ids) {
            return Vec::new();
        }
        let lost = self.ids.iter().filter(|&(name, id)| later.ids.get(name) != Some(id));
        lost.map(|(name, &id)| (name.clone(), id)).collect()
    }

    /// An estimate of the memory that this catalog's tables, views and comments do not share with the `later` one.
    pub fn bytes_not_shared_with(&self, later: &Self) -> usize {
        let mut bytes = 0;
        if !Arc::ptr_eq(&self.items, &later.items) {
            let item_bytes = |(id, item): (&u64, &Item)| match (item, later.items.get(id)) {
                (Item::Table(table), Some(Item::Table(kept))) if Arc::ptr_eq(table, kept) => 0,
                (Item::View(view), Some(Item::View(kept))) if Arc::ptr_eq(view, kept) => 0,
                (Item::Table(table), _) => table.fields.len() * COLUMN_BYTES,
                (Item::View(view), _) => view.fields.len() * COLUMN_BYTES + view.sql.len() * BYTES_PER_SQL_BYTE,
            };
            bytes += self.items.len() * ENTRY_BYTES + self.items.iter().map(item_bytes).sum::<usize>();
        }
        if !Arc::ptr_eq(&self.namespace, &later.namespace) {
            bytes += self.namespace.comments.values().map(|text| ENTRY_BYTES + text.len()).sum::<usize>();
        }
        bytes
    }
}
