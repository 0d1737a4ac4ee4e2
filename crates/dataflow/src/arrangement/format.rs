//! The order in which an arrangement keeps its rows.
//!
//! Rows are sorted by the *rank* of their key, and then by their columns, key first. So a key is found without
//! comparing values, whatever its type, and the rows under it can still be read in the order of an `ORDER BY`.
//!
//! Where a key has at most one row, a run holds only the key's last change, and the newest run with the key has the
//! last word. The diff then says how the number of rows changed: 1 for a new key, 0 for a row that replaces another,
//! and -1 for a key that has gone.

use std::ops::Range;

use deltaflow_model::{Chunk, Column, Diff, Layout, Packed, RowOrder, SortKey, Value, diffs};

use super::candidates::TopKCandidates;
use super::rank::{KeyRank, ranks};
use super::sort::{SortedPositions, sort};

#[derive(Debug)]
pub(crate) struct RunFormat {
    pub(crate) layouts: Vec<Layout>,
    pub(crate) key: Vec<usize>,
    /// A total order that begins with the key's columns.
    pub(crate) order: Vec<SortKey>,
    /// Whether the key is a commit time, and a row may be forgotten once that has passed.
    pub(super) is_schedule: bool,
    /// If rows are kept only while they may come first.
    pub(crate) candidates: Option<TopKCandidates>,
    /// Whether, after each insertion, no key has more than one row.
    pub(super) is_unique: bool,
    /// How many runs are merged at once, where few rows cancel. Each run makes every lookup slower.
    pub(super) fan_in: usize,
}

/// Consolidated rows in the order of a [`RunFormat`].
#[derive(Clone)]
pub(crate) struct Sorted {
    pub(crate) ranks: Vec<KeyRank>,
    pub(crate) rows: Chunk,
}

/// Sorted rows, divided by key.
pub(crate) struct Groups {
    pub(crate) rows: Chunk,
    pub(crate) key: Vec<usize>,
    /// For each group.
    pub(crate) ranks: Vec<KeyRank>,
    /// Where each group begins, and where the last one ends.
    starts: Vec<u32>,
}

impl RunFormat {
    /// Under each key, rows are ordered by `order` and then by their other columns.
    pub(crate) fn new(layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        let leading: Vec<_> = key.iter().map(|&column| SortKey::ascending(column)).chain(order.to_vec()).collect();
        let order = SortKey::total(&leading, layouts.len());
        Self {
            layouts: layouts.to_vec(),
            key: key.to_vec(),
            order,
            is_schedule: false,
            candidates: None,
            is_unique: false,
            fan_in: 4,
        }
    }

    /// For an arrangement that never has two rows under one key.
    pub(crate) fn unique(self) -> Self {
        Self { is_unique: true, ..self }
    }

    /// For an arrangement in which few keys are looked up, compared with the rows that go in.
    pub(crate) fn seldom_read(self) -> Self {
        Self { fan_in: 8, ..self }
    }

    pub(crate) fn only(self, candidates: TopKCandidates) -> Self {
        Self { candidates: Some(candidates), ..self }
    }

    /// For rows of these `layouts`, each followed by the commit time at which it is due.
    pub(crate) fn schedule(layouts: &[Layout]) -> Self {
        let by_time = Self::new(&[layouts, &[Layout::Word]].concat(), &[layouts.len()], &[]);
        Self { is_schedule: true, ..by_time.seldom_read() }
    }

    /// The terms of the order that only tell keys apart.
    pub(crate) fn key_terms(&self) -> &[SortKey] {
        &self.order[..self.order.iter().take_while(|term| self.key.contains(&term.column)).count()]
    }

