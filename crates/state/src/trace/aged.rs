//! Keeps a large arrangement's older rows in runs that each hold a short stretch of its history.
//!
//! A spine merges runs of equal size for ever, so its oldest run comes to hold most of history. If keys come in no
//! order, as tracking numbers do, the keys in use then lie on every page of it, and so does every row that is about to
//! expire. Once state outgrows memory, each lookup is a read from disk. But the keys in use were nearly all written in
//! the last minutes, and those that expire together were written together. So a run that has grown large enough
//! *retires* from the spine to a list, in order of age, and only the runs at the two ends of that list need to be in
//! memory.
//!
//! Retractions must still meet the rows that they undo, which expiry puts at the other end of the list. So when a run
//! retires, those of its rows that change the oldest runs' keys are *pushed down* to them, and merged with them alone:
//!
//! ```text
//!   oldest                                    just retired
//!   [+a +b]  [+c +d]  [+e +f]  [+g +h]        [-a -b -c -g +i +j]
//!   [+a +b]  [+c +d]  [-a -b -c]  [+e +f]  [+g +h]  [-g +i +j]        after the split
//!   [+d]                          [+e +f]  [+g +h]  [-g +i +j]        after the merge
//! ```
//!
//! A [self-expiring](crate::run::expiry) arrangement has no such retractions, and its oldest runs are simply dropped.
//!
//! Invariant: in a unique format a row is moved only past runs that do not have its key, so each key's changes stay in
//! their order. In any other format the order does not matter, since the runs are added up. Every reader is past all of
//! these runs, so none can tell. See `journal/runs-by-age.md`.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use itertools::Itertools;

use crate::format::StateFormat;
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::run::expiry::{drop_expired_runs, have_expired};
use crate::run::search::RunSearch;
use crate::size::StateSize;
use crate::slab::Slabs;
use crate::trace::listing::{RunListing, directory_of};
use crate::trace::merge::Merge;
use crate::trace::merge_thread;
use crate::trace::merge_thread::BackgroundJob;

/// A run retires once it is this fraction of its arrangement, and is then between one and four times that. So there are
/// about 50 aged runs. Fewer would need more memory at the ends of the list, and more would each take a bit in
/// the [directory](crate::run::directory) and a share of every scan.
const RETIRING_FRACTION: usize = 96;
/// A run does not retire before it is this fraction of the memory budget, since a smaller run costs little to keep in
/// memory.
const RETIRING_BUDGET_FRACTION: usize = 4096;
/// How many of a run's rows are looked for in the older runs, to see where its retractions belong.
const SAMPLES: usize = 256;
/// Fewer are taken if they would weigh more than this, which is 2 MiB of wide rows. The worker reads them in one step.
const MAX_SAMPLED_WEIGHT: usize = crate::PIECE_WEIGHT;
/// A merge of the oldest runs may produce a run of up to this multiple of the size at which runs retire.
const MAX_GROWTH: usize = 8;
/// A run that has just retired is merged with its neighbours if that drops one row for at most this many that it
/// rewrites.
const MAX_REWRITES_PER_DROPPED_ROW: usize = 4;
/// A run that has just retired is split if that moves one row for at most this many that it rewrites.
const MAX_REWRITES_PER_MOVED_ROW: usize = 8;
/// If this much of all the runs is waste, keys of every age are changing and their order is of no use, so all are
/// merged. It is well above what updates to young keys can leave between neighbours, which is at most a half.
const MAX_WASTE: f64 = 0.6;
/// A run that has partly expired is rewritten only once this much of all the runs has expired. Usually only the oldest
/// one or two have expired rows, and they will soon be dropped whole.
const MAX_EXPIRED: f64 = 0.25;

