//! Shadow views go when their statement ends, however it does, and are in no other statement's way.

use std::sync::Arc;
use std::time::Duration;

use deltaflow::serve::NoNeighbours;
use deltaflow_cluster::{Host, Replicas};
use deltaflow_gateway::{Gateway, Listener};
use deltaflow_log::{Log, Sequencer, SystemClock, Writer};
use deltaflow_tests::wait_while;
use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::JoinHandle;

use crate::client::{Client, Engine, Reply, try_send};
use crate::restart::launch;

const SCHEMA: &str = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t";

/// Waits until the names of the shadow views are such that they `suit`, and returns them.
async fn shadows_when(client: &Client, suit: impl Fn(&[String]) -> bool) -> Vec<String> {
    let poll = async {
        loop {
            let reply = client.sql("SELECT matviewname FROM pg_matviews WHERE matviewname LIKE '%(replacement%'").await;
            if reply.status != 503 {
                let rows: Vec<[String; 1]> = serde_json::from_value(reply.expect(200)["rows"].take()).unwrap();
                if suit(&rows.concat()) {
                    return rows.concat();
                }
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), poll).await.expect("the shadow views never were as expected")
}

/// Sends a replacement whose shadow view never catches up, and returns once that exists.
async fn replace_for_ever(client: &Client) -> (JoinHandle<reqwest::Result<Reply>>, String) {
    let endless = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) + (SELECT count(*) FROM t) AS count
        FROM generate_series(1, 500) a, generate_series(1, 2000) b WHERE md5(repeat((a * b)::text, 30000)) < '8'";
    let statement = tokio::spawn(try_send(client.request(reqwest::Method::POST, "/v1/sql").body(endless)));
    (statement, shadows_when(client, |names| !names.is_empty()).await.remove(0))
}

#[tokio::test]
async fn shadow_views_go_when_their_client_leaves_or_their_gateway_dies() {
    let data = TempDir::new().unwrap();
    let serve = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut server, client) = serve().await;
    client.sql(SCHEMA).await.expect(200);
    replace_for_ever(&client).await.0.abort();
    shadows_when(&client, <[_]>::is_empty).await;

    replace_for_ever(&client).await;
    server.kill().await.unwrap();
    let (_server, client) = serve().await;
    shadows_when(&client, <[_]>::is_empty).await;
}

#[tokio::test]
async fn a_shadow_view_gets_no_grant_or_reader_and_blocks_no_drop() {
    let engine = Engine::with(SCHEMA).await;
    let (statement, shadow) = replace_for_ever(&engine).await;
    engine.sql("CREATE ROLE wall; GRANT SELECT ON ALL MATERIALIZED VIEWS TO wall").await.expect(200);
    assert_eq!(engine.rows("SHOW GRANTS").await, json!([["wall", "v", "SELECT"]]));
    for misuse in ["CREATE VIEW reader AS TABLE ?", "ALTER MATERIALIZED VIEW ? RENAME TO kept"] {
        engine.sql(&misuse.replace('?', &format!("\"{shadow}\""))).await.fails(400, "wrong_object_type");
    }
    engine.sql("DROP MATERIALIZED VIEW v; DROP TABLE t").await.expect(200);
    assert!(statement.await.unwrap().unwrap().text.contains("undefined_table"));
}

#[tokio::test]
async fn a_statement_whose_shadow_views_others_keep_dropping_commits_without_them() {
    let engine = Engine::with(&format!("{SCHEMA}; CREATE ROLE wall")).await;
    let (statement, _) = replace_for_ever(&engine).await;
    for _ in 0..3 {
        let shadow = shadows_when(&engine, |names| !names.is_empty()).await.remove(0);
        engine.sql(&format!("GRANT SELECT ON \"{shadow}\" TO wall; TRUNCATE t")).await.expect(200);
    }
    tokio::time::timeout(Duration::from_secs(300), statement).await.unwrap().unwrap().unwrap().expect(200);
    assert_eq!(engine.rows("SHOW GRANTS").await, json!([]));
}

#[tokio::test]
async fn a_purge_at_a_gateway_that_alone_hears_no_replica_rebuilds_nothing() {
    let data = TempDir::new().unwrap();
    let log = Log::open(data.path()).unwrap();
    let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
    let writer = Writer::start(log.clone(), sequencer.link());
    let [near, deaf] = [1, 0].map(|threads| {
        let folder = data.path().join(format!("gateway-{threads}"));
        let replicas = Replicas::local(Host::new(log.clone(), sequencer.link(), &folder, 1 << 40), threads);
        let gateway = Gateway::new(writer.clone(), replicas, None, NoNeighbours::new(&folder).place(&folder));
        let [http, pg] = [(); 2].map(|()| Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap());
        let client = Client::new(http.address().unwrap());
        tokio::spawn(gateway.serve(http, pg));
        client
    });
    wait_while!(near.get("/readyz").await.status != 200);
    near.sql(&format!("{SCHEMA}; INSERT INTO t VALUES (1), (2)")).await.expect(200);
    wait_while!(deaf.sql("PURGE FROM t WHERE n = 1").await.status == 503);
    assert_eq!(near.rows("TABLE v").await, json!([[1]]));
    assert_eq!(writer.latest().catalog.build(0).restarts, 0);
}
