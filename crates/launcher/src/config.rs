//! The configuration of a cluster: its nodes, their addresses and their settings. Every node is given the same one.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use deltaflow_quorum::{ClusterLayout, LayoutLineage, Witness, Witnesses};
use deltaflow_wire::release::CLUSTER_VERSION;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Address, BackupConfig, ClusterZone, NodeName, NodeRole, Security, WorkerPool};

const ONLY_AT_THE_END: &str = "workers can be added and removed only at the end of their list";

/// A cluster's configuration, from a TOML file or from flags that have the same names as the file's keys. The keys
/// that record a change of the cluster's shape have no flags, since running nodes must see them change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct ClusterConfig {
    /// Tells this cluster's nodes and data from any other's. Never use a name twice.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub name: String,
    /// The three nodes that run etcd.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub etcd: Vec<Address>,
    /// The client URLs of an etcd that you run yourself, in place of those nodes.
    #[arg(long, value_delimiter = ',', value_name = "URLS")]
    pub etcd_urls: Vec<String>,
    /// The three or more nodes that keep the rows.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub stores: Vec<Address>,
    /// An S3 bucket in place of those nodes, as s3://BUCKET/PREFIX. The AWS_* variables say how to reach it.
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    /// The backup that the cluster first starts from: a folder or s3://BUCKET/PREFIX, and perhaps @TIME. Give it to every node.
    #[arg(long, value_name = "PLACE")]
    pub restore: Option<String>,
    /// Keeps the backup's tokens, although some may have been revoked since. Otherwise a restore revokes them all.
    #[arg(long, requires = "restore")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_tokens: bool,
    /// The nodes that give stamps, one at a time. With a bucket there must be three.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub sequencers: Vec<Address>,
    /// The nodes that clients talk to.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub gateways: Vec<Address>,
    /// The nodes that maintain the views. Each shard's workers form two replicas, and the rest are spares.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub workers: Vec<Address>,
    /// The number of shards, among which the workers and the work are divided [default: 1].
    #[arg(long, value_name = "N")]
    pub shards: Option<usize>,
    /// How many of the shards are root shards, which hold no tables and merge the others' results [default: 0].
    #[arg(long, value_name = "N")]
    pub root_shards: Option<usize>,
    /// How many workers, at the end of their list, are to leave their replicas so that they can be removed [default: 0].
    #[arg(long, value_name = "N")]
    pub draining: Option<usize>,
    /// How many workers make a replica [default: 1].
    #[arg(long, value_name = "N")]
    pub processes_per_replica: Option<usize>,
    /// How many threads each worker runs. Set it if their machines differ [default: by the machine's cores].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// How much memory each worker, gateway and sequencer uses. State that doesn't fit goes to disk [default: half its machine's].
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "in_bytes")]
    pub memory: Option<ByteSize>,
    /// How soon 99 rows in 100 should be in the views. A shorter time takes more CPU [default: 250].
    #[arg(long, value_name = "MS")]
    pub freshness_ms: Option<u64>,
    /// A fixed time between ticks, for a cluster with too many workers for its cores. It overrides the freshness.
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u64>,
    /// A zone and its machines, which may all be lost at once. Give it for each of three or more zones, or not at all.
    #[arg(long = "zone", value_name = "NAME=HOSTS")]
    #[serde(with = "crate::zones", skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<ClusterZone>,
    /// Where nodes on one machine keep the certificates that they make without --tls [default: ~/.deltaflow/node-certificates].
    #[arg(long, value_name = "DIR")]
    pub node_certificates: Option<PathBuf>,
    /// Has nodes on one machine use no certificates without --tls, which lets every user of the machine speak to them.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub plain_links: bool,
    /// The version of the keys that the log records. Raising it asks the cluster to change them.
    #[arg(skip)]
    pub layout_version: Option<u64>,
    /// The cluster version that the log is to state, at least. Raising it finalizes an upgrade.
    #[arg(skip)]
    pub cluster_version: Option<u32>,
    /// The number in the name of the first of the `workers`, which is 0 until the cluster is resharded.
    #[arg(skip)]
    pub first_worker: Option<usize>,
    /// How often `deltaflow cluster resize` has added workers.
    #[arg(skip)]
    pub additions: Option<u64>,
    /// The number of the store that is assigned no more blobs, and that can go once the others have copied its own.
    #[arg(skip)]
    pub retiring_store: Option<usize>,
    /// The numbers of the stores that have left. They keep their places in `stores`.
    #[arg(skip)]
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub retired_stores: BTreeSet<usize>,
    /// The numbers of the stores that run the witnesses, which are the first three by default.
    #[arg(skip)]
    pub witnesses: Option<[usize; Witnesses::COUNT]>,
    /// A second pool of workers, which computes the same views so that it can take over.
    #[arg(skip)]
    pub standby: Option<WorkerPool>,
    /// The continuous backup, which sequencers and gateways write. As with `security`, each command has its own flags for it.
    #[arg(skip)]
    #[serde(skip_serializing_if = "BackupConfig::is_off")]
    pub backup: BackupConfig,
    /// The security settings. Each command has its own flags for them, so that they can be combined with a file.
    #[arg(skip)]
    pub security: Security,
}

