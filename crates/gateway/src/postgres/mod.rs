//! The PostgreSQL protocol, simple and extended, as `docs/reference/postgres.md` describes it.
//!
//! `pgwire` supplies the messages and SCRAM. The conversation is our own loop, because a subscription must flush as it
//! goes, and because the end of a request is where a transaction commits.

mod connection;
mod conversation;
mod copy;
mod cursor;
mod extended;
mod portal;
mod rows;
mod socket;
mod startup;
mod statement;
mod subscribe;
mod types;

use std::convert::Infallible;
use std::sync::Arc;

use deltaflow_model::Error;

pub(crate) use self::extended::check_unchanged;
use self::startup::LoginService;
pub(crate) use self::types::parse as parse_parameter;
use crate::{Gateway, Listener};

/// Serves the PostgreSQL protocol on `listener` until the future is dropped.
pub(crate) async fn serve(gateway: Gateway, listener: Listener) -> Infallible {
    let login = Arc::new(LoginService::new(gateway.clone(), listener.tls.clone()));
    let converse = |stream, address, unauthenticated| {
        let login = login.clone();
        // The future is boxed, since each future that wraps it would otherwise have room for it twice.
        Box::pin(async move {
            if let Err(error) = login.converse(stream, address, unauthenticated).await {
                tracing::debug!(%error, "a PostgreSQL connection broke");
            }
        })
    };
    listener.serve(&gateway, fatal_error, converse).await
}

/// The message that refuses a connection for this `reason`.
fn fatal_error(reason: &Error) -> Vec<u8> {
    let hint = reason.hint.as_deref().unwrap_or_default();
    let fields = format!("SFATAL\0C{}\0M{}\0H{hint}\0\0", reason.code.sqlstate(), reason.message);
    [&b"E"[..], &(fields.len() as u32 + 4).to_be_bytes(), fields.as_bytes()].concat()
}
