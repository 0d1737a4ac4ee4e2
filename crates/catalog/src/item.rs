//! What a catalog holds: tables and views, which have names, and ad_hoc_queries, which don't.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_ir::{Graph, Node, Relation, ViewPlan};
use deltaflow_model::{CommitTime, Field, SortKey, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

/// Comes between the name of a view and an id, in the name of its understudy.
const SHADOW_INFIX: &str = " (replacement ";

/// Tables and views share one space of names, and one of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Table(Arc<Table>),
    View(Arc<View>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub id: ViewId,
    pub name: String,
    /// A standing query, rather than just a name for one.
    pub materialized: bool,
    /// The query's text.
    pub sql: String,
    /// Has a column for each of `fields`, and then any that only `order` needs, which clients never see.
    pub relation: Relation,
    pub fields: Vec<Field>,
    /// The order in which its rows are listed.
    pub order: Vec<SortKey>,
    /// The names of the tables and views that `sql` mentions.
    pub dependencies: BTreeSet<String>,
    /// How many columns each of those tables had when `sql` was written. With more, it might mean something else.
    pub table_widths: BTreeMap<TableId, usize>,
}

/// A one-off query that several shards must begin at one tick. It comes with its plan, and has no name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdHocQuery {
    pub graph: Graph,
    pub plan: ViewPlan,
    /// What it may hold on any one node, if its asker has a limit.
    pub max_bytes: Option<u64>,
    /// The last tick that the shard that was asked had read, for an administrator to tell how old the query is.
    pub asked_at: CommitTime,
}

impl View {
    /// The name under which it is kept while it catches up, before it takes the place of another.
    pub fn shadow_name(&self) -> String {
        format!("{}{SHADOW_INFIX}{})", self.name, self.id.0)
    }

    pub fn is_shadow(&self) -> bool {
        self.name.ends_with(&format!("{SHADOW_INFIX}{})", self.id.0))
    }
}

impl AdHocQuery {
    /// The tables that it reads, directly or by way of views. One that has gained columns may come twice.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.graph.iter().filter_map(|(_, node)| if let Node::Table(table) = node { Some(table.id) } else { None })
    }
}

impl Item {
    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
        }
    }

    pub fn fields(&self) -> &[Field] {
        match self {
            Self::Table(table) => &table.fields,
            Self::View(view) => &view.fields,
        }
    }

    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    pub fn as_view(&self) -> Option<&Arc<View>> {
        if let Self::View(view) = self { Some(view) } else { None }
    }

    pub(crate) fn id(&self) -> u64 {
        match self {
            Self::Table(table) => table.id.0,
            Self::View(view) => view.id.0,
        }
    }
}
