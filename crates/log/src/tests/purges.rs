//! A purge takes rows out of the log's files, and counts as a write to its table.

use deltaflow_catalog::Purge;
use deltaflow_scalar::{Comparison, Expr};
use tokio::time::sleep;

use super::*;
use crate::Reading;

/// Purges the rows whose id is `from` or more.
pub(super) fn purge_ids(table: Table, from: i64) -> Edit {
    let condition = Expr::bigint(from).compare(Comparison::Le, Expr::Column(0, Type::Int8));
    Edit::Purge(Arc::new(Purge {
        table: Arc::new(table),
        condition,
        method: None,
        keys: Vec::new(),
        bound_by: deltaflow_model::BinderVersion::CURRENT,
    }))
}

#[tokio::test(start_paused = true)]
async fn purged_rows_leave_every_file_and_later_ones_stay() {
    for key in [vec![], vec![0]] {
        let table = Table { key: key.clone(), lateness: None, ..scans() };
        let stores = Memory::default();
        let server = Server::start(stores.log(), RuntimeClock::from(START));
        server.create(table.clone()).await;
        let write = async |ids: Vec<i64>| {
            let rows = rows(ids.into_iter().map(|id| (id, START)));
            server.writer.transact(vec![(SCANS, Op::Upsert, rows)]).await.unwrap()
        };

        // At the purge some rows are in Parquet, some are deferred if there is a key, and some are in segments.
        write(Vec::from_iter(10..120_010)).await;
        sleep(Duration::from_secs(20)).await;
        write(vec![0, 500]).await;
        sleep(Duration::from_secs(20)).await;
        write(vec![1, 600]).await;
        let bytes_before = stores.blob_bytes();
        server.edit(purge_ids(table, 12)).await;
        write(vec![700]).await;
        sleep(Duration::from_secs(100)).await;

        let mut base = stores.log().base().await.unwrap();
        let mut ids: Vec<i64> = Vec::new();
        while let Some((_, op, rows)) = base.next().await.unwrap() {
            assert_eq!(op, Op::Upsert);
            ids.extend(rows.column(0).words());
        }
        ids.sort_unstable();
        assert_eq!(ids, [0, 1, 10, 11, 700], "with the key {key:?}");
        assert!(stores.blob_bytes() < bytes_before / 2, "{} of {bytes_before} bytes are left", stores.blob_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_purge_is_not_repeated_with_functions_that_may_have_changed() {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let condition = Expr::call("abs", vec![Expr::Column(0, Type::Int8)]).unwrap().test_null();
    let earlier = |condition| {
        Edit::Purge(Arc::new(Purge {
            table: Arc::new(scans()),
            condition,
            method: None,
            keys: Vec::new(),
            bound_by: Default::default(),
        }))
    };
    server.edit(earlier(Expr::Column(0, Type::Int8).test_null())).await;
    assert!(crate::sequencer::recover(&stores.log()).await.is_ok());
    server.edit(earlier(condition)).await;
    let purged = server.writer.head().await.unwrap().next;
    assert!(crate::sequencer::recover(&stores.log()).await.is_err_and(|error| error.message.contains("PURGE")));

    // The sequencer that is running stands for the earlier release.
    sleep(Duration::from_secs(25)).await;
    let log = stores.log();
    assert!(crate::sequencer::recover(&log).await.is_ok());
    let base = log.base().await.unwrap().position.next;
    assert!(base >= purged && log.base_before_pins().await.unwrap() == base);
    assert!(log.base_at(base).await.unwrap().is_some() && log.base_at(0).await.unwrap().is_none());
}

#[test]
fn a_purge_by_a_pattern_is_repeatable_since_the_fourth_release() {
    let matches = vec![Expr::Column(0, Type::Text), Expr::Literal(Value::from(r"\w"), Type::Text)];
    let condition = Expr::call("~", matches).unwrap();
    for (version, is_repeatable) in [(1, false), (2, true)] {
        let bound_by = deltaflow_model::BinderVersion::new(version);
        let purge =
            Purge { table: Arc::new(scans()), condition: condition.clone(), method: None, keys: Vec::new(), bound_by };
        assert_eq!(purge.is_repeatable(), is_repeatable);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_rest_on_a_read_from_before_a_purge_are_passed_over() {
    let server = Server::with(scans()).await;
    let time = server.writer.head().await.unwrap().time;
    server.edit(purge_ids(scans(), 0)).await;
    let writes = vec![(SCANS, Op::Upsert, rows([(1, time)]))];
    let stamp = server
        .writer
        .transact_if(writes, Vec::new(), Some(Reading { tables: vec![SCANS], time, expires: None }), None)
        .await
        .unwrap();
    assert_eq!(stamp, None);
}

#[test]
fn a_purge_keeps_the_rows_that_are_too_costly_to_judge_however_they_are_batched() {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    let table = Arc::new(Table::new(SCANS, "notes", vec![field("length", Type::Int4), field("body", Type::Text)]));
    let text = |text: &str| Expr::Literal(Value::from(text), Type::Text);
    let call = |name, arguments| Expr::call(name, arguments).unwrap();
    let padded = call("repeat", vec![text("a"), Expr::Column(0, Type::Int4)]);
    let takes_memory = (0..60).fold(padded, |value, _| call("reverse", vec![value])).compare(Comparison::Ne, text(""));
    let pattern = text(&format!("%{}b%", "a_".repeat(1000)));
    let takes_time = !call("like", vec![Expr::Column(1, Type::Text), pattern]);

    let long = "a".repeat(500_000);
    for (condition, costly) in [(takes_memory, (500_000, "")), (takes_time, (1, &*long))] {
        let row = |at| if at == 100 { costly } else { (1000, "short") };
        let row = |at| ([Value::Word(row(at).0), Value::from(row(at).1)], 1);
        let rows = Chunk::from_rows(&table.layouts(), (0..300).map(row));
        let purge = Purge {
            table: table.clone(),
            condition,
            method: None,
            keys: Vec::new(),
            bound_by: deltaflow_model::BinderVersion::CURRENT,
        };
        for piece_rows in [300, 7, 1] {
            let pieces = (0..300).step_by(piece_rows).map(|start| rows.slice(start..300.min(start + piece_rows)));
            let kept = Chunk::concat(&Vec::from_iter(pieces.map(|piece| purge.remove_from(&piece))));
            assert_eq!(kept.column(0).words(), [costly.0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_purges_condition_is_in_no_snapshot_and_leaves_the_log_with_its_tick() {
    const ADDRESS: &str = "someone.who.asked@example.com";
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    let before = server.writer.head().await.unwrap();
    let condition = Expr::Literal(Value::from(ADDRESS), Type::Text).test_null();
    let edit = before.catalog.purge_edits(SCANS, condition.clone(), deltaflow_catalog::PurgeMethod::Rebuild).remove(0);
    server.edit(edit).await;
    let is_in = async |folder| {
        let mut all = Vec::new();
        for name in stores.names(folder) {
            all.extend(server.log.blobs.get(&name).await.unwrap().unwrap_or_default());
        }
        String::from_utf8_lossy(&all).contains(ADDRESS)
    };

    // A worker that starts now learns the head from a snapshot, and must still leave the rows out of its replay.
    sleep(Duration::from_secs(25)).await;
    assert!(is_in("segments").await && !is_in("snapshots").await);
    let head = Writer::start(stores.log(), server.sequencer.link()).head().await.unwrap();
    assert_eq!(server.log.rebuilding_purges(&before, &head).await.unwrap()[0].1.condition, condition);

    sleep(Duration::from_secs(100)).await;
    assert!(!is_in("segments").await && !is_in("snapshots").await);
}
