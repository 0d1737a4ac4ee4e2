//! Files and batches that other programs have written: their names, times, types and folders.

use std::fs;
use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, DictionaryArray, Int64Array, RecordBatch};
use deltaflow_client::arrow_stream;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::data_type::{DataType, FixedLenByteArrayType, Int96, Int96Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::client::{Engine, Reply, send};
use crate::commands::deltaflow;

const ARROW: &str = "application/vnd.apache.arrow.stream";
const NDJSON: &str = "application/x-ndjson";

/// An engine with a table `t`, and a folder to load it from.
pub(crate) struct Landing {
    pub engine: Engine,
    pub folder: TempDir,
}

impl Landing {
    pub(crate) async fn new(columns: &str) -> Self {
        Self { engine: Engine::with(&format!("CREATE TABLE t ({columns})")).await, folder: TempDir::new().unwrap() }
    }

    pub(crate) fn put(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub(crate) fn remove(&self, name: &str) {
        fs::remove_file(self.folder.path().join(name)).unwrap();
    }

    /// All that `load` prints, as an error if it fails.
    pub(crate) async fn load(&self, arguments: &[&str]) -> Result<String, String> {
        let mut command = deltaflow(&self.engine, &["load", "t"]);
        let output = command.args(arguments).current_dir(&self.folder).output().await.unwrap();
        let report = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        if output.status.success() { Ok(report) } else { Err(report) }
    }

    pub(crate) async fn refuses(&self, arguments: &[&str], words: &str) {
        let report = self.load(arguments).await.unwrap_err();
        assert!(report.contains(words), "{report}");
    }

    pub(crate) async fn rows(&self) -> Value {
        self.engine.rows("SELECT * FROM t ORDER BY 1, 2").await
    }
}

async fn post(engine: &Engine, target: &str, content_type: &str, body: impl Into<reqwest::Body>) -> Reply {
    send(engine.batch(target, content_type, body)).await
}

/// Rows of one row, in which each column has the number 1.
fn ones(names: &[&str]) -> RecordBatch {
    RecordBatch::try_from_iter(names.iter().map(|name| (name, Arc::new(Int64Array::from(vec![1])) as ArrayRef)))
        .unwrap()
}

/// A Parquet file of `rows`, whose last column has this `compression`.
pub(crate) fn parquet(rows: &RecordBatch, compression: Compression) -> Vec<u8> {
    let last = rows.schema_ref().fields().last().unwrap().name().as_str();
    let properties = WriterProperties::builder().set_column_compression(last.into(), compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

/// A Parquet file whose two `columns`, a plain one and a list, each have these `values`, one in each row.
fn parquet_of<T: DataType>(columns: &str, values: &[T::T]) -> Vec<u8> {
    let schema = Arc::new(parse_message_type(&format!("message file {{ {columns} }}")).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let starts = vec![0; values.len()];
    for repetitions in [None, Some(&starts[..])] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<T>().write_batch(values, Some(&vec![1; values.len()]), repetitions).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn a_name_fills_the_one_column_that_it_differs_from_by_case_or_underscores() {
    let engine = Engine::with("CREATE TABLE t (id int, depot_id int, kg int, a_b int, ab int)").await;
    engine.csv("t", "ID,Depot Id, KG\n1,2,3").await.expect(200);
    post(&engine, "t", NDJSON, r#"{"id": 2, "depotId": 7}"#).await.expect(200);
    post(&engine, "t", ARROW, arrow_stream(&ones(&["DEPOT_ID"]))).await.expect(200);
    engine.csv("t?extra_columns=ignore", "_id,Kg,kg,ab\n9,8,4,5").await.expect(200);
    assert_eq!(
        engine.rows("SELECT * FROM t ORDER BY id, kg").await,
        json!([[1, 2, 3, null, null], [2, 7, null, null, null], [null, null, 4, null, 5], [null, 1, null, null, null]])
    );

    for (header, words) in [("Kg,KG", "given more than once"), ("id,AB", "may be column")] {
        let reply = engine.csv("t?extra_columns=ignore", &format!("{header}\n1,2")).await;
        assert!(reply.text.contains(words), "{}", reply.text);
    }
    engine.csv("t", "ID;Kg\n1;2").await.expect(200);
}

#[tokio::test]
async fn a_time_is_read_only_if_it_has_one_meaning() {
    let engine = Engine::with("CREATE TABLE t (at timestamptz, local timestamp, day date, days date[])").await;
    let read = async |options: &str, column: &str, text: &str| {
        let reply = engine.csv(&format!("t?{options}"), &format!("{column}\n\"{text}\"")).await;
        let rows = engine.rows(&format!("SELECT {column}::text FROM t")).await;
        engine.sql("DELETE FROM t").await.expect(200);
        rows[0][0].as_str().map_or(reply.text, str::to_owned)
    };
    let cases = [
        ("", "day", "03.01.2027", "date_order"),
        ("", "at", "3/1/27 14:00", "date_order"),
        ("", "days", "{03.01.2027}", "date_order"),
        ("", "day", "13/01/27", "date_order"),
        ("", "day", "13.01.2027", "2027-01-13"),
        ("", "day", "01/13/2027", "2027-01-13"),
        ("", "day", "03.03.2027", "2027-03-03"),
        ("", "day", "3-Jan-27", "2027-01-03"),
        ("", "day", "20270103", "2027-01-03"),
        ("date_order=dmy", "day", "03.01.2027", "2027-01-03"),
        ("date_order=dmy", "day", "2027.01.03", "2027-01-03"),
        ("date_order=dmy", "days", "{03.01.2027}", "{2027-01-03}"),
        ("date_order=dmy", "day", "01/13/2027", "out of range"),
        ("date_order=mdy", "at", "3/1/27 14:00", "2027-03-01 14:00:00+00"),
        ("date_order=ymd", "day", "27/01/03", "2027-01-03"),
        ("date_order=first", "day", "2027-01-03", "must be one of dmy, mdy, ymd"),
        ("", "at", "1799401201", "epoch_unit"),
        ("", "day", "1799401201", "epoch_unit"),
        ("", "at", "1799401201 UTC", "epoch_unit"),
        ("epoch_unit=seconds", "at", "1799401201.25", "2027-01-08 09:40:01.25+00"),
        ("epoch_unit=nanoseconds", "at", "1799401201000001000", "2027-01-08 09:40:01.000001+00"),
        ("epoch_unit=seconds", "at", "20270103", "may be a date or a count"),
        ("", "at", "2027-01-03 14:00 UTC+01:00", "more than one meaning"),
        ("", "at", "2027-01-03 14:00 IST", "more than one meaning"),
        ("", "at", "2027-01-03 14:00 CST", "more than one meaning"),
        ("", "local", "2027-01-03 14:00 PST", "more than one meaning"),
        ("", "local", "2027-01-03T14:00:00+01:00", "2027-01-03 13:00:00"),
        ("", "local", "3 Jan 2027 14:00 CET", "2027-01-03 13:00:00"),
        ("", "local", "2027-01-03-09:30:00", "invalid input"),
        ("", "local", "20270103-093000", "invalid input"),
        ("", "day", "31/04/27", "date_order"),
    ];
    for (options, column, text, expected) in cases {
        let found = read(options, column, text).await;
        assert!(found.contains(expected), "{text} with {options}: {found}");
    }

    assert!(post(&engine, "t", NDJSON, r#"{"at": 20270103}"#).await.text.contains("epoch_unit"));
    assert!(post(&engine, "t", ARROW, arrow_stream(&ones(&["at"]))).await.text.contains("epoch_unit"));
    post(&engine, "t?epoch_unit=milliseconds", NDJSON, r#"{"at": 1799401201500}"#).await.expect(200);
    post(&engine, "t?epoch_unit=seconds", ARROW, arrow_stream(&ones(&["at"]))).await.expect(200);
    let times = engine.rows("SELECT at FROM t ORDER BY at").await;
    assert_eq!(times, json!([["1970-01-01T00:00:01Z"], ["2027-01-08T09:40:01.5Z"]]));
    assert_eq!(engine.rows("SELECT '03.01.2027'::date").await, json!([["2027-03-01"]]));
}

#[tokio::test]
async fn a_resend_with_another_date_order_is_another_batch() {
    let engine = Engine::with("CREATE TABLE t (day date)").await;
    send(engine.numbered_csv("t?date_order=dmy", "day\n03.01.2027", 1)).await.expect(200);
    send(engine.numbered_csv("t?date_order=mdy", "day\n03.01.2027", 1)).await.fails(409, "sequence_conflict");
}

#[tokio::test]
async fn sql_reads_times_whose_fields_are_parted_as_postgres_allows() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    let in_log = |zone| format!("to_timestamp('09/Jun/2026:08:15:00 {zone}', 'DD/Mon/YYYY:HH24:MI:SS TZHTZM')");
    let cases = [
        ("'[09/Jun/2026:08:15:00 -0700]'::timestamptz".to_owned(), "2026-06-09 15:15:00+00"),
        ("'2026-06-09_08:15 +530'::timestamptz".to_owned(), "2026-06-09 02:45:00+00"),
        ("'2026.06.09. 08:15 (PST)'::timestamptz".to_owned(), "2026-06-09 16:15:00+00"),
        ("'Jun 9-2026'::date".to_owned(), "2026-06-09"),
        ("'(1 day; 2 hours ago)'::interval".to_owned(), "-1 days -02:00:00"),
        (in_log("-0700"), "2026-06-09 15:15:00+00"),
        (in_log("+0005"), "2026-06-09 08:10:00+00"),
    ];
    for (expression, expected) in cases {
        assert_eq!(engine.rows(&format!("SELECT ({expression})::text")).await, json!([[expected]]), "{expression}");
    }
}

#[tokio::test]
async fn a_load_that_stops_at_an_ambiguous_date_carries_on_once_it_is_told_the_order() {
    let landing = Landing::new("day date, at timestamptz").await;
    landing.put("t.csv", format!("day,at\n{}03.01.2027,1799401201\n", "13.01.2027,\n".repeat(20_000)));
    landing.refuses(&["t.csv"], "--date-order").await;
    landing.refuses(&["t.csv", "--date-order=dmy"], "--epoch-unit").await;
    let report = landing.load(&["t.csv", "--date-order=dmy", "--epoch-unit=seconds"]).await.unwrap();
    assert_eq!(report, "1 rows loaded, 20,000 loaded before, 0 refused\n");
    assert_eq!(landing.rows().await[0], json!(["2027-01-03", "2027-01-08T09:40:01Z"]));
}

#[tokio::test]
async fn a_load_reads_times_without_an_offset_in_the_zone_that_it_is_given() {
    let landing = Landing::new("at timestamptz, wall timestamp").await;
    landing.put("t.csv", "at,wall\n2027-07-01 12:00,2027-07-01 12:00\n2027-07-02 12:00Z,\n");
    let schema = "optional int64 at (TIMESTAMP(MILLIS,false)); optional int64 wall (TIMESTAMP(MILLIS,false));";
    landing.put("t.parquet", parquet_of::<parquet::data_type::Int64Type>(schema, &[0]));
    landing.refuses(&["t.csv", "--time-zone=Berlin"], "Europe/Berlin").await;
    for offset in ["--time-zone=+02:00", "--time-zone=UTC+2"] {
        landing.refuses(&["t.csv", offset], "east of Greenwich").await;
    }
    for file in ["t.csv", "t.parquet"] {
        landing.load(&[file, "--time-zone=Europe/Berlin"]).await.unwrap();
    }
    landing.put("east.csv", "at,wall\n2027-01-01 12:00,\n");
    landing.load(&["east.csv", "--time-zone=5.5"]).await.unwrap();
    let expected = json!([
        ["1969-12-31T23:00:00Z", "1970-01-01T00:00:00Z"],
        ["2027-01-01T06:30:00Z", null],
        ["2027-07-01T10:00:00Z", "2027-07-01T12:00:00Z"],
        ["2027-07-02T12:00:00Z", null]
    ]);
    assert_eq!(landing.rows().await, expected);
}

#[tokio::test]
async fn int96_timestamps_and_intervals_are_loaded_whole() {
    // These are the Julian days of 2027-01-08 and 9999-12-31.
    let times = [2_461_414, 5_373_484].map(|day| Int96::from(vec![1_000, 0, day]));
    let times = parquet_of::<Int96Type>("optional int96 one; repeated int96 many;", &times);
    let interval = [14_u32, 3, 4_000].map(u32::to_le_bytes).concat().into();
    let columns =
        "optional fixed_len_byte_array(12) one (INTERVAL); repeated fixed_len_byte_array(12) many (INTERVAL);";
    let intervals = parquet_of::<FixedLenByteArrayType>(columns, &[interval]);
    let cases = [
        ("timestamp", times, &["2027-01-08T00:00:00.000001Z", "9999-12-31T00:00:00.000001Z"][..]),
        ("interval", intervals, &["1 year 2 mons 3 days 00:00:04"]),
    ];
    for (ty, file, values) in cases {
        let landing = Landing::new(&format!("one {ty}, many {ty}[]")).await;
        landing.put("t.parquet", &file);
        landing.load(&["t.parquet"]).await.unwrap();
        assert_eq!(landing.rows().await, Value::from_iter(values.iter().map(|value| json!([value, [value]]))));
    }
}

#[tokio::test]
async fn a_parquet_column_in_another_case_is_not_ignored() {
    let landing = Landing::new("n int, kg int").await;
    let file = parquet(&ones(&["n", "KG", "extra"]), Compression::UNCOMPRESSED);
    landing.put("t.parquet", &file);
    landing.load(&["t.parquet", "--ignore-extra-columns"]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, 1]]));
}

#[tokio::test]
async fn parquet_is_loaded_in_every_common_compression() {
    let landing = Landing::new("n int").await;
    for compression in [Compression::GZIP(<_>::default()), Compression::LZ4_RAW, Compression::BROTLI(<_>::default())] {
        landing.put("t.parquet", parquet(&ones(&["n"]), compression));
        landing.load(&["t.parquet", "--again"]).await.unwrap();
    }
    assert_eq!(landing.engine.rows("SELECT sum(n)::int FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn a_period_of_pandas_is_not_taken_for_its_count() {
    let landing = Landing::new("n int, year int").await;
    let period = [("ARROW:extension:name".to_owned(), "pandas.period".to_owned())];
    let (mut schema, columns, _) = ones(&["year"]).into_parts();
    Arc::make_mut(&mut schema).fields =
        vec![schema.field(0).clone().with_metadata(std::collections::HashMap::from(period))].into();
    let rows = RecordBatch::try_new(schema, columns).unwrap();
    assert!(post(&landing.engine, "t", ARROW, arrow_stream(&rows)).await.text.contains("periods of pandas"));
    landing.put("t.parquet", parquet(&rows, Compression::UNCOMPRESSED));
    landing.refuses(&["t.parquet"], "periods of pandas").await;
}

#[tokio::test]
async fn the_folders_above_a_file_fill_the_columns_that_it_lacks() {
    let landing = Landing::new("region text DEFAULT 'none', n int, day date").await;
    let file = parquet(&ones(&["n"]), Compression::UNCOMPRESSED);
    landing.put("region=north%2Feast/day=2027-01-03/part-0.parquet", &file);
    landing.put("region=__HIVE_DEFAULT_PARTITION__/run=7/part-0.parquet", &file);
    landing.put("Region=south/day=3/a.csv", "n,day\n2,2027-01-04\n");
    landing.load(&["."]).await.unwrap();
    // This file equals two that are loaded, and comes before them.
    landing.put("region=A/part-0.parquet", &file);
    assert!(landing.load(&["."]).await.unwrap().ends_with("\n1 rows loaded, 3 loaded before, 0 refused\n"));
    landing.refuses(&["region=A"], "nothing was loaded").await;
    assert_eq!(
        landing.rows().await,
        json!([["A", 1, null], ["north/east", 1, "2027-01-03"], ["south", 2, "2027-01-04"], [null, 1, null]])
    );
    let suggestion = landing.load(&["region=north%2Feast", "--suggest-table"]).await.unwrap();
    assert!(suggestion.contains("\"day\" date,\n    \"region\" text\n"), "{suggestion}");
}

#[tokio::test]
async fn a_table_that_was_loaded_without_notes_asks_once_which_files_it_has() {
    for (answer, expected) in [("loaded", json!([[1], [2]])), ("new", json!([[1], [1], [2]]))] {
        let landing = Landing::new("n int").await;
        let batch = landing.engine.batch("t", "text/csv", "n\n1\n").header("Deltaflow-Sequence", 1);
        send(batch.header("Deltaflow-Producer", "load-0123456789abcdef")).await.expect(200);
        landing.put("a.csv", "n\n1\n");
        landing.refuses(&["."], "--assume loaded").await;
        landing.load(&[".", "--assume", answer]).await.unwrap();
        landing.put("b.csv", "n\n2\n");
        landing.load(&["."]).await.unwrap();
        assert_eq!(landing.engine.rows("SELECT n FROM t ORDER BY n").await, expected);
    }
}

#[tokio::test]
async fn a_table_that_has_a_log_of_its_files_is_refused() {
    let landing = Landing::new("n int, day int").await;
    for (format, log) in [
        ("Delta", "_delta_log/0.json"),
        ("Hudi", ".hoodie/0"),
        ("Iceberg", "metadata/v1.metadata.json"),
        ("DuckLake", "data/day=1/ducklake-0.parquet"),
        ("Databricks", "data/day=1/_committed_1"),
    ] {
        landing.put(&format!("{format}/{log}"), "{}");
        landing.put(&format!("{format}/data/day=1/a.csv"), "n\n1\n");
        landing.refuses(&[format], &format!("it holds {format}")).await;
        landing.refuses(&[&format!("{format}/data/day=1")], &format!("it holds {format}")).await;
    }
    assert_eq!(landing.rows().await, json!([]));
}

#[tokio::test]
async fn a_new_file_with_the_content_of_an_older_one_is_refused() {
    let landing = Landing::new("country text PRIMARY KEY, pct int").await;
    for (name, pct) in [("mon.csv", 10), ("tue.csv", 12)] {
        landing.put(name, format!("country,pct\nDE,{pct}\n"));
        landing.load(&["."]).await.unwrap();
        landing.remove(name);
    }
    landing.put("wed-de.csv", "country,pct\nDE,10\n");
    landing.put("wed-fr.csv", "country,pct\nFR,9\n");
    for _ in 0..2 {
        landing
            .refuses(
                &["."],
                "wed-de.csv: nothing was loaded, because it has just the 1 rows that were loaded from ./mon",
            )
            .await;
    }
    landing.load(&["wed-de.csv", "--again"]).await.unwrap();
    landing.put("wed-it.csv", "country,pct\nIT,8\n");
    landing.load(&["."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([["DE", 10], ["FR", 9], ["IT", 8]]));

    // A file is new even under an old name, unless the user says otherwise.
    landing.put("wed-fr.csv", "country,pct\nFR,9\n");
    landing.put("wed-pl.csv", "country,pct\nPL,7\n");
    landing.refuses(&["."], "wed-fr.csv: nothing was loaded").await;
    landing.put("wed-se.csv", "country,pct\nSE,6\n");
    landing.load(&[".", "--skip-copies"]).await.unwrap();
}

#[tokio::test]
async fn a_file_that_was_loaded_with_again_is_not_loaded_once_more_beside_its_equal() {
    for (older, newer) in [("a.csv", "b.csv"), ("b.csv", "a.csv")] {
        let landing = Landing::new("country text, pct int").await;
        landing.put(older, "country,pct\nDE,10\n");
        landing.load(&[older]).await.unwrap();
        landing.put(newer, "country,pct\nDE,10\n");
        landing.refuses(&[newer], "with --again").await;
        landing.load(&[newer, "--again"]).await.unwrap();
        landing.refuses(&["."], "nothing was loaded").await;
        landing.put("c.csv", "country,pct\nDE,10\n");
        landing.load(&["."]).await.unwrap();
        assert_eq!(landing.rows().await, json!([["DE", 10], ["DE", 10], ["DE", 10]]));
    }
}

#[tokio::test]
async fn batches_that_go_together_keep_their_order_and_a_load_resumes_among_them() {
    let landing = Landing::new("key int PRIMARY KEY, n int").await;
    let file =
        |bad| (0..330_000).map(move |n| if Some(n) == bad { "x,0\n".into() } else { format!("{},{n}\n", n % 30_000) });
    landing.put("t.csv", format!("key,n\n{}", String::from_iter(file(Some(250_000)))));
    landing.refuses(&["t.csv"], "the first 240,000 rows are loaded").await;
    landing.put("t.csv", format!("key,n\n{}", String::from_iter(file(None))));
    assert_eq!(landing.load(&["t.csv"]).await.unwrap(), "90,000 rows loaded, 240,000 loaded before, 0 refused\n");
    assert_eq!(landing.engine.rows("SELECT count(*), min(n) FROM t").await, json!([[30_000, 300_000]]));

    // Five batches go alone, five together, the five around the malformed row alone, and the last two together.
    let listing = landing.engine.get("/v1/tables/t/loads").await.expect(200);
    assert_eq!(listing["loads"][0]["sequences"], json!([[1, 12]]));
}

#[tokio::test]
async fn batches_of_parquet_go_together_too_although_each_has_its_own_dictionary() {
    let landing = Landing::new("n bigint, label text").await;
    let labels = Vec::from_iter((0..200_000).map(|n| (n / 1000).to_string()));
    let labels = DictionaryArray::<Int32Type>::from_iter(labels.iter().map(String::as_str));
    let numbers = Int64Array::from_iter_values(0..200_000);
    let rows = RecordBatch::try_from_iter([("n", Arc::new(numbers) as ArrayRef), ("label", Arc::new(labels))]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(20_000)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
    writer.write(&rows).unwrap();
    landing.put("t.parquet", writer.into_inner().unwrap());
    landing.load(&["t.parquet"]).await.unwrap();
    let totals = landing.engine.rows("SELECT count(*), count(DISTINCT n) FROM t WHERE label::int = n / 1000").await;
    assert_eq!(totals, json!([[200_000, 200_000]]));
}

#[tokio::test]
async fn a_group_that_was_sent_early_is_not_applied_unless_all_the_rows_before_it_are() {
    let file =
        |null| String::from_iter((0..400_000).map(|n| if n == null { format!("{n},\n") } else { format!("{n},1\n") }));
    // Only the engine knows that the null is malformed, so the group after it is on its way by then.
    let landing = Landing::new("n int, one int NOT NULL").await;
    let totals = async || landing.engine.rows("SELECT count(*), count(DISTINCT n), max(n) FROM t").await;
    landing.put("t.csv", format!("n,one\n{}", file(250_000)));
    landing.refuses(&["t.csv"], "the first 200,000 rows are loaded").await;
    assert_eq!(totals().await, json!([[200_000, 200_000, 199_999]]));

    landing.engine.sql("TRUNCATE t").await.expect(200);
    let report = landing.load(&["t.csv", "--skip-bad-rows"]).await.unwrap();
    assert!(report.contains("399,999 rows loaded, 0 loaded before, 1 refused"), "{report}");
    assert_eq!(totals().await, json!([[399_999, 399_999, 399_999]]));
    landing.refuses(&["t.csv"], "0 rows loaded, 399,999 loaded before, 1 refused").await;
}
