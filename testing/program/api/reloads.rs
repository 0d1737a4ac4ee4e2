//! Loads files again after they have been mended, moved, saved anew or extended.

use std::fs;
use std::io::Write;
use std::sync::Arc;

use arrow_array::{RecordBatch, StringArray};
use fastrand::Rng;
use itertools::Itertools;
use parquet::basic::Compression;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::commands::deltaflow;
use crate::files::{Landing, parquet};

/// A file of numbered rows, one of which may be malformed.
#[derive(Clone)]
struct Export {
    name: String,
    ids: Vec<u32>,
    malformed: Option<usize>,
}

impl Export {
    /// Saves the rows in any format, and returns that.
    fn save(&self, landing: &Landing, random: &mut Rng) -> &'static str {
        let spelt = |(row, id): (usize, &u32)| if self.malformed == Some(row) { "many".into() } else { id.to_string() };
        let ids = self.ids.iter().enumerate().map(spelt);
        let (format, content) = match random.u8(..4) {
            0 => ("csv", format!("id,hub\n{}", ids.map(|id| format!("{id},Leeds\n")).join("")).into_bytes()),
            1 => (
                "csv",
                format!("\u{feff}HUB,ID{}\r\n,\r\n", ids.map(|id| format!("\r\n\"Leeds\",0{id}")).join("")).into(),
            ),
            2 => ("ndjson", ids.map(|id| format!("{{\"hub\": \"Leeds\", \"id\": \"{id}\"}}\n")).join("").into()),
            _ => {
                let hubs = StringArray::from(vec!["Leeds"; self.ids.len()]);
                let columns = [("id", Arc::new(StringArray::from_iter_values(ids)) as _), ("hub", Arc::new(hubs) as _)];
                ("parquet", parquet(&RecordBatch::try_from_iter(columns).unwrap(), Compression::UNCOMPRESSED))
            }
        };
        landing.put(&self.name, if random.bool() { zstd::encode_all(&content[..], 1).unwrap() } else { content });
        format
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not() {
    futures::future::join_all((0..4).map(async |seed| {
        let random = &mut Rng::with_seed(seed);
        let landing = Landing::new("id int, hub text").await;
        let length = [20_050, 300][seed as usize % 2];
        let mut file = Export { name: "0".into(), ids: (0..length).collect(), malformed: Some(length as usize - 1) };
        let mut new_ids = length..;
        let mut held = 0;
        for step in 0..12 {
            let mut sound = None;
            match if step == 0 { 9 } else { random.u8(..6) } {
                0 | 1 => file.malformed = None,
                2 => file.ids.extend(new_ids.by_ref().take(random.usize(1..50))),
                kind @ (3 | 4) => {
                    (kind == 3).then(|| landing.remove(&file.name));
                    file.name = format!("run={step}/file");
                }
                5 if held > 0 => {
                    sound = Some(file.clone());
                    file.ids.insert(random.usize(..200), new_ids.next().unwrap());
                    file.name += if random.bool() { "-edited" } else { "" };
                }
                _ => {}
            }
            let arguments = [&file.name, "--format", file.save(&landing, random), "--skip-copies"];
            let report = landing.load(&arguments[..random.usize(3..5)]).await.unwrap_or_else(|report| report);
            let before = held;
            if sound.is_some() {
                assert!(report.contains("may repeat"), "seed {seed}, step {step}: {report}");
            } else if !report.contains("add --skip-copies") {
                held = file.malformed.map_or(file.ids.len(), |row| row / 20_000 * 20_000);
                let counts =
                    report.replace(',', "").contains(&format!("{} rows loaded {before} loaded before", held - before));
                assert!(
                    counts || file.malformed.is_some() && report.contains("Mend"),
                    "seed {seed}, step {step}: {report}"
                );
            }
            let counts = landing.engine.rows("SELECT count(*), count(DISTINCT id) FROM t").await;
            assert_eq!(counts, json!([[held, held]]), "seed {seed}, step {step}: {report}");
            file = sound.unwrap_or(file);
        }
    }))
    .await;
}

#[tokio::test]
async fn a_rotated_file_is_not_loaded_again_and_its_successor_is() {
    let landing = Landing::new("n int, day int").await;
    landing.put("day=1/log.csv", "n\n1\n2\n");
    std::os::unix::fs::symlink("day=1", landing.folder.path().join("latest")).unwrap();
    landing.load(&[".", "--again"]).await.unwrap();
    landing.refuses(&["latest"], "was loaded before").await;
    fs::rename(landing.folder.path().join("day=1/log.csv"), landing.folder.path().join("day=1/log-1.csv")).unwrap();
    landing.put("day=1/log.csv", "n\n3\n");
    landing.refuses(&["."], "add --skip-copies").await;
    assert_eq!(landing.rows().await, json!([[1, 1], [2, 1], [3, 1]]));

    println!("the successor grows after the older file has been noted in its new place");
    landing.refuses(&[".", "--skip-copies"], "loaded before").await;
    landing.put("day=1/log.csv", "n\n3\n4\n");
    landing.load(&["."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, 1], [2, 1], [3, 1], [4, 1]]));
}

