//! The views of one or more feeds, by id.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use deltaflow_dataflow::RowStore;
use deltaflow_model::ViewId;
use parking_lot::Mutex;

use super::{Feed, PIN_BUDGET_FRACTION, ViewFeed, keep_compacting};

/// Gives the same [`ViewFeed`] to every feed that lists a view, for as long as any feed or reader holds it.
pub(crate) struct ViewDirectory {
    pub(super) store: RowStore,
    views: Mutex<BTreeMap<ViewId, Weak<ViewFeed>>>,
}

impl ViewDirectory {
    /// Creates a directory, and a task that compacts its views' histories until it is dropped.
    pub(crate) fn new(store: &RowStore) -> Arc<Self> {
        let directory = Arc::new(Self { store: store.clone(), views: Mutex::default() });
        tokio::spawn(keep_compacting(Arc::downgrade(&directory), store.budget_bytes() / PIN_BUDGET_FRACTION));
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
