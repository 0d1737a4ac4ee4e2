//! Guarded rows and table leases. The runtime's clock is paused, so the times here are exact.

use futures::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::tasks::{Task, spawn};
use crate::{Reading, ReadingExpiry, TICK, TableLease};

const LEASE_LENGTH: Duration = Duration::from_millis(500);

impl Server {
    /// Reads the table, thinks for a tick or two, and writes a row if the table is still the same.
    async fn update(&self, id: i64, lease: Option<TableLease>) -> bool {
        let time = self.writer.head().await.unwrap().time;
        sleep(2 * TICK).await;
        let writes = vec![(SCANS, Op::Upsert, rows([(id, time)]))];
        self.writer
            .transact_if(writes, Vec::new(), Some(Reading { tables: vec![SCANS], time, expires: None }), lease)
            .await
            .unwrap()
            .is_some()
    }

    async fn lease(&self) -> TableLease {
        self.writer.lease_tables(vec![SCANS], LEASE_LENGTH).await.unwrap()
    }

    /// How long it takes to stamp a row.
    async fn wait(&self) -> Duration {
        let sent = Instant::now();
        self.writer.submit(batch(rows([(0, self.writer.latest().time)]))).await.unwrap();
        sent.elapsed()
    }

    fn stream(self: &Arc<Self>, longest_wait: Duration) -> Task {
        let server = self.clone();
        spawn(async move {
            loop {
                assert!(server.wait().await <= longest_wait);
            }
        })
    }
}

#[tokio::test(start_paused = true)]
async fn of_those_who_read_the_same_table_only_one_may_write() {
    let server = Server::with(scans()).await;
    assert_eq!(join_all((1..4).map(|id| server.update(id, None))).await, [true, false, false]);
    assert_eq!(server.ids().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn under_a_stream_each_gets_in_by_a_table_lease_and_the_stream_between_any_two() {
    let server = Arc::new(Server::with(scans()).await);
    let stream = server.stream(4 * TICK);
    assert!(!server.update(1, None).await);
    let server = &server;
    let updates = join_all((2..12).map(async |id| server.update(id, Some(server.lease().await)).await));
    assert_eq!(updates.await, [true; 10]);
    assert!(!stream.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_transaction_gets_exactly_the_stamp_that_it_has_chosen_or_none() {
    let server = &Server::with(scans()).await;
    let time = server.writer.head().await.unwrap().time;
    let commit_at = async |stamp| {
        let reading = Reading { tables: vec![SCANS], time, expires: Some(ReadingExpiry::UnlessAt(stamp)) };
        server.writer.transact_if(Vec::new(), Vec::new(), Some(reading), None).await.unwrap()
    };
    let stamps = [7, 8, 9, 133, 20_000].map(|ms| time.saturating_add(Duration::from_millis(ms)));
    assert_eq!(join_all(stamps.map(&commit_at)).await, stamps.map(Some));
    assert_eq!(commit_at(stamps[4]).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_table_lease_ends_when_it_is_dropped_or_else_lapses() {
    let server = Server::with(scans()).await;
    drop(server.lease().await);
    assert!(server.wait().await <= TICK);

    let lease = server.lease().await;
    assert!((LEASE_LENGTH..=LEASE_LENGTH + TICK).contains(&server.wait().await));
    assert!(server.update(1, Some(lease)).await, "rows that come after their lease need only their guard");
}

#[tokio::test(start_paused = true)]
async fn a_new_sequencer_does_not_trust_a_table_whose_writes_were_compacted_away() {
    let server = Server::with(scans()).await;
    let reading = Reading { tables: vec![SCANS], time: server.writer.head().await.unwrap().time, expires: None };
    server.wait().await;
    sleep(Duration::from_secs(30)).await;

    let log = server.log.clone();
    let now = server.writer.latest().time;
    drop(server);
    let server = Server::start(log, RuntimeClock::from(now));
    assert_eq!(server.writer.transact_if(Vec::new(), Vec::new(), Some(reading), None).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_batch_does_not_rely_on_an_outdated_reading() {
    let server = Server::start(Memory::default().log(), RuntimeClock::from(START));
    server.create(scans()).await;
    for batch in [batch(rows([(1, START)])), numbered(1, rows([(2, START)]))] {
        let reading =
            async || Reading { tables: vec![SCANS], time: server.writer.head().await.unwrap().time, expires: None };
        // The other writer waits until the lease has expired.
        for lease in [Some(server.lease().await), None] {
            let outdated = reading().await;
            server.wait().await;
            let refusal = server.writer.submit_if(batch.clone(), outdated, lease).await.unwrap_err();
            assert_eq!(refusal.code, deltaflow_model::Code::Conflict);
        }

        let lease = server.lease().await;
        assert!(!server.writer.submit_if(batch, reading().await, Some(lease)).await.unwrap().duplicate);
    }
    assert_eq!(server.ids().await.unwrap(), [0, 0, 1, 0, 0, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_delayed_past_its_lease_is_guarded() {
    use std::sync::atomic::Ordering::Relaxed;

    let memory = Memory::default();
    let server = Server::start(memory.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let expired = server.lease().await;
    let lease = server.lease().await;
    let reading = Reading { tables: vec![SCANS], time: server.writer.head().await.unwrap().time, expires: None };

    // No tick is made until the lease has expired. Another writer's row is then admitted just before the batch.
    memory.cannot_append.store(true, Relaxed);
    let writes = vec![(SCANS, Op::Upsert, rows([(1, START)]))];
    let other = server.writer.transact_if(writes, Vec::new(), None, Some(expired));
    let delayed = async {
        sleep(2 * TICK).await;
        server.writer.submit_if(numbered(1, rows([(2, START)])), reading, Some(lease)).await
    };
    let outage = async {
        sleep(2 * LEASE_LENGTH).await;
        memory.cannot_append.store(false, Relaxed);
    };
    let (_, delayed, ()) = tokio::join!(other, delayed, outage);
    assert_eq!(delayed.unwrap_err().code, deltaflow_model::Code::Conflict);
    assert_eq!(server.ids().await.unwrap(), [1]);
}
