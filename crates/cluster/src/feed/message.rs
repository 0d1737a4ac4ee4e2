//! The messages that copy one feed into another, as from a replica to a gateway.
//!
//! The sender keeps no queue, only the time up to which it has sent each view. A slow follower gets larger steps, and
//! one that has fallen behind a view's history gets the whole view again. The runs of a large view go a part at a
//! time, beside the deltas of the other views.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, ViewId};
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::transfer::{IncomingRuns, OutgoingDelta, RunPart, UnreadPart};
use super::{Feed, ViewDelta, ViewFeed, ViewList, ViewListing};
use crate::threads::blocking_if;

const FORMAT: Format = Format::tagged("feed message");
/// A message takes no more views once it has this size, so that a new follower does not monopolize the sender.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// A message takes no more parts of runs once they have this size. Other views wait while it is sent, which takes 8 ms
/// at 1 Gbit/s.
const MAX_PARTS_BYTES: usize = 1 << 20;

/// The time at which each view is complete in a feed.
pub(crate) type Positions = HashMap<ViewId, CommitTime>;

/// One step of a feed: the changes to its list of views, and a delta for each view that has advanced.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FeedMessage {
    /// The tick as of which the sender's list of views is current.
    pub(crate) listed: CommitTime,
    /// The list of views, if it has changed since the last message.
    view_list: Option<ViewList>,
    /// Parts of the runs of deltas that are in this message or a later one.
    parts: Vec<RunPart>,
    delta: Vec<(ViewId, ViewDelta)>,
}

/// Applies the messages of one connection to a feed.
pub(crate) struct FeedReceiver {
    feed: Feed,
    incoming: HashMap<ViewId, IncomingRuns>,
    /// The feed's count of refetches when the connection was opened.
    refetches: u64,
}

/// The sender's record of what one follower of its feed has been sent.
pub(crate) struct Follower {
    listing: watch::Receiver<ViewListing>,
    known: Positions,
    views_sent: Option<Arc<BTreeMap<ViewId, Arc<ViewFeed>>>>,
    /// The view at which the next message begins, so that views take turns when not all fit in one message.
    resume_at: ViewId,
    /// The deltas whose runs are being sent, in the order of their turns. A view has at most one.
    outgoing: VecDeque<OutgoingDelta>,
    has_caught_up: bool,
}

impl FeedMessage {
    /// Whether the message has parts of runs, so that applying it may write to disk.
    pub(crate) fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    pub(crate) async fn encode(self) -> Bytes {
        let bytes: usize = self.delta.iter().map(|(_, delta)| delta.bytes()).sum();
        blocking_if(bytes > MAX_MESSAGE_BYTES || self.has_parts(), move || FORMAT.encode(&self)).await
    }

    pub(crate) async fn decode(encoded: Vec<u8>) -> Result<Self, FormatError> {
        blocking_if(encoded.len() > MAX_MESSAGE_BYTES, move || FORMAT.decode(&encoded)).await
    }
}

impl Follower {
    pub(crate) fn new(feed: &Feed, known: Positions) -> Self {
        let mut listing = feed.watch();
        listing.mark_changed();
        Self { listing, known, views_sent: None, resume_at: ViewId(0), outgoing: VecDeque::new(), has_caught_up: false }
    }

    /// Waits for the feed to advance, and returns the next message. Returns `None` once the feed has been dropped,
    /// or if a run cannot be read.
    pub(crate) async fn next(&mut self) -> Option<FeedMessage> {
        self.listing.changed().await.ok()?;
        let ViewListing { time, views, .. } = self.listing.borrow_and_update().clone();
        let view_list = self.views_sent.as_ref().is_none_or(|told| !Arc::ptr_eq(told, &views)).then(|| {
            self.known.retain(|id, known| views.contains_key(id) || *known > time);
            // A view that has failed in this feed alone is not passed on as ended: the other replica may still serve it.
            let suspension = |view: &ViewFeed| view.ending().filter(|ending| ending.code == Code::ViewSuspended);
            views.iter().map(|(&id, view)| (id, suspension(view))).collect()
        });
        self.outgoing.retain(|outgoing| views.contains_key(&outgoing.view.id()));
        let (mut delta, has_more) = self.gather(&views);
        let parts = self.take_parts(&mut delta);
        // If anything was left out, the next call must not wait for the feed to advance.
        let has_more = has_more || !self.outgoing.is_empty();
        if has_more || !parts.is_empty() {
            self.listing.mark_changed();
        }
        self.has_caught_up |= !has_more;
        self.views_sent = Some(views);
        let parts =
            blocking_if(!parts.is_empty(), || parts.into_iter().map(UnreadPart::read).collect::<Option<_>>()).await?;
        Some(FeedMessage { listed: time, view_list, parts, delta })
    }

