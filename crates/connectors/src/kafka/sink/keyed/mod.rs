//! Copies a view that has a key to a topic, as upserts or as Debezium's change events.
//!
//! Consumers of these formats expect nothing but rows, and the topic may be compacted, so it can hold no marks. Instead
//! a header of each record has a running checksum of its partition.
//!
//! Invariant: after each transaction, the last record of each key has the view's row at one complete time, and the
//! checksums of the partitions' last records add up to the view's checksum then. An instance resumes only from a time
//! at which they do. Otherwise it reads the whole topic and sends the difference, or stops if rows have expired
//! from the topic.
//!
//! The topic of a view with `EMIT FINAL` also keeps the windows that expire. They leave the checksums without a record, and
//! are never compared again. See `journal/bugs/bug-sink-deletes-final-windows.md`.

mod canonical;
mod difference;
mod format;
mod topic;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, Outflow};
use deltaflow_cluster::{FeedSubscription, RowSet, ViewFeed};
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_sql::final_windows;

use self::difference::KeyedView;
use self::format::KeyedEncoder;
use self::topic::KeyedTopic;
use crate::context::ConnectorContext;
use crate::kafka::registry::RegistryClient;
use crate::report::StatusReporter;
use crate::thread::{DedicatedThread, offload};

/// The view's keys, and the rows of one transaction, may each take this fraction of the process's memory.
const MEMORY_FRACTION: usize = 8;
/// How often the brokers are asked whether the topic still has what was sent, since the view may seldom change.
const CHECK_TOPIC_EVERY: Duration = Duration::from_secs(5);

/// One instance of a sink, which has fenced all earlier instances.
struct KeyedSink<'a> {
    context: &'a ConnectorContext,
    connector: &'a Connector,
    reporter: &'a StatusReporter,
    feed: Arc<ViewFeed>,
    /// The topic, and the view as of the last transaction.
    state: DedicatedThread<(KeyedTopic, KeyedView)>,
    max_bytes: usize,
}

/// Runs one instance of a sink until it fails.
pub(super) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    outflow: &Outflow,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    let head = context.writer.head().await?;
    let view = head.catalog.require_materialized_view(&outflow.view)?;
    let feed = context.replicas.while_live(context.replicas.view(view.id, head.time)).await?;
    let registry = RegistryClient::of(&connector.endpoint)?;
    let describe = {
        let catalog = head.catalog.clone();
        let view = view.clone();
        move || final_windows(&catalog, &view)
    };
    let windows = offload(describe).await??;
    let encoder = Arc::new(KeyedEncoder::new(view.clone(), windows, outflow, &connector.resource, registry).await?);
    let max_bytes = context.replicas.row_store().budget_bytes() / MEMORY_FRACTION;
    let sink = connector.clone();
    let open = move || Ok((KeyedTopic::acquire(&sink, encoder.clone())?, KeyedView::new(encoder, max_bytes)));
    let state = DedicatedThread::start("kafka", open).await?;

    let sink = KeyedSink { context, connector, reporter, feed, state, max_bytes };
    let mut subscription = match sink.resume().await? {
        Some(subscription) => subscription,
        None => sink.reconcile(&view.name).await?,
    };
    let mut checked_at = Instant::now();
    loop {
        if checked_at.elapsed() > CHECK_TOPIC_EVERY {
            sink.state.call(|(topic, _)| topic.check_ends()).await?;
            checked_at = Instant::now();
        }
        let unsent_checksum = sink.state.call(|(topic, _)| Ok(topic.unsent_checksum())).await?;
        reporter.delivered_but_for(subscription.position(), unsent_checksum);
        if !sink.advance(&mut subscription).await? {
            subscription = sink.reconcile(&view.name).await?;
        }
    }
}

