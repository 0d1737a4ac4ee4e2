//! Keeps a node in step with the cluster's configuration file, and with the layout that the log states.
//!
//! Nodes need not see a change of the file at the same moment, or in any order. What a replica computes doesn't depend on
//! its size, and the keys that all nodes must agree on take effect only through the log.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use deltaflow_cluster::{Sharding, Topology, WorkerAddress};
use deltaflow_launcher::{ClusterConfig, NodeName, WorkerPool};
use deltaflow_quorum::{ClusterLayout, CurrentLayout};
use deltaflow_wire::ClusterId;
use tokio::sync::watch;

use crate::serve::default_workers;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A node's latest configuration and layout.
pub(super) struct LiveConfiguration {
    file: Option<PathBuf>,
    own_name: NodeName,
    /// The modification time of the file when it was last read, or the reason why it was not adopted.
    last_read: Mutex<Result<SystemTime, String>>,
    latest: watch::Sender<ClusterConfig>,
    pub(super) layout: CurrentLayout,
    /// The functions that are called with each new configuration and layout.
    observers: Mutex<Vec<Observer>>,
}

type Observer = Box<dyn Fn(&ClusterConfig, &ClusterLayout) + Send>;

impl LiveConfiguration {
    /// Starts from `cluster_config`, and follows the `file` that it was read from, if it did not come from flags.
    pub(super) fn start(
        own_name: NodeName,
        cluster_config: ClusterConfig,
        file: Option<PathBuf>,
        layout: CurrentLayout,
    ) -> Arc<Self> {
        let mut layouts = layout.subscribe();
        let latest = watch::Sender::new(cluster_config);
        let live = Arc::new(Self {
            file,
            own_name,
            last_read: Mutex::new(Err(String::new())),
            latest,
            layout,
            observers: Mutex::default(),
        });
        let followed = live.clone();
        tokio::spawn(async move {
            loop {
                followed.refresh().ok();
                if tokio::time::timeout(LOOK_EVERY, layouts.changed()).await.is_ok() {
                    followed.notify();
                }
            }
        });
        live
    }

    /// The configuration in force.
    pub(super) fn get(&self) -> ClusterConfig {
        self.latest.borrow().clone()
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<ClusterConfig> {
        self.latest.subscribe()
    }

    /// Brings everything that is derived from the file or the layout up to date, and fails if the file is refused or the log has yet to state
    /// its layout. A health check that follows a change must be answered for the new configuration.
    pub(super) fn check_in_force(&self) -> Result<(), String> {
        self.refresh()?;
        let configured = self.latest.borrow().layout_version();
        if self.layout.get().version < configured {
            return Err(format!("the log has yet to take up layout {configured}"));
        }
        self.notify();
        Ok(())
    }

    /// Calls `observer` now, and again whenever the configuration or the layout may have changed.
    fn observe(&self, observer: impl Fn(&ClusterConfig, &ClusterLayout) + Send + 'static) {
        let mut observers = self.observers.lock().expect("nothing panics while holding this lock");
        observer(&self.latest.borrow(), &self.layout.get());
        observers.push(Box::new(observer));
    }

    /// The topology of each pool of workers.
    pub(super) fn pools(&self) -> watch::Receiver<Vec<Topology>> {
        let cluster = self.layout.cluster();
        self.derive(move |config, layout| config.pools().map(|pool| topology(config, &pool, layout, cluster)).collect())
    }

    /// The topology of the pool that `worker` belongs to. If the configuration drops that pool, it keeps its last shape.
    pub(super) fn pool_of(&self, worker: NodeName, first: WorkerPool) -> watch::Receiver<Topology> {
        let cluster = self.layout.cluster();
        let last = Mutex::new(first);
        self.derive(move |config, layout| {
            let mut last = last.lock().expect("nothing panics while holding this lock");
            let is_same =
                |pool: &WorkerPool| pool.first_worker == last.first_worker && sharding(pool) == sharding(&last);
            if let Some(pool) = config.pool_of(worker).filter(is_same) {
                *last = pool;
            }
            topology(config, &last, layout, cluster)
        })
    }

    /// The sharding of the pool that serves.
    pub(super) fn serving_sharding(&self) -> watch::Receiver<Sharding> {
        self.derive(|_, layout| recorded_sharding(layout))
    }

    /// A value that follows the configuration and the layout.
    pub(super) fn derive<T: PartialEq + Send + Sync + 'static>(
        &self,
        compute: impl Fn(&ClusterConfig, &ClusterLayout) -> T + Send + 'static,
    ) -> watch::Receiver<T> {
        let (publish, derived) = watch::channel(compute(&self.latest.borrow(), &self.layout.get()));
        self.observe(move |config, layout| {
            let next = compute(config, layout);
            if *publish.borrow() != next {
                publish.send_replace(next);
            }
        });
        derived
    }