    /// Whether the follower has at some point been sent everything. Until then, some of its views are missing or stale.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Collects a delta for each view that the follower lacks, until the message is full, and says whether any
    /// view has more. A delta that has runs is queued instead.
    fn gather(&mut self, views: &BTreeMap<ViewId, Arc<ViewFeed>>) -> (Vec<(ViewId, ViewDelta)>, bool) {
        let mut gathered = Vec::new();
        let mut bytes = 0;
        let mut has_more = false;
        for (&id, view) in views.range(self.resume_at..).chain(views.range(..self.resume_at)) {
            if bytes >= MAX_MESSAGE_BYTES {
                self.resume_at = id;
                has_more = true;
                break;
            }
            if self.outgoing.iter().any(|outgoing| outgoing.view.id() == id) {
                continue;
            }
            let complete = view.complete();
            let Some(delta) = view.delta(self.known.get(&id).copied()) else { continue };
            has_more |= Some(delta.through()) < complete;
            self.known.insert(id, delta.through());
            bytes += delta.bytes();
            if delta.runs().next().is_some() {
                self.outgoing.push_back(OutgoingDelta::new(view, delta));
            } else {
                gathered.push((id, delta));
            }
        }
        (gathered, has_more)
    }

    /// Takes a part of each queued delta in turn, until the message is full. A delta whose last part is taken is added
    /// to `deltas`.
    fn take_parts(&mut self, deltas: &mut Vec<(ViewId, ViewDelta)>) -> Vec<UnreadPart> {
        let mut parts = Vec::new();
        let mut bytes = 0;
        while bytes < MAX_PARTS_BYTES
            && let Some(mut outgoing) = self.outgoing.pop_front()
        {
            let (part, part_bytes) = outgoing.take_part();
            parts.push(part);
            bytes += part_bytes;
            if outgoing.is_ready() {
                deltas.push((outgoing.view.id(), outgoing.delta));
            } else {
                self.outgoing.push_back(outgoing);
            }
        }
        parts
    }
}

impl Feed {
    pub(crate) fn positions(&self) -> Positions {
        self.listing().views.iter().filter_map(|(&id, view)| Some((id, view.complete()?))).collect()
    }
}

impl FeedReceiver {
    /// This must be called before the feed's positions are taken for the sender.
    pub(crate) fn new(feed: Feed) -> Self {
        Self { refetches: feed.listing().refetches, feed, incoming: HashMap::new() }
    }

    /// Whether the sender believes that the feed has a view which has since been emptied. Its messages are then ignored.
    pub(crate) fn is_outdated(&self) -> bool {
        self.feed.listing().refetches != self.refetches
    }

    /// Applies the connection's next message, ignoring whatever the feed already has.
    pub(crate) fn apply(&mut self, message: FeedMessage) {
        self.feed.list(message.listed, message.view_list);
        // A replica that trails the other may still send parts and deltas for a view that has been dropped.
        let ViewListing { views, refetches, .. } = self.feed.listing();
        if refetches != self.refetches {
            return;
        }
        self.incoming.retain(|id, _| views.get(id).is_some_and(|view| view.ending().is_none()));

        // Once a view has no need of a delta's runs, it never has again, so they can be dropped halfway.
        let needs = |view: &ViewFeed, through| view.complete() < Some(through) && view.ending().is_none();
        for part in message.parts {
            match views.get(&part.view).filter(|view| needs(view, part.through)) {
                Some(view) => {
                    let incoming = self.incoming.entry(part.view).or_default();
                    view.stop_if_it_fails(|| incoming.add(self.feed.store(), part));
                }
                None => drop(self.incoming.remove(&part.view)),
            }
        }
        for (id, delta) in message.delta {
            let runs = self.incoming.remove(&id).unwrap_or_default().finished;
            let Some(view) = views.get(&id) else { continue };
            // A delta that brings nothing new is applied without its runs, since only its checksum is looked at.
            if needs(view, delta.through()) {
                view.stop_if_it_fails(|| delta.attach_runs(runs));
            }
            view.apply(delta);
        }
    }
}
