//! `deltaflow load`, `watch` and `verify`, run as a user runs them.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow_array::builder::{ListBuilder, StringViewBuilder};
use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, DictionaryArray, Int64Array, RecordBatch, StringArray, StringViewArray, StructArray};
use deltaflow_model::CommitTime;
use deltaflow_tests::wait_while;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::client::{Client, Engine};
use crate::restart::launch_within;

const SCHEMA: &str = "CREATE TABLE t (n bigint, note text);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS rows, count(DISTINCT n) AS kinds FROM t";

pub(crate) fn deltaflow(engine: &Engine, arguments: &[&str]) -> Command {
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
async fn a_load_that_stops_under_a_new_label_says_to_carry_on_under_that_label() {
    let engine = Engine::with(SCHEMA).await;
    let file = format!("n\n{}\nmany\n", (1..=20_000).join("\n"));
    let stopped = load(&engine, "t.csv", &file, &["--again"]).await;
    let (_, advice) = stopped.split_once("To carry on, use ").expect(&stopped);
    let (label, _) = advice.split_once(" in place of --again").expect(&stopped);

    load(&engine, "t.csv", file.replace("many", "0"), &[label]).await;
    assert!(engine.get("/v1/views/totals").await.text.contains("[[20001,20001]]"));
}

#[tokio::test]
async fn a_load_under_a_new_label_that_cannot_open_a_later_file_says_to_carry_on_under_that_label() {
    let engine = Engine::with(SCHEMA).await;
    let folder = TempDir::new().unwrap();
    let load_folder = async |flag: &str| {
        let output = deltaflow(&engine, &["load", "t", ".", flag]).current_dir(&folder).output().await.unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![2])) as _)]).unwrap();
    let whole = parquet(&rows);
    fs::write(folder.path().join("a.csv"), "n\n1\n").unwrap();
    fs::write(folder.path().join("b.parquet"), &whole[..whole.len() / 2]).unwrap();
    let stopped = load_folder("--again").await;
    let (_, advice) = stopped.split_once("To carry on, use ").expect(&stopped);
    let (label, _) = advice.split_once(" in place of --again").expect(&stopped);

    fs::write(folder.path().join("b.parquet"), &whole).unwrap();
    assert_eq!(load_folder(label).await, "");
    assert_eq!(engine.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [2]]));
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
    assert!(edited.contains("may repeat some of the first 50000 rows"), "{edited}");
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
async fn a_load_carries_on_after_a_constraint_or_a_column_is_added_and_starts_again_after_truncate() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    let file = |last: &str| {
        let numbers = StringArray::from_iter_values((1..30_000).map(|n| n.to_string()).chain([last.into()]));
        let columns = [("extra", Arc::new(Int64Array::from(vec![1; 30_000])) as _), ("n", Arc::new(numbers) as _)];
        parquet(&RecordBatch::try_from_iter(columns).unwrap())
    };
    for change in ["ALTER n SET NOT NULL; ALTER TABLE t ADD CHECK (n >= 0)", "ADD COLUMN extra int"] {
        let stopped = load(&engine, "t.parquet", file("many"), &["--ignore-extra-columns"]).await;
        assert!(stopped.contains("the first 20,000 rows are loaded"), "{stopped}");
        engine.sql(&format!("ALTER TABLE t {change}")).await.expect(200);
        let report = load(&engine, "t.parquet", file("0"), &["--ignore-extra-columns"]).await;
        assert_eq!(report, "10,000 rows loaded, 20,000 loaded before, 0 refused\n", "after {change}");
        engine.sql("TRUNCATE t").await.expect(200);
    }
}

#[tokio::test]
async fn a_load_that_stops_at_a_null_carries_on_once_it_is_told_how_nulls_are_written() {
    let engine = Engine::with(SCHEMA).await;
    let file = format!("n\n{}NA\n", "1\n".repeat(20_000));
    assert!(load(&engine, "t.csv", &file, &[]).await.contains("the first 20,000 rows are loaded"));
    assert_eq!(load(&engine, "t.csv", &file, &["--null=NA"]).await, "1 rows loaded, 20,000 loaded before, 0 refused\n");
}

