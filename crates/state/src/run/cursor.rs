//! Reads a range of several runs in step, one piece at a time. Scans and merges are both built on this.
//!
//! The cursor never compares runs row by row. It chooses a *horizon*, and takes from every run the rows up to the
//! horizon, which costs one search per run. For example, with three runs and room for two rows from each:
//!
//! ```text
//! run A:  1  4 | 7  9      its limit is 4
//! run B:  2  3 | 5         its limit is 3, the least, so the horizon is 3
//! run C:  3  8 | 9         its limit is 8
//! ```
//!
//! The piece is `1` from A, `2 3` from B and `3` from C. Both updates to row 3 are in it, so they can be consolidated,
//! and every row that remains sorts after it.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Unpacker};
use itertools::Itertools;

use crate::PIECE_WEIGHT;
use crate::format::rank::KeyRank;
use crate::format::{Sorted, StateFormat, StateKind, with_words};
use crate::memory::OpenRead;
use crate::run::Run;
use crate::run::mark::RowMark;
use crate::run::page::{PAGE_ROWS, Page};

/// How many pieces ahead the disk is asked to prefetch.
const PIECES_AHEAD: usize = 3;
/// However many cursors are being read, a run may give this weight to a piece. Less would not pay for the search.
const MIN_WEIGHT_PER_RUN: usize = 32;
/// The weight of a piece for which a page of every run must be read from the disk. It is 8 MiB of wide rows.
const MAX_UNCACHED_WEIGHT: usize = 4 * PIECE_WEIGHT;

/// Yields pieces that follow each other in the runs' sort order. The rows within one piece are in no particular order.
///
/// All the updates to a row fall in the same piece, and retractions have been applied there.
pub struct MergeCursor {
    format: Arc<StateFormat>,
    cursors: Vec<RunCursor>,
    /// The rows that expire before this time are left out.
    expired_before: CommitTime,
    /// This is `None` until the cursor is read as an iterator.
    read: Option<OpenRead>,
}

/// The position in one run. The rows at `start..passed` belong to the next piece, and those at `passed..end` remain.
struct RunCursor {
    run: Arc<Run>,
    start: usize,
    passed: usize,
    end: usize,
}

impl MergeCursor {
    /// Creates a cursor over `runs`, oldest first, that reads the given `positions` of each.
    pub(crate) fn new(
        format: &Arc<StateFormat>,
        runs: &[Arc<Run>],
        mut positions: impl FnMut(&Run) -> Range<usize>,
    ) -> Self {
        let cursor = |run: &Arc<Run>| {
            let Range { start, end } = positions(run);
            (start < end).then(|| RunCursor { run: Arc::clone(run), start, passed: start, end })
        };
        let cursors = runs.iter().filter_map(cursor).collect();
        Self { format: Arc::clone(format), cursors, expired_before: CommitTime::default(), read: None }
    }

    /// Makes the cursor leave out the rows that expire before `time`.
    pub(crate) fn without_expired(mut self, time: CommitTime) -> Self {
        self.expired_before = time;
        self.begin_piece();
        self
    }

    /// Returns the next piece, to which each run contributes rows of at most about this `weight`. A piece is empty if
    /// its rows all cancel. `None` means that no rows remain.
    pub fn next_piece(&mut self, weight: usize) -> Option<Chunk> {
        let boundaries = self.boundaries(|cursor| cursor.run.reach(cursor.passed, weight))?;
        Some(self.piece_before(boundaries))
    }

    /// Yields the same rows as the cursor itself, in any order. Only ordered state keeps all the copies of a row in one
    /// piece, since their places depend on each other.
    ///
    /// A merge comes back to a page of every run for each piece. While the disk is full, memory is left to the pages that
    /// cannot be written, so each of those visits reads the disk.
    pub(crate) fn with_few_reads(mut self) -> impl Iterator<Item = Chunk> {
        std::iter::from_fn(move || {
            if self.cursors.first()?.run.memory().is_disk_refusing() { self.next_with_few_reads() } else { self.next() }
        })
    }

    /// Takes a piece of one run, unless a row's updates must meet. Then it takes the same fraction of each, as much as may be held.
    fn next_with_few_reads(&mut self) -> Option<Chunk> {
        let weight = self.fair_weight()?.min(MAX_UNCACHED_WEIGHT);
        if self.format.kind != StateKind::Ordered && self.cursors.iter().all(|it| it.run.size().undone_rows() == 0) {
            let cursor = self.cursors.iter_mut().find(|cursor| cursor.passed < cursor.end)?;
            cursor.passed = cursor.run.reach(cursor.passed, weight.min(PIECE_WEIGHT)).min(cursor.end);
            return Some(self.take_passed().1);
        }
        let usual_weight = self.weight_per_run()?;
        let whole_weight: usize = self.cursors.iter().map(|cursor| cursor.run.weight()).sum();
        let pieces = whole_weight.div_ceil(weight);
        let boundaries =
            self.boundaries(|it| it.run.reach(it.passed, it.run.weight().div_ceil(pieces).max(usual_weight)))?;
        Some(self.piece_before(boundaries))
    }

