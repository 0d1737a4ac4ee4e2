//! Starts, checks and stops this machine's nodes of a cluster, which may be all of them. Each node is a separate
//! process, with its own folder and its own sockets.
//!
//! ```text
//! DIR/cluster.toml         the cluster's configuration, which every node reads
//! DIR/cluster.json         the processes, for other programs
//! DIR/node-certificates/   without --tls, the certificates by which the nodes of one machine know each other
//! DIR/restart.json         how far a rolling restart has got, until it is finished
//! DIR/worker-0/            a node's data
//! DIR/worker-0.log         that node's output
//! ```
//!
//! Invariant: a process that was started here acts as a node only once `cluster.json` lists it, so a command that is
//! killed leaves no node that later commands do not know of.

mod following;
mod reshaping;
mod restart_record;
mod upgrading;
mod upkeep;

use std::collections::HashSet;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deltaflow_dataflow::STATE_VERSION;
use deltaflow_quorum::etcd;
use deltaflow_wire::release::OLDEST_PEER_VERSION;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::network::{IsolatedNetwork, NetworkLock};
use crate::status::NodeStatus;
use crate::{
    Address, ClusterConfig, ClusterListing, ClusterShape, ClusterZone, LaunchedProcess, ListedNode, NodeName, NodeRole,
    Status, cores, health, layout_on_disk, machine,
};

const CERTIFICATES_FOLDER: &str = "node-certificates";
const CONFIG_FILE: &str = "cluster.toml";
/// Tells a node the folder of the listing that must name it. It is no flag, since an earlier release would refuse that.
const LAUNCHED_FROM_VARIABLE: &str = "DELTAFLOW_LAUNCHED_FROM";
const GATEWAYS_HOST: &str = "127.0.0.1";
/// Connections within a machine all come from 127.0.0.1, so none can take a port at this address while its node is down.
const OTHERS_HOST: &str = "127.0.0.2";
const POLL_EVERY: Duration = Duration::from_millis(100);
/// How many nodes are asked for their health at a time. Asking a thousand at once would slow down their start.
const ASKED_AT_ONCE: usize = 16;
const REPORT_EVERY: Duration = Duration::from_secs(15);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an etcd member that exits is restarted. One that starts from its disk exits on learning that the disk is
/// out of date, and its next start repairs that.
const ETCD_RESTARTS: usize = 5;
/// How long an etcd member is first given to follow the others. One that is only slow looks like one that never will,
/// and loses its progress when it is restarted, so the time doubles with each restart.
const ETCD_FOLLOW_TIMEOUT: Duration = Duration::from_secs(15);
const RESTART_AFTER: Duration = Duration::from_millis(500);
/// A killed worker with 4 GiB of state has taken over 4 s to exit. One that takes this long is stuck, as on a hung disk,
/// and must not keep the other nodes from being started.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster's folder on this machine, through which its local nodes are managed.
pub struct LocalCluster {
    folder: PathBuf,
    config: ClusterConfig,
    network: Option<IsolatedNetwork>,
}

impl LocalCluster {
    /// Opens the cluster in `folder`, and fails if there is none or its configuration is invalid.
    pub fn open(folder: &Path) -> Result<Self> {
        let config_file = folder.join(CONFIG_FILE);
        ensure!(config_file.exists(), "{} holds no cluster; `deltaflow cluster up` makes one", folder.display());
        let config = ClusterConfig::read(&config_file)?;
        config.check()?;
        let mut cluster = Self { folder: folder.canonicalize()?, network: IsolatedNetwork::of(&config), config };
        cluster.check_is_no_copy()?;
        // The configuration has the certificates' whole path, so that it can be copied. They move with the folder.
        let within = cluster.folder.join(CERTIFICATES_FOLDER);
        if within.is_dir() && cluster.config.node_certificates.as_ref().is_some_and(|named| *named != within) {
            cluster.config.node_certificates = Some(within);
            write_config(&cluster.folder, &cluster.config)?;
        }
        Ok(cluster)
    }

