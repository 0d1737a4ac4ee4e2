//! The wall clock that commit time follows.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use deltaflow_model::CommitTime;
use rustix::time::{ClockId, clock_gettime};

/// The longest forward step that is followed at once. It is how far one clock may move a cluster's commit time.
pub(crate) const MAX_STEP: Duration = Duration::from_secs(5);
/// Commit time gains on a clock that is ahead by one second in this many. So a true correction of a minute is made up
/// in twenty, while a clock that is wrong for an hour expires rows only three minutes early.
const SLEW_DIVISOR: u32 = 20;
/// A start that finds the log older than this is worth a warning. An ordinary restart takes far less.
pub(crate) const LONG_OUTAGE: Duration = Duration::from_mins(10);
/// A clock that was behind the log at the start says nothing of how long the server was down. Its correction is followed
/// at once if it implies no longer an outage than this, which is enough for a reboot.
const MAX_UNSEEN_OUTAGE: Duration = Duration::from_mins(1);
/// The most that one tick advances while the clock is behind, which is half the most that it adds to the running time.
const MAX_PACED_STEP: Duration = Duration::from_millis(125);
/// A system clock that can't be set, and that keeps running while the process is stopped or the machine is suspended.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// Proposes each tick's time. It may step back: a tick's time is this, or the last time plus one if that is later.
pub trait Clock: Send + Sync + 'static {
    /// The current time, or `None` while it can't be trusted, as when too few machines agree. No tick is made without a
    /// time.
    fn now(&self) -> Option<CommitTime>;

    /// Tells the clock the time of the log's last tick. A sequencer calls this before it first asks for the time.
    fn resume_after(&self, _last_tick: CommitTime) {}

    /// Tells the clock that a transaction waits for a tick at this time. Only a clock that stands still has anything to do.
    fn note_awaited(&self, _time: CommitTime) {}

    /// The time to propose for the tick after `last_tick`, which the sequencer read this long ago.
    fn tick_time(&self, _last_tick: CommitTime, _waited: Duration) -> Option<CommitTime> {
        self.now()
    }
}

/// The time for the tick after `last_tick`, given that the clock says `now`. While the clock is far behind, commit time
/// advances at half speed. So the clock catches up in the end, and meanwhile snapshots are made and leases run out.
pub fn keep_pace(now: CommitTime, last_tick: CommitTime, waited: Duration) -> CommitTime {
    if last_tick.since(now) > MAX_STEP { last_tick.saturating_add(MAX_PACED_STEP.min(waited / 2)) } else { now }
}

/// This machine's clock, trusted as it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

/// This machine's clock, without any large step forward. It is for a lone server, which has no other clock to ask.
///
/// One tick that is a day ahead would expire every row, and commit time never goes back. So each reading is compared
/// with the machine's uptime. Only the first is trusted, and it is taken when the clock is made. See
/// `journal/a-clock-that-jumps.md`.
#[derive(Debug)]
pub struct SteadyClock(Mutex<StepFilter>);

/// Decides which readings of the wall clock to follow. It reads no clock itself.
#[derive(Debug, Default)]
struct StepFilter {
    /// The time of the log's last tick. A wall clock that is behind it is known to be wrong, so the estimate then starts
    /// from this time.
    last_tick: CommitTime,
    /// Whether the wall clock was behind the last tick at the start, and has yet to be put right.
    awaits_correction: bool,
    /// The filter's own estimate of the time since the Unix epoch, and the uptime at which it was made.
    reckoned: Option<(Duration, Duration)>,
    is_refusing: bool,
}

/// A clock that stands still until it is set.
#[derive(Debug)]
pub struct ScriptedClock(AtomicU64);

impl Clock for SystemClock {
    fn now(&self) -> Option<CommitTime> {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).ok()?;
        Some(CommitTime(0).saturating_add(since_epoch))
    }
}

impl SteadyClock {
    /// A clock that does not trust even its first reading, since it knows when the machine was `booted`.
    pub(crate) fn since_boot(booted: CommitTime) -> Self {
        let reckoned = uptime().map(|uptime| (Duration::from_millis(booted.0) + uptime, uptime));
        Self(Mutex::new(StepFilter { reckoned, ..StepFilter::default() }))
    }

