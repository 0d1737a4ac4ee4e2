//! Stores the layout and a link to the tick before with each tick, and lets a sequencer change it.
//!
//! Invariant: a tick states the same layout as the tick before it, or one step further. A sequencer takes a step only
//! from a layout that it has read in a tick that stands.
//!
//! Invariant: a process never reads on from the latest tick that it has seen into another history.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{Appended, TickIndex, TickStore};
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::Format;
use deltaflow_wire::release::{CLUSTER_VERSION, OLDEST_PEER_VERSION};
use parking_lot::Mutex;

use super::{ClusterLayout, CurrentLayout};
use crate::ticks::chain::{self, ChainLink};
use crate::{Stores, Witnesses};

const FORMAT: Format = Format::tagged("tick with its layout");

/// A tick store that writes the layout into each tick, and keeps this process's layout in step with the ticks that it
/// reads. It withholds a tick that contradicts this process's layout.
pub struct TicksWithLayout<T> {
    ticks: T,
    layout: CurrentLayout,
    /// The latest cluster version that this process knows.
    release: u32,
    /// The latest layout among the ticks that have been read.
    standing: Mutex<Option<ClusterLayout>>,
    /// The layout that this process's ticks should move on to.
    proposal: Mutex<Option<ClusterLayout>>,
    /// The latest tick that has been read, as it is stored, and its index.
    latest: Mutex<Option<(TickIndex, Bytes)>>,
}

impl<T> TicksWithLayout<T> {
    /// Wraps the store that keeps the `ticks`.
    pub fn new(ticks: T, layout: &CurrentLayout) -> Self {
        Self {
            ticks,
            layout: layout.clone(),
            release: CLUSTER_VERSION,
            standing: Mutex::default(),
            proposal: Mutex::default(),
            latest: Mutex::default(),
        }
    }

    /// Acts as a release of another cluster version would, for a simulation of upgrades.
    pub fn of_release(self, release: u32) -> Self {
        Self { release, ..self }
    }

    /// Has the ticks that this process appends move on to `configured`, if that is later than the current layout. It
    /// fails, and withdraws any earlier proposal, if the change is not allowed or would stop the log.
    ///
    /// Call it repeatedly, since a node may go down while another sequencer leads.
    pub async fn propose(&self, configured: &ClusterLayout, witnesses: &Witnesses, stores: &Stores) -> Result<()> {
        let current = self.layout.get();
        let is_pending = configured.version > current.version;
        let outcome = if is_pending { check_ready(&current, configured, witnesses, stores).await } else { Ok(()) };
        let outcome = outcome.and_then(|()| configured.check_release(self.release));
        *self.proposal.lock() = (is_pending && outcome.is_ok()).then(|| configured.clone());
        outcome
    }

    pub(super) fn next_layout(&self) -> Arc<ClusterLayout> {
        let current = self.layout.get();
        let stands = self.standing.lock().as_ref().is_some_and(|standing| !current.is_later_than(standing));
        let step = stands.then(|| current.step_towards(self.proposal.lock().as_ref())).flatten();
        step.map_or(current, Arc::new)
    }

    #[cfg(test)]
    pub(super) fn propose_unchecked(&self, layout: ClusterLayout) {
        *self.proposal.lock() = Some(layout);
    }
}

/// Fails unless `next` may follow `current`, and the nodes that the change depends on are running. Safety does not
/// depend on the second part. It keeps a mistyped address or a node that is down from stopping the log.
async fn check_ready(
    current: &ClusterLayout,
    next: &ClusterLayout,
    witnesses: &Witnesses,
    stores: &Stores,
) -> Result<()> {
    current.check_successor(next)?;
    if let Some(replaced) = current.replaced_witness(next) {
        witnesses.check_others(replaced).await?;
        witnesses.check_caught_up(&next.witnesses[replaced]).await?;
    }
    if !current.active_stores().eq(next.active_stores()) || current.store_zones != next.store_zones {
        stores.check_reachable(next).await?;
    }
    Ok(())
}

