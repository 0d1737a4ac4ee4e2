//! An immutable, sorted and consolidated list of rows.

pub(crate) mod builder;
pub(crate) mod cursor;
pub(crate) mod directory;
pub(crate) mod expiry;
pub(crate) mod extract;
pub(crate) mod index;
pub(crate) mod lane;
pub(crate) mod mark;
pub(crate) mod page;
pub(crate) mod pending;
pub(crate) mod search;
mod starts;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, prefetch};
use serde::{Deserialize, Serialize};

use crate::format::rank::KeyRank;
use crate::format::{Sorted, StateFormat};
use crate::memory::{Charge, MemoryBudget};
use crate::run::directory::Membership;
use crate::run::index::{Index, LOOKUPS_AT_ONCE, bisect, gallop};
use crate::run::mark::RowMark;
use crate::run::page::{PAGE_ROWS, Page, PageBody, PageExpiries};
use crate::size::StateSize;

/// One sorted part of an arrangement. Once built it never changes, so other threads may read it, and checkpoints save
/// it only once.
#[derive(Debug)]
pub struct Run {
    pages: Vec<Arc<Page>>,
    role: RunRole,
    /// Whether the run was made as a slab, and so will probably last until its rows expire.
    pub(crate) is_sealed: bool,
    /// These are copied from the pages so that a search stays in cache.
    outlines: Vec<PageOutline>,
    finder: RankFinder,
    /// The sum over the pages of their distinct ranks.
    keys: usize,
    size: StateSize,
    /// The [weight](deltaflow_model::weight) of all the rows.
    weight: usize,
    first_expiry: CommitTime,
    last_expiry: CommitTime,
    memory: Arc<MemoryBudget>,
}

/// What a run's rows are. It is saved with each of its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RunRole {
    /// Changes to the arrangement's rows.
    Plain,
    /// Rows whose keys have been [replaced with ids](crate::slab::coder).
    Coded,
    /// The keys that have consecutive ids, which they got when a `slab` was coded.
    Keys { first_id: KeyRank, slab: CommitTime },
    /// The keys of one block of a group's ids, in the [image](crate::stream) of a stream.
    GroupKeys,
}

/// The least and the greatest rank of a page, and the position after its last row.
#[derive(Clone, Copy, Debug)]
struct PageOutline {
    first: KeyRank,
    last: KeyRank,
    end: usize,
}

/// What tells, without reading the disk, whether a run has a rank.
#[derive(Debug)]
enum RankFinder {
    /// The index of each page, which the run keeps in memory.
    Indexes(Vec<Arc<Index>>, Charge),
    /// The directory in which the run is listed.
    Directory(Arc<Membership>),
    /// Nothing does, so a search reads the page. This is for a key table's images, which are seldom searched.
    Absent,
}

