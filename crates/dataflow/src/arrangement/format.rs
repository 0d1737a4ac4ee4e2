//! The order in which an arrangement keeps its rows.
//!
//! Rows are sorted by the *rank* of their key, and then by their columns, key first. A key of any type is therefore
//! found without comparing values, and the rows under it can still be read in the order of an `ORDER BY`.
//!
//! Where a key has at most one row (a *unique* format), a run holds only the key's last change, and the newest run that
//! has the key determines its row. The diff then says how the number of rows changed: 1 for a new key, 0 for a row that
//! replaces another, and -1 for a key that was deleted.

use std::ops::Range;

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, Column, Diff, Layout, Packed, RowOrder, SortKey, Value, diffs};

use super::rank::{KeyRank, ranks};
use super::sort::{SortedPositions, sort};
use super::write_lead::WriteLead;

/// The columns, key and sort order of an arrangement's runs, and the rules for merging them.
#[derive(Debug)]
pub(crate) struct RunFormat {
    /// The layout of each column.
    pub(crate) layouts: Vec<Layout>,
    /// The positions of the key columns.
    pub(crate) key: Vec<usize>,
    /// A total order that begins with the key's columns.
    pub(crate) order: Vec<SortKey>,
    /// Whether the key is a commit time, and a row may be forgotten once that has passed.
    pub(crate) is_schedule: bool,
    /// When rows leave without a retraction being stored, if the arrangement is [self-expiring](super::expiry).
    pub(crate) expiry: Option<Expiry>,
    /// The k of a top-k, if this arrangement keeps only the [rows that can still enter it](super::candidates).
    pub(crate) candidates_for: Option<u64>,
    /// Whether, after each insertion, no key has more than one row.
    pub(crate) is_unique: bool,
    /// How many runs are merged at once, where few rows cancel. Each run makes every lookup slower.
    pub(super) fan_in: usize,
    /// How the arrangement is being used. It is kept here, since both the writer and every snapshot have the format.
    pub(super) write_lead: WriteLead,
}

/// Consolidated rows in the order of a [`RunFormat`].
#[derive(Clone)]
pub(crate) struct Sorted {
    /// The rank of each row's key.
    pub(crate) ranks: Vec<KeyRank>,
    pub(crate) rows: Chunk,
}

/// Sorted rows, divided into one group per key.
#[derive(Clone)]
pub(crate) struct Groups {
    pub(crate) rows: Chunk,
    /// The positions of the key columns in `rows`.
    pub(crate) key: Vec<usize>,
    /// The rank of each group's key.
    pub(crate) ranks: Vec<KeyRank>,
    /// Where each group begins, and where the last one ends.
    starts: Vec<u32>,
}

impl RunFormat {
    /// Creates a format that orders the rows under each key by `order`, and then by their other columns.
    pub(crate) fn new(layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        let leading: Vec<_> = key.iter().map(|&column| SortKey::ascending(column)).chain(order.to_vec()).collect();
        let order = SortKey::total(&leading, layouts.len());
        Self {
            layouts: layouts.to_vec(),
            key: key.to_vec(),
            order,
            is_schedule: false,
            expiry: None,
            candidates_for: None,
            is_unique: false,
            fan_in: 4,
            write_lead: WriteLead::default(),
        }
    }

    /// The same format, for another arrangement whose runs are to be read together with this one's.
    pub(crate) fn alike(&self) -> Self {
        Self {
            layouts: self.layouts.clone(),
            key: self.key.clone(),
            order: self.order.clone(),
            write_lead: WriteLead::default(),
            ..*self
        }
    }

    /// Declares that the arrangement never has two rows under one key.
    pub(crate) fn unique(self) -> Self {
        Self { is_unique: true, ..self }
    }

    /// Declares that lookups are rare compared with insertions, so that more runs may pile up before a merge.
    pub(crate) fn seldom_read(self) -> Self {
        Self { fan_in: 8, ..self }
    }

    /// Declares that every row is retracted by its `expiry`, if there is one.
    pub(crate) fn expiring(self, expiry: Option<Expiry>) -> Self {
        Self { expiry, ..self }
    }

    /// Declares that rows leave only at their `expiry`, and that merges keep only those that can yet take one of the
    /// first `places` under their key.
    pub(crate) fn only_candidates_for(self, places: u64, expiry: Expiry) -> Self {
        Self { expiry: Some(expiry), candidates_for: Some(places), ..self }
    }

    /// The format of a schedule: rows of these `layouts`, each followed by the commit time at which it is due, which is
    /// the key.
    pub(crate) fn schedule(layouts: &[Layout]) -> Self {
        let by_time = Self::new(&[layouts, &[Layout::Word]].concat(), &[layouts.len()], &[]);
        Self { is_schedule: true, ..by_time.seldom_read() }
    }

    /// The leading terms of the order, which compare the key columns.
    pub(crate) fn key_terms(&self) -> &[SortKey] {
        &self.order[..self.order.iter().take_while(|term| self.key.contains(&term.column)).count()]
    }

