//! Bounds the memory that all clients' statements take at a gateway, from their parsing until they are dropped.
//!
//! A syntax tree takes hundreds of times as much as its text, and transactions and prepared statements keep theirs.
//!
//! Invariant: a very short statement can always run, however much others hold, so that anyone can end a transaction and an
//! administrator can end a session. It is refused only if it would be kept along with many others.
//!
//! Invariant: a limited token holds no more than it leaves free, apart from a few short statements, so it cannot keep
//! others from running long ones.

use deltaflow_memory::{MemoryClass, MemoryHolder, MemoryTree, NoRoom, Reservation};
use deltaflow_model::{Code, Error, Field, Result};

/// A statement that takes no more than this is short.
const SHORT_BYTES: usize = 256 << 10;
/// One that takes no more than this, as `COMMIT` and `DROP` do, runs even if short ones have taken all their room.
const TINY_BYTES: usize = 20 << 10;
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

/// Reserves `bytes` for a script or for parameters, which may be a limited `token`'s.
pub(crate) fn charge(memory: &MemoryTree, bytes: usize, token: Option<&MemoryHolder>) -> Result<Reservation> {
    reserve(memory, bytes, token).or_else(|refusal| {
        let mut short = memory.reservation(MemoryClass::ShortStatements, token.cloned());
        let is_fair = short.holders_other_bytes().is_none_or(|held| held + bytes <= short.limit_bytes() / 2);
        let is_full = memory.held_bytes(MemoryClass::ShortStatements) >= short.limit_bytes();
        if !is_fair || bytes > if is_full { TINY_BYTES } else { SHORT_BYTES } {
            return Err(refusal);
        }
        short.set(bytes);
        Ok(short)
    })
}

/// Fails if a transaction or a connection that keeps `count` statements may not keep another.
pub(crate) fn check_room_to_keep(memory: &MemoryTree, count: usize, token: Option<&MemoryHolder>) -> Result<()> {
    if count < FEW_STATEMENTS { Ok(()) } else { reserve(memory, SHORT_BYTES, token).map(drop) }
}

fn reserve(memory: &MemoryTree, bytes: usize, token: Option<&MemoryHolder>) -> Result<Reservation> {
    let reservation = memory.reservation(MemoryClass::Statements, token.cloned());
    let spare_bytes = reservation.holders_other_bytes().map_or(0, |held| held.saturating_add(bytes));
    reservation.grown(bytes, spare_bytes).map_err(|level| match level {
        NoRoom::InProcess => Error::new(Code::Overloaded, "this node has too little memory left for the statement")
            .with_hint("Send it again shortly, or to another node, or send shorter statements, or raise --memory."),
        NoRoom::InClass => {
            let limit_mib = memory.limit_bytes(MemoryClass::Statements) >> 20;
            Error::new(Code::TooLarge, format!("statements may take at most {limit_mib} MiB of this node's memory"))
                .with_detail("That includes the statements of all open transactions, and those that are prepared. A limited token may take only as much as it leaves free.")
                .with_hint("Send shorter statements, commit more often, or use COPY.")
        }
    })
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
        let memory = MemoryTree::new(1 << 30);
        for sizes in [[100 << 20, 1 << 20, SHORT_BYTES], [SHORT_BYTES; 3]] {
            let [hostile, honest] = <[MemoryHolder; 2]>::default();
            let fill = |bytes| Vec::from_iter((0..5_000).map_while(|_| charge(&memory, bytes, Some(&hostile)).ok()));
            let _held = sizes.map(fill);
            assert!(check_room_to_keep(&memory, FEW_STATEMENTS, Some(&hostile)).is_err());
            charge(&memory, 200 << 20, None).unwrap();
            charge(&memory, 100 << 20, Some(&honest)).unwrap();
            check_room_to_keep(&memory, 1_000, Some(&honest)).unwrap();
        }
    }

    #[test]
    fn a_token_can_end_its_transaction_when_others_have_taken_all_the_rest() {
        let memory = MemoryTree::new(1 << 30);
        let token = MemoryHolder::default();
        let _held = [Some(&token), None].map(|holder| charge(&memory, 256 << 20, holder).unwrap());
        charge(&memory, SHORT_BYTES, Some(&token)).unwrap();
    }
}
