//! Batches a writer's requests into segments, and tracks each request until it is answered. It uses no socket, disk or
//! clock.
//!
//! Invariant: a request is in at most one segment that a tick could still admit. The request goes into another segment
//! only once the log shows that the first will never be admitted. So the writer's retries apply nothing twice, with or
//! without a producer.
//!
//! ```text
//! arrives ─▶ queued ─▶ being written ─▶ announced ─▶ admitted by a tick ─▶ answered
//!              ▲                            │
//!              └───── too old to admit ─────┘
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{CommitTime, Result};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::linger::Linger;
use crate::Position;
use crate::answer::BatchAnswer;
use crate::entry::{MAX_TICK_BYTES, PassedOver, Stamp, TickEntry};
use crate::lateness::ADMISSION_WINDOW;
use crate::request::errors::{
    already_applied, in_doubt, no_room_for_receipt, overloaded, redefined, sequence_conflict,
};
use crate::request::{Request, SegmentDraft};
use crate::segment::Notice;

/// A row counts as late, for choosing its lane, if its event time is this far in the past.
const LATE_AFTER: Duration = Duration::from_secs(10);
/// How many segments of one lane may be on their way to the blob store at once.
const WRITES_PER_LANE: usize = 4;
/// The total weight of late rows that may travel in the live lane. One batch may take half of what is left, so a
/// producer with a slow clock finds room even while others upload backlogs in small batches.
const LATE_WEIGHT_IN_LIVE: usize = 20_000;
/// A batch with no event time is a backlog if its rows have this [weight](deltaflow_model::weight).
const BULK_WEIGHT: usize = 10_000;
/// Requests are gathered into one segment while their rows weigh less than this, which is 51 MB of wide rows.
const MAX_SEGMENT_WEIGHT: usize = 200_000;
/// Requests are gathered into one segment while they could add at most this to a tick, which is 3,276 batches. The
/// sequencer admits a segment whole or not at all.
const MAX_SEGMENT_TICK_BYTES: usize = MAX_TICK_BYTES / 2;
/// A segment of backlog is lighter, since it is the least that the sequencer can admit. It may have this weight, or
/// [`BACKLOG_SEGMENT_WEIGHT_PER_LEAF`] if that comes to more.
const MIN_BACKLOG_SEGMENT_WEIGHT: usize = 50_000;
/// The writers aim at eight segments a tick. At ten ticks a second this offers each leaf shard 500,000 rows a second,
/// which is about what a replica of four threads applies.
const BACKLOG_SEGMENT_WEIGHT_PER_LEAF: usize = 6_250;
/// How many full segments of backlog may await a tick. The rest stays queued, since in a segment it would grow too old
/// to admit and would have to be written again. While ticks admit them all, half as many again may await the next.
const BACKLOG_SEGMENTS_IN_FLIGHT: usize = 3;
/// A backlog request that has been queued for this long is refused as overloaded.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(30);
/// A notice may be lost, so it is sent again after this long, which is a little more than the usual tick.
const REPEAT_NOTICE_AFTER: Duration = Duration::from_millis(70);
/// The memory that unanswered requests may hold. Backlogs may use three quarters of it, which leaves room for live
/// rows.
const MAX_HELD_BYTES: usize = 384 << 20;
/// New rows are refused at once while the log is throttled and an earlier segment has waited this long.
const SHED_AFTER: Duration = Duration::from_secs(1);
/// A request is refused when this many of its segments have gone unadmitted, unless it has waited for less than
/// [`ADMISSION_WINDOW`]. A run of quick changes to the catalog can rule out many segments in that time.
const MAX_ATTEMPTS: u32 = 3;
const LANES: [Lane; 3] = [Lane::Live, Lane::Backlog, Lane::Solo];

/// The channel on which a request is answered.
pub(crate) type Caller = oneshot::Sender<Result<Outcome>>;

