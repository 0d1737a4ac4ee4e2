//! A table gains columns and its view is replaced, under load and between crashes. No reader sees a gap.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::Value;
use tokio::time::timeout;

use crate::load::Load;
use crate::rig::{Cluster, TIMEOUT};

/// Each definition says which it is, and has the same rows otherwise.
fn definition(edition: usize) -> String {
    format!(
        "CREATE OR REPLACE MATERIALIZED VIEW tally AS SELECT {edition} AS edition, count(DISTINCT parcel + {edition}) FROM scans"
    )
}

struct Gateway {
    http: reqwest::Client,
    address: String,
}

impl Gateway {
    async fn sql(&self, script: &str) -> Value {
        let request = self.http.post(format!("http://{}/v1/sql", self.address)).body(script.to_owned());
        let answer: Value = request.send().await.unwrap().json().await.unwrap();
        assert!(answer["error"].is_null(), "{script}: {answer}");
        answer["rows"][0].clone()
    }

    /// Reads the view over and over, whole and through a query.
    async fn read(&self, is_done: &AtomicBool) {
        let mut edition = 0;
        for script in
            ["TABLE tally", "SELECT max(edition) FROM tally"].iter().cycle().take_while(|_| !is_done.load(SeqCst))
        {
            let seen = self.sql(script).await[0].as_u64().unwrap();
            assert!(seen >= std::mem::replace(&mut edition, seen));
        }
    }

    /// At every complete time the view has one row, and the one that reads it is of the same edition.
    async fn subscribe(&self, until_edition: u64) {
        let url = format!("http://{}/v1/subscribe?views=tally,echo,totals", self.address);
        let mut stream = self.http.get(url).send().await.unwrap();
        let mut unread = Vec::new();
        let mut rows = BTreeMap::new();
        loop {
            unread.extend(stream.chunk().await.unwrap().expect("the subscription goes on"));
            while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                let line: Value = serde_json::from_slice(&Vec::from_iter(unread.drain(..=end))).unwrap();
                assert!(line["error"].is_null(), "{line}");
                for change in line["changes"].as_array().into_iter().flatten().filter(|_| line["view"] != "totals") {
                    let row = (change[1][0].as_u64().unwrap(), line["view"].to_string(), change[1].to_string());
                    *rows.entry(row).or_insert(0) += change[0].as_i64().unwrap();
                }
                rows.retain(|_, copies| *copies != 0);
                match Vec::from_iter(&rows)[..] {
                    _ if line["complete"].is_null() => {}
                    [((this, ..), 1), ((that, ..), 1)] if this == that && *this == until_edition => return,
                    [((this, ..), 1), ((that, ..), 1)] if this == that => {}
                    _ => panic!("{rows:?} at {line}"),
                }
            }
        }
    }
}

#[tokio::test]
async fn columns_are_added_and_views_replaced_among_shards() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let load = Load::start(&cluster).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let [first, second] = [0, 1].map(|at| Gateway { http: http.clone(), address: cluster.listing().http[at].clone() });
    first.sql(&format!("{}; CREATE MATERIALIZED VIEW echo AS SELECT edition FROM tally", definition(0))).await;

    let is_done = AtomicBool::new(false);
    let changes = async {
        for edition in 1..=3 {
            load.carries_on().await;
            first.sql(&format!("ALTER TABLE scans ADD COLUMN added{edition} text")).await;
            first.sql(&definition(edition)).await;
        }
        is_done.store(true, SeqCst);
    };
    timeout(TIMEOUT, async { tokio::join!(changes, second.read(&is_done), second.subscribe(3)) }).await.unwrap();

    for loses_disks in [false, true] {
        cluster.run("down", &[]).await;
        let workers = cluster.listing().nodes.into_iter().map(|node| node.name.to_string());
        workers.filter(|name| loses_disks && name.starts_with("worker")).for_each(|name| cluster.wipe(&name));
        cluster.run("up", &[]).await;
        load.carries_on().await;
        for view in ["totals", "tally", "echo"] {
            assert_eq!(second.sql(&format!("VERIFY {view}")).await[2], 0, "{view} is wrong");
        }
    }
    load.finish().await;
}

#[tokio::test]
async fn shards_are_measured_for_the_planner_which_also_does_without_them() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let gateway = Gateway { http, address: cluster.listing().http[0].clone() };
    gateway.sql("CREATE TABLE parcels (src int, dst int); CREATE TABLE depots (id int, region int)").await;
    gateway.sql("INSERT INTO depots SELECT i, i % 10 FROM generate_series(1, 50000) i").await;
    gateway.sql("INSERT INTO parcels SELECT i, i * 7 % 50000 FROM generate_series(1, 50000) i").await;
    gateway.sql("SELECT count(*) FROM parcels").await;

    // In the order that is written, the first join has 250 million rows.
    let query = "SELECT count(*) FROM depots a JOIN depots b USING (region) JOIN parcels ON a.id = src AND b.id = dst";
    gateway.sql(&format!("CREATE MATERIALIZED VIEW same_region AS {query}")).await;
    assert_eq!(timeout(TIMEOUT, gateway.sql("TABLE same_region")).await.unwrap()[0], 9999);
    gateway.sql("EXPLAIN ANALYZE same_region").await;

    let nodes = Vec::from_iter(cluster.listing().nodes.into_iter().map(|node| node.name.to_string()));
    cluster.kill(&Vec::from_iter(nodes.iter().map(String::as_str).filter(|name| name.starts_with("worker")))).await;
    gateway.sql("CREATE MATERIALIZED VIEW sources AS SELECT region FROM parcels JOIN depots ON id = src").await;
}
