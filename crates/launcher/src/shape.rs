//! Divides a number of processes among the roles, so that the cluster can lose any one of them.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use deltaflow_quorum::Witnesses;
use itertools::Itertools;

use crate::config::MAX_PROCESSES_PER_REPLICA;
use crate::machine::{LEAST_MEMORY, usual_memory};
use crate::sizing::{self, PAIR};
use crate::zones::Placer;
use crate::{Address, ClusterConfig, ClusterZone, Security, WorkerPool};

const ETCD_MEMBERS: usize = 3;
const STORES: usize = 3;

/// How a new cluster is laid out. One that exists keeps the shape that it has.
#[derive(Clone, Debug, clap::Args)]
pub struct ClusterShape {
    /// How many processes to run [default: the fewest that can lose one].
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// The first gateway's HTTP port. Each node takes three ports, counting up from this one.
    #[arg(long, value_name = "PORT", default_value_t = 7070)]
    pub base_port: u16,
    /// Gives each node a network namespace and an address of its own. Needs root and `ip`.
    #[arg(long)]
    pub isolate: bool,
    /// Spreads the nodes over three or more similar machines. Run the same command on each, and it starts its own.
    #[arg(long, value_delimiter = ',', value_name = "HOSTS", requires = "name", conflicts_with = "isolate")]
    pub machines: Vec<String>,
    /// Puts the workers on these machines instead.
    #[arg(long, value_delimiter = ',', value_name = "HOSTS", requires = "machines")]
    pub worker_machines: Vec<String>,
    /// A zone and its machines. Give it for each of three or more zones, and the nodes are placed so that any one can be
    /// lost. Names alone make zones on this machine, for trying that out.
    #[arg(long = "zone", value_name = "NAME=HOSTS")]
    pub zones: Vec<ClusterZone>,
    /// Tells this cluster's nodes and data from any other's. Never use a name twice [default: a random one].
    #[arg(long)]
    pub name: Option<String>,
    /// How many of the nodes are gateways.
    #[arg(long, value_name = "N", default_value_t = PAIR)]
    pub gateways: usize,
    /// How many of the nodes are stores.
    #[arg(long, value_name = "N", default_value_t = STORES)]
    pub stores: usize,
    /// The number of shards [default: one for every nine workers].
    #[arg(long, value_name = "N")]
    pub shards: Option<usize>,
    /// How many of the shards are root shards, which hold no tables and merge the others' results [default: a fifth, if
    /// over 16].
    #[arg(long, value_name = "N")]
    pub root_shards: Option<usize>,
    /// How many workers make a replica [default: as many as leave each shard two replicas and a spare].
    #[arg(long, value_name = "N")]
    pub processes_per_replica: Option<usize>,
    /// How many threads each worker runs [default: by the cores of its machine, and how many share them].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// How much memory each worker, gateway and sequencer uses. State that doesn't fit goes to disk [default: so that the replicas have half the machine's].
    #[arg(long, value_name = "SIZE", value_parser = crate::parse_memory)]
    pub memory: Option<ByteSize>,
    /// How soon 99 rows in 100 should be in the views. A shorter time takes more CPU [default: 250].
    #[arg(long, value_name = "MS", conflicts_with = "tick_ms")]
    pub freshness_ms: Option<u64>,
    /// A fixed time between ticks [default: none, unless the workers are too many for the cores].
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u64>,
    /// The client URLs of an etcd that you run yourself, in place of three nodes.
    #[arg(long, value_delimiter = ',', value_name = "URLS")]
    pub etcd_urls: Vec<String>,
    /// An S3 bucket in place of the stores, as s3://BUCKET/PREFIX. The AWS_* variables say how to reach it.
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    /// Starts from a backup: the latest in a folder or under s3://BUCKET/PREFIX, or with @TIME, that of a stamp or a time.
    /// Given a surviving store's folder or a log's bucket instead, it salvages all that is whole there.
    #[arg(long, value_name = "PLACE")]
    pub restore: Option<String>,
    /// Keeps the backup's tokens, although some may have been revoked since. Otherwise a restore revokes them all.
    #[arg(long, requires = "restore")]
    pub keep_tokens: bool,
    /// The settings of its continuous backup.
    #[command(flatten)]
    pub backup: crate::BackupConfig,
    /// The security settings of the new cluster.
    #[command(flatten)]
    pub security: Security,
}

/// How a cluster's workers change. It keeps its shards, and their replicas grow or shrink.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Resize {
    /// How many processes to run from now on.
    #[arg(long, value_name = "N")]
    pub nodes: usize,
    /// Where the new workers go [default: beside the old].
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    pub worker_machines: Vec<String>,
    /// How many workers make a replica [default: the same share of its shard as before].
    #[arg(long, value_name = "N")]
    pub processes_per_replica: Option<usize>,
}

