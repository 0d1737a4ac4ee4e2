//! Sums up what a session has committed, so that a script which fails halfway can say what stays.
//!
//! Invariant: only a commit that the log has acknowledged is counted, and with the rows of its last attempt.

use std::collections::BTreeMap;

use deltaflow_catalog::Catalog;
use deltaflow_log::Write;
use deltaflow_model::Op;
use serde::Serialize;

use super::call::StatementCall;
use super::trail::Trail;

/// The net effect of some commits.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct CommittedWork {
    /// The number of statements that changed the catalog.
    definitions: usize,
    tables: BTreeMap<String, CommittedRows>,
    /// The secret of each new token, by its name. A script answers only for its last statement, so they are shown here.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    tokens: BTreeMap<String, ShownSecret>,
}

/// A token's secret, which only its response may contain.
#[derive(Clone, Serialize)]
struct ShownSecret(String);

impl std::fmt::Debug for ShownSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("...")
    }
}

#[derive(Clone, Debug, Default, Serialize)]
struct CommittedRows {
    /// The rows that were inserted, or that replaced those with their keys.
    written: usize,
    deleted: usize,
}

impl CommittedWork {
    /// The effect of a commit of these `definitions`, and of `writes` to the tables of `catalog`.
    pub(super) fn of(definitions: &Trail<StatementCall>, writes: &[Write], catalog: &Catalog) -> Self {
        let mut tables = BTreeMap::<_, CommittedRows>::new();
        for (id, op, rows) in writes {
            let Some(table) = catalog.table(*id) else { continue };
            let counts = tables.entry(table.name.clone()).or_default();
            *(if *op == Op::Delete { &mut counts.deleted } else { &mut counts.written }) += rows.len();
        }
        let issued = definitions.iter().flat_map(|call| call.issued.as_deref().unwrap_or_default());
        let tokens = issued.map(|token| (token.stored.name.to_string(), ShownSecret(token.secret.clone()))).collect();
        Self { definitions: definitions.len(), tables, tokens }
    }

    pub(super) fn add(&mut self, later: Self) {
        self.definitions += later.definitions;
        self.tokens.extend(later.tokens);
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
