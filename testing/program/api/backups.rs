//! A backup that reports success can be restored, whatever else has happened to its folder.

use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::Arc;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::local::{Folder, surviving_ticks};
use deltaflow_log::{BlobStore, Log, LogRemains, Salvaged, SystemClock, backup_times};
use deltaflow_tests::tools;
use futures::future::join_all;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::{Client, Engine, send};

fn deltaflow() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.kill_on_drop(true);
    command
}

async fn back_up(server: &Server, place: &Path) -> Output {
    deltaflow().arg("backup").arg(place).arg(format!("--http={}", server.http)).output().await.unwrap()
}

async fn restore(place: &Path) {
    let data = TempDir::new().unwrap();
    Log::open(data.path()).unwrap().restore(&Folder::open(place).unwrap(), None, &SystemClock, false).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_that_overlap_or_find_a_damaged_file_can_be_restored() {
    let scratch = TempDir::new().unwrap();
    let server = Server::start(&ServeOptions::local(scratch.path().join("data"), 1), Arc::new(SystemClock)).unwrap();
    let tables = (0..40).map(|n| format!("CREATE TABLE t{n} AS SELECT md5(g::text) FROM generate_series(0, {n}00) g;"));
    Client::new(server.http).sql(&String::from_iter(tables)).await.expect(200);

    // Overlapping commands wait for the same snapshot, and so would copy it at the same instant.
    let place = scratch.path().join("backups");
    for outcome in join_all([back_up(&server, &place), back_up(&server, &place)]).await {
        assert!(outcome.status.success(), "{outcome:?}");
    }
    restore(&place).await;

    let file = Folder::open(&place).unwrap().list("tables").await.unwrap().remove(0);
    fs::write(place.join(file.as_str()), "rot").unwrap();
    assert!(back_up(&server, &place).await.status.success());
    restore(&place).await;

    // A server does not take the backup for its own folder, and leaves nothing in it.
    let mut serve = deltaflow();
    serve.args(["serve", "--workers=1", "--http=127.0.0.1:0", "--pg=127.0.0.1:0", "--data"]).arg(&place);
    let said = String::from_utf8(serve.output().await.unwrap().stderr).unwrap();
    assert!(said.contains("--restore") && !place.join("ticks").exists(), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_backup_goes_where_an_engine_deletes_files() {
    let engine = Engine::with("CREATE TABLE t (a int)").await;
    let scratch = TempDir::new().unwrap();
    let link = scratch.path().join("link");
    std::os::unix::fs::symlink(engine.data.path(), &link).unwrap();
    let store = scratch.path().join("store-0");
    fs::create_dir(&store).unwrap();
    fs::write(store.join("owner"), "").unwrap();

    for place in [engine.data.path().join("tables"), link.join("snapshots/new"), store.join("blobs")] {
        let outcome = back_up(&engine.server, &place).await;
        assert!(String::from_utf8_lossy(&outcome.stderr).contains("no place for backups"), "{outcome:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_asks_again_waits_for_no_later_snapshot() {
    let data = TempDir::new().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 1), Arc::new(SystemClock)).unwrap();
    let engine = Client::new(server.http);
    engine.sql("CREATE TABLE t (a int)").await.expect(200);
    let time_of = async |path: &str| engine.get(path).await.expect(200)["time"].as_u64().unwrap();
    let first = time_of("/v1/backup").await;
    // A later snapshot may come by chance, but not before every request.
    for _ in 0..3 {
        engine.sql("INSERT INTO t VALUES (1)").await.expect(200);
        if time_of("/v1/head").await > time_of(&format!("/v1/backup?through={first}")).await {
            return;
        }
    }
    panic!("each request waited for a snapshot of its own");
}

/// What DuckDB answers to each of the `queries`, after it has run the latest script in `folder`.
async fn ask_duckdb(folder: &Path, queries: &[&str]) -> Vec<Value> {
    let mut python = Command::new(tools::folder().join("known-issues/bin/python"));
    let output = python.arg("-c").arg(include_str!("read_snapshot.py")).args(queries).current_dir(folder).output();
    let output = output.await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn duckdb_reads_exactly_a_backups_rows_and_refuses_a_table_whose_files_lack_some() {
    let data = TempDir::new().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 2), Arc::new(SystemClock)).unwrap();
    let engine = Client::new(server.http);
    let create = "CREATE TABLE keyed (id int, part text, v int, pad text, PRIMARY KEY (part, id));
         CREATE TABLE bag (id int, v int, pad text, doc jsonb, kg numeric);
         CREATE TABLE \"it's empty\" (id int);
         CREATE TABLE newest (id int PRIMARY KEY, v int, pad text NOT NULL) WITH (version_column = 'v');
         CREATE TABLE unfit (kg numeric[])";
    let scratch = TempDir::new().unwrap();
    let fill = "INSERT INTO keyed SELECT g, 'p', 0, md5(g::text) FROM generate_series(1, 150000) g;
        INSERT INTO bag SELECT g / 3, 0, md5((g / 3)::text), '[1]', 1.50 FROM generate_series(1, 150000) g;
        INSERT INTO newest SELECT g, 5, md5(g::text) FROM generate_series(1, 150000) g; DELETE FROM newest WHERE id = 3;
        INSERT INTO unfit SELECT array_fill(1e100000, ARRAY[200])";
    let change = "UPDATE keyed SET v = 1 WHERE id % 10000 = 7; DELETE FROM keyed WHERE id % 10000 = 8;
        UPDATE bag SET v = 1 WHERE id % 10000 = 7; DELETE FROM bag WHERE id % 10000 = 8;
        INSERT INTO newest VALUES (1, 4, ''), (2, 6, ''), (3, 4, ''); DELETE FROM newest WHERE id = 4";
    let alter = "ALTER TABLE keyed RENAME v TO w; ALTER TABLE keyed ADD v text; ALTER TABLE bag ADD at timestamp";
    let change_again = "UPDATE keyed SET v = 'x' WHERE id % 10000 IN (7, 9); INSERT INTO keyed VALUES (8, 'p', 5);
        DELETE FROM keyed WHERE id = 10007; UPDATE bag SET at = '2027-01-01' WHERE id % 10000 IN (7, 9);
        INSERT INTO bag VALUES (8, 2), (8, 2); INSERT INTO newest VALUES (2, 5, 'x'), (4, 4, 'x'), (0, 1, 'x')";
    let place = scratch.path().join("backups");
    for scripts in [&[create, fill][..], &[change], &[alter, change_again]] {
        for script in scripts {
            engine.sql(script).await.expect(200);
        }
        let outcome = back_up(&server, &place).await;
        assert!(outcome.status.success(), "{outcome:?}");
    }

    let queries = [
        "SELECT count(*), sum(id), sum(w), count(v), count(DISTINCT pad) FROM keyed",
        "SELECT count(*), sum(id), sum(v), count(\"at\"), count(doc), min(kg)::text FROM bag",
        "SELECT * FROM newest WHERE id < 6 ORDER BY id",
        "SELECT count(*) FROM \"it's empty\"",
    ];
    let in_folder = ask_duckdb(data.path(), &queries).await;
    for ((query, found), in_folder) in queries.iter().zip(ask_duckdb(&place, &queries).await).zip(in_folder) {
        assert_eq!(found, engine.rows(query).await, "{query}");
        let is_refused = in_folder.as_str().is_some_and(|error| error.contains("Take a backup"));
        assert_eq!(is_refused, !query.contains("empty"), "{query}: {in_folder}");
    }
    let refusal = ask_duckdb(&place, &["SELECT count(*) FROM unfit"]).await.remove(0);
    assert!(refusal.as_str().is_some_and(|error| error.contains("Parquet cannot hold")), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_place_beneath_another_is_none_of_its_backups() {
    let data = TempDir::new().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 1), Arc::new(SystemClock)).unwrap();
    let outer = TempDir::new().unwrap();
    let inner = outer.path().join("backups");
    assert!(back_up(&server, &inner).await.status.success());
    assert!(!backup_times(&Folder::for_reading(&inner)).await.unwrap().is_empty());
    assert!(backup_times(&Folder::for_reading(outer.path())).await.unwrap().is_empty());
}

/// Salvages the folder of an `engine`, and answers the `query` from the result.
async fn salvage(engine: &Engine, query: &str) -> (Salvaged, Value) {
    let ticks = surviving_ticks(engine.data.path());
    let remains = LogRemains { stores: vec![Box::new(Folder::for_reading(engine.data.path()))], ticks };
    let data = TempDir::new().unwrap();
    let salvaged = Log::open(data.path()).unwrap().salvage(&remains, &SystemClock, false).await.unwrap().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 1), Arc::new(SystemClock)).unwrap();
    server.ready().await.unwrap();
    (salvaged, Client::new(server.http).rows(query).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_servers_folder_is_salvaged_up_to_its_first_damaged_segment() {
    let engine = Engine::with("CREATE TABLE t (a int); INSERT INTO t VALUES (1)").await;
    let folder = Folder::for_reading(engine.data.path());
    let sound = folder.list("segments").await.unwrap();
    engine.sql("INSERT INTO t VALUES (2)").await.expect(200);
    let later = folder.list("segments").await.unwrap().into_iter().filter(|segment| !sound.contains(segment));
    later.for_each(|segment| fs::write(engine.data.path().join(segment.as_str()), "rot").unwrap());
    engine.sql("INSERT INTO t VALUES (3)").await.expect(200);
    engine.sql("PURGE IN PLACE FROM t WHERE a = 1").await.expect(200);

    let (salvaged, rows) = salvage(&engine, "TABLE t").await;
    assert!(salvaged.limit.contains("is damaged"), "{salvaged:?}");
    assert_eq!(Vec::from_iter(salvaged.purged_later), ["t"]);
    assert_eq!(rows, serde_json::json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_reads_a_tick_that_is_compressed() {
    let engine = Engine::with("CREATE TABLE t (a int)").await;
    // The tick that passes over a resent batch lists its refused rows, which makes it large.
    let body = format!("a\n{}", "1\nx\n".repeat(10_000));
    for _ in 0..2 {
        send(engine.numbered_csv("t?on_error=skip", &body, 1)).await.expect(207);
    }
    engine.sql("INSERT INTO t VALUES (2)").await.expect(200);
    let (_, rows) = salvage(&engine, "SELECT count(*), max(a) FROM t").await;
    assert_eq!(rows, serde_json::json!([[10_001, 2]]));
}
