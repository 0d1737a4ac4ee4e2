//! Lists the indexes through which a table or a materialized view can be read.
//!
//! Workers maintain every index of a table. A gateway builds an index of a view when a lookup first needs it, so a view
//! is offered every index that its query suggests.

use std::borrow::Cow;
use std::collections::HashMap;

use deltaflow_catalog::{Catalog, DeclaredIndex, View};
use deltaflow_ir::{
    Expiry, Graph, IndexShape, JoinType, Node, NodeId, Operator, Relation, Route, RoutedInput, TableIndex,
};
use deltaflow_model::{Field, SortKey, Table};
use deltaflow_scalar::Map;
use itertools::Itertools;

use crate::exprs::{as_column, opaque_columns};

/// The most keys that are derived for one view. It bounds the copies of the view that clients can make a gateway keep.
const MAX_VIEW_KEYS: usize = 3;

/// The indexes of a table: its primary key, its partition key, and those that were declared.
pub(crate) fn table_indexes(catalog: &Catalog, table: &Table) -> Vec<IndexShape> {
    let is_key = table.partition_by.iter().sorted().eq(table.key.iter().sorted());
    let keys = [Some(&table.key), (!is_key).then_some(&table.partition_by)].into_iter().flatten();
    let implicit = keys.filter(|key| !key.is_empty()).map(|key| IndexShape::keyed(key));
    let ascending =
        |index: &DeclaredIndex| index.columns.iter().map(|key| SortKey::ascending(key.column)).collect_vec();
    let fields = stored_fields(table);
    let declared = catalog.indexes_on(table.id.0).map(|index| shape_of(index, &ascending(index), &fields));
    implicit.chain(declared).unique().collect()
}

/// The columns of the rows that a table stores. A tombstone has nulls even in columns that are `NOT NULL`.
pub(crate) fn stored_fields(table: &Table) -> Cow<'_, [Field]> {
    if table.versioning.is_none() {
        return Cow::Borrowed(&table.fields);
    }
    let stored = |(at, field): (usize, &Field)| Field { nullable: !table.is_part_of_delete(at), ..field.clone() };
    table.fields.iter().enumerate().map(stored).collect()
}

/// The indexes that were declared on a materialized view.
pub fn declared_view_indexes(catalog: &Catalog, view: &View) -> impl Iterator<Item = IndexShape> {
    catalog.indexes_on(catalog.origin(view.id).0).map(|index| {
        // An index can be read backwards, so it is kept with its first column ascending, which may make that its key.
        let order = index.columns.iter().map(|key| if index.columns[0].descending { key.reversed() } else { *key });
        shape_of(index, &order.collect_vec(), &view.fields)
    })
}

/// The shape of an `index` of rows with these `fields`, if its columns are to be in this `order`.
fn shape_of(index: &DeclaredIndex, order: &[SortKey], fields: &[Field]) -> IndexShape {
    match index.is_hash {
        true => IndexShape::keyed(&order.iter().map(|key| key.column).collect_vec()),
        false => IndexShape::sorted(order, fields),
    }
}

/// Adds the node whose first arrangement is `index`, given the node of its table.
///
/// An index by a key alone is the node that a join on that key would use, and so is shared with the views that do.
pub(crate) fn add_index(graph: &mut Graph, table: NodeId, index: &TableIndex) -> NodeId {
    let mut key = index.shape.key.clone();
    let mut node = table;
    let Node::Table(definition) = graph.node(table) else { unreachable!("an index is of a table") };
    let mut expiry = Expiry::of_table(definition);
    if !index.shape.order.is_empty() {
        let columns = opaque_columns(graph.layouts(table));
        let stored = index.stored_columns(columns.len());
        let project = stored.iter().map(|&at| columns[at].clone()).collect();
        expiry = expiry.and_then(|it| Some(Expiry { column: stored.iter().position(|&at| at == it.column)?, ..it }));
        node = graph.add(Node::Map { input: table, map: Map { filter: Vec::new(), project } });
        key = (0..key.len()).collect();
    } else if graph.arranged_by(table).as_ref() == Some(&key) {
        return table;
    }
    graph.add(Node::Arrange { input: RoutedInput { node, route: Route::Stay }, key, expiry, is_ordered: false })
}

/// The indexes that a materialized view may have, the preferred ones first: the declared ones, and then those by its
/// keys, in its order, and in the order of its columns.
pub(crate) fn view_indexes(catalog: &Catalog, view: &View) -> Vec<IndexShape> {
    let sorted = |order: &[SortKey]| IndexShape::sorted(order, &view.fields);
    let keys = keys_of(catalog, &view.relation);
    let by_key = keys.iter().map(|key| IndexShape::keyed(key));
    let in_key_order = keys.iter().map(|key| sorted(&key.iter().map(|&at| SortKey::ascending(at)).collect_vec()));
    let in_view_order = (!view.order.is_empty()).then(|| sorted(&view.order));
    let in_column_order = (!view.fields.is_empty()).then(|| sorted(&[SortKey::ascending(0)]));
    let implicit = by_key.chain(in_view_order).chain(in_key_order).chain(in_column_order);
    declared_view_indexes(catalog, view).chain(implicit).unique().collect()
}

/// The sets of columns by which the rows of `relation` are identified or grouped. They need not be unique.
fn keys_of(catalog: &Catalog, relation: &Relation) -> Vec<Vec<usize>> {
    let mut keys = HashMap::<&Relation, Vec<Vec<usize>>>::new();
    // Each view comes after the views that it reads, and each part after its inputs.
    let queries = catalog.views_under(relation);
    for part in queries.values().copied().chain([relation]).flat_map(Relation::parts) {
        let own = match part.operator() {
            Operator::Table(table) => vec![table.key.clone(), table.partition_by.clone()],
            Operator::View { id, .. } => queries.get(id).map_or_else(Vec::new, |query| keys[query].clone()),
            Operator::Aggregate { keys, .. } => vec![(0..keys.len()).collect()],
            Operator::Project { input, exprs } => {
                let position = |&column: &usize| exprs.iter().position(|expr| as_column(expr) == Some(column));
                keys[input].iter().filter_map(|key| key.iter().map(position).collect()).collect()
            }
            Operator::Top { input, window, .. } | Operator::Number { input, window } => {
                [vec![window.group.clone()], keys[input].clone()].concat()
            }
            Operator::Join { left, right, kind: JoinType::Inner | JoinType::Left | JoinType::Full, .. } => {
                let of_right = keys[right].iter().map(|key| key.iter().map(|column| left.width() + column).collect());
                keys[left].iter().cloned().chain(of_right).collect()
            }
            Operator::Recursion { .. } => Vec::new(),
            other => other.inputs().first().map_or_else(Vec::new, |input| keys[input].clone()),
        };
        keys.insert(part, own.into_iter().filter(|key| !key.is_empty()).unique().take(MAX_VIEW_KEYS).collect());
    }
    keys.remove(relation).expect("a relation is one of its own parts")
}
