//! What a node has to check its machine's clock against.

use std::fs::File;
use std::time::{Duration, SystemTime};

use deltaflow_log::{Clock, SystemClock};
use deltaflow_quorum::Witness;

use crate::engine::Sql;
use crate::rig::Cluster;

#[tokio::test]
async fn a_witness_measures_a_leap_from_its_last_tick_whatever_time_its_files_have() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    // With one witness down, both the others hold every tick.
    cluster.kill(&["store-2"]).await;
    let stamp =
        Sql::at(cluster.listing().http).run("CREATE TABLE IF NOT EXISTS t (id int); INSERT INTO t VALUES (1)").await;
    cluster.kill(&["store-0"]).await;

    let folder = cluster.node("store-0").data.join(deltaflow_launcher::WITNESS_FOLDER);
    File::open(folder.join("ledger")).unwrap().set_modified(SystemTime::now() + Duration::from_hours(24)).unwrap();
    let time = Witness::last_time_in(&folder).unwrap();
    let within_the_hour = SystemClock.now().unwrap().saturating_add(Duration::from_hours(1));
    assert!(stamp <= time.0 && time < within_the_hour, "{time:?}");
}
