//! The definitions of sources and sinks.
//!
//! Invariant: a definition holds the names of secrets, and never their values. The catalog can therefore be shown,
//! logged and backed up without redaction.

use std::fmt;

use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_scalar::text::DateOrder;
use serde::{Deserialize, Serialize};

use crate::{Archive, PostgresInflow, TableSink, split_name};

/// A connector's permanent id. A connector that is dropped and created again gets a new id, and so new offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectorId(pub u64);

/// Connects another system to tables or views. It refers to those by name, so it survives when they are altered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    /// The id under which the log stores the connector's offsets.
    pub id: ConnectorId,
    /// The name in SQL, which is unique among connectors.
    pub name: String,
    /// The Kafka topic or the PostgreSQL database that is read or written.
    pub resource: String,
    /// The servers that have the resource.
    pub endpoint: ConnectorEndpoint,
    /// Whether this is a source or a sink, with the settings for that kind.
    pub flow: Flow,
    /// Whether an administrator has stopped the connector for now.
    pub paused: bool,
}

/// The kind of system that a connector talks to, and the direction in which it moves data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// From a topic into a table.
    KafkaSource(Inflow),
    /// From a view into a topic.
    KafkaSink(Outflow),
    /// From the tables of a publication into tables.
    PostgresSource(PostgresInflow),
    /// From views into the tables of a schema.
    PostgresSink(PostgresOutflow),
    /// From the sealed windows of a view into a table of our own.
    Archive(Archive),
    /// From any view into a keyed table of our own.
    TableSink(TableSink),
}

/// The direction of a [`Flow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectorKind {
    /// A connector that reads from another system.
    Source,
    /// A connector that writes to another system.
    Sink,
}

/// The settings of a Kafka source.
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
    /// The order of the numbers in a date such as `03.01.2027`. `None` refuses a date that has several meanings.
    pub date_order: Option<DateOrder>,
    /// Whether the user has said that the table behind Debezium has `REPLICA IDENTITY FULL`.
    pub has_full_identity: bool,
    /// Whether the user has said that Debezium's converter sends a null as null, and not as its column's default.
    pub keeps_nulls: bool,
    /// Whether the source goes on, and only notes it among the refused records, when its table may have become wrong.
    pub may_diverge: bool,
    /// Whether a source of Debezium's events stops unless it has evidence that its table equals the one upstream.
    pub needs_evidence: bool,
    /// When the user last announced a snapshot of Debezium's that is to replace the table's rows.
    pub resnapshot_at: Option<CommitTime>,
}

impl Inflow {
    /// Whether the source keeps its table equal to the one behind Debezium, or else stops. `None` for another format.
    pub fn is_exact(&self) -> Option<bool> {
        (self.envelope == Envelope::Debezium).then_some(self.needs_evidence && !self.may_diverge)
    }
}

/// The format of a source record's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// An object that holds one row.
    Json,
    /// A Debezium event that describes a change to one row.
    Debezium,
}

/// The settings of a Kafka sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outflow {
    /// The name of the materialized view whose changes are written.
    pub view: String,
    /// The columns that make up each record's key, and so choose its partition.
    pub key: Vec<String>,
    /// What each record says.
    pub format: SinkFormat,
}

/// The format of a Kafka sink's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SinkFormat {
    /// A row with its time and its diff, between marks of complete times.
    #[default]
    Changes,
    /// The new row of a key, or a tombstone.
    Upsert,
    /// A Debezium event with the old and the new row of a key.
    Debezium,
}

/// How to reach a schema registry. A Kafka connector that has one reads or writes Avro in place of JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaRegistry {
    /// The base of the registry's API.
    pub url: Option<String>,
    /// The user name for HTTP's basic authentication.
    pub username: Option<String>,
    /// That user's password.
    pub password: Option<Secret>,
}

/// The settings of a PostgreSQL sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostgresOutflow {
    /// The names of the materialized views.
    pub views: Vec<String>,
    /// The PostgreSQL schema that holds the tables.
    pub schema: String,
}

/// How to reach a Kafka cluster or a PostgreSQL server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorEndpoint {
    /// A comma-separated list of `host:port`. It has one entry for PostgreSQL.
    pub addresses: String,
    /// Whether connections are encrypted.
    pub tls: bool,
    /// The certificate authority to trust, in PEM. `None` trusts the system's authorities.
    pub tls_authority: Option<String>,
    /// The client certificate for mutual TLS, in PEM.
    pub tls_certificate: Option<String>,
    /// The private key of the client certificate.
    pub tls_key: Option<Secret>,
    /// The name of Kafka's SASL mechanism, such as `PLAIN`, if SASL is used.
    pub sasl_mechanism: Option<String>,
    /// The name of the user to log in as.
    pub username: Option<String>,
    /// That user's password.
    pub password: Option<Secret>,
    /// The registry that holds the schemas of a Kafka topic.
    pub registry: SchemaRegistry,
    /// Whether a password may be sent as it is over a connection that is not encrypted.
    pub allows_cleartext_password: bool,
}

