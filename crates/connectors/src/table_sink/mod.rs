//! Writes a view into a keyed table of our own, where its rows can outlive those that they were computed from.
//!
//! Invariant: as in an archive, rows are stored at the same stamp as the offset that moves past them, so each change is
//! stored exactly once. If deletes are ignored, the sink fills a spool while it is paused, and computes what it has missed
//! after any other absence. See `journal/sinks-into-tables.md`.

mod missed;
mod rows;
mod spool;
mod stable_columns;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, Connector, ConnectorId, Flow, TableSink, View};
use deltaflow_cluster::{ChangeSet, FeedSubscription, RowSet, ViewFeed};
use deltaflow_ir::Relation;
use deltaflow_log::{ConnectorRecordId, Position, SinkOffset, Write};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table, TableId, Type, ValueRef};
use deltaflow_scalar::text;
use parking_lot::Mutex;

use self::rows::SinkRows;
use crate::context::ConnectorContext;
use crate::offsets::{SourceCommitter, committed_note, committed_offsets};
use crate::report::StatusReporter;
use crate::thread::offload;

/// How often the offset is recorded while the view does not change. Changes are written at once.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(1);
/// Rows are committed in parts of about this size, so that a large change delays other input little.
const COMMIT_BYTES: usize = 4 << 20;
/// This follows the time in an offset if the table already has some of the later changes. They are then not repeated, which
/// could take a row back to an earlier value, and the table is loaded again. So it is if it lacks rows that do not fit.
const PARTLY_BEYOND: &str = " 0";
/// How often a sink that is paused, or waits for a purge, looks whether it may go on.
const WAIT_EVERY: Duration = Duration::from_millis(50);
/// The longest step in a view of final windows that is taken to have skipped none.
const MAX_FINAL_STEP: Duration = Duration::from_secs(10);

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
    route: SinkRoute,
    feed: Arc<ViewFeed>,
    committer: SourceCommitter<'a>,
    rows: Arc<Mutex<SinkRows>>,
    /// The time up to which the table has the view's changes, unless it has yet to be loaded.
    delivered: Option<CommitTime>,
    /// The writes that have yet to be committed, and their size.
    pending: Vec<Write>,
    pending_bytes: usize,
    /// What the sink has last had to go on without. It is the second line of the offset's note.
    missed: Option<String>,
}

/// Where a sink writes.
#[derive(Clone, Copy, PartialEq)]
struct SinkRoute {
    is_paused: bool,
    spool: Option<TableId>,
}

impl SinkRoute {
    fn of(sink: &Connector, catalog: &Catalog) -> Self {
        let is_paused = catalog.connector(&sink.name).is_some_and(|current| current.paused);
        Self { is_paused, spool: catalog.spool(sink.id).map(|spool| spool.id) }
    }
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
        let route = SinkRoute::of(connector, &head.catalog);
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
                route,
                feed: replicas.while_live(replicas.view(view.id, head.time)).await?,
                committer: SourceCommitter::at(context, connector.id, &head).reading(view.id),
                rows: Arc::new(SinkRows::new(sink, view, table)?.into()),
                delivered,
                pending: Vec::new(),
                pending_bytes: 0,
                missed: missed_by(connector, &head).map(String::from),
            };
            instance.deliver(is_whole).await
        };
        let Err(error) = instance.await;

        // A view or a table that has been altered is no failure, and its successor is taken up at once.
        let catalog = context.writer.head().await?.catalog;
        let is_unaltered = catalog.view(view.id).is_some() && catalog.table(table.id) == Some(table);
        if is_unaltered && SinkRoute::of(connector, &catalog) == route {
            return Err(error);
        }
    }
}

/// What `connector` has last had to go on without, if it is a sink into a table.
pub(crate) fn missed_by<'a>(connector: &Connector, position: &'a Position) -> Option<&'a str> {
    let Flow::TableSink(_) = connector.flow else { return None };
    committed_note(position, connector.id)?.lines().nth(1)
}

