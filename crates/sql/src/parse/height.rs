//! Refuses a statement whose syntax tree would be too tall to drop without overflowing the stack.
//!
//! The parser limits its own recursion, but builds `1 + 1 + ...` and `... UNION ... UNION ...` in a loop, to any
//! height. So we bound the height from the tokens, before there is a tree. Lists may be as long as they like.

use deltaflow_model::Result;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::keyword;
use crate::errors::too_deep;

const MAX_HEIGHT: usize = 8_000;
/// Reached before the parser's own limit, which it sometimes reports as a syntax error.
const MAX_BRACKETS: usize = 100;

/// What has been seen inside one pair of brackets, or between `CASE` and `END`.
#[derive(Default)]
struct Group {
    /// These chain across commas.
    set_operations: usize,
    /// Tokens since the last comma, each of which may add a level.
    run: usize,
    longest_run: usize,
    tallest_inner: usize,
}

pub(super) fn check(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut group, mut enclosing) = (Group::default(), Vec::new());
    for TokenWithSpan { token, .. } in tokens {
        match (token, keyword(token)) {
            (Token::LParen | Token::LBracket, _) | (_, Keyword::CASE) => {
                group.run += 1;
                enclosing.push(std::mem::take(&mut group));
            }
            (Token::RParen | Token::RBracket, _) | (_, Keyword::END) => {
                let inner = group.height();
                group = enclosing.pop().unwrap_or(group);
                group.tallest_inner = group.tallest_inner.max(inner);
            }
            (Token::Comma, _) => group.run = 0,
            (_, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS) => {
                group.set_operations += 1;
                group.run = 0;
            }
            _ => group.run += 1,
        }
        group.longest_run = group.longest_run.max(group.run);
        if group.height() > MAX_HEIGHT || enclosing.len() > MAX_BRACKETS {
            return Err(too_deep());
        }
    }
    Ok(())
}

impl Group {
    fn height(&self) -> usize {
        self.set_operations + self.longest_run + self.tallest_inner
    }
}
