//! Writes a view into a keyed table of our own, where its rows can outlive those that they were computed from.
//!
//! Invariant: as in an archive, rows are stored at the same stamp as the offset that moves past them, so each change is
//! stored exactly once. If deletes are ignored, the log keeps the rows that have expired since that offset, so a sink that
//! was away computes what it has missed. See `journal/sinks-into-tables.md`.

mod rows;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, ConnectorId, TableSink, View};
use deltaflow_cluster::{ChangeSet, FeedSubscription, RowSet, ViewFeed, ViewRerun};
use deltaflow_ir::Relation;
use deltaflow_log::{ConnectorRecordId, Position, SinkOffset, Write};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table};
use parking_lot::Mutex;

use self::rows::SinkRows;
use crate::context::ConnectorContext;
use crate::final_windows::START_AFRESH;
use crate::offsets::{SourceCommitter, committed_offsets};
use crate::report::StatusReporter;
use crate::thread::offload;

/// How often the offset is recorded while the view does not change. Changes are written at once.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(1);
/// Rows are committed in parts of about this size, so that a large change delays other input little.
const COMMIT_BYTES: usize = 4 << 20;
/// This follows the time in an offset if the table already has some of the later changes. They are then not repeated, which
/// could take a row back to an earlier value, and the table is loaded again.
const PARTLY_BEYOND: &str = " 0";
/// A view that goes by `now()` is taken through an absence of this length or more, in steps of [`MIN_STEP`] or in [`MAX_STEPS`].
const CLOCKED_SLACK: Duration = Duration::from_secs(10);
const MIN_STEP: Duration = Duration::from_millis(250);
const MAX_STEPS: u32 = 10_000;

/// One instance of a sink, for one definition of its view and its table.
struct TableSinkInstance<'a> {
    context: &'a ConnectorContext,
    reporter: &'a StatusReporter,
    connector: &'a Connector,
    sink: &'a TableSink,
    /// The head of the log when the instance began.
    head: &'a Position,
    view: &'a Arc<View>,
    table: &'a Arc<Table>,
    feed: Arc<ViewFeed>,
    committer: SourceCommitter<'a>,
    rows: Arc<Mutex<SinkRows>>,
    /// The time up to which the table has the view's changes, unless it has yet to be loaded.
    delivered: Option<CommitTime>,
    /// The writes that have yet to be committed, and their size.
    pending: Vec<Write>,
    pending_bytes: usize,
}

/// Runs a sink until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    sink: &TableSink,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    loop {
        let head = context.writer.head().await?;
        if head.catalog.connector(&connector.name).is_none_or(|current| current.id != connector.id) {
            return Err(Error::new(Code::UndefinedObject, "the sink has been dropped"));
        }
        let view = head.catalog.require_materialized_view(&sink.view)?;
        let table = sink.table_in(&head.catalog);
        let instance = async {
            let replicas = &context.replicas;
            let (delivered, is_whole) = offset_of(connector.id, &head);
            let instance = TableSinkInstance {
                context,
                reporter,
                connector,
                sink,
                head: &head,
                view,
                table,
                feed: replicas.while_live(replicas.view(view.id, head.time)).await?,
                committer: SourceCommitter::at(context, connector.id, &head).reading(view.id),
                rows: Arc::new(SinkRows::new(sink, &head.catalog)?.into()),
                delivered,
                pending: Vec::new(),
                pending_bytes: 0,
            };
            instance.deliver(is_whole).await
        };
        let Err(error) = instance.await;

        // A view or a table that has been altered is no failure, and its successor is taken up at once.
        let catalog = context.writer.head().await?.catalog;
        if catalog.view(view.id).is_some() && catalog.table(table.id) == Some(table) {
            return Err(error);
        }
    }
}

/// The time up to which a `sink` has delivered at `position`, and whether its table has nothing from after that.
fn offset_of(sink: ConnectorId, position: &Position) -> (Option<CommitTime>, bool) {
    let record = position.connector_records.get(ConnectorRecordId::offsets(sink));
    let delivered = record.map(|(record, _)| SinkOffset::of(record).delivered).filter(|time| time.0 > 0);
    (delivered, committed_offsets(position, sink).is_some_and(|note| !note.ends_with(PARTLY_BEYOND)))
}

