//! Workers that crash while new views are being backfilled from a table whose rows keep changing.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::Nemesis;
use super::clients::execute;
use super::processes::await_new_file;
use crate::record::{Promise, Violation, clock};
use crate::system::disk;
use crate::{TIMEOUT, stalled};

/// Enough rows for the views to be backfilled in slices.
const ROWS: i64 = 120_000;
const GROUPS: i64 = 4;
/// A condition that always holds, and makes a backfill of those rows take a few checkpoints' time.
const SLOW_TRUTH: &str = "md5(repeat(n::text, 4000)) <> ''";

/// Crashes workers twice during the backfill of a sum and a top-k. Before each crash the largest rows are deleted, which
/// the backfill has yet to read.
pub(super) fn crash_while_backfilling(nemesis: &mut Nemesis) -> Result<()> {
    let table = format!("history_{}", clock());
    execute(nemesis, &format!("CREATE TABLE IF NOT EXISTS {table} (n bigint PRIMARY KEY, k bigint NOT NULL)"))?;
    let fill = format!("INSERT INTO {table} SELECT n, n % {GROUPS} FROM generate_series(0, {ROWS} - 1) n");
    execute(nemesis, &format!("{fill} ON CONFLICT DO NOTHING"))?;
    execute(nemesis, &format!("SELECT count(*) FROM {table}"))?;
    let query = format!("SELECT k, count(*), max(n) FROM {table} WHERE {SLOW_TRUTH} GROUP BY k ORDER BY k");
    let view = format!("{table}_totals");
    execute(nemesis, &format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {query}"))?;

    let mut rows = ROWS;
    for _ in 0..2 {
        rows -= GROUPS * nemesis.rng.i64(1..500);
        execute(nemesis, &format!("DELETE FROM {table} WHERE n >= {rows}"))?;
        let workers = nemesis.workers();
        let saver = await_new_file(nemesis, &workers, ".manifest");
        nemesis.sleep(0..1_000);
        let progress =
            nemesis.load.within_timeout("a listing", async |mut client| client.insist("SHOW BACKFILLS").await)?;
        let is_alone = nemesis.is_cluster() && nemesis.rng.u8(..3) == 0;
        let victims = if is_alone { vec![saver] } else { workers };
        nemesis.announce(&victims);
        nemesis.note(format!("the backfills are at {}", progress.0.body["rows"]));
        nemesis.crash(&victims)?;
        if is_alone {
            nemesis.note("its disk is emptied too".into());
            disk::empty(&nemesis.node(saver).data)?;
        }
        nemesis.recover()?;
    }

    let answer = nemesis.load.within(3 * TIMEOUT, async |mut client| {
        loop {
            let answer = client.get(&format!("/v1/views/{view}")).await;
            if !answer.is_in_doubt() {
                return answer;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    let answer = answer.ok_or_else(|| stalled("a backfill to end"))?;
    let expected = Value::from_iter((0..GROUPS).map(|k| json!([k, rows / GROUPS, rows - GROUPS + k])));
    let what = format!("a view that was backfilled amid crashes should hold {expected}, and answers {}", answer.body);
    ensure!(answer.body["rows"] == expected, Violation { promise: Promise::RightAnswer, what });
    execute(nemesis, &format!("DROP TABLE IF EXISTS {table} CASCADE")).map(drop)
}
