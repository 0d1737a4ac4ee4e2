//! The definitions of Kafka sources and sinks.
//!
//! Invariant: a definition holds the names of secrets, and never their values. The catalog can therefore be shown,
//! logged and backed up without redaction.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A connector's permanent id. A connector that is dropped and created again gets a new id, and so new offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectorId(pub u64);

/// Connects a Kafka topic to a table or a view. It refers to those by name, so it survives when they are altered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    /// The id under which the log stores the connector's offsets.
    pub id: ConnectorId,
    /// The name in SQL, which is unique among connectors.
    pub name: String,
    /// The Kafka topic that is read or written.
    pub topic: String,
    /// The Kafka cluster that has the topic.
    pub brokers: Brokers,
    /// Whether this is a source or a sink, with the settings for that kind.
    pub flow: Flow,
    /// Whether an administrator has stopped the connector for now.
    pub paused: bool,
}

/// The direction in which a connector moves data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// From a topic into a table.
    Source(Inflow),
    /// From a view into a topic.
    Sink(Outflow),
}

/// A [`Flow`] without its settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectorKind {
    /// A connector that reads a topic.
    Source,
    /// A connector that writes a topic.
    Sink,
}

/// The settings of a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inflow {
    /// The name of the table that receives the records.
    pub table: String,
    /// The name of the dead-letter table, which receives the records that do not fit `table`.
    pub refused: String,
    /// The format of each record's value.
    pub envelope: Envelope,
    /// Whether to skip the records that the topic already holds when the source first connects.
    pub starts_at_end: bool,
    /// The units per second of a number in a timestamp column, such as 1000 for milliseconds. `None` refuses numbers.
    pub epoch_unit: Option<u32>,
}

/// The format of a source record's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// A JSON object that holds one row.
    Json,
    /// A Debezium event that describes a change to one row.
    Debezium,
}

/// The settings of a sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outflow {
    /// The name of the materialized view whose changes are written.
    pub view: String,
    /// The columns that make up each record's key, and so choose its partition.
    pub key: Vec<String>,
}

/// How to reach a Kafka cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brokers {
    /// A comma-separated list of `host:port`.
    pub addresses: String,
    /// Whether connections are encrypted.
    pub tls: bool,
    /// The certificate authority to trust, in PEM. `None` trusts the system's authorities.
    pub tls_authority: Option<String>,
    /// The client certificate for mutual TLS, in PEM.
    pub tls_certificate: Option<String>,
    /// The private key of the client certificate.
    pub tls_key: Option<Secret>,
    /// The name of the SASL mechanism, such as `PLAIN`, if SASL is used.
    pub sasl_mechanism: Option<String>,
    /// The user name for SASL.
    pub username: Option<String>,
    /// The password for SASL.
    pub password: Option<Secret>,
}

/// The name of a secret. Only the gateways' environment holds its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl Connector {
    /// Whether the connector is a source or a sink.
    pub fn kind(&self) -> ConnectorKind {
        match self.flow {
            Flow::Source(_) => ConnectorKind::Source,
            Flow::Sink(_) => ConnectorKind::Sink,
        }
    }

    /// The names of the tables that a source writes, or of the view that a sink reads.
    pub fn dependencies(&self) -> Vec<&str> {
        match &self.flow {
            Flow::Source(inflow) => vec![&inflow.table, &inflow.refused],
            Flow::Sink(outflow) => vec![&outflow.view],
        }
    }
}

impl Secret {
    /// The environment variable that holds the secret. The fixed prefix stops SQL from sending any other variable to a
    /// broker.
    pub fn variable(&self) -> String {
        format!("DELTAFLOW_SECRET_{}", self.0.to_ascii_uppercase())
    }

    /// The variable that lists the brokers to which this secret may be sent.
    pub fn brokers_variable(&self) -> String {
        format!("DELTAFLOW_BROKERS_FOR_{}", self.0.to_ascii_uppercase())
    }
}

impl fmt::Display for ConnectorKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Source => "source",
            Self::Sink => "sink",
        })
    }
}
