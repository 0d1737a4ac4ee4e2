//! Starts the parts that each role consists of. Each `run_` function runs until a part fails.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deltaflow_cluster::{ClusterWorker, Host, Listeners, Replicas};
use deltaflow_gateway::{Gateway, GatewayPlace, Listener, Tls};
use deltaflow_launcher::health::{self, CaughtUp, DescribeProgress, NodeReports};
use deltaflow_launcher::{
    Address, CertificateWatch, Certificates, ClusterConfig, NodeName, NodeRole, WITNESS_FOLDER, check_reach,
};
use deltaflow_log::local::{Folder, await_clock_after_boot, keep_recording_time, recorded_time};
use deltaflow_log::{BlobStore, Log, Sequencer, SequencerLink, SystemClock, TickPolicy, USUAL_FRESHNESS, Writer};
use deltaflow_quorum::etcd::{self, Etcd, Member, MemberTls};
use deltaflow_quorum::{Bucket, ClusterLayout, MedianClock, Store, Stores, Ticks, TicksWithLayout, Witness, Witnesses};
use deltaflow_wire::ClusterId;
use futures::FutureExt;
use tokio::net::{TcpListener, lookup_host};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use super::configuration::LiveConfiguration;
use super::neighbours::ConfiguredNeighbours;
use crate::process::{explain, fit_pages_to};
use crate::restore;
use crate::serve::{memory_bytes, watched_tls};
use crate::usage::NodeMeter;

const RESTORE_POLL: Duration = Duration::from_millis(250);
/// How often a sequencer checks that a change of the layout could be made.
const PROPOSE_EVERY: Duration = Duration::from_millis(250);
/// How long another node's proposal of a layout stands. That node repeats it several times as often, until its file changes.
const PROPOSAL_LASTS: Duration = Duration::from_secs(3);

pub(super) struct NodeProcess {
    name: NodeName,
    /// Where the other nodes reach this one.
    address: Address,
    /// Where this node listens.
    listen_address: Address,
    data: PathBuf,
    /// The configuration that the node started with, for the keys that take effect only at a start.
    cluster_config: ClusterConfig,
    live: Arc<LiveConfiguration>,
    /// This node's witness, if it has one and that has started.
    witness: SetOnce<Arc<Witness>>,
    /// This node's gateway, if it is one and that has started.
    gateway: OnceLock<Gateway>,
    /// The latest layout that another node has proposed to this one, and when it did.
    proposed: watch::Sender<Option<(ClusterLayout, Instant)>>,
    meter: Arc<NodeMeter>,
}

impl NodeProcess {
    pub(super) fn new(
        name: NodeName,
        address: Address,
        listen_address: Address,
        data: PathBuf,
        live: Arc<LiveConfiguration>,
        identity: Option<CertificateWatch>,
    ) -> Self {
        let meter = Arc::new(NodeMeter::new(data.clone()));
        identity.into_iter().for_each(|watch| meter.hold(watch));
        Self {
            name,
            address,
            listen_address,
            data,
            cluster_config: live.get(),
            live,
            witness: SetOnce::new(),
            gateway: OnceLock::new(),
            proposed: watch::Sender::default(),
            meter,
        }
    }

    /// Replaces this process with etcd, so that stopping, pausing or monitoring the node acts on etcd itself.
    pub(super) async fn become_etcd(self, refound: bool) -> Result<()> {
        etcd::check_installed()?;
        // If this member is running already, find that out before taking its place and its disk.
        let interface = listen(self.listen_address.first()).await?.local_addr()?.ip();
        let member = Member {
            members: self.etcd_members().await?.iter().map(Address::as_etcd_member).collect(),
            number: self.name.number,
            interface,
            folder: self.data.join("etcd"),
            cluster_name: self.cluster_config.name.clone(),
            tls: self.cluster_config.certificates_for_links(&self.address.host)?.map(|folder| MemberTls {
                authority: Certificates(&folder).authority(),
                own: Certificates(&folder).of_host(&self.address.host),
            }),
        };
        let mut command = member.prepare(&self.witnesses(), refound).await?;
        Err(command.exec()).context("cannot run etcd")
    }

