//! Decides how many rows each tick admits and how far apart ticks are, from how far the replicas lag.
//!
//! Every replica must process a row once it has a stamp, so this is the last place where input can be held back.
//! Backlogs are admitted through a window: only so much backlog may be admitted but not yet applied. So a backlog goes
//! as fast as the replicas can apply it, with no rate to tune, and a live row waits behind at most one window. The
//! window grows if the replicas apply it within a tick. A bulk load gets two windows, or the replicas would be idle
//! half of the time.
//!
//! The limits in rows suit replicas that apply up to about a million a second. For faster ones each limit is a span of
//! time instead, at the speed that they have lately shown.
//!
//! Ticks may be 4 ms or 200 ms apart, so lags are measured in time and in rows, and not in ticks.
//! Rows are measured by their [weight](deltaflow_model::weight), so a limit of 250,000 is that many narrow rows, or 64
//! MB of wide ones.
//!
//! See `journal/backlogs-are-paced-by-the-replicas.md` and `journal/limits-that-follow-the-speed.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::compaction_lag::CompactionLag;
use super::pace::{TICK, TickPace, TickPolicy};
use super::tick_weight_within;
use crate::TickIndex;
use crate::entry::TickEntry;
use crate::progress::{ABSENCE_TIMEOUT, AppliedTicks, LogPins, RESTART_TIMEOUT, Report};
use crate::segment::Header;

/// Input is stopped while the replicas lag by this much time, or this much weight per shard.
const MAX_LAG: Duration = Duration::from_secs(2);
const MAX_LAG_WEIGHT: usize = 1_000_000;
/// How long the load of each tick is remembered.
const REMEMBERED_FOR: Duration = Duration::from_secs(4);
/// Input is light while the ticks that are remembered hold less than this weight, which is 4,000 narrow rows a
/// second. Light input is admitted however far the views lag. A view that cannot keep up with so little is at
/// fault itself, and must not stop the writers of other tables even if most views are like it.
const LIGHT_WEIGHT: usize = 16_000;
/// The weight of backlog, per shard, that may wait for a view which live input does not wait for. A view that applies
/// 50,000 rows a second works it off before it counts as a straggler.
const MAX_BACKLOG_FOR_SLOW_VIEWS: usize = 500_000;
/// At each tick, the accumulated lag grows by one [`LAG_STEP`] for every tick of lag beyond this number. With less lag
/// than this, it shrinks by half a step. This lag alone is counted in ticks, since it asks whether they queue. See `journal/tick-length.md`.
const EASY_LAG_TICKS: u64 = 2;
const LAG_STEP: Duration = Duration::from_millis(10);
/// The accumulated lag that causes no tick backoff. A single stall of 250 ms accumulates no more than this.
const TOLERATED_LAG: Duration = Duration::from_millis(100);
/// The longest delay that is added to the usual interval between ticks.
const MAX_TICK_BACKOFF: Duration = Duration::from_millis(150);
/// The weight of live rows that one tick may admit per shard. The segment that crosses the limit is still admitted.
const LIVE_WEIGHT_PER_TICK: usize = 250_000;
/// The initial and the largest backlog window, as a weight per shard.
const MIN_BACKLOG_WINDOW: usize = 50_000;
const MAX_BACKLOG_WINDOW: usize = 400_000;
/// Input is a bulk load while it has this many backlog rows per live row.
const BULK_ROWS_TO_ONE_LIVE: usize = 5;
/// A bulk load gets its second window while the lag stays within this many of the usual intervals, which is 400 ms.
const BULK_LAG_INTERVALS: u32 = 8;
/// Fast replicas may lag by this much work, though it weighs more than [`MAX_LAG_WEIGHT`]. That outlasts the longest
/// interval between ticks twice over, so they do not run dry while input is stopped.
const MAX_LAG_WORK: Duration = Duration::from_millis(500);
/// One tick may admit this much work in live rows, though it weighs more than [`LIVE_WEIGHT_PER_TICK`].
const LIVE_WORK_PER_TICK: Duration = Duration::from_millis(150);
/// A bulk load may have this much work unapplied, though it is more than two windows. Rows take about two ticks to be
/// fetched, applied and reported, and the rest covers a worker that is held up.
const BULK_WORK: Duration = Duration::from_millis(250);
/// A tick is put off for rows of at most this weight, per shard. The fixed cost of a tick is then under a twentieth of it.
const MAX_GATHERED_WEIGHT: usize = 150_000;
/// A replica that has not reported for this long no longer counts towards the lag.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that lags by more than this is catching up.
const CATCHING_UP_LAG: Duration = Duration::from_secs(2);
/// A shard is at work while its tables lag by less than this. Flow control keeps those of a slow one well within it.
const AT_WORK_LAG: Duration = Duration::from_secs(7);
/// A reader is stuck once it has neither moved its pin nor reported an advance for this long, which outlasts any one step of a rebuild.
const STUCK_AFTER: Duration = Duration::from_mins(30);
/// How long a new sequencer waits for reports before it lets any of the log be trimmed.
const STARTUP_GRACE: Duration = Duration::from_secs(10);

