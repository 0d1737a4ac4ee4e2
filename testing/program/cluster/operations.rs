//! An operator's tools on a cluster: sessions and audit logs across gateways, and the naming of nodes that are at fault.

use rustix::process::Signal;
use serde_json::Value;
use tokio_postgres::NoTls;

use crate::engine::{Sql, until};
use crate::rig::Cluster;

#[tokio::test]
async fn one_gateway_sees_and_stops_what_another_serves_and_names_the_nodes_that_it_waits_for() {
    let cluster = Cluster::up("--nodes 12 --token sesame", &[]).await;
    let listing = cluster.listing();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let call = async |request: reqwest::RequestBuilder| -> Value {
        serde_json::from_str(&request.bearer_auth("sesame").send().await.unwrap().text().await.unwrap()).unwrap()
    };
    let sql =
        async |text: &str| call(http.post(format!("http://{}/v1/sql", listing.http[0])).body(text.to_owned())).await;
    let get = async |path: &str| call(http.get(format!("http://{}{path}", listing.http[0]))).await;
    let row_with = |answer: &Value, text: &str| {
        answer["rows"].as_array()?.iter().find(|row| row.as_array().unwrap().contains(&text.into())).cloned()
    };

    let (host, port) = listing.pg[1].rsplit_once(':').unwrap();
    let options = format!("host={host} port={port} user=deltaflow password=sesame");
    let (client, connection) = tokio_postgres::connect(&options, NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t";
    client.batch_execute(&format!("CREATE TABLE t (n int); {view}")).await.unwrap();
    assert_eq!(row_with(&sql("SHOW AUDIT LOG").await, view).unwrap()[1], "gateway-1");
    assert!(cluster.log("gateway-1").contains(view), "the process's own log has the record too");
    let session = row_with(&sql("SHOW SESSIONS").await, "postgres").unwrap();
    assert_eq!(session[1], "gateway-1");
    sql(&format!("CANCEL SESSION {}", session[0])).await;
    assert!(connection.await.unwrap().unwrap_err().as_db_error().unwrap().message().contains("administrator"));

    cluster.signal("worker-0", Signal::STOP);
    cluster.kill(&["worker-1", "gateway-1"]).await;
    let notices = sql("SHOW SESSIONS").await["notices"].to_string();
    assert!(notices.contains("gateway-1"), "{notices}");
    until("a read names the workers", async || {
        let detail = sql("TABLE v").await["error"]["detail"].to_string();
        detail.contains("waiting for worker-0 (not answering), worker-1 (down)").then_some(())
    })
    .await;
    let mut psql = tokio::process::Command::new("psql");
    psql.args([&format!("postgres://deltaflow:sesame@{}", listing.pg[0]), "-Xc", "TABLE v"]);
    let complaints = String::from_utf8(psql.output().await.unwrap().stderr).unwrap();
    assert!(complaints.starts_with("NOTICE:  waiting for worker-0"), "{complaints}");

    // Without the log, the endpoints of the console still answer.
    cluster.kill(&["sequencer-0", "sequencer-1"]).await;
    until("the status names the sequencers", async || {
        (get("/v1/status").await["wait"] == "waiting for sequencer-0 (down), sequencer-1 (down)").then_some(())
    })
    .await;
    let nodes = get("/v1/nodes").await;
    let state =
        |name: &str| nodes.as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()["state"].clone();
    assert_eq!(["worker-0", "worker-1", "etcd-0", "store-0"].map(state), ["unresponsive", "down", "up", "up"]);
    until("the history shows the outage", async || {
        let history = get("/v1/history").await;
        history["points"]
            .as_array()
            .unwrap()
            .iter()
            .any(|point| point["freshness_ms"].as_u64() > Some(1000))
            .then_some(())
    })
    .await;
    cluster.signal("worker-0", Signal::CONT);
}

#[tokio::test]
async fn a_gateway_that_starts_while_no_worker_runs_reports_that_its_views_are_late() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let sql = Sql::at(cluster.listing().http[..1].to_vec());
    sql.run("CREATE MATERIALIZED VIEW v AS SELECT 1; TABLE v").await;
    cluster.kill(&["worker-0", "worker-1", "gateway-0"]).await;
    let lag = async || {
        let metrics = sql.0.fetch("/metrics").await.ok()??;
        let mut lines = str::from_utf8(&metrics).ok()?.lines();
        let seconds: f64 =
            lines.find_map(|line| line.strip_prefix("deltaflow_slowest_view_lag_seconds "))?.parse().ok()?;
        (seconds > 1.0).then_some(())
    };
    // The gateway cannot catch up, so its start never ends.
    let start = async {
        cluster.try_run("start", &["gateway-0"]).await.ok();
        std::future::pending().await
    };
    tokio::select! {
        () = start => {}
        () = until("the lag is over a second", lag) => {}
    }
}

#[tokio::test]
async fn commands_leave_alone_the_folders_and_the_nodes_of_others() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let store = cluster.node("store-0");
    let refusal = async |arguments: &[&str], folder: &std::path::Path| {
        let output = crate::rig::deltaflow().args(arguments).arg(folder).output().await.unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let copy = tempfile::TempDir::new().unwrap();
    for file in ["cluster.toml", "cluster.json"] {
        std::fs::copy(cluster.config_file().with_file_name(file), copy.path().join(file)).unwrap();
    }
    assert!(refusal(&["cluster", "down"], copy.path()).await.contains("is a copy of"));
    assert!(store.process.is_alive());

    // The address is taken, so that neither command would run for ever if it accepted the folder.
    let taken = &cluster.listing().http[0];
    assert!(refusal(&["serve", "--http", taken, "--data"], &store.data).await.contains("a cluster's node"));
    let servers = tempfile::TempDir::new().unwrap();
    refusal(&["serve", "--http", taken, "--restore", "/nowhere", "--data"], servers.path()).await;
    let config = cluster.config_file();
    let node = ["node", "store-0", "--config", config.to_str().unwrap(), "--data"];
    assert!(refusal(&node, servers.path()).await.contains("deltaflow serve"));
}
