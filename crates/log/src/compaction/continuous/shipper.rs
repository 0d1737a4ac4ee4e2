//! Ships the ticks and their segments, several times a second.
//!
//! Invariant: a tick counts as shipped only once the place has a base, and every tick from that base up to it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::place::{ContinuousBackup, ShipmentSpan, TICKS_PER_FOLDER};
use super::progress::note_trouble;
use super::shipment::Shipment;
use super::{BackupContext, LaterPurge};
use crate::compaction::backup::{POLL_EVERY, patiently};
use crate::entry::TickEntry;
use crate::log::unreadable;
use crate::segment::Header;
use crate::tasks::offload;
use crate::{BlobStore, Log, Position, TickIndex};

/// The ticks of this much time make one shipment. With the time that it takes to write, this is what a disaster loses.
const SHIP_EVERY: Duration = Duration::from_millis(200);
/// The same for ticks that have no input.
const SHIP_IDLE_EVERY: Duration = Duration::from_millis(800);
/// A shipment ends at the tick that takes it past this size.
const SHIPMENT_BYTES: usize = 8 << 20;
/// How many shipments are written at once, so that a place which takes a second for each still keeps up.
const SHIPMENTS_AT_ONCE: usize = 8;
const TICKS_AT_ONCE: usize = 8;
/// A write that takes this long is named as the cause of the lag.
const SLOW_WRITE: Duration = Duration::from_secs(1);

pub(super) struct Shipper(pub BackupContext);

/// A tick, and the bytes of each of its segments.
type TickWithSegments = (TickEntry, Vec<Bytes>);

/// Cuts the ticks that follow a position into shipments.
struct ShipmentCutter {
    position: Position,
    ticks: BoxStream<'static, Result<TickWithSegments>>,
}

impl Shipper {
    pub(super) async fn run(self) {
        loop {
            let Err(error) = self.ship().await;
            if error.code != Code::HistoryGone {
                self.note_trouble(&error.message);
            }
            sleep(POLL_EVERY).await;
        }
    }

    async fn ship(&self) -> Result<Infallible> {
        let context = &self.0;
        let progress = loop {
            match context.progress() {
                Some(progress) => break progress,
                None => sleep(POLL_EVERY).await,
            }
        };
        let place = self.watched((context.settings.open)()).await?;
        let backup = self.watched(context.open_place()).await?;
        let oldest = context.log.compaction().await?.oldest;
        let position = match progress.can_continue(oldest) && !backup.is_empty() {
            true => context.log.position_before(progress.next).await?,
            false => self.begin(&backup).await?,
        };
        let log = context.log.clone();
        let fetching = log.entries(position.next).map(move |entry| fetch_segments(log.clone(), entry));
        let cutter = ShipmentCutter { position, ticks: fetching.buffered(TICKS_AT_ONCE).boxed() };
        let writes = stream::try_unfold(cutter, ShipmentCutter::cut).map_ok(|it| self.write(&backup, &*place, it));
        let mut written = writes.try_buffered(SHIPMENTS_AT_ONCE).boxed();
        loop {
            let span = written.next().await.expect("the log has no end")?;
            context.report.send_modify(|report| report.shipped = report.shipped.max((span.next, span.time)));
        }
    }

    /// Copies the latest snapshot to a `backup` that is new or has fallen too far behind, and returns its position.
    async fn begin(&self, backup: &ContinuousBackup) -> Result<Position> {
        self.clear_trouble();
        let held = backup.files().await?;
        let snapshot = self.0.log.last_manifest().await?;
        let position = snapshot.position.clone();
        if let Some(last) = backup.bases.last() {
            let before = backup.read_base(last).await?.position.catalog.purge_count();
            let is_new = self.0.progress().is_none_or(|progress| !progress.has_begun());
            if is_new && position.catalog.purge_count() > before + position.unshipped_purges.len() as u64 {
                let message = "rows may have been purged while it was turned off, and it would bring them back, so name a new place";
                return Err(Error::new(Code::InvalidArgument, message));
            }
            tracing::warn!("the continuous backup may have a gap, and goes on from {}", position.time);
            backup.record_purges(&position.unshipped_purges).await?;
        }
        backup.copy_base_from(&self.0.log, snapshot, &held).await.map(|()| position)
    }

