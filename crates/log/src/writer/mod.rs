//! The gateway's interface to the log, which takes batches and returns receipts.
//!
//! Invariant: a receipt is given only once a tick that admits the batch has been read back from the log. The log
//! remembers what became of the batch's rows, so a resend, to any gateway, gets the same answer as the first attempt.

mod former_catalogs;
mod head;
mod shell;
mod table_lease;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Item};
use deltaflow_ir::Sharding;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table, TableId};
use deltaflow_scalar::Expr;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::former_catalogs::FormerCatalogs;
use self::head::Head;
use self::shell::{SILENCE_LIMIT, WriterShell};
pub use self::table_lease::{NotApplied, Premises, Reading, ReadingExpiry, TableLease};
use crate::answer::BatchAnswer;
use crate::entry::Stamp;
use crate::flow_control::batcher::{Caller, Outcome};
use crate::lateness::{ADMISSION_WINDOW, Cutoffs};
use crate::link::{LoadsQuestion, Message};
use crate::progress::Report;
pub use crate::request::Divert;
use crate::request::errors::{answer_forgotten, in_doubt, overloaded, redefined};
use crate::request::{BatchAsSent, Request, interleave, table};
use crate::segment::Guard;
use crate::segment::{Origin, Write};
use crate::tasks::{Task, spawn};
use crate::{BatchFingerprint, ConnectorRecord, Log, Position, RememberedLoad, Replay, SequencerLink, TickIndex};

const MAX_ARRIVING: usize = 16_384;
/// How long a caller waits for its answer. It is longer than the batcher keeps any request while ticks arrive.
const ANSWER_LIMIT: Duration = Duration::from_secs(50);
/// How many seconds an empty batch may take before input counts as failing. That outlasts a change of sequencer.
const TRIAL_SECONDS: u32 = 3;

/// Writes batches, transactions and catalog changes to the log. It is cheap to clone, and stops when the last clone is
/// dropped.
#[derive(Clone)]
pub struct Writer(Arc<Shared>);

struct Shared {
    requests: mpsc::Sender<(Arc<Request>, Caller)>,
    latest: watch::Receiver<Position>,
    former_catalogs: FormerCatalogs,
    ticked_at: watch::Receiver<Option<Instant>>,
    throttled_ticks: Arc<AtomicU64>,
    shards_at_work: Arc<AtomicU64>,
    snapshot_lag_ms: Arc<AtomicU64>,
    sharding: watch::Receiver<Sharding>,
    head: Head,
    log: Log,
    link: SequencerLink,
    _shell: Task,
}

/// Rows for one table, which are applied at one stamp.
#[derive(Clone)]
pub struct Batch {
    /// The table that the rows are written to.
    pub table: TableId,
    /// The definition of that table by which the rows were decoded, if they were.
    pub decoded_by: Option<Arc<Table>>,
    /// The commit time as of which the rows' defaults were computed, if they were, and when that time was read.
    pub defaults_as_of: Option<(CommitTime, Instant)>,
    /// Whether the rows are upserted or deleted.
    pub op: Op,
    /// The well-formed rows, in the order sent, with all of the table's columns.
    pub rows: Chunk,
    /// The rows left out of `rows`, by rising index in the request.
    pub malformed: Vec<Refusal>,
    /// The producer and sequence by which a resend is recognised. Without them, a resend is applied again.
    pub origin: Option<Origin>,
    /// What a batch that has an origin was sent as. With it, a resend gets the first answer even if it decodes to other
    /// rows, or its table has been replaced.
    pub fingerprint: Option<BatchFingerprint>,
}

/// The answer to a [`Batch`]. If `accepted` is 0, nothing was applied and the batch's sequence may be used again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The time of the tick that admitted the batch.
    pub time: CommitTime,
    /// The batch's place among the batches of that tick.
    pub order: u32,
    /// How many rows were applied.
    pub accepted: usize,
    /// How many of the accepted rows were already older than the table's retention, and so are in no view.
    pub expired: usize,
    /// Malformed, late and early rows, by rising index in the request.
    pub refused: Vec<Refusal>,
    /// Whether the batch had been applied before, in which case this repeats the first receipt.
    pub duplicate: bool,
}

