//! Reads a snapshot by the times at which its rows expire.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};
use itertools::Either;

use super::coded::CodedRows;
use super::{Snapshot, SnapshotRows};
use crate::PIECE_WEIGHT;
use crate::run::cursor::MergeCursor;
use crate::run::{Run, RunRole};

impl Snapshot {
    /// Leaves out the slabs in which no row expires at one of these `times`. The rows that do expire then
    /// are exact. Any other may be missing, or be there although it was retracted, so the caller must ignore it.
    pub fn expiring_within(mut self, times: RangeInclusive<CommitTime>) -> Self {
        if let SnapshotRows::Runs(runs) = &mut self.rows
            && self.format.expiry.is_some()
            && !self.format.is_unique()
        {
            runs.retain(|run| run.first_expiry() <= *times.end() && run.last_expiry() >= *times.start());
        }
        self.coded = self.coded.and_then(|coded| {
            let rows = coded.rows.clone().expiring_within(times.clone());
            (!rows.runs().is_empty()).then(|| Arc::new(CodedRows { keys: coded.keys.clone(), rows, ..*coded }))
        });
        self.with_each_part(|part| part.expiring_within(times.clone()))
    }

    /// About how many changes a schedule or a stream has that are due at one of these `times`. It reads no row.
    pub fn updates_due(&self, times: RangeInclusive<CommitTime>) -> usize {
        if self.format.is_schedule() {
            // A schedule's ranks are the times at which its changes are due.
            return self.updates_among(times.start().0 as i64..=times.end().0 as i64);
        } else if let Some(stream) = self.stream() {
            return stream.sum(|part| part.updates_due(times.clone()));
        }
        self.runs_of_rows().map(|run| run.rows_expiring(&times)).sum()
    }

    /// About how many rows there are. It reads the runs that have partly expired.
    pub fn estimated_rows(&self) -> usize {
        if let Some(stream) = self.stream() {
            return stream.sum(Self::estimated_rows);
        }
        let rows_of = |run: &Arc<Run>| match run.first_expiry() >= self.expired_before {
            true => run.len() as i64 - run.size().undone_rows() as i64,
            false => self.read_run(run, 0..run.len()).map(|rows| rows.diffs().iter().sum::<i64>()).sum(),
        };
        self.runs_of_rows().map(rows_of).sum::<i64>().max(0) as usize
    }

    /// Some of the rows, from evenly spaced `places` in the runs, of about this `weight` at each. A row that has been
    /// retracted may be among them.
    pub fn sample(&self, places: usize, weight: usize) -> impl Iterator<Item = Chunk> + use<> {
        if let Some(stream) = self.stream() {
            return Either::Left(stream.sample(places, weight));
        }
        let step = self.stored_updates().div_ceil(places).max(1);
        let mut passed = 0_usize;
        let mut reads = Vec::new();
        for run in self.runs_of_rows() {
            let starts = (passed.next_multiple_of(step) - passed..run.len()).step_by(step);
            reads.extend(starts.map(|start| self.read_run(run, start..run.reach(start, weight).min(run.len()))));
            passed += run.len();
        }
        Either::Right(reads.into_iter().flatten().map(|rows| rows.filter(|row| rows.diffs()[row] > 0)))
    }

    /// Reads the unexpired changes at some `positions` of one of the runs of rows, with their keys.
    pub(crate) fn read_run(
        &self,
        run: &Arc<Run>,
        positions: Range<usize>,
    ) -> impl Iterator<Item = Chunk> + Send + use<> {
        let coded = self.coded.clone().filter(|_| run.role() == RunRole::Coded);
        let cursor = MergeCursor::new(&self.format, std::slice::from_ref(run), |_| positions.clone());
        let mut cursor = cursor.without_expired(self.expired_before);
        std::iter::from_fn(move || {
            let (ids, rows) = (!cursor.is_done()).then(|| cursor.take_from_one_run(PIECE_WEIGHT))?;
            Some(coded.as_ref().map_or_else(|| rows.clone(), |coded| coded.decode(&ids, &rows)))
        })
    }
}
