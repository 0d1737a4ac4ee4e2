//! Adds, drains and restarts nodes while the cluster goes on serving.
//!
//! Invariant: a node is stopped only when the cluster could lose it. Either command may be interrupted and run again.

use anyhow::Result;
use futures::future::join_all;
use itertools::Itertools;

use super::{LocalCluster, write_config};
use crate::{NodeName, NodeRole, Resize};

/// Enough for a few unrelated failures, while a worker that exits at every start is still reported within seconds.
const MAX_RESTARTS_DURING_RESIZE: usize = 5;

impl LocalCluster {
    /// Adds or drains workers. It rewrites the configuration, which the workers act on by themselves, and starts or
    /// stops the workers that belong on this machine. The drained workers' folders hold nothing that is still needed,
    /// but are left alone.
    pub async fn resize(&mut self, resize: &Resize) -> Result<()> {
        self.check_layout().await?;
        self.config = resize.config(&self.config, |node| self.network.as_ref().map(|network| network.host(node)))?;
        self.config.check_exposure()?;
        write_config(&self.folder, &self.config)?;
        let here = self.names();
        let staying = self.config.workers.len() - self.config.draining.unwrap_or(0);
        let workers =
            |numbers: std::ops::Range<usize>| numbers.map(|number| NodeName { role: NodeRole::Worker, number });
        let draining = Vec::from_iter(workers(staying..self.config.workers.len()).filter(|name| here.contains(name)));

        // The workers that stay say when every replica has the new shape, so a draining one may hang or die meanwhile.
        // A staying worker that dies is started again, as it would be if the operator repeated the command.
        let staying_here = Vec::from_iter(workers(0..staying).filter(|name| here.contains(name)));
        let mut restarts = 0..MAX_RESTARTS_DURING_RESIZE;
        loop {
            self.start(&staying_here, None)?;
            match self.wait_for(&Vec::from_iter(workers(0..staying))).await {
                Err(error) if restarts.next().is_some() => eprintln!("{error:#}\nstarting it again"),
                outcome => break outcome?,
            }
        }

        let _lock = self.lock()?;
        let mut listing = self.listing()?;
        let drained = Vec::from_iter(listing.nodes.extract_if(.., |node| draining.contains(&node.name)));
        join_all(drained.iter().map(|node| node.process.kill())).await;
        if let Some(network) = &self.network {
            network.remove_nodes(&self.config, |name| draining.contains(&name))?;
        }
        listing.write(&self.folder)?;
        self.config.workers.truncate(staying);
        self.config.draining = None;
        write_config(&self.folder, &self.config)
    }

    /// Restarts this machine's nodes in waves: one worker of every shard at once, and the other nodes one by one.
    /// `on_wave` is called before each wave.
    pub async fn restart(&self, mut on_wave: impl FnMut(&[NodeName])) -> Result<()> {
        self.check_layout().await?;
        self.certify()?;
        let names = self.names();
        self.wait_for(&Vec::from_iter(self.config.nodes().map(|(name, _)| name))).await?;
        let (workers, others): (Vec<_>, Vec<_>) = names.into_iter().partition(|name| name.role == NodeRole::Worker);
        let by_rank = workers.into_iter().into_group_map_by(|worker| worker.number / self.config.shards());
        let by_rank = by_rank.into_iter().sorted_by_key(|&(rank, _)| rank).map(|(_, wave)| wave);
        for wave in others.into_iter().map(|name| vec![name]).chain(by_rank) {
            on_wave(&wave);
            let listing = self.listing()?;
            join_all(wave.iter().filter_map(|&name| listing.node(name)).map(|node| node.process.kill())).await;
            self.start(&wave, None)?;
            self.wait_for(&wave).await?;
        }
        Ok(())
    }
}
