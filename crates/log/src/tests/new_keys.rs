//! The rows of new keys are written once, and updates still find them.

use fastrand::Rng;
use tokio::time::sleep;

use super::compaction::base;
use super::*;

/// The rows with these numbers, whose keys are in no order.
fn parcels(numbers: impl Iterator<Item = u64>, version: u64) -> Chunk {
    let ids = Vec::from_iter(numbers.map(|number| number.wrapping_mul(0x9E37_79B9_7F4A_7C15) as i64));
    let count = ids.len();
    Chunk::new(vec![ids.into(), vec![version as i64; count].into()], vec![1; count])
}

fn keyed() -> Table {
    Table { key: vec![0], append_only: false, event_time: None, lateness: None, ..scans() }
}

fn bytes_of(stores: &Memory, extension: &str) -> usize {
    stores.bytes_ever_with(|name| name.extension() == extension)
}

#[tokio::test(start_paused = true)]
async fn new_keys_in_no_order_are_written_once_and_only_updates_are_deferred() {
    const ROUND: u64 = 110_000;
    const ROUNDS: u64 = 24;
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(keyed()).await;
    let mut before = [0; 2];
    for round in 0..ROUNDS {
        if round == ROUNDS / 2 {
            before = ["parquet", "changes"].map(|extension| bytes_of(&stores, extension));
        }
        let updates = (0..round * ROUND).step_by(1000);
        server.writer.submit(batch(parcels((round * ROUND..(round + 1) * ROUND).chain(updates), round))).await.unwrap();
        sleep(Duration::from_secs(10)).await;
    }
    // A row takes eight bytes in a file.
    let new_bytes = (ROUNDS / 2 * ROUND * 8) as usize;
    let [rows, changes] = [bytes_of(&stores, "parquet") - before[0], bytes_of(&stores, "changes") - before[1]];
    assert!(rows < new_bytes * 5 / 4 && changes < new_bytes / 10, "{rows} and {changes}, for {new_bytes}");
}

#[tokio::test(start_paused = true)]
async fn appended_rows_are_replaced_and_deleted_in_order_across_restarts() {
    let stores = Memory::default();
    let mut server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(keyed()).await;
    let mut end = 250_000;
    server.writer.submit(batch(parcels(0..end, 0))).await.unwrap();
    let mut random = Rng::with_seed(0);
    for round in 1..12 {
        sleep(Duration::from_secs(10)).await;
        // Changes go to old keys, to those of this round, and to those that are yet to come.
        let mut scattered = |op| {
            let numbers = (0..400).map(|row| random.u64(if row % 2 == 0 { 0 } else { end - 500 }..end + 12_000));
            (SCANS, op, parcels(numbers, 100 + round))
        };
        let new = (SCANS, Op::Upsert, parcels(end..end + 10_000, round));
        let writes =
            vec![scattered(Op::Delete), scattered(Op::Upsert), new, scattered(Op::Delete), scattered(Op::Upsert)];
        server.writer.transact(writes).await.unwrap();
        end += 10_000;
        if round == 5 {
            let time = server.writer.latest().time;
            drop(server);
            server = Server::start(stores.log(), RuntimeClock::from(time));
        }
    }
    sleep(Duration::from_secs(720)).await;
    let held = base(&stores).await.rows();
    // With all changes applied, no key is in two files.
    let mut base = stores.log().base().await.unwrap();
    let mut stored = 0;
    while let Some((.., rows)) = base.next().await.unwrap() {
        stored += rows.len();
    }
    assert_eq!(stored, held);
}
