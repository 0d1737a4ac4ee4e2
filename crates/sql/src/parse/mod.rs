//! Splits a script into statements and parses each, without looking at any catalog.
//!
//! `sqlparser` reads what PostgreSQL has and we bind. The statements that are our own, and those about the connection,
//! are a few words each, and are read here.

mod access;
mod connector;
mod copy;
mod height;
mod respell;
mod session;

use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use deltaflow_plan::ConnectorKind;
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

pub(crate) use self::access::{AccessSyntax, Grant, Limit, Targets};
pub(crate) use self::connector::{Action, ConnectorStatement, Setting};
pub(crate) use self::copy::{CopySyntax, Subject};
use crate::Control;
use crate::errors::too_deep;

/// How deeply the parser may recurse. It grows the stack as it needs to.
const MAX_NESTING: usize = 500;

/// One statement, which can be bound any number of times.
#[derive(Debug)]
pub struct Parsed {
    pub(crate) syntax: Syntax,
}

#[derive(Debug)]
pub(crate) enum Syntax {
    Standard(Box<ast::Statement>),
    /// One that ends in `EMIT FINAL`.
    FinalView(Box<ast::CreateView>),
    /// No names means `*`.
    Subscribe {
        views: Vec<ast::ObjectName>,
        after: Option<CommitTime>,
        copy: bool,
    },
    ExplainQuery {
        query: Box<ast::Query>,
        verbose: bool,
    },
    ExplainView {
        name: ast::ObjectName,
        verbose: bool,
    },
    Access(AccessSyntax),
    Connector(ConnectorStatement),
    ListConnectors(ConnectorKind),
    Copy(CopySyntax),
    Verify(ast::ObjectName),
    /// `PURGE FROM table WHERE condition`.
    Purge {
        table: ast::ObjectName,
        condition: Box<ast::Expr>,
    },
    /// `CANCEL QUERY id`.
    CancelQuery(ViewId),
    /// `ALTER MATERIALIZED VIEW name SUSPEND`.
    SuspendView(ast::ObjectName),
    /// `ALTER MATERIALIZED VIEW name RESUME`.
    ResumeView(ast::ObjectName),
    List(Listing),
    Session(Control),
}

/// What `SHOW` lists.
#[derive(Debug)]
pub(crate) enum Listing {
    Tables,
    Views,
    MaterializedViews,
    Columns(ast::ObjectName),
    Roles,
    Grants,
    Tokens,
    Queries,
}

/// The statements of `script`, leaving out empty ones. A syntax error anywhere fails them all.
pub fn parse(script: &str) -> Result<Vec<Parsed>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, script).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| syntax_error(error.into()))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let statements = tokens.split(|token| token.token == Token::SemiColon);
    statements.filter(|tokens| !tokens.is_empty()).map(parse_one).collect()
}

/// A statement that would make a view with this text, and whether that ends in `EMIT FINAL`.
pub(crate) fn view_syntax(sql: &str, materialized: bool) -> Result<(ast::CreateView, bool)> {
    let kind = if materialized { "MATERIALIZED VIEW" } else { "VIEW" };
    let unreadable = || Error::new(Code::Syntax, "its text does not read back as a query");
    match parse(&format!("CREATE {kind} v AS {sql}"))?.pop().ok_or_else(unreadable)?.syntax {
        Syntax::FinalView(view) => Ok((*view, true)),
        Syntax::Standard(statement) => match *statement {
            ast::Statement::CreateView(view) => Ok((view, false)),
            _ => Err(unreadable()),
        },
        _ => Err(unreadable()),
    }
}

impl Parsed {
    /// Whether it binds to a [`Statement::Subscribe`](crate::Statement::Subscribe).
    pub fn is_subscription(&self) -> bool {
        matches!(self.syntax, Syntax::Subscribe { .. })
    }

    /// Whether it binds to a [`Statement::Write`](crate::Statement::Write).
    pub fn writes(&self) -> bool {
        use ast::{SetExpr, Statement::*};
        let Syntax::Standard(statement) = &self.syntax else { return false };
        match &**statement {
            Query(query) => matches!(*query.body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_)),
            other => matches!(other, Insert(_) | Update(_) | Delete(_)),
        }
    }
}

fn parse_one(tokens: &[TokenWithSpan]) -> Result<Parsed> {
    let is_final = matches!(tokens, [create, .., emit, last] if keyword(&create.token) == Keyword::CREATE && is_word(&emit.token, "emit") && is_word(&last.token, "final"));
    let tokens = respell::respelled(&tokens[..tokens.len() - if is_final { 2 } else { 0 }]);
    height::check(&tokens)?;
    let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(MAX_NESTING);
    let mut parser = parser.with_tokens_with_locations(tokens);
    let syntax = statement(&mut parser).map_err(syntax_error)?;
    parser.expect_token(&Token::EOF).map_err(syntax_error)?;
    match syntax {
        Syntax::Standard(statement) if is_final => match *statement {
            ast::Statement::CreateView(view) => Ok(Parsed { syntax: Syntax::FinalView(view.into()) }),
            _ => Err(Error::new(Code::Syntax, "syntax error: only a view can EMIT FINAL")),
        },
        _ => Ok(Parsed { syntax }),
    }
}

