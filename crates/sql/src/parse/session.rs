//! Parses the statements that drivers send to set up a session and to control transactions.

use deltaflow_scalar::postgres::quoted;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::{constant, string};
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
    let local = !is_dotted(parser) && !take_words(parser, &["session"]) && take_words(parser, &["local"]);
    let is_default = take_words(parser, &["characteristics", "as", "transaction"]);
    if is_default || take_words(parser, &["transaction"]) {
        let prefix = if is_default { "default_" } else { "" };
        let set = |(name, value)| Control::Set {
            name: format!("{prefix}{name}"),
            value: Some(value),
            local: local || !is_default,
        };
        return Ok(Control::SetModes(modes(parser)?.into_iter().map(set).collect()));
    }
    let phrase = phrase(parser);
    let name = phrase.map_or_else(|| setting(parser), |name| Ok(name.into()))?;
    if !take_any(parser, &["to", "="]) && phrase.is_none() {
        return parser.expected("TO or =", parser.peek_token());
    }
    let value = match &*name {
        _ if take_words(parser, &["default"]) => None,
        "timezone" if take_words(parser, &["local"]) => None,
        "timezone" if take_words(parser, &["interval"]) => {
            let offset = string(parser)?;
            take_words(parser, &["hour", "to", "minute"]);
            Some(format!("INTERVAL '{offset}'"))
        }
        // Only these two settings are lists. A schema's name keeps its case by being quoted in the text.
        "search_path" => Some(parser.parse_comma_separated(|parser| Ok(quoted(&constant(parser)?)))?.join(", ")),
        "datestyle" => Some(parser.parse_comma_separated(constant)?.join(", ").to_uppercase()),
        _ => Some(constant(parser)?),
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
    match phrase(parser) {
        Some(name) => Ok(name.into()),
        None => Ok(names::parts(&parser.parse_object_name(false)?).join(".").to_lowercase()),
    }
}

/// Consumes the words that SQL has for a setting, if they come next, and returns the setting's name.
fn phrase(parser: &mut Parser<'_>) -> Option<&'static str> {
    const PHRASES: [(&[&str], &str); 3] = [
        (&["time", "zone"], "timezone"),
        (&["names"], "client_encoding"),
        (&["transaction", "isolation", "level"], "transaction_isolation"),
    ];
    PHRASES.into_iter().find(|(words, _)| !is_dotted(parser) && take_words(parser, words)).map(|(_, name)| name)
}

/// Whether the next word begins a name such as `session.depot`, and so is no keyword.
fn is_dotted(parser: &Parser<'_>) -> bool {
    parser.peek_nth_token_ref(1).token == Token::Period
}

pub(super) fn take_any(parser: &mut Parser<'_>, words: &[&str]) -> bool {
    words.iter().any(|word| take_words(parser, &[word]))
}