    /// This cursor's share of the memory for pieces, or `None` if it has no run.
    fn fair_weight(&mut self) -> Option<usize> {
        let memory = self.cursors.first()?.run.memory();
        Some(self.read.get_or_insert_with(|| OpenRead::new(memory)).fair_weight())
    }

    /// What each run usually gives to a piece, or `None` if there is no run.
    fn weight_per_run(&mut self) -> Option<usize> {
        let fair_weight = self.fair_weight()?;
        // Runs seldom all overlap, so a piece is mostly far less than the sum of their limits. Narrow rows also take
        // less than their weight allows for. Wide rows take all of it, so each such run counts in full.
        let wide_runs = self.cursors.iter().filter(|cursor| cursor.run.has_wide_rows()).count();
        let overlapping_runs = self.cursors.len().isqrt().max(wide_runs);
        Some((fair_weight / overlapping_runs).clamp(MIN_WEIGHT_PER_RUN, PIECE_WEIGHT / 2))
    }

    /// Takes the rows before these `boundaries`, and applies the retractions among them.
    fn piece_before(&mut self, boundaries: Vec<usize>) -> Chunk {
        self.pass(boundaries);
        let (ranks, piece) = self.take_passed();
        let has = |sign: i64| piece.diffs().iter().any(|diff| diff.signum() == sign);
        if self.format.is_unique() && (has(0) || has(-1)) {
            // A key's diffs add up to its number of rows, unless the first of them has expired and so is missing.
            let latest = self.format.merge(&piece, &ranks).rows;
            let existing = latest.filter(|row| latest.diffs()[row] >= 0);
            existing.with_diffs(vec![1; existing.len()])
        } else if has(-1) && has(1) {
            piece.consolidate()
        } else {
            piece
        }
    }

    /// Advances until the next piece has about this `weight`, or until it reaches a whole page that no other run
    /// overlaps. Such a page is returned and is part of no piece, so a merge can reuse it without unpacking it.
    pub(crate) fn pass_until_page(&mut self, weight: usize) -> Option<Arc<Page>> {
        let is_little = |size: fn(&RunCursor) -> usize| self.cursors.iter().map(size).sum::<usize>() < PAGE_ROWS / 2;
        // A small remainder becomes one piece. Rows are counted before they are weighed, since weighing visits each
        // page.
        if is_little(|cursor| cursor.end - cursor.start)
            && is_little(|cursor| cursor.run.weight_of(cursor.start..cursor.end))
        {
            self.cursors.iter_mut().for_each(|cursor| cursor.passed = cursor.end);
        }
        while self.passed_weight() < weight {
            // Step to the end of whichever run's current page ends first.
            let boundaries = self.boundaries(|cursor| cursor.run.page_end(cursor.passed))?;
            let lone_page = self.lone_page(&boundaries);
            // The rows passed so far sort before the page, so the caller must take them first.
            if lone_page.is_some() && self.passed_rows() > 0 {
                break;
            }
            self.pass(boundaries);
            if lone_page.is_some() {
                self.begin_piece();
                return lone_page;
            }
        }
        None
    }

    /// The next rows of a cursor over one run and their ranks, just as they lie in it, up to about this `weight`.
    pub(crate) fn take_from_one_run(&mut self, weight: usize) -> (Vec<KeyRank>, Chunk) {
        let [cursor] = &mut self.cursors[..] else { panic!("the cursor is over one run") };
        cursor.passed = cursor.run.reach(cursor.passed, weight).min(cursor.end);
        self.take_passed()
    }

    /// Takes the rows that have been passed, with their ranks. They are concatenated run by run, and not consolidated.
    pub(crate) fn take_passed(&mut self) -> (Vec<KeyRank>, Chunk) {
        if self.passed_weight() >= PAGE_ROWS {
            self.read_ahead();
        }
        let mut ranks = Vec::with_capacity(self.passed_rows());
        let mut unpacker = Unpacker::new(self.format.layouts.iter().copied().enumerate(), self.passed_rows());
        let mut has_expired_rows = false;
        for cursor in &self.cursors {
            for (page, rows) in self.unexpired_extents(cursor, cursor.passed) {
                has_expired_rows |= page.expiries.first < self.expired_before;
                let body = page.body();
                body.index.unpack(rows.clone(), &mut ranks);
                unpacker.push(&body.rows, rows);
            }
        }
        // Pages do not store a key that is its own rank, so it is restored from the ranks.
        let rows = match (unpacker.finish(), self.format.word_key()) {
            (rows, Some(key)) => with_words(&rows, key, ranks.clone()),
            (rows, None) => rows,
        };
        self.begin_piece();
        let piece = Sorted { ranks, rows };
        let unexpired = has_expired_rows.then(|| self.format.without_expired(&piece, self.expired_before));
        let Sorted { ranks, rows } = unexpired.flatten().unwrap_or(piece);
        (ranks, rows)
    }

