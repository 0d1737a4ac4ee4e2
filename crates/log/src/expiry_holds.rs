//! Keeps expired rows in the log's files until the windows that they belong to have reached every sink.
//!
//! An archive holds back the rows from its next window on. A sink of a view with `EMIT FINAL`, or one that keeps what expires in a table, holds back all that have
//! expired since the time that it has delivered. Neither hold has a time limit, but a sink's lapses if the stores need
//! its room, which a tick then says.
//!
//! Invariant: what may be discarded only grows, so a row that may not be discarded now never has been. See
//! `journal/final-windows-reach-every-sink.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Archive, Catalog, ConnectorId, KeptWindows, TableSink};
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result, Table, TableId, ViewId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{ConnectorRecord, ConnectorRecordId, Position};

/// The running time at which a hold lapses, unless the stores run short of room.
const NEVER: Duration = Duration::MAX;
/// A sink into a table that is no further behind than this is running. It records its time once a second.
const USUAL_SINK_LAG: Duration = Duration::from_secs(5);

/// What one sink holds back of one table, for the sake of one view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiryHold {
    sink: ConnectorId,
    view: String,
    table: TableId,
    /// The log has every row that had not expired at this time.
    time: CommitTime,
    /// The running time after which nothing is held back, until the sink delivers again. It is past or [`NEVER`].
    lapses_at: Duration,
    /// The longest [wait](KeptWindows::wait) that a view of this name has had since the sink last delivered.
    wait: Duration,
    /// The sink has delivered every window that starts before this, and that a view of this name has had or will have.
    next_window: Option<EventTime>,
}

/// How far a sink of final windows has got, which is the note of its record of offsets.
pub struct SinkOffset {
    /// The time up to which it has delivered the changes of its views.
    pub delivered: CommitTime,
    /// For views of sessions, a start before which it has delivered every session that will ever be final.
    pub next_sessions: Vec<(ViewId, EventTime)>,
}

impl SinkOffset {
    /// The time and then each pair, as numbers with spaces between them.
    pub fn note(&self) -> String {
        let pairs = self.next_sessions.iter().map(|(view, start)| format!(" {} {}", view.0, start.0));
        self.delivered.to_string() + &String::from_iter(pairs)
    }

    /// Reads the first line of the note of a sink's `record` of offsets.
    pub fn of(record: &ConnectorRecord) -> Self {
        let note = String::from_utf8_lossy(&record.note);
        let line = note.lines().next().unwrap_or_default();
        let mut numbers = line.split(' ').map(|it| it.parse::<i64>().expect("a sink's offset is made of numbers"));
        let delivered = CommitTime(numbers.next().unwrap_or_default() as u64);
        let next_sessions = numbers.tuples().map(|(view, start)| (ViewId(view as u64), EventTime(start))).collect();
        Self { delivered, next_sessions }
    }
}

impl Position {
    /// The start of the first window that the `archive`, which has the id `connector`, has yet to store.
    pub fn next_window(&self, connector: ConnectorId, archive: &Archive) -> EventTime {
        match self.connector_records.get(ConnectorRecordId::offsets(connector)) {
            Some((record, _)) => {
                EventTime(String::from_utf8_lossy(&record.note).parse().expect("an archive's offset is a number"))
            }
            None => archive.first_window(&self.catalog),
        }
    }

    /// A start before which `sink` has said that it has delivered every window of `view`.
    pub fn delivered_before(&self, sink: ConnectorId, view: &str) -> Option<EventTime> {
        let hold = self.expiry_holds.iter().find(|hold| hold.sink == sink && hold.view == view);
        // A hold of release 0.4.0 has no next window, but the sink's record has a time.
        let record = self.connector_records.get(ConnectorRecordId::offsets(sink));
        let implied = record
            .zip(self.windows_of(view))
            .map(|((it, _), windows)| windows.first_open(SinkOffset::of(it).delivered));
        hold.and_then(|hold| hold.next_window).max(implied)
    }

    /// The start of the first window of `view` that `sink` is owed, if the log has given up rows that it held for it.
    pub fn owed_since_lapse(&self, sink: ConnectorId, view: &str) -> Option<EventTime> {
        let mut holds = self.expiry_holds.iter().filter(|hold| hold.sink == sink && hold.view == view);
        holds.find(|hold| self.running >= hold.lapses_at)?.next_window
    }

    /// The time since which the log has been asked to keep expired rows for `sink`, and whether it has given any up.
    pub fn hold_of(&self, sink: ConnectorId) -> Option<(CommitTime, bool)> {
        let holds = || self.expiry_holds.iter().filter(|hold| hold.sink == sink);
        Some((holds().map(|hold| hold.time).min()?, holds().any(|hold| self.running >= hold.lapses_at)))
    }

    /// The earliest time that the target of any sink of final windows may be at, if there is such a sink.
    pub(crate) fn least_delivered(&self) -> Option<CommitTime> {
        let sinks = self.catalog.connectors().filter(|sink| self.catalog.final_views_of(sink).next().is_some());
        let records = sinks.map(|sink| self.connector_records.get(ConnectorRecordId::offsets(sink.id)));
        records.map(|it| it.map_or(CommitTime::default(), |(record, _)| SinkOffset::of(record).delivered)).min()
    }

