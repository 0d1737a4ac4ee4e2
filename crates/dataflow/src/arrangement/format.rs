//! The order in which an arrangement keeps its rows.
//!
//! Rows are sorted by *rank*, which is a hash of their key, and then by their columns, key first. So a key is found
//! without comparing values, whatever its type, and the rows under it can still be read in the order of an `ORDER BY`.

use std::ops::Range;

use deltaflow_model::{Chunk, Diff, Layout, RowOrder, SortKey};

/// The high half of a key's hash. Rows are routed to workers by the low half.
pub(crate) type Rank = u32;

#[derive(Debug)]
pub(crate) struct Format {
    pub(crate) layouts: Vec<Layout>,
    pub(crate) key: Vec<usize>,
    /// A total order that begins with the key's columns.
    pub(crate) order: Vec<SortKey>,
    /// Whether there is no key, the order begins with a commit time, and a row may be forgotten once that has passed.
    pub(super) is_schedule: bool,
    /// Whether, after each insertion, no key has more than one row. The newest run with a key then has the last word.
    pub(super) is_unique: bool,
    /// How many runs are merged at once, where few rows cancel. Each run makes every lookup slower.
    pub(super) fan_in: usize,
}

/// Consolidated rows in the order of a [`Format`].
#[derive(Clone)]
pub(crate) struct Sorted {
    pub(crate) ranks: Vec<Rank>,
    pub(crate) rows: Chunk,
}

/// Sorted rows, divided by key.
pub(crate) struct Groups {
    pub(crate) rows: Chunk,
    pub(crate) key: Vec<usize>,
    /// For each group.
    pub(crate) ranks: Vec<Rank>,
    /// Where each group begins, and where the last one ends.
    starts: Vec<u32>,
}

impl Format {
    /// Under each key, rows are ordered by `order` and then by their other columns.
    pub(crate) fn new(layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        let leading: Vec<_> = key.iter().map(|&column| SortKey::ascending(column)).chain(order.to_vec()).collect();
        let order = SortKey::total(&leading, layouts.len());
        Self { layouts: layouts.to_vec(), key: key.to_vec(), order, is_schedule: false, is_unique: false, fan_in: 4 }
    }

    /// For an arrangement that never has two rows under one key.
    pub(crate) fn unique(self) -> Self {
        Self { is_unique: true, ..self }
    }

    /// For an arrangement in which few keys are looked up, compared with the rows that go in.
    pub(crate) fn seldom_read(self) -> Self {
        Self { fan_in: 8, ..self }
    }

    /// For rows of these `layouts`, each followed by the commit time at which it is due.
    pub(crate) fn schedule(layouts: &[Layout]) -> Self {
        let by_time = Self::new(&[layouts, &[Layout::Word]].concat(), &[], &[SortKey::ascending(layouts.len())]);
        Self { is_schedule: true, ..by_time.seldom_read() }
    }

    /// The terms of the order that only tell keys apart.
    pub(crate) fn key_terms(&self) -> &[SortKey] {
        &self.order[..self.order.iter().take_while(|term| self.key.contains(&term.column)).count()]
    }

    pub(crate) fn ranks(&self, rows: &Chunk) -> Vec<Rank> {
        rows.hashes(self.key.iter().copied()).into_iter().map(|hash| (hash >> 32) as Rank).collect()
    }

    pub(crate) fn sort(&self, rows: &Chunk) -> Sorted {
        self.sort_ranked(rows, &self.ranks(rows))
    }

    /// For `rows` that are sorted and consolidated already.
    pub(crate) fn as_sorted(&self, rows: Chunk) -> Sorted {
        debug_assert!(self.sort(&rows).rows == rows, "rows were taken for sorted that are not");
        Sorted { ranks: self.ranks(&rows), rows }
    }

    /// Sorts and consolidates by `ranks`, in place of the rows' own.
    pub(crate) fn sort_ranked(&self, rows: &Chunk, ranks: &[Rank]) -> Sorted {
        let mut entries: Vec<u64> = ranks.iter().zip(0..).map(|(&rank, row)| u64::from(rank) << 32 | row).collect();
        // The stable sort is the one that merges sorted runs.
        entries.sort();
        let mut sorted: Vec<u32> = entries.into_iter().map(|entry| entry as u32).collect();

        let (order, diffs) = (RowOrder::new(rows, rows, &self.order), rows.diffs());
        let mut picks = Picks::with_capacity(rows.len());
        let mut pick = |equals: &[u32]| {
            picks.push(equals[0] as usize, equals.iter().map(|&row| diffs[row as usize]).fold(0, Diff::wrapping_add));
        };
        for ties in sorted.chunk_by_mut(|&left, &right| ranks[left as usize] == ranks[right as usize]) {
            if ties.len() == 1 { pick(ties) } else { order.sort(ties, &mut pick) }
        }
        Sorted { ranks: picks.rows.iter().map(|&row| ranks[row as usize]).collect(), rows: picks.gather(rows) }
    }

    pub(crate) fn groups(&self, Sorted { ranks, rows }: Sorted) -> Groups {
        let key = RowOrder::new(&rows, &rows, self.key_terms());
        let begins = |row: usize| row == 0 || ranks[row] != ranks[row - 1] || !key.equal(row, row - 1);
        let mut starts: Vec<u32> = rows.positions().filter(|&row| begins(row as usize)).collect();
        let ranks = starts.iter().map(|&row| ranks[row as usize]).collect();
        starts.push(rows.positions().end);
        Groups { rows, key: self.key.clone(), ranks, starts }
    }
}

impl Groups {
    pub(crate) fn len(&self) -> usize {
        self.ranks.len()
    }

    #[inline]
    pub(crate) fn rows_of(&self, group: usize) -> Range<usize> {
        self.starts[group] as usize..self.starts[group + 1] as usize
    }
}

/// Positions of rows, each with a new diff that is not zero.
pub(crate) struct Picks {
    rows: Vec<u32>,
    diffs: Vec<Diff>,
}

impl Picks {
    pub(crate) fn with_capacity(rows: usize) -> Self {
        Self { rows: Vec::with_capacity(rows), diffs: Vec::with_capacity(rows) }
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub(crate) fn push(&mut self, row: usize, diff: Diff) {
        if diff != 0 {
            self.rows.push(row as u32);
            self.diffs.push(diff);
        }
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        self.rows.truncate(len);
        self.diffs.truncate(len);
    }

    pub(crate) fn gather(self, source: &Chunk) -> Chunk {
        let untouched = self.rows.iter().copied().eq(source.positions());
        Chunk::new(if untouched { source.columns().to_vec() } else { source.gather_columns(&self.rows) }, self.diffs)
    }
}