/// A row that was left out of its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The row's index in the request, from 0.
    pub row: usize,
    /// Why the row was refused.
    pub error: Error,
}

impl Writer {
    /// Starts a writer, without waiting for the log. Calls fail with `Unavailable` if the log can't be reached within a
    /// few seconds.
    pub fn start(log: Log, link: SequencerLink) -> Self {
        Self::with_sharding(watch::channel(Sharding::WHOLE).1, log, link)
    }

    /// Starts a writer that partitions each segment's rows, so that each shard of the latest `sharding` can read just its
    /// own. A reader with another sharding still gets all the rows that it needs.
    pub fn with_sharding(sharding: watch::Receiver<Sharding>, log: Log, link: SequencerLink) -> Self {
        let (requests, arriving) = mpsc::channel(MAX_ARRIVING);
        let (publish, latest) = watch::channel(Position::default());
        let head = Head::start(log.ticks.clone(), latest.clone());
        let shell = WriterShell::new(log.clone(), link.clone(), sharding.clone(), arriving, publish);
        let former_catalogs = shell.former_catalogs.clone();
        let throttled_ticks = shell.throttled_ticks.clone();
        Self(Arc::new(Shared {
            requests,
            latest,
            former_catalogs,
            ticked_at: shell.ticked_at.subscribe(),
            throttled_ticks,
            shards_at_work: shell.shards_at_work.clone(),
            snapshot_lag_ms: shell.snapshot_lag_ms.clone(),
            sharding,
            head,
            log,
            link,
            _shell: spawn(shell.run()),
        }))
    }

    /// How many shards had a replica that kept up at the last tick, whether or not this node can reach them.
    pub fn shards_at_work(&self) -> usize {
        self.0.shards_at_work.load(Ordering::Relaxed) as usize
    }

    /// The first tick that the log's [base](Log::base) does not include.
    pub async fn base_tick(&self) -> Result<crate::TickIndex> {
        Ok(self.0.log.base().await?.position.next)
    }

    /// Applies those rows of the batch that are neither late nor early. After `Unavailable` the batch may or may not
    /// have been applied. After any other error it has not. `Conflict` means that the definition or the time by which
    /// the batch was decoded is out of date.
    pub async fn submit(&self, batch: Batch) -> Result<Receipt> {
        self.submit_guarded(batch, None).await
    }

    async fn submit_guarded(&self, batch: Batch, guard: Option<Guard>) -> Result<Receipt> {
        let Batch { table: id, decoded_by, defaults_as_of, op, rows, malformed, origin, fingerprint } = batch;
        let table = match &decoded_by {
            Some(table) => table.clone(),
            None => self.table(id, &rows).await?,
        };
        let bound_to = Vec::from_iter(decoded_by.map(Item::Table));
        let request = Request::Rows {
            writes: vec![(id, op, rows.clone())],
            origin: origin.map(|origin| self.with_target(origin, Some(id), op)),
            sent: fingerprint.map(|fingerprint| as_sent(fingerprint, &malformed)),
            is_mark: false,
            all_or_nothing: false,
            guard: guard.map(|guard| with_definitions(guard, &bound_to)),
            bound_to,
            defaults_as_of,
        };
        let Outcome::Applied { stamp, duplicate, first, position } = self.ask(request).await? else {
            return Err(redefined());
        };

        let cutoffs = Cutoffs::new(as_judged(&table, &position), op, stamp.judged_at);
        let untimely: Vec<(usize, Error)> = cutoffs.refusals(&rows).collect();
        let expired_at = |time| if op == Op::Delete { 0 } else { cutoffs.count_expired(&rows, time) };
        let accepted = rows.len() - untimely.len();
        let malformed = malformed.into_iter().map(|Refusal { row, error }| (row, error));
        let refused = interleave(malformed, untimely.into_iter()).map(|(row, error)| Refusal { row, error }).collect();
        let Some(first) = first else {
            let expired = expired_at(stamp.time);
            return Ok(Receipt { time: stamp.time, order: stamp.order, accepted, expired, refused, duplicate });
        };
        // The log counted the expired rows before it knew their stamp. Rows that give the same count then are taken to
        // have the same event times, and so tell which expired in between.
        let is_same = expired_at(stamp.judged_at) == first.expired as usize && accepted == first.accepted as usize;
        let receipt = repeat(stamp, &first, refused)?;
        Ok(if is_same { Receipt { expired: expired_at(stamp.time), ..receipt } } else { receipt })
    }

