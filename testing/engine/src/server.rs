//! The real `deltaflow serve`, inside the test's own process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::Clock;
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// A server that was dropped may hold the lock on its folder until its last thread has noticed.
const LOCK_RELEASED_WITHIN: Duration = Duration::from_secs(60);

/// Serves on free ports, from a folder that goes when it does.
pub struct TestServer {
    server: Server,
    runtime: Runtime,
    clock: Arc<dyn Clock>,
    workers: usize,
    memory_bytes: Option<u64>,
    folder: TempDir,
}

impl TestServer {
    /// Returns once it is ready.
    pub fn start(workers: usize, clock: Arc<dyn Clock>) -> Result<Self> {
        Self::start_in(TempDir::new()?, workers, None, clock, Instant::now())
    }

    /// Like [`Self::start`], with a budget of `memory_bytes`.
    pub fn start_within(memory_bytes: u64, workers: usize, clock: Arc<dyn Clock>) -> Result<Self> {
        Self::start_in(TempDir::new()?, workers, Some(memory_bytes), clock, Instant::now())
    }

    /// Stops it as a crash would, and starts it again on the same folder but other ports.
    pub fn restart(self) -> Result<Self> {
        drop(self.server);
        drop(self.runtime);
        Self::start_in(self.folder, self.workers, self.memory_bytes, self.clock, Instant::now() + LOCK_RELEASED_WITHIN)
    }

    /// Returns the address of the HTTP API.
    pub fn http(&self) -> SocketAddr {
        self.server.http
    }

    /// Returns the address of the PostgreSQL protocol.
    pub fn postgres(&self) -> SocketAddr {
        self.server.pg
    }

    /// Opens a connection by the PostgreSQL protocol.
    pub fn connect(&self) -> Result<postgres::Client> {
        let address = format!("host=127.0.0.1 port={} user=deltaflow", self.server.pg.port());
        Ok(postgres::Client::connect(&address, postgres::NoTls)?)
    }

    fn start_in(
        folder: TempDir,
        workers: usize,
        memory_bytes: Option<u64>,
        clock: Arc<dyn Clock>,
        deadline: Instant,
    ) -> Result<Self> {
        let mut options = ServeOptions::local(folder.path().into(), workers);
        if let Some(bytes) = memory_bytes {
            options.memory = Some(bytes.to_string().parse().map_err(anyhow::Error::msg)?);
        }
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let server = runtime.block_on(async {
            loop {
                match Server::start(&options, clock.clone()) {
                    Ok(server) => return server.ready().await.map(|()| server),
                    Err(_) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(10)).await,
                    Err(error) => return Err(error),
                }
            }
        })?;
        Ok(Self { server, runtime, clock, workers, memory_bytes, folder })
    }
}
