//! Keeps a replica that replays the log from computing what the log has since dropped, suspended or purged.
//!
//! Replicas compute the same thing, so a view, a query or a row that crashes one crashes the other, and would do so
//! again at every replay. So a replica first reads the catalog at the head of the log. While it replays up to there, it
//! leaves out the tables, views and ad-hoc queries that have been dropped, withdrawn or suspended by then, and the rows
//! that a purge with a rebuild has removed. It also leaves out a view that a bug keeps it from planning, until the log has suspended that.
//!
//! Invariant: for every view that it does compute, the replica publishes and sends to other shards exactly what it
//! would have if it had left out nothing. See `journal/leaving-a-poisoned-log.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Purge, SuspensionCause};
use deltaflow_dataflow::HeldNodes;
use deltaflow_ir::{Graph, NodeId, Sharding, ViewPlan};
use deltaflow_log::{Position, TickIndex, Write};
use deltaflow_model::containment::contain;
use deltaflow_model::{Table, ViewId};
use deltaflow_plan::{Migration, Planner};

use crate::threads::blocking_if;

/// What a replica knows of the log beyond its own position.
#[derive(Default)]
pub(super) struct Lookahead {
    /// The head of the log when the replica started. It never moves, so that an operator is held for all its life or not at all.
    head: Position,
    /// The purges with a rebuild between the replica's start and that head, each with its tick.
    pub(super) purges: Vec<(TickIndex, Arc<Purge>)>,
    sharding: Sharding,
    /// The operators that receive rows from other shards at the head. They are computed when first needed.
    shard_exchanges_at_head: Option<BTreeSet<NodeId>>,
    /// The plans of a replica that leaves out nothing. They are followed only while operators may have to be held.
    all_plans: Planner,
    /// The views that are not suspended yet, although planning them has failed, and why it has.
    unplannable: BTreeMap<ViewId, String>,
    is_leaving_out: bool,
}

impl Lookahead {
    /// Creates the lookahead of a replica that starts when the log is at `head`.
    pub(super) fn new(head: Position, sharding: Sharding) -> Self {
        Self { head, sharding, ..Self::default() }
    }

    /// Whether the replica lacks anything that the log has at the replica's position. While it does, it must take no checkpoint
    /// and begin no query.
    pub(super) fn is_leaving_out(&self) -> bool {
        self.is_leaving_out
    }

    /// Whether the log had gone beyond `position` when the replica started.
    pub(super) fn is_replaying(&self, position: &Position) -> bool {
        position.next < self.head.next
    }

    /// The views that could not be planned, and why.
    pub(super) fn unplannable(&self) -> &BTreeMap<ViewId, String> {
        &self.unplannable
    }

    /// Updates `planner` to the part of the catalog at `position` that still exists at the head. Returns the change to
    /// the dataflow, and the operators to keep running although no view that is left reads them.
    pub(super) fn follow(&mut self, planner: &mut Planner, position: &Position) -> (Migration, HeldNodes) {
        let is_replaying = self.is_replaying(position);
        let surviving = is_replaying.then(|| position.catalog.surviving_in(&self.head.catalog)).flatten();
        let migration = self.plan(planner, surviving.as_ref().unwrap_or(&position.catalog));
        self.is_leaving_out = surviving.is_some() || !self.unplannable.is_empty();
        let held = HeldNodes::for_backfills(planner.backfilling(), self.sharding);
        if surviving.is_none() || self.sharding == Sharding::WHOLE {
            self.all_plans = Planner::default();
            return (migration, held);
        }
        (migration, self.held(held, planner, &position.catalog))
    }

    /// Leaves out of `batches` the rows that are gone by a rebuild for their table after this `position`, and gives the others
    /// the columns that the table has by then.
    pub(super) async fn without_purged_rows(&self, position: &Position, batches: Vec<Write>) -> Vec<Write> {
        let later = self.purges.iter().filter(|(tick, purge)| *tick >= position.next && !purge.needs_its_turn());
        let expiries = self.head.catalog.expiries_by_reload(&position.catalog, position.time);
        let mut batches = leave_out(later.map(|(_, purge)| purge.clone()).chain(expiries).collect(), batches).await;
        for table in self.head.catalog.reloaded_since(&position.catalog) {
            batches
                .iter_mut()
                .filter(|(id, ..)| *id == table.id)
                .for_each(|(.., rows)| *rows = table.fit(rows.clone()));
        }
        batches
    }

    /// How the workers are to follow a `purge` at the tick after this `position`. One that a rebuild would have seen to, but
    /// whose rows could not be left out, retracts them. The views that could fail on them have not begun by then.
    pub(super) fn as_followed(&self, purge: &Arc<Purge>, position: &Position) -> Arc<Purge> {
        let is_rebuilt = self.purges.iter().any(|(tick, it)| *tick == position.next && it.table.id == purge.table.id);
        if is_rebuilt && purge.needs_its_turn() { Arc::new(purge.as_retraction()) } else { purge.clone() }
    }

