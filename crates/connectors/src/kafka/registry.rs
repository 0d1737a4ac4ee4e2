//! A client of a schema registry that has Confluent's API, and the framing by which a record names its schema.
//!
//! Invariant: a record is refused for its schema only if the registry says that no such schema exists, or that it is
//! not Avro. Any other failure stops the connector, which tries again, so an outage of the registry refuses nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{ConnectorEndpoint, Envelope, SchemaRegistry};
use deltaflow_codec::avro::AvroSchema;
use deltaflow_model::{Code, Error, Result, Table};
use reqwest::{Certificate, Method};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::Handle;

use crate::refused::bad;
use crate::secrets::reveal_for;

const TIMEOUT: Duration = Duration::from_secs(10);
/// The registry's code for a schema that it does not have. A plain 404 may only mean that the URL is wrong.
const SCHEMA_NOT_FOUND: u64 = 40403;
/// The most that one answer may hold. Registries refuse schemas over 1 MiB, and JSON's escapes may double that.
const MAX_ANSWER_BYTES: usize = 2 << 20;
/// The most schemas that one schema may refer to, directly or not.
const MAX_REFERENCES: usize = 100;
/// The schemas that are cached are forgotten when their texts come to more than this.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// What a schema counts for in the cache besides its text.
const CACHE_ENTRY_BYTES: usize = 256;
/// A record's JSON may be this many times the size of the record and its schema. A null takes one byte and becomes a
/// name and a value, and a list may repeat that.
const MAX_EXPANSION: usize = 64;

/// The connection to a registry.
pub(super) struct RegistryClient {
    http: reqwest::Client,
    url: String,
    login: Option<(String, String)>,
}

/// Turns framed Avro records into JSON, and fetches their schemas as it meets them. Its methods block.
pub(super) struct AvroTranscoder {
    registry: RegistryClient,
    runtime: Handle,
    topic: String,
    /// The table whose columns the aliases of fields may name, and where in a value those fields are.
    table: Arc<Table>,
    envelope: Envelope,
    /// By part and id, each schema with the size of its text, or the reason why it is not supported. A schema that the
    /// registry lacks is asked for at each record, since it may have been registered meanwhile.
    schemas: HashMap<(RecordPart, u32), Result<(AvroSchema, usize)>>,
    cached_bytes: usize,
}

/// One of the two parts of a record, each of which has a subject of its own in the registry.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum RecordPart {
    Key,
    Value,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RegisteredSchema {
    /// Its subject, which begins with `:.CONTEXT:` outside the default context.
    subject: Option<String>,
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<SchemaReference>>,
}

#[derive(Clone, Deserialize, PartialEq)]
struct SchemaReference {
    subject: String,
    version: i64,
}

/// The bytes that come before the data of the schema with this `id`.
pub(super) fn frame(id: u32) -> Vec<u8> {
    [&[0][..], &id.to_be_bytes()].concat()
}

impl RegistryClient {
    /// Returns a client of the endpoint's registry, or `None` if it has none and so uses JSON.
    pub(super) fn of(endpoint: &ConnectorEndpoint) -> Result<Option<Self>> {
        let SchemaRegistry { url: Some(url), username, password } = &endpoint.registry else { return Ok(None) };
        endpoint.check_passwords_are_hidden()?;
        let parsed = reqwest::Url::parse(url).map_err(failure)?;
        let host = format!("{}:{}", parsed.host_str().unwrap_or_default(), parsed.port_or_known_default().unwrap_or(0));
        let password = password.as_ref().map(|secret| reveal_for(secret, &host)).transpose()?;
        let mut http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).timeout(TIMEOUT);
        if parsed.scheme() == "http" {
            http = http.tls_certs_only([]);
        } else if let Some(pem) = &endpoint.tls_authority {
            http = http.tls_certs_merge(Certificate::from_pem_bundle(pem.as_bytes()).map_err(failure)?);
        }
        let url = url.trim_end_matches('/').into();
        Ok(Some(Self { http: http.build().map_err(failure)?, url, login: username.clone().zip(password) }))
    }

    /// Registers `schema` under `subject`, unless it is there already, and returns its id.
    pub(super) async fn register(&self, subject: &str, schema: &Value) -> Result<u32> {
        #[derive(Deserialize)]
        struct Registration {
            id: u32,
        }
        let body = json!({"schema": schema.to_string()});
        let answer =
            self.ask::<Registration>(Method::POST, &["subjects", subject, "versions"], None, Some(body)).await?;
        answer.map(|it| it.id).ok_or_else(|| failure("it did not register the schema"))
    }

    /// Fetches the schema with this `id`, and returns it with the size of its text. The inner error refuses its
    /// records.
    ///
    /// Each context of a registry has ids of its own, and the `subject` lets the registry find the right one. A producer
    /// may have used another subject, for which some registries then give nothing, so the id alone is tried next.
    async fn fetch(&self, id: u32, subject: &str) -> Result<Result<(AvroSchema, usize)>> {
        let segments = ["schemas", "ids", &id.to_string()];
        let mut root: Option<RegisteredSchema> = None;
        for subject in [Some(subject), None] {
            // A registry's ids are signed, and it answers a request for a larger number as it would a wrong URL.
            if root.is_none() && i32::try_from(id).is_ok() {
                root = self.ask(Method::GET, &segments, subject, None).await?;
            }
        }
        let Some(root) = root else { return Ok(Err(bad(format!("the registry has no schema {id}")))) };
        if let Some(kind) = root.schema_type.as_ref().filter(|kind| *kind != "AVRO") {
            return Ok(Err(Error::new(
                Code::NotSupported,
                format!("schema {id} is {kind}, and only Avro is supported"),
            )));
        }

        // Walk the references depth first, so that each text comes after those that it refers to.
        let mut texts = Vec::new();
        let mut seen = Vec::new();
        let mut path = vec![root];
        while let Some(innermost) = path.last_mut() {
            match innermost.next_reference() {
                None => texts.extend(path.pop().map(|it| it.schema)),
                Some(reference) if seen.contains(&reference) => {}
                Some(_) if seen.len() == MAX_REFERENCES => {
                    return Ok(Err(bad(format!("schema {id} has too many references"))));
                }
                Some(reference) => {
                    let segments = ["subjects", &reference.subject, "versions", &reference.version.to_string()];
                    path.extend(self.ask(Method::GET, &segments, None, None).await?);
                    seen.push(reference);
                }
            }
        }
        Ok(AvroSchema::parse(&texts).map(|schema| (schema, texts.iter().map(String::len).sum())))
    }

    /// Makes one request. Returns `None` if the registry says that the schema does not exist.
    async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        segments: &[&str],
        subject: Option<&str>,
        body: Option<Value>,
    ) -> Result<Option<T>> {
        let mut url = reqwest::Url::parse(&self.url).map_err(failure)?;
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
        if let Some(subject) = subject {
            url.query_pairs_mut().append_pair("subject", subject);
        }
        let mut request = self.http.request(method, url);
        if let Some((username, password)) = &self.login {
            request = request.basic_auth(username, Some(password));
        }
        if let Some(body) = body {
            request = request.header("Content-Type", "application/vnd.schemaregistry.v1+json").body(body.to_string());
        }
        let mut response = request.send().await.map_err(|error| failure(root_cause(&error)))?;
        let mut answer = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(failure)? {
            answer.extend_from_slice(&chunk);
            if answer.len() > MAX_ANSWER_BYTES {
                return Err(failure("its answer is too long"));
            }
        }
        if response.status().is_success() {
            return serde_json::from_slice(&answer).map(Some).map_err(|_| failure("its answer is not a registry's"));
        }
        let problem: Value = serde_json::from_slice(&answer).unwrap_or_default();
        match problem["error_code"].as_u64() {
            Some(SCHEMA_NOT_FOUND) => Ok(None),
            _ => {
                Err(failure(format_args!("{}: {}", response.status(), problem["message"].as_str().unwrap_or_default())))
            }
        }
    }
}

