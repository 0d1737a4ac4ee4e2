//! Getting out of a poisoned log: dropping a view, cancelling a query and purging rows, while no worker lives.
//!
//! The workers are killed from outside, so that no test has to take all the machine's memory. That they never touch what
//! was taken back is seen from the number of updates that they have processed.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use reqwest::{Response, StatusCode};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::rig::{Cluster, Ports, TIMEOUT, deltaflow};

const SCHEMA: &str = "
    CREATE TABLE scans (hub int NOT NULL, n int NOT NULL, kind text) WITH (append_only = true);
    CREATE TABLE routes (id int PRIMARY KEY, region text);
    CREATE TABLE numbers (n int);
    CREATE MATERIALIZED VIEW highest AS SELECT hub, max(n) AS n FROM scans GROUP BY hub;
    CREATE MATERIALIZED VIEW top AS SELECT n FROM scans ORDER BY n DESC LIMIT 2;
    CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int AS n FROM highest;
    CREATE MATERIALIZED VIEW regions AS SELECT id, region FROM routes;
    CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM numbers;
    INSERT INTO scans SELECT g % 2, g, 'ok' FROM generate_series(1, 10) g;
    INSERT INTO routes VALUES (1, 'north'), (2, 'south'), (3, 'east');
    INSERT INTO numbers SELECT g FROM generate_series(1, 200) g";
/// It pairs 200 rows five times over, which would take hours.
const ENDLESS: &str = "SELECT count(*) FROM numbers a, numbers b, numbers c, numbers d, numbers e
    WHERE (a.n + b.n + c.n + d.n + e.n) % 7 = 0";
/// Far more than all the other rows of a test, even if each is processed by every operator of every worker.
const POISON_ROWS: u64 = 50_000;

/// A gateway's HTTP interface.
#[derive(Clone)]
struct Api {
    http: reqwest::Client,
    base: String,
}

/// Sums up one view's changes.
struct Subscriber {
    response: Response,
    unread: Vec<u8>,
    /// The copies of each row, by its JSON.
    rows: BTreeMap<String, i64>,
    complete: u64,
}

#[tokio::test]
async fn a_cluster_of_several_shards_gets_out_of_a_poisoned_log() {
    recover_cluster("--nodes 16 --shards 3 --root-shards 1").await;
}

#[tokio::test]
async fn a_cancelled_query_that_a_truncate_overtakes_stays_cancelled() {
    let cluster = Cluster::up("--nodes 14 --shards 2 --processes-per-replica 1", &[]).await;
    let api = Api::new(&cluster.listing().http[0]);
    api.sql(SCHEMA).await;
    until(async || api.rows("SHOW QUERIES").await == json!([])).await;
    let overtake = async {
        let mut listed = json!([]);
        until(async || {
            listed = api.rows("SHOW QUERIES").await;
            listed != json!([])
        })
        .await;
        api.sql(&format!("TRUNCATE routes; CANCEL QUERY {}", listed[0][0].as_str().unwrap())).await
    };
    let ((_, answer), _) = tokio::join!(api.sql_when_ready(ENDLESS), overtake);
    assert_eq!(answer["error"]["code"], "cancelled", "{answer}");
}

#[tokio::test]
async fn a_cluster_of_one_shard_gets_out_of_a_poisoned_log() {
    recover_cluster("--nodes 12").await;
}

/// The view is never computed after the first purge, and no replica is ready for longer than a read would wait.
#[tokio::test]
async fn a_connected_subscriber_waits_for_its_view_however_long_no_replica_is_ready_after_a_purge() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let api = Api::new(&cluster.listing().http[0]);
    api.sql(SCHEMA).await;
    api.sql(
        "CREATE MATERIALIZED VIEW heavy AS SELECT count(*) FROM routes, generate_series(1, id) n
         WHERE md5(repeat(n::text, 30000)) <> ''",
    )
    .await;
    let before = api.sql("TABLE heavy").await["time"].as_u64().unwrap();
    let mut subscriber = api.subscribe("heavy").await;
    assert_eq!(subscriber.read_through(before).await, ["[6]"]);

    api.sql("INSERT INTO routes VALUES (200000, 'poison')").await;
    api.sql("PURGE REBUILD FROM routes WHERE id = 2").await;
    // Once another view answers, the gateway knows that this one has been replaced.
    assert_eq!(api.rows("TABLE counted").await, json!([[200]]));
    cluster.kill(&["worker-0", "worker-1"]).await;
    sleep(Duration::from_secs(7)).await;
    let stamp = api.sql("PURGE FROM routes WHERE region = 'poison'").await["time"].as_u64().unwrap();
    cluster.run("up", &[]).await;
    assert_eq!(subscriber.read_through(stamp).await, ["[4]"]);
}

