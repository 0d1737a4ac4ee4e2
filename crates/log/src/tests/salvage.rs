//! What is left of a log becomes the start of another, which has exactly what the first had at one tick.

use deltaflow_model::Code;
use tokio::time::sleep;

use super::purges::purge_ids;
use super::*;
use crate::{BlobName, BlobStore, LogRemains, PlainTables, Salvaged};

const OTHER: TableId = TableId(1);

fn keyed() -> Table {
    Table { key: vec![0], append_only: false, lateness: None, ..scans() }
}

/// A log that has run for so many `seconds`, and has then had a purge, a transaction that defines a table, and a batch.
async fn lost_log(seconds: i64) -> Memory {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(keyed()).await;
    for second in 0..seconds {
        server.writer.submit(numbered(second, rows([(second, START), (second + 100, START)]))).await.unwrap();
        server.writer.transact(vec![(SCANS, Op::Delete, rows([(second / 2, START)]))]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    server.edit(purge_ids(keyed(), 101)).await;
    let mut catalog = (*server.writer.head().await.unwrap().catalog).clone();
    let create = Edit::Create(Item::Table(Arc::new(Table { id: OTHER, name: "other".into(), ..keyed() })));
    let change = CatalogChange { version: catalog.version(), edits: vec![create] };
    catalog.apply(&change).unwrap();
    let writes = vec![(OTHER, Op::Upsert, rows([(1, START)]))];
    server.writer.transact_with_change(change, &catalog, writes, None, None, &mut None).await.unwrap().unwrap();
    server.writer.submit(numbered(1_000, rows([(1_000, START)]))).await.unwrap();
    stores
}

/// A store that has the blobs of `stores` for which `survives` holds.
pub(super) async fn store_of(stores: &Memory, survives: impl Fn(&BlobName) -> bool) -> Box<dyn BlobStore> {
    let store = Memory::default();
    for blob in stores.names("").iter().filter(|blob| survives(blob)) {
        store.put(blob, stores.get(blob).await.unwrap().unwrap()).await.unwrap();
    }
    Box::new(store)
}

pub(super) async fn ticks_of(stores: &Memory) -> Vec<bytes::Bytes> {
    let log = stores.log();
    let first = log.compaction().await.unwrap().oldest;
    let mut ticks = Vec::new();
    while first + (ticks.len() as u64) < log.head().await.unwrap() {
        ticks.extend(log.ticks.read(first + ticks.len() as u64).await.unwrap());
    }
    ticks
}

/// Salvages the `remains`, and checks the new log against the history of the lost `stores`.
pub(super) async fn salvage(stores: &Memory, remains: LogRemains) -> Result<(Server, Salvaged)> {
    let log = Memory::default().log();
    let clock = RuntimeClock::from(START.saturating_add(Duration::from_hours(1)));
    let salvaged = log.salvage(&remains, &*clock, false).await?.unwrap();
    let mut ticks = stores.history().read_after(Position::default());
    let mut position = Position::default();
    let mut whole = position.clone();
    while position.time < salvaged.through {
        let tick = ticks.next().await.unwrap();
        let defines_other = tick.change.is_some_and(|change| change.tables().any(|table| table.id == OTHER));
        position = tick.position;
        if !defines_other {
            whole = position.clone();
        }
    }
    let mut base = log.base().await.unwrap();
    let found = PlainTables::load(&mut base).await.unwrap();
    // The purge has removed its rows from what is replayed.
    let has_purged = position.catalog.may_have_purged();
    let mut expected = PlainTables::default();
    let mut ticks = stores.history().read_after(Position::default());
    let mut next = 0;
    while next < position.next {
        let tick = ticks.next().await.unwrap();
        next = tick.position.next;
        for (table, op, rows) in tick.batches {
            let rows = rows.filter(|row| !has_purged || !(101..1_000).contains(&rows.column(0).words()[row]));
            expected.apply(&(table, op, rows), &position.catalog);
        }
    }
    assert_eq!(found, expected, "{salvaged:?}");
    // The last tick may have had a transaction's definitions, which are left out with its rows.
    assert_eq!(base.position.catalog.tables().count(), whole.catalog.tables().count());
    Ok((Server::start(log, clock), salvaged))
}

#[tokio::test(start_paused = true)]
async fn a_store_gives_back_every_batch_with_its_receipt_and_the_new_log_goes_on() {
    for seconds in [3, 95] {
        let stores = lost_log(seconds).await;
        // Neither of the two stores has everything.
        let is_even = |blob: &BlobName| blob.as_str().bytes().map(usize::from).sum::<usize>() % 2 == 0;
        let halves = vec![store_of(&stores, is_even).await, store_of(&stores, |blob| !is_even(blob)).await];
        let remains = LogRemains { stores: halves, ticks: vec![Vec::new(), ticks_of(&stores).await] };
        let (server, _) = salvage(&stores, remains).await.unwrap();
        assert!(server.writer.submit(numbered(1_000, rows([(1_000, START)]))).await.unwrap().duplicate);
        let before = PlainTables::load(&mut server.log.base().await.unwrap()).await.unwrap();
        sleep(Duration::from_secs(200)).await;
        assert_eq!(PlainTables::load(&mut server.log.base().await.unwrap()).await.unwrap(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn whichever_blob_is_lost_a_salvage_is_exact_or_fails() {
    let stores = lost_log(24).await;
    let ticks = ticks_of(&stores).await;
    let mut moments = std::collections::BTreeSet::new();
    for lost in stores.names("") {
        let store = store_of(&stores, |blob| *blob != lost).await;
        // The log is young, so it still has every tick that a lost file was made from.
        let remains = LogRemains { stores: vec![store], ticks: vec![ticks.clone()] };
        moments.insert(salvage(&stores, remains).await.unwrap().1.through);
    }
    assert!(moments.len() > 5, "{moments:?}");

    let bucket = LogRemains { stores: vec![store_of(&stores, |_| true).await], ticks: Vec::new() };
    let (_, salvaged) = salvage(&stores, bucket).await.unwrap();
    let snapshot = stores.log().last_manifest().await.unwrap();
    assert_eq!(salvaged.through, snapshot.position.time, "{:?}", stores.names("snapshots"));
    let store = store_of(&stores, |blob| blob.extension() != "parquet").await;
    let outcome = salvage(&stores, LogRemains { stores: vec![store], ticks: Vec::new() }).await;
    assert_eq!(outcome.err().unwrap().code, Code::Damaged);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_never_ends_between_a_transactions_definitions_and_its_rows() {
    let stores = lost_log(3).await;
    let ticks = ticks_of(&stores).await;
    for count in 1..=ticks.len() {
        let store = store_of(&stores, |_| true).await;
        let remains = LogRemains { stores: vec![store], ticks: vec![ticks[..count].into()] };
        let (server, _) = salvage(&stores, remains).await.unwrap();
        let mut base = server.log.latest_base(&[OTHER]).await.unwrap();
        assert_eq!(base.position.catalog.table(OTHER).is_some(), base.next().await.unwrap().is_some());
    }
}
