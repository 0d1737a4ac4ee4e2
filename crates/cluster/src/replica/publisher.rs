//! Routes the engine's reports to the feed, to the exchange outbox, or to the caller of an ad-hoc query.

use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_dataflow::{BackfillStatus, ChangeSet, Command, EngineReport, Install, Opening, OutputSize};
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use deltaflow_plan::Migration;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::held_errors::HeldErrors;
use super::queries::FIRST_ID;
use crate::exchange::{ExchangeEndpoint, HEARTBEAT_EVERY};
use crate::feed::{Content, Feed, ViewFeed};

/// The answer to an ad-hoc query may have to be sent whole, so unlike a view it has a limit on its size.
const MAX_ANSWER_BYTES: usize = 256 << 20;

/// Knows where the reports of each view and query go.
pub(super) struct Publisher {
    pub(super) feed: Feed,
    pub(super) exchange: ExchangeEndpoint,
    /// The time through which the tables have applied their input.
    pub(super) applied: watch::Receiver<CommitTime>,
    /// The latest status of the sliced backfills. It goes stale once there are none.
    pub(super) backfills: watch::Receiver<BackfillStatus>,
    sinks: Arc<Mutex<HashMap<ViewId, ReportSink>>>,
    errors: Arc<Mutex<HeldErrors>>,
    failed: Arc<Mutex<Vec<(ViewId, String)>>>,
    /// The largest output that each view has been seen to produce for a time that may be incomplete.
    outputs: Arc<Mutex<HashMap<ViewId, OutputSize>>>,
}

/// Where a view's next report goes.
enum ReportSink {
    /// The next report is the view's first content.
    Content(Arc<ViewFeed>),
    /// The next report holds the view's changes at one tick.
    Changes(Arc<ViewFeed>),
    /// The next report is the answer to an ad-hoc query.
    Answer(oneshot::Sender<Result<Content>>),
}

impl Publisher {
    /// Returns the publisher, and the function to which the engine passes its reports.
    pub(super) fn new(feed: Feed, exchange: ExchangeEndpoint) -> (Self, impl Fn(EngineReport) + Send + Sync + 'static) {
        let (note_applied, applied) = watch::channel(CommitTime::default());
        let (note_backfills, backfills) = watch::channel(BackfillStatus::default());
        let sinks = Arc::default();
        let failed = Arc::default();
        let publisher = Self {
            feed: feed.clone(),
            exchange: exchange.clone(),
            applied,
            backfills,
            sinks,
            errors: Arc::new(Mutex::new(HeldErrors::within(feed.store().memory()))),
            failed,
            outputs: Arc::default(),
        };
        let sinks = publisher.sinks.clone();
        let errors = publisher.errors.clone();
        let failed = publisher.failed.clone();
        let outputs = publisher.outputs.clone();
        let publish = move |report| match report {
            EngineReport::Applied(time) => {
                let period = |time: CommitTime| u128::from(time.0) / HEARTBEAT_EVERY.as_millis();
                if period(note_applied.send_replace(time)) < period(time) && !exchange.place().is_whole() {
                    let is_punctual = |complete: &&CommitTime| complete.saturating_add(HEARTBEAT_EVERY) >= time;
                    exchange.send_heartbeats(time, feed.positions().values().filter(is_punctual).count());
                }
            }
            EngineReport::Completed { time, views } => {
                for (view, changes) in views {
                    let suspended = deliver(&sinks, &errors, view, time, changes);
                    failed.lock().extend(suspended);
                }
                feed.pulse();
            }
            EngineReport::Backfills(status) => drop(note_backfills.send_replace(status)),
            EngineReport::ViewsFailed(views) => failed.lock().extend(views),
            EngineReport::Growing(view, size) => {
                // Rows may yet cancel, but a query that has made twice the limit is stopped before it fills the disk.
                if view.0 >= FIRST_ID && size.bytes > 2 * MAX_ANSWER_BYTES {
                    failed.lock().push((view, format!("its answer takes more than {} MiB", MAX_ANSWER_BYTES >> 20)));
                }
                // Later times may grow too, but it is the one with the most rows that may never end.
                let mut outputs = outputs.lock();
                let largest = outputs.entry(view).or_insert(size);
                *largest = std::cmp::max_by_key(*largest, size, |it| it.rows);
            }
            EngineReport::Message { to, message } => exchange.send(to, &message),
            EngineReport::Exchanged { sent_before, received_before } => {
                exchange.note_progress(sent_before, received_before)
            }
            _ => unreachable!("the process keeps all other reports"),
        };
        (publisher, publish)
    }