/// The sequencer's view of the replicas' progress, and the limits that follow from it.
pub(crate) struct AdmissionControl {
    started: Instant,
    replicas: BTreeMap<u64, Reporter>,
    pub(crate) pace: TickPace,
    /// The ticks of the last [`REMEMBERED_FOR`], oldest first.
    loads: VecDeque<TickLoad>,
    /// The weight of backlog in each tick that has any, until the slow views have applied it too.
    backlogs: VecDeque<(TickIndex, usize)>,
    /// The weight of backlog that may be admitted but not yet applied.
    backlog_window: usize,
    /// A running total of recent lag, from which the tick backoff follows.
    accumulated_lag: Duration,
    /// The number of shards that report their progress. The limits on weights are multiplied by it.
    shards: usize,
    /// The number of shards whose workers are in other processes.
    pub(crate) remote_shards: usize,
    /// The weight that the replicas have applied in a second, on average over the latest ticks.
    weight_per_second: f64,
}

/// A replica, or some other reader that pins the log.
struct Reporter {
    report: Report,
    first_heard: Instant,
    last_heard: Instant,
    last_advanced: Instant,
}

/// What one tick admitted.
struct TickLoad {
    index: TickIndex,
    at: Instant,
    /// How far the replicas lagged when this tick was read.
    lag: Duration,
    weight: usize,
    backlog_weight: usize,
}

/// The weight of the rows that the next tick may admit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AdmissionBudget {
    pub live_weight: usize,
    pub backlog_weight: usize,
}

impl AdmissionControl {
    pub(crate) fn new(policy: TickPolicy, now: Instant) -> Self {
        Self {
            started: now,
            replicas: BTreeMap::new(),
            pace: TickPace::new(policy),
            loads: VecDeque::new(),
            backlogs: VecDeque::new(),
            backlog_window: MIN_BACKLOG_WINDOW,
            accumulated_lag: Duration::ZERO,
            shards: 1,
            remote_shards: 0,
            weight_per_second: 0.0,
        }
    }

    /// Records a replica's progress report.
    pub(crate) fn receive(&mut self, report: Report, now: Instant) {
        let known = self.replicas.get(&report.replica);
        let first_heard = known.map_or(now, |known| known.first_heard);
        let still = known.filter(|it| (it.report.keep_from, it.report.advances) == (report.keep_from, report.advances));
        let last_advanced = still.map_or(now, |known| known.last_advanced);
        self.replicas.insert(report.replica, Reporter { report, first_heard, last_heard: now, last_advanced });
        self.time_applied_ticks(now);
    }

    fn time_applied_ticks(&mut self, now: Instant) {
        let [most_views, all_views] = [self.applied(now), self.applied_by(now, |applied| applied.by_all_views)];
        let ages = self.loads.iter().map(|load| (load.index, now - load.at));
        self.pace.most_views.note_applied(most_views.unwrap_or(0), ages.clone());
        self.pace.all_views.note_applied(all_views.unwrap_or(0), ages);
    }

