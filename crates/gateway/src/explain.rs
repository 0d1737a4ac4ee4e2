//! Gathers the measurements that `EXPLAIN` needs from the workers.

use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_cluster::{ProcessStats, no_replica};
use deltaflow_ir::{NodeId, Relation};
use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::{ExplainOptions, OperatorUsage, explain, tables_to_measure};

use crate::Gateway;
use crate::lookup::plan_lookup;
use crate::offload::offload;

/// How long `EXPLAIN ANALYZE` watches the workers. They publish their counts about once a second, so this time covers
/// at least one whole interval.
const ANALYZE_FOR: Duration = Duration::from_secs(3);

impl Gateway {
    /// Prints the plan of `relation`. With `analyze`, it first watches the running nodes for a few seconds.
    pub(crate) async fn explain(
        &self,
        catalog: Catalog,
        relation: Relation,
        now: CommitTime,
        verbose: bool,
        analyze: bool,
    ) -> Result<String> {
        let tables = tables_to_measure(&catalog, &relation).into_iter().collect();
        let measured = self.replicas.statistics(tables, now).await;
        let usage = if analyze { Some(self.watch_operators().await?) } else { None };
        let options = ExplainOptions { sharding: self.replicas.sharding(), measured, verbose, usage };
        offload(move || explain(&catalog, &relation, &options)).await
    }

    /// Prints the probes by which a `query` would be answered, if it would be a lookup.
    pub(crate) async fn explain_lookup(&self, catalog: &Catalog, query: Option<&Relation>) -> Option<String> {
        let catalog = catalog.clone();
        let query = query?.clone();
        offload(move || Some(plan_lookup(&catalog, &query, &[])?.describe(&catalog))).await
    }

    /// Measures each node on one replica of each shard. The other replica does the same work.
    async fn watch_operators(&self) -> Result<BTreeMap<NodeId, OperatorUsage>> {
        let before = self.replicas.stats().await;
        tokio::time::sleep(ANALYZE_FOR).await;
        let after = self.replicas.stats().await;
        let mut usage = BTreeMap::new();
        for shard in self.replicas.shards() {
            let leaders = after.iter().filter(|process| shard.contains(&process.node) && !process.members.is_empty());
            let leader = leaders.min_by_key(|leader| leader.lag.unwrap_or(Duration::MAX)).ok_or_else(no_replica)?;
            for member in leader.members.iter().filter_map(|&rank| shard.get(rank)) {
                let [before, after] = [&before, &after].map(|all| all.iter().find(|process| process.node == *member));
                add_usage(before, after.ok_or_else(no_replica)?, &mut usage);
            }
        }
        Ok(usage)
    }
}

/// Adds what one process did between two readings to `usage`. A counter that is missing from the first reading, or has
/// been reset since, gives no rate.
fn add_usage(before: Option<&ProcessStats>, after: &ProcessStats, usage: &mut BTreeMap<NodeId, OperatorUsage>) {
    for worker in &after.workers {
        let earlier = before.and_then(|before| before.workers.iter().find(|earlier| earlier.worker == worker.worker));
        let earlier = earlier.filter(|earlier| earlier.uptime < worker.uptime);
        let seconds = earlier.map_or(1.0, |earlier| (worker.uptime - earlier.uptime).as_secs_f64());
        let earlier_nodes = BTreeMap::from_iter(earlier.iter().flat_map(|it| &it.nodes).map(|node| (node.node, node)));
        for node in &worker.nodes {
            let earlier = earlier_nodes.get(&node.node).unwrap_or(&node);
            *usage.entry(node.node).or_default() += OperatorUsage {
                cores: node.busy.saturating_sub(earlier.busy).as_secs_f64() / seconds,
                updates_per_second: node.updates.saturating_sub(earlier.updates) as f64 / seconds,
                rows: node.rows as u64,
                bytes: node.bytes as u64,
                spilled_bytes: node.spilled_bytes as u64,
            };
        }
    }
}