    /// The receipt of a batch that cannot be submitted now, if it has been applied before. `table` is the one that has
    /// the name that the batch was sent to. This applies nothing.
    pub async fn recall(
        &self,
        table: Option<TableId>,
        op: Op,
        origin: Origin,
        fingerprint: BatchFingerprint,
    ) -> Result<Option<Receipt>> {
        match self.ask(self.without_rows(table, op, origin, fingerprint, false)).await {
            Ok(Outcome::Applied { stamp, first: Some(first), .. }) => repeat(stamp, &first, Vec::new()).map(Some),
            Ok(Outcome::Applied { stamp, duplicate: true, .. }) => Err(answer_forgotten(stamp.time)),
            Err(error) if error.code != Code::SequenceConflict => Err(error),
            _ => Ok(None),
        }
    }

    /// How much running time the log has had since its last snapshot, which is how far compaction is behind.
    pub fn snapshot_lag(&self) -> Duration {
        Duration::from_millis(self.0.snapshot_lag_ms.load(Ordering::Relaxed))
    }

    /// Uses up a producer's sequence as a batch for `table` would, but applies nothing.
    pub async fn mark(&self, table: Option<TableId>, origin: Origin, fingerprint: BatchFingerprint) -> Result<Receipt> {
        let request = self.without_rows(table, Op::Upsert, origin, fingerprint, true);
        let Outcome::Applied { stamp, duplicate, .. } = self.ask(request).await? else { return Err(redefined()) };
        Ok(Receipt { time: stamp.time, order: stamp.order, accepted: 0, expired: 0, refused: Vec::new(), duplicate })
    }

    /// The files that have been loaded into `table`, as of the position `head` or later.
    pub async fn loads(&self, table: TableId, head: &Position) -> Result<Vec<RememberedLoad>> {
        let question = LoadsQuestion { table: head.catalog.table_origin(table), before: head.next };
        let answer = timeout(SILENCE_LIMIT, self.0.link.ask(question)).await;
        answer.map_err(|_| Error::new(Code::Unavailable, "no sequencer says which files have been loaded"))
    }

    fn without_rows(
        &self,
        table: Option<TableId>,
        op: Op,
        origin: Origin,
        fingerprint: BatchFingerprint,
        is_mark: bool,
    ) -> Request {
        Request::Rows {
            writes: Vec::new(),
            origin: Some(self.with_target(origin, table, op)),
            sent: Some(as_sent(fingerprint, &[])),
            is_mark,
            all_or_nothing: false,
            guard: None,
            bound_to: Vec::new(),
            defaults_as_of: None,
        }
    }

