//! Follows what Debezium's events say beyond their own rows: the snapshot that they belong to, their version, and the
//! columns of their table.
//!
//! Invariant: the history is committed with the offsets, so a source that starts again comes to the same conclusions.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use deltaflow_model::{Code, Error, Table};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::batch::{SourceBatch, SourceRecord};
use super::columns::{EventColumn, EventColumns, KnownColumns, UpstreamTime};
use super::debezium::table_named_by;
use super::replacement::RowReplacement;
use super::shared_keys::RecordPlace;
use super::versions::{EventVersion, RecentVersions};
use crate::refused::bad;

/// The most upstream tables of one topic whose columns are compared. Each adds a kilobyte or two to every commit.
const MAX_COMPARED_TABLES: usize = 64;
/// Stands for the key of a change that has none, and so may be a change of any row.
const UNKNOWN_ROW: u64 = 0;

/// What one change event says of where it comes from.
#[derive(Clone)]
pub(super) struct EventFacts {
    /// A hash of the name of its table upstream.
    pub table: u32,
    pub committed_ms: Option<u64>,
    /// When Debezium made the event, by its own clock.
    pub sent_ms: Option<u64>,
    pub version: Option<EventVersion>,
    pub read: Option<SnapshotRead>,
    pub columns: Option<EventColumns>,
    /// A hash of the row that it has read, if no key tells that row from others.
    pub keyless_row: Option<u64>,
}

/// The place of an event in a snapshot of its whole table.
#[derive(Clone, Copy)]
pub(super) struct SnapshotRead {
    /// A hash of the position upstream at which the snapshot was taken.
    pub snapshot: u64,
    pub is_first: bool,
    pub is_last: bool,
}

/// What the events up to some offsets have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct EventHistory {
    /// The latest snapshot of each upstream table that has had an event.
    snapshots: BTreeMap<u32, Option<u64>>,
    columns: BTreeMap<u32, KnownColumns>,
    pub replacement: Option<RowReplacement>,
    /// Whether the table may have rows of upstream tables that `snapshots` lacks. It had rows when the source skipped some
    /// records, or an earlier release, which kept no history, has read those.
    has_unknown_past: bool,
    /// Whether what is left of those records has been searched for such tables.
    has_read_past: bool,
    /// A version that every repeated event precedes.
    pub latest_version: EventVersion,
    /// No snapshot has read a change that was committed after this time.
    snapshot_ms: u64,
    /// The latest time upstream among the reads of the last snapshot, and whether its last has come.
    read_ms: Option<u64>,
    has_read_last: bool,
}

/// What one instance of a source remembers of single rows, by the hashes of their keys.
#[derive(Default)]
pub(super) struct RowMemory {
    pub versions: RecentVersions,
    /// The latest version that earlier instances have applied, for as long as `versions` lacks theirs.
    pub forgotten_through: Option<EventVersion>,
    /// The rows that have been written since the snapshot that is under way began, each with its [`upstream_row`].
    pub written: HashMap<u64, u64>,
    /// Whether `written` reaches back to the beginning of that snapshot.
    pub is_whole: bool,
    /// Whether the topic has been searched for what it lacks.
    pub has_recalled: bool,
}

/// What was found in the batches of one commit.
#[derive(Default)]
pub(super) struct EventFindings {
    /// The events from which on the table may be wrong.
    pub faults: Vec<(RecordPlace, Error)>,
    pub outdated: Vec<RecordPlace>,
    /// Whether some of the commit's records precede the snapshot that is under way.
    pub precedes_snapshot: bool,
}

