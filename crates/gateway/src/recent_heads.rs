//! Decides how recent an answer must be for a client that accepts stale ones, without asking the log for each read.
//!
//! The gateway remembers when it asked for the head of the log, and what it was told. An answer at that head or later
//! includes all that was acknowledged before the asking. So staleness is measured by this machine's own clocks: a
//! wrong clock cannot hide it, and a gateway that is cut off or was suspended runs out of heads and refuses.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_sql::MAX_STALENESS;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::timeout;

use crate::Gateway;

/// While stale reads come, the head is read at least this often, so that none of them has to wait for it.
const REFRESH_EVERY: Duration = Duration::from_millis(50);
/// A stale read that cannot be answered within its limit waits this long for that to change, and is then refused. It
/// outlasts a slow tick, and the switch to the other replica.
pub(crate) const REFUSE_AFTER: Duration = Duration::from_secs(1);
/// A clock that can't be set, and that keeps running while the machine is suspended, as that of `Instant` does not.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// The heads of the log that this gateway has read for stale reads.
#[derive(Default)]
pub(crate) struct RecentHeads(Mutex<KnownHeads>);

#[derive(Default)]
struct KnownHeads {
    /// When each head was asked for, and its time, oldest first. They all have the catalog of `catalog_version`.
    heads: VecDeque<(ClockReadings, CommitTime)>,
    catalog_version: u64,
    refreshed_at: Option<Duration>,
}

/// One moment by two clocks. The uptime misses the pauses of a virtual machine, and the wall clock may step back.
#[derive(Clone, Copy)]
struct ClockReadings {
    uptime: Duration,
    wall: SystemTime,
}

impl Gateway {
    /// Returns the latest position that this gateway knows, and the earliest time at which a read in its catalog is at
    /// most `max_staleness` old.
    pub(crate) async fn recent_head(&self, max_staleness: Duration) -> Result<(Position, CommitTime)> {
        let latest = self.writer.latest();
        let now = ClockReadings::now();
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
        let asked = ClockReadings::now();
        let head = self.writer.head().await?;
        self.recent_heads.0.lock().note(asked, &head);
        Ok(head)
    }
}

impl KnownHeads {
    /// The time of the oldest head that is recent enough, if one is, and whether the caller is to read another head.
    fn consult(
        &mut self,
        latest: &Position,
        now: ClockReadings,
        max_staleness: Duration,
    ) -> (Option<CommitTime>, bool) {
        let is_due =
            self.refreshed_at.is_none_or(|refreshed_at| now.uptime.saturating_sub(refreshed_at) >= REFRESH_EVERY);
        if is_due {
            self.refreshed_at = Some(now.uptime);
        }
        let too_old = self.heads.partition_point(|&(asked, _)| now.uptime_since(asked) > max_staleness);
        let is_belied = |&(asked, _): &(ClockReadings, _)| {
            now.wall.duration_since(asked.wall).is_ok_and(|age| age > max_staleness + REFRESH_EVERY)
        };
        if self.heads.get(too_old).is_some_and(is_belied) {
            self.heads.clear();
        }
        let oldest = self.heads.get(too_old).filter(|_| self.catalog_version == latest.catalog.version());
        (oldest.map(|&(_, time)| time), is_due)
    }

    fn note(&mut self, asked: ClockReadings, head: &Position) {
        // A read must not be at a time before its catalog, when a table may have had rows that have since been purged.
        if head.catalog.version() > self.catalog_version {
            self.catalog_version = head.catalog.version();
            self.heads.clear();
        }
        let is_new = self.heads.back().is_none_or(|&(last, _)| asked.uptime_since(last) >= REFRESH_EVERY / 2);
        if is_new && head.catalog.version() == self.catalog_version {
            self.heads.push_back((asked, head.time));
        }
        while self.heads.pop_front_if(|(oldest, _)| asked.uptime_since(*oldest) > MAX_STALENESS).is_some() {}
    }
}

impl ClockReadings {
    fn now() -> Self {
        let uptime = Duration::try_from(clock_gettime(UPTIME)).expect("an uptime is not negative");
        Self { uptime, wall: SystemTime::now() }
    }

    fn uptime_since(self, earlier: Self) -> Duration {
        self.uptime.saturating_sub(earlier.uptime)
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

    fn at(ms: u64) -> ClockReadings {
        let uptime = Duration::from_millis(ms);
        ClockReadings { uptime, wall: SystemTime::UNIX_EPOCH + uptime }
    }

    #[test]
    fn a_head_is_too_old_if_either_clock_says_so() {
        for now in [ClockReadings { wall: at(9000).wall, ..at(100) }, ClockReadings { wall: at(0).wall, ..at(9000) }] {
            let mut known = KnownHeads::default();
            known.note(at(50), &Position { time: CommitTime(5000), ..Position::default() });
            assert_eq!(known.consult(&Position::default(), now, Duration::from_secs(1)).0, None);
        }
    }

    #[test]
    fn a_read_must_include_the_oldest_head_within_its_limit() {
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
