//! Feeds, through which replicas publish views to gateways and clients. A feed holds each view's content, its last
//! minute of changes, and the time at which it is complete.
//!
//! A replica writes its own feed, and a gateway's feed is written by both replicas of a shard at once. Views advance
//! independently, and no reader can hold up a writer. See `journal/feeds.md`. Large contents and changes are kept in
//! runs, which spill to disk. See `journal/large-views.md`.

mod bundle;
mod content;
mod directory;
mod history;
mod message;
mod pin;
mod subscription;
mod transfer;
mod update;
mod view;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use deltaflow_dataflow::{MemoryBudget, RowStore};
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::content::Content;
pub(crate) use self::content::consolidate_errors;
pub(crate) use self::directory::ViewDirectory;
pub(crate) use self::history::{History, Outline};
pub(crate) use self::message::{FeedMessage, FeedReceiver, Follower, Positions};
use self::pin::HistoryPin;
pub use self::subscription::{Advance, FeedSubscription};
pub use self::update::Update;
pub use self::view::ViewFeed;
pub(crate) use self::view::{ViewDelta, rows_lost};
use crate::threads::blocking;

const COMPACT_EVERY: Duration = Duration::from_millis(500);
/// A view that weighs more than this may take over a tenth of a second to rebase, so it is rebased on another thread.
const HEAVY_WEIGHT: usize = 1 << 20;
/// The changes that are kept only for pins may take this fraction of the memory budget.
const PIN_BUDGET_FRACTION: usize = 16;
/// The small updates of all views may take this fraction of the memory budget. Beyond that, the oldest go to disk.
const UPDATE_BUDGET_FRACTION: usize = 16;
/// What an update that is too small to spill takes, on average under Marrow's views. These have the same share again,
/// and beyond it the older ones are bundled.
const LOOSE_UPDATE_BYTES: usize = 400;
/// The updates that cannot go to disk may take this fraction, even if the process is over its budget.
const UNSPILLABLE_BUDGET_FRACTION: usize = 2;
/// No view is stopped under a smaller budget, which the program itself may pass.
const MIN_ENFORCED_BUDGET_BYTES: usize = 256 << 20;

/// A handle on a set of views and their recent histories. Clones refer to the same feed.
#[derive(Clone)]
pub struct Feed {
    listing: Arc<watch::Sender<ViewListing>>,
    directory: Arc<ViewDirectory>,
}

/// The views that exist as of a tick.
#[derive(Clone, Default)]
pub(crate) struct ViewListing {
    pub(crate) time: CommitTime,
    pub(crate) views: Arc<BTreeMap<ViewId, Arc<ViewFeed>>>,
    /// How often views have been emptied in order to be fetched again. See [`Feed::refetch_refused`].
    refetches: u64,
    /// The views that have ever been emptied in that way.
    refetched: Arc<BTreeSet<ViewId>>,
}

/// Each view that exists, with the reason for its suspension if it is suspended.
pub(crate) type ViewList = BTreeMap<ViewId, Option<Error>>;

impl Feed {
    pub(crate) fn new(store: &RowStore) -> Self {
        ViewDirectory::new(store).feed()
    }

    /// The view that the catalog listed under `id` as of `listed_at`. Fails if it has been dropped since.
    pub async fn view(&self, id: ViewId, listed_at: CommitTime) -> Result<Arc<ViewFeed>> {
        let mut listing = self.watch();
        let settled = listing.wait_for(|listing| listing.views.contains_key(&id) || listing.time >= listed_at).await;
        settled.expect("we hold the sender").views.get(&id).cloned().ok_or_else(dropped)
    }

    /// The store that holds the large contents and changes of the feed's views.
    pub(crate) fn store(&self) -> &RowStore {
        &self.directory.store
    }

    pub(crate) fn listing(&self) -> ViewListing {
        self.listing.borrow().clone()
    }