    fn notify(&self) {
        let observers = self.observers.lock().expect("nothing panics while holding this lock");
        observers.iter().for_each(|observer| observer(&self.latest.borrow(), &self.layout.get()));
    }

    /// Adopts the file as it is now, or says why it cannot. A file that was refused is judged again each time, since the
    /// reason may pass.
    fn refresh(&self) -> Result<(), String> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut last_read = self.last_read.lock().expect("nothing panics while holding this lock");
        let read = || {
            let written = file.metadata()?.modified()?;
            if *last_read != Ok(written) {
                self.adopt(ClusterConfig::read(file)?)?;
            }
            anyhow::Ok(written)
        };
        let outcome = read().map_err(|error| format!("ignoring the change to {}: {error:#}", file.display()));
        if let Err(refusal) = &outcome
            && outcome != *last_read
        {
            tracing::warn!("{refusal}");
        }
        *last_read = outcome;
        last_read.as_ref().map(drop).map_err(|refusal| format!("it is {}", refusal.replace('\n', " ")))
    }

    fn adopt(&self, next: ClusterConfig) -> anyhow::Result<()> {
        let present = self.get();
        let next = ClusterConfig {
            security: present.security.clone(),
            node_certificates: present.node_certificates.clone(),
            plain_links: present.plain_links,
            ..next
        };
        if next != present {
            present.check_adoptable(&next, self.own_name)?;
            next.check_layout(&self.layout.get())?;
            next.check_exposure()?;
            tracing::info!("the configuration has changed, and now lists {} nodes", next.nodes().count());
            self.latest.send_replace(next);
            self.notify();
        }
        Ok(())
    }
}

fn topology(config: &ClusterConfig, pool: &WorkerPool, layout: &ClusterLayout, cluster: ClusterId) -> Topology {
    let workers = pool.names().zip(&pool.workers).map(|(name, address)| WorkerAddress {
        name: name.to_string(),
        machine: address.host.clone(),
        control: address.first(),
        exchange: address.second(),
    });
    let zones = pool.workers.iter().map(|address| config.zone_of(&address.host).map(String::from));
    // The log does not record a standby pool, so it is the greeting that keeps out a worker with other shards.
    let identity = format!("{} {} {}", pool.first_worker, pool.shards(), pool.root_shards());
    Topology {
        cluster: cluster.qualified(identity.as_bytes()),
        pool: pool.first_worker,
        is_serving: pool.first_worker == layout.first_worker && sharding(pool) == recorded_sharding(layout),
        sharding: sharding(pool),
        workers: workers.collect(),
        zones: zones.collect::<Option<_>>().unwrap_or_default(),
        draining: pool.draining.unwrap_or(0),
        processes_per_replica: pool.processes_per_replica(),
        threads: pool.threads.unwrap_or_else(default_workers),
        memory_bytes: crate::serve::memory_bytes(pool.memory),
    }
}

fn sharding(pool: &WorkerPool) -> Sharding {
    Sharding { leaves: pool.shards() - pool.root_shards(), root_shards: pool.root_shards() }
}

fn recorded_sharding(layout: &ClusterLayout) -> Sharding {
    Sharding { leaves: layout.shards - layout.root_shards, root_shards: layout.root_shards }
}
