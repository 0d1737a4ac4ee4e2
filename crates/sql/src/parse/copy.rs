//! Reads `COPY`, whose options `sqlparser` knows only in part.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::{constant, string};
use super::take_words;
use crate::names;

#[derive(Debug)]
pub(crate) struct CopySyntax {
    pub subject: Subject,
    /// Whether the data comes from `STDIN` or goes to `STDOUT`, and not a file or a program.
    pub is_with_client: bool,
    /// The options' names in lower case, each with its value if it has one.
    pub options: Vec<(String, Option<String>)>,
}

#[derive(Debug)]
pub(crate) enum Subject {
    Into(ast::ObjectName, Vec<ast::Ident>),
    OutOf(Box<ast::Query>),
}

/// Parses what follows the word `COPY`.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<CopySyntax, ParserError> {
    let subject = if parser.consume_token(&Token::LParen) {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen)?;
        parser.expect_keyword(Keyword::TO)?;
        Subject::OutOf(query)
    } else {
        let name = parser.parse_object_name(false)?;
        let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false)?;
        match parser.expect_one_of_keywords(&[Keyword::FROM, Keyword::TO])? {
            Keyword::FROM => Subject::Into(name, columns),
            _ => Subject::OutOf(select(&name, &columns)?),
        }
    };
    let is_with_client = take_words(parser, &[if matches!(subject, Subject::Into(..)) { "stdin" } else { "stdout" }]);
    if !is_with_client {
        take_words(parser, &["program"]);
        string(parser)?;
    }
    take_words(parser, &["with"]);
    let mut options = Vec::new();
    if parser.consume_token(&Token::LParen) {
        options = parser.parse_comma_separated(option)?;
        parser.expect_token(&Token::RParen)?;
    }
    while matches!(parser.peek_token_ref().token, Token::Word(_)) {
        options.push(bare_option(parser)?);
    }
    Ok(CopySyntax { subject, is_with_client, options })
}

fn select(name: &ast::ObjectName, columns: &[ast::Ident]) -> Result<Box<ast::Query>, ParserError> {
    let quoted = columns.iter().map(|column| names::quoted(&names::folded(column)));
    let list = if columns.is_empty() { "*".into() } else { itertools::join(quoted, ", ") };
    let name = names::quoted_path(name);
    Parser::new(&sqlparser::dialect::PostgreSqlDialect {})
        .try_with_sql(&format!("SELECT {list} FROM {name}"))?
        .parse_query()
}

fn option(parser: &mut Parser<'_>) -> Result<(String, Option<String>), ParserError> {
    let name = names::folded(&parser.parse_identifier()?);
    let value = match parser.peek_token().token {
        Token::Comma | Token::RParen => return Ok((name, None)),
        // Only options that are refused by their names take a list.
        Token::LParen if name.starts_with("force_") => {
            return parser.parse_parenthesized_column_list(IsOptional::Mandatory, false).map(|_| (name, None));
        }
        _ => constant(parser)?,
    };
    Ok((name, Some(value)))
}

/// Parses one option in the older syntax without parentheses, as in `CSV HEADER DELIMITER AS ';'`.
fn bare_option(parser: &mut Parser<'_>) -> Result<(String, Option<String>), ParserError> {
    let name = names::folded(&parser.parse_identifier()?);
    Ok(match &*name {
        "csv" | "binary" => ("format".into(), Some(name)),
        "header" | "freeze" => (name, None),
        _ => {
            take_words(parser, &["as"]);
            (name, Some(string(parser)?))
        }
    })
}