#[tokio::test]
async fn equal_files_in_one_folder_are_each_loaded_once() {
    let engine = Engine::with(SCHEMA).await;
    let folder = TempDir::new().unwrap();
    for (count, name) in (1..).zip(["b.csv", "c.csv", "a.csv"]) {
        fs::write(folder.path().join(name), "n\n7\n").unwrap();
        assert!(deltaflow(&engine, &["load", "t", "."]).current_dir(&folder).output().await.unwrap().status.success());
        assert_eq!(engine.rows("SELECT count(*) FROM t").await, json!([[count]]));
    }
}

#[tokio::test]
async fn a_folder_of_foreign_files_loads_once_and_then_only_its_new_files() {
    let engine = Engine::with(SCHEMA).await;
    let folder = TempDir::new().unwrap();
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(b"truck,n,note\nx,1,N/A &\ny,N/A &,\"N/A &\"\n").unwrap();
    let nested = StructArray::try_from(vec![("inner", Arc::new(Int64Array::from(vec![0])) as _)]).unwrap();
    let columns = [("truck", Arc::new(nested) as _), ("n", Arc::new(Int64Array::from(vec![3])) as _)];
    let files = [
        ("a.csv.gz", gzip.finish().unwrap()),
        ("day=2/b.zst", zstd::encode_all(&br#"{"n": 2, "truck": {}}"#[..], 1).unwrap()),
        (
            "day=2/c.parquet.zst",
            zstd::encode_all(&parquet(&RecordBatch::try_from_iter(columns).unwrap())[..], 1).unwrap(),
        ),
        ("day=2/_SUCCESS", b"not data".into()),
    ];
    fs::create_dir(folder.path().join("day=2")).unwrap();
    files.iter().for_each(|(name, content)| fs::write(folder.path().join(name), content).unwrap());
    let load_folder = async |flags: &[&str]| {
        let output = deltaflow(&engine, &["load", "t", "."]).args(flags).current_dir(&folder).output().await.unwrap();
        String::from_utf8([output.stderr, output.stdout].concat()).unwrap()
    };
    let report = load_folder(&[]).await;
    assert!(report.contains("in ./a.csv.gz") && report.contains("has no column \"truck\""), "{report}");

    let flags = ["--ignore-extra-columns", "--null", "N/A &"];
    let report = load_folder(&flags).await;
    assert!(report.ends_with("\n4 rows loaded, 0 loaded before, 0 refused\n"), "{report}");
    fs::write(folder.path().join("d.csv"), "n\n4\n").unwrap();
    let report = load_folder(&flags).await;
    assert!(report.ends_with("\n1 rows loaded, 4 loaded before, 0 refused\n"), "{report}");
    let rows = engine.rows("SELECT * FROM t ORDER BY n").await;
    assert_eq!(rows, json!([[1, null], [2, null], [3, null], [4, null], [null, "N/A &"]]));

    let report = load(&engine, "t.csv", "other\n1\n", &flags).await;
    assert!(report.contains("names no column of \"t\""), "{report}");
    let truncated = &files[0].1[..files[0].1.len() - 12];
    assert!(load(&engine, "t.csv.gz", truncated, &flags).await.contains("cannot be read"));
}

#[tokio::test]
async fn a_suggested_table_takes_the_standard_input_that_it_was_made_from() {
    let engine = Engine::with(SCHEMA).await;
    let csv = "id,Code,share,huge,day,at,zoned,is_open,order,empty\n\
        1,007,1,1,2027-01-01,2027-01-01,2027-01-01 12:00:00+02,true,2027-02-30,\n\
        -2,8,NA,1e3,NA,2027-01-01T12:00:00.5,2027-01-01T12:00:00Z,FALSE,\"a,b\",NA\n3,9,2.50,NA,,,,,1,\n";
    let ndjson = r#"{"z": 1, "a": "1", "mixed": 1, "at": "2027-01-01"}
        {"z": 1.5, "a": "2027-01-01", "mixed": "x", "at": null, "more": [1]}"#;
    let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![7])) as _)]).unwrap();
    let cases = [
        ("csv", csv.into(), "bigint,text,numeric,double precision,date,timestamp,timestamptz,boolean,text,text"),
        ("ndjson", ndjson.into(), "numeric,text,jsonb,date,jsonb"),
        ("parquet", parquet(&rows), "bigint"),
    ];
    for (format, content, types) in cases {
        let load_stdin = async |flags: &[&str]| {
            let mut command = deltaflow(&engine, &["load", format, "-", "--format", format, "--null", "NA"]);
            let mut child = command.args(flags).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            child.stdin.take().unwrap().write_all(&content).await.unwrap();
            let output = child.wait_with_output().await.unwrap();
            assert!(output.status.success(), "{format}: {output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        let statement = load_stdin(&["--suggest-table"]).await;
        let suggested = statement.lines().filter_map(|line| Some(line.strip_prefix("    ")?.split_once("\" ")?.1));
        assert_eq!(suggested.collect::<String>(), types);
        engine.sql(&statement).await.expect(200);
        assert!(load_stdin(&[]).await.ends_with(" rows loaded, 0 loaded before, 0 refused\n"));
    }
}

#[tokio::test]
async fn a_parquet_batch_that_is_too_large_is_loaded_in_parts_and_only_once_whatever_memory_the_server_has() {
    let folder = TempDir::new().unwrap();
    let data = folder.path().join("data");
    // The first batch takes 24 MB, and so does the second.
    let load = async |client: &Client, row_25_500: &str| {
        let number = |n: usize| if n == 25_500 { row_25_500.to_owned() } else { n.to_string() };
        let numbers = StringArray::from_iter_values((1..=40_100).map(number));
        let notes = StringArray::from(vec!["x".repeat(1_200); 40_100]);
        let columns = [("n", Arc::new(numbers) as _), ("note", Arc::new(notes) as _)];
        fs::write(folder.path().join("t.parquet"), parquet(&RecordBatch::try_from_iter(columns).unwrap())).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        command.args(["load", "t", "t.parquet", "--http", &client.address.to_string()]).env_remove("DELTAFLOW_TOKEN");
        let output = command.current_dir(&folder).kill_on_drop(true).output().await.unwrap();
        String::from_utf8([output.stderr, output.stdout].concat()).unwrap()
    };
    // Batches have 20 MiB under this budget too, and input is never held back for it.
    let (mut server, client) = launch_within(&data, "200MiB").await;
    client.sql(SCHEMA).await.expect(200);
    let stopped = load(&client, "many").await;
    assert!(stopped.starts_with("row 25500: ") && stopped.contains("the first 25,250 rows are loaded"), "{stopped}");
    server.kill().await.unwrap();

    let (_server, client) = launch_within(&data, "1GiB").await;
    assert_eq!(load(&client, "25500").await, "14,850 rows loaded, 25,250 loaded before, 0 refused\n");
    assert!(client.get("/v1/views/totals").await.text.contains("[[40100,40100]]"));
}

#[tokio::test]
async fn very_wide_parquet_rows_are_loaded_however_their_strings_are_stored() {
    let folder = TempDir::new().unwrap();
    let (_server, client) = launch_within(&folder.path().join("data"), "200MiB").await;
    // Together these rows take 22 MB, and a batch may have 20 MiB.
    let notes = Vec::from_iter((0..220).map(|n| format!("{n:05}").repeat(20_000)));
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    notes.iter().for_each(|note| lists.append_value([Some(note)]));
    let cases: [(&str, ArrayRef); 4] = [
        ("text", Arc::new(StringArray::from_iter_values(&notes))),
        ("text", Arc::new(StringViewArray::from_iter_values(&notes))),
        ("text", Arc::new(DictionaryArray::<Int32Type>::from_iter(notes.iter().map(String::as_str)))),
        ("text[]", Arc::new(lists.finish())),
    ];
    for (ty, column) in cases {
        client.sql(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (note {ty})")).await.expect(200);
        let file = parquet(&RecordBatch::try_from_iter([("note", column)]).unwrap());
        fs::write(folder.path().join("t.parquet"), file).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        command.args(["load", "t", "t.parquet", "--http", &client.address.to_string()]).env_remove("DELTAFLOW_TOKEN");
        let output = command.current_dir(&folder).kill_on_drop(true).output().await.unwrap();
        assert_eq!(output.stdout, b"220 rows loaded, 0 loaded before, 0 refused\n", "{output:?}");
        assert_eq!(client.rows("SELECT count(DISTINCT substr(note::text, 1, 10)) FROM t").await, json!([[220]]));
    }
}

/// A Parquet file of 41,000 rows, whose `note` has over 2 GiB in the 200 `wide` rows. A table refuses those rows
/// for their size, so the engine need not store them.
fn parquet_with_two_gibibytes(wide: Range<i32>) -> Vec<u8> {
    let keys = (0..41_000).map(|n| i32::from(wide.contains(&n)));
    let notes = Arc::new(StringArray::from(vec!["short".to_owned(), "x".repeat(11_000_000)]));
    let notes: ArrayRef = Arc::new(DictionaryArray::<Int32Type>::new(keys.collect(), notes));
    let numbers = Arc::new(Int64Array::from_iter_values(0..41_000));
    let rows = RecordBatch::try_from_iter([("n", numbers as _), ("note", notes)]).unwrap();
    let properties = WriterProperties::builder().set_statistics_enabled(EnabledStatistics::None);
    let properties = properties.set_dictionary_page_size_limit(32 << 20).build();
    // Without its Arrow schema, the column is read as plain strings.
    let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), rows.schema(), options).unwrap();
    writer.write(&rows).unwrap();
    writer.into_inner().unwrap()
}

