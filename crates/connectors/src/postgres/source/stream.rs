//! Streams a slot's transactions into the log.
//!
//! ```text
//!  slot ──▶ receive ── whole transactions ──▶ commit ──▶ log
//!    ▲         │ ▲                              │
//!    └─confirm─┘ └──────── durable LSN ─────────┘
//! ```
//!
//! Invariant: the slot is told only of LSNs that the log has made durable, even while no published table changes. A
//! slot that is ahead of the log has therefore been read by somebody else.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use deltaflow_catalog::ReplicatedTable;
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Result};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout_at};
use tokio_util::sync::CancellationToken;

use super::history::{HistoryMark, ServerHistory};
use super::identity::UpstreamIdentity;
use super::missing::MissingRows;
use super::pgoutput::{AssemblyStep, TransactionAssembler, UpstreamTransaction};
use super::publication::{self, PublicationChange};
use super::rows::{SourceWrites, TargetTable};
use super::slot::{self, AppliedCommit, Lsn, SlotOffsets};
use super::visibility::await_visible;
use super::{PostgresSource, StreamEnd};
use crate::context::required_table;
use crate::offsets::{SourceCommitter, committed_offsets};
use crate::postgres::connection::{MessageCursor, PostgresConnection, broken, malformed};
use crate::postgres::startup::ConnectionMode;
use crate::postgres::{identifier, literal};
use crate::report::SourceLag;

/// How often the slot is confirmed, an idle source's LSN is committed, and the lag is measured.
const STATUS_EVERY: Duration = Duration::from_secs(1);
/// How often PostgreSQL's catalog is checked while no published table changes.
const CHECK_EVERY: Duration = Duration::from_secs(3);
/// A source that has been failing is taken to be catching up once it has streamed this long without an error.
const RECOVERING_AFTER: Duration = Duration::from_secs(5);
/// A server that has sent nothing for this long is given up. It answers at least every half of `wal_sender_timeout`,
/// even while it decodes a long transaction, and that is a minute by default.
const SILENCE_LIMIT: Duration = Duration::from_secs(90);
/// Transactions are gathered into one commit up to this size, which is about 50,000 narrow rows.
const MAX_GATHERED_BYTES: usize = 16 << 20;

/// How far the stream has been committed.
#[derive(Clone, Copy)]
struct StreamProgress {
    lsn: Lsn,
    /// The total size of the transactions that this stream has committed.
    bytes: usize,
}

/// Where a stream begins.
#[derive(Clone)]
struct ResumptionPoint {
    head: Position,
    slot: String,
    /// The position that the tables are at.
    lsn: Lsn,
    last_commit: AppliedCommit,
    /// The position up to which the slot has been confirmed, which is not after `lsn`.
    confirmed: Lsn,
    /// The history that `lsn` is in, unless an earlier release recorded it.
    history: Option<HistoryMark>,
}

/// Says which history the transactions that have been received are in.
enum StreamHistory {
    /// A primary keeps its timeline for as long as a connection lasts.
    OfPrimary(HistoryMark),
    /// A standby may be promoted, or follow one that was, so it is asked each time over this connection.
    OfStandby(PostgresConnection),
}

