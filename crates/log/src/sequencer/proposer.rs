//! Decides when the next tick is due and what is in it. No socket, disk or clock in here.
//!
//! Invariant: a proposal changes nothing. State moves only when a tick is read back from the log, whoever wrote it. So
//! a lost swap, an append in doubt and a leader that wakes from a pause all need no handling: each is a proposal that
//! may turn up as a tick, and is right if it does, since it can only stand directly after the ticks it was decided on.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::CommitTime;
use tokio::time::Instant;

use super::ledger::Ledger;
use super::pace::{Budget, Pace};
use super::receipts::Receipts;
use super::traffic::Traffic;
use crate::archive::{Candidate, Grant, Offer, Outlook};
use crate::entry::{Admission, Entry, PassedOver, Stamp};
use crate::link::Message;
use crate::segment::{Cargo, Header, Notice};
use crate::{BlobName, Bookmark};

/// The usual time between ticks. Each costs a replica something however few rows it has: see `journal/tick-length.md`.
pub const TICK: Duration = Duration::from_millis(50);
/// After so many empty ticks they come less often, but still ten times a second. Whatever comes next doesn't wait longer.
const IDLE_AFTER_TICKS: u32 = 40;
const IDLE_TICK: Duration = Duration::from_millis(95);
/// A change to the catalog needn't wait its turn, or a client that creates views one by one would make 40 a second. Nor
/// need the end of a claim, which others wait for.
const PROMPT: Duration = Duration::from_millis(2);
/// A standby steps in when a tick is this late, plus a little for each rank so that two seldom race.
const OVERDUE: Duration = Duration::from_millis(60);
const OVERDUE_A_RANK: Duration = Duration::from_millis(20);
/// It also steps in when the leader has left a live segment waiting for this much over a tick, and so may be unable to
/// hear of it.
const OVERLOOKED: Duration = Duration::from_millis(350);
/// Notices beyond these are dropped. Their writers repeat them.
const MAX_WAITING: usize = 4096;

pub(super) struct Proposer {
    id: u64,
    rank: u32,
    tick: Duration,
    ledger: Ledger,
    pace: Pace,
    /// In the order that they came.
    waiting: Vec<Notice>,
    /// A finished fold, waiting to be published.
    offer: Option<Offer>,
    candidate: Candidate,
    /// Whether the last tick was ours.
    leading: bool,
    /// When we last proposed a tick, or saw another's.
    quiet_since: Instant,
    /// Since the last that admitted anything.
    empty_ticks: u32,
    /// Whether we have proposed the next tick already.
    proposed: bool,
    /// The first live segment that the leader's ticks have passed by, and when one first did.
    overlooked: Option<(BlobName, Instant)>,
}

impl Proposer {
    pub(super) fn new(id: u64, rank: u32, tick: Duration, ledger: Ledger, now: Instant) -> Self {
        let (pace, (waiting, offer, overlooked)) = (Pace::new(now), Default::default());
        Self {
            id,
            rank,
            tick,
            ledger,
            pace,
            waiting,
            offer,
            candidate: Candidate::new(id),
            leading: false,
            quiet_since: now,
            empty_ticks: 0,
            proposed: false,
            overlooked,
        }
    }

    pub(super) fn hear(&mut self, message: Message, now: Instant) {
        match message {
            Message::Progress(report) => self.pace.hear(report, now),
            Message::Written(notice) => {
                let name = &notice.segment;
                let is_news = self.header(name).is_none() && !self.ledger.memory.admitted.contains_key(name);
                if is_news && self.waiting.len() < MAX_WAITING {
                    self.waiting.push(notice);
                }
            }
        }
    }

    /// Takes a finished fold, for a tick to publish.
    pub(super) fn offer(&mut self, offer: Offer) {
        self.offer = Some(offer);
    }

    /// The lease under which this sequencer may fold, if it holds one.
    pub(super) fn grant(&self) -> Option<Grant> {
        let Ledger { fold_lease, archive, .. } = &self.ledger;
        self.candidate.holds(*fold_lease).then_some(Grant { epoch: fold_lease.epoch, generation: archive.generation })
    }

    /// Gives up the lease of this `epoch`, under which a fold has failed.
    pub(super) fn release_lease(&mut self, epoch: u64) {
        self.candidate.release(epoch);
    }

    /// The offer, if it was written under the present lease and builds on the last fold that was published.
    fn publishable(&self) -> Option<&Offer> {
        let Ledger { fold_lease, archive, .. } = &self.ledger;
        let offer = self.offer.as_ref().filter(|offer| offer.epoch == fold_lease.epoch);
        offer.filter(|offer| offer.archive.generation == archive.generation + 1)
    }

