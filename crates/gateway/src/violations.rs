//! Reports the stored rows that a constraint refuses after an upgrade, since an earlier release may have misread it.
//!
//! Invariant: this only reads. The rows were acknowledged, so whether they go is for their owner to say.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Aggregate, Relation};
use deltaflow_model::{Code, Result, Table, TableId, ValueRef};
use deltaflow_scalar::Expr;

use crate::Gateway;

const RETRY_AFTER: Duration = Duration::from_millis(500);

impl Gateway {
    /// Checks each table of `catalog` that has a constraint. A corrected function leaves no trace in a bound form, so none
    /// can be left out.
    pub(crate) async fn report_violations(&self, catalog: &Catalog) {
        for table in catalog.tables().filter(|table| !table.checks.is_empty()) {
            let outcome = loop {
                // The views are computed first.
                let outcome = if self.replicas.is_ready() { Some(self.check_rows(table.id).await) } else { None };
                match outcome {
                    Some(Err(error)) if matches!(error.code, Code::Unavailable | Code::Overloaded) => {}
                    Some(outcome) => break outcome,
                    None => {}
                }
                tokio::time::sleep(RETRY_AFTER).await;
            };
            if let Err(error) = outcome {
                tracing::warn!("cannot check the rows of table \"{}\" against its constraints: {error}", table.name);
            }
        }
        tracing::info!("the stored rows have been checked against their constraints");
    }

    async fn check_rows(&self, id: TableId) -> Result<()> {
        let head = self.writer.head().await?;
        let Some(table): Option<&Arc<Table>> = head.catalog.table(id) else { return Ok(()) };
        // A constraint that is in doubt has no names, and has been reported already.
        let checks = Vec::from_iter(table.checks.iter().filter(|(_, check)| check.names.is_some()));
        if checks.is_empty() {
            return Ok(());
        }
        let count = |check| Aggregate { filter: Some(!Expr::from_stored(check)), ..Aggregate::count_rows() };
        let counts = checks.iter().map(|&(_, check)| count(check)).collect();
        let query = Relation::of_table(table).aggregate(Vec::new(), counts);
        let found = self.replicas.query(query, head.time, None).await?;

        // No line quotes a row, since whoever reads the log may have no right to it.
        let table = &table.name;
        if !found.errors.is_empty() {
            tracing::warn!("a constraint of table \"{table}\" fails on some of its stored rows");
        }
        for counts in found.rows.stream().filter(|counts| !counts.is_empty()) {
            for ((name, _), count) in checks.iter().zip(counts.row(0)) {
                if let ValueRef::Word(count @ 1..) = count {
                    tracing::warn!(
                        "constraint \"{name}\" of table \"{table}\" is violated by {count} of its stored rows"
                    );
                }
            }
        }
        Ok(())
    }
}