impl EventHistory {
    /// Follows the events of `batches`. A `table` that `is_shared` gets rows from other sources too.
    pub(super) fn follow(
        &mut self,
        batches: &[SourceBatch],
        memory: &mut RowMemory,
        table: &Table,
        is_shared: bool,
        topic: &str,
    ) -> EventFindings {
        let namesake = table_named_by(topic);
        let mut findings = EventFindings::default();
        let mut compared: Option<(_, &Arc<[EventColumn]>)> = None;
        let mut is_first_record = true;
        for (index, batch) in batches.iter().enumerate() {
            for (at, key) in (0..).zip(batch.keys(table)) {
                let record = batch.record(at);
                let is_compacted = record.context.may_follow_compaction;
                let mut is_outdated = record.value.is_none()
                    && key.is_some_and(|key| memory.versions.is_tombstone_outdated(key, is_compacted));
                if let Some(facts) = batch.facts.get(&at) {
                    let is_known = self.has_unknown_past || self.snapshots.contains_key(&facts.table);
                    let begins_snapshot = self.begins_snapshot(facts);
                    if begins_snapshot {
                        self.replacement = Some(RowReplacement::beginning_with(record, facts, !is_known));
                        self.snapshot_ms = facts.committed_ms.max(facts.sent_ms).unwrap_or_default();
                        *memory = RowMemory { is_whole: true, ..RowMemory::default() };
                        self.latest_version = EventVersion::default();
                        findings.precedes_snapshot = !is_first_record;
                    }
                    if is_shared || self.may_have_several_tables(namesake) {
                        self.replacement = None;
                        findings.faults.extend((begins_snapshot && is_known).then(|| ((index, at), cannot_replace())));
                    } else if let Some((key, version)) = key.zip(facts.version) {
                        is_outdated = memory.versions.is_outdated(key, version);
                        self.latest_version = self.latest_version.join(version);
                    }

                    let moved_key = facts.columns.as_ref().and_then(|event| event.moved_key(table));
                    findings.faults.extend(moved_key.map(|fault| ((index, at), bad(fault))));
                    let has_room = self.columns.len() < MAX_COMPARED_TABLES || self.columns.contains_key(&facts.table);
                    if let Some(event) = facts.columns.as_ref().filter(|_| has_room) {
                        let time = UpstreamTime {
                            committed_ms: facts.committed_ms,
                            lsn: facts.version.map(|version| version.lsn),
                            may_precede_snapshot: self.may_precede_snapshot(facts),
                        };
                        let known = self.columns.entry(facts.table).or_default();
                        if begins_snapshot || !known.are_later_than(time) {
                            let case = (facts.table, known.may_be_later_than(time));
                            let last = compared.replace((case, &event.declared));
                            let is_same = last.is_some_and(|it| it.0 == case && Arc::ptr_eq(it.1, &event.declared));
                            if begins_snapshot || !is_same {
                                let fault = known.compare(event, time, begins_snapshot, table);
                                findings.faults.extend(fault.map(|fault| ((index, at), bad(fault))));
                            }
                            known.note_nulls(event);
                        }
                        known.note_values(event);
                    }
                }
                findings.outdated.extend(is_outdated.then_some((index, at)));
                if let Some(replacement) = &mut self.replacement {
                    let record_key = upstream_row(record, batch.facts.get(&at));
                    let other = key.and_then(|key| memory.written.insert(key, record_key));
                    replacement.follow(record, batch.facts.get(&at), other.is_none());
                    if other.is_some_and(|it| it != record_key && it != UNKNOWN_ROW)
                        && batch.facts.get(&at).is_some_and(|it| it.read.is_some())
                    {
                        let why =
                            "two rows upstream have one key here; give the primary key its columns and types upstream";
                        findings.faults.push(((index, at), Error::new(Code::DuplicateKey, why)));
                    }
                }
                self.replacement.take_if(|replacement| replacement.is_abandoned());
                is_first_record = false;
            }
        }
        findings
    }

    /// Whether any upstream table has [added columns](KnownColumns::added).
    pub(super) fn has_new_columns(&self) -> bool {
        self.columns.values().any(|known| !known.added.is_empty())
    }

    /// Those of them that have a value both before and after an event with these `facts`.
    pub(super) fn new_columns_filled_in<'a>(&'a self, facts: &'a EventFacts) -> impl Iterator<Item = &'a str> {
        let is_added = |name| self.columns.get(&facts.table).is_some_and(|known| known.added.contains(name));
        let columns = facts.columns.iter().flat_map(|event| event.declared.iter().zip(&event.has_values));
        columns.filter(move |&(it, has_values)| *has_values == [true; 2] && is_added(&it.name)).map(|(it, _)| &*it.name)
    }