    /// When to call [`propose`](Self::propose), if nothing happens first.
    pub(super) fn due(&self, now: Instant) -> Instant {
        let position = &self.ledger.position;
        let is_overlooked = self.overlooked.as_ref().is_some_and(|(_, since)| now - *since >= self.tick + OVERLOOKED);
        let is_urgent = |Notice { header, .. }: &Notice| {
            let traffic = &self.ledger.traffic;
            let is_change = header.change().is_some() && !traffic.holds_back(header, position.time.next());
            is_change || traffic.is_awaited(header, position.time.next())
        };
        let longest = if self.empty_ticks >= IDLE_AFTER_TICKS { self.tick.max(IDLE_TICK) } else { self.tick };
        let wait = if is_overlooked && !self.proposed {
            PROMPT
        } else if !self.leading && !self.proposed && self.publishable().is_some() {
            // Only this sequencer knows of its fold, so it takes the lead to publish it.
            PROMPT
        } else if !self.leading {
            longest + OVERDUE + OVERDUE_A_RANK * self.rank
        } else if !self.proposed
            && (self.ledger.unfinished.is_some() || self.admissible(position.time.next()).any(is_urgent))
        {
            PROMPT
        } else if self.waiting.is_empty() {
            longest
        } else {
            self.tick
        };
        self.quiet_since + wait + self.pace.respite()
    }

    /// The next tick, unless nobody can say what time it is.
    pub(super) fn propose(&mut self, clock: Option<CommitTime>, now: Instant) -> Option<Entry> {
        (self.quiet_since, self.proposed) = (now, true);
        let Ledger { position, archive, fold_lease, .. } = &self.ledger;
        if let Some(unfinished) = &self.ledger.unfinished {
            return Some(self.finish(unfinished));
        }
        let time = clock?.max(position.time.next());

        let budget = self.pace.budget(position.next, now);
        let throttled = budget.live_weight == 0;
        // A change whose guard is broken goes with the rows, where it is passed over, so that its writer is told.
        let mut traffic = self.ledger.traffic.clone();
        let goes_with_rows =
            |header: &Header| header.change().is_none() || traffic.is_outdated(header, &position.catalog);
        let mut rows: Vec<&Notice> = self.admissible(time).filter(|notice| goes_with_rows(&notice.header)).collect();
        rows.sort_by_key(|notice| precedence(&notice.header));

        let mut bookmarks = Vec::new();
        Some(Entry {
            index: position.next,
            time,
            author: self.id,
            admitted: self.admit(&rows, time, budget, &mut traffic, &mut bookmarks),
            bookmarks,
            change: self.choose_change(time, &traffic),
            throttled,
            archive: self.publishable().map_or(archive, |offer| &offer.archive).clone(),
            fold_lease: self.candidate.propose(*fold_lease, time),
        })
    }

    /// The tick that admits the rows of a transaction whose definitions the last tick made. Its time is the next
    /// millisecond whatever the clock says, so that the rows are still in time after an outage of any length.
    fn finish(&self, unfinished: &Notice) -> Entry {
        let position = &self.ledger.position;
        Entry {
            index: position.next,
            time: position.time.next(),
            author: self.id,
            admitted: vec![Admission { segment: unfinished.segment.clone(), first_order: 0, passed_over: Vec::new() }],
            bookmarks: Vec::new(),
            change: None,
            throttled: false,
            archive: self.ledger.archive.clone(),
            fold_lease: self.ledger.fold_lease,
        }
    }

    /// Takes in a tick that was read from the log. `headers` has one for each of its segments.
    pub(super) fn apply(&mut self, entry: &Entry, headers: &[Arc<Header>], now: Instant) {
        let is_published = entry.archive.generation > self.ledger.archive.generation;
        self.candidate.observe(self.ledger.fold_lease, entry.fold_lease, is_published);
        self.ledger.apply(entry, headers);
        self.pace.record(entry, headers, now);
        self.empty_ticks = if headers.is_empty() { self.empty_ticks.saturating_add(1) } else { 0 };
        let admitted = &self.ledger.memory.admitted;
        self.waiting.retain(|notice| entry.time < notice.header.admit_by() && !admitted.contains_key(&notice.segment));
        (self.leading, self.proposed) = (entry.author == self.id, false);
        if !self.leading {
            self.quiet_since = now;
        }
        let may_wait = |header: &Header| header.is_backlog() || self.ledger.traffic.holds_back(header, entry.time);
        let first_live = self.admissible(entry.time.next()).find(|notice| !may_wait(&notice.header));
        let segment = first_live.filter(|_| !self.leading && !entry.throttled).map(|notice| notice.segment.clone());
        let earlier = self.overlooked.take();
        self.overlooked =
            segment.map(|segment| earlier.filter(|(known, _)| *known == segment).unwrap_or((segment, now)));
    }

