//! A gateway's copy of the feeds of those shards of one pool that own views.
//!
//! Both replicas of a shard send everything all the time, and each view takes each time from whichever delivers it
//! first.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltaflow_dataflow::{Changes, MORE_MEMORY_HINT, RowStore, TableSketch};
use deltaflow_ir::{Relation, Sharding};
use deltaflow_model::{Code, CommitTime, Error, Result, TableId, ViewId};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::feed::{Content, Feed, FeedMessage, FeedReceiver, ViewDirectory};
use crate::leaders::{Heard, Leaders, ReplicaLeader};
use crate::lookup::TableClient;
use crate::protocol::{WorkerRequest, WorkerResponse};
use crate::stats::ProcessStats;
use crate::threads::blocking_if;
use crate::{Topology, WorkerAddress};

/// A replica sends a feed message at every tick. Once it has been silent for this long, the queries that it was given
/// are also sent to the other replica.
const HEDGE_AFTER: Duration = Duration::from_millis(400);
/// How many workers are asked for their statistics at a time. They are asked only on demand.
const STATS_AT_ONCE: usize = 4;
const STATS_TIMEOUT: Duration = Duration::from_millis(500);
/// A view that the disk has refused or lost is fetched again after this long. The wait doubles while that keeps failing,
/// since each attempt sends the view whole and begins the other transfers again.
const MIN_REFETCH_WAIT: Duration = Duration::from_secs(5);
const MAX_REFETCH_WAIT: Duration = Duration::from_secs(320);

/// Follows every owner shard's replicas, and forwards ad-hoc queries to them.
pub(crate) struct Mirror {
    pub(crate) topology: watch::Sender<Topology>,
    pub(crate) sharding: Sharding,
    pub(crate) tables: TableClient,
    /// The mirrored feed and the leaders of each owner shard.
    pub(crate) owners: Vec<(Feed, Leaders)>,
    /// Counts ad-hoc queries, so that they go to the owner shards in turn.
    queries: AtomicUsize,
    _tasks: JoinSet<()>,
}

impl Mirror {
    pub(crate) fn start(topology: Topology, directory: &Arc<ViewDirectory>) -> Self {
        let sharding = topology.sharding;
        let topology = watch::Sender::new(topology);
        let mut owners = Vec::new();
        let mut tasks = JoinSet::new();
        for shard in sharding.owners() {
            let feed = directory.feed();
            let leaders = Leaders::default();
            owners.push((feed.clone(), leaders.clone()));
            tasks.spawn(keep_refetching(feed.clone()));
            tasks
                .spawn(leaders.keep_listening(topology.subscribe(), shard, move |leader| follow(leader, feed.clone())));
        }
        let tables = TableClient::new(topology.subscribe());
        Self { topology, sharding, tables, owners, queries: AtomicUsize::new(0), _tasks: tasks }
    }

    pub(crate) fn feed_of(&self, view: ViewId) -> &Feed {
        &self.owners[self.sharding.owner_of(view) - self.sharding.owners().start].0
    }

    /// The latest tick that any owner shard has told of.
    pub(crate) fn latest_tick(&self) -> CommitTime {
        self.owners.iter().map(|(feed, _)| feed.listing().time).max().unwrap_or_default()
    }