/// The runs that have left an arrangement's spine, and come before all of its batches.
#[derive(Default)]
pub(crate) struct AgedRuns {
    /// The runs, oldest first.
    runs: Vec<Arc<Run>>,
    size: StateSize,
    /// The size of the runs' directory when they were last maintained.
    directory_bytes: usize,
    /// How many of the newest runs have yet to have their rows pushed down.
    unexamined: usize,
    /// The job in progress. Runs are only appended meanwhile, so the positions that it refers to stay valid.
    job: Option<(AgedJob, Arc<Merge>)>,
    /// What takes the place of those jobs, if the runs are cut by time. They are then in no order.
    slabs: Option<Slabs>,
    /// The listing in progress. It goes on beside the job, and changes no run's position.
    listing: Option<Arc<RunListing>>,
    /// Why a merge failed. The runs are then left as they were, which is still exact, and are merged no more.
    failure: Option<String>,
}

/// What is to be done with the output of a merge.
enum AgedJob {
    /// The output replaces these runs.
    Merge(Range<usize>),
    /// The output is the two parts of the run `at`, of which one stays there and the other goes to the position `to`.
    Split { at: usize, to: usize },
}

impl AgedJob {
    fn inputs(&self) -> Range<usize> {
        match *self {
            Self::Merge(ref inputs) => inputs.clone(),
            Self::Split { at, .. } => at..at + 1,
        }
    }
}

/// Where the keys are that a newly retired run changes, going by a sample of its rows.
struct Overlap {
    /// For each sampled row that changes a key of the older runs, the run with which it belongs. In rising order.
    holders: Vec<usize>,
    /// How many rows each sampled one stands for.
    step: usize,
    /// How many rows a merge drops for each sampled one: the one that it replaces, or else itself and the one that it
    /// retracts.
    undone_by_each: usize,
    /// The length of each older run, and then of the new one.
    rows: Vec<usize>,
}

/// The size at which a run retires, in an arrangement of `total_bytes` and a process with this budget.
pub(crate) fn retiring_bytes(total_bytes: usize, budget_bytes: usize) -> usize {
    (total_bytes / RETIRING_FRACTION).max(budget_bytes / RETIRING_BUDGET_FRACTION)
}

impl AgedRuns {
    /// Takes the `runs` that had retired when a checkpoint was saved, oldest first.
    pub(crate) fn restored(format: &StateFormat, runs: Vec<Arc<Run>>) -> Self {
        Self { size: runs.iter().map(|run| run.size()).sum(), runs, slabs: Slabs::of(format), ..Self::default() }
    }

    pub(crate) fn slabs(&self) -> Option<&Slabs> {
        self.slabs.as_ref()
    }

    /// The runs, oldest first.
    pub(crate) fn runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    /// The size of the runs and of their directory.
    pub(crate) fn size(&self) -> StateSize {
        self.size + StateSize { bytes: self.directory_bytes, ..StateSize::default() }
    }

    pub(crate) fn failure(&self) -> Option<&String> {
        self.failure.as_ref()
    }

    /// Whether a job's output is waiting to be put in place.
    pub(crate) fn has_finished_a_job(&self) -> bool {
        self.job.as_ref().is_some_and(|(_, merge)| merge.is_over())
            || self.slabs.as_ref().is_some_and(Slabs::has_finished_a_merge)
            || self.listing.as_ref().is_some_and(|listing| listing.is_over())
    }

    pub(crate) fn is_merging(&self) -> bool {
        self.job.is_some() || self.slabs.as_ref().is_some_and(Slabs::is_merging)
    }

    /// Has every retraction meet its row, whatever that costs. No merge may be in progress.
    pub(crate) fn merge_now(&mut self, format: &Arc<StateFormat>, since: CommitTime) {
        if let Some(slabs) = &mut self.slabs {
            slabs.cancel_retractions();
        } else if self.failure.is_none() && self.runs.len() > 1 {
            let merge = Arc::new(Merge::new(format, &self.runs, since));
            merge_thread::hand_over(&merge);
            self.unexamined = 0;
            self.job = Some((AgedJob::Merge(0..self.runs.len()), merge));
        }
    }

    /// Appends a run that is newer than all that are here.
    pub(crate) fn push(&mut self, run: Arc<Run>) {
        self.size += run.size();
        self.runs.push(run);
        self.unexamined += usize::from(self.slabs.is_none());
    }

