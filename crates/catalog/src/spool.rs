//! Keeps what a paused sink would have written, if it ignores deletes.
//!
//! Such a sink must get every row that its view ever has, and neither the log nor the view remembers those for long. So it goes
//! on following the view while it is paused, and writes to its *spool*: a table without a name, with the columns and the key of
//! the sink's own. When it is resumed, it moves those rows over and drops the spool.
//!
//! Invariant: a spool has the columns of its sink's table, and every purge of that table is one of the spool too.
//! See `journal/what-a-sink-has-missed.md`.

use std::sync::Arc;

use deltaflow_model::{Table, TableId};

use crate::{Catalog, Connector, ConnectorId, Flow, Item};

/// What every spool has in place of a name.
pub(crate) const SPOOL_NAME: &str = "(spool)";

impl Catalog {
    /// The spool of a sink, if it has one.
    pub fn spool(&self, sink: ConnectorId) -> Option<&Arc<Table>> {
        self.table(*self.spools.get(&sink)?)
    }

    /// The spools of the sinks into the table with this `name`.
    pub fn spools_of<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Arc<Table>> {
        self.table_sinks().filter(move |(_, sink)| sink.table == name).filter_map(|(sink, _)| self.spool(sink.id))
    }

    pub(crate) fn is_spool(&self, id: u64) -> bool {
        self.spools.values().any(|spool| spool.0 == id)
    }

    /// Gives `connector` a spool, if it needs one and has none.
    pub(crate) fn provide_spool(&mut self, connector: &Connector) {
        let Flow::TableSink(sink) = &connector.flow else { return };
        if connector.paused && sink.ignores_deletes && self.spool(connector.id).is_none() {
            let table = sink.table_in(self);
            let id = TableId(self.next_id);
            let spool = Table {
                key: table.key.clone(),
                versioning: table.versioning,
                max_row_bytes: table.max_row_bytes,
                ..Table::new(id, SPOOL_NAME, table.fields.clone())
            };
            Arc::make_mut(&mut self.items).insert(id.0, Item::Table(Arc::new(spool)));
            Arc::make_mut(&mut self.spools).insert(connector.id, id);
            self.next_id += 1;
        }
    }

    /// Gives the spools of `table` the columns that it has gained.
    pub(crate) fn widen_spools(&mut self, table: &Table) {
        for mut spool in Vec::from_iter(self.spools_of(&table.name).cloned()) {
            let gained = &table.fields[spool.fields.len()..];
            Arc::make_mut(&mut spool).fields.extend_from_slice(gained);
            Arc::make_mut(&mut self.items).insert(spool.id.0, Item::Table(spool));
        }
    }

    pub(crate) fn drop_spool(&mut self, sink: ConnectorId) {
        if let Some(&spool) = self.spools.get(&sink) {
            self.remove_item(spool.0);
            Arc::make_mut(&mut self.spools).remove(&sink);
        }
    }
}