impl Run {
    /// Creates an empty run whose pages will be charged to `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self {
            pages: Vec::new(),
            role: RunRole::Plain,
            is_sealed: false,
            outlines: Vec::new(),
            finder: RankFinder::Indexes(Vec::new(), Charge::new(memory)),
            keys: 0,
            size: StateSize::default(),
            weight: 0,
            first_expiry: CommitTime::END,
            last_expiry: CommitTime::default(),
            memory: Arc::clone(memory),
        }
    }

    /// Appends a page whose rows sort after all the rows of the run. Its index is read from disk if no run has it in
    /// memory.
    pub fn push_page(&mut self, page: Arc<Page>) {
        if matches!(self.finder, RankFinder::Absent) {
            return self.push_unindexed(page);
        }
        let index = page.index();
        self.push_indexed(page, index);
    }

    /// Does what [`push_page`](Self::push_page) does, given the page's index.
    pub(crate) fn push_indexed(&mut self, page: Arc<Page>, index: Arc<Index>) {
        self.push_unindexed(page);
        let RankFinder::Indexes(indexes, charge) = &mut self.finder else { panic!("a listed run is complete") };
        charge.set(charge.bytes() + index.heap_bytes());
        indexes.push(index);
    }

    fn push_unindexed(&mut self, page: Arc<Page>) {
        page.settle(&self.memory);
        self.role = page.role;
        let Page { len: rows, retractions, replacements, .. } = *page;
        let bytes = page.pinned_bytes() + page.body_bytes();
        self.size += StateSize { rows, retractions, replacements, bytes, key_table_bytes: 0 };
        self.weight += page.weight();
        self.first_expiry = self.first_expiry.min(page.expiries.first);
        self.last_expiry = self.last_expiry.max(page.expiries.last);
        self.keys += page.keys;
        self.outlines.push(PageOutline { first: page.first_rank, last: page.last.rank, end: self.size.rows });
        self.pages.push(page);
    }

    /// Creates a run of `pages`, all of whose ranks are in the directory of which it is a `member`.
    pub fn listed(memory: &Arc<MemoryBudget>, pages: Vec<Arc<Page>>, member: Arc<Membership>) -> Self {
        let mut run = Self { finder: RankFinder::Directory(member), ..Self::new(memory) };
        pages.into_iter().for_each(|page| run.push_unindexed(page));
        run
    }

    /// Creates a run of `pages` that keeps nothing in memory for each key, and so is slow to search once they are cold.
    pub(crate) fn unindexed(memory: &Arc<MemoryBudget>, pages: Vec<Arc<Page>>) -> Self {
        let mut run = Self { finder: RankFinder::Absent, ..Self::new(memory) };
        pages.into_iter().for_each(|page| run.push_unindexed(page));
        run
    }

    /// Creates an empty run for the keys of a group. Most such runs are saved once, and last as long as slabs do.
    pub(crate) fn of_group_keys(memory: &Arc<MemoryBudget>) -> Self {
        Self { role: RunRole::GroupKeys, is_sealed: true, ..Self::unindexed(memory, Vec::new()) }
    }

    /// Whether the run keeps its pages' indexes in memory.
    #[inline]
    pub(crate) fn has_indexes(&self) -> bool {
        matches!(self.finder, RankFinder::Indexes(..))
    }

    /// The same rows as a `member` of a directory that has all their ranks, so that their indexes may leave memory.
    pub(crate) fn listed_as(&self, member: &Arc<Membership>) -> Self {
        Self {
            pages: self.pages.clone(),
            outlines: self.outlines.clone(),
            finder: RankFinder::Directory(Arc::clone(member)),
            memory: Arc::clone(&self.memory),
            ..*self
        }
    }

    #[inline]
    pub(crate) fn role(&self) -> RunRole {
        self.role
    }

    /// The ids of the run's rows, if it is a run of keys.
    pub(crate) fn ids(&self) -> Option<Range<KeyRank>> {
        if let RunRole::Keys { first_id, .. } = self.role {
            Some(first_id..first_id + self.len() as KeyRank)
        } else {
            None
        }
    }

    /// The run's membership of a directory, if it is listed.
    #[inline]
    pub fn membership(&self) -> Option<&Arc<Membership>> {
        if let RankFinder::Directory(member) = &self.finder { Some(member) } else { None }
    }

    /// The index of a page, if the run keeps it.
    #[inline]
    pub(crate) fn pinned_index(&self, page: usize) -> Option<&Arc<Index>> {
        if let RankFinder::Indexes(indexes, _) = &self.finder { Some(&indexes[page]) } else { None }
    }

    /// The memory of the indexes that the run keeps, which is none once it is listed.
    pub(crate) fn index_bytes(&self) -> usize {
        if let RankFinder::Indexes(_, charge) = &self.finder { charge.bytes() } else { 0 }
    }

    /// The number of distinct ranks. A rank that spans several pages counts once for each.
    pub(crate) fn keys(&self) -> usize {
        self.keys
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
    pub(crate) fn spilled_bytes(&self) -> usize {
        const SAMPLES: usize = 16;
        let sample = self.pages.iter().step_by(self.pages.len().div_ceil(SAMPLES).max(1));
        let all: usize = sample.clone().map(|page| page.pinned_bytes() + page.body_bytes()).sum();
        let spilled: usize = sample.filter(|page| !page.is_in_memory()).map(|page| page.body_bytes()).sum();
        (self.size.bytes as f64 * spilled as f64 / all as f64) as usize
    }

    pub(crate) fn len(&self) -> usize {
        self.size.rows
    }

    pub(crate) fn size(&self) -> StateSize {
        self.size
    }

    pub(crate) fn memory(&self) -> &Arc<MemoryBudget> {
        &self.memory
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// When the first of the run's rows expires, or [`CommitTime::END`] if none does.
    pub(crate) fn first_expiry(&self) -> CommitTime {
        self.first_expiry
    }

    /// When the last of the run's rows expires.
    pub(crate) fn last_expiry(&self) -> CommitTime {
        self.last_expiry
    }

    /// Whether any page weighs more than its number of rows.
    pub(crate) fn has_wide_rows(&self) -> bool {
        self.weight > self.size.rows
    }

    /// Estimates the weight of the rows at `positions`.
    pub(crate) fn weight_of(&self, positions: Range<usize>) -> usize {
        if !self.has_wide_rows() {
            return positions.len();
        }
        self.extents(positions).map(|(page, rows)| page.weight_of(rows.len())).sum()
    }

    /// The position that ends a range of about this `weight` from `start`. The range has at least one row, and may
    /// extend past the end of the run.
    pub(crate) fn reach(&self, start: usize, mut weight: usize) -> usize {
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
    pub(crate) fn push_rows(&mut self, format: &StateFormat, sorted: &Sorted) {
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
    fn push_range(&mut self, format: &StateFormat, sorted: &Sorted, stored: &Chunk, range: Range<usize>) {
        let Sorted { ranks, rows } = sorted;
        let last = RowMark::of_row(format, ranks[range.end - 1], rows, range.end - 1, format.stored_order().len());
        let last = last.without_wide_values();
        let expiries = PageExpiries::of(format.expiry, rows, range.clone());
        let page = Page::new(ranks, stored, range.clone(), last, expiries, self.role);
        match page.pages_needed() {
            1 => self.push_page(Arc::new(page)),
            pages => {
                drop(page);
                divide(range, pages).for_each(|part| self.push_range(format, sorted, stored, part));
            }
        }
    }

    /// For a run that is not listed, returns each of the ascending `ranks` that passes the quick test of an index, as
    /// its position in `ranks` and the first page that could hold it. `likely` has room for every rank.
    pub(crate) fn likely_pages<'a>(&self, ranks: &[KeyRank], likely: &'a mut [(u32, u32)]) -> &'a mut [(u32, u32)] {
        // Divide the ranks among the pages.
        let mut spans = Vec::with_capacity(ranks.len().min(self.pages.len()));
        let mut page = 0;
        let mut end = 0;
        while let Some(&next) = ranks.get(end) {
            // Skip the pages that end before the next rank, and then the ranks that come before that page.
            page = gallop(page..self.outlines.len(), |page| self.outlines[page].last < next);
            let Some(&PageOutline { first, last, .. }) = self.outlines.get(page) else { break };
            let start = gallop(end..ranks.len(), |at| ranks[at] < first);
            end = start + ranks[start..].iter().take_while(|&&rank| rank <= last).count();
            if start < end {
                let index = &**self.pinned_index(page).expect("the run is not listed");
                prefetch(index);
                spans.push((page as u32, index, start..end));
            }
            page += 1;
        }

        // The loop is short, and no branch depends on the test, so its cache misses overlap without prefetching.
        let mut len = 0;
        for (page, index, positions) in spans {
            for (at, &rank) in positions.clone().zip(&ranks[positions]) {
                likely[len] = (at as u32, page);
                len += usize::from(index.may_hold(rank));
            }
        }
        &mut likely[..len]
    }

    /// Pairs some ascending `positions` in `ranks` with the first page that could hold each, and leaves out those that
    /// no page could. `likely` has room for every rank.
    pub(crate) fn pages_of<'a>(
        &self,
        ranks: &[KeyRank],
        positions: impl Iterator<Item = u32>,
        likely: &'a mut [(u32, u32)],
    ) -> &'a [(u32, u32)] {
        let mut page = 0;
        let mut len = 0;
        for at in positions {
            let rank = ranks[at as usize];
            page = gallop(page..self.outlines.len(), |page| self.outlines[page].last < rank);
            likely[len] = (at, page as u32);
            len += usize::from(self.outlines.get(page).is_some_and(|outline| outline.first <= rank));
        }
        &likely[..len]
    }

    /// Finds the rows of the `likely` pairs of a position in `ranks` and a page, and reports them as
    /// [`RunSearch::in_run`](crate::run::search::RunSearch::in_run) describes.
    #[inline]
    pub(crate) fn locate<'a>(
        &'a self,
        ranks: &[KeyRank],
        likely: &[(u32, u32)],
        mut found: impl FnMut(usize, &'a Arc<Page>, Option<Range<usize>>),
    ) {
        likely.chunks(LOOKUPS_AT_ONCE).for_each(|likely| self.locate_some(ranks, likely, &mut found));
    }

    /// Nearly all of the cost is cache misses, so each link from a page to its index's entry is prefetched in a loop of
    /// its own.
    #[inline]
    fn locate_some<'a>(
        &'a self,
        ranks: &[KeyRank],
        likely: &[(u32, u32)],
        found: &mut impl FnMut(usize, &'a Arc<Page>, Option<Range<usize>>),
    ) {
        let by_page = likely.chunk_by(|this, that| this.1 == that.1);
        let pages = by_page.clone().map(|likely| &self.pages[likely[0].1 as usize]);
        let mut bodies = Vec::new();
        if !self.has_indexes() {
            pages.clone().for_each(|page| prefetch(&**page));
            pages.clone().for_each(|page| page.prefetch_body());
            bodies.extend(pages.map(|page| page.body_if_in_memory().inspect(|body| prefetch(&*body.index))));
        }
        let by_page = by_page.enumerate().map(|(at, likely)| {
            (self.index_in_memory(likely[0].1 as usize, bodies.get(at).and_then(Option::as_ref)), likely)
        });
        let by_page = Vec::from_iter(by_page);
        let in_memory = by_page.iter().filter_map(|&(index, likely)| Some((index?, likely)));
        if !self.has_indexes() {
            for (index, likely) in in_memory.clone() {
                likely.iter().for_each(|&(at, _)| index.prefetch_block(ranks[at as usize]));
            }
        }
        for (index, likely) in in_memory {
            likely.iter().for_each(|&(at, _)| index.prefetch_entry(ranks[at as usize]));
        }

        let mut report = |at: usize, page: usize, index: Option<&Index>| match index {
            Some(index) => {
                let rows = index.find(ranks[at]);
                if !rows.is_empty() {
                    found(at, &self.pages[page], Some(rows));
                }
            }
            // The inner pages of a key with very many rows are not read just to count them.
            None => {
                let PageOutline { first, last, .. } = self.outlines[page];
                found(at, &self.pages[page], (first == last).then(|| 0..self.pages[page].len));
            }
        };
        for (index, likely) in by_page {
            let first_page = likely[0].1 as usize;
            let last_rank = self.outlines[first_page].last;
            for at in likely.iter().map(|&(at, _)| at as usize) {
                report(at, first_page, index);
                if ranks[at] == last_rank {
                    let later_pages = first_page + 1..self.pages.len();
                    for page in later_pages.take_while(|&page| self.outlines[page].first == last_rank) {
                        report(at, page, self.index_in_memory(page, self.pages[page].body_if_in_memory().as_ref()));
                    }
                }
            }
        }
    }

    /// Whether the run may hold `rank`. This does not read the disk.
    pub(crate) fn may_hold(&self, rank: KeyRank) -> bool {
        let page = self.outlines.partition_point(|outline| outline.last < rank);
        self.outlines.get(page).is_some_and(|outline| outline.first <= rank)
            && match &self.finder {
                RankFinder::Indexes(indexes, _) => !indexes[page].find(rank).is_empty(),
                RankFinder::Absent => true,
                RankFinder::Directory(member) => {
                    let mut is_listed = false;
                    member.directory.probe(&[rank], |_, tag| is_listed |= tag == member.tag());
                    is_listed
                }
            }
    }

    /// The index of a page, from the run or else from the page's `body`, if that is in memory.
    #[inline]
    fn index_in_memory<'a>(&'a self, page: usize, body: Option<&'a Arc<PageBody>>) -> Option<&'a Index> {
        self.pinned_index(page).or(body.map(|body| &body.index)).map(|index| &**index)
    }

    /// Returns the first of `positions` at which `before` rejects the comparison of the row with `mark`. So
    /// `Ordering::is_lt` finds the first row that ties with the mark, and `Ordering::is_le` the first row after the
    /// ties.
    pub(crate) fn seek(
        &self,
        format: &StateFormat,
        positions: Range<usize>,
        mark: &RowMark,
        before: fn(Ordering) -> bool,
    ) -> usize {
        if positions.is_empty() {
            return positions.start;
        }
        // Find the page from the last row of each, which is in memory unless it is wide.
        let is_passed = |page: usize| {
            let ranks = self.outlines[page].last.cmp(&mark.rank);
            if mark.values.is_empty() {
                return before(ranks);
            }
            before(ranks.then_with(|| mark.compare_mark(format, &self.last_mark(format, page))))
        };
        let may_hold = |page: usize| self.start_of(page) < positions.end;
        let index = gallop(self.page_of(positions.start)..self.pages.len(), |page| may_hold(page) && is_passed(page));
        let Some(page) = self.pages.get(index).filter(|_| may_hold(index)) else { return positions.end };
        let row = if mark.rank < page.first_rank {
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
    fn last_mark(&self, format: &StateFormat, page: usize) -> Cow<'_, RowMark> {
        let last = &self.pages[page].last;
        if last.is_whole(format) { Cow::Borrowed(last) } else { self.mark_at(format, self.outlines[page].end - 1) }
    }

    /// The mark of the row at `position`.
    pub(crate) fn mark_at(&self, format: &StateFormat, position: usize) -> Cow<'_, RowMark> {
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
    pub(crate) fn rank_at(&self, position: usize) -> Option<KeyRank> {
        let index = self.page_of(position);
        let page = self.pages.get(index)?;
        let row = position - self.start_of(index);
        Some(if row == 0 { page.first_rank } else { page.body().index.rank_of(row) })
    }

    /// The span of ranks of the page that holds `position`.
    pub(crate) fn ranks_around(&self, position: usize) -> RangeInclusive<KeyRank> {
        let PageOutline { first, last, .. } = self.outlines[self.page_of(position)];
        first..=last
    }

    /// Whether the span of some page overlaps `ranks`.
    pub(crate) fn reaches_into(&self, ranks: &RangeInclusive<KeyRank>) -> bool {
        let page = self.outlines.partition_point(|outline| outline.last < *ranks.start());
        self.outlines.get(page).is_some_and(|outline| outline.first <= *ranks.end())
    }

    /// The position after the last row of the page that holds `position`.
    pub(crate) fn page_end(&self, position: usize) -> usize {
        self.outlines[self.page_of(position)].end
    }

    /// Splits `positions` by page, giving each page with the range of its own rows.
    pub(crate) fn extents(&self, positions: Range<usize>) -> impl Iterator<Item = (&Arc<Page>, Range<usize>)> {
        let Range { start, end } = positions;
        (self.page_of(start)..self.pages.len()).take_while(move |&page| self.start_of(page).max(start) < end).map(
            move |page| {
                let first = self.start_of(page);
                (&self.pages[page], start.max(first) - first..end.min(self.outlines[page].end) - first)
            },
        )
    }

    fn page_of(&self, position: usize) -> usize {
        self.outlines.partition_point(|outline| outline.end <= position)
    }

    fn start_of(&self, page: usize) -> usize {
        page.checked_sub(1).map_or(0, |previous| self.outlines[previous].end)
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