/// The time up to which a `sink` has delivered at `position`, and whether its table has nothing from after that.
pub(crate) fn offset_of(sink: ConnectorId, position: &Position) -> (Option<CommitTime>, bool) {
    let record = position.connector_records.get(ConnectorRecordId::offsets(sink));
    let delivered = record.map(|(record, _)| SinkOffset::of(record).delivered).filter(|time| time.0 > 0);
    (delivered, committed_offsets(position, sink).is_some_and(|note| !note.ends_with(PARTLY_BEYOND)))
}

impl TableSinkInstance<'_> {
    /// Delivers the view's changes until an error occurs. If the table `is_whole` at its offset, it tries to go on from there.
    async fn deliver(mut self, is_whole: bool) -> Result<Infallible> {
        let replicas = &self.context.replicas;
        if let Some(spool) = self.head.catalog.spool(self.connector.id).filter(|_| !self.route.is_paused) {
            return Err(self.drain(spool, is_whole).await.err().unwrap_or_else(rerouted));
        }
        let resumed = match self.delivered.filter(|_| is_whole) {
            Some(time) => unless_gone(replicas.while_live(self.resume(time)).await)?,
            None if self.sink.ignores_deletes && self.is_new() => self.begin().await?,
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
            let longest = || (self.slack() / 2).clamp(IDLE_COMMIT_EVERY, MAX_FINAL_STEP);
            let Some(step) = step.filter(|it| !(self.view.is_final() && it.complete.since(from) > longest())) else {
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

    /// Starts a sink that keeps what expires from the time of its creation, if the view can be read as of then. It has then
    /// missed nothing, and need not read the log.
    async fn begin(&mut self) -> Result<Option<FeedSubscription>> {
        let Some((time, _)) = self.head.hold_of(self.connector.id) else { return Ok(None) };
        let Ok(subscription) = self.context.replicas.while_live(self.resume(time)).await else { return Ok(None) };
        let Ok(content) = self.survey(time).await else { return Ok(None) };
        self.write_content(&content, time).await?;
        Ok(Some(subscription))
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
        self.write_content(&content, time).await?;
        Ok(subscription)
    }

    /// Writes and commits the `content` that the view has at `time`.
    async fn write_content(&mut self, content: &RowSet, time: CommitTime) -> Result<()> {
        self.write(&self.rows.clone(), content, SinkRows::upserts).await??;
        self.commit(Some(time)).await
    }

    /// Deletes the keys that the table has and the view has not. A new sink fails instead, since those rows are not its own.
    async fn delete_surplus(&mut self, at_least: CommitTime) -> Result<()> {
        let replicas = &self.context.replicas;
        let keys = Relation::of_table(self.table).project(self.rows.lock().delete_of_row());
        let held = replicas.while_live(replicas.query(keys, at_least, None)).await?.rows;
        let is_new = self.is_new();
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
        self.write(&self.rows.clone(), &held, surplus).await?
    }

    /// Writes the view's `changes` of one time. Returns false if one of them breaks the view or does not fit the table.
    async fn write_changes(&mut self, changes: ChangeSet) -> Result<bool> {
        if !changes.errors.is_empty() {
            return Ok(false);
        } else if self.sink.ignores_deletes {
            self.write(&self.rows.clone(), &changes.rows, SinkRows::fitting_additions).await??;
            let has_left = {
                let unfit = &mut self.rows.lock().unfit;
                std::mem::replace(&mut unfit.added, unfit.held) > unfit.held
            };
            if has_left {
                self.note_unfit(self.delivered.unwrap_or_default());
            }
            return Ok(true);
        }
        // A key is deleted only if no row takes the place of the one that has left.
        let passes = [SinkRows::forget_retracted, SinkRows::note_additions, SinkRows::deletes];
        for pass in passes {
            if self.write(&self.rows.clone(), &changes.rows, pass).await?.is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes what `make` makes of each piece of a `set`. The inner error is that of `make`.
    async fn write(
        &mut self,
        rows: &Arc<Mutex<SinkRows>>,
        set: &RowSet,
        make: impl Fn(&mut SinkRows, Chunk) -> Result<(Op, Chunk)> + Clone + Send + 'static,
    ) -> Result<Result<()>> {
        let mut pieces = set.stream();
        loop {
            let rows = rows.clone();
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
            let spool = self.route.spool.filter(|_| self.route.is_paused);
            self.pending.push((spool.unwrap_or(self.table.id), op, rows));
        }
    }

    /// Commits the pending writes, which take the table `through` that time or else part of the way.
    async fn commit(&mut self, through: Option<CommitTime>) -> Result<()> {
        // The table gets nothing that came after a pause. Nor is anything stored that came after a purge began its search. So the
        // catalog must be at least as recent as the rows.
        let writer = &self.context.writer;
        let mut position = writer.latest();
        if through.is_none_or(|time| position.time < time) {
            position = writer.head().await?;
        }
        // A sink that is paused and has no spool is about to be stopped.
        let stopped = SinkRoute { is_paused: true, spool: None };
        let mut pin = None;
        while position.catalog.is_held(self.sink) || SinkRoute::of(self.connector, &position.catalog) == stopped {
            // The purge will end the view's history, and what came meanwhile must then be found in the ticks.
            pin = pin.or_else(|| self.sink.ignores_deletes.then(|| writer.keep_ticks_from(position.next)));
            tokio::time::sleep(WAIT_EVERY).await;
            position = Some(writer.latest()).filter(|latest| latest.time > position.time).unwrap_or(position);
        }
        if position.catalog.table(self.table.id) != Some(self.table) {
            return Err(Error::new(Code::Unavailable, "the table has been altered"));
        } else if self.sink.ignores_deletes && SinkRoute::of(self.connector, &position.catalog) != self.route {
            return Err(rerouted());
        }
        let unfit = Some(self.rows.lock()).filter(|rows| rows.unfit.held > 0).and_then(|rows| rows.unfit.why.clone());
        let time = through.or(self.delivered).unwrap_or_default();
        let mark = if through.is_none() || unfit.is_some() { PARTLY_BEYOND } else { "" };
        let missed = self.missed.as_ref().map_or(String::new(), |missed| format!("\n{missed}"));
        self.pending_bytes = 0;
        self.committer.commit_rows(format!("{time}{mark}{missed}"), std::mem::take(&mut self.pending)).await?;
        self.delivered = through.or(self.delivered);
        if through.is_some() && !self.route.is_paused {
            self.reporter.delivered_despite(time, unfit.as_ref());
        }
        Ok(())
    }

    /// Has the next commit record that the table lacks `what`, from after `time`. A gap that has yet to be accepted stays noted.
    fn note_missed(&mut self, time: CommitTime, what: &str) {
        if self.missed.as_ref().is_some_and(|last| last.ends_with(missed::UNACCEPTED)) {
            return;
        }
        let time = text::to_string(ValueRef::Word(time.as_event_time().0), Type::TimestampTz);
        let missed = format!("after {time}, {what}");
        if self.missed.as_ref().is_none_or(|last| !last.ends_with(what)) {
            tracing::warn!("sink \"{}\" has missed, {missed}", self.connector.name);
        }
        self.missed = Some(missed);
    }

    fn note_unfit(&mut self, time: CommitTime) {
        self.note_missed(time, "a row that did not fit the table, and has left the view");
    }

    fn check_unbroken(&self, errors: &[(i64, Error)]) -> Result<()> {
        let Some((_, error)) = errors.iter().find(|(copies, _)| *copies > 0) else { return Ok(()) };
        let message =
            format!("the table stays as it is while a row breaks view \"{}\": {}", self.view.name, error.message);
        Err(Error::new(error.code, message))
    }

    /// For how long the sink may be away before a row could enter a table of the view and expire unseen.
    fn slack(&self) -> Duration {
        let tables = self.head.catalog.tables_read_by(self.view).into_iter().map(|table| TableSink::slack(table));
        tables.min().unwrap_or(Duration::MAX)
    }

    /// Whether the sink has yet to commit anything.
    fn is_new(&self) -> bool {
        committed_offsets(self.head, self.connector.id).is_none() && self.delivered.is_none()
    }

    fn is_clocked(&self) -> bool {
        self.head.catalog.without_views(&self.view.relation).mentions_now()
    }
}

fn rerouted() -> Error {
    Error::new(Code::Unavailable, "the sink has been paused or resumed")
}

/// Turns the error of a view that does not remember some time into `None`.
fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code == Code::HistoryGone => Ok(None),
        outcome => outcome.map(Some),
    }
}