#[tokio::test]
async fn a_file_is_known_although_every_row_of_it_is_read_differently() {
    let landing = Landing::new("n int, note text, kg numeric, region text").await;
    landing.put("a.csv", "n,note\n1,NA\n2,NA\n");
    landing.load(&["a.csv"]).await.unwrap();
    landing.put("region=north/a.csv", "n,note\n1,NA\n2,NA\n");
    landing.refuses(&["region=north"], "may repeat").await;
    landing.put("a.csv", "n,note\n1,NA\n2,NA\n3,NA\n");
    landing.refuses(&["a.csv", "--null=NA"], "may repeat").await;

    landing.put("b.csv", "n,kg\n4,1.5\n");
    landing.load(&["b.csv"]).await.unwrap();
    landing.put("b.csv", "n,kg\n4,1.50\n5,2.00\n");
    landing.load(&["b.csv"]).await.unwrap();
    assert_eq!(landing.engine.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [2], [4], [5]]));
}

#[tokio::test]
async fn a_stream_is_known_although_every_row_of_it_is_read_differently() {
    let landing = Landing::new("n int, note text").await;
    landing.put("a.csv", "n,note\n1,NA\n2,NA\n");
    for null in ["--null=none", "--null=NA"] {
        let mut command = deltaflow(&landing.engine, &["load", "t", "-", "--format=csv", null]);
        command.stdin(fs::File::open(landing.folder.path().join("a.csv")).unwrap()).output().await.unwrap();
        assert_eq!(landing.rows().await, json!([[1, "NA"], [2, "NA"]]));
    }
}

#[tokio::test]
async fn a_month_in_place_of_thirty_days_is_an_edit() {
    let landing = Landing::new("n int, term interval").await;
    landing.put("a.csv", "n,term\n1,1 day\n2,30 days\n");
    landing.load(&["a.csv"]).await.unwrap();
    landing.put("a.csv", "n,term\n1,1 day\n2,1 month\n3,1 day\n");
    landing.refuses(&["a.csv"], "may repeat").await;
}

#[tokio::test]
async fn a_line_that_has_only_a_byte_order_mark_is_no_row() {
    let landing = Landing::new("n int").await;
    landing.put("t.ndjson", "\u{feff}\r\n{\"n\": 1}\r\n");
    landing.load(&["t.ndjson"]).await.unwrap();
    assert_eq!(landing.engine.rows("TABLE t").await, json!([[1]]));
}