impl TableSinkInstance<'_> {
    /// Delivers the view's changes until an error occurs. If the table `is_whole` at its offset, it tries to go on from there.
    async fn deliver(mut self, is_whole: bool) -> Result<Infallible> {
        let replicas = &self.context.replicas;
        let resumed = match self.delivered.filter(|_| is_whole) {
            Some(time) => unless_gone(replicas.while_live(self.resume(time)).await)?,
            None => None,
        };
        let mut subscription = match resumed {
            Some(subscription) => subscription,
            None => self.load().await?,
        };
        let mut committed_at = Instant::now();
        loop {
            let from = subscription.position();
            let step = unless_gone(replicas.while_live(subscription.next()).await)?;
            // A window that is final may come and go within the one tick that ends an outage.
            let Some(step) = step.filter(|it| !(self.view.is_final() && it.complete.since(from) > self.slack())) else {
                subscription = self.load().await?;
                continue;
            };
            if step.updates.is_empty() && committed_at.elapsed() < IDLE_COMMIT_EVERY {
                continue;
            }
            if step.updates.iter().any(|(_, update)| update.has_runs()) {
                subscription.keep_history();
            }
            let mut is_sound = true;
            for (_, update) in step.updates {
                is_sound = is_sound && self.write_changes(offload(move || update.changes()).await?).await?;
            }
            match is_sound {
                true => self.commit(Some(step.complete)).await?,
                // The view may have been mended since, and otherwise loading it says what is wrong.
                false => {
                    self.commit(None).await?;
                    subscription = self.load().await?;
                }
            }
            committed_at = Instant::now();
        }
    }

    /// Subscribes from the `time` that the table is at.
    async fn resume(&self, time: CommitTime) -> Result<FeedSubscription> {
        let mut subscription = FeedSubscription::resume(vec![self.feed.clone()], time).await?;
        subscription.keep_history();
        if !self.sink.ignores_deletes {
            self.survey(time).await?;
        }
        Ok(subscription)
    }

    /// Reads the view as of `time`, and notes its keys. Fails if the table cannot take all its rows.
    async fn survey(&self, time: CommitTime) -> Result<RowSet> {
        let content = self.context.replicas.while_live(self.feed.read_as_of(time)).await?;
        self.check_unbroken(&content.errors)?;
        let rows = self.rows.clone();
        offload(move || rows.lock().start_from(&content.rows).map(|()| content.rows)).await?
    }

    /// Gives the table what it has missed and all of the view's present content, and subscribes from there.
    async fn load(&mut self) -> Result<FeedSubscription> {
        let replicas = &self.context.replicas;
        let at_least = self.context.writer.head().await?.time;
        let mut subscription = replicas.while_live(FeedSubscription::open(vec![self.feed.clone()], at_least)).await?;
        subscription.keep_history();
        let time = subscription.position();
        let content = self.survey(time).await?;
        match self.sink.ignores_deletes {
            true => self.write_missed(time).await?,
            false => self.delete_surplus(at_least).await?,
        }
        self.write(&content, |rows, piece| Ok((Op::Upsert, rows.convert(&piece)?))).await??;
        self.commit(Some(time)).await?;
        Ok(subscription)
    }

    /// Deletes the keys that the table has and the view has not. A new sink fails instead, since those rows are not its own.
    async fn delete_surplus(&mut self, at_least: CommitTime) -> Result<()> {
        let replicas = &self.context.replicas;
        let keys = Relation::of_table(self.table).project(self.rows.lock().delete_of_row());
        let held = replicas.while_live(replicas.query(keys, at_least, None)).await?.rows;
        let is_new = committed_offsets(self.head, self.connector.id).is_none() && self.delivered.is_none();
        let name = self.table.name.clone();
        let surplus = move |rows: &mut SinkRows, held: Chunk| match rows.absent(&held) {
            surplus if is_new && !surplus.is_empty() => {
                let message = format!(
                    "table \"{name}\" has rows that the view lacks, and the sink would delete them. \
                     Drop the sink, and then empty the table or use deletes = 'ignore'"
                );
                Err(Error::new(Code::InvalidDefinition, message))
            }
            surplus => Ok((Op::Delete, surplus)),
        };
        self.write(&held, surplus).await?
    }

    /// Writes the rows that the view has had since the offset and has lost by the time `until`, if there may be any.
    async fn write_missed(&mut self, until: CommitTime) -> Result<()> {
        let ConnectorContext { writer, replicas, .. } = self.context;
        let hold = writer.latest().hold_of(self.connector.id);
        let Some(from) = self.delivered.or(hold.map(|(since, _)| since)) else { return Ok(()) };
        if until.since(from) <= self.slack() {
            return Ok(());
        }
        tracing::info!("sink \"{}\" computes from the log the rows that have left its view", self.connector.name);
        self.reporter.recovering();
        let tables = self.head.catalog.stored_tables_under(&self.view.relation);
        let replay = writer.replay(tables.iter().map(|table| table.id).collect()).await?;
        let head = writer.head().await?;
        if head.hold_of(self.connector.id).is_some_and(|(_, has_lapsed)| has_lapsed) {
            let message = format!(
                "the sink lacks any rows that came and expired while it was away, and the log has given them up for room. \
                 To carry on without them, {START_AFRESH}"
            );
            return Err(Error::new(Code::HistoryGone, message));
        } else if head.catalog.view(self.view.id).is_none() {
            return Err(Error::new(Code::Unavailable, "the view changed while its rows were being looked for"));
        }
        // Unless the view goes by the clock, it has everything at the start, before any row has expired.
        let step = (until.since(from) / MAX_STEPS).max(MIN_STEP);
        let next = |time: &CommitTime| Some(time.saturating_add(step)).filter(|&it| it < until && self.is_clocked());
        let times = std::iter::successors(Some(from), next).collect();
        let start = ViewRerun::start(replay, head.catalog, self.view.id, times, head.time, replicas.row_store());
        let mut rerun = self.reporter.reporting_stall(start).await?;
        while let Some(step) = rerun.next().await? {
            for changes in step {
                self.check_unbroken(&changes.errors)?;
                self.write(&changes.rows, SinkRows::additions).await??;
            }
        }
        Ok(())
    }

    /// Writes the view's `changes` of one time. Returns false if one of them breaks the view or does not fit the table.
    async fn write_changes(&mut self, changes: ChangeSet) -> Result<bool> {
        if !changes.errors.is_empty() {
            return Ok(false);
        } else if self.sink.ignores_deletes {
            return Ok(self.write(&changes.rows, SinkRows::additions).await?.is_ok());
        }
        // A key is deleted only if no row takes the place of the one that has left.
        let passes = [SinkRows::forget_retracted, SinkRows::note_additions, SinkRows::deletes];
        for pass in passes {
            if self.write(&changes.rows, pass).await?.is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes what `make` makes of each piece of a `set`. The inner error is that of `make`.
    async fn write(
        &mut self,
        set: &RowSet,
        make: impl Fn(&mut SinkRows, Chunk) -> Result<(Op, Chunk)> + Clone + Send + 'static,
    ) -> Result<Result<()>> {
        let mut pieces = set.stream();
        loop {
            let rows = self.rows.clone();
            let make = make.clone();
            let made;
            (made, pieces) = offload(move || {
                (pieces.find(|piece| !piece.is_empty()).map(|piece| make(&mut rows.lock(), piece)), pieces)
            })
            .await?;
            let (op, rows) = match made {
                Some(Ok(made)) => made,
                Some(Err(error)) => return Ok(Err(error)),
                None => return Ok(Ok(())),
            };
            if self.pending_bytes >= COMMIT_BYTES {
                self.commit(None).await?;
            }
            self.pending_bytes += rows.value_bytes();
            self.pending.push((self.table.id, op, rows));
        }
    }

    /// Commits the pending writes, which take the table `through` that time or else part of the way.
    async fn commit(&mut self, through: Option<CommitTime>) -> Result<()> {
        // A paused instance is about to be stopped, and stores nothing that came after the pause.
        let catalog = || self.context.writer.latest().catalog;
        while catalog().connector(&self.connector.name).is_some_and(|current| current.paused) {
            tokio::time::sleep(IDLE_COMMIT_EVERY).await;
        }
        if catalog().table(self.table.id) != Some(self.table) {
            return Err(Error::new(Code::Unavailable, "the table has been altered"));
        }
        let note = match through {
            Some(time) => time.to_string(),
            None => format!("{}{PARTLY_BEYOND}", self.delivered.unwrap_or_default()),
        };
        self.pending_bytes = 0;
        self.committer.commit_rows(note, std::mem::take(&mut self.pending)).await?;
        if let Some(time) = through {
            self.delivered = through;
            self.reporter.delivered(time);
        }
        Ok(())
    }

    fn check_unbroken(&self, errors: &[(i64, Error)]) -> Result<()> {
        let Some((_, error)) = errors.iter().find(|(copies, _)| *copies > 0) else { return Ok(()) };
        let message =
            format!("the table stays as it is while a row breaks view \"{}\": {}", self.view.name, error.message);
        Err(Error::new(error.code, message))
    }

    /// For how long the sink may be away before a row could enter the view and expire from it unseen.
    fn slack(&self) -> Duration {
        let tables = self.head.catalog.tables_read_by(self.view).into_iter().map(|table| TableSink::slack(table));
        let slack = tables.min().unwrap_or(Duration::MAX);
        if self.is_clocked() { (slack / 2).min(CLOCKED_SLACK) } else { slack }
    }

    fn is_clocked(&self) -> bool {
        self.head.catalog.without_views(&self.view.relation).mentions_now()
    }
}

/// Turns the error of a view that does not remember some time into `None`.
fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code == Code::HistoryGone => Ok(None),
        outcome => outcome.map(Some),
    }
}
