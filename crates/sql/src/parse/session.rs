//! Parses the statements that drivers send to set up a session and to control transactions.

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
        Control::Begin(modes(parser)?)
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
    } else if take_words(parser, &["unlisten"]) {
        if !parser.consume_token(&Token::Mul) {
            parser.parse_identifier()?;
        }
        Control::Unlisten
    } else {
        return Ok(None);
    }))
}

fn set(parser: &mut Parser<'_>) -> Result<Control, ParserError> {
    let local = !take_words(parser, &["session"]) && take_words(parser, &["local"]);
    let is_default = take_words(parser, &["characteristics", "as"]);
    if take_words(parser, &["transaction"]) {
        let prefix = if is_default { "default_" } else { "" };
        let set = |(name, value)| Control::Set {
            name: format!("{prefix}{name}"),
            value: Some(value),
            local: local || !is_default,
        };
        return Ok(Control::SetModes(modes(parser)?.into_iter().map(set).collect()));
    }
    let name = setting(parser)?;
    take_any(parser, &["to", "="]);
    let value = if take_words(parser, &["default"]) || name == "timezone" && take_words(parser, &["local"]) {
        None
    } else if name == "timezone" && take_words(parser, &["interval"]) {
        let offset = parser.parse_literal_string()?;
        take_words(parser, &["hour", "to", "minute"]);
        Some(offset)
    } else {
        Some(remaining_text(parser, name == "search_path"))
    };
    let local = local || name.starts_with("transaction_");
    Ok(Control::Set { name, value, local })
}

/// Parses transaction modes, as settings and their values. `DEFERRABLE` only permits a wait, and so is ignored.
fn modes(parser: &mut Parser<'_>) -> Result<Vec<(&'static str, String)>, ParserError> {
    const LEVELS: [[&str; 2]; 3] = [["read", "uncommitted"], ["read", "committed"], ["repeatable", "read"]];
    let mut modes = Vec::new();
    while parser.peek_token_ref().token != Token::EOF {
        if take_words(parser, &["isolation", "level", "serializable"]) {
            modes.push(("transaction_isolation", "serializable".into()));
        } else if let Some(level) = LEVELS.iter().find(|it| take_words(parser, &["isolation", "level", it[0], it[1]])) {
            modes.push(("transaction_isolation", level.join(" ")));
        } else if take_words(parser, &["read", "only"]) {
            modes.push(("transaction_read_only", "on".into()));
        } else if take_words(parser, &["read", "write"]) {
            modes.push(("transaction_read_only", "off".into()));
        } else if !take_any(parser, &["deferrable", ","]) && !take_words(parser, &["not", "deferrable"]) {
            return parser.expected("a transaction mode", parser.peek_token());
        }
    }
    Ok(modes)
}

fn savepoint(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    take_words(parser, &["savepoint"]);
    Ok(names::folded(&parser.parse_identifier()?))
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

pub(super) fn take_any(parser: &mut Parser<'_>, words: &[&str]) -> bool {
    words.iter().any(|word| take_words(parser, &[word]))
}
