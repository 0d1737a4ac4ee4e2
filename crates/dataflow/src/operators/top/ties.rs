//! Keeps the first rows under a `rank` or a `dense_rank` in pieces, however many of them tie.
//!
//! A worker's share of a group or a slice of a backfill may lack the few rows that beat a million ties, so those ties are
//! winners although the view never shows them. A sweep reads the old winners in order, merged with the changes, and then
//! the losers for as long as places are left. A time that comes in parts is sorted first, so that no group is swept twice.
//!
//! Invariant: the pieces of output follow each other in order, and a sweep holds only one piece of each thing that it reads.

use deltaflow_model::{Chunk, CommitTime, RowOrder, SortKey};
use deltaflow_state::{Groups, MergeCursor, RowMark};

use super::TopOperator;
use crate::operators::join::by_key;
use crate::operators::ranking::PlaceCounter;
use crate::operators::sort_buffer::SortBuffer;
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};

/// A top-k under which ties share a place. It revises each group once for each time.
pub(in crate::operators) struct TiedTopOperator {
    top: TopOperator,
    /// The changes at the current time, if it comes in parts.
    changes: SortBuffer,
}

/// Revises the groups of a time whose changes come in ascending pieces.
struct SortedRevision {
    top: TopOperator,
    time: CommitTime,
    unread: Pieces,
    /// The rest of a piece whose first group belonged to the piece before.
    leftover: Option<Chunk>,
    /// The output for the groups that ended within the last piece.
    whole_groups: Pieces,
    /// The last group of that piece, whose changes may go on in the next.
    last_group: Option<TieSweep>,
}

/// Yields the changes to one group's winners, and applies them as it goes.
pub(super) struct TieSweep {
    top: TopOperator,
    time: CommitTime,
    key: RowMark,
    /// One row of the group.
    sample: Chunk,
    /// The sorted changes that the sweep has been given and has yet to reach.
    changes: Chunk,
    /// Whether the group may have later changes than those.
    is_open: bool,
    /// The sorted old winners that the sweep has read and has yet to reach.
    old: Chunk,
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

impl TiedTopOperator {
    pub(in crate::operators) fn new(top: TopOperator) -> Self {
        Self { changes: SortBuffer::new(top.winners.format(), &top.workspace), top }
    }
}

impl PhysicalOperator for TiedTopOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.changes.push(self.top.record(time, &changes).rows);
        self.changes.merging()
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        if self.changes.is_empty() {
            return self.top.step(time, changes);
        }
        self.changes.push(self.top.record(time, &changes).rows);
        Box::new(SortedRevision {
            top: self.top.clone(),
            time,
            unread: self.changes.drain(),
            leftover: None,
            whole_groups: Box::new(std::iter::empty()),
            last_group: None,
        })
    }

    /// If each part of a time were applied alone, it would read all the ties of its groups again.
    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }

    fn preparation(&self) -> Preparation {
        self.top.preparation()
    }
}

impl Iterator for SortedRevision {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        if let Some(piece) = self.whole_groups.next() {
            return Some(piece);
        }
        if let Some(sweep) = &mut self.last_group {
            if !sweep.needs_changes() {
                return sweep.next().or_else(|| self.last_group.take().map(|_| Chunk::empty(&[])));
            }
            match self.unread.next() {
                Some(piece) => self.leftover = sweep.extend(&piece),
                None => sweep.is_open = false,
            }
            return Some(Chunk::empty(&[]));
        }
        let format = self.top.winners.format();
        let groups = by_key(format, &self.leftover.take().or_else(|| self.unread.next())?);
        if let Some(last) = groups.len().checked_sub(1) {
            let open = groups.rows_of(last);
            let [whole, open] =
                [0..open.start, open].map(|rows| format.groups(format.as_sorted(groups.rows.slice(rows))));
            self.whole_groups = self.top.revise_in_batches(self.time, whole);
            self.last_group = Some(TieSweep { is_open: true, ..TieSweep::new(&self.top, self.time, &open) });
        }
        Some(Chunk::empty(&[]))
    }
}

impl TieSweep {
    /// Begins on the one group of `changes`.
    pub(super) fn new(top: &TopOperator, time: CommitTime, changes: &Groups) -> Self {
        let winners = top.winners.latest();
        let key = winners.mark_of(changes, 0);
        let no_places = || RunningPlaces { counter: PlaceCounter::new(top.rule.ranking), last: None, is_closed: false };
        Self {
            top: top.clone(),
            time,
            sample: changes.rows.slice(0..1),
            changes: changes.rows.clone(),
            is_open: false,
            old: changes.rows.slice(0..0),
            old_winners: Some(winners.read_range(&key.range())),
            losers: None,
            read_weight: winners.weight_per_run(top.workspace.piece_weight()),
            key,
            old_places: no_places(),
            new_places: no_places(),
        }
    }

