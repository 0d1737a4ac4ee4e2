//! Splits a script into statements and parses each, without looking at any catalog.
//!
//! `sqlparser` parses queries, writes and the definitions of tables and views. This module parses DeltaFlow's own
//! statements and those about the session, which are a few words each.

mod access;
mod connector;
mod copy;
mod cursor;
mod dialect;
mod excerpt;
mod literal;
mod memory;
mod objects;
mod operator_command;
mod postgres_grammar;
mod respell;
mod session;
mod stack;
mod unsupported;

use std::sync::Arc;

use deltaflow_catalog::{ConnectorKind, PurgeMethod};
use deltaflow_model::{Code, Error, Result, ViewId};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

pub(crate) use self::access::{AccessSyntax, GrantSyntax, Limit, Targets, TokenValidity};
pub(crate) use self::connector::{Action, ConnectorOptionValue, ConnectorStatement, ExternalSystem};
pub(crate) use self::copy::{CopySyntax, Subject};
use self::dialect::{MeteredDialect, TOKEN_UNITS, text_bytes};
use self::excerpt::ScriptCursor;
pub(crate) use self::objects::{DropList, NameChange, ObjectSyntax};
pub(crate) use self::respell::TYPE_OF_QUERY;
use self::stack::StackSize;
use crate::Resuming;
use crate::errors::too_deep;
use crate::{Control, CursorCommand, CursorDeclaration, OperatorCommand, budget, names};

/// How deeply the parser may recurse.
const MAX_NESTING: usize = 500;

/// One statement, which can be bound any number of times.
pub struct Parsed {
    syntax: Syntax,
    /// If the statement is a `DECLARE`, the cursor that it declares. The `syntax` is then that of the cursor's query.
    cursor: Option<CursorDeclaration>,
    stack: StackSize,
    /// The number and the total length of the statement's tokens, which decide its budget for binding.
    token_count: usize,
    text_bytes: usize,
    excerpt: Arc<str>,
    may_list_cursors: bool,
}

#[derive(Debug)]
pub(crate) enum Syntax {
    Standard(Box<ast::Statement>),
    View(Box<ViewSyntax>),
    /// `SUBSCRIBE (query)`.
    SubscribeToQuery {
        query: Box<ast::Query>,
        /// The query as the client wrote it.
        text: String,
        resuming: Resuming,
        copy: bool,
    },
    /// `SUBSCRIBE`. An empty list of views means `*`.
    Subscribe {
        views: Vec<ast::ObjectName>,
        resuming: Resuming,
        copy: bool,
    },
    ExplainQuery {
        query: Box<ast::Query>,
        verbose: bool,
        analyze: bool,
    },
    ExplainView {
        name: ast::ObjectName,
        verbose: bool,
        analyze: bool,
    },
    Object(ObjectSyntax),
    Access(AccessSyntax),
    Connector(ConnectorStatement),
    ListConnectors(ConnectorKind),
    /// `SHOW BACKFILLS`.
    ListBackfills,
    Operate(OperatorCommand),
    Copy(CopySyntax),
    Verify(ast::ObjectName),
    /// `SHOW ERRORS FROM view`.
    ListErrors(ast::ObjectName),
    /// `PURGE [REBUILD | IN PLACE] FROM table WHERE condition`.
    Purge {
        least: PurgeMethod,
        table: ast::ObjectName,
        condition: Box<ast::Expr>,
    },
    /// `RESTORE TABLE table AS OF moment INTO into`.
    RestoreTable {
        table: ast::ObjectName,
        moment: String,
        into: ast::ObjectName,
    },
    /// `RESUME CLOCK`.
    ResumeClock,
    /// `CANCEL QUERY id`.
    CancelQuery(ViewId),
    /// `ALTER MATERIALIZED VIEW name SUSPEND`.
    SuspendView(ast::ObjectName),
    /// `ALTER MATERIALIZED VIEW name RESUME`.
    ResumeView(ast::ObjectName),
    /// `ALTER MATERIALIZED VIEW name REPLAN`.
    ReplanView(ast::ObjectName),
    List(Listing),
    Session(Control),
}

