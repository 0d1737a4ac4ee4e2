//! Sends `pgbench`'s transactions through a cluster and back into PostgreSQL, while both sides are made to fail.
//!
//! Each transaction adds one amount to an account, a teller and a branch, and records it in a table without a key. So
//! the four sums are equal unless a transaction is split, and the history has too many or too few rows if one is
//! doubled or lost. A subscriber checks the sums at every complete time, and a reader checks them across the sink's
//! tables.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use deltaflow_client::ViewSubscription;
use deltaflow_tests::postgres::programs;
use rustix::process::Signal;
use serde_json::Value;
use tokio::process::Command;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{Database, connect, text_rows};
use crate::engine::{Sql, until};
use crate::rig::Cluster;

const VIEWS: &str = "
    CREATE MATERIALIZED VIEW sums AS SELECT
        (SELECT sum(abalance) FROM pgbench_accounts) AS accounts, (SELECT sum(tbalance) FROM pgbench_tellers) AS tellers,
        (SELECT sum(bbalance) FROM pgbench_branches) AS branches, coalesce(sum(delta), 0) AS history, count(*) AS transactions
        FROM pgbench_history;
    CREATE MATERIALIZED VIEW accounts AS SELECT aid, abalance FROM pgbench_accounts WHERE abalance <> 0;
    CREATE MATERIALIZED VIEW tellers AS SELECT tid, count(*) AS served, sum(delta) AS total FROM pgbench_history GROUP BY tid";
/// Whether the sink's tables agree with each other. One statement reads them all in one snapshot.
const TABLES_AGREE: &str = "
    SELECT count(*) = 1 AND bool_and(accounts = (SELECT coalesce(sum(abalance), 0) FROM live.accounts)
        AND (history, transactions) = (SELECT coalesce(sum(total), 0), coalesce(sum(served), 0) FROM live.tellers))
    FROM live.sums";
const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

/// What the tasks beside the test share with it.
#[derive(Default)]
struct Shared {
    should_stop: AtomicBool,
    /// How many transactions the subscriber has seen counted.
    counted: AtomicU64,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_transaction_counts_once_and_whole_whatever_is_killed() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let mut database = Database::start().await;
    let port = database.ports.first;
    let sql = Sql::at(cluster.listing().http);
    assert!(pgbench(port, "--initialize").status().await.unwrap().success());
    let publication =
        "CREATE PUBLICATION erp FOR TABLE pgbench_accounts, pgbench_tellers, pgbench_branches, pgbench_history";
    database.run(&format!("CREATE SCHEMA live; {publication}")).await;

    // The snapshot is taken while transactions commit.
    let shared = Arc::new(Shared::default());
    let writer = tokio::spawn(write(port, shared.clone()));
    sql.run(&database.source()).await;
    sql.shows("erp", |line| line["status"] == "running").await;
    sql.run(VIEWS).await;
    let sink = format!(
        "CREATE SINK boards FROM sums, accounts, tellers INTO POSTGRES ({}, schema = 'live')",
        database.options()
    );
    sql.has_delivered("boards", sql.run(&sink).await).await;
    let subscriber = tokio::spawn(check_every_time(ViewSubscription::new(sql.0.clone(), "sums"), shared.clone()));
    let reader = tokio::spawn(check_tables(port, shared.clone()));

    // Each gateway is struck in turn, so that from the second time on it is the one that runs both connectors.
    for (number, signal) in [(0, Signal::KILL), (1, Signal::STOP), (0, Signal::KILL)] {
        match signal {
            Signal::KILL => cluster.kill(&[GATEWAYS[number]]).await,
            _ => cluster.signal(GATEWAYS[number], signal),
        }
        carries_on(&database).await;
        if signal == Signal::STOP {
            cluster.signal(GATEWAYS[number], Signal::CONT);
        }
        cluster.start(GATEWAYS[number]).await;
    }
    block_in_place(|| database.server.crash_and_restart());
    carries_on(&database).await;