impl RegisteredSchema {
    /// Takes one of the references. One that names no context is in the context of this schema.
    fn next_reference(&mut self) -> Option<SchemaReference> {
        let mut reference = self.references.as_mut()?.pop()?;
        let context = self.subject.as_ref().and_then(|subject| subject.strip_prefix(":.")?.split_once(':'));
        if let Some((context, _)) = context.filter(|_| !reference.subject.starts_with(":.")) {
            reference.subject = format!(":.{context}:{}", reference.subject);
        }
        Some(reference)
    }
}

impl AvroTranscoder {
    /// Makes a transcoder for the records of `topic`, which runs its requests on the current runtime.
    pub(super) fn new(registry: RegistryClient, topic: &str, table: Arc<Table>, envelope: Envelope) -> Self {
        Self {
            registry,
            table,
            envelope,
            runtime: Handle::current(),
            topic: topic.into(),
            schemas: HashMap::new(),
            cached_bytes: 0,
        }
    }

    /// Returns the JSON of a key or a value, of at most about `max_bytes`. The inner error refuses the record.
    pub(super) fn transcode(&mut self, part: RecordPart, framed: &[u8], max_bytes: usize) -> Result<Result<Vec<u8>>> {
        let Some(([0, id @ ..], data)) = framed.split_first_chunk::<5>() else {
            return Ok(Err(bad("the record does not begin with the id of an Avro schema")));
        };
        let id = u32::from_be_bytes(*id);
        if !self.schemas.contains_key(&(part, id)) {
            if self.cached_bytes > MAX_CACHED_BYTES {
                self.schemas.clear();
                self.cached_bytes = 0;
            }
            let subject = format!("{}-{}", self.topic, if part == RecordPart::Key { "key" } else { "value" });
            let mut schema = match self.runtime.block_on(self.registry.fetch(id, &subject))? {
                Err(fault) if fault.code != Code::NotSupported => return Ok(Err(fault)),
                schema => schema,
            };
            if let Ok((schema, _)) = &mut schema {
                let is_event = part == RecordPart::Value && self.envelope == Envelope::Debezium;
                schema.adopt_aliases(is_event.then_some("after"), &self.table);
            }
            self.cached_bytes += CACHE_ENTRY_BYTES + schema.as_ref().map_or(0, |(_, text_bytes)| *text_bytes);
            self.schemas.insert((part, id), schema);
        }
        Ok(match &self.schemas[&(part, id)] {
            Ok((schema, text_bytes)) => schema.to_json(data, max_bytes.min(MAX_EXPANSION * (data.len() + text_bytes))),
            Err(fault) => Err(fault.clone()),
        })
    }

    /// The schema of the key or the value that has just been transcoded.
    pub(super) fn cached_schema(&self, part: RecordPart, framed: &[u8]) -> Option<&AvroSchema> {
        let [_, id @ ..] = *framed.first_chunk::<5>()?;
        self.schemas.get(&(part, u32::from_be_bytes(id)))?.as_ref().ok().map(|(schema, _)| schema)
    }
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

fn failure(why: impl std::fmt::Display) -> Error {
    Error::new(Code::Unavailable, format!("cannot use the schema registry: {why}"))
}
