//! Follows each request from its arrival to its answer. No socket, disk or clock in here.
//!
//! Invariant: a request is in at most one segment that a tick could still admit. It goes into another only once the log
//! itself shows that the first never will be, so our own retries apply nothing twice, with or without a producer.
//!
//! ```text
//! arrives ─▶ queued ─▶ being written ─▶ announced ─▶ admitted by a tick ─▶ answered
//!              ▲                            │
//!              └───── too old to admit ─────┘
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error, Result};
use tokio::time::Instant;

use super::request::{Draft, Lane, Request};
use crate::Position;
use crate::entry::{Entry, PassedOver, Stamp};
use crate::segment::Notice;

/// Live segments start at least this far apart. Each costs its stores two syncs, however small it is.
const GATHER_FOR: Duration = Duration::from_millis(12);
const SEGMENT_ROWS: usize = 200_000;
const WRITES_A_LANE: usize = 4;
const REPEAT_NOTICE_AFTER: Duration = Duration::from_millis(70);
/// What the requests that await an answer may hold. Backlogs leave a quarter of it to live rows.
const MAX_HELD_BYTES: usize = 384 << 20;
/// New rows are refused at once while others have been throttled for this long.
const SHED_AFTER: Duration = Duration::from_secs(1);
/// A request is refused when this many of its segments have gone unadmitted.
const MAX_ATTEMPTS: u32 = 3;
const LANES: [Lane; 3] = [Lane::Live, Lane::Backlog, Lane::Catalog];

/// `C` is how a caller is answered.
pub(super) struct Desk<C> {
    position: Position,
    throttled: bool,
    /// By lane.
    queues: [VecDeque<Ticket<C>>; 3],
    /// By the number of their draft.
    flights: BTreeMap<u64, Flight<C>>,
    drafts: u64,
    gather_until: Instant,
    held_bytes: usize,
    effects: Vec<Effect<C>>,
}

pub(super) enum Event<C> {
    Arrived(Arc<Request>, C),
    /// The time that [`Desk::due`] gave has come.
    Due,
    /// A draft is durable, or else will never be announced.
    Written(u64, Result<Notice>),
    /// A tick, and the position after it. None may be left out.
    Tick(Entry, Position),
    /// Ticks have stopped, or some will be left out, so what became of the segments can't be known.
    LostTrack,
    /// Ticks go on from here.
    Resumed(Position),
}

pub(super) enum Effect<C> {
    Write(Draft),
    Announce(Notice),
    Answer(C, Result<Outcome>),
}

pub(super) enum Outcome {
    /// The position is that after the tick which said so.
    Applied { stamp: Stamp, duplicate: bool, position: Position },
    /// The catalog is no longer at the version that a change was bound against.
    Outdated,
}

struct Ticket<C> {
    request: Arc<Request>,
    caller: C,
    attempts: u32,
}

/// A segment whose fate is not yet known.
struct Flight<C> {
    lane: Lane,
    judged_at: CommitTime,
    tickets: Vec<Ticket<C>>,
    /// Once it is durable: its notice, and when that was last sent.
    announced: Option<(Notice, Instant)>,
}

impl<C> Desk<C> {
    pub(super) fn new(position: Position, now: Instant) -> Self {
        Self {
            position,
            throttled: false,
            queues: Default::default(),
            flights: BTreeMap::new(),
            drafts: 0,
            gather_until: now,
            held_bytes: 0,
            effects: Vec::new(),
        }
    }

    pub(super) fn step(&mut self, event: Event<C>, now: Instant) -> Vec<Effect<C>> {
        match event {
            Event::Arrived(request, caller) => self.enqueue(Ticket { request, caller, attempts: 0 }),
            Event::Due => {}
            Event::Written(number, notice) => self.announce(number, notice, now),
            Event::Tick(entry, position) => self.settle(&entry, position, now),
            Event::LostTrack => self.give_up(),
            Event::Resumed(position) => self.position = position,
        }
        LANES.into_iter().for_each(|lane| self.draft(lane, now));
        std::mem::take(&mut self.effects)
    }

    /// When a segment will have been gathered.
    pub(super) fn due(&self) -> Option<Instant> {
        self.can_draft(Lane::Live).then_some(self.gather_until)
    }

    fn enqueue(&mut self, ticket: Ticket<C>) {
        let lane = ticket.request.lane(&self.position);
        let is_stuck = |flight: &Flight<C>| self.position.time.since(flight.judged_at) > SHED_AFTER;
        let cells_lag = self.throttled && self.flights.values().any(is_stuck);
        let is_refused = match lane {
            Lane::Live => cells_lag || self.held_bytes > MAX_HELD_BYTES,
            Lane::Backlog => cells_lag || self.held_bytes > MAX_HELD_BYTES / 4 * 3,
            Lane::Catalog => self.held_bytes > 2 * MAX_HELD_BYTES,
        };
        self.held_bytes += ticket.request.bytes();
        if is_refused { self.answer(ticket, Err(overloaded())) } else { self.queues[lane as usize].push_back(ticket) }
    }

    fn can_draft(&self, lane: Lane) -> bool {
        let writing = || self.flights.values().filter(|flight| flight.lane == lane && flight.announced.is_none());
        !self.queues[lane as usize].is_empty() && writing().count() < WRITES_A_LANE
    }

