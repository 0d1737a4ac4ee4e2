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

use super::{Feed, Listing, News, Roster, ViewFeed};
use crate::threads::blocking_if;

const FORMAT: Format = Format::new("bulletin", 3);
/// A bulletin stops growing at this size, so that a newcomer's first few don't hog the sender.
const BULLETIN_BYTES: usize = 2 << 20;

/// The time at which each view is complete in a feed.
pub(crate) type Positions = HashMap<ViewId, CommitTime>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    pub(crate) listed: CommitTime,
    /// Only if it has changed since the last bulletin.
    roster: Option<Roster>,
    news: Vec<(ViewId, News)>,
}

/// The sender's record of one who follows its feed.
pub(crate) struct Follower {
    listing: watch::Receiver<Listing>,
    known: Positions,
    roster_told: Option<Arc<BTreeMap<ViewId, Arc<ViewFeed>>>>,
    /// Where the next bulletin begins, so that views take turns when not all fit.
    resume_at: ViewId,
    has_drawn_level: bool,
}

impl Bulletin {
    pub(crate) async fn encode(self) -> Bytes {
        let bytes: usize = self.news.iter().map(|(_, news)| news.bytes()).sum();
        blocking_if(bytes > BULLETIN_BYTES, move || FORMAT.encode(&self)).await
    }

    pub(crate) async fn decode(encoded: Vec<u8>) -> Result<Self, FormatError> {
        blocking_if(encoded.len() > BULLETIN_BYTES, move || FORMAT.decode(&encoded)).await
    }
}

impl Follower {
    pub(crate) fn new(feed: &Feed, known: Positions) -> Self {
        let mut listing = feed.watch();
        listing.mark_changed();
        Self { listing, known, roster_told: None, resume_at: ViewId(0), has_drawn_level: false }
    }

    /// Waits for the feed to move. `None` once it is gone.
    pub(crate) async fn next(&mut self) -> Option<Bulletin> {
        self.listing.changed().await.ok()?;
        let Listing { time, views } = self.listing.borrow_and_update().clone();
        let roster = self.roster_told.as_ref().is_none_or(|told| !Arc::ptr_eq(told, &views)).then(|| {
            self.known.retain(|id, known| views.contains_key(id) || *known > time);
            // A view that has failed in this feed alone is not passed on as ended: the other replica may still serve it.
            let suspension = |view: &ViewFeed| view.ending().filter(|ending| ending.code == Code::ViewSuspended);
            views.iter().map(|(&id, view)| (id, suspension(view))).collect()
        });
        let news = self.gather(&views);
        self.roster_told = Some(views);
        Some(Bulletin { listed: time, roster, news })
    }

    /// Whether it has once been told all that there was. Until then, some of its views are missing or old.
    pub(crate) fn has_drawn_level(&self) -> bool {
        self.has_drawn_level
    }

    fn gather(&mut self, views: &BTreeMap<ViewId, Arc<ViewFeed>>) -> Vec<(ViewId, News)> {
        let (mut gathered, mut bytes, mut has_more) = (Vec::new(), 0, false);
        for (&id, view) in views.range(self.resume_at..).chain(views.range(..self.resume_at)) {
            if bytes >= BULLETIN_BYTES {
                (self.resume_at, has_more) = (id, true);
                break;
            }
            let complete = view.complete();
            let Some(news) = view.news(self.known.get(&id).copied()) else { continue };
            has_more |= Some(news.through()) < complete;
            self.known.insert(id, news.through());
            bytes += news.bytes();
            gathered.push((id, news));
        }
        if has_more {
            self.listing.mark_changed();
        }
        self.has_drawn_level |= !has_more;
        gathered
    }
}

impl Feed {
    pub(crate) fn positions(&self) -> Positions {
        self.listing().views.iter().filter_map(|(&id, view)| Some((id, view.complete()?))).collect()
    }

    pub(crate) fn hear(&self, bulletin: Bulletin) {
        self.list(bulletin.listed, bulletin.roster);
        let views = self.listing().views;
        for (id, news) in bulletin.news {
            // A twin that trails the other may still speak of a view that has been dropped.
            if let Some(view) = views.get(&id) {
                view.hear(news);
            }
        }
    }
}
