//! More producers than the server may have open files, and more slow readers than it has memory for.

use std::net::SocketAddr;
use std::time::Duration;

use deltaflow_tests::wait_while;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::Command;
use tokio_util::task::AbortOnDropHandle;

use crate::client::send;
use crate::restart::{launch, launch_with, launch_with_postgres};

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
        stalled.push(keep_open(stream));
        status.ends_with(b"429")
    };

    let mut stalled = Vec::new();
    while !is_refused("/v1/subscribe?views=v", &mut stalled).await || !is_refused("/v1/views/v", &mut stalled).await {
        assert!(stalled.len() < 500, "no reader was refused");
    }
    assert!(stalled.len() > 20, "only {} readers were let in", stalled.len());
    // There is room again once the readers have gone.
    stalled.clear();
    wait_while!(is_refused("/v1/subscribe?views=v", &mut Vec::new()).await);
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
        stalled.push(keep_open(stream));
    }
    assert!(stalled.len() > 2, "only {} readers were let in", stalled.len());
    client
        .sql("INSERT INTO t SELECT repeat(md5(n::text), 30) FROM generate_series(1, 2000) n RETURNING s")
        .await
        .expect(200);
    // A query commits the statements before it, which a client that was refused would send again.
    client.sql("INSERT INTO t VALUES ('once'); SELECT * FROM v").await.expect(200);
}

/// Reads a few kilobytes a second until dropped, which frees none of the server's memory. The server closes a connection that
/// has read nothing for half a minute, and a loaded machine can take longer than that to fill the readers' room.
fn keep_open(mut stream: TcpStream) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok(1..) = stream.read(&mut [0; 8192]).await {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }))
}

/// Sends a request on a new connection that reads next to nothing, and returns the connection with the head of the response.
async fn stalled_request(address: SocketAddr, line: &str, body: &str) -> (TcpStream, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let request = format!("{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    (stream, head)
}

#[tokio::test]
async fn a_write_whose_answer_has_no_room_is_refused_before_it_commits() {
    let data = TempDir::new().unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    // Readers have 64 MiB under this budget too, and input is never held back for it.
    let (_child, client) = launch_with(command, data.path(), &["--memory=200MiB"]).await;
    client.sql("CREATE TABLE t (n int)").await.expect(200);
    let write =
        |rows| format!("INSERT INTO t SELECT generate_series(1, {rows}) RETURNING repeat(n::text || ' ', 20000)");
    client.sql(&write(1_000)).await.fails(413, "too_large");

    let (stalled, head) = stalled_request(client.address, "POST /v1/sql", &write(840)).await;
    let _stalled = keep_open(stalled);
    assert!(head.starts_with("HTTP/1.1 200"), "{head}");
    client.sql(&write(60)).await.fails(429, "overloaded");
    let script =
        "INSERT INTO t VALUES (0); COMMIT; SELECT string_agg(repeat('x', 100000) || n, '') FROM t WHERE n < 30";
    let failure = client.sql(script).await.fails(503, "unavailable");
    assert!(failure.to_string().contains("have been committed"), "{failure}");
    let failure =
        client.sql(&format!("INSERT INTO t VALUES (0); COMMIT; {}", write(60))).await.fails(503, "unavailable");
    assert!(failure.to_string().contains("have been committed"), "{failure}");
    assert_eq!(client.rows("SELECT count(*) FROM t").await, json!([[842]]));
}

#[tokio::test]
async fn connections_stay_open_only_while_they_fit_in_the_budget_and_requests_are_answered_all_the_same() {
    let data = TempDir::new().unwrap();
    let open_files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files }).unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client, postgres) = launch_with_postgres(command, data.path(), &["--memory=256MiB"]).await;
    client.sql("CREATE MATERIALIZED VIEW v AS SELECT 1").await.expect(200);

    // A long address leaves its connection with a large buffer, so that a few hundred fill the room.
    let padding = "&".repeat(40_000);
    let mut idle = Vec::new();
    loop {
        let (stream, head) = stalled_request(client.address, &format!("GET /v1/head?{padding}"), "").await;
        assert!(head.starts_with("HTTP/1.1 200"), "{head}");
        if head.contains("connection: close") {
            break;
        }
        idle.push(stream);
        assert!(idle.len() < 800, "every connection was kept open");
    }

    let address = format!("host=127.0.0.1 port={} user=deltaflow", postgres.port());
    let connect = async || tokio_postgres::connect(&address, tokio_postgres::NoTls).await;
    let mut sessions = Vec::new();
    let refusal = loop {
        match connect().await {
            Ok(session) => sessions.push(session),
            Err(refusal) => break refusal,
        }
        assert!(sessions.len() < 300, "no session was refused");
    };
    assert!(sessions.len() > 200, "idle HTTP connections left room for only {} sessions", sessions.len());
    assert_eq!(refusal.code().unwrap().code(), "53000");
    let (_, head) = stalled_request(client.address, &format!("GET /v1/subscribe?views=v{padding}"), "").await;
    assert!(head.starts_with("HTTP/1.1 429"), "{head}");
    assert_eq!(client.rows("SELECT * FROM v").await, json!([[1]]));

    sessions.clear();
    wait_while!(connect().await.is_err());
}

#[tokio::test]
async fn one_tokens_subscriptions_leave_room_for_other_tokens_and_all_leave_room_for_an_administrator() {
    let data = TempDir::new().unwrap();
    let open_files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files }).unwrap();
    let command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let flags = ["--memory=256MiB", "--token=sesame"];
    let (_child, client, postgres) = launch_with_postgres(command, data.path(), &flags).await;
    let owner = client.bearing("sesame");
    let site =
        "CREATE MATERIALIZED VIEW v AS SELECT 1; CREATE ROLE site CONNECTION LIMIT 20000; GRANT SELECT ON v TO site";
    owner.sql(site).await.expect(200);

    // A long address leaves its connection with a large buffer, so that a few hundred fill the room.
    let path = format!("/v1/subscribe?views=v{}", "&".repeat(40_000));
    let mut subscriptions = Vec::new();
    for number in 0.. {
        let rows = owner.rows(&format!("CREATE TOKEN page_{number} FOR ROLE site")).await;
        let page = client.bearing(rows[0][1].as_str().unwrap());
        let before = subscriptions.len();
        loop {
            let response = page.request(Method::GET, &path).send().await.unwrap();
            if response.status() == 429 {
                break;
            }
            subscriptions.push(response.error_for_status().unwrap());
        }
        if subscriptions.len() == before {
            assert!(number > 3, "{number} tokens kept out the next");
            break;
        }
    }
    assert_eq!(owner.request(Method::GET, &path).send().await.unwrap().status(), 200);
    let address = format!("postgres://deltaflow:sesame@{postgres}");
    tokio_postgres::connect(&address, tokio_postgres::NoTls).await.map(drop).unwrap();
}