impl ClusterConfig {
    /// Parses a configuration file, without [checking](Self::check) it.
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("{} does not describe a cluster", path.display()))
    }

    /// Fails, naming the key at fault, unless the configuration describes a cluster that can run.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.name.is_empty(), "the cluster needs a `name`");
        ensure!(self.etcd.is_empty() != self.etcd_urls.is_empty(), "give either `etcd` nodes or `etcd-urls`");
        ensure!(matches!(self.etcd.len(), 0 | 3), "etcd takes three nodes");
        ensure!(self.stores.is_empty() == self.bucket.is_some(), "give either `stores` or a `bucket`");
        let witnesses = self.addresses(self.witness_role());
        ensure!(witnesses.len() >= Witnesses::COUNT, "this cluster needs at least three {}s", self.witness_role());
        ensure!(!self.sequencers.is_empty(), "the cluster needs `sequencers`");
        ensure!(!self.gateways.is_empty(), "the cluster needs `gateways`");
        let mut leaving = self.retired_stores.iter().chain(&self.retiring_store);
        ensure!(leaving.clone().all(|&store| store < self.stores.len()), "a store that leaves must stay in `stores`");
        let numbers = self.witness_numbers();
        ensure!(
            numbers.iter().all_unique()
                && numbers.iter().all(|&number| number < witnesses.len())
                && !leaving.any(|store| numbers.contains(store)),
            "the `witnesses` must be three different stores that stay"
        );
        self.serving_pool().check()?;
        if let Some(standby) = &self.standby {
            standby.check().context("the `standby` pool cannot run")?;
            let serving = self.serving_pool();
            ensure!(
                standby.names().all(|name| serving.index_of(name).is_none()),
                "two workers have the same name; give the `standby` pool another `first-worker`"
            );
        }
        ensure!(
            self.freshness_ms.is_none_or(|it| FRESHNESS_MS.contains(&it)),
            "`freshness-ms` must be in {FRESHNESS_MS:?}"
        );
        ensure!(self.tick_ms.is_none_or(|tick| TICKS_MS.contains(&tick)), "`tick-ms` must be in {TICKS_MS:?}");
        ensure!(self.nodes().map(|(_, address)| address).all_unique(), "two nodes have the same address");
        self.backup.check(self.restore.as_deref())?;
        self.check_zones()
    }

    /// Fails if traffic between nodes would be exposed to the network, unless the operator has allowed that.
    pub fn check_exposure(&self) -> Result<()> {
        self.nodes().try_for_each(|(_, address)| self.security.check_node(&address.host))?;
        self.etcd_urls.iter().try_for_each(|url| self.security.check_url(url))
    }

    /// Fails unless one edit may turn this configuration into `next` while nodes run.
    pub(crate) fn check_change(&self, next: &Self) -> Result<()> {
        self.check_keeps_workers(next, usize::MAX)
    }

    /// Fails unless the running node `own` can switch from this configuration to `next`, whichever edits it has missed.
    /// Those may have drained any worker but the first of each shard, and put another in its place.
    pub fn check_adoptable(&self, next: &Self, own: NodeName) -> Result<()> {
        self.check_keeps_workers(next, self.shards())?;
        // A worker's address passes to another only if one is deleted by mistake, or a command has reused it.
        if (next.layout_version(), next.additions) == (self.layout_version(), self.additions) {
            let places = HashMap::<_, _>::from_iter(self.workers.iter().zip(0..));
            let stays = |(address, place): (_, usize)| places.get(address).is_none_or(|&before| before == place);
            ensure!(next.workers.iter().zip(0..).all(stays), ONLY_AT_THE_END);
        }
        if let (Ok(now), Ok(next)) = (self.address(own), next.address(own)) {
            ensure!(now == next, "it puts {own} at {next}, and this node listens at {now}");
        }
        Ok(())
    }

    /// Fails unless `next` describes the same cluster, with the first `count` workers in their places if it has them.
    fn check_keeps_workers(&self, next: &Self, count: usize) -> Result<()> {
        next.check()?;
        ensure!(self.name == next.name, "a cluster's `name` can't change");
        if next.layout_version() != self.layout_version() {
            // The sequencers judge a new layout, against the one in the log.
            return Ok(());
        }
        next.check_layout(&self.layout())?;
        let are_in_place = self.workers.iter().zip(&next.workers).take(count).all(|(now, next)| now == next);
        ensure!(are_in_place, ONLY_AT_THE_END);
        Ok(())
    }

    /// The number of shards, root shards included.
    pub fn shards(&self) -> usize {
        self.shards.unwrap_or(1)
    }

    /// The version of the configuration's layout.
    pub fn layout_version(&self) -> u64 {
        self.layout_version.unwrap_or(0)
    }

    /// The pool of workers that is to serve.
    pub fn serving_pool(&self) -> WorkerPool {
        WorkerPool {
            first_worker: self.first_worker.unwrap_or(0),
            workers: self.workers.clone(),
            shards: self.shards,
            root_shards: self.root_shards,
            draining: self.draining,
            processes_per_replica: self.processes_per_replica,
            threads: self.threads,
            memory: self.memory,
        }
    }

    /// The pool that is to serve, and then the standby pool if there is one.
    pub fn pools(&self) -> impl Iterator<Item = WorkerPool> + use<> {
        [self.serving_pool()].into_iter().chain(self.standby.clone())
    }

    /// The pool that has the worker with this `name`.
    pub fn pool_of(&self, name: NodeName) -> Option<WorkerPool> {
        self.pools().find(|pool| pool.index_of(name).is_some())
    }

    /// The part of the configuration that the cluster's log records, and that every node must agree on.
    pub fn layout(&self) -> ClusterLayout {
        let listed = |addresses: &[Address]| Vec::from_iter(addresses.iter().map(Address::first));
        ClusterLayout {
            version: self.layout_version(),
            shards: self.shards(),
            root_shards: self.root_shards.unwrap_or(0),
            first_worker: self.first_worker.unwrap_or(0),
            stores: listed(&self.stores),
            store_zones: self.store_zones(),
            retiring_store: self.retiring_store,
            retired_stores: self.retired_stores.clone(),
            bucket: self.bucket.clone(),
            witnesses: self.witness_numbers().map(|number| self.addresses(self.witness_role())[number].second()),
            etcd: listed(&self.etcd),
            // Nodes act on a layout of version 0 before the log has stated it, and the first tick chooses this key.
            cluster_version: self.cluster_version.filter(|_| self.layout_version() > 0).unwrap_or(0),
            lineage: LayoutLineage::default(),
        }
    }

    /// Fails, with the keys that differ and what to do, if this configuration contradicts the `recorded` layout or
    /// this release is too old for it.
    pub fn check_layout(&self, recorded: &ClusterLayout) -> Result<()> {
        let outcome = recorded.check_release(CLUSTER_VERSION).and_then(|()| self.layout().check_against(recorded));
        outcome.map_err(|error| anyhow!("{}\nhint: {}", error.message, error.hint.unwrap_or_default()))
    }

    /// How many workers form one replica.
    pub fn processes_per_replica(&self) -> usize {
        self.processes_per_replica.unwrap_or(1)
    }

    /// The name and address of every node, ordered by role and then by number, with the standby pool's workers last.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeName, &Address)> {
        let listed = NodeRole::value_variants().iter().flat_map(move |&role| {
            let first = if role == NodeRole::Worker { self.first_worker.unwrap_or(0) } else { 0 };
            (first..).zip(self.addresses(role)).map(move |(number, address)| (NodeName { role, number }, address))
        });
        let is_retired = |name: &NodeName| name.role == NodeRole::Store && self.retired_stores.contains(&name.number);
        let standby = self.standby.iter().flat_map(|standby| standby.names().zip(&standby.workers));
        listed.filter(move |(name, _)| !is_retired(name)).chain(standby)
    }

    /// The address of the node with this `name`. Fails if the cluster has no such node.
    pub fn address(&self, name: NodeName) -> Result<&Address> {
        let address = self.nodes().find_map(|(listed, address)| (listed == name).then_some(address));
        address.with_context(|| format!("this cluster has no node named {name}"))
    }

    /// Every address that is taken. That of a retired store stays taken, since its process may still run.
    pub(crate) fn taken_addresses(&self) -> impl Iterator<Item = &Address> {
        self.nodes().map(|(_, address)| address).chain(&self.stores)
    }

    /// Addresses for `count` new nodes, with the lowest ports that no node has. `host` gives the host of each in turn.
    pub(crate) fn free_addresses(&self, count: usize, host: impl Fn(usize) -> String) -> Result<Vec<Address>> {
        let ports_from = |first: u16| first..first + Address::PORTS;
        let taken = HashSet::<u16>::from_iter(self.taken_addresses().flat_map(|address| ports_from(address.port)));
        let lowest = taken.iter().copied().min().unwrap_or(1);
        let candidates = (lowest..=u16::MAX - Address::PORTS).step_by(Address::PORTS.into());
        let free = candidates.filter(|&first| ports_from(first).all(|port| !taken.contains(&port)));
        let addresses = Vec::from_iter((0..count).zip(free).map(|(node, port)| Address { host: host(node), port }));
        ensure!(addresses.len() == count, "the nodes' ports would run past 65535");
        Ok(addresses)
    }

    /// The role of which three nodes are also the witnesses of the log's ticks.
    pub fn witness_role(&self) -> NodeRole {
        if self.bucket.is_some() { NodeRole::Sequencer } else { NodeRole::Store }
    }

    /// The numbers of the nodes that run the witnesses.
    pub(crate) fn witness_numbers(&self) -> [usize; Witnesses::COUNT] {
        self.witnesses.unwrap_or([0, 1, 2])
    }

    fn addresses(&self, role: NodeRole) -> &[Address] {
        match role {
            NodeRole::Gateway => &self.gateways,
            NodeRole::Etcd => &self.etcd,
            NodeRole::Store => &self.stores,
            NodeRole::Sequencer => &self.sequencers,
            NodeRole::Worker => &self.workers,
        }
    }
}

/// The folder within a node's data folder where a witness keeps its ledger.
pub const WITNESS_FOLDER: &str = "witness";

/// The layout that the log states, if the node whose folder is `data` is a witness and holds a tick.
pub fn layout_on_disk(data: &Path) -> Option<ClusterLayout> {
    Witness::layout_in(&data.join(WITNESS_FOLDER))
}

/// A larger replica would spend most of each tick on keeping its processes in step.
pub(crate) const MAX_PROCESSES_PER_REPLICA: usize = 16;
/// The allowed tick intervals. A batch must be admitted within a few seconds, and a replica that is silent for two
/// seconds counts as stuck.
pub(crate) const TICKS_MS: RangeInclusive<u64> = 10..=1000;
/// The freshness that may be asked for. The syncs and the hops of a row's way take much of the least.
pub const FRESHNESS_MS: RangeInclusive<u64> = 50..=60_000;

/// Writes a size as an exact number of bytes, since its default form is rounded.
pub(crate) fn in_bytes<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.0).serialize(serializer)
}
