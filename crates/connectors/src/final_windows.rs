//! Gets a sink the final windows that its view no longer has, or never had because they came and went within one tick.
//!
//! Invariant: a sink passes no time without every window that was sealed by then. The log holds back the rows of those
//! that it has yet to deliver, and they are computed from there, as an archive's are. If the log has let them go, the
//! sink stops. See `journal/final-windows-reach-every-sink.md`.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Connector, KeptWindows, View, WindowBound};
use deltaflow_cluster::{Advance, FeedSubscription, RowSet, RowSorter, recompute_final_windows};
use deltaflow_log::{ConnectorRecord, ConnectorRecordId, SinkOffset};
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result, Type, ValueRef};
use deltaflow_scalar::text;
use parking_lot::Mutex;

use crate::context::ConnectorContext;
use crate::open_sessions::OpenSessions;
use crate::report::{StatusReporter, WindowCoverage};
use crate::thread::offload;

/// How often a sink tells the log which rows it no longer needs.
const RELEASE_EVERY: Duration = Duration::from_millis(500);

/// How to have a sink carry on without final windows that are lost, if its target has no progress to reset.
pub(crate) const START_AFRESH: &str = "drop the sink and create it again";

/// One view with `EMIT FINAL`, as one instance of a sink follows it.
pub(crate) struct SinkWindows<'a> {
    pub context: &'a ConnectorContext,
    pub reporter: &'a StatusReporter,
    pub sink: &'a Connector,
    pub view: Arc<View>,
    pub windows: KeptWindows,
    /// What the user can do to have the sink carry on without windows that are lost.
    pub cure: &'static str,
    pub sessions: Mutex<OpenSessions>,
}

/// The windows that have left a view between two times.
pub(crate) struct DepartedWindows {
    /// These and the view's own are all the windows from this start on.
    pub first: EventTime,
    pub rows: Option<RowSet>,
}

/// The windows of a sink's target that are to equal some content. Earlier ones have expired, and stay as they are.
#[derive(Clone)]
pub(crate) struct WindowScope {
    pub coverage: WindowCoverage,
    /// How the rows that the target has already tell their windows. Another view may have written them.
    pub former: WindowCoverage,
    /// The start of the content's first window, or the end of time if it has none.
    pub oldest: EventTime,
}

/// Keeps telling the log how far `sink` has delivered, if it has final windows.
pub(crate) async fn keep_releasing(
    context: &ConnectorContext,
    sink: &Connector,
    reporter: &StatusReporter,
) -> Infallible {
    let id = ConnectorRecordId::offsets(sink.id);
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        let latest = context.writer.latest();
        let has_final_views = latest.catalog.final_views_of(sink).next().is_some();
        let Some(offset) = reporter.sink_offset().filter(|_| has_final_views) else { continue };
        // A record renews the hold, which a sink that stands still must not do. An inherited report may be older than it.
        if latest
            .connector_records
            .get(id)
            .is_none_or(|(record, _)| SinkOffset::of(record).delivered < offset.delivered)
        {
            let note = offset.note().into();
            let revision = latest.connector_records.revision(id) + 1;
            _ = context.writer.put_record(ConnectorRecord { id, revision, note, read_from: None }).await;
        }
    }
}

impl<'a> SinkWindows<'a> {
    pub(crate) fn new(
        context: &'a ConnectorContext,
        reporter: &'a StatusReporter,
        sink: &'a Connector,
        view: &Arc<View>,
        windows: KeptWindows,
        cure: &'static str,
    ) -> Self {
        Self { context, reporter, sink, view: view.clone(), windows, cure, sessions: Mutex::default() }
    }