/// Each load of such a file takes over 2 GiB of memory. The cases are one test, so that no two loads run at once.
#[tokio::test]
async fn parquet_files_with_two_gibibytes_in_a_column_are_loaded_once() {
    for wide in [10..210, 25_010..25_210] {
        let engine = Engine::with(SCHEMA).await;
        let first_refusal = format!("row {}: ", wide.start + 1);
        let file = parquet_with_two_gibibytes(wide);
        let report = load(&engine, "t.parquet", &file, &["--skip-bad-rows"]).await;
        assert!(report.contains(&first_refusal), "{report}");
        assert!(report.contains("\n40,800 rows loaded, 0 loaded before, 200 refused\n"), "{report}");
        let report = load(&engine, "t.parquet", &file, &["--skip-bad-rows", "--skip-copies"]).await;
        assert!(report.contains("0 rows loaded, 40,800 loaded before"), "{report}");
        assert!(engine.get("/v1/views/totals").await.text.contains("[[40800,40800]]"));
    }
}

/// An engine whose table has so many columns that no gateway decodes 20,000 short rows at once.
async fn engine_with_wide_table() -> Engine {
    let columns = (0..200).map(|n| format!("c{n} text")).join(", ");
    Engine::with(&SCHEMA.replace("note text", &columns)).await
}

