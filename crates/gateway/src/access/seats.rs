//! Counts each token's connections, so that one stolen device can't take them all.

use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_model::{Code, Error, Result};
use deltaflow_plan::Token;
use parking_lot::Mutex;

use super::Caller;

/// By the token's digest, so that the new holder of a name never waits for the old one to leave.
#[derive(Clone, Default)]
pub(super) struct Seats(Arc<Mutex<HashMap<[u8; 32], u32>>>);

/// The right to one connection, until it is dropped.
pub(crate) struct Seat {
    seats: Seats,
    token: Arc<Token>,
}

impl Seats {
    pub(super) fn take(&self, token: &Arc<Token>, limit: u32) -> Result<Seat> {
        let mut seats = self.0.lock();
        let taken = seats.get(&token.verifier.digest).copied().unwrap_or(0);
        if taken >= limit {
            let message = format!("token \"{}\" has as many connections as its role allows: {limit}", token.name);
            return Err(Error::new(Code::Overloaded, message).with_hint("Close one, or raise its CONNECTION LIMIT."));
        }
        seats.insert(token.verifier.digest, taken + 1);
        Ok(Seat { seats: self.clone(), token: token.clone() })
    }
}

impl Seat {
    pub(crate) fn holder(&self) -> Caller {
        Caller::Holder(self.token.clone())
    }

    pub(crate) fn is_for(&self, token: &Arc<Token>) -> bool {
        Arc::ptr_eq(&self.token, token)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let (mut seats, digest) = (self.seats.0.lock(), self.token.verifier.digest);
        if let Some(others @ 1..) = seats.remove(&digest).map(|taken| taken - 1) {
            seats.insert(digest, others);
        }
    }
}
