//! Chooses the key of a stream that has no `partition_by`, from the first views that read it.
//!
//! A join with another large table partitions a stream by the join's key, and stores a copy of it there. If the stream is
//! placed and stored by that key to begin with, it needs no exchange and no copy, and can be looked up by the key.
//!
//! The key must spread the rows evenly, since it stays. So only a join with the rows of a table counts, and only one
//! that the planner does not guard against hot keys. See `journal/keys-without-hints.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_ir::{Graph, Node, NodeId, Route, RoutedInput, Statistics};
use deltaflow_model::{Table, TableId};

use crate::exprs::as_column;
use crate::{Planner, choose_plans, tables_to_measure};

/// A copy of some of a table's rows and columns.
struct TableCopy<'a> {
    table: &'a Table,
    /// The table's columns by which the copy is both partitioned and arranged.
    key: Vec<usize>,
    has_all_rows: bool,
}

/// Returns the edits that give keys to the streams that the new views of `draft` would otherwise copy. `committed` is the
/// catalog that the draft began as.
///
/// Only a stream that is new, or that `may_be_empty`, is considered. The edits are valid only if no row has ever been
/// written to those streams, which the caller must have the log check. A batch that is on its way is packed again, as after
/// any change to its table.
pub fn choose_stream_keys(
    draft: &Catalog,
    committed: &Catalog,
    measured: &Statistics,
    may_be_empty: impl Fn(TableId) -> bool,
) -> Vec<Edit> {
    let joined = BTreeSet::from_iter(draft.unplanned_views().flat_map(|view| tables_to_measure(draft, &view.relation)));
    let is_open = |table: &&Arc<Table>| {
        let is_new = committed.table(table.id).is_none();
        table.only_grows()
            && table.partition_by.is_empty()
            && !table.replicated
            && draft.connectors().all(|connector| !connector.dependencies().contains(&table.name.as_str()))
            && (is_new || may_be_empty(table.id) && is_unused(committed, table.id))
    };
    let streams = Vec::from_iter(joined.into_iter().filter_map(|id| draft.table(id)).filter(is_open));
    if streams.is_empty() {
        return Vec::new();
    }

    let mut trial = draft.clone();
    choose_plans(&mut trial, measured);
    let mut planner = Planner::default();
    planner.add_views(&trial, draft.unplanned_views().map(|view| view.id));
    let copies = copies_for_joins(planner.graph());
    let with_key = |table: &Arc<Table>| {
        // Choose the key of most copies, among those by which some copy has all the rows.
        let mut keys = BTreeMap::<&[usize], (bool, usize)>::new();
        for copy in copies.iter().filter(|copy| copy.table.id == table.id) {
            let (has_all_rows, count) = keys.entry(&copy.key).or_default();
            *has_all_rows |= copy.has_all_rows;
            *count += 1;
        }
        let (key, _) = keys.into_iter().filter(|(_, (has_all_rows, _))| *has_all_rows).max_by_key(|&(_, it)| it)?;
        let table = Table { partition_by: key.to_vec(), revision: table.revision + 1, ..Table::clone(table) };
        Some(Edit::Revise(Arc::new(table)))
    };
    streams.into_iter().filter_map(with_key).collect()
}

/// Whether no plan and no lookup relies on where the rows of the `table` are.
fn is_unused(catalog: &Catalog, table: TableId) -> bool {
    catalog.indexes_on(table.0).next().is_none()
        && catalog.maintained_views().all(|view| catalog.tables_read_by(view).iter().all(|read| read.id != table))
}

/// The copies of tables that are joined with other such copies, or with keyed tables where they are.
fn copies_for_joins(graph: &Graph) -> Vec<TableCopy<'_>> {
    let is_of_table = |side: NodeId| matches!(graph.node(side), Node::Table(_)) || copy_of_table(graph, side).is_some();
    let joins = graph.iter().filter(|(_, node)| matches!(node, Node::Join { .. })).map(|(_, join)| join.inputs());
    let sides = BTreeSet::from_iter(joins.filter(|sides| sides.iter().copied().all(is_of_table)).flatten());
    sides.into_iter().filter_map(|side| copy_of_table(graph, side)).collect()
}

fn copy_of_table(graph: &Graph, id: NodeId) -> Option<TableCopy<'_>> {
    let Node::Arrange { input: RoutedInput { node, route: Route::Hash(by) }, key, .. } = graph.node(id) else {
        return None;
    };
    let (source, key, has_all_rows) = match graph.node(*node) {
        _ if by != key || key.is_empty() => return None,
        Node::Map { input, map } => {
            let key = key.iter().map(|&column| as_column(&map.project[column])).collect::<Option<Vec<_>>>()?;
            (*input, key, map.filter.is_empty())
        }
        _ => (*node, key.clone(), true),
    };
    let Node::Table(table) = graph.node(source) else { return None };
    (BTreeSet::from_iter(&key).len() == key.len()).then_some(TableCopy { table, key, has_all_rows })
}
