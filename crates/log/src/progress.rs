//! Reports to the sequencers how far a replica has got, which drives flow control, and which ticks it may still need.
//!
//! A report expires unless it is repeated, so a dead replica neither throttles input nor pins the log for ever.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::link::Message;
use crate::tasks::{Task, spawn, unique_id};
use crate::{SequencerLink, TickIndex};

const REPEAT_EVERY: Duration = Duration::from_millis(200);
/// What a replica needs in order to resume is kept for this long after its last report, which is enough for a restart.
pub const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// It is kept for this long if no other replica has taken its place, since its checkpoint is then the only one that
/// would be left if the shard's other replica died. That is enough for a machine to reboot or be repaired by hand. At
/// 400,000 rows a second it keeps a few gigabytes of log. The minute beyond the ten that are promised is for the restart.
pub const ABSENCE_TIMEOUT: Duration = Duration::from_mins(11);

/// Tells the sequencers of a replica's progress, until dropped. None of its calls block.
pub struct Progress {
    report: watch::Sender<Report>,
    _reporter: Task,
}

/// One replica's progress in one shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub replica: u64,
    pub shard: usize,
    /// The sender's progress, or `None` if it should not hold back input.
    pub applied: Option<AppliedTicks>,
    /// The first tick that the sender may still read.
    pub keep_from: Option<TickIndex>,
    /// A count that grows while the sender works towards moving `keep_from`.
    pub advances: u64,
}

/// The first ticks that the log's readers still need.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogPins {
    pub by_any: Option<TickIndex>,
    /// Counts only the readers that have lately advanced.
    pub by_advancing: Option<TickIndex>,
}

/// The first tick that a replica has not applied, by four measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedTicks {
    /// Counts only the tables, which even light input waits for.
    pub by_tables: TickIndex,
    /// Counts the tables and the views that heavy input waits for.
    pub by_most_views: TickIndex,
    /// Also counts the slow views that only a bulk load waits for.
    pub by_slow_views: TickIndex,
    /// Counts every view and live query that has a content. No input waits for that, but an early tick does.
    pub by_all_views: TickIndex,
}

impl AppliedTicks {
    /// The progress of a reader that has applied every tick before `next` in full.
    pub fn before(next: TickIndex) -> Self {
        Self { by_tables: next, by_most_views: next, by_slow_views: next, by_all_views: next }
    }
}

impl Progress {
    /// Starts reporting for one replica of this `shard`. Replicas of one shard do the same work, and different shards
    /// divide it.
    pub fn start(link: SequencerLink, shard: usize) -> Self {
        let (report, mut latest) =
            watch::channel(Report { replica: unique_id(), shard, applied: None, keep_from: None, advances: 0 });
        let reporter = spawn(async move {
            while !matches!(tokio::time::timeout(REPEAT_EVERY, latest.changed()).await, Ok(Err(_dropped))) {
                link.send(&Message::Progress(*latest.borrow_and_update()));
            }
        });
        Self { report, _reporter: reporter }
    }

    /// Reports how far the replica has got. Input is held back when the fastest replica of any shard lags.
    pub fn applied(&self, applied: AppliedTicks) {
        self.report.send_if_modified(|report| report.applied.replace(applied) != Some(applied));
    }

    /// Withdraws the report of how far the replica has got, so that input does not wait for it.
    pub fn stand_by(&self) {
        self.report.send_if_modified(|report| report.applied.take().is_some());
    }

    /// Keeps the ticks from `next` on, and the base at `next` if there is one, in place of what was kept before.
    pub fn keep_from(&self, next: TickIndex) {
        self.report.send_modify(|report| report.keep_from = Some(next));
    }

    /// Reports that the reader is getting on with its work, so that its pin lasts however old it is. The next report tells.
    pub fn note_advance(&self) {
        self.report.send_if_modified(|report| {
            report.advances += 1;
            false
        });
    }
}