#[tokio::test]
async fn a_load_that_stopped_on_another_machine_holds_up_no_other_file_of_that_path() {
    let landing = Landing::new("n int").await;
    landing.put("scans.csv", "n\n1\n");
    landing.load(&["scans.csv"]).await.unwrap();
    let listing = landing.engine.get("/v1/tables/t/loads").await.expect(200);
    let mut note: serde_json::Value = serde_json::from_str(listing["loads"][0]["note"].as_str().unwrap()).unwrap();
    note["is_finished"] = false.into();
    landing.put("scans.csv", "n\n2\n");
    for (sequence, is_elsewhere) in [(8, false), (9, true)] {
        if is_elsewhere {
            note["origin"]["sender"] = 0.into();
        }
        let target = format!("t?load={}:{note}", listing["origin"]);
        let request = landing.engine.batch(&target, "text/csv", "n\n1\n").header("Deltaflow-Sequence", sequence);
        let request = request.header("Deltaflow-Producer", listing["loads"][0]["name"].as_str().unwrap());
        request.send().await.unwrap().error_for_status().unwrap();
        assert_eq!(landing.load(&["scans.csv"]).await.is_ok(), is_elsewhere);
    }
}

#[tokio::test]
async fn an_export_that_overlaps_either_end_of_an_older_one_is_refused() {
    let landing = Landing::new("n int").await;
    for (name, mut rows) in [("old.csv", 1_000..2_000), ("after.csv", 1_998..3_000), ("before.csv", 0..1_002)] {
        landing.put(name, format!("n\n{}\n", rows.join("\n")));
    }
    landing.load(&["old.csv"]).await.unwrap();
    landing.refuses(&["after.csv"], "may repeat").await;
    landing.refuses(&["before.csv"], "may repeat").await;
}

#[tokio::test]
async fn a_load_that_once_stopped_makes_no_later_export_skip_rows_that_were_replaced_since() {
    let landing = Landing::new("item int PRIMARY KEY, price int").await;
    let export = |end| landing.put("prices.csv", format!("item,price\n{},10\n{end}", (0..20_000).join(",10\n")));
    export("20000,n/a\n");
    landing.refuses(&["prices.csv"], "the first 20,000 rows are loaded").await;
    landing.put("offer.csv", "item,price\n0,5\n");
    landing.load(&["offer.csv"]).await.unwrap();
    landing.refuses(&["prices.csv"], "Mend the file").await;
    assert_eq!(landing.engine.rows("SELECT min(price) FROM t").await, json!([[5]]), "the same file only resumes");
    export("20000,10\n");
    landing.load(&["prices.csv"]).await.unwrap();
    assert_eq!(landing.engine.rows("SELECT min(price) FROM t").await, json!([[10]]));
}

#[tokio::test]
async fn an_untouched_file_stays_loaded_when_its_column_is_renamed() {
    let landing = Landing::new("n int, note text").await;
    landing.put("a.csv", "n\n1\n");
    landing.load(&["."]).await.unwrap();
    landing.engine.sql("ALTER TABLE t RENAME n TO id").await.expect(200);
    landing.put("b.csv", "id\n2\n");
    landing.load(&["."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, null], [2, null]]));

    let fetched_again = fs::File::open(landing.folder.path().join("a.csv")).unwrap();
    fetched_again.set_modified(std::time::UNIX_EPOCH).unwrap();
    landing.put("c.csv", "id\n3\n");
    landing.load(&[".", "--ignore-extra-columns", "--skip-copies"]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, null], [2, null], [3, null]]));
}

#[tokio::test]
async fn a_table_with_a_key_takes_the_whole_of_an_export_that_has_grown() {
    let landing = Landing::new("id int PRIMARY KEY").await;
    for export in ["id\n1\n2\n", "id\n1\n2\n3\n"] {
        landing.engine.sql("DELETE FROM t WHERE true").await.expect(200);
        landing.put("hubs.csv", export);
        landing.load(&["hubs.csv"]).await.unwrap();
    }
    assert_eq!(landing.engine.rows("SELECT id FROM t ORDER BY id").await, json!([[1], [2], [3]]));
}

