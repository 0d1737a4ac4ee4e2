//! A snapshot is copied out of a log that goes on, and becomes the start of another.

use std::collections::BTreeSet;

use deltaflow_model::{Code, Error};
use tokio::time::sleep;

use super::connector_records::RECORD;
use super::*;
use crate::{BlobName, Inventory, PlainTables};

const UNTIL_SWEPT: Duration = Duration::from_secs(200);

impl Server {
    async fn inventory(&self) -> Inventory {
        self.log.snapshot_through(self.writer.head().await.unwrap().time).await.unwrap()
    }

    async fn save(&self, inventory: &Inventory, backups: &Memory) -> Result<u64> {
        let gone = || Error::new(Code::HistoryGone, "gone");
        inventory
            .save(
                backups,
                &mut BTreeSet::new(),
                async |blob: &BlobName| self.log.blobs.get(blob).await?.ok_or_else(gone),
                |_, _| {},
            )
            .await
    }

    async fn restored_from(backups: &Memory) -> (Memory, Self) {
        let stores = Memory::default();
        let clock = RuntimeClock::from(START.saturating_add(Duration::from_hours(1)));
        assert!(stores.log().restore(backups, None, &*clock, false).await.unwrap().is_some());
        assert_eq!(stores.log().restore(backups, None, &*clock, false).await.unwrap(), None, "it is done once");
        (stores.clone(), Self::start(stores.log(), clock))
    }

    async fn write(&self, op: Op, ids: std::ops::Range<i64>) {
        self.writer.transact(vec![(SCANS, op, rows(ids.map(|id| (id, START))))]).await.unwrap();
    }

    async fn tables(&self) -> PlainTables {
        PlainTables::load(&mut self.log.base().await.unwrap()).await.unwrap()
    }
}

fn keyed() -> Table {
    Table { key: vec![0], append_only: false, lateness: None, ..scans() }
}

