//! Which event times a table accepts and holds at each commit time, however its limits have been altered.
//!
//! Invariant: the oldest time that is accepted and the sealed time never go back. Nor does the time through which rows
//! have expired, unless all those rows are [cleared](TimeLimits::is_cleared) first. Each is a function of the commit time,
//! and an alteration changes it only for later commit times. So a batch that is resent after an alteration gets the
//! answer that it got before.
//!
//! For example, a lateness of 1 hour is raised to 3 hours at 12:00. The cutoff, which was 11:00 then, stands still until
//! 14:00, and moves with the clock from there. See `journal/altering-lateness-and-retention.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ADMISSION_WINDOW, CommitTime, EventTime, Table};

/// How long a lateness still applies after it has been relaxed. A gateway whose catalog is no older than this can
/// therefore declare `sealed` without asking the log. It is twice as long as a failover of the sequencer may take.
pub const LATENESS_GRACE: Duration = Duration::from_secs(10);

/// The limits that a table had during one span of commit time, which begins where the previous one ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeLimits {
    /// The time of the tick that altered the limits. It is [`CommitTime::END`] until that has been committed.
    pub until: CommitTime,
    /// The table's lateness in that span.
    pub lateness: Option<Duration>,
    /// The table's earliness in that span.
    pub earliness: Option<Duration>,
    /// The table's retention in that span.
    pub retention: Option<Duration>,
    /// Whether the rows that had expired by `until` are removed from the log at that tick, as by a purge. Neither this
    /// retention nor an earlier one then applies to the rows that arrive later.
    pub is_cleared: bool,
}

impl TimeLimits {
    /// The latest event time that the lateness of these former limits ever seals.
    pub fn last_sealed(&self) -> Option<EventTime> {
        let last_applied = self.until.saturating_add(LATENESS_GRACE).as_event_time();
        Some(last_applied.saturating_sub(self.lateness?).saturating_sub(ADMISSION_WINDOW))
    }
}

impl Table {
    /// The limits that were last set.
    pub fn limits(&self) -> TimeLimits {
        let Self { lateness, earliness, retention, .. } = *self;
        TimeLimits { until: CommitTime::END, lateness, earliness, retention, is_cleared: false }
    }

    /// Whether an earlier release has left limits that may drop rows too soon. It stored a month as 30 days, and did not
    /// [clear](TimeLimits::is_cleared) expired rows.
    pub fn has_outdated_limits(&self) -> bool {
        !self.has_reviewed_limits
            && (self.retention_in_short_months().is_some() || self.formerly_expired_through().is_some())
    }

    /// The retention as a number of months of 30 days, if it is a whole one.
    pub fn retention_in_short_months(&self) -> Option<u64> {
        const MONTH: Duration = Duration::from_hours(30 * 24);
        let retention = self.retention.filter(|it| it.as_micros().is_multiple_of(MONTH.as_micros()))?;
        Some(retention.as_secs() / MONTH.as_secs())
    }

    /// When the limits were last altered, or zero if they never were. It is [`CommitTime::END`] in a catalog whose
    /// alteration has not been committed.
    pub fn limits_since(&self) -> CommitTime {
        self.former_limits.last().map_or(CommitTime::default(), |limits| limits.until)
    }

    /// Like [`Self::limits_since`], but for the retention alone.
    pub fn retention_since(&self) -> CommitTime {
        let other = self.former_limits.iter().rfind(|limits| limits.retention != self.retention);
        other.map_or(CommitTime::default(), |limits| limits.until)
    }

    /// When the table last lost rows by becoming another revision, or zero if it never did.
    pub fn revised_at(&self) -> CommitTime {
        self.retention_since().max(self.purged_at)
    }

    /// The oldest event time that is accepted from a batch that is judged at `time`, if there is such a limit.
    pub fn oldest_accepted(&self, time: CommitTime) -> Option<EventTime> {
        self.lateness_cutoff(time, time)
    }

    /// Whether one of `rows` was in time at `then`, and is too late `now`. If its event time was computed from the commit
    /// time `then`, it is late only for having been delayed, and should be computed again.
    pub fn has_turned_late(&self, rows: &crate::Chunk, then: CommitTime, now: CommitTime) -> bool {
        let Some((column, oldest)) = self.event_time.zip(self.oldest_accepted(now)) else { return false };
        let passed = self.oldest_accepted(then).unwrap_or(EventTime(i64::MIN))..oldest;
        let times = rows.column(column);
        (0..).zip(times.words()).any(|(row, &time)| passed.contains(&EventTime(time)) && !times.is_null(row))
    }

    /// Whether a row that leaves out its event time is given one.
    pub fn has_default_event_time(&self) -> bool {
        self.event_time.is_some_and(|column| self.defaults.contains_key(&column))
    }

    /// The newest event time that is accepted from a batch that is judged at `time`, if there is such a limit. It errs
    /// towards accepting, wherever in the admission window the stamp falls.
    pub fn newest_accepted(&self, time: CommitTime) -> Option<EventTime> {
        let earliness = self.limits_begun_by(time).last()?.earliness?;
        Some(time.saturating_add(ADMISSION_WINDOW).as_event_time().saturating_add(earliness))
    }

