//! Finds the rows that a view has had and has lost again, while a sink that ignores deletes could not follow it.
//!
//! The log's last ticks give exactly those. Its files give only the rows that it has held back from expiry, all at once.
//!
//! Invariant: a sink passes no time without the last row that the view had for each key, unless its user has allowed that.
//! See `journal/what-a-sink-has-missed.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, View};
use deltaflow_cluster::{ChangeSet, ViewRerun};
use deltaflow_log::LogSpan;
use deltaflow_model::{Code, CommitTime, Error, Result, Table};
use deltaflow_scalar::postgres;
use parking_lot::Mutex;

use super::rows::SinkRows;
use super::stable_columns::stable_columns;
use super::{MAX_FINAL_STEP, TableSinkInstance};
use crate::final_windows::START_AFRESH;

/// A view that goes by `now()` is taken through a time without ticks in steps of this length, or in [`MAX_STEPS`].
const MIN_STEP: Duration = Duration::from_millis(250);
const MAX_STEPS: u32 = 10_000;

/// What a sink lacks if it could not go through the ticks of its absence.
const GAP: &str = "any rows that a later row or a delete took out of the view before it could go on";
/// This ends the note of a gap that only the spool has so far.
pub(super) const UNACCEPTED: &str = ", so it will stop when it is resumed";

/// A span of time in which a view and its tables keep their meaning.
struct Epoch {
    from: CommitTime,
    until: CommitTime,
    catalog: Arc<Catalog>,
    view: Arc<View>,
}

