//! Cuts the client's own text out of a script: each statement's for the list of sessions and the audit log, and a
//! query's for binding it again later.
//!
//! Invariant: the excerpt of a statement that writes or erases rows holds none of its constants, so that a value which
//! is erased from a table does not live on in a log.
//!
//! Invariant: no text that is parsed was printed from a syntax tree. `sqlparser` leaves some quotes undoubled, and prints
//! `- -x` as a comment, so its print can mean something else.

use std::sync::Arc;

use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::{depths, is_word};

/// How much of a statement's text is kept. It is enough for all but the longest definitions.
const MAX_EXCERPT_BYTES: usize = 8 << 10;
/// What stands in an excerpt for a constant that is left out.
const OMITTED: &str = "...";
/// The words with which a statement, or a part of one, writes or erases rows.
const ROW_VERBS: [&str; 7] = ["purge", "insert", "update", "delete", "merge", "copy", "execute"];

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
        if carries_rows(tokens) {
            return self.without_constants(tokens).into();
        }
        self.advance(tokens[tokens.len() - 1].span.end, MAX_EXCERPT_BYTES).into()
    }

    /// The beginning of the text of `tokens`, with neither constants nor comments. For example,
    /// `PURGE FROM t /* Ada */ WHERE id = 7` becomes `PURGE FROM t WHERE id = ...`.
    fn without_constants(&mut self, tokens: &[TokenWithSpan]) -> String {
        let mut text = String::new();
        let mut is_among_values = false;
        for TokenWithSpan { token, span } in tokens {
            if text.len() >= MAX_EXCERPT_BYTES {
                break;
            }
            if !self.advance(span.start, usize::MAX).is_empty() {
                text.push(' ');
            }
            let written = self.advance(span.end, MAX_EXCERPT_BYTES);
            let is_constant = match token {
                Token::Number(..) | Token::HexStringLiteral(_) | Token::DollarQuotedString(_) => true,
                // A text such as "ada@example.com" is often put in the quotes for a name by mistake.
                Token::Word(word) => {
                    is_among_values && word.value.contains(|it: char| !it.is_alphanumeric() && it != '_')
                }
                _ => written.contains('\''),
            };
            text.push_str(if is_constant { OMITTED } else { written });
            is_among_values = is_among_values || is_one_of(token, &["where", "values", "set"]);
            self.advance(span.end, usize::MAX);
        }
        text.truncate(text.floor_char_boundary(MAX_EXCERPT_BYTES));
        text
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

/// Whether a statement's constants may be the values of rows that it writes or erases. This goes by its words, so that it
/// also holds for a statement that is refused later.
fn carries_rows(tokens: &[TokenWithSpan]) -> bool {
    if is_one_of(&tokens[0].token, &["create"]) {
        // Of the definitions, only `CREATE TABLE AS` has rows. A view's text stays in the catalog in any case.
        let is_table = tokens.iter().take(4).any(|token| is_one_of(&token.token, &["table"]));
        return is_table && depths(tokens).any(|(depth, token)| depth == 0 && is_one_of(token, &["as"]));
    }
    !is_one_of(&tokens[0].token, &["alter"]) && tokens.iter().any(|token| is_one_of(&token.token, &ROW_VERBS))
}

fn is_one_of(token: &Token, words: &[&str]) -> bool {
    matches!(token, Token::Word(_)) && words.iter().any(|word| is_word(token, word))
}
