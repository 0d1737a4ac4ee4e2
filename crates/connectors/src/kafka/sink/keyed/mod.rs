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

mod difference;
mod format;
mod topic;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, KeptWindows, Outflow};
use deltaflow_cluster::{FeedSubscription, RowSet, RowSorter, ViewFeed};
use deltaflow_model::{Code, CommitTime, Error, Result, SortKey};

use self::difference::{KeyedChange, KeyedView, ViewScope};
use self::format::KeyedEncoder;
use self::topic::KeyedTopic;
use crate::context::ConnectorContext;
use crate::final_windows::{DepartedWindows, START_AFRESH, SinkWindows};
use crate::kafka::registry::RegistryClient;
use crate::report::{StatusReporter, WindowCoverage};
use crate::thread::{DedicatedThread, offload};

/// The view's keys, and the rows of one transaction, may each take this fraction of the process's memory.
const MEMORY_FRACTION: usize = 8;
/// How often the brokers are asked whether the topic still has its partitions and what was sent, since the view may seldom change.
const CHECK_TOPIC_EVERY: Duration = Duration::from_secs(5);

/// One instance of a sink, which has fenced all earlier instances.
struct KeyedSink<'a> {
    context: &'a ConnectorContext,
    connector: &'a Connector,
    reporter: &'a StatusReporter,
    feed: Arc<ViewFeed>,
    windows: Option<SinkWindows<'a>>,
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
    let windows = KeptWindows::with_bound(&head.catalog, view)?;
    let encoder =
        Arc::new(KeyedEncoder::new(view.clone(), windows.clone(), outflow, &connector.resource, registry).await?);
    let max_bytes = context.replicas.row_store().budget_bytes() / MEMORY_FRACTION;
    let sink = connector.clone();
    let open = move || Ok((KeyedTopic::acquire(&sink, encoder.clone())?, KeyedView::new(encoder, max_bytes)));
    let state = DedicatedThread::start("kafka", open).await?;
    if let Some(placement) = state.call(|(topic, _)| Ok(topic.assumed_placement())).await? {
        reporter.reporting_stall(topic::check_placement(connector, placement)).await?;
    }

    let windows = windows.map(|windows| SinkWindows::new(context, reporter, connector, view, windows, START_AFRESH));
    let sink = KeyedSink { context, connector, reporter, feed, windows, state, max_bytes };
    let mut subscription = match sink.resume().await? {
        Some(subscription) => subscription,
        None => sink.reconcile().await?,
    };
    reporter.covers_all(view);
    let mut checked_at = Instant::now();
    loop {
        if checked_at.elapsed() > CHECK_TOPIC_EVERY {
            sink.state.call(|(topic, _)| topic.check_unchanged()).await?;
            checked_at = Instant::now();
        }
        let unsent_checksum = sink.state.call(|(topic, _)| Ok(topic.unsent_checksum())).await?;
        reporter.delivered_but_for(subscription.position(), unsent_checksum);
        if !sink.advance(&mut subscription).await? {
            subscription = sink.reconcile().await?;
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
        // A former sink may have had another format, and the log has kept no rows for the windows since its last record.
        if report.delivered.is_none() {
            return Ok(None);
        }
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
        let rows = content.rows.clone();
        let fits = move |(topic, view): &mut (KeyedTopic, KeyedView)| {
            let checksum = checksum.wrapping_add(unsent_checksum);
            let fits = view.reset_to(&content.rows).ok() == Some(checksum);
            if fits {
                topic.correct_checksum(checksum);
            }
            Ok(fits)
        };
        if !self.state.call(fits).await? {
            return Ok(None);
        }
        if let Some(it) = &self.windows {
            let scope = it.scope(it.windows.first_kept(time), time, vec![rows]).await?;
            self.reporter.covers(&it.view.name, scope.coverage);
        }
        Ok(Some(subscription))
    }

    /// Delivers the next step of the subscription in one transaction. Returns false, having sent nothing, if the view
    /// is broken or has a key twice at some time of the step.
    async fn advance(&self, subscription: &mut FeedSubscription) -> Result<bool> {
        let from = subscription.position();
        let mut step = self.context.replicas.while_live(subscription.next()).await?;
        if let Some(windows) = &self.windows {
            step = windows.complete_step(from, step, 0, subscription).await?;
        }
        let updates = step.updates;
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
    async fn reconcile(&self) -> Result<FeedSubscription> {
        // Look at the view first, so that the topic is not read again and again while the view cannot be delivered.
        let first = self.present_content().await?;
        let rows = first.1.clone();
        let encoder = self.state.call(move |(topic, view)| view.reset_to(&rows).map(|_| topic.encoder())).await?;
        let (departed, scope) = self.final_windows(first.0.position(), &first.1).await?.unzip();
        let departed = departed.flatten();
        let (scope, coverage) = scope.unzip();
        self.reporter.recovering();

        // The scope holds only for that content. Any other view is read again, which skips the changes meanwhile.
        let first = scope.is_some().then_some(first);
        let scope = scope.filter(|_| !self.windows.as_ref().is_some_and(SinkWindows::follows_plain_view));
        let mut held = topic::read_rows(self.connector, encoder, scope, self.max_bytes).await?;
        let (subscription, rows) = match first {
            Some(first) => first,
            None => self.present_content().await?,
        };
        let time = subscription.position();
        let sink = self.connector.clone();
        let delivered = self.delivered().await?;
        let restored = self.windows.as_ref().filter(|it| it.is_from_before_restore(delivered));
        let disagreement = restored.map(SinkWindows::disagreement);
        let deliver = move |(topic, view): &mut (KeyedTopic, KeyedView)| {
            topic.check_no_row_has_expired(&sink, &held)?;
            topic.correct_checksum(held.rows.checksum());
            let passing = view.take_departed(&mut held.rows, departed.as_ref())?;
            let changes = view.difference_from(held.rows, &rows, time)?;
            topic.check_keys_keep_their_bytes(&changes, held.has_former_key)?;
            if let Some(error) = disagreement {
                let replaces = |change: &KeyedChange| change.before.is_some() && !change.is_expiry;
                let mut passing = view.passing_changes(passing.clone(), departed.as_ref(), time);
                if changes.iter().any(replaces) || passing.any(|change| replaces(&change)) {
                    return Err(error);
                }
            }
            topic.deliver(view.passing_changes(passing, departed.as_ref(), time).chain(changes))
        };
        self.state.call(deliver).await?;
        if let Some((windows, coverage)) = self.windows.as_ref().zip(coverage) {
            self.reporter.covers(&windows.view.name, coverage);
        }
        Ok(subscription)
    }

    /// If the view has `EMIT FINAL`, returns in their order the windows that have left it since the topic was last brought
    /// up to date, and the scope of those together with the `content` at `time`.
    async fn final_windows(
        &self,
        time: CommitTime,
        content: &RowSet,
    ) -> Result<Option<(Option<RowSet>, (ViewScope, WindowCoverage))>> {
        let Some(windows) = &self.windows else { return Ok(None) };
        let DepartedWindows { first, rows } = windows.departed(self.delivered().await?, time).await?;
        let contents = Vec::from_iter(rows.iter().chain([content]).cloned());
        let coverage = windows.scope(first, time, contents.clone()).await?.coverage;
        let first = coverage.first;
        let scope = self.state.call(move |(_, view)| view.scope_of(&contents, first)).await?;

        let store = self.context.replicas.row_store().clone();
        let order = Vec::from_iter(windows.windows.bound.map(|bound| SortKey::ascending(bound.column)));
        let sort = move |rows: RowSet| {
            let mut sorter = RowSorter::new(&store, rows.chunk()).ordered_by(order);
            rows.stream().for_each(|rows| sorter.push(rows));
            sorter.finish()
        };
        Ok(Some((offload(move || rows.map(sort)).await?, (scope, coverage))))
    }

    /// The latest time that this sink is known to have delivered, unless it is new.
    async fn delivered(&self) -> Result<Option<CommitTime>> {
        let written = self.state.call(|(topic, _)| Ok(topic.last_time())).await?;
        Ok(self.reporter.read().delivered.map(|delivered| delivered.max(written)))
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