impl ClusterLayout {
    /// The layout that a stored tick states.
    pub(crate) fn of_tick(stored: &[u8]) -> Option<Self> {
        decode(stored).ok().map(|(layout, _)| layout)
    }
}

impl<T: TickStore> TicksWithLayout<T> {
    async fn lost(&self, index: TickIndex, tick: Bytes) -> Error {
        self.ticks.report_loss(Some(tick)).await.ok();
        Error::new(Code::Damaged, format!("the log has lost tick {index}, which this node has read")).with_hint(
            "If the log has been restored, restart this node. Otherwise the witnesses stop, and say what to do.",
        )
    }
}

#[async_trait]
impl<T: TickStore> TickStore for TicksWithLayout<T> {
    async fn append(&self, index: TickIndex, mut tick: Bytes) -> Result<Appended> {
        let mut layout = self.next_layout();
        if index == 0 {
            Arc::make_mut(&mut layout).cluster_version = self.release;
        }
        if layout.cluster_version < OLDEST_PEER_VERSION {
            Arc::make_mut(&mut layout).cluster_version = OLDEST_PEER_VERSION;
        }
        layout.check_release(self.release)?;
        if let Some(previous) = index.checked_sub(1) {
            let latest = self.latest.lock().clone();
            let previous = match latest {
                Some((read, tick)) if read == previous => tick,
                _ => match self.ticks.read(previous).await {
                    Ok(ticks) => ticks[0].clone(),
                    Err(error) if error.code == Code::HistoryGone => return Ok(Appended::Lost),
                    Err(error) => return Err(error),
                },
            };
            tick = ChainLink::after(&previous).attach(tick);
        }
        self.ticks.append(index, FORMAT.encode(&(&*layout, tick))).await
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let open = |stored: &Bytes| {
            let (recorded, content) = decode(stored)?;
            let mut standing = self.standing.lock();
            if standing.as_ref().is_none_or(|standing| !standing.is_later_than(&recorded) && *standing != recorded) {
                recorded.check_release(self.release)?;
                self.layout.get().check_against(&recorded)?;
                self.layout.adopt(&recorded);
                *standing = Some(recorded);
            }
            Ok(chain::without_link(content))
        };
        let stored = self.ticks.read(from).await?;
        let seen = self.latest.lock().clone();
        if let Some((index, seen)) = seen {
            let is_other = |(at, tick): (TickIndex, &Bytes)| {
                at == index && *tick != seen || at == index + 1 && !chain::may_follow(&seen, tick)
            };
            if (from..).zip(&stored).any(is_other) {
                return Err(self.lost(index, seen).await);
            }
        }
        let last = (from..).zip(&stored).last().map(|(index, tick)| (index, tick.clone()));
        let mut latest = self.latest.lock();
        *latest = latest.take().max(last);
        stored.iter().map(open).collect()
    }

    async fn head(&self) -> Result<TickIndex> {
        let seen = self.latest.lock().clone();
        let head = self.ticks.head().await?;
        match seen {
            Some((index, seen)) if head <= index => Err(self.lost(index, seen).await),
            _ => Ok(head),
        }
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.ticks.trim(before).await
    }

    async fn report_loss(&self, lost: Option<Bytes>) -> Result<()> {
        self.ticks.report_loss(lost).await
    }

    fn remote_shards(&self) -> usize {
        self.layout.get().shards
    }

    fn cluster_version(&self) -> u32 {
        self.layout.get().cluster_version.max(OLDEST_PEER_VERSION)
    }
}

/// All that a stored tick holds besides its layout.
pub(crate) fn content_of_tick(stored: &[u8]) -> Option<Bytes> {
    decode(stored).ok().map(|(_, content)| content)
}

/// The witnesses have checked the bytes, so a tick that can't be decoded was written by another release.
fn decode(stored: &[u8]) -> Result<(ClusterLayout, Bytes)> {
    FORMAT.decode(stored).map_err(|error| {
        Error::new(Code::UnknownVersion, format!("cannot read the cluster's log: {error}"))
            .with_hint("Run the release that wrote it.")
    })
}
