//! Reads parts of one key's rows, in the order in which an arrangement keeps them.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_model::Value;

use crate::format::Groups;
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::run::mark::RowMark;
use crate::snapshot::Snapshot;

/// A place between two rows: just before or just after all the rows that equal a mark.
#[derive(Clone)]
pub struct RowCut {
    mark: RowMark,
    is_after: bool,
}

impl RowMark {
    /// The place before or after the rows that begin with this mark's values, followed by `more`.
    pub fn cut(&self, more: impl IntoIterator<Item = Value>, is_after: bool) -> RowCut {
        let values = self.values.iter().cloned().chain(more).collect();
        RowCut { mark: Self { rank: self.rank, values }, is_after }
    }

    /// The range of all the rows that begin with this mark's values.
    pub fn range(&self) -> Range<RowCut> {
        self.cut([], false)..self.cut([], true)
    }
}

impl Snapshot {
    /// Reads the rows in `range`.
    pub fn read_range(&self, range: &Range<RowCut>) -> MergeCursor {
        self.cursor(|run| self.positions(run, range))
    }

    /// An upper bound on the updates under each key of `groups`. Unlike [`updates`](Self::updates) it reads nothing from disk,
    /// and costs no more for a large key than for a small one.
    pub fn updates_under(&self, groups: &Groups) -> Vec<usize> {
        let mut updates = vec![0; groups.len()];
        for run in self.runs() {
            updates.iter_mut().zip(&groups.ranks).for_each(|(updates, &rank)| *updates += run.rows_with(rank));
        }
        updates
    }

    fn positions(&self, run: &Run, range: &Range<RowCut>) -> Range<usize> {
        let seek = |from: usize, cut: &RowCut| {
            let is_passed = if cut.is_after { Ordering::is_le } else { Ordering::is_lt };
            run.seek(&self.format, from..run.len(), &cut.mark, is_passed)
        };
        let start = seek(0, &range.start);
        start..seek(start, &range.end).max(start)
    }
}
