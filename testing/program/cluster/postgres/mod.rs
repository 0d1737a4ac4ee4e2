//! Sources and sinks, between real engines and a real PostgreSQL.

mod changes;
mod failover;
mod faults;
mod infinities;
mod meaning;
mod refused;
mod sinks;
mod sources;
mod targets;
mod versions;

use std::path::PathBuf;

use deltaflow_tests::postgres::{Postgres, programs};
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::engine::{Engine, Sql, until};
use crate::rig::Ports;

/// The test's own connections print values as the engine does, whatever the database's defaults are.
const STYLES: &str = "options='-c DateStyle=ISO -c IntervalStyle=postgres'";
/// The WAL senders that cannot create their slot until a transaction ends.
const HELD_UP_SENDERS: &str = "pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid'";

/// A server with the database `erp`, which the user `erp` owns and may replicate.
pub(crate) struct Database {
    server: Postgres,
    ports: Ports,
}

impl Database {
    pub(crate) async fn start() -> Self {
        Self::start_with(programs()).await
    }

    async fn start_with(programs: PathBuf) -> Self {
        let ports = Ports::reserve();
        let database = Self { server: block_in_place(|| Postgres::serve_with(programs, ports.first, "erp")), ports };
        database.connect_as("oracle").await.batch_execute("ALTER USER erp REPLICATION").await.unwrap();
        database
    }

    /// Starts an engine that may send its secrets to this server.
    fn engine(&self, flags: &'static [&'static str]) -> Engine {
        Engine::start(self.ports.first + 1, self.host(), flags)
    }

    fn host(&self) -> String {
        format!("localhost:{}", self.ports.first)
    }

    /// The options that name the database in SQL.
    pub(crate) fn options(&self) -> String {
        format!("host = '{}', database = 'erp', username = 'erp'", self.host())
    }

    /// The statement that creates the source `erp`, of the publication `erp`.
    fn source(&self) -> String {
        format!("CREATE SOURCE erp FROM POSTGRES ({}, publication = 'erp')", self.options())
    }

    /// The same for a source whose tables may be read while they lack rows.
    fn source_setting_aside(&self) -> String {
        self.source().replace("publication =", "on_refused = 'set_aside', publication =")
    }

    async fn connect_as(&self, user: &str) -> Client {
        connect(self.ports.first, user).await.unwrap()
    }

    pub(crate) async fn run(&self, script: &str) {
        self.connect_as("erp").await.batch_execute(script).await.unwrap();
    }

    /// The rows of a query, with every value as text.
    pub(crate) async fn rows(&self, query: &str) -> Value {
        text_rows(&self.connect_as("erp").await, query).await.unwrap()
    }

    async fn comes_to(&self, query: &str, expected: &Value) {
        let client = self.connect_as("erp").await;
        let agrees = async || (text_rows(&client, query).await.ok()? == *expected).then_some(());
        until(&format!("PostgreSQL gives {expected} for {query}"), agrees).await;
    }

    /// Waits until the creation of a slot waits for a transaction. The source is `snapshotting` only for 15 s of that.
    async fn holds_up_snapshot(&self) {
        self.comes_to(&format!("SELECT count(*) > 0 FROM {HELD_UP_SENDERS}"), &json!([["t"]])).await;
    }

    /// Waits until the engine has the rows that `table` has here. `columns` are separated by spaces.
    async fn is_replicated(&self, sql: &Sql, table: &str, columns: &str) {
        let query = listing(table, columns);
        let expected = self.rows(&query).await;
        let agrees = async || (Value::from(sql.0.sql(&query).await.ok()?.rows) == expected).then_some(());
        until(&format!("{table} is replicated"), agrees).await;
    }

    /// Waits until the table of `view` in the schema `live` has the rows that the view has now.
    async fn is_delivered(&self, sql: &Sql, view: &str, columns: &str) {
        self.comes_to(&listing(&format!("live.{view}"), columns), &sql.rows(&listing(view, columns)).await).await;
    }
}

/// Starts a server and runs `script` there. Returns what keeps the server running, and the statement that creates the
/// source `erp`, of the publication `erp`.
pub(crate) async fn database_with(script: &str) -> (impl Sized + use<>, String) {
    let database = Database::start().await;
    database.run(script).await;
    let source = database.source();
    (database, source)
}

async fn connect(port: u16, user: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) =
        tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user={user} dbname=erp {STYLES}"), NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn text_rows(client: &Client, query: &str) -> Result<Value, tokio_postgres::Error> {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => Some(Value::from_iter((0..row.len()).map(|column| row.get(column)))),
        _ => None,
    };
    Ok(client.simple_query(query).await?.into_iter().filter_map(values).collect())
}

/// A query that gives the same answer in both systems if `relation` has the same rows in both.
fn listing(relation: &str, columns: &str) -> String {
    let texts = Vec::from_iter(columns.split(' ').map(|column| format!("{column}::text")));
    let order = Vec::from_iter((1..=texts.len()).map(|position| position.to_string()));
    format!("SELECT {} FROM {relation} ORDER BY {}", texts.join(", "), order.join(", "))
}
