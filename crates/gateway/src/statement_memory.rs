//! Bounds the memory that all clients' statements take at a gateway, from their parsing until they are dropped.
//!
//! A syntax tree takes hundreds of times as much as its text, and transactions and prepared statements keep theirs.
//!
//! Invariant: a short statement can always run, however much others hold, so that anyone can end a transaction and an
//! administrator can end a session. It is refused only if it would be kept along with many others.
//!
//! Invariant: a limited token holds no more than it leaves free, apart from a few short statements, so it cannot keep
//! others from running long ones.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_model::{Code, Error, Field, Result};

use crate::budget::AccountCharge;

/// Statements may take this fraction of the process's budget, or else [`MIN_LIMIT_BYTES`].
const BUDGET_FRACTION: usize = 2;
const MIN_LIMIT_BYTES: usize = 64 << 20;
/// A statement that takes no more than this is short.
const SHORT_BYTES: usize = 256 << 10;
/// A token's short statements may take this fraction of the limit beyond the token's share.
const EXCESS_FRACTION: usize = 16;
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

/// What the statements of one limited token take.
#[derive(Default)]
pub(crate) struct TokenStatementMemory {
    held_bytes: Arc<AtomicUsize>,
    /// The part of that which short statements have taken beyond the token's share.
    excess_bytes: Arc<AtomicUsize>,
}

impl StatementMemory {
    /// The share of a process that has this budget.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        Self { limit_bytes: (budget_bytes / BUDGET_FRACTION).max(MIN_LIMIT_BYTES), held_bytes: Arc::default() }
    }

    /// Counts `bytes` of a script or of parameters, also for a limited `token`, until the charges are dropped.
    pub(crate) fn charge(&self, bytes: usize, token: Option<&TokenStatementMemory>) -> Result<Vec<AccountCharge>> {
        let within = |total, limit| AccountCharge::within(total, bytes, limit).ok_or_else(|| self.exhausted());
        let mut charges = Vec::from_iter(token.map(|token| within(&token.held_bytes, usize::MAX)).transpose()?);
        match within(&self.held_bytes, self.limit_for(token)) {
            Err(_) if bytes <= SHORT_BYTES => {
                if let Some(token) = token {
                    charges.push(within(&token.excess_bytes, self.limit_bytes / EXCESS_FRACTION)?);
                }
                charges.push(within(&self.held_bytes, usize::MAX)?);
            }
            outcome => charges.push(outcome?),
        }
        Ok(charges)
    }

    /// Fails if a transaction or a connection that keeps `count` statements may not keep another.
    pub(crate) fn check_room_to_keep(&self, count: usize, token: Option<&TokenStatementMemory>) -> Result<()> {
        if count < FEW_STATEMENTS || self.held_bytes.load(Relaxed) <= self.limit_for(token) {
            Ok(())
        } else {
            Err(self.exhausted())
        }
    }

    /// How much all statements may take, if a limited `token` is to leave as much free as it holds.
    fn limit_for(&self, token: Option<&TokenStatementMemory>) -> usize {
        self.limit_bytes.saturating_sub(token.map_or(0, |token| token.held_bytes.load(Relaxed)))
    }

    fn exhausted(&self) -> Error {
        let message = format!("statements may take at most {} MiB of this node's memory", self.limit_bytes >> 20);
        Error::new(Code::TooLarge, message)
            .with_detail("That includes the statements of all open transactions, and those that are prepared. A limited token may take only as much as it leaves free.")
            .with_hint("Send shorter statements, commit more often, or use COPY.")
    }
}

/// The memory that a list of `columns` takes.
pub(crate) fn columns_bytes(columns: &[Field]) -> usize {
    size_of_val(columns) + columns.iter().map(|column| column.name.len()).sum::<usize>()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_token_leaves_room_for_long_statements_however_it_divides_its_own() {
        let memory = StatementMemory::within(1 << 30);
        for sizes in [[100 << 20, 1 << 20, SHORT_BYTES], [SHORT_BYTES; 3]] {
            let [hostile, honest] = <[TokenStatementMemory; 2]>::default();
            let fill = |bytes| Vec::from_iter((0..5_000).map_while(|_| memory.charge(bytes, Some(&hostile)).ok()));
            let _held = sizes.map(fill);
            assert!(memory.check_room_to_keep(FEW_STATEMENTS, Some(&hostile)).is_err());
            memory.charge(200 << 20, None).unwrap();
            memory.charge(100 << 20, Some(&honest)).unwrap();
            memory.check_room_to_keep(1_000, Some(&honest)).unwrap();
        }
    }

    #[test]
    fn a_token_can_end_its_transaction_when_others_have_taken_all_the_rest() {
        let memory = StatementMemory::within(1 << 30);
        let token = TokenStatementMemory::default();
        let _held = [Some(&token), None].map(|holder| memory.charge(256 << 20, holder).unwrap());
        memory.charge(SHORT_BYTES, Some(&token)).unwrap();
    }
}
