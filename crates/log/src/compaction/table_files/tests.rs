//! Drives one table's files from snapshot to snapshot, with a step and a burst that are far smaller than any real budget gives.

use std::collections::BTreeSet;

use deltaflow_model::{Code, Field, Op, Table, TableId, Type, Value, Versioning};
use deltaflow_scalar::{Comparison, Expr};
use fastrand::Rng;

use super::*;
use crate::compaction::base::as_writes;
use crate::compaction::file_store::FileStore;
use crate::compaction::known_keys::KnownKeys;
use crate::compaction::periods::Periods;
use crate::compaction::{Manifest, TABLES};
use crate::tests::memory::Memory;
use crate::{PlainTables, Position};

const MIB: usize = 1 << 20;
const NOTE_BYTES: usize = 4096;

/// A table, its files, and what those should hold.
struct CompactedTable {
    stores: Memory,
    writer: TableWriter,
    files: TableFiles,
    known_keys: Option<KnownKeys>,
    expected: PlainTables,
}

/// The table `parcels (id, version, note)`, which has a key unless it is `keyless`.
fn parcels(keyless: bool, is_versioned: bool) -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: true };
    let mut fields = vec![field("id", Type::Int8), field("version", Type::Int8), field("note", Type::Text)];
    fields.extend(is_versioned.then(|| field("_deleted", Type::Bool)));
    let versioning = is_versioned.then_some(Versioning { column: 1, mark: 3 });
    Table { key: if keyless { vec![] } else { vec![0] }, versioning, ..Table::new(TableId(0), "parcels", fields) }
}

impl CompactedTable {
    fn new(table: Table, step_bytes: usize, burst_bytes: usize) -> Self {
        let stores = Memory::default();
        let writer = TableWriter {
            periods: Periods::new(&table, &Position::default()),
            table: Arc::new(table),
            file_store: FileStore::new(stores.log(), &Manifest::default(), 1),
            concurrency: 2,
            step_bytes,
            burst_bytes,
            may_rewrite: true,
            shards: 1,
        };
        Self { stores, writer, files: TableFiles::default(), known_keys: None, expected: PlainTables::default() }
    }

    /// The parcels with these numbers, whose keys are in no order, and whose notes of this size do not compress.
    fn rows(&self, numbers: impl Iterator<Item = u64>, version: u64, note_bytes: usize) -> Chunk {
        let row = |number: u64| {
            let mut note = vec![0; note_bytes];
            Rng::with_seed(number + (version << 32)).fill(&mut note);
            let id = number.wrapping_mul(0x9E37_79B9_7F4A_7C15) as i64;
            let mut row = vec![Value::Word(id), Value::Word(version as i64), Value::Bytes(note)];
            row.resize(self.writer.table.fields.len(), Value::Null);
            (row, 1)
        };
        Chunk::from_rows(&self.writer.table.layouts(), numbers.map(row))
    }

    /// Compacts some `writes` into a snapshot. Returns how many bytes that has written.
    async fn snapshot(&mut self, writes: Vec<(Op, Chunk)>) -> usize {
        let Self { stores, writer, files, known_keys, expected } = self;
        let before = stores.bytes_ever(TABLES);
        let changes = Vec::from_iter(writes.into_iter().map(|(op, rows)| writer.table.changes_of(op, rows)));
        for (_, op, rows) in changes.iter().flat_map(|changes| as_writes(&writer.table, changes)) {
            expected.apply_to(&writer.table, op, &rows);
        }
        let changes = files.append_new_keys(changes, known_keys, usize::MAX, writer).await.unwrap();
        files.absorb(changes, writer).await.unwrap();
        writer.file_store.next_generation();
        stores.bytes_ever(TABLES) - before
    }

    /// Forgets all that a manifest does not say.
    fn take_over(&mut self) {
        let mut manifest = Manifest::default();
        manifest.tables.insert(self.writer.table.id, std::mem::take(&mut self.files));
        let manifest = Manifest::decode(&manifest.encode()).unwrap();
        self.files = manifest.tables.into_values().next().unwrap();
        self.known_keys = None;
    }

    /// Does what a snapshot does after the disk was full, in this much room.
    async fn rewrite_piecemeal(&mut self, room_bytes: usize) {
        self.stores.leave_room_for(room_bytes);
        self.writer.may_rewrite = false;
        if let Err(error) = self.files.rewrite_piecemeal(&self.writer).await {
            assert_eq!(error.code, Code::DiskFull);
        }
        self.stores.leave_room_for(usize::MAX / 2);
        self.writer.may_rewrite = true;
        self.writer.file_store.next_generation();
    }

