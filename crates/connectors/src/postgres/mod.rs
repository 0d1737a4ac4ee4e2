//! The PostgreSQL source, which replicates the tables of a publication, and the PostgreSQL sink, which keeps tables
//! equal to views.

mod connection;
pub(crate) mod sink;
pub(crate) mod source;
mod startup;

use deltaflow_cluster::unreadable;
use deltaflow_model::Result;
use deltaflow_model::containment::contain;

/// Quotes a name for SQL.
fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Quotes text for SQL. Every connection turns on `standard_conforming_strings`, so a backslash needs no escape.
fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Runs work that takes long, or that reads rows from the disk, off the async threads.
async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(|| contain(work)).await;
    outcome.unwrap_or_else(|failure| Err(failure.to_string())).map_err(unreadable)
}