    /// The windows that have left the view after the time that is `delivered`, and by the time `to`. Fails if some that
    /// the sink lacks are lost. If nothing is known to be delivered, these are all that the log has kept for the sink.
    pub(crate) async fn departed(&self, delivered: Option<CommitTime>, to: CommitTime) -> Result<DepartedWindows> {
        let Self { context: ConnectorContext { writer, replicas, .. }, view, windows, .. } = self;
        let from = delivered.unwrap_or_default().min(to);
        let head = writer.head().await?;
        let mut lost = head.lost_windows(self.sink.id, &view.name, windows, from);
        lost.start = lost.start.max(self.first_lacking(&head, from));
        let until = windows.first_kept(to);
        // A sink that has missed none of them needs them again only if a purge or another view may have changed them.
        let is_same_view = self.reporter.coverage(&view.name).is_none_or(|coverage| coverage.view == view.id);
        if delivered.is_some() && is_same_view && until <= lost.start {
            return Ok(DepartedWindows { first: until, rows: None });
        }
        let mut first = lost.end.min(until);
        let mut replay = None;
        if first < until {
            let opened = replay.insert(writer.replay(windows.tables.iter().map(|table| table.id).collect()).await?);
            first = windows.first_whole(|table| opened.discarded_through(table)).clamp(first, until);
        }
        if delivered.is_some() && lost.start < first && !self.are_open_sessions_whole(from).await? {
            return Err(self.lack_of(lost.start..first, self.cure));
        }
        // A sink that has never written is owed the windows since it was created.
        let is_new = delivered.is_none() && self.reporter.read().delivered.is_none();
        if let Some(owed) = head.owed_since_lapse(self.sink.id, &view.name).filter(|&owed| is_new && owed < first) {
            return Err(self.lack_of(owed..first, START_AFRESH));
        }
        let Some(replay) = replay.filter(|_| first < until) else { return Ok(DepartedWindows { first, rows: None }) };

        tracing::info!("sink \"{}\" computes from the log the windows that have left its view", self.sink.name);
        let head = writer.head().await?;
        if head.catalog.view(view.id).is_none() {
            return Err(Error::new(Code::Unavailable, "the view changed while its windows were being looked for"));
        }
        let store = replicas.row_store().clone();
        let content =
            recompute_final_windows(replay, head.catalog, &view.name, windows, first..until, head.time, store);
        let content = self.reporter.reporting_stall(content).await?;
        if let Some((_, error)) = content.errors.iter().find(|(copies, _)| *copies > 0) {
            let message = format!(
                "a row breaks a final window that has left view \"{}\": {}. Purge the row, or replace the view",
                view.name, error.message
            );
            return Err(Error::new(error.code, message));
        }
        Ok(DepartedWindows { first, rows: Some(content.rows) })
    }

    /// The error of a sink that cannot get the windows with these `starts`.
    fn lack_of(&self, starts: Range<EventTime>, cure: &str) -> Error {
        let [from, until] =
            [starts.start, starts.end].map(|start| text::to_string(ValueRef::Word(start.0), Type::TimestampTz));
        let message = format!(
            "the sink lacks any final windows of \"{}\" that start from {from} and before {until}, and the log no longer has \
             their rows. To carry on without them, {cure}",
            self.view.name
        );
        Error::new(Code::HistoryGone, message)
    }

    /// Whether a target that is at this time was last written before this log was restored from a backup, or from
    /// ticks that the log has lost. Its windows may then count rows that the log lacks, and be the only record of them.
    pub(crate) fn is_from_before_restore(&self, complete: Option<CommitTime>) -> bool {
        let Some(complete) = complete else { return false };
        let latest = self.context.writer.latest();
        let report = self.reporter.read();
        latest.stood_still_at(complete)
            || report.has_outrun_log
            || report.delivered.unwrap_or(complete) <= latest.restored_at
    }

    /// Whether a view without `EMIT FINAL` has written all the target's rows. None of them is then an expired final window.
    pub(crate) fn follows_plain_view(&self) -> bool {
        let report = self.reporter.read();
        let latest = self.context.writer.latest();
        // An instance may have delivered final windows and released their rows, and have died before its next report.
        let record = latest.connector_records.get(ConnectorRecordId::offsets(self.sink.id));
        let released = record.map(|(record, _)| SinkOffset::of(record).delivered);
        report.plain_views.contains(&self.view.name) && released <= report.delivered
    }