/// A `CREATE VIEW` or a `CREATE MATERIALIZED VIEW`.
#[derive(Clone, Debug)]
pub(crate) struct ViewSyntax {
    pub statement: ast::CreateView,
    /// The query as the client wrote it, without `EMIT FINAL`.
    pub text: String,
    /// Whether the statement ends in `EMIT FINAL`.
    pub is_final: bool,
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
    Indexes,
    LiveQueries,
}

/// The statements of `script`, leaving out empty ones. A syntax error anywhere fails them all.
pub fn parse(script: &str) -> Result<Vec<Parsed>> {
    parse_within(script, |_| Ok(()))
}

/// Like [`parse`], but first has `reserve` grant or refuse the memory that the script's tokens will take as statements.
pub fn parse_within(script: &str, reserve: impl FnOnce(usize) -> Result<()>) -> Result<Vec<Parsed>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, script).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| postgres_grammar::reconsider(syntax_error(error.into()), script, &[]))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    reserve(memory::estimate_bytes(&tokens))?;
    let statements = tokens.split(|token| token.token == Token::SemiColon);
    let mut cursor = ScriptCursor::new(script);
    budget::for_parsing(tokens.len() * TOKEN_UNITS + script.len(), || {
        let parse = |tokens| {
            parse_one(tokens, &mut cursor).map_err(|error| postgres_grammar::reconsider(error, script, tokens))
        };
        statements.filter(|tokens| !tokens.is_empty()).map(parse).collect()
    })
}

/// The statements of a script that is part of this program, which may be of kinds that no client may send.
pub(crate) fn parse_trusted(script: &str) -> Result<Vec<ast::Statement>> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(script).map_err(syntax_error)?;
    parser.parse_statements().map_err(syntax_error)
}

/// Parses a view's stored text, and calls `bind` with its `CREATE VIEW`.
pub(crate) fn with_view_syntax<T>(
    sql: &str,
    materialized: bool,
    bind: impl FnOnce(&ViewSyntax) -> Result<T>,
) -> Result<T> {
    let kind = if materialized { "MATERIALIZED VIEW" } else { "VIEW" };
    let unreadable = || Error::new(Code::Syntax, "its text does not read back as a query");
    let [parsed] = &parse(&format!("CREATE {kind} v AS {sql}"))?[..] else { return Err(unreadable()) };
    parsed.with_syntax(0, |syntax| match syntax {
        Syntax::View(view) => bind(view),
        _ => Err(unreadable()),
    })
}

impl Parsed {
    /// Runs `bind` on the statement's syntax, on a large enough stack and within the statement's budget of work.
    pub(crate) fn with_syntax<T>(&self, parameter_bytes: usize, bind: impl FnOnce(&Syntax) -> Result<T>) -> Result<T> {
        self.stack
            .run(|| budget::for_binding(self.token_count, self.text_bytes + parameter_bytes, || bind(&self.syntax)))
    }

    /// If the statement defines a table that starts with rows, the query for those rows. That is so for `CREATE TABLE
    /// AS`, and for an `ALTER TABLE` that adds a constraint. The query must be run before the definition takes effect.
    pub fn initial_rows(&self) -> Result<Option<Self>> {
        let Syntax::Standard(statement) = &self.syntax else { return Ok(None) };
        match &**statement {
            ast::Statement::CreateTable(ast::CreateTable { query: Some(query), .. }) => {
                let syntax = self.stack.run(|| Syntax::Standard(Box::new(ast::Statement::Query(query.clone()))));
                Ok(Some(Self { syntax, cursor: None, excerpt: self.excerpt.clone(), ..*self }))
            }
            ast::Statement::AlterTable(alter) if alter.operations.iter().any(crate::define::checks_rows) => {
                let name = names::quoted_path(&alter.name);
                Ok(parse(&format!("SELECT * FROM {name} FOR SHARE"))?.pop())
            }
            _ => Ok(None),
        }
    }

