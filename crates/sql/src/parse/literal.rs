//! Reads the literals that options and settings take.
//!
//! Invariant: a value is the content of one literal. No other token, such as a parameter, is ever printed to make one.

use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::is_word;
use crate::names;

/// The words that stand for a value in a query. PostgreSQL reserves them, so none is taken for its own spelling.
const WORDS_OF_VALUES: &str = "current_catalog current_date current_role current_time current_timestamp current_user \
    default localtime localtimestamp null session_user user";

/// Consumes a text in any kind of quotes, if one comes next.
pub(super) fn take_string(parser: &mut Parser<'_>) -> Option<String> {
    let text = match parser.peek_token().token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => text,
        Token::DollarQuotedString(quoted) => quoted.value,
        _ => return None,
    };
    parser.advance_token();
    Some(text)
}

/// Parses a text in any kind of quotes.
pub(super) fn string(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    take_string(parser).map_or_else(|| parser.expected("a quoted text", parser.peek_token()), Ok)
}

/// Parses a quoted text, a number that may have a sign, or a word. A word without quotes is put in lower case.
pub(super) fn constant(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    if let Some(text) = take_string(parser) {
        return Ok(text);
    }
    let is_negative = parser.consume_token(&Token::Minus);
    let has_sign = is_negative || parser.consume_token(&Token::Plus);
    let next = parser.next_token();
    match &next.token {
        Token::Number(digits, false) => Ok(format!("{}{digits}", if is_negative { "-" } else { "" })),
        Token::Word(word) if !has_sign && !WORDS_OF_VALUES.split(' ').any(|known| is_word(&next.token, known)) => {
            Ok(names::folded(&word.to_ident(next.span)))
        }
        _ => parser.expected("a quoted text, a number or a word", next),
    }
}