    /// Whether a sink that is not paused follows sessions of `table`. It counts as behind from when its view is
    /// replaced until it has looked for the oldest open session.
    pub fn has_sink_of_sessions(&self, table: &Table) -> bool {
        self.expiry_holds.iter().any(|hold| {
            self.catalog.table(hold.table).is_some_and(|held| held.name == table.name)
                && self.catalog.connectors().any(|sink| sink.id == hold.sink && !sink.paused)
                && self.windows_of(&hold.view).is_some_and(|windows| windows.are_sessions())
        })
    }

    /// The starts of the `windows` of `view` that a `sink` which has `delivered` up to that time lacks, and can no longer
    /// get. That is usually empty. The log has all the rows of the windows from its end on.
    pub fn lost_windows(
        &self,
        sink: ConnectorId,
        view: &str,
        windows: &KeptWindows,
        delivered: CommitTime,
    ) -> Range<EventTime> {
        let holds = || self.expiry_holds.iter().filter(|hold| hold.sink == sink && hold.view == view);
        let held_at =
            |table: &Table| holds().find(|hold| hold.table == table.id).map_or(self.time, |it| self.held_at(it));
        let slowest = self.slowest_windows(sink, view, windows);
        let first_lacking = slowest.first_open(delivered).max(windows.first_kept(delivered));
        first_lacking..windows.first_whole(|table| table.expired_through(held_at(table).max(delivered)))
    }

    /// The `windows` of `view`, with the longest wait that they have had since `sink` last delivered.
    pub fn slowest_windows(&self, sink: ConnectorId, view: &str, windows: &KeptWindows) -> KeptWindows {
        let holds = self.expiry_holds.iter().filter(|hold| hold.sink == sink && hold.view == view);
        let mut slowest = windows.clone();
        slowest.wait = holds.map(|hold| hold.wait).fold(windows.wait, Ord::max);
        slowest
    }

    /// Fails if a sink may still need rows of `table` that have expired at `time`, which is no earlier than this
    /// position. A sink never goes back, so a copy of the rows that the table has at `time` is otherwise all it needs.
    pub fn check_archived(&self, table: &Table, time: CommitTime) -> Result<()> {
        let catalog = &self.catalog;
        let mut archives = catalog.archives().filter(|(_, archive)| archive.windows.tables.contains(&table.name));
        // The caller's transaction may have altered the retention, so the committed one is looked at too.
        let deadline = |archive: &Archive, next| archive.windows.deadline(catalog, next).min(table.expires_at(next));
        let archive = archives.find(|(sink, archive)| deadline(archive, self.next_window(sink.id, archive)) <= time);
        let if_behind = |hold: &ExpiryHold| {
            catalog.table(hold.table).filter(|held| held.name == table.name)?;
            let is_behind = match self.windows_of(&hold.view) {
                Some(windows) => self.first_lacking(hold, &windows) < windows.first_kept(time),
                None => {
                    catalog.table_sinks().any(|(sink, _)| sink.id == hold.sink)
                        && time.since(self.held_at(hold)) > TableSink::slack(table).max(USUAL_SINK_LAG)
                }
            };
            catalog.connectors().find(|sink| is_behind && sink.id == hold.sink)
        };
        match archive.map(|(sink, _)| sink).or_else(|| self.expiry_holds.iter().find_map(if_behind)) {
            Some(sink) => {
                let message = format!("cannot alter \"{}\" while sink \"{}\" is behind", table.name, sink.name);
                Err(Error::new(Code::DependentObjects, message)
                    .with_detail("The sink has yet to get what came of rows that have expired, and that would be lost.")
                    .with_hint("Let the sink catch up first."))
            }
            None => Ok(()),
        }
    }

    /// The rows of `table` with this event time or an earlier one may leave the log. They have expired, and no sink holds
    /// them back.
    pub(crate) fn discardable_through(&self, table: &Table) -> Option<EventTime> {
        let archives = self.catalog.archives().filter(|(_, archive)| archive.windows.tables.contains(&table.name));
        let archived = archives.map(|(connector, archive)| self.next_window(connector.id, archive).0.saturating_sub(1));
        let holds = self.expiry_holds.iter().filter(|hold| hold.table == table.id);
        let delivered = holds.map(|hold| table.expired_through(self.held_at(hold)).unwrap_or(EventTime(i64::MIN)));
        Some(archived.map(EventTime).chain(delivered).fold(table.expired_through(self.time)?, Ord::min))
    }

    /// The times of the holds that have not lapsed, oldest first.
    pub(crate) fn held_times(&self) -> Vec<CommitTime> {
        let holds = self.expiry_holds.iter().filter(|hold| self.running < hold.lapses_at);
        holds.map(|hold| hold.time).sorted().dedup().collect()
    }

    /// Whether a hold has lapsed within the last `span` of running time.
    pub(crate) fn has_hold_lapsed_within(&self, span: Duration) -> bool {
        self.expiry_holds.iter().any(|hold| self.running.checked_sub(hold.lapses_at).is_some_and(|age| age < span))
    }