    /// The error of a sink that would change such windows.
    pub(crate) fn disagreement(&self) -> Error {
        let message = format!(
            "final windows that were delivered before the log was restored or repaired differ from those of \"{}\", and may \
             count rows that it has lost. Copy them elsewhere. Then, to have them replaced, {}",
            self.view.name, self.cure
        );
        Error::new(Code::HistoryGone, message)
    }

    /// Adds to a step `from` a delivered time the windows that came and went within one of its ticks, as after an outage.
    /// The view has this `place` in the `subscription`.
    pub(crate) async fn complete_step(
        &self,
        from: CommitTime,
        mut step: Advance,
        place: usize,
        subscription: &mut FeedSubscription,
    ) -> Result<Advance> {
        // A session may begin before any that the sink has had, and the coverage must then reach back to it.
        let first_kept = self.windows.first_kept(from);
        if let Some((mut coverage, bound)) = self.reporter.coverage(&self.view.name).zip(self.windows.bound) {
            let updates = Vec::from_iter(step.updates.iter().filter(|(view, _)| *view == place).cloned());
            if coverage.first > first_kept && !updates.is_empty() {
                let oldest = move || oldest_start(bound, updates.iter().map(|(_, update)| update.changes().rows));
                coverage.first = coverage.first.min(offload(oldest).await?);
            }
            coverage.first = coverage.first.max(first_kept);
            self.reporter.covers(&self.view.name, coverage);
        }
        if !self.may_hide_windows(from, step.complete, subscription).await? {
            return Ok(step);
        }
        subscription.keep_history();
        let Some(departed) = self.departed(Some(from), step.complete).await?.rows else { return Ok(step) };
        let store = self.context.replicas.row_store().clone();
        offload(move || {
            // The step retracts each of these windows that the view ever had.
            let mut unseen = RowSorter::new(&store, departed.chunk());
            unseen.push_set(&departed, false);
            for (_, update) in step.updates.iter().filter(|(view, _)| *view == place) {
                update.changes().rows.stream().for_each(|rows| unseen.push(rows.filter(|row| rows.diffs()[row] < 0)));
            }
            step.add_fleeting_rows(place, &unseen.finish(), &store);
            step
        })
        .await
    }

    /// The scope of these `contents`, which are all the windows from the start `first` on. Once the target has them, the
    /// reporter must be told that it [covers](StatusReporter::covers) them.
    ///
    /// A window that the contents lack is in scope if the sink has been keeping it equal to the view, so one that has been
    /// purged is. One that a former sink left, or that expired from a former view, is not, unless the contents begin earlier.
    pub(crate) async fn scope(&self, first: EventTime, time: CommitTime, contents: Vec<RowSet>) -> Result<WindowScope> {
        let bound = self.windows.bound.expect("a sink keeps only windows that it can tell apart");
        let oldest = offload(move || oldest_start(bound, contents)).await?;
        let column = self.view.fields[bound.column].name.clone();
        let report = self.reporter.read();
        let reported = report.coverage.get(&self.view.name);
        let kept_equal = reported.map_or(oldest, |it| it.first.min(oldest)).min(self.windows.first_unsealed(time));
        let coverage =
            WindowCoverage { view: self.view.id, first: first.max(kept_equal), column, offset: bound.offset };
        Ok(WindowScope { former: reported.unwrap_or(&coverage).clone(), coverage, oldest })
    }
}

/// The start of the first window among these `sets` of rows, or the end of time if they have none.
fn oldest_start(bound: WindowBound, sets: impl IntoIterator<Item = RowSet>) -> EventTime {
    let pieces = sets.into_iter().flat_map(|rows| rows.stream_leading(bound.column + 1));
    let least = pieces.filter_map(|rows| rows.column(bound.column).words().iter().copied().min()).min();
    least.map_or(EventTime(i64::MAX), |least| EventTime(least).saturating_sub(bound.offset))
}
