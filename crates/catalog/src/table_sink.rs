//! The definition of a sink that writes a view into one of our own keyed tables.
//!
//! Invariant: no table feeds itself, through any number of views and sinks. See `journal/sinks-into-tables.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Field, Result, Table};
use deltaflow_scalar::{Coercion, Expr};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Connector, Flow, Item, View};

/// The settings of a sink into a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSink {
    /// The name of the materialized view.
    pub view: String,
    /// The name of the table.
    pub table: String,
    /// Whether a row stays in the table when it leaves the view. Otherwise the table equals the view, and is read-only.
    pub ignores_deletes: bool,
    /// Whether it goes on after an absence in which it may have missed rows of the view. Otherwise it stops.
    pub may_diverge: bool,
    /// Whether a purge goes ahead even if it may not find all that the sink has made of its rows. Otherwise it is refused.
    pub allows_partial_purges: bool,
}

impl TableSink {
    /// The definition of the table.
    pub fn table_in<'a>(&self, catalog: &'a Catalog) -> &'a Arc<Table> {
        catalog.get(&self.table).and_then(Item::as_table).expect("what a connector depends on exists")
    }

    /// Each column of the table, as an expression over a row of the view. Columns are matched by name.
    pub fn columns(&self, catalog: &Catalog) -> Result<Vec<Expr>> {
        Self::columns_between(catalog.require_materialized_view(&self.view)?, self.table_in(catalog))
    }

    /// Like [`Self::columns`], for any definitions of the two.
    pub fn columns_between(view: &View, table: &Table) -> Result<Vec<Expr>> {
        let unfit = |why: String| {
            let message = format!("view \"{}\" does not fit table \"{}\": {why}", view.name, table.name);
            Error::new(Code::InvalidDefinition, message)
        };
        let known = table.visible_fields();
        if let Some(extra) = view.fields.iter().find(|field| known.iter().all(|it| it.name != field.name)) {
            return Err(unfit(format!("the table has no column \"{}\"", extra.name)));
        }
        let column = |(at, Field { name, ty, nullable }): (usize, &Field)| match view
            .fields
            .iter()
            .position(|field| field.name == *name)
        {
            Some(source) => Expr::Column(source, view.fields[source].ty)
                .cast(*ty, Coercion::Assignment)
                .map_err(|error| unfit(format!("column \"{name}\": {}", error.message))),
            None if *nullable && !table.defaults.contains_key(&at) => Ok(Expr::null(*ty)),
            None => Err(unfit(format!("the view lacks column \"{name}\", which is NOT NULL or has a default"))),
        };
        table.fields.iter().enumerate().map(column).collect()
    }

    /// For how long a sink may be away before a row of `table` could both arrive and expire unseen.
    pub fn slack(table: &Table) -> Duration {
        let Some(retention) = table.retention else { return Duration::MAX };
        retention.saturating_sub(table.lateness.unwrap_or(retention))
    }
}

impl Catalog {
    /// Every sink into a table, with its connector.
    pub fn table_sinks(&self) -> impl Iterator<Item = (&Arc<Connector>, &TableSink)> {
        self.connectors().filter_map(|connector| match &connector.flow {
            Flow::TableSink(sink) => Some((connector, sink)),
            _ => None,
        })
    }

    /// The sinks into tables whose views read the table with this name.
    pub fn table_sinks_reading<'a>(
        &'a self,
        table: &'a str,
    ) -> impl Iterator<Item = (&'a Arc<Connector>, &'a TableSink)> {
        self.table_sinks().filter(move |(_, sink)| self.view_reads(&sink.view, table))
    }

    /// Whether `sink` must wait for the purge of a table that its view reads, directly or through other sinks.
    pub fn is_held(&self, sink: &TableSink) -> bool {
        self.holds_on_sinks().filter_map(|(_, table)| self.table(table)).any(|purged| {
            let mut tables = self.tables_fed_by(&purged.name).into_iter().chain([purged.name.as_str()]);
            tables.any(|table| self.view_reads(&sink.view, table))
        })
    }

    /// The views whose expired rows the log must keep until `connector` has had what they gave.
    pub fn views_held_for<'a>(&'a self, connector: &'a Connector) -> Vec<&'a Arc<View>> {
        match &connector.flow {
            Flow::TableSink(sink) if sink.ignores_deletes => {
                Vec::from_iter(self.get(&sink.view).and_then(Item::as_view))
            }
            _ => self.final_views_of(connector).collect(),
        }
    }

    /// Fails if a sink keeps the table called `name` equal to its view, so that nothing else may write to it.
    pub(crate) fn check_not_kept_equal(&self, name: &str) -> Result<()> {
        let Some((connector, _)) = self.table_sinks().find(|(_, sink)| sink.table == name && !sink.ignores_deletes)
        else {
            return Ok(());
        };
        let message =
            format!("table \"{name}\" is kept equal to a view by sink \"{}\", and is read-only", connector.name);
        Err(Error::new(Code::WrongObjectType, message).with_hint("Drop the sink first."))
    }

    /// Fails if the view and the table of a sink do not fit, where one of them has this `name`, or if any such table feeds itself.
    pub(crate) fn check_table_sinks(&self, name: &str) -> Result<()> {
        for (connector, sink) in self.table_sinks() {
            if sink.view == name || sink.table == name {
                sink.columns(self)?;
            }
            if self.tables_fed_by(&sink.table).contains(sink.table.as_str()) {
                let message = format!("table \"{}\" would feed itself through sink \"{}\"", sink.table, connector.name);
                return Err(Error::new(Code::InvalidDefinition, message)
                    .with_hint("The sink's view must not read that table, or any that is filled from it."));
            }
        }
        Ok(())
    }

    /// The tables that sinks fill from `table`, directly or not.
    fn tables_fed_by<'a>(&'a self, table: &'a str) -> BTreeSet<&'a str> {
        let of_sinks = self.table_sinks().map(|(_, sink)| (&sink.view, &sink.table));
        let flows = Vec::from_iter(of_sinks.chain(self.archives().map(|(_, it)| (&it.view, &it.table))));
        let mut fed = BTreeSet::new();
        let mut unvisited = vec![table];
        while let Some(table) = unvisited.pop() {
            let targets = flows.iter().filter(|(view, _)| self.view_reads(view, table)).map(|(_, it)| it.as_str());
            unvisited.extend(targets.filter(|&target| fed.insert(target)));
        }
        fed
    }

    fn view_reads(&self, view: &str, table: &str) -> bool {
        let view = self.get(view).and_then(Item::as_view);
        view.is_some_and(|view| self.tables_read_by(view).iter().any(|read| read.name == table))
    }
}
