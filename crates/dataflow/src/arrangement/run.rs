//! An immutable, sorted and consolidated list of rows.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use super::Size;
use super::format::{Format, Rank, Sorted};
use super::mark::Mark;
use super::page::{PAGE_ROWS, Page};
use super::spill::{Memory, SpillFile};

/// Part of an arrangement. Once made it never changes, so other threads may read it, and it is saved only once.
#[derive(Debug)]
pub struct Run {
    pages: Vec<Arc<Page>>,
    /// For each page, its last rank and the position after its last row. Kept apart, so that a search stays in cache.
    last_ranks: Vec<Rank>,
    ends: Vec<usize>,
    size: Size,
    memory: Arc<Memory>,
    /// Where its pages' rows go, if not in memory.
    file: Option<Arc<SpillFile>>,
}

impl Run {
    /// An empty run, which will grow to about `expected_bytes`.
    pub fn new(memory: &Arc<Memory>, expected_bytes: usize) -> Self {
        let (memory, file) = (Arc::clone(memory), memory.file_for(expected_bytes));
        Self { pages: Vec::new(), last_ranks: Vec::new(), ends: Vec::new(), size: Size::default(), memory, file }
    }

    /// Appends a page whose rows come after all that are here.
    pub fn push_page(&mut self, page: Arc<Page>) {
        let page = self.file.as_ref().and_then(|file| page.spill(file)).map_or(page, Arc::new);
        let (memory_bytes, disk_bytes) = (page.memory_bytes(), page.disk_bytes());
        self.size += Size { rows: page.len, retractions: page.retractions, memory_bytes, disk_bytes };
        self.memory.take(memory_bytes);
        self.last_ranks.push(page.index.last);
        self.ends.push(self.size.rows);
        self.pages.push(page);
    }

    pub fn pages(&self) -> &[Arc<Page>] {
        &self.pages
    }

    /// In memory and on disk.
    pub fn bytes(&self) -> usize {
        self.size.memory_bytes + self.size.disk_bytes
    }

    pub(super) fn len(&self) -> usize {
        self.size.rows
    }

    pub(super) fn size(&self) -> Size {
        self.size
    }

    pub(super) fn memory(&self) -> &Arc<Memory> {
        &self.memory
    }

    /// Appends rows that come after all that are here, in pages of even size.
    pub(super) fn push_rows(&mut self, format: &Format, sorted: &Sorted) {
        let (rows, pages) = (sorted.rows.len(), sorted.rows.len().div_ceil(PAGE_ROWS));
        for page in 0..pages {
            self.push_page(Arc::new(Page::new(format, sorted, rows * page / pages..rows * (page + 1) / pages)));
        }
    }

    /// Calls `found` with the index of each of the rising `ranks` that is here, its page, and its rows in that page.
    /// A rank that spans several pages is found in each.
    ///
    /// Nearly all of the cost is cache misses, so each kind of load has a loop of its own, in which they overlap.
    #[inline]
    pub(super) fn locate<'a>(&'a self, ranks: &[Rank], mut found: impl FnMut(usize, &'a Page, Range<usize>)) {
        let mut probes = self.pages_for(ranks);
        let mut likely = 0;
        for probe in 0..probes.len() {
            let (index, page) = probes[probe];
            probes[likely] = (index, page);
            likely += usize::from(self.pages[page as usize].index.may_hold(ranks[index as usize]));
        }
        let likely = probes[..likely].iter().map(|&(index, page)| (index as usize, page as usize));
        black_box(likely.clone().fold(0, |sum, (index, page)| sum ^ self.pages[page].index.warm(ranks[index])));
        for (index, first_page) in likely {
            for (page, &last) in self.pages[first_page..].iter().zip(&self.last_ranks[first_page..]) {
                let rows = page.index.find(ranks[index]);
                if !rows.is_empty() {
                    found(index, page, rows);
                }
                if last > ranks[index] {
                    break;
                }
            }
        }
    }

    /// The index of each of the rising `ranks` that isn't past the end, and the first page that could hold it.
    fn pages_for(&self, ranks: &[Rank]) -> Vec<(u32, u32)> {
        let ranks = &ranks[..ranks.partition_point(|rank| Some(rank) <= self.last_ranks.last())];
        let mut page = 0;
        let probe = |(index, &rank): (u32, &Rank)| {
            page += usize::from(self.last_ranks[page] < rank);
            if self.last_ranks[page] < rank {
                page += self.last_ranks[page..].partition_point(|&last| last < rank);
            }
            (index, page as u32)
        };
        (0..).zip(ranks).map(probe).collect()
    }

    /// The first of `positions` whose row's comparison with `mark` is not `before`.
    pub(super) fn seek(
        &self,
        format: &Format,
        positions: Range<usize>,
        mark: &Mark,
        before: fn(Ordering) -> bool,
    ) -> usize {
        if positions.is_empty() {
            return positions.start;
        }
        let pages = self.page_of(positions.start)..self.page_of(positions.end - 1) + 1;
        let passed = self.pages[pages.clone()].partition_point(|page| before(mark.compare_mark(format, &page.last)));
        if passed == pages.len() {
            return positions.end;
        }
        let (page, first) = (&self.pages[pages.start + passed], self.start_of(pages.start + passed));
        let Range { mut start, mut end } = page.index.find(mark.rank);
        if start < end {
            let rows = page.rows();
            while start < end {
                let middle = start.midpoint(end);
                let order = mark.compare_values(format, |_, column| rows.get(column, middle));
                if before(order) { start = middle + 1 } else { end = middle }
            }
        }
        (first + start).clamp(positions.start, positions.end)
    }

    /// The row at `position`.
    pub(super) fn mark_at(&self, format: &Format, position: usize) -> Cow<'_, Mark> {
        let index = self.page_of(position);
        let (page, row) = (&self.pages[index], position - self.start_of(index));
        if row + 1 == page.len {
            return Cow::Borrowed(&page.last);
        }
        let rows = page.rows();
        let values = format.order.iter().map(|term| rows.get(term.column, row).to_value()).collect();
        Cow::Owned(Mark { rank: page.index.rank_at(row), values })
    }

    /// The position after the last row of the page that holds `position`.
    pub(super) fn page_end(&self, position: usize) -> usize {
        self.ends[self.page_of(position)]
    }

    /// The rows at `positions`, page by page.
    pub(super) fn extents(&self, positions: Range<usize>) -> impl Iterator<Item = (&Arc<Page>, Range<usize>)> {
        let Range { start, end } = positions;
        (self.page_of(start)..self.pages.len()).take_while(move |&page| self.start_of(page).max(start) < end).map(
            move |page| {
                let first = self.start_of(page);
                (&self.pages[page], start.max(first) - first..end.min(self.ends[page]) - first)
            },
        )
    }

    fn page_of(&self, position: usize) -> usize {
        self.ends.partition_point(|&end| end <= position)
    }

    fn start_of(&self, page: usize) -> usize {
        page.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.memory.give_back(self.size.memory_bytes);
    }
}
