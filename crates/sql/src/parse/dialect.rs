//! PostgreSQL's dialect, with a charge to the [budget of work](work) for every token that the parser passes over.
//!
//! The parser backtracks. It reads the argument of `position(...)` once looking for `IN` and again as that of an
//! ordinary call, so forty nested calls would take 2^40 steps. The parser calls its dialect for every expression and
//! operator. Each call is charged for the distance that the parser has moved, forwards or backwards, since the previous
//! call.

use std::any::TypeId;
use std::cell::Cell;

use deltaflow_scalar::work;
use sqlparser::ast::{Expr, Query, Select, SetExpr, Statement, TableWithJoins, UnaryOperator};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::respell::NOT_A_QUERY;

/// The charge for passing over one token, besides a unit for each byte of its text.
pub(super) const TOKEN_UNITS: usize = 200;
const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

/// The dialect for parsing one particular list of tokens.
#[derive(Debug)]
pub(super) struct MeteredDialect {
    /// For each position, the charge for all the tokens before it.
    charges: Vec<usize>,
    /// The parser's position at its previous call to the dialect.
    position: Cell<usize>,
}

impl MeteredDialect {
    pub(super) fn new(tokens: &[TokenWithSpan]) -> Self {
        let mut charges = vec![0];
        for token in tokens {
            charges.push(charges[charges.len() - 1] + TOKEN_UNITS + text_bytes(&token.token));
        }
        Self { charges, position: Cell::new(0) }
    }

    fn charge(&self, parser: &Parser<'_>) {
        let position = parser.index().min(self.charges.len() - 1);
        let previous = self.position.replace(position);
        work::spend(TOKEN_UNITS / 4 + self.charges[position].abs_diff(self.charges[previous]));
    }
}

/// The length of a token as it is written, found without copying it.
pub(super) fn text_bytes(token: &Token) -> usize {
    struct Counter(usize);
    impl std::fmt::Write for Counter {
        fn write_str(&mut self, text: &str) -> std::fmt::Result {
            self.0 += text.len();
            Ok(())
        }
    }
    let mut counter = Counter(0);
    std::fmt::write(&mut counter, format_args!("{token}")).expect("counting cannot fail");
    counter.0
}

/// Parses a prefix operator and its operand, if one comes next, by PostgreSQL's precedence. A sign binds more tightly than
/// `^` and `AT TIME ZONE`, and any other such operator less tightly than a sum. `sqlparser` has neither so.
fn prefix_operation(parser: &mut Parser<'_>) -> Option<Result<Expr, ParserError>> {
    let (op, ends_at) = match parser.peek_token_ref().token {
        Token::Plus => (UnaryOperator::Plus, Precedence::AtTz),
        Token::Minus => (UnaryOperator::Minus, Precedence::AtTz),
        Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
        Token::AtSign => (UnaryOperator::PGAbs, Precedence::PgOther),
        Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, Precedence::PgOther),
        Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, Precedence::PgOther),
        _ => return None,
    };
    parser.advance_token();
    // Without brackets, two operators in a row would be printed as one, and `- -x` as a comment.
    let is_doubled = matches!(
        parser.peek_token_ref().token,
        Token::Plus | Token::Minus | Token::Tilde | Token::AtSign | Token::PGSquareRoot | Token::PGCubeRoot
    );
    let operand = parser.parse_subexpr(POSTGRES.prec_value(ends_at)).map(Box::new);
    Some(operand.map(|expr| Expr::UnaryOp { op, expr: if is_doubled { Box::new(Expr::Nested(expr)) } else { expr } }))
}

/// Implements these methods by delegating to [`PostgreSqlDialect`].
macro_rules! as_postgres {
    ($($name:ident($($argument:ident: $ty:ty),*) -> $answer:ty;)*) => {
        $(fn $name(&self, $($argument: $ty),*) -> $answer {
            POSTGRES.$name($($argument),*)
        })*
    };
}

impl Dialect for MeteredDialect {
    fn parse_prefix(&self, parser: &mut Parser<'_>) -> Option<Result<Expr, ParserError>> {
        self.charge(parser);
        if matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none() && word.value == NOT_A_QUERY)
        {
            parser.advance_token();
        }
        prefix_operation(parser)
    }

    fn get_next_precedence(&self, parser: &Parser<'_>) -> Option<Result<u8, ParserError>> {
        self.charge(parser);
        use Token::*;
        match parser.peek_token_ref().token {
            // The parser gives these the precedence of `=`, and PostgreSQL that of `||`.
            Tilde
            | TildeAsterisk
            | ExclamationMarkTilde
            | ExclamationMarkTildeAsterisk
            | DoubleTilde
            | DoubleTildeAsterisk
            | ExclamationMarkDoubleTilde
            | ExclamationMarkDoubleTildeAsterisk => Some(Ok(POSTGRES.prec_value(Precedence::PgOther))),
            _ => POSTGRES.get_next_precedence(parser),
        }
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser<'_>) -> bool {
        self.charge(parser);
        POSTGRES.is_table_alias(keyword, parser)
    }

    /// The parser calls this before every table in `FROM`, including one that has no expression and no alias.
    fn supports_semantic_view_table_factor(&self) -> bool {
        work::spend(size_of::<TableWithJoins>());
        POSTGRES.supports_semantic_view_table_factor()
    }

    /// The parser calls this after every query. A pair of brackets is enough to make a query, which takes several
    /// kilobytes.
    fn supports_pipe_operator(&self) -> bool {
        work::spend(size_of::<Query>() + size_of::<SetExpr>() + size_of::<Select>());
        POSTGRES.supports_pipe_operator()
    }

    /// Refuses a nested statement, since no supported statement contains another.
    fn parse_statement(&self, parser: &mut Parser<'_>) -> Option<Result<Statement, ParserError>> {
        (parser.index() > 0).then(|| parser.expected_ref("end of statement", parser.peek_token_ref()))
    }

    // These are all the other methods that `PostgreSqlDialect` overrides. Compare the lists when upgrading `sqlparser`.
    as_postgres! {
        dialect() -> TypeId;
        identifier_quote_style(identifier: &str) -> Option<char>;
        is_delimited_identifier_start(character: char) -> bool;
        is_identifier_start(character: char) -> bool;
        is_identifier_part(character: char) -> bool;
        is_custom_operator_part(character: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        prec_value(precedence: Precedence) -> u8;
        supports_unicode_string_literal() -> bool;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_alter_user_as_alter_role() -> bool;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_listen_notify() -> bool;
        supports_exclude_constraint() -> bool;
        supports_factorial_operator() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comment_on() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_named_fn_args_with_expr_name() -> bool;
        supports_empty_projections() -> bool;
        supports_nested_comments() -> bool;
        supports_string_escape_constant() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_geometric_types() -> bool;
        supports_order_by_using_operator() -> bool;
        supports_set_names() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_left_associative_joins_without_parens() -> bool;
        supports_notnull_operator() -> bool;
        supports_interval_options() -> bool;
        supports_insert_table_alias() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_xml_expressions() -> bool;
        supports_aliased_function_args() -> bool;
        supports_comment_optimizer_hint() -> bool;
    }
}
