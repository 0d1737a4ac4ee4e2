//! A gateway's end of the log: batches go in, and receipts come out.
//!
//! Invariant: a receipt is given only once a tick that admits the batch has been read back from the log. It is worked
//! out from the request and its stamp alone, so a resend, to any gateway, gets the very answer that the first did.

mod head;
mod shell;
mod table_lease;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::CatalogChange;
use deltaflow_ir::Sharding;
use deltaflow_model::{Chunk, CommitTime, Error, Op, Result, Table, TableId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::head::Head;
use self::shell::{SILENCE_LIMIT, WriterShell};
pub use self::table_lease::{Reading, TableLease};
use crate::flow_control::batcher::{Caller, Outcome};
use crate::lateness::Cutoffs;
use crate::link::Message;
use crate::progress::Report;
pub use crate::request::Divert;
use crate::request::errors::{in_doubt, overloaded};
use crate::request::{Request, table};
use crate::segment::Guard;
use crate::segment::{Origin, Write};
use crate::tasks::{Task, spawn};
use crate::{ConnectorRecord, Log, Position, Replay, SequencerLink, TickIndex};

const MAX_ARRIVING: usize = 16_384;
/// Longer than the desk keeps any request while it is in touch with the log.
const ANSWER_LIMIT: Duration = Duration::from_secs(50);

/// Cheap to clone. Stops when the last clone is dropped.
#[derive(Clone)]
pub struct Writer(Arc<Shared>);

struct Shared {
    requests: mpsc::Sender<(Arc<Request>, Caller)>,
    latest: watch::Receiver<Position>,
    head: Head,
    log: Log,
    link: SequencerLink,
    _shell: Task,
}

pub struct Batch {
    pub table: TableId,
    pub op: Op,
    /// The well-formed rows, in the order sent, with all of the table's columns.
    pub rows: Chunk,
    /// The rows left out of `rows`, by rising index in the request.
    pub malformed: Vec<Refusal>,
    pub origin: Option<Origin>,
}

/// If `accepted` is 0, nothing was applied and the sequence is still free.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub time: CommitTime,
    pub order: u32,
    pub accepted: usize,
    /// How many of the accepted rows were already older than the table's retention, and so are in no view.
    pub expired: usize,
    /// Malformed, late and early rows, by rising index in the request.
    pub refused: Vec<Refusal>,
    pub duplicate: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub row: usize,
    pub error: Error,
}

impl Writer {
    /// Returns at once. Calls fail with `Unavailable` if the log can't be reached within a few seconds.
    pub fn start(log: Log, link: SequencerLink) -> Self {
        Self::with_sharding(Sharding::WHOLE, log, link)
    }

    /// Lays rows out so that each replica of this `cut` can read just its own. Any other reader still gets what it needs.
    pub fn with_sharding(sharding: Sharding, log: Log, link: SequencerLink) -> Self {
        let (requests, arriving) = mpsc::channel(MAX_ARRIVING);
        let (publish, latest) = watch::channel(Position::default());
        let head = Head::start(log.ticks.clone(), latest.clone());
        let shell = spawn(WriterShell::new(log.clone(), link.clone(), sharding, arriving, publish).run());
        Self(Arc::new(Shared { requests, latest, head, log, link, _shell: shell }))
    }

    /// Applies the rows that are in time. After `Unavailable` it may or may not have; after any other error it has not.
    pub async fn submit(&self, Batch { table: id, op, rows, malformed, origin }: Batch) -> Result<Receipt> {
        let table = self.table(id, &rows).await?;
        let target = [id.0, op as u64].map(u64::to_le_bytes);
        let origin =
            origin.map(|origin| Origin { digest: xxh3_64_with_seed(target.as_flattened(), origin.digest), ..origin });
        let request =
            Request::Rows { writes: vec![(id, op, rows.clone())], origin, all_or_nothing: false, guard: None };
        let Outcome::Applied { stamp, duplicate, .. } = self.ask(request).await? else {
            unreachable!("rows with no guard are never outdated")
        };

        let cutoffs = Cutoffs::new(&table, stamp.judged_at);
        let untimely: Vec<(usize, Error)> = cutoffs.refusals(&rows).collect();
        let expired = if op == Op::Delete { 0 } else { cutoffs.count_expired(&rows, stamp.time) };
        let accepted = rows.len() - untimely.len();
        Ok(Receipt {
            time: stamp.time,
            order: stamp.order,
            accepted,
            expired,
            refused: interleave(malformed, untimely),
            duplicate,
        })
    }

    /// Applies every row at one stamp, or none, as SQL must: a late or early row is an error.
    pub async fn transact(&self, writes: Vec<Write>) -> Result<CommitTime> {
        Ok(self.all_or_nothing(writes, None).await?.expect("rows with no guard are never outdated"))
    }

