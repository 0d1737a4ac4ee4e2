//! Tells the times of this log from those of another, and remembers what else a recent time may have stood for.
//!
//! A log that is restored from a backup begins another history. The original may go on for any length of time, so the two
//! declare the same times complete, with other rows.
//!
//! Invariant: all of this is a function of the ticks. See `journal/a-position-names-its-answer.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, LiveQuery};
use deltaflow_ir::Operator;
use deltaflow_model::{Code, CommitTime, Error, Result, TableId};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::entry::TickEntry;
use crate::import::TickStep;
use crate::{Log, Position};

/// How much running time an event is remembered for, which is more than a subscriber can resume across.
const REMEMBERED_FOR: Duration = Duration::from_secs(90);
/// Two ticks that are further apart than this may have a restart between them.
const MIN_OUTAGE: Duration = Duration::from_millis(500);
/// Beyond this many outages that are remembered only for sinks, the latest count as one. They take about 5 KB.
const MAX_OLD_OUTAGES: usize = 256;

/// The identity of a log, and its recent events that bear on resuming.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogHistory {
    /// The random author of the first tick, or else of the tick that has named the log. It is zero until then.
    id: u64,
    is_named_late: bool,
    is_restored: bool,
    /// The times of the ticks before and after each outage. Each event comes with its running time.
    outages: Vec<(Duration, CommitTime, CommitTime)>,
    ended_queries: Vec<(Duration, CommitTime, Arc<QueryOutline>)>,
}

/// What the text of a live query was bound against.
#[derive(Debug, Serialize, Deserialize)]
pub struct QueryOutline {
    /// The role whose subscribers share the query.
    pub role: String,
    /// The number of its parameters.
    pub parameters: usize,
    /// The full names of the tables and views that it mentions.
    pub names: BTreeSet<String>,
    /// How many columns each of its tables had.
    pub widths: BTreeMap<TableId, usize>,
}

impl QueryOutline {
    fn of(query: &LiveQuery) -> Self {
        let mut widths = BTreeMap::new();
        for part in query.view.relation.parts() {
            if let Operator::Table(table) = part.operator()
                && table.id != query.leases.id
            {
                let width = widths.entry(table.id).or_default();
                *width = part.width().max(*width);
            }
        }
        let names = query.view.dependencies.clone();
        Self { role: query.role.clone(), parameters: query.parameters().len(), names, widths }
    }
}

impl Position {
    /// A number that tells this log from any other, and from one that is restored from it. Zero means that it is not known.
    pub fn history_id(&self) -> u64 {
        self.history.as_ref().map_or(0, |history| history.id)
    }

    /// Whether `other` may be a position of the same log. Logs that an earlier release began had no identity at first, and
    /// one that loses the tick which named it is named anew.
    pub(crate) fn may_share_log_with(&self, other: &Self) -> bool {
        let first_id = |position: &Self| position.history.as_ref().filter(|it| !it.is_named_late).map_or(0, |it| it.id);
        first_id(self) == first_id(other)
    }

