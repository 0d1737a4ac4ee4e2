//! Keeps tables in PostgreSQL equal to views. The table of a view with `EMIT FINAL` also keeps the windows that expire.
//!
//! Invariant: each transaction takes all of a sink's tables from one complete time to a later one, and records that
//! time in the progress table. That table is the only record of what was delivered. An instance first writes its own
//! number there, and a transaction commits only if the number is still there, so of two instances only the later has
//! any effect.

mod final_windows;
mod progress;
mod referenced;
mod table;
mod writing;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, KeptWindows, PostgresOutflow};
use deltaflow_cluster::{Advance, FeedSubscription, RowSorter, ViewFeed};
use deltaflow_model::{Code, CommitTime, Error, Result};
use itertools::izip;
use xxhash_rust::xxh3::xxh3_64;

use self::progress::{DeliveredContent, ProgressTable};
use self::table::SinkTable;
use self::writing::TableWrite;
use super::connection::PostgresConnection;
use super::offload;
use super::startup::{ConnectionMode, connect};
use crate::context::ConnectorContext;
use crate::final_windows::{DepartedWindows, SinkWindows, WindowScope};
use crate::report::StatusReporter;

/// How often the complete time is recorded while no view changes. Changes are written at once.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(1);
/// How to have a sink carry on without final windows that are lost.
const CURE: &str = "set the column \"complete\" of deltaflow_sink_progress to null for its table";

