//! The configuration of a cluster: its nodes, their addresses and their settings. Every node is given the same one.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use deltaflow_quorum::{ClusterLayout, Witness, Witnesses};
use deltaflow_wire::ClusterId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Address, NodeName, NodeRole, Security};

/// A cluster's configuration, from a TOML file or from flags that have the same names as the file's keys.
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
    /// How much memory each worker and gateway uses. State that doesn't fit goes to disk [default: half its machine's].
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "in_bytes")]
    pub memory: Option<ByteSize>,
    /// The time between ticks. Each costs every worker something, however few rows it brings [default: 50].
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u64>,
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
        let per_replica = self.processes_per_replica();
        ensure!(
            (1..=MAX_PROCESSES_PER_REPLICA).contains(&per_replica),
            "a replica has 1 to {MAX_PROCESSES_PER_REPLICA} processes"
        );
        ensure!(self.root_shards.unwrap_or(0) < self.shards(), "some of the `shards` must not be `root-shards`");
        let min_count = per_replica * self.shards() + self.draining.unwrap_or(0);
        ensure!(
            self.workers.len() >= min_count,
            "the cluster needs at least {min_count} `workers`, to form a replica in each shard"
        );
        ensure!(self.tick_ms.is_none_or(|tick| TICKS_MS.contains(&tick)), "`tick-ms` must be in {TICKS_MS:?}");
        ensure!(self.threads != Some(0), "a worker needs at least one thread");
        ensure!(self.nodes().map(|(_, address)| address).all_unique(), "two nodes have the same address");
        Ok(())
    }

    /// Fails if traffic between nodes would be exposed to the network, unless the operator has allowed that.
    pub fn check_exposure(&self) -> Result<()> {
        self.nodes().try_for_each(|(_, address)| self.security.check_node(&address.host))?;
        self.etcd_urls.iter().try_for_each(|url| self.security.check_url(url))
    }

    /// Fails unless running nodes can switch from this configuration to `next`.
    pub fn check_change(&self, next: &Self) -> Result<()> {
        next.check()?;
        ensure!(self.name == next.name, "a cluster's `name` can't change");
        next.check_layout(&self.layout())?;
        let are_in_place = self.workers.iter().zip(&next.workers).all(|(now, next)| now == next);
        ensure!(are_in_place, "workers can be added and removed only at the end of their list");
        Ok(())
    }

    /// The number of shards, root shards included.
    pub fn shards(&self) -> usize {
        self.shards.unwrap_or(1)
    }

    /// The id with which nodes greet each other. It covers the name and the layout.
    pub fn id(&self) -> ClusterId {
        self.layout().cluster_id(&self.name)
    }

    /// The part of the configuration that the cluster's log records, and that every node must agree on.
    pub fn layout(&self) -> ClusterLayout {
        let listed = |addresses: &[Address]| Vec::from_iter(addresses.iter().map(Address::first));
        let mut witnesses = listed(self.addresses(self.witness_role()));
        witnesses.truncate(Witnesses::COUNT);
        ClusterLayout {
            shards: self.shards(),
            root_shards: self.root_shards.unwrap_or(0),
            stores: listed(&self.stores),
            bucket: self.bucket.clone(),
            witnesses,
            etcd: listed(&self.etcd),
        }
    }

    /// Fails, with the keys that differ and what to do, unless this configuration has the `recorded` layout.
    pub fn check_layout(&self, recorded: &ClusterLayout) -> Result<()> {
        let outcome = self.layout().check_against(recorded);
        outcome.map_err(|error| anyhow!("{}\nhint: {}", error.message, error.hint.unwrap_or_default()))
    }

    /// How many workers form one replica.
    pub fn processes_per_replica(&self) -> usize {
        self.processes_per_replica.unwrap_or(1)
    }

    /// The name and address of every node, ordered by role and then by number.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeName, &Address)> {
        NodeRole::value_variants().iter().flat_map(|&role| {
            self.addresses(role).iter().enumerate().map(move |(number, address)| (NodeName { role, number }, address))
        })
    }

    /// The address of the node with this `name`. Fails if the cluster has no such node.
    pub fn address(&self, name: NodeName) -> Result<&Address> {
        self.addresses(name.role).get(name.number).with_context(|| format!("this cluster has no node named {name}"))
    }

    /// The role whose first three nodes are also the witnesses of the log's ticks.
    pub fn witness_role(&self) -> NodeRole {
        if self.bucket.is_some() { NodeRole::Sequencer } else { NodeRole::Store }
    }

    /// The `host:port` of each witness.
    pub fn witness_addresses(&self) -> [String; Witnesses::COUNT] {
        std::array::from_fn(|number| self.addresses(self.witness_role())[number].second())
    }

    /// The client URLs of the cluster's own etcd nodes, or of the operator's etcd if it has none.
    pub fn etcd_client_urls(&self) -> Vec<String> {
        let scheme = if self.security.tls.is_some() { "https" } else { "http" };
        self.etcd.iter().map(|member| format!("{scheme}://{}", member.first())).chain(self.etcd_urls.clone()).collect()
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

/// Writes a size as an exact number of bytes, since its default form is rounded.
fn in_bytes<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.0).serialize(serializer)
}
