//! Puts the rows that expire next in order of time, a piece at a time, on whichever thread has time for it.
//!
//! It is an external sort whose runs are ordinary runs, so it holds only one batch of unpacked rows, and the rest may spill.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, CommitTime, NARROW_ROW_BYTES};

use crate::PIECE_WEIGHT;
use crate::format::StateFormat;
use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::snapshot::Snapshot;
use crate::trace::merge::Merge;
use crate::trace::merge_thread::BackgroundJob;
use crate::trace::stepwise::{Steps, Stepwise};

/// The weight of the rows that are sorted at once. That takes about two milliseconds, and stays in the CPU's cache.
const BATCH_WEIGHT: usize = 4 * PIECE_WEIGHT;
/// A batch takes at most this fraction of the memory budget.
const BATCH_BUDGET_FRACTION: usize = 128;
/// The most runs that a sort ends with. Each costs a search at every tick, and a page that must be in memory.
const MAX_RUNS: usize = 24;

/// A sort in progress.
pub(super) struct TimeSort {
    /// The format of the rows, and that of the schedule of their retractions.
    by_key: Arc<StateFormat>,
    by_time: Arc<StateFormat>,
    memory: Arc<MemoryBudget>,
    times: Range<CommitTime>,
    /// This is `None` once all the rows have been read.
    unread: Option<Box<dyn Iterator<Item = Chunk> + Send>>,
    /// Retractions with their due times, which have yet to be sorted.
    batch: Vec<Chunk>,
    merge: Option<Merge>,
    /// The sorted runs.
    pub(super) runs: Vec<Arc<Run>>,
    /// No row expires between the end of the times and this time. It is final once the sort is.
    pub(super) next_expiry: CommitTime,
}

impl TimeSort {
    /// Prepares to make a schedule of the retractions of those `rows` that expire at one of these `times`.
    pub(super) fn job(
        rows: Snapshot,
        by_time: &Arc<StateFormat>,
        memory: &Arc<MemoryBudget>,
        times: Range<CommitTime>,
    ) -> Stepwise<Self> {
        let rows = rows.unexpired_at(CommitTime(times.start.0 - 1));
        let by_key = rows.format();
        let unexpired = rows.runs_of_rows().filter(|run| run.last_expiry() >= times.start);
        let (read, later): (Vec<_>, Vec<_>) = unexpired.partition(|run| run.first_expiry() < times.end);
        let unread = Vec::from_iter(read.iter().map(|run| rows.read_run(run, 0..run.len())));
        let sort = Self {
            by_key: Arc::clone(by_key),
            by_time: Arc::clone(by_time),
            memory: Arc::clone(memory),
            unread: Some(Box::new(unread.into_iter().flatten())),
            times,
            batch: Vec::new(),
            merge: None,
            runs: Vec::new(),
            next_expiry: later.iter().map(|run| run.first_expiry()).min().unwrap_or(CommitTime::END),
        };
        Stepwise::of(sort, read.iter().map(|run| run.weight()).sum(), by_key, memory)
    }

    /// Adds to the batch those of `rows` that expire before the end of the times.
    fn take(&mut self, rows: &Chunk) {
        work::count(Work::RowsMerged, rows.len());
        let due = Vec::from_iter(self.by_key.expiry.expect("the rows expire").of_each(rows));
        let later = due.iter().copied().filter(|&due| due >= self.times.end);
        self.next_expiry = later.fold(self.next_expiry, Ord::min);
        let retractions = super::queue::retractions(rows, &due, self.times.end);
        self.batch.extend(Some(retractions).filter(|rows| !rows.is_empty()));
    }

    fn is_batch_full(&self) -> bool {
        let affordable = self.memory.budget_bytes() / BATCH_BUDGET_FRACTION / NARROW_ROW_BYTES;
        self.batch.iter().map(Chunk::heap_weight).sum::<usize>() >= affordable.clamp(1, BATCH_WEIGHT)
    }
}

impl Steps for TimeSort {
    fn step(&mut self) -> bool {
        if !self.batch.is_empty() && (self.unread.is_none() || self.is_batch_full()) {
            let mut run = Run::new(&self.memory);
            run.push_rows(&self.by_time, &self.by_time.sort(&Chunk::concat(&std::mem::take(&mut self.batch))));
            self.runs.extend((run.len() > 0).then(|| Arc::new(run)));
        } else if let Some(unread) = &mut self.unread {
            match unread.next() {
                Some(rows) => self.take(&rows),
                None => self.unread = None,
            }
        } else if let Some(merge) = self.merge.take_if(|merge| merge.is_over()) {
            self.runs.extend(merge.finish().unwrap_or_else(|reason| panic!("{reason}")));
        } else if let Some(merge) = &self.merge {
            merge.advance();
        } else if self.runs.len() > MAX_RUNS {
            let surplus = (self.runs.len() - MAX_RUNS + 1).min(MAX_RUNS);
            let input = Vec::from_iter(self.runs.drain(..surplus));
            self.merge = Some(Merge::new(&self.by_time, &input, CommitTime::default()));
        } else {
            return false;
        }
        true
    }
}
