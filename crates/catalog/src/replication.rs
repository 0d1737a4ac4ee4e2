//! What the catalog holds for a PostgreSQL source: its settings, and the tables that it replicates.
//!
//! A snapshot is loaded into *staging tables* over many commits. One change then swaps all of them in for the tables
//! that views read, so no view sees part of a snapshot.
//!
//! Invariant: only its source writes to a replicated table, so a swap loses no row that PostgreSQL does not have.

use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Connector, Flow, Item, View};

/// The settings of a PostgreSQL source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostgresInflow {
    /// The publication that lists the tables to replicate.
    pub publication: String,
    /// The name of the dead-letter table, which receives the rows that do not fit their tables.
    pub refused: String,
    /// How many times an administrator has asked for a new snapshot.
    pub snapshots_requested: u32,
    /// What the source itself records.
    pub state: ReplicationState,
    /// Whether a table may be read while it lacks rows that were refused. Otherwise it has a [guard](crate::TableGuard).
    pub sets_rows_aside: bool,
    /// Whether a table that others inherit from has only its own rows.
    pub omits_inherited_rows: bool,
}

/// What a PostgreSQL source has learnt about its publication, and how far it is with its snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationState {
    /// The name of the replication slot, which is chosen before the first snapshot.
    pub slot: Option<String>,
    /// How many snapshots have been begun. The number fences an instance that is still loading an earlier one.
    pub snapshots_begun: u64,
    /// The value of [`PostgresInflow::snapshots_requested`] when the latest snapshot was begun.
    pub requests_served: u32,
    /// Whether the latest snapshot has been swapped in.
    pub is_loaded: bool,
    /// The tables of the publication.
    pub tables: Vec<ReplicatedTable>,
    /// Whether it is known that a user chose every `text` column which stands for a type that compares in another way.
    /// Release 0.2.0 created such columns by itself.
    pub is_text_confirmed: bool,
}

/// A table that a source keeps equal to a table in PostgreSQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicatedTable {
    /// The table's name here.
    pub name: String,
    /// The name of the table that a snapshot is being loaded into.
    pub staging: Option<String>,
    /// Whether any snapshot has been swapped in. Until then the table must be empty.
    pub is_filled: bool,
    /// The table's definition in PostgreSQL.
    pub upstream: UpstreamTable,
    /// For each upstream column, the position of the column here that it fills, if any.
    pub targets: Vec<Option<usize>>,
    /// The name of the plain view that adds the rows of the tables which inherit from this one.
    pub union: Option<String>,
}

/// The definition of a published table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamTable {
    /// The id by which the replication stream refers to the table.
    pub oid: u32,
    /// The schema that holds the table.
    pub schema: String,
    /// The table's name in that schema.
    pub name: String,
    /// The file that holds the rows, which changes when the table is rewritten. A partitioned table has none.
    pub file: Option<u32>,
    /// The highest number of any column, whether or not it is published.
    pub last_column: i16,
    /// The publication's condition on the rows.
    pub filter: Option<String>,
    /// The published columns, in order.
    pub columns: Vec<UpstreamColumn>,
    /// The ids of the tables that inherit from this one, at any depth. Partitions do not count.
    pub descendants: Vec<u32>,
}

/// The definition of a published column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamColumn {
    /// The column's name.
    pub name: String,
    /// The column's number in its table. A column that is added gets a higher number than any before it.
    pub number: i16,
    /// The id of the column's type.
    pub type_oid: u32,
    /// The type's modifier, such as a length, or -1.
    pub type_modifier: i32,
    /// The SQL name of the built-in type that holds the values, or `None` if there is none that compares them alike.
    pub type_name: Option<String>,
    /// Whether the column is part of the key by which updates and deletes identify a row.
    pub is_key: bool,
    /// The enum that the values or their elements belong to.
    pub enum_type: Option<UpstreamEnum>,
    /// Whether the values print the names of objects, as those of `regclass` do, so that their text may change.
    pub names_objects: bool,
}

