//! The progress report that a running connector publishes with each renewal of its lease.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltaflow_catalog::View;
use deltaflow_log::SinkOffset;
use deltaflow_model::{CommitTime, Error, EventTime, ViewId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The longest error message in a report. Reports are kept small because each renewal travels in a tick.
const MAX_ERROR_BYTES: usize = 500;
/// A connector is not shown as running once it has waited this long for PostgreSQL. It goes on waiting, since a sink's
/// transaction may rightly take hours, but a server that is paused looks just the same.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(15);

/// The state that `SHOW SOURCES` and `SHOW SINKS` list for a connector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ConnectorState {
    /// No node holds the lease, or the holder is still finding out where to resume.
    #[default]
    Starting,
    /// A source is loading a snapshot of its tables.
    Snapshotting,
    Running,
    Failing,
    Paused,
}

/// What the holder of a lease reports about the connector's progress.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ConnectorReport {
    pub state: ConnectorState,
    /// The last error, until the connector makes progress again.
    pub error: Option<String>,
    /// For a source, how much it has yet to commit.
    pub behind: Option<SourceLag>,
    /// For a source, how many rows its table of refused records had when they were last counted.
    pub refused_rows: Option<u64>,
    /// For a Kafka source, how many refusals its offsets had noted before that count.
    #[serde(default)]
    pub counted_refusals: u64,
    /// For a sink, the time up to which it has delivered the view's changes.
    pub delivered: Option<CommitTime>,
    /// For a keyed sink, what the view's checksum at that time has gained since the last record, as its windows expired.
    #[serde(default)]
    pub unsent_checksum: u64,
    /// For a sink that keeps final windows, which of them it keeps equal to each view.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub coverage: BTreeMap<String, WindowCoverage>,
    /// For a sink, the views that had no `EMIT FINAL` when it last delivered them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub plain_views: BTreeSet<String>,
    /// For a sink, whether release 0.4.0 found its target to be at a time that this log never declared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_outrun_log: bool,
    /// Whether the other system has kept the connector waiting for [`STALLED_AFTER`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept_waiting: bool,
}

/// The final windows in which a sink's target equals its view.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WindowCoverage {
    /// The view's id, which changes when it is replaced or its tables are purged.
    pub view: ViewId,
    /// The start of the first of them.
    pub first: EventTime,
    /// The column that tells a row's window.
    pub column: String,
    /// How much later than the window's start the value of that column is.
    pub offset: Duration,
}

/// How far a source is from the end of what it reads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum SourceLag {
    /// A number of Kafka records.
    Records(u64),
    /// A length of PostgreSQL's write-ahead log.
    Bytes(u64),
}

/// Holds a running connector's latest report, for the next renewal of the lease to publish.
pub(crate) struct StatusReporter {
    report: Mutex<ConnectorReport>,
    stalls: StallMonitor,
    /// The [next sessions](SinkOffset::next_sessions) of a sink, by the names of its views.
    next_sessions: Mutex<BTreeMap<String, (ViewId, EventTime)>>,
}

/// Counts a connector's waits for PostgreSQL that have lasted [`STALLED_AFTER`] and are not yet over.
#[derive(Clone, Default)]
pub(crate) struct StallMonitor(Arc<AtomicUsize>);

/// One of the waits that a [`StallMonitor`] counts, until it is dropped.
struct CountedStall<'a>(&'a AtomicUsize);

impl ConnectorReport {
    /// The report that a new holder starts from. An error stays in it until some instance makes progress.
    pub(crate) fn handed_over(self) -> Self {
        Self { state: if self.error.is_some() { ConnectorState::Failing } else { ConnectorState::Starting }, ..self }
    }
}

impl StatusReporter {
    pub(crate) fn new(report: ConnectorReport) -> Self {
        Self { report: Mutex::new(report), stalls: StallMonitor::default(), next_sessions: Mutex::default() }
    }

    /// The latest report, except that a connector whose server keeps it waiting is not said to be making progress.
    pub(crate) fn read(&self) -> ConnectorReport {
        let mut report = self.report.lock().clone();
        if matches!(report.state, ConnectorState::Running | ConnectorState::Snapshotting) && self.stalls.is_stalled() {
            report.state = ConnectorState::Starting;
            report.is_kept_waiting = true;
        }
        report
    }

    pub(crate) fn stalls(&self) -> &StallMonitor {
        &self.stalls
    }

    /// Reports that a source is running, and has this much yet to commit.
    pub(crate) fn behind(&self, lag: SourceLag) {
        self.progress(ConnectorReport { state: ConnectorState::Running, behind: Some(lag), ..Default::default() });
    }

    /// Reports how many rows a source's table of refused records has, after so many `refusals`.
    pub(crate) fn refused_rows(&self, rows: u64, refusals: u64) {
        let mut report = self.report.lock();
        report.refused_rows = Some(rows);
        report.counted_refusals = refusals;
    }

    /// Reports that a sink is running, and has delivered all changes up to `time`.
    pub(crate) fn delivered(&self, time: CommitTime) {
        self.delivered_but_for(time, 0);
    }

