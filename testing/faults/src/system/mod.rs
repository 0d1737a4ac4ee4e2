//! The processes under test, started and stopped by the commands that an operator would use.
//!
//! Invariant: it signals only processes that it started, and they are all gone once it is dropped.

mod broker;
pub(crate) mod disk;
mod drive;
pub(crate) mod network;
mod process;
mod shape;
pub(crate) mod shim;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;

use self::broker::Broker;
use self::drive::Drive;
pub(crate) use self::process::{Node, Stray};
pub(crate) use self::shape::Layout;
pub use self::shape::Shape;
use self::shim::Shim;
use crate::{Options, TIMEOUT, stalled, wait_until};

/// The engine's own, if it is secured.
pub(crate) const TOKEN: &str = "the-fault-suite-lets-itself-in";
/// Has the engine accept the small budgets with which a run makes state spill.
const ALLOW_SMALL_MEMORY: &str = "DELTAFLOW_ALLOW_SMALL_MEMORY";

pub(crate) struct System {
    /// The program that commands are run with.
    binary: PathBuf,
    /// The program that an upgrade or a rollback would move to, once there is one.
    other_binary: Option<PathBuf>,
    folder: PathBuf,
    base_port: u16,
    memory: String,
    pub bystander_limit: Duration,
    pub bucket: Option<String>,
    /// The folder of the engine's continuous backup, which it has only for the fault `recover-moment`.
    pub continuous_backup: Option<PathBuf>,
    server: Option<Child>,
    pub shape: Shape,
    pub is_isolated: bool,
    pub is_secure: bool,
    pub shim: Shim,
    pub broker: Option<Broker>,
    pub nodes: Vec<Node>,
    /// One for each node, or none at all.
    pub drives: Vec<Rc<Drive>>,
    pub gateways: Vec<String>,
}

/// The parts of `cluster.json` that we need.
#[derive(Deserialize)]
struct Listing {
    http: Vec<String>,
    nodes: Vec<Node>,
}

impl System {
    pub(crate) fn start(binary: &Path, folder: &Path, options: &Options) -> Result<Self> {
        let mut system = Self {
            binary: binary.canonicalize()?,
            other_binary: options.next_bin.as_deref().map(Path::canonicalize).transpose()?,
            folder: folder.to_owned(),
            base_port: options.base_port,
            memory: options.memory.clone(),
            bystander_limit: Duration::from_millis(options.bystander_ms),
            bucket: options.bucket.as_ref().map(|bucket| format!("{bucket}/{}", fastrand::u64(..))),
            continuous_backup: options.faults.iter().any(|it| it == "recover-moment").then(|| folder.join("moments")),
            server: None,
            shape: options.shape,
            is_isolated: options.isolate,
            is_secure: options.secure,
            shim: Shim::install(folder)?,
            broker: None,
            nodes: Vec::new(),
            drives: Vec::new(),
            gateways: Vec::new(),
        };
        if options.secure {
            run(system.command("launcher.log")?.arg("certify").arg(system.certificates()).arg("127.0.0.1"))?;
        }
        ensure!(system.bring_up()?, "it did not start; see the logs in {}", folder.display());
        if options.drives {
            system.nodes.iter().for_each(Node::kill);
            let install = |node: &Node| Drive::install(&node.data).map(Rc::new);
            system.drives = system.nodes.iter().map(install).collect::<Result<_>>()?;
            ensure!(system.bring_up()?, "it did not start on its drives; see the logs in {}", folder.display());
        }
        if let Some(jars) = &options.kafka {
            // Isolated nodes reach this machine at the first address of their network.
            let network = system.nodes[0].address.rsplit_once('.').map_or("127.0.0", |(network, _)| network);
            system.broker =
                Some(Broker::install(jars, folder.join("broker"), &format!("{network}.1"), options.base_port + 148)?);
        }
        Ok(system)
    }

    /// Starts every node that isn't running and waits for all to catch up. `false` if one exited instead.
    pub(crate) fn bring_up(&mut self) -> Result<bool> {
        if self.shape == Shape::Serve {
            self.launch_server()?;
            let node = &self.nodes[0];
            let address = &self.gateways[0];
            if !wait_until(TIMEOUT, || !node.is_alive() || TcpStream::connect(address).is_ok()) {
                bail!(stalled("the server to listen"));
            }
            return Ok(node.is_alive());
        }
        let arguments = if self.nodes.is_empty() { self.creation_arguments() } else { Vec::new() };
        let status = self.operate("up", &arguments, TIMEOUT)?;
        Ok(status.ok_or_else(|| stalled("`cluster up` to return"))?.success())
    }

