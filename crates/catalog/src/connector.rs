//! Sources and sinks, as the catalog holds them.
//!
//! Invariant: no secret is in here, only its name. So the catalog may be shown, logged and backed up as it is.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names a connector for good: one that is dropped and made again gets a new id, and starts afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectorId(pub u64);

/// Ties a Kafka topic to a table or a view. Those are given by name, so a connector outlives their being altered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    pub id: ConnectorId,
    pub name: String,
    pub topic: String,
    pub brokers: Brokers,
    pub flow: Flow,
    pub paused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    Source(Inflow),
    Sink(Outflow),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectorKind {
    Source,
    Sink,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inflow {
    pub table: String,
    /// The table for the records that `table` can't take.
    pub refused: String,
    pub envelope: Envelope,
    /// Passes over what the topic holds when the source first reaches it.
    pub starts_at_end: bool,
    /// What a number stands for in a timestamp column, as a count to the second. Without it, a number is refused.
    pub epoch_unit: Option<u32>,
}

/// What a record's value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// A row.
    Json,
    /// A change to a row.
    Debezium,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outflow {
    pub view: String,
    /// The columns that make up each record's key, and so choose its partition.
    pub key: Vec<String>,
}

/// How to reach a Kafka cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brokers {
    /// A list of `host:port`, with commas.
    pub addresses: String,
    pub tls: bool,
    /// In PEM, as is the next. Without it, the system's authorities are trusted.
    pub tls_authority: Option<String>,
    pub tls_certificate: Option<String>,
    pub tls_key: Option<Secret>,
    pub sasl_mechanism: Option<String>,
    pub username: Option<String>,
    pub password: Option<Secret>,
}

/// The name of a value that only the gateways' environment holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl Connector {
    pub fn kind(&self) -> ConnectorKind {
        match self.flow {
            Flow::Source(_) => ConnectorKind::Source,
            Flow::Sink(_) => ConnectorKind::Sink,
        }
    }

    /// The names of the tables that it writes, or of the view that it reads.
    pub fn dependencies(&self) -> Vec<&str> {
        match &self.flow {
            Flow::Source(inflow) => vec![&inflow.table, &inflow.refused],
            Flow::Sink(outflow) => vec![&outflow.view],
        }
    }
}

impl Secret {
    /// The prefix keeps SQL from sending any other variable to a broker of its choice.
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
