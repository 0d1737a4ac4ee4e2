//! Repeats a purge in a copy of the log from before it, where its table and its rows may have had other forms.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_model::{Chunk, Op, Table, TableId};
use deltaflow_scalar::Expr;
use serde::{Deserialize, Serialize};

use crate::spool::SPOOL_NAME;
use crate::{Catalog, Purge};

/// What it takes to recognise a purged table in an earlier catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgedTable {
    table: Arc<Table>,
    /// The table's [origin](Catalog::table_origin).
    pub origin: TableId,
    /// The names that a table which is gone may have had its rows under: its own, and that of a spool if a sink fills it.
    pub names: Vec<String>,
    /// The origins of all the tables that there were at the purge.
    origins: BTreeSet<TableId>,
}

impl Catalog {
    /// The marks of a `table` of this catalog.
    pub fn purged_table(&self, table: &Arc<Table>) -> PurgedTable {
        let origins = self.stored_tables().map(|table| self.table_origin(table.id)).collect();
        let spool = self.table_sinks().any(|(_, sink)| sink.table == table.name).then(|| SPOOL_NAME.into());
        let names = [table.name.clone()].into_iter().chain(spool).collect();
        PurgedTable { table: table.clone(), origin: self.table_origin(table.id), names, origins }
    }
}

impl PurgedTable {
    /// Whether it was this `former` table, which had this `origin`. A `TRUNCATE` keeps only a table's definition.
    pub fn was(&self, former: &Table, origin: TableId) -> bool {
        let was_truncated = self.names.contains(&former.name)
            && former.key == self.table.key
            && self.table.fields.starts_with(&former.fields)
            && !self.origins.contains(&origin);
        origin == self.origin || was_truncated
    }
}

impl Purge {
    /// A purge of the same table that removes no row.
    pub fn of_nothing(&self) -> Self {
        Self { condition: Expr::boolean(false), ..self.erased() }
    }

    /// The same purge, for the `table` as it once was.
    pub fn for_former(&self, table: &Arc<Table>) -> Self {
        let keys = if table.key == self.table.key { self.keys.clone() } else { Vec::new() };
        Self { table: table.clone(), condition: self.condition_within(table.fields.len()), keys, ..*self }
    }

    /// Whether the condition treats all writes of a row alike: without a key, or if it reads only the key.
    pub fn judges_all_forms_alike(&self) -> bool {
        let key = &self.table.key;
        key.is_empty() || self.condition.columns().iter().all(|column| key.contains(column))
    }

    /// The batches to apply in place of one from before these `purges`, so that at every moment the table has the rows that it
    /// had, less those that meet a condition or have a listed key.
    ///
    /// A purge must list the keys of the rows that it has removed, unless it [judges all forms alike](Self::judges_all_forms_alike).
    /// Those keys then leave no trace, and after the purge's time the table holds just what it did.
    pub fn erase_from(purges: &[Arc<Self>], op: Op, rows: Chunk) -> Vec<(Op, Chunk)> {
        let mut batches = vec![(op, rows)];
        for purge in purges {
            batches = batches.into_iter().flat_map(|(op, rows)| purge.erase_from_one(op, rows)).collect();
            batches.retain(|(_, rows)| !rows.is_empty());
        }
        batches
    }

    fn erase_from_one(&self, op: Op, rows: Chunk) -> Vec<(Op, Chunk)> {
        let rows = if self.keys.is_empty() { rows } else { rows.filter(|row| !self.lists_key_of(&rows, row)) };
        if !self.needs_its_turn() || self.judges_all_forms_alike() {
            return self.rewrite(op, rows);
        } else if op == Op::Delete {
            return vec![(op, rows)];
        }
        // A row with a version has kept older ones out, so it leaves a tombstone. A later form of it replaces that.
        let diffs = self.matches(&rows).into_iter().map(|is_purged| if is_purged { -1 } else { 1 }).collect();
        vec![(op, self.table.with_tombstones(rows.with_diffs(diffs)))]
    }
}
