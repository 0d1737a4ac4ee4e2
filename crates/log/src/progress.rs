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
    /// The first tick that has not been applied, or `None` if the sender should not hold back input.
    pub applied: Option<TickIndex>,
    /// The first tick that the sender may still read.
    pub keep_from: Option<TickIndex>,
}

impl Progress {
    /// Starts reporting for one replica of this `shard`. Replicas of one shard do the same work, and different shards
    /// divide it.
    pub fn start(link: SequencerLink, shard: usize) -> Self {
        let (report, mut latest) =
            watch::channel(Report { replica: unique_id(), shard, applied: None, keep_from: None });
        let reporter = spawn(async move {
            while !matches!(tokio::time::timeout(REPEAT_EVERY, latest.changed()).await, Ok(Err(_dropped))) {
                link.send(&Message::Progress(*latest.borrow_and_update()));
            }
        });
        Self { report, _reporter: reporter }
    }

    /// Reports that the replica has applied every tick before `next`. Input is held back when the fastest replica of
    /// any shard lags.
    pub fn applied(&self, next: TickIndex) {
        self.report.send_modify(|report| report.applied = Some(next));
    }

    /// Keeps the ticks from `next` on, and the base at `next` if there is one, in place of what was kept before.
    pub fn keep_from(&self, next: TickIndex) {
        self.report.send_modify(|report| report.keep_from = Some(next));
    }
}
