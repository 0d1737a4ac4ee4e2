//! Reads ticks in order, with their rows.
//!
//! Several ticks are fetched and unpacked at once, ahead of the caller, so that a replay goes at the pace of whatever
//! consumes it. At the head this adds no delay. Fewer are fetched at once if they are large.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use deltaflow_catalog::CatalogChange;
use deltaflow_ir::Place;
use deltaflow_model::{NARROW_ROW_BYTES, Result};
use futures::future::try_join_all;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::BlobName;
use crate::entry::TickEntry;
use crate::flow_control::tick_weight_within;
use crate::import::{FetchedStep, TickStep};
use crate::log::unreadable;
use crate::segment::{Header, Segment, Write};
use crate::share::Share;
use crate::tasks::{Task, offload, spawn};
use crate::{Log, Position, TickIndex};

/// How many ticks are being fetched at once, and how many more may be buffered.
const PREFETCH_TICKS: usize = 8;
/// The room for the rows of all those ticks. It holds 16 ticks at 400,000 narrow rows a second.
const PREFETCH_BYTES: usize = 24 << 20;
/// Segments up to this size are decoded in place, since that takes about as long as waking another thread.
const INLINE_DECODE_BYTES: usize = 32 << 10;

/// One tick. Its batches apply in order, to the tables of the catalog before it; then the catalog changes.
///
/// A large import is read as several of these, which have times of their own. Only the last advances
/// [`Position::next`].
pub struct Tick {
    /// The position after the tick.
    pub position: Position,
    /// The tick's rows. Batches may have been joined or divided, but rows that could replace or delete each other keep
    /// their order.
    pub batches: Vec<Write>,
    /// The change that the tick makes to the catalog, if any.
    pub change: Option<Arc<CatalogChange>>,
}

/// Reads consecutive ticks, prefetching in the background until it is dropped.
pub struct LogReader {
    ticks: mpsc::Receiver<Result<(Tick, OwnedSemaphorePermit)>>,
    _fetcher: Task,
}

/// A tick with its segments.
pub(crate) struct Fetched {
    pub entry: TickEntry,
    /// One header for each of [`TickEntry::segments`].
    pub headers: Vec<Arc<Header>>,
    pub batches: Vec<Write>,
}

/// What one shard needs of a step.
struct FetchedShare {
    step: TickStep,
    imported: FetchedStep,
    batches: Vec<Write>,
    /// The header of the segment whose catalog change the tick makes.
    changing: Option<Arc<Header>>,
}

/// What is known of a tick's size before it has been fetched.
trait Prefetched {
    fn segment_count(&self) -> usize;
    /// Whether it is large, whatever its segments are.
    fn is_large(&self) -> bool;
}

/// Limits the memory of the ticks that one reader has fetched ahead. A tick does not say how large it is, so that is
/// guessed from the segments before it.
struct PrefetchRoom {
    free_bytes: Arc<Semaphore>,
    /// The size of the largest recent segment once it is unpacked. Until one has been seen, it is taken to be large.
    segment_bytes: AtomicUsize,
    /// A larger tick than this is fetched only once the one before it has been taken.
    large_tick_bytes: usize,
}

impl Log {
    /// Reads the ticks that follow `position`, with all their rows.
    pub fn read_after(&self, position: Position) -> LogReader {
        self.read_share_after(position, Place::default())
    }

    /// Reads the ticks that follow `position`, with all the rows that the shard at `place` needs, and as few others as
    /// possible.
    pub fn read_share_after(&self, position: Position, place: Place) -> LogReader {
        self.read_share_within(position, place, usize::MAX)
    }

    /// Like [`read_share_after`](Self::read_share_after), but fetches ahead only what suits a process with this memory
    /// budget.
    pub fn read_share_within(&self, mut position: Position, place: Place, budget_bytes: usize) -> LogReader {
        let (sender, ticks) = mpsc::channel(PREFETCH_TICKS);
        let fetch = move |log: Self, step| log.fetch_share(step, place);
        let mut fetched =
            self.prefetch(self.steps_after(&position), budget_bytes, fetch, |share| &share.batches).boxed();
        let fetcher = spawn(async move {
            let failure = loop {
                let (FetchedShare { step, imported, batches, changing }, room) =
                    match fetched.next().await.expect("the log has no end") {
                        Ok(tick) => tick,
                        Err(error) => break error,
                    };
                let imported = match imported.decode(&position).await {
                    Ok(imported) => imported,
                    Err(error) => break error,
                };
                let batches = imported.into_iter().chain(batches).map(|write| position.fit(write)).collect();
                match &step.entry {
                    Some(entry) => position.advance(entry, changing.as_deref()),
                    None => position.advance_within_tick(step.time),
                }
                let change = changing.and_then(|header| header.change().cloned());
                sender.send(Ok((Tick { position: position.clone(), batches, change }, room))).await.ok();
            };
            while sender.send(Err(failure.clone())).await.is_ok() {}
        });
        LogReader { ticks, _fetcher: fetcher }
    }