    /// Has a cluster on loopback whose configuration names no certificates keep them in its folder, so that they depend on
    /// nobody's home. Running nodes would keep the ones that they have, so it does nothing if there are any.
    fn keep_certificates_within(&mut self) -> Result<()> {
        let is_unnamed = self.config.security.tls.is_none() && self.config.node_certificates.is_none();
        if is_unnamed
            && self.config.has_secured_links()
            && !self.listing()?.nodes.iter().any(|it| it.process.is_alive())
        {
            self.config.node_certificates = Some(self.folder.join(CERTIFICATES_FOLDER));
            write_config(&self.folder, &self.config)?;
        }
        Ok(())
    }

    /// Fails if the folder is a copy of one whose nodes are running. Its listing and its configuration name their
    /// processes and addresses, so any command would act on them. A folder that has been moved leaves no original.
    fn check_is_no_copy(&self) -> Result<()> {
        let inode = |folder: &Path| fs::metadata(folder).ok().map(|about| (about.dev(), about.ino()));
        for original in self.listing()?.nodes.iter().filter_map(|node| node.data.parent()).unique() {
            let is_running_elsewhere = inode(original) != inode(&self.folder)
                && ClusterConfig::read(&original.join(CONFIG_FILE)).is_ok_and(|config| config.name == self.config.name)
                && ClusterListing::read(original)?.nodes.iter().any(|node| node.process.is_alive());
            ensure!(
                !is_running_elsewhere,
                "{} is a copy of {}, whose nodes are running\nhint: give that folder to act on them.",
                self.folder.display(),
                original.display()
            );
        }
        Ok(())
    }

    /// Opens the cluster in `folder`, first creating one of this `shape` if there is none. Fails if an existing cluster
    /// contradicts the shape.
    pub fn open_or_create(folder: &Path, shape: &ClusterShape) -> Result<Self> {
        if !folder.join(CONFIG_FILE).try_exists()? {
            let random = || format!("deltaflow-{:08x}", RandomState::new().hash_one(folder) as u32);
            let name = shape.name.clone().unwrap_or_else(random);
            let lock = shape.isolate.then(NetworkLock::take).transpose()?;
            let network = lock.as_ref().map(|lock| IsolatedNetwork::unused(&name, lock)).transpose()?;
            let host = |node| match &network {
                Some(network) => network.host(node),
                None if node < shape.gateways => GATEWAYS_HOST.into(),
                None => OTHERS_HOST.into(),
            };
            let mut config = shape.config(name, cores(), host)?;
            config.check_exposure()?;
            // On several machines, each would create an authority of its own, so the operator must provide one.
            if let Some(certificates) = config.security.certificates().filter(|_| !shape.names_machines()) {
                certificates.create_authority()?;
            }
            fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
            if config.security.tls.is_none() && !config.plain_links && !shape.names_machines() {
                config.node_certificates = Some(folder.canonicalize()?.join(CERTIFICATES_FOLDER));
            }
            write_config(folder, &config)?;
            if let Some((network, lock)) = network.zip(lock) {
                network.reserve(&lock)?;
            }
        }
        let mut cluster = Self::open(folder)?;
        if shape.security.insecure && !cluster.config.security.insecure {
            cluster.config.security.insecure = true;
            write_config(folder, &cluster.config)?;
        }
        if !shape.backup.is_off() && shape.backup.absolute()? != cluster.config.backup {
            cluster.config.backup = shape.backup.absolute()?;
            cluster.config.check()?;
            write_config(folder, &cluster.config)?;
            tracing::warn!(
                "sequencers and gateways that are running take up the new backup settings when they restart"
            );
        }
        let nodes = cluster.config.nodes().count();
        let place = folder.display();
        ensure!(
            shape.restore.is_none() || shape.restore()? == cluster.config.restore,
            "{place} holds a cluster already\nhint: a backup is restored into a new one."
        );
        ensure!(
            shape.nodes.is_none_or(|asked| asked == nodes),
            "{place} holds a cluster of {nodes} nodes already\nhint: `deltaflow cluster resize` adds and drains workers."
        );
        let has_zone = |asked: &ClusterZone| {
            cluster.config.zones.iter().any(|zone| zone.name == asked.name && zone.hosts.is_superset(&asked.hosts))
        };
        ensure!(
            shape.zones.iter().all(has_zone),
            "{place} holds a cluster without these zones\nhint: `deltaflow cluster set-zones` adds them."
        );
        ensure!(!cluster.names().is_empty(), "none of the cluster's nodes has one of this machine's addresses");
        ensure!(!shape.isolate || cluster.network.is_some(), "{place} holds a cluster whose nodes are not isolated");
        let is_as_asked = shape.tls()?.is_none_or(|asked| Some(asked) == cluster.config.security.tls);
        ensure!(is_as_asked, "{place} holds a cluster that was made without TLS, or with another folder for it");
        cluster.keep_certificates_within()?;
        Ok(cluster)
    }

