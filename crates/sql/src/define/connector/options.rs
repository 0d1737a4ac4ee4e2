//! The options in `KAFKA (...)`.
//!
//! Invariant: only these options reach the Kafka client, whose own options would let SQL read the server's files and
//! load libraries. No error quotes a value, since it might be a password in the wrong place.

use deltaflow_catalog::{Brokers, Connector, Envelope, Flow, Secret};
use deltaflow_model::{Error, Result};
use itertools::Itertools;

use super::super::invalid;
use super::super::options::listed_names;
use crate::parse::ConnectorOptionValue;

/// The options about brokers. They may be altered, since they do not change the meaning of offsets or records.
const OF_BROKERS: [&str; 8] =
    ["brokers", "tls", "tls_authority", "tls_certificate", "tls_key", "sasl_mechanism", "username", "password"];
const MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];
const EPOCH_UNITS: [(&str, u32); 4] =
    [("seconds", 1), ("milliseconds", 1_000), ("microseconds", 1_000_000), ("nanoseconds", 1_000_000_000)];
/// The maximum length of a topic's name in Kafka.
const MAX_TOPIC_BYTES: usize = 249;

pub(super) fn alter(connector: &mut Connector, options: &[(String, ConnectorOptionValue)]) -> Result<()> {
    match options.iter().find(|(name, _)| !OF_BROKERS.contains(&&**name) && name != "epoch_unit") {
        Some((name, _)) => Err(invalid(format!("option \"{name}\" cannot be altered"))
            .with_hint(format!("Those that can are {}, and a source's epoch_unit.", OF_BROKERS.join(", ")))),
        None => apply(connector, options),
    }
}

pub(super) fn apply(connector: &mut Connector, options: &[(String, ConnectorOptionValue)]) -> Result<()> {
    if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
        return Err(invalid(format!("option \"{name}\" specified more than once")));
    }
    options.iter().try_for_each(|(name, setting)| Given { name, setting }.apply(connector))?;
    check(connector)
}

struct Given<'a> {
    name: &'a str,
    setting: &'a ConnectorOptionValue,
}

impl Given<'_> {
    fn apply(&self, Connector { topic, brokers, flow, .. }: &mut Connector) -> Result<()> {
        match (self.name, flow) {
            ("topic", _) => *topic = self.text()?.unwrap_or_default(),
            ("brokers", _) => brokers.addresses = self.text()?.unwrap_or_default(),
            ("tls", _) => brokers.tls = self.one_of([("true", true), ("false", false)])?.unwrap_or(false),
            ("tls_authority", _) => brokers.tls_authority = self.certificate()?,
            ("tls_certificate", _) => brokers.tls_certificate = self.certificate()?,
            ("tls_key", _) => brokers.tls_key = self.secret()?,
            ("sasl_mechanism", _) => brokers.sasl_mechanism = self.one_of(MECHANISMS.map(|it| (it, it.into())))?,
            ("username", _) => brokers.username = self.text()?,
            ("password", _) => brokers.password = self.secret()?,
            ("format", Flow::Source(inflow)) => {
                let formats = [("json", Envelope::Json), ("debezium", Envelope::Debezium)];
                inflow.envelope = self.one_of(formats)?.unwrap_or(Envelope::Json);
            }
            ("start", Flow::Source(inflow)) => {
                inflow.starts_at_end = self.one_of([("earliest", false), ("latest", true)])?.unwrap_or(false);
            }
            ("epoch_unit", Flow::Source(inflow)) => inflow.epoch_unit = self.one_of(EPOCH_UNITS)?,
            ("refused", Flow::Source(inflow)) => match self.text()?.map(|text| listed_names(&text)).as_deref() {
                Some([name]) => inflow.refused.clone_from(name),
                Some(_) => return Err(self.must_be("the name of a table")),
                None => {}
            },
            ("key", Flow::Sink(outflow)) => outflow.key = self.text()?.map_or(Vec::new(), |text| listed_names(&text)),
            (name, flow) => {
                let own = if matches!(flow, Flow::Source(_)) { "format, start, epoch_unit, refused" } else { "key" };
                let hint = format!("The options are topic, {own}, {}.", OF_BROKERS.join(", "));
                return Err(invalid(format!("unrecognized option \"{name}\"")).with_hint(hint));
            }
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
                format!("Write {} = SECRET kafka, and start the gateways with DELTAFLOW_SECRET_KAFKA set.", self.name),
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

fn check(Connector { topic, brokers, .. }: &Connector) -> Result<()> {
    let Brokers { addresses, tls, tls_authority, tls_certificate, tls_key, sasl_mechanism, username, password } =
        brokers;
    let is_made_of = |text: &str, signs: &str| {
        !text.is_empty() && text.chars().all(|letter| letter.is_ascii_alphanumeric() || signs.contains(letter))
    };
    let rules = [
        (is_made_of(addresses, "._-:[], "), "option \"brokers\" must be a list such as 'kafka-1:9092, kafka-2:9092'"),
        (is_made_of(topic, "._-") && topic.len() <= MAX_TOPIC_BYTES, "option \"topic\" must be the name of a topic"),
        (
            [sasl_mechanism.is_some(), username.is_some(), password.is_some()].iter().all_equal(),
            "options \"sasl_mechanism\", \"username\" and \"password\" go together",
        ),
        (tls_certificate.is_some() == tls_key.is_some(), "options \"tls_certificate\" and \"tls_key\" go together"),
        (*tls || (tls_authority.is_none() && tls_key.is_none()), "certificates are of no use without tls = true"),
    ];
    rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(invalid(rule)))
}