    /// When the machine was booted, by this clock's own estimate of the time.
    pub(crate) fn booted(&self) -> Option<CommitTime> {
        let (time, uptime) = self.0.lock().expect("nothing panics while holding this lock").reckoned?;
        Some(CommitTime(0).saturating_add(time.checked_sub(uptime)?))
    }
}

pub(crate) fn uptime() -> Option<Duration> {
    Duration::try_from(clock_gettime(UPTIME)).ok()
}

impl Default for SteadyClock {
    fn default() -> Self {
        let clock = Self(Mutex::default());
        clock.now();
        clock
    }
}

impl Clock for SteadyClock {
    fn now(&self) -> Option<CommitTime> {
        let mut filter = self.0.lock().expect("nothing panics while holding this lock");
        // The wall clock is read first, so that a pause between the two readings can't look like a step.
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).ok()?;
        Some(CommitTime(0).saturating_add(filter.read(wall, uptime()?)))
    }

    fn tick_time(&self, last_tick: CommitTime, waited: Duration) -> Option<CommitTime> {
        Some(keep_pace(self.now()?, last_tick, waited))
    }

    fn resume_after(&self, last_tick: CommitTime) {
        self.0.lock().expect("nothing panics while holding this lock").resume_after(last_tick);
        let gap = self.now().map_or(Duration::ZERO, |now| now.since(last_tick));
        if last_tick > CommitTime(0) && gap > LONG_OUTAGE {
            tracing::warn!(
                "the clock is {} minutes past the log's last entry. This is taken to be an outage, so the rows whose \
                 retention ran out meanwhile now expire",
                gap.as_secs() / 60
            );
        }
    }
}

impl StepFilter {
    fn resume_after(&mut self, last_tick: CommitTime) {
        self.last_tick = last_tick;
        // The first reading is judged again, now that it can be compared with the log.
        if let Some((wall, uptime)) = self.reckoned.take() {
            self.read(wall, uptime);
        }
    }

    /// The time to use, given that the wall clock says `wall` at this `uptime`.
    ///
    /// Say that the estimate was 12:00:00, and 20 s of uptime have passed. It is now 12:00:20, or up to 12:00:21 if the
    /// wall clock is ahead of that. A wall clock of 12:00:24 is followed, and so is one of 09:00, but not one of 13:00.
    fn read(&mut self, wall: Duration, uptime: Duration) -> Duration {
        let Some((earlier, earlier_uptime)) = self.reckoned else {
            let last_tick = Duration::from_millis(self.last_tick.0);
            self.awaits_correction = wall < last_tick;
            self.reckoned = Some((wall.max(last_tick), uptime));
            return wall;
        };
        // The estimate never follows a step back, or the step that corrects it would be refused.
        let elapsed = uptime.saturating_sub(earlier_uptime);
        let least = earlier + elapsed;
        let is_correction = self.awaits_correction && (least..=least + MAX_UNSEEN_OUTAGE).contains(&wall);
        self.awaits_correction &= !is_correction;
        let reckoned = if is_correction { wall } else { wall.clamp(least, least + elapsed / SLEW_DIVISOR) };
        self.reckoned = Some((reckoned, uptime));

        let ahead = wall.saturating_sub(reckoned);
        let was_refusing = std::mem::replace(&mut self.is_refusing, ahead > MAX_STEP);
        match (was_refusing, self.is_refusing) {
            (false, true) => tracing::warn!(
                "the clock has jumped {} s ahead, and commit time does not follow it. If the clock is wrong, set it \
                 before this machine next boots, or rows will expire. If it is right, stop the server, remove the file \
                 `clock` from its folder, and start it again",
                ahead.as_secs()
            ),
            (true, false) => tracing::info!("commit time follows the clock again"),
            _ => {}
        }
        if self.is_refusing { reckoned } else { wall }
    }
}

impl ScriptedClock {
    /// A clock that reads `time`.
    pub fn new(time: CommitTime) -> Self {
        Self(AtomicU64::new(time.0))
    }

