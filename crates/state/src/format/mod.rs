//! The order in which an arrangement keeps its rows.
//!
//! Rows are sorted by the *rank* of their key, and then by their columns, key first. A key of any type is therefore
//! found without comparing values, and the rows under it can still be read in the order of an `ORDER BY`.
//!
//! Where a key has at most one row (a *unique* format), a run holds only the key's last change, and the newest run that
//! has the key determines its row. The diff then says how the number of rows changed: 1 for a new key, 0 for a row that
//! replaces another, and -1 for a key that was deleted.

mod by_key;
pub(crate) mod candidates;
mod coding;
pub(crate) mod rank;
pub(crate) mod sort;
pub(crate) mod write_lead;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use deltaflow_ir::Expiry;
use deltaflow_model::work::{self, Work, WorkAccount};
use deltaflow_model::{Chunk, Column, Diff, Layout, Packed, RowOrder, SortKey, Value, diffs};

use crate::format::rank::{KeyRank, ranks};
use crate::format::sort::{SortedPositions, sort};
use crate::format::write_lead::WriteLead;

/// What an operator declares of its state: the kind, the columns, the key and the order. The layout follows from these.
#[derive(Debug)]
pub struct StateFormat {
    /// The layout of each column.
    pub layouts: Vec<Layout>,
    /// The positions of the key columns.
    pub key: Vec<usize>,
    /// A total order that begins with the key's columns.
    pub order: Vec<SortKey>,
    /// How many rows a key may have, and how they are read.
    pub kind: StateKind,
    /// When rows leave without a retraction being stored, if the arrangement is self-expiring.
    pub expiry: Option<Expiry>,
    /// The column by which a key table's rows expire, if they are retracted all the same.
    pub(crate) aged_by: Option<usize>,
    /// Whether the writer finds the rows that expire in the arrangement itself, and is not sent their retractions.
    pub is_stream: bool,
    /// The k of a top-k, if this arrangement keeps only the rows that can still enter it.
    pub candidates_for: Option<u64>,
    /// How many runs are merged at once, where few rows cancel. Each run makes every lookup slower.
    pub(crate) fan_in: usize,
    /// How the arrangement is being used. It is kept here, since both the writer and every snapshot have the format.
    pub(crate) write_lead: WriteLead,
    pub(crate) key_format: OnceLock<Arc<Self>>,
    /// The account of the operator that owns the arrangement. It pays for writes and merges, whoever sets them off.
    pub owner: OnceLock<WorkAccount>,
}

/// What an operator promises of its state, and so how that state may be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateKind {
    /// After each insertion, no key has more than one row.
    Unique,
    /// A key has any number of rows, with any number of copies. They are read in the order of their columns.
    Multiset,
    /// Like a multiset, but a key's rows are read in the order of an `ORDER BY`.
    Ordered,
    /// The key is the commit time at which a row is due, and the row may be forgotten once that has passed.
    Schedule,
}

/// Consolidated rows in the order of a [`StateFormat`].
#[derive(Clone)]
pub struct Sorted {
    /// The rank of each row's key.
    pub(crate) ranks: Vec<KeyRank>,
    /// The rows, in order.
    pub rows: Chunk,
}

/// Sorted rows, divided into one group per key.
#[derive(Clone)]
pub struct Groups {
    /// The rows of all the groups, in order.
    pub rows: Chunk,
    /// The positions of the key columns in `rows`.
    pub key: Vec<usize>,
    /// The rank of each group's key.
    pub(crate) ranks: Vec<KeyRank>,
    /// Where each group begins, and where the last one ends.
    starts: Vec<u32>,
}

impl StateFormat {
    /// State with one row for a key. Changes to a key are sorted by `order`, and then by their other columns.
    pub fn unique(layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        Self::of_kind(StateKind::Unique, layouts, key, order)
    }

    /// State with any number of rows for a key.
    pub fn multiset(layouts: &[Layout], key: &[usize]) -> Self {
        Self::of_kind(StateKind::Multiset, layouts, key, &[])
    }

    /// A multiset that is written through a [`StreamWriter`](crate::StreamWriter), which retracts each row at its `expiry`.
    pub fn stream(layouts: &[Layout], key: &[usize], expiry: Expiry) -> Self {
        Self { is_stream: true, ..Self::multiset(layouts, key).expiring(Some(expiry)) }
    }

    /// State that orders the rows under each key by `order`, and then by their other columns.
    pub fn ordered(layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        Self::of_kind(StateKind::Ordered, layouts, key, order)
    }

