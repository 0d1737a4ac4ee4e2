//! Uses etcd to decide which tick gets each index of the log, and manages the cluster's own etcd members.
//!
//! ```text
//! /deltaflow/CLUSTER/head          the index of the next tick
//! /deltaflow/CLUSTER/ticks/INDEX   a tick
//! ```

mod api;
mod member;
mod upkeep;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use deltaflow_log::TickIndex;
use deltaflow_model::{Code, Error, Result};
use futures::StreamExt;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

pub use self::api::Endpoint;
pub(crate) use self::api::MemberTerm;
use self::api::{FindIdentity, RangeResponse, Txn, base64, endpoint_at};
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
    find_identity: FindIdentity,
}

/// The value of the head key as one member has it, if it has the key. A damaged one need not be a number.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct EtcdHead(Option<Bytes>);

/// What a member holds after a compare-and-swap on the head of the log.
pub(crate) struct Swap {
    /// The tick at the index, which may be another sequencer's.
    pub(crate) tick: Option<Bytes>,
    pub(crate) head: EtcdHead,
}

impl EtcdHead {
    pub(crate) fn at(head: TickIndex) -> Self {
        Self((head > 0).then(|| head.to_string().into()))
    }

    /// The index that the value stands for, unless it is not a number.
    pub(crate) fn index(&self) -> Option<TickIndex> {
        self.0.as_ref().map_or(Some(0), |digits| str::from_utf8(digits).ok()?.parse().ok())
    }
}

impl Etcd {
    /// Creates a client of the members whose client URLs are `urls`.
    pub fn new(urls: &[String], cluster_name: &str) -> Self {
        Self::presenting(deltaflow_wire::tls::caller_config, urls, cluster_name)
    }

    /// Like [`Self::new`], but it presents no certificate, and trusts the system's authorities in place of the nodes'.
    pub fn anonymous(urls: &[String], cluster_name: &str) -> Self {
        Self::presenting(|| None, urls, cluster_name)
    }

    fn presenting(find_identity: FindIdentity, urls: &[String], cluster_name: &str) -> Self {
        let endpoints = urls.iter().map(|url| endpoint_at(url, find_identity)).collect();
        Self { find_identity, ..Self::with_endpoints(endpoints, cluster_name) }
    }

    /// Creates a client that reaches the members through `endpoints`, which a simulation can supply.
    pub fn with_endpoints(endpoints: Endpoints, cluster_name: &str) -> Self {
        assert!(!endpoints.is_empty(), "etcd has at least one member");
        let prefix = format!("/deltaflow/{cluster_name}").into();
        Self { endpoints: Arc::new(Mutex::new(endpoints)), favourite: Arc::default(), prefix, find_identity: || None }
    }

    /// Has this client and its clones use the members at `urls` from now on.
    pub fn set_urls(&self, urls: &[String]) {
        assert!(!urls.is_empty(), "etcd has at least one member");
        *self.endpoints.lock() = urls.iter().map(|url| endpoint_at(url, self.find_identity)).collect();
    }

    /// Stores `tick` at `index` and makes it the last tick, if etcd's head is `head`. The operation is idempotent.
    pub(crate) async fn swap(&self, head: &EtcdHead, index: TickIndex, tick: &Bytes) -> Result<Swap> {
        let head_key = self.head_key();
        let tick_key = self.tick_key(index);
        let is_head = match &head.0 {
            None => json!({"key": head_key, "target": "VERSION", "version": 0}),
            Some(value) => json!({"key": head_key, "target": "VALUE", "value": base64(value)}),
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
            return Ok(Swap { tick: Some(tick.clone()), head: EtcdHead::at(index + 1) });
        }
        let mut values = txn.responses.into_iter().map(|response| response.response_range.into_value());
        let head = EtcdHead(values.next().flatten());
        Ok(Swap { tick: values.next().flatten(), head })
    }

    /// The index of the next tick. It fails unless this process reaches a member that has a quorum.
    pub async fn head(&self) -> Result<TickIndex> {
        parse_head(self.call("kv/range", &json!({"key": self.head_key()})).await?).inspect_err(|_| self.pass_over())
    }

    /// Has the next call begin with another member than the one that answered last, whose data may be damaged.
    pub(crate) fn pass_over(&self) {
        self.favourite.fetch_add(1, Ordering::Relaxed);
    }

    /// Whether the member with this number has another head than all the others, which agree. Each member applies every
    /// change to its own database, and that has no checksums.
    pub async fn is_at_odds(&self, member: usize) -> bool {
        let count = self.endpoints.lock().len();
        let others = async || -> Option<Vec<TickIndex>> {
            let answers = join_all((0..count).filter(|&other| other != member).map(|other| self.read_head_at(other)));
            answers.await.into_iter().map(|answer| parse_head(answer?).ok()).collect()
        };
        // The head moves meanwhile, so a sound member's lies between what the others have before and afterwards.
        let Some(before) = others().await.and_then(|heads| heads.into_iter().max()) else { return false };
        let Some(own) = self.read_head_at(member).await else { return false };
        let Some(after) = others().await.and_then(|heads| heads.into_iter().min()) else { return false };
        before <= after && !parse_head(own).is_ok_and(|own| (before..=after).contains(&own))
    }

    /// Every member with its term, if all have a quorum and are in the same term.
    pub(crate) async fn common_term(&self) -> Option<Vec<MemberTerm>> {
        let count = self.endpoints.lock().len();
        let terms = Vec::from_iter(self.read_heads().await.into_iter().map(|(term, _)| term));
        (terms.len() == count && terms.iter().map(|term| &term.raft_term).all_equal()).then_some(terms)
    }

    /// The index of the next tick, if most members are still in what was once their [common term](Self::common_term).
    pub(crate) async fn head_within(&self, terms: &[MemberTerm]) -> Option<TickIndex> {
        let answers = self.read_heads().await;
        let unchanged = answers.iter().filter(|(term, _)| terms.contains(term)).count();
        let is_one_term = answers.iter().map(|(term, _)| &term.raft_term).all_equal();
        let is_shown = unchanged > 1.max(terms.len() / 2) && is_one_term;
        answers.into_iter().map(|(_, head)| head).max().filter(|_| is_shown)
    }

    async fn read_heads(&self) -> Vec<(MemberTerm, TickIndex)> {
        let count = self.endpoints.lock().len();
        let answers = join_all((0..count).map(|member| self.read_head_at(member))).await.into_iter().flatten();
        let heads = answers.filter_map(|answer| Some((answer.header.clone()?, parse_head(answer).ok()?)));
        heads.filter(|(term, _)| !term.raft_term.is_empty()).unique_by(|(term, _)| term.member_id.clone()).collect()
    }

    async fn read_head_at(&self, member: usize) -> Option<RangeResponse> {
        let endpoints = self.endpoints.lock().clone();
        timeout(CALL_TIMEOUT, endpoints.get(member)?.call("kv/range", &json!({"key": self.head_key()})))
            .await
            .ok()?
            .ok()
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
    let head = EtcdHead(range.into_value()).index();
    head.ok_or_else(|| Error::new(Code::Damaged, "the head of the log in etcd is not a number"))
}

#[cfg(test)]
mod tests;