    /// Purges the rows whose ids are below some `bound`.
    async fn purge(&mut self, bound: i64, is_piecemeal: bool) {
        let condition = Expr::Column(0, Type::Int8).compare(Comparison::Lt, Expr::bigint(bound));
        let table = self.writer.table.clone();
        let bound_by = deltaflow_model::BinderVersion::CURRENT;
        let purge = Arc::new(Purge { table, condition, method: None, keys: Vec::new(), bound_by });
        self.expected.purge(&purge);
        self.known_keys = None;
        if is_piecemeal {
            self.files.begin_purge(&purge, &self.writer).await.unwrap();
            while self.files.is_purging() {
                self.rewrite_piecemeal(24 * MIB).await;
            }
        } else {
            self.files = std::mem::take(&mut self.files).purge(&purge, &self.writer).await.unwrap();
        }
        assert_eq!(self.deferred_rows(), 0);
    }

    fn deferred_rows(&self) -> usize {
        self.files.parts().flat_map(|part| &part.deferred).map(|file| file.rows).sum()
    }

    fn is_dividing(&self) -> bool {
        !self.files.ranges.is_empty() && !self.files.files.is_empty()
    }

    /// Checks that the files give the table, and that no two rows in them have one key.
    async fn check(&self) {
        let table = &self.writer.table;
        let mut held = PlainTables::default();
        let row_files = BTreeSet::from_iter(self.files.row_files());
        let mut stored_rows = 0;
        for blob in self.files.blobs() {
            let changes = self.writer.read(blob).await.unwrap();
            as_writes(table, &changes).iter().for_each(|(_, op, rows)| held.apply_to(table, *op, rows));
            stored_rows += changes.len();
            assert!(!row_files.contains(blob) || held.rows() == stored_rows, "a replaced row is still in a file");
        }
        assert!(held == self.expected, "{} rows, and not {}", held.rows(), self.expected.rows());
    }
}

/// A table of `count` parcels in files that have never been divided, as appended keys leave it.
async fn undivided(table: Table, count: u64, note_bytes: usize, step_bytes: usize) -> CompactedTable {
    let mut table = CompactedTable::new(table, step_bytes, 4 * MIB);
    let file_rows = (2 * MIB / note_bytes) as u64;
    for first in (0..count).step_by(file_rows as usize) {
        let rows = table.rows(first..count.min(first + file_rows), 1, note_bytes);
        table.expected.apply_to(&table.writer.table, Op::Upsert, &rows);
        table.files.files.extend(table.writer.write(rows).await.unwrap());
    }
    table
}

#[tokio::test]
async fn what_is_written_between_two_snapshots_does_not_follow_the_size_of_the_table() {
    for table_mib in [64, 192] {
        let count = (table_mib * MIB / NOTE_BYTES) as u64;
        let mut table = undivided(parcels(false, false), count, NOTE_BYTES, 4 * MIB).await;
        let mut random = Rng::with_seed(0);
        let mut most_bytes = 0;
        // Upserts of half a mebibyte come until they are a fifth of the table, and then they all become overdue.
        for round in 0.. {
            let upserts = if round < table_mib * 2 / 5 { MIB / 2 / NOTE_BYTES } else { 0 };
            let rows = table.rows((0..upserts).map(|_| random.u64(..count)), 2, NOTE_BYTES);
            most_bytes = most_bytes.max(table.snapshot(vec![(Op::Upsert, rows)]).await);
            if table.deferred_rows() == 0 {
                break;
            }
            assert!(round < 2000, "{}", table.files);
        }
        println!("at most {most_bytes} bytes for {}", table.files);
        assert!(most_bytes <= 28 * MIB && table.files.ranges.len() > 1, "{most_bytes} for {}", table.files);
        table.check().await;
    }
}

#[tokio::test]
async fn many_small_files_are_merged_over_several_snapshots() {
    let mut table = CompactedTable::new(parcels(false, false), 16 * MIB, 4 * MIB);
    for first in (0..16_000).step_by(100) {
        let rows = table.rows(first..first + 100, 1, NOTE_BYTES);
        table.expected.apply_to(&table.writer.table, Op::Upsert, &rows);
        table.files.files.extend(table.writer.write(rows).await.unwrap());
    }
    for _ in 0..10 {
        assert!(table.snapshot(Vec::new()).await <= 8 * MIB);
    }
    assert_eq!(table.files.files.len(), 20);
    table.check().await;
}