    fn of_kind(kind: StateKind, layouts: &[Layout], key: &[usize], order: &[SortKey]) -> Self {
        let leading: Vec<_> = key.iter().map(|&column| SortKey::ascending(column)).chain(order.to_vec()).collect();
        let order = SortKey::total(&leading, layouts.len());
        Self {
            layouts: layouts.to_vec(),
            key: key.to_vec(),
            order,
            kind,
            expiry: None,
            aged_by: None,
            is_stream: false,
            candidates_for: None,
            fan_in: 4,
            write_lead: WriteLead::default(),
            key_format: OnceLock::new(),
            owner: OnceLock::new(),
        }
    }

    /// The same format, for another arrangement whose runs are to be read together with this one's.
    pub fn alike(&self) -> Self {
        Self {
            layouts: self.layouts.clone(),
            key: self.key.clone(),
            order: self.order.clone(),
            write_lead: WriteLead::default(),
            key_format: OnceLock::new(),
            owner: self.owner.clone(),
            ..*self
        }
    }

    /// Whether no key has more than one row.
    #[inline]
    pub fn is_unique(&self) -> bool {
        self.kind == StateKind::Unique
    }

    /// Whether the key is the time at which a row is due.
    #[inline]
    pub fn is_schedule(&self) -> bool {
        self.kind == StateKind::Schedule
    }

    /// Declares that lookups are rare compared with insertions, so that more runs may pile up before a merge.
    pub fn seldom_read(self) -> Self {
        Self { fan_in: 8, ..self }
    }

    /// Declares that every row is retracted by its `expiry`, if there is one.
    pub fn expiring(self, expiry: Option<Expiry>) -> Self {
        Self { expiry, ..self }
    }

    /// Declares the `column` by which a key table is to [follow its rows' expiry](crate::Arrangement::follow_expiry), if any.
    pub fn aged_by(self, column: Option<usize>) -> Self {
        Self { aged_by: column, ..self }
    }

    /// The column by which rows expire, if they do.
    pub(crate) fn event_time(&self) -> Option<usize> {
        self.aged_by.or(self.expiry.map(|expiry| expiry.column))
    }

    /// Declares that rows leave only at their `expiry`, and that merges keep only those that can yet take one of the
    /// first `places` under their key.
    pub fn only_candidates_for(self, places: u64, expiry: Expiry) -> Self {
        Self { expiry: Some(expiry), candidates_for: Some(places), ..self }
    }

    /// The format of a schedule: rows of these `layouts`, each followed by the commit time at which it is due, which is
    /// the key.
    pub fn schedule(layouts: &[Layout]) -> Self {
        Self::of_kind(StateKind::Schedule, &[layouts, &[Layout::Word]].concat(), &[layouts.len()], &[]).seldom_read()
    }

    /// The leading terms of the order, which compare the key columns.
    #[inline]
    pub fn key_terms(&self) -> &[SortKey] {
        &self.order[..self.order.iter().take_while(|term| self.key.contains(&term.column)).count()]
    }

