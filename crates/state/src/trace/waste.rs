//! Decides whether a merge is worthwhile, by comparing the dead rows that it would drop with the rows that it would
//! rewrite.

use std::cmp::Ordering;
use std::sync::Arc;

use deltaflow_model::CommitTime;

use crate::format::StateFormat;
use crate::run::Run;
use crate::run::mark::RowMark;
use crate::size::StateSize;

/// A merge that would drop fewer rows than this is not worthwhile.
const MIN_DEAD_ROWS: usize = 256;
/// How many positions are sampled to estimate the overlap between runs.
const SAMPLES: usize = 32;

/// Whether merging `runs` would drop at least one row for every `price` rows that it rewrote, and enough rows to
/// matter.
pub(crate) fn is_worth_merging(format: &StateFormat, runs: &[Arc<Run>], since: CommitTime, price: usize) -> bool {
    let size: StateSize = runs.iter().map(|run| run.size()).sum();
    // A retraction may cancel a row in a run that is older than all of these. So count no more cancellations than the
    // live rows of the oldest run here could account for.
    let oldest = runs.first().map(|oldest| oldest.size()).unwrap_or_default();
    let at_risk = 2 * oldest.rows.saturating_sub(oldest.undone_rows());
    let past_rows = |run: &Arc<Run>| match format.expiry {
        Some(_) => run.expired_rows(since),
        None => forgotten_rows(format, run, since),
    };
    let dead_rows =
        (size.undone_rows() - oldest.undone_rows()).min(at_risk) + runs.iter().map(past_rows).sum::<usize>();
    let affordable_rows = dead_rows * price;
    let is_noticed = dead_rows >= MIN_DEAD_ROWS && 4 * affordable_rows >= size.rows;
    // Pages that no other run overlaps are reused, not rewritten, except when top-k candidates are pruned.
    let takes_pages_over = format.candidates_for.is_none();
    is_noticed
        && (affordable_rows >= size.rows || takes_pages_over && affordable_rows >= overlapping_rows(runs, size.rows))
}

/// How many leading rows of a schedule's `run` were due before `since`. It is zero for any other format.
pub(crate) fn forgotten_rows(format: &StateFormat, run: &Run, since: CommitTime) -> usize {
    if format.is_schedule() { run.seek(format, 0..run.len(), &RowMark::of_time(since), Ordering::is_lt) } else { 0 }
}

/// Estimates how many of the `rows` of all `runs` are in a page whose ranks overlap another run.
fn overlapping_rows(runs: &[Arc<Run>], rows: usize) -> usize {
    let step = rows.div_ceil(SAMPLES);
    let overlapping = |run: &Arc<Run>| {
        let others = || runs.iter().filter(|other| !Arc::ptr_eq(run, other));
        let sample = (step.min(run.len()) / 2..run.len()).step_by(step).map(|position| run.ranks_around(position));
        let overlaps = sample.clone().filter(|ranks| others().any(|other| other.reaches_into(ranks)));
        run.len() * overlaps.count() / sample.count().max(1)
    };
    runs.iter().map(overlapping).sum()
}
