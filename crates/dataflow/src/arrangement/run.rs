//! An immutable, sorted and consolidated list of rows.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hint::black_box;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::Chunk;

use super::Size;
use super::filter::{FingerprintWindow, RankFilter};
use super::format::{RunFormat, Sorted};
use super::index::{bisect, gallop};
use super::mark::RowMark;
use super::memory::MemoryBudget;
use super::page::{PAGE_ROWS, Page, PageBody};
use super::rank::KeyRank;

/// How many filter probes are prepared before any is finished. It is more than a core keeps in flight.
const PROBES_AT_ONCE: usize = 64;

/// One sorted part of an arrangement. Once built it never changes, so other threads may read it, and checkpoints save
/// it only once.
#[derive(Debug)]
pub struct Run {
    pages: Vec<Arc<Page>>,
    /// For each page, its filter and the position after its last row. They are copied here so that a search stays in
    /// cache.
    outlines: Vec<(RankFilter, usize)>,
    size: Size,
    /// The [weight](deltaflow_model::weight) of all the rows.
    weight: usize,
    memory: Arc<MemoryBudget>,
}

impl Run {
    /// Creates an empty run whose pages will be charged to `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { pages: Vec::new(), outlines: Vec::new(), size: Size::default(), weight: 0, memory: Arc::clone(memory) }
    }

    /// Appends a page whose rows sort after all the rows of the run.
    pub fn push_page(&mut self, page: Arc<Page>) {
        page.settle(&self.memory);
        let Page { len: rows, retractions, replacements, .. } = *page;
        self.size += Size { rows, retractions, replacements, bytes: page.pinned_bytes() + page.body_bytes() };
        self.weight += page.weight();
        self.outlines.push((page.filter.clone(), self.size.rows));
        self.pages.push(page);
    }

    /// The run's pages, in sort order.
    pub fn pages(&self) -> &[Arc<Page>] {
        &self.pages
    }

    /// The run's size, counting both what is in memory and what is on disk.
    pub fn bytes(&self) -> usize {
        self.size.bytes
    }

    /// Estimates how many of the run's bytes are only on disk, from a sample of its pages.
    pub(super) fn spilled_bytes(&self) -> usize {
        const SAMPLES: usize = 16;
        let sample = self.pages.iter().step_by(self.pages.len().div_ceil(SAMPLES).max(1));
        let all: usize = sample.clone().map(|page| page.pinned_bytes() + page.body_bytes()).sum();
        let spilled: usize = sample.filter(|page| !page.is_in_memory()).map(|page| page.body_bytes()).sum();
        (self.size.bytes as f64 * spilled as f64 / all as f64) as usize
    }

    pub(super) fn len(&self) -> usize {
        self.size.rows
    }

    pub(super) fn size(&self) -> Size {
        self.size
    }

    pub(super) fn memory(&self) -> &Arc<MemoryBudget> {
        &self.memory
    }

    pub(super) fn weight(&self) -> usize {
        self.weight
    }

    /// Whether any page weighs more than its number of rows.
    pub(super) fn has_wide_rows(&self) -> bool {
        self.weight > self.size.rows
    }

    /// Estimates the weight of the rows at `positions`.
    pub(super) fn weight_of(&self, positions: Range<usize>) -> usize {
        if !self.has_wide_rows() {
            return positions.len();
        }
        self.extents(positions).map(|(page, rows)| page.weight_of(rows.len())).sum()
    }

    /// The position that ends a range of about this `weight` from `start`. The range has at least one row, and may
    /// extend past the end of the run.
    pub(super) fn reach(&self, start: usize, mut weight: usize) -> usize {
        if !self.has_wide_rows() {
            return start + weight;
        }
        let mut end = start;
        for (page, rows) in self.extents(start..self.len()) {
            let Some(left) = weight.checked_sub(page.weight_of(rows.len())) else {
                end += weight * page.len / page.weight();
                break;
            };
            end += rows.len();
            weight = left;
        }
        end.max(start + 1)
    }

    /// Appends rows that sort after all the rows of the run, in pages of even size.
    pub(super) fn push_rows(&mut self, format: &RunFormat, sorted: &Sorted) {
        let stored = format.strip_key(&sorted.rows);
        let rows = sorted.rows.len();
        for Range { start, end } in divide(0..rows, rows.div_ceil(PAGE_ROWS)) {
            let middle = start + row_after_gap(&sorted.ranks[start..end]);
            for range in [start..middle, middle..end].into_iter().filter(|range| !range.is_empty()) {
                self.push_range(format, sorted, &stored, range);
            }
        }
    }

    /// Appends some of the `sorted` rows as one page, or as several if it proves too large. The size is known only once
    /// the rows are packed, since a long string that many of them have is stored once.
    fn push_range(&mut self, format: &RunFormat, sorted: &Sorted, stored: &Chunk, range: Range<usize>) {
        let Sorted { ranks, rows } = sorted;
        let last = RowMark::of_row(format, ranks[range.end - 1], rows, range.end - 1, format.stored_order().len());
        let last = last.without_wide_values();
        let page = Page::new(ranks, stored, range.clone(), last);
        match page.pages_needed() {
            1 => self.push_page(Arc::new(page)),
            pages => {
                drop(page);
                divide(range, pages).for_each(|part| self.push_range(format, sorted, stored, part));
            }
        }
    }

    /// Looks up the ascending `ranks`, without reading the disk. For each one that is present, calls `found` with its
    /// index in `ranks`, its page, and its rows in that page. A rank that spans several pages is reported once per
    /// page. The rows are `None` if the page is on disk, in which case only its filter has said that it has the rank.
    ///
    /// Nearly all of the cost is cache misses, so each kind of load has a loop of its own, in which they overlap.
    #[inline]
    pub(super) fn locate<'a>(
        &'a self,
        ranks: &[KeyRank],
        scratch: &mut [(u32, u32)],
        mut found: impl FnMut(usize, &'a Arc<Page>, Option<Range<usize>>),
    ) {
        let likely = self.filter_ranks(ranks, scratch);
        if likely.is_empty() {
            return;
        }
        // Taking a page's lock stops later loads from starting, so the pages are brought into the cache beforehand.
        black_box(likely.iter().fold(false, |sum, &(_, page)| sum ^ self.pages[page as usize].warm()));
        let mut by_page = Vec::with_capacity(likely.len().min(self.pages.len()));
        for likely in likely.chunk_by(|this, that| this.1 == that.1) {
            let page = likely[0].1 as usize;
            by_page.push((page, self.pages[page].body_if_in_memory(), likely.iter().map(|&(index, _)| index as usize)));
        }
        let in_memory = by_page.iter().filter_map(|(_, body, indices)| Some((&body.as_ref()?.index, indices.clone())));
        let probes = in_memory.flat_map(|(index, indices)| indices.map(move |at| (index, ranks[at])));
        black_box(probes.clone().fold(0, |sum, (index, rank)| sum ^ index.warm_block(rank)));
        black_box(probes.fold(0, |sum, (index, rank)| sum ^ index.warm(rank)));

        let mut report = |index: usize, page: &'a Arc<Page>, body: Option<&PageBody>| match body {
            Some(body) => {
                let rows = body.index.find(ranks[index]);
                if !rows.is_empty() {
                    found(index, page, Some(rows));
                }
            }
            // The inner pages of a key with very many rows are not read just to count them.
            None if page.filter.may_hold(ranks[index]) => {
                found(index, page, (page.filter.first == page.filter.last).then_some(0..page.len));
            }
            None => {}
        };
        for (first_page, body, indices) in by_page {
            let last_rank = self.outlines[first_page].0.last;
            for index in indices {
                report(index, &self.pages[first_page], body.as_deref());
                if ranks[index] == last_rank {
                    for page in self.pages[first_page + 1..].iter().take_while(|page| page.filter.first == last_rank) {
                        report(index, page, page.body_if_in_memory().as_deref());
                    }
                }
            }
        }
    }

    /// Calls `held` with the index of each of the ascending `ranks` that is here, and of a very few that are not. This
    /// reads only filters.
    pub(super) fn for_each_held(&self, ranks: &[KeyRank], mut held: impl FnMut(usize)) {
        for &(index, page) in self.filter_ranks(ranks, &mut vec![(0, 0); ranks.len()]) {
            if self.outlines[page as usize].0.may_hold(ranks[index as usize]) {
                held(index as usize);
            }
        }
    }

    /// Whether the run may hold `rank`. This reads only a filter.
    pub(super) fn may_hold(&self, rank: KeyRank) -> bool {
        let page = self.outlines.partition_point(|(filter, _)| filter.last < rank);
        self.outlines.get(page).is_some_and(|(filter, _)| filter.first <= rank && filter.may_hold(rank))
    }

    /// Returns, for each of the ascending `ranks` that passes the quick test of a page's filter, its index and the
    /// first page that could hold it. The page's index, or else its whole filter, must confirm each of them. `likely`
    /// is scratch space with room for every rank.
    fn filter_ranks<'a>(&self, ranks: &[KeyRank], likely: &'a mut [(u32, u32)]) -> &'a [(u32, u32)] {
        let mut page = 0;
        let mut index = 0;
        let mut len = 0;
        let mut has_fingerprints = false;
        while let Some(&next) = ranks.get(index) {
            // Skip the pages that end before the next rank, and then the ranks that come before that page.
            page = gallop(page..self.outlines.len(), |page| self.outlines[page].0.last < next);
            let Some((filter, _)) = self.outlines.get(page) else { break };
            index = gallop(index..ranks.len(), |index| ranks[index] < filter.first);
            has_fingerprints |= !filter.is_bitmap();
            for &rank in ranks[index..].iter().take_while(|&&rank| rank <= filter.last) {
                likely[len] = (index as u32, page as u32);
                len += usize::from(!filter.is_bitmap() || filter.may_hold(rank));
                index += 1;
            }
            page += 1;
        }
        if !has_fingerprints {
            return &likely[..len];
        }

        // Fingerprints take two dependent loads. Each has a short loop, in which it overlaps with those of other
        // probes.
        let mut windows = [FingerprintWindow::MATCHING; PROBES_AT_ONCE];
        let mut kept = 0;
        for start in (0..len).step_by(PROBES_AT_ONCE) {
            let probes = start..len.min(start + PROBES_AT_ONCE);
            for (window, &(index, page)) in windows.iter_mut().zip(&likely[probes.clone()]) {
                *window = self.outlines[page as usize].0.window(ranks[index as usize]);
            }
            for (window, at) in windows.iter().zip(probes) {
                likely[kept] = likely[at];
                kept += usize::from(window.matches());
            }
        }
        &likely[..kept]
    }

    /// Returns the first of `positions` at which `before` rejects the comparison of the row with `mark`. So
    /// `Ordering::is_lt` finds the first row that ties with the mark, and `Ordering::is_le` the first row after the
    /// ties.
    pub(super) fn seek(
        &self,
        format: &RunFormat,
        positions: Range<usize>,
        mark: &RowMark,
        before: fn(Ordering) -> bool,
    ) -> usize {
        if positions.is_empty() {
            return positions.start;
        }
        // Find the page from the last row of each, which is in memory unless it is wide.
        let is_passed = |page: usize| {
            let ranks = self.outlines[page].0.last.cmp(&mark.rank);
            if mark.values.is_empty() {
                return before(ranks);
            }
            before(ranks.then_with(|| mark.compare_mark(format, &self.last_mark(format, page))))
        };
        let may_hold = |page: usize| self.start_of(page) < positions.end;
        let index = gallop(self.page_of(positions.start)..self.pages.len(), |page| may_hold(page) && is_passed(page));
        let Some(page) = self.pages.get(index).filter(|_| may_hold(index)) else { return positions.end };
        let row = if mark.rank < page.filter.first {
            0
        } else {
            // The index narrows the search to one rank. Rows are compared only if the mark has values.
            let body = page.body();
            let rows = body.index.find(mark.rank);
            if mark.values.is_empty() {
                if before(Ordering::Equal) { rows.end } else { rows.start }
            } else {
                bisect(rows, |row| before(mark.compare_row(format, &body.rows, row)))
            }
        };
        (self.start_of(index) + row).clamp(positions.start, positions.end)
    }

    /// The mark of the last row of a page.
    fn last_mark(&self, format: &RunFormat, page: usize) -> Cow<'_, RowMark> {
        let last = &self.pages[page].last;
        if last.is_whole(format) { Cow::Borrowed(last) } else { self.mark_at(format, self.outlines[page].1 - 1) }
    }

    /// The mark of the row at `position`.
    pub(super) fn mark_at(&self, format: &RunFormat, position: usize) -> Cow<'_, RowMark> {
        let index = self.page_of(position);
        let page = &self.pages[index];
        let row = position - self.start_of(index);
        if row + 1 == page.len && page.last.is_whole(format) {
            return Cow::Borrowed(&page.last);
        }
        let body = page.body();
        Cow::Owned(RowMark::of_packed_row(format, body.index.rank_of(row), &body.rows, row))
    }

    /// The rank at `position`, or `None` at the end of the run.
    pub(super) fn rank_at(&self, position: usize) -> Option<KeyRank> {
        let index = self.page_of(position);
        let page = self.pages.get(index)?;
        let row = position - self.start_of(index);
        Some(if row == 0 { page.filter.first } else { page.body().index.rank_of(row) })
    }

    /// The span of ranks of the page that holds `position`.
    pub(super) fn ranks_around(&self, position: usize) -> RangeInclusive<KeyRank> {
        let (filter, _) = &self.outlines[self.page_of(position)];
        filter.first..=filter.last
    }

    /// Whether the span of some page overlaps `ranks`.
    pub(super) fn reaches_into(&self, ranks: &RangeInclusive<KeyRank>) -> bool {
        let page = self.outlines.partition_point(|(filter, _)| filter.last < *ranks.start());
        self.outlines.get(page).is_some_and(|(filter, _)| filter.first <= *ranks.end())
    }

    /// The position after the last row of the page that holds `position`.
    pub(super) fn page_end(&self, position: usize) -> usize {
        self.outlines[self.page_of(position)].1
    }

    /// Splits `positions` by page, giving each page with the range of its own rows.
    pub(super) fn extents(&self, positions: Range<usize>) -> impl Iterator<Item = (&Arc<Page>, Range<usize>)> {
        let Range { start, end } = positions;
        (self.page_of(start)..self.pages.len()).take_while(move |&page| self.start_of(page).max(start) < end).map(
            move |page| {
                let first = self.start_of(page);
                (&self.pages[page], start.max(first) - first..end.min(self.outlines[page].1) - first)
            },
        )
    }

    fn page_of(&self, position: usize) -> usize {
        self.outlines.partition_point(|&(_, end)| end <= position)
    }

    fn start_of(&self, page: usize) -> usize {
        page.checked_sub(1).map_or(0, |previous| self.outlines[previous].1)
    }
}

/// Divides `range` into this many `parts`, as evenly as possible.
fn divide(range: Range<usize>, parts: usize) -> impl Iterator<Item = Range<usize>> {
    let start_of = move |part: usize| range.start + range.len() * part / parts;
    (0..parts).map(move |part| start_of(part)..start_of(part + 1))
}

/// The row after a gap that takes up most of the span of `ranks`, or zero if there is no such gap.
///
/// New keys and expiring keys are far apart, and a page that held both would have all its ranks in a few index slots.
fn row_after_gap(ranks: &[KeyRank]) -> usize {
    const MIN_ROWS: usize = 256;
    let first = ranks[0];
    let last = ranks[ranks.len() - 1];
    let after = ranks.partition_point(|&rank| rank <= first.midpoint(last));
    let span = last.abs_diff(first);
    let is_wide = ranks.len() >= MIN_ROWS && span > 64 * ranks.len() as u64 && after < ranks.len();
    if is_wide && ranks[after].abs_diff(ranks[after - 1]) > span / 8 * 7 { after } else { 0 }
}
