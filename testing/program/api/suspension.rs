//! Views that fail: each is stopped with a reason, harms no other, shows in the metrics, and can be resumed.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use deltaflow_tests::wait_while;
use reqwest::Method;
use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::{Client, Engine};
use crate::restart::{launch, launch_with};

const TABLE: &str = "CREATE TABLE t (hub int, n int); CREATE MATERIALIZED VIEW bystander AS SELECT count(*) FROM t;";
const TRIPLES: &str = "t a JOIN t b USING (hub) JOIN t c USING (hub)";
const QUADRUPLES: &str = "t a JOIN t b USING (hub) JOIN t c USING (hub) JOIN t d USING (hub)";
/// This deadline exists only so that a test that would hang fails instead.
const SUSPENDED_WITHIN: Duration = Duration::from_secs(120);

/// So many copies of one row.
async fn load(client: &Client, hub: u32, copies: usize) {
    client.csv("t", &format!("hub,n\n{}", format!("{hub},2000000000\n").repeat(copies))).await.expect(200);
}

/// The views that a gauge names.
async fn gauged(client: &Client, gauge: &str) -> Vec<String> {
    let page = client.get("/metrics").await.text;
    let prefix = format!("deltaflow_{gauge}{{view=\"");
    page.lines().filter_map(|line| Some(line.strip_prefix(&prefix)?.split_once('"')?.0.to_owned())).collect()
}