    /// Runs `deltaflow cluster VERB`. `None` if it was cut short at the limit.
    pub(crate) fn operate(&mut self, verb: &str, arguments: &[String], limit: Duration) -> Result<Option<ExitStatus>> {
        let mut command = self.cluster_command(verb)?.args(arguments).spawn()?;
        let has_ended = wait_until(limit, || !matches!(command.try_wait(), Ok(None)));
        command.kill()?;
        let status = command.wait()?;
        self.reread_listing()?;
        Ok(has_ended.then_some(status))
    }

    /// Runs every later command with the other of two programs, as an operator would who has installed that.
    pub(crate) fn switch_program(&mut self) -> Result<()> {
        let other = match self.other_binary.take() {
            Some(other) => other,
            None => {
                // Another process makes the copy. A child that this one forked meanwhile would keep it open for writing,
                // and it could not be run.
                let copy = self.scratch("deltaflow-next");
                run(Command::new("sh").args(["-c", r#"cp "$0" "$1" && echo >> "$1""#]).args([&self.binary, &copy]))?;
                copy
            }
        };
        self.other_binary = Some(std::mem::replace(&mut self.binary, other));
        Ok(())
    }

    /// A node other than etcd's that is not running the program that commands are run with, if there is any.
    pub(crate) fn node_of_other_program(&self) -> Option<&Node> {
        let program = |node: &Node| fs::read_link(format!("/proc/{}/exe", node.pid?)).ok();
        self.nodes.iter().find(|node| node.role != "etcd" && program(node).as_ref() != Some(&self.binary))
    }

    pub(crate) fn size_arguments(&self, layout: Layout) -> Vec<String> {
        let nodes = layout.workers + if self.bucket.is_some() { 8 } else { 7 + self.shape.stores() };
        vec![format!("--nodes={nodes}"), format!("--processes-per-replica={}", layout.processes_per_replica)]
    }

    /// Whether the configuration file no longer has this node, so that a command may stop it.
    pub(crate) fn has_left(&self, node: usize) -> Result<bool> {
        let file: toml::Table = fs::read_to_string(self.configuration_file())?.parse()?;
        let Node { name, role, .. } = &self.nodes[node];
        let number: i64 = name.rsplit('-').next().unwrap_or_default().parse()?;
        let list = |table: &toml::Table, key: &str| {
            table.get(key).and_then(toml::Value::as_array).cloned().unwrap_or_default()
        };
        let has_worker = |pool: &toml::Table| {
            let first = pool.get("first-worker").and_then(toml::Value::as_integer).unwrap_or(0);
            (first..first + list(pool, "workers").len() as i64).contains(&number)
        };
        Ok(match role.as_str() {
            "store" => list(&file, "retired-stores").contains(&number.into()),
            "worker" => {
                !has_worker(&file) && !file.get("standby").and_then(toml::Value::as_table).is_some_and(has_worker)
            }
            _ => false,
        })
    }

    /// The nodes of each zone that the configuration file names.
    pub(crate) fn zones(&self) -> Result<Vec<Vec<usize>>> {
        let file: toml::Table = fs::read_to_string(self.configuration_file())?.parse()?;
        let zones: BTreeMap<String, Vec<String>> = file["zones"].clone().try_into()?;
        let nodes_on =
            |hosts: &Vec<String>| (0..self.nodes.len()).filter(|&it| hosts.contains(&self.nodes[it].address)).collect();
        Ok(zones.values().map(nodes_on).collect())
    }

    /// The port that the etcd node with this `number` is created with. Each node takes three, and two gateways come first.
    pub(crate) fn etcd_port(&self, number: u16) -> u16 {
        self.base_port + 3 * (2 + number)
    }

    /// The first of three ports that no node is created with.
    pub(crate) fn spare_port(&self) -> u16 {
        self.base_port + 141
    }

    /// Starts one node, and doesn't wait for it to catch up.
    pub(crate) fn launch(&mut self, node: usize) -> Result<()> {
        if self.shape == Shape::Serve {
            return self.launch_server();
        }
        let old_pid = self.nodes[node].pid;
        let mut start = self.cluster_command("start")?.arg(&self.nodes[node].name).spawn()?;
        wait_until(TIMEOUT, || {
            let has_ended = !matches!(start.try_wait(), Ok(None));
            (self.reread_listing().is_ok() && self.nodes[node].pid != old_pid) || has_ended
        });
        start.kill()?;
        start.wait()?;
        Ok(())
    }

    /// Runs an etcd member so that it creates the etcd cluster anew.
    pub(crate) fn refound(&self, member: usize) -> Result<Stray> {
        self.run_node(member, &self.configuration_file(), &["--refound"])
    }

    /// Runs a node as an operator would by hand. The launcher doesn't know of it, so it lasts only until it is dropped.
    pub(crate) fn run_node(&self, node: usize, configuration_file: &Path, flags: &[&str]) -> Result<Stray> {
        let node = &self.nodes[node];
        let namespace = node.netns.iter().flat_map(|namespace| ["ip", "netns", "exec", namespace]);
        let log = File::options().append(true).open(node.data.with_extension("log"))?;
        let mut command = Command::new("env");
        command.args(namespace).arg(&self.binary).args(["node", &node.name]).args(flags).arg("--data").arg(&node.data);
        command.arg("--config").arg(configuration_file);
        command.envs(self.is_secure.then_some(("DELTAFLOW_TOKEN", TOKEN))).env(ALLOW_SMALL_MEMORY, "1");
        Ok(Stray(command.stdout(log.try_clone()?).stderr(log).spawn()?))
    }

    /// The file that the launcher gives to every node.
    pub(crate) fn configuration_file(&self) -> PathBuf {
        self.folder.join("cluster/cluster.toml")
    }

    pub(crate) fn back_up(&self, place: &Path) -> Result<Stray> {
        let mut backup = self.command("backup.log")?;
        backup.arg("backup").arg(place).arg("--http").arg(self.gateways.join(","));
        backup.args(self.is_secure.then(|| format!("--authority={}", self.authority().display())));
        Ok(Stray(backup.spawn()?))
    }

    /// Starts a server of its own from a backup, and says where it will listen.
    pub(crate) fn restore(&self, backup: &str) -> Result<(Stray, String)> {
        let data = self.scratch("restored");
        let port = self.base_port + 146;
        disk::empty(&data)?;
        let (mut serve, http) = self.serve_command(&data, port)?;
        Ok((Stray(serve.args(["--restore", backup]).spawn()?), http))
    }

    /// A cluster of two shards that has yet to be created, on the ports that a single server leaves free.
    pub(crate) fn cluster_beside(&self) -> Result<Self> {
        let folder = self.scratch("beside");
        disk::empty(&folder)?;
        fs::create_dir_all(&folder)?;
        if self.is_secure {
            std::os::unix::fs::symlink(self.certificates(), folder.join("certificates"))?;
        }
        Ok(Self {
            binary: self.binary.clone(),
            other_binary: None,
            base_port: self.base_port + 10,
            memory: self.memory.clone(),
            bystander_limit: self.bystander_limit,
            bucket: None,
            continuous_backup: None,
            server: None,
            shape: Shape::Shards,
            is_isolated: false,
            is_secure: self.is_secure,
            shim: Shim::install(&folder)?,
            broker: None,
            nodes: Vec::new(),
            drives: Vec::new(),
            gateways: Vec::new(),
            folder,
        })
    }

    /// Runs `deltaflow cluster VERB` until it has started its nodes and `limit` has passed, and then kills it and them.
    pub(crate) fn operate_and_kill(&mut self, verb: &str, arguments: &[String], limit: Duration) -> Result<()> {
        let process_ids = |system: &Self| Vec::from_iter(system.nodes.iter().map(|node| node.pid));
        let before = process_ids(self);
        let command = Stray(self.cluster_command(verb)?.args(arguments).spawn()?);
        let has_started = wait_until(TIMEOUT, || self.reread_listing().is_ok() && process_ids(self) != before);
        ensure!(has_started, stalled(&format!("`cluster {verb}` to start its nodes")));
        std::thread::sleep(limit);
        drop(command);
        self.reread_listing()?;
        self.nodes.iter().for_each(Node::kill);
        Ok(())
    }

    /// With a bucket the sequencers are the witnesses, and so suffer what is meant for the stores.
    pub(crate) fn with_role(&self, role: &str) -> Vec<usize> {
        let role = if role == "store" && self.bucket.is_some() { "sequencer" } else { role };
        (0..self.nodes.len()).filter(|&node| self.nodes[node].role == role).collect()
    }

    /// The engine's `--memory`.
    pub(crate) fn memory_bytes(&self) -> Result<u64> {
        match self.memory.split_at(self.memory.len().saturating_sub(3)) {
            (number, "MiB") => Ok(number.parse::<u64>()? << 20),
            (number, "GiB") => Ok(number.parse::<u64>()? << 30),
            _ => bail!("give --memory in MiB or GiB"),
        }
    }

    /// A folder for the suite's own files.
    pub(crate) fn scratch(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub(crate) fn authority(&self) -> PathBuf {
        self.certificates().join("authority.pem")
    }

    fn certificates(&self) -> PathBuf {
        self.folder.join("certificates")
    }

    fn tls_argument(&self) -> Option<String> {
        self.is_secure.then(|| format!("--tls={}", self.certificates().display()))
    }

    pub(crate) fn creation_arguments(&self) -> Vec<String> {
        let layout = self.shape.layout();
        let mut arguments = self.size_arguments(layout);
        arguments.extend([format!("--shards={}", layout.shards), format!("--root-shards={}", layout.root_shards)]);
        arguments.extend(["--threads=2".to_owned(), format!("--stores={}", self.shape.stores())]);
        if self.shape == Shape::Zones {
            arguments.extend(["a", "b", "c"].map(|zone| format!("--zone={zone}")));
        }
        arguments.extend([format!("--memory={}", self.memory), format!("--base-port={}", self.base_port)]);
        arguments.extend(self.bucket.iter().map(|bucket| format!("--bucket={bucket}")));
        arguments.extend(self.is_isolated.then(|| "--isolate".to_owned()));
        arguments.extend(self.tls_argument());
        arguments.extend(self.backup_arguments());
        arguments
    }

    /// So short a time is kept that the backup gets a base with each snapshot.
    fn backup_arguments(&self) -> Vec<String> {
        let flags = |place: &PathBuf| [format!("--backup-to={}", place.display()), "--backup-keep=4m".to_owned()];
        self.continuous_backup.iter().flat_map(flags).collect()
    }

    fn launch_server(&mut self) -> Result<()> {
        if self.nodes.first().is_some_and(Node::is_alive) {
            return Ok(());
        }
        self.server.take().map(|mut dead| dead.wait()).transpose()?;
        let data = self.folder.join("serve");
        let (mut serve, http) = self.serve_command(&data, self.base_port)?;
        serve.args(self.backup_arguments());
        let pid = self.server.insert(serve.spawn()?).id();
        (self.nodes, self.gateways) = (vec![Node::server(pid, data)], vec![http]);
        Ok(())
    }

    /// With the address of its HTTP.
    fn serve_command(&self, data: &Path, port: u16) -> Result<(Command, String)> {
        let [http, pg] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let mut serve = self.command(data.with_extension("log"))?;
        serve.args(["serve", "--workers", "3", "--http", &http, "--pg", &pg, "--data"]).arg(data);
        serve.args(["--memory", &self.memory]).args(self.tls_argument());
        Ok((serve, http))
    }

    fn reread_listing(&mut self) -> Result<()> {
        let listing: Listing = serde_json::from_slice(&fs::read(self.folder.join("cluster/cluster.json"))?)?;
        (self.nodes, self.gateways) = (listing.nodes, listing.http);
        Ok(())
    }

    fn cluster_command(&self, verb: &str) -> Result<Command> {
        let mut command = self.command("launcher.log")?;
        command.args(["cluster", verb]).arg(self.folder.join("cluster"));
        Ok(command)
    }

    fn command(&self, log: impl AsRef<Path>) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.folder.join(log))?;
        let mut command = Command::new(&self.binary);
        command.envs(self.shim.environment()).env_remove("DELTAFLOW_TOKEN").stdout(log.try_clone()?).stderr(log);
        command.envs(self.is_secure.then_some(("DELTAFLOW_TOKEN", TOKEN))).env(ALLOW_SMALL_MEMORY, "1");
        Ok(command)
    }
}

impl Drop for System {
    fn drop(&mut self) {
        self.nodes.iter().for_each(Node::kill);
        let ended = match self.server.take() {
            Some(mut server) => server.wait().map_err(Into::into),
            None => self.cluster_command("down").and_then(|mut down| Ok(down.status()?)),
        };
        if let Err(error) = ended {
            eprintln!("could not clean up {}: {error}", self.folder.display());
        }
    }
}

/// Runs a system tool to its end.
fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
