//! Reads parts of one key's rows, in the order in which an arrangement keeps them.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_model::Value;

use super::cursor::MergeCursor;
use super::mark::RowMark;
use super::run::Run;
use super::snapshot::Snapshot;

/// A place between two rows: just before or just after all the rows that equal a mark.
#[derive(Clone)]
pub(crate) struct RowCut {
    mark: RowMark,
    is_after: bool,
}

impl RowMark {
    /// The place before or after the rows that begin with this mark's values, followed by `more`.
    pub(crate) fn cut(&self, more: impl IntoIterator<Item = Value>, is_after: bool) -> RowCut {
        let values = self.values.iter().cloned().chain(more).collect();
        RowCut { mark: Self { rank: self.rank, values }, is_after }
    }

    /// The range of all the rows that begin with this mark's values.
    pub(crate) fn range(&self) -> Range<RowCut> {
        self.cut([], false)..self.cut([], true)
    }
}

impl Snapshot {
    /// Reads the rows in `range`.
    pub(crate) fn read_range(&self, range: &Range<RowCut>) -> MergeCursor {
        self.cursor(|run| self.positions(run, range))
    }

    /// How many updates a read of `range` would go through. It costs one search of each run.
    pub(crate) fn updates_in(&self, range: &Range<RowCut>) -> usize {
        self.runs.iter().map(|run| self.positions(run, range).len()).sum()
    }

    /// The least value that follows the key in any update in `range`, even one that another cancels.
    pub(crate) fn least_value_in(&self, range: &Range<RowCut>) -> Option<Value> {
        let first = |run| Some(self.value_at(run, self.positions(run, range).next()?));
        self.runs.iter().filter_map(|run| first(run)).min()
    }

    /// A value that follows the key, from which on no run has more than about `rows` rows in `range`. It is `None` if
    /// that holds for the whole range. Cursors only go forward, so this is how a range is read from its end.
    pub(crate) fn value_near_end(&self, range: &Range<RowCut>, rows: usize) -> Option<Value> {
        let near_end = |run| Some(self.value_at(run, self.positions(run, range).nth_back(rows)?));
        self.runs.iter().filter_map(|run| near_end(run)).max()
    }

    fn positions(&self, run: &Run, range: &Range<RowCut>) -> Range<usize> {
        let seek = |from: usize, cut: &RowCut| {
            let is_passed = if cut.is_after { Ordering::is_le } else { Ordering::is_lt };
            run.seek(&self.format, from..run.len(), &cut.mark, is_passed)
        };
        let start = seek(0, &range.start);
        start..seek(start, &range.end).max(start)
    }

    fn value_at(&self, run: &Run, position: usize) -> Value {
        run.mark_at(&self.format, position).values[self.format.key_terms().len()].clone()
    }
}
