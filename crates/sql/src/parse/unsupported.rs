//! Refuses unsupported statements by their first words, before `sqlparser` reads them.
//!
//! `sqlparser` knows the statements of many databases, and its errors list words that mean nothing here. The statements
//! that this crate parses itself are tried earlier, so a new one of those needs no entry here.

use deltaflow_model::{Error, Result};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::is_word;
use crate::errors::{no_sequences, syntax, unsupported};

/// The first words of the statements that `sqlparser` reads for us, other than definitions.
const QUERIES_AND_WRITES: &str = "( select with values insert update delete";
/// The first words of PostgreSQL's other statements.
const OTHER_COMMANDS: &str = "analyse analyze call checkpoint cluster comment discard do execute import listen \
    load lock merge notify prepare reassign refresh reindex security truncate vacuum";
/// What may come between `CREATE` and the kind of object.
const MODIFIERS: &str = "or replace alter global local temp temporary unlogged unique materialized";
/// The first words of PostgreSQL's kinds of object.
const OBJECTS: &str = "access aggregate cast collation constraint conversion database default domain event extension \
    foreign function group index language large operator owned policy procedure publication recursive role routine rule \
    schema sequence server statistics subscription system table tablespace text transform trigger type user view";

/// PostgreSQL's clauses that `sqlparser` cannot read, each by the words that show it and by its name. `_` is any token.
const LACKING_CLAUSES: [(&str, &str); 26] = [
    ("search depth first", "SEARCH in a recursive query"),
    ("search breadth first", "SEARCH in a recursive query"),
    (") cycle _", "CYCLE in a recursive query"),
    ("between symmetric", "BETWEEN SYMMETRIC"),
    ("between asymmetric", "BETWEEN ASYMMETRIC"),
    ("using ( _ ) as", "an alias for the columns of USING"),
    ("rows from (", "ROWS FROM"),
    ("select union", "an empty select list before UNION"),
    ("select intersect", "an empty select list before INTERSECT"),
    ("select except", "an empty select list before EXCEPT"),
    ("variadic", "VARIADIC"),
    ("with no data", "WITH NO DATA"),
    ("with data", "WITH DATA"),
    ("with check option", "WITH CHECK OPTION"),
    ("is document", "XML"),
    ("uescape", "UESCAPE"),
    ("overriding _ value", "OVERRIDING"),
    ("where current of", "WHERE CURRENT OF"),
    ("for key share", "FOR KEY SHARE"),
    ("for no key update", "FOR NO KEY UPDATE"),
    ("collation for (", "COLLATION FOR"),
    ("substring ( _ similar", "SIMILAR in substring"),
    ("attach partition", "a partitioned table"),
    ("set statistics", "SET STATISTICS"),
    ("set storage", "SET STORAGE"),
    ("cluster on", "CLUSTER ON"),
];

/// The name of the first clause among `tokens` that PostgreSQL has and we cannot parse. It is the likely cause if the
/// statement does not parse.
pub(super) fn lacking_clause(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    let occurs = |phrase: &str| {
        let parts = Vec::from_iter(phrase.split(' '));
        let fits = |found: &[TokenWithSpan]| {
            parts.iter().zip(found).all(|(&part, found)| match (part, &found.token) {
                ("_", _) | ("(", Token::LParen) | (")", Token::RParen) => true,
                (_, word) => matches!(word, Token::Word(_)) && is_word(word, part),
            })
        };
        tokens.windows(parts.len()).any(fits)
    };
    LACKING_CLAUSES.into_iter().find(|(phrase, _)| occurs(phrase)).map(|(_, name)| name)
}

/// Returns an error unless the statement that `parser` is at the start of is of a kind that `sqlparser` should read.
pub(super) fn check_kind(parser: &Parser<'_>) -> Result<()> {
    let token = |at: usize| parser.peek_nth_token_ref(at);
    let is_among = |at: usize, words: &str| words.split_whitespace().any(|word| is_word(&token(at).token, word));
    let not_supported = |last: usize| {
        let words: Vec<String> = (0..=last).map(|at| token(at).to_string().to_uppercase()).collect();
        Err(unsupported(words.join(" ")))
    };
    if is_among(0, QUERIES_AND_WRITES) {
        return Ok(());
    }
    if is_among(0, OTHER_COMMANDS) {
        return not_supported(0);
    }
    if !is_among(0, "create alter drop") {
        return Err(unexpected(token(0)));
    }
    // The longest run of modifiers is `OR REPLACE GLOBAL TEMPORARY`.
    let object = (1..5).find(|&at| !is_among(at, MODIFIERS)).unwrap_or(5);
    let supported = match () {
        () if is_among(0, "create drop") => "table view index",
        () => "table",
    };
    if is_among(object, supported) {
        Ok(())
    } else if is_among(object, OBJECTS) {
        not_supported(object)
    } else {
        Err(unexpected(token(object)))
    }
}

/// Refuses the forms of `SHOW` and `ALTER` that other databases have, which our own parsers would misread.
pub(super) fn check_variant(parser: &Parser<'_>) -> Result<()> {
    let is = |at: usize, word: &str| is_word(&parser.peek_nth_token_ref(at).token, word);
    // The action follows the view's name, which may have several parts and come after `IF EXISTS`.
    let names_our_action = || (4..11).any(|at| is(at, "suspend") || is(at, "resume") || is(at, "replan"));
    if is(0, "show") && is(1, "create") {
        Err(unsupported("SHOW CREATE").with_hint("Read the definition from pg_views or pg_matviews."))
    } else if is(0, "alter") && (3..10).any(|at| is(at, "owner") && is(at + 1, "to")) {
        Err(unsupported("OWNER TO").with_hint("Administrators own everything. Give pg_dump the option --no-owner."))
    } else if is(0, "set") && is(1, "constraints") {
        Err(unsupported("SET CONSTRAINTS"))
    } else if is(1, "sequence") && (is(0, "create") || is(0, "alter")) {
        Err(no_sequences())
    } else if is(0, "alter") && is(1, "materialized") && !names_our_action() {
        Err(unsupported("this form of ALTER MATERIALIZED VIEW").with_hint("Use CREATE OR REPLACE to change a view."))
    } else {
        Ok(())
    }
}

fn unexpected(token: &TokenWithSpan) -> Error {
    match token.token {
        Token::EOF => syntax("syntax error at end of input"),
        _ => syntax(format!("syntax error at or near \"{token}\"{}", token.span.start)),
    }
}
