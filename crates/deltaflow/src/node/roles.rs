//! Starts the parts that each role consists of. Each `run_` function runs until a part fails.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use deltaflow_cluster::{ClusterWorker, Host, Listeners, Replicas};
use deltaflow_gateway::{Gateway, Listener, Tls};
use deltaflow_launcher::health::{self, CaughtUp, DescribeProgress};
use deltaflow_launcher::{Address, ClusterConfig, NodeName, NodeRole, WITNESS_FOLDER};
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobStore, Log, Sequencer, SequencerLink, SystemClock, TICK, Writer};
use deltaflow_quorum::etcd::{self, Etcd, Member, MemberTls};
use deltaflow_quorum::{Bucket, MedianClock, Store, Stores, Ticks, TicksWithLayout, Witness, Witnesses};
use tokio::net::{TcpListener, lookup_host};

use super::neighbours::ConfiguredNeighbours;
use super::topology;
use crate::backup;
use crate::process::explain;
use crate::serve::{load_tls, memory_bytes};

const RESTORE_POLL: Duration = Duration::from_millis(250);

pub(super) struct NodeProcess {
    pub(super) name: NodeName,
    pub(super) address: Address,
    pub(super) data: PathBuf,
    /// The file that `cluster_config` was read from, if it did not come from flags.
    pub(super) config: Option<PathBuf>,
    pub(super) cluster_config: ClusterConfig,
    /// This node's witness, if it has one and that has started.
    pub(super) witness: OnceLock<Arc<Witness>>,
}

impl NodeProcess {
    /// Replaces this process with etcd, so that stopping, pausing or monitoring the node acts on etcd itself.
    pub(super) async fn become_etcd(self, refound: bool) -> Result<()> {
        etcd::check_installed()?;
        // If this member is running already, find that out before taking its place and its disk.
        drop(listen(self.address.first()).await?);
        let member = Member {
            members: self.cluster_config.etcd.iter().map(Address::as_etcd_member).collect(),
            number: self.name.number,
            folder: self.data.join("etcd"),
            cluster_name: self.cluster_config.name.clone(),
            tls: self.cluster_config.security.certificates().map(|certificates| MemberTls {
                authority: certificates.authority(),
                own: certificates.of_host(&self.address.host),
            }),
        };
        let mut command = member.prepare(&self.witnesses(), refound).await?;
        Err(command.exec()).context("cannot run etcd")
    }

    pub(super) async fn run_store(self) -> Result<()> {
        let disk = Folder::open(&self.data.join("blobs")).map_err(explain)?;
        let store =
            Store::open(Arc::new(disk), self.name.number, self.stores(), self.ticks()).await.map_err(explain)?;
        tokio::spawn(store.clone().run(listen(self.address.first()).await?, self.cluster_config.id()));
        let witness = self.start_witness(NodeRole::Store).await?;
        let progress = {
            let store = store.clone();
            move || store.describe_progress()
        };
        let check = move || {
            let store = store.clone();
            let witness = witness.clone();
            async move { caught_up(store.repair().await).and(has_witnessed_all(witness).await) }
        };
        self.report(check, Some(Box::new(progress))).await
    }

    pub(super) async fn run_sequencer(self) -> Result<()> {
        let witness = self.start_witness(NodeRole::Sequencer).await?;
        let clock = Arc::new(MedianClock::start(Arc::new(SystemClock), &self.witnesses()));
        let tick = self.cluster_config.tick_ms.map_or(TICK, Duration::from_millis);
        if let Some(backup) = self.cluster_config.restore.as_ref().filter(|_| self.name.number == 0) {
            let log = self.reach_log().await?;
            // The backup is read only while the log is uninitialised, because it may have been deleted since the
            // restore.
            if !log.has_begun().await.map_err(explain)? {
                backup::restore(&log, backup, &*clock).await?;
            }
        }
        let sequencer = Arc::new(Sequencer::configured(
            tick,
            memory_bytes(self.cluster_config.memory),
            self.log().await?,
            clock,
            self.name.number as u32,
        ));
        tokio::spawn(sequencer.link().serve(listen(self.address.first()).await?, self.cluster_config.id()));
        let check = {
            let sequencer = sequencer.clone();
            move || {
                let sequencer = sequencer.clone();
                let witness = witness.clone();
                async move { caught_up(sequencer.catch_up().await).and(has_witnessed_all(witness).await) }
            }
        };
        tokio::select! {
            outcome = self.report(check, None) => outcome,
            error = sequencer.failed() => Err(explain(error).context("the log has failed")),
        }
    }

    pub(super) async fn run_worker(self) -> Result<()> {
        let control = listen(self.address.first()).await?;
        let exchange = listen(self.address.second()).await?;
        let host = Host::new(self.log().await?, self.link(), &self.data, memory_bytes(self.cluster_config.memory));
        let topology = self.topology();
        let worker =
            ClusterWorker::start(host, topology.subscribe(), self.name.number, Listeners { control, exchange });
        let worker = Arc::new(worker);
        let check = {
            let worker = worker.clone();
            move || {
                // A health check that follows a change of the configuration must be answered for the new configuration.
                topology.refresh();
                let worker = worker.clone();
                async move { worker.caught_up().await }
            }
        };
        tokio::select! {
            outcome = self.report(check, None) => outcome,
            error = worker.failed() => Err(explain(error).context("the worker has failed")),
        }
    }

