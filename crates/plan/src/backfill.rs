//! Decides which new views are backfilled in slices, and which nodes that takes.
//!
//! Invariant: nothing here affects a view's rows. It affects only the first time that the view declares.
//! See `journal/backfilling-in-slices.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, View};
use deltaflow_ir::{Graph, Node, NodeId, Route, RoutedInput, Statistics};
use deltaflow_model::{TableId, ViewId};

/// A view whose tables have fewer rows is backfilled in one step, which then takes less time than the commits of a few
/// slices would.
pub const MIN_SLICED_ROWS: u64 = 100_000;

/// The tables that `view` reads, directly or through other views.
pub fn tables_to_backfill_from(catalog: &Catalog, view: &View) -> BTreeSet<TableId> {
    let names = catalog.tables_under(&view.relation);
    names.iter().filter_map(|name| Some(catalog.get(name)?.as_table()?.id)).collect()
}

/// The edit that has those of the new `views` of `draft` backfilled in slices that need it, if any does. Those are the
/// views whose tables are large by the `measured` statistics, and the views that read one that is still backfilling.
pub fn choose_backfills(draft: &Catalog, views: &[ViewId], measured: &Statistics) -> Option<Edit> {
    let needs_slices = |view: &&Arc<View>| {
        let tables = tables_to_backfill_from(draft, view);
        let rows: u64 = tables.iter().filter_map(|table| Some(measured.get(table)?.rows)).sum();
        rows >= MIN_SLICED_ROWS || draft.views_under(&view.relation).keys().any(|&read| draft.is_backfilling(read))
    };
    let sliced = Vec::from_iter(views.iter().filter_map(|&id| draft.view(id)).filter(needs_slices).map(|view| view.id));
    (!sliced.is_empty()).then_some(Edit::BeginBackfills(sliced))
}

/// The node that gathers the rows of `root` while a view that selects from it is backfilled, if one is needed.
///
/// A view's first content is read in one step. That must take time in proportion to the view's size, and not to that of
/// a table which the view filters. So where rows are dropped between the last stateful node and `root`, the rows that
/// are left are first stored in an arrangement, which is backfilled like any other and dropped once the view has begun.
pub fn staging_node(graph: &Graph, root: NodeId) -> Option<Node> {
    let key = (0..graph.layouts(root).len()).collect();
    let input = RoutedInput { node: root, route: Route::Stay };
    drops_rows(graph, root).then_some(Node::Arrange { input, key, expiry: None, is_ordered: false })
}

/// Whether reading the content of a node may take many more rows of arrangements than it yields.
fn drops_rows(graph: &Graph, id: NodeId) -> bool {
    match graph.node(id) {
        Node::Map { input, map } => !map.filter.is_empty() || drops_rows(graph, *input),
        Node::Failures { .. } | Node::Join { .. } | Node::BandJoin { .. } | Node::Repeat { .. } => true,
        Node::Temporal { .. } | Node::SharedTemporal { .. } | Node::Series { .. } | Node::Derive { .. } => true,
        Node::Matched { .. } => true,
        node @ (Node::Union(_) | Node::Broadcast { .. } | Node::OnWorker { .. }) => {
            node.inputs().into_iter().any(|input| drops_rows(graph, input))
        }
        _ => false,
    }
}
