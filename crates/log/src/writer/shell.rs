//! Performs the I/O and the waiting for the [`Batcher`].

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltaflow_ir::Sharding;
use deltaflow_model::{Code, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::former_catalogs::FormerCatalogs;
use crate::entry::TickEntry;
use crate::flow_control::batcher::{Batcher, Caller, Effect, Event};
use crate::link::Message;
use crate::request::{Request, SegmentDraft};
use crate::segment::Notice;
use crate::tasks::{joined, offload, unique_id};
use crate::{Log, Position, SequencerLink};

/// After this long without a tick, callers are told to try another node.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(5);

pub(super) struct WriterShell {
    log: Log,
    link: SequencerLink,
    sharding: watch::Receiver<Sharding>,
    id: u64,
    batcher: Batcher,
    writes: JoinSet<(u64, Result<Notice>)>,
    requests: mpsc::Receiver<(Arc<Request>, Caller)>,
    latest: watch::Sender<Position>,
    pub(super) former_catalogs: FormerCatalogs,
    /// When the last tick came, unless none has come since the writer caught up with the log.
    pub(super) ticked_at: watch::Sender<Option<Instant>>,
    /// Counts the ticks that held back live rows.
    pub(super) throttled_ticks: Arc<AtomicU64>,
    pub(super) shards_at_work: Arc<AtomicU64>,
    /// The running time from the last snapshot to the latest tick, in milliseconds.
    pub(super) snapshot_lag_ms: Arc<AtomicU64>,
}

/// A tick, and the position after it.
struct Followed {
    entry: TickEntry,
    position: Position,
    /// Whether the tick made a transaction's catalog change, whose rows are in the next tick. No statement may start
    /// from this position.
    is_mid_transaction: bool,
}

impl WriterShell {
    pub(super) fn new(
        log: Log,
        link: SequencerLink,
        sharding: watch::Receiver<Sharding>,
        requests: mpsc::Receiver<(Arc<Request>, Caller)>,
        latest: watch::Sender<Position>,
    ) -> Self {
        let batcher = Batcher::new(Position::default(), Instant::now());
        let former_catalogs = FormerCatalogs::default();
        Self {
            log,
            link,
            sharding,
            id: unique_id(),
            batcher,
            writes: JoinSet::new(),
            requests,
            latest,
            former_catalogs,
            ticked_at: watch::Sender::new(None),
            throttled_ticks: Arc::default(),
            shards_at_work: Arc::default(),
            snapshot_lag_ms: Arc::default(),
        }
    }

    pub(super) async fn run(mut self) {
        loop {
            let Err(error) = self.serve().await;
            self.step(Event::LostTrack);
            if error.code != Code::HistoryGone {
                tracing::error!("cannot follow the log: {error}");
                sleep(SILENCE_LIMIT).await;
            }
        }
    }

    async fn serve(&mut self) -> Result<Infallible> {
        let (mut ticks, position) = catch_up(&self.log).await?;
        self.publish(&position);
        self.step(Event::Resumed(position));
        let mut silence = std::pin::pin!(sleep(SILENCE_LIMIT));
        loop {
            let due = self.batcher.due();
            let event = tokio::select! {
                biased;
                Some(tick) = ticks.next() => {
                    let Followed { entry, position, is_mid_transaction } = tick?;
                    silence.as_mut().reset(Instant::now() + SILENCE_LIMIT);
                    // Publish the position before anyone is answered, so that a client's next statement sees the table
                    // it just made.
                    if !is_mid_transaction {
                        self.publish(&position);
                        self.ticked_at.send_replace(Some(Instant::now()));
                    }
                    self.shards_at_work.store(entry.shards_at_work.into(), Ordering::Relaxed);
                    self.throttled_ticks.fetch_add(entry.throttled.into(), Ordering::Relaxed);
                    self.snapshot_lag_ms.store(entry.compaction.lag(position.running).as_millis() as u64, Ordering::Relaxed);
                    Event::Tick(entry, position)
                }
                Some(written) = self.writes.join_next() => {
                    let (number, notice) = joined(written).await;
                    Event::Written(number, notice)
                }
                Some((request, caller)) = self.requests.recv() => {
                    if caller.is_closed() { continue } else { Event::Arrived(request, caller) }
                }
                () = sleep_until(due.unwrap_or(silence.deadline())), if due.is_some() => Event::Due,
                () = &mut silence => {
                    // Callers that arrive during the outage get their error sooner.
                    silence.as_mut().reset(Instant::now() + SILENCE_LIMIT / 5);
                    Event::LostTrack
                }
            };
            self.step(event);
        }
    }

    fn publish(&self, position: &Position) {
        self.former_catalogs.note(&self.latest.borrow(), position);
        self.latest.send_replace(position.clone());
    }

    fn step(&mut self, event: Event) {
        self.batcher.write_for(self.sharding.borrow().leaves);
        for effect in self.batcher.step(event, Instant::now()) {
            match effect {
                Effect::Write(draft) => {
                    drop(self.writes.spawn(write(self.log.clone(), self.id, *self.sharding.borrow(), draft)))
                }
                Effect::Announce(notice) => self.link.send(&Message::Written(notice)),
                Effect::Answer(caller, outcome) => drop(caller.send(outcome)),
            }
        }
    }
}

async fn write(log: Log, writer: u64, sharding: Sharding, draft: SegmentDraft) -> (u64, Result<Notice>) {
    let number = draft.number;
    let pack = move || {
        let segment = draft.pack(sharding);
        (segment.encode(&format!("{writer:016x}-{number}")), segment.header)
    };
    let ((name, bytes), header) = offload(pack).await;
    (number, log.put(name, bytes).await.map(|segment| Notice { segment, header }))
}

/// Reads to the head of the log, waiting for a first tick if need be. Returns the stream of later ticks, and the
/// position reached.
async fn catch_up(log: &Log) -> Result<(BoxStream<'static, Result<Followed>>, Position)> {
    let mut position = log.last_manifest().await?.position;
    let state = (log.clone(), log.entries(position.next), position.clone());
    let ticks = futures::stream::try_unfold(state, |(log, mut entries, mut position)| async move {
        let Some(entry) = entries.try_next().await? else { return Ok(None) };
        let header = match &entry.change {
            Some(segment) => Some(log.header(segment, entry.index).await?),
            None => None,
        };
        position.advance(&entry, header.as_deref());
        let is_mid_transaction = header.is_some_and(|header| header.is_mixed());
        Ok(Some((Followed { entry, position: position.clone(), is_mid_transaction }, (log, entries, position))))
    });
    let mut ticks = ticks.boxed();
    let head = log.head().await?;
    let mut is_mid_transaction = false;
    while position.next < head.max(1) || is_mid_transaction {
        Followed { position, is_mid_transaction, .. } = ticks.try_next().await?.expect("the log has no end");
    }
    Ok((ticks, position))
}
