//! Adds, drains and restarts nodes while the cluster goes on serving.
//!
//! Invariant: a node is stopped only when the cluster could lose it. Either command may be interrupted and run again.

use anyhow::Result;
use futures::future::join_all;
use itertools::Itertools;

use super::restart_record::RestartRecord;
use super::{LocalCluster, write_config};
use crate::{NodeName, NodeRole, Resize};

/// Enough for a few unrelated failures, while a node that exits at every start is still reported within seconds.
pub(super) const MAX_RESTARTS_DURING_CHANGE: usize = 5;

impl LocalCluster {
    /// Adds or drains workers. It rewrites the configuration, which the workers act on by themselves, and starts or
    /// stops the workers that belong on this machine. The drained workers' folders hold nothing that is still needed,
    /// but are left alone.
    pub async fn resize(&mut self, resize: &Resize) -> Result<()> {
        self.check_layout().await?;
        self.config = resize.config(&self.config, |worker| self.own_host(worker))?;
        self.config.check_exposure()?;
        write_config(&self.folder, &self.config)?;
        let workers = Vec::from_iter(self.config.serving_pool().names());
        let (staying, draining) = workers.split_at(workers.len() - self.config.draining.unwrap_or(0));
        self.start_dead(|name| !draining.contains(&name))?;

        // The workers that stay say when every replica has the new shape, so a draining one may hang or die meanwhile.
        self.keep_running_until_caught_up(staying).await?;
        self.remove_nodes(|name| draining.contains(&name)).await?;
        self.config.workers.truncate(staying.len());
        self.config.draining = None;
        write_config(&self.folder, &self.config)
    }

    /// Starts those of these nodes that belong on this machine, and waits until all of them have caught up. One that dies
    /// is started again, as it would be if the operator repeated the command.
    pub(super) async fn keep_running_until_caught_up(&self, names: &[NodeName]) -> Result<()> {
        let own = self.among_own(names);
        let mut restarts = 0..MAX_RESTARTS_DURING_CHANGE;
        loop {
            self.start(&own, None)?;
            match self.wait_for(names).await {
                Err(error) if restarts.next().is_some() => eprintln!("{error:#}\nstarting it again"),
                outcome => return outcome,
            }
        }
    }

    /// Those of these nodes that belong on this machine.
    pub(super) fn among_own(&self, names: &[NodeName]) -> Vec<NodeName> {
        self.names().into_iter().filter(|name| names.contains(name)).collect()
    }

    /// Restarts this machine's nodes in waves: one worker of every shard at once, and the other nodes one by one.
    /// `on_wave` is called before each wave. If an earlier call was interrupted, this goes on where that one was.
    pub async fn restart(&self, mut on_wave: impl FnMut(&[NodeName])) -> Result<()> {
        self.check_layout().await?;
        self.certify()?;
        let mut record = RestartRecord::open(self).await?;
        let mut names = self.names();
        names.retain(|name| !record.restarted.contains(name));
        if !record.restarted.is_empty() {
            eprintln!(
                "going on with an interrupted restart, which has restarted {}",
                record.restarted.iter().join(", ")
            );
        }
        // An earlier restart may have been interrupted between ending a node and starting it.
        self.keep_running_until_caught_up(&Vec::from_iter(self.config.nodes().map(|(name, _)| name))).await?;
        let (workers, others): (Vec<_>, Vec<_>) = names.into_iter().partition(|name| name.role == NodeRole::Worker);
        let pools = Vec::from_iter(self.config.pools());
        let rank = |&worker: &NodeName| pools.iter().find_map(|pool| Some(pool.index_of(worker)? / pool.shards()));
        let by_rank = workers.into_iter().into_group_map_by(rank);
        let by_rank = by_rank.into_iter().sorted_by_key(|&(rank, _)| rank).map(|(_, wave)| wave);
        for wave in others.into_iter().map(|name| vec![name]).chain(by_rank) {
            on_wave(&wave);
            let listing = self.listing()?;
            join_all(wave.iter().filter_map(|&name| listing.node(name)).map(|node| node.process.kill())).await;
            self.start(&wave, None)?;
            record.add(&wave)?;
            self.wait_for(&wave).await?;
        }
        record.finish()
    }
}
