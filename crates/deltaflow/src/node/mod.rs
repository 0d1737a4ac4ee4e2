//! `deltaflow node`: one process of a cluster, on any machine.
//!
//! Nodes may start in any order, and with any disk. Each dials the others until they answer, and catches up by itself.

mod configuration;
mod folder;
mod layout;
mod neighbours;
mod roles;
mod witnesses;

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use clap::builder::NonEmptyStringValueParser;
use deltaflow_launcher::{
    Address, BackupConfig, CertificateWatch, Certificates, ClusterConfig, LocalCluster, NodeName, NodeRole, Security,
    health,
};

use self::configuration::LiveConfiguration;
use self::folder::FolderLock;
use self::roles::NodeProcess;
use crate::process::{self, ProcessSize};
use crate::token;

/// The arguments of `deltaflow node`.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// The node's role (etcd, store, sequencer, worker or gateway) and its place in that role's list: worker-0.
    #[arg(env = "DELTAFLOW_NODE")]
    pub node: NodeName,
    /// The folder that holds this node's data. It is made if it is missing.
    #[arg(long, value_name = "DIR", required_unless_present_any = ["check", "check_alive", "declare_lost"])]
    pub data: Option<PathBuf>,
    /// Starts nothing, but asks the running node whether it has caught up, so that the cluster could lose another.
    #[arg(long, conflicts_with = "data")]
    pub check: bool,
    /// Starts nothing, and fails only if the running node is stuck in a way that a restart would cure.
    #[arg(long, conflicts_with_all = ["data", "check"])]
    pub check_alive: bool,
    /// Starts nothing, but tells the other two witnesses to resume without this node. Neither may have an old or an empty disk.
    #[arg(long, conflicts_with_all = ["data", "check", "check_alive"])]
    pub declare_lost: bool,
    /// Listens at this IP address, such as 0.0.0.0 in a container whose name resolves late [default: that of its host].
    #[arg(long, value_name = "IP")]
    pub listen: Option<IpAddr>,
    /// For a gateway: the secret that clients must present. Without one, whoever can connect may do anything.
    #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true, value_parser = NonEmptyStringValueParser::new())]
    pub token: Option<String>,
    /// A file that holds the token.
    #[arg(long, env = "DELTAFLOW_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    pub token_file: Option<PathBuf>,
    /// For etcd, after two or three members have lost their disks: found it anew. Empty all three folders first.
    #[arg(long)]
    pub refound: bool,
    /// A TOML file that describes the cluster, in place of the flags below. The cluster's shape is changed by editing it.
    #[arg(long, value_name = "FILE", conflicts_with = "ClusterConfig")]
    pub config: Option<PathBuf>,
    /// The settings for TLS.
    #[command(flatten)]
    pub security: Security,
    /// The settings of the continuous backup, in place of any in the file.
    #[command(flatten)]
    pub backup: BackupConfig,
    /// The description of the cluster, unless `--config` names a file that holds it.
    #[command(flatten, next_help_heading = "The cluster, described alike to every node")]
    pub cluster_config: ClusterConfig,
}

impl NodeOptions {
    /// Returns the size of runtime that this node needs. A single-threaded worker in a cluster of several shards is
    /// small.
    ///
    /// A configuration that cannot be read is reported later, by [`run`].
    pub fn size(&self) -> ProcessSize {
        let is_small =
            |it: &ClusterConfig| it.pool_of(self.node).is_some_and(|pool| pool.shards() > 1 && pool.threads == Some(1));
        let Some(cluster_config) = self.read_cluster_config().ok().filter(is_small) else { return ProcessSize::Usual };
        let machine = cluster_config.address(self.node).ok().map(|address| &address.host);
        let workers = cluster_config.pools().flat_map(|pool| pool.workers);
        let neighbours = workers.filter(|worker| Some(&worker.host) == machine).count();
        ProcessSize::Small { is_crowded: neighbours > 2 * deltaflow_launcher::cores() }
    }

