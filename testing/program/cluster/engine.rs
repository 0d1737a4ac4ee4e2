//! `deltaflow serve` as a process that can be killed, and short ways to ask it things.

use std::fs::File;
use std::time::{Duration, Instant};

use deltaflow_client::ApiClient;
use serde_json::{Map, Value};
use tempfile::TempDir;
use tokio::process::Child;

use crate::rig::{TIMEOUT, deltaflow};

/// The values of the secrets `right` and `wrong`.
pub(crate) const PASSWORD: &str = "correct-horse-battery";
const WRONG_PASSWORD: &str = "incorrect-horse";

pub(crate) struct Engine {
    process: Child,
    /// Holds its data and its log.
    pub folder: TempDir,
    pub sql: Sql,
    /// The hosts to which its secrets may be sent.
    trusted_hosts: String,
    flags: &'static [&'static str],
}

pub(crate) struct Sql(pub ApiClient);

impl Engine {
    /// Starts an engine that serves HTTP on `port`, with more `flags` for `serve`.
    pub(crate) fn start(port: u16, trusted_hosts: String, flags: &'static [&'static str]) -> Self {
        let folder = TempDir::new().unwrap();
        let address = format!("127.0.0.1:{port}");
        let process = serve(&folder, &address, &trusted_hosts, flags);
        Self { process, folder, sql: Sql::at(vec![address]), trusted_hosts, flags }
    }

    pub(crate) async fn crash_and_restart(&mut self) {
        self.crash_for(Duration::ZERO).await;
    }

    pub(crate) async fn crash_for(&mut self, outage: Duration) {
        self.process.kill().await.unwrap();
        tokio::time::sleep(outage).await;
        self.process = serve(&self.folder, &self.sql.0.addresses()[0], &self.trusted_hosts, self.flags);
    }

    pub(crate) async fn while_stopped(&mut self, act: impl FnOnce()) {
        self.process.kill().await.unwrap();
        act();
        self.process = serve(&self.folder, &self.sql.0.addresses()[0], &self.trusted_hosts, self.flags);
    }

    /// The most memory that the process has had.
    pub(crate) fn peak_memory_mib(&self) -> u64 {
        peak_memory_mib(self.process.id().unwrap())
    }

    /// Checks that neither password is in the data or the log. What `SHOW` says is in the ticks, and the log is at its
    /// most talkative.
    pub(crate) async fn check_no_password_is_on_disk(&self) {
        let mut grep = std::process::Command::new("grep");
        grep.args(["-r", "-e", PASSWORD, "-e", WRONG_PASSWORD]).arg(self.folder.path());
        let found =
            until("no file goes while it is searched", async || grep.status().unwrap().code().filter(|&it| it < 2));
        assert_eq!(found.await, 1, "a password is on the disk");
    }
}

impl Sql {
    pub(crate) fn at(addresses: Vec<String>) -> Self {
        Self(ApiClient::new(addresses, None).unwrap())
    }

    /// Returns its time.
    pub(crate) async fn run(&self, script: &str) -> u64 {
        self.0.sql(script).await.unwrap().time
    }

    pub(crate) async fn rows(&self, query: &str) -> Value {
        self.0.sql(query).await.unwrap().rows.into()
    }

    pub(crate) async fn comes_to(&self, query: &str, expected: Value) {
        until(&format!("{query} gives {expected}"), async || (self.rows(query).await == expected).then_some(())).await;
    }

    /// Waits until the line of `SHOW SOURCES` or `SHOW SINKS` with this name satisfies `test`.
    pub(crate) async fn shows(&self, name: &str, test: impl Fn(&Value) -> bool) -> Value {
        let mut last = Value::Null;
        until(&format!("{name} shows as expected"), async || {
            for list in ["SHOW SOURCES", "SHOW SINKS"] {
                let answer = self.0.sql(list).await.unwrap();
                let Some(row) = answer.rows.into_iter().find(|row| row[0] == name) else { continue };
                let line = Value::from(Map::from_iter(answer.columns.into_iter().map(|it| it.name).zip(row)));
                if (&line["status"], &line["error"]) != (&last["status"], &last["error"]) {
                    println!("{line}");
                }
                last = line;
            }
            test(&last).then(|| last.clone())
        })
        .await
    }

    pub(crate) async fn fails_with(&self, name: &str, words: &str) {
        let says_so = |line: &Value| line["error"].as_str().is_some_and(|error| error.contains(words));
        self.shows(name, |line| line["status"] == "failing" && says_so(line)).await;
    }

    pub(crate) async fn has_delivered(&self, sink: &str, time: u64) {
        self.shows(sink, |line| line["complete"].as_u64() >= Some(time)).await;
    }
}

fn serve(folder: &TempDir, address: &str, trusted_hosts: &str, flags: &[&str]) -> Child {
    let log = File::options().append(true).create(true).open(folder.path().join("log")).unwrap();
    let mut command = deltaflow();
    command.args(["serve", "--workers", "2", "--pg", "127.0.0.1:0", "--http", address, "--data"]);
    command.envs([("DELTAFLOW_SECRET_RIGHT", PASSWORD), ("DELTAFLOW_SECRET_WRONG", WRONG_PASSWORD)]);
    command.envs([("DELTAFLOW_HOSTS_FOR_RIGHT", trusted_hosts), ("DELTAFLOW_HOSTS_FOR_WRONG", trusted_hosts)]);
    command.arg(folder.path().join("data")).args(flags).env("DELTAFLOW_LOG", "debug").stderr(log).spawn().unwrap()
}

/// The most memory that the process with this `pid` has had.
pub(crate) fn peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Repeats `attempt` until it gives something.
pub(crate) async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
