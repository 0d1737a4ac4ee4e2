//! Cuts the client's own text out of a script: each statement's for the list of sessions and the audit log, and a
//! query's for binding it again later.
//!
//! Invariant: no text that is parsed was printed from a syntax tree. `sqlparser` leaves some quotes undoubled, and prints
//! `- -x` as a comment, so its print can mean something else.

use std::sync::Arc;

use sqlparser::tokenizer::{Location, TokenWithSpan};

/// How much of a statement's text is kept. It is enough for all but the longest definitions.
const MAX_EXCERPT_BYTES: usize = 8 << 10;

/// A place in a script, which only moves forwards. Tokens know their lines and columns, but not their offsets.
#[derive(Clone)]
pub(super) struct ScriptCursor<'a> {
    rest: &'a str,
    location: Location,
}

impl<'a> ScriptCursor<'a> {
    pub(super) fn new(script: &'a str) -> Self {
        Self { rest: script, location: Location::new(1, 1) }
    }

    /// The beginning of the text of `tokens`, which must not be empty and must follow those of the last call.
    pub(super) fn excerpt(&mut self, tokens: &[TokenWithSpan]) -> Arc<str> {
        self.advance(tokens[0].span.start, usize::MAX);
        self.advance(tokens[tokens.len() - 1].span.end, MAX_EXCERPT_BYTES).into()
    }

    /// The whole text of `tokens`, which must not be empty and must follow those of the last call.
    pub(super) fn text(mut self, tokens: &[TokenWithSpan]) -> &'a str {
        self.advance(tokens[0].span.start, usize::MAX);
        self.advance(tokens[tokens.len() - 1].span.end, usize::MAX)
    }

    /// Moves to `target`, or by about `max_bytes` if that is less, and returns the text that was passed.
    fn advance(&mut self, target: Location, max_bytes: usize) -> &'a str {
        let mut length = 0;
        for letter in self.rest.chars() {
            if self.location >= target || length >= max_bytes {
                break;
            }
            let Location { line, column } = self.location;
            self.location = if letter == '\n' { Location::new(line + 1, 1) } else { Location::new(line, column + 1) };
            length += letter.len_utf8();
        }
        let (passed, rest) = self.rest.split_at(length);
        self.rest = rest;
        passed
    }
}
