//! What a node is called, and where it listens.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use deltaflow_quorum::etcd::MemberAddress;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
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
    pub role: NodeRole,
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
