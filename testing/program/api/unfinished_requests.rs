//! Requests that stop before their end, and what they may take from a small budget and from other clients.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::select_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;
use tokio_postgres::NoTls;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::restart::launch_with_postgres;

async fn launch_small(data: &TempDir, flags: &[&str]) -> (Child, Client, SocketAddr) {
    let open_files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files }).unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    // Requests have the same room as under 256 MiB, and input is never held back for this budget.
    launch_with_postgres(program, data.path(), &[&["--memory=200MiB"], flags].concat()).await
}

/// Creates the table `t`, and returns two tokens that may insert into it.
async fn two_scanners(owner: &Client) -> [String; 2] {
    let schema = "CREATE TABLE t (n int); CREATE ROLE scanner CONNECTION LIMIT 20000; GRANT INSERT ON t TO scanner";
    let tokens = owner.rows(&format!("{schema}; CREATE TOKEN thief, truck FOR ROLE scanner")).await;
    [0, 1].map(|row| tokens[row][1].as_str().unwrap().to_owned())
}

/// Reads the head of a response, and returns its status.
async fn status(stream: &mut TcpStream) -> u16 {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    head.split(' ').nth(1).unwrap().parse().unwrap()
}

/// The first line and some headers of a batch that is sent in chunks.
fn batch_head(token: &str) -> String {
    let head = "POST /v1/tables/t/rows HTTP/1.1\r\nContent-Type: text/csv\r\nTransfer-Encoding: chunked";
    format!("{head}\r\nAuthorization: Bearer {token}\r\n")
}

fn chunk(text: &str) -> Vec<u8> {
    format!("{:x}\r\n{text}\r\n", text.len()).into()
}

/// Sends `text` as the start of a body, ends the body once told to `finish`, and returns the response's status. A gateway
/// gives up a body that has been silent for long, so this one drips empty lines meanwhile, however slow the test is.
fn drip(mut stream: TcpStream, text: String, finish: CancellationToken) -> JoinHandle<u16> {
    tokio::spawn(async move {
        stream.write_all(&chunk(&text)).await.unwrap();
        while tokio::time::timeout(Duration::from_secs(1), finish.cancelled()).await.is_err() {
            stream.write_all(&chunk("\n")).await.unwrap();
        }
        stream.write_all(&chunk("")).await.unwrap();
        status(&mut stream).await
    })
}

/// Begins batches of one row until one is refused, and returns the others.
async fn begin_batches_until_refused(
    address: SocketAddr,
    token: &str,
    finish: &CancellationToken,
) -> Vec<JoinHandle<u16>> {
    // Long headers leave a connection with a large buffer, so that a few hundred fill the room.
    let padding = "x".repeat(66_000);
    let head = format!("{}Expect: 100-continue\r\nPadding: {padding}\r\n\r\n", batch_head(token));
    let mut begun = Vec::new();
    loop {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        match status(&mut stream).await {
            100 => begun.push(drip(stream, "n\n1\n".into(), finish.clone())),
            429 => return begun,
            other => panic!("a batch got {other}"),
        }
        assert!(begun.len() < 700, "no batch was refused");
    }
}

/// Opens `count` connections that show no token, and stop in the middle of long headers.
async fn stall_in_long_headers(address: SocketAddr, count: usize) -> Vec<TcpStream> {
    let mut stalled = Vec::new();
    for _ in 0..count {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format!("GET /v1/head HTTP/1.1\r\nPadding: {}", "x".repeat(20_000)).as_bytes()).await.ok();
        stalled.push(stream);
    }
    stalled
}

/// Waits until the server has closed one of these connections, or has sent something on it.
async fn await_first_to_end(streams: &mut [TcpStream]) -> &mut TcpStream {
    let ends = select_all(streams.iter_mut().map(|stream| Box::pin(async { stream.peek(&mut [0]).await.ok() })));
    let (_, first, _) = tokio::time::timeout(Duration::from_secs(100), ends).await.expect("a connection has ended");
    &mut streams[first]
}

#[tokio::test]
async fn unfinished_batches_are_refused_beyond_their_room_and_keep_out_no_other_token() {
    let data = TempDir::new().unwrap();
    let (_server, client, _) = launch_small(&data, &["--token=sesame"]).await;
    let owner = client.bearing("sesame");
    let [thief, truck] = two_scanners(&owner).await;

    let finish = CancellationToken::new();
    let thiefs = begin_batches_until_refused(client.address, &thief, &finish).await;
    client.bearing(&truck).csv("t", "n\n1").await.expect(200);
    let owners = begin_batches_until_refused(client.address, "sesame", &finish).await;
    assert!(thiefs.len() > 200 && owners.len() > 200, "{} and {} were begun", thiefs.len(), owners.len());

    // An operator still gets in, and no batch that was begun has been ended to make room.
    assert_eq!(owner.get("/metrics").await.status, 200);
    finish.cancel();
    let rows = 1 + thiefs.len() + owners.len();
    for batch in thiefs.into_iter().chain(owners) {
        assert_eq!(batch.await.unwrap(), 200);
    }
    assert_eq!(owner.rows("SELECT count(*) FROM t").await, json!([[rows]]));
}