    /// The same for a sink that goes on, but passes over rows because of this `error`.
    pub(crate) fn delivered_despite(&self, time: CommitTime, error: Option<&Error>) {
        let error = error.map(|Error { message, .. }| message[..message.floor_char_boundary(MAX_ERROR_BYTES)].into());
        let state = ConnectorState::Running;
        self.progress(ConnectorReport { state, delivered: Some(time), error, ..Default::default() });
    }

    /// The same for a sink that has an [unsent checksum](ConnectorReport::unsent_checksum).
    pub(crate) fn delivered_but_for(&self, time: CommitTime, unsent_checksum: u64) {
        let state = ConnectorState::Running;
        self.progress(ConnectorReport { state, delivered: Some(time), unsent_checksum, ..Default::default() });
    }

    /// Reports in which windows a sink's target now equals `view`.
    pub(crate) fn covers(&self, view: &str, coverage: WindowCoverage) {
        let mut report = self.report.lock();
        report.plain_views.remove(view);
        report.coverage.insert(view.into(), coverage);
    }

    /// Reports that a sink's whole target now equals `view`.
    pub(crate) fn covers_all(&self, view: &View) {
        if !view.is_final() {
            self.report.lock().plain_views.insert(view.name.clone());
        }
    }

    /// Reports that a sink has delivered every session of `view` that starts before `start`.
    pub(crate) fn has_sessions_before(&self, view: &View, start: EventTime) {
        self.next_sessions.lock().insert(view.name.clone(), (view.id, start));
    }

    /// How far a sink has got, unless it has yet to deliver.
    pub(crate) fn sink_offset(&self) -> Option<SinkOffset> {
        let delivered = self.report.lock().delivered?;
        Some(SinkOffset { delivered, next_sessions: self.next_sessions.lock().values().copied().collect() })
    }

    pub(crate) fn coverage(&self, view: &str) -> Option<WindowCoverage> {
        self.report.lock().coverage.get(view).cloned()
    }

    /// Reports that the connector has reached the external system but has a long recovery ahead. It stops counting as
    /// failing, so that no other node takes the lease meanwhile.
    pub(crate) fn recovering(&self) {
        self.report.lock().state = ConnectorState::Starting;
    }

    /// Awaits a `request`, and reports the connector as [recovering](Self::recovering) if it takes [`STALLED_AFTER`].
    pub(crate) async fn reporting_stall<T>(&self, request: impl Future<Output = T>) -> T {
        let mut request = std::pin::pin!(request);
        if let Ok(outcome) = tokio::time::timeout(STALLED_AFTER, &mut request).await {
            return outcome;
        }
        self.recovering();
        request.await
    }

    /// Reports that a source has reached the external system and is loading a snapshot.
    pub(crate) fn snapshotting(&self) {
        self.progress(ConnectorReport { state: ConnectorState::Snapshotting, ..Default::default() });
    }

    /// Reports that a source waits for a snapshot of Debezium's, with an `error` if its rows are overdue.
    pub(crate) fn awaits_rows(&self, lag: SourceLag, error: Option<String>) {
        let state = ConnectorState::Snapshotting;
        self.progress(ConnectorReport { state, behind: Some(lag), error, ..Default::default() });
    }

    /// Reports that a source has not heard from Debezium for [`STALLED_AFTER`].
    pub(crate) fn hears_nothing(&self, lag: SourceLag) {
        self.progress(ConnectorReport { behind: Some(lag), is_kept_waiting: true, ..Default::default() });
    }

    /// Reports a failure, and returns whether it is the first since the connector last made progress.
    pub(crate) fn fail(&self, Error { message, .. }: &Error) -> bool {
        let mut report = self.report.lock();
        report.state = ConnectorState::Failing;
        report.error.replace(message[..message.floor_char_boundary(MAX_ERROR_BYTES)].into()).is_none()
    }

    /// Replaces the report, except for the count of refused rows and the coverage, which no progress makes untrue.
    fn progress(&self, next: ConnectorReport) {
        let mut report = self.report.lock();
        let coverage = std::mem::take(&mut report.coverage);
        let plain_views = std::mem::take(&mut report.plain_views);
        let ConnectorReport { refused_rows, counted_refusals, .. } = *report;
        *report = ConnectorReport { refused_rows, counted_refusals, coverage, plain_views, ..next };
    }
}

impl StallMonitor {
    /// Awaits an `answer` from the server, and counts the wait from when it has lasted [`STALLED_AFTER`].
    pub(crate) async fn watch<T>(&self, answer: impl Future<Output = T>) -> T {
        let mut answer = std::pin::pin!(answer);
        if let Ok(outcome) = tokio::time::timeout(STALLED_AFTER, &mut answer).await {
            return outcome;
        }
        self.0.fetch_add(1, Ordering::Relaxed);
        let _stall = CountedStall(&self.0);
        answer.await
    }

    fn is_stalled(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }
}

impl Drop for CountedStall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
