//! Runs containers of the release's image, with the kernel's namespaces and no container engine.
//!
//! A container's program is process 1, runs as the image's user, and sees only the image, read-only, and its mounts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;
use tokio::time::sleep;

use super::network::Network;
use super::release::IMAGE;
use crate::rig::TIMEOUT;

const POLL_EVERY: Duration = Duration::from_millis(100);

/// What a manifest says of one container.
#[derive(Clone, Default)]
pub(super) struct Container {
    /// The name by which other containers know it.
    pub(super) host: String,
    pub(super) arguments: Vec<String>,
    pub(super) environment: BTreeMap<String, String>,
    pub(super) mounts: Vec<Mount>,
    pub(super) readiness: Option<Probe>,
    pub(super) liveness: Option<Probe>,
}

#[derive(Clone)]
pub(super) struct Mount {
    pub(super) source: PathBuf,
    pub(super) target: String,
    pub(super) is_read_only: bool,
}

#[derive(Clone)]
pub(super) enum Probe {
    /// A command that runs in the container.
    Exec(Vec<String>),
    /// A request from outside, whose certificate is not checked.
    Get { scheme: String, port: u64, path: String },
}

/// The containers of one test, by the name of their node, and their network.
pub(super) struct Containers {
    running: BTreeMap<String, (Container, Child)>,
    pub(super) network: Network,
    folder: TempDir,
}

impl Containers {
    pub(super) fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Self { running: BTreeMap::new(), network: Network::create(folder.path()), folder }
    }

    /// A folder for volumes and logs, which is kept if the test fails.
    pub(super) fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Starts a container at the address that ends in `number`.
    pub(super) fn start(&mut self, name: &str, container: Container, number: u8) {
        self.network.attach(&container.host, number);
        let process = self.spawn(name, &container);
        self.running.insert(name.into(), (container, process));
    }

    pub(super) fn signal(&self, name: &str, signal: Signal) {
        println!("{signal:?} to {name}");
        kill_process_group(Pid::from_child(&self.running[name].1), signal).unwrap();
    }

    /// Waits for a container to exit, and removes it. Returns how it exited, and the number that its address ended in.
    pub(super) async fn remove(&mut self, name: &str) -> (ExitStatus, u8) {
        let began = Instant::now();
        while self.running.get_mut(name).unwrap().1.try_wait().unwrap().is_none() {
            assert!(began.elapsed() < TIMEOUT, "{name} does not exit");
            sleep(POLL_EVERY).await;
        }
        let (container, mut process) = self.running.remove(name).unwrap();
        let number = self.network.number_of(&container.host);
        self.network.detach(&container.host);
        (process.wait().unwrap(), number)
    }

    /// Waits until every container has passed its readiness probe, and meanwhile restarts any that exits.
    pub(super) async fn wait_until_ready(&mut self) {
        let began = Instant::now();
        for (name, container) in Vec::from_iter(self.running.iter().map(|(name, it)| (name.clone(), it.0.clone()))) {
            while let Err(reason) = self.probe(&container, container.readiness.as_ref()).await {
                assert!(began.elapsed() < TIMEOUT, "{name} is not ready: {reason}");
                self.restart_exited();
                sleep(POLL_EVERY).await;
            }
        }
    }

    pub(super) async fn is_ready(&self, name: &str) -> bool {
        let container = &self.running[name].0;
        self.probe(container, container.readiness.as_ref()).await.is_ok()
    }

    pub(super) async fn is_alive(&self, name: &str) -> bool {
        let container = &self.running[name].0;
        self.probe(container, container.liveness.as_ref()).await.is_ok()
    }

    async fn probe(&self, container: &Container, probe: Option<&Probe>) -> Result<(), String> {
        let command = match probe.expect("the container has such a probe") {
            Probe::Exec(arguments) => self.command(container, arguments),
            Probe::Get { scheme, port, path } => {
                let address = self.network.address(self.network.number_of(&container.host));
                let mut curl = Command::new("curl");
                curl.args(["--fail", "--insecure", "--noproxy", "*", &format!("{scheme}://{address}:{port}{path}")]);
                curl
            }
        };
        // Both kinds of manifest give a probe ten seconds.
        let mut limited = tokio::process::Command::new("timeout");
        limited.args(["--signal=KILL", "10"]).arg(command.get_program()).args(command.get_args());
        let output = limited.output().await.unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
    }

    fn restart_exited(&mut self) {
        for name in Vec::from_iter(self.running.keys().cloned()) {
            if let Some(status) = self.running.get_mut(&name).unwrap().1.try_wait().unwrap() {
                println!("restarting {name}, which ended with {status}");
                self.running.get_mut(&name).unwrap().1 = self.spawn(&name, &self.running[&name].0);
            }
        }
    }

    fn spawn(&self, name: &str, container: &Container) -> Child {
        let log = File::options().create(true).append(true).open(self.folder().join(format!("{name}.log"))).unwrap();
        let mut command = self.command(container, &[&IMAGE.config.entrypoint[..], &container.arguments].concat());
        command.stdout(log.try_clone().unwrap()).stderr(log).process_group(0).spawn().unwrap()
    }

    /// A command that runs `arguments` with the container's network, files and environment.
    fn command(&self, container: &Container, arguments: &[String]) -> Command {
        let root = IMAGE.root.display();
        let from_engine = |source, target: &str| Mount { source, target: target.into(), is_read_only: false };
        let resolver = from_engine(self.folder().join("resolv.conf"), "/etc/resolv.conf");
        let mut script = format!("mount --bind -o ro {root} {root}\n");
        for mount in container.mounts.iter().chain(&[resolver, from_engine("/dev".into(), "/dev")]) {
            create_mount_point(mount);
            let mode = if mount.is_read_only { "ro" } else { "rw" };
            script += &format!("mount --bind -o {mode} {} {root}{}\n", mount.source.display(), mount.target);
        }
        fs::create_dir_all(IMAGE.root.join("proc")).unwrap();
        script += &format!("mount -t proc proc {root}/proc\nexec env -i \"$@\"");

        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.network.namespace_of(&container.host)]);
        command.args(["unshare", "--mount", "--pid", "--fork", "sh", "-ec", &script, "sh"]).args(&IMAGE.config.env);
        command.args(container.environment.iter().map(|(name, value)| format!("{name}={value}")));
        command.args(["/usr/sbin/chroot", "--userspec", &IMAGE.config.user]).arg(&IMAGE.root).args(arguments);
        command
    }
}

impl Drop for Containers {
    fn drop(&mut self) {
        for (_, process) in self.running.values_mut() {
            kill_process_group(Pid::from_child(process), Signal::KILL).ok();
            process.wait().ok();
        }
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            println!("the containers' logs and volumes are in {}", self.folder.path().display());
        }
    }
}

fn create_mount_point(mount: &Mount) {
    let point = IMAGE.root.join(mount.target.trim_start_matches('/'));
    if mount.source.is_dir() {
        fs::create_dir_all(point).unwrap();
    } else {
        File::options().create(true).append(true).open(point).unwrap();
    }
}
