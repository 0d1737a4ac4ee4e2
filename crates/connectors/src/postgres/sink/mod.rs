//! Keeps tables in PostgreSQL equal to views. The table of a view with `EMIT FINAL` also keeps the windows that expire.
//!
//! Invariant: each transaction takes all of a sink's tables from one complete time to a later one, and records that
//! time in the progress table. That table is the only record of what was delivered. An instance first writes its own
//! number there, and a transaction commits only if the number is still there, so of two instances only the later has
//! any effect.

mod final_windows;
mod progress;
mod table;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, PostgresOutflow};
use deltaflow_cluster::{Advance, FeedSubscription, RowSet, RowSorter, ViewFeed};
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_sql::final_windows;
use xxhash_rust::xxh3::xxh3_64;

use self::progress::{DeliveredContent, ProgressTable};
use self::table::SinkTable;
use super::connection::PostgresConnection;
use super::offload;
use super::startup::{ConnectionMode, connect};
use crate::context::ConnectorContext;
use crate::report::StatusReporter;

/// How often the complete time is recorded while no view changes. Changes are written at once.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(1);

/// One instance of a sink, which has fenced all earlier instances.
struct PostgresSink<'a> {
    context: &'a ConnectorContext,
    reporter: &'a StatusReporter,
    connection: PostgresConnection,
    progress: ProgressTable,
    tables: Vec<SinkTable>,
    /// The feed of each table's view.
    feeds: Vec<Arc<ViewFeed>>,
    /// The checksum of what each table holds, apart from the final windows that have left its view.
    checksums: Vec<u64>,
    /// The time that the tables are at, if that is known.
    complete: Option<CommitTime>,
}

/// Runs one instance of a sink until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    outflow: &PostgresOutflow,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    loop {
        let head = context.writer.head().await?;
        let views = outflow.views.iter().map(|name| head.catalog.require_materialized_view(name).cloned());
        let views = views.collect::<Result<Vec<_>>>()?;
        let instance = async {
            let catalog = head.catalog.clone();
            let described = views.clone();
            let describe = move || described.iter().map(|view| final_windows(&catalog, view)).collect();
            let windows: Result<Vec<_>> = offload(describe).await?;
            let windows = windows?;
            let mut feeds = Vec::new();
            for view in &views {
                feeds.push(context.replicas.while_live(context.replicas.view(view.id, head.time)).await?);
            }

            // The name tells the connections that write these tables from all others.
            let tables = format!("{:?}", (&outflow.schema, &outflow.views));
            let application = format!("deltaflow sink {:016x}", xxh3_64(tables.as_bytes()));
            let mut connection = connect(connector, ConnectionMode::Ordinary, &application, reporter.stalls()).await?;
            let is_new = reporter.read().delivered.is_none();
            let (progress, mut tables, delivered) =
                ProgressTable::acquire(&mut connection, &outflow.schema, &views, is_new).await?;
            tables.iter_mut().zip(windows).for_each(|(table, windows)| table.windows = windows);
            let checksums = Vec::new();
            let complete = delivered.as_ref().map(|delivered| delivered.complete);
            PostgresSink { context, reporter, connection, progress, tables, feeds, checksums, complete }
                .deliver(delivered)
                .await
        };
        let Err(error) = instance.await;

        // A view that has been replaced is no failure, and its successor is taken up at once.
        let catalog = context.writer.head().await?.catalog;
        if views.iter().all(|view| catalog.view(view.id).is_some()) {
            return Err(error);
        }
    }
}

