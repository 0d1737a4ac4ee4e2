//! The options in `KAFKA (...)` and `POSTGRES (...)`.
//!
//! Invariant: only these options reach the Kafka client, whose own options would let SQL read the server's files and
//! load libraries. No error quotes a value, since it might be a password in the wrong place.

use deltaflow_catalog::{
    Connector, ConnectorEndpoint, Envelope, Flow, Inflow, PostgresInflow, SchemaRegistry, Secret, SinkFormat,
};
use deltaflow_model::{Error, Result};
use deltaflow_scalar::text::TimeFormat;
use itertools::Itertools;

use super::super::invalid;
use super::super::options::listed_names;
use crate::parse::ConnectorOptionValue;

/// The options about brokers. They may be altered, since they do not change the meaning of offsets or records.
const OF_BROKERS: [&str; 12] = [
    "brokers",
    "tls",
    "tls_authority",
    "tls_certificate",
    "tls_key",
    "sasl_mechanism",
    "username",
    "password",
    "avro_registry",
    "registry_username",
    "registry_password",
    "allow_cleartext_password",
];
/// The options about a PostgreSQL server, which may be altered too.
const OF_SERVER: [&str; 7] = ["host", "tls", "tls_authority", "tls_certificate", "tls_key", "username", "password"];
const POSTGRES_PORT: u16 = 5432;
const MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];
/// The maximum length of a topic's name in Kafka.
const MAX_TOPIC_BYTES: usize = 249;

pub(super) fn alter(connector: &mut Connector, options: &[(String, ConnectorOptionValue)]) -> Result<()> {
    if let Flow::Archive(archive) = &connector.flow {
        return Err(invalid("an archive has no option that can be altered")
            .with_hint(format!("Its retention is that of table \"{}\", which ALTER TABLE can set.", archive.table)));
    }
    let mut alterable = endpoint_options(&connector.flow).to_vec();
    if let Flow::TableSink(_) = connector.flow {
        alterable.extend(["on_divergence", "partial_purges"]);
    }
    if let Flow::KafkaSource(_) = connector.flow {
        alterable.extend(["epoch_unit", "date_order", "replica_identity", "nulls", "on_divergence", "exact"]);
    }
    if let Flow::PostgresSource(_) = connector.flow {
        alterable.extend(["on_refused", "inherited_rows"]);
    }
    match options.iter().find(|(name, _)| !alterable.contains(&&**name)) {
        Some((name, _)) => Err(invalid(format!("option \"{name}\" cannot be altered"))
            .with_hint(format!("Those that can are {}.", alterable.join(", ")))),
        None => {
            let is_avro = connector.endpoint.registry.url.is_some();
            apply(connector, options)?;
            if is_avro != connector.endpoint.registry.url.is_some() {
                return Err(invalid("a connector cannot change between JSON and Avro"));
            }
            Ok(())
        }
    }
}

pub(super) fn apply(connector: &mut Connector, options: &[(String, ConnectorOptionValue)]) -> Result<()> {
    if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
        return Err(invalid(format!("option \"{name}\" specified more than once")));
    }
    options.iter().try_for_each(|(name, setting)| Given { name, setting }.apply(connector))?;
    if matches!(&connector.flow, Flow::KafkaSource(inflow) if inflow.envelope != Envelope::Debezium)
        && options.iter().any(|(name, _)| name == "exact")
    {
        return Err(invalid("option \"exact\" is only for format = 'debezium'"));
    }
    if let Flow::TableSink(_) = connector.flow { Ok(()) } else { check(connector) }
}

struct Given<'a> {
    name: &'a str,
    setting: &'a ConnectorOptionValue,
}

