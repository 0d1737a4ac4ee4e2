//! Divides a number of processes among the roles, so that the cluster can lose any one of them.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use deltaflow_quorum::Witnesses;

use crate::machine::usual_memory;
use crate::roster::MOST_PROCESSES_PER_CELL;
use crate::{Address, Roster};

const ETCD_MEMBERS: usize = 3;
const STORES: usize = 3;
/// Of whatever needs no quorum.
const PAIR: usize = 2;
const MOST_THREADS_PER_CELL: usize = 8;

/// How a new cluster is laid out. One that exists keeps the shape that it has.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// How many processes to run [default: the fewest that can lose one].
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// The first gateway's HTTP port. Each node takes three ports, counting up from this one.
    #[arg(long, value_name = "PORT", default_value_t = 7070)]
    pub base_port: u16,
    /// Gives each node a network namespace and an address of its own. Needs root and `ip`.
    #[arg(long)]
    pub isolate: bool,
    /// How many of the nodes are gateways.
    #[arg(long, value_name = "N", default_value_t = PAIR)]
    pub gateways: usize,
    /// How many workers make a cell [default: as many as leave a twin and a spare].
    #[arg(long, value_name = "N")]
    pub processes_per_cell: Option<usize>,
    /// How many threads each worker runs [default: so that each cell has a quarter of the cores].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// How much of the views' state each worker keeps in memory [default: so that the cells have half the machine's].
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// The client URLs of an etcd that you run yourself, in place of three nodes.
    #[arg(long, value_delimiter = ',', value_name = "URLS")]
    pub etcd_urls: Vec<String>,
    /// An S3 bucket in place of the stores, as s3://BUCKET/PREFIX. The AWS_* variables say how to reach it.
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
}

impl Shape {
    /// `host` gives the address of each node in turn, gateways first.
    pub(crate) fn roster(&self, name: String, cores: usize, host: impl Fn(usize) -> String) -> Result<Roster> {
        let etcd = if self.etcd_urls.is_empty() { ETCD_MEMBERS } else { 0 };
        let (stores, sequencers) = if self.bucket.is_none() { (STORES, PAIR) } else { (0, Witnesses::COUNT) };
        let gateways = self.gateways;
        ensure!(gateways >= PAIR, "with fewer than {PAIR} gateways the cluster could not lose one");

        let others = etcd + stores + sequencers + gateways;
        let fewest_workers = PAIR * self.processes_per_cell.unwrap_or(1);
        let fewest = others + fewest_workers;
        let nodes = self.nodes.unwrap_or(fewest);
        ensure!(
            nodes >= fewest,
            "{nodes} nodes are too few: to carry on without any one of them this cluster needs {fewest} ({etcd} for \
             etcd, {stores} stores, {sequencers} sequencers, {gateways} gateways and {fewest_workers} workers)\n\
             hint: `deltaflow serve` runs everything in one process."
        );
        let workers = nodes - others;
        let per_cell = self.processes_per_cell.unwrap_or(((workers - 1) / PAIR).clamp(1, MOST_PROCESSES_PER_CELL));
        let threads = self.threads.unwrap_or(((cores / 4).min(MOST_THREADS_PER_CELL) / per_cell.max(1)).max(1));
        let memory = self.memory.unwrap_or_else(|| ByteSize(usual_memory().0 / (PAIR * per_cell.max(1)) as u64));

        let ports = u16::try_from(nodes).ok().and_then(|nodes| nodes.checked_mul(Address::PORTS));
        ports.and_then(|ports| self.base_port.checked_add(ports)).context("the nodes' ports would run past 65535")?;
        let mut addresses =
            (0..nodes).map(|node| Address { host: host(node), port: self.base_port + node as u16 * Address::PORTS });
        let mut take = |count| addresses.by_ref().take(count).collect();
        let roster = Roster {
            name,
            gateways: take(gateways),
            etcd: take(etcd),
            stores: take(stores),
            sequencers: take(sequencers),
            workers: take(workers),
            etcd_urls: self.etcd_urls.clone(),
            bucket: self.bucket.clone(),
            processes_per_cell: Some(per_cell),
            threads: Some(threads),
            memory: Some(memory),
        };
        roster.check().map(|()| roster)
    }
}
