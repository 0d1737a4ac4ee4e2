//! Which sequences each producer has used, and what its recent batches were told.
//!
//! Invariant: a sequence that was applied is never reported free, until its producer has been idle for a week. They are
//! kept as ranges, so a producer that counts upwards costs the same after a billion batches as after a hundred.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::entry::{PassedOver, Stamp};
use crate::lateness::ADMISSION_WINDOW;
use crate::segment::{BatchHeader, Origin};

/// A receipt is kept while it is among this many of its producer's latest,
const LATEST_KEPT: usize = 64;
/// or for this much running time, which is a minute and a little slack.
const RECENT_SECONDS: u64 = 65;
const IDLE_LIMIT: Duration = Duration::from_hours(7 * 24);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Receipts {
    producers: HashMap<String, Producer>,
    /// Batches that were lately refused whole, with the time that they were judged by.
    refused: HashMap<(String, i64), CommitTime>,
}

#[derive(Default, Serialize, Deserialize)]
struct Producer {
    /// The first and last of each run of applied sequences.
    applied: BTreeMap<i64, i64>,
    /// Oldest first.
    recent: VecDeque<Kept>,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    sequence: i64,
    digest: u64,
    stamp: Stamp,
    running_seconds: u64,
}

impl Receipts {
    /// Why a batch judged at this time must not be applied, if there is a reason.
    pub(crate) fn objection(&self, origin: &Origin, judged_at: CommitTime) -> Option<PassedOver> {
        match self.producers.get(&origin.producer).filter(|producer| producer.has_applied(origin.sequence)) {
            Some(producer) => Some(match producer.receipt(origin.sequence) {
                Some(kept) if kept.digest == origin.digest => PassedOver::Duplicate(kept.stamp),
                Some(_) => PassedOver::SequenceConflict,
                None => PassedOver::AlreadyApplied,
            }),
            None if self.refused.is_empty() => None,
            None => {
                let refused_at = self.refused.get(&(origin.producer.clone(), origin.sequence))?;
                (judged_at < *refused_at).then_some(PassedOver::JudgeAgain)
            }
        }
    }

    /// Notes a batch to which there was no objection.
    pub(crate) fn record(&mut self, batch: &BatchHeader, stamp: Stamp, running: Duration) {
        let Some(Origin { producer, sequence, digest }) = batch.origin.clone() else { return };
        if batch.rows == 0 {
            self.refused.insert((producer, sequence), stamp.judged_at);
            return;
        }
        let producer = self.producers.entry(producer).or_default();
        producer.mark_applied(sequence);
        producer.forget_old(running, LATEST_KEPT - 1);
        producer.recent.push_back(Kept { sequence, digest, stamp, running_seconds: running.as_secs() });
    }

    /// Forgets whatever need no longer be known. Looks at every producer, so it is not for every tick.
    pub(crate) fn tidy(&mut self, now: &Position) {
        self.refused.retain(|_, judged_at| now.time.since(*judged_at) < ADMISSION_WINDOW);
        self.producers.retain(|_, producer| {
            producer.forget_old(now.running, LATEST_KEPT);
            producer.recent.shrink_to(2 * producer.recent.len());
            producer.recent.back().is_some_and(|last| now.time.since(last.stamp.time) <= IDLE_LIMIT)
        });
    }
}

impl Producer {
    fn has_applied(&self, sequence: i64) -> bool {
        self.applied.range(..=sequence).next_back().is_some_and(|(_, &last)| sequence <= last)
    }

    fn mark_applied(&mut self, sequence: i64) {
        assert!(!self.has_applied(sequence), "sequence {sequence} was applied twice");
        let last = sequence.checked_add(1).and_then(|next| self.applied.remove(&next)).unwrap_or(sequence);
        match self.applied.range_mut(..sequence).next_back() {
            Some((_, end)) if *end + 1 == sequence => *end = last,
            _ => drop(self.applied.insert(sequence, last)),
        }
    }

    /// Sequences nearly always rise, so bisection nearly always finds it.
    fn receipt(&self, sequence: i64) -> Option<&Kept> {
        match self.recent.binary_search_by_key(&sequence, |kept| kept.sequence) {
            Ok(at) => Some(&self.recent[at]),
            Err(_) => self.recent.iter().rfind(|kept| kept.sequence == sequence),
        }
    }

    fn forget_old(&mut self, running: Duration, keep: usize) {
        while self.recent.len() > keep && self.recent[0].running_seconds + RECENT_SECONDS < running.as_secs() {
            self.recent.pop_front();
        }
    }
}
