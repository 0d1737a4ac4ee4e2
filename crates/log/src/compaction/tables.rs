//! Every table's files, and the rows that have been read from the log since they were written.
//!
//! A compactor that has failed compacts all the way to the head at once, and leaves out whatever has been dropped or
//! has expired by then. So a disk too full to compact on is freed by dropping a table, or by waiting.
//!
//! Each table is written out by a task of its own while the next rows are read. A table that only grows may have several
//! such tasks, since its rows can be written in any order. See `journal/folding-into-parquet.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, Code, Op, Result, Table, TableId};
use tokio::time::Instant;

use super::file_store::FileStore;
use super::known_keys::KnownKeys;
use super::pace::MAX_BURST_BYTES;
use super::periods::Periods;
use super::table_files::TableFiles;
use super::table_writer::{RowFile, TableWriter};
use super::{Manifest, SequencerStatus};
use crate::entry::TickEntry;
use crate::import::Import;
use crate::ledger::Ledger;
use crate::segment::{Header, Write};
use crate::tasks::{Task, joined, spawn};
use crate::{Log, Position};

/// The memory for buffered rows, for each unit of concurrency. Beyond it, the table with the most buffered bytes is
/// written out without waiting for the next snapshot.
const BUFFER_BYTES_PER_TASK: usize = 32 << 20;
const MAX_CONCURRENCY: usize = 8;
/// The share of the process's memory budget that the rows of one step may take. A step holds about five times its rows:
/// as they were read, joined, netted and encoded, and a file that they hit. With less, a large table has more key ranges.
const STEPS_PER_BUDGET: usize = 16;
/// The known keys of all tables may take this many times the memory of the steps, which is an eighth of the budget.
const KEY_ROOM_PER_STEP: usize = 2;
/// The smallest step is that of a budget of 256 MiB.
const MIN_STEP_BYTES: usize = 16 << 20;
/// Compaction takes one more core for each such span by which it trails the log. A steady load that one core keeps up
/// with trails by less, while a file is written.
const LAG_PER_CORE: Duration = Duration::from_millis(1500);
/// A step of this size has room for all the changes that a table ever defers, so a larger one would save no rewriting.
const AMPLE_STEP_BYTES: usize = 256 << 20;
/// For how many snapshots files are rewritten only piecemeal after the disk was full. That is long enough for the log to delete the
/// files of a table that has been dropped, which the snapshots of the last 70 s keep.
const POSTPONED_GENERATIONS: u64 = 10;
/// How many full buffers of tables that only grow are written out at once. With three, one can be prepared while the
/// next is encoded and the last is sent to the stores.
const MAX_APPENDS: usize = 3;
/// A step that takes this long is logged. It is half of the time between snapshots.
const LONG_STEP: Duration = Duration::from_secs(5);

pub(super) struct Tables {
    file_store: FileStore,
    /// No snapshot is taken before this position, so what is gone by then need not be written.
    horizon: Position,
    /// The files of the tables that are not being written out.
    files: BTreeMap<TableId, TableFiles>,
    writing: BTreeMap<TableId, Task<Result<WrittenTable>>>,
    /// The keys of those tables that have had many changes. A table that is being written out has taken its own.
    known_keys: BTreeMap<TableId, KnownKeys>,
    /// The memory that each table's known keys took when it was last written out.
    key_bytes: BTreeMap<TableId, usize>,
    /// The tasks that write further files for tables that only grow, oldest first.
    appending: VecDeque<(TableId, Task<Result<WrittenTable>>)>,
    held: BTreeMap<TableId, BufferedChanges>,
    /// How many files of a table are worked on at once.
    concurrency: usize,
    /// The most memory that the rows of one task's step take.
    step_bytes: usize,
    shards: usize,
    /// The first generation for which files may be rewritten.
    rewrites_from: u64,
}

struct WrittenTable {
    files: TableFiles,
    known_keys: Option<KnownKeys>,
}

#[derive(Default)]
struct BufferedChanges {
    /// The changes in order, with a diff of 1 for an upsert and -1 for a delete.
    changes: Vec<Chunk>,
    bytes: usize,
}

