//! Infinite times and `NaN` go from a source through a view to a sink as they are.

use serde_json::json;

use super::Database;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_ended_tariffs_are_replicated_and_written_back() {
    let database = Database::start().await;
    let mut engine = database.engine(&[]);
    let schema = "
        CREATE TABLE tariffs (since date PRIMARY KEY, until timestamptz(3), rate numeric(8,2), days date[]);
        INSERT INTO tariffs VALUES ('-infinity', '2020-01-01', 1, '{infinity}'), ('2020-01-01', 'infinity', 'NaN', NULL);
        CREATE PUBLICATION erp FOR TABLE tariffs; CREATE SCHEMA live";
    database.run(schema).await;
    engine.sql.run(&database.source()).await;
    database.is_replicated(&engine.sql, "tariffs", "since until rate days").await;
    let views = "
        CREATE MATERIALIZED VIEW valid AS SELECT * FROM tariffs WHERE now() BETWEEN since AND until;
        CREATE MATERIALIZED VIEW total AS SELECT sum(rate) AS rate, max(until) AS until FROM tariffs";
    engine.sql.run(views).await;
    let sink = format!("CREATE SINK boards FROM valid, total INTO POSTGRES ({}, schema = 'live')", database.options());
    engine.sql.run(&sink).await;
    database.comes_to("TABLE live.total", &json!([["NaN", "infinity"]])).await;
    assert_eq!(engine.sql.rows("TABLE valid").await, json!([["2020-01-01", "infinity", "NaN", null]]));

    engine.crash_and_restart().await;
    let changes = "
        UPDATE tariffs SET until = 'infinity' WHERE since = '-infinity'; UPDATE tariffs SET rate = 2 WHERE rate = 'NaN';
        INSERT INTO tariffs VALUES ('infinity', '-infinity', 4, NULL)";
    database.run(changes).await;
    database.comes_to("TABLE live.total", &json!([["7.00", "infinity"]])).await;
    database.is_replicated(&engine.sql, "tariffs", "since until rate days").await;
    database.is_delivered(&engine.sql, "valid", "since until rate days").await;
    database.run("DELETE FROM tariffs WHERE NOT isfinite(since)").await;
    database.comes_to("SELECT since, until FROM live.valid", &json!([["2020-01-01", "infinity"]])).await;
}
