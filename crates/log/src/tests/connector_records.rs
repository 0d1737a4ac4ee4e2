//! Rows that are committed together with a connector's note of where they came from.

use deltaflow_catalog::{Connector, ConnectorEndpoint, ConnectorId, Flow, Outflow, Purge};
use deltaflow_model::{Error, ViewId};
use deltaflow_scalar::Expr;
use futures::future::join_all;

use super::*;
use crate::{ConnectorRecord, ConnectorRecordId};

pub(super) const RECORD: ConnectorRecordId = ConnectorRecordId(ConnectorId(1), 0);

impl Server {
    pub(super) async fn with_connector() -> Self {
        let server = Self::with(scans()).await;
        let flow = Flow::KafkaSink(Outflow { view: "v".into(), key: Vec::new(), format: Default::default() });
        let name = "c".into();
        let resource = "t".into();
        let endpoint = ConnectorEndpoint::default();
        server
            .edit(Edit::Connect(Arc::new(Connector { id: RECORD.0, name, resource, endpoint, flow, paused: false })))
            .await;
        server
    }

    /// Commits rows with a record, and returns whether they were applied. An untimely row is replaced by one whose id
    /// is 100 more than its place.
    pub(super) async fn mark(&self, revision: u64, written: Chunk) -> bool {
        let stand_in = |(_, row, _): (usize, usize, Error)| (100 + row as i64, START);
        let divert = Arc::new(move |untimely: Vec<_>| (SCANS, Op::Upsert, rows(untimely.into_iter().map(stand_in))));
        let record = ConnectorRecord { id: RECORD, revision, note: "note".into(), read_from: None };
        self.writer.commit_with_record(record, vec![(SCANS, Op::Upsert, written)], divert).await.unwrap().is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn of_all_who_offer_a_revision_one_has_its_rows_applied() {
    let server = Server::with_connector().await;
    let in_one_tick = join_all([1, 2].map(|id| server.mark(1, rows([(id, START)])))).await;
    assert_eq!(in_one_tick, [true, false]);
    assert!(!server.mark(1, rows([(3, START)])).await, "a zombie");
    assert!(!server.mark(3, rows([(4, START)])).await, "a gap");
    assert!(server.mark(2, rows([(5, START)])).await);
    assert_eq!(server.ids().await.unwrap(), [1, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_late_row_is_diverted_at_the_same_stamp() {
    let server = Server::with_connector().await;
    assert!(server.mark(1, rows([(1, START), (2, CommitTime(0)), (3, START)])).await);
    assert_eq!(server.ids().await.unwrap(), [1, 3, 101]);
}

#[tokio::test(start_paused = true)]
async fn a_connector_record_outlives_its_tick_but_not_its_connector() {
    let server = Server::with_connector().await;
    assert!(server.mark(1, rows([])).await);
    tokio::time::sleep(Duration::from_secs(200)).await;
    assert!(server.log.compaction().await.unwrap().oldest > 100, "its tick has been trimmed");
    let second_writer = Writer::start(server.log.clone(), server.sequencer.link());
    assert_eq!(second_writer.head().await.unwrap().connector_records.revision(RECORD), 1);

    server.edit(Edit::Disconnect("c".into())).await;
    assert_eq!(server.writer.head().await.unwrap().connector_records.revision(RECORD), 0);
    assert!(!server.mark(1, rows([(1, START)])).await && !server.mark(2, rows([(1, START)])).await);
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_read_from_a_view_before_a_purge_are_passed_over() {
    let server = Server::with_connector().await;
    let table = Arc::new(scans());
    server.edit(Edit::Create(Item::View(Arc::new(view_of(scans(), 2, "v"))))).await;
    let commit = async |revision, view| {
        let record = ConnectorRecord { id: RECORD, revision, note: "note".into(), read_from: Some(ViewId(view)) };
        let writes = vec![(SCANS, Op::Upsert, rows([(view as i64, START)]))];
        server.writer.commit_with_record(record, writes, Arc::new(|_| unreachable!())).await.unwrap().is_some()
    };
    assert!(commit(1, 2).await);
    server
        .edit(Edit::Purge(Arc::new(Purge {
            table,
            condition: Expr::null(Type::Bool),
            method: None,
            keys: Vec::new(),
            bound_by: Default::default(),
        })))
        .await;
    assert!(!commit(2, 2).await && commit(2, 3).await);
    assert_eq!(server.ids().await.unwrap(), [2, 3]);
}
