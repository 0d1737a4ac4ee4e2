//! `deltaflow load`, `watch` and `verify`, run as a user runs them.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use arrow_array::{Int64Array, RecordBatch};
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::client::Engine;

const SCHEMA: &str = "CREATE TABLE t (n bigint, note text);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS rows, count(DISTINCT n) AS kinds FROM t";

fn deltaflow(engine: &Engine, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.args(arguments).args(["--http", &engine.server.http.to_string()]).env_remove("DELTAFLOW_TOKEN");
    command.kill_on_drop(true);
    command
}

/// All that it prints. It must fail just when it prints an error.
async fn load(engine: &Engine, name: &str, content: impl AsRef<[u8]>, flags: &[&str]) -> String {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join(name), content).unwrap();
    let output = deltaflow(engine, &["load", "t", name]).args(flags).current_dir(&folder).output().await.unwrap();
    let report = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert_eq!(output.status.success(), !report.to_lowercase().contains("error: "), "{report}");
    report
}

#[tokio::test]
async fn a_load_that_stops_at_a_bad_row_carries_on_once_it_is_mended() {
    let engine = Engine::with(SCHEMA).await;
    let file = format!("n,note\n{}", (1..=50_000).map(|n| format!("{n},\"two\n\nlines\"\n\n")).join(""));
    let stopped = load(&engine, "t.csv", file.replace("\n45000,", "\nmany,"), &[]).await;
    assert!(stopped.starts_with("row 45000: ") && stopped.contains("the first 40,000 rows are loaded"), "{stopped}");

    assert_eq!(load(&engine, "t.csv", &file, &[]).await, "10,000 rows loaded, 40,000 loaded before, 0 refused\n");
    assert!(engine.get("/v1/views/totals").await.text.contains("[[50000,50000]]"));
}

#[tokio::test]
async fn a_load_that_loads_nothing_fails_and_says_how_to_load_again() {
    let engine = Engine::with(SCHEMA).await;
    load(&engine, "t.csv", "n\n1\n2\n", &[]).await;
    engine.sql("DELETE FROM t").await.expect(200);
    let repeated = load(&engine, "t.csv", "n\n1\n2\n", &[]).await;
    assert!(repeated.contains("nothing was loaded") && repeated.contains("--again"), "{repeated}");

    let again = load(&engine, "t.csv", "n\n1\n2\n", &["--again"]).await;
    assert!(again.ends_with("2 rows loaded, 0 loaded before, 0 refused\n"), "{again}");
    let label = again.split_whitespace().find(|word| word.starts_with("--again=")).unwrap();
    assert!(load(&engine, "t.csv", "n\n1\n2\n", &[label]).await.contains("nothing was loaded"));
    assert!(engine.get("/v1/views/totals").await.text.contains("[[2,2]]"));

    let refused = load(&engine, "t.csv", "n\nmany\n", &["--skip-bad-rows"]).await;
    assert!(refused.contains("1 rows of the file are not in the table"), "{refused}");
}

#[tokio::test]
async fn a_stray_quote_does_not_move_where_rows_end() {
    let engine = Engine::with(SCHEMA).await;
    let file = format!("n,note\r\n0,5\" nails\r\n{}", (1..50_000).map(|n| format!("{n},\"two\nlines\"\r\n")).join(""));
    assert_eq!(load(&engine, "t.csv", &file, &[]).await, "50,000 rows loaded, 0 loaded before, 0 refused\n");

    let edited = load(&engine, "t.csv", file.replace("\n45000,", "\n-1,"), &[]).await;
    assert!(edited.contains("the first 40,000 rows are loaded, but what follows is not"), "{edited}");
    assert!(engine.get("/v1/views/totals").await.text.contains("[[50000,50000]]"));
}

#[tokio::test]
async fn a_table_that_is_made_again_is_loaded_again() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    for _ in 0..2 {
        let report = load(&engine, "t.jsonl", "{\"n\": 1}\n \n{\"n\": \"x\"}", &["--skip-bad-rows"]).await;
        assert!(
            report.starts_with("row 2: ") && report.contains("\n1 rows loaded, 0 loaded before, 1 refused\n"),
            "{report}"
        );
        engine.sql("DROP TABLE t; CREATE TABLE t (n int)").await.expect(200);
    }
}

#[tokio::test]
async fn a_watched_view_is_drawn_again_when_a_parquet_file_is_loaded() {
    let engine = Engine::with(SCHEMA).await;
    let mut watch = deltaflow(&engine, &["watch", "totals"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut table = async || {
        [lines.next_line().await, lines.next_line().await, lines.next_line().await].map(|line| line.unwrap().unwrap())
    };
    assert_eq!(table().await, ["rows  kinds", "   0      0", ""]);

    let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![7, 7, 8])) as _)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    load(&engine, "t.parquet", writer.into_inner().unwrap(), &[]).await;
    assert_eq!(table().await, ["rows  kinds", "   3      2", ""]);
}

#[tokio::test]
async fn a_view_is_verified_against_the_log_while_rows_expire() {
    let engine = Engine::with(
        "CREATE TABLE t (n int, at timestamptz) WITH (event_time = 'at', retention = '1 hour');
         INSERT INTO t SELECT n, now() - interval '1 hour' + n * interval '1 ms' FROM generate_series(1, 5000) n;
         CREATE MATERIALIZED VIEW recent AS SELECT * FROM t WHERE at < now();
         CREATE MATERIALIZED VIEW \"Total\" AS SELECT sum(n) FROM recent",
    )
    .await;
    engine.sql("ALTER TABLE t ADD note text; DELETE FROM t WHERE n % 3 = 0").await.expect(200);
    let output = deltaflow(&engine, &["verify", "Total"]).output().await.unwrap();
    assert!(output.status.success() && output.stdout.starts_with(b"Total is right at time "), "{output:?}");
    assert!(!deltaflow(&engine, &["verify", "t"]).output().await.unwrap().status.success());
}

#[test]
fn a_command_ends_quietly_if_nobody_reads_its_output() {
    for arguments in [["bench", "--sql"], ["completions", "bash"]] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        let output = command.args(arguments).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}
