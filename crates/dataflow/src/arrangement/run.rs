//! An immutable, sorted and consolidated list of rows: what differential calls a batch.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Packed, SortKey, Value, ValueRef};

use super::format::{Format, Rank, Sorted};
use super::page::{PAGE_ROWS, Page};

/// Part of an arrangement. It never changes, so other threads may read it, and a checkpoint saves it only once.
#[derive(Debug, Default)]
pub struct Run {
    pages: Vec<Arc<Page>>,
    /// For each page, its last rank and the position after its last row. Kept apart, so that a search stays in cache.
    last_ranks: Vec<Rank>,
    ends: Vec<usize>,
    heap_bytes: usize,
}

/// A place in a [`Format`]'s order: a rank, and values for the first few terms.
#[derive(Clone, Debug)]
pub(crate) struct Mark {
    pub(super) rank: Rank,
    pub(super) values: Vec<Value>,
}

impl Run {
    pub fn from_pages(pages: Vec<Arc<Page>>) -> Self {
        let mut run = Self::default();
        pages.into_iter().for_each(|page| run.push_page(page));
        run
    }

    pub fn pages(&self) -> &[Arc<Page>] {
        &self.pages
    }

    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    pub(crate) fn len(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Appends rows that come after all that are here, in pages of even size.
    pub(super) fn push_rows(&mut self, Sorted { ranks, rows }: &Sorted) {
        let page_rows = rows.len().div_ceil(rows.len().div_ceil(PAGE_ROWS).max(1)).max(1);
        for (ranks, rows) in ranks.chunks(page_rows).zip(rows.pieces(page_rows)) {
            self.push_page(Arc::new(Page::new(ranks, &rows)));
        }
    }

    pub(super) fn push_page(&mut self, page: Arc<Page>) {
        self.last_ranks.push(page.last_rank());
        self.ends.push(self.len() + page.len());
        self.heap_bytes += page.heap_bytes();
        self.pages.push(page);
    }

    /// Calls `found` with the index of each of the rising `ranks` that is here, its page, and its rows in that page.
    /// A rank that spans several pages is found in each.
    #[inline]
    pub(super) fn locate(&self, ranks: &[Rank], mut found: impl FnMut(usize, usize, Range<usize>)) {
        let (mut next, mut page) = (0, 0);
        while let Some(&rank) = ranks.get(next) {
            if self.last_ranks.get(page).is_some_and(|&last| last < rank) {
                page += self.last_ranks[page..].partition_point(|&last| last < rank);
            }
            let Some(&last) = self.last_ranks.get(page) else { return };
            let within = &*self.pages[page];
            for (index, &rank) in ranks.iter().enumerate().skip(next).take_while(|&(_, &rank)| rank <= last) {
                if let Some(rows) = within.find(rank) {
                    found(index, page, rows);
                }
                // The page's last rank may go on in the next, so it is looked for again.
                next += usize::from(rank < last);
            }
            page += 1;
        }
    }

    /// The positions of the rows of `rank`.
    pub(super) fn positions_of(&self, rank: Rank) -> Range<usize> {
        let mut positions: Option<Range<usize>> = None;
        let page = self.last_ranks.partition_point(|&last| last < rank);
        let past = page + self.last_ranks[page..].partition_point(|&last| last == rank);
        // The pages between the first and the last two hold nothing else.
        for page in [page, past.saturating_sub(1).max(page), past] {
            if let Some(rows) = self.pages.get(page).and_then(|within| within.find(rank)) {
                let start = self.start_of(page);
                positions = Some(positions.map_or(start + rows.start, |known| known.start)..start + rows.end);
            }
        }
        positions.unwrap_or(0..0)
    }

    /// The first of `positions` whose row's comparison with `mark` is not `before`.
    pub(super) fn seek(
        &self,
        format: &Format,
        positions: Range<usize>,
        mark: &Mark,
        before: impl Fn(Ordering) -> bool,
    ) -> usize {
        let Range { mut start, mut end } = positions;
        while start < end {
            let middle = start.midpoint(end);
            let (page, row) = self.place(middle);
            if before(mark.compare_row(format, page, row)) { start = middle + 1 } else { end = middle }
        }
        start
    }

    /// The page that holds `position`, and the row within it.
    pub(super) fn place(&self, position: usize) -> (&Page, usize) {
        let page = self.ends.partition_point(|&end| end <= position);
        (&self.pages[page], position - self.start_of(page))
    }

    pub(super) fn page_starting_at(&self, position: usize) -> Option<&Arc<Page>> {
        let page = self.ends.partition_point(|&end| end <= position);
        self.pages.get(page).filter(|_| self.start_of(page) == position)
    }

    /// The rows at `positions`, page by page.
    pub(super) fn extents(&self, positions: Range<usize>) -> impl Iterator<Item = (&Packed, Range<usize>)> + Clone {
        let Range { start, end } = positions;
        let pages = self.ends.partition_point(|&page_end| page_end <= start)..self.pages.len();
        pages.take_while(move |&page| self.start_of(page).max(start) < end).map(move |page| {
            let first = self.start_of(page);
            (&self.pages[page].rows, start.max(first) - first..end.min(self.ends[page]) - first)
        })
    }

    fn start_of(&self, page: usize) -> usize {
        page.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }
}

impl Mark {
    /// Where `row` stands under the first `terms` terms of the order.
    pub(crate) fn of_row(format: &Format, rank: Rank, rows: &Chunk, row: usize, terms: usize) -> Self {
        let values = format.order[..terms].iter().map(|term| rows.column(term.column).get(row).to_value());
        Self { rank, values: values.collect() }
    }

    /// Where the rows due at `time` stand in a [schedule](Format::schedule), whose rows all have the rank zero.
    pub(crate) fn of_time(time: CommitTime) -> Self {
        Self { rank: 0, values: vec![Value::Word(time.0.try_into().unwrap_or(i64::MAX))] }
    }

    pub(super) fn of_packed_row(format: &Format, page: &Page, row: usize) -> Self {
        let values = format.order.iter().map(|term| page.rows.get(term.column, row).to_value());
        Self { rank: page.rank_at(row), values: values.collect() }
    }

    /// How a row compares with this mark.
    pub(super) fn compare_row(&self, format: &Format, page: &Page, row: usize) -> Ordering {
        page.rank_at(row).cmp(&self.rank).then_with(|| {
            let terms = format.order.iter().zip(&self.values);
            let mut orders = terms.map(|(term, value)| compare(term, page.rows.get(term.column, row), value.as_ref()));
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        })
    }
}

fn compare(term: &SortKey, left: ValueRef<'_>, right: ValueRef<'_>) -> Ordering {
    let involves_null = left == ValueRef::Null || right == ValueRef::Null;
    let reversed = if involves_null { term.nulls_first } else { term.descending };
    if reversed { right.cmp(&left) } else { left.cmp(&right) }
}