    /// An endless stream of the steps that follow `position`. Most ticks are one step.
    fn steps_after(&self, position: &Position) -> impl Stream<Item = Result<TickStep>> + use<> {
        let mut previous = position.last_tick_time();
        let reached = position.time;
        let divide = move |entry: TickEntry| {
            let previous = std::mem::replace(&mut previous, entry.time);
            let steps = TickStep::divide(entry, previous).into_iter();
            stream::iter(steps.filter(move |step| step.entry.is_some() || step.time > reached).map(Ok))
        };
        self.entries(position.next).map_ok(divide).try_flatten()
    }

    /// The ticks from this one on, without the rows of their imports.
    pub(crate) fn fetched(&self, from: TickIndex, budget_bytes: usize) -> impl Stream<Item = Result<Fetched>> + use<> {
        self.prefetch(self.entries(from), budget_bytes, Self::fetch_whole, |tick| &tick.batches)
            .map_ok(|(tick, _)| tick)
    }

    /// Yields each tick with its claim on the room for prefetching, which is to be dropped once the tick has been taken.
    fn prefetch<E: Prefetched, Entries: Stream<Item = Result<E>>, T, Fetch, F>(
        &self,
        entries: Entries,
        budget_bytes: usize,
        fetch: Fetch,
        batches_of: fn(&T) -> &Vec<Write>,
    ) -> impl Stream<Item = Result<(T, OwnedSemaphorePermit)>> + use<E, Entries, T, Fetch, F>
    where
        Fetch: Fn(Self, E) -> F,
        F: Future<Output = Result<T>>,
    {
        let log = self.clone();
        let room = Arc::new(PrefetchRoom::within(budget_bytes));
        // Claims are made one after another, so no tick waits for room that a later one holds.
        let claimed = entries.and_then({
            let room = Arc::clone(&room);
            move |entry| room.claim(entry.segment_count(), entry.is_large()).map(|claim| Ok((entry, claim)))
        });
        let fetching = claimed.map_ok(move |(entry, claim)| {
            let room = Arc::clone(&room);
            let segments = entry.segment_count();
            let noted = fetch(log.clone(), entry).inspect_ok(move |tick| room.note(segments, batches_of(tick)));
            noted.map_ok(|tick| (tick, claim))
        });
        fetching.map(|tick| async { tick?.await }).buffered(PREFETCH_TICKS)
    }

    async fn fetch_whole(self, entry: TickEntry) -> Result<Fetched> {
        let segments = try_join_all(entry.segments().map(|segment| self.fetch(segment, entry.index))).await?;
        Fetched::decode_apart(entry, segments).await
    }

    async fn fetch_share(self, step: TickStep, place: Place) -> Result<FetchedShare> {
        let imported = step.fetch_files(&self, place).await?;
        let Some(entry) = &step.entry else {
            return Ok(FetchedShare { step, imported, batches: Vec::new(), changing: None });
        };
        let shares = entry.admitted.iter().map(|admission| self.shares(&admission.segment, place, entry.index));
        let shares = try_join_all(shares).await?;
        let changing = match &entry.change {
            Some(segment) => Some(self.header(segment, entry.index).await?),
            None => None,
        };
        let bytes = shares.iter().flatten().map(Bytes::len).sum();
        let unpack = move || {
            let batches = unpack(step.entry.as_ref().expect("this is the tick's last step"), shares)?;
            Ok(FetchedShare { step, imported, batches, changing })
        };
        offload_unless_small(bytes, unpack).await
    }
}

impl Prefetched for TickEntry {
    fn segment_count(&self) -> usize {
        self.admitted.len()
    }

    fn is_large(&self) -> bool {
        false
    }
}