    /// Records a tick, and adjusts the backlog window and the tick backoff. `headers` has one header for each of the
    /// tick's segments.
    pub(crate) fn record(&mut self, entry: &TickEntry, headers: &[Arc<Header>], now: Instant) {
        let index = entry.index;
        let recent = self.replicas.values().filter(|it| now - it.last_heard < RESTART_TIMEOUT);
        self.shards = recent.filter(|it| it.report.applied.is_some()).map(|it| it.report.shard + 1).max().unwrap_or(1);
        self.backlog_window = self
            .next_backlog_window(index, now)
            .clamp(MIN_BACKLOG_WINDOW * self.shards, MAX_BACKLOG_WINDOW * self.shards);
        self.accumulated_lag = self.next_accumulated_lag(index, now).min(TOLERATED_LAG + MAX_TICK_BACKOFF);
        let lag = self.lag_behind(self.applied(now), index, now);
        let mut load = TickLoad { index, at: now, lag, weight: 0, backlog_weight: 0 };
        for (admission, header) in entry.admitted.iter().zip(headers) {
            let weight = header.applied_weight(admission);
            load.weight += weight;
            load.backlog_weight += if header.is_backlog() { weight } else { 0 };
        }
        self.backlogs.extend(load.has_backlog().then_some((index, load.backlog_weight)));
        let applied_by_slow_views = self.applied_by(now, |applied| applied.by_slow_views);
        self.backlogs.retain(|&(tick, _)| applied_by_slow_views.is_some_and(|next| tick >= next));
        self.loads.push_back(load);
        while self.loads.pop_front_if(|oldest| now - oldest.at > REMEMBERED_FOR).is_some() {}
        // A replica's report may come before the tick itself has been read here.
        self.time_applied_ticks(now);
        self.measure_speed(now);
        self.forget_silent_reporters(now);
    }

    /// Only rows that have been applied count, and over the whole of [`MAX_LAG`], so a burst raises no limit.
    fn measure_speed(&mut self, now: Instant) {
        let applied = self.applied(now).unwrap_or(0);
        let weight: usize = self.recent_loads(now).filter(|load| load.index < applied).map(|load| load.weight).sum();
        self.weight_per_second = weight as f64 / MAX_LAG.as_secs_f64();
    }

    /// The ticks of the last [`MAX_LAG`].
    fn recent_loads(&self, now: Instant) -> impl Iterator<Item = &TickLoad> {
        self.loads.range(self.loads.partition_point(|load| now - load.at > MAX_LAG)..)
    }

    /// The weight that the replicas apply in the time of `work`.
    fn weight_of(&self, work: Duration) -> usize {
        (self.weight_per_second * work.as_secs_f64()) as usize
    }

    /// The larger of a weight for each shard and a time's `work`.
    fn limit(&self, weight_per_shard: usize, work: Duration) -> usize {
        self.weight_of(work).max(weight_per_shard * self.shards)
    }

    fn forget_silent_reporters(&mut self, now: Instant) {
        let expired = self.replicas.iter().filter(|(_, it)| !self.still_pins(it, now)).map(|(&id, _)| id);
        expired.collect_vec().iter().for_each(|id| _ = self.replicas.remove(id));
    }

    /// Whether the log is still kept for `reporter`. It is kept for longer for a replica, for as long as its
    /// shard has none, or has one in place of a pair.
    fn still_pins(&self, reporter: &Reporter, now: Instant) -> bool {
        let silent_for = now - reporter.last_heard;
        if silent_for < RESTART_TIMEOUT || silent_for >= ABSENCE_TIMEOUT || reporter.report.applied.is_none() {
            return silent_for < RESTART_TIMEOUT;
        }
        let is_peer = |other: &&Reporter| {
            let Report { replica, shard, applied, .. } = other.report;
            shard == reporter.report.shard && replica != reporter.report.replica && applied.is_some()
        };
        let peers = || self.replicas.values().filter(is_peer);
        // A lone replica that restarts has a new id, and must not be taken for the peer of its former self.
        let had_peer = peers().any(|peer| peer.first_heard + REPORT_TIMEOUT < reporter.last_heard);
        let is_last = reporter.report.shard < self.remote_shards
            && peers().all(|peer| peer.last_heard < reporter.last_heard + REPORT_TIMEOUT);
        is_last || had_peer && peers().filter(|peer| now - peer.last_heard < REPORT_TIMEOUT).count() < 2
    }

    /// How many of the ticks before `next` are still to be applied by the slowest shard, taking the fastest replica of
    /// each shard. There are none if no replica reports.
    ///
    /// For example, if `next` is 10, the replicas of shard 0 are at 9 and 4, and those of shard 1 are at 7 and 6,
    /// there are 3.
    fn queued_ticks(&self, next: TickIndex, now: Instant) -> u64 {
        self.applied(now).map_or(0, |applied| next.saturating_sub(applied))
    }

    /// How long the first tick that has not been `applied` has waited, if it is before `next`. Ticks that are not
    /// remembered are taken to have been a [`TICK`] apart.
    fn lag_behind(&self, applied: Option<TickIndex>, next: TickIndex, now: Instant) -> Duration {
        let applied = applied.unwrap_or(next).min(next);
        let oldest = self.unapplied(Some(applied)).next();
        let (index, age) = oldest.map_or((next, Duration::ZERO), |load| (load.index, now - load.at));
        age + TICK * u32::try_from(index - applied).unwrap_or(u32::MAX)
    }

