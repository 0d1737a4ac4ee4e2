//! Some forms of state are taken only by large tables. Each test here fails unless its forms were taken, and then loses nodes.

use std::ops::Range;

use serde_json::json;

use crate::engine::{Sql, until};
use crate::rig::Cluster;

const ROWS: u64 = 400_000;
const BATCH_ROWS: u64 = 20_000;
const BARCODES: u64 = 30_011;
const WORKERS: [&str; 2] = ["worker-0", "worker-1"];
const SCHEMA: &str = "
    CREATE TABLE scans (barcode text NOT NULL, hub int NOT NULL, at timestamptz NOT NULL)
        WITH (append_only = true, partition_by = 'barcode', event_time = 'at', retention = '1 hour');
    CREATE TABLE parcels (n bigint PRIMARY KEY, hub int NOT NULL, due timestamptz NOT NULL, at timestamptz NOT NULL)
        WITH (event_time = 'at', retention = '1 hour');
    CREATE TABLE flagged (barcode text {flagged});
    CREATE INDEX ON scans (barcode);
    CREATE MATERIALIZED VIEW sightings AS SELECT count(*) FROM scans JOIN flagged USING (barcode);
    CREATE MATERIALIZED VIEW stops AS SELECT count(*) FROM ({stops}) s;
    CREATE MATERIALIZED VIEW held AS SELECT count(*) FROM parcels;
    CREATE MATERIALIZED VIEW overdue AS SELECT count(*) FROM parcels WHERE due <= now()";

struct Depot {
    cluster: Cluster,
    sql: Sql,
}

impl Depot {
    async fn open(memory: &str) -> Self {
        let filter = "info,deltaflow_state=debug,deltaflow_dataflow=debug,deltaflow_log::compaction=debug";
        let cluster = Cluster::up(&format!("--memory {memory}"), &[("DELTAFLOW_LOG", filter.into())]).await;
        let sql = Sql::at(cluster.listing().http);
        sql.run("CREATE TABLE IF NOT EXISTS loaded (step text PRIMARY KEY)").await;
        Self { cluster, sql }
    }

    /// Adds to `table` the `values` of each `n` in a range, once even if the client sends that again.
    async fn load(&self, table: &str, values: &str, Range { start, end }: Range<u64>) {
        let step = format!("'{table} {start}'");
        let script = format!(
            "BEGIN;
            INSERT INTO {table} SELECT {values} FROM generate_series({start}, {end} - 1) n
                WHERE NOT EXISTS (SELECT FROM loaded WHERE step = {step});
            INSERT INTO loaded VALUES ({step}) ON CONFLICT DO NOTHING;
            COMMIT"
        );
        self.sql.run(&script).await;
    }

    async fn logs(&self, nodes: &[&str], words: &str) {
        let has_said = |node: &&str| self.cluster.log(node).contains(words);
        until(&format!("{nodes:?} log \"{words}\""), async || nodes.iter().any(has_said).then_some(())).await;
    }

    async fn restart_workers(&self, wiped: &[&str]) {
        self.cluster.kill(&WORKERS).await;
        wiped.iter().for_each(|worker| self.cluster.wipe(worker));
        self.cluster.run("up", &[]).await;
    }
}

#[tokio::test]
async fn coded_slabs_sweeps_derived_state_keyed_expiry_and_a_shadow_purge_outlast_their_workers() {
    // Nothing here has a use for ids, so the scans are in no key group.
    let stops = "SELECT DISTINCT ON (barcode, hub) at FROM scans ORDER BY barcode, hub, at";
    outlast_workers("NOT NULL", stops, "coding the keys of a slab").await;
}

#[tokio::test]
async fn a_key_group_with_its_counts_and_a_shadow_purge_outlasts_its_workers() {
    outlast_workers(
        "PRIMARY KEY",
        "SELECT DISTINCT barcode, hub FROM scans",
        "counting the groups of a DISTINCT by the ids",
    )
    .await;
}

