//! Each final window reaches each sink once, whoever is away while it comes and goes.

use std::process::Command;
use std::time::Duration;

use serde_json::json;

use super::{KINDS, SALES, Sinks, final_view};
use crate::engine::{Engine, until};
use crate::rig::{Ports, deltaflow};

const SECONDS: &str = "TUMBLE(sales, at, '1 second') AS sale";
const SESSIONS: &str = "SESSION(sales, at, '2 seconds', shop) AS sale";
const START: &str = "window_start AS bound";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause() {
    let views: [(_, _, _, &[i64]); 3] = [
        ("seconds", "window_end AS bound", SECONDS, &[1, 2]),
        ("hops", START, "HOP(sales, at, '1 second', '2 seconds') AS sale", &[1, 2, 3]),
        ("sessions", START, SESSIONS, &[3]),
    ];
    let definitions = views.map(|(name, bound, windows, _)| final_view(name, bound, windows)).join("; ");
    let mut sinks = Sinks::start(&[SALES, &definitions], &views.map(|view| view.0)).await;
    sinks.sell("sales", 1).await;
    sinks.engine.crash_for(Duration::from_secs(19)).await;
    sinks.catch_up().await;
    for (view, .., totals) in views {
        sinks.check(view, &KINDS, &[1], totals).await;
    }

    println!("the views get a column, and lose their history, while the sinks are paused");
    sinks.for_each("ALTER SINK * PAUSE").await;
    sinks.sell("sales", 2).await;
    sinks.sell("sales", 3).await;
    sinks.sales_expire().await;
    let refusal = sinks.sql().0.sql("ALTER TABLE sales ADD CHECK (price > 0)").await.err().unwrap().to_string();
    assert!(refusal.contains("is behind"), "{refusal}");
    sinks.sql().run("PURGE FROM sales WHERE shop = 3").await;
    sinks.sql().run("ALTER TABLE sales SET (earliness = '1 hour')").await;
    for (name, bound, windows, _) in views {
        sinks.sql().run(&final_view(name, &format!("{bound}, count(*)"), windows)).await;
    }
    sinks.for_each("ALTER SINK * RESUME").await;
    sinks.catch_up().await;
    for (view, .., totals) in views {
        sinks.check(view, &KINDS, &[1, 2], totals).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_that_is_final_only_between_two_ticks_reaches_every_sink() {
    let sessions = final_view("sessions", START, &format!("{SESSIONS} WHERE shop < 3"));
    let sinks = Sinks::start(&[SALES, &sessions], &["sessions"]).await;
    // A session is final if its rows span less than 6 s. That of shop 2 is so for a microsecond, and that of shop 4 never ends.
    // Those of shops 3 and 4 would be errors of the view, if it did not leave them out.
    let sales = "INSERT INTO sales (shop, price, at)
        SELECT shop, 1, now() + interval '500 microseconds' + least(n * interval '1 second', span::interval)
        FROM (VALUES (1, '1 second', 6), (2, '5.999999 seconds', 6), (3, '6 seconds', 6), (4, '1 hour', 3600))
            AS shops (shop, span, last), generate_series(0, last) AS n";
    let sold = sinks.sql().run(sales).await;
    for sink in sinks.names() {
        sinks.sql().has_delivered(&sink, sold + 15_000).await;
    }
    sinks.check("sessions", &KINDS, &[1, 2], &[7]).await;

    println!("the endless session stops no sink when the table is copied without its expired rows");
    for check in ["price > 0", "shop > 0"] {
        let attempt = async || match sinks.sql().0.sql(&format!("ALTER TABLE sales ADD CHECK ({check})")).await {
            Err(error) if error.to_string().contains("is behind") => None,
            outcome => Some(outcome.unwrap()),
        };
        until("no sink is behind", attempt).await;
    }
    sinks.catch_up().await;
    sinks.check("sessions", &KINDS, &[1, 2], &[7]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_that_is_too_long_stops_its_sinks_until_the_view_cuts_it() {
    let sinks = Sinks::start(&[SALES, &final_view("sessions", START, SESSIONS)], &["sessions"]).await;
    let sql = sinks.sql();
    // The session has eight rows a second apart, and is sealed only after the first has expired.
    let first = "date_bin('2 seconds', now(), timestamptz 'epoch') + interval '2 seconds'";
    sql.run(&format!("INSERT INTO sales SELECT 1, 1, {first} + n * interval '1 second' FROM generate_series(0, 7) n"))
        .await;
    let refusal = sql.0.sql("TABLE sessions").await.err().unwrap().to_string();
    assert!(refusal.contains("too long to become final"), "{refusal}");
    sinks.sales_expire().await;
    assert_eq!(sql.rows("TABLE sessions").await, json!([]));
    for kind in &KINDS[..2] {
        sql.fails_with(&format!("sessions_{kind}"), "has left view \"sessions\": a window is too long").await;
    }
    let is_error = |(_, record): &(_, serde_json::Value)| record["error"].to_string().contains("too long");
    assert!(sinks.broker.records("sessions_changes").iter().any(is_error));

    sql.run(&final_view("sessions", START, &SESSIONS.replace("shop", "shop, cut_every => '2 seconds'"))).await;
    sinks.catch_up().await;
    sinks.check("sessions", &KINDS[..2], &[1], &[2; 4]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement() {
    let sales = SALES.replace("16 seconds", "1 day");
    let refunds = sales.replace("sales", "refunds").replace("2 seconds", "1 hour");
    let views = [final_view("seconds", START, SECONDS), final_view("sessions", START, SESSIONS)];
    let sinks = Sinks::start(&[&sales, &refunds, &views[0], &views[1]], &["seconds", "sessions"]).await;
    let check = async |shops: &[i64], of_seconds: &[i64]| {
        sinks.catch_up().await;
        sinks.check("seconds", &KINDS[..2], shops, of_seconds).await;
        sinks.check("sessions", &KINDS[..2], shops, &[3]).await;
    };
    sinks.sell("sales", 1).await;
    sinks.sell("sales", 2).await;
    sinks.sql().comes_to("SELECT count(*) = 2 FROM sessions", json!([[true]])).await;
    check(&[1, 2], &[1, 2]).await;
    sinks.sql().run("PURGE FROM sales WHERE shop = 1").await;
    check(&[2], &[1, 2]).await;

    println!("a view without EMIT FINAL would have the sinks delete the windows that have expired");
    let refusal = sinks.sql().0.sql(&views[0].replace("EMIT FINAL", "")).await.err().unwrap().to_string();
    assert!(refusal.contains("would delete its expired windows"), "{refusal}");

    println!("a view that waits for another table has yet to seal the windows");
    let joined =
        format!("{SECONDS} LEFT JOIN TUMBLE(refunds, at, '1 second') AS refund USING (window_start, window_end)");
    sinks.sql().run(&final_view("seconds", START, &joined)).await;
    check(&[2], &[]).await;

    println!("a view tells its windows apart by another column");
    for columns in [START, "window_end AS bound", "window_start, window_end AS bound", START] {
        sinks.sql().run(&final_view("seconds", columns, SECONDS)).await;
        check(&[2], &[1, 2]).await;
    }

    println!("a new sink keeps the windows that a former one delivered, if its view does not reach back to them");
    sinks.for_each("DROP SINK *").await;
    sinks.sql().run("DROP TABLE sales CASCADE").await;
    sinks.sql().run(&format!("{sales}; {}", views.join("; "))).await;
    sinks.create().await;
    check(&[2], &[1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_sink_replaces_no_window_that_counts_rows_which_the_backup_lacks() {
    let sales = SALES.replace("16 seconds", "1 day");
    let mut sinks = Sinks::start(&[&sales, &final_view("seconds", START, SECONDS)], &["seconds"]).await;
    let place = tempfile::TempDir::new().unwrap();
    let mut backup = deltaflow();
    backup.arg("backup").arg(place.path()).args(["--http", &sinks.sql().0.addresses()[0]]);
    assert!(backup.status().await.unwrap().success());
    sinks.sell("sales", 1).await;
    sinks.sql().comes_to("SELECT count(*) = 2 FROM seconds", json!([[true]])).await;
    sinks.catch_up().await;

    let ports = Ports::reserve();
    let flags = vec!["--restore", place.path().display().to_string().leak()].leak();
    sinks.engine = Engine::start(ports.first, String::new(), flags);
    sinks.for_each("ALTER SINK * RESUME").await;
    for sink in sinks.names() {
        sinks.sql().fails_with(&sink, "Copy them elsewhere").await;
    }
    sinks.check("seconds", &KINDS, &[1], &[1, 2]).await;

    println!("each carries on once it is told to");
    sinks.database.run("UPDATE deltaflow_sink_progress SET complete = NULL").await;
    sinks.sql().has_delivered("seconds_table", sinks.sql().run("TABLE sales").await).await;
    sinks.for_each("DROP SINK *").await;
    sinks.create().await;
    sinks.catch_up().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shorter_retention_stops_only_the_sinks_whose_windows_it_takes() {
    let sales = SALES.replace("16 seconds", "1 day");
    let views = ["present", "absent"];
    let [present, absent] = views.map(|name| final_view(name, START, SECONDS));
    // No rows are held for a view that is not final yet, just as if the log had needed their room.
    let sinks = Sinks::start(&[&sales, &present, absent.trim_end_matches("EMIT FINAL")], &views).await;
    let sql = sinks.sql();
    sql.run(&KINDS.map(|kind| format!("ALTER SINK absent_{kind} PAUSE")).join("; ")).await;
    sinks.sell("sales", 1).await;
    sql.comes_to("SELECT max(at) < now() - interval '9 seconds' FROM sales", json!([[true]])).await;
    let now = sql.run("TABLE present").await;
    for kind in KINDS {
        sql.has_delivered(&format!("present_{kind}"), now).await;
    }
    sql.run("ALTER TABLE sales SET (retention = '8 seconds')").await;
    assert_eq!(sql.rows("TABLE present").await, json!([]));
    sql.run(&absent).await;
    sinks.for_each("ALTER SINK * RESUME").await;
    let now = sql.run("TABLE present").await;
    for kind in KINDS {
        sql.fails_with(&format!("absent_{kind}"), "lacks any final windows").await;
        sql.has_delivered(&format!("present_{kind}"), now).await;
    }
    sinks.check("present", &KINDS, &[1], &[1, 2]).await;

    println!("the cures work");
    sinks.database.run("UPDATE deltaflow_sink_progress SET complete = NULL").await;
    sinks.for_each("DROP SINK *").await;
    sinks.create().await;
    sinks.catch_up().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_that_knows_nothing_of_its_tables_windows_keeps_them_and_goes_on() {
    let sales = SALES.replace("16 seconds", "1 day");
    let tills = SALES.replace("sales", "tills").replace(", retention = '16 seconds'", "");
    let [unbounded, seconds] = ["date_trunc('second', window_start) AS bound", START]
        .map(|bound| final_view("seconds", bound, &SECONDS.replace("sales", "tills")));
    let views = [&*sales, &tills, &unbounded, &final_view("sessions", START, SESSIONS)];
    let sinks = Sinks::start(&views, &["seconds", "sessions"]).await;
    let sql = sinks.sql();
    sql.run("DROP SINK sessions_table").await;
    sinks.sell("sales", 1).await;
    sinks.sell("tills", 1).await;
    sql.comes_to("SELECT count(*) FROM sessions, seconds", json!([[2]])).await;
    sql.has_delivered("seconds_table", sql.run("TABLE seconds").await).await;

    println!("a sink of sessions is created again some seconds later, when its view has no history");
    sql.run("PURGE FROM sales WHERE shop = 9").await;
    sql.run(&format!("CREATE SINK sessions_table FROM sessions INTO POSTGRES ({})", sinks.database.options())).await;
    sinks.catch_up().await;
    sinks.check("sessions", &KINDS[..1], &[1], &[3]).await;

    println!("a sink has delivered without reporting which windows it covers, as those of release 0.3.0 have");
    sql.run(&format!("TRUNCATE tills; {seconds}")).await;
    sql.has_delivered("seconds_table", sql.run("TABLE seconds").await + 1).await;
    sinks.check("seconds", &KINDS[..1], &[1], &[1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_of_sessions_whose_table_is_set_back_goes_on_if_no_session_has_lost_a_row() {
    let sales = SALES.replace("16 seconds", "1 day");
    let sinks = Sinks::start(&[&sales, &final_view("sessions", START, SESSIONS)], &["sessions"]).await;
    let sql = sinks.sql();
    sinks.sell("sales", 1).await;
    sql.comes_to("SELECT count(*) FROM sessions", json!([[1]])).await;
    sinks.catch_up().await;

    // The table is as a standby that lags would have it. The other instance makes the sink start again.
    let set_back =
        "UPDATE deltaflow_sink_progress SET complete = complete - 600000, instance = 0; DELETE FROM sessions";
    sinks.database.run(set_back).await;
    let now = sql.run("TABLE sales").await;
    let is_stopped = |line: &serde_json::Value| line["error"].to_string().contains("lacks any final windows");
    let line = sql.shows("sessions_table", |line| is_stopped(line) || line["complete"].as_u64() > Some(now)).await;
    assert!(!is_stopped(&line), "{line}");
    sinks.check("sessions", &KINDS[..1], &[1], &[3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_window_that_had_lost_rows_before_its_view_became_final_leaves_the_sinks() {
    let sales = SALES.replace("lateness = '2 seconds', ", "").replace("16 seconds", "30 days");
    // Some of the three windows of this sale began before the oldest time that is kept.
    let sale = "INSERT INTO sales VALUES (1, 1, now() - interval '29 days 23 hours')";
    let hops = final_view("hops", START, "HOP(sales, at, '1 day', '3 days') AS sale");
    let sealing = "ALTER TABLE sales SET (lateness = '1 hour')";
    let sinks = Sinks::start(&[&sales, sale, sealing, hops.trim_end_matches("EMIT FINAL")], &["hops"]).await;
    sinks.check("hops", &KINDS[..2], &[1], &[1; 3]).await;
    sinks.sql().run(&hops.replace("EMIT FINAL", "HAVING window_start < min(at) - interval '1 day' EMIT FINAL")).await;
    sinks.catch_up().await;
    sinks.check("hops", &KINDS[..2], &[], &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_says_while_a_source_of_its_view_is_stopped() {
    let sinks = Sinks::start(&[SALES, &final_view("seconds", START, SECONDS)], &["seconds"]).await;
    let source = format!("CREATE SOURCE tills INTO sales FROM KAFKA ({})", sinks.broker.topic("seconds_upsert"));
    for (statement, is_stale) in
        [(source + "; ALTER SOURCE tills PAUSE", true), ("ALTER SOURCE tills RESUME".into(), false)]
    {
        sinks.sql().run(&statement).await;
        until("the progress table and the last mark say so", async || {
            let noted = sinks.database.rows("SELECT stale::text FROM deltaflow_sink_progress").await;
            let (_, mark) = sinks.broker.records("seconds_changes").pop()?;
            (noted == json!([[is_stale.to_string()]]) && (mark["stale"] == true) == is_stale).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_replaces_no_window_that_counts_rows_of_ticks_which_the_log_has_lost() {
    let sales = SALES.replace("16 seconds", "1 day");
    let mut sinks = Sinks::start(&[&sales, &final_view("seconds", START, SECONDS)], &["seconds"]).await;
    let folder = sinks.engine.folder.path().to_owned();
    let shell =
        |script| assert!(Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap().success());
    sinks.engine.while_stopped(|| shell("cp -a data earlier")).await;
    sinks.sell("sales", 1).await;
    sinks.sql().comes_to("SELECT count(*) = 2 FROM seconds", json!([[true]])).await;
    sinks.catch_up().await;

    sinks.engine.while_stopped(|| shell("rm -r data && mv earlier data")).await;
    for sink in sinks.names() {
        sinks.sql().fails_with(&sink, "Copy them elsewhere").await;
    }
    sinks.check("seconds", &KINDS, &[1], &[1, 2]).await;
}
