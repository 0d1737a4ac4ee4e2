//! Follows what a topic's records say beyond their own rows: the table that Debezium's events come from, their versions, and
//! the columns that they have.
//!
//! Invariant: the history is committed with the offsets, so a source that starts again comes to the same conclusions.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use deltaflow_codec::decode::folded_name;
use deltaflow_model::{CommitTime, Table};
use serde::{Deserialize, Serialize};

use super::batch::SourceBatch;
use super::record_keys::ForeignKeys;
use super::versions::{EventVersion, RecentVersions};

/// Debezium's `topic.prefix`, and the schema and the name of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DebeziumTable(pub [String; 3]);

/// What one change event says of where it comes from.
#[derive(Clone)]
pub(super) struct EventFacts {
    pub table: Arc<DebeziumTable>,
    /// Whether Debezium has made it, and not a sink or a program of the user's own.
    pub is_from_connector: bool,
    pub is_from_postgres: bool,
    /// Whether it belongs to a snapshot.
    pub is_read: bool,
    /// When its change was made, by the database's clock.
    pub committed_ms: u64,
    /// When Debezium made the event, by its own clock.
    pub sent_ms: u64,
    pub version: Option<EventVersion>,
    /// For an exact source, the columns of its new row, and whether each has a value.
    pub columns: Option<(Arc<EventColumns>, Vec<bool>)>,
}

/// The names of an event's columns, and of those in its record's key. Consecutive events share this.
pub(super) struct EventColumns {
    pub names: Vec<String>,
    pub key: Vec<String>,
}

/// What the records up to some offsets have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct EventHistory {
    #[serde(skip_serializing_if = "is_default")]
    pub foreign_keys: ForeignKeys,
    /// The table of the first event that Debezium has made.
    #[serde(skip_serializing_if = "is_default")]
    pub upstream: Option<DebeziumTable>,
    #[serde(skip_serializing_if = "is_default")]
    has_several_tables: bool,
    /// Whether an event has come that Debezium has not made.
    #[serde(skip_serializing_if = "is_default")]
    pub has_plain_events: bool,
    /// A version that every repeated event precedes.
    #[serde(skip_serializing_if = "is_default")]
    pub latest_version: EventVersion,
    /// By the folded name of each column here that an event has lacked, when the last of those was committed and sent.
    #[serde(skip_serializing_if = "is_default")]
    pub lacked: BTreeMap<String, (u64, u64)>,
    /// By the folded name of each column that the table here has lacked, when an event last sent a value for it.
    #[serde(skip_serializing_if = "is_default")]
    pub left_out: BTreeMap<String, u64>,
    /// The announcement of a snapshot for which earlier records were last skipped, and the offsets that they were skipped to.
    #[serde(skip_serializing_if = "is_default")]
    pub skipped: (Option<CommitTime>, Vec<i64>),
}

/// The index of a batch, and that of a record in it.
type RecordPlace = (usize, u32);

/// How the columns of some events differ from a table's, by their folded names.
struct ColumnDifference<'a> {
    of: &'a Arc<EventColumns>,
    lacked: Vec<String>,
    /// Each has its position in the events.
    left_out: Vec<(usize, String)>,
}

impl EventHistory {
    /// Follows the events of `batches`, and returns the outdated ones. A `table` that `is_shared` gets rows from other sources
    /// too. If the source `needs_evidence`, the error says why the events cannot be exact.
    pub(super) fn follow(
        &mut self,
        batches: &[SourceBatch],
        versions: &mut RecentVersions,
        table: &Table,
        is_shared: bool,
        needs_evidence: bool,
    ) -> Result<Vec<RecordPlace>, String> {
        let mut outdated = Vec::new();
        let mut difference: Option<ColumnDifference<'_>> = None;
        for (index, batch) in batches.iter().enumerate() {
            for (at, key) in (0..).zip(batch.keys(table)) {
                let record = batch.record(at);
                let Some(facts) = batch.facts.get(&at) else {
                    let is_compacted = record.context.may_follow_compaction;
                    let is_outdated = |key| record.value.is_none() && versions.is_tombstone_outdated(key, is_compacted);
                    outdated.extend(key.is_some_and(is_outdated).then_some((index, at)));
                    continue;
                };
                if !facts.is_from_connector {
                    self.has_plain_events = true;
                    continue;
                }
                let upstream = self.upstream.get_or_insert_with(|| DebeziumTable::clone(&facts.table));
                self.has_several_tables |= *upstream != *facts.table;
                if needs_evidence && !(facts.is_from_postgres && record.context.is_as_shipped) {
                    return Err("its events are not from PostgreSQL with the shipped postgres.properties".into());
                } else if needs_evidence && *upstream != *facts.table {
                    return Err(format!("its topic has the events of both {upstream} and {}", facts.table));
                }

                if facts.is_read {
                    *versions = RecentVersions::default();
                    self.latest_version = EventVersion::default();
                } else if let Some((key, version)) = key.zip(facts.version)
                    && !is_shared
                    && !self.has_several_tables
                {
                    outdated.extend(versions.is_outdated(key, version).then_some((index, at)));
                    self.latest_version = self.latest_version.join(version);
                }
                if let Some((columns, has_values)) = &facts.columns {
                    let known = match difference.take().filter(|known| Arc::ptr_eq(known.of, columns)) {
                        Some(known) => known,
                        None => ColumnDifference::between(columns, table)?,
                    };
                    for name in &known.lacked {
                        let latest = self.lacked.entry(name.clone()).or_default();
                        *latest = (*latest).max((facts.committed_ms, facts.sent_ms));
                    }
                    let with_values = known.left_out.iter().filter(|(position, _)| has_values[*position]);
                    self.left_out.extend(with_values.map(|(_, name)| (name.clone(), facts.sent_ms)));
                    difference = Some(known);
                }
            }
        }
        Ok(outdated)
    }
}

impl<'a> ColumnDifference<'a> {
    /// Fails if the records have another key than `table`, since Debezium sends a delete only when their key changes.
    fn between(of: &'a Arc<EventColumns>, table: &Table) -> Result<Self, String> {
        check_key("the key of Debezium's records", &of.key, table)?;
        let sent = Vec::from_iter(of.names.iter().map(|name| folded_name(name)));
        let stored = BTreeSet::from_iter(table.fields.iter().map(|field| folded_name(&field.name)));
        let lacked = (&stored - &sent.iter().cloned().collect()).into_iter().collect();
        Ok(Self { of, lacked, left_out: sent.into_iter().enumerate().filter(|it| !stored.contains(&it.1)).collect() })
    }
}

/// Fails unless `what` has the same `columns` as the primary key of `table`.
pub(super) fn check_key(what: &str, columns: &[String], table: &Table) -> Result<(), String> {
    let here = BTreeSet::from_iter(table.key.iter().map(|&at| folded_name(&table.fields[at].name)));
    match here == columns.iter().map(|name| folded_name(name)).collect() {
        true => Ok(()),
        false if columns.is_empty() => Err(format!("{what} is missing")),
        false => Err(format!("{what} is ({}), and the table here has another", columns.join(", "))),
    }
}

impl DebeziumTable {
    /// The table for which Debezium would name a `topic` so, unless it routes its events.
    pub(super) fn named_by(topic: &str) -> Option<Self> {
        let (rest, table) = topic.rsplit_once('.')?;
        let (prefix, schema) = rest.rsplit_once('.')?;
        Some(Self([prefix, schema, table].map(String::from)))
    }
}

impl fmt::Display for DebeziumTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.0[1], self.0[2])
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
