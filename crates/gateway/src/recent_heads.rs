//! Decides how recent an answer must be for a client that accepts stale ones, without asking the log for each read.
//!
//! The gateway remembers when it asked for the head of the log, and what it was told. An answer at that head or later
//! includes all that was acknowledged before the asking. So staleness is measured by this machine's monotonic clock
//! alone: a wrong clock cannot hide it, and a gateway that is cut off runs out of heads and refuses.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_sql::MAX_STALENESS;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Gateway;

/// While stale reads come, the head is read at least this often, so that none of them has to wait for it.
const REFRESH_EVERY: Duration = Duration::from_millis(50);
/// A stale read that cannot be answered within its limit waits this long for that to change, and is then refused. It
/// outlasts a slow tick, and the switch to the other replica.
pub(crate) const REFUSE_AFTER: Duration = Duration::from_secs(1);

/// The heads of the log that this gateway has read for stale reads.
#[derive(Default)]
pub(crate) struct RecentHeads(Mutex<KnownHeads>);

#[derive(Default)]
struct KnownHeads {
    /// When each head was asked for, and its time, oldest first. They all have the catalog of `catalog_version`.
    heads: VecDeque<(Instant, CommitTime)>,
    catalog_version: u64,
    refreshed_at: Option<Instant>,
}

impl Gateway {
    /// Returns the latest position that this gateway knows, and the earliest time at which a read in its catalog is at
    /// most `max_staleness` old.
    pub(crate) async fn recent_head(&self, max_staleness: Duration) -> Result<(Position, CommitTime)> {
        let latest = self.writer.latest();
        let now = Instant::now();
        let (earliest, is_due) = self.recent_heads.0.lock().consult(&latest, now, max_staleness);
        let Some(earliest) = earliest else {
            let head = timeout(REFUSE_AFTER, self.note_head()).await.map_err(|_| too_stale())??;
            let time = head.time;
            return Ok((head, time));
        };
        if is_due {
            let gateway = self.clone();
            tokio::spawn(async move { gateway.note_head().await });
        }
        Ok((latest, earliest))
    }

    async fn note_head(&self) -> Result<Position> {
        let asked = Instant::now();
        let head = self.writer.head().await?;
        self.recent_heads.0.lock().note(asked, &head);
        Ok(head)
    }
}

impl KnownHeads {
    /// The time of the oldest head that is recent enough, if one is, and whether the caller is to read another head.
    fn consult(&mut self, latest: &Position, now: Instant, max_staleness: Duration) -> (Option<CommitTime>, bool) {
        let is_due = self.refreshed_at.is_none_or(|refreshed_at| now - refreshed_at >= REFRESH_EVERY);
        if is_due {
            self.refreshed_at = Some(now);
        }
        let too_old = self.heads.partition_point(|&(asked, _)| now - asked > max_staleness);
        let oldest = self.heads.get(too_old).filter(|_| self.catalog_version == latest.catalog.version());
        (oldest.map(|&(_, time)| time), is_due)
    }

    fn note(&mut self, asked: Instant, head: &Position) {
        // A read must not be at a time before its catalog, when a table may have had rows that have since been purged.
        if head.catalog.version() > self.catalog_version {
            self.catalog_version = head.catalog.version();
            self.heads.clear();
        }
        let is_new = self.heads.back().is_none_or(|&(last, _)| asked - last >= REFRESH_EVERY / 2);
        if is_new && head.catalog.version() == self.catalog_version {
            self.heads.push_back((asked, head.time));
        }
        while self.heads.pop_front_if(|(oldest, _)| asked - *oldest > MAX_STALENESS).is_some() {}
    }
}

/// The error for a stale read that would be staler than its client accepts.
pub(crate) fn too_stale() -> Error {
    Error::new(Code::Unavailable, "this node has no answer that is as recent as max_staleness asks for")
        .with_hint("Try again, try another node, or accept a staler answer.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_must_include_the_oldest_head_within_its_limit() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut known = KnownHeads::default();
        for ms in [0, 100, 200] {
            known.note(at(ms), &Position { time: CommitTime(5000 + ms), ..Position::default() });
        }
        let mut earliest = |limit_ms| known.consult(&Position::default(), at(250), Duration::from_millis(limit_ms)).0;
        assert_eq!(earliest(1000), Some(CommitTime(5000)));
        assert_eq!(earliest(160), Some(CommitTime(5100)));
        assert_eq!(earliest(40), None);
    }
}
