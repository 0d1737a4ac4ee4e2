//! The indexes that `CREATE INDEX` declares.
//!
//! Invariant: an index is on a table or a materialized view that exists, and on columns that it has. An index never
//! changes an answer, so nothing depends on one, and it is dropped with its table or view.

use std::sync::Arc;

use deltaflow_model::{SortKey, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Item, View};

/// The definition of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclaredIndex {
    /// The index's name in SQL.
    pub name: String,
    /// The [permanent id](Catalog::permanent_id) of its table or view.
    pub on: u64,
    /// Its columns, each with its direction.
    pub columns: Vec<SortKey>,
    /// Whether it only finds the rows that have given values in all its columns, and keeps no order.
    pub is_hash: bool,
}

impl Catalog {
    /// All declared indexes, in the order of their names.
    pub fn indexes(&self) -> impl Iterator<Item = &Arc<DeclaredIndex>> {
        self.indexes.values()
    }

    /// The declared index with this name.
    pub fn index(&self, name: &str) -> Option<&Arc<DeclaredIndex>> {
        self.indexes.get(name)
    }

    /// The indexes that are declared on the table or view with this [permanent id](Self::permanent_id).
    pub fn indexes_on(&self, id: u64) -> impl Iterator<Item = &Arc<DeclaredIndex>> {
        self.indexes().filter(move |index| index.on == id)
    }

    /// The id of a table, or the [origin](Self::origin) of a view, which outlasts the view's replacements.
    pub fn permanent_id(&self, item: &Item) -> u64 {
        self.origin(ViewId(item.id())).0
    }

    /// Drops the indexes on the table or view with this permanent `id`.
    pub(crate) fn drop_indexes_on(&mut self, id: u64) {
        if self.indexes_on(id).next().is_some() {
            Arc::make_mut(&mut self.indexes).retain(|_, index| index.on != id);
        }
    }

    /// Moves the indexes on the table with the id `old` to the table that takes its place.
    pub(crate) fn move_indexes(&mut self, old: u64, new: u64) {
        let indexes = Arc::make_mut(&mut self.indexes).values_mut();
        indexes.filter(|index| index.on == old).for_each(|index| Arc::make_mut(index).on = new);
    }

    /// Moves the indexes on the view `old` to the columns of the same names in its replacement `new`. An index that
    /// would lack a column is dropped.
    pub(crate) fn carry_indexes_over(&mut self, old: &View, new: &View) {
        let moved = |key: &SortKey| {
            let column = new.fields.iter().position(|field| field.name == old.fields[key.column].name)?;
            Some(SortKey { column, ..*key })
        };
        for index in Vec::from_iter(self.indexes_on(self.origin(old.id).0).cloned()) {
            let indexes = Arc::make_mut(&mut self.indexes);
            match index.columns.iter().map(moved).collect() {
                Some(columns) => {
                    indexes.insert(index.name.clone(), DeclaredIndex { columns, ..(*index).clone() }.into())
                }
                None => indexes.remove(&index.name),
            };
        }
    }
}