/// One instance of a sink, which has fenced all earlier instances.
struct PostgresSink<'a> {
    context: &'a ConnectorContext,
    reporter: &'a StatusReporter,
    connection: PostgresConnection,
    progress: ProgressTable,
    tables: Vec<SinkTable>,
    /// The positions of the tables, each after those that it refers to.
    order: Vec<usize>,
    /// The windows of each table's view, if the table keeps them after they have left the view.
    windows: Vec<Option<SinkWindows<'a>>>,
    /// The feed of each table's view.
    feeds: Vec<Arc<ViewFeed>>,
    /// The checksum of what each table holds, apart from the final windows that have left its view.
    checksums: Vec<u64>,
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
            let mut windows = Vec::new();
            let mut feeds = Vec::new();
            for view in &views {
                let follow = |windows| SinkWindows::new(context, reporter, connector, view, windows, CURE);
                windows.push(KeptWindows::with_bound(&head.catalog, view)?.map(follow));
                feeds.push(context.replicas.while_live(context.replicas.view(view.id, head.time)).await?);
            }

            // The name tells the connections that write these tables from all others.
            let tables = format!("{:?}", (&outflow.schema, &outflow.views));
            let application = format!("deltaflow sink {:016x}", xxh3_64(tables.as_bytes()));
            let mut connection = connect(connector, ConnectionMode::Ordinary, &application, reporter.stalls()).await?;
            let is_new = reporter.read().delivered.is_none();
            let (progress, tables, delivered) = ProgressTable::acquire(
                &mut connection,
                &outflow.schema,
                &views,
                &context.writer.latest().catalog,
                is_new,
            )
            .await?;
            let order = SinkTable::referenced_first(&mut connection, &tables).await?;
            let checksums = Vec::new();
            PostgresSink { context, reporter, connection, progress, tables, order, windows, feeds, checksums }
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
            let from = subscription.position();
            let advance = match self.context.replicas.while_live(subscription.next()).await {
                Err(error) if error.code == Code::HistoryGone => None,
                outcome => {
                    let mut advance = outcome?;
                    for (place, windows) in self.windows.iter().enumerate() {
                        let Some(windows) = windows else { continue };
                        advance = windows.complete_step(from, advance, place, &mut subscription).await?;
                    }
                    Some(advance)
                }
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
            let mut scopes = Vec::new();
            for (feed, table, windows, &checksum) in izip!(&self.feeds, &self.tables, &self.windows, &checksums) {
                let rows = feed.read_as_of(complete).await?.rows;
                let scope = match windows {
                    Some(it) => Some(it.scope(it.windows.first_kept(complete), complete, vec![rows.clone()]).await?),
                    None => None,
                };
                // The count differs if somebody has emptied the table or added to it.
                let condition = table.condition_of(scope.as_ref());
                if table.checksum_of_content(&rows) != checksum
                    || table.count(&mut self.connection, &condition).await? != table.copies(&rows, 1).await?
                {
                    return Ok(None);
                }
                scopes.push(scope);
            }
            report_scopes(self.reporter, &self.tables, scopes);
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
    /// there. Final windows that had expired by the time that their table is at stay, and those that have since are
    /// loaded too.
    async fn reload(&mut self) -> Result<FeedSubscription> {
        let replicas = &self.context.replicas;
        let at_least = self.context.writer.head().await?.time;
        let mut subscription = replicas.while_live(FeedSubscription::open(self.feeds.clone(), at_least)).await?;
        subscription.keep_history();
        let time = subscription.position();
        let mut writes = Vec::new();
        let mut scopes = Vec::new();
        self.checksums.clear();
        for (feed, table, windows) in izip!(&self.feeds, &self.tables, &self.windows) {
            let content = feed.read_as_of(time).await?;
            if let Some((_, error)) = content.errors.iter().find(|(copies, _)| *copies > 0) {
                let view = table.name();
                let message =
                    format!("the tables stay as they are while a row breaks view \"{view}\": {}", error.message);
                return Err(Error::new(error.code, message));
            }
            let mut rows = content.rows;
            self.checksums.push(table.checksum_of_content(&rows));
            let mut scope = None;
            let mut replacing = table.condition_of(None);
            if let Some(windows) = windows {
                let DepartedWindows { first, rows: departed } = windows.departed(table.complete, time).await?;
                if let Some(departed) = departed {
                    let mut sum = RowSorter::new(replicas.row_store(), rows.chunk());
                    let add_up = move || {
                        [departed, rows].iter().for_each(|rows| sum.push_set(rows, false));
                        sum.finish()
                    };
                    rows = offload(add_up).await?;
                }
                scope = Some(windows.scope(first, time, vec![rows.clone()]).await?);
                replacing = table.condition_of(scope.as_ref().filter(|_| !windows.follows_plain_view()));
                if windows.is_from_before_restore(table.complete)
                    && table.count(&mut self.connection, &replacing).await?
                        > table.count_among(&mut self.connection, &rows).await?
                {
                    return Err(windows.disagreement());
                }
            }
            writes.push(Some(TableWrite { rows, replacing: Some(replacing) }));
            scopes.push(scope);
        }

        self.reporter.recovering();
        self.progress.begin(&mut self.connection, &self.context.writer.latest(), time, &self.checksums).await?;
        writing::write(&mut self.connection, &self.tables, &self.order, &writes).await?;
        self.connection.query("COMMIT").await?;
        report_scopes(self.reporter, &self.tables, scopes);
        self.note_delivery(time);
        Ok(subscription)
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
        let keeps_windows = Vec::from_iter(self.windows.iter().map(Option::is_some));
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
            let changes =
                Vec::from_iter(sums.into_iter().map(|sum| Some(TableWrite { rows: sum?.finish(), replacing: None })));
            Some((changes, checksums))
        };
        let Some((changes, checksums)) = offload(add_up).await? else { return Ok(false) };

        self.checksums = checksums;
        self.progress.begin(&mut self.connection, &self.context.writer.latest(), complete, &self.checksums).await?;
        if !writing::write(&mut self.connection, &self.tables, &self.order, &changes).await? {
            return self.connection.query("ROLLBACK").await.map(|_| false);
        }
        self.connection.query("COMMIT").await?;
        self.note_delivery(complete);
        Ok(true)
    }

    fn note_delivery(&mut self, time: CommitTime) {
        self.tables.iter_mut().for_each(|table| table.complete = Some(time));
        self.reporter.delivered(time);
    }
}

fn report_scopes(reporter: &StatusReporter, tables: &[SinkTable], scopes: Vec<Option<WindowScope>>) {
    for (table, scope) in tables.iter().zip(scopes) {
        match scope {
            Some(scope) => reporter.covers(table.name(), scope.coverage),
            None => reporter.covers_all(&table.view),
        }
    }
}
