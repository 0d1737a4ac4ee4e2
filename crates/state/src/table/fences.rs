//! Finds the range that a rank is in, usually with no search.
//!
//! Ranks are mostly spread evenly, whether they are hashes or serial numbers. So the span of the fences is cut into equal
//! cells, of which few have a fence in them, and a guide gives the range in which each cell begins.

use std::ops::Range;

use crate::format::rank::KeyRank;

/// The guide has between half this many cells for each fence, and this many.
const CELLS_PER_FENCE: usize = 6;

/// Divides all ranks into consecutive ranges.
pub(super) struct RankFences {
    /// The greatest rank of each range.
    lasts: Vec<KeyRank>,
    /// It only makes guesses, so it may be out of date.
    guide: Vec<u32>,
    is_guide_stale: bool,
    /// The first cell begins here, and each has two to the power of `cell_bits` ranks.
    origin: KeyRank,
    cell_bits: u32,
}

impl RankFences {
    pub(super) fn new() -> Self {
        Self { lasts: vec![KeyRank::MAX], guide: vec![0], is_guide_stale: false, origin: 0, cell_bits: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.lasts) + size_of_val(&*self.guide)
    }

    /// The position of the range that has `rank`.
    #[inline(always)]
    pub(super) fn position(&self, rank: KeyRank) -> usize {
        let cell = rank.max(self.origin).wrapping_sub(self.origin) as u64 >> self.cell_bits;
        let at = (self.guide[(cell as usize).min(self.guide.len() - 1)] as usize).min(self.lasts.len() - 1);
        self.corrected(at + usize::from(self.lasts[at] < rank), rank)
    }

    /// The same as [`position`](Self::position), given a `guess` of it.
    #[inline(always)]
    pub(super) fn corrected(&self, guess: usize, rank: KeyRank) -> usize {
        let is_past = |at: usize| self.lasts.get(at).is_none_or(|&last| last < rank);
        if is_past(guess.wrapping_sub(1)) && !is_past(guess) { guess } else { self.bisect(rank) }
    }

    /// The least rank of the range at this position.
    pub(super) fn first(&self, at: usize) -> KeyRank {
        at.checked_sub(1).map_or(KeyRank::MIN, |before| self.lasts[before] + 1)
    }

    /// The greatest rank of the range at this position.
    pub(super) fn last(&self, at: usize) -> KeyRank {
        self.lasts[at]
    }

    /// Makes one range of some neighbouring `ranges`, or two, of which the second begins at `middle`.
    pub(super) fn redraw(&mut self, ranges: Range<usize>, middle: Option<KeyRank>) {
        self.is_guide_stale |= ranges.len() > 1 || middle.is_some();
        self.lasts.splice(ranges.start..ranges.end - 1, middle.map(|middle| middle - 1));
    }

    /// Brings the guide up to date. Until then, some positions take a search.
    pub(super) fn refresh(&mut self) {
        if std::mem::take(&mut self.is_guide_stale) {
            self.origin = self.lasts[0];
            let span = self.lasts[self.lasts.len().saturating_sub(2)].abs_diff(self.origin);
            self.cell_bits = u64::BITS - (span / (CELLS_PER_FENCE * self.lasts.len()) as u64).leading_zeros();
            self.guide.clear();
            for (at, last) in (0..).zip(&self.lasts) {
                self.guide.resize((last.abs_diff(self.origin).min(span) >> self.cell_bits) as usize + 1, at);
            }
        }
    }

    #[cold]
    fn bisect(&self, rank: KeyRank) -> usize {
        self.lasts.partition_point(|&last| last < rank)
    }
}