impl Tables {
    pub(super) fn new(log: Log, published: &Manifest, epoch: u64, horizon: Position) -> Self {
        Self {
            file_store: FileStore::new(log, published, epoch),
            horizon,
            files: published.tables.clone(),
            writing: BTreeMap::new(),
            known_keys: BTreeMap::new(),
            key_bytes: BTreeMap::new(),
            appending: VecDeque::new(),
            held: BTreeMap::new(),
            concurrency: 1,
            step_bytes: MIN_STEP_BYTES,
            shards: 1,
            rewrites_from: 0,
        }
    }

    /// Sets the concurrency and the size of a step for a compactor that has reached `position`.
    pub(super) fn keep_up_with(&mut self, status: &SequencerStatus, position: &Position) {
        let room_bytes = (status.budget_bytes / STEPS_PER_BUDGET).max(MIN_STEP_BYTES);
        let lag = status.head.running.saturating_sub(position.running);
        self.concurrency = concurrency(status.shards, lag, room_bytes);
        self.shards = status.shards;
        self.step_bytes = room_bytes / self.concurrency;
    }

    /// Has the next few snapshots defer every change that would rewrite a file, for which the disk may have no room. Only a
    /// snapshot that is published frees any.
    pub(super) fn postpone_rewrites(&mut self) {
        self.rewrites_from = self.file_store.generation() + POSTPONED_GENERATIONS;
    }

    /// Applies a tick, which has these `batches` and `headers`, to the tables and to the `ledger`.
    pub(super) async fn apply(
        &mut self,
        batches: Vec<Write>,
        entry: &TickEntry,
        headers: &[Arc<Header>],
        ledger: &mut Ledger,
    ) -> Result<()> {
        for import in entry.imports() {
            self.import(import, &ledger.position).await?;
        }
        self.add(batches, &ledger.position).await?;
        let change = entry.change_in(headers).map(|change| (change, ledger.position.clone()));
        ledger.apply(entry, headers);
        if let Some((change, before)) = change {
            for purge in change.purges().chain(&ledger.position.catalog.clearings_since(&before.catalog)) {
                self.purge(purge, &before).await?;
            }
        }
        Ok(())
    }

    /// Takes in an import of the tick that follows `position`. A table that only grows adopts its files unread.
    async fn import(&mut self, import: &Import, position: &Position) -> Result<()> {
        let table = position.catalog.table(import.table).expect("only a table that exists is written to");
        if is_dropped_by(&self.horizon, table.id) {
            return Ok(());
        } else if table.only_grows() {
            self.settle(table.id).await?;
            self.files.entry(table.id).or_default().adopt(import.files.iter().map(|file| RowFile::adopt(table, file)));
            return Ok(());
        }
        let began = Instant::now();
        for files in import.files.chunks(self.concurrency) {
            let reads = files.iter().map(|file| self.file_store.read(table, &file.blob));
            for rows in futures::future::try_join_all(Vec::from_iter(reads)).await? {
                self.add(vec![(table.id, Op::Upsert, rows)], position).await?;
            }
        }
        if began.elapsed() >= LONG_STEP {
            let rows: usize = import.files.iter().map(|file| file.rows).sum();
            tracing::info!(
                "compaction took {:.1?} for an import of {rows} rows into \"{}\"",
                began.elapsed(),
                table.name
            );
        }
        Ok(())
    }

    /// Buffers the batches of the tick that follows `position`.
    async fn add(&mut self, batches: Vec<Write>, position: &Position) -> Result<()> {
        self.held.retain(|&id, _| position.catalog.table(id).is_some());
        self.writing.retain(|&id, _| position.catalog.table(id).is_some());
        self.appending.retain(|&(id, _)| position.catalog.table(id).is_some());
        for (id, op, rows) in batches.into_iter().filter(|&(id, ..)| !is_dropped_by(&self.horizon, id)) {
            let held = self.held.entry(id).or_default();
            held.bytes += rows.value_bytes();
            held.changes
                .push(position.catalog.table(id).expect("only a table that exists is written to").changes_of(op, rows));
        }
        if self.held.values().map(|held| held.bytes).sum::<usize>()
            > BUFFER_BYTES_PER_TASK.min(self.step_bytes) * self.concurrency
            && let Some((&largest, _)) = self.held.iter().max_by_key(|(_, held)| held.bytes)
        {
            let table = position.catalog.table(largest).expect("only a table that exists is written to");
            if table.only_grows() {
                self.append(table, position).await?;
            } else {
                self.write_out(table, position).await?;
            }
        }
        Ok(())
    }

