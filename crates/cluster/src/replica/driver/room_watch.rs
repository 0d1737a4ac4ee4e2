//! Decides what becomes of a backfill or a table's copy that waits because both the memory and the disk are full.
//!
//! | what waits | what is done |
//! | --- | --- |
//! | a query or a shadow view | It is stopped at once. |
//! | other views | The one that holds the most is suspended, if it still waits a few checks later. |
//! | any version of a table that was altered or purged | It is reloaded, which takes no copy. |
//! | an index | It waits until room is freed, or it is dropped. |
//!
//! Invariant: a table is reloaded only for a statement that came after its last reload, so reloads cannot go on for ever.

use std::collections::{BTreeSet, HashSet};

use deltaflow_dataflow::RowStore;
use deltaflow_ir::Node;
use deltaflow_model::{TableId, ViewId};

use super::progress_survey::by_node;
use super::running_views::RunningViews;
use crate::replica::trouble::{Cause, Trouble};
use crate::stats::Usage;

/// A view is blamed at this many checks in a row. Whatever was stopped before it has freed its memory by then.
const BLAMED_AT_CHECK: usize = 4;

/// Remembers which view is next to be blamed, and for how many checks it has been.
#[derive(Default)]
pub(super) struct RoomWatch {
    suspect: Option<(ViewId, usize)>,
    has_warned: bool,
}

/// What one check has found waiting for room.
#[derive(Default)]
pub(super) struct RoomVerdict {
    pub(super) troubles: Vec<(ViewId, Trouble)>,
    pub(super) tables_to_reload: BTreeSet<TableId>,
}

impl RoomWatch {
    /// Reviews the `usages` of the replica's processes.
    pub(super) fn review(&mut self, usages: &[Usage], running: &RunningViews) -> RoomVerdict {
        let stats = || usages.iter().flat_map(|usage| &usage.nodes);
        let mut waiting: HashSet<_> = stats().filter(|it| it.lacks_room).map(|it| it.node).collect();
        if waiting.is_empty() {
            *self = Self::default();
            return RoomVerdict::default();
        }

        let catalog = &running.position.catalog;
        let former = running.planner.graph().iter().filter_map(|(id, node)| match node {
            Node::Table(table) if table.version() < catalog.table(table.id)?.version() => Some((id, table.id)),
            _ => None,
        });
        let copies = former.chain(running.altered_tables.clone()).filter(|(node, _)| waiting.remove(node));
        let mut tables = BTreeSet::from_iter(copies.map(|(_, table)| table));
        let altered = BTreeSet::from_iter(tables.iter().chain(running.altered_tables.values()).copied());
        let stored = running.planner.stored_nodes().filter(|(_, node)| waiting.remove(node));
        tables.extend(stored.map(|(table, _)| table));
        if let Some(table) = tables.first().and_then(|&id| catalog.table(id))
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!("a copy or an index of table \"{}\" waits for room: free some disk", table.name);
        }

        let bytes = by_node(stats(), |it| it.bytes + it.spilled_bytes + it.waiting_bytes);
        let starved = running.footprints.iter().filter(|(_, it)| it.all_nodes().any(|node| waiting.contains(&node)));
        let is_lasting = |id| running.is_named_view(id) && catalog.view(id).is_some_and(|view| !view.is_shadow());
        let (views, passing): (Vec<_>, Vec<_>) = starved.partition(|&(&id, _)| is_lasting(id));
        let held =
            views.iter().map(|&(&id, it)| (it.nodes.iter().filter_map(|node| bytes.get(node)).sum::<usize>(), id));
        let checks = |view| self.suspect.filter(|&(suspect, _)| suspect == view).map_or(1, |(_, checks)| checks + 1);
        self.suspect = held.max().map(|(_, view)| (view, checks(view)));

        let blamed = self.suspect.filter(|&(_, checks)| checks >= BLAMED_AT_CHECK).map(|(view, _)| view);
        let trouble = Trouble { cause: Cause::Memory, reason: format!("{}. Free some disk", RowStore::NO_ROOM) };
        RoomVerdict {
            troubles: passing.iter().map(|&(&id, _)| id).chain(blamed).map(|id| (id, trouble.clone())).collect(),
            tables_to_reload: &tables & &altered,
        }
    }
}