    /// Lists in the feed the views of `catalog` that this replica's shard owns, as of `time`.
    pub(super) fn list(&self, time: CommitTime, catalog: &Catalog) {
        let entry = |id| (id, catalog.suspension(id).map(|reason| super::suspension::error(catalog, id, reason)));
        let owned = catalog.maintained_views().filter(|view| self.exchange.place().is_owner_of(view.id));
        self.feed.list(time, Some(owned.map(|view| entry(view.id)).collect()));
        for purge in catalog.recent_retractions(time) {
            for (&id, feed) in self.feed.listing().views.iter() {
                let mut tables = catalog.view(id).into_iter().flat_map(|view| catalog.tables_read_by(view));
                if tables.any(|table| table.id == purge.table.id) {
                    feed.note_purge(purge.table.purged_at);
                }
            }
        }
    }

    /// Prepares for the reports that a migration will cause, and returns the commands that carry it out. The
    /// migration's views must already have been listed. `install` has the rest of what is installed, and says how the
    /// views open.
    pub(super) fn migrate(&self, migration: Migration, install: Install) -> [Command; 2] {
        let Migration { graph, tables, indexes, views, dropped_tables, dropped_views } = migration;
        let opening = install.opening;
        let listed = self.feed.listing().views;
        let mut sinks = self.sinks.lock();
        dropped_views.iter().for_each(|id| drop(sinks.remove(id)));
        dropped_views.iter().for_each(|&id| self.errors.lock().forget(id));
        let views = views.into_iter().map(|(id, plan)| {
            sinks.extend(listed.get(&id).cloned().map(|view| match opening {
                Opening::Content => (id, ReportSink::Content(view)),
                Opening::Changes => (id, ReportSink::Changes(view)),
            }));
            (id, plan, opening)
        });
        let install = Install { graph, tables, indexes, views: views.collect(), ..install };
        let drop = Command::Drop { tables: dropped_tables, views: dropped_views };
        [install.into(), drop]
    }

    /// The views and queries that the engine has given up on since the last call, and why.
    pub(super) fn take_failed(&self) -> Vec<(ViewId, String)> {
        std::mem::take(&mut self.failed.lock())
    }

    /// How many rows each view has produced for a time that is still `pending`, if they are many.
    pub(super) fn output_rows(&self, pending: impl Fn(ViewId, CommitTime) -> bool) -> HashMap<ViewId, usize> {
        let mut outputs = self.outputs.lock();
        outputs.retain(|&view, size| pending(view, size.time));
        outputs.iter().map(|(&view, size)| (view, size.rows)).collect()
    }

    pub(super) fn expect_answer(&self, query: ViewId, answer: oneshot::Sender<Result<Content>>) {
        self.sinks.lock().insert(query, ReportSink::Answer(answer));
    }

    /// Fails an ad-hoc query with `reason`, if its caller is still waiting for the answer.
    pub(super) fn refuse(&self, query: ViewId, reason: Error) {
        if let Some(ReportSink::Answer(answer)) = self.sinks.lock().remove(&query) {
            answer.send(Err(reason)).ok();
        }
    }
}

/// Passes a report on. Returns the views that have failed, with the reasons. Those take no further report.
fn deliver(
    sinks: &Mutex<HashMap<ViewId, ReportSink>>,
    errors: &Mutex<HeldErrors>,
    id: ViewId,
    time: CommitTime,
    changes: ChangeSet,
) -> Vec<(ViewId, String)> {
    let mut sinks = sinks.lock();
    let mut sink = sinks.remove(&id);
    let mut failed = Vec::new();
    if let Some(ReportSink::Content(view) | ReportSink::Changes(view)) = &sink {
        sinks.insert(id, ReportSink::Changes(view.clone()));
        failed = errors.lock().admit(view, time, &changes.errors);
        failed.iter().for_each(|(view, _)| drop(sinks.remove(view)));
        sink.take_if(|_| !sinks.contains_key(&id));
    }
    drop(sinks);
    match sink {
        Some(ReportSink::Content(view)) => view.begin(time, changes),
        Some(ReportSink::Changes(view)) => view.advance(time, &changes),
        Some(ReportSink::Answer(answer)) => drop(answer.send(to_answer(time, changes))),
        // The view was dropped while this report was on its way, or it is a query that the other replica proposed.
        None => {}
    }
    failed
}

fn to_answer(time: CommitTime, ChangeSet { rows, mut errors }: ChangeSet) -> Result<Content> {
    errors.retain(|(_, error)| !error.is_skipped_row());
    if rows.value_bytes() > MAX_ANSWER_BYTES {
        let message =
            format!("the answer has {} rows, which take more than {} MiB", rows.len(), MAX_ANSWER_BYTES >> 20);
        return Err(Error::new(Code::TooLarge, message).with_hint("Narrow the query, or add a LIMIT."));
    }
    Ok(Content { time, rows, errors })
}
