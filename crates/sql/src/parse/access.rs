//! Reads the statements about roles, grants and tokens.

use deltaflow_catalog::{Limits, Privilege};
use sqlparser::ast::ObjectName;
use sqlparser::parser::{Parser, ParserError};

use super::take_words;
use crate::names;

#[derive(Debug)]
pub(crate) enum AccessSyntax {
    CreateRole { name: String, if_not_exists: bool, limits: Vec<Limit> },
    AlterRole { name: String, limits: Vec<Limit> },
    DropRole { name: String, if_exists: bool, cascade: bool },
    Grant(GrantSyntax),
    Revoke(GrantSyntax),
    CreateTokens { names: Vec<String>, role: String, or_replace: bool },
    DropTokens { names: Vec<String>, if_exists: bool },
}

#[derive(Debug)]
pub(crate) struct GrantSyntax {
    /// The listed privileges, or `None` for `ALL`.
    pub privileges: Option<Vec<Privilege>>,
    pub on: Targets,
    pub roles: Vec<String>,
}

#[derive(Debug)]
pub(crate) enum Targets {
    Named(Vec<ObjectName>),
    /// `ALL TABLES`, in the listed schemas or else in all.
    AllTables(Vec<String>),
    /// `ALL MATERIALIZED VIEWS`, likewise.
    AllMaterializedViews(Vec<String>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Limit {
    Login(bool),
    Connections(u64),
    QueryBytes(u64),
    LiveQueries(u64),
}

/// Parses a statement about access. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<Option<AccessSyntax>, ParserError> {
    Ok(Some(if take_words(parser, &["create", "role"]) {
        let if_not_exists = take_words(parser, &["if", "not", "exists"]);
        AccessSyntax::CreateRole { name: name(parser)?, if_not_exists, limits: limits(parser)? }
    } else if take_words(parser, &["alter", "role"]) {
        AccessSyntax::AlterRole { name: name(parser)?, limits: limits(parser)? }
    } else if take_words(parser, &["drop", "role"]) {
        let if_exists = take_words(parser, &["if", "exists"]);
        AccessSyntax::DropRole { name: name(parser)?, if_exists, cascade: take_words(parser, &["cascade"]) }
    } else if take_words(parser, &["grant"]) {
        AccessSyntax::Grant(grant(parser, "to")?)
    } else if take_words(parser, &["revoke"]) {
        AccessSyntax::Revoke(grant(parser, "from")?)
    } else if take_words(parser, &["create", "token"]) {
        create_tokens(parser, false)?
    } else if take_words(parser, &["create", "or", "replace", "token"]) {
        create_tokens(parser, true)?
    } else if take_words(parser, &["drop", "token"]) {
        let if_exists = take_words(parser, &["if", "exists"]);
        AccessSyntax::DropTokens { names: parser.parse_comma_separated(name)?, if_exists }
    } else {
        return Ok(None);
    }))
}

impl Limit {
    pub(crate) fn set(limits: Limits, limit: &Self) -> Limits {
        match *limit {
            Self::Login(login) => Limits { login, ..limits },
            Self::Connections(most) => Limits { connections: most.try_into().unwrap_or(u32::MAX), ..limits },
            Self::LiveQueries(most) => Limits { live_queries: most.try_into().unwrap_or(u32::MAX), ..limits },
            Self::QueryBytes(query_bytes) => Limits { query_bytes, ..limits },
        }
    }
}

fn limits(parser: &mut Parser<'_>) -> Result<Vec<Limit>, ParserError> {
    take_words(parser, &["with"]);
    let mut limits = Vec::new();
    loop {
        limits.push(if take_words(parser, &["login"]) {
            Limit::Login(true)
        } else if take_words(parser, &["nologin"]) {
            Limit::Login(false)
        } else if take_words(parser, &["connection", "limit"]) {
            Limit::Connections(parser.parse_literal_uint()?)
        } else if take_words(parser, &["live", "query", "limit"]) {
            Limit::LiveQueries(parser.parse_literal_uint()?)
        } else if take_words(parser, &["memory", "limit"]) {
            let count = parser.parse_literal_uint()?;
            let shift = one_of(parser, [("mb", 20), ("gb", 30)], "MB or GB")?;
            Limit::QueryBytes(count.saturating_mul(1 << shift))
        } else {
            return Ok(limits);
        });
    }
}

fn grant(parser: &mut Parser<'_>, preposition: &str) -> Result<GrantSyntax, ParserError> {
    let privilege = |parser: &mut Parser<'_>| {
        one_of(parser, Privilege::ALL.map(|it| (it.name(), it)), "SELECT, INSERT, UPDATE, DELETE or ALL")
    };
    let is_all = take_words(parser, &["all", "privileges"]) || take_words(parser, &["all"]);
    let privileges = (!is_all).then(|| parser.parse_comma_separated(privilege)).transpose()?;
    expect(parser, "on")?;
    let on = if take_words(parser, &["all", "tables"]) {
        Targets::AllTables(schemas(parser)?)
    } else if take_words(parser, &["all", "materialized", "views"]) {
        Targets::AllMaterializedViews(schemas(parser)?)
    } else {
        take_words(parser, &["table"]);
        Targets::Named(parser.parse_comma_separated(|parser| parser.parse_object_name(false))?)
    };
    expect(parser, preposition)?;
    Ok(GrantSyntax { privileges, on, roles: parser.parse_comma_separated(name)? })
}

fn schemas(parser: &mut Parser<'_>) -> Result<Vec<String>, ParserError> {
    if take_words(parser, &["in", "schema"]) { parser.parse_comma_separated(name) } else { Ok(Vec::new()) }
}

fn create_tokens(parser: &mut Parser<'_>, or_replace: bool) -> Result<AccessSyntax, ParserError> {
    let names = parser.parse_comma_separated(name)?;
    expect(parser, "for")?;
    expect(parser, "role")?;
    Ok(AccessSyntax::CreateTokens { names, role: name(parser)?, or_replace })
}

fn name(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    parser.parse_identifier().map(|name| names::folded(&name))
}

fn expect(parser: &mut Parser<'_>, word: &str) -> Result<(), ParserError> {
    one_of(parser, [(word, ())], &word.to_uppercase())
}

fn one_of<T, const N: usize>(parser: &mut Parser<'_>, words: [(&str, T); N], wanted: &str) -> Result<T, ParserError> {
    match words.into_iter().find(|(word, _)| take_words(parser, &[word])) {
        Some((_, meaning)) => Ok(meaning),
        None => parser.expected(wanted, parser.peek_token()),
    }
}
