//! Copies a view's changes to a topic.
//!
//! Invariant: up to each `complete` mark, the topic's committed changes sum to the view at that time. The topic is the
//! only record of what was delivered: an instance first fences all others at the broker, then reads the last mark of
//! each partition, and goes on from there. If the view no longer remembers that time, it reads the whole topic and
//! sends the difference.

mod outlet;
mod progress;
mod records;
mod replay;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_cluster::{Changes, Content, FeedSubscription, ViewFeed};
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_plan::{Connector, Outflow};

use self::outlet::Outlet;
use self::progress::Progress;
use self::records::{Delivery, Encoder, Mark};
use self::replay::Replay;
use super::aside::Aside;
use super::status::Gauge;
use crate::Gateway;
use crate::read::materialized_view;

/// Changes go at once, with their mark. Without any, a mark goes this often.
const IDLE_MARK_EVERY: Duration = Duration::from_secs(1);

struct Sink<'a> {
    gateway: &'a Gateway,
    connector: &'a Connector,
    feed: Arc<ViewFeed>,
    encoder: Arc<Encoder>,
    outlet: Aside<Outlet>,
}

pub(super) async fn run(gateway: &Gateway, sink: &Connector, outflow: &Outflow, gauge: &Gauge) -> Result<Infallible> {
    let connector = sink.clone();
    let outlet = Aside::start(move || Outlet::seize(&connector)).await?;
    let connector = sink.clone();
    let progress = outlet.call(move |_| replay::progress(&connector)).await?;
    let last = progress.latest();

    let head = gateway.writer.head().await?;
    if let Some(Mark { complete, .. }) = last.filter(|last| last.complete > head.time) {
        return Err(Error::new(
            Code::Unavailable,
            format!("the topic is complete at {complete}, which has not come yet"),
        ));
    }
    let view = materialized_view(&head.catalog, &outflow.view)?;
    let feed = gateway.while_replicas_live(gateway.replicas.view(view.id, head.time)).await?;
    let encoder = Arc::new(Encoder::new(view.clone(), &outflow.key, head.catalog.lateness(view))?);
    let sink = Sink { gateway, connector: sink, feed, encoder, outlet };

    let (subscription, mark) = match sink.resume(&progress).await? {
        Some(resumed) => resumed,
        None => {
            gauge.recovering();
            sink.reconcile(last).await?
        }
    };
    sink.follow(subscription, mark, progress, gauge).await
}

impl Sink<'_> {
    /// Subscribes from the mark of the partition that is furthest behind, if the view still remembers that time.
    async fn resume(&self, progress: &Progress) -> Result<Option<(FeedSubscription, Mark)>> {
        let (Some(oldest), Some(latest)) = (progress.oldest(), progress.latest()) else { return Ok(None) };
        let resumed = async {
            let subscription = FeedSubscription::resume(vec![self.feed.clone()], oldest.complete).await?;
            let is_ours =
                self.is_of_this_view(oldest).await? && (latest == oldest || self.is_of_this_view(latest).await?);
            Ok(is_ours.then_some((subscription, oldest)))
        };
        match self.gateway.while_replicas_live(resumed).await {
            Err(error) if error.code == Code::HistoryGone => Ok(None),
            outcome => outcome,
        }
    }

    /// The checksum tells if the mark is another view's, or one of a history that a restored backup has undone.
    async fn is_of_this_view(&self, mark: Mark) -> Result<bool> {
        let content = self.content(mark.complete).await?;
        let encoder = self.encoder.clone();
        self.outlet.call(move |_| Ok(records::checksum(encoder.encode(&content)) == mark.checksum)).await
    }

    /// Brings the topic to the view's present content in one step.
    async fn reconcile(&self, last: Option<Mark>) -> Result<(FeedSubscription, Mark)> {
        let held = match last {
            Some(last) => {
                tracing::info!(
                    "sink \"{}\" can't resume after {}, and reads its topic",
                    self.connector.name,
                    last.complete
                );
                Replay::whole_topic(self.connector).await?.if_it_has(last.checksum)
            }
            None => None,
        };
        let at_least = self.gateway.writer.head().await?.time.max(last.map_or(CommitTime(0), |it| it.complete.next()));
        let subscription =
            self.gateway.while_replicas_live(FeedSubscription::open(vec![self.feed.clone()], at_least)).await?;
        let (time, encoder) = (subscription.position(), self.encoder.clone());
        let content = self.content(time).await?;
        let deliver = move |outlet: &mut Outlet| {
            let mark = encoder.mark(time, records::checksum(encoder.encode(&content)));
            let Some(held) = held else {
                let changes = encoder.encode(&content).map(|change| (time, change));
                return outlet.deliver(Delivery { resets: true, changes, mark }, &Progress::default());
            };
            let changes = held.difference(encoder.encode(&content)).map(|change| (time, change));
            outlet.deliver(Delivery { resets: false, changes, mark }, &Progress::default())
        };
        Ok((subscription, self.outlet.call(deliver).await?))
    }

    /// Delivers the changes after `mark`, less those that the topic had by its `progress` when we found it.
    async fn follow(
        &self,
        mut subscription: FeedSubscription,
        mut mark: Mark,
        progress: Progress,
        gauge: &Gauge,
    ) -> Result<Infallible> {
        let mut marked_at = Instant::now();
        loop {
            let mut advance = self.gateway.while_replicas_live(subscription.next()).await?;
            // Partitions that are behind catch up in one transaction, whose mark is new to all the others too.
            while progress.has_reached(advance.complete) {
                let further = self.gateway.while_replicas_live(subscription.next()).await?;
                advance.complete = further.complete;
                advance.updates.extend(further.updates);
            }
            if advance.updates.is_empty() && marked_at.elapsed() < IDLE_MARK_EVERY {
                continue;
            }
            let encoder = self.encoder.clone();
            let progress = progress.clone();
            let deliver = move |outlet: &mut Outlet| {
                let mut changes = Vec::new();
                for (_, update) in &advance.updates {
                    changes.extend(encoder.encode(&update.changes()).map(|change| (update.time(), change)));
                }
                let checksum = mark.checksum.wrapping_add(records::checksum(changes.iter().map(|(_, change)| change)));
                let mark = encoder.mark(advance.complete, checksum);
                outlet.deliver(Delivery { resets: false, changes: changes.into_iter(), mark }, &progress)
            };
            (mark, marked_at) = (self.outlet.call(deliver).await?, Instant::now());
            gauge.delivered(mark.complete);
        }
    }

    async fn content(&self, time: CommitTime) -> Result<Changes> {
        self.feed.read_as_of(time).await.map(|Content { rows, errors, .. }| Changes { rows, errors })
    }
}