    /// Writes a shipment to the `place` of a `backup`, for as long as that takes.
    async fn write(
        &self,
        backup: &ContinuousBackup,
        place: &dyn BlobStore,
        (shipment, purges): (Shipment, Vec<LaterPurge>),
    ) -> Result<ShipmentSpan> {
        self.watched(backup.record_purges(&purges)).await?;
        for tick in shipment.importing_ticks() {
            backup.ship_imported(&tick, &self.0.log).await?;
        }
        let span = shipment.span().expect("a shipment has a tick");
        let encode = move || {
            let bytes = shipment.encode();
            (span.name(CommitTime::default(), &bytes), bytes)
        };
        let (name, bytes) = offload(encode).await;
        let began = Instant::now();
        let put = async || {
            let outcome = self.watched(place.put(&name, bytes.clone())).await;
            outcome.inspect_err(|error| self.note_trouble(&error.message))
        };
        patiently(put).await?;
        if began.elapsed() < SLOW_WRITE {
            self.clear_trouble();
        }
        Ok(span)
    }

    /// Makes a `call` to the place, and says so if that is slow, unless it has said something worse.
    async fn watched<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = std::pin::pin!(call);
        if let Ok(outcome) = timeout(SLOW_WRITE, &mut call).await {
            return outcome;
        }
        if self.0.report.borrow().shipping_trouble.is_none() {
            self.note_trouble(&format!("it is slow, and has taken over {SLOW_WRITE:?} to answer"));
        }
        call.await
    }

    fn note_trouble(&self, cause: &str) {
        self.0.report.send_modify(|report| note_trouble(&mut report.shipping_trouble, &self.0.settings.name, cause));
    }

    fn clear_trouble(&self) {
        self.0.report.send_if_modified(|report| report.shipping_trouble.take().is_some());
    }
}

impl ShipmentCutter {
    /// The next shipment, and the purges of its last tick.
    async fn cut(mut self) -> Result<Option<((Shipment, Vec<LaterPurge>), Self)>> {
        let mut shipment = Shipment::default();
        let mut purges = Vec::new();
        let first = self.position.next;
        let began = Instant::now();
        let mut bytes = 0;
        let mut wait = SHIP_IDLE_EVERY;
        while purges.is_empty() && bytes < SHIPMENT_BYTES && self.position.next - first < TICKS_PER_FOLDER {
            let tick = match self.position.next == first {
                true => self.ticks.next().await,
                false if let Ok(tick) = timeout_at(began + wait, self.ticks.next()).await => tick,
                false => break,
            };
            let (entry, segments) = tick.expect("the log has no end")?;
            let decode = |(name, bytes): (_, &Bytes)| Header::decode(bytes).map_err(unreadable(name));
            let headers: Vec<Arc<Header>> = entry.segments().zip(&segments).map(decode).collect::<Result<_>>()?;
            if !segments.is_empty() || entry.throttled {
                wait = SHIP_EVERY;
            }
            bytes += segments.iter().map(Bytes::len).sum::<usize>();
            let before = self.position.catalog.clone();
            self.position.advance(&entry, entry.change.as_ref().and(headers.last()).map(Arc::as_ref));
            if let Some(change) = entry.change_in(&headers) {
                purges = LaterPurge::among(change, entry.time, &self.position.catalog);
            }
            shipment.push(entry, &headers, segments, &before);
        }
        Ok(Some(((shipment, purges), self)))
    }
}

async fn fetch_segments(log: Log, entry: Result<TickEntry>) -> Result<TickWithSegments> {
    let entry = entry?;
    let segments = try_join_all(entry.segments().map(|segment| log.fetch(segment, entry.index))).await?;
    Ok((entry, segments))
}

impl Log {
    /// The position before the tick `next`, which exists or is the head.
    async fn position_before(&self, next: TickIndex) -> Result<Position> {
        let last = self.last_manifest().await?;
        let gone = || Error::new(Code::HistoryGone, format!("the log now starts after tick {next}"));
        let start = last.kept().filter(|snapshot| snapshot.next <= next).last().ok_or_else(gone)?;
        let mut position = match start.generation == last.generation {
            true => last.position,
            false => self.manifest(start.manifest, start.next).await?.position,
        };
        let mut entries = self.entries(position.next);
        while position.next < next
            && let Some(entry) = entries.try_next().await?
        {
            let changing = match &entry.change {
                Some(segment) => Some(self.header(segment, entry.index).await?),
                None => None,
            };
            position.advance(&entry, changing.as_deref());
        }
        Ok(position)
    }
}