    /// Takes the result of the last job, if it is over, and begins on the next. Rows that expired before `since` may
    /// go.
    pub(crate) fn maintain(
        &mut self,
        format: &Arc<StateFormat>,
        retiring_bytes: usize,
        since: CommitTime,
        now: CommitTime,
    ) {
        if self.slabs.is_some() {
            return self.maintain_slabs(format, since, now);
        }
        self.job.take_if(|(job, _)| have_expired(&self.runs[job.inputs()], since));
        if let Some((job, merge)) = self.job.take_if(|(_, merge)| merge.is_over()) {
            self.finish(job, &merge);
        }
        self.maintain_directory();
        if self.job.is_some() || self.failure.is_some() {
            return;
        }
        self.drop_expired(since);
        let merge = |aged: &Self| {
            let undoing = || aged.runs_to_cancel(retiring_bytes).filter(|_| !is_undone_by_expiry(format));
            undoing().or_else(|| aged.small_neighbours(retiring_bytes)).or_else(|| aged.run_to_thin(since))
        };
        let Some(job) = self.examine(format).or_else(|| merge(self).map(AgedJob::Merge)) else { return };
        let merge = Arc::new(match &job {
            AgedJob::Merge(inputs) => Merge::new(format, &self.runs[inputs.clone()], since),
            &AgedJob::Split { at, to } => {
                let passed = &self.runs[to..first_passable(format, at).max(to)];
                Merge::splitting(format, &self.runs[at], &self.runs[..to], passed)
            }
        });
        merge_thread::hand_over(&merge);
        self.job = Some((job, merge));
    }

    /// Does the rest of the present job and listing, and says whether there is either.
    #[cfg(test)]
    pub(crate) fn complete_job(&self) -> bool {
        self.job.as_ref().inspect(|(_, merge)| merge.complete()).is_some()
            | self.slabs.as_ref().is_some_and(Slabs::complete_merges)
            | self.listing.as_ref().inspect(|listing| listing.complete()).is_some()
    }

    fn maintain_slabs(&mut self, format: &Arc<StateFormat>, since: CommitTime, now: CommitTime) {
        let Some(slabs) = &mut self.slabs else { return };
        slabs.cancel_expired_merges(since);
        self.failure = self.failure.take().or(slabs.finish_merges(&mut self.runs).err());
        if !slabs.is_merging() {
            drop_expired_runs(&mut self.runs, since);
            Slabs::drop_unused_keys(&mut self.runs);
        }
        self.drop_expired(since);
        if let Some(slabs) = self.slabs.as_mut().filter(|slabs| !slabs.is_merging() && self.failure.is_none()) {
            slabs.start_merges(format, &self.runs, since, now);
        }
        self.maintain_directory();
    }

    /// Takes the result of the last listing, if it is over, and begins the next if one is due. Runs that have yet to be
    /// examined are left out, since most of them are about to be rewritten.
    fn maintain_directory(&mut self) {
        if let Some(listing) = self.listing.take_if(|listing| listing.is_over()) {
            listing.finish(&mut self.runs);
        }
        if self.listing.is_none() {
            let examined = &self.runs[..self.runs.len() - self.unexamined];
            let settled = self.slabs.as_ref().map_or_else(|| examined.to_vec(), |slabs| slabs.runs_to_list(examined));
            self.listing = RunListing::if_due(&settled).map(Arc::new);
            self.listing.iter().for_each(merge_thread::hand_over);
        }
        self.directory_bytes = directory_of(&self.runs).map_or(0, |directory| directory.bytes());
    }

    /// Drops the runs whose rows have all expired before `since`. There must be no job in progress.
    fn drop_expired(&mut self, since: CommitTime) {
        let unexamined = &self.runs[self.runs.len() - self.unexamined..];
        self.unexamined = unexamined.iter().filter(|run| run.last_expiry() >= since).count();
        drop_expired_runs(&mut self.runs, since);
        self.size = self.runs.iter().map(|run| run.size()).sum();
        if self.runs.is_empty() {
            self.listing = None;
            self.directory_bytes = 0;
        }
    }

