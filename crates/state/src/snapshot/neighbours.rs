//! Reads the few stored rows on each side of many changes at once.
//!
//! ```text
//! one key's rows    o o [o o x o o] o o o [o o x o x o o] o      two neighbourhoods, with a reach of two
//! ```
//!
//! Invariant: on each side of its changes, a neighbourhood has at least the reach of copies that do not change, or else all
//! that the key has there. Two neighbourhoods may share those, but never a change.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_model::{Chunk, Diff, NARROW_ROW_BYTES, ValueRef};

use crate::format::Groups;
use crate::run::index::bisect;
use crate::run::lane::WalkDirection::{self, Backward, Forward};
use crate::snapshot::Snapshot;
use crate::snapshot::gaps::{KeyGaps, KnownGaps, MIN_DEAD_ROWS, RowGap, edge};
use crate::snapshot::walk::{RowWalk, WalkedRow};

/// Some changes, merged with the stored rows around them.
pub struct Neighbourhoods {
    /// The distinct rows of each neighbourhood in turn, in order. A row's diff is the number of copies that are stored.
    pub rows: Chunk,
    /// For each row, the diff of its change, or zero.
    pub changes: Vec<Diff>,
    /// The positions of each neighbourhood's rows.
    pub ranges: Vec<Range<usize>>,
    /// The positions of the changes that were taken.
    pub taken: Range<usize>,
    /// Whether the last neighbourhood's key has further changes.
    pub is_cut_short: bool,
}

/// Which [`Neighbourhoods`] to read.
pub struct NeighbourRequest<'a> {
    /// Changes that have the snapshot's columns, in its order.
    pub changes: &'a Groups,
    /// The position of the first change to take.
    pub first: usize,
    /// How many copies of rows are wanted before a change, and after it. If they differ, `are_disjoint` must be set.
    pub reach: [Diff; 2],
    /// Whether neighbourhoods that would share a row are joined into one.
    pub are_disjoint: bool,
    /// No further change is taken once the rows weigh this much, and twice what those before the first change did.
    pub weight: usize,
}

/// A stored row, by its position among those that were walked, or a row that only the changes have.
#[derive(Clone, Copy)]
enum Neighbour {
    Stored(u32),
    New(u32),
}

struct NeighbourReader<'a, F> {
    snapshot: &'a Snapshot,
    request: &'a NeighbourRequest<'a>,
    walk: RowWalk<'a>,
    may_read: F,
    walked: Vec<WalkedRow<'a>>,
    /// The rows so far, each with the diff of its change.
    rows: Vec<(Neighbour, Diff)>,
    weight: usize,
    max_weight: usize,
    /// The position of the next change.
    next: usize,
    /// Whether the walk has left the place from which it began, to jump over a gap.
    has_jumped: bool,
}

impl Snapshot {
    /// Reads the neighbourhoods of one or more changes. `may_read` is told the weight of each stored row that is passed,
    /// and whether the row will be unpacked. It can end the read.
    pub fn neighbourhoods<E>(
        &self,
        request: &NeighbourRequest<'_>,
        known: &mut KnownGaps,
        may_read: impl FnMut(usize, bool) -> Result<(), E>,
    ) -> Result<Neighbourhoods, E> {
        let &NeighbourRequest { changes, first, .. } = request;
        let mut reader = NeighbourReader {
            snapshot: self,
            request,
            walk: self.walk(changes),
            may_read,
            walked: Vec::new(),
            rows: Vec::new(),
            weight: 0,
            max_weight: usize::MAX,
            next: first,
            has_jumped: false,
        };
        let mut ranges = Vec::new();
        let mut is_cut_short = false;
        for group in bisect(0..changes.len(), |group| changes.rows_of(group).end <= first)..changes.len() {
            let end = changes.rows_of(group).end;
            if !reader.takes_more(end) {
                break;
            }
            reader.walk.turn_to(group);
            known.0.update(changes, group, |gaps| {
                while reader.takes_more(end) {
                    ranges.push(reader.read_one(end, gaps)?);
                }
                Ok(())
            })?;
            is_cut_short = reader.next < end;
        }
        known.0.trim(2 * self.stored_updates() / MIN_DEAD_ROWS);
        Ok(reader.finish(ranges, is_cut_short))
    }
}

impl<'a, E, F: FnMut(usize, bool) -> Result<(), E>> NeighbourReader<'a, F> {
    /// Whether the next change is to be taken, given the `end` of its group's changes.
    fn takes_more(&self, end: usize) -> bool {
        self.next < end && self.weight < self.max_weight
    }

