//! Bulk imports, by HTTP and by `deltaflow import`.

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::{Client, Engine, NOON, Reply, send};
use crate::restart::{launch_with, launch_within};
use crate::roles::Depot;

async fn stage(client: &Client, target: &str, csv: &str, sequence: u64) -> Reply {
    let separator = if target.contains('?') { '&' } else { '?' };
    send(client.numbered_csv(&format!("{target}{separator}op=stage"), csv, sequence)).await
}

async fn commit(client: &Client, table: &str, parts: &[&Value], sequence: u64) -> Reply {
    let body = json!({ "parts": Vec::from_iter(parts.iter().map(|answer| &answer["part"])) }).to_string();
    let request = client.batch(&format!("{table}?op=commit"), "application/json", body);
    send(request.header("Deltaflow-Producer", "test").header("Deltaflow-Sequence", sequence)).await
}

/// Runs `deltaflow import`, and returns whether it succeeded and all that it said.
async fn import(client: &Client, table: &str, file: &Path, flags: &[&str]) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.args(["import", table]).arg(file).arg(format!("--http={}", client.address)).args(flags);
    let output = command.env_remove("DELTAFLOW_TOKEN").kill_on_drop(true).output().await.unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn parts_apply_in_their_order_at_one_stamp_and_by_the_tables_rules() {
    let engine = Engine::with(
        "CREATE TABLE parcels (id int PRIMARY KEY, kg int CHECK (kg > 0), hub text NOT NULL DEFAULT 'none');
         CREATE TABLE prices (id int PRIMARY KEY, cents int, v bigint NOT NULL) WITH (version_column = 'v');
         CREATE MATERIALIZED VIEW weight AS SELECT sum(kg) FROM parcels;
         INSERT INTO parcels VALUES (1, 1, 'old'), (9, 9, 'old');
         INSERT INTO prices VALUES (1, 10, 5), (2, 20, 5)",
    )
    .await;
    let mut lines = engine.subscribe("views=weight").await;
    let bad = "id,kg\n1,5\n2,-1\nx,3\n3,30";
    assert_eq!(stage(&engine, "parcels", bad, 1).await.fails(422, "bad_row")["rows"][0]["row"], 1);
    let first = stage(&engine, "parcels?on_error=skip", bad, 1).await.expect(207);
    assert_eq!((&first["accepted"], &first["refused_rows"]), (&json!(2), &json!(2)));
    let second = stage(&engine, "parcels", "id,kg\n3,300\n4,40\n4,400", 1).await.expect(200);
    let before = engine.sql("SELECT * FROM weight").await;
    assert_eq!(before.expect(200)["rows"], json!([[10]]));
    lines.changes_through(before.time()).await;

    let stamp = commit(&engine, "parcels", &[&first, &second], 1).await.time();
    let changes = lines.changes_through(stamp).await;
    assert_eq!((changes.as_array().unwrap().len(), &changes[0]["time"]), (1, &json!(stamp)), "{changes}");
    let expected = json!([[1, 5, "none"], [3, 300, "none"], [4, 400, "none"], [9, 9, "old"]]);
    assert_eq!(engine.rows("SELECT * FROM parcels ORDER BY id").await, expected);

    // A resend gets the first answer, even once the table has changed.
    engine.sql("ALTER TABLE parcels ADD COLUMN note text").await.expect(200);
    let again = commit(&engine, "parcels", &[&first, &second], 1).await.expect(200);
    assert_eq!((&again["time"], &again["accepted"], &again["duplicate"]), (&json!(stamp), &json!(5), &json!(true)));

    let versions = stage(&engine, "prices", "id,cents,v\n1,11,4\n2,23,7\n2,22,6\n3,30,1", 2).await.expect(200);
    commit(&engine, "parcels", &[&versions], 2).await.fails(409, "serialization_failure");
    commit(&engine, "prices", &[&versions], 2).await.expect(200);
    assert_eq!(engine.rows("SELECT id, cents FROM prices ORDER BY id").await, json!([[1, 10], [2, 23], [3, 30]]));
}

#[tokio::test]
async fn no_row_gets_past_a_watermark_or_a_constraint_that_came_after_its_staging() {
    let engine = Engine::with(
        "CREATE TABLE scans (id int, at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at', lateness = '1 hour')",
    )
    .await;
    let rows = "id,at\n1,2030-01-01T11:02:00Z\n2,2030-01-01T11:30:00Z";
    let part = stage(&engine, "scans?within=600", rows, 1).await.expect(207);
    assert_eq!((&part["accepted"], &part["refused"][0]["code"]), (&json!(1), &json!("too_late")), "{part}");
    let lasting = stage(&engine, "scans?within=1500", "id,at\n-3,2030-01-01T11:59:00Z", 2).await.expect(200);
    let later = NOON.saturating_add(Duration::from_mins(11));
    engine.clock.set(later);
    while engine.sql("SELECT 1").await.time() < later.0 {}
    commit(&engine, "scans", &[&part], 1).await.fails(409, "serialization_failure");
    engine.sql("ALTER TABLE scans ADD CHECK (id > 0)").await.expect(200);
    commit(&engine, "scans", &[&lasting], 2).await.fails(409, "serialization_failure");
    assert_eq!(engine.rows("SELECT count(*) FROM scans").await, json!([[0]]));
}

