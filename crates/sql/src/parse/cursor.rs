//! Parses `DECLARE`, `FETCH`, `MOVE` and `CLOSE`. A cursor only moves forward.

use deltaflow_model::Result;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::objects::word;
use super::session::take_any;
use super::{is_word, syntax_error, take_words};
use crate::errors::{refuse_any, unsupported};
use crate::{CursorCommand, CursorDeclaration};

/// Parses the part of a `DECLARE` that comes before its query. Returns `None`, and consumes nothing, if the statement is
/// of another kind.
pub(super) fn declaration(parser: &mut Parser<'_>) -> Result<Option<CursorDeclaration>> {
    if !take_words(parser, &["declare"]) {
        return Ok(None);
    }
    let name = word(parser).map_err(syntax_error)?;
    let is_binary = take_words(parser, &["binary"]);
    take_any(parser, &["asensitive", "insensitive"]);
    take_words(parser, &["no", "scroll"]);
    refuse_any(&[(take_words(parser, &["scroll"]), "a SCROLL cursor")])?;
    parser.expect_keyword_is(Keyword::CURSOR).map_err(syntax_error)?;
    let is_held = !take_words(parser, &["without", "hold"]) && take_words(parser, &["with", "hold"]);
    parser.expect_keyword_is(Keyword::FOR).map_err(syntax_error)?;
    Ok(Some(CursorDeclaration { name, is_binary, is_held }))
}

/// Parses `FETCH`, `MOVE` or `CLOSE`. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn command(parser: &mut Parser<'_>) -> Result<Option<CursorCommand>> {
    if take_words(parser, &["close"]) {
        let name = (!take_words(parser, &["all"])).then(|| word(parser)).transpose();
        return Ok(Some(CursorCommand::Close(name.map_err(syntax_error)?)));
    }
    let skips = take_words(parser, &["move"]);
    if !skips && !take_words(parser, &["fetch"]) {
        return Ok(None);
    }
    // The last word is the cursor's name, even if it is also the name of a direction.
    let is_name = |parser: &Parser<'_>| parser.peek_nth_token_ref(1).token == Token::EOF;
    if !is_name(parser) {
        take_any(parser, &["next", "forward"]);
    }
    let others = ["prior", "first", "last", "absolute", "relative", "backward", "-", "0"];
    if !is_name(parser) && others.iter().any(|other| is_word(&parser.peek_token_ref().token, other)) {
        return Err(unsupported("moving a cursor in any way but forward"));
    }
    let count = match parser.peek_token_ref().token {
        Token::Number(..) => Some(parser.parse_literal_uint().map_err(syntax_error)? as usize),
        _ => (!take_words(parser, &["all"])).then_some(1),
    };
    take_any(parser, &["from", "in"]);
    Ok(Some(CursorCommand::Fetch { name: word(parser).map_err(syntax_error)?, count, skips }))
}
