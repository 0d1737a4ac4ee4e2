//! An archive keeps the totals of windows whose rows have expired, through kills, outages and a restore.
//!
//! One task sends scans and notes each one's stamp. Another keeps reading the view of all windows. At the end, every answer
//! must equal the totals of the scans that were stamped by its time, although the table holds only its last 20 seconds.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use arrow_array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use deltaflow_client::{BatchProducer, BatchUpload, QueryAnswer};
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::engine::{Sql, until};
use crate::rig::{Cluster, deltaflow};

const SCHEMA: &str = "
    CREATE TABLE scans (hub bigint NOT NULL, at timestamptz)
      WITH (append_only = true, event_time = 'at', lateness = '2 seconds', retention = '20 seconds');
    CREATE MATERIALIZED VIEW live AS
      SELECT hub, window_start, count(*) FROM HOP(scans, at, '1 second', '2 seconds') GROUP BY hub, window_start, window_end;
    CREATE SINK totals FROM live INTO ARCHIVE (retention = '1 year');
    CREATE MATERIALIZED VIEW report AS SELECT * FROM totals";
const WORKERS: [&str; 4] = ["worker-0", "worker-1", "worker-2", "worker-3"];
const RETENTION: Duration = Duration::from_secs(20);
/// The sum of a plain view is computed when it is asked for, and that of a materialized view is maintained.
const READ: [&str; 2] = ["totals", "report"];

