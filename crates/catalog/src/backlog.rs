//! Keeps what a paused sink would have written, if it ignores deletes.
//!
//! Such a sink must get every row that its view ever has, and neither the log nor the view remembers those for long. So it goes
//! on following the view while it is paused, and writes to its *backlog*: a table without a name, with the columns and the key of
//! the sink's own. When it is resumed, it moves those rows over and drops the backlog.
//!
//! Invariant: a backlog has the columns of its sink's table, and every purge of that table is one of the backlog too.
//! See `journal/what-a-sink-has-missed.md`.

use std::sync::Arc;

use deltaflow_model::{Table, TableId};

use crate::{Catalog, Connector, ConnectorId, Flow, Item};

impl Catalog {
    /// The backlog of a sink, if it has one.
    pub fn backlog(&self, sink: ConnectorId) -> Option<&Arc<Table>> {
        self.table(*self.backlogs.get(&sink)?)
    }

    /// The backlogs of the sinks into the table with this `name`.
    pub fn backlogs_of<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Arc<Table>> {
        self.table_sinks().filter(move |(_, sink)| sink.table == name).filter_map(|(sink, _)| self.backlog(sink.id))
    }

    pub(crate) fn is_backlog(&self, id: u64) -> bool {
        self.backlogs.values().any(|backlog| backlog.0 == id)
    }

    /// Gives `connector` a backlog, if it needs one and has none.
    pub(crate) fn provide_backlog(&mut self, connector: &Connector) {
        let Flow::TableSink(sink) = &connector.flow else { return };
        if connector.paused && sink.ignores_deletes && self.backlog(connector.id).is_none() {
            let table = sink.table_in(self);
            let id = TableId(self.next_id);
            let backlog = Table {
                key: table.key.clone(),
                versioning: table.versioning,
                max_row_bytes: table.max_row_bytes,
                ..Table::new(id, "(backlog)", table.fields.clone())
            };
            Arc::make_mut(&mut self.items).insert(id.0, Item::Table(Arc::new(backlog)));
            Arc::make_mut(&mut self.backlogs).insert(connector.id, id);
            self.next_id += 1;
        }
    }

    /// Gives the backlogs of `table` the columns that it has gained.
    pub(crate) fn widen_backlogs(&mut self, table: &Table) {
        for mut backlog in Vec::from_iter(self.backlogs_of(&table.name).cloned()) {
            let gained = &table.fields[backlog.fields.len()..];
            Arc::make_mut(&mut backlog).fields.extend_from_slice(gained);
            Arc::make_mut(&mut self.items).insert(backlog.id.0, Item::Table(backlog));
        }
    }

    pub(crate) fn drop_backlog(&mut self, sink: ConnectorId) {
        if let Some(&backlog) = self.backlogs.get(&sink) {
            self.remove_item(backlog.0);
            Arc::make_mut(&mut self.backlogs).remove(&sink);
        }
    }
}
