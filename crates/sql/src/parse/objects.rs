//! Parses the statements about schemas, enum types, comments, names and the options of tables, and `TRUNCATE`.

use sqlparser::ast::{ObjectName, SqlOption};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::string;
use super::{is_word, take_words};
use crate::names;

/// The kinds of relation, as statements name them.
const RELATIONS: [&str; 3] = ["table", "view", "materialized view"];

#[derive(Debug)]
pub(crate) enum ObjectSyntax {
    CreateSchema {
        name: String,
        if_not_exists: bool,
    },
    DropSchemas(DropList),
    CreateEnum {
        name: ObjectName,
        labels: Vec<String>,
    },
    /// `ALTER TYPE ... ADD VALUE`. `neighbour` is another label, and whether the new one goes after it.
    AddLabel {
        name: ObjectName,
        label: String,
        if_not_exists: bool,
        neighbour: Option<(String, bool)>,
    },
    DropTypes(DropList),
    Comment {
        kind: &'static str,
        name: ObjectName,
        text: Option<String>,
    },
    Rename {
        kind: &'static str,
        name: ObjectName,
        if_exists: bool,
        change: NameChange,
    },
    /// `ALTER TABLE ... SET (...)` or `RESET (...)`. One of the two lists is empty.
    AlterOptions {
        name: ObjectName,
        if_exists: bool,
        set: Vec<SqlOption>,
        reset: Vec<String>,
    },
    Truncate(Vec<ObjectName>),
    /// `REFRESH MATERIALIZED VIEW`.
    Refresh(ObjectName),
}

#[derive(Debug)]
pub(crate) struct DropList {
    pub names: Vec<ObjectName>,
    pub if_exists: bool,
    pub cascade: bool,
}

#[derive(Debug)]
pub(crate) enum NameChange {
    Name(String),
    Schema(String),
    Column { from: String, to: String },
}

/// Parses one of these statements. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<Option<ObjectSyntax>, ParserError> {
    let start = parser.index();
    let syntax = if take_words(parser, &["create", "schema"]) {
        let if_not_exists = take_words(parser, &["if", "not", "exists"]);
        Some(ObjectSyntax::CreateSchema { name: word(parser)?, if_not_exists })
    } else if take_words(parser, &["drop", "schema"]) {
        Some(ObjectSyntax::DropSchemas(drop_list(parser)?))
    } else if take_words(parser, &["drop", "type"]) {
        Some(ObjectSyntax::DropTypes(drop_list(parser)?))
    } else if take_words(parser, &["create", "type"]) {
        create_enum(parser)?
    } else if take_words(parser, &["alter", "type"]) {
        add_label(parser)?
    } else if take_words(parser, &["alter"]) {
        alter_relation(parser)?
    } else if take_words(parser, &["comment", "on"]) {
        comment(parser)?
    } else if take_words(parser, &["truncate"]) {
        Some(truncate(parser)?)
    } else if take_words(parser, &["refresh", "materialized", "view"]) {
        take_words(parser, &["concurrently"]);
        let name = parser.parse_object_name(false)?;
        take_words(parser, &["with", "data"]);
        Some(ObjectSyntax::Refresh(name))
    } else {
        None
    };
    while syntax.is_none() && parser.index() > start {
        parser.prev_token();
    }
    Ok(syntax)
}

fn drop_list(parser: &mut Parser<'_>) -> Result<DropList, ParserError> {
    let if_exists = take_words(parser, &["if", "exists"]);
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    Ok(DropList { names, if_exists, cascade: !take_words(parser, &["restrict"]) && take_words(parser, &["cascade"]) })
}

fn create_enum(parser: &mut Parser<'_>) -> Result<Option<ObjectSyntax>, ParserError> {
    let name = parser.parse_object_name(false)?;
    if !take_words(parser, &["as", "enum", "("]) {
        return Ok(None);
    }
    let labels = parser.parse_comma_separated0(string, Token::RParen)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Some(ObjectSyntax::CreateEnum { name, labels }))
}