/// The writer's state machine. [`step`](Self::step) takes an event and returns the effects to carry out.
pub(crate) struct Batcher {
    /// The position after the last tick that was read.
    position: Position,
    /// Whether the last tick held back live rows.
    throttled: bool,
    /// The requests that are in no segment yet, indexed by lane.
    queues: [VecDeque<Ticket>; 3],
    /// The segments that await a tick, by draft number.
    in_flight: BTreeMap<u64, InFlightSegment>,
    /// The number of the last draft.
    drafts: u64,
    linger: Linger,
    /// The earliest time at which each lane may draft its next segment.
    gather_until: [Instant; 3],
    held_bytes: usize,
    late_weight_in_live: usize,
    /// The weight of this writer's backlog that the last tick admitted.
    admitted_backlog_weight: usize,
    /// How many leaf shards share the rows of each segment.
    leaves: usize,
    effects: Vec<Effect>,
}

/// A queue of requests. Requests in one lane never wait for those in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lane {
    /// Rows with recent event times, and small batches of any kind.
    Live,
    /// Late rows and bulk loads. They get segments of their own, so that the sequencer can delay them and still admit
    /// live rows.
    Backlog,
    /// Catalog changes, claims, marks and guarded rows. Each gets its own segment, so that the sequencer can decide on it
    /// separately.
    Solo,
}

/// An input to the [`Batcher`].
#[expect(clippy::large_enum_variant, reason = "an event is handled at once, and never stored")]
pub(crate) enum Event {
    /// A caller has submitted a request.
    Arrived(Arc<Request>, Caller),
    /// The time that [`Batcher::due`] gave has come.
    Due,
    /// The draft with this number is durable, or could not be written and will never be announced.
    Written(u64, Result<Notice>),
    /// The next tick, and the position after it. No tick may be skipped.
    Tick(TickEntry, Position),
    /// Ticks have stopped or will be skipped, so the outcome of the segments in flight can't be known.
    LostTrack,
    /// Ticks resume from this position.
    Resumed(Position),
}

/// Work that the [`Batcher`] asks its shell to do.
pub(crate) enum Effect {
    /// Pack and store the draft, and report back with [`Event::Written`].
    Write(SegmentDraft),
    /// Send the notice to the sequencers.
    Announce(Notice),
    /// Answer a request.
    Answer(Caller, Result<Outcome>),
}

/// The answer to a request that did not fail.
pub(crate) enum Outcome {
    /// The request was applied, now or as an earlier duplicate. `position` follows the tick that gave the answer.
    /// `first` is what became of a duplicate's rows, if the log has recorded that.
    Applied { stamp: Stamp, duplicate: bool, first: Option<BatchAnswer>, position: Position },
    /// The request was not applied, because the catalog or a connector record has changed.
    Outdated,
    /// The request was not applied, because what its guard stands for has changed.
    Conflict,
}

/// A request that has not been answered yet.
struct Ticket {
    request: Arc<Request>,
    caller: Caller,
    arrived: Instant,
    /// How many of the segments that held the request were never admitted.
    attempts: u32,
    /// The [weight](deltaflow_model::weight) of the request's rows.
    weight: usize,
    /// The request's contribution to `late_weight_in_live`.
    late_weight: usize,
}

/// A segment that has been neither admitted nor ruled out.
struct InFlightSegment {
    lane: Lane,
    judged_at: CommitTime,
    weight: usize,
    tickets: Vec<Ticket>,
    /// The segment's notice and the time at which it was last sent, or `None` until the segment is durable.
    announced: Option<(Notice, Instant)>,
}

impl Batcher {
    pub(crate) fn new(position: Position, now: Instant) -> Self {
        Self {
            position,
            throttled: false,
            queues: Default::default(),
            in_flight: BTreeMap::new(),
            drafts: 0,
            linger: Linger::new(),
            gather_until: [now; 3],
            held_bytes: 0,
            late_weight_in_live: 0,
            admitted_backlog_weight: 0,
            leaves: 1,
            effects: Vec::new(),
        }
    }

    /// Sizes later segments of backlog for a cluster with this many leaf shards.
    pub(crate) fn write_for(&mut self, leaves: usize) {
        self.leaves = leaves;
    }

