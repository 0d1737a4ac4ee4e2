//! Moves what a sink has kept in its spool while it was paused into its table.
//!
//! Invariant: the table gets nothing later until the spool has been dropped, so a move that is cut short can be made again.

use std::sync::Arc;

use deltaflow_catalog::{CatalogChange, Edit};
use deltaflow_ir::Relation;
use deltaflow_model::{Code, Op, Result, Table, Type};
use deltaflow_scalar::{Coercion, Expr};

use super::{SinkRoute, TableSinkInstance};
use crate::context::ConnectorContext;

/// A spool that is too large for one answer is divided by up to this many hexadecimal digits of its keys' hashes.
const MAX_DIGITS: usize = 4;

impl TableSinkInstance<'_> {
    /// Moves the rows of the `spool` into the table, and drops it. The offset stays as it is, and so does whether it `is_whole`.
    pub(super) async fn drain(&mut self, spool: &Arc<Table>, is_whole: bool) -> Result<()> {
        let ConnectorContext { writer, replicas, .. } = self.context;
        self.accept_gap_in_spool()?;
        self.reporter.recovering();
        let mut prefixes = vec![String::new()];
        while let Some(prefix) = prefixes.pop() {
            let part = match replicas.while_live(replicas.query(part_of(spool, &prefix)?, self.head.time, None)).await {
                Err(error) if error.code == Code::TooLarge && prefix.len() < MAX_DIGITS => {
                    prefixes.extend((0..16).map(|digit| format!("{prefix}{digit:x}")));
                    continue;
                }
                part => part?,
            };
            self.write(&self.rows.clone(), &part.rows, |_, rows| Ok((Op::Upsert, rows))).await??;
        }
        loop {
            let catalog = writer.head().await?.catalog;
            // This fails if the sink has been paused again or another instance has added to the spool, and keeps any from doing so.
            self.commit(self.delivered.filter(|_| is_whole)).await?;
            let change = CatalogChange { version: catalog.version(), edits: vec![Edit::DropSpool(self.connector.id)] };
            if SinkRoute::of(self.connector, &catalog) != self.route || writer.change_catalog(change).await?.is_some() {
                return Ok(());
            }
        }
    }
}

/// The rows of `spool` whose keys' hashes begin with `prefix`.
fn part_of(spool: &Arc<Table>, prefix: &str) -> Result<Relation> {
    let rows = Relation::of_table(spool);
    if prefix.is_empty() {
        return Ok(rows);
    }
    let key = spool.key.iter().map(|&column| rows.column(column).cast(Type::Text, Coercion::Explicit));
    let hash = Expr::call("md5", vec![Expr::call("concat", key.collect::<Result<_>>()?)?])?;
    Ok(rows.filter(Expr::call("starts_with", vec![hash, Expr::Literal(prefix.into(), Type::Text)])?))
}
