//! `kill -9` of the real program, while batches are on their way.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::client::{Client, send, try_send};

const BATCHES_PER_LIFE: u64 = 40;

/// Dropping the child kills it.
async fn serve(data: &Path) -> (Child, Client) {
    launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data).await
}

/// `command` runs the program with whatever arguments it is given.
pub(crate) async fn launch(command: Command, data: &Path) -> (Child, Client) {
    launch_with(command, data, &[]).await
}

pub(crate) async fn launch_with(command: Command, data: &Path, flags: &[&str]) -> (Child, Client) {
    let (child, client, _) = launch_with_postgres(command, data, flags).await;
    (child, client)
}

/// Starts a server with a budget of `memory`. In this process, that budget would count the memory of the other tests.
pub(crate) async fn launch_within(data: &Path, memory: &str) -> (Child, Client) {
    launch_with(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data, &["--memory", memory]).await
}

/// Also returns the address of the PostgreSQL protocol.
pub(crate) async fn launch_with_postgres(
    mut command: Command,
    data: &Path,
    flags: &[&str],
) -> (Child, Client, SocketAddr) {
    command.args(["serve", "--http=127.0.0.1:0", "--pg=127.0.0.1:0", "--workers=2", "--data"]).arg(data).args(flags);
    command.env_remove("DELTAFLOW_TOKEN").env_remove("DELTAFLOW_LOG");
    // Some tests give a small budget, so that state spills or a share of memory fills after little input.
    command.env("DELTAFLOW_ALLOW_SMALL_MEMORY", "1");
    let mut child = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut log = BufReader::new(child.stderr.take().unwrap()).lines();
    let (http, postgres) = loop {
        let line = log.next_line().await.unwrap().expect("it says where it listens before it exits");
        eprintln!("{line}");
        let address = |name| line.split(' ').find_map(|word| word.strip_prefix(name)?.parse::<SocketAddr>().ok());
        if let Some(http) = address("http=") {
            break (http, address("pg=").unwrap());
        }
    };
    tokio::spawn(async move {
        while let Ok(Some(line)) = log.next_line().await {
            eprintln!("{line}");
        }
    });
    (child, Client::new(http), postgres)
}

#[tokio::test]
async fn a_killed_server_loses_nothing_repeats_nothing_and_never_goes_back() {
    // On a disk, syncs take long enough for a kill to fall between a write and its answer.
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (mut child, mut client) = serve(data.path()).await;
    let schema = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT count(*), count(DISTINCT n) AS d FROM t";
    client.sql(schema).await.expect(200);

    for life in 0..3 {
        let declared = client.get("/v1/views/v").await.time();
        let sequences = life * BATCHES_PER_LIFE..(life + 1) * BATCHES_PER_LIFE;
        let batch = |client: &Client, sequence| client.numbered_csv("t", &format!("n\n{sequence}"), sequence);
        let mut attempts = Vec::new();
        for sequence in sequences.clone() {
            attempts.push(tokio::spawn(try_send(batch(&client, sequence))));
            tokio::time::sleep(std::time::Duration::from_millis(3)).await;
        }
        child.kill().await.unwrap();
        let attempts = futures::future::join_all(attempts).await;
        (child, client) = serve(data.path()).await;

        let mut latest = client.get("/v1/views/v").await.time();
        assert!(latest >= declared);
        for (sequence, attempt) in sequences.clone().zip(attempts) {
            let resent = send(batch(&client, sequence)).await;
            if let Some(first) = attempt.unwrap().ok().filter(|reply| reply.status == 200) {
                assert_eq!((resent.time(), &resent.expect(200)["duplicate"]), (first.time(), &json!(true)));
            }
            latest = latest.max(resent.time());
        }
        let total = json!([sequences.end, sequences.end]);
        assert_eq!(client.get("/v1/views/v").await.expect(200)["rows"], json!([total]));
        let changes = client.subscribe(&format!("views=v&after={declared}")).await.changes_through(latest).await;
        assert_eq!(changes[0]["changes"][0], json!([-1, [sequences.start, sequences.start]]));
        assert_eq!(changes.as_array().unwrap().last().unwrap()["changes"][1], json!([1, total]));
    }
}

#[tokio::test]
async fn a_script_with_an_identity_commits_once_although_its_gateway_forgets_it() {
    let data = TempDir::new().unwrap();
    let run = |client: &Client, once: &str| {
        send(client.request(reqwest::Method::POST, &format!("/v1/sql?once={once}")).body("INSERT INTO t VALUES (1)"))
    };
    let (mut child, client) = serve(data.path()).await;
    client.sql("CREATE TABLE t (n int)").await.expect(200);
    run(&client, "tab-1").await.expect(200);
    run(&client, "tab-1").await.fails(409, "already_applied");
    run(&client, "tab").await.fails(400, "bad_request");
    child.kill().await.unwrap();

    let (_child, client) = serve(data.path()).await;
    run(&client, "tab-1").await.fails(409, "already_applied");
    run(&client, "tab-2").await.expect(200);
    assert_eq!(client.rows("SELECT count(*) FROM t").await, json!([[2]]));
}

#[tokio::test]
async fn a_script_with_an_identity_that_has_committed_nothing_is_not_run_again() {
    let data = TempDir::new().unwrap();
    let run = |client: &Client, number: usize| {
        let script = ["INSERT INTO t VALUES (2)", "TRUNCATE t", "DELETE FROM t WHERE n = 1"][number];
        send(client.request(reqwest::Method::POST, &format!("/v1/sql?once=tab-{number}")).body(script))
    };
    let (mut child, client) = serve(data.path()).await;
    run(&client, 0).await.fails(400, "undefined_table");
    run(&client, 1).await.fails(400, "undefined_table");
    client.sql("CREATE TABLE t (n int)").await.expect(200);
    run(&client, 0).await.fails(409, "already_applied");
    run(&client, 2).await.expect(200);
    client.sql("INSERT INTO t VALUES (1)").await.expect(200);
    child.kill().await.unwrap();

    let (_child, client) = serve(data.path()).await;
    for number in 0..3 {
        run(&client, number).await.fails(409, "already_applied");
    }
    assert_eq!(client.rows("TABLE t").await, json!([[1]]));
}
