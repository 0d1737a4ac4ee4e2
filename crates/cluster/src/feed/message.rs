//! The messages that copy one feed into another, as from a replica to a gateway.
//!
//! The sender keeps no queue, only the time up to which it has sent each view. A slow follower gets larger steps, and
//! one that has fallen behind a view's history gets the whole view again.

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
/// A message takes no more views once it has this size, so that a new follower does not monopolize the sender.
const MAX_MESSAGE_BYTES: usize = 2 << 20;

/// The time at which each view is complete in a feed.
pub(crate) type Positions = HashMap<ViewId, CommitTime>;

/// One step of a feed: the changes to its list of views, and a delta for each view that has advanced.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FeedMessage {
    /// The tick as of which the sender's list of views is current.
    pub(crate) listed: CommitTime,
    /// The list of views, if it has changed since the last message.
    view_list: Option<ViewList>,
    delta: Vec<(ViewId, ViewDelta)>,
}

/// The sender's record of what one follower of its feed has been sent.
pub(crate) struct Follower {
    listing: watch::Receiver<ViewListing>,
    known: Positions,
    views_sent: Option<Arc<BTreeMap<ViewId, Arc<ViewFeed>>>>,
    /// The view at which the next message begins, so that views take turns when not all fit in one message.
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

    /// Waits for the feed to advance, and returns the next message. Returns `None` once the feed has been dropped.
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

    /// Whether the follower has at some point been sent everything. Until then, some of its views are missing or stale.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Collects a delta for each view that the follower lacks, until the message is full.
    fn gather(&mut self, views: &BTreeMap<ViewId, Arc<ViewFeed>>) -> Vec<(ViewId, ViewDelta)> {
        let mut gathered = Vec::new();
        let mut bytes = 0;
        let mut has_more = false;
        for (&id, view) in views.range(self.resume_at..).chain(views.range(..self.resume_at)) {
            if bytes >= MAX_MESSAGE_BYTES {
                self.resume_at = id;
                has_more = true;
                break;
            }
            let complete = view.complete();
            let Some(delta) = view.delta(self.known.get(&id).copied()) else { continue };
            has_more |= Some(delta.through()) < complete;
            self.known.insert(id, delta.through());
            bytes += delta.bytes();
            gathered.push((id, delta));
        }
        // If anything was left out, the next call must not wait for the feed to advance.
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

    /// Applies a message from another feed, ignoring whatever this feed already has.
    pub(crate) fn apply(&self, message: FeedMessage) {
        self.list(message.listed, message.view_list);
        let views = self.listing().views;
        for (id, delta) in message.delta {
            // A replica that trails the other may still send deltas for a view that has been dropped.
            if let Some(view) = views.get(&id) {
                view.apply(delta);
            }
        }
    }
}