/// The definition of an enum type in PostgreSQL, as one column uses it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamEnum {
    /// The schema that holds the type.
    pub schema: String,
    /// The type's name in that schema.
    pub name: String,
    /// The labels, in the type's order.
    pub labels: Vec<String>,
    /// Whether the column holds arrays of the type.
    pub is_array: bool,
}

impl Connector {
    /// The names of the tables that a snapshot is being loaded into.
    pub fn staging_tables(&self) -> impl Iterator<Item = &str> {
        self.replicated_tables().iter().filter_map(|table| table.staging.as_deref())
    }

    /// The tables that it replicates, if it is a PostgreSQL source.
    pub fn replicated_tables(&self) -> &[ReplicatedTable] {
        if let Flow::PostgresSource(inflow) = &self.flow { &inflow.state.tables } else { &[] }
    }
}

impl ReplicatedTable {
    /// What comes between a table's name and the id of its staging table, in the name of the latter.
    pub const STAGING_INFIX: &str = " (snapshot ";
}

impl Catalog {
    /// Fails if the table called `name` belongs to a PostgreSQL source or to a sink, so that nothing else
    /// may write to it.
    pub fn check_not_replicated(&self, name: &str) -> Result<()> {
        self.check_not_progress(name)?;
        self.check_not_kept_equal(name)?;
        let is_it = |table: &ReplicatedTable| table.name == name || table.staging.as_deref() == Some(name);
        match self.connectors().find(|connector| connector.replicated_tables().iter().any(is_it)) {
            Some(source) => {
                let message = format!("table \"{name}\" is replicated by source \"{}\", and is read-only", source.name);
                Err(Error::new(Code::WrongObjectType, message).with_hint("Change the rows in PostgreSQL."))
            }
            None => Ok(()),
        }
    }

    /// Replaces the table called `name` by the table called `staging`. Grants and connectors refer to names, so they
    /// pass to the new table.
    pub(crate) fn swap_in(&mut self, name: &str, staging: &str) -> Result<()> {
        let table = |name: &str| self.get(name).and_then(Item::as_table).expect("it was bound against this catalog");
        let old = table(name).clone();
        let new = Arc::new(Table { name: name.into(), ..Table::clone(table(staging)) });
        assert!(new.fields.starts_with(&old.fields), "views of \"{name}\" would find other columns");
        // The staging table loses only its name, and keeps its guard.
        let is_guarded = Arc::make_mut(&mut self.guarded).remove(&new.id);
        self.remove(staging)?;
        Arc::make_mut(&mut self.guarded).extend(is_guarded.then_some(new.id));
        self.remove_item(old.id.0);
        Arc::make_mut(&mut self.items).insert(new.id.0, Item::Table(new.clone()));
        Arc::make_mut(&mut self.ids).insert(name.into(), new.id.0);
        self.move_indexes(old.id.0, new.id.0);
        self.redirect_readers(old.id, &new);
        Ok(())
    }

    /// Points the views that read the table `old` at the table `new`, which has taken its name, and renews them. Each
    /// goes on seeing only the columns that it was written for.
    pub(crate) fn redirect_readers(&mut self, old: TableId, new: &Arc<Table>) {
        self.point_readers_at(old, new);
        self.renew_views_keeping_suspensions(&new.name);
    }

    /// Does what [`Self::redirect_readers`] does, but the views keep their ids. None of them may have a plan.
    pub(crate) fn point_readers_at(&mut self, old: TableId, new: &Arc<Table>) {
        let readers = self.items().filter_map(Item::as_view).map(|view| {
            let relation = view.relation.rewrite(|_, operator| match &operator {
                Operator::Table(read) if read.id == old => {
                    let whole = Relation::from(Operator::Table(new.clone()));
                    if read.fields.len() < new.fields.len() { whole.select(0..read.fields.len()) } else { whole }
                }
                _ => operator.into(),
            });
            let renamed = |(&id, &width)| (if id == old { new.id } else { id }, width);
            View { relation, table_widths: view.table_widths.iter().map(renamed).collect(), ..View::clone(view) }
        });
        let readers = Vec::from_iter(readers.map(|view| (view.id.0, Item::View(view.into()))));
        Arc::make_mut(&mut self.items).extend(readers);
    }
}
