//! What callers ask of a writer, and how a few such requests become a segment.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result, Table, TableId};
use deltaflow_plan::{Catalog, CatalogChange};

use crate::Position;
use crate::lateness::Cutoffs;
use crate::segment::{BatchHeader, Cargo, Header, Origin, Segment, Write};

/// A backlog has at least this many rows, most of them at least this old or with no event time at all.
const BACKLOG_ROWS: usize = 10_000;
const BACKLOG_AGE: Duration = Duration::from_secs(10);
/// Roughly what a request holds on to besides its rows.
const OVERHEAD_BYTES: usize = 512;

pub(super) enum Request {
    Rows {
        writes: Vec<Write>,
        origin: Option<Origin>,
        /// Applies nothing if any row is refused.
        all_or_nothing: bool,
    },
    Change(Arc<CatalogChange>),
}

/// Requests in one lane never wait for those in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// Gathered, many to a segment.
    Live,
    /// Each in a segment of its own, so that the sequencer can hold it back alone.
    Backlog,
    Catalog,
}

/// The makings of a segment. Packing it is slow, so that is left to another thread.
pub(super) struct Draft {
    pub number: u64,
    pub lane: Lane,
    pub judged_at: Position,
    pub requests: Vec<Arc<Request>>,
}

impl Request {
    pub(super) fn lane(&self, now: &Position) -> Lane {
        let is_stale = |(table, _, rows): &Write| {
            let Some(column) = now.catalog.table(*table).and_then(|table| table.event_time) else { return true };
            let fresh_from = now.time.saturating_sub(BACKLOG_AGE).as_event_time().0;
            2 * rows.column(column).words().iter().filter(|&&time| time < fresh_from).count() > rows.len()
        };
        match self {
            Self::Change(_) => Lane::Catalog,
            Self::Rows { writes, .. } if self.rows() >= BACKLOG_ROWS && writes.iter().all(is_stale) => Lane::Backlog,
            Self::Rows { .. } => Lane::Live,
        }
    }

    pub(super) fn writes(&self) -> &[Write] {
        if let Self::Rows { writes, .. } = self { writes } else { &[] }
    }

    pub(super) fn rows(&self) -> usize {
        self.writes().iter().map(|(.., rows)| rows.len()).sum()
    }

    pub(super) fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.writes().iter().map(|(.., rows)| rows.heap_bytes()).sum::<usize>()
    }

    /// Whether it could be applied to this catalog. Nothing enters the log unless it could.
    pub(super) fn check(&self, catalog: &Catalog) -> Result<()> {
        match self {
            Self::Change(change) => catalog.clone().apply(change),
            Self::Rows { writes, .. } => writes.iter().try_for_each(|(id, _, rows)| {
                let (fields, columns) = (&table(catalog, *id)?.fields, rows.columns());
                let layouts = fields.iter().map(|field| field.ty.layout());
                assert!(layouts.eq(columns.iter().map(|column| column.layout())), "rows have their table's columns");
                Ok(())
            }),
        }
    }
}

impl Draft {
    pub(super) fn pack(&self) -> Segment {
        let (judged_at, mut batches, mut accepted) = (self.judged_at.time, Vec::new(), Vec::new());
        for request in &self.requests {
            match &**request {
                Request::Change(change) => {
                    return Segment::new(Header { judged_at, cargo: Cargo::Change(change.clone()) }, &[]);
                }
                Request::Rows { writes, origin, all_or_nothing } => {
                    let judged: Vec<Write> = writes.iter().map(|write| self.judge(write)).collect();
                    let rows = judged.iter().map(|(.., rows)| rows.len()).sum();
                    let rows = if *all_or_nothing && rows < request.rows() { 0 } else { rows };
                    batches.push(BatchHeader { rows, origin: origin.clone() });
                    accepted.extend(judged.into_iter().filter(|_| rows > 0));
                }
            }
        }
        let mut tables: Vec<TableId> = accepted.iter().map(|&(table, ..)| table).collect();
        tables.dedup();
        let cargo = Cargo::Batches { tables, batches, backlog: self.lane == Lane::Backlog };
        Segment::new(Header { judged_at, cargo }, &accepted)
    }

    fn judge(&self, (id, op, rows): &Write) -> Write {
        let table = self.judged_at.catalog.table(*id).expect("requests are checked before they are drafted");
        (*id, *op, Cutoffs::new(table, self.judged_at.time).accepted(rows))
    }
}

pub(super) fn table(catalog: &Catalog, id: TableId) -> Result<&Arc<Table>> {
    catalog
        .table(id)
        .ok_or_else(|| Error::new(Code::UndefinedTable, "the table was dropped before the rows reached it"))
}
