//! The clients that commit transactions, each of which puts its number into two tables. None is ever sent twice.

use tokio::time::timeout;
use tokio_postgres::error::SqlState;

use super::postgres::Session;
use super::{Client, nap};
use crate::record::{Event, Outcome};

pub(super) async fn transfer_by_http(mut client: Client) {
    loop {
        let number = client.shared.fresh_number();
        let outcome = match client.sql(&inserts(number)).await {
            exchange if exchange.is_in_doubt() => Outcome::InDoubt,
            exchange if exchange.succeeded() => Outcome::Committed,
            exchange => Outcome::Refused(exchange.body.to_string()),
        };
        client.shared.record(Event::Transferred { number, is_by_postgres: false, outcome });
        nap(50).await;
    }
}

pub(super) async fn transfer_by_postgres(mut client: Client) {
    loop {
        if let Some(session) = Session::open(&client).await {
            transfer_until_failure(&client, &session.statements).await;
        }
        client.move_on();
        nap(50).await;
    }
}

/// Lists the transactions that took effect.
pub(super) async fn audit(mut client: Client) {
    let (exchange, _) = client.insist("SELECT transfer FROM debits").await;
    client.shared.record(Event::Audited(exchange));
}

async fn transfer_until_failure(client: &Client, session: &tokio_postgres::Client) {
    loop {
        let number = client.shared.fresh_number();
        let script = format!("BEGIN; {}; COMMIT", inserts(number));
        let outcome = match timeout(client.time_limit(), session.batch_execute(&script)).await {
            Ok(Ok(())) => Outcome::Committed,
            Ok(Err(error)) => match error.as_db_error() {
                Some(error) if *error.code() != SqlState::CANNOT_CONNECT_NOW => Outcome::Refused(error.to_string()),
                _ => Outcome::InDoubt,
            },
            Err(_) => Outcome::InDoubt,
        };
        let has_failed = !matches!(outcome, Outcome::Committed);
        client.shared.record(Event::Transferred { number, is_by_postgres: true, outcome });
        if has_failed {
            return;
        }
        nap(50).await;
    }
}

fn inserts(number: u64) -> String {
    format!("INSERT INTO debits VALUES ({number}); INSERT INTO refunds VALUES ({number})")
}
