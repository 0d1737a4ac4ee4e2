//! Reads everything that has been written to some tables, for readers other than replicas: the latest snapshot, and
//! then the ticks since.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Purge, PurgeMethod};
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result, Table, TableId};
use futures::{StreamExt, TryStreamExt};

use crate::tasks::offload;
use crate::{Base, Log, LogReader, Position, Progress, SequencerLink, TickIndex, Write};

const HEADERS_AT_ONCE: usize = 16;

impl Log {
    /// Whether rows may have been purged before the last snapshot. This reads only the last tick.
    pub async fn has_purged(&self) -> Result<bool> {
        Ok(self.compaction().await?.has_purged)
    }

    /// The purges between the positions `from` and `to` whose rows a replay leaves out, each with its tick. They are those that
    /// rebuild the workers, and those that come before a rebuild for their table. Only the ticks still have their conditions.
    pub async fn rebuilding_purges(&self, from: &Position, to: &Position) -> Result<Vec<(TickIndex, Arc<Purge>)>> {
        let mut purges = Vec::new();
        if to.catalog.build(0).restarts == from.catalog.build(0).restarts
            || to.catalog.purges_since(&from.catalog).next().is_none()
        {
            return Ok(purges);
        }
        let mut earlier = Vec::new();
        let entries = self.entries(from.next).take(to.next.saturating_sub(from.next) as usize);
        let changes = entries.try_filter_map(|entry| std::future::ready(Ok(entry.change.map(|it| (entry.index, it)))));
        let fetch = |(tick, segment)| async move { Ok((tick, self.header(&segment, tick).await?)) };
        let mut headers = changes.map_ok(fetch).try_buffered(HEADERS_AT_ONCE).boxed();
        while let Some((tick, header)) = headers.try_next().await? {
            for edit in header.change().into_iter().flat_map(|change| &change.edits) {
                let rebuilt = match edit {
                    Edit::Purge(purge) if to.catalog.table(purge.table.id).is_some() => {
                        earlier.push((tick, purge.clone()));
                        (purge.method() == PurgeMethod::Rebuild).then_some(purge.table.id)
                    }
                    Edit::Reload(table) => Some(*table),
                    _ => None,
                };
                purges.extend(earlier.extract_if(.., |(_, purge)| Some(purge.table.id) == rebuilt));
            }
        }
        Ok(purges)
    }
}

/// A reader of some tables' whole content. It pins the part of the log that it needs until it is dropped.
pub struct Replay {
    log: Log,
    tables: Vec<TableId>,
    base: Base,
    /// The reader of the later ticks, or `None` until the base has been read.
    ticks: Option<LogReader>,
    time: CommitTime,
    /// The catalog as of `time`.
    catalog: Arc<Catalog>,
    _pin: Progress,
}

impl Replay {
    pub(crate) async fn open(log: Log, link: SequencerLink, tables: Vec<TableId>) -> Result<Self> {
        let base = log.latest_base(&tables).await?;
        let pin = Progress::start(link, 0);
        pin.keep_from(base.position.next);
        let catalog = base.position.catalog.clone();
        Ok(Self { log, tables, time: base.position.time, catalog, base, ticks: None, _pin: pin })
    }

    /// The replay has every row of `table` with a later event time than this, even if it has expired.
    pub fn discarded_through(&self, table: &Table) -> Option<EventTime> {
        self.base.position.discardable_through(self.base.position.catalog.table(table.id)?)
    }

    /// Returns the next batches, or `None` at the end. All of the batches, applied in order to empty tables, give their
    /// content at the tick `until`, and some expired rows. `latest` is a catalog that has had every purge of these
    /// tables up to that tick, and no later one.
    pub async fn next(&mut self, until: CommitTime, latest: &Arc<Catalog>) -> Result<Option<Vec<Write>>> {
        let Some((earlier, batches)) = self.next_as_written(until).await? else { return Ok(None) };
        if latest.purges_since(&earlier).any(|purge| purge.is_erased()) {
            return Err(Error::new(Code::Unavailable, "the log was compacted meanwhile").with_hint("Try again."));
        }
        if latest.purges_since(&earlier).any(|purge| purge.needs_its_turn() && self.tables.contains(&purge.table.id)) {
            return Err(Error::new(Code::Unavailable, "a table was purged meanwhile").with_hint("Try again."));
        }
        let latest = latest.clone();
        let clearings = latest.clearings_since(&earlier);
        Ok(Some(offload(move || Purge::leave_out(latest.purges_since(&earlier).chain(&clearings), batches)).await))
    }

    /// The next batches, and the catalog that they were written under.
    async fn next_as_written(&mut self, until: CommitTime) -> Result<Option<(Arc<Catalog>, Vec<Write>)>> {
        if self.ticks.is_none()
            && let Some(write) = self.base.next().await?
        {
            return Ok(Some((self.catalog.clone(), vec![write])));
        }
        let ticks = self.ticks.get_or_insert_with(|| self.log.read_after(self.base.position.clone()));
        while self.time < until {
            let mut tick = ticks.next().await?;
            self.time = tick.position.time;
            let earlier = std::mem::replace(&mut self.catalog, tick.position.catalog);
            tick.batches.retain(|(table, ..)| self.tables.contains(table));
            if !tick.batches.is_empty() {
                return Ok(Some((earlier, tick.batches)));
            }
        }
        assert_eq!(self.time, until, "a replay ends at a tick that is no earlier than its snapshot");
        Ok(None)
    }
}
