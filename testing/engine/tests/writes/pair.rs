//! Sends each statement to DeltaFlow and to PostgreSQL, and fails if they answer differently.

use std::sync::Arc;

use deltaflow_log::SystemClock;
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::server::TestServer;
use itertools::Itertools;
use postgres::{Client, SimpleQueryMessage};

pub(crate) struct Pair {
    pub ours: Client,
    pub theirs: Client,
    history: Vec<String>,
    _server: TestServer,
}

/// The rows in no order followed by their number, or else the SQLSTATE.
pub(crate) type Reply = Result<Vec<String>, String>;

pub(crate) fn server() -> TestServer {
    TestServer::start(2, Arc::new(SystemClock)).unwrap()
}

pub(crate) fn ask(client: &mut Client, sql: &str) -> Reply {
    ask_in_order(client, sql).map(|rows| rows.into_iter().sorted().collect())
}

/// As [`ask`], with the rows in the order in which they came.
pub(crate) fn ask_in_order(client: &mut Client, sql: &str) -> Reply {
    let messages = client.simple_query(sql).map_err(sqlstate)?;
    let show = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("null")).join(",")),
        SimpleQueryMessage::CommandComplete(count) => Some(format!("~{count}")),
        _ => None,
    };
    Ok(messages.iter().filter_map(show).collect())
}

pub(crate) fn sqlstate(error: postgres::Error) -> String {
    println!("{:?}", error.as_db_error().map(|error| (error.code().code(), error.message())));
    error.code().unwrap_or_else(|| panic!("{error:?}")).code().into()
}

impl Pair {
    pub(crate) fn new(postgres: &Postgres) -> Self {
        let server = server();
        Self { ours: server.connect().unwrap(), theirs: postgres.new_database(), history: Vec::new(), _server: server }
    }

    /// Says whether the statement succeeded.
    pub(crate) fn run(&mut self, sql: &str) -> bool {
        self.history.push(sql.into());
        let ours = ask(&mut self.ours, sql);
        let theirs = ask(&mut self.theirs, sql);
        assert_eq!(ours, theirs, "we and PostgreSQL differ on the last of:\n{};", self.history.join(";\n"));
        ours.is_ok()
    }
}