#[tokio::test]
async fn both_requests_need_the_right_to_insert_and_a_name_of_their_own() {
    let depot = Depot::open().await;
    let (scanner, other) = (depot.client("test", "scanner").await, depot.client("other", "scanner").await);
    stage(&scanner, "wages", "person,pay\nEve,1", 1).await.fails(403, "forbidden");
    scanner.csv("scans?op=stage", "parcel,hub\n1,7").await.fails(400, "bad_request");
    stage(&scanner, "scans?within=86401", "parcel,hub\n1,7", 1).await.fails(400, "bad_request");
    let part = stage(&scanner, "scans", "parcel,hub\n1,7", 1).await.expect(200);
    commit(&other, "scans", &[&part], 1).await.fails(403, "forbidden");
    commit(&scanner, "scans", &[&part], 2).await.fails(400, "bad_request");
    for made_up in ["", "../ticks/1.0123456789abcdef", "1-import-1"] {
        commit(&scanner, "scans", &[&json!({ "part": made_up })], 1).await.fails(400, "bad_request");
    }
    depot.owner.sql("REVOKE INSERT ON scans FROM scanner").await.expect(200);
    commit(&scanner, "scans", &[&part], 1).await.fails(403, "forbidden");
    assert_eq!(depot.owner.rows("SELECT count(*) FROM scans").await, json!([[0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_imports_all_files_or_none_and_once_through_a_crash_and_a_restore() {
    const ROWS: u64 = 600_000;
    let scratch = TempDir::new().unwrap();
    let [data, files, backups] = ["data", "files", "backups"].map(|name| scratch.path().join(name));
    let (mut server, client) = launch_within(&data, "256MiB").await;
    let schema = "CREATE TABLE scans (id bigint NOT NULL, hub int NOT NULL) WITH (append_only = true);
        CREATE MATERIALIZED VIEW totals AS SELECT count(*), count(DISTINCT hub) AS hubs, sum(id)::bigint FROM scans;
        CREATE TABLE by_hub (hub int PRIMARY KEY, scans bigint);
        CREATE MATERIALIZED VIEW hubs AS SELECT hub, count(*) AS scans FROM scans GROUP BY hub;
        CREATE SINK copy FROM hubs INTO TABLE by_hub";
    client.sql(schema).await.expect(200);
    fs::create_dir(&files).unwrap();
    let mut csv = "id,hub\n".to_owned();
    (1..ROWS).for_each(|id| writeln!(csv, "{id},{}", id % 100).unwrap());
    fs::write(files.join("1.csv"), csv).unwrap();
    fs::write(files.join("2.csv"), "id,hub\n0,0\nbad,0\n").unwrap();

    let (is_done, said) = import(&client, "scans", &files, &[]).await;
    assert!(!is_done && said.contains("2.csv, row 2") && said.contains("nothing was imported"), "{said}");
    assert_eq!(client.rows("SELECT count FROM totals").await, json!([[0]]));
    let (is_done, said) = import(&client, "scans", &files, &["--skip-bad-rows"]).await;
    assert!(is_done && said.contains("imported 600,000 rows") && said.contains("1 were left out"), "{said}");
    server.kill().await.unwrap();

    let (_server, client) = launch_within(&data, "256MiB").await;
    let (is_done, said) = import(&client, "scans", &files, &["--skip-bad-rows"]).await;
    assert!(is_done && said.contains("imported before"), "{said}");
    let totals = json!([[ROWS, 100, ROWS * (ROWS - 1) / 2]]);
    assert_eq!(client.rows("SELECT * FROM totals").await, totals);
    deltaflow_tests::wait_while!(client.rows("SELECT sum(scans)::bigint FROM by_hub").await != json!([[ROWS]]));

    let program = || Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let backup =
        program().arg("backup").arg(&backups).arg(format!("--http={}", client.address)).output().await.unwrap();
    assert!(backup.status.success(), "{backup:?}");
    let restore = format!("--restore={}", backups.display());
    let (_restored, client) = launch_with(program(), &scratch.path().join("restored"), &[&restore]).await;
    assert_eq!(client.rows("SELECT * FROM totals").await, totals);
}
