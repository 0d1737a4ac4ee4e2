//! `PURGE` and `CANCEL QUERY`, with which an administrator takes back what the workers can't get past.

use std::sync::Arc;

use deltaflow_model::{Code, Error, Result, ViewId};
use deltaflow_plan::{Catalog, Edit, Purge};

use super::replace::with_dependents_replaced;
use crate::Statement;

/// Plans assume that nothing is deleted from an append-only table, so the views that read the table are made anew.
pub(crate) fn purge(catalog: &Catalog, purge: Purge) -> Result<Statement> {
    let name = purge.table.name.clone();
    let edits = with_dependents_replaced(catalog, &name, Edit::Purge(Arc::new(purge)))?;
    Ok(Statement::Define { tag: "PURGE", edits })
}

/// Withdraws a one-off query from the log.
pub(crate) fn cancel_query(catalog: &Catalog, id: ViewId) -> Result<Statement> {
    if !catalog.questions().contains_key(&id) {
        return Err(Error::new(Code::UndefinedObject, format!("query {} is not in the log", id.0))
            .with_hint("It may have ended. SHOW QUERIES lists those that have not."));
    }
    Ok(Statement::Define { tag: "CANCEL QUERY", edits: vec![Edit::Withdraw(id)] })
}
