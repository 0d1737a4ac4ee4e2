//! The statements that define a table and fill it: `CREATE TABLE AS`, and an `ALTER TABLE` that adds a constraint.
//!
//! Each is three ordinary steps of its transaction: a query, a definition and an insert. So it is atomic, its rows are
//! checked as any others are, and it is limited in size as any transaction is.

use std::sync::Arc;

use deltaflow_catalog::{Edit, Item};
use deltaflow_cluster::unreadable;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Error, Result};
use deltaflow_sql::{Parsed, Statement};

use super::call::StatementCall;
use super::state::{SqlSession, StatementOutcome};
use crate::offload::offload;

impl SqlSession {
    /// Executes the definition in `call`, and inserts the rows that `query` gave just before it.
    pub(super) async fn define_with_rows(&mut self, call: &StatementCall, query: Parsed) -> Result<StatementOutcome> {
        let query = StatementCall { parsed: Arc::new(query), ..call.clone() };
        let StatementOutcome::Rows(answer) = self.perform(&query, true).await? else {
            return Err(Error::new(Code::NotSupported, "filling a table from anything but a query is not supported"));
        };
        // The query may have moved the transaction to a later catalog, so the definition is bound again.
        let Statement::Define { tag, edits } = self.transaction.bind(call).await? else {
            unreachable!("a definition means a definition in any catalog");
        };
        let (table, is_copy) = match edits.first() {
            Some(Edit::Create(Item::Table(table))) => (table.clone(), false),
            Some(Edit::Recreate(table)) => (table.clone(), true),
            _ => return Ok(StatementOutcome::Done(tag.into())),
        };
        if is_copy {
            self.transaction.head().check_archived(&table, answer.time)?;
        }
        let width = table.fields.len();
        let rows = offload(move || contain(|| answer.rows.to_chunk().project(0..width))).await.map_err(unreadable)?;
        let count: i64 = rows.diffs().iter().sum();
        if is_copy && !table.key.is_empty() && rows.group(table.key.iter().copied()).0.len() as i64 != count {
            let message = format!("could not add the primary key, since rows of \"{}\" share a key", table.name);
            return Err(Error::new(Code::DuplicateKey, message));
        }
        self.transaction.define(call.clone(), edits)?;
        self.transaction.insert(table, rows)?;
        Ok(StatementOutcome::Done(if is_copy { tag.into() } else { format!("SELECT {count}") }))
    }
}
