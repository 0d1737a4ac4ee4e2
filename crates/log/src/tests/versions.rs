//! The files of a table with a version column keep each key's newest row or delete, however its changes are compacted.

use deltaflow_catalog::PurgeMethod;
use deltaflow_model::Versioning;
use deltaflow_scalar::{Comparison, Expr};
use fastrand::Rng;
use tokio::time::sleep;

use super::compaction::count;
use super::*;
use crate::PlainTables;

const PARCELS: i64 = 3000;
const NOTE_BYTES: usize = 4000;

fn statuses() -> Table {
    let columns = [("id", Type::Int8), ("version", Type::Int8), ("note", Type::Bytea), ("_deleted", Type::Bool)];
    let fields = columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: ty == Type::Bool });
    let versioning = Some(Versioning { column: 1, mark: 3 });
    Table { key: vec![0], versioning, ..Table::new(SCANS, "statuses", fields.into()) }
}

/// A change to each of the `ids`, with a version near `round`. A third of the deletes have none.
fn changes(op: Op, ids: Vec<i64>, round: i64, random: &mut Rng) -> crate::Write {
    let row = |id| {
        let mut version = Value::Word(round + random.i64(0..6));
        let mut note = vec![0; NOTE_BYTES];
        random.fill(&mut note);
        if op == Op::Delete && random.u8(..3) == 0 {
            version = Value::Null;
        }
        let note = if op == Op::Delete { Value::Null } else { Value::Bytes(note) };
        ([Value::Word(id), version, note, Value::Null], 1)
    };
    (SCANS, op, Chunk::from_rows(&statuses().layouts(), ids.into_iter().map(row)))
}

#[tokio::test(start_paused = true)]
async fn files_keep_the_newest_version_through_deferrals_restarts_purges_and_a_full_disk() {
    for seed in 0..3 {
        let mut random = Rng::with_seed(seed);
        let stores = Memory::default();
        let mut server = Server::start(stores.log(), RuntimeClock::from(START));
        server.create(statuses()).await;
        let catalog = server.writer.head().await.unwrap().catalog;
        let mut expected = PlainTables::default();
        let mut has_deferred = false;
        for round in 0..16 {
            // The first rounds fill several files. Later changes mostly go to a few keys, of which some are new.
            let mut writes = Vec::new();
            if round < 4 {
                writes.push(changes(Op::Upsert, (round..PARCELS).step_by(4).collect(), round, &mut random));
            }
            for _ in 0..6 {
                let op = if random.bool() { Op::Upsert } else { Op::Delete };
                let (rows, step) = if random.u8(..12) == 0 { (500, 1) } else { (8, 100) };
                let ids = (0..rows).map(|_| random.i64(0..(PARCELS + 500) / step) * step).collect();
                writes.push(changes(op, ids, round, &mut random));
            }
            for write in writes {
                expected.apply(&write, &catalog);
                server.writer.transact(vec![write]).await.unwrap();
            }
            if round == 9 {
                stores.leave_room_for(PARCELS as usize * NOTE_BYTES * 2 / 3);
            }
            if round % 5 == 4 {
                let condition = Expr::Column(1, Type::Int8).compare(Comparison::Eq, Expr::bigint(round + 4));
                let head = server.writer.head().await.unwrap();
                let edit = head.catalog.purge_edits(SCANS, condition, PurgeMethod::Rebuild).remove(0);
                let Edit::Purge(purge) = &edit else { unreachable!("a rebuild is one edit") };
                expected.purge(purge);
                server.edit(edit).await;
            }
            let time = server.writer.head().await.unwrap().time;
            if random.u8(..3) == 0 {
                drop(server);
                server = Server::start(stores.log(), RuntimeClock::from(time));
            }
            if round == 10 {
                sleep(Duration::from_secs(30)).await;
                stores.leave_room_for(1 << 30);
            }
            if round != 9 {
                server.log.snapshot_through(time).await.unwrap();
                has_deferred |= count(&stores, "changes") > 0;
                let mut base = server.log.latest_base(&[SCANS]).await.unwrap();
                assert!(PlainTables::load(&mut base).await.unwrap() == expected, "seed {seed}, round {round}");
            }
        }
        assert!(has_deferred, "seed {seed}");
    }
}