    /// Applies `change` if the catalog is still at its version, and returns the position after it. `None`: bind again.
    pub async fn change_catalog(&self, change: CatalogChange) -> Result<Option<Position>> {
        self.attempt(Request::Change(Arc::new(change))).await
    }

    /// Places `record` and applies `writes` at one stamp, and returns the position after it. `None`: the bookmark is
    /// not the next revision, and nothing was applied. So after any error it is safe to try again.
    pub async fn commit_with_record(
        &self,
        record: ConnectorRecord,
        writes: Vec<Write>,
        divert: Divert,
    ) -> Result<Option<Position>> {
        self.attempt(Request::WithRecord { writes, record: Arc::new(record), divert }).await
    }

    /// The same, with no rows.
    pub async fn put_record(&self, record: ConnectorRecord) -> Result<Option<Position>> {
        self.commit_with_record(record, Vec::new(), Arc::new(|_| unreachable!("with no rows, none is untimely"))).await
    }

    /// The log that it writes to.
    pub fn log(&self) -> &Log {
        &self.0.log
    }

    /// Asks that the fold at `tick` be kept for another half a minute.
    pub fn keep_from(&self, tick: TickIndex) {
        self.0.link.send(&Message::Progress(Report { replica: tick, shard: 0, applied: None, keep_from: Some(tick) }));
    }

    /// The latest position that this process has heard of, which may be stale.
    pub fn latest(&self) -> Position {
        self.0.latest.borrow().clone()
    }

    /// Each [`Self::latest`] in turn.
    pub fn positions(&self) -> watch::Receiver<Position> {
        self.0.latest.clone()
    }

    /// A position at or after everything that was acknowledged or declared, anywhere, before this call.
    pub async fn head(&self) -> Result<Position> {
        self.0.head.read().await
    }

    /// Whatever has been written to these tables, and will be.
    pub async fn replay(&self, tables: Vec<TableId>) -> Result<Replay> {
        Replay::open(self.0.log.clone(), self.0.link.clone(), tables).await
    }

    /// The rows may be for a table, or have a column, that we have yet to hear of.
    async fn table(&self, id: TableId, rows: &Chunk) -> Result<Arc<Table>> {
        let known = self.0.latest.borrow().catalog.table(id).cloned();
        match known.filter(|table| table.fields.len() >= rows.width()) {
            Some(table) => Ok(table),
            None => table(&self.head().await?.catalog, id).cloned(),
        }
    }

    /// `None` if the guard is broken.
    async fn all_or_nothing(&self, writes: Vec<Write>, guard: Option<Guard>) -> Result<Option<CommitTime>> {
        let mut tables = Vec::new();
        for (id, _, rows) in &writes {
            tables.push(self.table(*id, rows).await?);
        }
        let request = Request::Rows { writes: writes.clone(), origin: None, all_or_nothing: true, guard };
        let Outcome::Applied { stamp, .. } = self.ask(request).await? else { return Ok(None) };
        check_in_time(&tables, &writes, stamp.judged_at).map(|()| Some(stamp.time))
    }

    async fn attempt(&self, request: Request) -> Result<Option<Position>> {
        Ok(match self.ask(request).await? {
            Outcome::Applied { position, .. } => Some(position),
            Outcome::Outdated => None,
        })
    }

    async fn ask(&self, request: Request) -> Result<Outcome> {
        let (caller, answer) = oneshot::channel();
        self.0.requests.send_timeout((Arc::new(request), caller), SILENCE_LIMIT).await.map_err(|_| overloaded())?;
        timeout(ANSWER_LIMIT, answer).await.ok().and_then(Result::ok).unwrap_or_else(|| Err(in_doubt()))
    }
}

/// Fails if any row was late or early as of `judged_at`. `tables` has one for each write.
fn check_in_time(tables: &[Arc<Table>], writes: &[Write], judged_at: CommitTime) -> Result<()> {
    let mut writes = tables.iter().zip(writes);
    let refusal = writes.find_map(|(table, (.., rows))| Cutoffs::new(table, judged_at).refusals(rows).next());
    refusal.map_or(Ok(()), |(_, error)| Err(error))
}

/// Merges two lists of refusals. The second counts only the rows that the first left.
fn interleave(malformed: Vec<Refusal>, untimely: Vec<(usize, Error)>) -> Vec<Refusal> {
    let (mut refused, mut malformed, mut skipped) = (Vec::new(), malformed.into_iter().peekable(), 0);
    for (row, error) in untimely {
        while let Some(earlier) = malformed.next_if(|earlier| earlier.row <= row + skipped) {
            refused.push(earlier);
            skipped += 1;
        }
        refused.push(Refusal { row: row + skipped, error });
    }
    refused.extend(malformed);
    refused
}