    /// No row with this event time or an earlier one has a stamp later than `complete`.
    pub fn sealed(&self, complete: CommitTime) -> Option<EventTime> {
        // The rows of the transaction that alters the limits are judged by the old ones, and are stamped a millisecond
        // after the alteration. So the new limits seal nothing until then.
        let begun_by = complete.saturating_sub(Duration::from_millis(1));
        Some(self.lateness_cutoff(complete, begun_by)?.saturating_sub(ADMISSION_WINDOW))
    }

    /// At `time`, the rows with this event time or an earlier one have expired.
    pub fn expired_through(&self, time: CommitTime) -> Option<EventTime> {
        self.retention_cutoff(time, time)
    }

    /// Like [`Self::expired_through`], but leaves out a retention that was set at that very `time`.
    pub fn expired_before_alteration(&self, time: CommitTime) -> Option<EventTime> {
        self.retention_cutoff(time, time.saturating_sub(Duration::from_millis(1)))
    }

    /// The rows with this event time or an earlier one expired under a former retention, and the log may still have some.
    /// So the table holds no such row, whenever it arrived.
    pub fn formerly_expired_through(&self) -> Option<EventTime> {
        let uncleared = self.former_limits.iter().rev().take_while(|limits| !limits.is_cleared);
        let committed = uncleared.filter(|limits| limits.until < CommitTime::END);
        committed.filter_map(|limits| Some(limits.until.as_event_time().saturating_sub(limits.retention?))).max()
    }

    /// The latest event time among the rows that have been [cleared](TimeLimits::is_cleared) since the table had the
    /// definition `earlier`.
    pub fn cleared_since(&self, earlier: &Self) -> Option<EventTime> {
        let cleared = self.former_limits.iter().skip(earlier.former_limits.len()).filter(|limits| limits.is_cleared);
        cleared.filter_map(|limits| self.expired_before_alteration(limits.until)).max()
    }

    /// The first commit time at which a row with this event time is gone. It is zero if the row expired under a former
    /// retention.
    pub fn expires_at(&self, row: EventTime) -> CommitTime {
        if Some(row) <= self.formerly_expired_through() {
            return CommitTime::default();
        }
        self.retention.map_or(CommitTime::END, |retention| row.saturating_add(retention).reached_at())
    }

    /// The latest cutoff that any retention has reached at `time`, among those that had been set by `begun_by`.
    fn retention_cutoff(&self, time: CommitTime, begun_by: CommitTime) -> Option<EventTime> {
        let cutoff =
            |limits: TimeLimits| Some(time.min(limits.until).as_event_time().saturating_sub(limits.retention?));
        let cleared = self.former_limits.iter().rposition(|limits| limits.is_cleared && limits.until < time);
        self.limits_begun_by(begun_by).skip(cleared.map_or(0, |last| last + 1)).filter_map(cutoff).max()
    }

    /// The latest cutoff that any lateness has reached at `time`, among those that had been set by `begun_by`.
    fn lateness_cutoff(&self, time: CommitTime, begun_by: CommitTime) -> Option<EventTime> {
        let cutoff = |limits: TimeLimits| {
            Some(time.min(limits.until.saturating_add(LATENESS_GRACE)).as_event_time().saturating_sub(limits.lateness?))
        };
        self.limits_begun_by(begun_by).filter_map(cutoff).max()
    }

    /// The limits that had been set by `time`, oldest first.
    fn limits_begun_by(&self, time: CommitTime) -> impl Iterator<Item = TimeLimits> {
        let superseded = self.former_limits.partition_point(|limits| limits.until <= time);
        self.former_limits.iter().copied().chain([self.limits()]).take(superseded + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableId;

    #[test]
    fn no_alteration_moves_a_cutoff_back_or_changes_what_a_gateway_may_have_declared() {
        let spans = [None, Some(1), Some(30), Some(100)].map(|seconds| seconds.map(Duration::from_secs));
        let second = |second: u64| CommitTime(1_000_000 + second * 1000);
        for choices in 0..spans.len().pow(4) {
            let span = |step: u32| spans[choices / spans.len().pow(step) % spans.len()];
            let mut table = Table { lateness: span(0), retention: span(0), ..Table::new(TableId(0), "t", Vec::new()) };
            for (step, at) in [(1, 10), (2, 13), (3, 60)] {
                let before = table.clone();
                table.former_limits.push(TimeLimits { until: second(at), ..table.limits() });
                table.lateness = span(step);
                table.retention = span(step);
                let cutoffs = |table: &Table, time| {
                    [table.oldest_accepted(time), table.sealed(time), table.expired_through(time)]
                };
                for now in 0..200 {
                    let [these, next] = [now, now + 1].map(|now| cutoffs(&table, second(now)));
                    assert!(these.iter().zip(next).all(|(this, next)| *this <= next), "{table:?} at {now}");
                    assert!(now >= at || these == cutoffs(&before, second(now)), "{table:?} at {now}");
                    let may_be_unaware = second(now) <= second(at).saturating_add(LATENESS_GRACE);
                    assert!(!may_be_unaware || before.sealed(second(now)) <= these[1], "{table:?} at {now}");
                }
            }
        }
    }
}