    /// Handles one event, drafts whatever segments are due, and returns the effects to carry out.
    pub(crate) fn step(&mut self, event: Event, now: Instant) -> Vec<Effect> {
        match event {
            Event::Arrived(request, caller) => self.enqueue(request, caller, now),
            Event::Due => {}
            Event::Written(number, notice) => self.announce(number, notice, now),
            Event::Tick(entry, position) => self.settle(&entry, position, now),
            Event::LostTrack => self.give_up(),
            Event::Resumed(position) => self.position = position,
        }
        LANES.into_iter().for_each(|lane| self.draft(lane, now));
        std::mem::take(&mut self.effects)
    }

    /// When to send [`Event::Due`], or `None` if no lane is waiting only for its linger to end.
    pub(crate) fn due(&self) -> Option<Instant> {
        LANES.into_iter().filter(|&lane| self.can_draft(lane)).map(|lane| self.gather_until[lane as usize]).min()
    }

    /// Chooses the request's lane and queues it, or refuses it if the writer is overloaded.
    fn enqueue(&mut self, request: Arc<Request>, caller: Caller, now: Instant) {
        let weight = request.weight();
        // Rows that come with a change are for a catalog that doesn't exist yet, so the current catalog can't tell
        // whether they are late.
        let is_late = if request.goes_solo() { None } else { request.is_late(&self.position, LATE_AFTER) };
        let (lane, late_weight) = match is_late {
            _ if request.goes_solo() || matches!(*request, Request::Rows { is_mark: true, .. }) => (Lane::Solo, 0),
            Some(true) if self.late_weight_in_live + 2 * weight < LATE_WEIGHT_IN_LIVE => (Lane::Live, weight),
            Some(true) => (Lane::Backlog, 0),
            None if weight >= BULK_WEIGHT => (Lane::Backlog, 0),
            Some(false) | None => (Lane::Live, 0),
        };
        self.late_weight_in_live += late_weight;
        let ticket = Ticket { request, caller, arrived: now, attempts: 0, weight, late_weight };

        // Shed load if the replicas lag or memory is short. The solo lane is refused last, since dropping a view may be
        // what ends the overload.
        let is_stuck = |pending: &InFlightSegment| self.position.time.since(pending.judged_at) > SHED_AFTER;
        let replicas_lag = self.throttled && self.in_flight.values().any(is_stuck);
        let is_refused = match lane {
            Lane::Live => replicas_lag || self.held_bytes > MAX_HELD_BYTES,
            Lane::Backlog => replicas_lag || self.held_bytes > MAX_HELD_BYTES / 4 * 3,
            Lane::Solo => self.held_bytes > 2 * MAX_HELD_BYTES,
        };
        self.held_bytes += ticket.request.bytes();
        if is_refused { self.answer(ticket, Err(overloaded())) } else { self.queues[lane as usize].push_back(ticket) }
    }

    /// Requests are gathered into one segment of `lane` while their rows weigh less than this.
    fn segment_weight(&self, lane: Lane) -> usize {
        match lane {
            Lane::Live => MAX_SEGMENT_WEIGHT,
            Lane::Backlog => {
                (BACKLOG_SEGMENT_WEIGHT_PER_LEAF * self.leaves).clamp(MIN_BACKLOG_SEGMENT_WEIGHT, MAX_SEGMENT_WEIGHT)
            }
            Lane::Solo => 0,
        }
    }

    fn can_draft(&self, lane: Lane) -> bool {
        let in_flight = || self.in_flight.values().filter(|pending| pending.lane == lane);
        !self.queues[lane as usize].is_empty()
            && in_flight().filter(|pending| pending.announced.is_none()).count() < WRITES_PER_LANE
            && (lane != Lane::Backlog
                || in_flight().map(|pending| pending.weight).sum::<usize>()
                    < (BACKLOG_SEGMENTS_IN_FLIGHT * self.segment_weight(lane))
                        .max(self.admitted_backlog_weight * 3 / 2))
    }

