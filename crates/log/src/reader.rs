//! Ticks in order, with their rows.
//!
//! Several ticks are fetched and unpacked at once, ahead of the caller, so that a replay goes at the pace of whatever
//! consumes it. At the head this adds no delay.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::Result;
use deltaflow_plan::CatalogChange;
use futures::future::try_join_all;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;

use crate::BlobName;
use crate::entry::Entry;
use crate::log::unreadable;
use crate::segment::{Header, Segment, Write};
use crate::tasks::{Task, offload, spawn};
use crate::{Log, Position, TickIndex};

/// How many ticks are being fetched at once, and how many more may lie ready.
const PREFETCH_TICKS: usize = 8;

/// One tick. Its batches apply in order, to the tables of the catalog before it; then the catalog changes.
pub struct Tick {
    /// Where the log stands after it.
    pub position: Position,
    /// Neighbouring batches that do the same thing to the same table may have been joined.
    pub batches: Vec<Write>,
    pub change: Option<Arc<CatalogChange>>,
}

pub struct Reader {
    ticks: mpsc::Receiver<Result<Tick>>,
    _fetcher: Task,
}

/// A tick with its segments.
pub(crate) struct Fetched {
    pub entry: Entry,
    /// One for each of [`Entry::segments`].
    pub headers: Vec<Arc<Header>>,
    pub batches: Vec<Write>,
}

impl Log {
    /// Reads the ticks that follow `position`.
    pub fn read_after(&self, mut position: Position) -> Reader {
        let (sender, ticks) = mpsc::channel(PREFETCH_TICKS);
        let mut fetched = self.fetched(position.next).boxed();
        let fetcher = spawn(async move {
            let failure = loop {
                let Fetched { entry, headers, batches } = match fetched.next().await.expect("the log has no end") {
                    Ok(tick) => tick,
                    Err(error) => break error,
                };
                let change = headers.last().and_then(|header| header.change()).cloned();
                position.advance(&entry, change.as_deref());
                sender.send(Ok(Tick { position: position.clone(), batches, change })).await.ok();
            };
            while sender.send(Err(failure.clone())).await.is_ok() {}
        });
        Reader { ticks, _fetcher: fetcher }
    }

    pub(crate) fn fetched(&self, from: TickIndex) -> impl Stream<Item = Result<Fetched>> + use<> {
        let log = self.clone();
        let fetch = move |entry: Result<Entry>| {
            let log = log.clone();
            async move { log.fetch_tick(entry?).await }
        };
        self.entries(from).map(fetch).buffered(PREFETCH_TICKS)
    }

    async fn fetch_tick(&self, entry: Entry) -> Result<Fetched> {
        let segments = try_join_all(entry.segments().map(|segment| self.fetch(segment, entry.index))).await?;
        if segments.is_empty() { unpack(entry, &segments) } else { offload(move || unpack(entry, &segments)).await }
    }
}

impl Reader {
    /// Waits for the next tick, through any outage. Cancel safe.
    ///
    /// Errors are final: `HistoryGone` if the tick has been trimmed, or else `Damaged` or `UnknownVersion`.
    pub async fn next(&mut self) -> Result<Tick> {
        match self.ticks.recv().await {
            Some(tick) => tick,
            None => std::future::pending().await,
        }
    }

    /// The next tick, if it has been fetched already.
    pub fn try_next(&mut self) -> Result<Option<Tick>> {
        self.ticks.try_recv().ok().transpose()
    }
}

fn unpack(entry: Entry, segments: &[Bytes]) -> Result<Fetched> {
    let decode = |(blob, bytes): (&BlobName, &Bytes)| Segment::decode(bytes).map_err(unreadable(blob));
    let segments: Vec<Segment> = entry.segments().zip(segments).map(decode).collect::<Result<_>>()?;
    let batches = entry.admitted.iter().zip(&segments).flat_map(|(admission, segment)| segment.applied(admission));
    let batches = batches.collect();
    Ok(Fetched { entry, headers: segments.into_iter().map(|segment| segment.header).collect(), batches })
}
