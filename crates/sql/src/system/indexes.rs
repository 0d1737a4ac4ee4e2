//! The indexes that the system catalog lists: those that `CREATE INDEX` declares, and the one that tools expect a
//! primary key to have.

use deltaflow_catalog::{Catalog, Item, split_name};
use deltaflow_model::{SortKey, Value, ValueRef};
use deltaflow_scalar::array;
use deltaflow_scalar::postgres::quoted;
use itertools::Itertools;

use super::rows::{OIDS_FOR_PARTS, oid, part_oid, schema_oid, spelled, text};
use crate::names;
use crate::show::spelled_direction;

/// The OIDs of the access methods in `pg_am`.
const BTREE: i64 = 403;
const HASH: i64 = 405;

pub(super) struct ListedIndex<'a> {
    pub oid: i64,
    pub name: String,
    pub on: &'a Item,
    pub columns: Vec<SortKey>,
    is_key: bool,
    is_hash: bool,
}

impl<'a> ListedIndex<'a> {
    pub(super) fn all_on(catalog: &Catalog, on: &'a Item) -> Vec<Self> {
        let key = on.as_table().and_then(|table| Some((table, names::of_key(table)?))).map(|(table, name)| Self {
            oid: oid(on.id()) + 1,
            name,
            on,
            columns: table.key.iter().copied().map(SortKey::ascending).collect(),
            is_key: true,
            is_hash: false,
        });
        // A table's constraints are numbered from the start of its parts, so its indexes are numbered from the end.
        let declared = catalog.indexes_on(catalog.permanent_id(on)).zip(1..).map(|(index, number)| Self {
            oid: part_oid(on.id(), OIDS_FOR_PARTS - number),
            name: split_name(&index.name).1.into(),
            on,
            columns: index.columns.clone(),
            is_key: false,
            is_hash: index.is_hash,
        });
        key.into_iter().chain(declared).collect()
    }

    pub(super) fn method_oid(&self) -> i64 {
        if self.is_hash { HASH } else { BTREE }
    }

    /// The index's row of `pg_df_indexes`.
    pub(super) fn row(&self, catalog: &Catalog) -> Vec<Value> {
        let list = |word: fn(&SortKey) -> i64| array::of(self.columns.iter().map(word).map(ValueRef::Word));
        let column = |key: &SortKey| quoted(&self.on.fields()[key.column].name) + spelled_direction(key);
        let (schema, table) = split_name(self.on.name());
        vec![
            oid(self.on.id()).into(),
            self.oid.into(),
            text(&self.name),
            text(&quoted(&self.name)),
            text(&spelled(schema, table, false)),
            text(&self.columns.iter().map(column).join(", ")),
            text(if self.is_hash { "hash" } else { "btree" }),
            list(|key| key.column as i64 + 1),
            list(|_| 0),
            list(|key| i64::from(key.descending) | i64::from(key.nulls_first) << 1),
            schema_oid(catalog, schema).expect("an item's schema exists").into(),
            i64::from(self.is_key).into(),
        ]
    }
}
