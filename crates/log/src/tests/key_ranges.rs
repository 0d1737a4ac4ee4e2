//! A table whose changes do not fit in memory is compacted in key ranges, and input follows a compaction that lags.

use deltaflow_catalog::Purge;
use deltaflow_model::Code;
use deltaflow_scalar::{Comparison, Expr};
use fastrand::Rng;
use tokio::time::sleep;

use super::compaction::{base, count};
use super::purges::purge_ids;
use super::*;

const MIB: usize = 1 << 20;
/// With rows of this width, 4,000 changes fill their room under the smallest budget.
const ROW_BYTES: usize = 2048;

fn parcels(key: Vec<usize>) -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    Table { key, ..Table::new(SCANS, "parcels", vec![field("id", Type::Int8), field("note", Type::Text)]) }
}

/// Keys are in no order.
fn parcel_id(number: u64) -> i64 {
    number.wrapping_mul(0x9E37_79B9_7F4A_7C15) as i64
}

/// The parcels with these numbers. Their notes follow from the `version`, and do not compress.
fn parcel_rows(numbers: impl Iterator<Item = u64>, version: u64) -> Chunk {
    let row = |number: u64| {
        let mut note = vec![0; ROW_BYTES];
        Rng::with_seed(number + (version << 32)).fill(&mut note);
        ([Value::Word(parcel_id(number)), Value::Bytes(note)], 1)
    };
    Chunk::from_rows(&[Layout::Word, Layout::Bytes], numbers.map(row))
}

fn start_small(stores: &Memory, from: CommitTime) -> Server {
    let log = stores.log();
    let sequencer = Sequencer::configured(Default::default(), 256 * MIB, log.clone(), RuntimeClock::from(from), 0);
    Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer }
}

async fn load(table: Table, parcels: u64) -> (Memory, Server) {
    let stores = Memory::default();
    let server = start_small(&stores, START);
    // New keys may just be appended, so it takes updates to divide a table that has a key.
    let passes = if table.key.is_empty() { 1 } else { 2 };
    server.create(table).await;
    for first in (0..passes).flat_map(|_| (0..parcels).step_by(2000)) {
        server.writer.submit(batch(parcel_rows(first..first + 2000, 0))).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    (stores, server)
}

#[tokio::test(start_paused = true)]
async fn random_upserts_are_written_a_few_times_although_the_table_is_many_times_their_room() {
    const PARCELS: u64 = 64_000;
    const ROUNDS: u64 = 16;
    const UPSERTS: usize = 2000;
    let (stores, server) = load(parcels(vec![0]), PARCELS).await;
    let loaded_bytes = stores.bytes_ever("tables");
    let mut random = Rng::with_seed(0);
    for version in 1..=ROUNDS {
        let numbers = std::iter::repeat_with(|| random.u64(..PARCELS)).take(UPSERTS);
        server.writer.submit(batch(parcel_rows(numbers, version))).await.unwrap();
        sleep(Duration::from_secs(10)).await;
    }
    sleep(Duration::from_secs(100)).await;
    // To rewrite the table whenever the changes filled their room would write ten times their size.
    let amplification = (stores.bytes_ever("tables") - loaded_bytes) / (ROUNDS as usize * UPSERTS * ROW_BYTES);
    assert!(amplification <= 8, "{amplification}");
    assert_eq!(base(&stores).await.rows(), PARCELS as usize);

    // A purge finds the rows of every range, and those that the ranges and the table have deferred.
    server.writer.submit(batch(parcel_rows(0..100, 0))).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    server.edit(purge_ids(parcels(vec![0]), 0)).await;
    sleep(Duration::from_secs(100)).await;
    let kept = (0..PARCELS).filter(|&number| parcel_id(number) < 0).count();
    assert_eq!(crate::PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), kept);
}