    /// Reads and checks the configuration, and assumes the node's TLS identity. Returns the node's address too.
    fn configure(&self) -> anyhow::Result<(ClusterConfig, Address)> {
        let mut cluster_config = self.read_cluster_config()?;
        cluster_config.security.tls = self.security.tls.clone().or(cluster_config.security.tls);
        cluster_config.security.insecure |= self.security.insecure;
        cluster_config.security.allow_origins.extend_from_slice(&self.security.allow_origins);
        if !self.backup.is_off() {
            cluster_config.backup = self.backup.clone();
        }
        cluster_config.check()?;
        let address = cluster_config.address(self.node)?.clone();
        cluster_config.assume_identity(&address.host)?;
        Ok((cluster_config, address))
    }

    fn read_cluster_config(&self) -> anyhow::Result<ClusterConfig> {
        self.config.as_deref().map_or_else(|| Ok(self.cluster_config.clone()), ClusterConfig::read)
    }
}

/// Serves until the operator interrupts, or a part fails.
pub async fn run(options: NodeOptions) -> anyhow::Result<()> {
    if options.check_alive {
        return check_alive(&options).await;
    }
    LocalCluster::wait_until_listed(options.node)?;
    let (cluster_config, address) = options.configure()?;
    if options.declare_lost {
        return witnesses::declare_lost(&cluster_config, &address).await;
    }
    let NodeOptions { node: name, data, listen, token, token_file, refound, config, .. } = options;
    let identity = cluster_config.security.certificates().map(|it| watch_identity(&it, &address.host)).transpose()?;
    let Some(data) = data else {
        health::ask(&cluster_config, name).await.map_err(|why_not| anyhow!("{name} has not caught up: {why_not}"))?;
        return witnesses::check_clock(&cluster_config, name, &address).await;
    };
    cluster_config.check_exposure()?;
    let mut budgets = cluster_config.pools().filter_map(|pool| pool.memory);
    budgets.try_for_each(deltaflow_launcher::check_memory).context("the cluster's `memory` is too small")?;
    let listen_address = listen.map_or_else(|| address.clone(), |ip| address.at(ip));
    cluster_config.security.check_node(&listen_address.host)?;
    process::keep_files_private();
    let _lock = FolderLock::acquire(&data, &cluster_config.name, name)?;
    let layout = tokio::select! {
        layout = layout::at_start(&cluster_config, &data) => layout?,
        outcome = process::interrupted() => return outcome,
    };
    tracing::info!("starting {name} of cluster {} at {address}", cluster_config.name);

    if matches!(name.role, NodeRole::Store | NodeRole::Sequencer) {
        process::use_huge_pages(false);
    }

    let live = LiveConfiguration::start(name, cluster_config, config, layout);
    let node = NodeProcess::new(name, address, listen_address, data, live.clone(), identity);
    let serving = async {
        match name.role {
            NodeRole::Etcd => {
                // etcd replaces this process, so the layout cannot be checked later.
                layout::ask_once(&live).await?;
                node.become_etcd(refound).await
            }
            NodeRole::Store => node.while_witness_lasts(node.run_store()).await,
            NodeRole::Sequencer => node.while_witness_lasts(node.run_sequencer()).await,
            NodeRole::Worker => node.run_worker().await,
            NodeRole::Gateway => node.run_gateway(token::given_or_read(token, token_file.as_deref())?).await,
        }
    };
    tokio::select! {
        outcome = serving => outcome,
        refusal = layout::keep_learning(&live) => Err(refusal),
        outcome = process::interrupted() => outcome,
    }
}

async fn check_alive(options: &NodeOptions) -> anyhow::Result<()> {
    let name = options.node;
    match options.configure() {
        Ok((config, _)) => health::check_alive(&config, name).await.map_err(|why| anyhow!("{name} is stuck: {why}")),
        // Running nodes ignore a mistake in the configuration, but none of them could start again with it.
        Err(error) => {
            tracing::warn!("cannot check {name}: {error:#}");
            Ok(())
        }
    }
}

/// Has this process use the certificate of `host` on its links to other nodes, and load it again when it changes.
fn watch_identity(certificates: &Certificates<'_>, host: &str) -> anyhow::Result<CertificateWatch> {
    let files = vec![certificates.authority(), certificates.of_host(host)];
    let check = {
        let host = host.to_owned();
        move |folder: &Certificates<'_>| folder.check_host(&host)
    };
    let host = host.to_owned();
    CertificateWatch::start(certificates, move |_| files.clone(), check, move |folder| folder.assume_identity(&host))
}
