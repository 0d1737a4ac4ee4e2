//! A gateway's copy of the feed, written by every cell that it can hear.
//!
//! Both twins send everything, all the time, and each view takes each time from whichever brings it first. So there is
//! no failing over: a twin that dies or pauses is just one that is never first.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_plan::Relation;
use deltaflow_wire::Client;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::feed::{Bulletin, Content, Feed};
use crate::placement::{Control, Request, Response, Topology};
use crate::stats::ProcessStats;

const RETRY_AFTER: Duration = Duration::from_millis(50);
const STATS_EVERY: Duration = Duration::from_secs(1);
/// A cell sends a bulletin at every tick, so one that has been quiet this long is stuck.
const QUIET_AT_MOST: Duration = Duration::from_secs(2);
/// Well before that, its twin is asked the same queries.
const HEDGE_AFTER: Duration = Duration::from_millis(400);

pub(crate) struct Mirror {
    pub(crate) feed: Feed,
    workers: Vec<Arc<Source>>,
    _tasks: JoinSet<()>,
}

/// A worker, which may or may not lead a cell.
struct Source {
    client: Client<Control>,
    heard: Mutex<Option<Heard>>,
    stats: Mutex<Option<ProcessStats>>,
}

/// Of a cell's last bulletin.
#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    listed: CommitTime,
    caught_up: bool,
}

impl Mirror {
    pub(crate) fn start(topology: &Topology) -> Self {
        let (feed, mut workers, mut tasks) = (Feed::new(), Vec::new(), JoinSet::new());
        for worker in &topology.workers {
            let client = Client::new(&worker.control, topology.cluster);
            let source = Arc::new(Source { client, heard: Mutex::default(), stats: Mutex::default() });
            tasks.spawn(source.clone().keep_following(feed.clone()));
            tasks.spawn(source.clone().keep_asking_stats());
            workers.push(source);
        }
        Self { feed, workers, _tasks: tasks }
    }

    /// Asks the cell that is furthest along, and the next if that one is lost or falls quiet.
    pub(crate) async fn query(&self, relation: Relation, at_least: CommitTime) -> Result<Content> {
        self.feed.listed(at_least).await;
        let mut cells: Vec<_> =
            self.workers.iter().filter_map(|source| Some((source.heard()?.listed, source))).collect();
        cells.sort_by_key(|&(listed, _)| Reverse(listed));
        let request = &Request::Query { relation, at_least };
        let mut asked = FuturesUnordered::new();
        for (_, source) in cells {
            asked.push(source.ask(request));
            tokio::select! {
                Some(outcome) = asked.next() => if let Some(answer) = outcome {
                    return answer;
                },
                () = source.fall_quiet() => {}
            }
        }
        let answer = asked.filter_map(std::future::ready).next().await;
        answer.unwrap_or_else(|| {
            Err(Error::new(Code::Unavailable, "no cell could run the query").with_hint("Try again."))
        })
    }

    pub(crate) fn is_ready(&self) -> bool {
        let is_current = |heard: Heard| heard.caught_up && heard.at.elapsed() < QUIET_AT_MOST;
        self.workers.iter().any(|source| source.heard().is_some_and(is_current))
    }

    pub(crate) fn stats(&self) -> Vec<ProcessStats> {
        self.workers.iter().filter_map(|source| source.stats.lock().clone()).collect()
    }
}

impl Source {
    fn heard(&self) -> Option<Heard> {
        *self.heard.lock()
    }

    /// `None` if the cell was lost first.
    async fn ask(&self, query: &Request) -> Option<Result<Content>> {
        match self.client.call(query).await {
            Ok(Response::Answer(Err(error))) if error.code == Code::Unavailable => None,
            Ok(Response::Answer(answer)) => Some(answer),
            _ => None,
        }
    }

    async fn fall_quiet(&self) {
        while let Some(heard) = self.heard().filter(|heard| heard.at.elapsed() < HEDGE_AFTER) {
            tokio::time::sleep_until((heard.at + HEDGE_AFTER).into()).await;
        }
    }

    async fn keep_following(self: Arc<Self>, feed: Feed) {
        loop {
            self.client.connected().await;
            if let Err(error) = self.follow(&feed).await {
                tracing::debug!("not following {}: {error}", self.client.address());
            }
            *self.heard.lock() = None;
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn follow(&self, feed: &Feed) -> Result<(), deltaflow_wire::Error> {
        // Positions given any earlier would be stale by the time there was a cell to use them.
        self.client.call(&Request::AwaitLeading).await?;
        let mut bulletins = self.client.stream(&Request::Follow(feed.positions())).await?;
        let mut encoded = Vec::new();
        loop {
            match bulletins.next().await? {
                Some(Response::Piece(piece)) => encoded.extend_from_slice(&piece),
                Some(Response::Bulletin { end, caught_up }) => {
                    encoded.extend_from_slice(&end);
                    let bulletin = Bulletin::decode(std::mem::take(&mut encoded)).await?;
                    *self.heard.lock() = Some(Heard { at: Instant::now(), listed: bulletin.listed, caught_up });
                    feed.hear(bulletin);
                }
                _ => return Ok(()),
            }
        }
    }

    async fn keep_asking_stats(self: Arc<Self>) {
        loop {
            let answer = self.client.call(&Request::Stats).await;
            *self.stats.lock() = if let Ok(Response::Stats(stats)) = answer { Some(stats) } else { None };
            tokio::time::sleep(STATS_EVERY).await;
        }
    }
}
