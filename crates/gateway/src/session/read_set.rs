//! A transaction's read set: the tables and the definitions that must be unchanged when it commits.
//!
//! The set holds every table that the transaction both reads and changes, and whatever it reads `FOR UPDATE` or as
//! `SERIALIZABLE`. Other tables are read as of each statement's start and are not checked, so that a summary of a busy
//! table need not hold up that table's writers. To drop, empty or rename a table is to change it.
//!
//! Only committed tables are in the set, since nobody else can write to one that the transaction has created.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_log::{Position, Reading, ReadingExpiry};
use deltaflow_model::{CommitTime, Table, TableId};

use super::expiry::ReadDeadlines;
use super::rerun::Rerun;

/// What a transaction has read and written.
#[derive(Clone, Default)]
pub(super) struct ReadSet {
    /// The head of the log at the first read, and the version of its catalog.
    began: Option<(CommitTime, u64)>,
    reads: usize,
    /// Whether a read must hold although its step has been rolled back, so that no second run can check it.
    pub has_undone_reads: bool,
    /// Whether such a read may have seen changes of the transaction's own, and so the present and not its snapshot.
    pub has_left_snapshot: bool,
    /// The tables that were read without a lock.
    consulted: BTreeMap<TableId, Arc<Table>>,
    /// The tables that statements may have changed. They are known both by id and by name, since others may rename a
    /// table, or put another in its place, between a read and a write.
    target_ids: BTreeSet<TableId>,
    target_names: BTreeSet<String>,
    /// The tables that were read `FOR UPDATE` or as `SERIALIZABLE`, or `None` if there has been no such read.
    locked: Option<BTreeSet<TableId>>,
    /// What the committed catalog had under each name that the transaction relies on, when it first did so.
    definitions: BTreeMap<String, Option<Item>>,
    pub deadlines: ReadDeadlines,
    pub rerun: Rerun,
}

impl ReadSet {
    /// Notes a read of these tables, which begins after `head`.
    pub(super) fn read(&mut self, head: &Position, tables: Vec<Arc<Table>>, locks: bool) {
        self.began.get_or_insert((head.time, head.catalog.version()));
        self.reads += 1;
        if locks {
            tables.iter().for_each(|table| self.rely_on(&table.name, &head.catalog));
            self.locked.get_or_insert_default().extend(tables.iter().map(|table| table.id));
        } else {
            self.consulted.extend(tables.into_iter().map(|table| (table.id, table)));
        }
    }

    /// Notes that the steps which came after the `earlier` copy of this set have been rolled back, in a transaction that
    /// `had_changes`.
    pub(super) fn note_undone_since(&mut self, earlier: &Self, had_changes: bool) {
        let has_read = self.reads > earlier.reads;
        self.has_undone_reads |= has_read;
        self.has_left_snapshot |= has_read && had_changes;
    }

    /// Notes a statement that may change this table, whether or not it finds any rows.
    pub(super) fn note_write_target(&mut self, table: &Table) {
        if self.target_ids.insert(table.id) {
            self.target_names.insert(table.name.clone());
        }
    }

    /// Notes that `name` must go on meaning what it does in the `committed` catalog.
    pub(super) fn rely_on(&mut self, name: &str, committed: &Catalog) {
        if !self.definitions.contains_key(name) {
            self.definitions.insert(name.into(), committed.get(name).cloned());
        }
    }

    /// Whether the definitions that the transaction relies on are those of the `committed` catalog.
    pub(super) fn holds_in(&self, committed: &Catalog) -> bool {
        self.definitions.iter().all(|(name, item)| committed.get(name) == item.as_ref())
    }

    /// The definitions that the log must check at the commit.
    pub(super) fn definitions(&self) -> Vec<Item> {
        self.definitions.values().flatten().cloned().collect()
    }

    /// The number of tables and names in the set.
    pub(super) fn names(&self) -> usize {
        self.consulted.len() + self.definitions.len()
    }

    /// Whether any statement may have changed a committed table.
    pub(super) fn has_targets(&self) -> bool {
        !self.target_ids.is_empty()
    }

    /// Whether the transaction has both read `table` and aimed a write at it.
    pub(super) fn is_read_and_changed(&self, table: &Table) -> bool {
        let is_locked = self.locked.as_ref().is_some_and(|locked| locked.contains(&table.id));
        (is_locked || self.consulted.contains_key(&table.id))
            && (self.target_ids.contains(&table.id) || self.target_names.contains(&table.name))
    }

    /// Whether the log must check `table` at the commit.
    pub(super) fn contains(&self, table: &Table) -> bool {
        self.is_read_and_changed(table) || self.locked.as_ref().is_some_and(|locked| locked.contains(&table.id))
    }

    /// Whether the transaction has read more than once, or as of a time to come. A single read of the present is
    /// consistent with some moment, whatever happens afterwards.
    pub(super) fn spans_time(&self) -> bool {
        self.reads > 1 || self.rerun.stamp.is_some()
    }

    /// Whether the reads are known to hold for less than `span`, so that another run would find no gap to commit in.
    pub(super) fn lasts_less_than(&self, span: Duration) -> bool {
        let is_short = |Reading { tables, time, .. }| {
            self.deadlines.first_known(&tables, time).is_some_and(|deadline| deadline.since(time) < span)
        };
        self.rerun.stamp.is_some() || self.reading().is_some_and(is_short)
    }

    /// Whether `catalog` has the version of the first read, so that table names still mean what they did.
    pub(super) fn is_of(&self, catalog: &Catalog) -> bool {
        self.began.is_none_or(|(_, version)| version == catalog.version())
    }

    /// Returns the tables that the log must check at the commit, or `None` if the transaction depends on no read.
    pub(super) fn reading(&self) -> Option<Reading> {
        let changed = self.consulted.values().filter(|table| self.is_read_and_changed(table)).map(|table| table.id);
        let tables = BTreeSet::from_iter(changed.chain(self.locked.iter().flatten().copied()));
        let (time, _) = self.began.filter(|_| !tables.is_empty() || self.locked.is_some())?;
        let tables = Vec::from_iter(tables);
        let expires = match (self.deadlines.first(&tables, time), self.rerun.stamp) {
            (deadline, None) => deadline.map(ReadingExpiry::From),
            // The statements have read a table that the rerun does not cover, and no stamp suits all the reads.
            (Some(deadline), Some(stamp)) if deadline <= stamp => Some(ReadingExpiry::From(time)),
            (_, Some(stamp)) => Some(ReadingExpiry::UnlessAt(stamp)),
        };
        Some(Reading { tables, time, expires })
    }
}