    /// Fails if the configuration file has been edited so that it contradicts the layout that the cluster's log
    /// records, or if nodes are running that this release cannot run beside.
    pub async fn check_layout(&self) -> Result<()> {
        let nodes = self.listing()?.nodes;
        let on_disks = nodes.iter().filter_map(|node| layout_on_disk(&self.folder.join(node.name.to_string())));
        let mut recorded = on_disks.max_by_key(|layout| layout.version);
        if recorded.is_none() && !nodes.is_empty() {
            self.certify()?;
            recorded = health::ask_for_layout(&self.config).await;
        }
        let Some(recorded) = recorded else { return Ok(()) };
        if recorded.cluster_version < OLDEST_PEER_VERSION {
            // Those releases have plain links unless they were given certificates.
            if self.config.security.tls.is_some() {
                self.certify()?;
            }
            health::check_no_old_node(&self.config, &recorded, self.config.nodes().map(|(name, _)| name)).await?;
        }
        let outcome = self.config.check_layout(&recorded);
        outcome.with_context(|| format!("cannot use {}", self.folder.join(CONFIG_FILE).display()))
    }

    /// The names of the nodes that belong on this machine.
    pub fn names(&self) -> Vec<NodeName> {
        let hosts = self.config.nodes().map(|(_, address)| &address.host).unique();
        let here = Vec::from_iter(hosts.filter(|host| self.is_here(host)));
        self.config.nodes().filter(|(_, address)| here.contains(&&address.host)).map(|(name, _)| name).collect()
    }

    /// Reads the current listing of this machine's processes.
    pub fn listing(&self) -> Result<ClusterListing> {
        ClusterListing::read(&self.folder)
    }

    /// Starts those of these nodes that are not running, or that were killed and have yet to exit.
    ///
    /// A `token` replaces the one that the cluster had.
    pub fn start(&self, names: &[NodeName], token: Option<&str>) -> Result<()> {
        if names.iter().any(|name| name.role == NodeRole::Etcd) {
            etcd::check_installed()?;
        }
        let _lock = self.lock()?;
        let mut listing = self.listing()?;
        // A process holds its ports and its folder until it has gone, so its successor can't start before then.
        let deadline = std::time::Instant::now() + EXIT_TIMEOUT;
        // A command that was interrupted may have left nodes in the listing that the cluster no longer has.
        let configured = HashSet::<NodeName>::from_iter(self.config.nodes().map(|(name, _)| name));
        for node in listing.nodes.iter().filter(|node| names.contains(&node.name) || !configured.contains(&node.name)) {
            if !node.process.wait_while_exiting(deadline) {
                eprintln!("{} was killed, but process {} does not exit; check its disk", node.name, node.process.pid);
            }
        }
        if token.is_some() && token != listing.token.as_deref() {
            ensure!(!listing.nodes.iter().any(|node| node.process.is_alive()), "stop the cluster to change its token");
            listing.token = token.map(String::from);
        }
        self.config.check_exposure()?;
        for &gateway in names.iter().filter(|name| name.role == NodeRole::Gateway) {
            self.config.security.check_gateway(&self.config.address(gateway)?.host, listing.token.as_deref())?;
        }
        self.certify()?;
        listing.authority = self.config.security.certificates().map(|certificates| certificates.authority());
        listing.http = self.config.gateways.iter().map(Address::first).collect();
        listing.pg = self.config.gateways.iter().map(Address::second).collect();
        let is_gone = |node: &mut ListedNode| !configured.contains(&node.name) && !node.process.is_alive();
        let gone = Vec::from_iter(listing.nodes.extract_if(.., is_gone));
        self.remove_namespaces(&gone)?;
        if let Some(network) = &self.network {
            network.create(&self.config, |name| listing.is_alive(name))?;
        }
        let dead = names.iter().filter(|&&name| !listing.is_alive(name)).collect_vec();
        let spawned =
            dead.into_iter().try_for_each(|&name| self.spawn(name, &listing).map(|node| listing.record(node)));
        listing.write(&self.folder).and(spawned)
    }