    /// Whether the statement has [initial rows](Self::initial_rows).
    pub fn fills_table(&self) -> bool {
        let Syntax::Standard(statement) = &self.syntax else { return false };
        match &**statement {
            ast::Statement::CreateTable(table) => table.query.is_some(),
            ast::Statement::AlterTable(alter) => alter.operations.iter().any(crate::define::checks_rows),
            _ => false,
        }
    }

    /// The statement as it was written, or its first few kilobytes. One that writes or erases rows lacks its constants.
    pub fn excerpt(&self) -> &Arc<str> {
        &self.excerpt
    }

    /// If the statement is a `DECLARE`, its cursor. The statement binds as the cursor's query does.
    pub fn declared_cursor(&self) -> Option<&CursorDeclaration> {
        self.cursor.as_ref()
    }

    /// Whether the statement mentions `pg_cursors`, which no view can read for it.
    pub fn may_list_cursors(&self) -> bool {
        self.may_list_cursors
    }

    /// If the statement is a `FETCH`, the name of the cursor whose rows it gives.
    pub fn fetched_cursor(&self) -> Option<&str> {
        match &self.syntax {
            Syntax::Session(Control::Cursor(CursorCommand::Fetch { name, skips: false, .. })) => Some(name),
            _ => None,
        }
    }

    /// Whether the statement binds to a [`Statement::Subscribe`](crate::Statement::Subscribe).
    pub fn is_subscription(&self) -> bool {
        matches!(self.syntax, Syntax::Subscribe { .. } | Syntax::SubscribeToQuery { .. })
    }

    /// Whether the statement binds to a [`Statement::Session`](crate::Statement::Session), which it does in any catalog.
    pub fn controls_session(&self) -> bool {
        matches!(self.syntax, Syntax::Session(_))
    }

    /// Whether the statement is a query that changes no rows, though it may lock some.
    pub fn is_query(&self) -> bool {
        matches!(&self.syntax, Syntax::Standard(statement) if matches!(**statement, ast::Statement::Query(_)))
            && !self.writes()
    }

    /// Whether the statement is known to change neither rows nor definitions.
    pub fn changes_nothing(&self) -> bool {
        use Syntax::*;
        self.is_query()
            || matches!(self.syntax, ExplainQuery { .. } | ExplainView { .. } | Verify(_) | Session(_) | Operate(_))
            || matches!(self.syntax, List(_) | ListConnectors(_) | ListBackfills | ListErrors(_))
    }

    /// Whether the statement only removes, stops or limits something, so that a second run of it adds nothing to the first.
    /// These are the statements with which an operator relieves an engine that takes no input.
    pub fn is_remedy(&self) -> bool {
        use {AccessSyntax::*, ObjectSyntax::*, Syntax::*};
        match &self.syntax {
            Standard(statement) => matches!(**statement, ast::Statement::Drop { .. }),
            Object(object) => matches!(object, DropSchemas(_) | DropTypes(_) | AlterOptions { .. }),
            Access(access) => matches!(access, DropRole { .. } | DropTokens { .. } | Revoke(_)),
            Connector(statement) => matches!(statement.action, Action::Drop { .. } | Action::Pause(true)),
            other => matches!(other, Purge { .. } | SuspendView(_) | CancelQuery(_)),
        }
    }

    /// Whether the statement is a `SET` that lasts only until the end of its transaction.
    pub fn sets_locally(&self) -> bool {
        let is_local = |control: &Control| matches!(control, Control::Set { local: true, .. });
        match &self.syntax {
            Syntax::Session(Control::SetModes(modes)) => modes.iter().any(is_local),
            Syntax::Session(control) => is_local(control),
            _ => false,
        }
    }

