//! Copies a view's changes to a topic, in the format `changes`. The other formats are in [`keyed`].
//!
//! Invariant: up to each `complete` mark, the topic's committed changes sum to the view at that time. The topic is the
//! only record of what was delivered: an instance first fences all others at the broker, then reads the last mark of
//! each partition, and goes on from there. If the view no longer remembers that time, it reads the whole topic and
//! sends the difference.

mod keyed;
mod ownership;
mod placement;
mod progress;
mod records;
mod replay;
mod topic_producer;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, KeptWindows, Outflow, SinkFormat};
use deltaflow_cluster::{ChangeSet, Content, FeedSubscription, ViewFeed};
use deltaflow_log::Watermark;
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result};
use itertools::Either;

use self::progress::SinkProgress;
use self::records::{Encoder, KafkaMark, SinkTransaction};
use self::topic_producer::TopicProducer;
use crate::context::ConnectorContext;
use crate::final_windows::{DepartedWindows, START_AFRESH, SinkWindows};
use crate::report::StatusReporter;
use crate::status::is_stale;
use crate::thread::DedicatedThread;

/// How often a mark is sent while the view does not change. Changes are sent at once, together with their mark.
const IDLE_MARK_EVERY: Duration = Duration::from_secs(1);

/// One instance of a sink, which has fenced all earlier instances.
struct KafkaSink<'a> {
    context: &'a ConnectorContext,
    connector: &'a Connector,
    view: &'a String,
    feed: Arc<ViewFeed>,
    encoder: Arc<Encoder>,
    watermark: Watermark,
    windows: Option<SinkWindows<'a>>,
    topic_producer: DedicatedThread<TopicProducer>,
}

/// Runs one instance of a sink until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    sink: &Connector,
    outflow: &Outflow,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    ownership::claim_topic(context, sink).await?;
    if outflow.format != SinkFormat::Changes {
        return keyed::run(context, sink, outflow, reporter).await;
    }
    // Fence earlier instances first, so that the topic cannot change while we find out what it holds.
    let connector = sink.clone();
    let topic_producer = DedicatedThread::start("kafka", move || TopicProducer::acquire(&connector)).await?;
    let connector = sink.clone();
    let progress = topic_producer.call(move |_| replay::progress(&connector)).await?;
    let last = progress.latest();

    let head = context.writer.head().await?;
    if let Some(KafkaMark { complete, .. }) = last.filter(|last| last.complete > head.time) {
        return Err(Error::new(
            Code::Unavailable,
            format!("the topic is complete at {complete}, which has not come yet"),
        ));
    }
    let view = head.catalog.require_materialized_view(&outflow.view)?;
    let feed = context.replicas.while_live(context.replicas.view(view.id, head.time)).await?;
    let encoder = Arc::new(Encoder::new(view.clone(), &outflow.key)?);
    let mut watermark = Watermark::new(&context.writer);
    watermark.set_views(&head.catalog, std::slice::from_ref(view));
    let follow = |windows| SinkWindows::new(context, reporter, sink, view, windows, START_AFRESH);
    let windows = KeptWindows::of(&head.catalog, view)?.map(follow);
    // The marks of a former sink put a new one under no obligation.
    let delivered = progress.oldest().or(last).filter(|_| reporter.read().delivered.is_some()).map(|it| it.complete);
    let has_lost_windows = windows
        .as_ref()
        .zip(progress.oldest())
        .is_some_and(|(it, mark)| !head.lost_windows(sink.id, &view.name, &it.windows, mark.complete).is_empty());
    let mut sink =
        KafkaSink { context, connector: sink, view: &outflow.view, feed, encoder, watermark, windows, topic_producer };

    // Resume from the topic's marks if the view's history allows it, and otherwise send the difference.
    let (subscription, mark) = match sink.resume(&progress).await?.filter(|_| delivered.is_some() || !has_lost_windows)
    {
        Some(resumed) => resumed,
        None => {
            reporter.recovering();
            sink.reconcile(last, delivered).await?
        }
    };
    sink.follow(subscription, mark, progress, reporter).await
}

