//! Initial snapshots and updates that are too large for one message, and subscribers that read them slowly.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::Lines;
use crate::intruders::connect;
use crate::restart::launch;
use crate::roles::Depot;

/// Far more than the buffers of a socket hold, so that a subscriber who does not read is left in the middle of it.
const ROWS: usize = 100_000;
const WIDE: &str = "CREATE TABLE t (a bigint, b text); CREATE MATERIALIZED VIEW wide AS SELECT * FROM t";

fn fill() -> String {
    format!("INSERT INTO t SELECT g, repeat(md5(g::text), 10) FROM generate_series(1, {ROWS}) g")
}

fn peak_resident_bytes(child: &Child) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", child.id().unwrap())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

/// The copies of each `a` in a line of changes, in which no row may come twice.
fn copies(line: &Value) -> BTreeMap<i64, i64> {
    let changes = line["changes"].as_array().unwrap();
    let copies = BTreeMap::from_iter(changes.iter().map(|it| (it[1][0].as_i64().unwrap(), it[0].as_i64().unwrap())));
    assert_eq!(copies.len(), changes.len());
    copies
}

async fn next_changes(lines: &mut Lines) -> Value {
    loop {
        let line = lines.next().await;
        if line["complete"].is_null() {
            return line;
        }
    }
}

#[tokio::test]
async fn a_hundred_slow_subscribers_share_a_large_opening_and_a_large_update() {
    let data = TempDir::new().unwrap();
    let (child, client) = launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path()).await;
    client.sql(WIDE).await.expect(200);
    let mut subscribers = Vec::new();
    for _ in 0..50 {
        subscribers.push(client.subscribe("views=wide").await);
    }
    client.sql(&fill()).await.expect(200);
    for n in 1..=50 {
        // Each opens at another time, with other content.
        client.csv("t", &format!("a\n-{n}")).await.expect(200);
        subscribers.push(client.subscribe("views=wide").await);
    }
    assert_eq!(copies(&subscribers[99].next().await).len(), ROWS + 50);
    subscribers[0].next().await;
    assert_eq!(copies(&next_changes(&mut subscribers[0]).await).len(), ROWS);
    // The view is 33 MB as JSON, so a copy for each subscriber would come to 3.3 GB.
    let peak_bytes = peak_resident_bytes(&child);
    println!("peak: {} MB", peak_bytes / 1_000_000);
    assert!(peak_bytes < 1_500_000_000);
}

#[tokio::test]
async fn an_opening_that_shares_an_earlier_snapshot_has_the_content_of_its_own_time() {
    let depot = Depot::open().await;
    depot.owner.sql(&format!("{WIDE}; GRANT SELECT ON wide TO dashboard")).await.expect(200);
    depot.owner.sql(&fill()).await.expect(200);
    let mut earlier = depot.client("wall", "dashboard").await.subscribe("views=wide").await;
    depot.owner.get("/v1/views/wide").await.expect(200);

    let changes = "INSERT INTO t SELECT * FROM t WHERE a = 70000; DELETE FROM t WHERE a <= 200 OR a % 1000 = 1;
        INSERT INTO t VALUES (0, 'new')";
    depot.owner.sql(changes).await.expect(200);
    let kept = (201..=ROWS as i64).filter(|a| a % 1000 != 1).chain([0]);
    let expected = BTreeMap::from_iter(kept.map(|a| (a, if a == 70_000 { 2 } else { 1 })));
    assert!(copies(&depot.owner.subscribe("views=wide").await.next().await) == expected);

    let by_postgres = connect(&depot, "desk", "dashboard").await;
    let rows = by_postgres.query_raw("SUBSCRIBE wide", [0; 0]).await.unwrap();
    let opening = rows.try_take_while(|row| std::future::ready(Ok(!row.get::<_, bool>("complete"))));
    let opening: Vec<(i64, i64)> = opening.map_ok(|row| (row.get("a"), row.get("diff"))).try_collect().await.unwrap();
    assert!(opening.len() == expected.len() && BTreeMap::from_iter(opening) == expected);

    // An error in the middle of an opening closes the line first, and no time is declared complete.
    depot.owner.sql("REVOKE SELECT ON wide FROM dashboard").await.expect(200);
    assert!(copies(&earlier.next().await).len() < ROWS);
    assert_eq!(earlier.next().await["error"]["code"], json!("forbidden"));
}

#[tokio::test]
async fn one_token_cannot_hold_a_copy_of_a_view_on_each_of_its_connections() {
    let depot = Depot::open().await;
    depot.owner.sql(&format!("{WIDE}; GRANT SELECT ON wide TO dashboard")).await.expect(200);
    depot.owner.sql(&fill()).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let mut unread = Vec::new();
    for _ in 0..12 {
        unread.push(wall.request(reqwest::Method::GET, "/v1/views/wide").send().await.unwrap());
    }
    assert_eq!([unread[0].status(), unread[11].status()], [200, 429]);
    assert_eq!(depot.client("desk", "dashboard").await.get("/v1/views/wide").await.status, 200);
    drop(unread);
    while wall.get("/v1/views/wide").await.status == 429 {}
}