    /// The positions of the columns that are not part of the key.
    pub(crate) fn value_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.layouts.len()).filter(|column| !self.key.contains(column))
    }

    /// Sorts and consolidates `rows`.
    pub fn sort(&self, rows: &Chunk) -> Sorted {
        self.sort_ranked(rows, &ranks(rows, &self.key))
    }

    /// Adds ranks to `rows` that are already sorted and consolidated. It panics if they are not.
    pub fn as_sorted(&self, rows: Chunk) -> Sorted {
        let ranks = ranks(&rows, &self.key);
        let order = RowOrder::new(&rows, &rows, &self.order);
        let ascends = |row: usize| ranks[row - 1].cmp(&ranks[row]).then_with(|| order.compare(row - 1, row)).is_lt();
        assert!((1..rows.len()).all(ascends) && !rows.diffs().contains(&0), "rows were taken for sorted that are not");
        Sorted { ranks, rows }
    }

    /// Divides sorted rows by key.
    pub fn groups(&self, Sorted { ranks, rows }: Sorted) -> Groups {
        let mut starts = self.group_starts(&ranks, &rows);
        let ranks = if starts.len() == ranks.len() { ranks } else { gather(&ranks, &starts) };
        starts.push(rows.positions().end);
        Groups { rows, key: self.key.clone(), ranks, starts }
    }

    /// Makes a group of each row of `keys`, which are distinct and have just the key's columns.
    pub(crate) fn groups_of_keys(&self, keys: &Chunk) -> Groups {
        let key = Vec::from_iter(0..keys.width());
        let unsorted_ranks = ranks(keys, &key);
        let mut order = Vec::from_iter(keys.positions());
        order.sort_unstable_by_key(|&row| unsorted_ranks[row as usize]);
        let rows = if order.is_sorted() { keys.clone() } else { keys.gather(&order) };
        Groups { rows, key, ranks: gather(&unsorted_ranks, &order), starts: (0..=keys.positions().end).collect() }
    }

    /// The terms of the order that distinguish the rows of one run.
    pub(crate) fn stored_order(&self) -> &[SortKey] {
        if self.is_unique() { self.key_terms() } else { &self.order }
    }

    /// Sorts and consolidates `rows` by `groups`, which gives each row a number that identifies its key.
    pub(crate) fn sort_by_group(&self, rows: &Chunk, groups: &[KeyRank]) -> Sorted {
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
    pub(crate) fn for_run(&self, changes: &Sorted) -> Option<Sorted> {
        let Sorted { ranks, rows } = changes;
        let diffs = changes.rows.diffs();
        if !self.is_unique() || !diffs.contains(&-1) {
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
    pub(crate) fn merge(&self, rows: &Chunk, ranks: &[KeyRank]) -> Sorted {
        if !self.is_unique() {
            return self.sort_ranked(rows, ranks);
        }
        // Sorting by key alone is stable, so the last row of each key comes from the newest run.
        let terms = if self.rank_is_key(rows) { &[] } else { self.key_terms() };
        add_up(rows, ranks, sort(rows, ranks, terms, false), true)
    }

    /// The key column, if the key is a single word and so is its own rank. Pages store only the null mask of that
    /// column.
    pub(crate) fn word_key(&self) -> Option<usize> {
        self.key.first().copied().filter(|&column| self.key.len() == 1 && self.layouts[column] == Layout::Word)
    }

    /// Returns `rows` as pages store them, with a [word key](Self::word_key) zeroed so that it packs into no bits.
    pub(crate) fn strip_key(&self, rows: &Chunk) -> Chunk {
        self.word_key().map_or_else(|| rows.clone(), |key| with_words(rows, key, vec![0; rows.len()]))
    }

    /// Reads one value of a page's `row`, whose key has this `rank`.
    pub(crate) fn value(&self, rank: KeyRank, rows: &Packed, column: usize, row: usize) -> Value {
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
pub(crate) fn with_words(rows: &Chunk, column: usize, words: Vec<i64>) -> Chunk {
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
    work::count(Work::RowsSorted, rows.len());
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
    pub fn gather(&self, rows: &[u32]) -> Self {
        Self { ranks: gather(&self.ranks, rows), rows: self.rows.gather(rows) }
    }
}

impl Groups {
    /// The number of groups.
    #[inline]
    pub fn len(&self) -> usize {
        self.ranks.len()
    }

    /// Whether there is no group.
    pub fn is_empty(&self) -> bool {
        self.ranks.is_empty()
    }

    /// Selects the first row of each of some `groups`, which are given in ascending order.
    pub fn select(&self, groups: &[u32]) -> Self {
        let rows = self.rows.gather(&groups.iter().map(|&group| self.starts[group as usize]).collect::<Vec<_>>());
        let starts = (0..=rows.positions().end).collect();
        Self { rows, key: self.key.clone(), ranks: gather(&self.ranks, groups), starts }
    }

    /// The positions in `rows` of one group's rows.
    #[inline]
    pub fn rows_of(&self, group: usize) -> Range<usize> {
        self.starts[group] as usize..self.starts[group + 1] as usize
    }
}

/// A selection of rows by position, each with a new diff.
pub struct Picks {
    rows: Vec<u32>,
    diffs: Vec<Diff>,
}

impl Picks {
    /// An empty selection with room for this many `rows`.
    pub fn with_capacity(rows: usize) -> Self {
        Self { rows: Vec::with_capacity(rows), diffs: Vec::with_capacity(rows) }
    }

    /// The number of rows that have been selected.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether no row has been selected.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Selects `row` with this `diff`, unless the diff is zero.
    #[inline]
    pub fn push(&mut self, row: usize, diff: Diff) {
        if diff != 0 {
            self.rows.push(row as u32);
            self.diffs.push(diff);
        }
    }

    /// Forgets all but the first `len` selected rows.
    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.rows.truncate(len);
        self.diffs.truncate(len);
    }

    /// Builds the selected rows from `source`. The columns are shared if every row was selected in order.
    pub fn gather(self, source: &Chunk) -> Chunk {
        let untouched = self.rows.iter().copied().eq(source.positions());
        Chunk::new(if untouched { source.columns().to_vec() } else { source.gather_columns(&self.rows) }, self.diffs)
    }
}