    /// Runs an ad-hoc query on the next owner shard. It asks the fit replica that is furthest along, and then the other if
    /// the first is lost, falls silent, ceases to be fit, or fails for a reason of its own.
    pub(crate) async fn query(
        &self,
        relation: Relation,
        at_least: CommitTime,
        max_bytes: Option<u64>,
    ) -> Result<Content> {
        let (feed, leaders) = &self.owners[self.queries.fetch_add(1, Ordering::Relaxed) % self.owners.len()];
        feed.listed(at_least).await;
        let mut replicas = leaders.heard();
        replicas.sort_by_key(|(_, heard)| Reverse((is_fit(heard), heard.time)));
        let mut unasked = VecDeque::from_iter(replicas.iter().map(|(leader, _)| &**leader));
        let request = &WorkerRequest::Query { relation, at_least, max_bytes };
        let mut asked = FuturesUnordered::new();
        let mut failure = Error::new(Code::Unavailable, "no replica could run the query").with_hint("Try again.");
        loop {
            let leader = unasked.pop_front();
            asked.extend(leader.map(|leader| ask(leader, request, feed.store())));
            let hedge = async {
                match leader.zip(unasked.front()) {
                    Some((leader, next)) => falter(leader, next).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                outcome = asked.next() => match outcome {
                    Some(Some(Err(error))) if is_replicas_own(&error) => failure = error,
                    Some(Some(answer)) => return answer,
                    Some(None) => {}
                    None => return Err(failure),
                },
                () = hedge => {}
            }
        }
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.topology.borrow().is_serving && self.owners.iter().all(|(_, leaders)| leaders.current() > 0)
    }

    pub(crate) fn is_at_work(&self) -> bool {
        self.topology.borrow().is_serving && self.owners.iter().all(|(_, leaders)| leaders.is_any_at_work())
    }

    pub(crate) fn shards(&self) -> Vec<Vec<String>> {
        let topology = self.topology.borrow();
        (0..self.sharding.shards())
            .map(|shard| topology.shard(shard).map(|worker| worker.name.clone()).collect())
            .collect()
    }

    pub(crate) async fn stats(&self) -> Vec<ProcessStats> {
        let Topology { cluster, workers, .. } = self.topology.borrow().clone();
        // A stream is used because its connection closes when it ends, whereas that of a call would stay open.
        let ask = move |worker: WorkerAddress| async move {
            let answer = async { worker.client(cluster).stream(&WorkerRequest::Stats).await?.next().await };
            if let Ok(Ok(Some(WorkerResponse::Stats(stats)))) = timeout(STATS_TIMEOUT, answer).await {
                Some(stats)
            } else {
                None
            }
        };
        stream::iter(workers).map(ask).buffered(STATS_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// The sketches of `tables` from those workers of the first `max_shards` leaf shards that answer in time.
    pub(crate) async fn sketches(
        &self,
        tables: Vec<TableId>,
        at_least: CommitTime,
        max_shards: usize,
    ) -> Vec<TableSketch> {
        let topology = self.topology.borrow().clone();
        let request = &WorkerRequest::Sketches { tables, at_least };
        let ask = |worker: &WorkerAddress| {
            let client = worker.client(topology.cluster);
            async move {
                match timeout(STATS_TIMEOUT, async { client.stream(request).await?.next().await }).await {
                    Ok(Ok(Some(WorkerResponse::Sketches(sketches)))) => sketches,
                    _ => Vec::new(),
                }
            }
        };
        let shards = 0..self.sharding.leaves.min(max_shards);
        let asked: FuturesUnordered<_> = shards.flat_map(|shard| topology.shard(shard)).map(ask).collect();
        asked.concat().await
    }
}

/// Applies one leader's feed messages to `feed`, until the stream ends.
async fn follow(leader: Arc<ReplicaLeader>, feed: Feed) -> Result<(), deltaflow_wire::WireError> {
    let connect = async || {
        let receiver = FeedReceiver::new(feed.clone());
        leader.client.stream(&WorkerRequest::Follow(feed.positions())).await.map(|messages| (receiver, messages))
    };
    let (mut receiver, mut messages) = connect().await?;
    let mut encoded = Vec::new();
    loop {
        match messages.next().await? {
            Some(WorkerResponse::Piece(piece)) => encoded.extend_from_slice(&piece),
            Some(WorkerResponse::FeedMessage { end, caught_up, is_cut_off }) => {
                encoded.extend_from_slice(&end);
                let message = FeedMessage::decode(std::mem::take(&mut encoded)).await?;
                leader.note(message.listed, caught_up, is_cut_off);
                receiver = blocking_if(message.has_parts(), move || {
                    receiver.apply(message);
                    receiver
                })
                .await;
                if receiver.is_outdated() {
                    (receiver, messages) = connect().await?;
                }
            }
            _ => return Ok(()),
        }
    }
}

/// Has the views that the disk refused or lost fetched again, until the disk keeps them.
async fn keep_refetching(feed: Feed) {
    let mut wait = MIN_REFETCH_WAIT;
    loop {
        tokio::time::sleep(wait).await;
        if feed.refetch_refused() {
            wait = MAX_REFETCH_WAIT.min(2 * wait);
        } else if !feed.listing().views.values().any(|view| view.is_backfilling()) {
            wait = MIN_REFETCH_WAIT;
        }
    }
}

/// Sends a query to one leader. Returns `None` if its replica was lost before it answered.
async fn ask(leader: &ReplicaLeader, query: &WorkerRequest, store: &RowStore) -> Option<Result<Content>> {
    match leader.client.call(query).await {
        Ok(WorkerResponse::Answer(Err(error))) if error.code == Code::Unavailable => None,
        Ok(WorkerResponse::Answer(answer)) => {
            Some(answer.map(|(time, Changes { rows, errors })| Content { time, rows: rows.into(), errors }))
        }
        // This is boxed so that it does not enlarge the future of every query.
        Ok(WorkerResponse::LargeAnswer(answer)) => answer.fetch(&leader.client, store).boxed().await,
        _ => None,
    }
}

/// Whether a query has failed for a reason that another replica need not have.
fn is_replicas_own(error: &Error) -> bool {
    error.code == Code::Overloaded
        || error.message.ends_with(MORE_MEMORY_HINT)
        || error.detail.iter().chain([&error.message]).any(|it| it.contains(RowStore::NO_ROOM))
}

/// Whether the replica can be expected to finish a query.
fn is_fit(heard: &Heard) -> bool {
    heard.caught_up && !heard.is_cut_off && heard.at.elapsed() < HEDGE_AFTER
}

/// Resolves once `leader` has been silent for [`HEDGE_AFTER`], or is not fit while the `next` replica is.
async fn falter(leader: &ReplicaLeader, next: &ReplicaLeader) {
    while let Some(heard) = leader.heard().filter(|heard| heard.at.elapsed() < HEDGE_AFTER)
        && (is_fit(&heard) || !next.heard().is_some_and(|next| is_fit(&next)))
    {
        tokio::time::sleep_until((heard.at + HEDGE_AFTER).into()).await;
    }
}
