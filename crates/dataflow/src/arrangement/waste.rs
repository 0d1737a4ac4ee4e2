//! Weighs what merging some runs would be rid of against what it would write again.

use std::cmp::Ordering;
use std::sync::Arc;

use deltaflow_model::CommitTime;

use super::Size;
use super::format::RunFormat;
use super::mark::RowMark;
use super::run::Run;

/// Fewer rows than this are not worth a merge to be rid of.
const MIN_DEAD_ROWS: usize = 256;
const SAMPLES: usize = 32;

/// Whether a merge of `runs` would be rid of one row for every `price` that it rewrote, and of enough to be noticed.
pub(super) fn is_worth_merging(format: &RunFormat, runs: &[Arc<Run>], since: CommitTime, price: usize) -> bool {
    let size: Size = runs.iter().map(|run| run.size()).sum();
    // What later runs take back may be in earlier ones than these, unless the oldest here takes little back.
    let oldest = runs.first().map(|oldest| oldest.size()).unwrap_or_default();
    let at_risk = 2 * oldest.rows.saturating_sub(oldest.undone_rows());
    let past_rows = |run: &Arc<Run>| match format.candidates {
        Some(candidates) => candidates.expired_rows(format, run, since),
        None => forgotten_rows(format, run, since),
    };
    let dead_rows =
        (size.undone_rows() - oldest.undone_rows()).min(at_risk) + runs.iter().map(past_rows).sum::<usize>();
    let affordable_rows = dead_rows * price;
    let is_noticed = dead_rows >= MIN_DEAD_ROWS && 4 * affordable_rows >= size.rows;
    let takes_pages_over = format.candidates.is_none();
    is_noticed
        && (affordable_rows >= size.rows || takes_pages_over && affordable_rows >= overlapping_rows(runs, size.rows))
}

/// How many of the first rows of `run` are changes that were due before `since`.
pub(super) fn forgotten_rows(format: &RunFormat, run: &Run, since: CommitTime) -> usize {
    if format.is_schedule { run.seek(format, 0..run.len(), &RowMark::of_time(since), Ordering::is_lt) } else { 0 }
}

/// About how many of all these `rows` are in a page that another run reaches into.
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
