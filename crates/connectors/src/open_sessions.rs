//! Finds the first session that a sink may have yet to deliver.
//!
//! The time tells the next window of a fixed length. A session can be of any length, and the longer it is, the sooner
//! after it is sealed it leaves its view. So the sink asks the replicas for the oldest that is still open, and reads the
//! log only in a step in which that one is due to leave.
//!
//! Invariant: the sink has delivered every session that starts before the first that it is said to lack.

use deltaflow_cluster::{Content, FeedSubscription};
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, EventTime, Result, ValueRef};

use crate::context::ConnectorContext;
use crate::final_windows::SinkWindows;

/// What one instance of a sink has learned of the sessions of one view.
#[derive(Default)]
pub(crate) struct OpenSessions {
    /// The sink has delivered every session that starts before this.
    next: Option<EventTime>,
    /// The last answer, until the sink reaches the time from which it holds.
    pending: Option<SessionHorizon>,
    /// When to ask again, which is halfway to the time at which the last answer runs out.
    due: Option<CommitTime>,
}

/// No session that enters the view after the time `since` starts before `first_open`.
struct SessionHorizon {
    since: CommitTime,
    first_open: EventTime,
}

impl SinkWindows<'_> {
    /// The start of the first window that may be lacking from a target which is at the time `delivered`.
    pub(crate) fn first_lacking(&self, position: &Position, delivered: CommitTime) -> EventTime {
        let windows = position.slowest_windows(self.sink.id, &self.view.name, &self.windows);
        // What earlier instances have said does not hold for a target that has been set back since.
        let is_set_back = Some(delivered) < self.reporter.read().delivered;
        let said = position.delivered_before(self.sink.id, &self.view.name).filter(|_| !is_set_back);
        let known = said.into_iter().chain(self.sessions.lock().next);
        known.fold(windows.first_open(delivered), Ord::max).min(windows.first_unsealed(delivered))
    }

    /// Whether a window may both enter and leave the view in a step `from` a delivered time `to` a later one.
    pub(crate) async fn may_hide_windows(
        &self,
        from: CommitTime,
        to: CommitTime,
        subscription: &mut FeedSubscription,
    ) -> Result<bool> {
        let first_kept = self.windows.first_kept(to);
        if !self.windows.are_sessions() || self.windows.tables.iter().all(|table| table.retention.is_none()) {
            return Ok(self.windows.first_open(from) < first_kept);
        }
        let mut next = self.next_session(from);
        let is_due = {
            let OpenSessions { pending, due, .. } = &mut *self.sessions.lock();
            pending.is_none() && (next < first_kept || *due.get_or_insert(self.halfway(from, next)) <= from)
        };
        if is_due {
            subscription.keep_history();
            match self.reporter.reporting_stall(self.horizon(from)).await {
                Ok(horizon) => self.sessions.lock().pending = Some(horizon),
                Err(error) if next < first_kept => return Err(error),
                Err(error) => tracing::info!("sink \"{}\" will look for open sessions again: {error}", self.sink.name),
            }
            self.sessions.lock().due = None;
            next = self.next_session(from);
        }
        Ok(next < first_kept)
    }

    /// Whether the windows are sessions, and none that was unsealed at the time `delivered` has lost a row since.
    pub(crate) async fn are_open_sessions_whole(&self, delivered: CommitTime) -> Result<bool> {
        Ok(self.windows.are_sessions() && self.horizon(delivered).await?.since == delivered)
    }

    /// The start of the first session that the sink may lack now that it has `delivered` this time. The log is told.
    fn next_session(&self, delivered: CommitTime) -> EventTime {
        let mut sessions = self.sessions.lock();
        if let Some(SessionHorizon { first_open, .. }) = sessions.pending.take_if(|it| it.since <= delivered) {
            sessions.next = sessions.next.max(Some(first_open));
            self.reporter.has_sessions_before(&self.view, first_open);
        }
        drop(sessions);
        self.first_lacking(&self.context.writer.latest(), delivered)
    }

    /// The time halfway between `now` and that at which the window with this `start` leaves the view.
    fn halfway(&self, now: CommitTime, start: EventTime) -> CommitTime {
        CommitTime(now.0.midpoint(self.windows.departure(start).reached_at().0))
    }

    /// Asks the replicas for the oldest of the sessions that were unsealed at the time `delivered`.
    async fn horizon(&self, delivered: CommitTime) -> Result<SessionHorizon> {
        let ConnectorContext { writer, replicas, .. } = self.context;
        let head = writer.head().await?;
        let reach = head.slowest_windows(self.sink.id, &self.view.name, &self.windows).first_unsealed(delivered);
        let mut first_open = reach;
        let mut first_of_all = reach;
        let mut now = head.time;
        for query in self.windows.first_sessions_reaching(&self.view, reach)? {
            let Content { time, rows, errors } = replicas.while_live(replicas.query(query, now, None)).await?;
            if let Some((_, error)) = errors.into_iter().next() {
                return Err(error);
            }
            now = time;
            let rows = rows.to_chunk();
            for (row, &start) in rows.column(0).words().iter().enumerate() {
                first_of_all = first_of_all.min(EventTime(start));
                if rows.column(1).get(row) != ValueRef::Word(0) {
                    first_open = first_open.min(EventTime(start));
                }
            }
        }
        // A session that has lost rows seems to start before the first that is kept. It hides what it was meanwhile.
        let first_kept = self.windows.first_kept(now);
        let since = if first_of_all >= first_kept { delivered } else { now };
        Ok(SessionHorizon { since, first_open: first_open.max(first_kept) })
    }
}