    fn applied(&self, now: Instant) -> Option<TickIndex> {
        self.applied_by(now, |applied| applied.by_most_views)
    }

    /// The first tick that some shard has not applied on any of its replicas, by one `measure` of their progress.
    fn applied_by(&self, now: Instant, measure: fn(AppliedTicks) -> TickIndex) -> Option<TickIndex> {
        let living = self.replicas.values().filter(|it| now - it.last_heard < REPORT_TIMEOUT);
        let by_shard = living.filter_map(|Reporter { report, .. }| Some((report.shard, measure(report.applied?))));
        by_shard.into_grouping_map().max().into_values().min()
    }

    /// How many shards have a replica whose tables are near tick `next`, or that only holds input back for lack of memory.
    pub(crate) fn shards_at_work(&self, next: TickIndex, now: Instant) -> u32 {
        let living = self.replicas.values().filter(|it| now - it.last_heard < REPORT_TIMEOUT).map(|it| it.report);
        let keeps_up = |applied: AppliedTicks| {
            applied.by_tables == 0 || self.lag_behind(Some(applied.by_tables), next, now) < AT_WORK_LAG
        };
        living.filter(|report| report.applied.is_some_and(keeps_up)).map(|report| report.shard).unique().count() as u32
    }

    pub(crate) fn shards(&self) -> usize {
        self.shards
    }

    /// How much later than usual the next tick should come. Even an empty tick costs a replica some work, so holding
    /// back rows is not enough. All replicas must see the same ticks, so only the sequencer can make fewer of them.
    pub(crate) fn tick_backoff(&self) -> Duration {
        self.accumulated_lag.saturating_sub(TOLERATED_LAG).min(self.time_to_gather(MAX_GATHERED_WEIGHT))
    }

    /// The interval before tick `next` while the replicas keep up, if the last of its live rows were announced
    /// `announced_after` the tick before. It is short enough for them to fit in a tick under this memory budget.
    pub(crate) fn interval_for_live_rows(
        &self,
        next: TickIndex,
        announced_after: Duration,
        budget_bytes: usize,
    ) -> Duration {
        let useful = self.time_to_gather(MAX_GATHERED_WEIGHT.min(tick_weight_within(budget_bytes) / 2));
        self.pace.for_live_rows(next, announced_after, useful)
    }

    /// How long rows of this weight for each shard take to come.
    fn time_to_gather(&self, weight_per_shard: usize) -> Duration {
        Duration::from_secs_f64((weight_per_shard * self.shards) as f64 / self.weight_per_second.max(1.0))
    }

    fn next_accumulated_lag(&self, next: TickIndex, now: Instant) -> Duration {
        let lag = self.queued_ticks(next, now);
        match lag.checked_sub(EASY_LAG_TICKS) {
            // Backoff would otherwise shrink until the faster replica is fully busy, and the other could not gain on it.
            None if !self.tick_backoff().is_zero() && self.has_replica_catching_up(next, now) => self.accumulated_lag,
            None => self.accumulated_lag.saturating_sub(LAG_STEP / 2),
            // A window of backlog is expected to stall a replica briefly, along with the ticks that queued behind it,
            // so that lag does not accumulate.
            Some(_) if self.unapplied(Some(next.saturating_sub(2 * lag))).any(TickLoad::has_backlog) => {
                self.accumulated_lag
            }
            Some(beyond) => self.accumulated_lag + LAG_STEP * u32::try_from(beyond).unwrap_or(u32::MAX),
        }
    }

    /// Whether some replica is far behind. One that reports no tick at all is short of memory, and needs no longer ticks.
    fn has_replica_catching_up(&self, next: TickIndex, now: Instant) -> bool {
        let living = self.replicas.values().filter(|it| now - it.last_heard < REPORT_TIMEOUT);
        let is_far_behind = |applied| applied > 0 && self.lag_behind(Some(applied), next, now) > CATCHING_UP_LAG;
        living.filter_map(|it| it.report.applied).any(|applied| is_far_behind(applied.by_most_views))
    }