    /// Whether the sweep must be [extended](Self::extend) or closed before it can go on.
    fn needs_changes(&self) -> bool {
        self.is_open && self.changes.is_empty()
    }

    /// Takes this group's changes from the next `piece`. Returns the changes to later groups, if there are any.
    fn extend(&mut self, piece: &Chunk) -> Option<Chunk> {
        let format = self.top.winners.format();
        let piece = format.sort(piece).rows;
        let keys = RowOrder::new(&piece, &self.sample, format.key_terms());
        let own = (0..piece.len()).take_while(|&row| keys.equal(row, 0)).count();
        self.changes = piece.slice(0..own);
        self.is_open = own == piece.len();
        (!self.is_open).then(|| piece.slice(own..piece.len()))
    }

    /// Revises the old winners that have been read together with the changes, for as far as both are known.
    fn revise_winners(&mut self) -> Chunk {
        let format = self.top.winners.format().clone();
        let old = if self.is_open {
            take_through(&mut self.old, &self.changes, &format.order)
        } else {
            take_all(&mut self.old)
        };
        let changes = match self.old.is_empty() {
            true => take_through(&mut self.changes, &old, &format.order),
            false => take_all(&mut self.changes),
        };
        if changes.is_empty() {
            let kept = self.new_places.admit(&self.top, &old);
            return self.apply(&old.slice(kept..old.len()).negate());
        }
        let new = self.winners_among(&Chunk::concat(&[old.clone(), changes]));
        self.apply(&Chunk::concat(&[old.negate(), new]))
    }

    /// The last old winner, if stored losers may follow it. All the old winners must have been read.
    fn horizon(&self) -> Option<&Chunk> {
        let was_full = self.old_places.counter.next_untied() > self.top.rule.limit;
        self.old_places.last.as_ref().filter(|_| was_full && self.top.retained.is_some())
    }

    /// Takes in the changes that follow the last old winner.
    fn revise_later_changes(&mut self) -> Chunk {
        let mut changes = take_all(&mut self.changes);
        // The changes beyond the last winner's ties lie among the stored losers, and are read with those.
        if let Some(last) = self.horizon() {
            changes =
                take_through(&mut changes, last, &self.top.winners.format().order[..self.top.rule.deciding_terms]);
        }
        let new = self.winners_among(&changes);
        self.apply(&new)
    }

    /// Begins to read the losers, if places are left for them.
    fn open_losers(&mut self) -> Option<()> {
        let top = &self.top;
        let last = self.horizon().filter(|_| self.new_places.counter.next_untied() <= top.rule.limit)?;
        let horizon = self.key.of_same_key(top.winners.format(), last, 0, top.rule.deciding_terms);
        let retained = top.retained.as_ref()?.latest().unexpired_at(self.time);
        self.losers = Some(retained.read_range(&(horizon.range().end..self.key.range().end)));
        self.read_weight = retained.weight_per_run(top.workspace.piece_weight());
        Some(())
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
        assert!(!self.needs_changes(), "the sweep would pass changes that it has yet to be given");
        if let Some(old_winners) = self.old_winners.as_mut().filter(|_| self.old.is_empty()) {
            match old_winners.next_piece(self.read_weight) {
                Some(piece) => self.old = self.top.winners.format().sort(&piece).rows,
                None => self.old_winners = None,
            }
            self.old_places.admit(&self.top, &self.old);
            return Some(Chunk::empty(&[]));
        }
        if !self.old.is_empty() {
            return Some(self.revise_winners());
        }
        if !self.changes.is_empty() {
            return Some(self.revise_later_changes());
        }
        if self.losers.is_none() {
            self.open_losers()?;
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
        let terms = &top.winners.format().order[..top.rule.deciding_terms];
        let first_ties = self.last.as_ref().is_some_and(|last| RowOrder::new(last, rows, terms).equal(0, 0));
        let order = RowOrder::new(rows, rows, terms);
        let ties = |row: usize| if row == 0 { first_ties } else { order.equal(row - 1, row) };
        let wins = |&row: &usize| self.counter.next(rows.diffs()[row], || ties(row)) <= top.rule.limit;
        let winners = (0..rows.len()).take_while(wins).count();
        self.is_closed = winners < rows.len();
        if winners > 0 {
            self.last = Some(rows.slice(winners - 1..winners));
        }
        winners
    }
}

/// Removes and returns those of the sorted `rows` that sort no later than the last of `bound` under these `terms`.
fn take_through(rows: &mut Chunk, bound: &Chunk, terms: &[SortKey]) -> Chunk {
    let order = RowOrder::new(rows, bound, terms);
    let count = (0..rows.len()).take_while(|&row| order.compare(row, bound.len() - 1).is_le()).count();
    let taken = rows.slice(0..count);
    *rows = rows.slice(count..rows.len());
    taken
}

fn take_all(rows: &mut Chunk) -> Chunk {
    std::mem::replace(rows, rows.slice(0..0))
}
