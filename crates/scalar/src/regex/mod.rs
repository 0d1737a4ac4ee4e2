//! PostgreSQL's regular expressions, without back-references and look-around.
//!
//! [`syntax`] reads a pattern into a tree. The `regex-automata` library searches with that tree, and says whether there is
//! a match and where the leftmost one starts. Its rules for the rest are not PostgreSQL's, so [`extent`] finds where the
//! match ends and what each group has. See `journal/regular-expressions-as-postgresql-reads-them.md`.
//!
//! The library would take a large automaton for each of Unicode's classes, and has other words than PostgreSQL. So a
//! pattern that needs those is given to it only for texts of ASCII, and [`extent`] searches the others.
//!
//! Invariant: no pattern reaches the library as text, so nothing in one can have the library's meaning.

mod extent;
mod similar;
mod syntax;
mod tree;

pub(crate) use extent::{MatchExtents, MatchedGroups};
pub(crate) use similar::from_similar;
pub(crate) use syntax::{RegexSource, parse, with_flags};
