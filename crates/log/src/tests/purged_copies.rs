//! A purge reaches the copy that was made before an outage, and the copy keeps its other rows.

use std::path::PathBuf;

use deltaflow_catalog::PurgeMethod;
use deltaflow_scalar::{Comparison, Expr};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::local::reopen;
use super::purges::purge_ids;
use super::*;
use crate::local::{copy_after_outage, keep_purging_copies};

const TOMORROW: CommitTime = CommitTime(START.0 + 86_400_000);

/// A lone server whose table has the ids 1 to 3, of which only the first has expired by tomorrow.
struct Site {
    folder: TempDir,
    server: Server,
}

impl Site {
    async fn with(table: Table) -> Self {
        // Minutes of ticks take thousands of syncs.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let server = Server::start(Log::open(folder.path()).unwrap(), RuntimeClock::from(START));
        server.create(table).await;
        let earlier = START.saturating_sub(Duration::from_hours(10));
        server.writer.transact(vec![(SCANS, Op::Upsert, rows([(1, earlier), (2, START), (3, START)]))]).await.unwrap();
        Self { folder, server }
    }

    async fn restarted_tomorrow(self) -> Self {
        drop(self.server);
        drop(reopen(self.folder.path()).await.unwrap());
        copy_after_outage(self.folder.path(), TOMORROW).await.unwrap();
        let server = Server::start(reopen(self.folder.path()).await.unwrap(), RuntimeClock::from(TOMORROW));
        Self { folder: self.folder, server }
    }

    fn copy(&self) -> PathBuf {
        self.folder.path().join("before-outage").join(TOMORROW.0.to_string())
    }

    /// The ids that the copy's files hold, once it has been purged.
    async fn ids_in_copy(&self) -> Vec<i64> {
        let finished = async {
            for is_under_way in [true, false] {
                while self.copy().join("purging").exists() != is_under_way {
                    sleep(Duration::from_secs(1)).await;
                }
            }
        };
        tokio::select! {
            never = keep_purging_copies(self.folder.path(), &self.server.writer) => match never {},
            outcome = timeout(Duration::from_mins(5), finished) => outcome.unwrap(),
        }
        let copy = reopen(&self.copy()).await.unwrap();
        assert_eq!(copy.blobs.list("segments").await.unwrap(), []);
        let mut base = copy.base().await.unwrap();
        let mut ids = Vec::new();
        while let Some((.., rows)) = base.next().await.unwrap() {
            ids.extend(rows.column(0).words());
        }
        ids.sort_unstable();
        ids
    }
}

fn expiring() -> Table {
    Table { retention: Some(Duration::from_hours(30)), lateness: None, ..scans() }
}

#[tokio::test(start_paused = true)]
async fn a_later_purge_reaches_the_copy() {
    let site = Site::with(expiring()).await.restarted_tomorrow().await;
    site.server.edit(purge_ids(expiring(), 3)).await;
    assert_eq!(site.ids_in_copy().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_the_copy_after_a_truncation() {
    let site = Site::with(expiring()).await.restarted_tomorrow().await;
    let emptied = Table { id: TableId(1), ..expiring() };
    site.server.edit(Edit::Recreate(Arc::new(emptied.clone()))).await;
    site.server.edit(purge_ids(emptied, 3)).await;
    assert_eq!(site.ids_in_copy().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_the_copy_although_its_table_is_dropped_at_once() {
    let site = Site::with(expiring()).await.restarted_tomorrow().await;
    site.server.edit(purge_ids(expiring(), 3)).await;
    site.server.edit(Edit::Drop("scans".into())).await;
    assert_eq!(site.ids_in_copy().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_just_before_the_outage_is_finished_in_the_copy() {
    let site = Site::with(expiring()).await;
    site.server.edit(purge_ids(expiring(), 3)).await;
    assert_eq!(site.restarted_tomorrow().await.ids_in_copy().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn the_copy_loses_a_row_that_is_purged_by_its_present_or_its_former_value() {
    for (purged_time, kept) in [(TOMORROW, &[1, 2][..]), (START, &[1])] {
        let site = Site::with(Table { key: vec![0], append_only: false, ..expiring() }).await;
        let site = site.restarted_tomorrow().await;
        let writer = &site.server.writer;
        writer.transact(vec![(SCANS, Op::Upsert, rows([(3, TOMORROW)]))]).await.unwrap();
        let time = Expr::Literal(purged_time.as_event_time().0.into(), Type::TimestampTz);
        let condition = Expr::Column(1, Type::TimestampTz).compare(Comparison::Eq, time);
        let catalog = writer.head().await.unwrap().catalog;
        site.server.edit(catalog.purge_edits(SCANS, condition, PurgeMethod::Rebuild).remove(0)).await;
        assert_eq!(site.ids_in_copy().await, kept);
    }
}

#[tokio::test(start_paused = true)]
async fn the_copy_loses_a_row_that_was_changed_beyond_recognition_and_then_purged() {
    for key in [vec![], vec![0]] {
        // The row is too late to be deleted from the copy in the usual way.
        let lateness = Some(Duration::from_hours(26));
        let table = Table { key, append_only: false, lateness, ..expiring() };
        let site = Site::with(table.clone()).await;
        let at = START.saturating_sub(Duration::from_hours(1));
        site.server.writer.transact(vec![(SCANS, Op::Upsert, rows([(4, at)]))]).await.unwrap();
        let site = site.restarted_tomorrow().await;
        let update = vec![(SCANS, Op::Delete, rows([(4, at)])), (SCANS, Op::Upsert, rows([(9, at)]))];
        site.server.writer.transact(update).await.unwrap();
        site.server.edit(purge_ids(table, 9)).await;
        assert_eq!(site.ids_in_copy().await, [1, 2, 3]);
    }
}
