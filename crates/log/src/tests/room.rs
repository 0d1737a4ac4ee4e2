//! Compaction goes on when the disk has no room for a second version of a table, and when it is far behind.

use std::collections::BTreeMap;

use deltaflow_catalog::Purge;
use deltaflow_model::BinderVersion;
use deltaflow_scalar::{Comparison, Expr};
use tokio::time::{sleep, timeout};

use super::*;

const ROWS: i64 = 2000;
const ROW_BYTES: usize = 8000;
const TABLE_BYTES: usize = ROWS as usize * ROW_BYTES;

/// A log with the table `notes (id, customer, body)`, and how many copies of each id that should hold.
struct Notes {
    stores: Memory,
    server: Server,
    table: Table,
    expected: BTreeMap<i64, usize>,
}

impl Notes {
    /// Fills eight files, each of which has ids from the whole range.
    async fn filled(key: Vec<usize>) -> Self {
        let columns = [("id", Type::Int8), ("customer", Type::Int8), ("body", Type::Bytea)];
        let fields = columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: false });
        let table = Table { key, ..Table::new(SCANS, "notes", fields.into()) };
        let stores = Memory::default();
        let server = Server::start(stores.log(), RuntimeClock::from(START));
        server.create(table.clone()).await;
        let mut notes = Self { stores, server, table, expected: BTreeMap::new() };
        for file in 0..8 {
            notes.write(vec![(Op::Upsert, (file..ROWS).step_by(8).collect())]).await;
            sleep(Duration::from_secs(11)).await;
        }
        sleep(Duration::from_secs(90)).await;
        notes
    }

    async fn write(&mut self, batches: Vec<(Op, Vec<i64>)>) {
        let row = |&id: &i64| {
            let mut body = vec![0; ROW_BYTES];
            fastrand::Rng::with_seed(id as u64).fill(&mut body);
            ([Value::Word(id), Value::Word(id % 7), deltaflow_model::ValueRef::Bytes(&body).to_value()], 1)
        };
        for (op, ids) in batches {
            let rows = Chunk::from_rows(&self.table.layouts(), ids.iter().map(row));
            apply(&mut self.expected, &self.table, op, &rows);
            self.server.writer.transact(vec![(SCANS, op, rows)]).await.unwrap();
        }
    }

    async fn purge(&mut self, customer: i64) {
        let condition = Expr::Column(1, Type::Int8).compare(Comparison::Eq, Expr::bigint(customer));
        let table = Arc::new(self.table.clone());
        let purge = Purge { table, condition, method: None, keys: Vec::new(), bound_by: BinderVersion::CURRENT };
        self.server.edit(Edit::Purge(Arc::new(purge))).await;
        self.expected.retain(|id, _| id % 7 != customer);
    }

    /// Checks the rows of the latest snapshot, and returns how many batches they came in.
    async fn check_snapshot(&self) -> usize {
        let mut base = self.server.log.latest_base(&[SCANS]).await.unwrap();
        let mut found = BTreeMap::new();
        let mut batches = 0;
        while let Some((_, op, rows)) = base.next().await.unwrap() {
            apply(&mut found, &self.table, op, &rows);
            batches += 1;
        }
        assert!(
            found == self.expected,
            "{} ids for {}, with the key {:?}",
            found.len(),
            self.expected.len(),
            self.table.key
        );
        batches
    }
}

fn apply(copies: &mut BTreeMap<i64, usize>, table: &Table, op: Op, rows: &Chunk) {
    for &id in rows.column(0).words() {
        let count = copies.remove(&id).filter(|_| table.key.is_empty()).unwrap_or(0);
        let count = if op == Op::Delete { count.saturating_sub(1) } else { count + 1 };
        copies.extend((count > 0).then_some((id, count)));
    }
}

