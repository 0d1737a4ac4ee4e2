//! One bad value costs one row: `SHOW ERRORS` finds it, and a view with `on_error = 'skip'` answers without it and says so.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::client::{Engine, Lines};
use crate::table_sinks::kinds;

const SCHEMA: &str = "
    CREATE TABLE scans (scan bigint PRIMARY KEY, customer int, kg text);
    CREATE TABLE customers (customer int PRIMARY KEY, name text, share int);
    INSERT INTO customers VALUES (1, 'Ada', 1), (2, 'Bo', 0);
    INSERT INTO scans VALUES (1, 1, '2'), (2, 2, '3'), (4711, 2, '12,5');
    CREATE MATERIALIZED VIEW strict AS SELECT customer, sum(kg::numeric) AS kg FROM scans GROUP BY 1;
    CREATE MATERIALIZED VIEW weights WITH (on_error = 'skip') AS
      SELECT customer, sum(kg::numeric)::int AS kg, count(*) AS scans FROM scans GROUP BY 1";
const COMMA: &str = "invalid input syntax for type numeric: \"12,5\"";

/// The messages of the notices that a statement gives.
async fn notices(engine: &Engine, statement: &str) -> Value {
    let answer = engine.sql(statement).await.expect(200);
    answer["notices"].as_array().into_iter().flatten().map(|notice| notice["message"].clone()).collect()
}

/// What the first line that declares `time` complete says of skipped rows.
async fn skipped_at(lines: &mut Lines, time: u64) -> Value {
    loop {
        let line = lines.next().await;
        assert!(line["errors"].is_null() && line["error"].is_null(), "{line}");
        if line["complete"].as_u64() >= Some(time) {
            return line["skipped"].clone();
        }
    }
}

#[tokio::test]
async fn the_row_that_breaks_a_view_is_named_through_joins_groups_and_other_views() {
    let engine = Engine::with(SCHEMA).await;
    let scan = json!([[COMMA, "scans", {"scan": 4711, "customer": 2, "kg": "12,5"}, false]]);
    let zero = "division by zero";
    let cases = [
        ("SELECT name, kg FROM strict JOIN customers USING (customer)", scan.clone()),
        ("SELECT name FROM scans JOIN customers ON kg::numeric = share", scan.clone()),
        (
            "SELECT scan, (SELECT max(kg::numeric) FROM scans t WHERE t.customer = s.customer) FROM scans s",
            scan.clone(),
        ),
        ("SELECT scan, kg::numeric FROM scans JOIN customers USING (customer) WHERE name = 'Ada'", json!([])),
        (
            "SELECT scan, 6 / share AS part FROM scans JOIN customers USING (customer)",
            json!([[zero, "customers", {"customer": 2, "name": "Bo", "share": 0}, false]]),
        ),
        (
            "SELECT customer, 6 / (count(*) - 2) AS n FROM scans GROUP BY 1",
            json!([[zero, "scans", {"customer": 2, "operand 1": 2}, false]]),
        ),
        (
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 6 / share FROM r JOIN customers ON customer = n + 1) TABLE r",
            json!([[zero, null, null, false]]),
        ),
    ];
    for (query, errors) in cases {
        for kind in ["MATERIALIZED VIEW", "VIEW"] {
            engine.sql(&format!("CREATE {kind} v AS {query}")).await.expect(200);
            assert_eq!(engine.rows("SHOW ERRORS FROM v").await, errors, "{kind} {query}");
            engine.sql(&format!("DROP {kind} v")).await.expect(200);
        }
    }
    engine
        .sql("CREATE MATERIALIZED VIEW v AS SELECT scan / share FROM scans JOIN customers USING (customer)")
        .await
        .expect(200);
    let of_pairs = engine.rows("SHOW ERRORS FROM v").await;
    let named = of_pairs.as_array().unwrap().iter().map(|line| format!("{} {}", line[1], line[2]["scans.scan"]));
    assert_eq!(BTreeSet::from_iter(named), [2, 4711].map(|scan| format!("\"customers, scans\" {scan}")).into());

    let refusal = engine.sql("SELECT * FROM strict WHERE customer = 1").await.text;
    assert!(refusal.contains("breaks view \\\"strict\\\"") && refusal.contains("SHOW ERRORS"), "{refusal}");
    engine.sql("INSERT INTO scans SELECT g, 1, 'x' || g FROM generate_series(5000, 9000) g").await.expect(200);
    assert_eq!(engine.rows("SHOW ERRORS FROM strict").await.as_array().unwrap().len(), 1000);
}

