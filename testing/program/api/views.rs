//! Reading views, and subscribing to them.

use deltaflow_tests::wait_while;
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::{Engine, Lines, NOON};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    CREATE MATERIALIZED VIEW ranked AS SELECT id FROM t ORDER BY n DESC;
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t;
    CREATE MATERIALIZED VIEW shares AS SELECT 12 / n AS share FROM t;
    CREATE VIEW plain AS SELECT 1";

#[tokio::test]
async fn a_view_is_read_in_its_order_now_or_in_the_past() {
    let engine = Engine::with(SCHEMA).await;
    let first = engine.csv("t", "id,n\n1,1\n2,2").await.time();
    let second = engine.csv("t", "id,n\n1,3").await.time();
    let now = engine.get("/v1/views/ranked").await;
    assert!(now.time() >= second);
    assert_eq!(now.expect(200)["rows"], json!([[1], [2]]));
    let then = json!({"time": first, "columns": [{"name": "id", "type": "integer"}], "rows": [[2], [1]]});
    assert_eq!(engine.get(&format!("/v1/views/ranked?as_of={first}")).await.expect(200), then);
    assert_eq!(engine.get("/v1/views/total?bigint=string").await.expect(200)["rows"], json!([["5"]]));

    engine.get("/v1/views/ranked?as_of=1").await.fails(410, "history_gone");
    engine.get(&format!("/v1/views/ranked?as_of={}", u64::MAX)).await.fails(400, "bad_request");
    engine.get("/v1/views/plain").await.fails(400, "wrong_object_type");
    engine.get("/v1/views/nowhere").await.fails(404, "undefined_table");
}

#[tokio::test]
async fn a_subscription_opens_with_the_content_and_then_sends_only_what_changed() {
    let engine = Engine::with(SCHEMA).await;
    let loaded = engine.csv("t", "id,n\n1,1").await.time();
    let mut lines = engine.subscribe("views=ranked,total,ranked").await;
    let opening = lines.changes_through(loaded).await;
    let opened = &opening[0]["time"];
    let content = json!([
        {"view": "ranked", "time": opened, "changes": [[1, [1]]]},
        {"view": "total", "time": opened, "changes": [[1, [1]]]},
    ]);
    assert_eq!(opening, content);

    // Only the column that orders `ranked` changes, and that is not one of its own.
    let stamp = engine.csv("t", "id,n\n1,4").await.time();
    let changes = json!([{"view": "total", "time": stamp, "changes": [[-1, [1]], [1, [4]]]}]);
    assert_eq!(lines.changes_through(stamp).await, changes);
    assert_eq!(lines.next().await["sealed"], json!(null));

    let mut resumed = engine.subscribe(&format!("views=ranked,total&after={opened}")).await;
    assert_eq!(resumed.changes_through(stamp).await, changes);
}

#[tokio::test]
async fn rows_that_differ_only_in_their_kind_of_null_are_one_row_in_json() {
    let schema = "CREATE TABLE j (k int, v jsonb, a jsonb[]); CREATE MATERIALIZED VIEW v AS SELECT * FROM j";
    let engine = Engine::with(schema).await;
    let insert = "INSERT INTO j VALUES (1, 'null', ARRAY['null'::jsonb]), (1, NULL, ARRAY[NULL::jsonb])";
    let inserted = engine.sql(insert).await.time();
    let mut lines = engine.subscribe("views=v").await;
    assert_eq!(lines.changes_through(inserted).await[0]["changes"], json!([[2, [1, null, [null]]]]));
    let updated = engine.sql("UPDATE j SET v = NULL").await.time();
    assert_eq!(lines.changes_through(updated).await, json!([]));
}

