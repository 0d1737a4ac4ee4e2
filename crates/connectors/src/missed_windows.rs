//! Stops a sink that is about to skip some times, if a final window may have come and gone in them.

use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_sql::{FinalWindows, first_session_to_leave};

use crate::context::ConnectorContext;
use crate::thread::offload;

impl ConnectorContext {
    /// Fails if one of the `windows` of `view` may have come and gone while a sink went straight from the time `from` to
    /// `to`. The message tells the user to do what `cure` says.
    pub(crate) async fn check_no_window_is_missed(
        &self,
        view: &str,
        windows: FinalWindows,
        [from, to]: [CommitTime; 2],
        cure: &str,
    ) -> Result<()> {
        if !windows.have_turned_over(from, to) && !self.may_session_have_left(view, windows, [from, to]).await? {
            return Ok(());
        }
        let message = format!(
            "final windows of \"{view}\" may have expired since the sink last wrote, at time {from}. To carry on without \
             them, {cure}"
        );
        Err(Error::new(Code::HistoryGone, message))
    }

    /// Whether a session that was sealed between the two times may have left `view` already. The longer a session, the
    /// shorter its stay, so only the table can tell.
    async fn may_session_have_left(
        &self,
        view: &str,
        windows: FinalWindows,
        [from, to]: [CommitTime; 2],
    ) -> Result<bool> {
        let catalog = self.writer.head().await?.catalog;
        let view = catalog.require_materialized_view(view)?.clone();
        let Some(query) = offload(move || first_session_to_leave(&catalog, &view, from, to)).await?? else {
            return Ok(false);
        };
        // Tables keep no history, so the answer may be of a later time than `to`, by which more has left.
        let first = self.replicas.while_live(self.replicas.query(query, to, None)).await?;
        let has_passed = |&time: &i64| time <= first.time.as_event_time().0;
        Ok(windows.have_turned_over(from, first.time)
            || !first.errors.is_empty()
            || first.rows.stream().any(|rows| rows.column(0).words().iter().any(has_passed)))
    }
}