    fn draft(&mut self, lane: Lane, now: Instant) {
        while self.gather_until[lane as usize] <= now && self.can_draft(lane) {
            let tickets = self.gather(lane, now);
            // While ticks admit several full segments of backlog each, lingering would only limit the rate.
            let is_fast_load = lane == Lane::Backlog
                && self.admitted_backlog_weight > 2 * self.segment_weight(lane)
                && !self.queues[lane as usize].is_empty();
            if lane != Lane::Solo && !is_fast_load {
                self.gather_until[lane as usize] = now + self.linger.duration();
            }
            if !tickets.is_empty() {
                self.drafts += 1;
                let requests = tickets.iter().map(|ticket| ticket.request.clone()).collect();
                let draft = SegmentDraft {
                    number: self.drafts,
                    is_backlog: lane == Lane::Backlog,
                    judged_at: self.position.clone(),
                    requests,
                };
                self.effects.push(Effect::Write(draft));
                let judged_at = self.position.time;
                let weight = tickets.iter().map(|ticket| ticket.weight).sum();
                self.in_flight
                    .insert(self.drafts, InFlightSegment { lane, judged_at, weight, tickets, announced: None });
            }
        }
    }

    /// Takes one segment's worth of requests from a queue, sorted by table so that each table's rows pack into one run.
    /// Requests that no longer fit the catalog are answered instead.
    fn gather(&mut self, lane: Lane, now: Instant) -> Vec<Ticket> {
        let max_weight = self.segment_weight(lane);
        let mut tickets = Vec::new();
        let mut weight = 0;
        let mut tick_bytes = 0;
        while let Some(ticket) = self.queues[lane as usize].pop_front_if(|next| {
            let fits_tick = tick_bytes + next.request.max_tick_bytes() <= MAX_SEGMENT_TICK_BYTES;
            tickets.is_empty() || weight + next.weight < max_weight && fits_tick
        }) {
            let catalog = &self.position.catalog;
            if ticket.request.is_outdated(catalog) {
                self.answer(ticket, Ok(Outcome::Outdated));
            } else if let Err(error) = ticket.request.check(catalog) {
                self.answer(ticket, Err(error));
            } else if ticket.request.has_stale_defaults(&self.position, now) {
                self.answer(ticket, Err(redefined()));
            } else {
                weight += ticket.weight;
                tick_bytes += ticket.request.max_tick_bytes();
                tickets.push(ticket);
            }
        }
        tickets.sort_by_key(|ticket| ticket.request.writes().first().map(|&(table, ..)| table));
        tickets
    }

    fn announce(&mut self, number: u64, notice: Result<Notice>, now: Instant) {
        let Some(pending) = self.in_flight.remove(&number) else { return };
        match notice {
            Ok(notice) => {
                self.effects.push(Effect::Announce(notice.clone()));
                self.in_flight.insert(number, InFlightSegment { announced: Some((notice, now)), ..pending });
            }
            Err(error) => pending.tickets.into_iter().for_each(|ticket| self.answer(ticket, Err(error.clone()))),
        }
    }

