//! Merges runs, a piece at a time, as differential's spine hands out fuel.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time it has yet to read, so runs only
//! meet here when no one could tell them apart any more, and merging them is all the compaction there is.
//!
//! The spine merges by twos, which would copy each row a dozen times. So where little would cancel, a merge just lists
//! the runs of both batches in one, and a later one merges several at once.

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use differential_dataflow::trace::implementations::spine_fueled::{Merger, SpineBatch};
use timely::progress::frontier::AntichainRef;

use super::cursor::Cursor;
use super::format::Format;
use super::mark::Mark;
use super::page::PAGE_ROWS;
use super::run::Run;
use super::{Moment, Size};

/// Fewer rows cost less to merge than one more run costs its lookups.
const FEWEST_LISTED_ROWS: usize = 1024;
/// Fuel is counted in rows merged.
const FUEL_TO_PASS_A_PAGE: isize = 64;

/// Some runs, oldest first, as the spine holds them.
#[derive(Clone)]
pub(super) struct Batch {
    pub(super) runs: Rc<[Arc<Run>]>,
    pub(super) format: Rc<Format>,
}

impl SpineBatch for Batch {
    type Time = Moment;
    type Merger = Merge;

    fn len(&self) -> usize {
        self.runs.iter().map(|run| run.len()).sum()
    }
}

pub(super) enum Merge {
    PutOff(Batch),
    UnderWay { format: Rc<Format>, unmerged: Cursor, merged: Run },
}

impl Merger<Batch> for Merge {
    fn new(older: &Batch, newer: &Batch, since: AntichainRef<Moment>) -> Self {
        let (format, runs) = (Rc::clone(&older.format), [&older.runs[..], &newer.runs].concat());
        let since = Mark::of_time(CommitTime(since.first().map_or(0, |&(time, _)| time)));
        let forgotten =
            |run: &Run| if format.is_schedule { run.seek(&format, 0..run.len(), &since, Ordering::is_lt) } else { 0 };

        // What later runs take back may be in older batches. Only an oldest run that takes little back is sure to have it.
        let (size, oldest): (Size, _) = (runs.iter().map(|run| run.size()).sum(), runs[0].size());
        let at_risk = oldest.rows.saturating_sub(oldest.undone_rows());
        let dead_rows = (size.undone_rows() - oldest.undone_rows()).min(at_risk)
            + runs.iter().map(|run| forgotten(run)).sum::<usize>();
        if runs.len() < format.fan_in && size.rows > FEWEST_LISTED_ROWS && dead_rows < size.rows / 4 {
            return Self::PutOff(Batch { runs: runs.into(), format });
        }
        let unmerged = Cursor::new(&format, &runs, |run| forgotten(run)..run.len());
        let merged = Run::new(runs[0].memory());
        Self::UnderWay { format, unmerged, merged }
    }

    fn work(&mut self, _: &Batch, _: &Batch, fuel: &mut isize) {
        if let Self::UnderWay { format, unmerged, merged } = self {
            while *fuel > 0 && !unmerged.is_done() {
                // Rows that arrive nearly in order, as serial numbers and due times do, are taken over page by page.
                if let Some(page) = unmerged.pass_until_page(4 * PAGE_ROWS) {
                    *fuel -= FUEL_TO_PASS_A_PAGE;
                    merged.push_page(page);
                } else {
                    let (ranks, rows) = unmerged.take();
                    *fuel -= rows.len() as isize;
                    merged.push_rows(format, &format.merge(&rows, &ranks));
                }
            }
            if !unmerged.is_done() {
                return;
            }
        }
        // The spine takes fuel left over to mean that the merge is done.
        *fuel = (*fuel).max(1);
    }

    fn done(self) -> Option<Batch> {
        match self {
            Self::PutOff(batch) => Some(batch),
            Self::UnderWay { format, merged, .. } => {
                (merged.len() > 0).then(|| Batch { runs: [merged.into()].into(), format })
            }
        }
    }
}
