//! Transactions that have both definitions and rows.

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Code;
use tokio::time::sleep;

use super::*;
use crate::entry::TickEntry;
use crate::{Appended, BlobName, BlobStore, Reading, TableLease, TickIndex, TickStore};

const COPIES: TableId = TableId(1);

/// Appends nothing after a tick that changes the catalog, as if its sequencer had died just then.
struct DiesAfterChange(Arc<dyn TickStore>);

#[async_trait]
impl TickStore for DiesAfterChange {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        let last = TickEntry::decode(&self.0.read(index - 1).await?[0]).unwrap();
        if last.change.is_some() { std::future::pending().await } else { self.0.append(index, tick).await }
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        self.0.read(from).await
    }

    async fn head(&self) -> Result<TickIndex> {
        self.0.head().await
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.0.trim(before).await
    }
}

/// Takes several ticks to store a segment, as any store does for a large one.
struct SlowToStore(Arc<dyn BlobStore>);

#[async_trait]
impl BlobStore for SlowToStore {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        sleep(Duration::from_millis(500)).await;
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.0.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.0.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.0.delete(names).await
    }
}

impl Server {
    /// Creates the table `copies`, and writes row 7 to it with this event time. Says whether that was applied.
    async fn create_and_fill(
        &self,
        at: CommitTime,
        reading: Option<Reading>,
        mut lease: Option<TableLease>,
    ) -> Result<bool> {
        let mut catalog = self.writer.head().await?.catalog;
        let table = Table { id: COPIES, name: "copies".into(), ..scans() };
        let edits = vec![Edit::Create(Item::Table(Arc::new(table)))];
        let change = CatalogChange { version: catalog.version(), edits };
        Arc::make_mut(&mut catalog).apply(&change)?;
        let writes = vec![(COPIES, Op::Upsert, rows([(7, at)]))];
        Ok(self.writer.transact_with_change(change, &catalog, writes, None, reading, &mut lease).await?.is_ok())
    }

    /// Whether the table `copies` exists, and whether its row does.
    async fn table_and_row(&self) -> [bool; 2] {
        let head = self.writer.head().await.unwrap();
        [head.catalog.table(COPIES).is_some(), self.ids().await.unwrap().contains(&7)]
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_row_keeps_the_definitions_out_too() {
    let server = Server::with(scans()).await;
    let refusal = server.create_and_fill(START.saturating_sub(2 * LATENESS), None, None).await.unwrap_err();
    assert_eq!(refusal.code, Code::TooLate);
    assert_eq!(server.table_and_row().await, [false, false]);

    assert_eq!(server.create_and_fill(START, None, None).await, Ok(true));
    assert_eq!(server.table_and_row().await, [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_broken_guard_keeps_the_definitions_out_too() {
    let server = Server::with(scans()).await;
    let read =
        async || Some(Reading { tables: vec![SCANS], time: server.writer.head().await.unwrap().time, expires: None });
    let outdated = read().await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    assert_eq!(server.create_and_fill(START, outdated, None).await, Ok(false));
    assert_eq!(server.table_and_row().await, [false, false]);

    let lease = server.writer.lease_tables(vec![SCANS], Duration::from_secs(1)).await.unwrap();
    assert_eq!(server.create_and_fill(START, read().await, Some(lease)).await, Ok(true));
    assert_eq!(server.table_and_row().await, [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_guard_since_the_beginning_of_time_holds_until_its_table_is_first_written_to() {
    for is_written in [false, true] {
        let server = Server::with(scans()).await;
        if is_written {
            server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
        }
        let unwritten = Reading { tables: vec![SCANS], time: CommitTime::default(), expires: None };
        assert_eq!(server.create_and_fill(START, Some(unwritten), None).await, Ok(!is_written));
    }
}

#[tokio::test(start_paused = true)]
async fn the_rows_follow_their_definitions_though_the_sequencer_dies_between_the_two() {
    let first = Server::with(scans()).await;
    sleep(Duration::from_secs(1)).await;
    let log = first.log.clone();
    drop(first);

    let mortal = Log { ticks: Arc::new(DiesAfterChange(log.ticks.clone())), ..log.clone() };
    let dying = Server::start(mortal, RuntimeClock::from(START.saturating_add(Duration::from_secs(1))));
    assert_eq!(dying.create_and_fill(START, None, None).await.unwrap_err().code, Code::Unavailable);
    assert!(dying.writer.latest().catalog.table(COPIES).is_none(), "the table is shown without its rows");
    assert!(dying.writer.head().await.is_err());
    drop(dying);

    // The outage is longer than the lateness, and than any segment may wait.
    let next = Server::start(log, RuntimeClock::from(START.saturating_add(10 * LATENESS)));
    assert_eq!(next.table_and_row().await, [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_large_transaction_loses_only_one_race_to_another_writers_definitions() {
    let server = Server::with(scans()).await;
    let slow_log = Log { blobs: Arc::new(SlowToStore(server.log.blobs.clone())), ..server.log.clone() };
    let slow = Writer::start(slow_log, server.sequencer.link());
    let creation = async |writer: &Writer| {
        let mut catalog = writer.head().await.unwrap().catalog;
        let table = Table { id: TableId(catalog.next_id()), name: format!("t{}", catalog.next_id()), ..scans() };
        let change =
            CatalogChange { version: catalog.version(), edits: vec![Edit::Create(Item::Table(Arc::new(table)))] };
        Arc::make_mut(&mut catalog).apply(&change).unwrap();
        (change, catalog)
    };
    let rival = async {
        loop {
            server.writer.change_catalog(creation(&server.writer).await.0).await.unwrap();
            sleep(Duration::from_millis(130)).await;
        }
    };
    let attempt = async || {
        sleep(Duration::from_millis(100)).await;
        let (change, catalog) = creation(&slow).await;
        let writes = vec![(SCANS, Op::Upsert, rows((0..20_000).map(|id| (id, START))))];
        slow.transact_with_change(change, &catalog, writes, None, None, &mut None).await.unwrap().is_ok()
    };
    tokio::select! {
        biased;
        () = rival => {}
        outcomes = async { [attempt().await, attempt().await] } => assert_eq!(outcomes, [false, true]),
    }
}
