//! What a transaction has read, and so must still be true when it commits.
//!
//! That is every table that it both reads and changes, and whatever it reads `FOR UPDATE` or as `SERIALIZABLE`. Other
//! tables are only consulted, as of each statement's start, so that a summary of a busy table need not hold that up.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_log::{Position, Reading};
use deltaflow_model::CommitTime;

/// Tables go by name, as in [`Changes`](super::changes::Changes).
#[derive(Default)]
pub(super) struct Basis {
    /// The head of the log at the first read, and the version of its catalog.
    began: Option<(CommitTime, u64)>,
    reads: usize,
    consulted: BTreeSet<String>,
    targets: BTreeSet<String>,
    locked: BTreeSet<String>,
}

impl Basis {
    /// Notes a read of these tables, which begins after `head`.
    pub(super) fn read(&mut self, head: &Position, tables: BTreeSet<String>, locks: bool) {
        self.began.get_or_insert((head.time, head.catalog.version()));
        self.reads += 1;
        if locks { &mut self.locked } else { &mut self.consulted }.extend(tables);
    }

    /// Notes a statement that may change this table, whether or not it finds any rows.
    pub(super) fn aim_at(&mut self, table: &str) {
        self.targets.insert(table.into());
    }

    pub(super) fn rests_on(&self, table: &str) -> bool {
        self.locked.contains(table) || self.consulted.contains(table) && self.targets.contains(table)
    }

    /// One read is true of some moment, whatever happens after it.
    pub(super) fn spans_time(&self) -> bool {
        self.reads > 1
    }

    /// Whether its names still mean what they did.
    pub(super) fn is_of(&self, catalog: &Catalog) -> bool {
        self.began.is_none_or(|(_, version)| version == catalog.version())
    }

    /// What it rests on, if anything, leaving out the tables that `catalog` lacks.
    pub(super) fn reading(&self, catalog: &Catalog) -> Option<Reading> {
        let names: Vec<&String> = self.locked.union(&self.consulted).filter(|name| self.rests_on(name)).collect();
        let tables = names.iter().filter_map(|name| catalog.get(name).and_then(Item::as_table));
        let (time, _) = self.began.filter(|_| !names.is_empty())?;
        Some(Reading { tables: tables.map(|table| table.id).collect(), time })
    }
}