#[tokio::test(start_paused = true)]
async fn a_restored_log_has_the_changes_that_were_deferred_and_goes_on_compacting() {
    let server = Server::with(keyed()).await;
    let backups = Memory::default();
    server.write(Op::Upsert, 0..120_000).await;
    server.save(&server.inventory().await, &backups).await.unwrap();
    server.write(Op::Delete, 5..8).await;
    let held = backups.bytes();
    let copied = server.save(&server.inventory().await, &backups).await.unwrap();
    assert!(copied < (backups.bytes() - held) as u64, "something was copied again");
    assert!(backups.names("tables").iter().any(|name| name.extension() == "changes"));
    sleep(UNTIL_SWEPT).await;

    let (stores, restored) = Server::restored_from(&backups).await;
    assert!(restored.tables().await == server.tables().await);
    assert_eq!(restored.tables().await.rows(), 119_997);
    for _ in 0..20 {
        sleep(UNTIL_SWEPT / 20).await;
        assert_eq!(restored.tables().await.rows(), 119_997, "a sweep took what the start of the log needs");
    }
    restored.write(Op::Delete, 0..119_000).await;
    sleep(UNTIL_SWEPT).await;
    assert_eq!((restored.tables().await.rows(), stores.names("tables").len()), (1_000, 1));
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_keeps_its_snapshot_for_as_long_as_it_asks_and_otherwise_records_nothing() {
    for asks in [true, false] {
        let server = Server::with(keyed()).await;
        let backups = Memory::default();
        server.write(Op::Upsert, 0..10).await;
        let inventory = server.inventory().await;
        for blob in inventory.blobs.iter().filter(|blob| blob.as_str().starts_with("snapshots")) {
            backups.log().put(blob.clone(), server.log.blobs.get(blob).await.unwrap().unwrap()).await.unwrap();
        }
        server.write(Op::Delete, 0..9).await;
        for _ in 0..10 {
            asks.then(|| server.writer.keep_from(inventory.tick));
            sleep(UNTIL_SWEPT / 10).await;
        }
        assert_eq!(server.save(&inventory, &backups).await.is_ok(), asks);
        assert_eq!(backups.names("backups").len(), usize::from(asks));
        if asks {
            assert_eq!(Server::restored_from(&backups).await.1.tables().await.rows(), 10);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn connector_records_come_back_and_sinks_are_paused() {
    let server = Server::with_connector().await;
    let backups = Memory::default();
    assert!(server.mark(1, rows([(1, START)])).await);
    server.save(&server.inventory().await, &backups).await.unwrap();
    let head = Server::restored_from(&backups).await.1.writer.head().await.unwrap();
    assert_eq!(head.connector_records.revision(RECORD), 1);
    assert!(head.catalog.connector("c").unwrap().paused);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_overtaken_by_an_empty_log_says_so() {
    let server = Server::with(keyed()).await;
    let backups = Memory::default();
    let stores = Memory::default();
    server.save(&server.inventory().await, &backups).await.unwrap();
    let log = stores.log();
    let slow = backups.distant(Duration::from_secs(1));
    let clock = RuntimeClock::from(START);
    let _heedless = Server::start(stores.log(), clock.clone());
    assert_eq!(log.restore(&*slow.blobs, None, &*clock, false).await.unwrap_err().code, Code::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_logs_that_are_restored_into_one_bucket_at_the_same_time_goes_on() {
    let server = Server::with(keyed()).await;
    let backups = Memory::default();
    server.save(&server.inventory().await, &backups).await.unwrap();
    let bucket = Memory::default();
    let [one, other] = [bucket.as_bucket(), bucket.as_bucket()];
    for log in [&one, &other] {
        log.restore(&backups, None, &crate::ScriptedClock::new(START), false).await.unwrap();
    }
    one.claim_blobs().await.unwrap();
    assert!(other.claim_blobs().await.unwrap_err().message.contains("another log"));
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_the_future_is_not_taken_for_the_latest() {
    let place = Memory::default();
    let mut time = START;
    for clock in [START.saturating_add(Duration::from_hours(30 * 24)), START] {
        let server = Server::start(Memory::default().log(), RuntimeClock::from(clock));
        let inventory = server.log.snapshot_through(server.writer.head().await.unwrap().time).await.unwrap();
        inventory
            .save(&place, &mut BTreeSet::new(), async |blob| server.log.fetch(blob, inventory.tick).await, |_, _| ())
            .await
            .unwrap();
        time = inventory.time;
    }
    let restore = async |named| Memory::default().log().restore(&place, named, &*RuntimeClock::from(time), false).await;
    assert!(restore(None).await.unwrap_err().message.contains("dated in the future"));
    assert_eq!(restore(Some(time)).await, Ok(Some(time)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_ends_the_leases_on_shadow_views_and_revokes_the_tokens_unless_told_to_keep_them() {
    use deltaflow_catalog::{ADMIN, AccessEdit, AccessToken, Verifier};

    let server = Server::with(keyed()).await;
    let verifier = Verifier { digest: [1; 32], stored_key: [1; 32], server_key: [1; 32], public_key: [1; 32] };
    let token = AccessToken { name: "boss".into(), role: ADMIN.into(), verifier, expires_at: None };
    server.edit(Edit::Access(AccessEdit::Issue(vec![Arc::new(token)]))).await;
    server.edit(Edit::BeginShadows { statement: 7, views: Vec::new(), until: Duration::MAX }).await;
    let backups = Memory::default();
    server.save(&server.inventory().await, &backups).await.unwrap();
    for keeps_tokens in [false, true] {
        let log = Memory::default().log();
        log.restore(&backups, None, &*RuntimeClock::from(START), keeps_tokens).await.unwrap();
        let catalog = log.base().await.unwrap().position.catalog;
        assert_eq!(catalog.access().tokens().len(), usize::from(keeps_tokens));
        assert!(catalog.access().has_had_tokens() && catalog.shadow_leases().next().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_or_a_restore_that_cannot_read_its_place_ends_with_the_reason() {
    let server = Server::with(keyed()).await;
    let backups = Memory::default();
    server.write(Op::Upsert, 0..10).await;
    let inventory = server.inventory().await;
    server.save(&inventory, &backups).await.unwrap();

    let unreadable = backups.refusing(true, false).blobs;
    let original = async |blob: &BlobName| server.log.fetch(blob, inventory.tick).await;
    let saving = inventory.save(&*unreadable, &mut BTreeSet::new(), original, |_, _| ()).await;
    assert!(saving.unwrap_err().message.contains("cut off"));
    let log = Memory::default().log();
    let clock = RuntimeClock::from(START);
    let restoring = tokio::time::timeout(UNTIL_SWEPT, log.restore(&*unreadable, None, &*clock, false)).await;
    assert!(restoring.unwrap().unwrap_err().message.contains("cut off"));
}