    /// Applies a purge at the tick that follows `position`, after the batches of that tick.
    pub(super) async fn purge(&mut self, purge: &Arc<Purge>, position: &Position) -> Result<()> {
        let table = &purge.table;
        if is_dropped_by(&self.horizon, table.id) {
            return Ok(());
        }
        self.write_out(table, position).await?;
        self.settle_all().await?;
        // Even a hash of a purged key is not kept.
        self.known_keys.remove(&table.id);
        let mut files = self.files.remove(&table.id).unwrap_or_default();
        let writer = self.writer(table, &files, position);
        if writer.may_rewrite {
            files = files.purge(purge, &writer).await?;
        } else {
            files.begin_purge(purge, &writer).await?;
        }
        self.files.insert(table.id, files);
        Ok(())
    }

    pub(super) fn can_finish(&self, position: &Position) -> bool {
        position.next >= self.horizon.next
    }

    /// The files that hold the tables at `position`.
    pub(super) async fn finish(&mut self, position: &Position) -> Result<BTreeMap<TableId, TableFiles>> {
        for table in position.catalog.stored_tables() {
            self.write_out(table, position).await?;
        }
        self.settle_all().await?;
        self.files.retain(|&id, _| position.catalog.table(id).is_some());
        self.known_keys.retain(|id, _| self.files.contains_key(id));
        self.key_bytes.retain(|id, _| self.known_keys.contains_key(id));
        for table in position.catalog.stored_tables() {
            let writer = self.writer(table, &self.files[&table.id], position);
            if let Some(files) = self.files.get_mut(&table.id).filter(|_| !writer.may_rewrite) {
                match files.rewrite_piecemeal(&writer).await {
                    Err(error) if error.code == Code::DiskFull => {
                        tracing::info!("the rest of \"{}\" will be rewritten when there is room", table.name);
                    }
                    outcome => outcome?,
                }
            }
        }
        Ok(self.files.clone())
    }

    /// Assigns later files to the next snapshot. Call this before the finished snapshot is offered to the sequencer, so
    /// that [`abandon`](Self::abandon) can no longer delete its files.
    pub(super) fn next_generation(&mut self) {
        self.file_store.next_generation();
    }

    pub(super) async fn abandon(self) {
        drop(self.writing);
        drop(self.appending);
        self.file_store.abandon().await;
    }

    /// Starts writing out a table's buffered changes, once its earlier changes have been written.
    async fn write_out(&mut self, table: &Arc<Table>, position: &Position) -> Result<()> {
        self.settle(table.id).await?;
        self.wait_for_room().await?;
        let files = self.files.remove(&table.id).unwrap_or_default();
        let writing = self.start_absorbing(files, table, position);
        self.writing.insert(table.id, writing);
        Ok(())
    }

    /// Starts writing the buffered rows of a table that only grows, without waiting for its earlier rows.
    async fn append(&mut self, table: &Arc<Table>, position: &Position) -> Result<()> {
        self.settle_appends(MAX_APPENDS - 1).await?;
        self.wait_for_room().await?;
        let appending = self.start_absorbing(TableFiles::default(), table, position);
        self.appending.push_back((table.id, appending));
        Ok(())
    }

    /// Starts a task that applies a table's buffered changes to `files`.
    fn start_absorbing(
        &mut self,
        mut files: TableFiles,
        table: &Arc<Table>,
        position: &Position,
    ) -> Task<Result<WrittenTable>> {
        let held = self.held.remove(&table.id).unwrap_or_default();
        let writer = self.writer(table, &files, position);
        let mut known_keys = self.known_keys.remove(&table.id);
        let taken_bytes = self.key_bytes.iter().filter(|&(&id, _)| id != table.id).map(|(_, bytes)| bytes).sum();
        let room_bytes = (KEY_ROOM_PER_STEP * self.step_bytes * self.concurrency).saturating_sub(taken_bytes);
        spawn(async move {
            let began = Instant::now();
            let rows: usize = held.changes.iter().map(Chunk::len).sum();
            let changes = files.append_new_keys(held.changes, &mut known_keys, room_bytes, &writer).await?;
            let others: usize = changes.iter().map(Chunk::len).sum();
            let appending = began.elapsed();
            let rewritten_bytes = files.absorb(changes, &writer).await?;
            if began.elapsed() >= LONG_STEP || rewritten_bytes >= MAX_BURST_BYTES {
                tracing::info!(
                    "compaction took {:.1?} for {rows} changes to \"{}\". It appended {} new keys in {appending:.1?}, and \
                     rewrote {} MiB for the others. The table has {files}",
                    began.elapsed(),
                    writer.table.name,
                    rows - others,
                    rewritten_bytes >> 20,
                );
            }
            Ok(WrittenTable { files, known_keys })
        })
    }

