//! Bounds the memory that all clients' statements take at a gateway, from their parsing until they are dropped.
//!
//! A syntax tree takes hundreds of times as much as its text, and transactions and prepared statements keep theirs.
//!
//! Invariant: a short statement can always run, however much others hold, so that anyone can end a transaction and an
//! administrator can end a session. It is refused only if it would be kept along with many others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_model::{Code, Error, Result};

use crate::budget::AccountCharge;

/// Statements may take this fraction of the process's budget, or else [`MIN_LIMIT_BYTES`].
const BUDGET_FRACTION: usize = 2;
const MIN_LIMIT_BYTES: usize = 64 << 20;
/// A statement that takes no more than this is short.
const SHORT_BYTES: usize = 256 << 10;
/// A transaction or a connection may always keep this many statements.
const FEW_STATEMENTS: usize = 16;
/// The peak memory for a punctuation mark and the word after it, as measured for a long `INSERT ... VALUES` of integers.
const MARK_BYTES: usize = 640;
/// The same for a semicolon, as measured for a script of one-row inserts. The nodes of a statement are large.
const STATEMENT_BYTES: usize = 10 << 10;
/// The same for white space, which leaves nothing in the syntax tree.
const SPACE_BYTES: usize = 256;
/// The same for any other byte, which is copied into a token, a node, an expression and a row.
const TEXT_BYTES: usize = 4;

/// The count of what statements take, and its limit.
pub(crate) struct StatementMemory {
    limit_bytes: usize,
    held_bytes: Arc<AtomicUsize>,
}

impl StatementMemory {
    /// The share of a process that has this budget.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        Self { limit_bytes: (budget_bytes / BUDGET_FRACTION).max(MIN_LIMIT_BYTES), held_bytes: Arc::default() }
    }

    /// Counts `bytes` of a script or of parameters until the charge is dropped.
    pub(crate) fn charge(&self, bytes: usize) -> Result<AccountCharge> {
        let limit = if bytes <= SHORT_BYTES { usize::MAX } else { self.limit_bytes };
        AccountCharge::within(&self.held_bytes, bytes, limit).ok_or_else(|| self.exhausted())
    }

    /// Fails if a transaction or a connection that keeps `count` statements may not keep another.
    pub(crate) fn check_room_to_keep(&self, count: usize) -> Result<()> {
        if count < FEW_STATEMENTS || self.held_bytes.load(Relaxed) <= self.limit_bytes {
            Ok(())
        } else {
            Err(self.exhausted())
        }
    }

    fn exhausted(&self) -> Error {
        let message = format!("statements may take at most {} MiB of this node's memory", self.limit_bytes >> 20);
        Error::new(Code::TooLarge, message)
            .with_detail("That includes the statements of all open transactions, and those that are prepared.")
            .with_hint("Send shorter statements, commit more often, or use COPY.")
    }
}

/// Estimates the memory that parsing and binding `script` take, without allocating any.
///
/// The content of a string is only text. But a quote may not begin or end a string once there has been a comment, an
/// escape or a dollar quote, so from there on all punctuation is counted.
pub(crate) fn estimate_bytes(script: &str) -> usize {
    let script = script.as_bytes();
    let mut quote = None;
    let mut are_quotes_plain = true;
    let mut bytes = 0;
    for (position, &byte) in script.iter().enumerate() {
        match (quote, &script[position..]) {
            (Some(_), [b'\\', b'\'', ..]) | (None, [b'-', b'-', ..] | [b'/', b'*', ..]) => are_quotes_plain = false,
            (None, [b'$', next, ..]) if !next.is_ascii_digit() => are_quotes_plain = false,
            (None, [b'\'' | b'"', ..]) => quote = Some(byte),
            (Some(opening), _) if byte == opening => quote = None,
            _ => {}
        }
        bytes += match byte {
            _ if byte.is_ascii_alphanumeric() || quote.is_some() && are_quotes_plain => TEXT_BYTES,
            _ if byte.is_ascii_whitespace() => SPACE_BYTES,
            b';' => STATEMENT_BYTES,
            _ => MARK_BYTES,
        };
    }
    bytes
}