impl Given<'_> {
    fn apply(&self, Connector { resource, endpoint, flow, .. }: &mut Connector) -> Result<()> {
        let known = [own_options(flow), endpoint_options(flow)].concat();
        if !known.contains(&self.name) {
            let hint = format!("The options are {}.", known.join(", "));
            return Err(invalid(format!("unrecognized option \"{}\"", self.name)).with_hint(hint));
        }
        match (self.name, flow) {
            ("topic" | "database", _) => *resource = self.text()?.unwrap_or_default(),
            ("brokers", _) => endpoint.addresses = self.text()?.unwrap_or_default(),
            ("host", _) => endpoint.addresses = self.text()?.map_or(String::new(), with_port),
            ("tls", _) => endpoint.tls = self.one_of([("true", true), ("false", false)])?.unwrap_or(false),
            ("allow_cleartext_password", _) => {
                endpoint.allows_cleartext_password = self.one_of([("true", true), ("false", false)])?.unwrap_or(false);
            }
            ("tls_authority", _) => endpoint.tls_authority = self.certificate()?,
            ("tls_certificate", _) => endpoint.tls_certificate = self.certificate()?,
            ("tls_key", _) => endpoint.tls_key = self.secret()?,
            ("sasl_mechanism", _) => endpoint.sasl_mechanism = self.one_of(MECHANISMS.map(|it| (it, it.into())))?,
            ("username", _) => endpoint.username = self.text()?,
            ("password", _) => endpoint.password = self.secret()?,
            ("avro_registry", _) => endpoint.registry.url = self.text()?,
            ("registry_username", _) => endpoint.registry.username = self.text()?,
            ("registry_password", _) => endpoint.registry.password = self.secret()?,
            ("format", Flow::KafkaSink(outflow)) => {
                let formats = [
                    ("changes", SinkFormat::Changes),
                    ("upsert", SinkFormat::Upsert),
                    ("debezium", SinkFormat::Debezium),
                ];
                outflow.format = self.one_of(formats)?.unwrap_or_default();
            }
            ("format", Flow::KafkaSource(inflow)) => {
                let formats = [("json", Envelope::Json), ("debezium", Envelope::Debezium)];
                inflow.envelope = self.one_of(formats)?.unwrap_or(Envelope::Json);
            }
            ("start", Flow::KafkaSource(inflow)) => {
                inflow.starts_at_end = self.one_of([("earliest", false), ("latest", true)])?.unwrap_or(false);
            }
            ("epoch_unit", Flow::KafkaSource(inflow)) => inflow.epoch_unit = self.one_of(TimeFormat::EPOCH_UNITS)?,
            ("date_order", Flow::KafkaSource(inflow)) => inflow.date_order = self.one_of(TimeFormat::DATE_ORDERS)?,
            ("on_divergence", Flow::KafkaSource(inflow)) => {
                inflow.may_diverge = self.one_of([("stop", false), ("continue", true)])?.unwrap_or(false);
            }
            ("exact", Flow::KafkaSource(inflow)) => {
                inflow.needs_evidence = self.one_of([("true", true), ("false", false)])?.unwrap_or(true);
                inflow.resnapshot_at.take_if(|_| !inflow.needs_evidence);
            }
            ("nulls", Flow::KafkaSource(inflow)) => {
                inflow.keeps_nulls = self.one_of([("unknown", false), ("kept", true)])?.unwrap_or(false);
            }
            ("replica_identity", Flow::KafkaSource(inflow)) => {
                inflow.has_full_identity = self.one_of([("default", false), ("full", true)])?.unwrap_or(false);
            }
            (
                "refused",
                Flow::KafkaSource(Inflow { refused, .. }) | Flow::PostgresSource(PostgresInflow { refused, .. }),
            ) => match self.text()?.map(|text| listed_names(&text)).as_deref() {
                Some([name]) => refused.clone_from(name),
                Some(_) => return Err(self.must_be("the name of a table")),
                None => {}
            },
            ("key", Flow::KafkaSink(outflow)) => {
                outflow.key = self.text()?.map_or(Vec::new(), |text| listed_names(&text))
            }
            ("publication", Flow::PostgresSource(inflow)) => inflow.publication = self.text()?.unwrap_or_default(),
            ("on_refused", Flow::PostgresSource(inflow)) => {
                inflow.sets_rows_aside = self.one_of([("fail_reads", false), ("set_aside", true)])?.unwrap_or(false);
            }
            ("inherited_rows", Flow::PostgresSource(inflow)) => {
                inflow.omits_inherited_rows = self.one_of([("include", false), ("omit", true)])?.unwrap_or(false);
            }
            ("schema", Flow::PostgresSink(outflow)) => outflow.schema = self.text()?.unwrap_or("public".into()),
            ("deletes", Flow::TableSink(sink)) => {
                sink.ignores_deletes = self.one_of([("apply", false), ("ignore", true)])?.unwrap_or(false);
            }
            ("on_divergence", Flow::TableSink(sink)) => {
                sink.may_diverge = self.one_of([("stop", false), ("continue", true)])?.unwrap_or(false);
            }
            ("partial_purges", Flow::TableSink(sink)) => {
                sink.allows_partial_purges = self.one_of([("refuse", false), ("allow", true)])?.unwrap_or(false);
            }
            (name, _) => unreachable!("option {name} is listed for this kind of connector"),
        }
        Ok(())
    }

    fn text(&self) -> Result<Option<String>> {
        match self.setting {
            ConnectorOptionValue::Text(text) => Ok(Some(text.clone())),
            ConnectorOptionValue::Default => Ok(None),
            ConnectorOptionValue::Secret(_) => Err(self.must_be("text, not a secret")),
        }
    }

    fn certificate(&self) -> Result<Option<String>> {
        match self.text()? {
            Some(pem) if !pem.contains("-BEGIN CERTIFICATE-") || pem.contains("PRIVATE KEY") => {
                Err(self.must_be("the text of certificates in PEM, with no private key"))
            }
            pem => Ok(pem),
        }
    }

    fn secret(&self) -> Result<Option<Secret>> {
        match self.setting {
            ConnectorOptionValue::Secret(name)
                if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') =>
            {
                Ok(Some(Secret(name.clone())))
            }
            ConnectorOptionValue::Default => Ok(None),
            _ => Err(self.must_be("the name of a secret").with_detail("The catalog holds no credentials.").with_hint(
                format!("Write {} = SECRET erp, and start the gateways with DELTAFLOW_SECRET_ERP set.", self.name),
            )),
        }
    }

    fn one_of<T, const N: usize>(&self, choices: [(&str, T); N]) -> Result<Option<T>> {
        let Some(text) = self.text()? else { return Ok(None) };
        let fault = self.must_be(&format!("one of {}", choices.iter().map(|(word, _)| word).join(", ")));
        choices.into_iter().find(|(word, _)| word.eq_ignore_ascii_case(&text)).map(|(_, it)| Some(it)).ok_or(fault)
    }

    fn must_be(&self, what: &str) -> Error {
        invalid(format!("option \"{}\" must be {what}", self.name))
    }
}