    /// A waiting segment's header, which saves fetching it.
    pub(super) fn header(&self, segment: &BlobName) -> Option<&Arc<Header>> {
        self.waiting.iter().find(|notice| notice.segment == *segment).map(|notice| &notice.header)
    }

    pub(super) fn is_leading(&self) -> bool {
        self.leading
    }

    pub(super) fn outlook(&self, now: Instant) -> Outlook {
        Outlook {
            head: self.ledger.position.clone(),
            pinned_from: self.pace.pinned_from(now),
            shards: self.pace.shards(),
        }
    }

    fn admissible(&self, time: CommitTime) -> impl Iterator<Item = &Notice> {
        self.waiting.iter().filter(move |notice| notice.header.is_admissible(time, &self.ledger.position.catalog))
    }

    /// Numbers the segments' batches, and passes over those that repeat an earlier one, even from this very tick.
    /// Those cost nothing of the budget, so a client that resends a backlog delays no other.
    fn admit(
        &self,
        notices: &[&Notice],
        time: CommitTime,
        mut budget: Budget,
        traffic: &mut Traffic,
        placed: &mut Vec<Arc<Bookmark>>,
    ) -> Vec<Admission> {
        let mut this_tick = Receipts::default();
        let mut next_order = 0;
        let admit = |&Notice { segment, header }: &&Notice| {
            let left = budget.left_for(header);
            if traffic.holds_back(header, time) || *left == 0 && !traffic.is_awaited(header, time) {
                return None;
            }
            let (first_order, judged_at, mut passed_over) = (next_order, header.judged_at, Vec::new());
            for (place, batch) in (0..).zip(header.batches()) {
                next_order += 1;
                match &batch.bookmark {
                    Some(bookmark) if self.is_next(bookmark, placed) => placed.push(bookmark.clone()),
                    Some(_) => passed_over.push((place, PassedOver::Overtaken)),
                    None => {}
                }
                let Some(origin) = &batch.origin else { continue };
                let stamp = Stamp { time, order: first_order + place, judged_at };
                let objection = |receipts: &Receipts| receipts.objection(origin, stamp);
                match objection(&this_tick).or_else(|| objection(&self.ledger.memory.receipts)) {
                    Some(reason) => passed_over.push((place, reason)),
                    None => this_tick.record(batch, stamp, Duration::ZERO),
                }
            }
            let is_outdated = traffic.is_outdated(header, &self.ledger.position.catalog);
            passed_over.extend(is_outdated.then_some((0, PassedOver::Outdated)));
            traffic.record(header, !is_outdated, time);
            let admission = Admission { segment: segment.clone(), first_order, passed_over };
            *left = left.saturating_sub(header.applied_weight(&admission));
            Some(admission)
        };
        notices.iter().filter_map(admit).collect()
    }

    /// `placed` are those that this tick has taken already.
    fn is_next(&self, bookmark: &Bookmark, placed: &[Arc<Bookmark>]) -> bool {
        let position = &self.ledger.position;
        position.bookmarks.would_take(bookmark, &position.catalog) && placed.iter().all(|other| other.id != bookmark.id)
    }

    /// Never throttled, since dropping a view may be the very cure.
    ///
    /// A change that comes with rows is chosen only if the next tick can admit those, given the `traffic` after this
    /// tick's own rows.
    fn choose_change(&self, time: CommitTime, traffic: &Traffic) -> Option<BlobName> {
        let catalog = &self.ledger.position.catalog;
        let rows_can_follow = |header: &Header| {
            time < header.admit_by() && !traffic.holds_back(header, time) && !traffic.is_outdated(header, catalog)
        };
        let is_ready = |header: &Header| header.change().is_some() && (!header.is_mixed() || rows_can_follow(header));
        self.admissible(time).find(|notice| is_ready(&notice.header)).map(|notice| notice.segment.clone())
    }
}

/// Guarded rows go before those that would outdate them. A claim goes last, so that all that the one before it held back
/// gets in between the two.
fn precedence(header: &Header) -> u8 {
    match &header.cargo {
        Cargo::Guarded { guard, .. } | Cargo::Mixed { guard, .. } => guard.ends.is_none().into(),
        Cargo::Batches { backlog, .. } => 2 + u8::from(*backlog),
        Cargo::Claim(_) | Cargo::Change(_) => 4,
    }
}