    /// The addresses of etcd's members, once the layout has this node at its own address.
    async fn etcd_members(&self) -> Result<Vec<Address>> {
        let own = self.address.first();
        let configured = self.cluster_config.layout_version();
        let mut layouts = self.live.layout.subscribe();
        let settled = layouts.wait_for(|it| it.etcd.get(self.name.number) == Some(&own) || it.version >= configured);
        let layout = settled.await?.clone();
        ensure!(
            layout.etcd.get(self.name.number) == Some(&own),
            "{} has moved away from {own}\nhint: give this node the cluster's latest configuration.",
            self.name
        );
        layout.etcd.iter().map(|member| member.parse().map_err(anyhow::Error::msg)).collect()
    }

    pub(super) async fn run_store(&self) -> Result<()> {
        let disk = Folder::open(&self.data.join(restore::BLOBS_FOLDER)).map_err(explain)?;
        self.meter.blobs.get_or_init(|| disk.clone());
        let store =
            Store::open(Arc::new(disk), self.name.number, self.stores(), self.ticks()).await.map_err(explain)?;
        let listener = listen(self.listen_address.first()).await?;
        let witness = self.start_witness(NodeRole::Store).await?;
        witness.iter().for_each(|witness| store.share_disk_with(witness.clone()));
        tokio::spawn(store.clone().run(listener, self.cluster()));
        let progress = {
            let store = store.clone();
            move || store.describe_progress()
        };
        let check = move || {
            let store = store.clone();
            let witness = witness.clone();
            async move {
                let repaired = caught_up(store.repair().await);
                // A witness that waits is the likelier cause, since the store needs the log in order to repair.
                has_witnessed_all(witness).await.and(repaired)
            }
        };
        self.report(check, Some(Box::new(progress))).await
    }

    pub(super) async fn run_sequencer(&self) -> Result<()> {
        let witness = self.start_witness(NodeRole::Sequencer).await?;
        if self.cluster_config.etcd_urls.is_empty() {
            let etcd = self.etcd();
            let witnesses = self.witnesses();
            tokio::spawn(async move { etcd.keep_small(&witnesses).await });
        }
        let clock = Arc::new(MedianClock::start(Arc::new(SystemClock), &self.witnesses()));
        let freshness = self.cluster_config.freshness_ms.map_or(USUAL_FRESHNESS, Duration::from_millis);
        let fixed = self.cluster_config.tick_ms.map(Duration::from_millis);
        let policy = fixed.map_or(TickPolicy::Freshness(freshness), TickPolicy::Fixed);
        if let Some(backup) = self.cluster_config.restore.as_ref().filter(|_| self.name.number == 0) {
            let log = self.reach_log().await?;
            // The backup is read only while the log is uninitialised, because it may have been deleted since the
            // restore.
            if !log.has_begun().await.map_err(explain)? {
                let report = restore::restore(&log, backup, &*clock, self.cluster_config.keep_tokens).await?;
                std::fs::write(self.data.join(restore::REPORT_FILE), report.unwrap_or_default())?;
            }
        }
        let ticks = self.ticks();
        let log = Log { ticks: ticks.clone(), ..self.log().await? };
        let proposal = self.keep_proposing(ticks);
        let sequencer = Arc::new(Sequencer::with_backup(
            policy,
            memory_bytes(self.cluster_config.memory),
            log,
            clock,
            self.name.number as u32,
            crate::backup::continuous(&self.cluster_config.backup)?,
        ));
        tokio::spawn(sequencer.link().serve(listen(self.listen_address.first()).await?, self.cluster()));
        let check = {
            let sequencer = sequencer.clone();
            let etcd = self.etcd();
            move || {
                let etcd = etcd.clone();
                let sequencer = sequencer.clone();
                let witness = witness.clone();
                async move {
                    let followed = caught_up(sequencer.catch_up().await);
                    has_witnessed_all(witness).await.and(followed)?;
                    // A standby follows the log through the witnesses alone.
                    etcd.head().await.map(drop).map_err(|error| format!("it could not lead: {}", error.message))
                }
            }
        };
        tokio::select! {
            outcome = self.report_with(Some(proposal), check, None) => outcome,
            error = sequencer.failed() => Err(explain(error).context("the log has failed")),
        }
    }

