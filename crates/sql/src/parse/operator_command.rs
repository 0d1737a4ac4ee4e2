//! Reads the statements about sessions, the audit log and the continuous backup.

use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::literal::string;
use super::{Syntax, take_words};
use crate::{AuditKind, OperatorCommand};

const USUAL_AUDIT_RECORDS: u64 = 100;
/// Whoever needs more records than this reads the gateways' files.
const MAX_AUDIT_RECORDS: u64 = 10_000;

/// Parses an operator's command. Returns `None`, and consumes nothing, if the statement is of another kind.
pub(super) fn parse(parser: &mut Parser<'_>) -> Result<Option<OperatorCommand>, ParserError> {
    Ok(Some(if take_words(parser, &["show", "sessions"]) {
        OperatorCommand::ListSessions
    } else if take_words(parser, &["show", "audit", "log"]) {
        let kind = take_words(parser, &["of"]).then(|| audit_kind(parser)).transpose()?;
        let containing = if take_words(parser, &["containing"]) { string(parser)? } else { String::new() };
        let limit = if take_words(parser, &["limit"]) { parser.parse_literal_uint()? } else { USUAL_AUDIT_RECORDS };
        if limit > MAX_AUDIT_RECORDS {
            return Err(ParserError::ParserError(format!("the limit may be at most {MAX_AUDIT_RECORDS}")));
        }
        OperatorCommand::ListAudit { kind, containing, limit: limit as usize }
    } else if take_words(parser, &["show", "backup"]) {
        OperatorCommand::ShowBackup
    } else if take_words(parser, &["cancel", "session"]) {
        let written = parser.peek_token();
        let Ok(session) = parser.parse_literal_uint()?.try_into() else {
            return parser.expected("the id of a session", written);
        };
        OperatorCommand::Cancel { session, ends_session: true }
    } else {
        return Ok(None);
    }))
}

/// Parses what follows `RESTORE TABLE`.
pub(super) fn restore_table(parser: &mut Parser<'_>) -> Result<Syntax, ParserError> {
    let table = parser.parse_object_name(false)?;
    parser.expect_keywords(&[Keyword::AS, Keyword::OF])?;
    let is_stamp = matches!(parser.peek_token().token, Token::Number(..));
    let moment = if is_stamp { parser.parse_literal_uint()?.to_string() } else { string(parser)? };
    parser.expect_keyword_is(Keyword::INTO)?;
    Ok(Syntax::RestoreTable { table, moment, into: parser.parse_object_name(false)? })
}

fn audit_kind(parser: &mut Parser<'_>) -> Result<AuditKind, ParserError> {
    match AuditKind::ALL.into_iter().find(|kind| take_words(parser, &[&format!("{}s", kind.name())])) {
        Some(kind) => Ok(kind),
        None => parser.expected("LOGINS, REFUSALS, DEFINITIONS or ACTIONS", parser.peek_token()),
    }
}