fn statement(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    if take_words(parser, &["subscribe"]) {
        subscribe(parser, false)
    } else if take_words(parser, &["copy", "(", "subscribe"]) {
        let syntax = subscribe(parser, true)?;
        parser.expect_token(&Token::RParen)?;
        parser.expect_keywords(&[Keyword::TO, Keyword::STDOUT])?;
        Ok(syntax)
    } else if take_words(parser, &["copy"]) {
        copy::parse(parser).map(Syntax::Copy)
    } else if take_words(parser, &["verify"]) {
        parser.parse_object_name(false).map(Syntax::Verify)
    } else if take_words(parser, &["purge"]) {
        parser.expect_keyword_is(Keyword::FROM)?;
        let table = parser.parse_object_name(false)?;
        parser.expect_keyword_is(Keyword::WHERE)?;
        Ok(Syntax::Purge { table, condition: Box::new(parser.parse_expr()?) })
    } else if take_words(parser, &["cancel", "query"]) {
        parser.parse_literal_uint().map(|id| Syntax::CancelQuery(ViewId(id)))
    } else if take_words(parser, &["alter", "materialized", "view"]) {
        alter_view(parser)
    } else if take_words(parser, &["explain"]) {
        explain(parser)
    } else if let Some(access) = access::parse(parser)? {
        Ok(Syntax::Access(access))
    } else if let Some(syntax) = connector::parse(parser)? {
        Ok(syntax)
    } else if let Some(listing) = listing(parser)? {
        Ok(Syntax::List(listing))
    } else if let Some(session) = session::parse(parser)? {
        Ok(Syntax::Session(session))
    } else {
        Ok(Syntax::Standard(Box::new(parser.parse_statement()?)))
    }
}

fn alter_view(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    let name = parser.parse_object_name(false)?;
    if take_words(parser, &["suspend"]) {
        Ok(Syntax::SuspendView(name))
    } else if take_words(parser, &["resume"]) {
        Ok(Syntax::ResumeView(name))
    } else {
        parser.expected("SUSPEND or RESUME", parser.peek_token())
    }
}

fn subscribe(parser: &mut Parser<'_>, copy: bool) -> Result<Syntax, ParserError> {
    take_words(parser, &["to"]);
    let views = if parser.consume_token(&Token::Mul) {
        Vec::new()
    } else {
        parser.parse_comma_separated(|parser| parser.parse_object_name(false))?
    };
    let after = take_words(parser, &["after"]).then(|| parser.parse_literal_uint()).transpose()?;
    Ok(Syntax::Subscribe { views, after: after.map(CommitTime), copy })
}

fn explain(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    let verbose = take_words(parser, &["verbose"]);
    let says_view = take_words(parser, &["materialized", "view"]) || take_words(parser, &["view"]);
    if says_view || parser.peek_nth_token_ref(1).token == Token::EOF {
        parser.parse_object_name(false).map(|name| Syntax::ExplainView { name, verbose })
    } else {
        parser.parse_query().map(|query| Syntax::ExplainQuery { query, verbose })
    }
}

fn listing(parser: &mut Parser<'_>) -> Result<Option<Listing>, ParserError> {
    Ok(if take_words(parser, &["show", "tables"]) {
        Some(Listing::Tables)
    } else if take_words(parser, &["show", "views"]) {
        Some(Listing::Views)
    } else if take_words(parser, &["show", "materialized", "views"]) {
        Some(Listing::MaterializedViews)
    } else if take_words(parser, &["show", "roles"]) {
        Some(Listing::Roles)
    } else if take_words(parser, &["show", "grants"]) {
        Some(Listing::Grants)
    } else if take_words(parser, &["show", "tokens"]) {
        Some(Listing::Tokens)
    } else if take_words(parser, &["show", "queries"]) {
        Some(Listing::Queries)
    } else if take_words(parser, &["show", "columns", "from"]) {
        Some(Listing::Columns(parser.parse_object_name(false)?))
    } else {
        None
    })
}

/// What `read` makes of `text`, if that is the whole of it.
pub(crate) fn phrase<T>(text: &str, read: impl FnOnce(&mut Parser<'_>) -> Result<T, ParserError>) -> Option<T> {
    const LONGEST: usize = 256;
    let mut parser =
        Parser::new(&PostgreSqlDialect {}).try_with_sql(Some(text).filter(|text| text.len() <= LONGEST)?).ok()?;
    read(&mut parser).ok().filter(|_| parser.consume_token(&Token::EOF))
}

/// Consumes these unquoted words or signs, if all of them come next.
fn take_words(parser: &mut Parser<'_>, words: &[&str]) -> bool {
    let found = words.iter().enumerate().all(|(ahead, word)| is_word(&parser.peek_nth_token_ref(ahead).token, word));
    if found {
        words.iter().for_each(|_| parser.advance_token());
    }
    found
}

fn is_word(token: &Token, word: &str) -> bool {
    match token {
        Token::Word(next) => next.quote_style.is_none() && next.value.eq_ignore_ascii_case(word),
        sign => sign.to_string() == word,
    }
}

fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

fn syntax_error(error: ParserError) -> Error {
    match error {
        ParserError::TokenizerError(why) | ParserError::ParserError(why) => {
            Error::new(Code::Syntax, format!("syntax error: {why}"))
        }
        ParserError::RecursionLimitExceeded => too_deep(),
    }
}
