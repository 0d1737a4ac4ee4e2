//! Remembers the last few catalogs, so that a read can tell what its names meant at the time of its answer.
//!
//! Large catalogs are forgotten sooner than small ones. The names that each of them lost are remembered just as long.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::CommitTime;

use crate::Position;

const MAX_CATALOGS: usize = 64;
/// The memory for all but the newest of them. That many fit if there are a thousand views, and a process that has two
/// writers gives them a sixteenth of the least budget that is enforced.
const MAX_BYTES: usize = 8 << 20;

/// The catalogs that have been superseded, oldest first.
#[derive(Clone, Default)]
pub(super) struct FormerCatalogs(Arc<Mutex<VecDeque<FormerCatalog>>>);

struct FormerCatalog {
    /// The last time at which the catalog is known to have held.
    through: CommitTime,
    /// This is `None` once it has been forgotten to save memory.
    catalog: Option<Arc<Catalog>>,
    /// The memory that it does not share with the next catalog.
    bytes: usize,
    /// The names that the next catalog took from their tables and views, with the ids of those.
    lost_names: Vec<(Arc<str>, u64)>,
}

impl FormerCatalogs {
    /// Takes note that the position `later` follows `earlier`.
    pub(super) fn note(&self, earlier: &Position, later: &Position) {
        if earlier.catalog.version() == later.catalog.version() {
            return;
        }
        let newest = FormerCatalog {
            through: earlier.time,
            catalog: Some(earlier.catalog.clone()),
            bytes: earlier.catalog.bytes_not_shared_with(&later.catalog),
            lost_names: earlier.catalog.names_lost_in(&later.catalog),
        };
        let mut catalogs = self.0.lock().expect("no holder of the lock panics");
        if catalogs.len() == MAX_CATALOGS {
            catalogs.pop_front();
        }
        let mut bytes = 0;
        for former in catalogs.iter_mut().rev() {
            bytes += former.bytes;
            if bytes > MAX_BYTES {
                former.catalog = None;
            }
        }
        catalogs.push_back(newest);
    }

    /// The oldest of them that held at `time` or later, and has not been forgotten.
    pub(super) fn at(&self, time: CommitTime) -> Option<Arc<Catalog>> {
        let catalogs = self.0.lock().expect("no holder of the lock panics");
        catalogs.iter().filter(|former| time <= former.through).find_map(|former| former.catalog.clone())
    }

    /// The id of what had this `name` at `time`. If nothing had it, this may be what took it next.
    pub(super) fn id_at(&self, name: &str, time: CommitTime, latest: &Catalog) -> Option<u64> {
        let catalogs = self.0.lock().expect("no holder of the lock panics");
        for former in catalogs.iter().filter(|former| time <= former.through) {
            if let Some(catalog) = &former.catalog {
                return catalog.get(name).map(Item::id);
            } else if let Some(&(_, id)) = former.lost_names.iter().find(|(lost, _)| **lost == *name) {
                return Some(id);
            }
        }
        latest.get(name).map(Item::id)
    }
}
