//! Finds the rows around one row, however many others share its key.

use std::cmp::Ordering;

use super::mark::RowMark;
use super::snapshot::Snapshot;

impl Snapshot {
    /// Returns the first and the last row of a neighbourhood under `key`, as marks of this many `terms`. A bound is `None`
    /// if the neighbourhood reaches the end of the key's rows on that side.
    ///
    /// Some run has `before` updates in it before the first of the `origins`, and some run has `after` updates after the
    /// second.
    pub(crate) fn bounds_around(
        &self,
        key: &RowMark,
        origins: [&RowMark; 2],
        terms: usize,
        [before, after]: [usize; 2],
    ) -> [Option<RowMark>; 2] {
        let mut firsts = Vec::new();
        let mut lasts = Vec::new();
        // Each run with more rows than were asked for proposes a bound on that side.
        for run in self.runs.iter().filter(|run| run.may_hold(key.rank)) {
            let start = run.seek(&self.format, 0..run.len(), key, Ordering::is_lt);
            let end = run.seek(&self.format, start..run.len(), key, Ordering::is_le);
            let from = run.seek(&self.format, start..end, origins[0], Ordering::is_lt);
            let until = run.seek(&self.format, from..end, origins[1], Ordering::is_le);
            let mark = |position| {
                let whole = run.mark_at(&self.format, position);
                RowMark { rank: whole.rank, values: whole.values[..terms].to_vec() }
            };
            firsts.extend((from - start > before).then(|| mark(from - before)));
            lasts.extend((end - until > after).then(|| mark(until + after - 1)));
        }
        // The tightest bounds apply to all runs, so that every row in between is read with all of its updates.
        let order = |this: &RowMark, that: &RowMark| that.compare_mark(&self.format, this);
        [firsts.into_iter().max_by(order), lasts.into_iter().min_by(order)]
    }

    /// If the rows just beyond `edge` have been deleted, returns a mark near the far end of those. `side` is 0 to look
    /// before the edge and 1 to look after it. The mark is `key` itself if no live row is left on that side.
    pub(crate) fn past_deleted_rows(
        &self,
        key: &RowMark,
        edge: &RowMark,
        terms: usize,
        side: usize,
    ) -> Option<RowMark> {
        /// Fewer deleted rows than this are not worth passing, since reading as many live ones does no harm.
        const LEAST_STEP: usize = 32;
        let mut passed = None;
        let mut step = LEAST_STEP;
        let mut growth = 4;
        // The steps grow until one has a live row, and then they shrink.
        while step >= LEAST_STEP {
            let edge = passed.as_ref().unwrap_or(edge);
            let next = self.bounds_around(key, [edge; 2], terms, [step; 2])[side].take();
            let [near, far] = [edge, next.as_ref().unwrap_or(key)].map(RowMark::range);
            let range = if side == 0 { far.start..near.start } else { near.end..far.end };
            if self.read_range(&range).any(|rows| !rows.is_empty()) {
                step /= 4;
                growth = 1;
            } else if next.is_some() {
                passed = next;
                step *= growth;
            } else {
                return Some(key.clone());
            }
        }
        passed
    }
}
