//! Decides from evidence whether a table that follows Debezium equals the one upstream. This module does no I/O.
//!
//! `packaging/debezium/setup.sql` sends numbered heartbeats, the shape of each table, and each change that has no events.
//! Debezium says when it has read a whole table, and how many rows that had. Its clock dates all of these, and its events.
//!
//! Invariant: a table is exact only if a whole snapshot of it began after its last fault, and has been compared with it.
//! See `journal/debezium-by-evidence.md`.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_codec::decode::folded_name;
use deltaflow_model::{Table, Type};
use serde::{Deserialize, Serialize};

use super::history::{DebeziumTable, EventHistory, check_key};

/// How many of the latest snapshots are remembered. A source needs an earlier one only if it is that far behind.
const MAX_SCANS: usize = 16;
/// A fault that a snapshot has mended is forgotten after a day.
const MENDED_FAULT_MS: u64 = 24 * 60 * 60 * 1_000;
const NO_SNAPSHOT: &str = "has had no snapshot since this source's evidence begins";

/// What has been read about one upstream table.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Evidence {
    pub upstream: Option<DebeziumTable>,
    pub progress: EvidenceProgress,
    /// The source has not followed the evidence from before this time, so it needs a later snapshot.
    pub since_ms: u64,
    /// Whether every table has been described.
    is_described: bool,
    shape: Option<UpstreamShape>,
    /// When each column that has been added upstream was committed, by its folded name.
    added_ms: BTreeMap<String, u64>,
    faults: Vec<UpstreamFault>,
    /// When the snapshot began that Debezium is taking.
    begun_ms: Option<u64>,
    scans: Vec<TableScan>,
    /// When the last snapshot began that has been compared with the table.
    settled_ms: Option<u64>,
}

/// The part of the evidence that changes with each heartbeat.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EvidenceProgress {
    /// The next offsets of the messages, and those of the notifications.
    pub next: [Vec<i64>; 2],
    pub heartbeat: Option<(Heartbeat, MessageTimes)>,
}

/// A message of `setup.sql`.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct UpstreamMessage {
    heartbeat: Option<Heartbeat>,
    table: Vec<String>,
    shape: Option<UpstreamShape>,
    changes: Vec<SilentChange>,
    added: Vec<String>,
}

/// When a message was committed, by the database's clock, and when Debezium sent it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MessageTimes {
    pub committed_ms: u64,
    pub sent_ms: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    number: u64,
    /// The system identifier and the timeline.
    server: String,
    has_described: bool,
    /// Whether the event triggers are enabled.
    is_watching: bool,
    /// Debezium's slots, if PostgreSQL gives them nothing that its standbys lack.
    guarded_slots: BTreeSet<String>,
    /// The slots that this server has taken over from its former primary.
    synced_slots: BTreeSet<String>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct UpstreamShape {
    /// Why no source can follow the table.
    obstacle: Option<String>,
    key: Vec<String>,
    columns: BTreeMap<String, ShapeColumn>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct ShapeColumn {
    is_text: bool,
    is_unsent: bool,
}

/// Something that has changed one column's values, or else whole rows, without an event.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SilentChange {
    column: Option<String>,
    what: String,
}

/// A reason why the table may be wrong, which a snapshot mends that begins after it was sent.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct UpstreamFault {
    change: SilentChange,
    times: MessageTimes,
    /// If the stream was broken, when it went on. Of the snapshots before that, only the last leads up to the stream.
    resumed_ms: Option<u64>,
}

/// A snapshot of the table that Debezium has read to its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TableScan {
    pub began_ms: u64,
    pub ended_ms: u64,
    pub rows: u64,
}

/// One of Debezium's notifications.
#[derive(Deserialize)]
pub(super) struct DebeziumNotification {
    aggregate_type: String,
    #[serde(rename = "type")]
    kind: String,
    additional_data: BTreeMap<String, Option<String>>,
    pub timestamp: u64,
}

/// What the evidence says of a table.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum TableVerdict {
    Exact,
    /// A snapshot is under way, or has been announced.
    AwaitsSnapshot,
    /// It is exact if this snapshot lacks none of its rows. If the snapshot was announced, those are to be deleted.
    AwaitsRows {
        scan: TableScan,
        is_announced: bool,
    },
    /// It needs a new snapshot, for this reason.
    Wrong(String),
    /// No snapshot can make it exact, for this reason.
    Refused(String),
}

impl Evidence {
    /// No evidence yet of the `upstream` table, for a source that needs a snapshot from `since_ms` on.
    pub(super) fn new(upstream: Option<DebeziumTable>, since_ms: u64) -> Self {
        Self { upstream, since_ms, ..Self::default() }
    }