async fn recover_cluster(shape: &str) {
    let cluster = Cluster::up(shape, &[]).await;
    let api = Api::new(&cluster.listing().http[0]);
    let nodes = cluster.listing().nodes.into_iter().map(|node| node.name.to_string());
    let workers = Vec::from_iter(nodes.filter(|name| name.starts_with("worker")));
    let workers = Vec::from_iter(workers.iter().map(String::as_str));
    api.sql(SCHEMA).await;
    let has_shards = shape.contains("--shards");
    if has_shards {
        // With one shard dead, the views of the others stall, and input is refused. Definitions are not.
        cluster.kill(&["worker-0", "worker-3"]).await;
        until(async || api.try_send("numbers", "n\n0").await == StatusCode::TOO_MANY_REQUESTS).await;
        for definition in ["CREATE MATERIALIZED VIEW brief AS TABLE numbers", "DROP MATERIALIZED VIEW brief"] {
            assert_eq!(api.try_sql(definition).await.unwrap().0, StatusCode::OK);
        }
        cluster.run("up", &[]).await;
    }

    // Only where there are several shards does a one-off query go by way of the log. The workers are killed as soon as
    // it is there, or they would withdraw it themselves.
    let declared = api.declared().await;
    let mut query = None;
    if has_shards {
        until(async || api.rows("SHOW QUERIES").await == json!([])).await;
        let asker = api.clone();
        tokio::spawn(async move { asker.try_sql(ENDLESS).await });
        until(async || api.rows("SHOW QUERIES").await != json!([])).await;
        query = Some(api.rows("SHOW QUERIES").await[0].clone());
    }
    cluster.kill(&workers).await;
    api.sql(&format!("CREATE MATERIALIZED VIEW endless AS {ENDLESS}")).await;
    api.send_poison().await;

    if let Some(query) = query {
        assert_eq!(query[2], "numbers");
        api.sql(&format!("CANCEL QUERY {}", query[0].as_str().unwrap())).await;
        assert_eq!(api.rows("SHOW QUERIES").await, json!([]));
    }
    api.sql("DROP MATERIALIZED VIEW endless").await;
    api.sql("CREATE OR REPLACE MATERIALIZED VIEW regions AS TABLE routes").await;
    api.purge_poison().await;
    cluster.run("up", &[]).await;
    api.check_recovery(declared).await;
    api.purge_under_a_subscriber().await;

    cluster.kill(&workers).await;
    workers.iter().for_each(|worker| cluster.wipe(worker));
    cluster.run("up", &[]).await;
    assert_eq!(api.rows("TABLE top").await, json!([[9], [8]]));
}