impl KeyedSink<'_> {
    /// Subscribes from the last time that is known to have been delivered, if the view remembers that time and had the
    /// topic's checksum then.
    ///
    /// No later time will do, even if its checksum fits. Once compaction has removed a partition's last tombstone, the
    /// checksum that is left counts a row that the topic no longer has.
    async fn resume(&self) -> Result<Option<FeedSubscription>> {
        // A view that has not changed for a while has old records, but the previous instance's report has a recent
        // time.
        let (written, checksum) = self.state.call(|(topic, _)| Ok((topic.last_time(), topic.checksum()))).await?;
        let now = self.context.writer.head().await?.time;
        if written > now {
            return Err(Error::new(
                Code::Unavailable,
                format!("the topic has a record of time {written}, which has not come yet"),
            ));
        }
        let report = self.reporter.read();
        let time = written.max(report.delivered.unwrap_or_default());
        let unsent_checksum = if report.delivered == Some(time) { report.unsent_checksum } else { 0 };
        let resumed = async {
            let subscription = FeedSubscription::resume(vec![self.feed.clone()], time).await?;
            Ok((subscription, self.feed.read_as_of(time).await?))
        };
        let (mut subscription, content) = match self.context.replicas.while_live(resumed).await {
            Err(error) if error.code == Code::HistoryGone => return Ok(None),
            outcome => outcome?,
        };
        if content.errors.iter().any(|(copies, _)| *copies > 0) {
            return Ok(None);
        }
        subscription.keep_history();
        let fits = move |(topic, view): &mut (KeyedTopic, KeyedView)| {
            let checksum = checksum.wrapping_add(unsent_checksum);
            let fits = view.reset_to(&content.rows).ok() == Some(checksum);
            if fits {
                topic.correct_checksum(checksum);
            }
            Ok(fits)
        };
        Ok(self.state.call(fits).await?.then_some(subscription))
    }

    /// Delivers the next step of the subscription in one transaction. Returns false, having sent nothing, if the view
    /// is broken or has a key twice at some time of the step.
    async fn advance(&self, subscription: &mut FeedSubscription) -> Result<bool> {
        let updates = self.context.replicas.while_live(subscription.next()).await?.updates;
        if updates.is_empty() {
            return Ok(true);
        } else if updates.iter().any(|(_, update)| update.has_runs()) {
            subscription.keep_history();
        }
        let deliver =
            move |(topic, view): &mut (KeyedTopic, KeyedView)| match view.apply(updates.iter().map(|it| &*it.1)) {
                Ok(changes) => topic.deliver(changes).map(|()| true),
                Err(_) => Ok(false),
            };
        self.state.call(deliver).await
    }

    /// Brings the topic to the view's present content in one transaction, and subscribes from there.
    async fn reconcile(&self, view_name: &str) -> Result<FeedSubscription> {
        // Look at the view first, so that the topic is not read again and again while the view cannot be delivered.
        let first = self.present_content().await?;
        let (encoder, written) = self.state.call(|(topic, _)| Ok((topic.encoder(), topic.last_time()))).await?;
        if let Some((windows, delivered)) = encoder.windows.zip(self.reporter.read().delivered) {
            let cure = "drop the sink and create it again";
            let skipped = [delivered.max(written), first.0.position()];
            self.context.check_no_window_is_missed(view_name, windows, skipped, cure).await?;
        }
        let rows = first.1.clone();
        let scope = self.state.call(move |(_, view)| view.reset_to(&rows).and_then(|_| view.scope_of(&rows))).await?;
        self.reporter.recovering();

        // The scope holds only for that content. Any other view is read again, which skips the changes meanwhile.
        let first = scope.is_some().then_some(first);
        let held = topic::read_rows(self.connector, encoder, scope, self.max_bytes).await?;
        let (subscription, rows) = match first {
            Some(first) => first,
            None => self.present_content().await?,
        };
        let time = subscription.position();
        let sink = self.connector.clone();
        let deliver = move |(topic, view): &mut (KeyedTopic, KeyedView)| {
            topic.check_no_row_has_expired(&sink, &held, time)?;
            topic.correct_checksum(held.rows.checksum());
            let changes = view.difference_from(held.rows, &rows, time)?;
            topic.check_keys_keep_their_bytes(&changes, held.has_former_key)?;
            topic.deliver(changes)
        };
        self.state.call(deliver).await.map(|()| subscription)
    }

    /// Subscribes from a time that is later than every record of the topic, and returns the view's rows at that time.
    async fn present_content(&self) -> Result<(FeedSubscription, RowSet)> {
        let written: CommitTime = self.state.call(|(topic, _)| Ok(topic.last_time())).await?;
        let at_least = self.context.writer.head().await?.time.max(written.next());
        let opening = FeedSubscription::open(vec![self.feed.clone()], at_least);
        let mut subscription = self.context.replicas.while_live(opening).await?;
        subscription.keep_history();
        let content = self.feed.read_as_of(subscription.position()).await?;
        match content.errors.iter().find(|(copies, _)| *copies > 0) {
            Some((_, error)) => {
                Err(Error::new(error.code, format!("nothing is sent while a row breaks the view: {}", error.message)))
            }
            None => Ok((subscription, content.rows)),
        }
    }
}