/// Waits for the view to be suspended, and returns the message. It must never answer meanwhile.
async fn suspension(client: &Client, view: &str) -> String {
    let deadline = Instant::now() + SUSPENDED_WITHIN;
    loop {
        let reply = client.get(&format!("/v1/views/{view}")).await;
        // A view that fails in the feed is stopped there a moment before it is suspended in the log. One that is
        // still working makes the read time out.
        if !matches!(reply.status, 500 | 503) {
            return reply.fails(409, "view_suspended")["message"].as_str().unwrap().to_owned();
        }
        assert!(Instant::now() < deadline, "{view} was not suspended: {}", reply.text);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn an_overflow_suspends_its_views_and_no_others_and_a_restart_does_not_repeat_it() {
    let data = TempDir::new().unwrap();
    let serve = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut child, client) = serve().await;
    let views = [
        ("counted", format!("SELECT count(*) FROM {QUADRUPLES}")),
        ("hubs", format!("SELECT DISTINCT hub FROM {QUADRUPLES}")),
        ("listed", format!("SELECT hub FROM {QUADRUPLES}")),
        ("summed", format!("SELECT sum(a.n * interval '1 day') FROM {TRIPLES}")),
        ("numbered", format!("SELECT hub, row_number() OVER (ORDER BY a.n) FROM {TRIPLES}")),
    ];
    client.sql(TABLE).await.expect(200);
    for (name, query) in &views {
        client.sql(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await.expect(200);
    }

    // The fourth power of this wraps to exactly zero.
    load(&client, 7, 65_536).await;
    for (name, _) in &views {
        let expected = if *name == "numbered" { "repeated rows" } else { "out of range" };
        let message = suspension(&client, name).await;
        assert!(message.contains(expected), "{message}");
    }
    for query in [&views[0].1, &format!("SELECT sum(a.n) FROM {TRIPLES}")] {
        let refusal = client.sql(query).await;
        assert!(refusal.status >= 400 && refusal.text.contains("out of range"), "{}", refusal.text);
    }

    child.kill().await.unwrap();
    let (_child, client) = serve().await;
    load(&client, 8, 1).await;
    assert_eq!(client.rows("TABLE bystander").await, json!([[65_537]]));
    assert_eq!(gauged(&client, "view_suspended").await, Vec::from_iter(BTreeSet::from(views.map(|(name, _)| name))));

    client.csv("t?op=delete", &format!("hub,n\n{}", "7,2000000000\n".repeat(65_534))).await.expect(200);
    client.sql("ALTER MATERIALIZED VIEW counted RESUME").await.expect(200);
    assert_eq!(client.rows("TABLE counted").await, json!([[17]]));
}

#[tokio::test]
async fn counts_that_are_each_in_range_cannot_add_up_to_one_that_is_not() {
    let engine = Engine::with(&format!("{TABLE} CREATE MATERIALIZED VIEW ones AS SELECT 1 FROM {QUADRUPLES}")).await;
    // Each batch adds 6.25e18 copies, and 9.2e18 is the most that there can be.
    load(&engine, 7, 50_000).await;
    assert_eq!(engine.rows(&format!("SELECT count(*) FROM {QUADRUPLES}")).await, json!([[50_000_i64.pow(4)]]));
    load(&engine, 8, 50_000).await;
    assert!(suspension(&engine, "ones").await.contains("out of range"));
    assert_eq!(engine.rows("TABLE bystander").await, json!([[100_000]]));
}

#[tokio::test]
async fn a_row_with_trillions_of_copies_is_streamed_to_a_reader_and_refused_to_a_writer() {
    let engine = Engine::with(&format!("{TABLE} CREATE MATERIALIZED VIEW many AS SELECT hub FROM {TRIPLES}")).await;
    load(&engine, 7, 50_000).await;
    let mut answer = engine.request(Method::GET, "/v1/views/many").send().await.unwrap();
    let mut read_bytes = 0;
    while read_bytes < 1 << 20 {
        read_bytes += answer.chunk().await.unwrap().unwrap().len();
    }
    drop(answer);
    assert_eq!(engine.rows("SELECT hub FROM many LIMIT 2").await, json!([[7], [7]]));
    assert!(engine.sql("INSERT INTO t SELECT hub, 1 FROM many").await.text.contains("too_large"));
    assert!(engine.sql("SELECT string_agg(hub::text, '') FROM many").await.status >= 400);
}

#[tokio::test]
async fn resuming_a_view_brings_back_those_that_read_it_unless_they_read_another_that_is_suspended() {
    let engine = Engine::with(&format!(
        "{TABLE} CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) FROM t GROUP BY hub;
         CREATE VIEW plain AS SELECT count FROM loads;
         CREATE MATERIALIZED VIEW most AS SELECT max(count) FROM plain;
         CREATE MATERIALIZED VIEW share AS SELECT max * 100 / count FROM most, bystander"
    ))
    .await;
    load(&engine, 7, 1).await;
    engine.sql("ALTER MATERIALIZED VIEW loads SUSPEND; ALTER MATERIALIZED VIEW bystander SUSPEND").await.expect(200);
    load(&engine, 8, 3).await;
    let error = engine.get("/v1/views/loads").await.fails(409, "view_suspended");
    assert!(error["hint"].as_str().unwrap().contains(r#"ALTER MATERIALIZED VIEW "loads" RESUME"#), "{error}");
    engine.sql("ALTER MATERIALIZED VIEW most RESUME").await.fails(409, "view_suspended");
    engine.sql("ALTER MATERIALIZED VIEW plain RESUME").await.fails(400, "wrong_object_type");

    for _ in 0..2 {
        engine.sql("ALTER MATERIALIZED VIEW loads RESUME").await.expect(200);
        assert_eq!(engine.rows("TABLE most").await, json!([[3]]));
        assert_eq!(engine.rows("SELECT min(count) FROM plain").await, json!([[1]]));
    }
    assert_eq!(gauged(&engine, "view_suspended").await, ["bystander", "share"]);

    engine.sql("ALTER MATERIALIZED VIEW bystander RESUME").await.expect(200);
    load(&engine, 9, 2).await;
    assert_eq!(engine.rows("TABLE share").await, json!([[50]]));
    assert!(gauged(&engine, "view_suspended").await.is_empty());
}

#[tokio::test]
async fn replacing_a_view_does_not_resume_a_dependent_that_an_administrator_suspended() {
    let engine = Engine::with(&format!(
        "{TABLE} CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) FROM t GROUP BY hub;
         CREATE MATERIALIZED VIEW most AS SELECT max(count) FROM loads;
         CREATE MATERIALIZED VIEW twice AS SELECT max * 2 FROM most;
         CREATE MATERIALIZED VIEW least AS SELECT min(count) FROM loads;
         ALTER MATERIALIZED VIEW most SUSPEND"
    ))
    .await;
    load(&engine, 7, 2).await;
    let replacement =
        "CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT hub, count(*) * 10 AS count FROM t GROUP BY hub";
    for (statement, least) in [("ALTER MATERIALIZED VIEW loads REPLAN", 2), (replacement, 20)] {
        engine.sql(statement).await.expect(200);
        assert_eq!(engine.rows("TABLE least").await, json!([[least]]));
        assert_eq!(gauged(&engine, "view_suspended").await, ["most", "twice"]);
    }
    engine.sql("ALTER MATERIALIZED VIEW most RESUME").await.expect(200);
    assert_eq!(engine.rows("TABLE twice").await, json!([[40]]));
}

#[tokio::test]
async fn a_replacement_does_not_wait_for_a_suspended_dependent_that_its_transaction_replaces_again_or_drops() {
    let engine = Engine::with(&format!(
        "{TABLE} CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) FROM t GROUP BY hub;
         CREATE MATERIALIZED VIEW most AS SELECT max(count) FROM loads;
         ALTER MATERIALIZED VIEW most SUSPEND"
    ))
    .await;
    let replan = "ALTER MATERIALIZED VIEW loads REPLAN";
    engine.sql(&format!("{replan}; {replan}")).await.expect(200);
    assert_eq!(gauged(&engine, "view_suspended").await, ["most"]);
    engine.sql(&format!("{replan}; DROP MATERIALIZED VIEW most")).await.expect(200);
    load(&engine, 7, 2).await;
    assert_eq!(engine.rows("TABLE loads").await, json!([[7, 2]]));
}

#[tokio::test]
async fn a_replacement_that_a_purge_overtakes_is_backfilled_again() {
    let engine = Engine::with(&format!("{TABLE} CREATE MATERIALIZED VIEW sums AS SELECT 0")).await;
    engine.sql("CREATE TABLE u (n bigint); INSERT INTO u VALUES (3), (1000000000000000)").await.expect(200);
    let replace =
        "CREATE OR REPLACE MATERIALIZED VIEW sums AS SELECT count(*) FROM u, generate_series(1, n) i WHERE i % 7 = n";
    let purge = async {
        wait_while!(!engine.rows("SHOW BACKFILLS").await.to_string().contains("replacement"));
        // A definition is committed at a later tick, by when the statement is waiting for its shadow view.
        engine.sql("CREATE TABLE passing (n int)").await.expect(200);
        engine.sql("PURGE FROM u WHERE n > 3").await.expect(200);
    };
    tokio::join!(engine.sql(replace), purge).0.expect(200);
    assert_eq!(engine.rows("TABLE sums").await, json!([[1]]));
}

#[tokio::test]
async fn a_view_is_gauged_as_broken_for_as_long_as_a_row_breaks_it() {
    let engine = Engine::with(&format!("{TABLE} CREATE MATERIALIZED VIEW shares AS SELECT 12 / hub FROM t")).await;
    load(&engine, 0, 1).await;
    engine.get("/v1/views/shares").await.fails(409, "division_by_zero");
    assert_eq!(gauged(&engine, "view_broken").await, ["shares"]);

    engine.sql("DELETE FROM t").await.expect(200);
    engine.get("/v1/views/shares").await.expect(200);
    assert!(gauged(&engine, "view_broken").await.is_empty());
}

#[tokio::test]
async fn a_row_that_takes_too_long_suspends_its_view_and_a_long_row_that_is_quick_does_not() {
    let text = "repeat('p', n)";
    let engine = Engine::with(&format!(
        r"{TABLE} CREATE MATERIALIZED VIEW liked AS SELECT hub FROM t WHERE {text} LIKE '%' || repeat('p', n / 2) || '_x%';
         CREATE MATERIALIZED VIEW matched AS SELECT hub FROM t WHERE {text} ~ '(p|q{{2}}){{900}}x';
         CREATE MATERIALIZED VIEW trimmed AS SELECT btrim({text}, repeat('q', n) || 'p') FROM t;
         CREATE MATERIALIZED VIEW quick AS SELECT length(regexp_replace(repeat('p ', n / 2), '\s+', '', 'g')),
           {text} ~ '\w+@\w+' AS mail, length(translate({text}, repeat('q', n) || 'p', '')) AS rest FROM t"
    ))
    .await;
    engine.csv("t", "hub,n\n1,120000\n").await.expect(200);
    for view in ["liked", "matched", "trimmed"] {
        assert!(suspension(&engine, view).await.contains("one row takes too long"));
    }
    assert_eq!(engine.rows("TABLE quick").await, json!([[60_000, false, 0]]));
}

#[tokio::test]
async fn compiling_its_constant_patterns_does_not_suspend_a_view() {
    let engine = Engine::with("CREATE TABLE t (note text); INSERT INTO t VALUES ('x')").await;
    let tests = Vec::from_iter((0..6).map(|n| format!(r"note ~ '(\w|-){{200}}.{{200}}z{n}' AS is_{n}")));
    engine.sql(&format!("CREATE MATERIALIZED VIEW matched AS SELECT {} FROM t", tests.join(", "))).await.expect(200);
    assert_eq!(engine.rows("TABLE matched").await, json!([[false, false, false, false, false, false]]));
}

#[tokio::test]
async fn a_group_that_cannot_be_divided_and_does_not_fit_suspends_its_view_but_as_many_rows_in_parts_do_not() {
    let data = TempDir::new().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$0" "$@" --memory=256MiB"#, env!("CARGO_BIN_EXE_deltaflow")]);
    let (_child, client) = launch(command, data.path()).await;
    let rows = "(SELECT hub, g, repeat(md5(g::text), 300) AS s FROM t, generate_series(1, n) g) r";
    let framed = |frame| format!("SELECT count(m) FROM (SELECT max(s) OVER (ORDER BY g ROWS {frame}) m FROM {rows}) x");
    let views = [
        ("kept", format!("SELECT max(length(s)) FROM (SELECT s FROM {rows} ORDER BY s LIMIT 1000000) x")),
        ("listed", format!("SELECT length(string_agg(s, '')) FROM {rows}")),
        ("suffixes", framed("BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")),
        ("running", framed("UNBOUNDED PRECEDING")),
    ];
    client.sql(TABLE).await.expect(200);
    for (name, query) in &views {
        client.sql(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await.expect(200);
    }
    client.csv("t", "hub,n\n1,8000\n").await.expect(200);
    for (name, _) in &views[..3] {
        let message = suspension(&client, name).await;
        assert!(message.contains("would take more than 64 MiB at once"), "{message}");
    }
    wait_while!(client.get("/v1/views/running").await.status == 503);
    assert_eq!(client.rows("TABLE running").await, json!([[8000]]));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_server_with_a_small_budget_takes_no_huge_pages() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (child, _client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", child.id().unwrap())).unwrap();
    assert!(!status.contains("THP_enabled:\t1"), "{status}");
}

#[tokio::test]
async fn a_long_backfill_shows_its_progress_until_the_view_is_suspended() {
    let engine = Engine::with(TABLE).await;
    let rows = String::from_iter((0..100_000).map(|n| format!("1,{n}\n")));
    engine.csv("t", &format!("hub,n\n{rows}")).await.expect(200);
    let query = "SELECT count(*) FROM t WHERE md5(repeat(n::text, 10000)) <> ''";
    engine.sql(&format!("CREATE MATERIALIZED VIEW slow AS {query}")).await.expect(200);

    let backfill = loop {
        let listed = engine.rows("SHOW BACKFILLS").await;
        let slow = listed.as_array().unwrap().iter().find(|row| row[0] == "slow").expect("the backfill takes minutes");
        if !slow[3].is_null() {
            break slow.clone();
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    assert!(backfill[2].as_u64().unwrap() < 100 && backfill[3].as_u64().unwrap() > 0, "{backfill}");
    let status = engine.get("/v1/status").await.expect(200);
    assert!(status["views"].as_array().unwrap().iter().any(|view| view["backfill_percent"].is_u64()), "{status}");

    engine.sql("ALTER MATERIALIZED VIEW slow SUSPEND").await.expect(200);
    engine.rows("SELECT * FROM bystander").await;
    assert_eq!(engine.rows("SHOW BACKFILLS").await, json!([]));
}

#[tokio::test]
async fn a_server_that_keeps_dying_in_one_view_starts_without_it_but_one_that_is_stopped_does_not() {
    let data = TempDir::new().unwrap();
    let serve = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut child, mut client) = serve().await;
    let query = "SELECT count(*) FROM t WHERE md5(repeat(n::text, 10000)) <> ''";
    client.sql(&format!("{TABLE} CREATE MATERIALIZED VIEW fatal AS {query}")).await.expect(200);
    client.rows("TABLE fatal").await;
    client.sql("INSERT INTO t SELECT 1, n FROM generate_series(1000000, 1300000) n").await.expect(200);

    // The view has 21 GB to digest. A kill from outside looks just like the system's kill for memory.
    let mut lives = 0;
    while gauged(&client, "view_suspended").await.is_empty() {
        let signal = if lives < 4 { "-TERM" } else { "-KILL" };
        assert!(
            Command::new("kill").args([signal, &child.id().unwrap().to_string()]).status().await.unwrap().success()
        );
        child.wait().await.unwrap();
        lives += 1;
        assert!(lives < 30, "the server never learned which view it dies in");
        (child, client) = serve().await;
        assert_eq!(client.rows("TABLE bystander").await, json!([[300_001]]));
        // A failure takes up to three periodic checks to reach the log.
        tokio::time::sleep(Duration::from_millis(if lives == 4 || lives >= 7 { 3000 } else { 100 })).await;
    }
    assert!(lives >= 7, "the view was suspended after {lives} restarts, of which four were orderly");
    assert!(suspension(&client, "fatal").await.contains("died several times"));

    client.sql("PURGE FROM t WHERE n > 1000000").await.expect(200);
    client.sql("ALTER MATERIALIZED VIEW fatal RESUME").await.expect(200);
    assert_eq!(client.rows("TABLE fatal").await, json!([[1]]));
}

#[tokio::test]
async fn a_purge_warns_of_the_rows_that_it_keeps_as_too_costly() {
    let engine = Engine::with("CREATE TABLE notes (id int, body text)").await;
    engine.csv("notes", &format!("id,body\n1,short\n2,{}\n", "a".repeat(500_000))).await.expect(200);
    let purge = format!("PURGE FROM notes WHERE body NOT LIKE '%{}b%'", "a_".repeat(1000));
    let answer = engine.sql(&purge).await.expect(200);
    assert!(answer["notices"].to_string().contains("kept rows of"), "{answer}");
    assert_eq!(engine.rows("SELECT id FROM notes").await, json!([[2]]));

    let answer = engine.sql("PURGE FROM notes WHERE length(body) > 1000").await.expect(200);
    assert_eq!(answer.get("notices"), None);
    assert_eq!(engine.rows("SELECT id FROM notes").await, json!([]));
}

#[tokio::test]
async fn a_view_that_was_suspended_for_kills_from_outside_resumes_by_itself_unless_an_administrator_objects() {
    let data = TempDir::new().unwrap();
    let serve = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut child, mut client) = serve().await;
    let query = "SELECT count(*) FROM t WHERE md5(repeat(n::text, 10000)) <> ''";
    let views = format!(
        "CREATE MATERIALIZED VIEW busy AS {query}; CREATE MATERIALIZED VIEW paused AS {query};
         CREATE MATERIALIZED VIEW above AS SELECT count + 1 FROM busy;
         CREATE MATERIALIZED VIEW vetoed AS SELECT count + 3 FROM busy;
         CREATE MATERIALIZED VIEW unwanted AS SELECT count + 2 FROM busy; ALTER MATERIALIZED VIEW unwanted SUSPEND"
    );
    client.sql(&format!("{TABLE} {views}")).await.expect(200);
    client.rows("TABLE busy").await;
    // With a checkpoint, every start replays the same step.
    let is_saved = |line: &str| line.starts_with("deltaflow_checkpoint_age_seconds") && !line.ends_with("Inf");
    while !client.get("/metrics").await.text.lines().any(is_saved) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    client.sql("INSERT INTO t SELECT 1, n FROM generate_series(1000000, 1300000) n").await.expect(200);

    let mut lives = 0;
    while gauged(&client, "view_suspended").await.len() < 5 {
        child.kill().await.unwrap();
        lives += 1;
        assert!(lives < 30, "the server never learned which view it dies in");
        (child, client) = serve().await;
        client.rows("TABLE bystander").await;
        tokio::time::sleep(Duration::from_millis(if lives >= 4 { 3000 } else { 100 })).await;
    }
    client.sql("ALTER MATERIALIZED VIEW paused SUSPEND; ALTER MATERIALIZED VIEW vetoed SUSPEND").await.expect(200);
    client.sql("DELETE FROM t WHERE n > 1000000").await.expect(200);

    let deadline = Instant::now() + SUSPENDED_WITHIN;
    while client.get("/v1/views/above").await.status != 200 {
        assert!(Instant::now() < deadline, "the view was never resumed");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(client.rows("TABLE above").await, json!([[2]]));
    assert_eq!(gauged(&client, "view_suspended").await, ["paused", "unwanted", "vetoed"]);
}

#[tokio::test]
async fn no_more_views_run_than_memory_has_room_for() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    let create = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT count(*) FROM t;");
    client.sql(TABLE).await.expect(200);
    client.sql(&String::from_iter((1..1024).map(create))).await.expect(200);
    client.sql(&create(1024)).await.fails(413, "too_large");

    client.sql("CREATE TABLE other (n int); ALTER MATERIALIZED VIEW v1 SUSPEND").await.expect(200);
    client.sql(&create(1024)).await.expect(200);
    client.sql("ALTER MATERIALIZED VIEW v1 RESUME").await.fails(413, "too_large");
    assert_eq!(client.rows("TABLE v1024").await, json!([[0]]));
}

#[tokio::test]
async fn no_more_tables_and_plain_views_are_created_than_memory_has_room_for() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    client.sql(&String::from_iter((0..4095).map(|n| format!("CREATE TABLE t{n} (n int);")))).await.expect(200);
    client.sql(&String::from_iter((0..4).map(|n| format!("CREATE VIEW v{n} AS TABLE t{n};")))).await.expect(200);
    client.sql("CREATE VIEW another AS TABLE t0").await.fails(413, "too_large");
    client.sql("CREATE TABLE other (n int)").await.fails(413, "too_large");

    client.sql("CREATE OR REPLACE VIEW v0 AS TABLE t1").await.expect(200);
    client.sql("DROP TABLE t0").await.expect(200);
    client.sql("CREATE TABLE other (n int)").await.expect(200);
}

#[tokio::test]
async fn a_table_that_cannot_go_to_disk_is_refused_rows_until_there_is_room_and_its_view_goes_on() {
    let data = TempDir::new().unwrap();
    // Nothing can be spilled or saved where files are in the way of the folders.
    ["spill", "checkpoints"].iter().for_each(|name| std::fs::write(data.path().join(name), "").unwrap());
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    let wide = "CREATE TABLE wide (k int PRIMARY KEY, s text); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM wide";
    client.sql(&format!("{TABLE} {wide}")).await.expect(200);

    let noise = |seed: (i32, i32)| format!("{:016x}", BuildHasherDefault::<DefaultHasher>::default().hash_one(seed));
    let row = |k| format!("{k},{}\n", String::from_iter((0..64).map(|word| noise((k, word)))));
    let mut accepted = 0;
    loop {
        let rows = String::from_iter((accepted..accepted + 2000).map(row));
        match client.csv("wide", &format!("k,s\n{rows}")).await.status {
            200 => accepted += 2000,
            429 if accepted > 40_000 => break,
            status => assert!(matches!(status, 429 | 503), "{status}"),
        }
        assert!(accepted < 600_000, "the table has outgrown the budget");
    }
    assert!(client.rows("TABLE v").await[0][0].as_i64() >= Some(accepted.into()));

    client.sql("DROP TABLE wide CASCADE").await.expect(200);
    let deadline = Instant::now() + SUSPENDED_WITHIN;
    while client.csv("t", "hub,n\n1,1\n").await.status != 200 {
        assert!(Instant::now() < deadline, "rows are still refused");
    }
}
