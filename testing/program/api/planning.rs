//! Plans follow from what the tables hold. Work is counted in updates, so that a busy machine changes nothing.

use std::time::Duration;

use serde_json::json;

use crate::client::{Client, Engine, NOON};

const DEPOTS: &str = "CREATE TABLE parcels (id int, src int, dst int); CREATE TABLE depots (id int, region int)";
const FILL_DEPOTS: &str = "INSERT INTO depots SELECT i, i % 10 FROM generate_series(1, 4000) i;
    INSERT INTO parcels SELECT i, i, i * 7 % 4000 FROM generate_series(1, 4000) i";
/// In the order that is written, the depots are first paired within their regions, which gives 1.6 million rows.
const SAME_REGION: &str = "SELECT count(*) FROM depots a JOIN depots b ON a.region = b.region
    JOIN parcels p ON a.id = p.src AND b.id = p.dst";

const TRUCKS: &str = "CREATE TABLE scans (parcel int, truck int); CREATE TABLE watch (parcel int PRIMARY KEY)";
/// All the pairs of scans on the same truck come to 4 million rows.
const FILL_TRUCKS: &str =
    "INSERT INTO scans SELECT i, i % 100 FROM generate_series(1, 20000) i; INSERT INTO watch VALUES (1), (2)";

/// A good plan for any of these queries takes far fewer updates than this, and a bad one far more.
const MAX_UPDATES: u64 = 400_000;

#[tokio::test]
async fn joins_are_ordered_by_measured_distinct_counts() {
    let engine = Engine::with(DEPOTS).await;
    engine.sql(FILL_DEPOTS).await.expect(200);
    engine.sql(&format!("CREATE MATERIALIZED VIEW v AS {SAME_REGION}")).await.expect(200);
    assert_eq!(engine.rows("TABLE v").await, json!([[799]]));
    assert_eq!(engine.rows(&format!("{SAME_REGION} WHERE p.id > 0")).await, json!([[799]]));
    assert_cheap(&engine).await;
}

#[tokio::test]
async fn rows_are_removed_before_a_join_multiplies_them() {
    let engine = Engine::with(TRUCKS).await;
    let pairs = "SELECT a.parcel x, b.parcel y FROM scans a";
    let views = [
        format!("{pairs} JOIN scans b ON b.truck = a.truck WHERE a.parcel IN (SELECT parcel FROM watch)"),
        format!("{pairs} LEFT JOIN scans b ON b.truck = a.truck JOIN watch w ON w.parcel = a.parcel"),
        format!("{pairs} LEFT JOIN scans b USING (truck) WHERE EXISTS (SELECT FROM watch WHERE parcel = a.parcel)"),
    ];
    engine.sql(FILL_TRUCKS).await.expect(200);
    for (at, view) in views.iter().enumerate() {
        engine.sql(&format!("CREATE MATERIALIZED VIEW v{at} AS {view}")).await.expect(200);
        assert_eq!(engine.rows(&format!("SELECT count(*) FROM v{at}")).await, json!([[400]]));
    }

    // So many views would otherwise share one plan for all parcels, or else the join of all scans.
    let of_parcel =
        |id| format!("CREATE MATERIALIZED VIEW p{id} AS {pairs} JOIN scans b USING (truck) WHERE a.parcel = {id};");
    engine.sql(&String::from_iter((1..=12).map(of_parcel))).await.expect(200);
    assert_eq!(engine.rows("SELECT count(*) FROM p12").await, json!([[200]]));
    assert_cheap(&engine).await;
}

#[tokio::test]
async fn a_view_is_planned_again_on_request_and_its_subscribers_carry_on() {
    let engine = Engine::with(&format!("{DEPOTS}; CREATE MATERIALIZED VIEW v AS {SAME_REGION}")).await;
    engine.sql("CREATE MATERIALIZED VIEW reader AS SELECT count + 1 FROM v").await.expect(200);
    let mut lines = engine.subscribe("views=v,reader").await;
    let filled = engine.sql(FILL_DEPOTS).await.time();
    lines.changes_through(filled).await;
    let before = engine.rows("EXPLAIN v").await;

    engine.sql("ALTER MATERIALIZED VIEW v REPLAN").await.expect(200);
    assert_ne!(engine.rows("EXPLAIN v").await, before);
    let stamp = engine.csv("parcels", "id,src,dst\n0,1,11").await.time();
    let changes = lines.changes_through(stamp).await;
    assert_eq!(changes[0]["changes"], json!([[-1, [799]], [1, [800]]]));
    assert_eq!(changes[1]["changes"], json!([[-1, [800]], [1, [801]]]));
    engine.sql("ALTER MATERIALIZED VIEW parcels REPLAN").await.fails(400, "wrong_object_type");
}