    /// Puts a job's output in place.
    fn finish(&mut self, job: AgedJob, merge: &Merge) {
        let inputs = job.inputs();
        // If the job was for a run that is being examined, what becomes of that run is examined again.
        let examined = self.runs.len() - self.unexamined;
        match merge.finish() {
            Err(reason) => return self.failure = Some(reason),
            Ok(output) => {
                self.unexamined -= usize::from(inputs.end > examined && output.is_none());
                self.runs.splice(inputs, output);
            }
        }
        if let AgedJob::Split { to, .. } = job {
            self.runs.splice(to..to, merge.take_moved());
        }
        self.size = self.runs.iter().map(|run| run.size()).sum();
    }

    /// Looks through the runs that have lately retired for one that undoes enough of older runs to be worth a job.
    fn examine(&mut self, format: &Arc<StateFormat>) -> Option<AgedJob> {
        while self.unexamined > 0 {
            let at = self.runs.len() - self.unexamined;
            let overlap = Overlap::sample(format, &self.runs[..at], &self.runs[at]);
            if let Some(start) = overlap.first_neighbour_to_merge() {
                return Some(AgedJob::Merge(start..at + 1));
            } else if let Some(to) = overlap.place_to_push_down_to().filter(|_| !is_undone_by_expiry(format)) {
                return Some(AgedJob::Split { at, to });
            }
            self.unexamined -= 1;
        }
        None
    }

    /// The oldest runs, if enough of their rows would cancel.
    fn runs_to_cancel(&self, retiring_bytes: usize) -> Option<Range<usize>> {
        // All that the first runs undo is among them, since none comes before. They are merged once half is waste,
        // unless that would make a run that holds a long stretch of history, or keep one from shrinking.
        let max_bytes = (MAX_GROWTH * retiring_bytes).max(self.runs.first()?.bytes() / 4 * 3) as f64;
        let mut prefix = StateSize::default();
        let prefixes = self.runs.iter().enumerate().map(|(last, run)| {
            prefix += run.size();
            (last, waste(prefix), prefix.bytes as f64 * (1.0 - waste(prefix)))
        });
        let worthwhile = prefixes.skip(1).filter(|&(_, waste, live_bytes)| waste >= 0.5 && live_bytes <= max_bytes);
        if let Some((last, ..)) = worthwhile.max_by(|this, that| this.1.total_cmp(&that.1)) {
            return Some(0..last + 1);
        }
        (self.runs.len() > 1 && waste(self.size) >= MAX_WASTE).then_some(0..self.runs.len())
    }

    /// Two neighbours that have become small, as their rows cancelled or by comparison as the arrangement grew.
    fn small_neighbours(&self, retiring_bytes: usize) -> Option<Range<usize>> {
        let bytes_of_pair = |&first: &usize| self.runs[first].bytes() + self.runs[first + 1].bytes();
        let smallest_pair = (0..self.runs.len().saturating_sub(1)).min_by_key(bytes_of_pair);
        smallest_pair.filter(|first| bytes_of_pair(first) <= 2 * retiring_bytes).map(|first| first..first + 2)
    }

    /// A run that is mostly expired, if such runs are piling up, as they do where a few rows in each are dated far ahead.
    fn run_to_thin(&self, since: CommitTime) -> Option<Range<usize>> {
        let expired = Vec::from_iter(self.runs.iter().map(|run| run.expired_rows(since)));
        let is_piling_up = expired.iter().sum::<usize>() as f64 > MAX_EXPIRED * self.size.rows as f64;
        let mostly_expired = (0..self.runs.len()).filter(|&at| is_piling_up && 2 * expired[at] > self.runs[at].len());
        mostly_expired.max_by_key(|&at| expired[at]).map(|at| at..at + 1)
    }
}