#[tokio::test]
async fn a_file_that_has_grown_does_not_undo_the_later_files_of_its_folder() {
    let landing = Landing::new("id int PRIMARY KEY, status text").await;
    landing.put("1.csv", "id,status\n1,shipped\n");
    landing.put("2.csv", "id,status\n1,delivered\n");
    landing.load(&["."]).await.unwrap();
    landing.put("1.csv", "id,status\n1,shipped\n2,shipped\n");
    landing.refuses(&["."], "could replace those of later files").await;
    landing.load(&[".", "--skip-copies"]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, "delivered"], [2, "shipped"]]));

    println!("the last file still grows without a question");
    landing.put("2.csv", "id,status\n1,delivered\n3,shipped\n");
    landing.load(&["."]).await.unwrap();
    landing.put("1.csv", "id,status\n1,shipped\n2,lost\n");
    landing.refuses(&["."], "could replace those of later files").await;
}

#[tokio::test]
async fn a_file_that_has_grown_does_not_undo_a_later_one_wherever_either_is_now() {
    for (name, later) in [("old/1.csv", None), ("new/1.csv", Some("new/2.csv")), ("old/1b.csv", Some("old/2.csv"))] {
        let landing = Landing::new("id int PRIMARY KEY, status text").await;
        landing.put("old/1.csv", "id,status\n1,shipped\n");
        landing.put("old/2.csv", "id,status\n1,delivered\n");
        landing.load(&["."]).await.unwrap();
        landing.remove("old/1.csv");
        landing.put(name, "id,status\n1,shipped\n2,shipped\n");
        let place = landing.folder.path().join(later.unwrap_or(".archived"));
        fs::rename(landing.folder.path().join("old/2.csv"), landing.folder.path().join(".later")).unwrap();
        landing.put("old/2.csv", "id,status\n");
        fs::rename(landing.folder.path().join(".later"), place).unwrap();
        landing.refuses(&["."], "could replace those of later files").await;
        landing.load(&[".", "--skip-copies"]).await.unwrap();
        assert_eq!(landing.rows().await, json!([[1, "delivered"], [2, "shipped"]]), "{name}");
    }
}

#[tokio::test]
async fn files_that_have_all_grown_are_loaded_in_their_order_without_a_question() {
    let landing = Landing::new("id int PRIMARY KEY, status text").await;
    for (first, second) in [("", ""), ("2,shipped\n", "3,lost\n"), ("2,shipped\n4,lost\n", "3,lost\n4,found\n")] {
        landing.put("1.csv", format!("id,status\n1,shipped\n{first}"));
        landing.put("2.csv", format!("id,status\n1,delivered\n{second}"));
        landing.load(&["."]).await.unwrap();
    }
    println!("the last file goes on growing after the first has left");
    landing.remove("1.csv");
    landing.put("2.csv", "id,status\n1,delivered\n3,lost\n4,found\n3,found\n");
    landing.load(&["."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, "delivered"], [2, "shipped"], [3, "found"], [4, "found"]]));
}

#[tokio::test]
async fn a_grown_file_that_is_loaded_by_itself_is_taken_whole_after_another() {
    let landing = Landing::new("id int PRIMARY KEY").await;
    for (name, export) in [("north.csv", "id\n1\n"), ("south.csv", "id\n9\n"), ("north.csv", "id\n1\n2\n")] {
        landing.engine.sql("DELETE FROM t WHERE true").await.expect(200);
        landing.put(name, export);
        landing.load(&[name]).await.unwrap();
    }
    assert_eq!(landing.engine.rows("SELECT id FROM t ORDER BY id").await, json!([[1], [2]]));
}