    /// Whether the statement is a `DECLARE`, a `FETCH`, a `MOVE` or a `CLOSE`.
    pub fn uses_cursor(&self) -> bool {
        self.cursor.is_some() || matches!(self.syntax, Syntax::Session(Control::Cursor(_)))
    }

    /// Whether the statement binds to a [`Statement::Write`](crate::Statement::Write).
    pub fn writes(&self) -> bool {
        use ast::{SetExpr, Statement::*};
        let Syntax::Standard(statement) = &self.syntax else { return false };
        match &**statement {
            Query(query) => matches!(*query.body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_)),
            other => matches!(other, Insert(_) | Update(_) | Delete(_)),
        }
    }
}

/// Leaves out the syntax, which may be too deep to print on the caller's stack.
impl std::fmt::Debug for Parsed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Parsed").field("text_bytes", &self.text_bytes).finish_non_exhaustive()
    }
}

impl Drop for Parsed {
    fn drop(&mut self) {
        let syntax = std::mem::replace(&mut self.syntax, Syntax::List(Listing::Tables));
        self.stack.run(|| drop(syntax));
    }
}

fn parse_one(tokens: &[TokenWithSpan], script: &mut ScriptCursor<'_>) -> Result<Parsed> {
    let written = tokens;
    let start = script.clone();
    let excerpt = script.excerpt(tokens);
    let is_final = matches!(tokens, [create, .., emit, last] if keyword(&create.token) == Keyword::CREATE && is_word(&emit.token, "emit") && is_word(&last.token, "final"));
    let without_final = &tokens[..tokens.len() - if is_final { 2 } else { 0 }];
    let tokens = respell::respelled(without_final);
    let stack = StackSize::of(&tokens)?;
    let text_bytes = tokens.iter().map(|token| text_bytes(&token.token)).sum();
    let token_count = tokens.len();
    let mut cursor = None;
    let syntax = stack.run(|| syntax_of(tokens, is_final, &mut cursor)).map_err(|error| {
        let lacking = (error.code == Code::Syntax).then(|| unsupported::lacking_clause(written)).flatten();
        lacking.map_or(error, crate::errors::unsupported)
    })?;
    let may_list_cursors = written
        .iter()
        .any(|it| matches!(&it.token, Token::Word(word) if word.value.eq_ignore_ascii_case("pg_cursors")));
    let mut parsed = Parsed { syntax, cursor, stack, token_count, text_bytes, excerpt, may_list_cursors };
    let text_of = |query: Option<&[TokenWithSpan]>| match query {
        Some(tokens @ [_, ..]) => Ok(start.text(tokens).to_owned()),
        _ => Err(Error::new(Code::Syntax, "syntax error: expected a query")),
    };
    match &mut parsed.syntax {
        Syntax::View(view) => view.text = text_of(query_of_view(without_final, &view.statement.name))?,
        Syntax::SubscribeToQuery { text, .. } => *text = text_of(query_of_subscription(without_final))?,
        _ => {}
    }
    if parsed.cursor.is_some() && !parsed.is_query() {
        return Err(crate::errors::unsupported("a cursor for anything but a query"));
    }
    Ok(parsed)
}

/// The tokens of a `CREATE VIEW` that follow the first `AS` which is after the view's `name` and outside brackets.
fn query_of_view<'a>(tokens: &'a [TokenWithSpan], name: &ast::ObjectName) -> Option<&'a [TokenWithSpan]> {
    let name_end = name.0.last()?.as_ident()?.span.end;
    let rest = &tokens[tokens.partition_point(|token| token.span.start < name_end)..];
    let at = depths(rest).position(|(depth, token)| depth == 0 && keyword(token) == Keyword::AS)?;
    Some(&rest[at + 1..])
}

/// The tokens of a `SUBSCRIBE (query)` that are inside those brackets.
fn query_of_subscription(tokens: &[TokenWithSpan]) -> Option<&[TokenWithSpan]> {
    let rest = &tokens[tokens.iter().position(|token| is_word(&token.token, "subscribe"))?..];
    let rest = &rest[rest.iter().position(|token| token.token == Token::LParen)?..];
    rest.get(1..depths(rest).position(|(depth, _)| depth == 0)?)
}

