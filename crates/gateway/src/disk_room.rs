//! Decides, before a change to the catalog is committed, whether the workers have room for the copies that it makes.
//!
//! A table's next version and each new index are copies of the table. One that has no room is refused, unless it only takes
//! rows away. That table is then [reloaded](Edit::Reload), which needs no room. What a view will hold cannot be known
//! beforehand, so the workers stop one that outgrows them, as they reload a table if the disk fills after this check.
//!
//! Invariant: a change that only frees room is never refused. See `journal/room-for-copies.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_cluster::ProcessStats;
use deltaflow_ir::NodeId;
use deltaflow_model::{Code, Error, Result, Table, TableId};
use deltaflow_plan::Planner;
use itertools::Itertools;

use crate::Gateway;

/// A smaller copy is always admitted. It fits in the tenth by which a process may pass the least budget.
const NEGLIGIBLE_BYTES: u64 = 16 << 20;

/// The nodes of each table and of its indexes.
type StoredNodes = BTreeMap<TableId, BTreeSet<NodeId>>;

impl Gateway {
    /// The reloads with which the workers can follow `edits`, which lead from the committed catalog `before` to `after`.
    /// Fails if they cannot.
    pub(crate) async fn make_room_for(&self, edits: &[Edit], before: &Catalog, after: &Catalog) -> Result<Vec<Edit>> {
        if !edits.iter().any(|edit| matches!(edit, Edit::Widen(_) | Edit::Revise(_) | Edit::CreateIndex(_))) {
            return Ok(Vec::new());
        }
        reloads_for(before, after, &self.replicas.stats().await)
    }
}

fn reloads_for(before: &Catalog, after: &Catalog, processes: &[ProcessStats]) -> Result<Vec<Edit>> {
    let [old, new] = [before, after].map(stored_nodes);
    let shortfall = |process: &ProcessStats| {
        let needed_bytes = needed_bytes(&old, &new, process);
        let spare_bytes = process.spare_disk_bytes.filter(|&spare| spare < needed_bytes)?;
        let message = format!(
            "this statement copies a table, which takes {} MiB of disk, and node \"{}\" has {} MiB to spare",
            needed_bytes.div_ceil(1 << 20),
            process.node,
            spare_bytes >> 20
        );
        Some(Error::new(Code::DiskFull, message).with_hint("Free some disk, or first shorten the table's retention."))
    };
    let Some(refusal) = processes.iter().find_map(shortfall) else { return Ok(Vec::new()) };
    let copied = new.iter().filter(|(id, nodes)| old.get(id).is_some_and(|old| !nodes.is_subset(old)));
    let reload = |(&id, nodes): (&TableId, &BTreeSet<NodeId>)| {
        let shrinks = before.table(id).zip(after.table(id)).is_some_and(|(old, new)| only_loses_rows(old, new));
        if shrinks && nodes.len() <= old[&id].len() { Ok(Edit::Reload(id)) } else { Err(refusal.clone()) }
    };
    copied.map(reload).collect()
}

fn stored_nodes(catalog: &Catalog) -> StoredNodes {
    Planner::of_tables(catalog).stored_nodes().into_grouping_map().collect().into_iter().collect()
}

fn only_loses_rows(old: &Table, new: &Table) -> bool {
    let lifetime = |table: &Table| table.retention.unwrap_or(Duration::MAX);
    new.revision > old.revision && new.fields.len() == old.fields.len() && lifetime(new) <= lifetime(old)
}

/// The room that a `process` needs for the nodes that are `new`, and to finish those `old` ones that it is still filling.
/// Each is taken to become as large as the largest that its table has. It is zero if the new ones are negligible.
fn needed_bytes(old: &StoredNodes, new: &StoredNodes, process: &ProcessStats) -> u64 {
    let stats = || process.workers.iter().flat_map(|worker| &worker.nodes);
    let held = stats().map(|it| (it.node, (it.bytes + it.spilled_bytes) as u64)).into_grouping_map().sum();
    let filling = BTreeSet::from_iter(stats().filter(|it| it.is_backfilling).map(|it| it.node));
    let mut added_bytes = 0;
    let mut promised_bytes = 0;
    for (table, nodes) in new {
        let Some(known) = old.get(table) else { continue };
        let whole_bytes = known.iter().filter_map(|node| held.get(node)).copied().max().unwrap_or(0);
        for node in nodes.iter().filter(|node| filling.contains(node) || !held.contains_key(node)) {
            let missing_bytes = whole_bytes.saturating_sub(held.get(node).copied().unwrap_or(0));
            *(if known.contains(node) { &mut promised_bytes } else { &mut added_bytes }) += missing_bytes;
        }
    }
    if added_bytes < NEGLIGIBLE_BYTES { 0 } else { added_bytes + promised_bytes }
}