#[tokio::test]
async fn a_load_in_parts_carries_on_after_the_receipts_of_its_earlier_parts_are_forgotten() {
    let engine = engine_with_wide_table().await;
    let file = (1..=40_000).map(|n| format!("{{\"n\":{n}}}\n")).join("");
    let one_bad_row = file.replace(":39900}", ":true}");
    let stopped = load(&engine, "t.jsonl", one_bad_row.replace(":39600}", ":true}"), &[]).await;
    assert!(stopped.starts_with("row 39600: ") && stopped.contains("the first 39,500 rows are loaded"), "{stopped}");

    // Receipts are kept for 260 ticks that each follow a pause. Older ones are dropped when their producer next sends rows.
    engine.sql("CREATE TABLE other (n int)").await.expect(200);
    for _ in 0..300 {
        let stamp = engine.csv("other", "n\n1").await.time();
        engine.clock.set(CommitTime(stamp + 1_000));
    }
    let stopped = load(&engine, "t.jsonl", one_bad_row, &[]).await;
    assert!(stopped.contains("the first 39,750 rows are loaded"), "{stopped}");
    let report = load(&engine, "t.jsonl", &file, &[]).await;
    assert!(report.starts_with("250 rows loaded, 39,750 loaded before"), "{report}");
    assert!(engine.get("/v1/views/totals").await.text.contains("[[40000,40000]]"));
}