    /// Succeeds if the log takes input from this writer now, which it finds out by writing an empty batch. Input that is
    /// only held back for the views' sake counts as taken.
    pub async fn check_input(&self) -> Result<()> {
        let throttled_ticks = || self.0.throttled_ticks.load(Ordering::Relaxed);
        let before = throttled_ticks();
        let mut trial = std::pin::pin!(self.transact(Vec::new()));
        for _ in 0..TRIAL_SECONDS {
            let outcome = timeout(Duration::from_secs(1), &mut trial).await;
            let is_overloaded = match outcome {
                Ok(Err(error)) if error.code == Code::Overloaded => true,
                Ok(outcome) => return outcome.map(drop),
                Err(_pending) => throttled_ticks() > before,
            };
            if self.0.link.is_cut_off() {
                break;
            } else if is_overloaded {
                return Ok(());
            }
        }
        let reason =
            if self.0.link.is_cut_off() { "it reaches no sequencer" } else { "the log is too slow to take it" };
        Err(Error::new(Code::Unavailable, format!("this node takes no input, since {reason}")))
    }

    /// Applies every row at one stamp, or none, as SQL must: a late or early row is an error.
    pub async fn transact(&self, writes: Vec<Write>) -> Result<CommitTime> {
        Ok(self.all_or_nothing(writes, Vec::new(), None, None).await?.expect("rows with no guard are never outdated"))
    }

    /// Applies `change` if the catalog still [admits](Catalog::admits) it, and returns the position after it. `None` means that
    /// the catalog has changed, so the statement must be bound again.
    pub async fn change_catalog(&self, change: CatalogChange) -> Result<Option<Position>> {
        self.attempt(Request::Change(Arc::new(change))).await
    }

    /// Stores `record` and applies `writes` at one stamp, and returns the position after it. `None` means that the
    /// record is not the next revision, and nothing was applied. So it is safe to try again after any error.
    pub async fn commit_with_record(
        &self,
        record: ConnectorRecord,
        writes: Vec<Write>,
        divert: Divert,
    ) -> Result<Option<Position>> {
        self.commit_with_defaults(record, writes, divert, None).await
    }

    /// Like [`commit_with_record`](Self::commit_with_record), for rows whose defaults were computed as of a commit time.
    /// It fails with `Conflict`, and applies nothing, if they should be computed again.
    pub async fn commit_with_defaults(
        &self,
        record: ConnectorRecord,
        writes: Vec<Write>,
        divert: Divert,
        as_of: Option<CommitTime>,
    ) -> Result<Option<Position>> {
        let defaults_as_of = as_of.map(|time| (time, Instant::now()));
        self.attempt(Request::WithRecord { writes, record: Arc::new(record), divert, defaults_as_of }).await
    }

    /// Like [`commit_with_record`](Self::commit_with_record), with no rows.
    pub async fn put_record(&self, record: ConnectorRecord) -> Result<Option<Position>> {
        self.commit_with_record(record, Vec::new(), Arc::new(|_| unreachable!("with no rows, none is untimely"))).await
    }

    pub(crate) fn sharding(&self) -> Sharding {
        *self.0.sharding.borrow()
    }

    /// The log that this writer writes to.
    pub fn log(&self) -> &Log {
        &self.0.log
    }

    /// Asks that the snapshot at `tick` be kept for another half a minute.
    pub fn keep_from(&self, tick: TickIndex) {
        self.0.link.send(&Message::Progress(Report {
            replica: tick,
            shard: 0,
            applied: None,
            keep_from: Some(tick),
            advances: 0,
        }));
    }

    /// The latest position that this process has read, which may be stale.
    pub fn latest(&self) -> Position {
        self.0.latest.borrow().clone()
    }

    /// The catalog at `time`, or a later one if that has been forgotten. For a time that this process has yet to read, it
    /// is the latest catalog.
    pub fn catalog_at(&self, time: CommitTime) -> Arc<Catalog> {
        let latest = self.0.latest.borrow().catalog.clone();
        self.0.former_catalogs.at(time).unwrap_or(latest)
    }

    /// The id of the table or view that had this `name` at `time`, even if the catalog of that time was too large to keep.
    /// If nothing had the name, this may be what took it next.
    pub fn id_at(&self, name: &str, time: CommitTime) -> Option<u64> {
        let latest = self.0.latest.borrow().catalog.clone();
        self.0.former_catalogs.id_at(name, time, &latest)
    }

