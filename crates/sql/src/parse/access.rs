//! Reads the statements about roles, grants and tokens.

use std::time::Duration;

use deltaflow_catalog::{Limits, Privilege};
use sqlparser::ast::ObjectName;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::{constant, string};
use super::take_words;
use crate::{names, spans};

#[derive(Debug)]
pub(crate) enum AccessSyntax {
    CreateRole { name: String, if_not_exists: bool, limits: Vec<Limit> },
    AlterRole { name: String, limits: Vec<Limit> },
    DropRole { name: String, if_exists: bool, cascade: bool },
    Grant(GrantSyntax),
    Revoke(GrantSyntax),
    CreateTokens { names: Vec<String>, role: String, or_replace: bool, validity: Option<TokenValidity> },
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
    Views(u64),
    RequestRate(u64),
    RowRate(u64),
    Timeout(RoleTimeout, Option<Duration>),
}

/// The timeouts that a role can have, which are spelled as PostgreSQL's settings are.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RoleTimeout {
    Statement,
    IdleSession,
    IdleInTransaction,
}

/// When a token expires, with the text that was given.
#[derive(Debug)]
pub(crate) enum TokenValidity {
    /// `VALID UNTIL`, with a timestamp.
    Until(String),
    /// `VALID FOR`, with an interval.
    For(String),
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
            Self::Views(most) => Limits { views: most.try_into().unwrap_or(u32::MAX), ..limits },
            Self::RequestRate(rate) => Limits { requests_per_second: (rate > 0).then_some(rate), ..limits },
            Self::RowRate(rate) => Limits { rows_per_second: (rate > 0).then_some(rate), ..limits },
            Self::Timeout(RoleTimeout::Statement, span) => Limits { statement_timeout: span, ..limits },
            Self::Timeout(RoleTimeout::IdleSession, span) => Limits { idle_session_timeout: span, ..limits },
            Self::Timeout(RoleTimeout::IdleInTransaction, span) => {
                Limits { idle_in_transaction_timeout: span, ..limits }
            }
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
        } else if take_words(parser, &["view", "limit"]) {
            Limit::Views(parser.parse_literal_uint()?)
        } else if take_words(parser, &["rate", "limit"]) {
            let rate = parser.parse_literal_uint()?;
            let units = [("requests", Limit::RequestRate(rate)), ("rows", Limit::RowRate(rate))];
            let limit = one_of(parser, units, "REQUESTS or ROWS")?;
            expect(parser, "per").and_then(|()| expect(parser, "second")).map(|()| limit)?
        } else if take_words(parser, &["set"]) {
            Limit::Timeout(role_timeout(parser)?, timeout_value(parser)?)
        } else if take_words(parser, &["reset"]) {
            Limit::Timeout(role_timeout(parser)?, None)
        } else if take_words(parser, &["memory", "limit"]) {
            let count = parser.parse_literal_uint()?;
            let shift = one_of(parser, [("mb", 20), ("gb", 30)], "MB or GB")?;
            Limit::QueryBytes(count.saturating_mul(1 << shift))
        } else {
            return Ok(limits);
        });
    }
}

fn role_timeout(parser: &mut Parser<'_>) -> Result<RoleTimeout, ParserError> {
    let timeouts = [
        ("statement_timeout", RoleTimeout::Statement),
        ("idle_session_timeout", RoleTimeout::IdleSession),
        ("idle_in_transaction_session_timeout", RoleTimeout::IdleInTransaction),
    ];
    one_of(parser, timeouts, &timeouts.map(|(name, _)| name).join(" or "))
}

/// Reads `= value` or `TO value`. Zero gives `None`, which is no limit.
fn timeout_value(parser: &mut Parser<'_>) -> Result<Option<Duration>, ParserError> {
    if !parser.consume_token(&Token::Eq) {
        parser.expect_keyword_is(Keyword::TO)?;
    }
    let written = parser.peek_token();
    match constant(parser).ok().as_deref().and_then(spans::timeout) {
        Some(span) => Ok(Some(span).filter(|span| !span.is_zero())),
        None => parser.expected("milliseconds, or an interval such as '30s'", written),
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
    let role = name(parser)?;
    let validity = if take_words(parser, &["valid", "until"]) {
        Some(TokenValidity::Until(string(parser)?))
    } else if take_words(parser, &["valid", "for"]) {
        Some(TokenValidity::For(string(parser)?))
    } else {
        None
    };
    Ok(AccessSyntax::CreateTokens { names, role, or_replace, validity })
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