#[tokio::test]
async fn a_subscriber_that_resumes_is_told_of_each_time_as_soon_as_it_has_its_changes() {
    let engine = Engine::with(SCHEMA).await;
    let before = engine.get("/v1/views/total").await.time();
    let first = engine.csv("t", "id,n\n1,1").await.time();
    engine.csv("t", "id,n\n2,2").await.expect(200);
    engine.get("/v1/views/total").await.expect(200);

    let mut resumed = engine.subscribe(&format!("views=total&after={before}")).await;
    assert_eq!(resumed.next().await["time"], json!(first));
    assert_eq!(resumed.next().await["complete"], json!(first));
}

#[tokio::test]
async fn a_subscription_is_refused_rather_than_left_with_a_gap() {
    let engine = Engine::with(SCHEMA).await;
    let before = engine.get("/v1/views/total").await.time();
    engine.sql("CREATE MATERIALIZED VIEW later AS SELECT * FROM t").await.expect(200);
    engine.get(&format!("/v1/subscribe?views=*&after={before}")).await.fails(410, "history_gone");
    engine.get("/v1/subscribe?views=total&after=1").await.fails(410, "history_gone");
    engine.get(&format!("/v1/subscribe?views=total&after={}", before * 1000)).await.fails(400, "bad_request");
    engine.get("/v1/subscribe?views=total,nowhere").await.fails(404, "undefined_table");
    engine.get("/v1/subscribe").await.fails(400, "bad_request");
}

#[tokio::test]
async fn a_list_of_views_may_run_to_sixty_kilobytes() {
    let names: Vec<_> = (0..1000).map(|n| format!("v{n:059}")).collect();
    let views = names.iter().map(|name| format!("CREATE MATERIALIZED VIEW {name} AS SELECT * FROM t;"));
    let engine = Engine::with(&format!("CREATE TABLE t (n int); {}", views.collect::<String>())).await;
    let opening = engine.subscribe(&format!("views={}", names.join(","))).await.changes_through(0).await;
    assert_eq!(opening.as_array().unwrap().len(), names.len());
}

#[tokio::test]
async fn with_no_views_time_still_passes() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    let mut lines = engine.subscribe("views=*").await;
    assert_eq!(lines.changes_through(engine.csv("t", "n\n1").await.time()).await, json!([]));
}

#[tokio::test]
async fn sealed_trails_complete_by_the_longest_lateness() {
    let table = |name, lateness| {
        format!(
            "CREATE TABLE {name} (at timestamptz NOT NULL) WITH (event_time = 'at', lateness = '{lateness}');
             CREATE MATERIALIZED VIEW all_{name} AS SELECT * FROM {name};"
        )
    };
    let engine = Engine::with(&(table("a", "1 minute") + &table("b", "1 hour"))).await;
    let mut lines = engine.subscribe("views=*").await;
    lines.changes_through(NOON.0).await;
    let line = lines.next().await;
    let trail_ms = line["complete"].as_u64().unwrap() - line["sealed"].as_u64().unwrap();
    assert!((3_600_000..=3_605_000).contains(&trail_ms), "{line}");
}

#[tokio::test]
async fn a_row_that_breaks_a_view_is_retracted_like_any_other() {
    let engine = Engine::with(SCHEMA).await;
    let mut lines = engine.subscribe("views=shares").await;
    lines.changes_through(0).await;
    let broken = engine.csv("t", "id,n\n1,0").await.time();
    engine.get("/v1/views/shares").await.fails(409, "division_by_zero");
    engine.get("/v1/views/total").await.expect(200);
    let mended = engine.csv("t", "id,n\n1,4").await.time();
    let expected = json!([
        {"view": "shares", "time": broken, "changes": [], "errors": [[1, "division by zero"]]},
        {"view": "shares", "time": mended, "changes": [[1, [3]]], "errors": [[-1, "division by zero"]]},
    ]);
    assert_eq!(lines.changes_through(mended).await, expected);
    assert_eq!(engine.get("/v1/views/shares").await.expect(200)["rows"], json!([[3]]));
}

#[tokio::test]
async fn dropping_a_view_ends_its_subscriptions_with_an_error_line() {
    let engine = Engine::with(SCHEMA).await;
    let mut lines = engine.subscribe("views=*").await;
    engine.sql("DROP MATERIALIZED VIEW total").await.expect(200);
    wait_while!(lines.next().await["error"]["code"] != "undefined_table");
    assert_eq!(lines.next_text().await, None);
}

