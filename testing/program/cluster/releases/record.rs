//! Has a release write the folders and the backup that later releases must open.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use super::{
    Answers, CLUSTER_PORT, FIXTURES, FixedCluster, Serving, TOKEN, checkpoint_manifests, definitions, listing, run,
    send_batch,
};
use crate::engine::{Sql, until};
use crate::{kafka, postgres};

const SCHEMA: &str = include_str!("../../../fixtures/schema.sql");
const UPSTREAM: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1, 'one'), (2, NULL);
    CREATE PUBLICATION erp FOR TABLE orders";
const RECORDS: [(i32, &str); 3] = [(0, r#"{"id": 1}"#), (0, r#"{"id": 2}"#), (2, r#"{"id": 3}"#)];
/// Changes that the backup lacks, and that the folders have only in their latest ticks.
const LATER_CHANGES: &str = "
    ALTER TABLE hubs ADD COLUMN docks int;
    UPDATE hubs SET region = 'west' WHERE id = 2;
    DELETE FROM parcels WHERE id % 10 = 3;
    CREATE MATERIALIZED VIEW docks AS SELECT region, sum(docks) AS docks FROM hubs GROUP BY region";
/// The tables and the plain views.
const OTHER_RELATIONS: &str = "hubs parcels scans depots pings events orders totals_archive totals located";

/// Writes the archive of the release that `program` is.
pub(super) async fn record(program: &str) {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    let save = |part: &str, answers: &Answers| {
        fs::write(folder.join(part).with_extension("json"), serde_json::to_vec(answers).unwrap()).unwrap();
    };

    let (_broker, topic) = kafka::topic_with("events", &RECORDS).await;
    let (_database, from_postgres) = postgres::database_with(UPSTREAM).await;
    let sources = format!("CREATE SOURCE feed INTO events FROM KAFKA ({topic}); {from_postgres}");

    let mut server = Serving::start(program, &folder.join("data"), &[]);
    let answers = fill(program, &server.sql, &sources, &folder.join("backup")).await;
    save("backup", &answers);
    save("data", &change(&server.sql, &folder.join("data"), answers).await);
    server.process.kill().await.unwrap();

    let port = CLUSTER_PORT.to_string();
    let shape = ["--shards", "2", "--threads", "1", "--memory", "512MiB", "--base-port", &port];
    let cluster = FixedCluster::up(program, &folder.join("cluster"), &shape).await;
    let answers = fill(program, &cluster.sql, &sources, &folder.join("unused")).await;
    save("cluster", &change(&cluster.sql, &folder.join("cluster/worker-0"), answers).await);
    drop(cluster);

    // The listing names processes of this machine, and etcd makes its keys again. Most of its other files are zeros.
    let version = String::from_utf8(Command::new(program).arg("--version").output().await.unwrap().stdout).unwrap();
    let archive = Path::new(FIXTURES).join(format!("{}.tar.gz", version.split_whitespace().last().unwrap()));
    let mut tar = Command::new("tar");
    tar.args(["--numeric-owner", "--owner=0", "--group=0", "--sparse", "--hole-detection=raw"]);
    tar.args(["--exclude=cluster/cluster.json", "--exclude=etcd/fixtures", "--exclude=cluster/*-[0-9].log", "-czf"])
        .arg(archive);
    let parts = ["backup", "data", "cluster"];
    run(tar.args(parts).args(parts.map(|part| format!("{part}.json"))).current_dir(folder)).await;
}

/// Stores one of everything, and takes a `backup`, which also compacts the log.
async fn fill(program: &str, sql: &Sql, sources: &str, backup: &Path) -> Answers {
    for script in SCHEMA.split("\n\n") {
        sql.run(script).await;
    }
    let token = sql.rows("CREATE TOKEN wall FOR ROLE dispatch").await[0][1].as_str().unwrap().into();
    let receipt = send_batch(sql).await;

    // The sources are then paused, since their servers will be gone.
    sql.run(sources).await;
    for (name, table, rows) in [("feed", "events", 3), ("erp", "orders", 2)] {
        sql.shows(name, |line| line["status"] == "running").await;
        sql.comes_to(&format!("SELECT count(*) FROM {table}"), json!([[rows]])).await;
        sql.run(&format!("ALTER SOURCE {name} PAUSE")).await;
        sql.shows(name, |line| line["status"] == "paused").await;
    }
    sql.comes_to("SELECT count(*) FROM totals_archive", json!([[2]])).await;
    let rows = read_everything(sql).await;
    let mut offsets = Vec::new();
    for name in ["feed", "erp"] {
        offsets.push((name.into(), sql.shows(name, |line| !line["offsets"].is_null()).await["offsets"].clone()));
    }

    let address = &sql.0.addresses()[0];
    run(Command::new(program).arg("backup").arg(backup).args(["--token", TOKEN, "--http", address])).await;
    Answers { token, receipt, offsets, rows }
}

/// Makes the later changes, once the worker with this `data` folder has a checkpoint.
async fn change(sql: &Sql, data: &Path, answers: Answers) -> Answers {
    until("there is a checkpoint", async || checkpoint_manifests(data).pop()).await;
    sql.run(LATER_CHANGES).await;
    Answers { rows: read_everything(sql).await, ..answers }
}

async fn read_everything(sql: &Sql) -> Vec<(String, Value)> {
    let views = definitions(sql).await.into_iter().map(|(name, _)| name).filter(|name| name != "resting");
    let relations = OTHER_RELATIONS.split(' ').map(String::from).chain(views).map(|it| listing(&it));
    let listings = ["SHOW VIEWS", "SHOW GRANTS", "SHOW TOKENS", "SHOW INDEXES"].map(String::from);
    let mut answers = Vec::new();
    for query in relations.chain(listings) {
        let rows = sql.rows(&query).await;
        answers.push((query, rows));
    }
    answers
}
