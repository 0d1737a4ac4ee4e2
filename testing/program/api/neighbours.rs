//! What one client's statements may not do to another's reads and views.

use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;

use crate::restart::{launch_with, launch_within};

#[tokio::test]
async fn a_role_without_login_can_look_up_rows_at_the_tick_that_alters_or_purges_their_table() {
    let data = TempDir::new().unwrap();
    let (_server, client) =
        launch_with(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path(), &["--token=sesame"]).await;
    let owner = client.bearing("sesame");
    let schema = "CREATE TABLE t (k int PRIMARY KEY, at timestamptz NOT NULL) WITH (event_time = 'at', lateness = '1 hour', retention = '1 hour');
        CREATE ROLE app; GRANT SELECT ON t TO app; CREATE TOKEN app FOR ROLE app";
    let app = client.bearing(owner.rows(schema).await[0][1].as_str().unwrap());
    for hours in 2..8 {
        for change in [format!("ALTER TABLE t SET (retention = '{hours} hours')"), "PURGE FROM t WHERE k = 2".into()] {
            owner.sql(&change).await.expect(200);
            let reply = app.get("/v1/tables/t/rows?where.k=eq.1").await;
            assert!(matches!(reply.status, 200 | 503), "after {change}: {}", reply.text);
        }
    }
}

#[tokio::test]
async fn a_view_of_costly_patterns_does_not_rely_on_finding_them_compiled() {
    let data = TempDir::new().unwrap();
    let (_server, client) = launch_within(data.path(), "1GiB").await;
    let schema = r"CREATE TABLE t (note text, pattern text);
        CREATE MATERIALIZED VIEW v AS SELECT note ~ (pattern || 'a') AS a, note ~ (pattern || 'b') AS b, note ~ (pattern || 'c') AS c FROM t;
        INSERT INTO t VALUES ('b', repeat('\W{0}', 400))";
    client.sql(schema).await.expect(200);
    assert_eq!(client.rows("TABLE v").await, json!([[false, true, false]]));
}

#[tokio::test]
async fn views_whose_operators_would_not_fit_are_refused_and_the_others_can_still_be_renewed() {
    let data = TempDir::new().unwrap();
    let (_server, client) = launch_within(data.path(), "256MiB").await;
    let schema = format!(
        "CREATE TABLE t (n int, s text); CREATE VIEW long AS SELECT n FROM t WHERE s <> '{}'",
        "x".repeat(1 << 20)
    );
    client.sql(&schema).await.expect(200);
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT n + {n} FROM long;");
    client.sql(&String::from_iter((0..2).map(view))).await.expect(200);
    let refusal = client.sql(&String::from_iter((2..40).map(view))).await.fails(413, "too_large");
    assert!(refusal.to_string().contains("definitions and their operators"), "{refusal}");
    client.sql("TRUNCATE t").await.expect(200);
    client.sql("INSERT INTO t VALUES (1, 'y')").await.expect(200);
    assert_eq!(client.rows("TABLE v1").await, json!([[2]]));
}