    /// Moves the clock to `time`, which may be earlier.
    pub fn set(&self, time: CommitTime) {
        self.0.store(time.0, Ordering::SeqCst);
    }
}

impl Clock for ScriptedClock {
    fn now(&self) -> Option<CommitTime> {
        Some(CommitTime(self.0.load(Ordering::SeqCst)))
    }

    fn note_awaited(&self, time: CommitTime) {
        self.0.fetch_max(time.0, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 43_200;
    const DAY: u64 = 86_400;

    /// The times that are used, given each reading of the wall clock with its uptime. All are in seconds.
    fn times<const N: usize>(last_tick: u64, readings: [(u64, u64); N]) -> [u64; N] {
        let mut filter = StepFilter { last_tick: CommitTime(1000 * last_tick), ..StepFilter::default() };
        readings.map(|(wall, uptime)| filter.read(Duration::from_secs(wall), Duration::from_secs(uptime)).as_secs())
    }

    #[test]
    fn a_large_step_forward_is_not_followed_nor_are_many_small_ones() {
        assert_eq!(times(0, [(NOON, 0), (NOON + DAY, 1), (NOON + 2, 2)]), [NOON, NOON + 1, NOON + 2]);
        assert_eq!(times(0, [(NOON, 0), (NOON + 5, 1), (NOON + 10, 2)]), [NOON, NOON + 5, NOON + 2]);
    }

    #[test]
    fn a_clock_that_starts_behind_the_log_still_knows_when_the_machine_booted() {
        let clock = SteadyClock::default();
        clock.resume_after(SystemClock.now().unwrap().saturating_add(Duration::from_secs(DAY)));
        assert!(clock.booted().is_some());
    }

    #[test]
    fn a_pause_and_an_outage_are_followed() {
        assert_eq!(times(0, [(NOON, 0), (NOON + DAY, DAY)]), [NOON, NOON + DAY]);
        assert_eq!(times(NOON, [(NOON + DAY, 0), (NOON + DAY + 1, 1)]), [NOON + DAY, NOON + DAY + 1]);
    }

    #[test]
    fn a_step_that_lasts_is_made_up_gradually() {
        assert_eq!(times(0, [(NOON, 0), (NOON + 660, 600), (NOON + 1260, 1200)]), [NOON, NOON + 630, NOON + 1260]);
    }

    #[test]
    fn a_clock_that_was_behind_may_be_put_right_at_once() {
        assert_eq!(times(0, [(NOON, 0), (7, 1), (NOON + 2, 2)]), [NOON, 7, NOON + 2]);
        assert_eq!(times(NOON, [(7, 0), (NOON + 60, 1), (NOON + DAY, 2)]), [7, NOON + 60, NOON + 61]);
    }

    #[test]
    fn a_jump_is_not_followed_after_a_start_with_the_clock_behind() {
        let readings = [(NOON - 60, 0), (NOON + DAY, 5), (NOON + 8, 6)];
        assert_eq!(times(NOON, readings), [NOON - 60, NOON + 5, NOON + 8]);
    }

    #[test]
    fn a_jump_while_the_log_is_being_recovered_is_not_followed() {
        let clock = SteadyClock::default();
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        let uptime = Duration::try_from(clock_gettime(UPTIME)).unwrap();
        let tomorrow = wall + Duration::from_secs(DAY);
        assert!(clock.0.lock().unwrap().read(tomorrow, uptime) < wall + MAX_STEP);
    }

    #[test]
    fn commit_time_advances_at_half_speed_while_the_clock_is_far_behind() {
        let last_tick = SystemClock.now().unwrap().saturating_add(Duration::from_hours(1));
        let clock = SteadyClock::default();
        clock.resume_after(last_tick);
        assert_eq!(clock.tick_time(last_tick, Duration::from_millis(50)), Some(CommitTime(last_tick.0 + 25)));
        assert_eq!(clock.tick_time(last_tick, Duration::from_hours(5)), Some(CommitTime(last_tick.0 + 125)));
    }
}