impl KafkaSink<'_> {
    /// Subscribes from the mark of the partition that is furthest behind, if the view still remembers that time.
    async fn resume(&self, progress: &SinkProgress) -> Result<Option<(FeedSubscription, KafkaMark)>> {
        let (Some(oldest), Some(latest)) = (progress.oldest(), progress.latest()) else { return Ok(None) };
        let resumed = async {
            let subscription = FeedSubscription::resume(vec![self.feed.clone()], oldest.complete).await?;
            let is_ours =
                self.is_of_this_view(oldest).await? && (latest == oldest || self.is_of_this_view(latest).await?);
            Ok(is_ours.then_some((subscription, oldest)))
        };
        match self.context.replicas.while_live(resumed).await {
            Err(error) if error.code == Code::HistoryGone => Ok(None),
            outcome => outcome,
        }
    }

    /// Whether the view's content at the mark's time has the mark's checksum. It does not if the mark belongs to
    /// another view, or to a history that the restore of a backup has undone.
    async fn is_of_this_view(&self, mark: KafkaMark) -> Result<bool> {
        let content = self.content(mark.complete).await?;
        let encoder = self.encoder.clone();
        self.topic_producer.call(move |_| Ok(records::checksum(encoder.encode(&content)) == mark.checksum)).await
    }

    /// Brings the topic to the view's present content in one transaction, and subscribes from there.
    ///
    /// If the topic's changes add up to its `last` mark, only the difference is sent. Otherwise the transaction holds a
    /// reset and the whole content. The final windows that have left the view since the time that is `delivered` are in
    /// that content, and are retracted a millisecond later.
    async fn reconcile(
        &mut self,
        last: Option<KafkaMark>,
        delivered: Option<CommitTime>,
    ) -> Result<(FeedSubscription, KafkaMark)> {
        let held = match last {
            Some(last) => {
                tracing::info!(
                    "sink \"{}\" can't resume after {}, and reads its topic",
                    self.connector.name,
                    last.complete
                );
                replay::sum(self.connector, self.context.replicas.row_store().clone())
                    .await?
                    .with_checksum(last.checksum)
            }
            None => None,
        };
        let at_least =
            self.context.writer.head().await?.time.max(last.map_or(CommitTime(0), |it| it.complete.next().next()));
        let mut subscription =
            self.context.replicas.while_live(FeedSubscription::open(vec![self.feed.clone()], at_least)).await?;
        subscription.keep_history();
        let time = subscription.position();
        let encoder = self.encoder.clone();
        let content = self.content(time).await?;
        let sealed = self.watermark.at(time).await?;
        let is_stale = is_stale(&self.context.writer.latest(), self.view);
        let mut departed = None;
        if let Some(windows) = &self.windows {
            let DepartedWindows { first, rows } = windows.departed(delivered, time).await?;
            departed = rows.map(|rows| ChangeSet { rows, errors: Vec::new() });
            if windows.is_from_before_restore(delivered) {
                let contents = departed.iter().chain([&content]).cloned().collect();
                self.check_takes_nothing_back(windows, first, contents).await?;
            }
        }
        let deliver = move |topic_producer: &mut TopicProducer| {
            let partitioner = last.map(|last| last.partitioner).unwrap_or_default();
            let mark = KafkaMark::new(time, sealed, records::checksum(encoder.encode(&content)), is_stale, partitioner);
            let first_time = CommitTime(time.0 - u64::from(departed.is_some()));
            let departed = || departed.iter().flat_map(|rows| encoder.encode(rows));
            let whole = departed().chain(encoder.encode(&content));
            let reset = held.is_none().then_some(first_time);
            let gained = match held {
                Some(held) => Either::Left(held.difference(whole)),
                None => Either::Right(whole),
            };
            let retracted = departed().map(|(subject, copies)| (time, (subject, -copies)));
            let changes = gained.map(|change| (first_time, change)).chain(retracted);
            topic_producer.deliver(SinkTransaction { reset, changes, mark }, &SinkProgress::default())
        };
        Ok((subscription, self.topic_producer.call(deliver).await?))
    }

    /// Fails if the topic has a row of a window from the start `first` on that these `contents` lack.
    async fn check_takes_nothing_back(
        &self,
        windows: &SinkWindows<'_>,
        first: EventTime,
        contents: Vec<ChangeSet>,
    ) -> Result<()> {
        let held = replay::sum(self.connector, self.context.replicas.row_store().clone()).await?;
        let encoder = self.encoder.clone();
        let view = windows.view.clone();
        let bound = windows.windows.bound;
        let takes_back = move |_: &mut TopicProducer| {
            let is_kept = |row: &[u8]| {
                bound.and_then(|it| records::window_start_in(row, &view, it)).is_none_or(|start| start >= first)
            };
            let mut changes = held.difference(contents.iter().flat_map(|rows| encoder.encode(rows)));
            Ok(changes.any(|(subject, copies)| copies < 0 && subject.row().is_some_and(is_kept)))
        };
        if self.topic_producer.call(takes_back).await? { Err(windows.disagreement()) } else { Ok(()) }
    }

    /// Delivers the changes after `mark` until an error occurs. It leaves out those that `progress` says the topic
    /// already had when this instance started.
    async fn follow(
        &mut self,
        mut subscription: FeedSubscription,
        mut mark: KafkaMark,
        progress: SinkProgress,
        reporter: &StatusReporter,
    ) -> Result<Infallible> {
        let mut marked_at = Instant::now();
        loop {
            let from = subscription.position();
            let mut advance = self.context.replicas.while_live(subscription.next()).await?;
            // Partitions that are behind catch up in one transaction, whose mark is new to all the others too.
            while progress.has_reached(advance.complete) {
                let further = self.context.replicas.while_live(subscription.next()).await?;
                advance.complete = further.complete;
                advance.updates.extend(further.updates);
            }
            if let Some(windows) = &self.windows {
                advance = windows.complete_step(from, advance, 0, &mut subscription).await?;
            }
            if advance.updates.is_empty() && marked_at.elapsed() < IDLE_MARK_EVERY {
                continue;
            }
            let is_large = advance.updates.iter().any(|(_, update)| update.has_runs());
            if is_large {
                subscription.keep_history();
            }
            let encoder = self.encoder.clone();
            let progress = progress.clone();
            let sealed = self.watermark.at(advance.complete).await?;
            let is_stale = is_stale(&self.context.writer.latest(), self.view);
            let deliver = move |topic_producer: &mut TopicProducer| {
                let encode = || {
                    let updates = advance.updates.iter().map(|(_, update)| update);
                    updates.flat_map(|it| encoder.encode(&it.changes()).map(|change| (it.time(), change)))
                };
                // The mark's checksum is needed first. Large changes are encoded a second time instead of being kept.
                let kept = if is_large { Vec::new() } else { encode().collect() };
                let sum = match is_large {
                    true => records::checksum(encode().map(|(_, change)| change)),
                    false => records::checksum(kept.iter().map(|(_, change)| change)),
                };
                let checksum = mark.checksum.wrapping_add(sum);
                let mark = KafkaMark::new(advance.complete, sealed, checksum, is_stale, mark.partitioner);
                let changes = kept.into_iter().chain(is_large.then(encode).into_iter().flatten());
                topic_producer.deliver(SinkTransaction { reset: None, changes, mark }, &progress)
            };
            mark = self.topic_producer.call(deliver).await?;
            marked_at = Instant::now();
            reporter.delivered(mark.complete);
        }
    }

    async fn content(&self, time: CommitTime) -> Result<ChangeSet> {
        self.feed.read_as_of(time).await.map(|Content { rows, errors, .. }| ChangeSet { rows, errors })
    }
}
