//! How long a writer gathers requests into one segment.
//!
//! A segment costs its stores two syncs and every replica a read, however small it is. So the writers between them aim at
//! a few segments a tick. They need not talk for that, since each of them reads how many the last tick had.

use std::time::Duration;

const SEGMENTS_PER_TICK: usize = 8;
/// Gathering for less would save little waiting, beside that for the tick.
const MAX_SEGMENTS_PER_WRITER: u32 = 4;
const MIN_LINGER: Duration = Duration::from_millis(12);
/// Ticks further apart than this are an outage.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Linger {
    tick: Duration,
    duration: Duration,
}

impl Linger {
    pub(super) fn new() -> Self {
        Self { tick: Duration::ZERO, duration: MIN_LINGER }
    }

    pub(super) fn duration(&self) -> Duration {
        self.duration
    }

    /// Takes in a tick that came `after` the one before. One odd tick moves neither figure far.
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

    /// What so many busy writers settle on.
    fn gather_ms(writers: u128, tick_ms: u64) -> u128 {
        let (mut linger, tick) = (Linger::new(), Duration::from_millis(tick_ms));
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
