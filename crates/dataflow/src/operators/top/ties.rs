//! Revises one group of a `rank` or a `dense_rank` in pieces, however many of its rows tie.
//!
//! A worker's share of a group, a part of a time or a slice of a backfill may lack the few rows that beat a million
//! ties, so those ties are winners for a while although the view never shows them. The sweep reads the old winners in
//! order, merged with the changes, and then the losers for as long as places are left.
//!
//! Invariant: the pieces of output follow each other in order, and the sweep holds only the changes and one piece.

use deltaflow_model::{Chunk, CommitTime, RowOrder, SortKey};

use super::TopOperator;
use crate::arrangement::{Groups, MergeCursor, RowMark};
use crate::operators::ranking::PlaceCounter;

/// Yields the changes to one group's winners, and applies them as it goes.
pub(super) struct TieSweep {
    top: TopOperator,
    time: CommitTime,
    key: RowMark,
    /// The sorted changes that the sweep has yet to reach.
    changes: Chunk,
    /// The rest of the old winners, until they have all been read.
    old_winners: Option<MergeCursor>,
    /// The rest of the losers, once it is known that they are needed.
    losers: Option<MergeCursor>,
    /// How much is read from each run at once.
    read_weight: usize,
    old_places: RunningPlaces,
    new_places: RunningPlaces,
}

/// The places that the earlier pieces of a group have taken.
struct RunningPlaces {
    counter: PlaceCounter,
    /// The last row that has won.
    last: Option<Chunk>,
    /// Whether a row has lost, so that all later ones do.
    is_closed: bool,
}

impl TieSweep {
    /// Begins on the one group of `changes`.
    pub(super) fn new(top: &TopOperator, time: CommitTime, changes: &Groups) -> Self {
        let winners = top.winners.latest();
        let key = winners.mark_of(changes, 0);
        let no_places = || RunningPlaces { counter: PlaceCounter::new(top.ranking), last: None, is_closed: false };
        Self {
            top: top.clone(),
            time,
            changes: changes.rows.clone(),
            old_winners: Some(winners.read_range(&key.range())),
            losers: None,
            read_weight: winners.weight_per_run(top.workspace.piece_weight()),
            key,
            old_places: no_places(),
            new_places: no_places(),
        }
    }

    /// Revises a `piece` of the old winners, together with the changes up to its last row.
    fn revise_winners(&mut self, piece: &Chunk) -> Chunk {
        let format = self.top.winners.format().clone();
        let old = format.sort(piece).rows;
        if old.is_empty() {
            return old;
        }
        self.old_places.admit(&self.top, &old);
        let changes = self.take_changes_through(&old, &format.order);
        if changes.is_empty() {
            let kept = self.new_places.admit(&self.top, &old);
            return self.apply(&old.slice(kept..old.len()).negate());
        }
        let new = self.winners_among(&Chunk::concat(&[old.clone(), changes]));
        self.apply(&Chunk::concat(&[old.negate(), new]))
    }

    /// Takes in the changes that follow the last old winner, and finds out whether losers must be read.
    fn pass_last_winner(&mut self) -> Chunk {
        let top = self.top.clone();
        let format = top.winners.format();
        let was_full = self.old_places.counter.next_untied() > top.limit;
        let Some((retained, last)) = top.retained.as_ref().zip(self.old_places.last.take()).filter(|_| was_full) else {
            let new = self.winners_among(&self.changes.clone());
            return self.apply(&new);
        };
        // The changes beyond the last winner's ties lie among the stored losers, and are read with those.
        let ties = self.take_changes_through(&last, &format.order[..top.deciding_terms]);
        let new = self.winners_among(&ties);
        if self.new_places.counter.next_untied() <= top.limit {
            let horizon = self.key.of_same_key(format, &last, 0, top.deciding_terms);
            let retained = retained.latest().unexpired_at(self.time);
            self.losers = Some(retained.read_range(&(horizon.range().end..self.key.range().end)));
            self.read_weight = retained.weight_per_run(top.workspace.piece_weight());
        }
        self.apply(&new)
    }

    /// Removes and returns the changes that sort no later than the last of `rows` under these `terms`.
    fn take_changes_through(&mut self, rows: &Chunk, terms: &[SortKey]) -> Chunk {
        let order = RowOrder::new(&self.changes, rows, terms);
        let count = (0..self.changes.len()).take_while(|&row| order.compare(row, rows.len() - 1).is_le()).count();
        let taken = self.changes.slice(0..count);
        self.changes = self.changes.slice(count..self.changes.len());
        taken
    }

    /// Those of the group's next `rows` that win. The retraction of a loser that is not stored is left out.
    fn winners_among(&mut self, rows: &Chunk) -> Chunk {
        let rows = self.top.winners.format().sort(rows).rows;
        let rows = rows.filter(|row| rows.diffs()[row] > 0);
        rows.slice(0..self.new_places.admit(&self.top, &rows))
    }

    fn apply(&self, changes: &Chunk) -> Chunk {
        let changes = self.top.winners.format().sort(changes);
        self.top.winners.insert(self.time, &changes);
        changes.rows
    }
}

impl Iterator for TieSweep {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        if let Some(old_winners) = &mut self.old_winners {
            if let Some(piece) = old_winners.next_piece(self.read_weight) {
                return Some(self.revise_winners(&piece));
            }
            self.old_winners = None;
            return Some(self.pass_last_winner());
        }
        let piece = self.losers.as_mut().filter(|_| !self.new_places.is_closed)?.next_piece(self.read_weight)?;
        let new = self.winners_among(&piece);
        Some(self.apply(&new))
    }
}

impl RunningPlaces {
    /// Gives places to the next sorted `rows`, and returns how many of them win.
    fn admit(&mut self, top: &TopOperator, rows: &Chunk) -> usize {
        if self.is_closed || rows.is_empty() {
            return 0;
        }
        let terms = &top.winners.format().order[..top.deciding_terms];
        let first_ties = self.last.as_ref().is_some_and(|last| RowOrder::new(last, rows, terms).equal(0, 0));
        let order = RowOrder::new(rows, rows, terms);
        let ties = |row: usize| if row == 0 { first_ties } else { order.equal(row - 1, row) };
        let wins = |&row: &usize| self.counter.next(rows.diffs()[row], || ties(row)) <= top.limit;
        let winners = (0..rows.len()).take_while(wins).count();
        self.is_closed = winners < rows.len();
        if winners > 0 {
            self.last = Some(rows.slice(winners - 1..winners));
        }
        winners
    }
}