impl PostgresSink<'_> {
    /// Delivers the views' changes after what the tables hold, until an error occurs.
    async fn deliver(mut self, delivered: Option<DeliveredContent>) -> Result<Infallible> {
        let mut subscription = match self.resume(delivered).await? {
            Some(subscription) => subscription,
            None => self.reload().await?,
        };
        let mut committed_at = Instant::now();
        loop {
            let advance = match self.context.replicas.while_live(subscription.next()).await {
                Err(error) if error.code == Code::HistoryGone => None,
                outcome => Some(outcome?),
            };
            let is_applied = match advance {
                Some(advance) if advance.updates.is_empty() && committed_at.elapsed() < IDLE_COMMIT_EVERY => continue,
                Some(advance) => self.reporter.reporting_stall(self.apply(advance, &mut subscription)).await?,
                None => false,
            };
            if !is_applied {
                subscription = self.reload().await?;
            }
            committed_at = Instant::now();
        }
    }

    /// Subscribes from the time that the tables are at, if the views remember that time and had the same content then.
    /// They did not if they are other views, or if a backup has been restored here.
    async fn resume(&mut self, delivered: Option<DeliveredContent>) -> Result<Option<FeedSubscription>> {
        let head = self.context.writer.head().await?;
        let Some(DeliveredContent { complete, checksums }) = delivered.filter(|it| it.complete <= head.time) else {
            return Ok(None);
        };
        let resumed = async {
            let mut subscription = FeedSubscription::resume(self.feeds.clone(), complete).await?;
            subscription.keep_history();
            for ((feed, table), &checksum) in self.feeds.iter().zip(&self.tables).zip(&checksums) {
                let rows = feed.read_as_of(complete).await?.rows;
                if table.checksum_of_content(&rows) != checksum
                    || !table.has_count_of(&mut self.connection, &rows).await?
                {
                    return Ok(None);
                }
            }
            Ok(Some(subscription))
        };
        let outcome = match self.context.replicas.while_live(resumed).await {
            Err(error) if error.code == Code::HistoryGone => Ok(None),
            outcome => outcome,
        };
        self.checksums = checksums;
        outcome
    }

    /// Replaces the rows of all the tables by the views' present content, in one transaction, and subscribes from
    /// there. Final windows that their view no longer has stay.
    async fn reload(&mut self) -> Result<FeedSubscription> {
        let replicas = &self.context.replicas;
        let at_least = self.context.writer.head().await?.time;
        let mut subscription = replicas.while_live(FeedSubscription::open(self.feeds.clone(), at_least)).await?;
        subscription.keep_history();
        let time = subscription.position();
        let mut contents = Vec::new();
        for (feed, table) in self.feeds.iter().zip(&self.tables) {
            let content = feed.read_as_of(time).await?;
            if let Some((_, error)) = content.errors.iter().find(|(copies, _)| *copies > 0) {
                let view = table.name();
                let message =
                    format!("the tables stay as they are while a row breaks view \"{view}\": {}", error.message);
                return Err(Error::new(error.code, message));
            }
            if let Some((windows, complete)) = table.windows.zip(self.complete) {
                let cure = "set the column \"complete\" of deltaflow_sink_progress to null for its table";
                self.context.check_no_window_is_missed(table.name(), windows, [complete, time], cure).await?;
            }
            contents.push(content.rows);
        }

        self.reporter.recovering();
        self.checksums =
            self.tables.iter().zip(&contents).map(|(table, rows)| table.checksum_of_content(rows)).collect();
        self.progress.begin(&mut self.connection, time, &self.checksums).await?;
        SinkTable::lock_all(&mut self.connection, &self.tables).await?;
        for (table, rows) in self.tables.iter().zip(&contents) {
            table.make_way_for(&mut self.connection, rows).await?;
            table.insert(&mut self.connection, rows).await?;
        }
        self.commit(time).await.map(|()| subscription)
    }

    /// Applies the changes of one step in one transaction. Returns false, having changed nothing, if the step cannot be
    /// applied as changes: because a row breaks a view, or because somebody else has changed a table.
    async fn apply(&mut self, advance: Advance, subscription: &mut FeedSubscription) -> Result<bool> {
        let Advance { complete, updates } = advance;
        if updates.iter().any(|(_, update)| update.has_runs()) {
            subscription.keep_history();
        }

        // Add up each view's changes over the times of the step.
        let store = self.context.replicas.row_store().clone();
        let keeps_windows = Vec::from_iter(self.tables.iter().map(|table| table.windows.is_some()));
        let mut checksums = self.checksums.clone();
        let add_up = move || {
            let mut sums: Vec<Option<RowSorter>> = keeps_windows.iter().map(|_| None).collect();
            for (view, update) in updates {
                let changes = update.changes();
                if !changes.errors.is_empty() {
                    return None;
                }
                checksums[view] = checksums[view].wrapping_add(changes.rows.checksum());
                let sum = sums[view].get_or_insert_with(|| RowSorter::new(&store, changes.rows.chunk()));
                if keeps_windows[view] {
                    // A final window is retracted only when it expires, which may be within this step.
                    changes.rows.stream().for_each(|rows| sum.push(rows.filter(|row| rows.diffs()[row] > 0)));
                } else {
                    sum.push_set(&changes.rows, false);
                }
            }
            let changes: Vec<Option<RowSet>> = sums.into_iter().map(|sum| sum.map(RowSorter::finish)).collect();
            Some((changes, checksums))
        };
        let Some((changes, checksums)) = offload(add_up).await? else { return Ok(false) };

        self.checksums = checksums;
        self.progress.begin(&mut self.connection, complete, &self.checksums).await?;
        SinkTable::lock_all(&mut self.connection, &self.tables).await?;
        for (table, rows) in self.tables.iter().zip(&changes) {
            let Some(rows) = rows else { continue };
            if !table.delete(&mut self.connection, rows).await? {
                tracing::warn!("table \"{}\" lacks rows that its sink wrote, and is loaded again", table.name());
                return self.connection.query("ROLLBACK").await.map(|_| false);
            }
            table.insert(&mut self.connection, rows).await?;
        }
        self.commit(complete).await.map(|()| true)
    }

    async fn commit(&mut self, time: CommitTime) -> Result<()> {
        self.connection.query("COMMIT").await?;
        self.complete = Some(time);
        self.reporter.delivered(time);
        Ok(())
    }
}
