//! Assigns places (1, 2, 3 and so on) to the rows of one group, which are visited in order.

use deltaflow_ir::Ranking;
use deltaflow_model::Diff;

/// Counts places under one [`Ranking`].
#[derive(Clone, Copy)]
pub(super) struct PlaceCounter {
    ranking: Ranking,
    /// How many copies of rows have been visited.
    rows: Diff,
    last_place: Diff,
}

impl PlaceCounter {
    pub(super) fn new(ranking: Ranking) -> Self {
        Self { ranking, rows: 0, last_place: 0 }
    }

    /// Returns the place of the first of `copies` equal rows. Under [`Ranking::RowNumber`] the other copies follow it,
    /// and otherwise they share it. `ties` says whether the row ties with the previous one, and is called only if that
    /// matters.
    #[inline]
    pub(super) fn next(&mut self, copies: Diff, ties: impl FnOnce() -> bool) -> Diff {
        if self.ranking == Ranking::RowNumber || self.rows == 0 || !ties() {
            self.last_place = self.next_untied();
        }
        self.rows = self.rows.saturating_add(copies);
        self.last_place
    }

    /// The place that the next row would get if it did not tie with the previous one.
    #[inline]
    pub(super) fn next_untied(&self) -> Diff {
        match self.ranking {
            Ranking::RowNumber | Ranking::Rank => self.rows.saturating_add(1),
            Ranking::DenseRank => self.last_place + 1,
        }
    }
}
