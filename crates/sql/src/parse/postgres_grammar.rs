//! Tells a statement that is misspelled from one that PostgreSQL can read and we cannot.
//!
//! `sqlparser` reads only part of PostgreSQL's dialect. So when it fails, the statement is given to a parser that is
//! generated from PostgreSQL's own grammar. If that accepts it, the error is "not supported" and not a syntax error.

use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Error};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::stack::StackSize;
use crate::errors::unsupported;

/// A longer statement keeps its syntax error. That bounds the time and the stack that the second parser takes, once for
/// each script, and is several times the longest query of TPC-DS.
const MAX_BYTES: usize = 32 << 10;

/// The `error` from parsing the statement that has these `tokens` in `script`, unless PostgreSQL could parse it. With no
/// tokens, the whole script is the statement.
pub(super) fn reconsider(error: Error, script: &str, tokens: &[TokenWithSpan]) -> Error {
    let offset = |location| offset_of(location, script);
    let text = match tokens.first().zip(tokens.last()) {
        Some((first, last)) => script.get(offset(first.span.start)..offset(last.span.end)).unwrap_or(script),
        None => script,
    };
    let is_valid = || contain(|| postgresql_cst_parser::parse(text).is_ok()).unwrap_or(false);
    if error.code != Code::Syntax || text.len() > MAX_BYTES || !StackSize::for_tree_of(text.len()).run(is_valid) {
        return error;
    }

    // The first parser's message ends with the place where it stopped. A quoted text is not repeated, in case it is secret.
    match tokens.iter().find(|token| error.message.ends_with(&token.span.start.to_string())) {
        Some(TokenWithSpan { token: word @ Token::Word(_), span }) => {
            unsupported(format_args!("the syntax near \"{word}\"{}", span.start))
        }
        Some(TokenWithSpan { span, .. }) => unsupported(format_args!("the syntax{}", span.start)),
        None => unsupported("this statement's syntax"),
    }
}

/// The offset in bytes of a location, whose line and column count characters from 1.
fn offset_of(Location { line, column }: Location, script: &str) -> usize {
    let line_start: usize = script.split_inclusive('\n').take(line.saturating_sub(1) as usize).map(str::len).sum();
    let before = script[line_start..].chars().take(column.saturating_sub(1) as usize);
    line_start + before.map(char::len_utf8).sum::<usize>()
}