/// Whether the rows that a run replaces may have been dropped already, so that its counts say nothing of waste. Those in
/// old runs are left to expire, which they do no later than the rows that replace them.
fn is_undone_by_expiry(format: &StateFormat) -> bool {
    format.is_unique() && format.expiry.is_some()
}

/// The first of so many `older` runs that a new run's retraction may pass even if they have its key.
///
/// The rows of one key expire over some time, so several runs in a row have retractions for it. If each had to wait for
/// those before it, one run that was not split would keep all later ones from being split.
fn first_passable(format: &StateFormat, older: usize) -> usize {
    if format.is_unique() { older } else { older - older / 4 }
}

/// The part of some runs that would be gone if they were merged with all that came before.
fn waste(size: StateSize) -> f64 {
    size.undone_rows() as f64 / size.rows as f64
}

impl Overlap {
    /// Finds where the keys are that some of `run`'s retractions and replacements change. No page of `older` is
    /// read from disk.
    fn sample(format: &Arc<StateFormat>, older: &[Arc<Run>], run: &Arc<Run>) -> Self {
        let samples = (MAX_SAMPLED_WEIGHT * run.len() / run.weight()).clamp(1, SAMPLES);
        let step = run.len().div_ceil(samples);
        let mut ranks = Vec::new();
        for start in (0..run.len()).step_by(step).filter(|_| run.size().undone_rows() > 0) {
            // Evenly spaced rows could all be of one kind, such as the second of each pair.
            let position = fastrand::usize(start..run.len().min(start + step));
            let mut cursor = MergeCursor::new(format, std::slice::from_ref(run), |_| position..position + 1);
            let (rank, row) = cursor.take_from_one_run(1);
            ranks.extend(rank.into_iter().filter(|_| row.diffs()[0] <= 0));
        }
        // For each rank, find the newest run that has it, and the newest that has it and cannot be passed.
        let mut newest = vec![None; ranks.len()];
        let mut newest_fixed = vec![None; ranks.len()];
        let mut search = RunSearch::new(&ranks);
        for (index, other) in older.iter().enumerate() {
            search.in_run(other, |key, _, _| newest[key] = Some(index));
            if index + 1 == first_passable(format, older.len()) {
                newest_fixed.clone_from(&newest);
            }
        }
        let is_old = |&holder: &usize| holder < older.len() / 2;
        let holders = newest_fixed.into_iter().zip(newest).filter_map(|(fixed, any)| fixed.filter(is_old).or(any));
        let undone_by_each = if format.is_unique() { 1 } else { 2 };
        let rows = older.iter().chain([run]).map(|run| run.len()).collect();
        Self { holders: holders.sorted().collect(), step, undone_by_each, rows }
    }

    /// The first of the runs just before the new one, if that changes so many of their keys that they are best merged.
    /// So where keys are updated for a while and then left alone, a run comes to span more than that while.
    fn first_neighbour_to_merge(&self) -> Option<usize> {
        let pays = |&start: &usize| {
            let changed = self.holders.iter().filter(|&&holder| holder >= start).count();
            changed * self.step * self.undone_by_each * MAX_REWRITES_PER_DROPPED_ROW >= self.rows[start..].iter().sum()
        };
        (self.middle()..self.rows.len() - 1).rev().find(pays)
    }

    /// The position after the old runs that the new one changes, if it changes enough of them to be worth rewriting.
    fn place_to_push_down_to(&self) -> Option<usize> {
        // A key that is in the newer half is being updated, and not expired, so its rows would gain little by moving.
        let old = &self.holders[..self.holders.partition_point(|&holder| holder < self.middle())];
        // The last twentieth is left out, so that a few late rows do not move the position far from the oldest runs.
        let last = old.iter().nth_back(old.len() / 20)?;
        (old.len() * self.step * MAX_REWRITES_PER_MOVED_ROW >= self.rows[self.rows.len() - 1]).then_some(last + 1)
    }

    /// Where the newer half of the older runs begins.
    fn middle(&self) -> usize {
        (self.rows.len() - 1) / 2
    }
}
