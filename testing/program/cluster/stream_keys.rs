//! A stream without `partition_by` gets its key from the first views that read it, whenever those arrive.

use std::sync::Arc;
use std::time::Duration;

use arrow_array::{Int32Array, RecordBatch};
use deltaflow_client::{BatchProducer, BatchUpload};
use serde_json::json;

use crate::engine::Sql;
use crate::lookups::dataflows;
use crate::rig::Cluster;

const MANIFESTS: &str = "CREATE TABLE manifests (parcel int PRIMARY KEY, at timestamptz NOT NULL)
    WITH (event_time = 'at', retention = '1 day');
    INSERT INTO manifests SELECT g, now() FROM generate_series(0, 99) g";

fn table(name: &str) -> String {
    format!("CREATE TABLE {name} (hub int NOT NULL, parcel int NOT NULL) WITH (append_only = true)")
}

fn view(table: &str) -> String {
    format!("CREATE MATERIALIZED VIEW of_{table} AS SELECT hub, parcel FROM {table} JOIN manifests USING (parcel)")
}

fn insert(table: &str) -> String {
    format!("INSERT INTO {table} SELECT g / 100, g % 100 FROM generate_series(0, 299) g")
}

async fn has_key(sql: &Sql, table: &str) -> bool {
    let plan = sql.rows(&format!("EXPLAIN VERBOSE of_{table}")).await.to_string();
    plan.contains(&format!("Table {table}, stored by (parcel)"))
}

/// The table has had so many `inserts`.
async fn assert_right(sql: &Sql, table: &str, inserts: usize) {
    assert_eq!(sql.rows(&format!("SELECT count(*) FROM of_{table}")).await, json!([[300 * inserts]]), "{table}");
    for parcel in 0..3 {
        let visits = format!("SELECT count(*) FROM {table} WHERE parcel = {parcel}");
        assert_eq!(sql.rows(&visits).await, json!([[3 * inserts]]), "{table}");
    }
}

#[tokio::test]
async fn a_stream_gets_its_key_unless_it_has_had_rows_or_views() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let sql = Sql::at(cluster.listing().http[..1].to_vec());
    sql.run(MANIFESTS).await;

    sql.run(&[table("together"), insert("together"), view("together")].join(";")).await;
    for statement in [table("later"), view("later"), insert("later")] {
        sql.run(&statement).await;
    }
    for statement in [table("filled"), insert("filled"), view("filled")] {
        sql.run(&statement).await;
    }
    let count = "CREATE MATERIALIZED VIEW counted_rows AS SELECT count(*) FROM counted".into();
    for statement in [table("counted"), count, view("counted"), insert("counted")] {
        sql.run(&statement).await;
    }
    let check = async || {
        for (table, is_keyed) in [("together", true), ("later", true), ("filled", false), ("counted", false)] {
            assert_eq!(has_key(&sql, table).await, is_keyed, "{table}");
            assert_right(&sql, table, 1).await;
        }
    };
    check().await;

    // A key serves lookups.
    let before = dataflows(&sql).await;
    assert_eq!(sql.rows("SELECT sum(hub) FROM later WHERE parcel = 7").await, json!([[3]]));
    assert_eq!(dataflows(&sql).await, before);

    cluster.run("down", &[]).await;
    cluster.run("up", &[]).await;
    check().await;
}

/// Rows that were divided among the shards before the stream had its key would never meet their manifests.
#[tokio::test]
async fn a_first_batch_that_races_the_first_view_is_neither_refused_nor_misplaced() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let gateways = cluster.listing().http;
    let [definer, writer] = [0, gateways.len() - 1].map(|at| Sql::at(gateways[at..=at].to_vec()));
    definer.run(MANIFESTS).await;
    let mut producer = BatchProducer::new(writer.0, "scanner".into());
    // The delay of the batch homes in on that at which it only just loses the race.
    let mut delay_ms = 20_u64;
    for round in 0..12 {
        let name = format!("scans_{round}");
        definer.run(&table(&name)).await;
        let column = |value: fn(i32) -> i32| Arc::new(Int32Array::from_iter_values((0..300).map(value))) as _;
        let rows = RecordBatch::try_from_iter([("hub", column(|row| row / 100)), ("parcel", column(|row| row % 100))]);
        let upload = BatchUpload::upsert(&name, &rows.unwrap());
        let send = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            producer.send(&upload).await.unwrap();
        };
        let view = view(&name);
        tokio::join!(definer.run(&view), send);
        delay_ms = if has_key(&definer, &name).await { delay_ms * 2 / 3 } else { 5 + delay_ms * 3 / 2 };
        assert_right(&definer, &name, 1).await;
    }
}