    /// If this process was [started](Self::start) by a command, waits until that has listed it as the node `name`. Fails
    /// if the command ended without doing so.
    pub fn wait_until_listed(name: NodeName) -> Result<()> {
        let Some(folder) = std::env::var_os(LAUNCHED_FROM_VARIABLE).map(PathBuf::from) else { return Ok(()) };
        // The command holds the lock from before it starts the process until it has written the listing.
        File::open(&folder)?.lock_shared()?;
        let own = LaunchedProcess::with_id(std::process::id());
        let is_listed = ClusterListing::read(&folder)?.node(name).is_some_and(|node| node.process == own);
        ensure!(is_listed, "the command that started {name} was interrupted; run it again");
        Ok(())
    }

    /// Returns once each of these nodes has caught up, and fails if one exits instead.
    pub async fn wait_for(&self, names: &[NodeName]) -> Result<()> {
        // A worker answers for its whole shard, and a standby pool takes minutes. So of the workers of a shard that are
        // still awaited, only the first reports.
        let awaited = Mutex::new(names.to_vec());
        let awaited = || awaited.lock().expect("nothing panics while holding this lock");
        let shard = |name| self.config.standby.as_ref().and_then(|pool| Some(pool.index_of(name)? % pool.shards()));
        let wait = async |&name: &NodeName| {
            let report = |why_not: &str| {
                if shard(name).is_none() || awaited().iter().find(|&&other| shard(other) == shard(name)) == Some(&name)
                {
                    eprintln!("waiting for {name}: {why_not}");
                }
            };
            self.wait_for_one(name, report).await?;
            awaited().retain(|&other| other != name);
            Ok(())
        };
        stream::iter(names).map(Ok).try_for_each_concurrent(ASKED_AT_ONCE, wait).await
    }

    /// Checks the health of every node, on whichever machine it runs.
    pub async fn status(&self) -> Result<Status> {
        self.certify()?;
        let listing = self.listing()?;
        let check = async |(name, address): (NodeName, &Address)| {
            let process = listing.node(name).map(|node| node.process);
            let state = if process.is_some_and(LaunchedProcess::is_paused) {
                Err("paused: send it SIGCONT".into())
            } else if process.is_none_or(LaunchedProcess::is_alive) {
                // The first question has the node read its file.
                match health::ask_within(&self.config, name, STATUS_TIMEOUT).await {
                    Ok(()) => health::check_file(&self.config, name, STATUS_TIMEOUT).await,
                    why_not => why_not,
                }
            } else if has_full_disk(&self.folder.join(name.to_string())) {
                Err("not running, and its disk is full".into())
            } else {
                Err("not running".into())
            };
            NodeStatus { name, address: address.clone(), pid: process.map(|process| process.pid), state }
        };
        let nodes = stream::iter(self.config.nodes()).map(check).buffered(ASKED_AT_ONCE).collect().await;
        Ok(Status { config: self.config.clone(), nodes })
    }

    /// Kills every node, which is safe since whatever was acknowledged is on disk, and removes the namespaces.
    pub async fn stop(&self) -> Result<()> {
        let _lock = self.lock()?;
        let nodes = self.listing()?.nodes;
        // Pause all nodes first. Otherwise the last to be killed would start to replace the first, without their
        // checkpoints.
        nodes.iter().for_each(|node| node.process.signal(Signal::STOP));
        join_all(nodes.iter().map(|node| node.process.kill())).await;
        self.remove_namespaces(&nodes)?;
        self.network.as_ref().map_or(Ok(()), |network| network.remove(&self.config))
    }