    // While the log stands still, the source goes on receiving transactions, which it must not confirm. PostgreSQL
    // stays up, because a crash makes it forget recent confirmations.
    let sequencers = ["sequencer-0", "sequencer-1"];
    sequencers.iter().for_each(|sequencer| cluster.signal(sequencer, Signal::STOP));
    sleep(Duration::from_millis(2500)).await;
    cluster.kill(&[GATEWAYS, sequencers].concat()).await;
    cluster.run("up", &[]).await;
    carries_on(&database).await;

    let everyone = Vec::from_iter(cluster.listing().nodes.iter().map(|node| node.name.to_string()));
    cluster.kill(&Vec::from_iter(everyone.iter().map(String::as_str))).await;
    block_in_place(|| database.server.crash_and_restart());
    cluster.run("up", &[]).await;
    carries_on(&database).await;

    shared.should_stop.store(true, SeqCst);
    writer.await.unwrap();
    reader.await.unwrap();
    database.is_replicated(&sql, "pgbench_history", "tid aid delta mtime").await;
    database.is_replicated(&sql, "pgbench_accounts", "aid abalance").await;
    database.is_delivered(&sql, "sums", "accounts tellers branches history transactions").await;
    database.is_delivered(&sql, "accounts", "aid abalance").await;
    database.is_delivered(&sql, "tellers", "tid served total").await;
    let committed = count(&database, "SELECT count(*) FROM pgbench_history").await;
    let has_ended = async || (subscriber.is_finished() || shared.counted.load(SeqCst) == committed).then_some(());
    until("the subscriber has caught up", has_ended).await;
    subscriber.abort();
    assert!(subscriber.await.unwrap_err().is_cancelled(), "the subscriber saw something wrong");
    let line = sql.shows("erp", |line| line["status"] == "running").await;
    assert!(line["offsets"]["slot"].as_str().unwrap().ends_with("_1"), "a fault made the source take another snapshot");
    println!("{committed} transactions");
}

/// Waits until more transactions have committed, and the sink's tables count them.
async fn carries_on(database: &Database) {
    let committed = count(database, "SELECT count(*) FROM pgbench_history").await;
    let is_delivered =
        async || (count(database, "SELECT transactions FROM live.sums").await > committed + 100).then_some(());
    until("later transactions are delivered", is_delivered).await;
}

async fn count(database: &Database, query: &str) -> u64 {
    database.rows(query).await[0][0].as_str().unwrap().parse().unwrap()
}

fn pgbench(port: u16, flags: &str) -> Command {
    let mut command = Command::new(programs().join("pgbench"));
    command.args(flags.split(' ')).arg(format!("postgres://erp@127.0.0.1:{port}/erp"));
    command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
    command
}

/// Runs `pgbench` until it is told to stop, and starts it again whenever it ends or loses the server.
async fn write(port: u16, shared: Arc<Shared>) {
    while !shared.should_stop.load(SeqCst) {
        if !pgbench(port, "--no-vacuum --client=4 --rate=1000 --time=1").status().await.unwrap().success() {
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Checks each row that the view `sums` ever has.
async fn check_every_time(mut subscription: ViewSubscription, shared: Arc<Shared>) {
    loop {
        for changes in subscription.next().await.unwrap().changes {
            let rows = changes.rows::<[i64; 5]>().unwrap();
            let added = Vec::from_iter(rows.iter().filter(|(diff, _)| *diff > 0));
            let [&(1, [accounts, tellers, branches, history, transactions])] = added[..] else { panic!("{rows:?}") };
            assert_eq!([accounts, tellers, branches], [history; 3], "a transaction was split");
            assert!(shared.counted.swap(transactions as u64, SeqCst) <= transactions as u64, "the view went back");
        }
    }
}

/// Checks the sink's tables over and over, until it is told to stop.
async fn check_tables(port: u16, shared: Arc<Shared>) {
    let mut checks = 0;
    while !shared.should_stop.load(SeqCst) {
        if let Ok(client) = connect(port, "erp").await
            && let Ok(verdict) = text_rows(&client, TABLES_AGREE).await
        {
            assert_eq!(verdict[0][0], Value::from("t"), "the sink's tables are at different times");
            checks += 1;
        }
        sleep(Duration::from_millis(20)).await;
    }
    assert!(checks > 0, "the sink's tables were never read");
}
