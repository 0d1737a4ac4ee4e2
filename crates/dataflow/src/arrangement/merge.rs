//! Merges runs, a piece at a time, as differential's spine hands out fuel.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time it has yet to read, so runs only
//! meet here when no one could tell them apart any more, and merging them is all the compaction there is.
//!
//! The spine merges by twos, which would copy each row a dozen times. So where little would cancel, a merge just lists
//! the runs of both batches in one, and a later one merges several at once.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use differential_dataflow::trace::implementations::spine_fueled::{Merger, SpineBatch};
use timely::progress::frontier::AntichainRef;

use super::Size;
use super::cursor::Cursor;
use super::format::Format;
use super::page::PAGE_ROWS;
use super::run::Run;
use super::trace::Moment;
use super::waste::{forgotten_rows, is_worth_merging};

/// The spine counts sizes and fuel in so many rows, since it visits a level for each power of two at every insertion.
pub(super) const ROWS_IN_UNIT: usize = 32;
/// Runs are merged early if that is rid of one row for so many that it rewrites.
const PRICE: usize = 4;

/// Some runs, oldest first, as the spine holds them.
#[derive(Clone)]
pub(super) struct Batch {
    pub(super) runs: Rc<[Arc<Run>]>,
    pub(super) size: Size,
    format: Rc<Format>,
}

pub(super) enum Merge {
    PutOff(Batch),
    UnderWay(Box<Progress>),
}

pub(super) struct Progress {
    format: Rc<Format>,
    unmerged: Cursor,
    merged: Run,
}

impl Batch {
    pub(super) fn new(runs: Rc<[Arc<Run>]>, format: Rc<Format>) -> Self {
        Self { size: runs.iter().map(|run| run.size()).sum(), runs, format }
    }
}

impl SpineBatch for Batch {
    type Time = Moment;
    type Merger = Merge;

    fn len(&self) -> usize {
        self.size.rows.div_ceil(ROWS_IN_UNIT)
    }
}

impl Merger<Batch> for Merge {
    fn new(older: &Batch, newer: &Batch, since: AntichainRef<Moment>) -> Self {
        let runs: Rc<[_]> = older.runs.iter().chain(&*newer.runs).cloned().collect();
        let (format, size) = (Rc::clone(&older.format), older.size + newer.size);
        let since = CommitTime(since.first().map_or(0, |&(time, _)| time));
        if runs.len() < format.fan_in && !is_worth_merging(&format, &runs, since, PRICE) {
            return Self::PutOff(Batch { runs, size, format });
        }
        let unmerged = Cursor::new(&format, &runs, |run| forgotten_rows(&format, run, since)..run.len());
        Self::UnderWay(Box::new(Progress { merged: Run::new(runs[0].memory()), unmerged, format }))
    }

    fn work(&mut self, _: &Batch, _: &Batch, fuel: &mut isize) {
        if let Self::UnderWay(progress) = self {
            while *fuel > 0 && !progress.unmerged.is_done() {
                *fuel -= progress.advance() as isize;
            }
            if !progress.unmerged.is_done() {
                return;
            }
        }
        // The spine takes fuel left over to mean that the merge is done.
        *fuel = (*fuel).max(1);
    }

    fn done(self) -> Option<Batch> {
        match self {
            Self::PutOff(batch) => Some(batch),
            Self::UnderWay(progress) => {
                let Progress { format, merged, .. } = *progress;
                (merged.len() > 0).then(|| Batch::new([merged.into()].into(), format))
            }
        }
    }
}

impl Progress {
    /// Merges one piece, and says how much fuel that took.
    fn advance(&mut self) -> usize {
        // Rows that arrive nearly in order, as serial numbers and due times do, are taken over page by page.
        if let Some(page) = self.unmerged.pass_until_page(4 * PAGE_ROWS) {
            self.merged.push_page(page);
            return 2;
        }
        let (ranks, rows) = self.unmerged.take_passed();
        self.merged.push_rows(&self.format, &self.format.merge(&rows, &ranks));
        rows.len() / ROWS_IN_UNIT
    }
}
