//! Gives out places to the rows of one group, taken in order.

use deltaflow_ir::Ranking;
use deltaflow_model::Diff;

#[derive(Clone, Copy)]
pub(super) struct PlaceCounter {
    ranking: Ranking,
    rows: Diff,
    last_place: Diff,
}

impl PlaceCounter {
    pub(super) fn new(ranking: Ranking) -> Self {
        Self { ranking, rows: 0, last_place: 0 }
    }

    /// The place of the first of `copies` equal rows. Under [`Ranking::RowNumber`] the others follow it; otherwise they
    /// share it. `ties` says whether they tie with the row before, and is only asked if that matters.
    #[inline]
    pub(super) fn next(&mut self, copies: Diff, ties: impl FnOnce() -> bool) -> Diff {
        if self.ranking == Ranking::RowNumber || self.rows == 0 || !ties() {
            self.last_place = self.next_untied();
        }
        self.rows = self.rows.saturating_add(copies);
        self.last_place
    }

    /// The place that a row would get if it did not tie with the last.
    #[inline]
    pub(super) fn next_untied(&self) -> Diff {
        match self.ranking {
            Ranking::RowNumber | Ranking::Rank => self.rows.saturating_add(1),
            Ranking::DenseRank => self.last_place + 1,
        }
    }
}
