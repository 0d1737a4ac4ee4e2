//! The last hour of freshness, input and memory, for the console.
//!
//! Each gateway keeps its own in memory. The steps are aligned to the clock, so that those of all gateways can be merged,
//! and one gateway's restart leaves no gap.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The length of one step of the history.
pub(crate) const HISTORY_STEP: Duration = Duration::from_secs(5);
const STEP_MS: u64 = HISTORY_STEP.as_millis() as u64;
const KEPT_STEPS: usize = (Duration::from_hours(1).as_millis() as u64 / STEP_MS) as usize;

/// The steps that one gateway has observed, oldest first. The last is still being filled.
#[derive(Default)]
pub(super) struct RecentHistory {
    points: VecDeque<HistoryPoint>,
    /// The latest measurement of memory. In a large cluster one lasts for several steps.
    memory_bytes: u64,
}

/// What was observed during one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HistoryPoint {
    /// The start of the step, in milliseconds since the Unix epoch.
    time: u64,
    /// The greatest age of any running view's answer.
    freshness_ms: u64,
    /// The rows that were accepted.
    rows: u64,
    /// The resident memory of all nodes that were running.
    memory_bytes: u64,
}

impl RecentHistory {
    pub(super) fn note_sample(&mut self, now_ms: u64, age: Duration, rows: u64) {
        let time = now_ms - now_ms % STEP_MS;
        if self.points.back().is_none_or(|last| last.time != time) {
            self.points.push_back(HistoryPoint { time, ..HistoryPoint::default() });
            self.points.drain(..self.points.len().saturating_sub(KEPT_STEPS + 1));
        }
        let sample = HistoryPoint { time, freshness_ms: age.as_millis() as u64, rows, memory_bytes: self.memory_bytes };
        self.points.back_mut().expect("one was just added").absorb(sample);
    }

    pub(super) fn note_memory(&mut self, resident_bytes: u64) {
        self.memory_bytes = resident_bytes;
    }

    /// The steps that have ended.
    pub(super) fn points(&self) -> Vec<HistoryPoint> {
        self.points.iter().take(self.points.len().saturating_sub(1)).copied().collect()
    }
}

impl HistoryPoint {
    /// Merges the histories of several gateways into the cluster's.
    pub(crate) fn merge(histories: Vec<Vec<Self>>) -> Vec<Self> {
        let mut merged = BTreeMap::<u64, Self>::new();
        for point in histories.into_iter().flatten() {
            merged.entry(point.time).and_modify(|known| known.absorb(point)).or_insert(point);
        }
        merged.into_values().collect()
    }

    /// Adds another observation of the same step. Each counts its own rows, but all look at the same views and nodes.
    fn absorb(&mut self, other: Self) {
        self.freshness_ms = self.freshness_ms.max(other.freshness_ms);
        self.rows += other.rows;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_is_kept_and_a_brief_delay_survives_merging() {
        let mut steady = RecentHistory::default();
        let mut late = RecentHistory::default();
        for second in 0..=7200 {
            steady.note_sample(1000 * second, Duration::from_millis(50), 10);
            late.note_sample(1000 * second, Duration::from_millis(if second == 3601 { 4000 } else { 50 }), 1);
        }
        let merged = HistoryPoint::merge(vec![steady.points(), late.points()]);
        assert_eq!(merged.len(), 720);
        assert_eq!(merged[0], HistoryPoint { time: 3_600_000, freshness_ms: 4000, rows: 55, memory_bytes: 0 });
        assert_eq!(merged[1].freshness_ms, 50);
    }
}