impl PostgresSource<'_> {
    /// Applies the slot's transactions from the LSN that the log has, until one cannot be applied.
    pub(super) async fn stream(&self, control: &mut PostgresConnection) -> Result<StreamEnd> {
        // The slot is checked before it is taken over, so that a copy of this cluster's folders leaves the original alone.
        let start = self.resumption_point(control).await?;
        let ResumptionPoint { head, slot, .. } = &start;
        let inflow = self.inflow(head)?;
        let published = publication::describe(control, inflow).await?;
        // The stream itself would fail at a change that was logged while the publication was missing.
        let recorded = UpstreamIdentity::at(head, self.connector.id, slot);
        if publication::compare(&inflow.state, &published) != PublicationChange::None
            || recorded.is_some_and(|recorded| !recorded.leads_to(&UpstreamIdentity::of(slot, &published)))
        {
            return Ok(StreamEnd::Redefined);
        }
        slot::take_over(control, slot).await?;
        let mut connection = self.connect(ConnectionMode::Replication).await?;
        let target = |replicated: &ReplicatedTable| TargetTable::new(&head.catalog, &replicated.name, replicated);
        let targets: Arc<[TargetTable]> = inflow.state.tables.iter().map(target).collect::<Result<_>>()?;

        // The history is read over the stream's own connection, since the next one may reach another server.
        let server = ServerHistory::read(&mut connection).await?;
        if let Some(why) = start.history.and_then(|recorded| server.divergence(recorded, start.lsn)) {
            return Err(slot::lost(&self.connector.name, slot, &why));
        }
        let may_be_rounded = || targets.iter().any(|target| target.has_narrowing_column(&head.catalog));
        if start.history.is_none() && (server.has_branched_before(start.lsn) || may_be_rounded()) {
            return Ok(StreamEnd::Unproven);
        }
        if server.has_failover_slots {
            slot::enable_failover(&mut connection, slot).await?;
        }
        let history = match server.is_standby {
            true => StreamHistory::OfStandby(self.connect(ConnectionMode::Replication).await?),
            false => StreamHistory::OfPrimary(server.mark),
        };

        let publication = literal(&identifier(&inflow.publication));
        let options = format!("proto_version '1', publication_names {publication}");
        let from = start.last_commit.start;
        connection.query(&format!("SET client_encoding = {}", literal(&self.encoding.name))).await?;
        let command = format!("START_REPLICATION SLOT {slot} LOGICAL {from} ({options})");
        connection.begin_copy(self.encoding.encode(&command)).await?;
        // It is checked again now that nobody else can move it, because the server silently skips what has been
        // confirmed. If another instance has committed meanwhile, this one's first commit will be refused.
        let confirmed = self.resumption_point(control).await?.confirmed;
        let start = ResumptionPoint { confirmed, ..start.clone() };

        // Whichever part ends first stops the others at a point where no commit and no query is under way.
        let (hand_over, received) = mpsc::unbounded_channel();
        let (publish, progress) = watch::channel(StreamProgress { lsn: start.lsn, bytes: 0 });
        let stop = CancellationToken::new();
        let assembler = TransactionAssembler::new(targets.clone(), &published, &self.encoding);
        let control = Mutex::new(control);
        let (of_receiver, of_committer, of_monitor) = tokio::try_join!(
            stopping(&stop, self.receive(&start, connection, assembler, hand_over, progress.clone(), &stop)),
            stopping(&stop, self.commit_received(&start, &control, &targets, history, received, publish)),
            stopping(&stop, self.monitor(&control, progress, &stop)),
        )?;
        Ok(of_committer.or(of_receiver).or(of_monitor).expect("a part stops the others only for a reason"))
    }

    /// Returns where the log says that the stream must begin. Fails if the slot is lost.
    async fn resumption_point(&self, control: &mut PostgresConnection) -> Result<ResumptionPoint> {
        // The slot is read before the log, so another instance cannot have confirmed it past what the log then says.
        let slot = slot::current(&self.inflow(&self.context.writer.head().await?)?.state);
        let status = slot::status(control, &slot).await?;
        let head = self.context.writer.head().await?;
        let state = &self.inflow(&head)?.state;
        let offsets = committed_offsets(&head, self.connector.id).and_then(|json| serde_json::from_str(json).ok());
        if let (None, Some(SlotOffsets { slot, .. })) = (&state.slot, &offsets) {
            return Err(slot::lost(&self.connector.name, slot, slot::LEFT_TO_ORIGINAL));
        }
        let is_current =
            |offsets: &SlotOffsets| state.is_loaded && offsets.slot == slot && slot::current(state) == slot;
        let Some(offsets) = offsets.filter(is_current) else {
            return Err(Error::new(Code::Unavailable, "another instance has begun a later snapshot"));
        };
        let lsn: Lsn = offsets.lsn.parse()?;
        let confirmed = slot::check_resumable(&self.connector.name, &slot, status, lsn, slot::wal_end(control).await?)?;
        Ok(ResumptionPoint {
            head,
            slot,
            lsn,
            last_commit: offsets.last_commit()?,
            confirmed,
            history: offsets.history()?,
        })
    }

    /// Reads the stream, hands over each whole transaction, and confirms what has been committed.
    ///
    /// The stream begins at the last commit that was applied. Up to the position that the tables are at, it must give
    /// that commit, unless the slot has been confirmed past it, and no other. Until it has, nothing more is confirmed,
    /// so that every later attempt comes to the same conclusion.
    async fn receive(
        &self,
        start: &ResumptionPoint,
        mut connection: PostgresConnection,
        mut assembler: TransactionAssembler<'_>,
        hand_over: mpsc::UnboundedSender<UpstreamTransaction>,
        mut progress: watch::Receiver<StreamProgress>,
        stop: &CancellationToken,
    ) -> Result<Option<StreamEnd>> {
        let mut handed_over = *progress.borrow();
        // The stream has given every transaction that committed before this position.
        let mut reached = start.confirmed;
        let mut awaits_last_commit = start.last_commit.time.is_some() && start.confirmed <= start.last_commit.start;
        let gone_back = || slot::lost(&self.connector.name, &start.slot, slot::GONE_BACK);
        let mut confirmed = start.lsn;
        let mut heard_at = Instant::now();
        let mut status_due = interval(STATUS_EVERY);
        status_due.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stopped = std::pin::pin!(stop.cancelled());
        loop {
            // Reading pauses while the transactions that await their commit leave the open one no room.
            let waiting_bytes = handed_over.bytes - progress.borrow_and_update().bytes;
            // A commit is confirmed at once, in case the server has taken the source for a synchronous standby.
            let durable = progress.borrow().lsn;
            if durable > std::mem::replace(&mut confirmed, durable) {
                connection.send_copy_data(&standby_status(durable)).await?;
            }
            let open_bytes = assembler.open_bytes().unwrap_or(0);
            if open_bytes > self.max_stamp_bytes {
                return Ok(Some(StreamEnd::TooLarge));
            }
            let room_bytes = self.max_stamp_bytes.min(2 * MAX_GATHERED_BYTES);
            let has_room = waiting_bytes == 0 || waiting_bytes + open_bytes < room_bytes;
            let message = tokio::select! {
                biased;
                () = &mut stopped => return Ok(None),
                _ = status_due.tick() => {
                    if !has_room {
                        heard_at = Instant::now();
                    } else if heard_at.elapsed() > SILENCE_LIMIT {
                        return Err(broken("the server has stopped sending"));
                    }
                    // An empty transaction moves the LSN past WAL that concerns no published table.
                    if reached > handed_over.lsn {
                        handed_over.lsn = reached;
                        _ = hand_over.send(UpstreamTransaction { end: reached, ..UpstreamTransaction::default() });
                    }
                    let durable = if reached < start.lsn { start.confirmed } else { progress.borrow().lsn };
                    connection.send_copy_data(&standby_status(durable)).await?;
                    continue;
                }
                Ok(()) = progress.changed() => continue,
                message = connection.receive_copy_data(), if has_room => message?,
            };
            let message = message.ok_or_else(|| broken("the server ended the stream"))?;
            if message.is_truncated {
                return Ok(Some(StreamEnd::TooLarge));
            }
            heard_at = Instant::now();
            let mut message = MessageCursor(message.body);
            match message.u8()? {
                // A keepalive says how far the server has decoded, which counts only between transactions.
                b'k' if assembler.open_bytes().is_none() => reached = reached.max(Lsn(message.u64()?)),
                b'k' => {}
                b'w' => {
                    // The plugin's message follows two positions and a time.
                    message.bytes(3 * 8)?;
                    match assembler.step(message)? {
                        AssemblyStep::Continue => {}
                        AssemblyStep::Stop(end) => return Ok(Some(end)),
                        AssemblyStep::Committed(transaction) => {
                            if awaits_last_commit && transaction.commit == start.last_commit {
                                awaits_last_commit = false;
                                continue;
                            } else if !transaction.changes.is_empty()
                                && (awaits_last_commit || transaction.end <= start.lsn)
                            {
                                return Err(gone_back());
                            } else if transaction.end <= reached {
                                return Err(broken(format_args!("the server went back to {}", transaction.end)));
                            }
                            reached = transaction.end;
                            if !transaction.changes.is_empty() {
                                handed_over =
                                    StreamProgress { lsn: reached, bytes: handed_over.bytes + transaction.bytes };
                                _ = hand_over.send(transaction);
                            }
                        }
                    }
                }
                _ => return Err(malformed()),
            }
            if awaits_last_commit && reached > start.last_commit.start {
                return Err(gone_back());
            }
        }
    }

    /// Commits the transactions that arrive, several at a time, until the receiver has ended.
    async fn commit_received(
        &self,
        start: &ResumptionPoint,
        control: &Mutex<&mut PostgresConnection>,
        targets: &Arc<[TargetTable]>,
        mut history: StreamHistory,
        mut received: mpsc::UnboundedReceiver<UpstreamTransaction>,
        publish: watch::Sender<StreamProgress>,
    ) -> Result<Option<StreamEnd>> {
        let ResumptionPoint { head, slot, .. } = start;
        let inflow = self.inflow(head)?;
        let state = &inflow.state;
        let refused = &required_table(&head.catalog, &inflow.refused)?;
        let mut committer = SourceCommitter::at(self.context, self.connector.id, head);
        let mut recorder = SourceCommitter::of_identity(self.context, self.connector.id, head);
        let mut identity = UpstreamIdentity::at(head, self.connector.id, slot);
        let mut missing = MissingRows::at(head, self.connector.id);
        let mut last_commit = start.last_commit;
        let mut check_at = Instant::now();
        let mut waiting = VecDeque::new();
        loop {
            if waiting.is_empty() {
                match timeout_at(check_at, received.recv()).await {
                    Ok(Some(transaction)) => waiting.push_back(Arc::new(transaction)),
                    Ok(None) => return Ok(None),
                    Err(_) => {}
                }
            }
            while let Ok(transaction) = received.try_recv() {
                waiting.push_back(Arc::new(transaction));
            }

            // A check covers only the transactions that were received before it.
            let is_due = Instant::now() >= check_at;
            let ids = Vec::from_iter(waiting.iter().filter(|it| !it.changes.is_empty()).map(|it| it.id));
            if is_due || !ids.is_empty() {
                self.reporter.stalls().watch(await_visible(*control.lock().await, &ids)).await?;
                let (now, upstream) = tokio::try_join!(
                    self.context.writer.head(),
                    self.check_upstream(start, control, identity.as_ref())
                )?;
                let Some(upstream) = upstream else { return Ok(Some(StreamEnd::Redefined)) };
                let mut tables = targets.iter().map(|target| &target.table).chain([refused]);
                if tables.any(|table| now.catalog.table(table.id) != Some(table)) {
                    return Ok(Some(StreamEnd::AlteredHere));
                }
                if identity.as_ref() != Some(&upstream) {
                    recorder.commit_rows(upstream.encode(), Vec::new()).await?;
                    identity = Some(upstream);
                }
            }
            if is_due {
                // An instance that was overtaken during its snapshot may have created its slot since.
                slot::drop_before(*control.lock().await, state, state.snapshots_begun).await?;
                check_at = Instant::now() + CHECK_EVERY;
            }
            if waiting.is_empty() {
                continue;
            }

            // Take as many as make a commit, and fewer if the rows that must be read for them are too large.
            let mut bytes = 0;
            let fits = |transaction: &&Arc<UpstreamTransaction>| {
                bytes += transaction.bytes;
                bytes <= MAX_GATHERED_BYTES.min(self.max_stamp_bytes / 2)
            };
            let mut count = waiting.iter().take_while(fits).count().max(1);
            let SourceWrites { writes, accepted, refused, .. } = loop {
                match self.writes_for(targets, refused, &waiting.make_contiguous()[..count], missing.clone()).await? {
                    Some((writes, _)) if writes.lacks_values => return Ok(Some(StreamEnd::LacksValues)),
                    Some((writes, counts)) => {
                        missing = counts;
                        break writes;
                    }
                    None if count == 1 => return Ok(Some(StreamEnd::TooLarge)),
                    None => count /= 2,
                }
            };

            let lsn = waiting[count - 1].end;
            last_commit = waiting.range(..count).rfind(|it| !it.changes.is_empty()).map_or(last_commit, |it| it.commit);
            let bytes: usize = waiting.drain(..count).map(|transaction| transaction.bytes).sum();
            let mark = match &mut history {
                StreamHistory::OfPrimary(mark) => *mark,
                StreamHistory::OfStandby(connection) => ServerHistory::read(connection).await?.mark,
            };
            committer
                .commit_rows(missing.noted_with(&SlotOffsets::encode(slot, lsn, last_commit, mark)), writes)
                .await?;
            self.context.rows.add(accepted, refused);
            publish.send_modify(|progress| *progress = StreamProgress { lsn, bytes: progress.bytes + bytes });
        }
    }

    /// Returns the identity that the published tables have now, or `None` if the stream does not lead to it from the
    /// one that is `recorded`.
    async fn check_upstream(
        &self,
        start: &ResumptionPoint,
        control: &Mutex<&mut PostgresConnection>,
        recorded: Option<&UpstreamIdentity>,
    ) -> Result<Option<UpstreamIdentity>> {
        let inflow = self.inflow(&start.head)?;
        let published = publication::describe(*control.lock().await, inflow).await?;
        if publication::compare(&inflow.state, &published) != PublicationChange::None {
            return Ok(None);
        }
        let now = UpstreamIdentity::of(&start.slot, &published);
        Ok(recorded.is_none_or(|recorded| recorded.leads_to(&now)).then_some(now))
    }

    /// Reports the lag. A source that has been failing counts as running only once it has made progress, or has
    /// nothing to do.
    async fn monitor(
        &self,
        control: &Mutex<&mut PostgresConnection>,
        progress: watch::Receiver<StreamProgress>,
        stop: &CancellationToken,
    ) -> Result<Option<StreamEnd>> {
        let began = Instant::now();
        let first = progress.borrow().lsn;
        loop {
            let wal_end = slot::wal_end(*control.lock().await).await?;
            let lsn = progress.borrow().lsn;
            if self.reporter.read().error.is_none() || lsn > first || lsn >= wal_end {
                self.reporter.behind(SourceLag::Bytes(wal_end.0.saturating_sub(lsn.0)));
            } else if began.elapsed() > RECOVERING_AFTER {
                self.reporter.recovering();
            }
            if stop.run_until_cancelled(tokio::time::sleep(STATUS_EVERY)).await.is_none() {
                return Ok(None);
            }
        }
    }
}

/// Runs one part of a stream, and then tells the others to stop.
async fn stopping<T>(stop: &CancellationToken, part: impl Future<Output = T>) -> T {
    let outcome = part.await;
    stop.cancel();
    outcome
}

/// The message that says that everything before `durable` has been written, flushed and applied, and asks for a
/// keepalive.
fn standby_status(durable: Lsn) -> Vec<u8> {
    /// PostgreSQL counts time from the year 2000.
    const EPOCH: Duration = Duration::from_secs(946_684_800);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(EPOCH);
    let mut message = vec![b'r'];
    (0..3).for_each(|_| message.put_u64(durable.0));
    message.put_u64(now.as_micros() as u64);
    message.put_u8(1);
    message
}