    /// Kills the nodes for which `goes` holds, and takes them out of the listing and the network. Returns their names.
    async fn remove_nodes(&self, goes: impl Fn(NodeName) -> bool) -> Result<Vec<NodeName>> {
        let _lock = self.lock()?;
        let mut listing = self.listing()?;
        let gone = Vec::from_iter(listing.nodes.extract_if(.., |node| goes(node.name)));
        join_all(gone.iter().map(|node| node.process.kill())).await;
        self.remove_namespaces(&gone)?;
        listing.write(&self.folder)?;
        Ok(gone.iter().map(|node| node.name).collect())
    }

    fn remove_namespaces(&self, nodes: &[ListedNode]) -> Result<()> {
        let Some(network) = self.network.as_ref().filter(|_| !nodes.is_empty()) else { return Ok(()) };
        network.remove_nodes(nodes.iter().map(|node| (node.name, &node.address)))
    }

    /// The host of the `nth` node that is added, if each node has a host of its own.
    fn own_host(&self, nth: usize) -> Option<String> {
        self.network.as_ref().map(|network| network.free_host(&self.config, nth))
    }

    /// Creates any certificates that this machine's hosts lack, and uses one of them for this process's health checks.
    fn certify(&self) -> Result<()> {
        let hosts = self.config.nodes().map(|(_, address)| &address.host).unique();
        let here = Vec::from_iter(hosts.filter(|host| self.is_here(host)));
        if let Some(certificates) = self.config.security.certificates() {
            here.iter().try_for_each(|host| certificates.certify_host(host, crate::USUAL_VALIDITY))?;
            certificates.renew_due()?;
        }
        here.first().map_or(Ok(()), |host| self.config.assume_identity(host))
    }

    async fn wait_for_one(&self, name: NodeName, report: impl Fn(&str) + Copy) -> Result<()> {
        let mut restarts = if name.role == NodeRole::Etcd { ETCD_RESTARTS } else { 0 };
        let began = Instant::now();
        let mut report_at = began + REPORT_EVERY;
        let mut follow_timeout = ETCD_FOLLOW_TIMEOUT;
        let mut started = began;
        while let Err(why_not) = health::ask_reporting(&self.config, name, REPORT_EVERY, report).await {
            let process = self.listing()?.node(name).map(|node| node.process);
            if process.is_some_and(|process| !process.is_alive()) {
                restarts = restarts.checked_sub(1).with_context(|| self.exit_report(name))?;
                sleep(RESTART_AFTER).await;
                self.start(&[name], None)?;
                started = Instant::now();
                report_at = Instant::now() + REPORT_EVERY;
            } else if Instant::now() > report_at {
                report(&why_not);
                if name.role == NodeRole::Etcd
                    && started.elapsed() >= follow_timeout
                    && let Some(process) = process
                    && !process.is_paused()
                    && health::is_left_out_of_etcd(&self.config, name).await
                {
                    eprintln!("{name} does not follow the other members, so it will join them anew");
                    process.kill().await;
                    follow_timeout *= 2;
                }
                report_at = Instant::now() + REPORT_EVERY;
            }
            // Asking about ten workers ten times a second took a sixth of a core from a pool that was catching up.
            sleep((began.elapsed() / 50).clamp(POLL_EVERY, 10 * POLL_EVERY)).await;
        }
        Ok(())
    }

    /// The error message for a node that has exited, with the last lines of its output.
    fn exit_report(&self, name: NodeName) -> String {
        let log = fs::read_to_string(self.log_file(name)).unwrap_or_default();
        format!("{name} has exited. {} ends:\n{}", self.log_file(name).display(), log.lines().tail(5).join("\n"))
    }

