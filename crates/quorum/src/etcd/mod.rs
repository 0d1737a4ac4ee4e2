//! Uses etcd to decide which tick gets each index of the log, and manages the cluster's own etcd members.
//!
//! ```text
//! /deltaflow/CLUSTER/head          the index of the next tick
//! /deltaflow/CLUSTER/ticks/INDEX   a tick
//! ```

mod api;
mod member;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use deltaflow_log::TickIndex;
use deltaflow_model::{Code, Error, Result};
use futures::StreamExt;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tokio::time::sleep;

pub use self::api::Endpoint;
use self::api::{RangeResponse, Txn, base64, endpoint_at};
pub use self::member::{Member, MemberAddress, MemberTls, check_installed};
use crate::hedge::hedged;
use crate::unavailable;

/// The delay before a request is also sent to the next member. A follower drops what it forwarded to a leader that has
/// died, so waiting longer would not help.
const HEDGE_AFTER: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TICKS_PER_READ: usize = 1024;

type Endpoints = Arc<[Box<dyn Endpoint>]>;

/// A client for one cluster's keys in etcd. It is cheap to clone, and connects only when it is used.
#[derive(Clone)]
pub struct Etcd {
    endpoints: Arc<Mutex<Endpoints>>,
    /// The endpoint that answered the last call, which is tried first.
    favourite: Arc<AtomicUsize>,
    prefix: Arc<str>,
}

/// The outcome of a compare-and-swap on the head of the log.
pub(crate) enum Swap {
    /// The index holds this tick, which may be another sequencer's. It is `None` if the tick has been trimmed.
    Taken(Option<Bytes>),
    /// etcd's head is this index, which is before the one that was asked for.
    Behind(TickIndex),
}

impl Etcd {
    /// Creates a client of the members whose client URLs are `urls`.
    pub fn new(urls: &[String], cluster_name: &str) -> Self {
        Self::with_endpoints(urls.iter().map(|url| endpoint_at(url)).collect(), cluster_name)
    }

    /// Creates a client that reaches the members through `endpoints`, which a simulation can supply.
    pub fn with_endpoints(endpoints: Endpoints, cluster_name: &str) -> Self {
        assert!(!endpoints.is_empty(), "etcd has at least one member");
        let prefix = format!("/deltaflow/{cluster_name}").into();
        Self { endpoints: Arc::new(Mutex::new(endpoints)), favourite: Arc::default(), prefix }
    }

    /// Has this client and its clones use the members at `urls` from now on.
    pub fn set_urls(&self, urls: &[String]) {
        assert!(!urls.is_empty(), "etcd has at least one member");
        *self.endpoints.lock() = urls.iter().map(|url| endpoint_at(url)).collect();
    }

    /// Stores `tick` at `index` and makes it the last tick, if etcd's head is `head`. The operation is idempotent.
    pub(crate) async fn swap(&self, head: TickIndex, index: TickIndex, tick: &Bytes) -> Result<Swap> {
        let head_key = self.head_key();
        let tick_key = self.tick_key(index);
        let is_head = match head {
            0 => json!({"key": head_key, "target": "VERSION", "version": 0}),
            _ => json!({"key": head_key, "target": "VALUE", "value": base64(head.to_string())}),
        };
        let request = json!({
            "compare": [is_head],
            "success": [
                {"request_put": {"key": tick_key, "value": base64(tick)}},
                {"request_put": {"key": head_key, "value": base64((index + 1).to_string())}},
            ],
            "failure": [{"request_range": {"key": head_key}}, {"request_range": {"key": tick_key}}],
        });
        let txn: Txn = self.call("kv/txn", &request).await?;
        if txn.succeeded {
            return Ok(Swap::Taken(Some(tick.clone())));
        }
        let mut ranges = txn.responses.into_iter().map(|response| response.response_range);
        let head = parse_head(ranges.next().unwrap_or_default())?;
        Ok(if head > index {
            Swap::Taken(ranges.next().and_then(RangeResponse::into_value))
        } else {
            Swap::Behind(head)
        })
    }

    pub(crate) async fn head(&self) -> Result<TickIndex> {
        parse_head(self.call("kv/range", &json!({"key": self.head_key()})).await?)
    }

    /// Reads consecutive ticks starting at `from`. The result is empty if etcd lacks that tick.
    pub(crate) async fn ticks_from(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let end = self.tick_key(from + MAX_TICKS_PER_READ as TickIndex);
        let range: RangeResponse =
            self.call("kv/range", &json!({"key": self.tick_key(from), "range_end": end})).await?;
        let consecutive = (from..).zip(range.kvs).take_while(|(index, pair)| pair.key == self.tick_key(*index));
        Ok(consecutive.map(|(_, pair)| pair.value).collect())
    }

    pub(crate) async fn trim(&self, before: TickIndex) -> Result<()> {
        let request = json!({"key": self.tick_key(0), "range_end": self.tick_key(before)});
        self.call::<IgnoredAny>("kv/deleterange", &request).await.map(drop)
    }

    /// Sends the request to the members in rotation, until one answers or the timeout passes.
    async fn call<T: DeserializeOwned>(&self, method: &str, request: &Value) -> Result<T> {
        let endpoints = &self.endpoints.lock().clone();
        let attempt = |member: usize| async move {
            let outcome = endpoints[member].call(method, request).await;
            if outcome.is_err() {
                sleep(HEDGE_AFTER / 5).await;
            }
            (member, outcome)
        };
        let members = (0..endpoints.len()).cycle().skip(self.favourite.load(Ordering::Relaxed));
        let mut outcomes = pin!(hedged(members.map(attempt), HEDGE_AFTER).take_until(sleep(CALL_TIMEOUT)));
        let mut failure = unavailable("no member of etcd answered");
        while let Some((member, outcome)) = outcomes.next().await {
            match outcome {
                Ok(response) => {
                    self.favourite.store(member, Ordering::Relaxed);
                    return Ok(response);
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    fn head_key(&self) -> String {
        base64(format!("{}/head", self.prefix))
    }

    fn tick_key(&self, index: TickIndex) -> String {
        base64(format!("{}/ticks/{index:020}", self.prefix))
    }
}

fn parse_head(range: RangeResponse) -> Result<TickIndex> {
    let Some(digits) = range.into_value() else { return Ok(0) };
    let head = str::from_utf8(&digits).ok().and_then(|digits| digits.parse().ok());
    head.ok_or_else(|| Error::new(Code::Damaged, "the head of the log in etcd is not a number"))
}