impl ClusterShape {
    /// The certificates' folder as an absolute path, since nodes may be restarted from any working directory.
    pub(crate) fn tls(&self) -> Result<Option<PathBuf>> {
        Ok(self.security.tls.as_deref().map(std::path::absolute).transpose()?)
    }

    /// The backup's location, with a folder as an absolute path, since nodes may be restarted from any working
    /// directory.
    pub(crate) fn restore(&self) -> Result<Option<String>> {
        match &self.restore {
            Some(folder) if !folder.contains("://") => Ok(Some(std::path::absolute(folder)?.display().to_string())),
            other => Ok(other.clone()),
        }
    }

    /// Whether the flags name the machines, so that there may be others than this one.
    pub(crate) fn names_machines(&self) -> bool {
        !self.machines.is_empty() || self.zones.iter().any(|zone| !zone.hosts.is_empty())
    }

    /// A configuration that has only the zones. On one machine, each has a loopback address.
    fn zoned(&self) -> Result<ClusterConfig> {
        let mut zones = self.zones.clone();
        if self.names_machines() {
            ensure!(self.name.is_some() && !self.isolate, "zones with machines need --name, and rule out --isolate");
        } else {
            (2..).zip(&mut zones).for_each(|(number, zone)| zone.hosts = [format!("127.0.0.{number}")].into());
        }
        ClusterConfig::default().with_zones(&zones)
    }

    /// Builds the configuration of a new cluster. Unless there are `machines`, `host` gives the address of each node in
    /// turn, gateways first.
    pub(crate) fn config(&self, name: String, cores: usize, host: impl Fn(usize) -> String) -> Result<ClusterConfig> {
        // The roles other than workers have fixed sizes.
        let etcd = if self.etcd_urls.is_empty() { ETCD_MEMBERS } else { 0 };
        let (stores, sequencers) = if self.bucket.is_none() { (self.stores, PAIR) } else { (0, Witnesses::COUNT) };
        let gateways = self.gateways;
        ensure!(gateways >= PAIR, "with fewer than {PAIR} gateways the cluster could not lose one");
        let mut zoned = self.zoned()?;
        let in_zones = Vec::from_iter(zoned.zones.iter().flat_map(|zone| zone.hosts.clone()));
        let hosts = if self.machines.is_empty() { &in_zones } else { &self.machines };
        let worker_machines = if self.worker_machines.is_empty() { hosts } else { &self.worker_machines };
        if !self.machines.is_empty() && self.zones.is_empty() {
            let min_count = etcd.max(stores).max(sequencers);
            ensure!(
                self.machines.iter().unique().count() >= min_count,
                "to lose any machine it needs {min_count} of them"
            );
            ensure!(
                worker_machines.iter().unique().count() >= PAIR,
                "two replicas need {PAIR} machines for their workers"
            );
        }

        // The remaining nodes are workers. Their number decides the shards and the size of a replica, unless flags do.
        let others = etcd + stores + sequencers + gateways;
        let min_workers = PAIR * self.processes_per_replica.unwrap_or(1) * self.shards.unwrap_or(1);
        let min_count = others + min_workers;
        let nodes = self.nodes.unwrap_or(min_count);
        ensure!(
            nodes >= min_count,
            "{nodes} nodes are too few: to carry on without any one of them this cluster needs {min_count} ({etcd} for \
             etcd, {stores} stores, {sequencers} sequencers, {gateways} gateways and {min_workers} workers)\n\
             hint: `deltaflow serve` runs everything in one process."
        );
        let workers = nodes - others;
        let machines = if self.names_machines() { worker_machines.len() } else { 1 };
        let shards = self.shards.unwrap_or_else(|| sizing::shards(workers, self.processes_per_replica)).max(1);
        let per_replica =
            self.processes_per_replica.unwrap_or_else(|| sizing::processes_per_replica(workers / shards, machines));
        let mut active = (PAIR * per_replica.max(1) * shards).div_ceil(machines);

        let usual_host = |node: usize| match node.checked_sub(others) {
            _ if self.machines.is_empty() => host(node),
            None => self.machines[node % self.machines.len()].clone(),
            Some(worker) => sizing::machine_of(worker, shards, worker_machines).clone(),
        };
        let mut addresses = addresses(0..nodes, self.base_port, usual_host)?;
        if !self.zones.is_empty() {
            let mut placer = Placer::new(&zoned, hosts)?;
            let mut first = 0;
            for count in [gateways, etcd, stores, sequencers] {
                placer.spread(&mut addresses[first..first + count]);
                first += count;
            }
            let mut pool = WorkerPool {
                workers: addresses.split_off(others),
                shards: Some(shards),
                processes_per_replica: Some(per_replica),
                ..WorkerPool::default()
            };
            Placer::new(&zoned, worker_machines)?.spread_workers(&mut pool, 0);
            if self.names_machines() {
                // The replicas of a few shards leave some machines to the spares.
                let in_replicas = pool.workers.iter().take(PAIR * per_replica * shards);
                active = in_replicas.counts_by(|worker| &worker.host).into_values().fold(active, usize::max);
            }
            addresses.append(&mut pool.workers);
            zoned.isolate_in_zones(&mut addresses, |node| self.isolate.then(|| host(node)));
        }
        let mut addresses = addresses.into_iter();
        let mut take = |count| addresses.by_ref().take(count).collect();
        let config = ClusterConfig {
            name,
            gateways: take(gateways),
            etcd: take(etcd),
            stores: take(stores),
            sequencers: take(sequencers),
            workers: take(workers),
            etcd_urls: self.etcd_urls.clone(),
            bucket: self.bucket.clone(),
            restore: self.restore()?,
            keep_tokens: self.keep_tokens,
            backup: self.backup.absolute()?,
            plain_links: self.security.insecure,
            // Isolated nodes are on a bridge that leads nowhere but to this machine.
            security: Security {
                tls: self.tls()?,
                insecure: self.security.insecure || self.isolate,
                ..self.security.clone()
            },
            shards: Some(shards),
            root_shards: self.root_shards.or_else(|| sizing::root_shards(shards)),
            draining: None,
            processes_per_replica: Some(per_replica),
            threads: Some(self.threads.unwrap_or_else(|| sizing::threads(cores, active, machines, shards))),
            memory: Some(self.memory.unwrap_or_else(|| ByteSize(usual_memory().0 / active as u64).max(LEAST_MEMORY))),
            freshness_ms: self.freshness_ms,
            tick_ms: self
                .tick_ms
                .or_else(|| sizing::tick_ms(cores, active, shards).filter(|_| self.freshness_ms.is_none())),
            ..zoned
        };
        config.check().map(|()| config)
    }
}