impl ConnectorEndpoint {
    /// Fails if logging in to the brokers or the registry would show a password to the network, unless that is allowed.
    pub fn check_passwords_are_hidden(&self) -> Result<()> {
        let is_http = self.registry.url.as_ref().is_some_and(|url| !url.starts_with("https://"));
        let (message, cure) = if self.allows_cleartext_password {
            return Ok(());
        } else if self.sasl_mechanism.as_deref() == Some("PLAIN") && !self.tls {
            ("the password would be sent to the brokers in clear text", "tls = true or a SCRAM mechanism")
        } else if self.registry.password.is_some() && is_http {
            ("the password would be sent to the registry in clear text", "an https:// URL")
        } else {
            return Ok(());
        };
        Err(Error::new(Code::InvalidDefinition, message)
            .with_hint(format!("Use {cure}, or on a network that you trust, set allow_cleartext_password = true.")))
    }
}

/// The name of a secret. Only the gateways' environment holds its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl Connector {
    /// Whether the connector is a source or a sink.
    pub fn kind(&self) -> ConnectorKind {
        match self.flow {
            Flow::KafkaSource(_) | Flow::PostgresSource(_) => ConnectorKind::Source,
            Flow::KafkaSink(_) | Flow::PostgresSink(_) | Flow::Archive(_) | Flow::TableSink(_) => ConnectorKind::Sink,
        }
    }

    /// Whether the connector talks to another system, and does not just write to the log itself.
    pub fn is_external(&self) -> bool {
        !matches!(self.flow, Flow::Archive(_) | Flow::TableSink(_))
    }

    /// The name of the kind of system that the connector talks to.
    pub fn system(&self) -> &'static str {
        match self.flow {
            Flow::KafkaSource(_) | Flow::KafkaSink(_) => "kafka",
            Flow::PostgresSource(_) | Flow::PostgresSink(_) => "postgres",
            Flow::Archive(_) => "archive",
            Flow::TableSink(_) => "table",
        }
    }

    /// The names of the tables that a source copies rows into, or of the views that a sink reads.
    pub fn relations(&self) -> Vec<&str> {
        match &self.flow {
            Flow::KafkaSource(inflow) => vec![&inflow.table],
            Flow::KafkaSink(outflow) => vec![&outflow.view],
            Flow::PostgresSource(inflow) => inflow.state.tables.iter().map(|table| &*table.name).collect(),
            Flow::PostgresSink(outflow) => outflow.views.iter().map(String::as_str).collect(),
            Flow::Archive(archive) => vec![&archive.view],
            Flow::TableSink(sink) => vec![&sink.view],
        }
    }

    /// The name of a source's table of refused records.
    pub fn refused(&self) -> Option<&str> {
        match &self.flow {
            Flow::KafkaSource(Inflow { refused, .. }) | Flow::PostgresSource(PostgresInflow { refused, .. }) => {
                Some(refused)
            }
            Flow::KafkaSink(_) | Flow::PostgresSink(_) | Flow::Archive(_) | Flow::TableSink(_) => None,
        }
    }

    /// The name of the table of our own that a sink fills.
    pub fn filled_table(&self) -> Option<&str> {
        match &self.flow {
            Flow::Archive(Archive { table, .. }) | Flow::TableSink(TableSink { table, .. }) => Some(table),
            _ => None,
        }
    }

    /// The names of all the tables and views that the connector needs.
    pub fn dependencies(&self) -> Vec<&str> {
        let mut names = self.relations();
        names.extend(self.refused().into_iter().chain(self.filled_table()).chain(self.staging_tables()));
        if let Flow::Archive(Archive { progress, union, windows, .. }) = &self.flow {
            names.extend([progress, union].into_iter().chain(&windows.tables).map(String::as_str));
        }
        names
    }

    /// Whether the two are the same connector with the same settings, whatever a source has recorded about its tables.
    pub fn has_settings_of(&self, other: &Self) -> bool {
        let mut this = self.clone();
        if let (Flow::PostgresSource(ours), Flow::PostgresSource(theirs)) = (&mut this.flow, &other.flow) {
            ours.state = theirs.state.clone();
        }
        this == *other
    }
}

impl PostgresOutflow {
    /// The names of the tables that are kept equal to the views. They are the views' names without their schemas.
    pub fn tables(&self) -> impl Iterator<Item = &str> {
        self.views.iter().map(|view| split_name(view).1)
    }
}

impl Secret {
    /// The environment variable that holds the secret. The fixed prefix stops SQL from sending any other variable to
    /// another system.
    pub fn variable(&self) -> String {
        format!("DELTAFLOW_SECRET_{}", self.0.to_ascii_uppercase())
    }

    /// The variable that lists the hosts to which this secret may be sent.
    pub fn hosts_variable(&self) -> String {
        format!("DELTAFLOW_HOSTS_FOR_{}", self.0.to_ascii_uppercase())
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