/// The options that say what a connector reads or writes.
fn own_options(flow: &Flow) -> &'static [&'static str] {
    match flow {
        Flow::KafkaSource(_) => &[
            "topic",
            "format",
            "start",
            "epoch_unit",
            "date_order",
            "replica_identity",
            "nulls",
            "on_divergence",
            "exact",
            "refused",
        ],
        Flow::KafkaSink(_) => &["topic", "format", "key"],
        Flow::PostgresSource(_) => &["database", "publication", "refused", "on_refused", "inherited_rows"],
        Flow::PostgresSink(_) => &["database", "schema"],
        Flow::TableSink(_) => &["deletes", "on_divergence", "partial_purges"],
        Flow::Archive(_) => &[],
    }
}

/// The options that say how a connector reaches the other system.
fn endpoint_options(flow: &Flow) -> &'static [&'static str] {
    match flow {
        Flow::KafkaSource(_) | Flow::KafkaSink(_) => &OF_BROKERS,
        Flow::PostgresSource(_) | Flow::PostgresSink(_) => &OF_SERVER,
        Flow::Archive(_) | Flow::TableSink(_) => &[],
    }
}

/// Adds PostgreSQL's usual port to a host that is given without one.
fn with_port(host: String) -> String {
    if host.is_empty() || host.contains(':') && !host.ends_with(']') { host } else { format!("{host}:{POSTGRES_PORT}") }
}