    /// Whether this log began from a backup of another.
    pub fn is_restored(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.is_restored)
    }

    /// Whether this log stood still at `time`, so that only a copy of it can have declared that time. The time must be
    /// recent, or no earlier than one that a sink of final windows last said that it had delivered.
    pub fn stood_still_at(&self, time: CommitTime) -> bool {
        self.history.iter().flat_map(|history| &history.outages).any(|&(_, from, to)| from < time && time < to)
    }

    /// The live queries of `role` that there are, and those that have ended later than `time`.
    pub fn live_queries_since(&self, role: &str, time: CommitTime) -> Vec<Arc<QueryOutline>> {
        let running = self.catalog.live_queries().values().filter(|query| query.role == role);
        let ended = self.history.iter().flat_map(|history| &history.ended_queries);
        let ended = ended.filter(|(_, at, query)| time <= *at && query.role == role).map(|(.., query)| query.clone());
        running.map(|query| Arc::new(QueryOutline::of(query))).chain(ended).collect()
    }

    /// Takes note of the tick that comes next.
    pub(crate) fn note_tick(&mut self, entry: &TickEntry) {
        if entry.names_log {
            let history = self.recent_history();
            history.id = entry.author;
            history.is_named_late = true;
        }
        if entry.index == 0 {
            let is_restored = entry.compaction.manifest.is_some();
            self.history = Some(Arc::new(LogHistory { id: entry.author, is_restored, ..LogHistory::default() }));
        } else if entry.time.since(self.time) > MIN_OUTAGE {
            // The steps of an import are declared complete before their tick is.
            let outage = (self.running, self.time, TickStep::divide(entry.clone(), self.time)[0].time);
            self.recent_history().outages.push(outage);
        }
    }

    /// Takes note of the live queries that the last tick has dropped from the catalog `before`.
    pub(crate) fn note_ended_queries(&mut self, before: &Catalog) {
        for (id, query) in before.live_queries() {
            if !self.catalog.live_queries().contains_key(id) {
                let ended = (self.running, self.time, Arc::new(QueryOutline::of(query)));
                self.recent_history().ended_queries.push(ended);
            }
        }
    }

    /// The history, without the events that need no longer be remembered.
    fn recent_history(&mut self) -> &mut LogHistory {
        let since = self.running.saturating_sub(REMEMBERED_FOR);
        let delivered = self.least_delivered();
        let history = Arc::make_mut(self.history.get_or_insert_default());
        history.outages.retain(|&(running, _, to)| running >= since || delivered.is_some_and(|time| time < to));
        // A sink that finds itself within an outage only compares its target, so to join outages errs on the safe side.
        let old = history.outages.partition_point(|&(running, ..)| running < since);
        if old > MAX_OLD_OUTAGES {
            history.outages[MAX_OLD_OUTAGES - 1].2 = history.outages[old - 1].2;
            history.outages.drain(MAX_OLD_OUTAGES..old);
        }
        history.ended_queries.retain(|&(running, ..)| running >= since);
        history
    }
}

impl Log {
    /// The time of the last tick that is no later than `time`, among those up to `head`.
    pub async fn last_tick_by(&self, time: CommitTime, head: &Position) -> Result<CommitTime> {
        if time >= head.time {
            return Ok(head.time);
        }
        // Ticks are at least a millisecond apart, which bounds the search.
        let mut candidates = head.next.saturating_sub(head.time.0 - time.0 + 1)..head.next;
        let mut found = None;
        while !candidates.is_empty() && found != Some(time) {
            let middle = candidates.start.midpoint(candidates.end);
            match self.entries(middle).try_next().await {
                Ok(Some(tick)) if tick.time <= time => {
                    found = Some(tick.time);
                    candidates.start = middle + 1;
                }
                Err(error) if error.code == Code::HistoryGone => {
                    found = None;
                    candidates.start = middle + 1;
                }
                later => candidates.end = later.map(|_| middle)?,
            }
        }
        found.ok_or_else(|| Error::new(Code::HistoryGone, format!("time {time} is too long ago")))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::TickPolicy;
    use crate::ledger::Ledger;
    use crate::sequencer::proposer::Proposer;

    #[test]
    fn logs_of_an_earlier_release_each_get_an_identity_and_keep_it() {
        for author in [7, 8] {
            let mut position = Position { next: 5, time: CommitTime(100), ..Position::default() };
            let former = position.clone();
            for id in [author, 9] {
                let ledger = Ledger { position: position.clone(), ..Ledger::default() };
                let tick = Proposer::new(id, 0, TickPolicy::default(), ledger, Instant::now())
                    .propose(Some(position.time), Instant::now());
                position.advance(&tick.unwrap(), None);
            }
            assert_eq!(position.history_id(), author);
            assert!(former.may_share_log_with(&position));
        }
    }
}
