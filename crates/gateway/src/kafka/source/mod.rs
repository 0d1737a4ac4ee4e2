//! Copies a topic into a table.
//!
//! Invariant: every record before the offsets in the log is in the table or among the refused, once, and no later one is.
//! Rows, refusals and offsets are committed together, as the next revision of one bookmark, so an instance that has been
//! overtaken commits nothing.

mod debezium;
mod piece;
mod reader;
mod refusals;

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use deltaflow_log::{ConnectorRecord, ConnectorRecordId, Divert, Position, Write};
use deltaflow_model::{Code, Error, Result, Table};
use deltaflow_plan::{Catalog, Connector, ConnectorId, Inflow, Item};
use tokio::sync::mpsc;

use self::piece::Piece;
use self::reader::Reader;
use super::aside::Aside;
use super::status::Gauge;
use crate::Gateway;

/// One commit is under way at a time, and takes a tick or two. It carries all that was read during the last, up to these.
const PIECES_A_COMMIT: usize = 20;
const BYTES_A_COMMIT: usize = 64 << 20;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(200);

/// The offset of the next record to read, by partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Offsets(Vec<i64>);

/// Where the records go.
#[derive(Clone, PartialEq)]
struct Tables {
    rows: Arc<Table>,
    refused: Arc<Table>,
}

pub(super) async fn run(gateway: &Gateway, source: &Connector, inflow: &Inflow, gauge: &Gauge) -> Result<Infallible> {
    let head = gateway.writer.head().await?;
    let (tables, mut committed) = (Tables::of(inflow, &head.catalog)?, Offsets::at(&head, source.id));
    let mut revision = head.connector_records.revision(bookmark_of(source.id));
    let opening = (source.clone(), inflow.clone(), tables.rows.clone(), committed.clone());
    let reader = Aside::start(move || Reader::open(&opening.0, opening.1, opening.2, opening.3)).await?;

    let (hand_over, mut read) = mpsc::channel(PIECES_A_COMMIT);
    let reading = async {
        loop {
            _ = hand_over.send(reader.call(Reader::next_piece).await?).await;
        }
    };
    let committing = async {
        loop {
            let pieces = gather(&mut read).await;
            let last = &pieces[pieces.len() - 1];
            let (offsets, records_behind) = (last.offsets.clone(), last.records_behind);
            if committed.as_ref() != Some(&offsets) {
                // These records may have a column that this gateway has yet to hear of, and so has left out.
                if Tables::of(inflow, &gateway.writer.head().await?.catalog)? != tables {
                    return Err(Error::new(Code::Unavailable, "its table has been altered"));
                }
                revision += 1;
                let bookmark =
                    ConnectorRecord { id: bookmark_of(source.id), revision, note: offsets.to_string().into() };
                commit(gateway, &tables, pieces, bookmark).await?;
                committed = Some(offsets);
            }
            gauge.behind(records_behind);
        }
    };
    tokio::select! {
        failure = reading => failure,
        failure = committing => failure,
    }
}

/// At least one piece.
async fn gather(read: &mut mpsc::Receiver<Piece>) -> Vec<Piece> {
    let mut pieces = vec![read.recv().await.expect("the sender lives")];
    while pieces.len() < PIECES_A_COMMIT
        && pieces.iter().map(Piece::bytes).sum::<usize>() < BYTES_A_COMMIT
        && let Ok(piece) = read.try_recv()
    {
        pieces.push(piece);
    }
    pieces
}

async fn commit(gateway: &Gateway, tables: &Tables, pieces: Vec<Piece>, bookmark: ConnectorRecord) -> Result<()> {
    let now = gateway.writer.latest().time;
    let runs = pieces.iter().flat_map(|piece| &piece.runs);
    let mut writes: Vec<Write> = runs.map(|run| (tables.rows.id, run.op, run.rows.clone())).collect();
    let malformed = pieces.iter().flat_map(|piece| piece.malformed.iter().map(|(at, why)| (piece.record(*at), why)));
    writes.push(refusals::write(&tables.refused, malformed, now));

    let well_formed: usize = pieces.iter().flat_map(|piece| &piece.runs).map(|run| run.rows.len()).sum();
    let malformed: usize = pieces.iter().map(|piece| piece.malformed.len()).sum();
    let diverted = Arc::new(AtomicUsize::new(0));
    let (refused, count) = (tables.refused.clone(), diverted.clone());
    let divert: Divert = Arc::new(move |untimely| {
        count.store(untimely.len(), Relaxed);
        let runs = Vec::from_iter(pieces.iter().flat_map(|piece| piece.runs.iter().map(move |run| (piece, run))));
        let record = |write: usize, row: usize| runs[write].0.record(runs[write].1.records[row]);
        refusals::write(&refused, untimely.iter().map(|(write, row, why)| (record(*write, *row), why)), now)
    });
    loop {
        match gateway.writer.commit_with_record(bookmark.clone(), writes.clone(), divert.clone()).await {
            Ok(Some(_)) => break,
            Ok(None) => return Err(Error::new(Code::Unavailable, "another instance has read further")),
            Err(error) if error.code == Code::Overloaded => tokio::time::sleep(OVERLOAD_PAUSE).await,
            Err(error) => return Err(error),
        }
    }
    let diverted = diverted.load(Relaxed);
    gateway.counters.rows_accepted.fetch_add((well_formed - diverted) as u64, Relaxed);
    gateway.counters.rows_refused.fetch_add((malformed + diverted) as u64, Relaxed);
    Ok(())
}

impl Tables {
    fn of(inflow: &Inflow, catalog: &Catalog) -> Result<Self> {
        let table = |name: &str| {
            let table = catalog.get(name).and_then(Item::as_table).cloned();
            table.ok_or_else(|| Error::new(Code::UndefinedTable, format!("table \"{name}\" has been dropped")))
        };
        Ok(Self { rows: table(&inflow.table)?, refused: table(&inflow.refused)? })
    }
}

impl Offsets {
    /// None until the source has first reached its topic.
    pub(super) fn at(position: &Position, source: ConnectorId) -> Option<Self> {
        let (bookmark, _) = position.connector_records.get(bookmark_of(source))?;
        Some(Self(serde_json::from_slice(&bookmark.note).expect("only a source places this bookmark")))
    }
}

/// As a JSON array.
impl fmt::Display for Offsets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}]", itertools::join(&self.0, ", "))
    }
}

fn bookmark_of(source: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(source, 1)
}

#[cfg(test)]
mod tests;