    /// Has `ticks` move on to the configuration's layout, whenever that is later than the log's, and otherwise to one that
    /// another node proposes. Returns the latest reason why they cannot.
    fn keep_proposing(&self, ticks: Arc<TicksWithLayout<Ticks>>) -> watch::Receiver<CaughtUp> {
        let (publish, outcomes) = watch::channel(Ok(()));
        let configs = self.live.subscribe();
        let witnesses = self.witnesses();
        let stores = self.stores();
        let in_force = self.live.layout.clone();
        let proposed = self.proposed.subscribe();
        tokio::spawn(async move {
            loop {
                let own = configs.borrow().layout();
                let is_own_pending = own.version > in_force.get().version;
                let configured = match proposed.borrow().clone() {
                    Some((other, at)) if !is_own_pending && at.elapsed() < PROPOSAL_LASTS => other,
                    _ => own,
                };
                let outcome = caught_up(ticks.propose(&configured, &witnesses, &stores).await);
                if publish.send_replace(outcome.clone()) != outcome
                    && let Err(reason) = outcome
                {
                    tracing::warn!("cannot take up layout {} yet: {reason}", configured.version);
                }
                tokio::time::sleep(PROPOSE_EVERY).await;
            }
        });
        outcomes
    }

    pub(super) async fn run_worker(self) -> Result<()> {
        let control = listen(self.listen_address.first()).await?;
        let exchange = listen(self.listen_address.second()).await?;
        let pool = self.cluster_config.pool_of(self.name).expect("a worker is in a pool");
        let index = pool.index_of(self.name).expect("a worker is in its own pool");
        fit_pages_to(memory_bytes(pool.memory));
        let host = Host::new(self.log().await?, self.link(), &self.data, memory_bytes(pool.memory));
        let worker =
            ClusterWorker::start(host, self.live.pool_of(self.name, pool), index, Listeners { control, exchange });
        let worker = Arc::new(worker);
        let check = {
            let worker = worker.clone();
            move || {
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
        for address in [&self.address, &self.listen_address] {
            self.cluster_config.security.check_gateway(&address.host, token.as_deref())?;
        }
        let tls = self
            .cluster_config
            .security
            .certificates()
            .map(|it| watched_tls(&it, &self.address.host, &self.meter))
            .transpose()?;
        let http = admit(self.listen_address.first(), tls.clone())
            .await?
            .trusting_other_users(self.cluster_config.security.insecure)
            .allowing_origins(&self.cluster_config.security.allow_origins);
        let postgres =
            admit(self.listen_address.second(), tls).await?.trusting_other_users(self.cluster_config.security.insecure);
        let writer = Writer::with_sharding(self.live.serving_sharding(), self.log().await?, self.link());
        let neighbours = Box::new(ConfiguredNeighbours { live: self.live.clone(), own_name: self.name });
        let place =
            GatewayPlace { name: self.name.to_string(), number: self.name.number, data: &self.data, neighbours };
        fit_pages_to(memory_bytes(self.cluster_config.memory));
        let replicas = Replicas::remote(self.live.pools(), &self.data, memory_bytes(self.cluster_config.memory));
        if let Some(backup) = self.cluster_config.restore.as_ref().filter(|_| self.name.number == 0) {
            restore::restore_audit_log(backup, &self.data).await;
        }
        let backup = crate::backup::continuous(&self.cluster_config.backup)?;
        let gateway = Gateway::new(writer, replicas, token.as_deref(), place).with_backup(backup);
        self.gateway.get_or_init(|| gateway.clone());
        tokio::spawn(gateway.clone().serve(http, postgres.served_by(crate::process::postgres_runtime())));
        let pools = self.live.pools();
        let check = move || {
            let gateway = gateway.clone();
            // The old workers are stopped once every gateway passes this check, and this one may know of no others.
            let knows_serving_pool = pools.borrow().iter().any(|pool| pool.is_serving);
            async move {
                if !knows_serving_pool {
                    return Err("its configuration lacks the pool of workers that serves".into());
                }
                caught_up(gateway.caught_up().await)
            }
        };
        self.report(check, None).await
    }

    async fn start_witness(&self, role: NodeRole) -> Result<Option<Arc<Witness>>> {
        if role != self.cluster_config.witness_role() {
            return Ok(None);
        }
        if let Some(last_tick) = Witness::last_time_in(&self.data.join(WITNESS_FOLDER)) {
            await_clock_after_boot(&self.data, last_tick).await;
        }
        let witness = Witness::open(
            &self.data.join(WITNESS_FOLDER),
            self.address.second(),
            self.witnesses(),
            self.etcd(),
            Arc::new(SystemClock),
        );
        let witness = witness.context("cannot open the witness's ledger")?;
        recorded_time(&self.data).into_iter().for_each(|time| witness.resume_time(time));
        let keeper = witness.clone();
        let folder = self.data.clone();
        tokio::spawn(async move { keep_recording_time(&folder, move || keeper.kept_time()).await });
        tokio::spawn(witness.clone().run(listen(self.listen_address.second()).await?, self.cluster()));
        // A store that is retired while it is still a witness has been given up as lost.
        let mut configs = self.live.subscribe();
        let told = witness.clone();
        tokio::spawn(async move {
            loop {
                let config = configs.borrow_and_update().clone();
                let retired = config.retired_stores.iter().filter_map(|&store| config.stores.get(store));
                retired.for_each(|store| told.declare_lost(&store.second()));
                if configs.changed().await.is_err() {
                    break;
                }
            }
        });
        self.witness.set(witness.clone()).ok();
        Ok(Some(witness))
    }

    /// Runs `role`, and ends it if the node's witness fails.
    pub(super) async fn while_witness_lasts(&self, role: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            outcome = role => outcome,
            error = async { self.witness.wait().await.failed().await } => Err(explain(error)),
        }
    }

    async fn report<F>(
        &self,
        check: impl Fn() -> F + Send + Sync + 'static,
        progress: Option<DescribeProgress>,
    ) -> Result<()>
    where
        F: Future<Output = CaughtUp> + Send + 'static,
    {
        self.report_with(None, check, progress).await
    }

    /// Answers health checks. While the log has yet to take up the configured layout, a sequencer gives the outcome of
    /// its `proposal` as the reason.
    async fn report_with<F>(
        &self,
        proposal: Option<watch::Receiver<CaughtUp>>,
        check: impl Fn() -> F + Send + Sync + 'static,
        progress: Option<DescribeProgress>,
    ) -> Result<()>
    where
        F: Future<Output = CaughtUp> + Send + 'static,
    {
        let live = self.live.clone();
        let name = self.name;
        let check = move || {
            let explained = |pending| match proposal.as_ref().map(|proposal| proposal.borrow().clone()) {
                Some(Err(reason)) => format!("{pending}: {reason}"),
                _ => pending,
            };
            let checking = live.check_in_force().map_err(explained).map(|()| check());
            let live = live.clone();
            async move {
                checking?.await?;
                check_reach(&live.get(), name).await
            }
        };
        let witness = self.witness.get().cloned();
        let layout = move || witness.as_ref()?.layout();
        let meter = self.meter.clone();
        let peer = self.gateway.get().cloned().map(|gateway| -> health::AnswerPeer {
            Box::new(move |question| {
                let gateway = gateway.clone();
                async move { gateway.answer_peer(&question).await }.boxed()
            })
        });
        let configured = self.live.subscribe();
        let proposed = self.proposed.clone();
        let reports = NodeReports { progress, usage: Box::new(move || meter.measure()), peer, configured, proposed };
        health::serve(
            listen(self.listen_address.health()).await?,
            &self.cluster_config,
            self.name,
            check,
            reports,
            layout,
        )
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
        Arc::new(TicksWithLayout::new(Ticks::new(self.etcd(), self.witnesses()), &self.live.layout))
    }

    fn stores(&self) -> Stores {
        let host = self.address.host.clone();
        Stores::connect(&self.live.layout)
            .in_zone(self.live.derive(move |config, _| config.zone_of(&host).map(String::from)))
    }

    fn witnesses(&self) -> Witnesses {
        Witnesses::connect(&self.live.layout)
    }

    /// A client of etcd that follows its members when they move.
    fn etcd(&self) -> Etcd {
        let layout = self.live.layout.get();
        let urls = self.cluster_config.etcd_client_urls(&layout);
        let etcd = self.cluster_config.etcd_client(&layout);
        let followed = etcd.clone();
        let mut changes = self.live.derive(|config, layout| config.etcd_client_urls(layout));
        tokio::spawn(async move {
            let mut in_use = urls;
            while let Ok(urls) = changes.wait_for(|urls| *urls != in_use).await {
                followed.set_urls(&urls);
                in_use = urls.clone();
            }
        });
        etcd
    }

    fn cluster(&self) -> ClusterId {
        self.live.layout.cluster()
    }

    fn link(&self) -> SequencerLink {
        let addresses = self.live.derive(|config, _| config.sequencers.iter().map(Address::first).collect());
        SequencerLink::follow(addresses, self.cluster())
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
