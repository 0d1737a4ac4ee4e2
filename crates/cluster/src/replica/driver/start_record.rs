//! Notices when a replica has first caught up, and when its start has [lasted](crate::replica::failed_starts).

use std::collections::HashSet;
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

use super::progress_survey::ProgressSurvey;
use super::running_views::RunningViews;
use crate::replica::failed_starts;
use crate::stats::CAUGHT_UP_WITHIN;

/// How this start of the replica has gone so far.
#[derive(Default)]
pub(super) struct StartRecord {
    /// Whether the start has been noted as one that lasted.
    has_lasted: bool,
    /// The live queries that were noted to have caught up before then.
    caught_up_queries: HashSet<ViewId>,
    /// The end of the log when the replica was first found to be caught up.
    pub(super) caught_up_at: Option<CommitTime>,
}

impl StartRecord {
    /// Notes that the start of this replica has lasted, if it has. The log has reached `latest`. This cannot wait for a periodic check, since the
    /// process may be killed sooner.
    pub(super) fn review(
        &mut self,
        done: CommitTime,
        latest: CommitTime,
        now: Duration,
        survey: &ProgressSurvey,
        running: &RunningViews,
    ) {
        if self.has_lasted || latest < done || latest.since(done) >= CAUGHT_UP_WITHIN {
            return;
        }
        let caught_up_at = *self.caught_up_at.get_or_insert(latest);
        let views = running.publisher.feed.listing().views;
        let complete = |id| views.get(id).map_or_else(|| survey.positions.get(id)?.0, |view| view.complete());
        let live_queries = running.position.catalog.live_queries().keys().map(complete);
        if failed_starts::has_lasted(now, caught_up_at, live_queries) {
            self.has_lasted = true;
            return failed_starts::note_lasting_start(&running.host);
        }
        let caught_up = running.position.catalog.live_queries().keys().filter(|id| complete(id) >= Some(caught_up_at));
        let newly = Vec::from_iter(caught_up.copied().filter(|&id| self.caught_up_queries.insert(id)));
        if !newly.is_empty() {
            failed_starts::note_caught_up(&running.host, &newly);
        }
    }
}