fn check(Connector { resource, endpoint, flow, .. }: &Connector) -> Result<()> {
    let ConnectorEndpoint {
        addresses,
        tls,
        tls_authority,
        tls_certificate,
        tls_key,
        sasl_mechanism,
        username,
        password,
        registry,
        allows_cleartext_password: _,
    } = endpoint;
    let is_made_of = |text: &str, signs: &str| {
        !text.is_empty() && text.chars().all(|letter| letter.is_ascii_alphanumeric() || signs.contains(letter))
    };
    let of_kafka = [
        (is_made_of(addresses, "._-:[], "), "option \"brokers\" must be a list such as 'kafka-1:9092, kafka-2:9092'"),
        (
            is_made_of(resource, "._-") && resource.len() <= MAX_TOPIC_BYTES,
            "option \"topic\" must be the name of a topic",
        ),
        (
            [sasl_mechanism.is_some(), username.is_some(), password.is_some()].iter().all_equal(),
            "options \"sasl_mechanism\", \"username\" and \"password\" go together",
        ),
    ];
    let of_postgres = [
        (is_made_of(addresses, "._-:[]"), "option \"host\" must be an address such as 'db.example.com:5432'"),
        (!resource.is_empty(), "option \"database\" is required"),
        (username.is_some(), "option \"username\" is required"),
    ];
    let mut rules =
        Vec::from(if let Flow::KafkaSource(_) | Flow::KafkaSink(_) = flow { of_kafka } else { of_postgres });
    if let Flow::PostgresSource(inflow) = flow {
        rules.push((!inflow.publication.is_empty(), "option \"publication\" is required"));
    }
    if let Flow::KafkaSource(inflow) = flow {
        let is_of_use = !inflow.has_full_identity || inflow.envelope == Envelope::Debezium;
        rules.push((is_of_use, "option \"replica_identity\" is only for format = 'debezium'"));
        let is_of_use = !inflow.keeps_nulls || inflow.envelope == Envelope::Debezium;
        rules.push((is_of_use, "option \"nulls\" is only for format = 'debezium'"));
    }
    if let Flow::KafkaSink(outflow) = flow {
        let is_keyed = outflow.format != SinkFormat::Changes;
        rules.push((!is_keyed || !outflow.key.is_empty(), "this format needs the option \"key\""));
        rules
            .push((is_keyed || registry.url.is_none(), "a sink writes Avro only with format = 'upsert' or 'debezium'"));
    }
    // A URL that holds a password has an `@`, and is refused.
    let is_url =
        |url: &String| (url.starts_with("http://") || url.starts_with("https://")) && is_made_of(url, "._-:[]/");
    let SchemaRegistry { url, username: registry_username, password: registry_password } = registry;
    rules.extend([
        (url.as_ref().is_none_or(is_url), "option \"avro_registry\" must be a URL such as 'https://registry:8081'"),
        (
            registry_username.is_some() == registry_password.is_some()
                && (url.is_some() || registry_username.is_none()),
            "options \"registry_username\" and \"registry_password\" go together, and with \"avro_registry\"",
        ),
        (tls_certificate.is_some() == tls_key.is_some(), "options \"tls_certificate\" and \"tls_key\" go together"),
        (*tls || (tls_authority.is_none() && tls_key.is_none()), "certificates are of no use without tls = true"),
    ]);
    rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(invalid(rule)))?;
    endpoint.check_passwords_are_hidden()
}