    pub(super) async fn run_gateway(self, token: Option<String>) -> Result<()> {
        self.cluster_config.security.check_gateway(&self.address.host, token.as_deref())?;
        let tls =
            self.cluster_config.security.certificates().map(|it| load_tls(&it, &self.address.host)).transpose()?;
        let http = admit(self.address.first(), tls.clone()).await?;
        let postgres = admit(self.address.second(), tls).await?;
        let writer = Writer::with_sharding(topology::sharding(&self.cluster_config), self.log().await?, self.link());
        let neighbours = Box::new(ConfiguredNeighbours(self.cluster_config.clone()));
        let replicas =
            Replicas::remote(self.topology().subscribe(), &self.data, memory_bytes(self.cluster_config.memory));
        let gateway = Gateway::new(writer, replicas, token.as_deref(), Some(neighbours));
        tokio::spawn(gateway.clone().serve(http, postgres));
        let check = move || {
            let gateway = gateway.clone();
            async move { caught_up(gateway.ready().await) }
        };
        self.report(check, None).await
    }

    async fn start_witness(&self, role: NodeRole) -> Result<Option<Arc<Witness>>> {
        if role != self.cluster_config.witness_role() || self.name.number >= Witnesses::COUNT {
            return Ok(None);
        }
        let witness = Witness::open(
            &self.data.join(WITNESS_FOLDER),
            self.name.number,
            self.witnesses(),
            self.etcd(),
            Arc::new(SystemClock),
        );
        let witness = witness.context("cannot open the witness's ledger")?;
        tokio::spawn(witness.clone().run(listen(self.address.second()).await?, self.cluster_config.id()));
        Ok(Some(self.witness.get_or_init(|| witness).clone()))
    }

    async fn report<F>(
        &self,
        check: impl Fn() -> F + Send + Sync + 'static,
        progress: Option<DescribeProgress>,
    ) -> Result<()>
    where
        F: Future<Output = CaughtUp> + Send + 'static,
    {
        let witness = self.witness.get().cloned();
        let layout = move || witness.as_ref()?.layout();
        health::serve(listen(self.address.health()).await?, &self.cluster_config, self.name, check, progress, layout)
            .await;
        Ok(())
    }

    async fn log(&self) -> Result<Log> {
        let log = self.reach_log().await?;
        while self.cluster_config.restore.is_some() && !log.has_begun().await.map_err(explain)? {
            tokio::time::sleep(RESTORE_POLL).await;
        }
        Ok(log)
    }

    async fn reach_log(&self) -> Result<Log> {
        let blobs: Arc<dyn BlobStore> = match &self.cluster_config.bucket {
            Some(url) => Arc::new(Bucket::open(url, &self.cluster_config.name).await.map_err(explain)?),
            None => Arc::new(self.stores()),
        };
        Ok(Log { blobs, ticks: self.ticks() })
    }

    fn ticks(&self) -> Arc<TicksWithLayout<Ticks>> {
        Arc::new(TicksWithLayout {
            ticks: Ticks::new(self.etcd(), self.witnesses()),
            layout: self.cluster_config.layout(),
        })
    }

    fn stores(&self) -> Stores {
        Stores::connect(
            &Vec::from_iter(self.cluster_config.stores.iter().map(Address::first)),
            self.cluster_config.id(),
        )
    }

    fn witnesses(&self) -> Witnesses {
        Witnesses::connect(&self.cluster_config.witness_addresses(), self.cluster_config.id())
    }

    fn etcd(&self) -> Etcd {
        Etcd::new(&self.cluster_config.etcd_client_urls(), &self.cluster_config.name)
    }

    fn link(&self) -> SequencerLink {
        SequencerLink::connect(self.cluster_config.sequencers.iter().map(Address::first), self.cluster_config.id())
    }

    fn topology(&self) -> Arc<topology::TopologySource> {
        topology::TopologySource::start(self.cluster_config.clone(), self.config.clone())
    }
}

async fn has_witnessed_all(witness: Option<Arc<Witness>>) -> CaughtUp {
    match witness {
        Some(witness) => caught_up(witness.catch_up().await),
        None => Ok(()),
    }
}

fn caught_up(outcome: deltaflow_model::Result<()>) -> CaughtUp {
    outcome.map_err(|error| error.message)
}

/// Listens for connections from other nodes.
async fn listen(address: String) -> Result<TcpListener> {
    TcpListener::bind(&address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Listens for connections from clients.
async fn admit(address: String, tls: Option<Tls>) -> Result<Listener> {
    let bind = async {
        let resolved: SocketAddr = lookup_host(&address).await?.next().context("the name has no address")?;
        anyhow::Ok(Listener::bind(resolved, tls)?)
    };
    bind.await.with_context(|| format!("cannot listen on {address}"))
}