    /// What tick `next` may admit. While the views or `compaction` are past a limit on lag that is only light input,
    /// and while the tables are it is nothing.
    pub(crate) fn budget(&self, next: TickIndex, compaction: &CompactionLag, now: Instant) -> AdmissionBudget {
        let applied = self.applied(now);
        if self.is_past_limits(applied, next, now) || compaction.is_excessive() {
            let applied_by_tables = self.applied_by(now, |it| it.by_tables);
            let allowed = if self.is_past_limits(applied_by_tables, next, now) { 0 } else { LIGHT_WEIGHT };
            let recent_weight = self.loads.iter().map(|load| load.weight).sum();
            return AdmissionBudget { live_weight: allowed.saturating_sub(recent_weight), backlog_weight: 0 };
        }
        let unapplied_backlog = self.unapplied(applied).map(|load| load.backlog_weight).sum();
        let in_window = self.max_backlog_weight(now).saturating_sub(unapplied_backlog);
        let waiting_for_slow_views = self.backlogs.iter().map(|&(_, weight)| weight).sum();
        let backlog_weight =
            in_window.min(self.limit(MAX_BACKLOG_FOR_SLOW_VIEWS, BULK_WORK).saturating_sub(waiting_for_slow_views));
        let backlog_weight = if compaction.holds_backlogs() { 0 } else { backlog_weight };
        AdmissionBudget { live_weight: self.limit(LIVE_WEIGHT_PER_TICK, LIVE_WORK_PER_TICK), backlog_weight }
    }

    /// Whether the ticks from `applied` to `next` are too old or too heavy to be left unapplied.
    fn is_past_limits(&self, applied: Option<TickIndex>, next: TickIndex, now: Instant) -> bool {
        let weight: usize = self.unapplied(applied).map(|load| load.weight).sum();
        self.lag_behind(applied, next, now) >= MAX_LAG || weight >= self.limit(MAX_LAG_WEIGHT, MAX_LAG_WORK)
    }

    /// The weight of backlog that may be unapplied. That is one window, unless recent input is nearly all backlog, and
    /// has had at least three windows of it.
    fn max_backlog_weight(&self, now: Instant) -> usize {
        let live_weight: usize = self.recent_loads(now).map(|load| load.weight - load.backlog_weight).sum();
        let backlog_weight: usize = self.recent_loads(now).map(|load| load.backlog_weight).sum();
        if backlog_weight < (BULK_ROWS_TO_ONE_LIVE * live_weight).max(3 * self.backlog_window) {
            return self.backlog_window;
        }
        let max_lag = BULK_LAG_INTERVALS * self.pace.policy().usual();
        let windows = if self.recent_loads(now).all(|load| load.lag <= max_lag) { 2 } else { 1 };
        self.weight_of(BULK_WORK).max(windows * self.backlog_window)
    }

    /// The backlog window for tick `next`. It doubles if a full window was applied within about the usual interval. It
    /// halves if a backlog is still unapplied well after that, or if none has come recently.
    fn next_backlog_window(&self, next: TickIndex, now: Instant) -> usize {
        let applied = self.applied(now);
        let is_old = |load: &TickLoad| now - load.at > self.pace.policy().usual() * 3 / 2;
        let is_heavy = self.unapplied(applied).any(|load| load.has_backlog() && is_old(load));
        let was_whole =
            self.loads.back().is_some_and(|last| last.backlog_weight >= self.backlog_window && !is_old(last));
        if was_whole && applied >= Some(next) {
            self.backlog_window * 2
        } else if is_heavy || !self.recent_loads(now).any(TickLoad::has_backlog) {
            self.backlog_window / 2
        } else {
            self.backlog_window
        }
    }

    /// The remembered ticks from `applied` on. There are none if no replica reports.
    fn unapplied(&self, applied: Option<TickIndex>) -> impl Iterator<Item = &TickLoad> {
        self.loads.range(self.loads.partition_point(|load| applied.is_none_or(|applied| load.index < applied))..)
    }

    /// The first ticks that replicas may still need. That is tick 0 until every replica has had time to report. If one of
    /// the remote shards has not reported at all, its replicas were away before this sequencer started.
    pub(crate) fn pinned_from(&self, now: Instant) -> LogPins {
        let heard = self.replicas.values().filter(|it| it.report.applied.is_some()).map(|it| it.report.shard);
        let misses_a_shard = || heard.filter(|&shard| shard < self.remote_shards).unique().count() < self.remote_shards;
        if now - self.started < STARTUP_GRACE || now - self.started < ABSENCE_TIMEOUT && misses_a_shard() {
            return LogPins { by_any: Some(0), by_advancing: Some(0) };
        }
        let advancing = self.replicas.values().filter(|it| now - it.last_advanced < STUCK_AFTER);
        LogPins {
            by_any: self.replicas.values().filter_map(|it| it.report.keep_from).min(),
            by_advancing: advancing.filter_map(|it| it.report.keep_from).min(),
        }
    }
}