    /// Makes the next piece begin after the rows that have been passed, and after any expired pages that follow them.
    fn begin_piece(&mut self) {
        for cursor in &mut self.cursors {
            cursor.passed = cursor.run.skip_expired_pages(cursor.passed..cursor.end, self.expired_before);
            cursor.start = cursor.passed;
        }
    }

    /// The rows of `cursor` from the start of the next piece to `end`, by page, without the pages that have expired.
    fn unexpired_extents<'a>(
        &self,
        cursor: &'a RunCursor,
        end: usize,
    ) -> impl Iterator<Item = (&'a Arc<Page>, Range<usize>)> {
        cursor.run.extents(cursor.start..end).filter(|(page, _)| page.expiries.last >= self.expired_before)
    }

    /// Starts disk reads for the pages that the next few pieces are likely to need.
    fn read_ahead(&self) {
        for cursor in &self.cursors {
            let end = cursor.end.min(cursor.passed + PIECES_AHEAD * (cursor.passed - cursor.start));
            self.unexpired_extents(cursor, end).for_each(|(page, _)| page.start_reading());
        }
    }

    /// How many updates are left to read, including those that cancel.
    pub fn updates_left(&self) -> usize {
        self.cursors.iter().map(|cursor| cursor.end - cursor.start).sum()
    }

    /// Whether every row has been taken.
    pub(crate) fn is_done(&self) -> bool {
        self.cursors.iter().all(|cursor| cursor.start == cursor.end)
    }

    /// Returns a boundary in each run, no later than its `limit`, such that all rows before the boundaries sort before
    /// all rows after them. Returns `None` if no rows remain.
    fn boundaries(&self, limit: impl Fn(&RunCursor) -> usize) -> Option<Vec<usize>> {
        self.cursors.iter().find(|cursor| cursor.passed < cursor.end)?;
        let limit =
            |cursor: &RunCursor| if cursor.passed < cursor.end { limit(cursor).min(cursor.end) } else { cursor.end };
        // Only a run that has rows beyond its limit constrains the others. The horizon is the least of the last rows
        // that such runs offer. A run that offers a very wide row counts as one too, or the piece would have the last row
        // of every run.
        let stops_early = |cursor: &&RunCursor| {
            limit(cursor) < cursor.end || cursor.run.weight_of(cursor.passed..cursor.end) > PIECE_WEIGHT
        };
        let stopping_early = self.cursors.iter().filter(stops_early);
        let lasts = stopping_early.map(|cursor| cursor.run.mark_at(&self.format, limit(cursor) - 1));
        let horizon: Option<Cow<'_, RowMark>> = lasts.min_by(|this, that| that.compare_mark(&self.format, this));
        // Every run contributes its rows up to and including the horizon.
        let boundary = |cursor: &RunCursor| match &horizon {
            Some(horizon) => cursor.run.seek(&self.format, cursor.passed..limit(cursor), horizon, Ordering::is_le),
            None => cursor.end,
        };
        Some(self.cursors.iter().map(boundary).collect())
    }

    /// Returns the page that advancing to `boundaries` would pass, if nothing else would be passed, and the page is at
    /// least half full and has no expired row.
    fn lone_page(&self, boundaries: &[usize]) -> Option<Arc<Page>> {
        let (cursor, &boundary) = self
            .cursors
            .iter()
            .zip(boundaries)
            .filter(|&(cursor, &boundary)| boundary > cursor.passed)
            .exactly_one()
            .ok()?;
        let (page, rows) = cursor.run.extents(cursor.passed..boundary).next()?;
        let is_whole = rows.len() == page.len && page.expiries.first >= self.expired_before;
        (is_whole && page.weight() >= PAGE_ROWS / 2).then(|| Arc::clone(page))
    }

    fn pass(&mut self, boundaries: Vec<usize>) {
        debug_assert!(
            self.cursors.iter().zip(&boundaries).all(|(cursor, at)| (cursor.passed..=cursor.end).contains(at)),
            "a boundary lies among the remaining rows of its run"
        );
        self.cursors.iter_mut().zip(boundaries).for_each(|(cursor, boundary)| cursor.passed = boundary);
    }

    fn passed_weight(&self) -> usize {
        self.cursors.iter().map(|cursor| cursor.run.weight_of(cursor.start..cursor.passed)).sum()
    }

    fn passed_rows(&self) -> usize {
        self.cursors.iter().map(|cursor| cursor.passed - cursor.start).sum()
    }
}

impl Iterator for MergeCursor {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let weight = self.weight_per_run()?;
        self.next_piece(weight)
    }
}
