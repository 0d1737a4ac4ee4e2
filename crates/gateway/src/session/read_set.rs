//! A transaction's read set: the tables that must be unchanged when it commits.
//!
//! The set holds every table that the transaction both reads and changes, and whatever it reads `FOR UPDATE` or as
//! `SERIALIZABLE`. Other tables are read as of each statement's start and are not checked, so that a summary of a busy
//! table need not hold up that table's writers.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_catalog::{Catalog, Item};
use deltaflow_log::{Position, Reading};
use deltaflow_model::CommitTime;

/// The tables that a transaction has read and written. They are kept by name, since an uncommitted table's id may still
/// change.
#[derive(Default)]
pub(super) struct ReadSet {
    /// The head of the log at the first read, and the version of its catalog.
    began: Option<(CommitTime, u64)>,
    reads: usize,
    /// The tables that were read without a lock.
    consulted: BTreeSet<String>,
    /// The tables that statements may have changed.
    targets: BTreeSet<String>,
    /// The tables that were read `FOR UPDATE` or as `SERIALIZABLE`.
    locked: BTreeSet<String>,
    /// The committed name of each table that the transaction has renamed, by its new name.
    committed_names: BTreeMap<String, String>,
}

impl ReadSet {
    /// Notes a read of these tables, which begins after `head`.
    pub(super) fn read(&mut self, head: &Position, tables: BTreeSet<String>, locks: bool) {
        self.began.get_or_insert((head.time, head.catalog.version()));
        self.reads += 1;
        if locks { &mut self.locked } else { &mut self.consulted }.extend(tables);
    }

    /// Notes a statement that may change this table, whether or not it finds any rows.
    pub(super) fn note_write_target(&mut self, table: &str) {
        self.targets.insert(table.into());
    }

    /// Notes that the transaction has renamed a table or a view.
    pub(super) fn rename(&mut self, from: &str, to: &str) {
        for names in [&mut self.consulted, &mut self.targets, &mut self.locked] {
            if names.remove(from) {
                names.insert(to.into());
            }
        }
        let committed = self.committed_names.remove(from).unwrap_or_else(|| from.into());
        self.committed_names.insert(to.into(), committed);
    }

    /// Whether `table` must be unchanged at the commit.
    pub(super) fn depends_on(&self, table: &str) -> bool {
        self.locked.contains(table) || self.consulted.contains(table) && self.targets.contains(table)
    }

    /// Whether the transaction has read more than once. A single read is consistent with some moment, whatever happens
    /// afterwards.
    pub(super) fn spans_time(&self) -> bool {
        self.reads > 1
    }

    /// Whether `catalog` has the version of the first read, so that table names still mean what they did.
    pub(super) fn is_of(&self, catalog: &Catalog) -> bool {
        self.began.is_none_or(|(_, version)| version == catalog.version())
    }

    /// Returns the tables that the log must check at the commit, leaving out those that `catalog` lacks, or `None` if
    /// the transaction depends on no table.
    pub(super) fn reading(&self, catalog: &Catalog) -> Option<Reading> {
        let names: Vec<&String> = self.locked.union(&self.consulted).filter(|name| self.depends_on(name)).collect();
        // A dropped table may have had the name that another was then given, so both are checked.
        let committed = names.iter().flat_map(|&name| [name].into_iter().chain(self.committed_names.get(name)));
        let tables = committed.filter_map(|name| catalog.get(name).and_then(Item::as_table));
        let (time, _) = self.began.filter(|_| !names.is_empty())?;
        Some(Reading { tables: tables.map(|table| table.id).collect(), time })
    }
}
