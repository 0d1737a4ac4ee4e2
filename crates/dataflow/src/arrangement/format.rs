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
        Self { layouts: layouts.to_vec(), key: key.to_vec(), order, is_schedule: false }
    }

    /// For rows of these `layouts`, each followed by the commit time at which it is due.
    pub(crate) fn schedule(layouts: &[Layout]) -> Self {
        let by_time = Self::new(&[layouts, &[Layout::Word]].concat(), &[], &[SortKey::ascending(layouts.len())]);
        Self { is_schedule: true, ..by_time }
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

    /// Sorts and consolidates by `ranks`, in place of the rows' own.
    pub(crate) fn sort_ranked(&self, rows: &Chunk, ranks: &[Rank]) -> Sorted {
        let mut entries: Vec<u64> = ranks.iter().zip(0..).map(|(&rank, row)| u64::from(rank) << 32 | row).collect();
        entries.sort_unstable();

        let (order, diffs) = (RowOrder::new(rows, rows, &self.order), rows.diffs());
        let row_of = |entry: &u64| *entry as u32 as usize;
        let mut picks = Picks::with_capacity(rows.len());
        for ties in entries.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
            if ties.len() > 1 {
                self.presort(rows, ties);
                ties.sort_by(|left, right| order.compare(row_of(left), row_of(right)));
            }
            for equals in ties.chunk_by(|left, right| order.equal(row_of(left), row_of(right))) {
                let diff = equals.iter().map(|entry| diffs[row_of(entry)]).fold(0, Diff::wrapping_add);
                picks.push(row_of(&equals[0]), diff);
            }
        }
        picks.take_from(rows, ranks)
    }

    /// Brings many rows of one rank nearly into order by comparing bare words, which is several times as fast.
    fn presort(&self, rows: &Chunk, ties: &mut [u64]) {
        const MANY: usize = 16;
        if ties.len() < MANY {
            return;
        }
        if let Some(term) = self.order.get(self.key_terms().len())
            && self.layouts[term.column] == Layout::Word
        {
            let (words, flip) = (rows.column(term.column).words(), -i64::from(term.descending));
            ties.sort_unstable_by_key(|&entry| words[entry as u32 as usize] ^ flip);
        }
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

    /// The picks must be in order.
    pub(crate) fn take_from(self, source: &Chunk, ranks: &[Rank]) -> Sorted {
        Sorted { ranks: self.rows.iter().map(|&row| ranks[row as usize]).collect(), rows: self.gather(source) }
    }
}
