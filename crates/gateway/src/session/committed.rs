//! Sums up what a session has committed, so that a script which fails halfway can say what stays.
//!
//! Invariant: only a commit that the log has acknowledged is counted, and with the rows of its last attempt.

use std::collections::BTreeMap;

use deltaflow_catalog::Catalog;
use deltaflow_log::Write;
use deltaflow_model::Op;
use serde::Serialize;

/// The net effect of some commits.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct CommittedWork {
    /// The number of statements that changed the catalog.
    definitions: usize,
    tables: BTreeMap<String, CommittedRows>,
}

#[derive(Clone, Debug, Default, Serialize)]
struct CommittedRows {
    /// The rows that were inserted, or that replaced those with their keys.
    written: usize,
    deleted: usize,
}

impl CommittedWork {
    /// The effect of a commit of this many `definitions`, and of `writes` to the tables of `catalog`.
    pub(super) fn of(definitions: usize, writes: &[Write], catalog: &Catalog) -> Self {
        let mut tables = BTreeMap::<_, CommittedRows>::new();
        for (id, op, rows) in writes {
            let Some(table) = catalog.table(*id) else { continue };
            let counts = tables.entry(table.name.clone()).or_default();
            *(if *op == Op::Delete { &mut counts.deleted } else { &mut counts.written }) += rows.len();
        }
        Self { definitions, tables }
    }

    pub(super) fn add(&mut self, later: Self) {
        self.definitions += later.definitions;
        for (name, CommittedRows { written, deleted }) in later.tables {
            let counts = self.tables.entry(name).or_default();
            counts.written += written;
            counts.deleted += deleted;
        }
    }

    /// The number of rows that were written or deleted.
    pub(super) fn rows(&self) -> usize {
        self.tables.values().map(|counts| counts.written + counts.deleted).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.definitions == 0 && self.tables.is_empty()
    }
}
