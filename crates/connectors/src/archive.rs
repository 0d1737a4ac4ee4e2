//! Appends the sealed windows of a view to a table, where they outlive the rows that they were computed from.
//!
//! Invariant: windows are stored at the same stamp as the offset that moves past them, so each is stored exactly once.
//! The log discards no row whose window is at or after that offset, even if it has expired, so no window is lost however
//! long this does not run. See `journal/archives.md`.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Archive, Connector};
use deltaflow_cluster::{Content, RowSorter, recompute_windows};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, CommitTime, Error, EventTime, Op, Result, SortKey, Table, Value};

use crate::context::{ConnectorContext, required_table};
use crate::offsets::SourceCommitter;
use crate::report::StatusReporter;
use crate::thread::offload;

/// How often an archive that is up to date looks for a sealed window.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A commit ends with the window that takes it past this size, so that catching up delays other input little.
const COMMIT_BYTES: usize = 4 << 20;
/// The most that one window may take, since it is committed whole. It is several million narrow rows.
const MAX_WINDOW_BYTES: usize = 256 << 20;

/// One step of an archive, from the offset that it has at `head`.
struct ArchiveStep<'a> {
    context: &'a ConnectorContext,
    archive: &'a Archive,
    head: &'a Position,
    committer: SourceCommitter<'a>,
}

/// Runs one instance of an archive until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    archive: &Archive,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    let windows = &archive.windows;
    let mut published_deadline = None;
    loop {
        let head = context.writer.head().await?;
        let Some(current) = head.catalog.connector(&connector.name).filter(|current| current.id == connector.id) else {
            return Err(Error::new(Code::UndefinedObject, "the sink has been dropped"));
        };
        // This instance is about to be stopped, and stores no window that was sealed after the pause.
        if current.paused {
            tokio::time::sleep(LOOK_EVERY).await;
            continue;
        }
        let next = head.next_window(connector.id, archive);
        let deadline = windows.deadline(&head.catalog, next);
        let view = head.catalog.require_materialized_view(&archive.view)?.id;
        let committer = SourceCommitter::at(context, connector.id, &head).reading(view);
        let mut step = ArchiveStep { context, archive, head: &head, committer };
        let outcome = if next < windows.first_open(&head.catalog, head.time) {
            step.advance(next, connector, reporter).await.inspect(|_| reporter.delivered(head.time))
        } else if published_deadline != Some(deadline) {
            step.commit(Vec::new(), next).await.map(|()| next)
        } else {
            reporter.delivered(head.time);
            tokio::time::sleep(LOOK_EVERY).await;
            continue;
        };
        match outcome {
            Ok(until) => published_deadline = Some(windows.deadline(&head.catalog, until)),
            // What was read is out of date, as after a purge, so it is read again.
            Err(_) if context.writer.latest().catalog.view(view).is_none() => published_deadline = None,
            Err(error) => return Err(error),
        }
    }
}