#[tokio::test(start_paused = true)]
async fn purges_finish_in_little_room_and_no_snapshot_shows_their_rows_meanwhile() {
    for key in [vec![], vec![0]] {
        let mut notes = Notes::filled(key).await;
        notes.write(vec![(Op::Delete, vec![1, 3, 1990]), (Op::Upsert, vec![3, 10, 11])]).await;
        notes.stores.leave_room_for(TABLE_BYTES / 3);
        for customer in [3, 4] {
            notes.purge(customer).await;
            notes.write(vec![(Op::Upsert, vec![customer, 70 + customer]), (Op::Delete, vec![7 * customer])]).await;
            sleep(Duration::from_secs(30)).await;
            notes.check_snapshot().await;
        }
        let backup = || notes.server.log.snapshot_through(START);
        assert!(timeout(Duration::from_secs(5), backup()).await.is_err(), "a backup would hold purged rows");
        timeout(Duration::from_secs(600), backup()).await.unwrap().unwrap();
        sleep(Duration::from_secs(100)).await;
        notes.check_snapshot().await;
        assert!(notes.stores.blob_bytes() < TABLE_BYTES * 4 / 5);
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_table_frees_a_disk_that_has_no_room_for_its_purge() {
    let mut notes = Notes::filled(vec![]).await;
    notes.stores.leave_room_for(0);
    notes.purge(3).await;
    sleep(Duration::from_secs(30)).await;
    notes.server.edit(Edit::Drop("notes".into())).await;
    sleep(Duration::from_secs(120)).await;
    assert!(notes.stores.blob_bytes() < TABLE_BYTES / 10);
}

#[tokio::test(start_paused = true)]
async fn a_purge_frees_whole_files_although_the_newest_has_no_room_to_be_rewritten() {
    let mut notes = Notes::filled(vec![]).await;
    notes.write(vec![(Op::Upsert, (-250..=0).collect())]).await;
    sleep(Duration::from_secs(100)).await;
    notes.stores.leave_room_for(0);
    notes.server.edit(purges::purge_ids(notes.table.clone(), 0)).await;
    notes.expected.retain(|&id, _| id < 0);
    sleep(Duration::from_secs(300)).await;
    notes.check_snapshot().await;
    assert!(notes.stores.blob_bytes() < TABLE_BYTES / 4);
}

#[tokio::test(start_paused = true)]
async fn compaction_goes_on_once_a_table_that_it_cannot_read_is_dropped_however_late() {
    let mut notes = Notes::filled(vec![]).await;
    notes.server.log.blobs.delete(&notes.stores.names("tables")[..1]).await.unwrap();
    notes.purge(3).await;
    sleep(Duration::from_secs(200)).await;
    notes.server.edit(Edit::Drop("notes".into())).await;
    let snapshot = notes.server.log.snapshot_through(notes.server.writer.head().await.unwrap().time);
    timeout(Duration::from_secs(300), snapshot).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn changes_that_fill_the_disk_are_applied_a_file_at_a_time() {
    for (key, op) in [(vec![], Op::Delete), (vec![0], Op::Delete), (vec![0], Op::Upsert)] {
        let mut notes = Notes::filled(key).await;
        notes.stores.leave_room_for(TABLE_BYTES * 7 / 8);
        notes.write(vec![(op, (0..ROWS).step_by(3).collect()), (Op::Upsert, vec![0, 1]), (Op::Delete, vec![3])]).await;
        for _ in 0..8 {
            sleep(Duration::from_secs(40)).await;
            notes.check_snapshot().await;
            // Other input takes most of what has been freed.
            notes.stores.leave_room_for(TABLE_BYTES / 2);
        }
        let deferred = notes.stores.names("tables").into_iter().filter(|name| name.extension() == "changes");
        assert!(deferred.count() <= 1 && notes.stores.blob_bytes() < notes.expected.len() * ROW_BYTES * 5 / 4);
    }
}

#[tokio::test(start_paused = true)]
async fn old_snapshots_are_released_when_the_next_has_no_room() {
    let mut notes = Notes::filled(vec![]).await;
    notes.purge(3).await;
    sleep(Duration::from_secs(15)).await;
    notes.stores.leave_room_for(0);
    notes.write(vec![(Op::Upsert, vec![3])]).await;
    sleep(Duration::from_secs(200)).await;
    notes.check_snapshot().await;
}

#[tokio::test(start_paused = true)]
async fn mixed_changes_are_read_from_a_snapshot_in_few_batches() {
    for key in [vec![], vec![0]] {
        let mut notes = Notes::filled(key).await;
        let mut dice = fastrand::Rng::with_seed(1);
        let change = |_| (if dice.bool() { Op::Upsert } else { Op::Delete }, vec![dice.i64(100..120)]);
        notes.write((0..100).map(change).collect()).await;
        sleep(Duration::from_secs(25)).await;
        assert!(notes.check_snapshot().await < 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_is_far_behind_keeps_publishing() {
    let stores = Memory::default().slow_to_compact(Duration::from_secs(1));
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let now = server.writer.head().await.unwrap().time;
    server.writer.transact(vec![(SCANS, Op::Upsert, rows((0..1000).map(|id| (id, now))))]).await.unwrap();
    // Each purge rewrites a file, so these are about ten minutes of work.
    for from in (400..1000).rev() {
        server.edit(purges::purge_ids(scans(), from)).await;
    }
    for _ in 0..8 {
        let before = server.log.compaction().await.unwrap().running;
        sleep(Duration::from_secs(45)).await;
        assert!(server.log.compaction().await.unwrap().running > before);
    }
}
