//! The indexes of materialized views, which each gateway builds from its own feed.
//!
//! A gateway has every view's content and changes already, whichever shards compute it and whichever replica delivers
//! it. So an index here costs the workers nothing, needs no failover, and is read without a message. It is an
//! arrangement like any other, whose pages spill to disk. It is built when it is first needed, and dropped once it has
//! not been needed for a while.

use std::collections::{HashMap, VecDeque};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use deltaflow_dataflow::{IndexSnapshot, IndexWriter, ReadTime, RowSet, RowStore};
use deltaflow_ir::IndexShape;
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, Diff, Error, Layout, Result, ViewId};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::{LocalSet, spawn_local, yield_now};

use super::ProbeMiss;
use crate::feed::{FeedSubscription, ViewFeed, consolidate_errors};
use crate::reading::unreadable;
use crate::threads::spawn_critical;

/// An index is dropped after it has not been used for between one and two times this long. Building it again takes
/// about as long as a few reads of the whole view, so a client that comes back less often loses little.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
/// How long a snapshot is kept after it was replaced, in commit time. See the same limit for the indexes of tables.
const KEPT_FOR: Duration = Duration::from_secs(1);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// The weight of the rows that are indexed at once, which takes a few milliseconds. Other indexes wait meanwhile.
const PIECE_WEIGHT: usize = 16 << 10;

/// The indexes that this process has of its views. One thread, which is started for the first, maintains them all.
pub(crate) struct ViewIndexes {
    store: RowStore,
    indexes: Arc<Mutex<HashMap<ViewId, Vec<Arc<ViewIndex>>>>>,
    to_maintain: OnceLock<mpsc::UnboundedSender<Arc<ViewIndex>>>,
}

struct ViewIndex {
    view: Arc<ViewFeed>,
    shape: IndexShape,
    layouts: Vec<Layout>,
    is_used: AtomicBool,
    state: watch::Sender<ViewIndexState>,
}

#[derive(Default)]
struct ViewIndexState {
    /// The index as of each recent time at which it changed, oldest first. It is an error while the view holds one.
    snapshots: VecDeque<(CommitTime, Result<IndexSnapshot>)>,
    /// The time through which the view's changes have been indexed.
    complete: CommitTime,
    /// What probes are told once the index is no longer maintained.
    ending: Option<ProbeMiss>,
}

impl ViewIndexes {
    pub(crate) fn new(store: RowStore) -> Self {
        Self { store, indexes: Arc::default(), to_maintain: OnceLock::new() }
    }

    /// Waits until the index of `view` with this `shape` has a time that suits `when`, building it if need be. Returns
    /// that time and the index as of then. The view's columns have these `layouts`.
    pub(super) async fn find(
        &self,
        view: Arc<ViewFeed>,
        shape: &IndexShape,
        layouts: &[Layout],
        when: ReadTime,
    ) -> Result<(CommitTime, IndexSnapshot), ProbeMiss> {
        let mut state = self.index(view, shape, layouts).state.subscribe();
        let is_settled = |state: &ViewIndexState| state.ending.is_some() || state.complete >= when.earliest();
        let state = state.wait_for(is_settled).await.map_err(|_| ProbeMiss::NoIndex)?;
        state.ending.clone().map_or(Ok(()), Err)?;
        let time = if let ReadTime::Exactly(time) = when { time } else { state.complete };
        let (_, snapshot) = state.snapshots.iter().rfind(|(since, _)| *since <= time).ok_or(ProbeMiss::Expired)?;
        Ok((time, snapshot.clone().map_err(ProbeMiss::Failed)?))
    }

    /// Starts the index of `view` with this `shape` unless it is running, and keeps it for some minutes more.
    pub(super) fn keep(&self, view: Arc<ViewFeed>, shape: &IndexShape, layouts: &[Layout]) {
        self.index(view, shape, layouts);
    }

    /// Starts the index of `view` with this `shape` unless it is running, and marks it as used.
    fn index(&self, view: Arc<ViewFeed>, shape: &IndexShape, layouts: &[Layout]) -> Arc<ViewIndex> {
        let mut indexes = self.indexes.lock();
        let of_view = indexes.entry(view.id()).or_default();
        if let Some(index) = of_view.iter().find(|index| index.shape == *shape && Arc::ptr_eq(&index.view, &view)) {
            index.is_used.store(true, Relaxed);
            return index.clone();
        }
        let state = watch::Sender::default();
        let index = ViewIndex { view, shape: shape.clone(), layouts: layouts.to_vec(), is_used: true.into(), state };
        let index = Arc::new(index);
        of_view.push(index.clone());
        self.to_maintain.get_or_init(|| self.start_thread()).send(index.clone()).expect("the thread is running");
        index
    }