    /// Ends the holds whose time is no later than `through`. The others lose the time limit that release 0.4.0 gave them.
    pub(crate) fn lapse_holds(&mut self, through: CommitTime) {
        for at in 0..self.expiry_holds.len() {
            let hold = &self.expiry_holds[at];
            let lapses_at = if hold.time <= through { self.running } else { NEVER };
            if self.running < hold.lapses_at && hold.lapses_at != lapses_at {
                Arc::make_mut(&mut self.expiry_holds)[at].lapses_at = lapses_at;
            }
        }
    }

    /// Moves the holds of a sink on, if `record` says how far it has delivered.
    pub(crate) fn release_delivered(&mut self, record: &ConnectorRecord) {
        for at in 0..self.expiry_holds.len() {
            let hold = &self.expiry_holds[at];
            if record.id == ConnectorRecordId::offsets(hold.sink) {
                let SinkOffset { delivered, next_sessions } = SinkOffset::of(record);
                let delivered = delivered.min(self.time);
                let table = self.catalog.table(hold.table).expect("holds follow the catalog");
                let is_current = |id: ViewId| self.catalog.view(id).is_some_and(|view| view.name == hold.view);
                let found = next_sessions.into_iter().find_map(|(view, start)| is_current(view).then_some(start));
                let implied = self.windows_of(&hold.view).map(|windows| windows.first_open(delivered));
                let next_window = hold.next_window.max(found).max(implied);
                let renewed = self.hold(hold.sink, &hold.view, table, delivered.max(self.held_at(hold)));
                Arc::make_mut(&mut self.expiry_holds)[at] = ExpiryHold { next_window, ..renewed };
            }
        }
    }

    /// Gives each sink a hold on the tables that its final views read, now that the catalog `before` has changed.
    pub(crate) fn follow_sinks(&mut self, before: &Catalog) {
        let catalog = &self.catalog;
        let mut holds = Vec::new();
        for sink in catalog.connectors() {
            for view in catalog.views_held_for(sink) {
                // A sink into a table also learns from its holds when it was created.
                let is_held = |table: &&Arc<Table>| table.retention.is_some() || sink.filled_table().is_some();
                for table in catalog.tables_read_by(view).into_iter().filter(is_held) {
                    let is_recreated = |old: TableId| {
                        catalog.table(old).is_none()
                            && before.table(table.id).is_none()
                            && before.table(old).is_some_and(|old| old.name == table.name)
                    };
                    let earlier = || self.expiry_holds.iter().filter(|it| it.sink == sink.id && it.view == view.name);
                    let mut hold = self.hold(sink.id, &view.name, table, self.time);
                    hold.wait = earlier().map(|it| it.wait).fold(hold.wait, Ord::max);
                    let windows = self.windows_of(&view.name);
                    let first_kept = windows.as_ref().map(|windows| windows.first_kept(self.time));
                    let next_window = earlier().map(|it| it.next_window).min();
                    hold.next_window = match before.get(&view.name).and_then(|it| it.as_view()) {
                        // A new sink is owed no window that has left already.
                        Some(former) if former.id == view.id => next_window.unwrap_or(first_kept),
                        // Another view may have other windows, from its first one on.
                        _ => next_window.flatten().min(first_kept),
                    };
                    if let Some(same) = earlier().find(|it| it.table == table.id || is_recreated(it.table)) {
                        hold.time = same.time;
                        hold.lapses_at = same.lapses_at;
                        // A table that is truncated lacks nothing that it should have. A copy lacks the rows that had
                        // expired when it was read, which `check_archived` has kept before any window that the sink lacks.
                        if same.table != table.id
                            && catalog.table_origin(table.id) != table.id
                            && let Some(windows) = &windows
                        {
                            let first_loss = windows.departure(self.first_lacking(same, windows)).reached_at();
                            hold.time = first_loss.saturating_sub(Duration::from_millis(1)).clamp(same.time, self.time);
                        }
                    }
                    holds.push(hold);
                }
            }
        }
        self.expiry_holds = Arc::new(holds);
    }

    fn hold(&self, sink: ConnectorId, view: &str, table: &Table, time: CommitTime) -> ExpiryHold {
        let wait = self.windows_of(view).map_or(Duration::ZERO, |windows| windows.wait);
        ExpiryHold { sink, view: view.into(), table: table.id, time, lapses_at: NEVER, wait, next_window: None }
    }

    fn windows_of(&self, view: &str) -> Option<KeptWindows> {
        KeptWindows::of(&self.catalog, self.catalog.get(view)?.as_view()?).ok()?
    }

    /// The start of the first of these `windows` that the sink of `hold` may have yet to deliver.
    fn first_lacking(&self, hold: &ExpiryHold, windows: &KeptWindows) -> EventTime {
        let next_session = hold.next_window.filter(|_| windows.are_sessions());
        next_session.into_iter().fold(windows.first_open(self.held_at(hold)), Ord::max)
    }

    fn held_at(&self, hold: &ExpiryHold) -> CommitTime {
        if self.running >= hold.lapses_at { self.time } else { hold.time }
    }
}