/// Loads the folder, and gives `t.csv` this `content` between its two readings.
async fn load_while_rewriting(landing: &Landing, content: &'static str) -> std::process::Output {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.args(["load", "t", ".", "--http", &relay.local_addr().unwrap().to_string()]).env_remove("DELTAFLOW_TOKEN");
    // The batch of an earlier file is sent between the two readings of this one.
    landing.put("a.csv", "n,status\n0,lost\n");
    let (server, path) = (landing.engine.server.http, landing.folder.path().join("t.csv"));
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = TcpStream::connect(server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
            let path = path.clone();
            tokio::spawn(async move {
                let (mut request, mut bytes) = (Vec::new(), [0; 4096]);
                while let Ok(length @ 1..) = from_client.read(&mut bytes).await {
                    request.extend(&bytes[..length]);
                    if request.ends_with(b"0,lost\n") {
                        fs::write(&path, content).unwrap();
                    }
                    to_server.write_all(&bytes[..length]).await.unwrap();
                }
            });
        }
    });
    command.current_dir(&landing.folder).output().await.unwrap()
}

#[tokio::test]
async fn a_line_that_is_being_written_while_its_file_is_loaded_is_not_stored_in_part() {
    let landing = Landing::new("n int, status text").await;
    landing.put("t.csv", "n,status\n1,shipped\n2,ship");
    let output = load_while_rewriting(&landing, "n,status\n1,shipped\n2,shipped\n3,deliv").await;
    assert_eq!(landing.rows().await, json!([[0, "lost"], [1, "shipped"], [2, "shipped"]]), "{output:?}");
    landing.put("t.csv", "n,status\n1,shipped\n2,shipped\n3,delivered\n");
    assert!(landing.load(&["t.csv"]).await.unwrap().contains("1 rows loaded, 2 loaded before"));
}

#[tokio::test]
async fn a_longer_file_that_replaces_one_while_it_is_loaded_is_not_taken_for_that_one_grown() {
    let landing = Landing::new("n int, status text").await;
    landing.put("t.csv", "n,status\n1,shipped\n");
    let output = load_while_rewriting(&landing, "n,status\n2,lost\n3,lost\n").await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("changed while it was read"), "{output:?}");
    landing.load(&["."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[0, "lost"], [2, "lost"], [3, "lost"]]));
}

#[tokio::test]
async fn an_option_that_changes_the_rows_that_are_loaded_is_refused() {
    let landing = Landing::new("n int, note text").await;
    landing.put("t.csv", format!("n,note\n{}NA,NA\n", "1,NA\n".repeat(20_000)));
    landing.refuses(&["t.csv"], "the first 20,000 rows are loaded").await;
    landing.refuses(&["t.csv", "--null=NA"], "another --null").await;
}

#[tokio::test]
async fn a_batch_of_a_load_does_not_reach_a_table_that_was_truncated_since() {
    let Landing { engine, .. } = &Landing::new("n int").await;
    let target = format!("t?load={}:", engine.get("/v1/tables/t/loads").await.expect(200)["origin"]);
    engine.csv(&target, "n\n1").await.expect(200);
    engine.sql("TRUNCATE t").await.expect(200);
    assert!(engine.csv(&target, "n\n2").await.text.contains("truncated or replaced"));
}

#[tokio::test]
async fn a_load_whose_answer_is_lost_counts_the_rows_as_its_own() {
    let landing = Landing::new("n int, note text").await;
    landing.put("t.csv", "n\n1\n");
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command
        .args(["load", "t", "t.csv", "--http", &relay.local_addr().unwrap().to_string()])
        .env_remove("DELTAFLOW_TOKEN");
    let server = landing.engine.server.http;
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = TcpStream::connect(server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                let mut answer = [0; 4096];
                while let Ok(length @ 1..) = from_server.read(&mut answer).await
                    && !String::from_utf8_lossy(&answer[..length]).contains("\"duplicate\":false")
                {
                    to_client.write_all(&answer[..length]).await.unwrap();
                }
            });
        }
    });
    let output = command.current_dir(&landing.folder).output().await.unwrap();
    assert_eq!(output.stdout, b"1 rows loaded, 0 loaded before, 0 refused\n", "{output:?}");
}