impl TickLoad {
    fn has_backlog(&self) -> bool {
        self.backlog_weight > 0
    }
}

impl AdmissionBudget {
    /// The remaining budget for segments of the same kind as this one, live or backlog.
    pub(crate) fn left_for(&mut self, header: &Header) -> &mut usize {
        if header.is_backlog() { &mut self.backlog_weight } else { &mut self.live_weight }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first tick that is pinned after `seconds`. Each of the `replicas` reports during its own range of seconds,
    /// and pins the tick with its own number.
    fn pinned_after(seconds: u64, replicas: &[std::ops::Range<u64>]) -> Option<TickIndex> {
        let started = Instant::now();
        let at = |second| started + Duration::from_secs(second);
        let mut control =
            AdmissionControl { remote_shards: 1, ..AdmissionControl::new(TickPolicy::default(), started) };
        for second in 0..=seconds {
            for (replica, _) in (0..).zip(replicas).filter(|(_, alive)| alive.contains(&second)) {
                let applied = Some(AppliedTicks::before(second));
                control
                    .receive(Report { replica, shard: 0, applied, keep_from: Some(replica), advances: 0 }, at(second));
            }
            control.forget_silent_reporters(at(second));
        }
        control.pinned_from(at(seconds)).by_any
    }

    #[test]
    fn ticks_that_have_backed_off_stay_so_while_a_replica_catches_up() {
        let now = Instant::now();
        let shrinks = |backoff_ms, other_at| {
            let mut control = AdmissionControl::new(TickPolicy::default(), now);
            control.accumulated_lag = TOLERATED_LAG + Duration::from_millis(backoff_ms);
            for (replica, next) in [(0, 1000), (1, other_at)] {
                let applied = Some(AppliedTicks::before(next));
                control.receive(Report { replica, shard: 0, applied, keep_from: None, advances: 0 }, now);
            }
            control.next_accumulated_lag(1000, now) < control.accumulated_lag
        };
        assert!(!shrinks(50, 800));
        assert!(shrinks(50, 995));
        assert!(shrinks(0, 800), "a slow replica costs nothing beside one that has time to spare");
    }

    #[test]
    fn input_stops_for_a_lag_of_two_seconds_however_many_ticks_that_is() {
        let started = Instant::now();
        for interval in [4, 50, 200].map(Duration::from_millis) {
            let mut control = AdmissionControl::new(TickPolicy::default(), started);
            let is_stopped = |&index: &TickIndex| {
                let at = started + interval * index as u32;
                let applied = Some(AppliedTicks::before(0));
                control.receive(Report { replica: 0, shard: 0, applied, keep_from: None, advances: 0 }, at);
                let budget = control.budget(index, &CompactionLag::default(), at);
                control.loads.push_back(TickLoad { index, at, lag: Duration::ZERO, weight: 0, backlog_weight: 0 });
                budget.live_weight == 0
            };
            assert_eq!((0..).find(is_stopped).map(|index| interval * index as u32), Some(MAX_LAG));
        }
    }

    #[test]
    fn the_log_is_kept_for_an_absent_replica_until_it_is_replaced_or_has_been_away_too_long() {
        assert_eq!(pinned_after(300, &[0..20, 0..999]), Some(0));
        assert_eq!(pinned_after(300, &[0..20, 0..200]), Some(0), "its peer has died too");
        assert_eq!(pinned_after(300, &[0..20, 0..999, 100..999]), Some(1), "it has been replaced");
        assert_eq!(pinned_after(700, &[0..20, 0..999]), Some(1));
        assert_eq!(pinned_after(60, &[0..20, 20..999]), Some(1), "a lone replica has restarted");
    }

    #[test]
    fn the_log_is_kept_for_ten_minutes_for_a_shard_that_has_no_replica() {
        assert_eq!(pinned_after(600, &[]), Some(0), "it went away before this sequencer started");
        assert_eq!(pinned_after(700, &[]), None);
        assert_eq!(pinned_after(1100, &[0..20, 0..500]), Some(1), "its other replica went long before");
        assert_eq!(pinned_after(1200, &[0..20, 0..500]), None);
    }
}