#[tokio::test]
async fn a_server_with_no_workers_gets_out_of_a_poisoned_log_and_its_backups_lack_the_rows() {
    let ports = Ports::reserve();
    let address = format!("127.0.0.1:{}", ports.first);
    let api = Api::new(&address);
    let folder = TempDir::new().unwrap();
    let data = folder.path().join("data");
    let mut server = serve(&api, &data, &["--workers=2"]).await;
    api.sql(SCHEMA).await;
    let declared = api.declared().await;
    server.kill().await.unwrap();

    // A dropped view is left out of a replay from a checkpoint, with no purge to make the server start from the tables.
    server = serve(&api, &data, &["--workers=0"]).await;
    api.sql(&format!("CREATE MATERIALIZED VIEW endless AS {ENDLESS}")).await;
    // The replay gets at most 64 ticks ahead of the workers, so they would have begun the view before they heard of this.
    sleep(Duration::from_secs(8)).await;
    api.sql("DROP MATERIALIZED VIEW endless").await;
    server.kill().await.unwrap();
    server = serve(&api, &data, &["--workers=2"]).await;
    api.check_recovery(declared).await;
    let declared = api.declared().await;
    server.kill().await.unwrap();

    // A suspended view is left out too, and stays suspended although a table that it reads is purged.
    server = serve(&api, &data, &["--workers=0"]).await;
    api.sql(&format!("CREATE MATERIALIZED VIEW paused AS {ENDLESS} AND a.n IN (SELECT n FROM scans)")).await;
    api.send_poison().await;
    api.sql("ALTER MATERIALIZED VIEW paused SUSPEND").await;
    api.purge_poison().await;
    server.kill().await.unwrap();
    server = serve(&api, &data, &["--workers=2"]).await;
    api.check_recovery(declared).await;
    assert_eq!(api.try_sql("TABLE paused").await.unwrap().1["error"]["code"], "view_suspended");
    api.purge_under_a_subscriber().await;

    let backups = folder.path().join("backups");
    assert!(deltaflow().arg("backup").arg(&backups).args(["--http", &address]).status().await.unwrap().success());
    server.kill().await.unwrap();
    let restore = format!("--restore={}", backups.display());
    let _server = serve(&api, &folder.path().join("restored"), &["--workers=2", &restore]).await;
    assert_eq!(api.rows("SELECT count(*), max(n) FROM scans").await, json!([[9, 9]]));
    assert_eq!(api.rows("SELECT * FROM routes ORDER BY 1").await, json!([[1, "north"], [3, "west"]]));
}

/// Returns once it takes statements.
async fn serve(api: &Api, data: &Path, flags: &[&str]) -> Child {
    let mut command = deltaflow();
    command.args(["serve", "--pg=127.0.0.1:0", "--http", api.base.trim_start_matches("http://"), "--data"]);
    let server = command.arg(data).args(flags).spawn().unwrap();
    api.sql("SHOW TABLES").await;
    server
}

impl Api {
    fn new(address: &impl std::fmt::Display) -> Self {
        Self { http: reqwest::Client::builder().no_proxy().build().unwrap(), base: format!("http://{address}") }
    }

    /// A time that the view `counted` has declared.
    async fn declared(&self) -> u64 {
        self.sql("TABLE counted").await["time"].as_u64().unwrap()
    }

    /// Rows that would be the highest of their hubs. Route 2 is replaced by one too, and route 3 for a moment.
    async fn send_poison(&self) {
        let scans = String::from_iter((0..POISON_ROWS).map(|n| format!("\n{},{},poison", n % 3, n + 100)));
        for (table, csv) in
            [("scans", &*format!("hub,n,kind{scans}")), ("routes", "id,region\n2,poison\n3,poison\n3,west")]
        {
            until(async || self.try_send(table, csv).await == StatusCode::OK).await;
        }
    }

    async fn purge_poison(&self) {
        self.sql("PURGE FROM scans WHERE length(kind) > 2").await;
        self.sql("PURGE FROM routes WHERE region = 'poison'").await;
    }

    /// Checks the views, and that a subscriber can resume after the time `declared` if its view read no purged table.
    async fn check_recovery(&self, declared: u64) {
        assert_eq!(self.rows("TABLE top").await, json!([[10], [9]]));
        assert_eq!(self.rows("TABLE total").await, json!([[19]]));
        let now = self.declared().await;
        self.subscribe(&format!("counted&after={declared}")).await.read_through(now).await;

        // Workers report their figures once a second.
        sleep(Duration::from_secs(2)).await;
        let metrics = self.http.get(format!("{}/metrics", self.base)).send().await.unwrap().text().await.unwrap();
        let counts = metrics.lines().filter(|line| line.starts_with("deltaflow_updates_processed_total"));
        let updates: f64 = counts.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum();
        assert!(0.0 < updates && updates < POISON_ROWS as f64 / 2.0, "the workers processed {updates} updates");

        for view in ["highest", "top", "total", "regions", "counted"] {
            assert_eq!(self.rows(&format!("VERIFY {view}")).await[0][2], 0, "{view} differs from its query");
        }
    }

