//! The handle through which a replica is read, asked and judged.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::RowStore;
use deltaflow_ir::Relation;
use deltaflow_model::{CommitTime, Result};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::build::stopped;
use super::queries::QueryRequest;
use super::request::DriverRequest;
use crate::Host;
use crate::exchange::ExchangeEndpoint;
use crate::feed::{Content, Feed, ViewFeed, ViewListing};
use crate::stats::SharedHealth;

/// How many ad-hoc queries a replica runs at once. Further queries wait.
const QUERIES_AT_ONCE: usize = 32;
/// A standby replica may take over while it trails the log by at most this much, and its views trail it by no more. The
/// two add up to the second by which an answer may be late.
const FRESH_WITHIN: Duration = Duration::from_millis(500);
/// Gateways prefer the other replica once this one has been out of touch for this long. A false alarm costs little.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// A handle on a replica, in its first process.
#[derive(Clone)]
pub(crate) struct Replica {
    pub(crate) feed: Feed,
    pub(crate) exchange: ExchangeEndpoint,
    pub(crate) health: SharedHealth,
    /// The pool of workers that the replica belongs to.
    pub(super) pool: usize,
    pub(super) requests: mpsc::Sender<DriverRequest>,
    query_turns: Arc<Semaphore>,
}

impl Replica {
    /// A new handle, and the inbox in which its requests to the driver arrive.
    pub(super) fn with_inbox(host: &Host, health: SharedHealth) -> (Self, mpsc::Receiver<DriverRequest>) {
        let (requests, inbox) = mpsc::channel(QUERIES_AT_ONCE);
        let query_turns = Arc::new(Semaphore::new(QUERIES_AT_ONCE));
        let replica = Self {
            feed: Feed::new(&RowStore::new(&host.memory)),
            exchange: ExchangeEndpoint::new(host.place, &host.memory),
            health,
            pool: host.pool(),
            requests,
            query_turns,
        };
        (replica, inbox)
    }

    /// Runs an ad-hoc query at one complete time, `at_least` or later. Dropping the future cancels the query.
    pub(crate) async fn query(
        &self,
        relation: Relation,
        at_least: CommitTime,
        max_bytes: Option<u64>,
    ) -> Result<Content> {
        let _turn = self.query_turns.acquire().await;
        self.feed.listed(at_least).await;
        let (answer, answered) = oneshot::channel();
        let (_interest, abandoned) = oneshot::channel();
        self.requests
            .send(DriverRequest::Query(QueryRequest { relation, max_bytes, answer, abandoned }))
            .await
            .map_err(|_| stopped())?;
        answered.await.map_err(|_| stopped())?
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.health.lock().is_caught_up()
    }

    /// Whether the replica has lost touch with the log or with another shard.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.health.lock().cut_off_for() > CUT_OFF_AFTER
    }

    /// Why readers would notice if they relied on this replica alone, as the predicate of a sentence.
    ///
    /// A new view counts only once it has its content, since clients may never stop creating them. A live query never counts,
    /// since any role may keep a slow one running.
    pub(crate) fn why_not_fresh(&self) -> Option<String> {
        let ViewListing { time, views, .. } = self.feed.listing();
        let Some(lag) = self.health.lock().lag else { return Some("is loading its tables or a checkpoint".into()) };
        let names = self.health.lock().view_names.clone();
        let named = views.values().filter(|view| names.contains_key(&view.id()));
        if let Some(failure) = named.clone().find_map(|view| view.failure()) {
            return Some(format!("cannot compute one of its views: {}", failure.message));
        }
        let established = self.health.lock().established_views.clone();
        let counts = |view: &&Arc<ViewFeed>| view.complete().is_some() || established.contains(&view.id());
        let running = named.filter(|view| view.ending().is_none()).filter(counts);
        let lags = Vec::from_iter(running.map(|view| Some((time.since(view.complete()?), view.id()))));
        let computed = lags.iter().flatten().count();
        if computed < lags.len() {
            return Some(format!("has computed {computed} of its {} views", lags.len()));
        }
        match lags.into_iter().flatten().max() {
            Some((slowest, view)) if slowest > lag.max(FRESH_WITHIN) => {
                Some(format!("is still {slowest:.1?} behind the log with the view \"{}\"", names[&view]))
            }
            _ => (lag > FRESH_WITHIN).then(|| format!("is still {lag:.1?} behind the log")),
        }
    }
}