impl Resize {
    /// The configuration for the time while the replicas change shape: workers that are to leave are still listed, as
    /// draining. `host` gives the address of each new worker in turn, if they are to have addresses of their own.
    pub(crate) fn config(&self, old: &ClusterConfig, host: impl Fn(usize) -> Option<String>) -> Result<ClusterConfig> {
        ensure!(old.standby.is_none(), "the shards are being changed; run `deltaflow cluster reshard` again first");
        let nodes = old.nodes().count();
        let shards = old.shards();
        let others = nodes - old.workers.len();
        let before = old.workers.len() - old.draining.unwrap_or(0);
        let after = self.nodes.saturating_sub(others);
        let in_proportion = old.processes_per_replica() * (after / shards) / (before / shards);
        let per_replica = self.processes_per_replica.unwrap_or(in_proportion.clamp(1, MAX_PROCESSES_PER_REPLICA));
        let min_count = others + PAIR * per_replica * shards;
        ensure!(
            self.nodes >= min_count,
            "{} nodes are too few: for each shard to have two replicas it needs {min_count}",
            self.nodes
        );

        let usual_host = |new: usize| match old.workers.len() + new {
            worker if !self.worker_machines.is_empty() => {
                sizing::machine_of(worker, shards, &self.worker_machines).clone()
            }
            worker => host(new).unwrap_or_else(|| old.workers[worker % before.min(PAIR * shards)].host.clone()),
        };
        let mut config = old.clone();
        config.processes_per_replica = Some(per_replica);
        let mut pool = config.serving_pool();
        pool.workers.extend(old.free_addresses(self.nodes.saturating_sub(nodes), usual_host)?);
        config.place_in_zones(&mut pool, old.workers.len(), &self.worker_machines, host)?;
        if pool.workers.len() > old.workers.len() {
            config.additions = Some(old.additions.unwrap_or(0) + 1);
        }
        config.workers = pool.workers;
        config.draining = Some(config.workers.len() - after).filter(|&draining| draining > 0);
        old.check_change(&config).map(|()| config)
    }
}

fn addresses(nodes: Range<usize>, first_port: u16, host: impl Fn(usize) -> String) -> Result<Vec<Address>> {
    let ports = u16::try_from(nodes.len()).ok().and_then(|nodes| nodes.checked_mul(Address::PORTS));
    let end = ports.and_then(|ports| first_port.checked_add(ports)).context("the nodes' ports would run past 65535")?;
    let ports = (first_port..end).step_by(Address::PORTS.into());
    Ok(nodes.zip(ports).map(|(node, port)| Address { host: host(node), port }).collect())
}