    fn draft(&mut self, lane: Lane, now: Instant) {
        while (lane != Lane::Live || self.gather_until <= now) && self.can_draft(lane) {
            let tickets = self.gather(lane);
            if lane == Lane::Live {
                self.gather_until = now + GATHER_FOR;
            }
            if !tickets.is_empty() {
                self.drafts += 1;
                let requests = tickets.iter().map(|ticket| ticket.request.clone()).collect();
                let draft = Draft { number: self.drafts, lane, judged_at: self.position.clone(), requests };
                self.effects.push(Effect::Write(draft));
                self.flights
                    .insert(self.drafts, Flight { lane, judged_at: self.position.time, tickets, announced: None });
            }
        }
    }

    /// One segment's worth of requests, with each table's together so that they pack into one run.
    fn gather(&mut self, lane: Lane) -> Vec<Ticket<C>> {
        let (mut tickets, mut rows) = (Vec::new(), 0);
        while (tickets.is_empty() || (lane == Lane::Live && rows < SEGMENT_ROWS))
            && let Some(ticket) = self.queues[lane as usize].pop_front()
        {
            let catalog = &self.position.catalog;
            if matches!(&*ticket.request, Request::Change(change) if change.version != catalog.version()) {
                self.answer(ticket, Ok(Outcome::Outdated));
            } else if let Err(error) = ticket.request.check(catalog) {
                self.answer(ticket, Err(error));
            } else {
                rows += ticket.request.rows();
                tickets.push(ticket);
            }
        }
        tickets.sort_by_key(|ticket| ticket.request.writes().first().map(|&(table, ..)| table));
        tickets
    }

    fn announce(&mut self, number: u64, notice: Result<Notice>, now: Instant) {
        let Some(flight) = self.flights.remove(&number) else { return };
        match notice {
            Ok(notice) => {
                self.effects.push(Effect::Announce(notice.clone()));
                self.flights.insert(number, Flight { announced: Some((notice, now)), ..flight });
            }
            Err(error) => flight.tickets.into_iter().for_each(|ticket| self.answer(ticket, Err(error.clone()))),
        }
    }

    fn settle(&mut self, entry: &Entry, position: Position, now: Instant) {
        (self.position, self.throttled) = (position, entry.throttled);
        // Newest first, so that what is put back at the front of a queue keeps its order.
        for (number, mut flight) in std::mem::take(&mut self.flights).into_iter().rev() {
            if let Some((notice, announced_at)) = &mut flight.announced {
                if entry.segments().any(|segment| *segment == notice.segment) {
                    self.land(flight, entry);
                    continue;
                } else if !notice.header.is_admissible(entry.time.next(), &self.position.catalog) {
                    flight.tickets.into_iter().rev().for_each(|ticket| self.retry(flight.lane, ticket));
                    continue;
                } else if now - *announced_at >= REPEAT_NOTICE_AFTER {
                    *announced_at = now;
                    self.effects.push(Effect::Announce(notice.clone()));
                }
            }
            self.flights.insert(number, flight);
        }
    }

    /// Answers the requests of a segment that this tick admitted.
    fn land(&mut self, Flight { lane, judged_at, tickets, announced }: Flight<C>, entry: &Entry) {
        let segment = announced.map(|(notice, _)| notice.segment);
        let admission = entry.admitted.iter().find(|admission| Some(&admission.segment) == segment.as_ref());
        for (place, ticket) in (0..).zip(tickets) {
            let applied = |stamp, duplicate| Ok(Outcome::Applied { stamp, duplicate, position: self.position.clone() });
            let order = admission.map_or(0, |admission| admission.first_order + place);
            match admission.and_then(|admission| admission.passed_over(place)) {
                None => self.answer(ticket, applied(Stamp { time: entry.time, order, judged_at }, false)),
                Some(PassedOver::Duplicate(stamp)) => self.answer(ticket, applied(stamp, true)),
                Some(PassedOver::SequenceConflict) => self.answer(ticket, Err(sequence_conflict())),
                Some(PassedOver::AlreadyApplied) => self.answer(ticket, Err(already_applied())),
                Some(PassedOver::JudgeAgain) => self.retry(lane, ticket),
            }
        }
    }

    fn retry(&mut self, lane: Lane, mut ticket: Ticket<C>) {
        ticket.attempts += 1;
        if ticket.attempts < MAX_ATTEMPTS {
            self.queues[lane as usize].push_front(ticket);
        } else {
            self.answer(ticket, Err(overloaded()));
        }
    }

    fn give_up(&mut self) {
        let flying = std::mem::take(&mut self.flights).into_values().flat_map(|flight| flight.tickets);
        let queued = std::mem::take(&mut self.queues).into_iter().flatten();
        flying.chain(queued).for_each(|ticket| self.answer(ticket, Err(in_doubt())));
    }

    fn answer(&mut self, ticket: Ticket<C>, outcome: Result<Outcome>) {
        self.held_bytes -= ticket.request.bytes();
        self.effects.push(Effect::Answer(ticket.caller, outcome));
    }
}

pub(super) fn overloaded() -> Error {
    Error::new(Code::Overloaded, "input is arriving faster than the views can take it, so this was not applied")
        .with_hint("Wait a moment, and send it again.")
}

pub(super) fn in_doubt() -> Error {
    Error::new(Code::Unavailable, "this node has lost touch with the log, so this may or may not have been applied")
        .with_hint("Send it again, to any node, with the same producer and sequence.")
}

fn sequence_conflict() -> Error {
    Error::new(Code::SequenceConflict, "this producer has already used this sequence for other content")
        .with_hint("Give each batch a sequence of its own.")
}

fn already_applied() -> Error {
    Error::new(
        Code::AlreadyApplied,
        "this producer's batch with this sequence was applied, too long ago to recall when",
    )
}