    /// Reads a stored history, which earlier releases lack.
    pub(super) fn decode(stored: Option<&str>) -> serde_json::Result<Self> {
        stored.map_or_else(|| Ok(Self::of_unknown_past()), serde_json::from_str)
    }

    /// The history of a table whose rows came from records that were not followed.
    pub(super) fn of_unknown_past() -> Self {
        Self { has_unknown_past: true, ..Self::default() }
    }

    /// Whether the topic's earlier records must be searched before a snapshot may delete rows.
    pub(super) fn needs_past(&self) -> bool {
        self.has_unknown_past && !self.has_read_past
    }

    /// Notes an upstream table that such a record belongs to.
    pub(super) fn note_table(&mut self, table: u32) {
        self.snapshots.entry(table).or_default();
    }

    /// Notes the end of that search. If the topic `is_whole`, every upstream table is known now.
    pub(super) fn note_past_read(&mut self, is_whole: bool) {
        self.has_read_past = true;
        self.has_unknown_past = !is_whole;
    }

    /// Whether the topic may have had events of more than one upstream table. It has not if it is named for the only one.
    fn may_have_several_tables(&self, namesake: Option<u32>) -> bool {
        self.snapshots.len() > 1 || self.has_unknown_past && self.snapshots.keys().next().copied() != namesake
    }

    /// The snapshot that has been read from its beginning to its end, and has yet to replace the table's rows.
    pub(super) fn ended_snapshot(&self) -> Option<&RowReplacement> {
        self.replacement.as_ref().filter(|replacement| replacement.has_ended())
    }

    /// Forgets that snapshot, once it is over.
    pub(super) fn end_snapshot(&mut self) {
        self.replacement = None;
        self.has_read_last = true;
    }

    /// Whether a snapshot may explain that the table has the row which an event with these `facts` creates.
    ///
    /// The row may be one that the snapshot is about to delete. Or the snapshot has read it already, since the stream goes
    /// on from where it was paused for a blocking snapshot.
    pub(super) fn may_have_row_of(&self, facts: &EventFacts) -> bool {
        self.ended_snapshot().is_some_and(|snapshot| !snapshot.is_initial) || self.may_precede_snapshot(facts)
    }

    fn may_precede_snapshot(&self, facts: &EventFacts) -> bool {
        facts.committed_ms.is_some_and(|ms| ms <= self.snapshot_ms)
    }

    /// Notes an event's snapshot, and returns whether it is the first to come of a new one.
    fn begins_snapshot(&mut self, facts: &EventFacts) -> bool {
        let latest = self.snapshots.entry(facts.table).or_default();
        let Some(read) = facts.read else { return false };
        // Two snapshots have the same position if nothing was streamed between them. The threads of one may have several times.
        let is_later = self.has_read_last && facts.committed_ms > self.read_ms;
        let begins = latest.replace(read.snapshot) != Some(read.snapshot) || is_later;
        self.has_read_last = read.is_last || self.has_read_last && !begins;
        self.read_ms = facts.committed_ms.max(self.read_ms.filter(|_| !begins || self.snapshots.len() > 1));
        begins
    }
}

/// A hash that tells the row of a `record` from the other rows upstream.
pub(super) fn upstream_row(record: SourceRecord<'_>, facts: Option<&EventFacts>) -> u64 {
    record.key.map(xxh3_64).or(facts.and_then(|it| it.keyless_row)).unwrap_or(UNKNOWN_ROW)
}

/// Why a table that others fill too cannot follow a second snapshot.
pub(super) fn cannot_replace() -> Error {
    let message = "Debezium has taken another snapshot, and the rows that it lacks cannot be told from those of the \
        table's other sources or upstream tables; give each of those a table of its own";
    Error::new(Code::NotSupported, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_routed_topic_that_an_earlier_release_has_read_may_have_several_tables() {
        let own = table_named_by("eu.erp.public.orders");
        for (stored, expected) in [(None, [false, true]), (Some("{}"), [false, false])] {
            let mut history = EventHistory::decode(stored).unwrap();
            history.snapshots.insert(own.unwrap(), None);
            assert_eq!([own, table_named_by("orders")].map(|it| history.may_have_several_tables(it)), expected);
        }
    }
}