#[tokio::test]
async fn a_view_whose_tables_fill_later_gets_a_new_plan_and_keeps_its_history() {
    let engine = Engine::with(&format!("{DEPOTS}; CREATE MATERIALIZED VIEW v AS {SAME_REGION}")).await;
    let readers =
        "CREATE VIEW plain AS SELECT count FROM v; CREATE MATERIALIZED VIEW reader AS SELECT -count FROM plain";
    engine.sql(readers).await.expect(200);
    let mut lines = engine.subscribe("views=*").await;
    let filled = engine.sql(FILL_DEPOTS).await.time();
    lines.changes_through(filled).await;
    let first_plan = engine.rows("EXPLAIN v").await;

    // Each second of commit time adds one to the count, and the subscriber must get just that change.
    let mut stamps = Vec::new();
    let mut count = 799;
    let is_first_plan = async || engine.rows("EXPLAIN v").await == first_plan;
    let has_shadow_views = async || engine.rows("SELECT count(*) FROM pg_matviews").await != json!([[2]]);
    // `EXPLAIN` also changes when a shadow view begins to share nodes, so the shadow views are looked for second.
    while stamps.len() < 5 || is_first_plan().await || has_shadow_views().await {
        assert!(stamps.len() < 1000, "the view has kept its plan");
        engine.clock.set(NOON.saturating_add(Duration::from_secs(stamps.len() as u64 + 1)));
        stamps.push(engine.csv("parcels", "id,src,dst\n0,1,11").await.time());
        let changes = lines.changes_through(stamps[stamps.len() - 1]).await;
        assert_eq!(changes[0]["changes"], json!([[-1, [count]], [1, [count + 1]]]));
        count += 1;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    assert!(stamps.len() > 60, "the view was switched after {} s, before it had a minute of history", stamps.len());
    // A subscriber that left a minute before the switch can still resume.
    let [left, next] = [61, 60].map(|ago| stamps[stamps.len() - ago]);
    let changes = engine.subscribe(&format!("views=v&after={left}")).await.changes_through(next).await;
    assert_eq!(changes[0]["changes"], json!([[-1, [count - 60]], [1, [count - 59]]]));
    assert_eq!(engine.rows("SELECT * FROM plain, reader").await, json!([[count, -count]]));
}

#[tokio::test]
async fn explain_analyze_shows_what_each_operator_holds() {
    let engine = Engine::with(TRUCKS).await;
    engine.sql("CREATE MATERIALIZED VIEW v AS SELECT truck, count(*) FROM scans GROUP BY 1").await.expect(200);
    engine.sql(FILL_TRUCKS).await.expect(200);
    engine.rows("TABLE v").await;
    let plan = engine.rows("EXPLAIN ANALYZE v").await.to_string();
    let line = |start: &str| plan.split("],[").find(|line| line.contains(start)).unwrap_or_default();
    assert!(line("Table scans").contains("updates/s, 20000 rows in"), "{plan}");
    assert!(line("This view alone").contains(" cores, "), "{plan}");
    engine.sql("EXPLAIN ANALYZE SELECT truck FROM scans").await.fails(400, "not_supported");
}

/// Checks the number of updates that the workers have processed since they started.
async fn assert_cheap(engine: &Client) {
    // Workers publish their counts about once a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let metrics = engine.request(reqwest::Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    let counts = metrics.lines().filter(|line| line.starts_with("deltaflow_updates_processed_total"));
    let updates: u64 = counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum();
    assert!((1..MAX_UPDATES).contains(&updates), "the views took {updates} updates");
}

#[tokio::test]
async fn a_view_in_which_one_row_costs_the_whole_table_is_created_with_a_notice() {
    let engine = Engine::with("CREATE TABLE s (id bigint PRIMARY KEY, g int, v int, ts timestamptz)").await;
    let ranks = Some("rank or running total of every later row");
    let views = [
        ("SELECT q, max(v) FROM (SELECT v, ntile(4) OVER (ORDER BY v) AS q FROM s) t GROUP BY q", ranks),
        (
            "SELECT v FROM (SELECT v, row_number() OVER (ORDER BY v) AS r, count(*) OVER () AS n FROM s) t
              WHERE r = (n + 1) / 2",
            ranks,
        ),
        (
            "SELECT g, min(v) FROM (SELECT g, v, cume_dist() OVER (PARTITION BY g ORDER BY v) AS c FROM s) t
              WHERE c >= 0.95 GROUP BY g",
            ranks,
        ),
        ("SELECT v FROM s ORDER BY v OFFSET 500000 LIMIT 1", Some("OFFSET")),
        ("SELECT g, avg(now() - ts) FROM s GROUP BY g", Some("every tick")),
        ("SELECT count(*) FROM s WHERE v % 7 <> (SELECT count(*) FROM s) % 7", Some("every row of the other side")),
        ("SELECT g, percentile_cont(0.5) WITHIN GROUP (ORDER BY v), max(now() - ts) FROM s GROUP BY g", None),
        ("SELECT count(*) FROM s WHERE v > (SELECT avg(v) FROM s)", None),
        ("SELECT id, count(*) OVER () FROM s ORDER BY id LIMIT 10", None),
        ("SELECT id, rank() OVER (ORDER BY v) AS r FROM s ORDER BY r LIMIT 10", None),
        ("SELECT g, count(*), count(*) / sum(count(*)) OVER () AS share FROM s GROUP BY g", None),
    ];
    for (number, (view, problem)) in views.into_iter().enumerate() {
        let answer = engine.sql(&format!("CREATE MATERIALIZED VIEW v{number} AS {view}")).await.expect(200);
        let notices = answer.get("notices").map(ToString::to_string);
        assert_eq!(notices.is_some(), problem.is_some(), "{view}: {notices:?}");
        assert!(notices.unwrap_or_default().contains(problem.unwrap_or_default()), "{view}: {answer}");
    }

    let create = "CREATE MATERIALIZED VIEW ages AS SELECT avg(now() - ts) FROM s";
    let output = crate::postgres::psql(&engine, "", &[create]).output().await.unwrap();
    let printed = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && printed.contains(r#"NOTICE:  00000: in materialized view "ages""#), "{printed}");
}
