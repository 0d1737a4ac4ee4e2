//! Fuzzes whole conversations with a real server, which also covers the libraries that parse each protocol.
//!
//! The server outlives each input, so a failure may owe something to the inputs before it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::SystemClock;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::sql::SCHEMA;

const STARTUP: &[u8] = b"\0\0\0\x18\0\x03\0\0user\0deltaflow\0\0";
const TIMEOUT: Duration = Duration::from_millis(500);
/// How much of a response is read. The limit is needed because a subscription never ends by itself.
const MAX_ANSWER_BYTES: u64 = 1 << 10;

struct Running {
    server: Server,
    _runtime: Runtime,
    _folder: TempDir,
}

static RUNNING: LazyLock<Running> = LazyLock::new(|| {
    let folder = TempDir::new().unwrap();
    let options = ServeOptions::local(folder.path().into(), 1);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let server = runtime.block_on(async {
        // Rust's `main` would ignore it. Under libFuzzer's, a write to a closed socket would end the search.
        drop(signal(SignalKind::pipe()).unwrap());
        let server = Server::start(&options, Arc::new(SystemClock)).unwrap();
        server.ready().await.map(|()| server).unwrap()
    });
    let length = (SCHEMA.len() as u32 + 5).to_be_bytes();
    converse(server.pg, &[STARTUP, b"Q", &length, SCHEMA.as_bytes(), b"\0"].concat(), Duration::MAX).unwrap();
    Running { server, _runtime: runtime, _folder: folder }
});

pub(crate) fn http(bytes: &[u8]) {
    converse(RUNNING.server.http, bytes, TIMEOUT).ok();
}

/// A startup message begins with a zero. Any other input is given a good one first.
pub(crate) fn postgres(bytes: &[u8]) {
    let startup = if bytes.starts_with(&[0]) { &[] } else { STARTUP };
    converse(RUNNING.server.pg, &[startup, bytes].concat(), TIMEOUT).ok();
}

fn converse(address: SocketAddr, bytes: &[u8], timeout: Duration) -> io::Result<()> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(bytes)?;
    socket.shutdown(Shutdown::Write)?;
    socket.take(MAX_ANSWER_BYTES).read_to_end(&mut Vec::new()).map(drop)
}
