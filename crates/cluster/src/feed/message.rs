//! Copies one feed into another.
//!
//! The sender keeps no queue, only the time to which it has told of each view. A follower that is slow gets larger
//! steps, and one that has fallen out of a view's history gets the view afresh.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, ViewId};
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Feed, ViewDelta, ViewFeed, ViewList, ViewListing};
use crate::threads::blocking_if;

const FORMAT: Format = Format::new("feed message", 3);
/// A bulletin stops growing at this size, so that a newcomer's first few don't hog the sender.
const MAX_MESSAGE_BYTES: usize = 2 << 20;

/// The time at which each view is complete in a feed.
pub(crate) type Positions = HashMap<ViewId, CommitTime>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FeedMessage {
    pub(crate) listed: CommitTime,
    /// Only if it has changed since the last bulletin.
    view_list: Option<ViewList>,
    delta: Vec<(ViewId, ViewDelta)>,
}

/// The sender's record of one who follows its feed.
pub(crate) struct Follower {
    listing: watch::Receiver<ViewListing>,
    known: Positions,
    views_sent: Option<Arc<BTreeMap<ViewId, Arc<ViewFeed>>>>,
    /// Where the next bulletin begins, so that views take turns when not all fit.
    resume_at: ViewId,
    has_caught_up: bool,
}

impl FeedMessage {
    pub(crate) async fn encode(self) -> Bytes {
        let bytes: usize = self.delta.iter().map(|(_, delta)| delta.bytes()).sum();
        blocking_if(bytes > MAX_MESSAGE_BYTES, move || FORMAT.encode(&self)).await
    }

    pub(crate) async fn decode(encoded: Vec<u8>) -> Result<Self, FormatError> {
        blocking_if(encoded.len() > MAX_MESSAGE_BYTES, move || FORMAT.decode(&encoded)).await
    }
}

impl Follower {
    pub(crate) fn new(feed: &Feed, known: Positions) -> Self {
        let mut listing = feed.watch();
        listing.mark_changed();
        Self { listing, known, views_sent: None, resume_at: ViewId(0), has_caught_up: false }
    }

    /// Waits for the feed to move. `None` once it is gone.
    pub(crate) async fn next(&mut self) -> Option<FeedMessage> {
        self.listing.changed().await.ok()?;
        let ViewListing { time, views } = self.listing.borrow_and_update().clone();
        let view_list = self.views_sent.as_ref().is_none_or(|told| !Arc::ptr_eq(told, &views)).then(|| {
            self.known.retain(|id, known| views.contains_key(id) || *known > time);
            // A view that has failed in this feed alone is not passed on as ended: the other replica may still serve it.
            let suspension = |view: &ViewFeed| view.ending().filter(|ending| ending.code == Code::ViewSuspended);
            views.iter().map(|(&id, view)| (id, suspension(view))).collect()
        });
        let delta = self.gather(&views);
        self.views_sent = Some(views);
        Some(FeedMessage { listed: time, view_list, delta })
    }

    /// Whether it has once been told all that there was. Until then, some of its views are missing or old.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    fn gather(&mut self, views: &BTreeMap<ViewId, Arc<ViewFeed>>) -> Vec<(ViewId, ViewDelta)> {
        let (mut gathered, mut bytes, mut has_more) = (Vec::new(), 0, false);
        for (&id, view) in views.range(self.resume_at..).chain(views.range(..self.resume_at)) {
            if bytes >= MAX_MESSAGE_BYTES {
                (self.resume_at, has_more) = (id, true);
                break;
            }
            let complete = view.complete();
            let Some(delta) = view.delta(self.known.get(&id).copied()) else { continue };
            has_more |= Some(delta.through()) < complete;
            self.known.insert(id, delta.through());
            bytes += delta.bytes();
            gathered.push((id, delta));
        }
        if has_more {
            self.listing.mark_changed();
        }
        self.has_caught_up |= !has_more;
        gathered
    }
}

impl Feed {
    pub(crate) fn positions(&self) -> Positions {
        self.listing().views.iter().filter_map(|(&id, view)| Some((id, view.complete()?))).collect()
    }

    pub(crate) fn apply(&self, message: FeedMessage) {
        self.list(message.listed, message.view_list);
        let views = self.listing().views;
        for (id, delta) in message.delta {
            // A twin that trails the other may still speak of a view that has been dropped.
            if let Some(view) = views.get(&id) {
                view.apply(delta);
            }
        }
    }
}
