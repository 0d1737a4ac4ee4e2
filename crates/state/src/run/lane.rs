//! One run's part in a [walk](crate::snapshot::walk): a place among one key's rows, which moves a row at a time.
//!
//! Rows are compared where they lie in their packed pages, and mostly by their *lead*: one word that orders as the first
//! value after the key does, although different values may have the same lead.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::{Packed, SortKey, ValueRef};

use crate::format::StateFormat;
use crate::format::rank::KeyRank;
use crate::run::Run;
use crate::run::index::{bisect, gallop};
use crate::run::mark::RowMark;
use crate::run::page::{Page, PageBody};

/// A larger page is not kept from being evicted between two steps. A walk has a page in every run, and wide rows make
/// many runs. Pages of narrow rows are well below this size.
const MAX_PINNED_BYTES: usize = 512 << 10;

/// A way to go through a key's rows. As a number, it is a position in a pair of things, one for each way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WalkDirection {
    /// Towards the key's first row.
    Backward,
    /// Towards its last row.
    Forward,
}

#[derive(Clone)]
pub(crate) struct RunLane<'a> {
    run: &'a Run,
    /// The pages that may have the key. Each but the last ends with one of its rows.
    pages: Range<usize>,
    page: usize,
    body: Option<Arc<PageBody>>,
    /// The key's rows in that page, once they have been found.
    rows: Option<Range<usize>>,
    /// The place is just before this row of the page.
    cut: usize,
}

/// The key whose rows are walked. Its mark has no values if its rank alone tells it from all other keys.
pub(crate) struct WalkedKey<'a> {
    pub(crate) format: &'a StateFormat,
    pub(crate) mark: RowMark,
}

impl<'a> RunLane<'a> {
    pub(crate) fn new(run: &'a Run) -> Self {
        Self { run, pages: 0..0, page: 0, body: None, rows: None, cut: 0 }
    }

    /// Turns to a `key`, and says whether the run may have it.
    #[inline]
    pub(crate) fn turn_to(&mut self, key: &WalkedKey<'_>) -> bool {
        let WalkedKey { format, mark } = key;
        self.rows = None;
        let Range { start, end } = self.run.pages_with(mark.rank);
        self.pages = start..end;
        if start == end || end - start == 1 && !self.run.page_may_hold(start, mark.rank) {
            return false;
        }
        if !mark.values.is_empty() {
            let order = |page| mark.compare_mark(format, &self.run.last_mark(format, page));
            let start = partition(start..end - 1, |page| order(page).is_lt());
            self.pages = start..partition(start..end - 1, |page| order(page).is_le()) + 1;
        }
        true
    }

    /// Turns to the key and the page that an `other` lane of the same run has.
    #[inline]
    pub(crate) fn follow(&mut self, other: &Self) {
        if self.page != other.page || self.body.is_none() {
            self.page = other.page;
            self.body.clone_from(&other.body);
        }
        self.pages = other.pages.clone();
        self.rows.clone_from(&other.rows);
    }

    /// The page and the row of the first of the key's rows that is not passed. The tests are for the mark of a page's last
    /// row and for a packed row.
    #[inline]
    pub(crate) fn find(
        &mut self,
        key: &WalkedKey<'_>,
        passes_mark: impl Fn(&RowMark) -> bool,
        passes_row: impl Fn(&Packed, usize) -> bool,
    ) -> (usize, usize) {
        let full_pages = self.pages.start..self.pages.end - 1;
        let page = partition(full_pages, |page| passes_mark(&self.run.last_mark(key.format, page)));
        let rows = self.open(key, page);
        let body = self.body();
        (page, partition(rows, |row| passes_row(&body.rows, row)))
    }

    /// Goes to a place that [`find`](Self::find) gave.
    #[inline]
    pub(crate) fn go_to(&mut self, key: &WalkedKey<'_>, (page, row): (usize, usize)) {
        self.open(key, page);
        self.cut = row;
    }

    /// Passes one row of the key, and returns its position in the page that the lane is then in.
    #[inline]
    pub(crate) fn step(&mut self, key: &WalkedKey<'_>, direction: WalkDirection) -> Option<usize> {
        loop {
            let rows = self.open(key, self.page);
            match direction {
                WalkDirection::Backward if self.cut > rows.start => {
                    self.cut -= 1;
                    return Some(self.cut);
                }
                WalkDirection::Forward if self.cut < rows.end => {
                    self.cut += 1;
                    return Some(self.cut - 1);
                }
                WalkDirection::Backward if self.page > self.pages.start => self.cut = self.open(key, self.page - 1).end,
                WalkDirection::Forward if self.page + 1 < self.pages.end => {
                    self.cut = self.open(key, self.page + 1).start;
                }
                _ => return None,
            }
        }
    }

