//! Purges and shorter retentions of large tables, which are prepared in the shadow.

use serde_json::json;

use crate::client::Engine;

const SCHEMA: &str = "
    CREATE TABLE scans (n bigint, at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at', retention = '9 hours');
    CREATE TABLE unread (n bigint) WITH (append_only = true);
    INSERT INTO scans SELECT n, now() - n % 2 * interval '5 hours' FROM generate_series(1, 150000) n;
    INSERT INTO unread SELECT n FROM generate_series(1, 150000) n";
const VIEWS: &str = "
    CREATE VIEW plain AS SELECT n FROM scans;
    CREATE MATERIALIZED VIEW highest AS SELECT n % 2 AS odd, max(n) AS n FROM plain GROUP BY 1;
    CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int FROM highest;
    CREATE MATERIALIZED VIEW paused AS SELECT count(*) FROM scans;
    CREATE MATERIALIZED VIEW also_paused AS TABLE paused;
    CREATE MATERIALIZED VIEW apart AS SELECT 1::bigint AS n;
    CREATE MATERIALIZED VIEW joined AS SELECT n FROM scans JOIN apart USING (n);
    ALTER MATERIALIZED VIEW apart SUSPEND";

#[tokio::test]
async fn two_purges_and_a_shorter_retention_at_once_all_take_effect_and_leave_no_shadow_view() {
    let engine = Engine::with(SCHEMA).await;
    engine.sql(VIEWS).await.expect(200);
    engine.sql("ALTER MATERIALIZED VIEW paused SUSPEND").await.expect(200);
    assert_eq!(engine.rows("TABLE total").await, json!([[299_999]]));

    // Shadow views take a version of the catalog for themselves. There are none until the workers have measured the table.
    let version = async || engine.get("/v1/catalog").await.expect(200)["version"].as_u64().unwrap();
    let until_shadowed = async {
        loop {
            let before = version().await;
            engine.sql("PURGE FROM scans WHERE n = 0").await.expect(200);
            if version().await >= before + 2 {
                break;
            }
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(600), until_shadowed).await.expect("no purge had shadow views");

    let replies = tokio::join!(
        engine.sql("PURGE FROM scans WHERE n = 150000"),
        engine.sql("PURGE FROM scans WHERE n = 149998"),
        engine.sql("ALTER TABLE scans SET (retention = '4 hours')"),
        engine.sql("PURGE FROM unread WHERE n > 7"),
    );
    for reply in [replies.0, replies.1, replies.2, replies.3] {
        reply.expect(200);
    }
    assert_eq!(engine.rows("TABLE total").await, json!([[149_996]]));
    assert_eq!(engine.rows("SELECT count(*)::int FROM unread").await, json!([[7]]));
    assert_eq!(engine.rows("SELECT count(*)::int FROM pg_matviews").await, json!([[6]]));
    engine.sql("TABLE also_paused").await.fails(409, "view_suspended");

    // A purge says nothing about later rows, not even when the table is copied again.
    engine.sql("INSERT INTO scans VALUES (150000, now())").await.expect(200);
    engine.sql("ALTER TABLE scans SET (retention = '3 hours')").await.expect(200);
    assert_eq!(engine.rows("TABLE total").await, json!([[150_000]]));
    assert_eq!(engine.rows("VERIFY highest").await[0][2], 0);
}