    fn spawn(&self, name: NodeName, listing: &ClusterListing) -> Result<ListedNode> {
        let address = self.config.address(name)?.host.clone();
        ensure!(self.is_here(&address), "{name} belongs on the machine at {address}; run this there");
        let data = self.folder.join(name.to_string());
        let netns = self.network.as_ref().map(|net| net.namespace(name));
        let (program, state_version) = match self.model_for(name, listing) {
            Some(sibling) => (sibling.process.program(), sibling.state_version),
            None => (std::env::current_exe()?, STATE_VERSION),
        };
        let mut command = Command::new(if netns.is_some() { Path::new("ip") } else { &program });
        if let Some(namespace) = &netns {
            command.args(["netns", "exec", namespace]).arg(&program);
        }
        command
            .args(["node", &name.to_string(), "--config"])
            .arg(self.folder.join(CONFIG_FILE))
            .arg("--data")
            .arg(&data)
            .env(LAUNCHED_FROM_VARIABLE, &self.folder);
        let token = listing.token.as_deref().filter(|_| name.role == NodeRole::Gateway);
        command.env_remove("DELTAFLOW_TOKEN").envs(token.map(|token| ("DELTAFLOW_TOKEN", token)));
        // A cluster that release 0.1.0 started with this variable has no recorded token, and must not lose the file's.
        if listing.token.is_some() {
            command.env_remove("DELTAFLOW_TOKEN_FILE");
        }
        // Only gateways run connectors, so no other node is given their secrets.
        for (variable, _) in std::env::vars_os().filter(|_| name.role != NodeRole::Gateway) {
            if variable.as_encoded_bytes().starts_with(b"DELTAFLOW_SECRET_") {
                command.env_remove(variable);
            }
        }

        // A process group of its own keeps the node alive when the terminal interrupts the command that started it.
        let log = File::options().append(true).create(true).open(self.log_file(name))?;
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let pid = command.spawn().with_context(|| format!("cannot start {name}"))?.id();
        Ok(ListedNode {
            name,
            role: name.role,
            process: LaunchedProcess::with_id(pid),
            data,
            address,
            netns,
            state_version,
        })
    }

    /// A running worker of the same pool as the worker `name`, if its state is of another version than this program's.
    /// Workers of different versions cannot work together, so during an upgrade the new one must run that one's program.
    fn model_for<'a>(&self, name: NodeName, listing: &'a ClusterListing) -> Option<&'a ListedNode> {
        let pool = self.config.pool_of(name)?;
        let mut differing = listing.nodes.iter().filter(|node| node.state_version != STATE_VERSION);
        differing.find(|node| pool.index_of(node.name).is_some() && node.process.is_alive())
    }

    fn is_here(&self, host: &str) -> bool {
        self.network.is_some() || machine::has_address(host)
    }

    fn log_file(&self, name: NodeName) -> PathBuf {
        self.folder.join(format!("{name}.log"))
    }

    /// Keeps two commands from starting the same node, or from overwriting each other's listing.
    fn lock(&self) -> Result<File> {
        let file = File::open(&self.folder)?;
        file.lock()?;
        Ok(file)
    }
}

/// Replaces the configuration file atomically, since running nodes read it too.
fn write_config(folder: &Path, config: &ClusterConfig) -> Result<()> {
    let mut draft = File::create(folder.join(CONFIG_FILE).with_extension("draft"))?;
    draft.write_all(toml::to_string_pretty(config)?.as_bytes())?;
    // Nodes notice an edit by its time, which a file system may keep only to the second.
    let written = draft.metadata()?.modified()?;
    if fs::metadata(folder.join(CONFIG_FILE)).and_then(|old| old.modified()).is_ok_and(|old| old == written) {
        draft.set_modified(written + Duration::from_secs(1))?;
    }
    draft.sync_all()?;
    fs::rename(folder.join(CONFIG_FILE).with_extension("draft"), folder.join(CONFIG_FILE))?;
    Ok(File::open(folder)?.sync_all()?)
}

/// Whether the disk under `folder` has so little room that a node could not even keep its own records there.
fn has_full_disk(folder: &Path) -> bool {
    const MIN_FREE_BYTES: u64 = 1 << 20;
    rustix::fs::statvfs(folder).is_ok_and(|disk| disk.f_bavail * disk.f_frsize < MIN_FREE_BYTES)
}