    /// The table that `edit`, which follows this `position`, alters or purges, unless a reload has seen to that.
    pub(super) fn table_altered_by<'a>(&self, edit: &'a Edit, position: &Position) -> Option<&'a Table> {
        let altered = match edit {
            Edit::Widen(table) | Edit::Revise(table) => table,
            Edit::Purge(purge) => &purge.table,
            _ => return None,
        };
        self.head.catalog.reloaded_since(&position.catalog).all(|table| table.id != altered.id).then_some(altered)
    }

    /// Has `planner` follow `catalog`. If that panics, it follows the catalog without the views that cause it to.
    fn plan(&mut self, planner: &mut Planner, catalog: &Catalog) -> Migration {
        let sharding = self.sharding;
        let attempt = |catalog: &Catalog| {
            contain(|| {
                let mut next = planner.clone();
                let migration = next.follow(catalog);
                check_sharding(&migration, sharding);
                check_sharding(&next.backfilling(), sharding);
                (next, migration)
            })
        };
        self.unplannable.clear();
        let (next, migration) = attempt(catalog).unwrap_or_else(|_| {
            // Views come in the order of their ids, so one that fails is suspended before those that read it are tried.
            let mut rest = catalog.clone();
            let new = catalog.maintained_views().map(|view| view.id).filter(|&id| planner.plan(id).is_none());
            for view in BTreeSet::from_iter(new) {
                if rest.suspension(view).is_none()
                    && let Err(reason) = contain(|| check_sharding(&Planner::alone(&rest, view), sharding))
                {
                    rest.edit(&Edit::suspend(view, SuspensionCause::Stopped, &reason)).expect("the view exists");
                    self.unplannable.insert(view, reason);
                }
            }
            attempt(&rest).unwrap_or_else(|reason| panic!("no one view is the reason why planning fails: {reason}"))
        });
        *planner = next;
        migration
    }

    /// Adds to `held` the operators that must run although the only views that read them are left out.
    ///
    /// For an operator that receives rows from other shards, each shard sends all its input when the operator starts,
    /// and then only changes. So all replicas must start it at the same tick. Suppose that view A starts it at tick 1,
    /// view B comes to share it at tick 2, and A is dropped at tick 3. A replica that leaves out A must still start the
    /// operator at tick 1, or it would take the others' changes at tick 2 for their whole input, and B would be wrong.
    /// For the same reason it must give the operator the slices that were meant for A.
    fn held(&mut self, mut held: HeldNodes, surviving: &Planner, catalog: &Catalog) -> HeldNodes {
        // Only an operator that is needed at the head, and that no surviving view has started yet, can be one of these.
        let at_head = self.shard_exchanges_at_head.get_or_insert_with(|| {
            let mut planner = surviving.clone();
            Self { sharding: self.sharding, ..Self::default() }.plan(&mut planner, &self.head.catalog);
            let mut all = shard_exchanges(planner.everything(), self.sharding).1;
            all.extend(shard_exchanges(planner.backfilling(), self.sharding).1);
            all
        });
        let yet_to_start = &*at_head - &shard_exchanges(surviving.everything(), self.sharding).1;
        if yet_to_start.is_empty() {
            return held;
        }

        // Of those, hold the ones that a replica that left out nothing would be running now.
        let mut all_plans = std::mem::take(&mut self.all_plans);
        Self { sharding: self.sharding, ..Self::default() }.plan(&mut all_plans, catalog);
        self.all_plans = all_plans;
        for (views, nodes) in
            [(self.all_plans.everything(), &mut held.nodes), (self.all_plans.backfilling(), &mut held.sliced)]
        {
            let (graph, needed) = shard_exchanges(views, self.sharding);
            nodes.extend(&needed & &yet_to_start);
            held.graph.import(&graph, nodes.iter().copied());
        }
        held
    }
}

/// Leaves the rows that `purges` remove out of `batches`.
pub(super) async fn leave_out(purges: Vec<Arc<Purge>>, batches: Vec<Write>) -> Vec<Write> {
    blocking_if(!batches.is_empty() && !purges.is_empty(), move || Purge::leave_out(&purges, batches)).await
}

/// Divides the migration's new views among the shards, as the engine will, so that a panic in doing so comes here first.
fn check_sharding(migration: &Migration, sharding: Sharding) {
    let mut plans = Vec::from_iter(migration.views.iter().map(|(_, plan)| plan.clone()));
    deltaflow_plan::shard_graph(sharding, migration.graph.clone(), plans.iter_mut());
}

/// The sharded graph of a migration's views, and those of its operators that receive rows from other shards.
fn shard_exchanges(migration: Migration, sharding: Sharding) -> (Graph, BTreeSet<NodeId>) {
    let Migration { graph, mut views, .. } = migration;
    let graph = deltaflow_plan::shard_graph(sharding, graph, views.iter_mut().map(|(_, plan)| plan));
    let running = graph.reachable(views.iter().flat_map(|(_, plan)| ViewPlan::nodes(plan)));
    let shard_exchanges = running.into_iter().filter(|&node| graph.shard_exchange(node).is_some()).collect();
    (graph, shard_exchanges)
}
