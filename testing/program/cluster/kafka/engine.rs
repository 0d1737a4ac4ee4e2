//! `deltaflow serve` as a process that can be killed, and short ways to ask it things.

use std::fs::File;

use deltaflow_client::ApiClient;
use serde_json::{Map, Value};
use tempfile::TempDir;
use tokio::process::Child;

use super::broker::{Broker, PASSWORD};
use super::until;
use crate::rig::deltaflow;

pub(super) const WRONG_PASSWORD: &str = "incorrect-horse";

pub(super) struct Engine {
    process: Child,
    /// Holds its data and its log.
    pub folder: TempDir,
    pub sql: Sql,
    /// The broker to which its secrets may be sent.
    trusted_broker: String,
}

pub(super) struct Sql(pub ApiClient);

impl Engine {
    pub(super) fn beside(broker: &Broker) -> Self {
        let folder = TempDir::new().unwrap();
        let address = format!("127.0.0.1:{}", broker.ports.first + 3);
        let trusted_broker = broker.locked_address();
        Self { process: serve(&folder, &address, &trusted_broker), folder, sql: Sql::at(vec![address]), trusted_broker }
    }

    pub(super) async fn crash_and_restart(&mut self) {
        self.process.kill().await.unwrap();
        self.process = serve(&self.folder, &self.sql.0.addresses()[0], &self.trusted_broker);
    }
}

impl Sql {
    pub(super) fn at(addresses: Vec<String>) -> Self {
        Self(ApiClient::new(addresses, None).unwrap())
    }

    /// Returns its time.
    pub(super) async fn run(&self, script: &str) -> u64 {
        self.0.sql(script).await.unwrap().time
    }

    pub(super) async fn rows(&self, query: &str) -> Value {
        self.0.sql(query).await.unwrap().rows.into()
    }

    pub(super) async fn comes_to(&self, query: &str, expected: Value) {
        until(&format!("{query} gives {expected}"), async || (self.rows(query).await == expected).then_some(())).await;
    }

    /// Waits until the line of `SHOW SOURCES` or `SHOW SINKS` with this name satisfies `test`.
    pub(super) async fn shows(&self, name: &str, test: impl Fn(&Value) -> bool) -> Value {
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

    pub(super) async fn fails_with(&self, name: &str, words: &str) {
        let says_so = |line: &Value| line["error"].as_str().is_some_and(|error| error.contains(words));
        self.shows(name, |line| line["status"] == "failing" && says_so(line)).await;
    }

    pub(super) async fn has_delivered(&self, sink: &str, time: u64) {
        self.shows(sink, |line| line["complete"].as_u64() >= Some(time)).await;
    }
}

fn serve(folder: &TempDir, address: &str, trusted_broker: &str) -> Child {
    let log = File::options().append(true).create(true).open(folder.path().join("log")).unwrap();
    let mut command = deltaflow();
    command.args(["serve", "--workers", "2", "--pg", "127.0.0.1:0", "--http", address, "--data"]);
    command.envs([("DELTAFLOW_SECRET_RIGHT", PASSWORD), ("DELTAFLOW_SECRET_WRONG", WRONG_PASSWORD)]);
    command.envs([("DELTAFLOW_BROKERS_FOR_RIGHT", trusted_broker), ("DELTAFLOW_BROKERS_FOR_WRONG", trusted_broker)]);
    command.arg(folder.path().join("data")).env("DELTAFLOW_LOG", "debug").stderr(log).spawn().unwrap()
}
