//! What one request may cost a gateway: the size of a row, the work of decoding, and what strangers can make it hold.

use std::error::Error;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::SinkExt;
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use crate::client::{Client, send};
use crate::intruders::{connect, is_too_large};
use crate::restart::launch_with_postgres;
use crate::roles::{Depot, scan};

async fn copy(client: &tokio_postgres::Client, target: &str, lines: String) -> Result<u64, tokio_postgres::Error> {
    let mut sink = std::pin::pin!(client.copy_in(&format!("COPY {target} FROM STDIN")).await?);
    sink.send(Bytes::from(lines)).await?;
    sink.finish().await
}

#[tokio::test]
async fn the_size_of_one_transaction_and_of_all_that_are_open_follows_the_memory() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, client, postgres) = launch_with_postgres(program, data.path(), &["--memory=256MiB"]).await;
    client.sql("CREATE TABLE t (s text)").await.expect(200);
    let begin = async || {
        let options = format!("postgres://deltaflow@{postgres}");
        let (session, connection) = tokio_postgres::connect(&options, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        session.batch_execute("BEGIN").await.unwrap();
        session
    };
    let lines = |mib: usize| format!("{}\n", "x".repeat((64 << 10) - 8)).repeat(16 * mib);
    let insert = |mib: usize| format!("INSERT INTO t SELECT repeat('x', 65528) FROM generate_series(1, {})", 16 * mib);
    let code = |error: tokio_postgres::Error| error.code().cloned();
    let too_large = Some(SqlState::PROGRAM_LIMIT_EXCEEDED);
    let overloaded = Some(SqlState::INSUFFICIENT_RESOURCES);

    // What could never fit is too large, whether it comes in one statement or in several.
    client.sql(&insert(25)).await.fails(413, "too_large");
    let session = begin().await;
    session.batch_execute(&insert(24)).await.unwrap();
    assert_eq!(copy(&session, "t", lines(15)).await.map_err(code), Err(too_large));

    // Beside the largest transaction only smaller ones have room, until it has ended.
    let largest = begin().await;
    largest.batch_execute(&insert(24)).await.unwrap();
    assert_eq!(begin().await.batch_execute(&insert(24)).await.map_err(code), Err(overloaded.clone()));
    let second = begin().await;
    copy(&second, "t", lines(5)).await.unwrap();
    assert_eq!(copy(&begin().await, "t", lines(15)).await.map_err(code), Err(overloaded));
    client.sql("INSERT INTO t VALUES ('small')").await.expect(200);
    largest.batch_execute("ROLLBACK").await.unwrap();
    second.batch_execute(&format!("{}; COMMIT", insert(19))).await.unwrap();
    let count = second.query_one("SELECT count(*) FROM t", &[]).await.unwrap();
    assert_eq!(count.get::<_, i64>(0), 16 * 24 + 1);
}

#[tokio::test]
async fn a_row_that_is_too_large_is_refused_on_every_way_in_unless_its_table_allows_it() {
    let depot = Depot::open().await;
    let schema =
        "CREATE TABLE usual (a text, b text); CREATE TABLE roomy (a text, b text) WITH (max_row_size = '2 MB');
        INSERT INTO usual VALUES ('a', 'b'); INSERT INTO roomy VALUES ('a', 'b')";
    depot.owner.sql(schema).await.expect(200);
    let admin = connect(&depot, "root", "admin").await;
    // Each value fits alone, and the two together do not.
    let half = "x".repeat(600_000);
    for (table, fits) in [("usual", false), ("roomy", true)] {
        let reply = depot.owner.csv(&format!("{table}?on_error=skip"), &format!("a,b\nc,d\n{half},{half}")).await;
        let refused = reply.expect(if fits { 200 } else { 207 })["refused"][0].clone();
        assert!(fits || refused["row"] == 1 && refused["message"].to_string().contains("max_row_size"), "{refused}");

        for statement in [
            format!("INSERT INTO {table} VALUES ('{half}', '{half}')"),
            format!("INSERT INTO {table} SELECT a || '{half}', b || '{half}' FROM {table} WHERE a = 'a'"),
            format!("UPDATE {table} SET a = '{half}', b = '{half}' WHERE a = 'a'"),
        ] {
            let refusal = admin.batch_execute(&statement).await.err();
            assert!(if fits { refusal.is_none() } else { is_too_large(refusal) }, "{statement:.30}");
        }
        let refusal = copy(&admin, table, format!("{half}\t{half}\n")).await.err();
        assert!(if fits { refusal.is_none() } else { is_too_large(refusal) });
    }
    assert_eq!(depot.owner.rows("SELECT a FROM usual ORDER BY a").await, json!([["a"], ["c"]]));
    depot.owner.sql("CREATE TABLE huge (a text) WITH (max_row_size = '17 MB')").await.fails(400, "invalid_definition");
}

