//! Initial snapshots and updates that are too large for one message, and subscribers that read them slowly.

use std::collections::BTreeMap;

use deltaflow_tests::wait_while;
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

pub(crate) fn peak_resident_bytes(child: &Child) -> usize {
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
async fn an_opening_that_shares_runs_with_an_earlier_one_has_the_content_of_its_own_time() {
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
    // Readers share the rows of a view, unless it has an order of its own into which each must sort them.
    depot.owner.sql(&format!("{WIDE} ORDER BY a DESC; GRANT SELECT ON wide TO dashboard")).await.expect(200);
    depot.owner.sql(&fill()).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let mut unread = Vec::new();
    for _ in 0..12 {
        unread.push(wall.request(reqwest::Method::GET, "/v1/views/wide").send().await.unwrap());
    }
    assert_eq!([unread[0].status(), unread[11].status()], [200, 429]);
    assert_eq!(depot.client("desk", "dashboard").await.get("/v1/views/wide").await.status, 200);
    drop(unread);
    wait_while!(wall.get("/v1/views/wide").await.status == 429);
}

#[tokio::test]
async fn a_view_larger_than_memory_is_read_in_its_order_followed_and_verified_across_a_restart() {
    const COUNT: i64 = 200_000;
    let data = TempDir::new().unwrap();
    let start = || {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" "$@" --memory=8MiB"#, env!("CARGO_BIN_EXE_deltaflow")]);
        launch(command, data.path())
    };
    let (mut child, client) = start().await;
    // Each visible row stands for two rows, which differ in the hidden column that the order needs.
    let script = format!(
        "CREATE TABLE t (a bigint); CREATE TABLE shift (id int PRIMARY KEY, amount bigint);
         INSERT INTO t SELECT generate_series(0, {COUNT} - 1); INSERT INTO shift VALUES (1, 0)"
    );
    client.sql(&script).await.expect(200);
    let view = "SELECT a / 2 + amount AS half, md5((a / 2)::text) FROM t, shift ORDER BY a DESC";
    client.sql(&format!("CREATE MATERIALIZED VIEW large AS {view}")).await.expect(200);
    let mut subscriber = client.subscribe("views=large").await;
    assert!(copies(&subscriber.next().await).into_iter().eq((0..COUNT / 2).map(|half| (half, 2))));

    client.sql(&format!("UPDATE shift SET amount = {COUNT}")).await.expect(200);
    let moved = (0..COUNT / 2).map(|half| (half, -2)).chain((0..COUNT / 2).map(|half| (half + COUNT, 2)));
    assert!(copies(&next_changes(&mut subscriber).await).into_iter().eq(moved));

    child.kill().await.unwrap();
    let (_child, client) = start().await;
    let answer = client.get("/v1/views/large").await.expect(200);
    let halves = answer["rows"].as_array().unwrap().iter().map(|row| row[0].as_i64().unwrap());
    assert!(halves.eq((0..COUNT).rev().map(|a| a / 2 + COUNT)));
    let verdict = client.sql("VERIFY large").await.expect(200);
    assert_eq!([&verdict["rows"][0][1], &verdict["rows"][0][2]], [&json!(COUNT), &json!(0)]);
}
