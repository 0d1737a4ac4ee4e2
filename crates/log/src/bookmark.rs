//! Small notes that connectors keep in the log, such as how far a source has read.
//!
//! Invariant: a bookmark's revisions are applied in order and once each, and the rows that were sent with one are
//! applied exactly if it is. So of all who read a revision and act on it, however slowly, only one has any effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_plan::{Catalog, ConnectorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub id: BookmarkId,
    /// Counts from 1.
    pub revision: u64,
    /// It travels in a tick, so keep it short.
    pub note: Bytes,
}

/// A connector numbers its own bookmarks. They go when it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookmarkId(pub ConnectorId, pub u8);

/// The latest revision of each, with the running time at which it was placed. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bookmarks(Arc<BTreeMap<BookmarkId, (Arc<Bookmark>, Duration)>>);

impl Bookmarks {
    pub fn get(&self, id: BookmarkId) -> Option<(&Bookmark, Duration)> {
        self.0.get(&id).map(|(bookmark, placed_at)| (&**bookmark, *placed_at))
    }

    /// Zero if there is none yet.
    pub fn revision(&self, id: BookmarkId) -> u64 {
        self.get(id).map_or(0, |(bookmark, _)| bookmark.revision)
    }

    pub(crate) fn would_take(&self, bookmark: &Bookmark, catalog: &Catalog) -> bool {
        bookmark.revision == self.revision(bookmark.id) + 1 && is_owned(bookmark.id, catalog)
    }

    pub(crate) fn place(&mut self, bookmark: &Arc<Bookmark>, running: Duration) {
        assert_eq!(bookmark.revision, self.revision(bookmark.id) + 1, "{:?} skips or repeats", bookmark.id);
        Arc::make_mut(&mut self.0).insert(bookmark.id, (bookmark.clone(), running));
    }

    pub(crate) fn forget_orphans(&mut self, catalog: &Catalog) {
        Arc::make_mut(&mut self.0).retain(|&id, _| is_owned(id, catalog));
    }
}

fn is_owned(BookmarkId(owner, _): BookmarkId, catalog: &Catalog) -> bool {
    catalog.connectors().any(|connector| connector.id == owner)
}
