//! Reads the rows around one row, however many others share its key.

use std::cmp::Ordering;

use deltaflow_model::Chunk;

use super::mark::RowMark;
use super::snapshot::Snapshot;

impl Snapshot {
    /// The rows under `key` that tie with `at`, and at least so many updates before and after those in some run, or all
    /// that there are. Also says whether any were left out at either end. No cut divides rows that tie in `at`'s terms.
    pub(crate) fn around(&self, key: &RowMark, at: &RowMark, [before, after]: [usize; 2]) -> (Chunk, [bool; 2]) {
        let (mut firsts, mut lasts) = (Vec::new(), Vec::new());
        for run in &self.runs {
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
        let order = |this: &RowMark, that: &RowMark| that.compare_mark(&self.format, this);
        let (first, last) = (firsts.into_iter().max_by(order), lasts.into_iter().min_by(order));
        let pieces = self.between(first.as_ref().unwrap_or(key), last.as_ref().unwrap_or(key));
        let rows = Chunk::concat(&pieces.chain([Chunk::empty(&self.format.layouts)]).collect::<Vec<_>>());
        (self.format.sort(&rows).rows, [first.is_some(), last.is_some()])
    }
}