#[tokio::test]
async fn events_resume_from_the_id_of_the_last_complete() {
    let engine = Engine::with(SCHEMA).await;
    let before = engine.get("/v1/views/total").await.time();
    let stamp = engine.csv("t", "id,n\n1,2").await.time();
    let request = engine.request(Method::GET, "/v1/subscribe?views=shares").header("Accept", "text/event-stream");
    let mut events = Lines::open(request.header("Last-Event-ID", before)).await;
    let change = format!(r#"data: {{"view":"shares","time":{stamp},"changes":[[1,[6]]]}}"#);
    wait_while!(events.next_text().await.unwrap() != change);
    assert_eq!(events.next_text().await.unwrap(), "");
    let id = events.next_text().await.unwrap().strip_prefix("id: ").unwrap().to_owned();
    assert_eq!(events.next_text().await.unwrap(), format!(r#"data: {{"complete":{id},"sealed":null}}"#));
}

#[tokio::test]
async fn a_subscriber_that_does_not_read_holds_up_nobody() {
    let schema = "CREATE TABLE t (s text) WITH (max_row_size = '2 MB'); CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let engine = Engine::with(schema).await;
    let _stuck = engine.subscribe("views=v").await;
    let mut keen = engine.subscribe("views=v").await;
    keen.changes_through(0).await;
    // Far more than the sockets between them can hold.
    for batch in 0..32 {
        let stamp = engine.csv("t", &format!("s\n{batch}{}", "x".repeat(1 << 20))).await.time();
        assert_eq!(keen.changes_through(stamp).await.as_array().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_view_on_a_large_table_begins_when_its_backfill_ends_and_is_replaced_without_a_gap() {
    let engine = Engine::with("CREATE TABLE t (id int PRIMARY KEY)").await;
    let small = engine.sql("CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM t").await.time();
    engine.get(&format!("/v1/views/small?as_of={small}")).await.expect(200);
    engine.sql("INSERT INTO t SELECT generate_series(1, 120000)").await.expect(200);
    assert_eq!(engine.rows("TABLE small").await, json!([[120_000]]));

    let created = engine.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE 7 / id > 2").await.time();
    assert_eq!(engine.rows("SELECT sum(id) FROM v").await, json!([[3]]));
    engine.get(&format!("/v1/views/v?as_of={created}")).await.fails(410, "history_gone");

    let replaced = engine.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max(id) AS id FROM t").await.time();
    assert_eq!(engine.get(&format!("/v1/views/v?as_of={replaced}")).await.expect(200)["rows"], json!([[120_000]]));
}

/// The line that ends a subscription. No time may be declared complete before it that is `before` or later.
async fn ending(lines: &mut Lines, before: u64) -> Value {
    loop {
        let line = lines.next().await;
        assert!(line["complete"].as_u64() < Some(before), "the subscription went on: {line}");
        if !line["error"].is_null() {
            return line["error"]["code"].clone();
        }
    }
}

#[tokio::test]
async fn nobody_resumes_or_reads_the_past_of_a_view_under_a_name_that_it_did_not_have() {
    let engine = Engine::with(SCHEMA).await;
    engine.sql("CREATE MATERIALIZED VIEW next AS SELECT count(*) FROM t").await.expect(200);
    let before = engine.get("/v1/views/next").await.time();
    let mut lines = engine.subscribe("views=total").await;
    let swap = "ALTER MATERIALIZED VIEW total RENAME TO old; ALTER MATERIALIZED VIEW next RENAME TO total";
    let swapped = engine.sql(swap).await.time();

    assert_eq!(ending(&mut lines, swapped).await, "history_gone");
    for name in ["total", "old"] {
        engine.get(&format!("/v1/subscribe?views={name}&after={before}")).await.fails(410, "history_gone");
        engine.get(&format!("/v1/views/{name}?as_of={before}")).await.fails(410, "history_gone");
        engine.subscribe(&format!("views={name}&after={swapped}")).await;
    }
    engine.subscribe(&format!("views=shares&after={before}")).await;
}

#[tokio::test]
async fn a_view_that_gets_its_name_back_keeps_its_past_unless_another_has_had_the_name() {
    let engine = Engine::with(SCHEMA).await;
    let rename = async |from, to| engine.sql(&format!("ALTER MATERIALIZED VIEW {from} RENAME TO {to}")).await.time();
    let has_past = async |time| engine.get(&format!("/v1/views/total?as_of={time}")).await.status != 410;
    let before = engine.get("/v1/views/total").await.time();
    rename("total", "away").await;
    rename("away", "total").await;
    assert!(has_past(before).await);
    engine.subscribe(&format!("views=total&after={before}")).await;

    rename("total", "away").await;
    let usurped = engine.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t").await.time();
    engine.sql("DROP MATERIALIZED VIEW total").await.expect(200);
    let returned = rename("away", "total").await;
    rename("total", "away").await;
    rename("away", "total").await;
    assert_eq!([has_past(usurped).await, has_past(returned).await], [false, true]);
}

#[tokio::test]
async fn a_read_that_a_swap_overtakes_answers_for_the_view_that_has_the_name_at_its_time() {
    let engine = Engine::with("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW next AS SELECT -1::bigint AS n").await;
    engine.sql("INSERT INTO t SELECT generate_series(1, 120000)").await.expect(200);
    // The reads wait for this backfill, and the swap commits meanwhile.
    let slow = "SELECT count(*) AS n FROM t WHERE md5(repeat(id::text, 300)) <> ''";
    engine.sql(&format!("CREATE MATERIALIZED VIEW v AS {slow}")).await.expect(200);
    let swap = async {
        engine.sql("INSERT INTO t VALUES (NULL)").await.expect(200);
        engine.sql("ALTER MATERIALIZED VIEW v RENAME TO old; ALTER MATERIALIZED VIEW next RENAME TO v").await.time()
    };
    let (whole, page, table, query, swapped) = tokio::join!(
        engine.get("/v1/views/v"),
        engine.get("/v1/views/v?limit=1"),
        engine.sql("TABLE v"),
        engine.sql("SELECT n + 0 FROM v"),
        swap,
    );
    for answer in [whole, page, table, query] {
        let expected = if answer.time() < swapped { 120_000 } else { -1 };
        assert_eq!(answer.expect(200)["rows"], json!([[expected]]));
    }
}

#[tokio::test]
async fn a_subscriber_to_all_views_does_not_resume_without_one_of_them() {
    let engine = Engine::with(SCHEMA).await;
    for loss in
        ["ALTER MATERIALIZED VIEW v SUSPEND", "DROP MATERIALIZED VIEW v", "ALTER MATERIALIZED VIEW v RENAME TO w"]
    {
        engine.sql("DROP MATERIALIZED VIEW IF EXISTS v; CREATE MATERIALIZED VIEW v AS TABLE t").await.expect(200);
        let before = engine.get("/v1/views/v").await.time();
        let mut lines = engine.subscribe(&format!("views=*&after={before}")).await;
        let lost = engine.sql(loss).await.time();
        ending(&mut lines, lost + 1).await;
        engine.get(&format!("/v1/subscribe?views=*&after={before}")).await.fails(410, "history_gone");
        engine.subscribe(&format!("views=*&after={lost}")).await;
    }
}

#[tokio::test]
async fn a_subscriber_to_all_views_is_told_no_time_at_which_it_lacks_one() {
    let engine = Engine::with("CREATE TABLE t (n int); CREATE TABLE large (n int)").await;
    engine.sql("INSERT INTO large SELECT generate_series(1, 120000)").await.expect(200);
    for (before, gain, view) in [
        ("TABLE t", "CREATE MATERIALIZED VIEW first AS TABLE t", "first"),
        ("TABLE t", "CREATE MATERIALIZED VIEW second AS SELECT count(*) FROM t", "second"),
        ("ALTER MATERIALIZED VIEW second SUSPEND", "ALTER MATERIALIZED VIEW second RESUME", "second"),
        ("SELECT count(*) FROM large", "CREATE MATERIALIZED VIEW sliced AS SELECT sum(n) FROM large", "sliced"),
    ] {
        let mut last = engine.sql(before).await.time();
        let mut lines = engine.subscribe("views=*").await;
        lines.changes_through(last).await;
        engine.sql(gain).await.expect(200);
        let begun = engine.get(&format!("/v1/views/{view}")).await.time();
        let error = loop {
            let line = lines.next().await;
            last = line["complete"].as_u64().unwrap_or(last);
            assert!(last < begun, "the subscription went on without {view}");
            if !line["error"].is_null() {
                break line["error"]["code"].clone();
            }
        };
        assert_eq!(error, "history_gone");
        engine.get(&format!("/v1/subscribe?views=*&after={last}")).await.fails(410, "history_gone");
    }
}

#[tokio::test]
async fn sealed_comes_only_from_the_tables_that_a_replaced_view_still_reads() {
    let engine = Engine::with(
        "CREATE TABLE slow (at timestamptz NOT NULL) WITH (event_time = 'at', lateness = '6 hours');
        CREATE TABLE prompt (at timestamptz NOT NULL) WITH (event_time = 'at', lateness = '2 seconds');
        CREATE TABLE open (at timestamptz NOT NULL);
        CREATE MATERIALIZED VIEW v AS TABLE slow",
    )
    .await;
    let mut lines = engine.subscribe("views=v").await;
    let replaced = engine.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE prompt").await.time();
    lines.changes_through(replaced + 1).await;
    let line = lines.next().await;
    assert!(line["complete"].as_u64().unwrap() - line["sealed"].as_u64().unwrap() <= 7000, "{line}");

    let replaced = engine.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE open").await.time();
    assert_eq!(ending(&mut lines, replaced + 1).await, "history_gone");
}

#[tokio::test]
async fn a_subscription_carries_on_across_a_new_plan_after_its_enum_has_gained_a_label() {
    let engine = Engine::with(
        "CREATE TYPE kind AS ENUM ('in'); CREATE TABLE scans (kind kind, kinds kind[]);
        CREATE MATERIALIZED VIEW v AS TABLE scans",
    )
    .await;
    let subscriptions = [engine.subscribe("views=v").await, engine.subscribe("query=TABLE%20v").await];
    engine.sql("ALTER TYPE kind ADD VALUE 'lost'").await.expect(200);
    engine.sql("ALTER MATERIALIZED VIEW v REPLAN").await.expect(200);
    let stamp = engine.sql("INSERT INTO scans VALUES ('lost', '{lost}')").await.time();
    for mut lines in subscriptions {
        lines.next().await;
        let changes = lines.changes_through(stamp).await;
        assert_eq!(changes.as_array().unwrap().last().unwrap()["changes"], json!([[1, ["lost", ["lost"]]]]));
    }
}

#[tokio::test]
async fn a_large_view_begins_although_other_definitions_change_at_every_tick() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    engine.sql("INSERT INTO t SELECT generate_series(1, 120000)").await.expect(200);
    assert_eq!(engine.rows("SELECT count(*) FROM t").await, json!([[120_000]]));
    let definitions = async {
        for _ in 0..2_000 {
            engine.sql("CREATE TABLE other (n int)").await.expect(200);
            engine.sql("DROP TABLE other").await.expect(200);
        }
    };
    let read = async {
        engine.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE n % 2 = 0").await.expect(200);
        engine.get("/v1/views/v").await
    };
    tokio::select! {
        read = read => assert_eq!(read.expect(200)["rows"], json!([[60_000]])),
        () = definitions => panic!("the view has not begun in 4,000 ticks"),
    }
}
