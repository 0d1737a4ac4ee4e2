//! Remembers the last few catalogs, so that a read can tell what its names meant at the time of its answer.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use deltaflow_catalog::Catalog;
use deltaflow_model::CommitTime;

use crate::Position;

/// Catalogs share their definitions, so this many take a few megabytes even if there are thousands of views.
const MAX_CATALOGS: usize = 64;

/// The catalogs that have been superseded, oldest first.
#[derive(Clone, Default)]
pub(super) struct FormerCatalogs(Arc<Mutex<VecDeque<FormerCatalog>>>);

/// The last time at which a catalog is known to have held, and that catalog.
type FormerCatalog = (CommitTime, Arc<Catalog>);

impl FormerCatalogs {
    /// Takes note that the position `later` follows `earlier`.
    pub(super) fn note(&self, earlier: &Position, later: &Position) {
        if earlier.catalog.version() != later.catalog.version() {
            let mut catalogs = self.0.lock().expect("no holder of the lock panics");
            if catalogs.len() == MAX_CATALOGS {
                catalogs.pop_front();
            }
            catalogs.push_back((earlier.time, earlier.catalog.clone()));
        }
    }

    /// The oldest of them that held at `time` or later.
    pub(super) fn at(&self, time: CommitTime) -> Option<Arc<Catalog>> {
        self.0
            .lock()
            .expect("no holder of the lock panics")
            .iter()
            .find(|(through, _)| time <= *through)
            .map(|(_, catalog)| catalog.clone())
    }
}