    /// A channel that follows [`Self::latest`].
    pub fn positions(&self) -> watch::Receiver<Position> {
        self.0.latest.clone()
    }

    /// A position at or after everything that was acknowledged or declared, anywhere, before this call.
    pub async fn head(&self) -> Result<Position> {
        self.0.head.read().await
    }

    /// Whether a tick has come lately. If none has, the time of the head may be long past.
    pub fn is_ticking(&self) -> bool {
        self.0.ticked_at.borrow().is_some_and(|at| at.elapsed() < ADMISSION_WINDOW / 2)
    }

    /// Waits until the log [is ticking](Self::is_ticking), for as long as a write would wait.
    pub async fn wait_until_ticking(&self) -> Result<()> {
        let mut ticked_at = self.0.ticked_at.clone();
        ticked_at.mark_unchanged();
        if self.is_ticking() || matches!(timeout(SILENCE_LIMIT, ticked_at.changed()).await, Ok(Ok(()))) {
            return Ok(());
        }
        Err(head::out_of_touch())
    }

    /// Like [`Self::head`], but it does not wait for definitions that [need rebinding](Catalog::needs_rebinding).
    pub async fn head_as_stored(&self) -> Result<Position> {
        self.0.head.read_as_stored().await
    }

    /// Opens a reader of all past and future writes to these tables.
    pub async fn replay(&self, tables: Vec<TableId>) -> Result<Replay> {
        // Such a purge cannot be left out of the batches before it, so the replay must begin after it.
        let Position { catalog, time, .. } = self.head().await?;
        let purges = catalog.recent_retractions(time).filter(|it| it.needs_its_turn() && tables.contains(&it.table.id));
        if let Some(time) = purges.map(|purge| purge.table.purged_at).max() {
            self.0.log.snapshot_through(time).await?;
        }
        Replay::open(self.0.log.clone(), self.0.link.clone(), tables).await
    }

    /// Opens the ticks after `from` and up to `until`. Fails with `HistoryGone` if the log no longer has them.
    pub async fn span(&self, from: CommitTime, until: CommitTime) -> Result<crate::LogSpan> {
        crate::LogSpan::open(self.0.log.clone(), self.0.link.clone(), from, until).await
    }

    /// Has the log keep its ticks from `next` on, and the snapshot before them, until the result is dropped.
    pub fn keep_ticks_from(&self, next: crate::TickIndex) -> crate::Progress {
        let pin = crate::Progress::start(self.0.link.clone(), 0);
        pin.keep_from(next);
        pin
    }

    /// Mixes a batch's table and operation into its digest. The table counts by its origin, which a new constraint
    /// leaves alone.
    pub(crate) fn with_target(&self, origin: Origin, table: Option<TableId>, op: Op) -> Origin {
        let table = table.map_or(u64::MAX, |table| self.0.latest.borrow().catalog.table_origin(table).0);
        let target = [table, op as u64].map(u64::to_le_bytes);
        Origin { digest: xxh3_64_with_seed(target.as_flattened(), origin.digest), ..origin }
    }

    /// The definition of a table. It reads the head of the log if the rows are for a table or column that this process
    /// doesn't know yet.
    async fn table(&self, id: TableId, rows: &Chunk) -> Result<Arc<Table>> {
        let known = self.0.latest.borrow().catalog.table(id).cloned();
        match known.filter(|table| table.fields.len() >= rows.width()) {
            Some(table) => Ok(table),
            None => table(&self.head().await?.catalog, id).cloned(),
        }
    }

