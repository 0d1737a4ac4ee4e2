//! Checks that time only moves forward: a request that begins after a time was reported is answered at that time or
//! later.

use std::collections::BTreeSet;

use super::Place;
use crate::record::{Event, Line, Millis, Promise, Reading};

#[derive(Default)]
pub(super) struct Forward {
    /// Any time that a client was told: a stamp, or the time of an answer.
    pub told: HighWater,
    /// The greatest time that a client was told is complete, and so closed to new batches.
    pub complete: HighWater,
    times: BTreeSet<Millis>,
}

impl Forward {
    pub(super) fn see(&mut self, event: &Event, here: &mut Place) {
        let (exchange, is_answer) = match event {
            Event::Read { how: Reading::AsOf(_), .. } => return,
            Event::Read { how: Reading::StaleLookup(floor), exchange, .. } => {
                if let Some(time) = exchange.time().filter(|time| time < floor) {
                    here.violated(Promise::OnlyForward, format!("answered at {time}, though it had to reach {floor}"));
                }
                (exchange, false)
            }
            Event::Read { how: Reading::Sunk, exchange, .. } => (exchange, false),
            Event::Read { exchange, .. } | Event::Listed(exchange) => (exchange, true),
            Event::Wrote { exchange, .. } | Event::Created { exchange, .. } | Event::Dropped { exchange, .. } => {
                (exchange, false)
            }
            _ => return,
        };
        let Some(time) = exchange.time() else { return };
        if is_answer {
            self.require_fresh(exchange.began_after, time, here);
        }
        match event {
            Event::Read { .. } => self.declare(time, here.line),
            Event::Wrote { .. } | Event::Created { .. } => drop(self.times.insert(time)),
            _ => {}
        }
        self.told.raise(here.line, time);
    }

    pub(super) fn require_fresh(&self, began_after: Line, time: Millis, here: &mut Place) {
        if let Some((line, floor)) = self.told.at(began_after).filter(|&(_, floor)| time < floor) {
            here.violated(Promise::OnlyForward, format!("answered at {time}, though line {line} had told of {floor}"));
        }
    }

    pub(super) fn declare(&mut self, time: Millis, line: Line) {
        self.times.insert(time);
        self.told.raise(line, time);
        self.complete.raise(line, time);
    }

    /// Every stamp and complete time, in order.
    pub(super) fn times_told(&self, until: Millis) -> Vec<Millis> {
        self.times.range(..=until).copied().collect()
    }
}

/// The greatest value so far, as of any line.
#[derive(Default)]
pub(super) struct HighWater(Vec<(Line, Millis)>);

impl HighWater {
    pub(super) fn raise(&mut self, line: Line, value: Millis) {
        if self.0.last().is_none_or(|&(_, highest)| highest < value) {
            self.0.push((line, value));
        }
    }

    /// The value, and the line that set it.
    pub(super) fn at(&self, line: Line) -> Option<(Line, Millis)> {
        self.0[..self.0.partition_point(|&(raised, _)| raised <= line)].last().copied()
    }
}