/// A `flagged` barcode has this constraint, and `stops` gives a row for each barcode and hub. The workers log this `sign` of
/// the form that the scans then take.
async fn outlast_workers(flagged: &str, stops: &str, sign: &str) {
    let depot = Depot::open("1GiB").await;
    let sql = &depot.sql;
    let began = sql.run(&SCHEMA.replace("{flagged}", flagged).replace("{stops}", stops)).await;
    let after = |ms: &str| format!("timestamptz 'epoch' + ({began} + {ms}) * interval '1 ms'");
    let at = after("6 * n - 2400000");
    for first in (0..ROWS).step_by(BATCH_ROWS as usize) {
        let rows = first..first + BATCH_ROWS;
        depot.load("scans", &format!("'P' || n % {BARCODES}, n % 7, {at}"), rows.clone()).await;
        depot.load("parcels", &format!("n, n % 7, {}, {at}", after("n")), rows).await;
    }
    depot.logs(&WORKERS, sign).await;
    depot.logs(&WORKERS, "cutting the schedule").await;
    assert!(sql.rows("EXPLAIN MATERIALIZED VIEW stops").await.to_string().contains("derived from the rows of each"));

    let check = async |flagged: u64, hubs: Range<u64>| {
        depot.load("flagged", "'P' || n", flagged - 1000..flagged).await;
        let views = "SELECT (TABLE sightings)::int, (TABLE stops)::int, (TABLE held)::int, (TABLE overdue)::int";
        let answer = sql.0.sql(views).await.unwrap();
        let sightings = (0..ROWS).filter(|n| n % BARCODES < flagged && hubs.contains(&(n % 7))).count();
        let expected = json!([sightings, BARCODES * (hubs.end - hubs.start), ROWS, ROWS.min(answer.time - began + 1)]);
        assert_eq!(json!(answer.rows[0]), expected);
    };
    check(1000, 0..7).await;

    // These rows expire while the workers are away, or soon after. On a slow machine some may be too old when they commit.
    let brief = "now() - interval '1 hour' + (2000 + n / 5) * interval '1 ms' FROM generate_series(1, 20000) n";
    let script =
        format!("INSERT INTO scans SELECT 'P' || n, 9, {brief}; INSERT INTO parcels SELECT -n, 9, now(), {brief}");
    let stamp = until("the brief rows are stored", async || sql.0.sql(&script).await.ok()).await.time;
    depot.restart_workers(&WORKERS[..1]).await;
    until("they have expired", async || (sql.run("TABLE held").await > stamp + 6000).then_some(())).await;
    check(2000, 0..7).await;

    // The workers are killed as soon as the catalog has the shadow views, and so most likely before those have caught up.
    let version = async || {
        let head = sql.0.fetch("/v1/head").await.unwrap().unwrap();
        serde_json::from_slice::<serde_json::Value>(&head).unwrap()["catalog_version"].as_u64().unwrap()
    };
    let before = version().await;
    let crash = async {
        until("the purge has begun", async || (version().await > before).then_some(())).await;
        depot.restart_workers(&[]).await;
    };
    tokio::join!(sql.run("PURGE FROM scans WHERE hub = 0"), crash);
    assert!(version().await >= before + 2, "the purge had no shadow views");
    check(3000, 1..7).await;

    depot.restart_workers(&WORKERS).await;
    check(4000, 1..7).await;
}

#[tokio::test]
async fn a_table_that_is_compacted_in_key_ranges_outlasts_its_compactors_and_a_store() {
    const MANIFESTS: u64 = 160_000;
    const SEQUENCERS: [&str; 2] = ["sequencer-0", "sequencer-1"];
    let depot = Depot::open("256MiB").await;
    let Depot { cluster, sql } = &depot;
    sql.run("CREATE TABLE manifests (id text PRIMARY KEY, n bigint, version int, note text)").await;
    let note = Vec::from_iter((0..16).map(|part| format!("md5(n || ' {part}')"))).join(" || ");
    for first in (0..MANIFESTS).step_by(8000) {
        depot.load("manifests", &format!("md5(n::text), n, -1, {note}"), first..first + 8000).await;
    }
    // New keys are only appended, so it takes updates to divide the table.
    for first in (0..MANIFESTS).step_by(8000) {
        sql.run(&format!("UPDATE manifests SET version = 0 WHERE n >= {first} AND n < {first} + 8000")).await;
    }
    depot.logs(&SEQUENCERS, "into key ranges").await;

    for (round, node) in (1..).zip([SEQUENCERS[0], SEQUENCERS[1], "store-1"]) {
        sql.run(&format!("UPDATE manifests SET version = {round} WHERE n % 40 = 0")).await;
        sql.run(&format!("DELETE FROM manifests WHERE n % 40 = {round}")).await;
        cluster.kill(&[node]).await;
        cluster.wipe(node);
        cluster.start(node).await;
    }
    sql.0.fetch("/v1/backup").await.expect("a snapshot has all the changes");
    depot.restart_workers(&WORKERS).await;
    let rows = sql.rows("SELECT count(*)::int, sum(version)::int FROM manifests").await;
    assert_eq!(rows, json!([[MANIFESTS / 40 * 37, MANIFESTS / 40 * 3]]));
}
