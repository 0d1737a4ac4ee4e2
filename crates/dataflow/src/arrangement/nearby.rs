//! Reads the rows around one row, however many others share its key.

use std::cmp::Ordering;

use super::cursor::MergeCursor;
use super::mark::RowMark;
use super::snapshot::Snapshot;

impl Snapshot {
    /// Reads the rows under `key` that tie with `at`, and a neighbourhood on each side of them.
    ///
    /// On each side, some run contributes at least `before` or `after` updates, unless the key has no more. The two
    /// flags say whether rows were left out at the start and at the end. Rows that tie in the terms of `at` are never
    /// separated.
    pub(crate) fn around(&self, key: &RowMark, at: &RowMark, [before, after]: [usize; 2]) -> (MergeCursor, [bool; 2]) {
        let mut firsts = Vec::new();
        let mut lasts = Vec::new();
        // Each run with more rows than were asked for proposes a bound on that side.
        for run in self.runs.iter().filter(|run| run.may_hold(key.rank)) {
            let start = run.seek(&self.format, 0..run.len(), key, Ordering::is_lt);
            let end = run.seek(&self.format, start..run.len(), key, Ordering::is_le);
            let from = run.seek(&self.format, start..end, at, Ordering::is_lt);
            let until = run.seek(&self.format, from..end, at, Ordering::is_le);
            let mark = |position| {
                let whole = run.mark_at(&self.format, position);
                RowMark { rank: whole.rank, values: whole.values[..at.values.len()].to_vec() }
            };
            firsts.extend((from - start > before).then(|| mark(from - before)));
            lasts.extend((end - until > after).then(|| mark(until + after - 1)));
        }
        // The tightest bounds apply to all runs, so that every row in between is read with all of its updates.
        let order = |this: &RowMark, that: &RowMark| that.compare_mark(&self.format, this);
        let first = firsts.into_iter().max_by(order);
        let last = lasts.into_iter().min_by(order);
        let pieces = self.between(first.as_ref().unwrap_or(key), last.as_ref().unwrap_or(key));
        (pieces, [first.is_some(), last.is_some()])
    }
}