#[tokio::test(start_paused = true)]
async fn a_purged_key_does_not_stay_as_the_bound_of_a_range() {
    const PARCELS: u64 = 64_000;
    let (stores, server) = load(parcels(vec![0]), PARCELS).await;
    let starts = async || stores.log().last_manifest().await.unwrap().range_starts();
    let bound = starts().await[1];
    let id = i64::from_be_bytes(*bound.first_chunk().unwrap()) ^ i64::MIN;
    let condition = Expr::bigint(id).compare(Comparison::Eq, Expr::Column(0, Type::Int8));
    server
        .edit(Edit::Purge(Arc::new(Purge {
            table: Arc::new(parcels(vec![0])),
            condition,
            method: None,
            keys: Vec::new(),
            bound_by: deltaflow_model::BinderVersion::CURRENT,
        })))
        .await;
    sleep(Duration::from_secs(20)).await;
    assert!(!starts().await.contains(&bound));

    // Changes still find the rows on both sides of each bound.
    for first in (0..PARCELS).step_by(2000) {
        server.writer.transact(vec![(SCANS, Op::Delete, parcel_rows(first..first + 2000, 0))]).await.unwrap();
    }
    sleep(Duration::from_secs(720)).await;
    assert_eq!(count(&stores, "parquet"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_in_little_room_leaves_no_key_in_a_bound_or_among_the_changes() {
    let (stores, server) = load(parcels(vec![0]), 64_000).await;
    let manifest = async || stores.log().last_manifest().await.unwrap();
    let bound = manifest().await.range_starts()[1];
    let id = i64::from_be_bytes(*bound.first_chunk().unwrap()) ^ i64::MIN;
    sleep(Duration::from_secs(90)).await;
    stores.leave_room_for(0);
    server.writer.submit(batch(parcel_rows(0..100, 1))).await.unwrap();
    let condition = Expr::bigint(id).compare(Comparison::Eq, Expr::Column(0, Type::Int8));
    let bound_by = deltaflow_model::BinderVersion::CURRENT;
    let purge = Purge { table: Arc::new(parcels(vec![0])), condition, method: None, keys: Vec::new(), bound_by };
    server.edit(Edit::Purge(Arc::new(purge))).await;
    let purged_at = server.writer.head().await.unwrap().time;
    sleep(Duration::from_secs(15)).await;
    stores.leave_room_for(48 * MIB);
    tokio::time::timeout(Duration::from_secs(900), server.log.snapshot_through(purged_at)).await.unwrap().unwrap();
    assert!(!manifest().await.range_starts().contains(&bound));
    sleep(Duration::from_secs(100)).await;
    assert_eq!(count(&stores, "changes"), 0);
    assert_eq!(crate::PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 63_999);
}

#[tokio::test(start_paused = true)]
async fn a_divided_table_keeps_the_order_of_its_changes_across_restarts_and_has_applied_all_after_ten_minutes() {
    for key in [vec![0], vec![]] {
        const PARCELS: u64 = 30_000;
        let (stores, mut server) = load(parcels(key), PARCELS).await;
        let mut random = Rng::with_seed(1);
        for round in 0..24 {
            // Large and small changes alternate, and half of them go to a few keys. A delete may or may not find its row.
            let rows = [2500, 3, 40][round % 3];
            let mut write = |op| {
                let version = random.u64(..2);
                let numbers = (0..rows).map(|row| random.u64(..if row % 2 == 0 { 50 } else { PARCELS }));
                (SCANS, op, parcel_rows(numbers, version))
            };
            server.writer.transact([Op::Delete, Op::Upsert].map(&mut write).into()).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            if round % 8 == 7 {
                base(&stores).await;
                let time = server.writer.latest().time;
                drop(server);
                server = start_small(&stores, time);
            }
        }
        sleep(Duration::from_secs(720)).await;
        assert_eq!(count(&stores, "changes"), 0);
        base(&stores).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_divided_again_keeps_its_keys_below_those_that_divided_it() {
    const PARCELS: u64 = 64_000;
    let (stores, server) = load(parcels(vec![0]), PARCELS).await;
    let starts = async || stores.log().last_manifest().await.unwrap().range_starts();
    let before = starts().await.len();
    let highest = (PARCELS..).filter(|&number| parcel_id(number) > i64::MAX - i64::MAX / 32);
    let mut highest = highest.take(PARCELS as usize).cycle();
    for _ in 0..2 * PARCELS / 2000 {
        server.writer.submit(batch(parcel_rows(highest.by_ref().take(2000), 0))).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    assert!(1 < before && before < starts().await.len(), "{before}");
    server.writer.transact(vec![(SCANS, Op::Delete, parcel_rows(0..2000, 0))]).await.unwrap();
    sleep(Duration::from_secs(720)).await;
    assert_eq!(base(&stores).await.rows(), 2 * PARCELS as usize - 2000);
}

#[tokio::test(start_paused = true)]
async fn changes_that_trickle_in_are_merged_into_few_files() {
    let (stores, server) = load(parcels(vec![0]), 4000).await;
    for version in 1..50 {
        server.writer.submit(batch(parcel_rows([7, version].into_iter(), version))).await.unwrap();
        sleep(Duration::from_secs(10)).await;
    }
    sleep(Duration::from_secs(90)).await;
    assert!((1..16).contains(&count(&stores, "changes")), "{:?}", stores.names("tables"));
    base(&stores).await;
}

#[tokio::test(start_paused = true)]
async fn heavy_input_is_refused_while_compaction_is_minutes_behind_and_light_input_is_not() {
    let stores = Memory::default().slow_to_compact(Duration::from_secs(150));
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(Table { lateness: None, ..scans() }).await;
    sleep(Duration::from_secs(15)).await;
    let submit = async |count| server.writer.submit(batch(rows((0..count).map(|_| (0, START))))).await;
    let million = rows((0..1_000_000).map(|_| (0, START)));
    for _ in 0..10 {
        server.writer.submit(batch(million.clone())).await.unwrap();
    }
    sleep(Duration::from_secs(310)).await;
    assert!(server.writer.snapshot_lag() > Duration::from_secs(300));
    assert_eq!(submit(50_000).await.unwrap_err().code, Code::Overloaded);
    submit(10).await.unwrap();

    // Input resumes once another sequencer has compacted the log.
    let time = server.writer.latest().time;
    drop(server);
    let server = Server::start(stores.slow_to_compact(Duration::ZERO).log(), RuntimeClock::from(time));
    sleep(Duration::from_secs(30)).await;
    assert!(server.writer.snapshot_lag() < Duration::from_secs(15));
    server.writer.submit(batch(million)).await.unwrap();
}