    #[inline]
    pub(crate) fn page(&self) -> &'a Arc<Page> {
        &self.run.pages[self.page]
    }

    #[inline]
    pub(crate) fn body(&self) -> Cow<'_, Arc<PageBody>> {
        self.body.as_ref().map_or_else(|| Cow::Owned(self.page().body()), Cow::Borrowed)
    }

    /// Goes to a `page`, and returns the key's rows in it.
    #[inline]
    fn open(&mut self, key: &WalkedKey<'_>, page: usize) -> Range<usize> {
        match &self.rows {
            Some(rows) if page == self.page => rows.clone(),
            _ => self.search_page(key, page),
        }
    }

    fn search_page(&mut self, WalkedKey { format, mark }: &WalkedKey<'_>, page: usize) -> Range<usize> {
        if page != self.page || self.body.is_none() {
            self.page = page;
            self.body = (self.page().body_bytes() <= MAX_PINNED_BYTES).then(|| self.page().body());
        }
        let body = self.body();
        let mut rows = body.index.find(mark.rank);
        if !mark.values.is_empty() {
            rows.start = partition(rows.clone(), |row| mark.compare_row(format, &body.rows, row).is_lt());
            rows.end = partition(rows.clone(), |row| mark.compare_row(format, &body.rows, row).is_le());
        }
        self.rows.insert(rows).clone()
    }
}

impl Run {
    /// If all the rows of `rank` are in one page that is on disk, starts to read that.
    pub(crate) fn start_reading(&self, rank: KeyRank) {
        let pages = self.pages_with(rank);
        if pages.len() == 1 && !self.pages[pages.start].is_in_memory() && self.may_hold(rank) {
            self.pages[pages.start].start_reading();
        }
    }

    /// At least the number of rows that have `rank`. A page whose index is on disk counts whole.
    pub(crate) fn rows_with(&self, rank: KeyRank) -> usize {
        let in_page = |page: usize| match self.pinned_index(page) {
            Some(index) => index.find(rank).len(),
            None => self.pages[page].body_if_in_memory().map_or(self.pages[page].len, |it| it.index.find(rank).len()),
        };
        let Range { start, end } = self.pages_with(rank);
        match end - start {
            1 if self.page_may_hold(start, rank) => in_page(start),
            0 | 1 => 0,
            _ => in_page(start) + (self.start_of(end - 1) - self.start_of(start + 1)) + in_page(end - 1),
        }
    }

    /// The pages whose span includes `rank`.
    #[inline]
    fn pages_with(&self, rank: KeyRank) -> Range<usize> {
        let start = self.outlines.partition_point(|outline| outline.last < rank);
        start..gallop(start..self.outlines.len(), |page| self.outlines[page].first <= rank)
    }

    /// Whether a `page` whose span includes `rank` is worth opening for it.
    #[inline]
    fn page_may_hold(&self, page: usize, rank: KeyRank) -> bool {
        match self.pinned_index(page) {
            Some(index) => index.may_hold(rank),
            None => self.pages[page].is_in_memory() || self.may_hold(rank),
        }
    }
}

/// The lead of a `value` that is sorted by `term`. Only a word's lead that is neither the least nor the greatest belongs
/// to that value alone.
#[inline]
pub(crate) fn lead_of(term: &SortKey, value: ValueRef<'_>) -> i64 {
    let ascending = match value {
        ValueRef::Null => return if term.nulls_first { i64::MIN } else { i64::MAX },
        ValueRef::Word(word) => word,
        ValueRef::Bytes(bytes) => {
            i64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))) ^ i64::MIN
        }
    };
    if term.descending { !ascending } else { ascending }
}

/// Like [`bisect`], but quick if the answer is at either end. Most runs lie wholly on one side of a new or an old row.
#[inline]
fn partition(range: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    if range.is_empty() || before(range.end - 1) {
        range.end
    } else if range.len() == 1 || !before(range.start) {
        range.start
    } else {
        bisect(range.start + 1..range.end - 1, before)
    }
}
