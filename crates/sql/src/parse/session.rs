//! Parses the statements that drivers send to set up a session and to control transactions.

use itertools::Itertools;
use sqlparser::ast::{TransactionAccessMode, TransactionMode};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Word};

use super::take_words;
use crate::{Control, names};

/// Parses a statement about the session. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<Option<Control>, ParserError> {
    Ok(Some(if take_words(parser, &["set"]) {
        set(parser)?
    } else if take_words(parser, &["reset"]) {
        Control::Set { name: setting(parser)?, value: None, local: false }
    } else if take_words(parser, &["show"]) {
        Control::Show(setting(parser)?)
    } else if take_words(parser, &["begin"]) || take_words(parser, &["start", "transaction"]) {
        take_any(parser, &["work", "transaction"]);
        Control::Begin(parser.parse_transaction_modes()?.into_iter().map(mode_as_setting).collect())
    } else if take_any(parser, &["commit", "end"]) {
        take_any(parser, &["work", "transaction"]);
        Control::Commit
    } else if take_any(parser, &["rollback", "abort"]) {
        take_any(parser, &["work", "transaction"]);
        if take_words(parser, &["to"]) { Control::RollbackTo(savepoint(parser)?) } else { Control::Rollback }
    } else if take_words(parser, &["savepoint"]) {
        Control::Savepoint(names::folded(&parser.parse_identifier()?))
    } else if take_words(parser, &["release"]) {
        Control::Release(savepoint(parser)?)
    } else if take_words(parser, &["deallocate"]) {
        take_words(parser, &["prepare"]);
        let name = (!take_words(parser, &["all"])).then(|| parser.parse_identifier()).transpose()?;
        Control::Deallocate(name.as_ref().map(names::folded))
    } else if take_words(parser, &["discard", "all"]) {
        Control::Discard
    } else {
        return Ok(None);
    }))
}

fn set(parser: &mut Parser<'_>) -> Result<Control, ParserError> {
    let local = !take_words(parser, &["session"]) && take_words(parser, &["local"]);
    let is_default = take_words(parser, &["characteristics", "as"]);
    let (name, value) = if take_words(parser, &["transaction"]) {
        let modes = parser.parse_transaction_modes()?.into_iter().exactly_one();
        let (name, value) = mode_as_setting(modes.or_else(|_| parser.expected("one mode", parser.peek_token()))?);
        (name.into(), Some(value))
    } else {
        let name = setting(parser)?;
        take_any(parser, &["to", "="]);
        let value = (!take_words(parser, &["default"])).then(|| remaining_text(parser, name == "search_path"));
        (name, value)
    };
    let name = if is_default { "default_" } else { "" }.to_owned() + &name;
    let local = local || name.starts_with("transaction_");
    Ok(Control::Set { name, value, local })
}

fn savepoint(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    take_words(parser, &["savepoint"]);
    Ok(names::folded(&parser.parse_identifier()?))
}

fn mode_as_setting(mode: TransactionMode) -> (&'static str, String) {
    match mode {
        TransactionMode::IsolationLevel(level) => ("transaction_isolation", level.to_string()),
        TransactionMode::AccessMode(TransactionAccessMode::ReadOnly) => ("transaction_read_only", "on".into()),
        TransactionMode::AccessMode(TransactionAccessMode::ReadWrite) => ("transaction_read_only", "off".into()),
    }
}

fn setting(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    const PHRASES: [(&[&str], &str); 3] = [
        (&["time", "zone"], "timezone"),
        (&["names"], "client_encoding"),
        (&["transaction", "isolation", "level"], "transaction_isolation"),
    ];
    match PHRASES.into_iter().find(|(words, _)| take_words(parser, words)) {
        Some((_, name)) => Ok(name.into()),
        None => Ok(parser.parse_object_name(false)?.to_string().replace('"', "").to_lowercase()),
    }
}

/// The value of a setting. If it `is_of_names`, those that were quoted keep their case by being quoted in the text.
fn remaining_text(parser: &mut Parser<'_>, is_of_names: bool) -> String {
    let mut text = String::new();
    loop {
        match parser.next_token().token {
            Token::EOF => return text.trim_end().into(),
            Token::Comma => text.replace_range(text.trim_end().len().., ", "),
            Token::Minus => text.push('-'),
            Token::SingleQuotedString(value) | Token::Word(Word { value, quote_style: Some(_), .. }) if is_of_names => {
                text += &deltaflow_scalar::postgres::quoted(&value);
            }
            Token::SingleQuotedString(value) | Token::Word(Word { value, .. }) => text += &(value + " "),
            other => text += &format!("{other} "),
        }
    }
}

fn take_any(parser: &mut Parser<'_>, words: &[&str]) -> bool {
    words.iter().any(|word| take_words(parser, &[word]))
}