impl Prefetched for TickStep {
    fn segment_count(&self) -> usize {
        self.entry.as_ref().map_or(0, TickEntry::segment_count)
    }

    fn is_large(&self) -> bool {
        self.has_files()
    }
}

impl Fetched {
    /// Like [`Self::decode`], on another thread unless the segments are small.
    pub(crate) async fn decode_apart(entry: TickEntry, segments: Vec<Bytes>) -> Result<Self> {
        let bytes = segments.iter().map(Bytes::len).sum();
        offload_unless_small(bytes, move || Self::decode(entry, segments)).await
    }

    /// Whether the tick makes a transaction's definitions, whose rows come with the next.
    pub(crate) fn is_half(&self) -> bool {
        self.entry.change.is_some() && self.headers.last().is_some_and(|header| header.is_mixed())
    }

    /// Decodes the bytes of each of a tick's `segments`.
    pub(crate) fn decode(entry: TickEntry, segments: Vec<Bytes>) -> Result<Self> {
        let decode = |(blob, bytes): (&BlobName, Bytes)| Segment::decode(&bytes).map_err(unreadable(blob));
        let segments: Vec<Segment> = entry.segments().zip(segments).map(decode).collect::<Result<_>>()?;
        let (headers, shares): (_, Vec<_>) = segments.into_iter().map(|it| (it.header, it.shares.0)).unzip();
        Ok(Self { batches: unpack(&entry, shares)?, entry, headers })
    }
}

impl LogReader {
    /// Waits for the next tick, through any outage. Cancel safe.
    ///
    /// Errors are final: `HistoryGone` if the tick has been trimmed, or else `Damaged` or `UnknownVersion`.
    pub async fn next(&mut self) -> Result<Tick> {
        match self.ticks.recv().await {
            Some(tick) => tick.map(|(tick, _)| tick),
            None => std::future::pending().await,
        }
    }

    /// The next tick, if it has been fetched already.
    pub fn try_next(&mut self) -> Result<Option<Tick>> {
        self.ticks.try_recv().ok().map(|tick| tick.map(|(tick, _)| tick)).transpose()
    }
}

impl PrefetchRoom {
    fn within(budget_bytes: usize) -> Self {
        Self {
            free_bytes: Arc::new(Semaphore::new(PREFETCH_BYTES)),
            segment_bytes: PREFETCH_BYTES.into(),
            large_tick_bytes: tick_weight_within(budget_bytes).saturating_mul(NARROW_ROW_BYTES),
        }
    }

    /// Waits for room for a tick of this many `segments`. Unless ticks are large for the process's budget, two always
    /// fit, so one is fetched while another waits.
    fn claim(&self, segments: usize, is_large: bool) -> impl Future<Output = OwnedSemaphorePermit> + use<> {
        let bytes = if is_large { PREFETCH_BYTES } else { segments * self.segment_bytes.load(Relaxed) };
        let bytes = if bytes > self.large_tick_bytes { PREFETCH_BYTES } else { bytes.min(PREFETCH_BYTES / 2) };
        Arc::clone(&self.free_bytes).acquire_many_owned(bytes as u32).map(|claim| claim.expect("it is never closed"))
    }

    /// Records that a tick of this many `segments` had these `batches`. A large segment is forgotten by degrees.
    fn note(&self, segments: usize, batches: &[Write]) {
        let bytes: usize = batches.iter().map(|(.., rows)| rows.heap_bytes()).sum();
        if let Some(each) = bytes.checked_div(segments) {
            self.segment_bytes.store(each.max(self.segment_bytes.load(Relaxed) / 4 * 3), Relaxed);
        }
    }
}

/// Decodes the rows that a tick applies. `shares` has a list of shares for each segment that the tick admits.
fn unpack(entry: &TickEntry, shares: Vec<Vec<Bytes>>) -> Result<Vec<Write>> {
    let mut batches = Vec::new();
    for (admission, shares) in entry.admitted.iter().zip(shares) {
        for share in shares {
            let decoded = Share::decode(&share).map_err(unreadable(&admission.segment))?;
            // Each form of the rows is freed before the one after the next is made.
            drop(share);
            batches.extend(decoded.applied(admission));
        }
    }
    Ok(batches)
}

async fn offload_unless_small<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_DECODE_BYTES { work() } else { offload(work).await }
}
