//! The clients that commit transactions, each of which puts its number into two tables. None is ever sent twice.
//!
//! Most also read what they change. If one of those loses another's write, or a batch's, `unbalanced` or `mail` shows it.

use fastrand::Rng;
use tokio::time::timeout;
use tokio_postgres::SimpleQueryMessage;

use super::postgres::{self, Session};
use super::{Client, nap};
use crate::record::{Event, Manner, Outcome};
use crate::schema::ACCOUNTS;

pub(super) async fn transfer_by_http(mut client: Client, manners: &[Manner]) {
    loop {
        let Transfer { number, manner, script, .. } = Transfer::draw(&mut client, manners);
        let outcome = match client.sql(&script).await {
            exchange if exchange.is_in_doubt() => Outcome::InDoubt,
            exchange if exchange.succeeded() => Outcome::Committed,
            exchange => Outcome::Refused(exchange.code().to_owned()),
        };
        client.shared.record(Event::Transferred { number, manner, outcome });
        rest(manner, &mut client.rng).await;
    }
}

pub(super) async fn transfer_by_postgres(mut client: Client, manners: &[Manner]) {
    loop {
        if let Some(session) = Session::open(&client).await {
            transfer_until_failure(&mut client, &session, manners).await;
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

async fn transfer_until_failure(client: &mut Client, session: &Session, manners: &[Manner]) {
    loop {
        let transfer = Transfer::draw(client, manners);
        let outcome = match timeout(client.time_limit() * 3, transfer.commit(session)).await {
            Ok(Ok(())) => Outcome::Committed,
            Ok(Err(error)) => match postgres::failed(client.begin(), &error) {
                exchange if matches!(exchange.status, None | Some(503)) => Outcome::InDoubt,
                exchange => Outcome::Refused(exchange.code().to_owned()),
            },
            Err(_) => Outcome::InDoubt,
        };
        let has_failed = !matches!(outcome, Outcome::Committed);
        client.shared.record(Event::Transferred { number: transfer.number, manner: transfer.manner, outcome });
        if has_failed {
            return;
        }
        rest(transfer.manner, &mut client.rng).await;
    }
}

/// Pauses between transactions. Those that read block other writes when they conflict, so they are sent less often.
async fn rest(manner: Manner, rng: &mut Rng) {
    nap(if manner == Manner::Insert { 50 } else { rng.u64(..400) }).await;
}

struct Transfer {
    number: u64,
    manner: Manner,
    /// Begins the transaction, and yields the balance that stands for `$balance` in the script.
    opening: String,
    script: String,
}

impl Transfer {
    fn draw(client: &mut Client, manners: &[Manner]) -> Self {
        let number = client.shared.fresh_number();
        let manner = manners[client.rng.usize(..manners.len())];
        let id = client.rng.u32(..ACCOUNTS);
        let amount = client.rng.u32(1..1_000);
        let account = format!("accounts WHERE id = {id}");
        let opening = match manner {
            Manner::ForUpdate => format!("BEGIN; SELECT balance FROM {account} FOR UPDATE"),
            Manner::Serializable => format!("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT balance FROM {account}"),
            Manner::Returning => format!("BEGIN; DELETE FROM {account} RETURNING balance"),
            _ => "BEGIN".to_owned(),
        };
        let post = format!("INSERT INTO postings VALUES ({id}, {amount});");
        let change = match manner {
            Manner::Insert => String::new(),
            Manner::Update => format!("UPDATE accounts SET balance = balance + {amount} WHERE id = {id}; {post}"),
            Manner::OnConflict => format!(
                "INSERT INTO accounts VALUES ({id}, {amount})
                 ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance; {post}"
            ),
            Manner::Move => "INSERT INTO filed SELECT till, amount FROM inbox; DELETE FROM inbox;".to_owned(),
            Manner::ForUpdate | Manner::Serializable | Manner::Returning => {
                format!("INSERT INTO accounts VALUES ({id}, $balance + {amount}); {post}")
            }
        };
        let script = format!("{change} INSERT INTO debits VALUES ({number}); INSERT INTO refunds VALUES ({number})");
        Self { number, manner, opening, script }
    }

    async fn commit(&self, session: &Session) -> Result<(), tokio_postgres::Error> {
        let answer = session.statements.simple_query(&self.opening).await?;
        let balance = answer.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        let script = self.script.replace("$balance", balance.unwrap_or("0"));
        session.statements.batch_execute(&format!("{script}; COMMIT")).await
    }
}
