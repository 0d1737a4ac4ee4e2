//! A rebuild gives a table its last definition from the start, and must still end with the rows that it had.

use serde_json::json;

use crate::client::Engine;

#[tokio::test]
async fn no_row_returns_when_a_rebuild_passes_over_purges_new_columns_and_retentions() {
    for key in ["", "PRIMARY KEY"] {
        let engine = Engine::with(&format!(
            "CREATE TABLE t (n int {key}, at timestamptz NOT NULL) WITH (event_time = 'at', retention = '10 hours');
             CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t"
        ))
        .await;
        for statement in [
            "INSERT INTO t SELECT n, now() - n * interval '1 hour' FROM generate_series(1, 9) n",
            "PURGE FROM t WHERE n = 1",
            "ALTER TABLE t SET (retention = '330 minutes')",
            "ALTER TABLE t ADD COLUMN note text",
            "PURGE IN PLACE FROM t WHERE n = 2",
            "ALTER TABLE t SET (retention = '20 hours')",
            "INSERT INTO t VALUES (1, now(), 'again'), (15, now() - interval '15 hours', 'old')",
            "DELETE FROM t WHERE n = 3",
            "PURGE REBUILD FROM t WHERE n = 4",
        ] {
            engine.sql(statement).await.expect(200);
        }
        assert_eq!(
            engine.rows("SELECT n, note FROM t ORDER BY n").await,
            json!([[1, "again"], [5, null], [15, "old"]])
        );
        assert_eq!(engine.rows("TABLE v").await, json!([[21]]));
    }
}