    /// Waits until the listing has reached `time`.
    pub(crate) async fn listed(&self, time: CommitTime) {
        self.watch().wait_for(|listing| listing.time >= time).await.expect("we hold the sender");
    }

    /// Returns a receiver that wakes when the listing advances, and at each [`Self::pulse`].
    pub(crate) fn watch(&self) -> watch::Receiver<ViewListing> {
        self.listing.subscribe()
    }

    /// Tells watchers that some views have advanced, with one notification for all of them.
    pub(crate) fn pulse(&self) {
        self.listing.send_modify(|_| ());
    }

    /// Advances the listing to `time`, unless it is already there. Without a `view_list`, the same views exist as
    /// before.
    pub(crate) fn list(&self, time: CommitTime, view_list: Option<ViewList>) {
        self.listing.send_if_modified(|listing| {
            if time <= listing.time {
                return false;
            }
            listing.time = time;
            if let Some(view_list) = view_list {
                listing.set_views(view_list, &self.directory);
            }
            true
        });
    }

    /// Empties the views that this feed's disk has refused or lost, and says whether there were any. Every
    /// [`FeedReceiver`] then asks for a new connection, over which those views are sent whole.
    pub(crate) fn refetch_refused(&self) -> bool {
        self.listing.send_if_modified(|listing| {
            let refused =
                Vec::from_iter(listing.views.values().filter(|view| view.is_lost_by_disk()).map(|view| view.id()));
            for &id in &refused {
                Arc::make_mut(&mut listing.views).insert(id, self.directory.view(id));
                Arc::make_mut(&mut listing.refetched).insert(id);
                listing.refetches += 1;
            }
            !refused.is_empty()
        })
    }

    /// Whether some view has ended because the disk did not return its rows.
    pub(crate) fn has_lost_rows(&self) -> bool {
        self.listing().views.values().any(|view| view.complete().is_none() && view.ending() == Some(rows_lost()))
    }

    /// The views that have failed in this feed, or that the disk refused and has yet to take, each with the reason.
    ///
    /// A view about which the replicas disagree is left out, since no other mirror of them could serve it either.
    pub(crate) fn missing_views(&self) -> Vec<(ViewId, String)> {
        let ViewListing { views, refetched, .. } = self.listing();
        let reason = |view: &ViewFeed| match view.failure() {
            Some(failure) => Some(failure.message),
            None => (refetched.contains(&view.id()) && view.is_backfilling()).then(|| RowStore::NO_ROOM.into()),
        };
        let without_content = views.values().filter(|view| view.complete().is_none() && !view.is_disputed());
        without_content.filter_map(|view| Some((view.id(), reason(view)?))).collect()
    }
}

impl ViewListing {
    /// Ends the views that are missing from `view_list` or suspended in it, and adds those that are new.
    fn set_views(&mut self, view_list: ViewList, directory: &ViewDirectory) {
        self.views.values().filter(|view| !view_list.contains_key(&view.id())).for_each(|view| view.retire(dropped()));
        let listed = view_list.into_iter().map(|(id, suspension)| {
            let view = self.views.get(&id).cloned().unwrap_or_else(|| directory.view(id));
            suspension.into_iter().for_each(|reason| view.end(reason));
            (id, view)
        });
        self.views = Arc::new(listed.collect());
    }
}

/// Compacts the directory's views periodically. Each pass runs on a new thread, so that summing a large view delays no
/// tick, and no thread is kept between passes.
async fn keep_compacting(directory: Weak<ViewDirectory>, pin_allowance_bytes: usize) {
    let mut heavy_pass = JoinSet::new();
    while let Some(views) = directory.upgrade().map(|directory| directory.views()) {
        if !views.is_empty() {
            let heavy = blocking(move || compact(views, pin_allowance_bytes)).await;
            heavy_pass.try_join_next();
            if heavy_pass.is_empty() && !heavy.is_empty() {
                let rebase = |view: Arc<ViewFeed>| view.due_rebase().into_iter().for_each(|it| view.rebase(it));
                heavy_pass.spawn(blocking(move || heavy.into_iter().for_each(rebase)));
            }
        }
        tokio::time::sleep(COMPACT_EVERY).await;
    }
}

