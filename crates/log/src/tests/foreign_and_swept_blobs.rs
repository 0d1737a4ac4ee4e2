//! Blobs that the log does not name: those of another log, and those that it has deleted.

use deltaflow_model::Code;
use tokio::time::{sleep, timeout};

use super::*;

const UNTIL_SWEPT: Duration = Duration::from_secs(200);

async fn log_with_a_row() -> (Memory, Server) {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    (stores, server)
}

#[tokio::test(start_paused = true)]
async fn no_log_begins_among_the_blobs_of_another() {
    let (stores, live) = log_with_a_row().await;
    let backups = Memory::default();
    // At first the live log has only segments, and in the end only snapshots.
    for _ in 0..2 {
        let trial = Log { blobs: live.log.blobs.clone(), ..Memory::default().log() };
        let refusal = trial.restore(&backups, None, &*RuntimeClock::from(START), false).await.unwrap_err();
        assert!(refusal.message.contains("another log"), "{refusal}");
        let sequencer = Sequencer::start(trial.clone(), RuntimeClock::from(START), 0);
        assert_eq!(timeout(UNTIL_SWEPT, sequencer.failed()).await.unwrap().code, Code::InvalidArgument);
        assert_eq!(trial.ticks.head().await.unwrap(), 0);
        sleep(UNTIL_SWEPT).await;
        assert_eq!(stores.names("segments"), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_takes_no_rows_if_another_began_in_its_bucket_a_moment_before() {
    let bucket = Memory::default();
    let live = Server::start(bucket.as_bucket(), RuntimeClock::from(START));
    sleep(Duration::from_secs(1)).await;
    let other = bucket.as_bucket();
    for _restart in 0..2 {
        let sequencer = Sequencer::start(other.clone(), RuntimeClock::from(START), 0);
        let refusal = timeout(UNTIL_SWEPT, sequencer.failed()).await.expect("it is refused");
        assert!(refusal.message.contains("another log"), "{refusal}");
        assert_eq!(other.ticks.head().await.unwrap(), 1);
    }
    live.create(scans()).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_learns_that_a_blob_was_swept_although_no_store_can_deny_having_it() {
    let (stores, _server) = log_with_a_row().await;
    let segment = stores.names("segments").remove(0);
    sleep(UNTIL_SWEPT).await;
    let outcome = timeout(UNTIL_SWEPT, stores.without_denials().fetch(&segment, 1)).await;
    assert_eq!(outcome.expect("the reader gives up").unwrap_err().code, Code::HistoryGone);
}

/// A place with one backup of a log that has a row.
async fn backups() -> Memory {
    let (_, server) = log_with_a_row().await;
    let inventory = server.log.snapshot_through(server.writer.head().await.unwrap().time).await.unwrap();
    let place = Memory::default();
    inventory
        .save(&place, &mut Default::default(), async |blob| server.log.fetch(blob, inventory.tick).await, |_, _| ())
        .await
        .unwrap();
    place
}

#[tokio::test(start_paused = true)]
async fn no_log_begins_in_a_place_that_holds_backups() {
    let place = backups().await;
    let refusal = place.as_bucket().restore(&place, None, &*RuntimeClock::from(START), false).await.unwrap_err();
    assert!(refusal.message.contains("holds backups"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_backups_wherever_they_are_put_in_the_logs_place() {
    let place = backups().await;
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let mut copies = Vec::new();
    for prefix in ["", "tables/", "tables/7/", "snapshots/", "segments/"] {
        for blob in ["backups", "snapshots", "tables"].into_iter().flat_map(|folder| place.names(folder)) {
            let copy: crate::BlobName = format!("{prefix}{blob}").parse().unwrap();
            server.log.put(copy.clone(), place.log().blobs.get(&blob).await.unwrap().unwrap()).await.unwrap();
            copies.push(copy);
        }
    }
    sleep(UNTIL_SWEPT).await;
    for copy in copies {
        assert!(server.log.blobs.get(&copy).await.unwrap().is_some(), "{copy} was deleted");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_put_beneath_the_folder_of_records_stops_no_sweep() {
    let place = backups().await;
    let (stores, server) = log_with_a_row().await;
    for blob in ["backups", "snapshots", "tables"].into_iter().flat_map(|folder| place.names(folder)) {
        let content = place.log().blobs.get(&blob).await.unwrap().unwrap();
        server.log.put(format!("backups/week-1/{blob}").parse().unwrap(), content).await.unwrap();
    }
    assert!(!stores.names("segments").is_empty());
    sleep(UNTIL_SWEPT).await;
    assert!(stores.names("segments").is_empty());
}
