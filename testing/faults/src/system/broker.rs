//! A Kafka broker, for the engine's sources and sinks to talk to.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::{Stray, run};
use crate::{TIMEOUT, wait_until};

const SETTINGS: &str = "
    process.roles=broker,controller
    node.id=0
    controller.listener.names=CONTROLLER
    log.dirs=data
    auto.create.topics.enable=false
    offsets.topic.num.partitions=1
    offsets.topic.replication.factor=1
    transaction.state.log.num.partitions=1
    transaction.state.log.replication.factor=1
    transaction.state.log.min.isr=1
    broker.heartbeat.interval.ms=500
    broker.session.timeout.ms=3000";

pub(crate) struct Broker {
    pub address: String,
    jars: PathBuf,
    folder: PathBuf,
    process: Option<Stray>,
}

impl Broker {
    /// Sets up a broker that listens on the given port and the next one.
    pub(super) fn install(jars: &Path, folder: PathBuf, host: &str, port: u16) -> Result<Self> {
        let address = format!("{host}:{port}");
        let controller = format!("127.0.0.1:{}", port + 1);
        let own = format!(
            "listeners=PLAINTEXT://{address},CONTROLLER://{controller}\ncontroller.quorum.voters=0@{controller}"
        );
        fs::create_dir(&folder)?;
        fs::write(folder.join("settings"), own + SETTINGS)?;
        let mut broker = Self { address, jars: jars.canonicalize()?, folder, process: None };
        run(broker.java("kafka.tools.StorageTool").args(["format", "-t", "dGhlLWZhdWx0LXN1aXRlAA", "-c", "settings"]))?;
        broker.restart()?;
        Ok(broker)
    }

    /// Starts the broker, first killing it if it is running.
    pub(crate) fn restart(&mut self) -> Result<()> {
        self.process = None;
        let log = File::options().create(true).append(true).open(self.folder.with_extension("log"))?;
        self.process =
            Some(Stray(self.java("kafka.Kafka").arg("settings").stdout(log.try_clone()?).stderr(log).spawn()?));
        ensure!(wait_until(TIMEOUT, || TcpStream::connect(&self.address).is_ok()), "the broker did not start");
        Ok(())
    }

    pub(crate) fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.process.iter().try_for_each(|Stray(child)| kill_process(Pid::from_child(child), signal))?)
    }

    fn java(&self, class: &str) -> Command {
        let mut java = Command::new("java");
        java.args(["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]).arg(self.jars.join("*"));
        java.arg(class).current_dir(&self.folder);
        java
    }
}
