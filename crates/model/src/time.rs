//! The two kinds of time: when the cluster accepted a row, and when the row says it happened.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest that a row may wait for its stamp after it has passed the lateness check. A table's sealed time
/// therefore trails by this much beyond its lateness. The documented bound is 5 s.
pub const ADMISSION_WINDOW: Duration = Duration::from_secs(4);

/// When the cluster accepted a batch, in Unix milliseconds. Dataflows advance by this, and it is a view's `now()`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitTime(pub u64);

/// When a row says it happened, in Unix microseconds. It is ordinary data, so it can be late or implausible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventTime(pub i64);

impl CommitTime {
    /// Later than any time that will ever come.
    pub const END: Self = Self(u64::MAX);

    /// The earliest time that is later than this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The time `span` later, in whole milliseconds, or [`END`](Self::END) on overflow.
    pub fn saturating_add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(millis(span)))
    }

    /// The time `span` earlier, in whole milliseconds, but not before the epoch.
    pub fn saturating_sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(millis(span)))
    }

    /// How long after `earlier` this is, or zero if it isn't.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    /// The event time of a row that happened at this very moment.
    pub fn as_event_time(self) -> EventTime {
        EventTime(i64::try_from(self.0).unwrap_or(i64::MAX).saturating_mul(1000))
    }
}

impl EventTime {
    /// The time `span` later, or the latest possible time on overflow.
    #[inline]
    pub fn saturating_add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }

    /// The time `span` earlier, or the earliest possible time on overflow.
    pub fn saturating_sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }

    /// The first commit time at which `now() >= self`.
    #[inline]
    pub fn reached_at(self) -> CommitTime {
        CommitTime(u64::try_from(self.0).unwrap_or(0).div_ceil(1000))
    }
}

impl fmt::Display for CommitTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

#[inline]
fn micros(span: Duration) -> i64 {
    span.as_micros().try_into().unwrap_or(i64::MAX)
}

/// Whether the word of a date or a timestamp stands for `infinity` or `-infinity`.
#[inline]
pub fn is_infinite_time(word: i64) -> bool {
    word == i64::MAX || word == i64::MIN
}

/// Rounds a `timestamp` or a `time`, in microseconds, to so many decimals of a second. As in PostgreSQL, a half is
/// rounded away from the year 2000 in a timestamp, and up in a time.
pub fn round_time(micros: i64, ty: crate::Type, decimals: u8) -> i64 {
    const MICROS_TO_2000: i64 = 946_684_800_000_000;
    if is_infinite_time(micros) {
        return micros;
    }
    let unit = 10_i64.pow(6_u32.saturating_sub(decimals.into()));
    let half = if ty == crate::Type::Time || micros >= MICROS_TO_2000 { unit / 2 } else { (unit - 1) / 2 };
    let raised = micros.saturating_add(half);
    raised.saturating_sub(raised.rem_euclid(unit))
}
