//! The small part of etcd's API that is used here, through its JSON gateway. The gRPC clients need `protoc` to build.
//!
//! Keys and values travel as base64, 64-bit numbers as strings, and a field that has its default value is left out.

use std::sync::Arc;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use deltaflow_model::Result;
use deltaflow_wire::tls::ClientConfig;
use parking_lot::Mutex;
use reqwest::header::{HOST, HeaderValue};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::unavailable;

/// Without TLS, the cluster's members accept only this host name. It cannot resolve, so no web page can make a browser
/// send it.
pub(super) const PLAIN_HOST: &str = "etcd.invalid";

/// One member's JSON gateway.
#[async_trait]
pub trait Endpoint: Send + Sync + 'static {
    /// Sends `request` to `method`, which is a path such as `kv/range`, and returns the response.
    async fn post(&self, method: &str, request: &Value) -> Result<Value>;
}

impl dyn Endpoint {
    pub(super) async fn call<T: DeserializeOwned>(&self, method: &str, request: &Value) -> Result<T> {
        serde_json::from_value(self.post(method, request).await?)
            .map_err(|error| unavailable(format!("cannot read etcd's answer to {method}: {error}")))
    }
}

/// Gives the certificate to present to a member, with the authority to trust. Without one, the system's are trusted.
pub(super) type FindIdentity = fn() -> Option<Arc<ClientConfig>>;

pub(super) fn endpoint_at(url: &str, find_identity: FindIdentity) -> Box<dyn Endpoint> {
    let identity = find_identity();
    let client = Mutex::new((http_client(url, identity.as_deref()), identity));
    Box::new(Http { url: url.trim_end_matches('/').into(), find_identity, client })
}

fn http_client(url: &str, identity: Option<&ClientConfig>) -> reqwest::Client {
    let mut http = reqwest::Client::builder().no_proxy();
    if !url.starts_with("https:") {
        // Loading the system's certificates is slow, and fails on a machine that has none.
        http = http
            .tls_certs_only([])
            .default_headers([(HOST, HeaderValue::from_static(PLAIN_HOST))].into_iter().collect());
    } else if let Some(identity) = identity {
        http = http.tls_backend_preconfigured(identity.clone());
    }
    http.build().expect("the system's certificates load")
}

struct Http {
    url: String,
    find_identity: FindIdentity,
    /// The client, and the identity that it presents.
    client: Mutex<(reqwest::Client, Option<Arc<ClientConfig>>)>,
}

impl Http {
    /// Returns the client, which is made anew if the process has loaded another certificate.
    fn client(&self) -> reqwest::Client {
        let identity = (self.find_identity)();
        let mut client = self.client.lock();
        if client.1.as_ref().map(Arc::as_ptr) != identity.as_ref().map(Arc::as_ptr) {
            *client = (http_client(&self.url, identity.as_deref()), identity);
        }
        client.0.clone()
    }
}

#[async_trait]
impl Endpoint for Http {
    async fn post(&self, method: &str, request: &Value) -> Result<Value> {
        let fail = |why: &dyn std::fmt::Display| unavailable(format!("etcd at {}: {why}", self.url));
        let sending = self.client().post(format!("{}/v3/{method}", self.url)).json(request).send();
        let response = sending.await.map_err(|error| fail(&error.without_url()))?;
        if !response.status().is_success() {
            return Err(fail(&response.text().await.unwrap_or_default()));
        }
        response.json().await.map_err(|error| fail(&error))
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Txn {
    pub(super) succeeded: bool,
    pub(super) responses: Vec<TxnResponse>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct TxnResponse {
    pub(super) response_range: RangeResponse,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct RangeResponse {
    pub(super) header: Option<MemberTerm>,
    pub(super) kvs: Vec<KeyValue>,
}

/// The member that gave an answer, and its term at that time. Each election begins a term.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct MemberTerm {
    pub(super) member_id: String,
    pub(super) raft_term: String,
}

impl RangeResponse {
    pub(super) fn into_value(self) -> Option<Bytes> {
        self.kvs.into_iter().next().map(|pair| pair.value)
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct KeyValue {
    /// The key, still encoded in base64.
    pub(super) key: String,
    #[serde(deserialize_with = "from_base64")]
    pub(super) value: Bytes,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct MemberList {
    pub(super) members: Vec<ListedMember>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct ListedMember {
    #[serde(rename = "ID")]
    pub(super) id: String,
    /// The member's name, which is empty until it has run.
    pub(super) name: String,
    #[serde(rename = "peerURLs")]
    pub(super) peer_urls: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct MemberStatus {
    pub(super) header: StoreRevision,
    /// The bytes of the database's file that are not free to be used again.
    #[serde(deserialize_with = "from_digits")]
    pub(super) db_size_in_use: u64,
    /// A line for each alarm, and one if the member knows of no leader.
    pub(super) errors: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct StoreRevision {
    pub(super) revision: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct AlarmList {
    pub(super) alarms: Vec<Alarm>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Alarm {
    #[serde(rename = "memberID")]
    pub(super) member_id: String,
    /// The kind of alarm, such as `NOSPACE`.
    pub(super) alarm: String,
}

fn from_digits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

pub(super) fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(Bytes::from).map_err(serde::de::Error::custom)
}
