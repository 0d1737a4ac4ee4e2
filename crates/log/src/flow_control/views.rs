//! Decides how far a replica may read ahead of its views, and which views input waits for.
//!
//! A view may lag because the replica is overloaded, in which case input should be held back, or because of its own
//! cost, in which case it must hold back nothing. The worker's scheduler serves cheap views first, so a costly view does not
//! make the others lag. What tells the two cases apart is therefore how many views lag, and how they came to:
//!
//! - A view is **left behind** from its creation, or from when it is stuck on one tick or is a straggler, until it next
//!   catches up. Input does not wait for it. A view with a costly operator gets no more time for a heavy tick than for a light one.
//! - Input does not wait for the slowest view in a hundred either.
//! - But input waits for the median view, since a replica on which most views lag is overloaded.
//! - Input also waits for the views that the [overload watch](super::OverloadWatch) names, however late they are.
//! - A view is **set aside**, and counts for no median, while it has long been on one tick, few rows come for its tables
//!   and some other view keeps up. Holding back the other tables' input would do nothing for it.
//! - A bulk load has no deadline, so it also waits for every view that has some of it to work through and is neither a
//!   straggler nor costly.
//! - A view is **busy** while it has been on one heavy tick for a while, and no later tick has brought many rows to its
//!   tables. A replay runs as far ahead of a few busy views as live work would, since little piles up for them.
//!
//! Invariant: no view holds back ticks for good. A view may wait for a shard that has dropped it already, and then only a
//! later tick can end its wait.
//!
//! See `journal/which-views-input-waits-for.md`.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

use super::tick_weight_within;
use crate::{AppliedTicks, TickIndex};

/// How far the ticks sent to the dataflow may run ahead of the tables. A window counts ticks as work that is queued, and
/// not as time. No tick comes early while any is queued.
const TABLES_WINDOW: LagWindow = LagWindow { ticks: 64, weight: 250_000 };
/// How far the ticks sent to the dataflow may run ahead of a view that input waits for.
const VIEWS_WINDOW: LagWindow = LagWindow { ticks: 1024, weight: 1_000_000 };
/// The same while the replica replays the log. Another tick is always at hand then, so the tables would take most of the
/// workers' time, and the views would seem stuck and be left behind. These ticks take a worker less than [`STUCK_AFTER`].
const REPLAY_WINDOW: LagWindow = LagWindow { ticks: 16, ..VIEWS_WINDOW };
/// A tick of this weight is heavy. A replay of such ticks fills the ordinary window as soon as its own.
const HEAVY_TICK_WEIGHT: usize = VIEWS_WINDOW.weight / REPLAY_WINDOW.ticks as usize;
/// A replay runs ahead of no more busy views than this. The ordinary window then leaves them as many ticks to work
/// through, in all, as the window of a replay leaves a thousand views.
const MAX_BUSY_VIEWS: usize = 16;
/// A replica replays the log while it has this much of it still to read, by when none of its answers is fresh.
const REPLAYING_LAG: Duration = Duration::from_secs(2);
/// A view that lags the tables by no more than this has caught up, unless it is stuck.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(250);
/// A view is stuck once it has spent this long on one tick, plus [`TIME_PER_WEIGHT`] for the tick's rows. At 400,000
/// rows a second that comes to 0.9 s, which is well before the sequencer stops admitting rows.
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// About ten times what a row costs a single thread under hundreds of views.
pub(super) const TIME_PER_WEIGHT: Duration = Duration::from_micros(20);
/// For this long after views got stuck, the rows that pile up for them are still kept within [`VIEWS_WINDOW`]. By then
/// the overload watch has judged them. It is too short for 400,000 rows a second to fill that window.
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(2250);
/// Input does not wait for the slowest view in every this many, rounded up.
pub(super) const LONE_IN: usize = 100;
/// A view is straggling if it has not completed a tick this long after the tick was sent.
pub const STRAGGLING_AFTER: Duration = Duration::from_secs(10);
/// A view that is on one tick for this long may be set aside. It has been a straggler for long enough that the replica
/// knows whether another one serves it.
const SET_ASIDE_AFTER: Duration = STRAGGLING_AFTER.saturating_add(Duration::from_secs(3));

