//! A pinned client of the Rust library, whose gateway falls silent.

use std::sync::Arc;

use arrow_array::{Int64Array, RecordBatch};
use deltaflow_client::{ApiClient, BatchProducer, BatchUpload, ViewSubscription};
use rustix::process::Signal;
use tokio::time::timeout;

use crate::engine::{Engine, Sql};
use crate::rig::{Cluster, Ports, TIMEOUT};

#[tokio::test(flavor = "multi_thread")]
async fn hedged_batches_and_subscriptions_count_every_row_once_while_gateways_are_paused_in_turn() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let sql = Sql(ApiClient::new(cluster.listing().http, None).unwrap());
    let schema = "CREATE TABLE IF NOT EXISTS t (n bigint);
        CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n, count(*) FROM t GROUP BY n";
    sql.0.sql(schema).await.unwrap();
    let mut producer = BatchProducer::new(sql.0.apart().unwrap(), "scanner".into());
    let mut subscription = ViewSubscription::new(sql.0.apart().unwrap(), "v");
    let mut seen: Vec<(i64, (i64, i64))> = Vec::new();
    let mut send = async || {
        let n = seen.len() as i64;
        let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![n])) as _)]).unwrap();
        let stamp = producer.send(&BatchUpload::upsert("t", &rows)).await.unwrap().unwrap().stamp;
        loop {
            let step = timeout(TIMEOUT, subscription.next()).await.unwrap().unwrap();
            seen.extend(step.changes.iter().flat_map(|changes| changes.rows::<(i64, i64)>().unwrap()));
            if step.complete >= stamp {
                break;
            }
        }
        assert!(seen.iter().copied().eq((0..=n).map(|n| (1, (n, 1)))), "{seen:?}");
    };

    // A gateway that wakes up still has the batch that was given up, and submits it.
    for gateway in ["gateway-0", "gateway-1"] {
        for signal in [Signal::CONT, Signal::STOP, Signal::CONT] {
            cluster.signal(gateway, signal);
            for _ in 0..5 {
                send().await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_after_an_unanswered_attempt_uses_up_its_sequence() {
    let ports = Ports::reserve();
    let client = ApiClient::new(vec![format!("127.0.0.1:{}", ports.first)], None).unwrap();
    let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![1])) as _)]).unwrap();
    let upload = BatchUpload::upsert("t", &rows);
    let send = async || BatchProducer::new(client.clone(), "scanner".into()).send(&upload).await.unwrap_err();
    let silent = tokio::net::TcpListener::bind(("127.0.0.1", ports.first)).await.unwrap();
    let start = async {
        timeout(TIMEOUT, silent.accept()).await.unwrap().unwrap();
        drop(silent);
        Engine::start(ports.first, String::new(), &[])
    };
    let (refusal, engine) = tokio::join!(send(), start);
    assert!(refusal.to_string().contains("does not exist"), "{refusal:#}");
    engine.sql.run("CREATE TABLE t (n bigint)").await;
    assert!(send().await.to_string().contains("has been used before"));
}
