//! Archives that have fallen behind while their tables were altered.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::client::Engine;
use crate::live::skip;

#[tokio::test]
async fn an_archive_keeps_the_rows_that_expired_before_its_table_got_other_retentions_and_a_column() {
    let engine = Engine::with(
        "CREATE TABLE t (at timestamptz NOT NULL)
           WITH (append_only = true, event_time = 'at', lateness = '2 seconds', retention = '20 seconds');
         CREATE MATERIALIZED VIEW w AS
           SELECT window_start, count(*) AS n FROM TUMBLE(t, at, '1 second') GROUP BY window_start, window_end;
         CREATE SINK a FROM w INTO ARCHIVE",
    )
    .await;
    engine.sql("ALTER SINK a PAUSE").await.expect(200);
    engine.sql("INSERT INTO t SELECT now() + g * interval '1 second' FROM generate_series(0, 9) g").await.expect(200);
    for alteration in ["SET (retention = '40 seconds')", "SET (retention = '30 seconds')", "ADD COLUMN note text"] {
        skip(&engine, &engine, 25).await;
        engine.sql(&format!("ALTER TABLE t {alteration}")).await.expect(200);
    }

    engine.sql("ALTER SINK a RESUME").await.expect(200);
    let deadline = Instant::now() + Duration::from_secs(120);
    while engine.sql("TABLE a").await.status != 200 {
        assert!(Instant::now() < deadline, "the archive did not catch up");
        skip(&engine, &engine, 1).await;
    }
    assert_eq!(engine.rows("SELECT sum(n)::int FROM a").await, json!([[10]]));
}