#[tokio::test]
async fn a_batch_whose_first_parts_are_refused_is_loaded_once() {
    let engine = engine_with_wide_table().await;
    let file = format!("n\n{}{}\n", "many\n".repeat(600), (601..=20_000).join("\n"));
    let report = load(&engine, "t.csv", &file, &["--skip-bad-rows"]).await;
    assert!(report.contains("\n19,400 rows loaded, 0 loaded before, 600 refused\n"), "{report}");
    let report = load(&engine, "t.csv", &file, &["--skip-bad-rows", "--skip-copies"]).await;
    assert!(report.contains("\n0 rows loaded, 19,400 loaded before, 600 refused\n"), "{report}");
    assert!(engine.get("/v1/views/totals").await.text.contains("[[19400,19400]]"));
}

#[tokio::test]
async fn a_load_that_stops_at_a_huge_row_of_its_first_batch_carries_on_once_that_is_mended() {
    let engine = Engine::with(SCHEMA).await;
    let file = format!("n,note\n{}2,{}\n", "1,a\n".repeat(600), "x".repeat(64 << 20));
    let stopped = load(&engine, "t.csv", file, &[]).await;
    assert!(stopped.contains("from row 501"), "{stopped}");
    let report = load(&engine, "t.csv", format!("n,note\n{}2,x\n", "1,a\n".repeat(600)), &[]).await;
    assert_eq!(report, "101 rows loaded, 500 loaded before, 0 refused\n");
}

fn parquet(rows: &RecordBatch) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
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
    load(&engine, "t.parquet", parquet(&rows), &[]).await;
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