    /// Reads the neighbourhood of the next change, and returns the positions of its rows.
    fn read_one(&mut self, end: usize, gaps: &mut KeyGaps) -> Result<Range<usize>, E> {
        let &NeighbourRequest { changes, reach, are_disjoint, .. } = self.request;
        let value_in = |change: usize| move |column: usize| changes.rows.column(column).get(change);
        let start = self.rows.len();
        self.walk.seek(usize::MAX, value_in(self.next));
        self.has_jumped = false;
        let origin = Neighbour::New(self.next as u32);
        let mut unchanged: Diff = 0;
        while unchanged < reach[0]
            && let Some(row) =
                self.next_live(Backward, self.rows[start..].last().map_or(origin, |last| last.0), gaps)?
        {
            unchanged += row.copies.min(reach[0] + reach[1]);
            self.push_stored(row, 0);
        }
        self.rows[start..].reverse();
        if self.has_jumped {
            self.walk.seek(usize::MAX, value_in(self.next));
        }
        if self.next == self.request.first {
            self.max_weight = self.request.weight.max(2 * self.weight);
        }

        // Merge the stored rows with the changes, until enough of them have followed a change.
        let mut ahead = None;
        let mut is_at_end = false;
        let first = self.next;
        // The number of rows, and of unchanged copies, when that became so. Any further rows only look for a change.
        let mut complete: Option<(usize, Diff)> = None;
        loop {
            if self.next > first && unchanged >= reach[1] {
                let (len, copies) = *complete.get_or_insert((self.rows.len(), unchanged));
                if !(are_disjoint && self.takes_more(end) && unchanged - copies < reach[0]) {
                    self.walked.truncate(self.walked.len() - (self.rows.len() - len));
                    self.rows.truncate(len);
                    break;
                }
            }
            if ahead.is_none() && !is_at_end {
                let from = if self.next == first { origin } else { self.rows[self.rows.len() - 1].0 };
                ahead = self.next_live(Forward, from, gaps)?;
                is_at_end = ahead.is_none();
            }
            let order = match (&ahead, self.takes_more(end) || self.next == first) {
                (Some(row), true) => self.walk.compare(row, value_in(self.next)),
                (Some(_), false) => Ordering::Less,
                (None, true) => Ordering::Greater,
                (None, false) => break,
            };
            match ahead.take_if(|_| order.is_le()) {
                Some(row) if order.is_lt() => {
                    unchanged += row.copies.min(reach[0] + reach[1]);
                    self.push_stored(row, 0);
                    continue;
                }
                Some(row) => self.push_stored(row, changes.rows.diffs()[self.next]),
                None => self.push_new(),
            }
            self.next += 1;
            unchanged = 0;
            complete = None;
        }
        Ok(start..self.rows.len())
    }

    /// The next row that has copies, going on `from` the row at which the walk is.
    #[inline]
    fn next_live(
        &mut self,
        direction: WalkDirection,
        from: Neighbour,
        gaps: &mut KeyGaps,
    ) -> Result<Option<WalkedRow<'a>>, E> {
        let format = &self.snapshot.format;
        let gap = &mut gaps[direction as usize];
        let mut dead_rows = 0;
        let found = loop {
            let Some(row) = self.walk.step(direction) else { break None };
            (self.may_read)(row.weight(), row.copies > 0)?;
            if row.copies > 0 {
                break Some(row);
            }
            dead_rows += 1;
            if let Some(RowGap(edges)) = gap.as_ref().filter(|gap| gap.place(format, row.values()).is_eq()) {
                dead_rows += MIN_DEAD_ROWS;
                let Some(far) = &edges[direction as usize] else { break None };
                self.walk.jump(direction, far);
                self.has_jumped = true;
            }
        };
        if dead_rows >= MIN_DEAD_ROWS {
            let changes = &self.request.changes.rows;
            let near = match from {
                Neighbour::Stored(at) => edge(format, self.walked[at as usize].values()),
                Neighbour::New(at) => edge(format, |column| changes.column(column).get(at as usize).to_value()),
            };
            *gap = Some(RowGap::new(direction, near, found.map(|row| edge(format, row.values()))));
        }
        Ok(found)
    }

    #[inline]
    fn push_stored(&mut self, row: WalkedRow<'a>, change: Diff) {
        self.rows.push((Neighbour::Stored(self.walked.len() as u32), change));
        self.walked.push(row);
        self.add_weight(row.weight(), row.copies.saturating_add(change.max(0)));
    }

    #[inline]
    fn push_new(&mut self) {
        let changes = &self.request.changes.rows;
        let length = |value| if let ValueRef::Bytes(bytes) = value { bytes.len() } else { size_of::<i64>() };
        self.rows.push((Neighbour::New(self.next as u32), changes.diffs()[self.next]));
        let bytes: usize = changes.row(self.next).map(length).sum();
        self.add_weight(1 + bytes / NARROW_ROW_BYTES, changes.diffs()[self.next]);
    }

    /// Counts a row once for each of its `copies` that its neighbours could tell apart.
    #[inline]
    fn add_weight(&mut self, weight: usize, copies: Diff) {
        self.weight += weight * copies.clamp(1, self.request.reach[0] + 1) as usize;
    }

    fn finish(self, ranges: Vec<Range<usize>>, is_cut_short: bool) -> Neighbourhoods {
        let taken = self.request.first..self.next;
        let (stored, places) = self.walk.unpack(&self.walked);
        let source = |&(row, _): &(Neighbour, Diff)| match row {
            Neighbour::Stored(at) => (places[at as usize], self.walked[at as usize].copies),
            Neighbour::New(at) => (at - taken.start as u32 + places.len() as u32, 0),
        };
        let (picks, copies): (Vec<u32>, Vec<Diff>) = self.rows.iter().map(source).unzip();
        let both = [(&stored, 0..stored.len()), (&self.request.changes.rows, taken.clone())];
        let rows = Chunk::new(Chunk::concat_slices(both.into_iter()).gather_columns(&picks), copies);
        Neighbourhoods {
            rows,
            changes: self.rows.iter().map(|&(_, change)| change).collect(),
            ranges,
            taken,
            is_cut_short,
        }
    }
}