    /// Takes the next `message`. If `follows_expired`, earlier ones have left the topic unread.
    pub(super) fn note_message(&mut self, message: UpstreamMessage, times: MessageTimes, follows_expired: bool) {
        if let Some(heartbeat) = message.heartbeat {
            return self.note_heartbeat(heartbeat, times, follows_expired);
        }
        if self.upstream.as_ref().is_some_and(|upstream| upstream.0[1..] == message.table) {
            self.shape = message.shape.or(self.shape.take());
            self.added_ms.extend(message.added.iter().map(|name| (folded_name(name), times.committed_ms)));
            // A message that Debezium repeats counts again, since the events before it have undone the snapshot that mended it.
            for change in message.changes {
                self.add_fault(UpstreamFault { change, times, resumed_ms: None });
            }
        }
    }

    fn note_heartbeat(&mut self, new: Heartbeat, times: MessageTimes, follows_expired: bool) {
        let gap = match &self.progress.heartbeat {
            None => Some((if follows_expired { times.sent_ms } else { 0 }, NO_SNAPSHOT)),
            // Debezium repeats what it had not confirmed before a crash.
            Some((old, before)) if new.number <= old.number && times.committed_ms <= before.committed_ms => return,
            Some((old, before)) => {
                let is_guarded = !old.guarded_slots.is_empty() && old.guarded_slots.is_subset(&new.synced_slots);
                if new.server != old.server && !is_guarded {
                    Some((before.sent_ms, "is on another server or timeline, where Debezium may have skipped changes"))
                } else {
                    let what = "may have changed in a part of the WAL that Debezium has skipped";
                    (new.number != old.number + 1).then_some((before.sent_ms, what))
                }
            }
        };
        if let Some((sent_ms, what)) = gap {
            self.add_fault(UpstreamFault { resumed_ms: Some(times.sent_ms), ..UpstreamFault::of_table(what, sent_ms) });
        }
        if !new.is_watching {
            self.note_fault("was not watched, since an event trigger of setup.sql was disabled", times.sent_ms);
        }
        self.is_described |= new.has_described;
        self.progress.heartbeat = Some((new, times));
    }

    /// Takes the next `notification` of the table's connector.
    pub(super) fn note_notification(&mut self, notification: &DebeziumNotification) {
        let detail = |name: &str| notification.additional_data.get(name)?.as_deref();
        let Some(upstream) = &self.upstream else { return };
        match &*notification.kind {
            "STARTED" => self.begun_ms = Some(notification.timestamp),
            "COMPLETED" | "ABORTED" | "SKIPPED" => self.begun_ms = None,
            "TABLE_SCAN_COMPLETED"
                if detail("scanned_collection") == Some(&upstream.to_string())
                    && detail("status") == Some("SUCCEEDED")
                    && let Some(rows) = detail("total_rows_scanned").and_then(|rows| rows.parse().ok())
                    && let Some(began_ms) = self.begun_ms.take() =>
            {
                self.scans.push(TableScan { began_ms, ended_ms: notification.timestamp, rows });
                self.scans.drain(..self.scans.len().saturating_sub(MAX_SCANS));
            }
            _ => {}
        }
    }

    /// Notes `what` is wrong with the whole table, until a snapshot begins after `sent_ms`.
    pub(super) fn note_fault(&mut self, what: &str, sent_ms: u64) {
        self.add_fault(UpstreamFault::of_table(what, sent_ms));
    }

    fn add_fault(&mut self, fault: UpstreamFault) {
        let expired_ms = self.settled_ms.unwrap_or(0).saturating_sub(MENDED_FAULT_MS);
        self.faults.retain(|old| old.change != fault.change && old.times.sent_ms >= expired_ms);
        self.faults.push(fault);
    }

    /// Forgets the snapshots so far, so that none passes for an announced one however the clocks differ.
    pub(super) fn forget_scans(&mut self) {
        self.scans.clear();
    }

    /// Notes that the table has just the rows of a `scan` and of the events since.
    pub(super) fn settle(&mut self, scan: TableScan) {
        self.settled_ms = Some(scan.began_ms);
    }

    /// Whether the two differ in nothing but their progress.
    pub(super) fn has_findings_of(&self, other: &Self) -> bool {
        Self { progress: other.progress.clone(), ..self.clone() } == *other
    }

    /// When Debezium sent its last heartbeat.
    pub(super) fn heartbeat_ms(&self) -> Option<u64> {
        self.progress.heartbeat.as_ref().map(|(_, times)| times.sent_ms)
    }

