//! Keeps the history of views that have been replaced, so that a subscriber can resume from just before that.
//!
//! Invariant: such a subscriber gets every change of the former view, the difference between the two, and every change of the
//! new view. It gets nothing from before a purge that may concern it, nor from before its role could read the view.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, Item, Privilege, Purge, PurgeMethod, View};
use deltaflow_cluster::{Advance, FeedSubscription, ViewFeed};
use deltaflow_log::{Position, Watermark};
use deltaflow_model::{CommitTime, Result, TableId, ViewId};
use itertools::Itertools;

use super::have_same_columns;
use crate::Gateway;
use crate::access::Principal;

/// As long as a view keeps its own history.
const KEPT_FOR: Duration = Duration::from_secs(70);
/// The kept histories may take this fraction of the memory budget. It is small, since a `TRUNCATE` may be meant to free room.
const BUDGET_FRACTION: usize = 64;

/// The feeds of a gateway's views, and of those that they have lately replaced.
#[derive(Default)]
pub(crate) struct ReplacedViews {
    /// The catalog that lists the current views.
    catalog: Arc<Catalog>,
    /// A feed must be held before its view is replaced, or its history is freed.
    current: BTreeMap<ViewId, Arc<ViewFeed>>,
    /// The current views that have no feed yet.
    unheard: Vec<ViewId>,
    /// The replaced views, oldest first.
    former: VecDeque<ReplacedView>,
}

struct ReplacedView {
    feed: Arc<ViewFeed>,
    successor: ViewId,
    /// The version of the catalog that replaced it.
    version: u64,
    replaced_at: Instant,
    bytes: usize,
    tables: ViewTables,
}

/// Where a view's rows came from.
struct ViewTables {
    read: Vec<TableId>,
    /// A table with this id or a higher one is younger than the view's catalog, and may have taken the place of one that it read.
    next_id: u64,
}

impl ViewTables {
    fn of(view: &View, catalog: &Catalog) -> Self {
        Self { read: catalog.tables_read_by(view).iter().map(|table| table.id).collect(), next_id: catalog.next_id() }
    }

    /// Whether `purge` may be meant for rows that the view has had.
    fn are_concerned_by(&self, purge: &Purge) -> bool {
        purge.method() != PurgeMethod::Revise || purge.table.id.0 >= self.next_id || self.read.contains(&purge.table.id)
    }
}

impl ReplacedViews {
    fn follow(&mut self, gateway: &Gateway) {
        let catalog = gateway.writer.positions().borrow().catalog.clone();
        if catalog.version() != self.catalog.version() {
            self.adopt(catalog, gateway.replicas.row_store().budget_bytes() / BUDGET_FRACTION);
            // A history has the rows that a purge in place has retracted, and must not delay their erasure.
            if self.catalog.recent_retractions(gateway.writer.latest().time).next().is_some() {
                self.former.clear();
            }
        }
        self.unheard.retain(|&id| gateway.replicas.view_if_heard(id).map(|it| self.current.insert(id, it)).is_none());
        while self.former.pop_front_if(|view| view.replaced_at.elapsed() > KEPT_FOR).is_some() {}
    }

    fn adopt(&mut self, catalog: Arc<Catalog>, limit_bytes: usize) {
        let earlier = std::mem::replace(&mut self.catalog, catalog.clone());
        for (id, feed) in self.current.extract_if(.., |&id, _| catalog.view(id).is_none()) {
            if let Some(view) = earlier.view(id)
                && let Some(next) = catalog.successor(&view.name, earlier.origin(id))
                && let Some(bytes) = feed.history_bytes().filter(|&bytes| bytes <= limit_bytes)
            {
                let version = catalog.version();
                let replaced_at = Instant::now();
                let tables = ViewTables::of(view, &earlier);
                self.former.push_back(ReplacedView { feed, successor: next.id, version, replaced_at, bytes, tables });
            }
        }
        for purge in catalog.purges_since(&earlier) {
            self.former.retain(|view| !view.tables.are_concerned_by(purge));
        }
        let mut bytes: usize = self.former.iter().map(|view| view.bytes).sum();
        while let Some(oldest) = self.former.pop_front_if(|_| bytes > limit_bytes) {
            bytes -= oldest.bytes;
        }
        let ids = catalog.materialized_views().map(|view| view.id);
        self.unheard = ids.filter(|id| !self.current.contains_key(id)).collect();
    }
}

impl Gateway {
    /// Keeps each replaced view's history for a minute.
    pub(crate) async fn keep_replaced_views(&self) -> Infallible {
        let mut positions = self.writer.positions();
        while positions.changed().await.is_ok() {
            self.replaced_views.lock().follow(self);
        }
        std::future::pending().await
    }

    /// Resumes `views`, which have these `feeds`, from before some of them were replaced. Returns `None` if that cannot be done.
    pub(super) async fn resume_across_replacement(
        &self,
        caller: &Principal,
        head: &Position,
        views: &[Arc<View>],
        feeds: &[Arc<ViewFeed>],
        after: CommitTime,
    ) -> Result<Option<(FeedSubscription, [Advance; 2])>> {
        let earlier = self.writer.catalog_at(after);
        let could_read = |name: &str| {
            let role = caller.role_name().and_then(|role| earlier.access().roles().get(role));
            caller.limited().is_none() || role.is_some_and(|role| role.may(Privilege::Select, name))
        };
        let as_it_was = |view: &Arc<View>| {
            let former = earlier.get(&view.name).and_then(Item::as_view)?;
            (could_read(&view.name) && have_same_columns(&former.fields, &view.fields)).then(|| former.clone())
        };
        let Some(former_views) = views.iter().map(as_it_was).collect::<Option<Vec<_>>>() else { return Ok(None) };
        let Some(former_feeds) = self.former_feeds(&former_views, feeds) else { return Ok(None) };
        let is_purged = |views: &[Arc<View>], catalog: &Catalog| {
            let mut tables = views.iter().map(|view| ViewTables::of(view, catalog));
            tables.any(|tables| head.catalog.purges_since(&earlier).any(|purge| tables.are_concerned_by(purge)))
        };
        // What is declared sealed goes by the new views, also at the former ones' times.
        if is_purged(&former_views, &earlier)
            || is_purged(views, &head.catalog)
            || self.sealed_at(&earlier, &former_views, after).await?
                != self.sealed_at(&head.catalog, views, after).await?
        {
            return Ok(None);
        }
        let widths = views.iter().map(|view| view.fields.len());
        FeedSubscription::resume_across(former_feeds, feeds.iter().cloned().zip(widths).collect(), after).await
    }

    /// The feeds of the `former` views, if one change has led from those to these `feeds`.
    fn former_feeds(&self, former: &[Arc<View>], feeds: &[Arc<ViewFeed>]) -> Option<Vec<Arc<ViewFeed>>> {
        let mut replaced = self.replaced_views.lock();
        replaced.follow(self);
        let mut former_feeds = feeds.to_vec();
        let mut versions = Vec::new();
        for (view, feed) in former.iter().zip(&mut former_feeds).filter(|(view, feed)| view.id != feed.id()) {
            let kept = replaced.former.iter().find(|it| it.feed.id() == view.id && it.successor == feed.id())?;
            versions.push(kept.version);
            *feed = kept.feed.clone();
        }
        versions.iter().all_equal_value().is_ok().then_some(former_feeds)
    }

    async fn sealed_at(&self, catalog: &Catalog, views: &[Arc<View>], time: CommitTime) -> Result<Option<i64>> {
        let mut watermark = Watermark::new(&self.writer);
        watermark.set_views(catalog, views);
        watermark.at(time).await
    }
}