    /// Those that aren't part of the key.
    pub(super) fn value_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.layouts.len()).filter(|column| !self.key.contains(column))
    }

    pub(crate) fn sort(&self, rows: &Chunk) -> Sorted {
        self.sort_ranked(rows, &ranks(rows, &self.key))
    }

    /// For `rows` that are sorted and consolidated already.
    pub(crate) fn as_sorted(&self, rows: Chunk) -> Sorted {
        debug_assert!(self.sort(&rows).rows == rows, "rows were taken for sorted that are not");
        Sorted { ranks: ranks(&rows, &self.key), rows }
    }

    pub(crate) fn groups(&self, Sorted { ranks, rows }: Sorted) -> Groups {
        let mut starts = self.group_starts(&ranks, &rows);
        let ranks = if starts.len() == ranks.len() { ranks } else { gather(&ranks, &starts) };
        starts.push(rows.positions().end);
        Groups { rows, key: self.key.clone(), ranks, starts }
    }

    /// The terms by which the rows of a run differ.
    pub(super) fn stored_order(&self) -> &[SortKey] {
        if self.is_unique { self.key_terms() } else { &self.order }
    }

    /// Sorts and consolidates by `groups`, each of which stands for one key.
    pub(super) fn sort_by_group(&self, rows: &Chunk, groups: &[KeyRank]) -> Sorted {
        add_up(rows, groups, sort(rows, groups, &self.order[self.key_terms().len()..], true), false)
    }

    /// Some `changes` as a run holds them.
    pub(super) fn for_run(&self, changes: &Sorted) -> Option<Sorted> {
        let (Sorted { ranks, rows }, diffs) = (changes, changes.rows.diffs());
        if !self.is_unique || !diffs.contains(&-1) {
            return None;
        }
        let mut picks = Picks { rows: self.group_starts(ranks, rows), diffs: Vec::new() };
        let ends = picks.rows.iter().skip(1).copied().chain([rows.positions().end]);
        let is_alone = picks.rows.iter().zip(ends).map(|(&start, end)| (start as usize, end - start == 1));
        picks.diffs = is_alone.map(|(start, is_alone)| diffs[start] * Diff::from(is_alone)).collect();
        for (row, &diff) in picks.rows.iter_mut().zip(&picks.diffs) {
            *row += u32::from(diff == 0 && diffs[*row as usize] < 0);
        }
        Some(Sorted { ranks: gather(ranks, &picks.rows), rows: picks.gather(rows) })
    }

    /// What one run would hold in place of these `rows`, which come from several, oldest first.
    pub(super) fn merge(&self, rows: &Chunk, ranks: &[KeyRank]) -> Sorted {
        if !self.is_unique {
            return self.sort_ranked(rows, ranks);
        }
        let terms = if self.rank_is_key(rows) { &[] } else { self.key_terms() };
        add_up(rows, ranks, sort(rows, ranks, terms, false), true)
    }

    /// The column of a key that is one word, and so is its own rank. Pages hold only which of its values are null.
    pub(super) fn word_key(&self) -> Option<usize> {
        self.key.first().copied().filter(|&column| self.key.len() == 1 && self.layouts[column] == Layout::Word)
    }

    /// `rows` as pages hold them.
    pub(super) fn strip_key(&self, rows: &Chunk) -> Chunk {
        self.word_key().map_or_else(|| rows.clone(), |key| with_words(rows, key, vec![0; rows.len()]))
    }

    /// A value of a page's `row`, which has this `rank`.
    pub(super) fn value(&self, rank: KeyRank, rows: &Packed, column: usize, row: usize) -> Value {
        match rows.get(column, row) {
            Value::Word(_) if self.word_key() == Some(column) => Value::Word(rank),
            value => value,
        }
    }

    /// Whether `rows` that share a rank share their key. A null has the rank of zero.
    fn rank_is_key(&self, rows: &Chunk) -> bool {
        self.key.is_empty() || self.word_key().is_some_and(|key| rows.column(key).nulls().is_none())
    }

    fn sort_ranked(&self, rows: &Chunk, ranks: &[KeyRank]) -> Sorted {
        if self.rank_is_key(rows) {
            return self.sort_by_group(rows, ranks);
        }
        add_up(rows, ranks, sort(rows, ranks, &self.order, false), false)
    }

    /// The first of each key's sorted `rows`.
    fn group_starts(&self, ranks: &[KeyRank], rows: &Chunk) -> Vec<u32> {
        let key = (!self.rank_is_key(rows)).then(|| RowOrder::new(rows, rows, self.key_terms()));
        let (mut starts, mut len) = (vec![0; rows.len() + 1], rows.len().min(1));
        for (row, pair) in (1..).zip(ranks.windows(2)) {
            starts[len] = row as u32;
            len += match &key {
                Some(key) => usize::from(pair[0] != pair[1] || !key.equal(row, row - 1)),
                None => usize::from(pair[0] != pair[1]),
            };
        }
        starts.truncate(len);
        starts
    }
}

/// `rows` with other words in `column`, except where it is null.
pub(super) fn with_words(rows: &Chunk, column: usize, words: Vec<i64>) -> Chunk {
    let (mut columns, words) = (rows.columns().to_vec(), Column::from(words));
    columns[column] = match rows.column(column).nulls() {
        Some(nulls) => words.with_nulls(nulls),
        None => words,
    };
    rows.with_columns(columns)
}

/// The last of each set of rows that tie, with the sum of their diffs. Where that is zero it is left out, unless
/// `replaces` and it is no retraction.
fn add_up(rows: &Chunk, ranks: &[KeyRank], order: SortedPositions, replaces: bool) -> Sorted {
    let (SortedPositions { rows: mut picked, is_last }, diffs) = (order, rows.diffs());
    let (mut sums, mut sum, mut len) = (vec![0; picked.len()], 0 as Diff, 0);
    for (at, is_last) in is_last.into_iter().enumerate() {
        let diff = diffs[picked[at] as usize];
        sum = diffs::add(sum, diff);
        (picked[len], sums[len]) = (picked[at], sum);
        len += usize::from(is_last & ((sum != 0) | (replaces & (diff >= 0))));
        sum *= Diff::from(!is_last);
    }
    let mut picks = Picks { rows: picked, diffs: sums };
    picks.truncate(len);
    Sorted { ranks: gather(ranks, &picks.rows), rows: picks.gather(rows) }
}

fn gather(ranks: &[KeyRank], rows: &[u32]) -> Vec<KeyRank> {
    rows.iter().map(|&row| ranks[row as usize]).collect()
}

impl Sorted {
    /// Some rising `rows`.
    pub(crate) fn gather(&self, rows: &[u32]) -> Self {
        Self { ranks: gather(&self.ranks, rows), rows: self.rows.gather(rows) }
    }
}

impl Groups {
    pub(crate) fn len(&self) -> usize {
        self.ranks.len()
    }

    /// The first row of each of some rising `groups`.
    pub(crate) fn select(&self, groups: &[u32]) -> Self {
        let rows = self.rows.gather(&groups.iter().map(|&group| self.starts[group as usize]).collect::<Vec<_>>());
        let starts = (0..=rows.positions().end).collect();
        Self { rows, key: self.key.clone(), ranks: gather(&self.ranks, groups), starts }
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