/// Each token, with the number of round brackets that are open after it.
fn depths(tokens: &[TokenWithSpan]) -> impl Iterator<Item = (isize, &Token)> {
    tokens.iter().scan(0, |depth, TokenWithSpan { token, .. }| {
        *depth += isize::from(*token == Token::LParen) - isize::from(*token == Token::RParen);
        Some((*depth, token))
    })
}

/// Parses one statement. If that is a `DECLARE`, this fills in `declared`, and returns the cursor's query.
/// The text of a view's or a subscription's query is left for the caller to fill in.
fn syntax_of(tokens: Vec<TokenWithSpan>, is_final: bool, declared: &mut Option<CursorDeclaration>) -> Result<Syntax> {
    let dialect = MeteredDialect::new(&tokens);
    let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING).with_tokens_with_locations(tokens);
    *declared = cursor::declaration(&mut parser)?;
    if declared.is_some() {
        let query = parser.parse_query().map_err(syntax_error)?;
        parser.expect_token(&Token::EOF).map_err(syntax_error)?;
        return Ok(Syntax::Standard(Box::new(ast::Statement::Query(query))));
    }
    if let Some(command) = cursor::command(&mut parser)? {
        return parser
            .expect_token(&Token::EOF)
            .map(|_| Syntax::Session(Control::Cursor(command)))
            .map_err(syntax_error);
    }
    if let Some(syntax) = objects::parse(&mut parser).map_err(syntax_error)? {
        return parser.expect_token(&Token::EOF).map(|_| Syntax::Object(syntax)).map_err(syntax_error);
    }
    unsupported::check_variant(&parser)?;
    let syntax = match own_statement(&mut parser).map_err(syntax_error)? {
        Some(syntax) => syntax,
        None => {
            unsupported::check_kind(&parser)?;
            Syntax::Standard(Box::new(parser.parse_statement().map_err(syntax_error)?))
        }
    };
    parser.expect_token(&Token::EOF).map_err(syntax_error)?;
    match syntax {
        Syntax::Standard(statement) if is_final || matches!(*statement, ast::Statement::CreateView(_)) => {
            match *statement {
                ast::Statement::CreateView(statement) => {
                    Ok(Syntax::View(Box::new(ViewSyntax { statement, text: String::new(), is_final })))
                }
                _ => Err(Error::new(Code::Syntax, "syntax error: only a view can EMIT FINAL")),
            }
        }
        _ => Ok(syntax),
    }
}

/// Parses a statement that this crate reads itself. Returns `None`, and consumes nothing, if it is of another kind.
fn own_statement(parser: &mut Parser<'_>) -> Result<Option<Syntax>, ParserError> {
    let syntax = if take_words(parser, &["subscribe"]) {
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
    } else if take_words(parser, &["restore", "table"]) {
        operator_command::restore_table(parser)
    } else if take_words(parser, &["resume", "clock"]) {
        Ok(Syntax::ResumeClock)
    } else if take_words(parser, &["purge"]) {
        let least = if take_words(parser, &["rebuild"]) {
            PurgeMethod::Rebuild
        } else if take_words(parser, &["in", "place"]) {
            PurgeMethod::Retract
        } else {
            PurgeMethod::Revise
        };
        parser.expect_keyword_is(Keyword::FROM)?;
        let table = parser.parse_object_name(false)?;
        parser.expect_keyword_is(Keyword::WHERE)?;
        Ok(Syntax::Purge { least, table, condition: Box::new(parser.parse_expr()?) })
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
    } else if let Some(command) = operator_command::parse(parser)? {
        Ok(Syntax::Operate(command))
    } else if take_words(parser, &["show", "backfills"]) {
        Ok(Syntax::ListBackfills)
    } else if take_words(parser, &["show", "errors", "from"]) {
        parser.parse_object_name(false).map(Syntax::ListErrors)
    } else if let Some(listing) = listing(parser)? {
        Ok(Syntax::List(listing))
    } else if let Some(session) = session::parse(parser)? {
        Ok(Syntax::Session(session))
    } else {
        return Ok(None);
    };
    syntax.map(Some)
}