    /// The positions of the columns that are not part of the key.
    pub(super) fn value_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.layouts.len()).filter(|column| !self.key.contains(column))
    }

    /// Sorts and consolidates `rows`.
    pub(crate) fn sort(&self, rows: &Chunk) -> Sorted {
        self.sort_ranked(rows, &ranks(rows, &self.key))
    }

    /// Adds ranks to `rows` that are already sorted and consolidated.
    pub(crate) fn as_sorted(&self, rows: Chunk) -> Sorted {
        debug_assert!(self.sort(&rows).rows == rows, "rows were taken for sorted that are not");
        Sorted { ranks: ranks(&rows, &self.key), rows }
    }

    /// Divides sorted rows by key.
    pub(crate) fn groups(&self, Sorted { ranks, rows }: Sorted) -> Groups {
        let mut starts = self.group_starts(&ranks, &rows);
        let ranks = if starts.len() == ranks.len() { ranks } else { gather(&ranks, &starts) };
        starts.push(rows.positions().end);
        Groups { rows, key: self.key.clone(), ranks, starts }
    }

    /// Makes a group of each row of `keys`, which are distinct and have just the key's columns.
    pub(super) fn groups_of_keys(&self, keys: &Chunk) -> Groups {
        let key = Vec::from_iter(0..keys.width());
        let unsorted_ranks = ranks(keys, &key);
        let mut order = Vec::from_iter(keys.positions());
        order.sort_unstable_by_key(|&row| unsorted_ranks[row as usize]);
        let rows = if order.is_sorted() { keys.clone() } else { keys.gather(&order) };
        Groups { rows, key, ranks: gather(&unsorted_ranks, &order), starts: (0..=keys.positions().end).collect() }
    }

    /// The terms of the order that distinguish the rows of one run.
    pub(super) fn stored_order(&self) -> &[SortKey] {
        if self.is_unique { self.key_terms() } else { &self.order }
    }

    /// Sorts and consolidates `rows` by `groups`, which gives each row a number that identifies its key.
    pub(super) fn sort_by_group(&self, rows: &Chunk, groups: &[KeyRank]) -> Sorted {
        add_up(rows, groups, sort(rows, groups, &self.order[self.key_terms().len()..], true), false)
    }

    /// Converts `changes` to the form in which a run of a unique format stores them: one row per key, whose diff is the
    /// change in the key's number of rows. Returns `None` if they can be stored as they are.
    ///
    /// ```text
    /// changes             in the run
    /// (1, new)  +1        (1, new)  +1     a new key
    /// (2, old)  -1
    /// (2, new)  +1        (2, new)   0     a replacement
    /// (3, old)  -1        (3, old)  -1     a deleted key
    /// ```
    pub(super) fn for_run(&self, changes: &Sorted) -> Option<Sorted> {
        let Sorted { ranks, rows } = changes;
        let diffs = changes.rows.diffs();
        if !self.is_unique || !diffs.contains(&-1) {
            return None;
        }
        // Start by picking the first change of each key.
        let mut picks = Picks { rows: self.group_starts(ranks, rows), diffs: Vec::new() };
        let ends = picks.rows.iter().skip(1).copied().chain([rows.positions().end]);
        debug_assert!(
            picks.rows.iter().zip(ends.clone()).all(|(&start, end)| end - start <= 2),
            "a unique key loses at most one row and gains at most one"
        );
        // A key with one change keeps its diff. A key with two has had its row replaced, and gets a diff of 0.
        let is_alone = picks.rows.iter().zip(ends).map(|(&start, end)| (start as usize, end - start == 1));
        picks.diffs = is_alone.map(|(start, is_alone)| diffs[start] * Diff::from(is_alone)).collect();
        // The two changes of a replacement are sorted by value, so the old row may be first. If it is, pick the next
        // row.
        for (row, &diff) in picks.rows.iter_mut().zip(&picks.diffs) {
            *row += u32::from(diff == 0 && diffs[*row as usize] < 0);
        }
        Some(Sorted { ranks: gather(ranks, &picks.rows), rows: picks.gather(rows) })
    }

    /// Merges `rows`, which are the concatenation of several runs, oldest first, into what one run would hold.
    pub(super) fn merge(&self, rows: &Chunk, ranks: &[KeyRank]) -> Sorted {
        if !self.is_unique {
            return self.sort_ranked(rows, ranks);
        }
        // Sorting by key alone is stable, so the last row of each key comes from the newest run.
        let terms = if self.rank_is_key(rows) { &[] } else { self.key_terms() };
        add_up(rows, ranks, sort(rows, ranks, terms, false), true)
    }

    /// The key column, if the key is a single word and so is its own rank. Pages store only the null mask of that
    /// column.
    pub(super) fn word_key(&self) -> Option<usize> {
        self.key.first().copied().filter(|&column| self.key.len() == 1 && self.layouts[column] == Layout::Word)
    }

    /// Returns `rows` as pages store them, with a [word key](Self::word_key) zeroed so that it packs into no bits.
    pub(super) fn strip_key(&self, rows: &Chunk) -> Chunk {
        self.word_key().map_or_else(|| rows.clone(), |key| with_words(rows, key, vec![0; rows.len()]))
    }

    /// Reads one value of a page's `row`, whose key has this `rank`.
    pub(super) fn value(&self, rank: KeyRank, rows: &Packed, column: usize, row: usize) -> Value {
        match rows.get(column, row) {
            Value::Word(_) if self.word_key() == Some(column) => Value::Word(rank),
            value => value,
        }
    }

    /// Whether two of `rows` that have the same rank must have the same key. A null key breaks that, since its rank is
    /// zero.
    fn rank_is_key(&self, rows: &Chunk) -> bool {
        self.key.is_empty() || self.word_key().is_some_and(|key| rows.column(key).nulls().is_none())
    }

    fn sort_ranked(&self, rows: &Chunk, ranks: &[KeyRank]) -> Sorted {
        if self.rank_is_key(rows) {
            return self.sort_by_group(rows, ranks);
        }
        add_up(rows, ranks, sort(rows, ranks, &self.order, false), false)
    }

    /// The position of the first row of each key in the sorted `rows`.
    fn group_starts(&self, ranks: &[KeyRank], rows: &Chunk) -> Vec<u32> {
        let key = (!self.rank_is_key(rows)).then(|| RowOrder::new(rows, rows, self.key_terms()));
        let mut starts = vec![0; rows.len() + 1];
        let mut len = rows.len().min(1);
        // Every row is written to `starts`, but `len` advances only at a new key, which avoids a branch per row.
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

/// Returns `rows` with the values of `column` replaced by `words`. Nulls stay null.
pub(super) fn with_words(rows: &Chunk, column: usize, words: Vec<i64>) -> Chunk {
    let mut columns = rows.columns().to_vec();
    let words = Column::from(words);
    columns[column] = match rows.column(column).nulls() {
        Some(nulls) => words.with_nulls(nulls),
        None => words,
    };
    rows.with_columns(columns)
}

/// Consolidates `rows`: each set of rows that tie in `order` becomes its last row, with the sum of the set's diffs.
///
/// A set whose diffs sum to zero is dropped. The exception is a unique format (`replaces`) whose last row is not a
/// retraction: that row replaces the one in an older run, so it is kept with a diff of 0.
///
/// ```text
/// diffs of one set, oldest first     without `replaces`     with `replaces`
/// +1 +1                              +2                     the last row, with +1 (the first has expired)
/// +1 -1                              dropped                dropped
/// -1 +1                              dropped                the last row, with 0
/// ```
fn add_up(rows: &Chunk, ranks: &[KeyRank], order: SortedPositions, replaces: bool) -> Sorted {
    debug_assert_eq!(order.rows.len(), rows.len(), "the order covers every row");
    debug_assert_ne!(order.is_last.last(), Some(&false), "the last row ends its set");
    let SortedPositions { rows: mut picked, is_last } = order;
    let diffs = rows.diffs();
    let mut sums = vec![0; picked.len()];
    let mut sum = 0 as Diff;
    let mut len = 0;
    let max_sum = if replaces { 1 } else { Diff::MAX };
    // The output overwrites the front of `picked`, since `len` never passes `at`. The loop has no branches.
    for (at, is_last) in is_last.into_iter().enumerate() {
        let diff = diffs[picked[at] as usize];
        sum = diffs::add(sum, diff).min(max_sum);
        // Write the running sum to the next output slot, and keep that slot only if the set ends here and survives.
        (picked[len], sums[len]) = (picked[at], sum);
        len += usize::from(is_last & ((sum != 0) | (replaces & (diff >= 0))));
        // Reset the sum at the end of a set.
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
    /// Selects the rows at some ascending positions.
    pub(crate) fn gather(&self, rows: &[u32]) -> Self {
        Self { ranks: gather(&self.ranks, rows), rows: self.rows.gather(rows) }
    }
}

impl Groups {
    /// The number of groups.
    pub(crate) fn len(&self) -> usize {
        self.ranks.len()
    }

    /// Selects the first row of each of some `groups`, which are given in ascending order.
    pub(crate) fn select(&self, groups: &[u32]) -> Self {
        let rows = self.rows.gather(&groups.iter().map(|&group| self.starts[group as usize]).collect::<Vec<_>>());
        let starts = (0..=rows.positions().end).collect();
        Self { rows, key: self.key.clone(), ranks: gather(&self.ranks, groups), starts }
    }

    /// The positions in `rows` of one group's rows.
    #[inline]
    pub(crate) fn rows_of(&self, group: usize) -> Range<usize> {
        self.starts[group] as usize..self.starts[group + 1] as usize
    }
}

/// A selection of rows by position, each with a new diff.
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

    /// Selects `row` with this `diff`, unless the diff is zero.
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

    /// Builds the selected rows from `source`. The columns are shared if every row was selected in order.
    pub(crate) fn gather(self, source: &Chunk) -> Chunk {
        let untouched = self.rows.iter().copied().eq(source.positions());
        Chunk::new(if untouched { source.columns().to_vec() } else { source.gather_columns(&self.rows) }, self.diffs)
    }
}