#[tokio::test]
async fn every_reader_of_a_view_that_skips_is_told_how_many_rows_it_lacks() {
    let engine = Engine::with(SCHEMA).await;
    let readers = "CREATE MATERIALIZED VIEW named AS SELECT name, kg FROM weights JOIN customers USING (customer);
        CREATE VIEW plain AS TABLE named";
    engine.sql(readers).await.expect(200);
    assert_eq!(engine.rows("SELECT * FROM weights ORDER BY 1").await, json!([[1, 2, 1], [2, 3, 1]]));
    let skipped = json!([[COMMA, "scans", {"scan": 4711, "customer": 2, "kg": "12,5"}, true]]);
    let mut of_views = engine.subscribe("views=weights,named").await;
    let mut of_query = engine.subscribe("query=SELECT%20kg%20FROM%20weights").await;
    for name in ["weights", "named", "plain"] {
        assert_eq!(engine.rows(&format!("SHOW ERRORS FROM {name}")).await, skipped);
        let told = json!([format!("\"{name}\" is computed without 1 row that causes an error")]);
        for query in ["TABLE $", "SELECT * FROM $ WHERE kg = 2", "SELECT count(*) FROM $, scans"] {
            assert_eq!(notices(&engine, &query.replace('$', name)).await, told, "{query}");
        }
    }
    let before = engine.get("/v1/head").await.time();
    let time = engine.sql("INSERT INTO scans VALUES (5, 1, '?'), (6, 1, '?')").await.time();
    assert_eq!(skipped_at(&mut of_views, time).await, json!({"weights": 3, "named": 3}));
    assert_eq!(skipped_at(&mut of_query, time).await, json!({"query": 3}));
    for (options, count) in [(String::new(), 3), ("?limit=1".into(), 3), (format!("?as_of={before}"), 1)] {
        assert_eq!(engine.get(&format!("/v1/views/named{options}")).await.expect(200)["skipped"], count);
    }
    let metrics = engine.get("/metrics").await.text;
    assert!(metrics.contains("view_skipped_rows{view=\"weights\"} 3") && !metrics.contains("broken{view=\"weights\""));
    assert_eq!(engine.rows("VERIFY named").await[0][2], 0);

    // A purge gives the views new ids, and starts the live query again.
    let time = engine.sql("PURGE FROM scans WHERE scan = 9").await.time();
    assert_eq!(skipped_at(&mut of_views, time).await, json!({"weights": 3, "named": 3}));
    assert_eq!(skipped_at(&mut of_query, time).await, json!({"query": 3}));

    let time = engine.sql("UPDATE scans SET kg = '10' WHERE scan > 2").await.time();
    assert_eq!(skipped_at(&mut of_views, time).await, Value::Null);
    assert_eq!(engine.rows("SELECT * FROM plain ORDER BY 1").await, json!([["Ada", 22], ["Bo", 13]]));
    assert_eq!(notices(&engine, "TABLE plain").await, json!([]));
    assert_eq!(engine.rows("SHOW ERRORS FROM weights").await, json!([]));
}

#[tokio::test]
async fn a_view_goes_on_skipping_when_it_is_bound_or_built_again_and_feeds_a_sink() {
    let engine = Engine::with(SCHEMA).await;
    let family = (1..=3).map(|customer| {
        format!(
            "CREATE MATERIALIZED VIEW of_{customer} WITH (on_error = 'skip') AS
               SELECT scan AS parcel, kg::int AS kind FROM source WHERE customer = {customer};"
        )
    });
    let views = format!("CREATE VIEW source AS TABLE scans; {}", String::from_iter(family));
    let sink = "CREATE TABLE kept (parcel int PRIMARY KEY, kind int); CREATE SINK keep FROM of_2 INTO TABLE kept (deletes = 'ignore')";
    for statement in [
        &*views,
        sink,
        "CREATE OR REPLACE VIEW source AS SELECT * FROM scans WHERE scan > 0",
        "PURGE FROM scans WHERE scan = 1",
        "ALTER MATERIALIZED VIEW of_2 SUSPEND",
        "ALTER MATERIALIZED VIEW of_2 RESUME",
        "ALTER MATERIALIZED VIEW of_2 REPLAN",
        "INSERT INTO scans VALUES (7, 2, '8')",
    ] {
        engine.sql(statement).await.expect(200);
    }
    assert_eq!(kinds(&engine, "kept").await, json!([[2, 3], [7, 8]]));
    for (view, count) in [("of_1", Value::Null), ("of_2", json!(1)), ("of_3", Value::Null)] {
        assert_eq!(engine.get(&format!("/v1/views/{view}")).await.expect(200)["skipped"], count);
    }
    engine.sql("CREATE OR REPLACE MATERIALIZED VIEW weights AS SELECT kg::numeric FROM scans").await.expect(200);
    assert!(engine.sql("TABLE weights").await.text.contains("12,5"));
}

#[tokio::test]
async fn wrong_options_are_refused_and_a_role_is_told_the_count_but_not_the_rows() {
    let server = Engine::with_token(Some("sesame")).await;
    let engine = server.bearing("sesame");
    engine.sql(SCHEMA).await.expect(200);
    for (statement, words) in [
        ("CREATE MATERIALIZED VIEW v WITH (on_error = 'null') AS SELECT 1", "'fail' or 'skip'"),
        ("CREATE MATERIALIZED VIEW v WITH (fillfactor = 10) AS SELECT 1", "only option is on_error"),
        ("CREATE VIEW v WITH (on_error = 'skip') AS SELECT 1", "not materialized"),
        ("SHOW ERRORS FROM scans", "not a view"),
    ] {
        let reply = engine.sql(statement).await;
        assert!(reply.text.contains(words), "{statement}: {}", reply.text);
    }
    let token = engine.rows("CREATE ROLE clerk; GRANT SELECT ON weights TO clerk; CREATE TOKEN t FOR ROLE clerk").await;
    let clerk = engine.bearing(token[0][1].as_str().unwrap());
    assert_eq!(clerk.get("/v1/views/weights").await.expect(200)["skipped"], 1);
    clerk.sql("SHOW ERRORS FROM weights").await.fails(403, "forbidden");
}
