//! More producers than the server may have open files, and more slow readers than it has memory for.

use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::process::Command;

use crate::client::send;
use crate::restart::{launch, launch_with};

#[tokio::test]
async fn producers_take_turns_when_there_are_not_enough_connections_for_all() {
    let data = TempDir::new().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_deltaflow")]);
    let (_child, client) = launch(command, data.path()).await;
    client.sql("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await.expect(200);

    let batches = (0..600).map(|sequence| send(client.numbered_csv("t", "n\n1", sequence)));
    futures::future::join_all(batches).await.iter().for_each(|reply| drop(reply.expect(200)));
    assert_eq!(client.get("/v1/views/v").await.expect(200)["rows"], json!([[600]]));
}

#[tokio::test]
async fn readers_that_stop_reading_are_counted_and_those_beyond_the_budget_are_refused() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    let view = "SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n";
    client.sql(&format!("CREATE MATERIALIZED VIEW v AS {view}")).await.expect(200);
    client.sql("SELECT count(*) FROM v").await.expect(200);
    let is_refused = async |path: &str, stalled: &mut Vec<_>| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(client.address).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        stalled.push(stream);
        status.ends_with(b"429")
    };

    let mut stalled = Vec::new();
    while !is_refused("/v1/subscribe?views=v", &mut stalled).await || !is_refused("/v1/views/v", &mut stalled).await {
        assert!(stalled.len() < 500, "no reader was refused");
    }
    assert!(stalled.len() > 20, "only {} readers were let in", stalled.len());
    // There is room again once the readers have gone.
    stalled.clear();
    while is_refused("/v1/subscribe?views=v", &mut Vec::new()).await {}
}

#[tokio::test]
async fn unread_answers_of_sql_are_counted_but_one_that_has_committed_is_never_refused() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = launch_with(command, data.path(), &["--memory=256MiB"]).await;
    client.sql("CREATE TABLE t (s text); CREATE MATERIALIZED VIEW v AS SELECT * FROM t").await.expect(200);
    // Each reader holds some of these wide rows, so that a few readers fill the room.
    let rows = String::from_iter(('a'..='p').map(|letter| letter.to_string().repeat(1_000_000) + "\n"));
    client.csv("t", &format!("s\n{rows}")).await.expect(200);
    client.sql("SELECT count(*) FROM v").await.expect(200);
    let query = "SELECT * FROM v";
    let request = format!("POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{query}", query.len());

    let mut stalled = Vec::new();
    let mut status = [0; 12];
    while !status.ends_with(b"429") {
        assert!(stalled.len() < 60, "no reader was refused");
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(client.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut status).await.unwrap();
        stalled.push(stream);
    }
    assert!(stalled.len() > 2, "only {} readers were let in", stalled.len());
    client
        .sql("INSERT INTO t SELECT repeat(md5(n::text), 30) FROM generate_series(1, 2000) n RETURNING s")
        .await
        .expect(200);
    // A query commits the statements before it, which a client that was refused would send again.
    client.sql("INSERT INTO t VALUES ('once'); SELECT * FROM v").await.expect(200);
}
