//! Starts, kills and stops the engine under test, as an operator would: by its command line alone.
//!
//! Any version of the program can therefore be measured by this version of the benchmark.

use std::convert::Infallible;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use deltaflow_client::ApiClient;
use itertools::Itertools;
use serde::Deserialize;
use tempfile::TempDir;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::options::EngineOptions;
use super::usage::UsageMeter;

const POLL_EVERY: Duration = Duration::from_millis(100);
const START_WITHIN: Duration = Duration::from_secs(120);
const LOG_LINES_SHOWN: usize = 20;

/// The engine under test. Dropping it stops the engine and deletes its data.
pub(super) struct BenchEngine {
    launcher: EngineLauncher,
    /// The server itself, or the command that brings the cluster up and then exits.
    child: Child,
}

struct EngineLauncher {
    target: EngineOptions,
    program: PathBuf,
    scratch: TempDir,
}

/// The contents of the `cluster.json` that `cluster up` writes.
#[derive(Default, Deserialize)]
struct LaunchedCluster {
    token: Option<String>,
    http: Vec<String>,
    nodes: Vec<LaunchedNode>,
}

#[derive(Deserialize)]
struct LaunchedNode {
    pid: Option<u32>,
}

impl BenchEngine {
    pub(super) async fn start(target: &EngineOptions) -> Result<(Self, ApiClient)> {
        let program = target.bin.clone().map_or_else(std::env::current_exe, Ok)?;
        let scratch = TempDir::with_prefix_in("deltaflow-bench-", &target.scratch)
            .with_context(|| format!("making a folder in {}", target.scratch.display()))?;
        let launcher = EngineLauncher { target: target.clone(), program, scratch };
        let mut engine = Self { child: launcher.launch()?, launcher };
        let began = Instant::now();
        loop {
            sleep(POLL_EVERY).await;
            if let Some(client) = engine.client()?
                && client.is_ready().await
            {
                return Ok((engine, client));
            }
            ensure!(
                began.elapsed() < START_WITHIN,
                "the engine didn't become ready:\n{}",
                engine.launcher.last_words()
            );
        }
    }

    pub(super) fn folder(&self) -> PathBuf {
        self.launcher.folder()
    }

    /// Keeps the meter running, and on each signal kills the engine and starts it again. Fails if it dies by itself.
    pub(super) async fn supervise(&mut self, meter: &mut UsageMeter, kill: &Notify) -> Result<Infallible> {
        loop {
            self.has_exited()?;
            meter.sample(&self.pids());
            tokio::select! {
                () = sleep(POLL_EVERY) => {}
                () = kill.notified() => {
                    meter.kill(&self.pids());
                    self.child.wait()?;
                    self.child = self.launcher.launch()?;
                }
            }
        }
    }

    /// Returns a client of the engine, or `None` while a cluster is still starting.
    fn client(&mut self) -> Result<Option<ApiClient>> {
        let exited = self.has_exited()?;
        let (gateways, token) = match self.launcher.target.nodes {
            None => (vec![self.launcher.address()], self.launcher.target.token.clone()),
            Some(_) if exited => self.launcher.config().map(|config| (config.http, config.token))?,
            Some(_) => return Ok(None),
        };
        match self.launcher.certificates().map(|folder| folder.join("authority.pem")) {
            Some(authority) if !authority.exists() => Ok(None),
            authority => ApiClient::trusting(gateways, token, authority.as_deref()).map(Some),
        }
    }

    /// Returns whether the child has exited, and fails if it should not have.
    fn has_exited(&mut self) -> Result<bool> {
        match self.child.try_wait()? {
            None => Ok(false),
            Some(status) if status.success() && self.launcher.target.nodes.is_some() => Ok(true),
            Some(status) => bail!("the engine stopped ({status}):\n{}", self.launcher.last_words()),
        }
    }

    fn pids(&self) -> Vec<u32> {
        match self.launcher.target.nodes {
            None => vec![self.child.id()],
            Some(_) => self.launcher.config().unwrap_or_default().nodes.iter().filter_map(|node| node.pid).collect(),
        }
    }
}

impl Drop for BenchEngine {
    fn drop(&mut self) {
        if let Err(error) = self.child.kill().and_then(|()| self.child.wait()) {
            eprintln!("could not stop the engine: {error}");
        }
        if self.launcher.target.nodes.is_some()
            && let Err(error) = self.launcher.take_cluster_down()
        {
            eprintln!("could not stop the cluster: {error:#}");
        }
    }
}

impl EngineLauncher {
    fn launch(&self) -> Result<Child> {
        let mut command = self.command()?;
        match self.target.nodes {
            None => command.args(["serve", "--http", &self.address(), "--pg", "127.0.0.1:0", "--data"]),
            Some(nodes) => command
                .args(["cluster", "up", "--nodes", &nodes.to_string()])
                .args(["--base-port", &self.target.base_port.to_string()]),
        };
        command.arg(self.folder()).args(&self.target.arguments);
        if let Some(folder) = self.certificates() {
            command.arg("--tls").arg(folder);
        }
        command.spawn().with_context(|| format!("starting {}", self.program.display()))
    }

    fn take_cluster_down(&self) -> Result<()> {
        let status = self.command()?.args(["cluster", "down"]).arg(self.folder()).status()?;
        ensure!(status.success(), "{}", self.last_words());
        Ok(())
    }

    fn command(&self) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.log())?;
        let mut command = Command::new(&self.program);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn config(&self) -> Result<LaunchedCluster> {
        Ok(serde_json::from_slice(&fs::read(self.folder().join("cluster.json"))?)?)
    }

    fn last_words(&self) -> String {
        fs::read_to_string(self.log()).unwrap_or_default().lines().tail(LOG_LINES_SHOWN).join("\n")
    }

    fn address(&self) -> String {
        format!("127.0.0.1:{}", self.target.base_port)
    }

    fn folder(&self) -> PathBuf {
        self.scratch.path().join("data")
    }

    fn certificates(&self) -> Option<PathBuf> {
        self.target.tls.then(|| self.scratch.path().join("tls"))
    }

    fn log(&self) -> impl AsRef<Path> {
        self.scratch.path().join("log")
    }
}
