//! Runs `testing/program/drivers/tpcds.py` on a cluster of two shards. `./test --tpcds` installs what it needs.

use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::tools;
use tokio::process::Command;

use crate::rig::{Cluster, Ports};

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/drivers/tpcds.py");

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes minutes, and ./test --tpcds runs it"]
async fn every_query_stands_as_a_view_and_stays_right() {
    let cluster = Cluster::up("--nodes 14 --shards 2", &[]).await;
    let ports = Ports::reserve();
    let _postgres = tokio::task::block_in_place(|| Postgres::serve(ports.first, "deltaflow"));
    let urls = [cluster.listing().pg[0].clone(), format!("127.0.0.1:{}", ports.first)];
    let mut python = Command::new(tools::folder().join("tpcds/bin/python"));
    python.arg(PROGRAM).args(urls.map(|address| format!("postgresql://deltaflow@{address}/deltaflow")));
    assert!(python.kill_on_drop(true).status().await.unwrap().success());
}
