//! Reads the statements about sources and sinks.

use deltaflow_catalog::ConnectorKind;
use sqlparser::ast::ObjectName;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::take_string;
use super::{Syntax, take_words};
use crate::names;

const WORDS: [(ConnectorKind, [&str; 4]); 2] = [
    (ConnectorKind::Source, ["source", "sources", "into", "from"]),
    (ConnectorKind::Sink, ["sink", "sinks", "from", "into"]),
];

#[derive(Debug)]
pub(crate) struct ConnectorStatement {
    pub kind: ConnectorKind,
    pub name: ObjectName,
    pub action: Action,
}

#[derive(Debug)]
pub(crate) enum Action {
    /// `CREATE SOURCE` or `CREATE SINK`. `relations` are the table to write, or the views to read.
    Create {
        if_not_exists: bool,
        relations: Vec<ObjectName>,
        system: ExternalSystem,
        options: Vec<(String, ConnectorOptionValue)>,
    },
    Set(Vec<(String, ConnectorOptionValue)>),
    Pause(bool),
    Resnapshot,
    Drop {
        if_exists: bool,
    },
}

#[derive(Debug)]
pub(crate) enum ExternalSystem {
    Kafka,
    Postgres,
    Archive,
    Table(ObjectName),
}

#[derive(Debug)]
pub(crate) enum ConnectorOptionValue {
    Text(String),
    Secret(String),
    Default,
}

/// Parses a statement about a connector. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<Option<Syntax>, ParserError> {
    for (kind, [noun, nouns, near, far]) in WORDS {
        let (name, action) = if take_words(parser, &["create", noun]) {
            let if_not_exists = take_words(parser, &["if", "not", "exists"]);
            let name = parser.parse_object_name(false)?;
            let relations = match take_words(parser, &[near]) {
                true => parser.parse_comma_separated(|parser| parser.parse_object_name(false))?,
                false => Vec::new(),
            };
            expect_words(parser, &[far])?;
            let system = system(parser)?;
            let is_bare = matches!(system, ExternalSystem::Archive | ExternalSystem::Table(_))
                && parser.peek_token_ref().token != Token::LParen;
            let options = if is_bare { Vec::new() } else { options(parser)? };
            (name, Action::Create { if_not_exists, relations, system, options })
        } else if take_words(parser, &["alter", noun]) {
            (parser.parse_object_name(false)?, alteration(parser)?)
        } else if take_words(parser, &["drop", noun]) {
            let if_exists = take_words(parser, &["if", "exists"]);
            (parser.parse_object_name(false)?, Action::Drop { if_exists })
        } else if take_words(parser, &["show", nouns]) {
            return Ok(Some(Syntax::ListConnectors(kind)));
        } else {
            continue;
        };
        return Ok(Some(Syntax::Connector(ConnectorStatement { kind, name, action })));
    }
    Ok(None)
}

fn system(parser: &mut Parser<'_>) -> Result<ExternalSystem, ParserError> {
    if take_words(parser, &["kafka"]) {
        Ok(ExternalSystem::Kafka)
    } else if take_words(parser, &["postgres"]) || take_words(parser, &["postgresql"]) {
        Ok(ExternalSystem::Postgres)
    } else if take_words(parser, &["archive"]) {
        Ok(ExternalSystem::Archive)
    } else if take_words(parser, &["table"]) {
        parser.parse_object_name(false).map(ExternalSystem::Table)
    } else {
        expected(parser, "KAFKA, POSTGRES, TABLE or ARCHIVE")
    }
}

fn alteration(parser: &mut Parser<'_>) -> Result<Action, ParserError> {
    if take_words(parser, &["pause"]) {
        Ok(Action::Pause(true))
    } else if take_words(parser, &["resume"]) {
        Ok(Action::Pause(false))
    } else if take_words(parser, &["resnapshot"]) {
        Ok(Action::Resnapshot)
    } else if take_words(parser, &["set"]) {
        options(parser).map(Action::Set)
    } else {
        expected(parser, "PAUSE, RESUME, RESNAPSHOT or SET")
    }
}

fn options(parser: &mut Parser<'_>) -> Result<Vec<(String, ConnectorOptionValue)>, ParserError> {
    expect_words(parser, &["("])?;
    let mut options = Vec::new();
    while options.is_empty() || take_words(parser, &[","]) {
        let name = word(parser)?;
        expect_words(parser, &["="])?;
        options.push((name, setting(parser)?));
    }
    expect_words(parser, &[")"]).map(|()| options)
}

fn setting(parser: &mut Parser<'_>) -> Result<ConnectorOptionValue, ParserError> {
    if take_words(parser, &["secret"]) {
        word(parser).map(ConnectorOptionValue::Secret)
    } else if take_words(parser, &["default"]) {
        Ok(ConnectorOptionValue::Default)
    } else if let Some(text) = take_string(parser) {
        Ok(ConnectorOptionValue::Text(text))
    } else {
        word(parser).map(ConnectorOptionValue::Text)
    }
}

fn word(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    match parser.peek_token_ref().token {
        Token::Word(_) => parser.parse_identifier().map(|word| names::folded(&word)),
        _ => expected(parser, "a word"),
    }
}

fn expect_words(parser: &mut Parser<'_>, words: &[&str]) -> Result<(), ParserError> {
    if take_words(parser, words) { Ok(()) } else { expected(parser, &words.join(" ").to_uppercase()) }
}

/// A syntax error that does not quote the token it found, which might be a password.
fn expected<T>(parser: &Parser<'_>, what: &str) -> Result<T, ParserError> {
    Err(ParserError::ParserError(format!("Expected: {what}{}", parser.peek_token_ref().span.start)))
}
