//! Carries the engine's reports into the feed, or to whoever asked a one-off query.

use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_dataflow::{Changes, Command, Opening, Report};
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use deltaflow_plan::{Catalog, Migration};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::feed::{Content, Feed, View};

const MAX_ANSWER_BYTES: usize = 256 << 20;

pub(super) struct Publisher {
    pub(super) feed: Feed,
    /// The time through which the tables have applied their input.
    pub(super) applied: watch::Receiver<CommitTime>,
    sinks: Arc<Mutex<HashMap<ViewId, Sink>>>,
    overflowed: Arc<Mutex<Vec<ViewId>>>,
}

/// Where a view's next report goes.
enum Sink {
    Content(Arc<View>),
    Changes(Arc<View>),
    Answer(oneshot::Sender<Result<Content>>),
}

impl Publisher {
    /// Also returns the function that takes the reports.
    pub(super) fn new(feed: Feed) -> (Self, impl Fn(Report) + Send + Sync + 'static) {
        let (note_applied, applied) = watch::channel(CommitTime::default());
        let publisher = Self { feed: feed.clone(), applied, sinks: Arc::default(), overflowed: Arc::default() };
        let (sinks, overflowed) = (publisher.sinks.clone(), publisher.overflowed.clone());
        let publish = move |report| match report {
            Report::Applied(time) => drop(note_applied.send_replace(time)),
            Report::Completed { time, views } => {
                views.into_iter().for_each(|(view, changes)| deliver(&sinks, view, time, changes));
                feed.pulse();
            }
            Report::Overflowed(views) => overflowed.lock().extend(views),
            Report::Sent { .. } => {}
            _ => unreachable!("the process keeps all other reports"),
        };
        (publisher, publish)
    }

    /// Lists the views of `catalog`, as of `time`.
    pub(super) fn list(&self, time: CommitTime, catalog: &Catalog) {
        let entry = |id, name| (id, catalog.suspension(id).map(|reason| super::suspension::error(name, reason)));
        self.feed.list(time, Some(catalog.materialized_views().map(|view| entry(view.id, &view.name)).collect()));
    }

    /// Gets ready for the reports that a migration will cause, and returns the commands that carry it out. Its views
    /// must have been listed. Those that the feed holds already are only asked for their changes.
    pub(super) fn migrate(&self, migration: Migration) -> [Command; 2] {
        let Migration { graph, tables, views, dropped_tables, dropped_views } = migration;
        let (listed, mut sinks) = (self.feed.listing().views, self.sinks.lock());
        dropped_views.iter().for_each(|id| drop(sinks.remove(id)));
        let views = views.into_iter().map(|(id, plan)| {
            let view = listed[&id].clone();
            let (sink, opening) = match view.complete() {
                Some(_) => (Sink::Changes(view), Opening::Changes),
                None => (Sink::Content(view), Opening::Content),
            };
            sinks.insert(id, sink);
            (id, plan, opening)
        });
        [
            Command::Install { graph, tables, views: views.collect() },
            Command::Drop { tables: dropped_tables, views: dropped_views },
        ]
    }

    /// The views and queries that the engine has given up on since the last call.
    pub(super) fn take_overflowed(&self) -> Vec<ViewId> {
        std::mem::take(&mut self.overflowed.lock())
    }

    pub(super) fn expect_answer(&self, query: ViewId, answer: oneshot::Sender<Result<Content>>) {
        self.sinks.lock().insert(query, Sink::Answer(answer));
    }

    /// Tells whoever still waits for a query's answer that there will be none.
    pub(super) fn refuse(&self, query: ViewId, reason: Error) {
        if let Some(Sink::Answer(answer)) = self.sinks.lock().remove(&query) {
            answer.send(Err(reason)).ok();
        }
    }
}

fn deliver(sinks: &Mutex<HashMap<ViewId, Sink>>, id: ViewId, time: CommitTime, changes: Changes) {
    let sink = {
        let mut sinks = sinks.lock();
        let sink = sinks.remove(&id);
        if let Some(Sink::Content(view) | Sink::Changes(view)) = &sink {
            sinks.insert(id, Sink::Changes(view.clone()));
        }
        sink
    };
    match sink {
        Some(Sink::Content(view)) => view.begin(time, &changes),
        Some(Sink::Changes(view)) => view.advance(time, &changes),
        Some(Sink::Answer(answer)) => drop(answer.send(to_answer(time, changes))),
        None => {} // It was dropped while this was on its way.
    }
}

fn to_answer(time: CommitTime, Changes { rows, errors }: Changes) -> Result<Content> {
    if rows.heap_bytes() > MAX_ANSWER_BYTES {
        let message =
            format!("the answer has {} rows, which take more than {} MiB", rows.len(), MAX_ANSWER_BYTES >> 20);
        return Err(Error::new(Code::TooLarge, message).with_hint("Narrow the query, or add a LIMIT."));
    }
    Ok(Content { time, rows, errors })
}