/// Turns the progress of a replica's views into the progress that the replica reports to the sequencers.
///
/// Every `now` must come from a clock that stands still while the process is paused.
pub struct ViewBackpressure {
    /// The recent ticks sent to the dataflow, by rising time. There is always at least one.
    sent: VecDeque<SentTick>,
    /// By rising id.
    views: Vec<ViewProgress>,
    /// The time of the latest tick that the log is known to have.
    head: CommitTime,
    /// The complete time of the slowest view that input waits for because of an overload, or the end of time.
    overloaded: CommitTime,
    /// The complete time of the slowest live query, or the end of time.
    slowest_live_query: CommitTime,
    /// The views that have a [costly](super::OperatorReading::is_costly_since) operator.
    costly: HashSet<ViewId>,
    tables_window: LagWindow,
}

/// What was seen of a view at the last review.
#[derive(Clone, Copy)]
struct ViewProgress {
    view: ViewId,
    complete: CommitTime,
    /// When the view last completed a tick, or had none to work on.
    advanced_at: Duration,
    is_left_behind: bool,
    /// When the view last advanced without being left behind, if it ever did.
    kept_up_at: Option<Duration>,
    /// Whether many rows of its own tables are waiting for the view, and it is not known to be costly.
    is_loaded: bool,
    is_set_aside: bool,
    is_busy: bool,
}

#[derive(Clone, Copy)]
struct SentTick {
    time: CommitTime,
    next: TickIndex,
    weight_so_far: usize,
    at: Duration,
}

#[derive(Clone, Copy)]
struct LagWindow {
    ticks: u64,
    weight: usize,
}

/// What a replica has heard from the other shards.
#[derive(Clone, Copy)]
pub struct OtherShards {
    /// The latest time that all their tables may have reached. A shard that is down reports nothing to the sequencers,
    /// so this is how it comes to hold back input.
    pub applied: CommitTime,
    /// How many of the views that they own are keeping up.
    pub fresh_views: usize,
}

impl OtherShards {
    /// The value for a replica that has heard from no other shard, and expects to hear from none.
    pub const NONE: Self = Self { applied: CommitTime::END, fresh_views: 0 };
}

/// What a replica should do, given how far its views have got.
#[derive(Debug, PartialEq, Eq)]
pub struct BackpressureDecision {
    /// Whether another tick may be sent to the dataflow.
    pub has_room: bool,
    /// The time of the last tick that counts as applied, for the purpose of admitting input.
    pub done: CommitTime,
    /// What the replica reports to the sequencers.
    pub applied: AppliedTicks,
}

impl ViewBackpressure {
    /// Starts at a position in the log, given by the `time` of its last tick and the index of the `next`.
    pub fn new(time: CommitTime, next: TickIndex) -> Self {
        let sent = [SentTick { time, next, weight_so_far: 0, at: Duration::ZERO }].into();
        Self {
            sent,
            views: Vec::new(),
            head: time,
            overloaded: CommitTime::END,
            slowest_live_query: CommitTime::END,
            costly: HashSet::new(),
            tables_window: TABLES_WINDOW,
        }
    }

    /// Limits the rows that wait for the tables to what fits a process with this memory budget.
    pub fn within(mut self, budget_bytes: usize) -> Self {
        self.tables_window.weight = TABLES_WINDOW.weight.min(tick_weight_within(budget_bytes).saturating_mul(2));
        self
    }

    /// Records that the log has reached this `time`.
    pub fn note_head(&mut self, time: CommitTime) {
        self.head = time;
    }

    /// Records the complete times of the views that input waits for because of an overload. They hold back no tick, and do
    /// not make the replica count as behind.
    pub fn note_overloaded(&mut self, complete_times: impl Iterator<Item = CommitTime>) {
        self.overloaded = complete_times.min().unwrap_or(CommitTime::END);
    }

    /// Records the complete times of the live queries, which hold back nothing but early ticks.
    pub fn note_live_queries(&mut self, complete_times: impl Iterator<Item = CommitTime>) {
        self.slowest_live_query = complete_times.min().unwrap_or(CommitTime::END);
    }

