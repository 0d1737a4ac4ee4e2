//! Finds the rows around one row, however many others share its key.

use std::cmp::Ordering;

use crate::run::mark::RowMark;
use crate::snapshot::Snapshot;

impl Snapshot {
    /// Returns the first and the last row of a neighbourhood under `key`, as marks of this many `terms`. A bound is `None`
    /// if the neighbourhood reaches the end of the key's rows on that side.
    ///
    /// The neighbourhood has at least `before` updates before the first of the `origins`, and at least `after` updates after
    /// the second.
    pub fn bounds_around(
        &self,
        key: &RowMark,
        origins: [&RowMark; 2],
        terms: usize,
        [before, after]: [usize; 2],
    ) -> [Option<RowMark>; 2] {
        // For each run, the positions of the key's updates on either side of the origins.
        let sides = Vec::from_iter(self.runs().iter().filter(|run| run.may_hold(key.rank)).map(|run| {
            let start = run.seek(&self.format, 0..run.len(), key, Ordering::is_lt);
            let end = run.seek(&self.format, start..run.len(), key, Ordering::is_le);
            let from = run.seek(&self.format, start..end, origins[0], Ordering::is_lt);
            let until = run.seek(&self.format, from..end, origins[1], Ordering::is_le);
            (run, [start..from, until..end])
        }));
        [(0, before), (1, after)].map(|(side, wanted)| {
            let sides =
                || sides.iter().map(|(run, sides)| (run, &sides[side])).filter(|(_, updates)| !updates.is_empty());
            // Runs that are too short to give a bound alone may give one together. Wide rows make many such runs.
            let in_short_runs: usize = sides().map(|(_, updates)| updates.len()).filter(|&len| len <= wanted).sum();
            let proposers = sides().filter(|(_, updates)| updates.len() > wanted || in_short_runs > wanted);
            let mut proposals = Vec::from_iter(proposers.map(|(run, updates)| {
                let count = updates.len().min(wanted);
                let position = if side == 0 { updates.end - count } else { updates.start + count - 1 };
                let whole = run.mark_at(&self.format, position);
                (RowMark { rank: whole.rank, values: whole.values[..terms].to_vec() }, count)
            }));

            // The nearest bound with enough updates applies to all runs, so every row within it is read with all its updates.
            proposals.sort_by(|(this, _), (that, _)| that.compare_mark(&self.format, this));
            if side == 0 {
                proposals.reverse();
            }
            let mut total = 0;
            proposals.into_iter().find_map(|(mark, count)| {
                total += count;
                (total >= wanted).then_some(mark)
            })
        })
    }

    /// If the rows just beyond `edge` have been deleted, returns a mark near the far end of those. `side` is 0 to look
    /// before the edge and 1 to look after it. The mark is `key` itself if no live row is left on that side.
    ///
    /// `may_read` is told how many updates each read may go through, and can end the search.
    pub fn past_deleted_rows<E>(
        &self,
        key: &RowMark,
        edge: &RowMark,
        terms: usize,
        side: usize,
        mut may_read: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Option<RowMark>, E> {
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
            may_read(step)?;
            if self.read_range(&range).any(|rows| !rows.is_empty()) {
                step /= 4;
                growth = 1;
            } else if next.is_some() {
                passed = next;
                step *= growth;
            } else {
                return Ok(Some(key.clone()));
            }
        }
        Ok(passed)
    }
}