    /// Applies every row at one stamp, or none. Returns `None` if a table that the guard names has been written to, or a
    /// definition that the rows are `bound_to` has changed.
    async fn all_or_nothing(
        &self,
        writes: Vec<Write>,
        bound_to: Vec<Item>,
        guard: Option<Guard>,
        defaults_as_of: Option<(CommitTime, Instant)>,
    ) -> Result<Option<CommitTime>> {
        let mut tables = Vec::new();
        for (id, _, rows) in &writes {
            tables.push(match bound_to.iter().filter_map(Item::as_table).find(|table| table.id == *id) {
                Some(table) => table.clone(),
                None => self.table(*id, rows).await?,
            });
        }
        let request = Request::Rows {
            writes: writes.clone(),
            origin: None,
            sent: None,
            is_mark: false,
            all_or_nothing: true,
            guard: guard.map(|guard| with_definitions(guard, &bound_to)),
            bound_to,
            defaults_as_of,
        };
        let Outcome::Applied { stamp, position, .. } = self.ask(request).await? else { return Ok(None) };
        check_in_time(&tables, &writes, stamp.judged_at, &position).map(|()| Some(stamp.time))
    }

    async fn attempt(&self, request: Request) -> Result<Option<Position>> {
        Ok(match self.ask(request).await? {
            Outcome::Applied { position, .. } => Some(position),
            Outcome::Outdated | Outcome::Conflict => None,
        })
    }

    pub(crate) async fn ask(&self, request: Request) -> Result<Outcome> {
        if let Some(change) = request.change() {
            // A table holds its defaults and constraints as bytes, in which their tags would be overlooked.
            let rules = change.tables().flat_map(|table| table.defaults.values().chain(table.checks.values()));
            self.0.log.check_storable(&(change, Vec::from_iter(rules.map(Expr::from_stored))))?;
        }
        let (caller, answer) = oneshot::channel();
        self.0.requests.send_timeout((Arc::new(request), caller), SILENCE_LIMIT).await.map_err(|_| overloaded())?;
        let outcome = timeout(ANSWER_LIMIT, answer).await.ok().and_then(Result::ok).unwrap_or_else(|| Err(in_doubt()));
        outcome.map_err(|error| match &self.0.latest.borrow().backup {
            Some(backup) if backup.holds_input && error.code == Code::Overloaded => backup.refusal(),
            _ => error,
        })
    }
}

/// What a receipt's detail is made from.
fn as_sent(fingerprint: BatchFingerprint, malformed: &[Refusal]) -> BatchAsSent {
    BatchAsSent { fingerprint, malformed: malformed.iter().map(|refusal| refusal.row).collect() }
}

/// Names in `guard` the definitions that its rows are `bound_to`, so that a change of any other does not conflict with it.
fn with_definitions(guard: Guard, bound_to: &[Item]) -> Guard {
    Guard { definitions: Some(bound_to.iter().map(Item::id).collect()), ..guard }
}

/// The receipt that a batch got at `stamp`, given the rows that it `would_refuse` as it has been decoded now.
fn repeat(stamp: Stamp, first: &BatchAnswer, would_refuse: Vec<Refusal>) -> Result<Receipt> {
    Ok(Receipt {
        time: stamp.time,
        order: stamp.order,
        accepted: first.accepted as usize,
        expired: first.expired as usize,
        refused: first.refusals(would_refuse).ok_or_else(|| answer_forgotten(stamp.time))?,
        duplicate: true,
    })
}

/// Fails if any row was late or early as of `judged_at`. `tables` has one for each write.
fn check_in_time(tables: &[Arc<Table>], writes: &[Write], judged_at: CommitTime, after: &Position) -> Result<()> {
    let mut writes = tables.iter().zip(writes);
    let refusal = writes
        .find_map(|(table, (_, op, rows))| Cutoffs::new(as_judged(table, after), *op, judged_at).refusals(rows).next());
    refusal.map_or(Ok(()), |(_, error)| Err(error))
}

/// A definition of `table` that has the limits by which a request was judged. They may have been altered since `table`
/// was looked up, but not later than the position `after` the request.
fn as_judged<'a>(table: &'a Table, after: &'a Position) -> &'a Table {
    let later = after.catalog.table(table.id).filter(|later| later.former_limits.len() > table.former_limits.len());
    later.map_or(table, |later| later)
}