/// What the clients have seen.
#[derive(Default)]
struct History {
    /// The stamp, the hub and the event time in seconds of each scan that was accepted.
    scans: Mutex<Vec<(u64, i64, i64)>>,
    answers: Mutex<Vec<QueryAnswer>>,
    is_over: AtomicBool,
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_outlive_their_rows_through_kills_outages_and_a_restore() {
    let backups = TempDir::new().unwrap();
    let cluster = Cluster::up("--nodes 14 --shards 2", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    sql.run(SCHEMA).await;
    let history = History::default();
    let strike = async {
        // Each gateway is killed in turn, so the one that runs the sink is.
        for nodes in [["gateway-0", "worker-0"], ["gateway-1", "sequencer-0"]] {
            history.is_read_anew().await;
            cluster.kill(&nodes).await;
            sql.has_delivered("totals", history.is_read_anew().await).await;
            futures::future::join_all(nodes.map(|node| cluster.start(node))).await;
        }

        // Every row expires during an outage, before its window is sealed, and the workers lose their checkpoints.
        history.is_read_anew().await;
        cluster.run("down", &[]).await;
        WORKERS.into_iter().for_each(|worker| cluster.wipe(worker));
        sleep(RETENTION + Duration::from_secs(2)).await;
        cluster.run("up", &[]).await;
        history.is_read_anew().await;

        // While the sink is paused for longer than the retention, a read fails rather than show a gap. The backup is of
        // a later snapshot, which would have dropped the first of those rows.
        sql.run("ALTER SINK totals PAUSE").await;
        for view in READ {
            until("the sink is said to be behind", async || read(&sql, view).await.is_none().then_some(())).await;
        }
        sleep(Duration::from_secs(6)).await;
        let mut backup = deltaflow();
        backup.arg("backup").arg(backups.path()).args(["--http", &cluster.listing().http.join(",")]);
        let said = String::from_utf8(backup.output().await.unwrap().stdout).unwrap();

        // A longer retention builds the view again without the expired rows, so their windows must come from the log.
        sql.run("ALTER TABLE scans SET (retention = '1 hour'); ALTER SINK totals RESUME").await;
        history.is_read_anew().await;

        // Those rows are still in the log's files, and must not return when the workers start again.
        let oldest = sql.rows("SELECT min(at) FROM scans").await;
        cluster.kill(&WORKERS).await;
        cluster.wipe(WORKERS[0]);
        futures::future::join_all(WORKERS.map(|worker| cluster.start(worker))).await;
        history.is_read_anew().await;
        assert_eq!(sql.rows("SELECT min(at) FROM scans").await, oldest);
        assert_eq!(sql.rows("VERIFY live").await[0][2], 0);
        history.is_over.store(true, Relaxed);
        said.trim().rsplit('@').next().unwrap().parse::<u64>().unwrap()
    };
    let (backed_up_at, ..) =
        tokio::join!(strike, history.send(&sql), history.read(&sql, READ[0]), history.read(&sql, READ[1]));
    history.answers.lock().unwrap().iter().for_each(|answer| history.check(answer, answer.time));
    assert!((cluster.log("gateway-0") + &cluster.log("gateway-1")).contains("computes from the log"));
    drop(cluster);

    let restored = Cluster::up(&format!("--nodes 12 --restore {}", backups.path().display()), &[]).await;
    let sql = Sql::at(restored.listing().http);
    sql.run("ALTER SINK totals RESUME").await;
    for view in READ {
        history.check(&until("the sink has caught up", async || read(&sql, view).await).await, backed_up_at);
    }
    sql.comes_to("SELECT count(*) FROM scans", json!([[0]])).await;
    history.check(&until("the sink keeps up", async || read(&sql, "totals_archive").await).await, backed_up_at);
}

impl History {
    async fn send(&self, sql: &Sql) {
        let mut producer = BatchProducer::new(sql.0.clone(), "scanner".into());
        while !self.is_over.load(Relaxed) {
            // Some of the scans are late, and some too late.
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
            let hubs = Int64Array::from_iter_values((0..12).map(|scan| scan % 3));
            let times = TimestampMicrosecondArray::from_iter_values((0..12).map(|scan| now - scan * 200_000));
            let columns: [(_, ArrayRef); 2] =
                [("hub", Arc::new(hubs.clone())), ("at", Arc::new(times.clone().with_timezone_utc()))];
            let upload = BatchUpload::upsert("scans", &RecordBatch::try_from_iter(columns).unwrap());
            let Some(receipt) = producer.send(&upload).await.unwrap() else { continue };
            let accepted = (0..hubs.len()).filter(|&row| receipt.refused.iter().all(|refused| refused.row != row));
            self.scans
                .lock()
                .unwrap()
                .extend(accepted.map(|row| (receipt.stamp, hubs.value(row), times.value(row) / 1_000_000)));
        }
    }

    async fn read(&self, sql: &Sql, view: &str) {
        while !self.is_over.load(Relaxed) {
            let answer = read(sql, view).await;
            self.answers.lock().unwrap().extend(answer);
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits until some more scans have been accepted and an answer has included them, and returns that answer's time.
    async fn is_read_anew(&self) -> u64 {
        let wanted = self.scans.lock().unwrap().len() + 100;
        until("new scans are read", async || {
            let stamp = self.scans.lock().unwrap().get(wanted)?.0;
            self.answers.lock().unwrap().last().map(|answer| answer.time).filter(|&time| time >= stamp)
        })
        .await
    }

    /// Checks that `answer` has the totals of the scans that were stamped by `time`, each once.
    fn check(&self, answer: &QueryAnswer, time: u64) {
        let mut totals: BTreeMap<[i64; 2], i64> = BTreeMap::new();
        for &(_, hub, second) in self.scans.lock().unwrap().iter().filter(|&&(stamp, ..)| stamp <= time) {
            [second - 1, second].into_iter().for_each(|start| *totals.entry([start, hub]).or_default() += 1);
        }
        let expected = Vec::from_iter(
            totals.into_iter().map(|([start, hub], count)| vec![json!(start), json!(hub), json!(count)]),
        );
        assert_eq!(answer.rows, expected, "at {time}");
    }
}

/// The totals in `view`, or `None` if it says that the sink is behind.
async fn read(sql: &Sql, view: &str) -> Option<QueryAnswer> {
    let query = format!("SELECT extract(epoch FROM window_start)::bigint, hub, count FROM {view} ORDER BY 1, 2");
    sql.0.sql(&query).await.inspect_err(|error| assert!(format!("{error:#}").contains("is behind"), "{error:#}")).ok()
}