/// Rebases and trims `views`. It returns those that are too heavy to rebase while the others wait.
fn compact(views: Vec<Arc<ViewFeed>>, mut pin_allowance_bytes: usize) -> Vec<Arc<ViewFeed>> {
    let mut heavy = views.clone();
    heavy.retain(|view| {
        let mut due = view.due_rebase();
        due.take_if(|content| content.weight() <= HEAVY_WEIGHT).into_iter().for_each(|content| view.rebase(content));
        view.stop_if_it_fails(|| view.trim(&mut pin_allowance_bytes));
        due.is_some()
    });
    spill_oldest_updates(&views);
    let budget = views.first().map(|view| view.store.memory()).filter(|it| it.resident_bytes() > it.budget_bytes());
    if let Some(bytes) = budget.map(|it| it.budget_bytes()).filter(|&bytes| bytes >= MIN_ENFORCED_BUDGET_BYTES) {
        stop_largest_histories(&views, bytes / UNSPILLABLE_BUDGET_FRACTION);
    }
    heavy
}

/// Keeps in memory only as many of the latest updates of `views` as fit in their share of the budget.
fn spill_oldest_updates(views: &[Arc<ViewFeed>]) {
    let Some(any) = views.first() else { return };
    let mut updates = Vec::from_iter(views.iter().flat_map(|view| view.spillable_updates()));
    updates.sort_unstable_by_key(|&(time, _)| Reverse(time));
    let share_bytes = update_share_bytes(any.store.memory());
    let mut kept_bytes = 0;
    let first_too_many = updates.into_iter().find(|&(_, bytes)| {
        kept_bytes += bytes;
        kept_bytes > share_bytes
    });
    if let Some((time, _)) = first_too_many {
        views.iter().for_each(|view| view.spill_through(time));
    }
    if are_too_many_to_stay_loose(views.iter().map(|view| view.loose_updates()).sum(), any.store.memory()) {
        views.iter().for_each(|view| view.bundle());
    }
}

/// The memory that the latest updates may take. A full process keeps only what subscribers who keep up have yet to read.
fn update_share_bytes(memory: &MemoryBudget) -> usize {
    let share_bytes = memory.budget_bytes() / UPDATE_BUDGET_FRACTION;
    if memory.fits(2 * share_bytes) { share_bytes } else { share_bytes / 8 }
}

/// Whether the histories of a process that have this many loose `updates` in all should be bundled.
pub(crate) fn are_too_many_to_stay_loose(updates: usize, memory: &MemoryBudget) -> bool {
    updates > update_share_bytes(memory) / LOOSE_UPDATE_BYTES
}

/// Stops as few of `views` as leaves at most `limit_bytes` of updates that cannot go to disk.
fn stop_largest_histories(views: &[Arc<ViewFeed>], limit_bytes: usize) {
    let bytes = |view: &ViewFeed| view.with_history(CommitTime(u64::MAX), History::unspillable_bytes).unwrap_or(0);
    let mut sizes = Vec::from_iter(views.iter().map(|view| (bytes(view), view)));
    sizes.sort_by_key(|&(bytes, view)| (bytes, view.id()));
    let mut kept_bytes = 0;
    for (bytes, view) in sizes {
        kept_bytes += bytes;
        if kept_bytes > limit_bytes {
            view.fail("its last minute of changes is among the largest, and those of all views have filled --memory");
        }
    }
}

fn dropped() -> Error {
    Error::new(Code::UndefinedTable, "the view has been dropped")
}

#[cfg(test)]
mod large_tests;
#[cfg(test)]
pub(crate) mod tests;
