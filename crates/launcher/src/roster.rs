//! Who is in a cluster, and where. Every node is given the same roster.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use deltaflow_quorum::Witnesses;
use deltaflow_quorum::etcd::MemberAddress;
use deltaflow_wire::ClusterId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The flags have the names of the TOML file's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Roster {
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
    /// The nodes that give stamps, one at a time. With a bucket there must be three.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub sequencers: Vec<Address>,
    /// The nodes that clients talk to.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub gateways: Vec<Address>,
    /// The nodes that maintain the views. They form a cell and its twin, and the rest are spares.
    #[arg(long, value_delimiter = ',', value_name = "ADDRS")]
    pub workers: Vec<Address>,
    /// How many workers make a cell [default: 1].
    #[arg(long, value_name = "N")]
    pub processes_per_cell: Option<usize>,
    /// How many threads each worker runs. Set it if their machines differ [default: by the machine's cores].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// How much of the views' state each worker keeps in memory. The rest goes to disk [default: half its machine's].
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "in_bytes")]
    pub memory: Option<ByteSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Etcd,
    Store,
    Sequencer,
    Worker,
}

/// A role, and a place in the roster's list for that role: `worker-0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeName {
    pub role: Role,
    pub number: usize,
}

/// `HOST:PORT`. The node listens on that port and on the two after it.
///
/// | role      | first   | second   | third  |
/// | --------- | ------- | -------- | ------ |
/// | gateway   | HTTP    | Postgres | health |
/// | etcd      | clients | peers    |        |
/// | store     | blobs   | witness  | health |
/// | sequencer | notices | witness  | health |
/// | worker    | control | exchange | health |
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Roster {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("{} does not describe a cluster", path.display()))
    }

    pub fn check(&self) -> Result<()> {
        ensure!(!self.name.is_empty(), "the cluster needs a `name`");
        ensure!(self.etcd.is_empty() != self.etcd_urls.is_empty(), "give either `etcd` nodes or `etcd-urls`");
        ensure!(matches!(self.etcd.len(), 0 | 3), "etcd takes three nodes");
        ensure!(self.stores.is_empty() == self.bucket.is_some(), "give either `stores` or a `bucket`");
        let witnesses = self.addresses(self.witness_role());
        ensure!(witnesses.len() >= Witnesses::COUNT, "this cluster needs at least three {}s", self.witness_role());
        ensure!(!self.sequencers.is_empty(), "the cluster needs `sequencers`");
        ensure!(!self.gateways.is_empty(), "the cluster needs `gateways`");
        let per_cell = self.processes_per_cell();
        ensure!(
            (1..=MOST_PROCESSES_PER_CELL).contains(&per_cell),
            "a cell has 1 to {MOST_PROCESSES_PER_CELL} processes"
        );
        ensure!(self.workers.len() >= per_cell, "the cluster needs at least {per_cell} `workers`, to form a cell");
        ensure!(self.threads != Some(0), "a worker needs at least one thread");
        ensure!(self.nodes().map(|(_, address)| address).all_unique(), "two nodes have the same address");
        Ok(())
    }

    pub fn id(&self) -> ClusterId {
        ClusterId::named(&self.name)
    }

    pub fn processes_per_cell(&self) -> usize {
        self.processes_per_cell.unwrap_or(1)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeName, &Address)> {
        Role::value_variants().iter().flat_map(|&role| {
            self.addresses(role).iter().enumerate().map(move |(number, address)| (NodeName { role, number }, address))
        })
    }

    pub fn address(&self, name: NodeName) -> Result<&Address> {
        self.addresses(name.role).get(name.number).with_context(|| format!("this cluster has no node named {name}"))
    }

    /// The first three nodes of this role are also the witnesses of the log's ticks.
    pub fn witness_role(&self) -> Role {
        if self.bucket.is_some() { Role::Sequencer } else { Role::Store }
    }

    pub fn witness_addresses(&self) -> [String; Witnesses::COUNT] {
        std::array::from_fn(|number| self.addresses(self.witness_role())[number].second())
    }

    /// Of our own etcd nodes or of the user's, whichever there are.
    pub fn etcd_client_urls(&self) -> Vec<String> {
        self.etcd.iter().map(|member| format!("http://{}", member.first())).chain(self.etcd_urls.clone()).collect()
    }

    fn addresses(&self, role: Role) -> &[Address] {
        match role {
            Role::Gateway => &self.gateways,
            Role::Etcd => &self.etcd,
            Role::Store => &self.stores,
            Role::Sequencer => &self.sequencers,
            Role::Worker => &self.workers,
        }
    }
}

/// Beyond this, a cell spends its ticks on keeping its processes in step.
pub(crate) const MOST_PROCESSES_PER_CELL: usize = 16;

impl Address {
    pub const PORTS: u16 = 3;

    pub fn first(&self) -> String {
        self.to_string()
    }

    pub fn second(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    pub fn health(&self) -> String {
        format!("{}:{}", self.host, self.port + 2)
    }

    pub fn as_etcd_member(&self) -> MemberAddress {
        MemberAddress { client: self.first(), peer: self.second() }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed =
            text.rsplit_once(':').and_then(|(host, port)| Some(Self { host: host.into(), port: port.parse().ok()? }));
        parsed
            .filter(|address| !address.host.is_empty() && (1..=u16::MAX - Self::PORTS).contains(&address.port))
            .ok_or_else(|| format!("{text:?} is not of the form HOST:PORT"))
    }
}

impl FromStr for NodeName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(role, number): (&str, &str)| {
            Some(Self { role: Role::from_str(role, false).ok()?, number: number.parse().ok()? })
        };
        let roles = Role::value_variants().iter().format(", ");
        let hint = || format!("{text:?} is not a node's name, which is a role ({roles}) and a number, as in worker-0");
        text.split_once('-').and_then(parse).ok_or_else(hint)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no role is hidden").get_name())
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role, self.number))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}:{}", self.host, self.port))
    }
}

/// Has files spell a value as the command line does.
macro_rules! stored_as_text {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(value: $name) -> Self {
                value.to_string()
            }
        }
    )*};
}

stored_as_text!(Address, NodeName);

/// A size would otherwise be written rounded.
fn in_bytes<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.0).serialize(serializer)
}
