//! Estimates from a script's tokens the memory that parsing and binding it will take.
//!
//! The nodes of a syntax tree differ in size by a factor of ten, so a token is charged for the largest node that it can
//! begin. The figures are the peaks that were measured for long lists of each construct.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::keyword;

/// A name, a constant, a closing bracket, or a comma between constants.
const PLAIN_BYTES: usize = 400;
/// An operator or an opening bracket.
const OPERATOR_BYTES: usize = 1_100;
/// Any other comma. It may begin a term of `ORDER BY` or a table of `FROM`, which are the largest items of a list.
const ITEM_BYTES: usize = 1_800;
/// The bracket after the name of a function.
const CALL_BYTES: usize = 3_200;
/// A query, a join or a subscript.
const CLAUSE_BYTES: usize = 5_000;
const STATEMENT_BYTES: usize = 7_000;

/// What the commas within one pair of brackets, or outside all brackets, separate.
#[derive(Clone, Copy, PartialEq)]
enum ListKind {
    /// The rows of `VALUES`.
    Rows,
    /// The values of one such row, of `IN` or of `ARRAY`.
    Values,
    Other,
}

/// The memory for these tokens, which include no white space, besides that for their text.
pub(super) fn estimate_bytes(tokens: &[TokenWithSpan]) -> usize {
    use Keyword::*;
    let mut enclosing = Vec::new();
    let mut list = ListKind::Other;
    let mut previous = &Token::SemiColon;
    let mut bytes = 0;
    for TokenWithSpan { token, .. } in tokens {
        // Only a word can begin another kind of list, as `ORDER BY` does. A constant or the name of a type cannot.
        list = match (token, keyword(token)) {
            (_, VALUES) => ListKind::Rows,
            (Token::Comma | Token::LParen, _) => list,
            _ if list == ListKind::Rows => ListKind::Other,
            (_, NULL | TRUE | FALSE | DEFAULT) => list,
            (Token::Word(_), _) if *previous != Token::DoubleColon => ListKind::Other,
            _ => list,
        };
        bytes += match (token, keyword(token)) {
            (Token::LParen | Token::LBracket | Token::LBrace, _) => {
                let has_values = list == ListKind::Rows || matches!(keyword(previous), IN | ARRAY);
                enclosing
                    .push(std::mem::replace(&mut list, if has_values { ListKind::Values } else { ListKind::Other }));
                match (token, previous) {
                    _ if has_values => OPERATOR_BYTES,
                    (Token::LParen, Token::Word(_)) => CALL_BYTES,
                    (Token::LParen, _) => OPERATOR_BYTES,
                    _ => CLAUSE_BYTES,
                }
            }
            (Token::RParen | Token::RBracket | Token::RBrace, _) => {
                list = enclosing.pop().unwrap_or(ListKind::Other);
                PLAIN_BYTES
            }
            (Token::Comma, _) if list == ListKind::Other => ITEM_BYTES,
            (Token::SemiColon, _) => STATEMENT_BYTES,
            (_, SELECT | JOIN | TABLE | UNION | EXCEPT | INTERSECT) | (Token::Colon, _) => CLAUSE_BYTES,
            (_, AND | OR | NOT | IS | BETWEEN | LIKE | ILIKE | WHEN | BY | OVER) => OPERATOR_BYTES,
            (Token::Period, _) => ITEM_BYTES,
            (Token::Word(_) | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_), _) => {
                PLAIN_BYTES
            }
            (Token::Comma | Token::DoubleColon, _) => PLAIN_BYTES,
            _ => OPERATOR_BYTES,
        };
        previous = token;
    }
    bytes
}
