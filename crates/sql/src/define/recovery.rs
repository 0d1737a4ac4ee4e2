//! `PURGE` and `CANCEL QUERY`, with which an administrator removes rows or a query that the workers cannot process,
//! and the statements that go with a recovery from the continuous backup.

use deltaflow_catalog::{Catalog, Edit, Purge, PurgeMethod, SuspensionCause};
use deltaflow_model::{Code, Error, Result, ViewId};
use sqlparser::ast::ObjectName;

use crate::{OperatorCommand, SESSION_IDS, Statement, names};

/// Puts a purge in the log. The statement reads no rows, so it cannot report how many it removes.
pub(crate) fn purge(catalog: &Catalog, purge: Purge, least: PurgeMethod) -> Result<Statement> {
    catalog.check_not_progress(&purge.table.name)?;
    Ok(Statement::Define { tag: "PURGE", edits: catalog.purge_edits(purge.table.id, purge.condition, least) })
}

/// Withdraws an ad-hoc query from the log, stops a live query, or cancels the statement of the session with this id.
pub(crate) fn cancel_query(catalog: &Catalog, id: ViewId) -> Result<Statement> {
    if catalog.live_queries().contains_key(&id) {
        let stop = Edit::suspend(id, SuspensionCause::Stopped, "an administrator has cancelled it");
        return Ok(Statement::Define { tag: "CANCEL QUERY", edits: vec![stop] });
    }
    if !catalog.ad_hoc_queries().contains_key(&id) {
        if let Some(session) = u32::try_from(id.0).ok().filter(|id| SESSION_IDS.contains(id)) {
            return Ok(Statement::Operate(OperatorCommand::Cancel { session, ends_session: false }));
        }
        return Err(Error::new(Code::UndefinedObject, format!("query {} is not in the log", id.0))
            .with_hint("It may have ended. SHOW QUERIES lists those that have not."));
    }
    Ok(Statement::Define { tag: "CANCEL QUERY", edits: vec![Edit::EndQuery(id)] })
}

/// `RESTORE TABLE`, which a gateway carries out.
pub(crate) fn restore_table(
    catalog: &Catalog,
    table: &ObjectName,
    moment: &str,
    into: &ObjectName,
) -> Result<Statement> {
    let table = names::relation(catalog, table)?;
    let into = names::new_name(catalog, into)?;
    Ok(Statement::Operate(OperatorCommand::RestoreTable { table, moment: moment.into(), into }))
}

/// `RESUME CLOCK`, which takes commit time to the present after a recovery to an earlier moment.
pub(crate) fn resume_clock() -> Statement {
    Statement::Define { tag: "RESUME CLOCK", edits: vec![Edit::DelayClock(std::time::Duration::ZERO)] }
}