#[tokio::test]
async fn a_view_that_fails_agrees_with_its_query_that_fails() {
    let engine = Engine::with(
        "CREATE TABLE t (due text NOT NULL); INSERT INTO t VALUES ('unknown'), ('2020-01-01');
         CREATE MATERIALIZED VIEW late AS SELECT * FROM t WHERE due::date < current_date",
    )
    .await;
    for is_mended in [false, true] {
        assert_eq!(engine.sql("SELECT * FROM late").await.status == 200, is_mended);
        assert_eq!(engine.sql("VERIFY late").await.expect(200)["rows"][0][2], 0);
        engine.sql("DELETE FROM t WHERE due = 'unknown'").await.expect(200);
    }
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

#[tokio::test]
async fn a_view_in_another_schema_is_verified() {
    let engine = Engine::with("CREATE SCHEMA ops; CREATE MATERIALIZED VIEW ops.busy AS SELECT 1").await;
    assert!(deltaflow(&engine, &["verify", "ops.busy"]).output().await.unwrap().status.success());
}

#[tokio::test]
async fn a_view_is_watched_although_its_name_has_characters_that_a_url_reserves() {
    let engine = Engine::with("CREATE MATERIALIZED VIEW top AS SELECT 1 AS other").await;
    for name in ["top#10", "top?", "top&flop", "top+1", "top/hub", "%74op"] {
        engine.sql(&format!("CREATE MATERIALIZED VIEW \"{name}\" AS SELECT 1 AS wanted")).await.expect(200);
        let mut watch = deltaflow(&engine, &["watch", name]).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let heading = BufReader::new(watch.stdout.take().unwrap()).lines().next_line().await.unwrap();
        assert_eq!(heading.as_deref(), Some("wanted"), "{name}");
    }
}

#[tokio::test]
async fn a_watched_view_turns_stale_while_a_read_of_it_waits() {
    let engine = Engine::with(SCHEMA).await;
    // The relay passes on everything but the reads of the view after the first.
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_address = relay.local_addr().unwrap().to_string();
    let server = engine.server.http;
    let reads = Arc::new(AtomicUsize::new(0));
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = TcpStream::connect(server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
            let reads = reads.clone();
            tokio::spawn(async move {
                let mut request = [0; 4096];
                while let Ok(length @ 1..) = from_client.read(&mut request).await {
                    if !request.starts_with(b"GET /v1/views/") || reads.fetch_add(1, Ordering::Relaxed) == 0 {
                        to_server.write_all(&request[..length]).await.unwrap();
                    }
                }
            });
        }
    });

    // The heading is drawn only on a terminal.
    let mut terminal = Command::new("python3");
    terminal.args(["-c", "import pty, sys; pty.spawn(sys.argv[1:])", env!("CARGO_BIN_EXE_deltaflow")]);
    terminal.args(["watch", "totals", "--http", &relay_address]).env_remove("DELTAFLOW_TOKEN").kill_on_drop(true);
    let mut watch = terminal.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    wait_while!(!lines.next_line().await.unwrap().unwrap().contains("kinds"));
    engine.csv("t", "n\n1").await.expect(200);
    wait_while!(!lines.next_line().await.unwrap().expect("it turns stale before it gives up").contains("STALE"));
}

#[tokio::test]
async fn load_counts_the_rows_that_are_past_the_retention() {
    let engine = Engine::with("CREATE TABLE t (at timestamptz) WITH (event_time = at, retention = '1 day')").await;
    let report = load(&engine, "t.csv", "at\n2001-01-01\n2001-01-02\n2999-01-01\n", &[]).await;
    assert!(report.contains("2 of the loaded rows were past the table's retention"), "{report}");
}

#[tokio::test]
async fn a_memory_budget_that_cannot_be_kept_is_refused() {
    let folder = TempDir::new().unwrap();
    let nodes = r#"name = "small"
        gateways = ["127.0.0.1:7070"]
        etcd = ["127.0.0.1:7100", "127.0.0.1:7110", "127.0.0.1:7120"]
        stores = ["127.0.0.1:7130", "127.0.0.1:7140", "127.0.0.1:7150"]
        sequencers = ["127.0.0.1:7160"]
        workers = ["127.0.0.1:7170"]
        plain-links = true
        memory = "255 MiB""#;
    fs::write(folder.path().join("small.toml"), nodes).unwrap();
    for arguments in [
        "serve --data data --http 127.0.0.1:0 --pg 127.0.0.1:0 --memory 255MiB",
        "cluster reshard data --shards 2 --memory 255MiB",
        "node worker-0 --data data --config small.toml",
        "cluster up data --nodes 1 --memory 255MiB",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        command.args(arguments.split(' ')).env_remove("DELTAFLOW_ALLOW_SMALL_MEMORY").current_dir(&folder);
        let ended = tokio::time::timeout(Duration::from_secs(60), command.kill_on_drop(true).output()).await;
        let output = ended.unwrap_or_else(|_| panic!("`{arguments}` was not refused")).unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("give at least 256MiB"), "`{arguments}` said: {said}");
        assert!(!folder.path().join("data").exists(), "`{arguments}` made its folder");
    }
}