impl TableSinkInstance<'_> {
    /// Writes the rows that the view has had since the offset and has lost by the time `until`, if there may be any.
    pub(super) async fn write_missed(&mut self, until: CommitTime) -> Result<()> {
        let writer = &self.context.writer;
        let hold = writer.latest().hold_of(self.connector.id);
        let from = self.delivered.or(hold.map(|(since, _)| since));
        let Some(mut from) = from.filter(|&from| from < until) else { return Ok(()) };
        // The clock can take a row through a view in any time, unless it is a final window, which stays until it expires.
        let slack = match self.is_clocked() {
            true if self.view.is_final() => (self.slack() / 2).min(MAX_FINAL_STEP),
            true => Duration::ZERO,
            false => self.slack(),
        };
        let replay = async {
            let span = self.reporter.reporting_stall(writer.span(from, until)).await?;
            let epochs = self.epochs(&span, until);
            // A row of one table may also leave a join because its partner expires.
            let tables = self.head.catalog.tables_read_by(self.view);
            let expiring = BTreeSet::from_iter(tables.iter().filter(|it| it.retention.is_some()).map(|it| it.id));
            let is_brief = until.since(from) <= slack && expiring.len() <= 1;
            let is_written = |table: &Table| span.written.contains(&table.id);
            let mut former = epochs.iter().flat_map(|epoch| epoch.catalog.tables_read_by(&epoch.view));
            let has_lost_table = former.any(|it| is_written(it) && self.head.catalog.table(it.id).is_none());
            if is_brief && !has_lost_table && self.keeps_keys(is_written) {
                return Ok(true);
            }
            for epoch in epochs {
                if !self.replay(&span, epoch, &mut from).await? {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        match replay.await {
            Ok(true) => return Ok(()),
            Err(error) if !matches!(error.code, Code::HistoryGone | Code::TooLarge) => return Err(error),
            _ => {}
        }
        if !self.keeps_keys(|_| true) {
            // A spool goes on following the view, or the gap would grow. It is kept out of the table instead.
            if self.route.is_paused && !self.sink.may_diverge {
                self.note_missed(from, &format!("{GAP}{UNACCEPTED}"));
            } else {
                self.check_may_diverge()?;
                self.note_missed(from, GAP);
            }
        }
        if until.since(from) > slack { self.write_expired(from, until).await } else { Ok(()) }
    }

    /// Fails if the spool has a gap, unless the sink may go on without those rows.
    pub(super) fn accept_gap_in_spool(&mut self) -> Result<()> {
        if let Some(gap) = self.missed.as_deref().and_then(|missed| missed.strip_suffix(UNACCEPTED)) {
            self.check_may_diverge()?;
            self.missed = Some(gap.into());
        }
        Ok(())
    }

    fn check_may_diverge(&self) -> Result<()> {
        if self.sink.may_diverge {
            return Ok(());
        }
        let message = format!(
            "the sink was away, and can no longer find {GAP}. To carry on without them, run \
             ALTER SINK {} SET (on_divergence = 'continue')",
            postgres::quoted(&self.connector.name)
        );
        Err(Error::new(Code::HistoryGone, message))
    }

    /// Whether only expiry can take a key out of the view, as long as only the tables that `may_change` do.
    fn keeps_keys(&self, may_change: impl Fn(&Table) -> bool) -> bool {
        let catalog = &self.head.catalog;
        if self.view.is_final() {
            return catalog.tables_read_by(self.view).iter().all(|table| table.only_grows() || !may_change(table));
        }
        let stable = stable_columns(&catalog.without_views(&self.view.relation), may_change);
        stable.is_some_and(|stable| self.rows.lock().key_sources().is_subset(&stable))
    }

    /// Divides a `span` wherever the view has been replaced by another, or one of its tables has.
    fn epochs(&self, span: &LogSpan, until: CommitTime) -> Vec<Epoch> {
        let meaning = |catalog: &Catalog, view: &View| {
            let views = catalog.views_under(&view.relation).into_keys().filter_map(|id| catalog.view(id));
            let names = BTreeSet::from_iter(views.map(|it| &**it).chain([view]).flat_map(|it| &it.dependencies));
            let read = names.into_iter().filter_map(|name| catalog.get(name)?.as_view());
            let texts = Vec::from_iter(read.map(|it| &**it).chain([view]).map(|it| it.sql.clone()));
            (texts, Vec::from_iter(catalog.tables_read_by(view).iter().map(|it| (it.id, it.retention))))
        };
        let origin = self.head.catalog.origin(self.view.id);
        let mut epochs: Vec<Epoch> = Vec::new();
        for (since, catalog) in &span.catalogs {
            let Some(view) = catalog.successor(&self.view.name, origin) else { continue };
            let mut next = Epoch { from: *since, until, catalog: catalog.clone(), view: view.clone() };
            match epochs.pop_if(|last| meaning(&last.catalog, &last.view) == meaning(catalog, view)) {
                Some(same) => next.from = same.from,
                None => epochs.iter_mut().last().into_iter().for_each(|last| last.until = *since),
            }
            epochs.push(next);
        }
        epochs
    }

    /// Takes the view through the ticks of one `epoch` again, and moves `reached` on with them. Returns false if the view has no
    /// answer at one of them, or no longer fits the table.
    async fn replay(&mut self, span: &LogSpan, epoch: Epoch, reached: &mut CommitTime) -> Result<bool> {
        let Epoch { from, until, catalog, view } = epoch;
        let Ok(rows) = SinkRows::new(self.sink, &view, self.table) else { return Ok(false) };
        let rows = Arc::new(Mutex::new(rows));
        tracing::info!("sink \"{}\" takes its view through the ticks that it has missed", self.connector.name);
        self.reporter.recovering();
        let is_clocked = catalog.without_views(&view.relation).mentions_now();
        let tables = catalog.stored_tables_under(&view.relation).iter().map(|table| table.id).collect();
        let mut reader = span.read(tables, catalog.clone()).await?;
        let mut rerun = ViewRerun::of(catalog, view.id, self.context.replicas.row_store()).await;
        let mut last = from;
        // The table has the view's content of the time that was delivered. Otherwise the view starts a tick late, since a table
        // that has been copied gets its rows only then.
        let mut known = self.delivered.filter(|&delivered| delivered == from);
        while last < until {
            let (time, batches) = reader.next().await?;
            if time <= from {
                rerun.load(batches).await?;
                continue;
            }
            let start = known.take().map(|time| (time, Vec::new()));
            let steps = clock_steps(last, time).skip(1).filter(|_| is_clocked).map(|time| (time, Vec::new()));
            for (time, batches) in Vec::from_iter(start.into_iter().chain(steps).chain([(time, batches)])) {
                let changes = rerun.step(time, batches).await?;
                if changes.iter().any(|changes| !changes.errors.is_empty()) {
                    return Ok(false);
                } else if time > from {
                    self.write_additions(&rows, changes, last).await?;
                }
            }
            last = time;
            *reached = time;
        }
        Ok(true)
    }

    /// Writes what the view makes of all the rows that the log has, which include those that have expired since the time `from`.
    async fn write_expired(&mut self, from: CommitTime, until: CommitTime) -> Result<()> {
        let writer = &self.context.writer;
        tracing::info!("sink \"{}\" computes from the log the rows that have left its view", self.connector.name);
        self.reporter.recovering();
        let tables = self.head.catalog.stored_tables_under(&self.view.relation);
        let mut replay = writer.replay(tables.iter().map(|table| table.id).collect()).await?;
        let head = writer.head().await?;
        let expires = tables.iter().any(|table| table.retention.is_some());
        if expires && head.hold_of(self.connector.id).is_some_and(|(_, has_lapsed)| has_lapsed) {
            let message = format!(
                "the sink lacks any rows that came and expired while it was away, and the log has given them up for room. \
                 To carry on without them, {START_AFRESH}"
            );
            return Err(Error::new(Code::HistoryGone, message));
        } else if head.catalog.view(self.view.id).is_none() {
            return Err(Error::new(Code::Unavailable, "the view changed while its rows were being looked for"));
        }
        let mut rerun = ViewRerun::of(head.catalog.clone(), self.view.id, self.context.replicas.row_store()).await;
        while let Some(batches) = replay.next(head.time, &head.catalog).await? {
            rerun.load(batches).await?;
        }
        let rows = Arc::new(Mutex::new(SinkRows::new(self.sink, self.view, self.table)?));
        // Unless the view goes by the clock, it has everything at the start, before any row has expired.
        for time in clock_steps(from, until).take(if self.is_clocked() { usize::MAX } else { 1 }) {
            let changes = rerun.step(time, Vec::new()).await?;
            // The view has an answer again, so such a row has expired. The others get what a purge of it would have given them.
            if changes.iter().flat_map(|changes| &changes.errors).any(|(copies, _)| *copies > 0) {
                self.note_missed(from, "a row that broke the view until it expired");
            }
            self.write_additions(&rows, changes, from).await?;
        }
        Ok(())
    }

    /// Writes the rows that a rerun adds at `time`.
    async fn write_additions(
        &mut self,
        rows: &Arc<Mutex<SinkRows>>,
        changes: Vec<ChangeSet>,
        time: CommitTime,
    ) -> Result<()> {
        for changes in changes {
            self.write(rows, &changes.rows, SinkRows::fitting_additions).await??;
        }
        if rows.lock().unfit.added > self.rows.lock().unfit.held {
            self.note_unfit(time);
        }
        Ok(())
    }
}

/// Times that begin with `from`, and end before `until`.
fn clock_steps(from: CommitTime, until: CommitTime) -> impl Iterator<Item = CommitTime> {
    let step = (until.since(from) / MAX_STEPS).max(MIN_STEP);
    std::iter::successors(Some(from), move |time| Some(time.saturating_add(step)).filter(|&next| next < until))
}