#[tokio::test]
async fn connections_that_stop_in_long_headers_make_way_for_others() {
    let data = TempDir::new().unwrap();
    let (_server, client, _) = launch_small(&data, &[]).await;
    let mut stalled = stall_in_long_headers(client.address, 800).await;
    assert!(await_first_to_end(&mut stalled).await.read_u8().await.is_err());
    client.get("/v1/head").await.expect(200);
}

#[tokio::test]
async fn strangers_with_long_headers_close_no_connection_that_has_shown_a_token() {
    let data = TempDir::new().unwrap();
    let (_server, client, _) = launch_small(&data, &["--token=sesame"]).await;
    // The answer to `HEAD` has no body.
    let head = "HEAD /v1/head HTTP/1.1\r\nAuthorization: Bearer sesame\r\n";
    let mut known = TcpStream::connect(client.address).await.unwrap();
    known.write_all(format!("{head}\r\n").as_bytes()).await.unwrap();
    assert_eq!(status(&mut known).await, 200);

    // The first strangers take every large buffer, and the later ones evict all who came before them.
    let mut earlier = stall_in_long_headers(client.address, 650).await;
    await_first_to_end(&mut earlier).await;
    known.write_all(format!("{head}Cookie: {}", "x".repeat(12_000)).as_bytes()).await.unwrap();
    let mut later = stall_in_long_headers(client.address, 350).await;
    await_first_to_end(&mut later).await;

    known.write_all(b"\r\n\r\n").await.unwrap();
    assert_eq!(status(&mut known).await, 200);
}

#[tokio::test]
async fn postgres_messages_that_stop_arriving_are_refused_beyond_their_room() {
    let data = TempDir::new().unwrap();
    let (_server, _, postgres) = launch_small(&data, &[]).await;
    let options: tokio_postgres::Config = "user=deltaflow".parse().unwrap();
    let mut stalled = Vec::new();
    for _ in 0..300 {
        // The client only logs in, and the test writes the rest.
        let mut stream = TcpStream::connect(postgres).await.unwrap();
        drop(options.connect_raw(&mut stream, NoTls).await.unwrap());
        stream.write_all(&[&b"Q"[..], &(250_u32 << 10).to_be_bytes()].concat()).await.unwrap();
        stalled.push(stream);
    }
    let mut refusal = Vec::new();
    await_first_to_end(&mut stalled).await.read_to_end(&mut refusal).await.unwrap();
    assert!(String::from_utf8_lossy(&refusal).contains("unfinished requests"));

    let (session, connection) = options.connect_raw(TcpStream::connect(postgres).await.unwrap(), NoTls).await.unwrap();
    tokio::spawn(connection);
    session.batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn a_slow_upload_makes_way_for_another_tokens_large_batch_and_is_still_applied_whole() {
    send_a_large_batch_beside_a_slow_upload(TempDir::new().unwrap()).await;
}

#[tokio::test]
async fn a_slow_upload_makes_way_even_if_it_cannot_go_to_disk() {
    let data = TempDir::new().unwrap();
    // Nothing can be spilled where a file is in the way of the folder.
    std::fs::write(data.path().join("spill"), "").unwrap();
    send_a_large_batch_beside_a_slow_upload(data).await;
}

async fn send_a_large_batch_beside_a_slow_upload(data: TempDir) {
    let (_server, client, _) = launch_small(&data, &["--token=sesame"]).await;
    let owner = client.bearing("sesame");
    let [slow, truck] = two_scanners(&owner).await;
    // Each row takes 1 KiB, so that there are some in every part of the body.
    let body = |rows: usize| format!("n\n{}", String::from_iter((1..=rows).map(|n| format!("{n:\n<1024}"))));

    let mut stream = TcpStream::connect(client.address).await.unwrap();
    stream.write_all(format!("{}\r\n", batch_head(&slow)).as_bytes()).await.unwrap();
    let finish = CancellationToken::new();
    let upload = drip(stream, body(19_000), finish.clone());
    let held_bytes = async || -> usize {
        let metrics = owner.get("/metrics").await.text;
        metrics.lines().find_map(|line| line.strip_prefix("deltaflow_in_flight_bytes ")).unwrap().parse().unwrap()
    };
    let held = async { while held_bytes().await < 19_000 << 10 {} };
    tokio::time::timeout(Duration::from_secs(100), held).await.expect("the gateway holds the body");

    // The room is 40 MiB, of which a large batch must leave 10 MiB free.
    client.bearing(&truck).csv("t", &body(20_000)).await.expect(200);
    finish.cancel();
    assert_eq!(upload.await.unwrap(), 200);
    let sum = 19_000 * 19_001 / 2 + 20_000 * 20_001 / 2;
    assert_eq!(owner.rows("SELECT count(*), sum(n) FROM t").await, json!([[39_000, sum]]));
}