    /// Judges `table`, whose events have had this `history`, and for which a snapshot was last `announced_ms`.
    pub(super) fn judge(&self, table: &Table, history: &EventHistory, announced_ms: Option<u64>) -> TableVerdict {
        if let Err(why) = self.check_shape(table) {
            return TableVerdict::Refused(why);
        }
        let is_open = |ms: &u64| self.settled_ms.is_none_or(|settled_ms| *ms > settled_ms);
        let announced_ms = announced_ms.filter(is_open);
        let fault = self.faults_of(table, history).into_iter().filter(|(ms, _)| is_open(ms)).max_by_key(|(ms, _)| *ms);
        let Some(needed_ms) = fault.as_ref().map(|(ms, _)| *ms).max(announced_ms) else { return TableVerdict::Exact };
        if let Some(&scan) = self.scans.iter().find(|scan| scan.began_ms >= needed_ms) {
            return TableVerdict::AwaitsRows { scan, is_announced: announced_ms.is_some() };
        }
        let is_under_way = self.begun_ms >= Some(needed_ms) && self.begun_ms >= self.heartbeat_ms();
        match fault {
            Some((ms, why)) if Some(ms) > announced_ms && self.heartbeat_ms().is_some() && !is_under_way => {
                TableVerdict::Wrong(why)
            }
            _ => TableVerdict::AwaitsSnapshot,
        }
    }

    /// Whether the stream has gone on after a `scan`, and has shown what the table is like.
    pub(super) fn is_streaming_after(&self, scan: TableScan) -> bool {
        self.shape.is_some() && self.heartbeat_ms() >= Some(scan.ended_ms)
    }

    fn check_shape(&self, table: &Table) -> Result<(), String> {
        let name = self.upstream.as_ref().map(DebeziumTable::to_string).unwrap_or_default();
        let shape = match &self.shape {
            Some(UpstreamShape { obstacle: Some(why), .. }) => {
                return Err(format!("{name} cannot be followed, as {why}"));
            }
            Some(shape) => shape,
            None if self.is_described => {
                return Err(format!("{name} is in no publication whose name begins with \"deltaflow_cdc\""));
            }
            None => return Ok(()),
        };
        check_key(&format!("the primary key of {name}"), &shape.key, table)?;
        for (name, column) in &shape.columns {
            let folded = folded_name(name);
            let Some(at) = table.fields.iter().position(|field| folded_name(&field.name) == folded) else { continue };
            if column.is_unsent {
                return Err(format!("Debezium sends no generated column or interval[], so leave out \"{name}\""));
            } else if column.is_text
                && table.key.contains(&at)
                && !matches!(table.fields[at].ty, Type::Text | Type::Varchar(_) | Type::Char(_))
            {
                return Err(format!("two rows upstream might have one key here, unless column \"{name}\" is text"));
            }
        }
        Ok(())
    }

    /// All the reasons why `table` has needed a snapshot, each with the time from which on one mends it.
    fn faults_of(&self, table: &Table, history: &EventHistory) -> Vec<(u64, String)> {
        let name = self.upstream.as_ref().map(DebeziumTable::to_string).unwrap_or_default();
        let stored = BTreeMap::from_iter(table.fields.iter().map(|field| (folded_name(&field.name), &field.name)));
        let mut faults = vec![(self.since_ms, format!("{name} {NO_SNAPSHOT}"))];
        for UpstreamFault { change: SilentChange { column, what }, times, resumed_ms } in &self.faults {
            let last_scan = self.scans.iter().rfind(|scan| Some(scan.began_ms) <= *resumed_ms);
            let ms = times.sent_ms.max(last_scan.map_or(0, |scan| scan.began_ms));
            match column {
                None => faults.push((ms, format!("{name} {what}"))),
                Some(column) if stored.contains_key(&folded_name(column)) => {
                    faults.push((ms, format!("column \"{column}\" of {name} {what}")));
                }
                Some(_) => {}
            }
        }
        for column in self.shape.iter().flat_map(|shape| shape.columns.keys()) {
            let folded = folded_name(column);
            let lacked = history.lacked.get(&folded).filter(|(ms, _)| Some(ms) > self.added_ms.get(&folded));
            let lacked =
                lacked.map(|&(_, ms)| (ms, "is left out of Debezium's events, or masked or converted by a setting"));
            let left_out =
                history.left_out.get(&folded).map(|&ms| (ms, "was added here after events had given it values"));
            let of_stored = lacked.into_iter().chain(left_out).filter(|_| stored.contains_key(&folded));
            faults.extend(of_stored.map(|(ms, what)| (ms, format!("column \"{column}\" {what}"))));
        }
        faults
    }
}

impl DebeziumNotification {
    /// Drops its long list of tables, and returns whether it is about a snapshot of the connector with this `prefix`.
    pub(super) fn trim_to(&mut self, prefix: Option<&str>) -> bool {
        self.additional_data.remove("data_collections");
        // A blocking snapshot has this type too.
        self.aggregate_type == "Initial Snapshot"
            && self.additional_data.get("connector_name").and_then(Option::as_deref) == prefix
    }
}

impl UpstreamFault {
    fn of_table(what: &str, sent_ms: u64) -> Self {
        let change = SilentChange { column: None, what: what.into() };
        Self { change, times: MessageTimes { sent_ms, ..MessageTimes::default() }, resumed_ms: None }
    }
}