fn alter_view(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    let name = parser.parse_object_name(false)?;
    if take_words(parser, &["suspend"]) {
        Ok(Syntax::SuspendView(name))
    } else if take_words(parser, &["resume"]) {
        Ok(Syntax::ResumeView(name))
    } else if take_words(parser, &["replan"]) {
        Ok(Syntax::ReplanView(name))
    } else {
        parser.expected("SUSPEND, RESUME or REPLAN", parser.peek_token())
    }
}

fn subscribe(parser: &mut Parser<'_>, copy: bool) -> Result<Syntax, ParserError> {
    take_words(parser, &["to"]);
    if parser.consume_token(&Token::LParen) {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen)?;
        return Ok(Syntax::SubscribeToQuery { query, text: String::new(), resuming: resuming(parser)?, copy });
    }
    let views = if parser.consume_token(&Token::Mul) {
        Vec::new()
    } else {
        parser.parse_comma_separated(|parser| parser.parse_object_name(false))?
    };
    Ok(Syntax::Subscribe { views, resuming: resuming(parser)?, copy })
}

fn resuming(parser: &mut Parser<'_>) -> Result<Resuming, ParserError> {
    let after = take_words(parser, &["after"]).then(|| {
        let token = parser.next_token();
        match &token.token {
            Token::Number(text, _) | Token::SingleQuotedString(text) if let Ok(point) = text.parse() => Ok(point),
            _ => parser.expected("a time, or a position in quotes", token),
        }
    });
    Ok(Resuming { after: after.transpose()?, with_position: take_words(parser, &["with", "position"]) })
}

fn explain(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    // A view may itself be called `analyze`.
    let has_more = parser.peek_nth_token_ref(1).token != Token::EOF;
    let analyze = has_more && (take_words(parser, &["analyze"]) || take_words(parser, &["analyse"]));
    let verbose = take_words(parser, &["verbose"]);
    let says_view = take_words(parser, &["materialized", "view"]) || take_words(parser, &["view"]);
    if says_view || parser.peek_nth_token_ref(1).token == Token::EOF {
        parser.parse_object_name(false).map(|name| Syntax::ExplainView { name, verbose, analyze })
    } else {
        parser.parse_query().map(|query| Syntax::ExplainQuery { query, verbose, analyze })
    }
}

fn listing(parser: &mut Parser<'_>) -> Result<Option<Listing>, ParserError> {
    Ok(if take_words(parser, &["show", "tables"]) {
        Some(Listing::Tables)
    } else if take_words(parser, &["show", "live", "queries"]) {
        Some(Listing::LiveQueries)
    } else if take_words(parser, &["show", "views"]) {
        Some(Listing::Views)
    } else if take_words(parser, &["show", "materialized", "views"]) {
        Some(Listing::MaterializedViews)
    } else if take_words(parser, &["show", "indexes"]) {
        Some(Listing::Indexes)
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

/// Parses a short `text`, such as a name, with `read`. Returns `None` unless that consumes all of it.
pub(crate) fn phrase<T>(text: &str, read: impl FnOnce(&mut Parser<'_>) -> Result<T, ParserError>) -> Option<T> {
    const MAX_PHRASE_BYTES: usize = 256;
    let text = Some(text).filter(|text| text.len() <= MAX_PHRASE_BYTES)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().ok()?;
    // This runs during binding, so it is charged to the budget for binding.
    StackSize::of(&tokens).ok()?.run(|| {
        let dialect = MeteredDialect::new(&tokens);
        let mut parser = Parser::new(&dialect).with_tokens_with_locations(tokens);
        read(&mut parser).ok().filter(|_| parser.consume_token(&Token::EOF))
    })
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