    /// Applies a tick to each announced segment, which is then answered, retried, announced again or left to wait.
    fn settle(&mut self, entry: &TickEntry, position: Position, now: Instant) {
        self.linger.receive(entry.time.since(self.position.time), entry.admitted.len());
        self.position = position;
        self.throttled = entry.throttled;
        self.admitted_backlog_weight = 0;
        // Go newest first, so that requests that return to the front of a queue keep their order.
        for (number, mut pending) in std::mem::take(&mut self.in_flight).into_iter().rev() {
            if let Some((notice, announced_at)) = &mut pending.announced {
                if notice.header.is_mixed() && entry.change.as_ref() == Some(&notice.segment) {
                    // This tick made the segment's catalog change. The answer waits for the next tick, which admits its
                    // rows.
                } else if entry.segments().any(|segment| *segment == notice.segment) {
                    self.admitted_backlog_weight += if pending.lane == Lane::Backlog { pending.weight } else { 0 };
                    self.answer_admitted(pending, entry, now);
                    continue;
                } else if !notice.header.is_admissible(entry.time.next(), &self.position.catalog) {
                    pending.tickets.into_iter().rev().for_each(|ticket| self.retry(pending.lane, ticket, now));
                    continue;
                } else if now - *announced_at >= REPEAT_NOTICE_AFTER {
                    *announced_at = now;
                    self.effects.push(Effect::Announce(notice.clone()));
                }
            }
            self.in_flight.insert(number, pending);
        }
        // A writer that has answered all its requests has nothing to gather, and its client may be sending them one by one.
        if self.in_flight.is_empty() && self.queues.iter().all(VecDeque::is_empty) {
            self.gather_until = [now; 3];
        }
        // Drop backlog requests that have waited too long. Their clients have probably resent them elsewhere, so these
        // copies would only delay other requests.
        for ticket in std::mem::take(&mut self.queues[Lane::Backlog as usize]) {
            if ticket.caller.is_closed() || now - ticket.arrived > MAX_QUEUE_TIME {
                self.answer(ticket, Err(overloaded()));
            } else {
                self.queues[Lane::Backlog as usize].push_back(ticket);
            }
        }
    }

    /// Answers the requests of a segment that this tick admitted.
    fn answer_admitted(
        &mut self,
        InFlightSegment { lane, judged_at, tickets, announced, .. }: InFlightSegment,
        entry: &TickEntry,
        now: Instant,
    ) {
        let segment = announced.map(|(notice, _)| notice.segment);
        let admission = entry.admitted.iter().find(|admission| Some(&admission.segment) == segment.as_ref());
        // Go last first, so that requests that return to the front of a queue keep their order.
        for (place, ticket) in (0..tickets.len() as u32).zip(tickets).rev() {
            let applied = |stamp, duplicate, first| {
                Ok(Outcome::Applied { stamp, duplicate, first, position: self.position.clone() })
            };
            let order = admission.map_or(0, |admission| admission.first_order + place);
            match admission.and_then(|admission| admission.passed_over(place)) {
                None => self.answer(ticket, applied(Stamp { time: entry.time, order, judged_at }, false, None)),
                Some(PassedOver::Duplicate(stamp)) => self.answer(ticket, applied(stamp, true, None)),
                Some(PassedOver::Answered(stamp, first)) => self.answer(ticket, applied(stamp, true, Some(first))),
                Some(PassedOver::SequenceConflict) => self.answer(ticket, Err(sequence_conflict())),
                Some(PassedOver::AlreadyApplied) => self.answer(ticket, Err(already_applied())),
                Some(PassedOver::NoRoom) => self.answer(ticket, Err(no_room_for_receipt())),
                Some(PassedOver::Overtaken) => self.answer(ticket, Ok(Outcome::Outdated)),
                Some(PassedOver::Outdated) => self.answer(ticket, Ok(Outcome::Conflict)),
                Some(PassedOver::JudgeAgain) => self.retry(lane, ticket, now),
            }
        }
    }

    fn retry(&mut self, lane: Lane, mut ticket: Ticket, now: Instant) {
        ticket.attempts += 1;
        if ticket.attempts < MAX_ATTEMPTS || now - ticket.arrived < ADMISSION_WINDOW {
            self.queues[lane as usize].push_front(ticket);
        } else {
            self.answer(ticket, Err(overloaded()));
        }
    }

    /// Tells every caller that the outcome of its request is unknown.
    fn give_up(&mut self) {
        let in_flight = std::mem::take(&mut self.in_flight).into_values().flat_map(|pending| pending.tickets);
        let queued = std::mem::take(&mut self.queues).into_iter().flatten();
        in_flight.chain(queued).for_each(|ticket| self.answer(ticket, Err(in_doubt())));
    }

    fn answer(&mut self, ticket: Ticket, outcome: Result<Outcome>) {
        self.held_bytes -= ticket.request.bytes();
        self.late_weight_in_live -= ticket.late_weight;
        self.effects.push(Effect::Answer(ticket.caller, outcome));
    }
}
