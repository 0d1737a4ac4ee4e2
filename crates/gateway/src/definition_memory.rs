//! Refuses the definitions that some process would have no memory for.
//!
//! The catalog, and the operators that each worker thread has for it, cannot go to disk, and every restart needs them again. So
//! this goes by an estimate that depends on the catalog and the configuration alone, and not by what happens to be free.
//!
//! Invariant: a change that adds no definition is never refused, however far the catalog is over the limit.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_ir::NodeId;
use deltaflow_memory::{MemoryClass, MemoryTree, NODE_BYTES, Reservation};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Error, Result};
use deltaflow_plan::Planner;
use deltaflow_tagged::decoded_bytes;
use foldhash::HashMap;

use crate::Gateway;
use crate::offload::offload;

/// A process was measured to take this many times a definition's decoded size. The sequencer, compaction, the gateway and the
/// replica each read the log for themselves.
const CATALOG_COPIES: usize = 5;
/// What a running view takes in the feed and the collector.
const FEED_BYTES: usize = 8 << 10;
/// A plan seldom has more than a node for each this many bytes of its definition.
const DEFINITION_BYTES_PER_NODE: usize = 64;

/// What a gateway remembers of the last catalog that it has weighed, so that it need only weigh what is new.
pub(crate) struct DefinitionWeights {
    catalog: Catalog,
    catalog_bytes: usize,
    /// This follows only committed catalogs, since the ids of a draft may be used again.
    planner: Planner,
    node_bytes: HashMap<NodeId, usize>,
    /// The memory of this process's copies of the catalog. Workers reserve that of their operators themselves.
    reservation: Reservation,
}

/// What a catalog takes in a process.
#[derive(Clone, Copy)]
struct CatalogWeight {
    shared_bytes: usize,
    bytes_per_thread: usize,
}

impl Gateway {
    /// Fails if `edits`, which include their views' plans, would add more to the committed catalog `before` than fits in memory.
    pub(crate) async fn check_memory_for(&self, before: &Arc<Catalog>, edits: &[Edit]) -> Result<()> {
        if !edits.iter().any(adds_definition) {
            return Ok(());
        }
        let gateway = self.clone();
        let before = Arc::clone(before);
        let edits = edits.to_vec();
        let check = move || {
            let mut after = Catalog::clone(&before);
            // The log will refuse an edit that does not apply, and say why.
            if edits.iter().any(|edit| after.edit(edit).is_err()) {
                return Ok(());
            }
            gateway.definition_weights.lock().check(&before, &after, &gateway.replicas.process_sizes())
        };
        // A view that cannot be planned is suspended by the workers, and must not keep others from being created.
        offload(move || contain(check)).await.unwrap_or(Ok(()))
    }
}

impl DefinitionWeights {
    pub(crate) fn new(memory: &MemoryTree) -> Self {
        Self {
            catalog: Catalog::default(),
            catalog_bytes: 0,
            planner: Planner::default(),
            node_bytes: HashMap::default(),
            reservation: memory.reservation(MemoryClass::Definitions, None),
        }
    }

    /// Fails if `after` takes more than `before`, and more than one of the `processes` has. Each is a budget and its threads.
    fn check(&mut self, before: &Catalog, after: &Catalog, processes: &[(usize, usize)]) -> Result<()> {
        self.catalog_bytes = self.bytes_of(before);
        self.catalog = before.clone();
        self.reservation.set(CATALOG_COPIES * self.catalog_bytes);
        let limit_bytes = |budget_bytes| MemoryTree::new(budget_bytes).limit_bytes(MemoryClass::Definitions);

        // Planning takes time, so it is left out while even the largest of plans would fit.
        let after_bytes = self.bytes_of(after);
        let at_worst = CatalogWeight::of(after, after_bytes, after_bytes / DEFINITION_BYTES_PER_NODE, 0);
        if processes.iter().all(|&(budget_bytes, threads)| at_worst.bytes(threads) <= limit_bytes(budget_bytes)) {
            return Ok(());
        }

        let mut planner = self.planner.clone();
        let former = self.weigh(&mut planner, before, self.catalog_bytes);
        self.planner = planner.clone();
        let wanted = self.weigh(&mut planner, after, after_bytes);
        self.node_bytes.retain(|&node, _| planner.graph().contains(node));
        for &(budget_bytes, threads) in processes {
            let wanted_mib = wanted.bytes(threads).div_ceil(1 << 20);
            tracing::debug!(threads, wanted_mib, "weighed the definitions");
            if wanted.bytes(threads) > limit_bytes(budget_bytes).max(former.bytes(threads)) {
                let message = format!(
                    "there is memory for {} MiB of definitions and their operators, and with {threads} worker threads these would take {wanted_mib} MiB",
                    limit_bytes(budget_bytes) >> 20
                );
                return Err(Error::new(Code::TooLarge, message)
                    .with_hint("Drop some tables or views, use fewer workers, or raise --memory."));
            }
        }
        Ok(())
    }

