//! Decides how long a writer collects requests before it writes them as one segment.
//!
//! A segment costs the blob stores two syncs and every replica a read, however small it is. So the writers together aim
//! at a few segments per tick. They need no coordination for that, since each reads how many segments the last tick
//! had.

use std::time::Duration;

/// How many segments all the writers together aim to put in one tick.
const SEGMENTS_PER_TICK: usize = 8;
/// How many segments one writer makes per tick at most. More would save little latency, compared with the wait for the
/// tick.
const MAX_SEGMENTS_PER_WRITER: u32 = 4;
/// The shortest linger, which is about a quarter of the usual tick. It keeps early ticks from multiplying a stream's segments.
const MIN_LINGER: Duration = Duration::from_millis(12);
/// A longer interval between ticks is an outage, and counts as only this long.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The time that a writer leaves between two segments of one lane.
pub(super) struct Linger {
    /// A moving average of the interval between ticks that admit segments.
    tick: Duration,
    duration: Duration,
}

impl Linger {
    pub(super) fn new() -> Self {
        Self { tick: Duration::ZERO, duration: MIN_LINGER }
    }

    /// How long to wait after drafting a segment before drafting the next.
    pub(super) fn duration(&self) -> Duration {
        self.duration
    }

    /// Records a tick that admitted `segments` and came `after` the one before. Both estimates are moving averages, so
    /// one unusual tick changes little.
    ///
    /// For example, four busy writers that linger for 12.5 ms put 16 segments in a 50 ms tick. That is twice the
    /// target, so each moves towards 25 ms.
    pub(super) fn receive(&mut self, after: Duration, segments: usize) {
        // An idle log's ticks are further apart than a busy one's will be.
        if segments > 0 {
            self.tick = (self.tick * 15 + after.min(MAX_TICK_INTERVAL)) / 16;
        }
        let wanted = self.duration * segments.min(2 * SEGMENTS_PER_TICK) as u32 / SEGMENTS_PER_TICK as u32;
        self.duration =
            ((self.duration * 7 + wanted) / 8).clamp(self.tick / MAX_SEGMENTS_PER_WRITER, self.tick).max(MIN_LINGER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The linger, in milliseconds, on which this many busy writers settle.
    fn gather_ms(writers: u128, tick_ms: u64) -> u128 {
        let mut linger = Linger::new();
        let tick = Duration::from_millis(tick_ms);
        for _ in 0..500 {
            linger.receive(tick, (writers * tick.as_micros() / linger.duration().as_micros()) as usize);
        }
        linger.duration().as_micros().div_ceil(1000)
    }

    #[test]
    fn more_writers_and_longer_ticks_mean_longer_gathering_but_never_beyond_a_tick() {
        assert_eq!([gather_ms(1, 50), gather_ms(2, 50), gather_ms(30, 50), gather_ms(1, 200)], [13, 13, 50, 50]);
        assert!((22..=26).contains(&gather_ms(4, 50)));
    }
}
