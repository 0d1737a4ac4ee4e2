//! The views of one or more feeds, by id.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use deltaflow_dataflow::RowStore;
use deltaflow_model::ViewId;
use parking_lot::Mutex;

use super::{Feed, PIN_BUDGET_FRACTION, ViewFeed, keep_compacting};
use crate::threads::blocking;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Gives the same [`ViewFeed`] to every feed that lists a view, for as long as any feed or reader holds it.
pub(crate) struct ViewDirectory {
    pub(super) store: RowStore,
    views: Mutex<BTreeMap<ViewId, Weak<ViewFeed>>>,
}

impl ViewDirectory {
    /// Creates a directory, and tasks that compact and check its views' histories until it is dropped.
    pub(crate) fn new(store: &RowStore) -> Arc<Self> {
        let directory = Arc::new(Self { store: store.clone(), views: Mutex::default() });
        tokio::spawn(keep_compacting(Arc::downgrade(&directory), store.budget_bytes() / PIN_BUDGET_FRACTION));
        tokio::spawn(keep_looking_for_lost_rows(Arc::downgrade(&directory)));
        directory
    }

    /// Creates a feed that lists no views yet.
    pub(crate) fn feed(self: &Arc<Self>) -> Feed {
        Feed { listing: Arc::default(), directory: self.clone() }
    }

    /// The view with this `id`, which is created if there is none. One that the disk has refused or lost is replaced.
    pub(super) fn view(&self, id: ViewId) -> Arc<ViewFeed> {
        let mut views = self.views.lock();
        views.get(&id).and_then(Weak::upgrade).filter(|view| !view.is_lost_by_disk()).unwrap_or_else(|| {
            let view = Arc::new(ViewFeed::new(id, self.store.clone()));
            views.insert(id, Arc::downgrade(&view));
            view
        })
    }

    /// All views that are still held. The others are forgotten.
    pub(super) fn views(&self) -> Vec<Arc<ViewFeed>> {
        let mut views = self.views.lock();
        views.retain(|_, view| view.strong_count() > 0);
        views.values().filter_map(Weak::upgrade).collect()
    }
}

/// After any read from the disk has failed, stops the views whose rows still cannot be read, so that they are fetched or
/// computed again. The rows of a view that does not change are touched only by its readers, who stop nothing.
async fn keep_looking_for_lost_rows(directory: Weak<ViewDirectory>) {
    let mut failures_seen = 0;
    while let Some(failures) = directory.upgrade().map(|directory| directory.store.memory().damaged_reads()) {
        // A block is marked a moment after its failure is counted.
        tokio::time::sleep(LOOK_EVERY).await;
        if std::mem::replace(&mut failures_seen, failures) < failures
            && let Some(views) = directory.upgrade().map(|directory| directory.views())
        {
            let check = |view: &ViewFeed| {
                let Some(history) = view.history() else { return };
                view.stop_if_it_fails(|| history.runs().for_each(|run| run.reread_failed_blocks()));
            };
            blocking(move || views.iter().for_each(|view| check(view))).await;
        }
    }
}