    /// Records which `views` have a [costly](super::OperatorReading::is_costly_since) operator.
    pub fn note_costly(&mut self, views: HashSet<ViewId>) {
        self.costly = views;
    }

    /// Records that the tick at `time`, which precedes tick `next`, was sent to the dataflow with rows of this
    /// `weight`.
    pub fn note_sent(&mut self, now: Duration, time: CommitTime, next: TickIndex, weight: usize) {
        debug_assert!(time > self.last().time, "ticks are sent in order");
        self.sent.push_back(SentTick { time, next, weight_so_far: self.last().weight_so_far + weight, at: now });
    }

    /// Decides which ticks count as applied, and whether there is room for another.
    ///
    /// The tables are complete at `applied`. `views` has the complete time of each view that has finished its backfill,
    /// by rising id. `loaded_at` gives the last tick that brought many rows to the tables of a view.
    ///
    /// For example, take five views, and tables at 100 s. If the views are at 92, 100, 100, 100 and 100, the one slow
    /// view is ignored and 100 counts as applied. At 92, 95, 100, 100 and 100 it is 95, unless both slow views are left
    /// behind. At 60, 70, 80, 100 and 100 it is the median, 80.
    pub fn review(
        &mut self,
        now: Duration,
        applied: CommitTime,
        views: impl Iterator<Item = (ViewId, CommitTime)>,
        loaded_at: impl Fn(ViewId) -> CommitTime,
        others: OtherShards,
    ) -> BackpressureDecision {
        let overdue = self.overdue(now);
        let mut before = std::mem::take(&mut self.views).into_iter().peekable();
        let follow = |(view, complete)| {
            let is_loaded = complete < applied && complete < loaded_at(view) && !self.costly.contains(&view);
            while before.next_if(|it| it.view < view).is_some() {}
            let progress =
                self.follow(view, before.next_if(|it| it.view == view).as_ref(), complete, applied, overdue, now);
            let is_set_aside = progress.is_set_aside && loaded_at(view) <= overdue;
            let is_busy = now - progress.advanced_at > STUCK_AFTER
                && self
                    .after(complete)
                    .is_some_and(|(time, weight)| weight >= HEAVY_TICK_WEIGHT && loaded_at(view) <= time);
            ViewProgress { is_loaded, is_set_aside, is_busy, ..progress }
        };
        self.views = views.map(follow).collect();
        debug_assert!(self.views.is_sorted_by_key(|it| it.view), "views come by rising id");

        // Find the slowest view that input waits for, and the median view.
        let nth_slowest = |rank: usize, counts: &dyn Fn(&ViewProgress) -> bool| {
            let lagging = self.views.iter().filter(|view| view.complete < applied && counts(view));
            let mut times: Vec<_> = lagging.map(|view| view.complete).collect();
            if rank < times.len() { *times.select_nth_unstable(rank).1 } else { applied }
        };
        let count = self.views.len() + others.fresh_views;
        let keeping_up = nth_slowest(count.div_ceil(LONE_IN), &|view| !view.is_left_behind);
        let tables = self.at(applied.min(others.applied));
        let has_prompt_view = others.fresh_views > 0 || self.views.iter().any(|view| !view.is_left_behind);
        let counts = |view: &ViewProgress| !(view.is_set_aside && has_prompt_view);
        let median = nth_slowest((self.views.iter().filter(|it| counts(it)).count() + others.fresh_views) / 2, &counts);
        let done = self.at(keeping_up.min(median).min(tables.time));
        let is_in_doubt = |view: &ViewProgress| view.kept_up_at.is_some_and(|at| now - at < BENEFIT_OF_DOUBT);
        let doubted = self.at(nth_slowest(count.div_ceil(LONE_IN), &is_in_doubt));
        let is_flooded = self.last().weight_so_far - doubted.weight_so_far >= VIEWS_WINDOW.weight;
        let awaited = self.at(done.time.min(self.overloaded).min(if is_flooded { doubted.time } else { applied }));
        let slow = self.at(nth_slowest(0, &|view| view.is_loaded && view.complete >= overdue).min(awaited.time));
        let slowest = self.at(nth_slowest(0, &|_| true).min(self.slowest_live_query).min(awaited.time));

        // Ticks do not wait for the median, since a tick may be the one that drops a view that is left behind.
        let mut has_room = self.is_within(applied, self.tables_window) && self.is_within(keeping_up, VIEWS_WINDOW);
        if self.head.since(self.last().time) > REPLAYING_LAG {
            let are_few_busy =
                self.views.iter().filter(|it| it.is_busy && !it.is_left_behind).count() <= MAX_BUSY_VIEWS;
            let is_awaited = |view: &ViewProgress| !(view.is_left_behind || view.is_busy && are_few_busy);
            has_room &= self.is_within(nth_slowest(count.div_ceil(LONE_IN), &is_awaited), REPLAY_WINDOW);
        }
        // Forget the ticks that are both applied and overdue, except for the last of them.
        while self.sent.get(1).is_some_and(|second| second.time <= awaited.time.min(overdue)) {
            self.sent.pop_front();
        }
        let applied = AppliedTicks {
            by_tables: tables.next,
            by_most_views: awaited.next,
            by_slow_views: slow.next,
            by_all_views: slowest.next,
        };
        BackpressureDecision { has_room, done: done.time, applied }
    }

