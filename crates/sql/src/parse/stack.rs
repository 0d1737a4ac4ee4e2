//! Gives each statement a stack that is large enough for its syntax tree, whatever thread it is handled on.
//!
//! Parsing, binding, printing, copying and dropping a syntax tree all recurse, and `sqlparser` limits only some of its
//! own recursion. But each level of recursion takes at least one token, and the items of a list do not nest in each
//! other. So the tokens bound the depth before there is a tree, and the stack is sized from that bound.
//!
//! Invariant: a [`Parsed`](super::Parsed) is made, read and dropped only inside [`StackSize::run`].

use deltaflow_model::Result;
use itertools::Itertools;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::keyword;
use crate::errors::too_deep;

/// The maximum number of tokens on one path from the root of a statement. It allows 2,000 comparisons joined by `OR`.
const MAX_DEPTH: usize = 8_000;
/// The maximum nesting of brackets. It is reached before the parser's own limit, which is sometimes reported as a
/// syntax error.
const MAX_BRACKETS: usize = 100;
/// The stack that does not depend on the text: for the binder's own depth, and for the height of the views that it
/// reads.
const BASE_BYTES: usize = 1 << 20;
/// Stack for each token on the deepest path. It is address space, of which only the pages that are touched take
/// memory. Nested joins need the most: they overflow with 2 KiB a token and not with 4 KiB, and we allow 8 times that.
const BYTES_PER_LEVEL: usize = 32 << 10;

/// How much stack it takes to handle one statement.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StackSize {
    bytes: usize,
}

/// The counts for the tokens inside one pair of brackets, or outside all brackets.
#[derive(Default)]
struct Group {
    /// The number of set operations, which nest across commas: `SELECT 1, 2 UNION SELECT 3, 4 UNION ...`.
    set_operations: usize,
    /// Tokens since the last comma, each of which may add a level.
    run: usize,
    longest_run: usize,
    deepest_inner: usize,
}

impl StackSize {
    /// The stack for a concrete syntax tree of a text of this length. Its lists nest too, by a small frame for each item.
    pub(super) fn for_tree_of(text_bytes: usize) -> Self {
        Self { bytes: BASE_BYTES + text_bytes * BYTES_PER_LEVEL / 8 }
    }

    /// The stack for a statement of these tokens, or an error if it may be nested too deeply.
    ///
    /// In `f(a + b, c)` the longest run outside the brackets has two tokens and the longest inside has three, so the
    /// depth is at most five, however many more arguments there are.
    pub(super) fn of(tokens: &[TokenWithSpan]) -> Result<Self> {
        let mut group = Group::default();
        let mut enclosing = Vec::new();
        for (at, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
            match (token, keyword(token)) {
                (Token::LParen | Token::LBracket | Token::LBrace, _) => {
                    group.extend_run();
                    enclosing.push(std::mem::take(&mut group));
                }
                (Token::RParen | Token::RBracket | Token::RBrace, _) if let Some(outer) = enclosing.pop() => {
                    group = outer.around(group);
                }
                (Token::Comma, _) => group.run = 0,
                (_, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS) => {
                    group.set_operations += 1;
                    // The word may also be a column's name, as in `a.union + 1`. Only a query after it ends the run.
                    let next = tokens[at + 1..].iter().take(2).map(|next| keyword(&next.token));
                    match next.collect_vec()[..] {
                        [Keyword::SELECT, ..] | [Keyword::ALL | Keyword::DISTINCT, Keyword::SELECT] => group.run = 0,
                        _ => group.extend_run(),
                    }
                }
                _ => group.extend_run(),
            }
            if enclosing.len() > MAX_BRACKETS {
                return Err(too_deep());
            }
        }
        // The parser descends into brackets that are never closed, too.
        let depth = enclosing.into_iter().rfold(group, |inner, outer| outer.around(inner)).depth();
        if depth > MAX_DEPTH {
            return Err(too_deep());
        }
        Ok(Self { bytes: BASE_BYTES + depth * BYTES_PER_LEVEL })
    }

    /// Runs `work` on this thread, switching to a new stack if too little of the current one is left.
    pub(crate) fn run<T>(self, work: impl FnOnce() -> T) -> T {
        stacker::maybe_grow(self.bytes, self.bytes, work)
    }
}

impl Group {
    fn extend_run(&mut self) {
        self.run += 1;
        self.longest_run = self.longest_run.max(self.run);
    }

    fn around(mut self, inner: Self) -> Self {
        self.deepest_inner = self.deepest_inner.max(inner.depth());
        self
    }

    fn depth(&self) -> usize {
        self.set_operations + self.longest_run + self.deepest_inner
    }
}