fn add_label(parser: &mut Parser<'_>) -> Result<Option<ObjectSyntax>, ParserError> {
    let name = parser.parse_object_name(false)?;
    if !take_words(parser, &["add", "value"]) {
        return Ok(None);
    }
    let if_not_exists = take_words(parser, &["if", "not", "exists"]);
    let label = string(parser)?;
    let neighbour = match take_one_of(parser, &["before", "after"]) {
        Some(side) => Some((string(parser)?, side == "after")),
        None => None,
    };
    Ok(Some(ObjectSyntax::AddLabel { name, label, if_not_exists, neighbour }))
}

fn alter_relation(parser: &mut Parser<'_>) -> Result<Option<ObjectSyntax>, ParserError> {
    let Some(kind) = take_one_of(parser, &RELATIONS) else { return Ok(None) };
    let if_exists = take_words(parser, &["if", "exists"]);
    take_words(parser, &["only"]);
    let name = parser.parse_object_name(false)?;
    let has_list = parser.peek_nth_token_ref(1).token == Token::LParen;
    if kind == "table" && has_list && is_word(&parser.peek_token_ref().token, "set") {
        let set = parser.parse_options(Keyword::SET)?;
        return Ok(Some(ObjectSyntax::AlterOptions { name, if_exists, set, reset: Vec::new() }));
    } else if kind == "table" && take_words(parser, &["reset", "("]) {
        let reset = parser.parse_comma_separated(word)?;
        parser.expect_token(&Token::RParen)?;
        return Ok(Some(ObjectSyntax::AlterOptions { name, if_exists, set: Vec::new(), reset }));
    }
    let change = if take_words(parser, &["rename", "to"]) {
        NameChange::Name(word(parser)?)
    } else if take_words(parser, &["set", "schema"]) {
        NameChange::Schema(word(parser)?)
    } else if !is_word(&parser.peek_nth_token_ref(1).token, "constraint") && take_words(parser, &["rename"]) {
        take_words(parser, &["column"]);
        let from = word(parser)?;
        parser.expect_keyword_is(Keyword::TO)?;
        NameChange::Column { from, to: word(parser)? }
    } else {
        return Ok(None);
    };
    Ok(Some(ObjectSyntax::Rename { kind, name, if_exists, change }))
}

fn comment(parser: &mut Parser<'_>) -> Result<Option<ObjectSyntax>, ParserError> {
    let kinds = [&RELATIONS[..], &["column", "schema", "type"]].concat();
    let Some(kind) = take_one_of(parser, &kinds) else { return Ok(None) };
    let name = parser.parse_object_name(false)?;
    parser.expect_keyword_is(Keyword::IS)?;
    let text = if take_words(parser, &["null"]) { String::new() } else { string(parser)? };
    Ok(Some(ObjectSyntax::Comment { kind, name, text: Some(text).filter(|text| !text.is_empty()) }))
}

/// There are no sequences, foreign keys or inheritance, so the options about those mean nothing.
fn truncate(parser: &mut Parser<'_>) -> Result<ObjectSyntax, ParserError> {
    take_words(parser, &["table"]);
    let tables = parser.parse_comma_separated(|parser| {
        take_words(parser, &["only"]);
        parser.parse_object_name(false)
    })?;
    take_one_of(parser, &["restart identity", "continue identity"]);
    take_one_of(parser, &["cascade", "restrict"]);
    Ok(ObjectSyntax::Truncate(tables))
}

fn take_one_of(parser: &mut Parser<'_>, phrases: &[&'static str]) -> Option<&'static str> {
    phrases.iter().copied().find(|phrase| take_words(parser, &Vec::from_iter(phrase.split(' '))))
}

pub(super) fn word(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    match parser.parse_identifier()? {
        name if name.value.is_empty() => parser.expected("a name that is not empty", parser.peek_token()),
        name => Ok(names::folded(&name)),
    }
}
