//! A batch is applied only under the definition by which it was decoded.

use deltaflow_catalog::NameEdit;
use deltaflow_model::{Code, ViewId};
use tokio::time::sleep;

use super::*;
use crate::Reading;

fn decoded(id: i64) -> Batch {
    Batch { decoded_by: Some(Arc::new(scans())), ..batch(rows([(id, START)])) }
}

fn rename(from: &str, to: &str) -> Edit {
    Edit::Names(NameEdit::Rename { from: from.into(), to: to.into() })
}

/// A materialized view of all of `scans`.
fn view(id: u64, name: &str) -> Item {
    Item::View(Arc::new(view_of(scans(), id, name)))
}

/// Starts a server that has `scans` and two views of it, and a writer that hears of each change a second late.
async fn with_lagging_writer(stores: &Memory) -> (Server, Writer) {
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    server.edit(Edit::Create(view(1, "read"))).await;
    server.edit(Edit::Create(view(2, "unread"))).await;
    let lagging = Writer::start(stores.distant(Duration::from_secs(1)), server.sequencer.link());
    sleep(Duration::from_secs(8)).await;
    (server, lagging)
}

/// Whether a transaction that has read the view `read` commits, if `edits` are made while its segment is on its way.
async fn commits_despite(stores: Memory, edits: Vec<Edit>) -> bool {
    let (server, lagging) = with_lagging_writer(&stores).await;
    let before = lagging.latest();
    for edit in edits {
        server.edit(edit).await;
    }
    assert_eq!(lagging.latest().catalog.version(), before.catalog.version(), "the writer has yet to read the edits");
    let writes = vec![(SCANS, Op::Upsert, rows([(1, START)]))];
    let reading = Reading { tables: vec![SCANS], time: before.time, expires: None };
    let stamp = lagging.transact_if(writes, vec![view(1, "read")], Some(reading), None).await.unwrap();
    assert_eq!(server.ids().await.unwrap().len(), usize::from(stamp.is_some()));
    stamp.is_some()
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_decoded_by_a_former_definition_is_refused() {
    let server = Server::with(scans()).await;
    server.writer.submit(decoded(1)).await.unwrap();
    server.edit(rename("scans", "old_scans")).await;
    assert_eq!(server.writer.submit(decoded(2)).await.unwrap_err().code, Code::Conflict);
    assert_eq!(server.ids().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_has_not_heard_of_a_new_definition_applies_only_the_batches_that_it_does_not_affect() {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let other = Arc::new(Table { id: TableId(1), name: "other".into(), ..scans() });
    server.create(Table::clone(&other)).await;
    let lagging = Writer::start(stores.distant(Duration::from_secs(1)), server.sequencer.link());
    sleep(Duration::from_secs(8)).await;

    server.edit(rename("scans", "old_scans")).await;
    assert!(lagging.latest().catalog.get("scans").is_some(), "the writer has yet to read the change");
    let unaffected = |id| lagging.submit(Batch { table: other.id, decoded_by: Some(other.clone()), ..decoded(id) });
    let (first, stale, second) = tokio::join!(unaffected(1), lagging.submit(decoded(2)), unaffected(3));
    assert_eq!(stale.unwrap_err().code, Code::Conflict);
    assert!(first.is_ok() && second.is_ok());
    assert_eq!(server.ids().await.unwrap(), [1, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_from_a_writer_that_has_not_heard_of_a_new_definition_is_outdated() {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let lagging = Writer::start(stores.distant(Duration::from_secs(1)), server.sequencer.link());
    sleep(Duration::from_secs(8)).await;

    let reading = Reading { tables: vec![SCANS], time: lagging.latest().time, expires: None };
    server.edit(rename("scans", "old_scans")).await;
    assert!(lagging.latest().catalog.get("scans").is_some(), "the writer has yet to read the change");
    let commit = |reading| {
        let writes = vec![(SCANS, Op::Upsert, rows([(1, START)]))];
        lagging.transact_if(writes, vec![Item::Table(Arc::new(scans()))], reading, None)
    };
    assert_eq!(tokio::join!(commit(None), commit(Some(reading))), (Ok(None), Ok(None)));
    assert!(server.ids().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_transaction_commits_although_a_view_that_it_has_not_read_is_redefined() {
    for edit in [Edit::Drop("unread".into()), rename("unread", "renamed")] {
        assert!(commits_despite(Memory::default(), vec![edit]).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_is_outdated_if_a_view_or_a_table_that_it_has_read_is_redefined() {
    let exchange = vec![rename("read", "former"), rename("unread", "read")];
    for edits in [vec![Edit::Drop("read".into())], exchange, vec![rename("scans", "old_scans")]] {
        assert!(!commits_despite(Memory::default(), edits).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guarded_batch_is_applied_although_a_view_is_dropped() {
    let (server, lagging) = with_lagging_writer(&Memory::default()).await;
    let reading = Reading { tables: vec![SCANS], time: lagging.latest().time, expires: None };
    server.edit(Edit::Drop("unread".into())).await;
    assert!(lagging.latest().catalog.get("unread").is_some(), "the writer has yet to read the change");
    lagging.submit_if(decoded(1), reading, None).await.unwrap();
    assert_eq!(server.ids().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn the_progress_of_a_backfill_outlasts_other_definitions_but_not_its_view_or_its_build() {
    let id = ViewId(1);
    let endings = [
        Edit::Drop("v".into()),
        Edit::Suspend { view: id, reason: String::new(), cause: None },
        Edit::Rebuild { pool: 0, base: 0 },
    ];
    for ending in endings {
        let server = Server::with(scans()).await;
        server.edit(Edit::Create(view(id.0, "v"))).await;
        let catalog = server.writer.head().await.unwrap().catalog;
        let condition = Edit::WhileRunning { views: vec![id], pool: 0, build: catalog.build(0) };
        let edits = vec![Edit::Backfill { pool: 0, slices: Vec::new() }, condition];
        let propose =
            || server.writer.change_catalog(CatalogChange { version: catalog.version(), edits: edits.clone() });

        server.create(Table { id: TableId(2), name: "other".into(), ..scans() }).await;
        assert_eq!(propose().await.unwrap().unwrap().catalog.version(), catalog.version() + 1);
        server.edit(ending).await;
        server.edit(Edit::Resume(id)).await;
        assert!(propose().await.unwrap().is_none());
    }
}