    /// The size of one copy of `catalog`, from its difference to the one that was weighed last.
    fn bytes_of(&self, catalog: &Catalog) -> usize {
        (self.catalog_bytes + catalog.bytes_not_shared_with(&self.catalog))
            .saturating_sub(self.catalog.bytes_not_shared_with(catalog))
    }

    fn weigh(&mut self, planner: &mut Planner, catalog: &Catalog, catalog_bytes: usize) -> CatalogWeight {
        planner.follow(catalog);
        let nodes = || planner.graph().iter();
        let plan_bytes =
            nodes().map(|(id, node)| *self.node_bytes.entry(id).or_insert_with(|| decoded_bytes(node))).sum();
        CatalogWeight::of(catalog, catalog_bytes, nodes().count(), plan_bytes)
    }
}

impl CatalogWeight {
    /// The weight of a `catalog` of which one copy takes `catalog_bytes`, and whose plans have `nodes` that take `plan_bytes`.
    fn of(catalog: &Catalog, catalog_bytes: usize, nodes: usize, plan_bytes: usize) -> Self {
        let views = catalog.maintained_views().filter(|view| catalog.suspension(view.id).is_none()).count();
        // The planners share one copy of each node, and each worker's operator has another.
        Self {
            shared_bytes: CATALOG_COPIES * catalog_bytes + plan_bytes + views * FEED_BYTES,
            bytes_per_thread: nodes * NODE_BYTES + plan_bytes,
        }
    }

    fn bytes(self, threads: usize) -> usize {
        self.shared_bytes + threads * self.bytes_per_thread
    }
}

/// Whether `edit` adds to what a process must hold. A `TRUNCATE`, a `PURGE` and a new retention only renew what there is.
fn adds_definition(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::Create(_)
            | Edit::Replace(_)
            | Edit::Resume(_)
            | Edit::Widen(_)
            | Edit::SetRules(_)
            | Edit::CreateIndex(_)
            | Edit::AddLiveQuery(_)
            | Edit::BeginReplan(_)
            | Edit::BeginShadows { .. }
    )
}

#[cfg(test)]
mod tests {
    use deltaflow_model::CommitTime;
    use deltaflow_sql::Statement;

    use super::*;

    fn defined(catalog: &Catalog, script: &str) -> Catalog {
        let mut draft = catalog.clone();
        for statement in deltaflow_sql::parse(script).unwrap() {
            let Ok(Statement::Define { edits, .. }) = statement.bind(&draft, &[], CommitTime(0)) else { panic!() };
            edits.iter().for_each(|edit| draft.edit(edit).unwrap());
        }
        deltaflow_plan::choose_plans(&mut draft, &Default::default());
        draft
    }

    fn fits(before: &Catalog, after: &Catalog, processes: &[(usize, usize)]) -> bool {
        DefinitionWeights::new(&MemoryTree::new(0)).check(before, after, processes).is_ok()
    }

    #[test]
    fn views_count_once_for_each_worker_thread_unless_they_share_their_operators() {
        let table = defined(&Catalog::default(), "CREATE TABLE t (hub int, delay int)");
        let views = |step: usize| {
            let view = |n| {
                format!(
                    "CREATE MATERIALIZED VIEW v{n} AS SELECT hub, count(*), max(delay + {}) FROM t GROUP BY hub;",
                    n * step
                )
            };
            defined(&table, &String::from_iter((0..200).map(view)))
        };
        let different = views(1);
        assert!(fits(&table, &different, &[(256 << 20, 2)]));
        assert!(!fits(&table, &different, &[(256 << 20, 48)]));
        assert!(fits(&table, &views(0), &[(256 << 20, 48)]));
        assert!(fits(&table, &different, &[(256 << 20, 0), (4 << 30, 48)]), "a small gateway has no workers");
        assert!(fits(&different, &defined(&different, "DROP MATERIALIZED VIEW v0"), &[(256 << 20, 48)]));
    }

    #[test]
    fn plain_views_count_by_their_length() {
        let views = |columns: usize| {
            let columns = Vec::from_iter((0..columns).map(|n| format!("{n} + 1 AS c{n}"))).join(",");
            (0..600).fold(Catalog::default(), |catalog, n| {
                defined(&catalog, &format!("CREATE VIEW v{n} AS SELECT {columns}"))
            })
        };
        assert_eq!(
            [2, 200].map(|columns| fits(&Catalog::default(), &views(columns), &[(256 << 20, 2)])),
            [true, false]
        );
    }
}