    fn writer(&self, table: &Arc<Table>, files: &TableFiles, position: &Position) -> TableWriter {
        // What may be discarded is decided by the latest time, limits and archives that are known.
        let periods = match self.horizon.catalog.table(table.id).filter(|_| position.next < self.horizon.next) {
            Some(later) => Periods::new(later, &self.horizon),
            None => Periods::new(table, position),
        };
        TableWriter {
            table: table.clone(),
            periods,
            file_store: self.file_store.clone(),
            concurrency: self.concurrency,
            step_bytes: self.step_bytes,
            burst_bytes: MAX_BURST_BYTES,
            shards: self.shards,
            may_rewrite: self.file_store.generation() >= self.rewrites_from && !files.is_purging(),
        }
    }

    /// Waits until one more task may start.
    async fn wait_for_room(&mut self) -> Result<()> {
        while self.writing.len() + self.appending.len() >= self.concurrency {
            let finished = self.writing.iter().find(|(_, task)| task.is_finished());
            match finished.or(self.writing.first_key_value().filter(|_| self.appending.is_empty())) {
                Some((&table, _)) => self.settle(table).await?,
                None => self.settle_appends(self.appending.len() - 1).await?,
            }
        }
        Ok(())
    }

    /// Waits for the oldest appends until only `left` are in progress, and adds their files to their tables.
    async fn settle_appends(&mut self, left: usize) -> Result<()> {
        while self.appending.len() > left {
            let (table, appending) = self.appending.pop_front().expect("the queue is not empty");
            let appended = joined(appending.await).await?;
            self.settle(table).await?;
            self.files.entry(table).or_default().extend(appended.files);
        }
        Ok(())
    }

    async fn settle_all(&mut self) -> Result<()> {
        self.settle_appends(0).await?;
        while let Some(&table) = self.writing.keys().next() {
            self.settle(table).await?;
        }
        Ok(())
    }

    /// Waits until a table has been written out, if that is in progress.
    async fn settle(&mut self, table: TableId) -> Result<()> {
        if let Some(writing) = self.writing.remove(&table) {
            let WrittenTable { files, known_keys } = joined(writing.await).await?;
            self.files.insert(table, files);
            self.key_bytes.insert(table, known_keys.as_ref().map_or(0, KnownKeys::bytes));
            self.known_keys.extend(known_keys.map(|keys| (table, keys)));
        }
        Ok(())
    }
}

fn is_dropped_by(position: &Position, table: TableId) -> bool {
    table.0 < position.catalog.next_id() && position.catalog.table(table).is_none()
}

/// How many files to work on at once, with `room_bytes` of memory for all their steps. That follows the number of `shards`,
/// and the `lag` behind the log, as in a bulk load. So a small cluster usually compacts with one core and little memory,
/// which leaves the rest to its replicas.
fn concurrency(shards: usize, lag: Duration, room_bytes: usize) -> usize {
    let for_shards = shards.min(room_bytes / MIN_STEP_BYTES);
    let for_lag = (1 + lag.div_duration_f64(LAG_PER_CORE) as usize).min(room_bytes / AMPLE_STEP_BYTES);
    for_shards.max(for_lag).clamp(1, MAX_CONCURRENCY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_that_trails_takes_more_cores_unless_that_would_shrink_its_steps() {
        let cores = |lag_s, room_mib: usize| concurrency(1, Duration::from_secs(lag_s), room_mib << 20);
        assert_eq!([cores(1, 4096), cores(5, 4096), cores(300, 4096), cores(300, 256)], [1, 4, MAX_CONCURRENCY, 1]);
    }
}
