//! Reads a recent span of the log tick by tick, for a sink that must know every row which a view had in it.
//!
//! Invariant: no row that a purge within the span removes is given, even by a tick from before that purge.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Purge};
use deltaflow_model::{CommitTime, Op, Result, Table, TableId};

use crate::tasks::offload;
use crate::{Base, Log, LogReader, Progress, SequencerLink, TickIndex, Write};

/// What the log did after one time and up to another. It pins those ticks until it is dropped.
pub struct LogSpan {
    log: Log,
    /// The `next` of the last snapshot before the span.
    base: TickIndex,
    /// The catalog at the start, and each later version, with the time at which it took effect.
    pub catalogs: Vec<(CommitTime, Arc<Catalog>)>,
    /// The tables that were written to.
    pub written: BTreeSet<TableId>,
    /// The purges since that snapshot, each with its time.
    purges: Vec<(CommitTime, Arc<Purge>)>,
    _pin: Progress,
}

/// Reads some tables from the snapshot before a span, and then their ticks.
pub struct SpanReader<'a> {
    span: &'a LogSpan,
    tables: Vec<TableId>,
    catalog: Arc<Catalog>,
    /// The purges of those tables and of their successors, each with its time, as purges of the tables themselves.
    purges: Vec<(CommitTime, Arc<Purge>)>,
    base: Base,
    /// The reader of the ticks, or `None` until the base has been read.
    ticks: Option<LogReader>,
    /// The catalog that the next batches were written under.
    earlier: Arc<Catalog>,
}

impl LogSpan {
    /// Looks through the ticks after `from` and up to `until`. Fails with `HistoryGone` if the log no longer has them.
    pub(crate) async fn open(log: Log, link: SequencerLink, from: CommitTime, until: CommitTime) -> Result<Self> {
        let start = log.snapshot_before(from).await?;
        let pin = Progress::start(link, 0);
        pin.keep_from(start.next);
        let mut catalogs = vec![(from, start.catalog.clone())];
        let mut written = BTreeSet::new();
        let mut purges = Vec::new();
        let base = start.next;
        let mut time = start.time;
        let mut ticks = log.read_after(start);
        while time < until {
            let tick = ticks.next().await?;
            time = tick.position.time;
            purges.extend(tick.change.iter().flat_map(|change| change.purges()).map(|purge| (time, purge.clone())));
            if time <= from {
                catalogs[0].1 = tick.position.catalog;
                continue;
            }
            written.extend(tick.batches.iter().map(|(table, ..)| *table));
            if catalogs.last().is_some_and(|(_, last)| last.version() < tick.position.catalog.version()) {
                catalogs.push((time, tick.position.catalog));
            }
        }
        Ok(Self { log, base, catalogs, written, purges, _pin: pin })
    }

    /// Begins to read these `tables`, as `catalog` defines them.
    pub async fn read(&self, tables: Vec<TableId>, catalog: Arc<Catalog>) -> Result<SpanReader<'_>> {
        let base = self.log.base_of_tables_at(self.base, &tables).await?;
        let earlier = base.position.catalog.clone();
        let purges = tables.iter().filter_map(|&id| catalog.table(id)).flat_map(|it| self.purges_of(it)).collect();
        Ok(SpanReader { span: self, tables, catalog, purges, base, ticks: None, earlier })
    }

    /// The purges of `table`, and of each table that takes its place, as one does at a `TRUNCATE`. Those have removed from a
    /// sink's table what came of this one's rows too.
    fn purges_of(&self, table: &Arc<Table>) -> Vec<(CommitTime, Arc<Purge>)> {
        let mut ids = vec![table.id];
        let mut latest = table;
        for (_, catalog) in self.catalogs.iter().skip_while(|(_, catalog)| catalog.table(table.id).is_none()) {
            let Some(next) = catalog.table(latest.id).or_else(|| catalog.get(&latest.name)?.as_table()) else { break };
            ids.extend((next.id != latest.id).then_some(next.id));
            latest = next;
        }
        let as_own = |(time, purge): &(CommitTime, Arc<Purge>)| {
            let own = Table { id: table.id, key: table.key.clone(), ..Table::clone(&purge.table) };
            (*time, Arc::new(Purge { table: own.into(), ..Purge::clone(purge) }))
        };
        self.purges.iter().filter(|(_, purge)| ids.contains(&purge.table.id)).map(as_own).collect()
    }
}

impl SpanReader<'_> {
    /// The next batches with their time. The snapshot comes in many parts, and then each tick by itself, even if it has none.
    pub async fn next(&mut self) -> Result<(CommitTime, Vec<Write>)> {
        let clearings = self.catalog.clearings_since(&self.earlier);
        let (time, mut batches) = if self.ticks.is_none()
            && let Some(write) = self.base.next().await?
        {
            (self.base.position.time, vec![write])
        } else {
            let ticks = self.ticks.get_or_insert_with(|| self.span.log.read_after(self.base.position.clone()));
            let tick = ticks.next().await?;
            self.earlier = tick.position.catalog;
            (tick.position.time, tick.batches)
        };
        batches.retain(|(table, ..)| self.tables.contains(table));
        if batches.is_empty() {
            return Ok((time, batches));
        }
        let later = self.purges.iter().filter(|(purged_at, _)| time <= *purged_at);
        let purges = Vec::from_iter(later.map(|(_, purge)| purge.clone()));
        let catalog = self.catalog.clone();
        let prepare = move || {
            let fit = |(id, op, rows): Write| (id, op, catalog.table(id).expect("it was asked for").fit(rows));
            purges.iter().fold(Purge::leave_out(&clearings, batches), without_purged).into_iter().map(fit).collect()
        };
        Ok((time, offload(prepare).await))
    }
}

/// The `batches` without the rows of a later `purge`. A row with a version has kept older ones out, so it becomes a delete.
fn without_purged(batches: Vec<Write>, purge: &Arc<Purge>) -> Vec<Write> {
    if !purge.needs_its_turn() {
        return Purge::leave_out([purge], batches);
    }
    let split = |(table, op, rows): Write| match table == purge.table.id && op == Op::Upsert {
        true => vec![(table, Op::Delete, purge.find_in(&rows)), (table, op, purge.remove_from(&rows))],
        false => vec![(table, op, rows)],
    };
    batches.into_iter().flat_map(split).filter(|(.., rows)| !rows.is_empty()).collect()
}
