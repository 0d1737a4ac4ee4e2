//! The scenario in which a sink of either kind is away for the short while that a long session is in its view.

use serde_json::json;

use crate::engine::Sql;

/// Returns once the sinks are past the one session that each should have. `target` gives what follows `INTO` for the sinks `long` and `short`.
pub(crate) async fn miss_a_long_session(sql: &Sql, target: impl Fn(&str) -> String) {
    let view = |name: &str, n: u32| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT window_start, {n} AS n
             FROM SESSION({name}_scans, at, '1 second') GROUP BY window_start, window_end EMIT FINAL"
        )
    };
    // In `long`, a session of one row stays for 35 s. This one is there from 36 s after the insert until 41 s after it.
    let mut inserted = 0;
    for (name, retention) in [("short", "1 hour"), ("long", "42 seconds")] {
        let limits = format!("append_only = true, event_time = 'at', lateness = '1 second', retention = '{retention}'");
        sql.run(&format!("CREATE TABLE {name}_scans (at timestamptz NOT NULL) WITH ({limits})")).await;
        sql.run(&format!("{}; CREATE SINK {name} FROM {name} INTO {}", view(name, 1), target(name))).await;
        let scans = "SELECT now() + n * interval '0.5 s' FROM generate_series(0, 60) AS n";
        inserted = sql.run(&format!("INSERT INTO {name}_scans {scans}")).await;
    }
    for name in ["long", "short"] {
        sql.has_delivered(name, inserted + 15_000).await;
        sql.run(&format!("ALTER SINK {name} PAUSE")).await;
    }
    sql.comes_to("SELECT count(*) < 61 FROM long_scans", json!([[true]])).await;

    // A new view has no history, so its sink must skip to the present.
    for name in ["long", "short"] {
        sql.run(&view(name, 2)).await;
        sql.run(&format!("ALTER SINK {name} RESUME")).await;
    }
    sql.has_delivered("long", inserted + 42_000).await;
    sql.has_delivered("short", inserted + 42_000).await;
}