#[tokio::test]
async fn nothing_of_a_damaged_or_garbled_file_is_loaded() {
    let landing = Landing::new("n int, größe text").await;
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(format!("n\n{}", "1\n".repeat(50_000)).as_bytes()).unwrap();
    let mut damaged = gzip.finish().unwrap();
    *damaged.iter_mut().nth_back(6).unwrap() ^= 1;
    let cases: [(&[u8], _); 4] = [
        (&damaged, "checksum"),
        ("n,größe\n1,\"a \\\"b\\\" c\"\n".as_bytes(), "follows a closing quote"),
        (b"n,\"a\"b\"c\"\n1,2\n", "follows a closing quote"),
        (b"n,gr\xf6\xdfe\n1,2\n", "not valid UTF-8"),
    ];
    for (content, words) in cases {
        landing.put("t.csv", content);
        landing.refuses(&["t.csv", "--ignore-extra-columns"], words).await;
    }
    assert_eq!(landing.rows().await, json!([]));
}

#[tokio::test]
async fn a_load_that_fails_at_a_later_file_takes_no_row_back() {
    let failures = [
        ("1,shipped\n2,shipped\n", "1,delivered\nx,shipped\n", "."),
        ("1,shipped\n2,shipped\n", "1,delivered\n3,forbidden\n", "."),
        ("2,shipped\n1,shipped\n", "1,delivered,twice\n", "."),
        ("2,shipped\n1,shipped\n", "1,\"delivered", "."),
        ("1,shipped\n", "1,delivered\n3,forbidden\n", "--again"),
    ];
    for (first, second, flag) in failures {
        let landing = Landing::new("id int PRIMARY KEY, status text CHECK (status <> 'forbidden')").await;
        let put = |first, second| {
            landing.put("1.csv", format!("id,status\n{first}"));
            landing.put("2.csv", format!("id,status\n{second}"));
        };
        put("1,shipped\n", "1,delivered\n");
        landing.load(&["."]).await.unwrap();
        put(first, second);
        let arguments = Vec::from_iter([".", flag].into_iter().dedup());
        let report = landing.load(&arguments).await.unwrap_err();
        assert_eq!(landing.rows().await[0], json!([1, "delivered"]), "{first}{second}{report}");

        landing.put("2.csv", "id,status\n1,delivered\n3,shipped\n");
        landing.load(&arguments).await.unwrap();
        let rows = landing.engine.rows("SELECT count(*), min(status) FROM t").await;
        assert_eq!(rows, json!([[first.lines().count() + 1, "delivered"]]), "{first}{second}");
    }
}

#[tokio::test]
async fn a_grown_file_that_stops_between_two_rows_of_a_key_does_not_take_it_back() {
    let landing = Landing::new("id int PRIMARY KEY, status text CHECK (status <> 'forbidden')").await;
    let shipped = format!("id,status\n{},shipped\n", (0..20_000).join(",shipped\n"));
    let put = |end| landing.put("t.csv", format!("{shipped}1,delivered\n20000,lost\n20000,found\n{end}"));
    put("");
    landing.load(&["t.csv"]).await.unwrap();
    put("2,forbidden\n");
    landing.refuses(&["t.csv"], "row 20004: ").await;
    let query = "SELECT id, status FROM t WHERE status <> 'shipped' ORDER BY id";
    assert_eq!(landing.engine.rows(query).await, json!([[1, "delivered"], [20_000, "found"]]));
    put("2,lost\n");
    assert_eq!(landing.load(&["t.csv"]).await.unwrap(), "4 rows loaded, 20,000 loaded before, 0 refused\n");
    assert_eq!(landing.engine.rows(query).await, json!([[1, "delivered"], [2, "lost"], [20_000, "found"]]));
}