impl ArchiveStep<'_> {
    /// Stores sealed windows from the `next` on, and returns the start of the first that it has not stored.
    async fn advance(&mut self, next: EventTime, sink: &Connector, reporter: &StatusReporter) -> Result<EventTime> {
        let (content, until) = match self.read(next, self.archive.windows.deadline(&self.head.catalog, next)).await? {
            Some(read) => read,
            None => {
                tracing::info!("sink \"{}\" computes from the log the windows that have left its view", sink.name);
                reporter.recovering();
                self.recompute(next).await?
            }
        };
        self.store(content, next..until).await.map(|()| until)
    }

    /// Reads the view at the latest time at which it had all of the `next` window, and returns that content with the
    /// start of the first window that was not sealed then. Returns `None` if the view does not remember such a time.
    ///
    /// After an outage of the log, that time is within the outage, where the view is as it was at the last tick before.
    async fn read(&self, next: EventTime, deadline: CommitTime) -> Result<Option<(Content, EventTime)>> {
        let Position { catalog, time: head_time, .. } = self.head;
        let view = catalog.require_materialized_view(&self.archive.view)?;
        if let Some(reason) = catalog.suspension(view.id) {
            return Err(Error::new(Code::ViewSuspended, format!("view \"{}\" is suspended: {reason}", view.name)));
        }
        let time = deadline.saturating_sub(Duration::from_millis(1)).min(*head_time);
        let until = self.archive.windows.first_open(catalog, time);
        if until <= next {
            return Ok(None);
        }
        let replicas = &self.context.replicas;
        let read = async {
            let feed = replicas.view(view.id, *head_time).await?;
            // A table that gets a constraint is empty for a millisecond, which is the first of its views' history and is
            // never the head. So an earlier time will do only if the history goes back further.
            if time < *head_time {
                feed.read_as_of(time.saturating_sub(Duration::from_millis(1))).await?;
            }
            feed.read_as_of(time).await
        };
        match replicas.while_live(read).await {
            Err(error) if error.code == Code::HistoryGone => Ok(None),
            content => Ok(Some((content?, until))),
        }
    }

    /// Like [`Self::read`], but computes all the sealed windows from the rows that the log has kept for them.
    async fn recompute(&self, next: EventTime) -> Result<(Content, EventTime)> {
        let ConnectorContext { writer, replicas, .. } = self.context;
        let windows = &self.archive.windows;
        let replay = writer.replay(windows.tables_in(&self.head.catalog).map(|table| table.id).collect()).await?;
        let Position { catalog, time, .. } = writer.head().await?;
        if catalog.version() != self.head.catalog.version() {
            return Err(Error::new(
                Code::Unavailable,
                "the tables and views changed while windows were being looked for",
            ));
        }
        let until = windows.first_open(&catalog, time);
        let store = replicas.row_store().clone();
        Ok((recompute_windows(replay, catalog, self.archive, next..until, time, store).await?, until))
    }

    /// Commits the windows of `content` that start in this range, oldest first.
    async fn store(&mut self, content: Content, starts: Range<EventTime>) -> Result<()> {
        let view = self.head.catalog.require_materialized_view(&self.archive.view)?;
        if let Some((_, error)) = content.errors.iter().find(|(copies, _)| *copies > 0) {
            let message = format!("nothing is archived while a row breaks view \"{}\": {}", view.name, error.message);
            return Err(Error::new(error.code, message));
        }

        // Sort the rows by window. There may be more of them than fit in memory.
        let column = self.archive.windows.start_column;
        let width = view.fields.len();
        let store = self.context.replicas.row_store().clone();
        let wanted = starts.start.0..starts.end.0;
        let sort = move || {
            let mut sorter = RowSorter::new(&store, &content.rows.chunk().project(0..width))
                .ordered_by(vec![SortKey::ascending(column)]);
            for rows in content.rows.stream_leading(width) {
                sorter.push(rows.filter(|row| wanted.contains(&rows.column(column).words()[row])));
            }
            sorter.finish().stream()
        };
        let mut pieces = offload(sort).await?;

        let mut held: Vec<Chunk> = Vec::new();
        let mut held_bytes = 0;
        let mut last_start = None;
        loop {
            let piece;
            (piece, pieces) = offload(move || (pieces.next(), pieces)).await?;
            let Some(piece) = piece else { return self.commit(held, starts.end).await };
            let mut at = 0;
            for window in piece.column(column).words().chunk_by(|this, that| this == that) {
                if last_start.replace(window[0]) != Some(window[0]) && held_bytes >= COMMIT_BYTES {
                    self.commit(std::mem::take(&mut held), EventTime(window[0])).await?;
                    held_bytes = 0;
                }
                let rows = piece.slice(at..at + window.len());
                at += window.len();
                let row_bytes = rows.value_bytes().div_ceil(rows.len());
                held_bytes = rows
                    .diffs()
                    .iter()
                    .fold(held_bytes, |sum, &copies| sum.saturating_add(row_bytes.saturating_mul(copies as usize)));
                if held_bytes > MAX_WINDOW_BYTES {
                    let message = format!("one window of \"{}\" takes over {} MiB", view.name, MAX_WINDOW_BYTES >> 20);
                    return Err(Error::new(Code::TooLarge, message));
                }
                held.push(rows.listed());
            }
        }
    }

    /// Stores `rows`, which are all the windows from the offset up to `next`, and makes that the offset.
    async fn commit(&mut self, rows: Vec<Chunk>, next: EventTime) -> Result<()> {
        let catalog = &self.head.catalog;
        let table = required_table(catalog, &self.archive.table)?;
        let progress = required_table(catalog, &self.archive.progress)?;
        let deadline =
            Some(self.archive.windows.deadline(catalog, next)).filter(|&deadline| deadline < CommitTime::END);
        let deadline = deadline.map_or(Value::Null, |deadline| Value::Word(deadline.as_event_time().0));
        let row = [Value::from(&*self.archive.view), Value::Word(next.0), deadline];
        let row = Chunk::from_rows(&progress.layouts()[..row.len()], [(row, 1)]);

        let write = |table: &Arc<Table>, rows| (table.id, Op::Upsert, rows);
        let windows = (!rows.is_empty()).then(|| write(&table, Chunk::concat(&rows)));
        self.committer
            .commit_rows(next.0.to_string(), windows.into_iter().chain([write(&progress, row)]).collect())
            .await
    }
}
