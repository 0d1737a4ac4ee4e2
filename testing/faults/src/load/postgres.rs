//! Sessions of the PostgreSQL protocol, whose answers are recorded in the same form as those of HTTP.

use serde_json::{Value, json};
use tokio::time::timeout;
use tokio_postgres::config::SslMode;
use tokio_postgres::types::Type;
use tokio_postgres::{Config, Error, Row, ToStatement};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use super::{Client, Credentials};
use crate::record::Exchange;

/// Hangs up when it is dropped, even amid a statement.
pub(super) struct Session {
    pub statements: tokio_postgres::Client,
    _connection: AbortOnDropHandle<Result<(), Error>>,
}

impl Session {
    /// A gateway speaks this protocol on the port after that of its HTTP.
    pub(super) async fn open(client: &Client) -> Option<Self> {
        let (host, port) = client.shared.gateways[client.gateway].rsplit_once(':').expect("an address has a port");
        let mut config = Config::new();
        config.host(host).port(port.parse::<u16>().expect("a port is a number") + 1).user("deltaflow");
        let Credentials { token, is_encrypted, tls } = &client.shared.credentials;
        config.password(token.as_deref().unwrap_or_default());
        config.ssl_mode(if *is_encrypted { SslMode::Require } else { SslMode::Disable });
        let connecting = config.connect(MakeRustlsConnect::new(tls.clone()));
        let (statements, connection) = timeout(client.time_limit(), connecting).await.ok()?.ok()?;
        Some(Self { statements, _connection: AbortOnDropHandle::new(tokio::spawn(connection)) })
    }

    /// Goes by the extended protocol, in binary. The answer has no `time`, since this protocol tells none.
    pub(super) async fn query(&self, client: &mut Client, sql: &(impl ToStatement + ?Sized)) -> Exchange {
        let exchange = client.begin();
        match client.in_time(self.statements.query(sql, &[])).await {
            Some(Ok(rows)) => exchange.answered(200, json!({"rows": Value::from_iter(rows.iter().map(values))})),
            Some(Err(error)) => failed(exchange, &error),
            None => exchange,
        }
    }
}

pub(super) fn failed(exchange: Exchange, error: &Error) -> Exchange {
    match as_http(error) {
        Some((status, body)) => exchange.answered(status, body),
        None => exchange,
    }
}

/// The status and the body that mean the same. `None` if it was the connection that failed.
pub(super) fn as_http(error: &Error) -> Option<(u16, Value)> {
    let error = error.as_db_error()?;
    let (status, code) = match error.code().code() {
        _ if error.message().contains("suspended") => (409, "suspended"),
        "22012" => (409, "division_by_zero"),
        "42P01" => (404, "undefined_table"),
        state @ "72000" => (410, state),
        state @ "57P03" => (503, state),
        state if state.starts_with("XX") => (500, state),
        state => (400, state),
    };
    Some((status, json!({"error": {"code": code, "message": error.message()}})))
}

fn values(row: &Row) -> Value {
    let value = |column: usize| match *row.columns()[column].type_() {
        Type::INT4 => row.try_get::<_, Option<i32>>(column).map(Value::from),
        Type::INT8 => row.try_get::<_, Option<i64>>(column).map(Value::from),
        _ => row.try_get::<_, Option<String>>(column).map(Value::from),
    };
    // What can't be decoded is kept as text, for the checks to find.
    (0..row.len()).map(|column| value(column).unwrap_or_else(|error| error.to_string().into())).collect()
}
