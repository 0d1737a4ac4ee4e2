//! The PostgreSQL source, which replicates the tables of a publication, and the PostgreSQL sink, which keeps tables
//! equal to views.

mod connection;
pub(crate) mod sink;
pub(crate) mod source;
mod startup;

use crate::thread::offload;

/// Quotes a name for SQL.
pub(crate) fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Quotes text for SQL. Every connection turns on `standard_conforming_strings`, so a backslash needs no escape.
pub(crate) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