#[tokio::test]
async fn a_few_updates_do_not_have_a_large_table_divided_although_they_fill_their_room() {
    let mut table = undivided(parcels(false, false), 16_000, NOTE_BYTES, MIB).await;
    let mut written_bytes = 0;
    for first in (0..800).step_by(100) {
        written_bytes += table.snapshot(vec![(Op::Upsert, table.rows(first..first + 100, 2, NOTE_BYTES))]).await;
    }
    assert!(written_bytes <= 3 * 800 * NOTE_BYTES && table.files.ranges.is_empty(), "{written_bytes}");
    table.check().await;
}

#[tokio::test]
async fn a_new_compactor_rewrites_no_file_and_appends_the_new_keys_that_came_while_it_read() {
    const ROUND: u64 = 10_000;
    const NOTE_BYTES: usize = 100;
    let mut end = 64 * ROUND;
    let mut table = undivided(parcels(false, false), end, NOTE_BYTES, 4 * MIB).await;
    let large_files = table.files.files.iter().filter(|file| file.bytes >= SMALL_FILE_BYTES);
    let former_files = Vec::from_iter(large_files.map(|file| file.blob.clone()));
    for _ in 0..3 {
        table.take_over();
        while !table.known_keys.as_ref().is_some_and(KnownKeys::is_ready) {
            let rows = table.rows((end..end + ROUND).chain((0..end).step_by(end as usize / 100)), end, NOTE_BYTES);
            let written_bytes = table.snapshot(vec![(Op::Upsert, rows)]).await;
            assert!(written_bytes <= 24 * MIB, "{written_bytes}");
            end += ROUND;
        }
        assert!(table.deferred_rows() < ROUND as usize / 2, "{}", table.files);
    }
    assert!(former_files.iter().all(|blob| table.files.row_files().any(|it| it == blob)));
    table.check().await;
}

/// `DELTAFLOW_SEEDS=3..200` runs other seeds.
#[tokio::test]
async fn no_row_is_lost_or_comes_back_whatever_happens_while_files_are_divided() {
    const PARCELS: u64 = 8000;
    let seeds = std::env::var("DELTAFLOW_SEEDS").unwrap_or("0..3".into());
    let seeds = Vec::from_iter(seeds.split("..").map(|seed| seed.parse::<u64>().unwrap()));
    let mut rounds_dividing = 0;
    let mut rounds_dividing_again = 0;
    for seed in seeds[0]..*seeds.get(1).unwrap_or(&(seeds[0] + 1)) {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let definition = parcels(seed % 3 == 1, seed % 3 == 2);
        let mut table = undivided(definition, PARCELS, NOTE_BYTES, MIB >> random.usize(..3)).await;
        table.writer.burst_bytes = MIB << random.usize(..3);
        let mut divisions = 0;
        for round in 0..120 {
            let ranges = table.files.ranges.len();
            // Half of the changes go to a few keys. Later most go to new keys of one range, which has that divided again.
            let count = [0, 3, 40, 150][random.usize(..4)];
            let mut write = |op| {
                let version = random.u64(1..4);
                let mut number = |row| match row % 4 {
                    _ if round >= 50 && row % 8 != 0 => 144 * random.u64(..4000),
                    0 | 1 => random.u64(..50),
                    _ => random.u64(..PARCELS + 500),
                };
                (op, table.rows(Vec::from_iter((0..count).map(&mut number)).into_iter(), version, NOTE_BYTES))
            };
            let writes = [Op::Upsert, Op::Delete, Op::Upsert].map(&mut write).into();
            table.snapshot(writes).await;
            divisions += usize::from(table.files.ranges.len() > ranges);
            rounds_dividing += usize::from(table.is_dividing());
            rounds_dividing_again += usize::from(table.is_dividing() && divisions > 1);
            match random.u32(..if table.is_dividing() { 24 } else { 120 }) {
                0..3 => table.take_over(),
                3..5 => table.rewrite_piecemeal(random.usize(..8 * MIB)).await,
                5 => table.purge(i64::MIN / 128 * 127, random.bool()).await,
                6..12 => (0..30).for_each(|_| table.writer.file_store.next_generation()),
                12..16 => table.check().await,
                _ => {}
            }
        }
        table.check().await;
        table.purge(i64::MIN / 64 * 63, random.bool()).await;
        table.check().await;
    }
    assert!(rounds_dividing >= 12 && rounds_dividing_again > 0, "{rounds_dividing}, {rounds_dividing_again}");
}