    /// Purges the highest row while the workers run. The views have forgotten the rows that must take its place.
    async fn purge_under_a_subscriber(&self) {
        assert_eq!(self.rows("SELECT * FROM regions ORDER BY 1").await, json!([[1, "north"], [3, "west"]]));
        let before = self.sql("TABLE top").await["time"].as_u64().unwrap();
        let mut subscriber = self.subscribe("top").await;
        assert_eq!(subscriber.read_through(before).await, ["[10]", "[9]"]);
        let stamp = self.sql("PURGE FROM scans WHERE n = 10").await["time"].as_u64().unwrap();
        assert_eq!(self.rows("TABLE total").await, json!([[17]]));
        assert_eq!(subscriber.read_through(stamp).await, ["[8]", "[9]"]);

        // A purge says nothing about rows that come after it.
        self.sql("INSERT INTO routes VALUES (4, 'poison')").await;
        assert_eq!(self.rows("SELECT count(*) FROM regions").await, json!([[3]]));
        self.sql("DELETE FROM routes WHERE id = 4").await;
    }

    async fn try_sql(&self, sql: &str) -> Option<(StatusCode, Value)> {
        let response = self.http.post(format!("{}/v1/sql", self.base)).body(sql.to_owned()).send().await.ok()?;
        Some((response.status(), serde_json::from_str(&response.text().await.ok()?).unwrap()))
    }

    /// Sends it again for as long as the engine is not there or not ready.
    async fn sql_when_ready(&self, sql: &str) -> (StatusCode, Value) {
        let mut answer = None;
        until(async || {
            answer = self.try_sql(sql).await.filter(|(status, _)| !matches!(status.as_u16(), 429 | 503));
            answer.is_some()
        })
        .await;
        answer.unwrap()
    }

    async fn sql(&self, sql: &str) -> Value {
        let (status, body) = self.sql_when_ready(sql).await;
        assert_eq!(status, StatusCode::OK, "{sql}: {body}");
        body
    }

    async fn rows(&self, sql: &str) -> Value {
        self.sql(sql).await["rows"].take()
    }

    async fn try_send(&self, table: &str, csv: &str) -> StatusCode {
        let request = self.http.post(format!("{}/v1/tables/{table}/rows", self.base));
        request.header("Content-Type", "text/csv").body(csv.to_owned()).send().await.unwrap().status()
    }

    async fn subscribe(&self, views: &str) -> Subscriber {
        let response = self.http.get(format!("{}/v1/subscribe?views={views}", self.base)).send().await.unwrap();
        assert_eq!(response.status(), StatusCode::OK);
        Subscriber { response, unread: Vec::new(), rows: BTreeMap::new(), complete: 0 }
    }
}

impl Subscriber {
    /// The view's rows at the first complete time that is `time` or later.
    async fn read_through(&mut self, time: u64) -> Vec<String> {
        while self.complete < time {
            let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') else {
                let piece = timeout(TIMEOUT, self.response.chunk()).await.unwrap().unwrap();
                self.unread.extend(piece.expect("the subscription goes on"));
                continue;
            };
            let line: Value = serde_json::from_slice(&Vec::from_iter(self.unread.drain(..=end))).unwrap();
            assert!(line.get("error").is_none(), "{line}");
            self.complete = line["complete"].as_u64().unwrap_or(self.complete);
            for change in line["changes"].as_array().into_iter().flatten() {
                *self.rows.entry(change[1].to_string()).or_default() += change[0].as_i64().unwrap();
            }
        }
        self.rows.retain(|_, copies| *copies != 0);
        assert!(self.rows.values().all(|&copies| copies == 1), "{:?}", self.rows);
        self.rows.keys().cloned().collect()
    }
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(TIMEOUT, waiting).await.expect("it happens in the end");
}
