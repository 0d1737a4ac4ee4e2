//! Drops the live queries when a replica keeps failing to start.
//!
//! Any dashboard can put a live query in the log, and it may end the process in a way that no operator is blamed for. The
//! gateways create again those that still have subscribers, but nobody can resume them. A kill from outside looks like
//! such a death, so they are dropped only as a last resort. What another replica of the shard is seen to serve counts as
//! if this one had served it, since both run the same queries.
//!
//! Invariant: the count of starts is only a hint. If its file is lost or damaged, no answer changes.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs;
use std::io::Write;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_log::{Clock, SystemClock, Writer};
use deltaflow_model::{CommitTime, ViewId};
use itertools::Itertools;

use super::amend::amend;
use super::build::head;
use super::suspension::OtherReplicas;
use crate::Host;
use crate::stats::CAUGHT_UP_WITHIN;
use crate::threads::spawn_critical;

/// After this many starts in a row that did not last, the next one drops the live queries. Fewer may be coincidence.
const MAX_FAILED_STARTS: u64 = 3;
/// They must also have failed for this long, which a burst of restarts does not.
const MIN_FAILING_FOR: Duration = Duration::from_secs(120);
/// The time between two starts counts for at most this, since a longer one may be an outage or a step of the clock.
const MAX_GAP: Duration = Duration::from_secs(30);
/// A start that has caught up and run for this long has lasted, even if a live query is still being computed.
const LASTS_AFTER: Duration = Duration::from_secs(10);
/// A replica brings its condition up to date once a second.
const ASK_OTHERS_EVERY: Duration = Duration::from_secs(1);

/// The starts in a row that have not lasted. Its file holds the fields as numbers, in order.
#[derive(Default)]
struct FailedStarts {
    count: u64,
    failing_for_ms: u64,
    /// When the last of them began, in Unix milliseconds.
    last_ms: u64,
    /// The live queries that have caught up in one of them, here or in another replica.
    cleared: BTreeSet<ViewId>,
}

/// Counts a start. If too many have failed before it, this returns only once the log has no live query but those that
/// have caught up in one of them.
pub(crate) async fn note_start(host: &Host, writer: &Writer, others: Option<OtherReplicas<'_>>) {
    let now_ms = SystemClock.now().unwrap_or_default().0;
    let count = move |host: &Host| {
        let recorded = fs::read_to_string(&host.failed_starts).ok().and_then(|text| FailedStarts::parse(&text));
        let starts = recorded.unwrap_or_default().with_another(now_ms);
        fs::write(&host.failed_starts, starts.to_text()).ok();
        starts
    };
    let starts = host.on_disk(count).await;
    if !starts.are_too_many() || !host.is_serving() {
        return;
    }
    // Another replica runs the same queries, so they are not to blame if it is well.
    if let Some(ask) = others
        && ask().await.iter().any(|other| other.is_current)
    {
        return;
    }
    tracing::warn!(
        "the last {} starts did not last, so live queries that never caught up are dropped",
        starts.count - 1
    );
    let drop_suspects = |catalog: &Catalog| {
        let suspects = catalog.live_queries().keys().filter(|id| !starts.cleared.contains(id));
        Vec::from_iter(suspects.copied().map(Edit::DropLiveQuery))
    };
    amend(writer, drop_suspects).await;
    // If starts go on failing, the others must catch up again to be spared.
    let anew = FailedStarts::default().with_another(now_ms);
    host.on_disk(move |host| fs::write(&host.failed_starts, anew.to_text()).ok()).await;
}

/// Notes the live queries that the `others` have caught up with, and counts this start as one that lasted once they have
/// done so with all. It never returns.
///
/// Otherwise a replica that is slow to catch up, and is killed a few times while another serves, would drop every live
/// query at its first start after the other had failed too.
pub(crate) async fn keep_noting_others(host: &Host, writer: &Writer, others: Option<OtherReplicas<'_>>) -> Infallible {
    let mut noted = BTreeSet::new();
    while let Some(ask) = others {
        let latest = head(writer).await;
        let current = Vec::from_iter(ask().await.into_iter().filter(|other| other.is_current));
        let has_caught_up = |query: &ViewId| {
            let mut times = current.iter().filter_map(|other| other.complete.get(query));
            times.any(|&complete| latest.time.since(complete) < CAUGHT_UP_WITHIN)
        };
        let queries = || latest.catalog.live_queries().keys().copied();
        if !current.is_empty() && queries().all(|query| has_caught_up(&query)) {
            note_lasting_start(host);
            break;
        }
        let newly = Vec::from_iter(queries().filter(has_caught_up).filter(|&query| noted.insert(query)));
        if !newly.is_empty() {
            note_caught_up(host, &newly);
        }
        tokio::time::sleep(ASK_OTHERS_EVERY).await;
    }
    std::future::pending().await
}

/// Records that these live `queries` have caught up during this start. It does not wait for the disk, which may hang.
pub(super) fn note_caught_up(host: &Host, queries: &[ViewId]) {
    let path = host.failed_starts.clone();
    let text = String::from_iter(queries.iter().map(|query| format!(" {}", query.0)));
    spawn_critical("background", move || {
        fs::File::options().append(true).open(path).and_then(|mut file| file.write_all(text.as_bytes())).ok();
    });
}

impl FailedStarts {
    fn with_another(self, now_ms: u64) -> Self {
        let gap_ms = if self.count == 0 { 0 } else { now_ms.abs_diff(self.last_ms).min(MAX_GAP.as_millis() as u64) };
        let failing_for_ms = self.failing_for_ms.saturating_add(gap_ms);
        Self { count: self.count.saturating_add(1), failing_for_ms, last_ms: now_ms, ..self }
    }

    /// Whether the starts before the last are enough for it to drop live queries.
    fn are_too_many(&self) -> bool {
        self.count > MAX_FAILED_STARTS && Duration::from_millis(self.failing_for_ms) >= MIN_FAILING_FOR
    }

    fn parse(text: &str) -> Option<Self> {
        let numbers: Vec<u64> = text.split(' ').map(|word| word.parse().ok()).collect::<Option<_>>()?;
        let (&[count, failing_for_ms, last_ms], cleared) = numbers.split_first_chunk()?;
        Some(Self { count, failing_for_ms, last_ms, cleared: cleared.iter().copied().map(ViewId).collect() })
    }

    fn to_text(&self) -> String {
        [self.count, self.failing_for_ms, self.last_ms].into_iter().chain(self.cleared.iter().map(|id| id.0)).join(" ")
    }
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
    fn a_burst_of_restarts_is_not_made_long_by_a_step_of_the_clock_or_an_outage() {
        let are_too_many = |seconds: &[u64]| {
            let after = |starts: FailedStarts, second: &u64| starts.with_another(second * 1000);
            seconds.iter().fold(FailedStarts::default(), after).are_too_many()
        };
        assert!(!are_too_many(&[9000, 9001, 9002, 99_000]));
        assert!(!are_too_many(&[9000, 9001, 2, 3]));
        assert!(are_too_many(&Vec::from_iter(9000..=9120)));
        assert!(are_too_many(&[0, 300, 600, 900, 1200]));
    }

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
