//! Keeps a worker's or a gateway's topology in step with the cluster's configuration file.
//!
//! Nodes need not see a change at the same moment, or in any order: what a replica computes doesn't depend on its size.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use deltaflow_cluster::{Sharding, Topology, WorkerAddress};
use deltaflow_launcher::{ClusterConfig, NodeRole};
use tokio::sync::watch;

use crate::serve::default_workers;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct TopologySource {
    file: Option<PathBuf>,
    /// The configuration in force, and the modification time of the file when it was last read.
    latest: Mutex<(ClusterConfig, Option<SystemTime>)>,
    topology: watch::Sender<Topology>,
}

impl TopologySource {
    pub(super) fn start(cluster_config: ClusterConfig, file: Option<PathBuf>) -> Arc<Self> {
        let topology = watch::Sender::new(topology(&cluster_config));
        let source = Arc::new(Self { file, latest: Mutex::new((cluster_config, None)), topology });
        let watched = source.clone();
        tokio::spawn(async move {
            loop {
                watched.refresh();
                tokio::time::sleep(LOOK_EVERY).await;
            }
        });
        source
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Topology> {
        self.topology.subscribe()
    }

    pub(super) fn refresh(&self) {
        let Some(file) = &self.file else { return };
        let written = file.metadata().and_then(|file| file.modified()).ok();
        let (cluster_config, known) = &mut *self.latest.lock().expect("nothing panics while holding this lock");
        if std::mem::replace(known, written) == written {
            return;
        }
        let next =
            ClusterConfig::read(file).map(|next| ClusterConfig { security: cluster_config.security.clone(), ..next });
        match next.and_then(|next| cluster_config.check_change(&next).and(next.check_exposure()).map(|()| next)) {
            Ok(next) if next == *cluster_config => {}
            Ok(next) => {
                tracing::info!(
                    "there are now {} workers, in replicas of {}",
                    next.workers.len(),
                    next.processes_per_replica()
                );
                self.topology.send_replace(topology(&next));
                *cluster_config = next;
            }
            Err(error) => tracing::warn!("ignoring the change to {}: {error:#}", file.display()),
        }
    }
}

fn topology(cluster_config: &ClusterConfig) -> Topology {
    let workers =
        cluster_config.nodes().filter(|(name, _)| name.role == NodeRole::Worker).map(|(name, address)| WorkerAddress {
            name: name.to_string(),
            machine: address.host.clone(),
            control: address.first(),
            exchange: address.second(),
        });
    Topology {
        cluster: cluster_config.id(),
        sharding: sharding(cluster_config),
        workers: workers.collect(),
        draining: cluster_config.draining.unwrap_or(0),
        processes_per_replica: cluster_config.processes_per_replica(),
        threads: cluster_config.threads.unwrap_or_else(default_workers),
    }
}

pub(super) fn sharding(cluster_config: &ClusterConfig) -> Sharding {
    let root_shards = cluster_config.root_shards.unwrap_or(0);
    Sharding { leaves: cluster_config.shards() - root_shards, root_shards }
}
