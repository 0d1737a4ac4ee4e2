//! A batch is applied only under the definition by which it was decoded.

use deltaflow_catalog::{NameEdit, View};
use deltaflow_ir::Operator;
use deltaflow_model::{Code, ViewId};
use tokio::time::sleep;

use super::*;
use crate::Reading;

fn decoded(id: i64) -> Batch {
    Batch { decoded_by: Some(Arc::new(scans())), ..batch(rows([(id, START)])) }
}

fn rename() -> Edit {
    Edit::Names(NameEdit::Rename { from: "scans".into(), to: "old_scans".into() })
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_decoded_by_a_former_definition_is_refused() {
    let server = Server::with(scans()).await;
    server.writer.submit(decoded(1)).await.unwrap();
    server.edit(rename()).await;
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

    server.edit(rename()).await;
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

    let reading = Reading { tables: vec![SCANS], time: lagging.latest().time };
    server.edit(rename()).await;
    assert!(lagging.latest().catalog.get("scans").is_some(), "the writer has yet to read the change");
    let commit = |reading| {
        let writes = vec![(SCANS, Op::Upsert, rows([(1, START)]))];
        lagging.transact_if(writes, vec![Item::Table(Arc::new(scans()))], reading, None)
    };
    assert_eq!(tokio::join!(commit(None), commit(Some(reading))), (Ok(None), Ok(None)));
    assert!(server.ids().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_progress_of_a_backfill_outlasts_other_definitions_but_not_its_view_or_its_build() {
    let id = ViewId(1);
    let endings =
        [Edit::Drop("v".into()), Edit::Suspend { view: id, reason: String::new() }, Edit::Rebuild { pool: 0, base: 0 }];
    for ending in endings {
        let server = Server::with(scans()).await;
        let view = View {
            id,
            name: "v".into(),
            materialized: true,
            sql: String::new(),
            relation: Operator::Table(Arc::new(scans())).into(),
            fields: scans().fields,
            order: Vec::new(),
            dependencies: [scans().name].into(),
            table_widths: Default::default(),
            resolution: Default::default(),
        };
        server.edit(Edit::Create(Item::View(Arc::new(view)))).await;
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
