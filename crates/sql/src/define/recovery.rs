//! `PURGE` and `CANCEL QUERY`, with which an administrator takes back what the workers can't get past.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Purge};
use deltaflow_model::{Code, Error, Result, ViewId};

use crate::Statement;

/// Puts a purge in the log. It looks at no row, so it can't say how many it removes.
pub(crate) fn purge(purge: Purge) -> Statement {
    Statement::Define { tag: "PURGE", edits: vec![Edit::Purge(Arc::new(purge))] }
}

/// Withdraws a one-off query from the log.
pub(crate) fn cancel_query(catalog: &Catalog, id: ViewId) -> Result<Statement> {
    if !catalog.ad_hoc_queries().contains_key(&id) {
        return Err(Error::new(Code::UndefinedObject, format!("query {} is not in the log", id.0))
            .with_hint("It may have ended. SHOW QUERIES lists those that have not."));
    }
    Ok(Statement::Define { tag: "CANCEL QUERY", edits: vec![Edit::EndQuery(id)] })
}