    /// Starts the thread that maintains each index that it is sent. It ends when the sender is dropped.
    fn start_thread(&self) -> mpsc::UnboundedSender<Arc<ViewIndex>> {
        let (sender, mut new_indexes) = mpsc::unbounded_channel::<Arc<ViewIndex>>();
        let store = self.store.clone();
        let indexes = self.indexes.clone();
        let maintain_all = async move {
            while let Some(index) = new_indexes.recv().await {
                let store = store.clone();
                let indexes = indexes.clone();
                spawn_local(async move {
                    let ending = index.maintain(&store).await;
                    indexes.lock().retain(|_, of_view| {
                        of_view.retain(|other| !Arc::ptr_eq(other, &index));
                        !of_view.is_empty()
                    });
                    index.state.send_replace(ViewIndexState { ending: Some(ending), ..Default::default() });
                });
            }
        };
        spawn_critical("view indexes", move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            LocalSet::new().block_on(&runtime.expect("a runtime without I/O can be built"), maintain_all);
        });
        sender
    }
}

impl ViewIndex {
    /// Builds the index and keeps it up to date, until it is idle or cannot go on. Returns what probes are then told.
    async fn maintain(&self, store: &RowStore) -> ProbeMiss {
        let until_idle = async {
            while self.is_used.swap(false, Relaxed) || self.state.receiver_count() > 0 {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
        };
        // A failure of the disk unwinds through every `contain`.
        let error = tokio::select! {
            () = until_idle => return ProbeMiss::Expired,
            followed = AssertUnwindSafe(self.follow(store)).catch_unwind() => match followed {
                Ok(Err(error)) => error,
                Err(_) => unreadable("the disk has lost a part of its index".into()),
            },
        };
        match self.view.ending() {
            Some(ending) => ProbeMiss::Failed(ending),
            // The view is sound, so a query can still read it.
            None => {
                tracing::warn!(view = self.view.id().0, "an index of a view is dropped: {error}");
                ProbeMiss::NoIndex
            }
        }
    }

    async fn follow(&self, store: &RowStore) -> Result<std::convert::Infallible> {
        let mut changes = FeedSubscription::open(vec![self.view.clone()], CommitTime::default()).await?;
        changes.keep_history();
        let content = self.view.read_as_of(changes.position()).await?;
        let writer = IndexWriter::new(&self.shape, &self.layouts, store);
        let mut errors = content.errors;
        index_rows(&writer, content.time, content.rows).await?;
        self.publish(&writer, content.time, &errors);

        let mut tidied_at = Instant::now();
        loop {
            let advance = changes.next().await?;
            for (_, update) in advance.updates {
                if update.has_runs() {
                    changes.keep_history();
                }
                let changed = contain(|| update.changes()).map_err(unreadable)?;
                errors = consolidate_errors([errors, changed.errors].concat());
                index_rows(&writer, update.time(), changed.rows).await?;
                self.publish(&writer, update.time(), &errors);
            }
            // Merges go on without changes, and only a new snapshot lets go of the runs that they have replaced.
            if tidied_at.elapsed() >= TIDY_EVERY {
                tidied_at = Instant::now();
                contain(|| writer.tidy()).map_err(unreadable)?;
                self.publish(&writer, advance.complete, &errors);
            }
            self.state.send_modify(|state| state.complete = advance.complete);
        }
    }

    /// Publishes the index as of `time`, at which the view holds these `errors`.
    fn publish(&self, writer: &IndexWriter, time: CommitTime, errors: &[(Diff, Error)]) {
        let error = errors.iter().find(|(copies, _)| *copies > 0);
        let snapshot = error.map_or_else(|| Ok(writer.snapshot()), |(_, error)| Err(error.clone()));
        // The expired snapshots are freed after the lock is released, since freeing a large run takes long.
        let mut expired = Vec::new();
        self.state.send_modify(|state| {
            state.complete = time;
            state.snapshots.push_back((time, snapshot));
            let old = state.snapshots.partition_point(|(since, _)| time.since(*since) > KEPT_FOR);
            // The last of the old snapshots still holds for the times before the next.
            expired.extend(state.snapshots.drain(..old.saturating_sub(1)));
        });
    }
}

/// Adds `rows` to an index at `time`, and lets the other indexes have a turn after each piece.
async fn index_rows(writer: &IndexWriter, time: CommitTime, rows: RowSet) -> Result<()> {
    let mut unread = rows.stream();
    while let Some(rows) = unread.try_next().map_err(unreadable)? {
        for piece in rows.pieces(PIECE_WEIGHT) {
            while contain(|| writer.help_to_merge()).map_err(unreadable)? {
                yield_now().await;
            }
            contain(|| writer.apply(time, &piece)).map_err(unreadable)?;
            yield_now().await;
        }
    }
    Ok(())
}
