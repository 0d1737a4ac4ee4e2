//! Checks that a server's WAL is the one in which a source has its position.
//!
//! A position means nothing by itself: a standby that is promoted, and a server that is restored, write other records at
//! the same positions. A slot proves nothing either, since anyone can create one with the same name.
//!
//! ```text
//!  timeline 1 ──────┬────────●────┬──────      ● is the source's position
//!                   │             └── 3 ──     it may resume on timeline 3
//!                   └── 2 ────────────────     and not on timeline 2
//! ```
//!
//! Invariant: the offsets name a history that has all the WAL up to their position. See
//! `journal/postgres-source-history.md`.

use std::fmt;
use std::str::FromStr;

use deltaflow_model::{Error, Result};
use itertools::Itertools;

use super::slot::{GONE_BACK, Lsn};
use crate::postgres::connection::{PostgresConnection, malformed};

/// What a source records of its server with each position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct HistoryMark {
    /// The system identifier, which a server shares with its standbys and its copies.
    system: u64,
    timeline: Timeline,
    /// When the server was started, in Unix milliseconds.
    started_millis: u64,
}

/// Two servers that know nothing of each other give their new timelines the same number, so the start counts too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Timeline {
    number: u32,
    start: Lsn,
}

/// Where a server's WAL has come from.
pub(super) struct ServerHistory {
    pub mark: HistoryMark,
    /// The timelines that lead to the present one, oldest first, each with the position at which the next branched off.
    ancestors: Vec<(Timeline, Lsn)>,
    /// Whether it is a standby, whose timeline can change under an open connection.
    pub is_standby: bool,
    /// Whether its slots can be synchronized to standbys.
    pub has_failover_slots: bool,
    /// Where a primary began to write after it had recovered or been promoted, if it has since it was started.
    recovered_to: Option<Lsn>,
}

impl ServerHistory {
    /// Asks the server at the other end of a replication connection.
    pub(super) async fn read(connection: &mut PostgresConnection) -> Result<Self> {
        let query = "SELECT pg_is_in_recovery(), current_setting('server_version_num')::int >= 170000, \
                     (extract(epoch FROM pg_postmaster_start_time()) * 1000)::bigint";
        let [is_standby, is_recent, started] = first_values(connection, query).await?;
        let is_standby = is_standby == "t";
        let [system, number] = first_values(connection, "IDENTIFY_SYSTEM").await?;
        let number = parsed(&number)?;

        // Each line of a history file has a timeline, the position at which it ends, and a reason.
        let mut ancestors = Vec::new();
        let mut start = Lsn(0);
        if number > 1 {
            // A primary runs without that file too. Its timeline then counts as descending from no other.
            let file = match connection.query(&format!("TIMELINE_HISTORY {number}")).await {
                Ok(reply) => reply.rows.into_iter().flatten().flatten().nth(1).ok_or_else(malformed)?,
                Err(_) => connection.reply().await.map(|_| String::new())?,
            };
            for line in file.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')) {
                let (number, end) = line.split_ascii_whitespace().next_tuple().ok_or_else(malformed)?;
                let end = end.parse()?;
                ancestors.push((Timeline { number: parsed(number)?, start }, end));
                start = end;
            }
        }

        // A hosted service that has storage of its own may refuse this function.
        let recovered_to = match connection.query_value("SELECT pg_last_wal_replay_lsn()").await {
            Ok(lsn) => lsn.filter(|_| !is_standby).map(|lsn| lsn.parse()).transpose()?,
            Err(_) => connection.reply().await.map(|_| None)?,
        };
        let timeline = Timeline { number, start };
        let mark = HistoryMark { system: parsed(&system)?, timeline, started_millis: parsed(&started)? };
        Ok(Self { mark, ancestors, is_standby, has_failover_slots: is_recent == "t" && !is_standby, recovered_to })
    }

    /// Says why this history lacks some of the WAL that the `recorded` one had up to `lsn`, if it does.
    pub(super) fn divergence(&self, recorded: HistoryMark, lsn: Lsn) -> Option<String> {
        if self.mark.system != recorded.system {
            return Some("this is another PostgreSQL than the source has read, by its system identifier".into());
        }
        if self.mark.timeline != recorded.timeline {
            let new = self.mark.timeline.number;
            let old = recorded.timeline.number;
            let how = match self.ancestors.iter().find(|(timeline, _)| *timeline == recorded.timeline) {
                Some(&(_, end)) if end >= lsn => return None,
                Some((_, end)) => format!("left timeline {old} at {end}, before this source's position {lsn}"),
                None => format!("does not descend from the timeline {old} that this source has read"),
            };
            return Some(format!("PostgreSQL has failed over or been restored, and its timeline {new} {how}"));
        }
        // A copy that is started like a server that has crashed stays on its timeline. After a real crash, recovery gets
        // at least as far as any source has, since only flushed WAL is streamed.
        let is_restarted = self.mark.started_millis != recorded.started_millis;
        (is_restarted && self.recovered_to.is_some_and(|end| end < lsn)).then(|| GONE_BACK.into())
    }

    /// Whether a timeline may have begun before `lsn`, so that a position of which nothing else is known may be on another.
    pub(super) fn has_branched_before(&self, lsn: Lsn) -> bool {
        self.mark.timeline.number > 1 && self.ancestors.first().is_none_or(|&(_, end)| end < lsn)
    }
}

/// The first values of a command's first row.
async fn first_values<const N: usize>(connection: &mut PostgresConnection, command: &str) -> Result<[String; N]> {
    let row = connection.query(command).await?.rows.into_iter().next().ok_or_else(malformed)?;
    row.into_iter().flatten().next_array().ok_or_else(malformed)
}

fn parsed<T: FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| malformed())
}

impl fmt::Display for HistoryMark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {} {}", self.system, self.timeline.number, self.timeline.start, self.started_millis)
    }
}

impl FromStr for HistoryMark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (system, number, start, started) = text.split(' ').collect_tuple().ok_or_else(malformed)?;
        let timeline = Timeline { number: parsed(number)?, start: start.parse()? };
        Ok(Self { system: parsed(system)?, timeline, started_millis: parsed(started)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_must_lie_before_the_branch_from_its_own_timeline() {
        let timeline = |number, start| Timeline { number, start: Lsn(start) };
        let server = ServerHistory {
            mark: "7 4 0/30 2".parse().unwrap(),
            ancestors: vec![(timeline(1, 0), Lsn(0x10)), (timeline(3, 0x10), Lsn(0x30))],
            is_standby: false,
            has_failover_slots: false,
            recovered_to: Some(Lsn(0x30)),
        };
        for (recorded, lsn, may_resume) in [
            ("7 1 0/0 1", 0x10, true),
            ("7 1 0/0 1", 0x18, false),
            ("7 3 0/10 1", 0x30, true),
            ("7 3 0/8 1", 0x20, false),
            ("7 2 0/10 1", 0x20, false),
            ("7 5 0/40 1", 0x50, false),
            ("7 4 0/28 2", 0x50, false),
            ("7 4 0/30 2", 0x50, true),
            ("7 4 0/30 1", 0x50, false),
            ("8 4 0/30 2", 0x50, false),
        ] {
            let mark: HistoryMark = recorded.parse().unwrap();
            assert_eq!(mark.to_string(), recorded);
            assert_eq!(server.divergence(mark, Lsn(lsn)).is_none(), may_resume, "{recorded} at {lsn}");
        }
    }
}
