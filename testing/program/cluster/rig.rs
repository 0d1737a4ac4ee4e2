//! A cluster in a temporary folder, driven through `deltaflow cluster`.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use deltaflow_launcher::{ClusterConfig, ClusterListing, ListedNode};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Only a test that has failed waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(180);
const PROGRAM: &str = env!("CARGO_BIN_EXE_deltaflow");

/// Limits how many clusters run at once, because a cluster of a dozen processes keeps ten cores busy.
pub(crate) static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 10).clamp(1, 3)))
});

pub(crate) struct Cluster {
    folder: TempDir,
    variables: Vec<(&'static str, String)>,
    _ports: Ports,
    _turn: SemaphorePermit<'static>,
}

pub(crate) fn deltaflow() -> Command {
    let mut command = Command::new(PROGRAM);
    command.env_remove("DELTAFLOW_TOKEN").env_remove("DELTAFLOW_LOG").kill_on_drop(true);
    command.env("DELTAFLOW_ALLOW_SMALL_MEMORY", "1");
    command
}

impl Cluster {
    pub(crate) async fn up(shape: &str, variables: &[(&'static str, String)]) -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let ports = Ports::reserve();
        let flags = format!("{shape} --threads 2 --base-port {}", ports.first);
        let cluster = Self { folder: TempDir::new().unwrap(), variables: variables.into(), _ports: ports, _turn: turn };
        cluster.run("up", &Vec::from_iter(flags.split(' '))).await;
        cluster
    }

    pub(crate) async fn run(&self, verb: &str, arguments: &[&str]) {
        self.try_run(verb, arguments).await.unwrap_or_else(|said| panic!("{said}"));
    }

    /// Runs `deltaflow cluster VERB`. If that fails, gives all that it printed.
    pub(crate) async fn try_run(&self, verb: &str, arguments: &[&str]) -> Result<(), String> {
        println!("cluster {verb} {}", arguments.join(" "));
        let mut command = deltaflow();
        command.args(["cluster", verb]).arg(self.folder.path()).args(arguments).envs(self.variables.clone());
        let output = timeout(TIMEOUT, command.output()).await.expect("the command ends").unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(()) } else { Err(said) }
    }

    pub(crate) async fn start(&self, node: &str) {
        self.run("start", &[node]).await;
    }

    pub(crate) fn listing(&self) -> ClusterListing {
        ClusterListing::read(self.folder.path()).unwrap()
    }

    pub(crate) fn config(&self) -> ClusterConfig {
        ClusterConfig::read(&self.config_file()).unwrap()
    }

    pub(crate) fn config_file(&self) -> PathBuf {
        self.folder.path().join("cluster.toml")
    }

    pub(crate) fn signal(&self, node: &str, signal: Signal) {
        println!("{signal:?} to {node}");
        let process = self.node(node).process;
        assert!(process.is_alive(), "{node} died by itself");
        process.signal(signal);
    }

    pub(crate) async fn kill(&self, nodes: &[&str]) {
        nodes.iter().for_each(|node| self.signal(node, Signal::KILL));
        for node in nodes {
            self.node(node).process.kill().await;
        }
    }

    pub(crate) fn wipe(&self, node: &str) {
        fs::remove_dir_all(self.node(node).data).unwrap();
    }

    pub(crate) fn copy_disk(&self, node: &str) -> PathBuf {
        let disk = self.node(node).data;
        let copy = disk.with_extension("old");
        assert!(std::process::Command::new("cp").arg("-r").args([&disk, &copy]).status().unwrap().success());
        copy
    }

    pub(crate) fn restore_disk(&self, node: &str, copy: PathBuf) {
        self.wipe(node);
        fs::rename(copy, self.node(node).data).unwrap();
    }

    pub(crate) fn log(&self, node: &str) -> String {
        fs::read_to_string(self.node(node).data.with_extension("log")).unwrap()
    }

    pub(crate) fn node(&self, name: &str) -> ListedNode {
        self.listing().node(name.parse().unwrap()).unwrap().clone()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        std::process::Command::new(PROGRAM).args(["cluster", "down"]).arg(self.folder.path()).status().ok();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            println!("the nodes' logs and data are in {}", self.folder.path().display());
        }
    }
}

/// A run of ports below those that the system hands out. Holding the one before it keeps other tests away.
pub(crate) struct Ports {
    pub(crate) first: u16,
    _sentinel: TcpListener,
}

impl Ports {
    const COUNT: u16 = 100;

    pub(crate) fn reserve() -> Self {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let reserve = |sentinel: u16| {
            let ports = Self { first: sentinel + 1, _sentinel: bind(sentinel)? };
            (ports.first..sentinel + Self::COUNT).all(|port| bind(port).is_some()).then_some(ports)
        };
        // More tests may be running than there are ranges, so a test waits for its turn.
        let began = std::time::Instant::now();
        loop {
            if let Some(ports) = (26_000..28_000).step_by(Self::COUNT.into()).find_map(reserve) {
                return ports;
            }
            assert!(began.elapsed() < 5 * TIMEOUT, "no ports are free");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}