/// A parameter as it goes on the wire, in binary or as text.
#[derive(Debug)]
struct Raw(&'static [u8], bool);

impl ToSql for Raw {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend_from_slice(self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        if self.1 { Format::Binary } else { Format::Text }
    }

    to_sql_checked!();
}

#[tokio::test]
async fn huge_numbers_are_accepted_one_at_a_time_but_not_by_the_hundred() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE TABLE t (n numeric); GRANT INSERT ON t TO scanner").await.expect(200);
    let by_http = depot.client("truck_1", "scanner").await;
    by_http.csv("t", "n\n9e131071").await.expect(200);
    by_http.csv("t", &format!("n\n{}", "9e131071\n".repeat(200))).await.fails(413, "too_large");

    let by_postgres = connect(&depot, "truck_2", "scanner").await;
    copy(&by_postgres, "t", "9e131071\n".into()).await.unwrap();
    assert!(is_too_large(copy(&by_postgres, "t", "9e131071\n".repeat(200)).await.err()));
    for number in [Raw(b"9e131071", false), Raw(b"\0\x01\x7f\xff\0\0\0\0\0\x09", true)] {
        by_postgres.execute("INSERT INTO t VALUES ($1)", &[&number]).await.unwrap();
        let rows = Vec::from_iter((1..=200).map(|n| format!("(${n})"))).join(",");
        let parameters = vec![&number as &(dyn ToSql + Sync); 200];
        assert!(is_too_large(by_postgres.execute(&format!("INSERT INTO t VALUES {rows}"), &parameters).await.err()));
    }
}

/// The status line with which the gateway answers these bytes.
async fn first_line(address: SocketAddr, request: &str) -> String {
    let mut socket = BufReader::new(TcpStream::connect(address).await.unwrap());
    socket.write_all(request.as_bytes()).await.ok();
    let mut line = String::new();
    let reading = tokio::time::timeout(Duration::from_secs(10), socket.read_line(&mut line));
    reading.await.expect("the gateway does not wait for more").ok();
    line
}

#[tokio::test]
async fn a_body_is_not_asked_for_without_the_right_to_send_it() {
    let depot = Depot::open().await;
    let token = depot.issue("wall", "dashboard").await;
    let request = format!(
        "POST /v1/tables/scans/rows HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Type: text/csv\r\n\
         Content-Length: 60000000\r\nExpect: 100-continue\r\n\r\n"
    );
    assert!(first_line(depot.engine.server.http, &request).await.starts_with("HTTP/1.1 403"));
}

#[tokio::test]
async fn a_refusal_is_listed_under_the_token_and_not_under_a_producer_that_it_only_claimed() {
    let depot = Depot::open().await;
    scan(&depot.client("truck_1", "scanner").await, "truck_2").await.fails(403, "forbidden");
    let refusal = depot.owner.get("/v1/input").await.expect(200)["refusals"][0].take();
    assert_eq!([&refusal["token"], &refusal["producer"]], [&json!("truck_1"), &json!(null)]);
}

#[tokio::test]
async fn headers_have_room_for_a_long_list_of_views_and_little_more() {
    let depot = Depot::open().await;
    depot.owner.subscribe(&format!("views={}", ["by_hub"; 8700].join(","))).await.next().await;
    let endless = format!("GET / HTTP/1.1\r\nX: {}", "x".repeat(150_000));
    // The connection may be reset before the answer is read.
    let answer = first_line(depot.engine.server.http, &endless).await;
    assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 431"), "{answer}");
}

/// Starts the real program with a token, and returns its address and the rest of its log.
async fn serve_locked(
    mut command: Command,
    data: &TempDir,
) -> (tokio::process::Child, SocketAddr, tokio::task::JoinHandle<String>) {
    command.args(["serve", "--http=127.0.0.1:0", "--pg=127.0.0.1:0", "--workers=1", "--data"]).arg(data.path());
    let mut child = command.env("DELTAFLOW_TOKEN", "sesame").stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut log = BufReader::new(child.stderr.take().unwrap());
    let mut text = String::new();
    let address = loop {
        text.clear();
        assert!(log.read_line(&mut text).await.unwrap() > 0, "it says where it listens before it exits");
        if let Some(address) = text.split_whitespace().find_map(|word| word.strip_prefix("http=")) {
            break address.parse().unwrap();
        }
    };
    (child, address, tokio::spawn(async move { log.read_to_string(&mut text).await.map(|_| text).unwrap() }))
}

#[tokio::test]
async fn silent_strangers_make_way_for_a_client_with_a_token() {
    let data = TempDir::new().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_deltaflow")]);
    let (_child, address, _log) = serve_locked(command, &data).await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(address).await.unwrap());
    }
    send(Client::new(address).bearing("sesame").request(reqwest::Method::GET, "/v1/head")).await.expect(200);
    // There are places for 48. Without that limit, the oldest would be kept for 15 s.
    let read = tokio::time::timeout(Duration::from_secs(5), strangers[0].read_u8()).await;
    assert!(read.expect("the oldest has been closed").is_err());
}

#[tokio::test]
async fn the_most_detailed_log_has_no_values_from_sql() {
    let data = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.env("DELTAFLOW_LOG", "trace");
    let (mut child, address, log) = serve_locked(command, &data).await;
    let script = "CREATE TABLE t (note text); INSERT INTO t VALUES ('confidential')";
    Client::new(address).bearing("sesame").sql(script).await.expect(200);
    child.kill().await.unwrap();
    assert!(!log.await.unwrap().contains("confidential"));
}
