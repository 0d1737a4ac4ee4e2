//! The names and addresses of nodes.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use clap::ValueEnum;
use deltaflow_quorum::etcd::MemberAddress;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The job that a node does in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// Serves clients over HTTP and the PostgreSQL protocol.
    Gateway,
    /// Runs a member of etcd, which orders the log's ticks.
    Etcd,
    /// Stores the log's segments.
    Store,
    /// Gives stamps to batches, while it is the active sequencer.
    Sequencer,
    /// Maintains views as part of a replica, or waits as a spare.
    Worker,
}

/// A node's name, such as `worker-0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeName {
    /// The job that the node does.
    pub role: NodeRole,
    /// The node's position, from zero, in the configuration's list for its role.
    pub number: usize,
}

/// A node's address, written `HOST:PORT`. The node listens on that port and on the two after it.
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
    /// A host name or an IP address.
    pub host: String,
    /// The first of the node's ports.
    pub port: u16,
}

impl Address {
    /// How many consecutive ports a node takes.
    pub const PORTS: u16 = 3;

    /// The `host:port` of the node's main service.
    pub fn first(&self) -> String {
        self.to_string()
    }

    /// The `host:port` of the node's second service.
    pub fn second(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    /// The `host:port` at which the node answers health checks.
    pub fn health(&self) -> String {
        format!("{}:{}", self.host, self.port + 2)
    }

    /// The same ports at another host.
    pub fn at(&self, ip: IpAddr) -> Self {
        let host = if ip.is_ipv6() { format!("[{ip}]") } else { ip.to_string() };
        Self { host, port: self.port }
    }

    /// The client and peer addresses of an etcd node at this address.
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
            Some(Self { role: NodeRole::from_str(role, false).ok()?, number: number.parse().ok()? })
        };
        let roles = NodeRole::value_variants().iter().format(", ");
        let hint = || format!("{text:?} is not a node's name, which is a role ({roles}) and a number, as in worker-0");
        text.split_once('-').and_then(parse).ok_or_else(hint)
    }
}

impl fmt::Display for NodeRole {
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

/// Makes files store a value as the same text that the command line takes.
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
