//! The definitions that a catalog holds: tables, views and ad-hoc queries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_ir::{Graph, Node, Relation, ViewPlan};
use deltaflow_model::{BinderVersion, CommitTime, Field, SortKey, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Doubt, NameResolution, ReplicatedTable};

/// Separates a view's name from its id in the name of a shadow view.
const SHADOW_INFIX: &str = " (replacement ";

/// A table or a view. The two kinds share one space of names and one space of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    /// A table, which clients write to.
    Table(Arc<Table>),
    /// A plain or materialized view.
    View(Arc<View>),
}

/// The definition of a plain or materialized view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The view's id, which changes when the view is replaced or resumed.
    pub id: ViewId,
    /// The view's name in SQL.
    pub name: String,
    /// Whether workers maintain the result. A plain view is only a name for its query.
    pub materialized: bool,
    /// The query's text. With `resolution` and `table_widths` it is the definition, from which `relation` is derived.
    pub sql: String,
    /// The bound query. It has a column for each of `fields`, followed by hidden columns that only `order` needs.
    pub relation: Relation,
    /// The columns that clients see.
    pub fields: Vec<Field>,
    /// The order in which the view's rows are listed.
    pub order: Vec<SortKey>,
    /// The names of the tables and views that `sql` mentions.
    pub dependencies: BTreeSet<String>,
    /// How many columns each of those tables had when `sql` was bound. Added columns could change what `sql` means.
    pub table_widths: BTreeMap<TableId, usize>,
    /// What the names in `sql` mean.
    pub resolution: NameResolution,
    /// Whether the binder found `EMIT FINAL` in `sql`.
    pub emits_final: bool,
    /// The binder that made `relation` from `sql`.
    pub bound_by: BinderVersion,
    /// Why `sql` could not be bound again, if it could not. `relation` then only fails, and the view stays suspended
    /// until it is replaced.
    pub doubt: Option<Doubt>,
    /// The windows of a view with `EMIT FINAL`, which release 0.3.0 did not store.
    pub windows: Option<crate::FinalWindows>,
}

/// An ad-hoc query that several shards must start at the same tick. It has no name, and carries its own plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdHocQuery {
    /// The nodes that `plan` needs.
    pub graph: Graph,
    /// The nodes that hold the query's rows and errors.
    pub plan: ViewPlan,
    /// The memory that the query may use on any one node, if the client's role has a limit.
    pub max_bytes: Option<u64>,
    /// The last tick that the receiving shard had read when the query arrived. It tells administrators the query's age.
    pub asked_at: CommitTime,
}

impl View {
    /// The name under which this view backfills as a shadow view, before it replaces the view that has its real name.
    pub fn shadow_name(&self) -> String {
        format!("{}{SHADOW_INFIX}{})", self.name, self.id.0)
    }

    /// Whether the query ends in `EMIT FINAL`.
    pub fn is_final(&self) -> bool {
        self.emits_final
    }

    /// Whether the view has a name that some shadow view or staging table might need.
    pub fn has_reserved_name(&self) -> bool {
        let id = |infix| self.name.strip_suffix(')')?.rsplit_once(infix)?.1.parse::<u64>().ok();
        id(SHADOW_INFIX).or(id(ReplicatedTable::STAGING_INFIX)).is_some()
    }

    /// Whether this is a shadow view, which exists only to backfill the replacement for another view.
    pub fn is_shadow(&self) -> bool {
        self.name.ends_with(&format!("{SHADOW_INFIX}{})", self.id.0))
    }
}

impl AdHocQuery {
    /// The tables that the query reads, directly or through views. A table that has gained columns may appear twice.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.graph.iter().filter_map(|(_, node)| if let Node::Table(table) = node { Some(table.id) } else { None })
    }
}

impl Item {
    /// The item's name in SQL.
    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
        }
    }

    /// The columns that clients see.
    pub fn fields(&self) -> &[Field] {
        match self {
            Self::Table(table) => &table.fields,
            Self::View(view) => &view.fields,
        }
    }

    /// Whether users know of this column. Only a table with a version column has one that they do not.
    pub fn is_visible(&self, column: usize) -> bool {
        self.as_table().is_none_or(|table| table.is_visible(column))
    }

    /// The columns that users know of.
    pub fn visible_fields(&self) -> impl Iterator<Item = &Field> {
        self.fields().iter().enumerate().filter(|&(column, _)| self.is_visible(column)).map(|(_, field)| field)
    }

    pub(crate) fn fields_mut(&mut self) -> &mut Vec<Field> {
        match self {
            Self::Table(table) => &mut Arc::make_mut(table).fields,
            Self::View(view) => &mut Arc::make_mut(view).fields,
        }
    }

    /// The table, or `None` if the item is a view.
    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    /// The view, or `None` if the item is a table.
    pub fn as_view(&self) -> Option<&Arc<View>> {
        if let Self::View(view) = self { Some(view) } else { None }
    }

    /// The id of the table or the view.
    pub fn id(&self) -> u64 {
        match self {
            Self::Table(table) => table.id.0,
            Self::View(view) => view.id.0,
        }
    }
}
