//! Every table's files, and the rows that have been read from the log since they were written.
//!
//! An archivist that starts behind folds all the way to the head at once, and leaves out whatever has been dropped or
//! has expired by then. So a disk too full to fold on is cured by dropping a table, or by waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::{Chunk, Op, Result, Table, TableId};

use super::Manifest;
use super::shelf::Shelf;
use super::table_files::TableFiles;
use crate::segment::Write;
use crate::tasks::offload;
use crate::{Log, Position};

/// Beyond this, the table with the most rows in memory is written out without waiting for the fold to end.
const MAX_HELD_BYTES: usize = 32 << 20;

pub(super) struct Tables {
    shelf: Shelf,
    /// No fold will be made before this.
    horizon: Position,
    files: BTreeMap<TableId, TableFiles>,
    held: BTreeMap<TableId, Held>,
}

#[derive(Default)]
struct Held {
    /// In order, with a diff of 1 for an upsert and -1 for a delete.
    changes: Vec<Chunk>,
    bytes: usize,
}

impl Tables {
    pub(super) fn new(log: Log, published: &Manifest, horizon: Position) -> Self {
        Self { shelf: Shelf::new(log, published), horizon, files: published.tables.clone(), held: BTreeMap::new() }
    }

    /// Takes the batches of the tick that follows `position`.
    pub(super) async fn add(&mut self, batches: Vec<Write>, position: &Position) -> Result<()> {
        self.held.retain(|&id, _| position.catalog.table(id).is_some());
        let catalog = &self.horizon.catalog;
        let is_doomed = |id: TableId| id.0 < catalog.next_id() && catalog.table(id).is_none();
        for (id, op, rows) in batches.into_iter().filter(|&(id, ..)| !is_doomed(id)) {
            let held = self.held.entry(id).or_default();
            held.bytes += rows.heap_bytes();
            held.changes.push(if op == Op::Delete { rows.negate() } else { rows });
        }
        if self.held.values().map(|held| held.bytes).sum::<usize>() > MAX_HELD_BYTES
            && let Some((&largest, _)) = self.held.iter().max_by_key(|(_, held)| held.bytes)
        {
            self.write_out(position.catalog.table(largest).expect("only a table that exists is written to"), position)
                .await?;
        }
        Ok(())
    }

    pub(super) fn can_finish(&self, position: &Position) -> bool {
        position.next >= self.horizon.next
    }

    /// The files that hold the tables at `position`.
    pub(super) async fn finish(&mut self, position: &Position) -> Result<BTreeMap<TableId, TableFiles>> {
        self.files.retain(|&id, _| position.catalog.table(id).is_some());
        for table in position.catalog.tables() {
            self.write_out(table, position).await?;
        }
        Ok(self.files.clone())
    }

    /// To be called before a fold is offered. What has been written so far is then no longer ours to delete.
    pub(super) fn next_generation(&mut self) {
        self.shelf.next_generation();
    }

    pub(super) async fn abandon(self) {
        self.shelf.abandon().await;
    }

    async fn write_out(&mut self, table: &Arc<Table>, position: &Position) -> Result<()> {
        let changes = match self.held.remove(&table.id) {
            Some(held) => offload(move || Chunk::concat(&held.changes)).await,
            None => Chunk::empty(&table.layouts()),
        };
        let now = position.time.max(self.horizon.time);
        self.files.entry(table.id).or_default().absorb(table, changes, now, &mut self.shelf).await
    }
}