    /// The progress of a view that is now `complete`, given what was seen of it `before`.
    fn follow(
        &self,
        view: ViewId,
        before: Option<&ViewProgress>,
        complete: CommitTime,
        applied: CommitTime,
        overdue: CommitTime,
        now: Duration,
    ) -> ViewProgress {
        // Time counts against a view only once the tables have passed the tick that it is working on.
        let unmoved = before.filter(|before| before.complete == complete && complete < applied);
        let advanced_at = unmoved.map_or(now, |before| before.advanced_at);
        let is_stuck = || {
            let weight = self.after(complete).filter(|_| !self.costly.contains(&view)).map_or(0, |(_, weight)| weight);
            now - advanced_at > STUCK_AFTER + TIME_PER_WEIGHT * weight as u32
        };
        let is_late = before.is_none_or(|before| before.is_left_behind) || complete < overdue;
        // A stuck view need not lag by much. A burst of ticks, or one heavy tick, fills a window in no time, and the lag then
        // stops growing.
        let is_left_behind = (applied.since(complete) > CAUGHT_UP_LAG && is_late) || (unmoved.is_some() && is_stuck());
        let is_set_aside = is_left_behind && now - advanced_at > SET_ASIDE_AFTER;
        let kept_up_at = if is_left_behind { before.and_then(|before| before.kept_up_at) } else { Some(advanced_at) };
        ViewProgress {
            view,
            complete,
            advanced_at,
            is_left_behind,
            kept_up_at,
            is_loaded: false,
            is_set_aside,
            is_busy: false,
        }
    }

    /// The latest time that a view should have completed by now.
    fn overdue(&self, now: Duration) -> CommitTime {
        let count = self.sent.partition_point(|sent| sent.at + STRAGGLING_AFTER <= now);
        count.checked_sub(1).map_or(CommitTime::default(), |last| self.sent[last].time)
    }

    /// Whether the ticks and rows that were sent after `time` fit in the `window`.
    fn is_within(&self, time: CommitTime, window: LagWindow) -> bool {
        let then = self.at(time);
        let last = self.last();
        last.next - then.next < window.ticks && last.weight_so_far - then.weight_so_far < window.weight
    }

    /// The last tick sent at or before `time`, or the oldest that is remembered.
    fn at(&self, time: CommitTime) -> SentTick {
        self.sent[self.sent.partition_point(|sent| sent.time <= time).saturating_sub(1)]
    }

    /// The time and the weight of the first tick that was sent after `time`.
    fn after(&self, time: CommitTime) -> Option<(CommitTime, usize)> {
        let next = self.sent.get(self.sent.partition_point(|sent| sent.time <= time))?;
        Some((next.time, next.weight_so_far - self.at(time).weight_so_far))
    }

    fn last(&self) -> SentTick {
        self.sent[self.sent.len() - 1]
    }
}

#[cfg(test)]
#[path = "views_tests.rs"]
mod tests;
