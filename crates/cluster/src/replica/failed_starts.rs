//! Drops the live queries when a replica keeps failing to start.
//!
//! Any dashboard can put a live query in the log, and it may end the process in a way that no operator is blamed for. The
//! gateways create again those that still have subscribers, but nobody can resume them. A kill from outside looks like
//! such a death, so they are dropped only as a last resort.
//!
//! Invariant: the count of starts is only a hint. If its file is lost or damaged, no answer changes.

use std::fs;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_log::{Clock, SystemClock, Writer};
use deltaflow_model::CommitTime;

use super::amend::amend;
use super::suspension::OtherReplicas;
use crate::Host;
use crate::threads::spawn_critical;

/// After this many starts in a row that did not last, the next one drops the live queries. Fewer may be coincidence.
const MAX_FAILED_STARTS: u8 = 3;
/// They must also have failed for this long, which a burst of restarts does not.
const MIN_FAILING_FOR: Duration = Duration::from_secs(120);
/// A start that has caught up and run for this long has lasted, even if a live query is still being computed.
const LASTS_AFTER: Duration = Duration::from_secs(10);

/// Counts a start. If too many have failed before it, this returns only once the log has no live query.
pub(super) async fn note_start(host: &Host, writer: &Writer, others: Option<OtherReplicas<'_>>) {
    let now_ms = SystemClock.now().unwrap_or_default().0;
    let count = move |host: &Host| {
        let (failed, first_ms) = read_failures(host).unwrap_or((0, now_ms));
        fs::write(&host.failed_starts, format!("{} {first_ms}", failed.saturating_add(1))).ok();
        (failed, first_ms)
    };
    let (failed, first_ms) = host.on_disk(count).await;
    let failing_for = Duration::from_millis(now_ms.abs_diff(first_ms));
    if failed < MAX_FAILED_STARTS || failing_for < MIN_FAILING_FOR || !host.is_serving() {
        return;
    }
    // Another replica runs the same queries, so they are not to blame if it is well.
    if let Some(ask) = others
        && ask().await.iter().any(|other| other.is_current)
    {
        return;
    }
    tracing::warn!("the last {failed} starts did not last, so any live queries are dropped");
    let drop_all = |catalog: &Catalog| Vec::from_iter(catalog.live_queries().keys().copied().map(Edit::DropLiveQuery));
    amend(writer, drop_all).await;
}

/// The number of starts that did not last, and the time of the first in Unix milliseconds.
fn read_failures(host: &Host) -> Option<(u8, u64)> {
    let text = fs::read_to_string(&host.failed_starts).ok()?;
    let (failed, first_ms) = text.split_once(' ')?;
    Some((failed.parse().ok()?, first_ms.parse().ok()?))
}

/// Whether the start of a replica that caught up with the log at `caught_up_at` has lasted, given the complete times of
/// its `live_queries`. If they have got through all the log that the last process saw, they did not end that process.
pub(super) fn has_lasted(
    running: Duration,
    caught_up_at: CommitTime,
    live_queries: impl IntoIterator<Item = Option<CommitTime>>,
) -> bool {
    running >= LASTS_AFTER || live_queries.into_iter().all(|complete| complete >= Some(caught_up_at))
}

/// Forgets the starts that have been counted. It does not wait for the disk, which may hang.
pub(super) fn note_lasting_start(host: &Host) {
    let path = host.failed_starts.clone();
    spawn_critical("background", move || drop(fs::remove_file(path)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_start_counts_only_against_live_queries_that_have_not_caught_up() {
        let [before, caught_up_at, after] = [1000, 2000, 3000].map(CommitTime);
        let briefly = Duration::from_secs(1);
        assert!(has_lasted(briefly, caught_up_at, [Some(caught_up_at), Some(after)]));
        assert!(!has_lasted(briefly, caught_up_at, [Some(after), Some(before)]));
        assert!(!has_lasted(briefly, caught_up_at, [None]));
        assert!(has_lasted(LASTS_AFTER, caught_up_at, [None]));
    }
}
