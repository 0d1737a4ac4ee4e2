//! Reads a stretch of several runs in step, a piece at a time.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::{Chunk, Unpacker};
use itertools::Itertools;

use super::format::{RunFormat, with_words};
use super::mark::RowMark;
use super::page::{PAGE_ROWS, Page};
use super::rank::KeyRank;
use super::run::Run;
use crate::PIECE_WEIGHT;

const PIECES_AHEAD: usize = 3;

/// Yields pieces that follow each other in the runs' order, though the rows within one are in no order.
///
/// All the updates to a row fall in one piece, where retractions have been applied.
pub(crate) struct MergeCursor {
    format: Arc<RunFormat>,
    cursors: Vec<RunCursor>,
}

/// One run's positions. Those from `start` to `passed` are in the next piece, and those from there to `end` remain.
struct RunCursor {
    run: Arc<Run>,
    start: usize,
    passed: usize,
    end: usize,
}

impl MergeCursor {
    pub(super) fn new(format: &Arc<RunFormat>, runs: &[Arc<Run>], positions: impl Fn(&Run) -> Range<usize>) -> Self {
        let cursor = |run: &Arc<Run>| {
            let Range { start, end } = positions(run);
            (start < end).then(|| RunCursor { run: Arc::clone(run), start, passed: start, end })
        };
        Self { format: Arc::clone(format), cursors: runs.iter().filter_map(cursor).collect() }
    }

    /// The next piece, for which each run gives rows of about this `weight` at most. It may be empty, if they all cancel.
    pub(crate) fn next_piece(&mut self, weight: usize) -> Option<Chunk> {
        let boundaries = self.boundaries(|cursor| cursor.run.reach(cursor.passed, weight))?;
        self.pass(boundaries);
        let (ranks, piece) = self.take_passed();
        let has = |sign: i64| piece.diffs().iter().any(|diff| diff.signum() == sign);
        Some(if self.format.is_unique && (has(0) || has(-1)) {
            // Once every run has had its say, a key's diff is its number of rows.
            self.format.merge(&piece, &ranks).rows
        } else if has(-1) && has(1) {
            piece.consolidate()
        } else {
            piece
        })
    }

    /// Passes rows until the next piece has about this `weight`, or until what comes next is a whole page that no other run's
    /// rows fall within. Such a page is returned, and is in no piece.
    pub(super) fn pass_until_page(&mut self, weight: usize) -> Option<Arc<Page>> {
        let is_little = |size: fn(&RunCursor) -> usize| self.cursors.iter().map(size).sum::<usize>() < PAGE_ROWS / 2;
        // Rows are counted first, since weighing them takes a look at each page.
        if is_little(|cursor| cursor.end - cursor.start)
            && is_little(|cursor| cursor.run.weight_of(cursor.start..cursor.end))
        {
            self.cursors.iter_mut().for_each(|cursor| cursor.passed = cursor.end);
        }
        while self.passed_weight() < weight {
            let boundaries = self.boundaries(|cursor| cursor.run.page_end(cursor.passed))?;
            let lone_page = self.lone_page(&boundaries);
            if lone_page.is_some() && self.passed_rows() > 0 {
                break;
            }
            self.pass(boundaries);
            if lone_page.is_some() {
                self.cursors.iter_mut().for_each(|cursor| cursor.start = cursor.passed);
                return lone_page;
            }
        }
        None
    }

    /// The rows that have been passed and their ranks, just as they lie in the runs.
    pub(super) fn take_passed(&mut self) -> (Vec<KeyRank>, Chunk) {
        if self.passed_weight() >= PAGE_ROWS {
            self.read_ahead();
        }
        let mut ranks = Vec::with_capacity(self.passed_rows());
        let mut unpacker = Unpacker::new(self.format.layouts.iter().copied().enumerate(), self.passed_rows());
        for cursor in &mut self.cursors {
            for (page, rows) in cursor.run.extents(std::mem::replace(&mut cursor.start, cursor.passed)..cursor.passed) {
                page.index.unpack(rows.clone(), &mut ranks);
                unpacker.push(&page.rows(), rows);
            }
        }
        let rows = match (unpacker.finish(), self.format.word_key()) {
            (rows, Some(key)) => with_words(&rows, key, ranks.clone()),
            (rows, None) => rows,
        };
        (ranks, rows)
    }

    /// Has the disk start on what each run is likely to give to the next few pieces.
    fn read_ahead(&self) {
        for cursor in &self.cursors {
            let end = cursor.end.min(cursor.passed + PIECES_AHEAD * (cursor.passed - cursor.start));
            cursor.run.extents(cursor.start..end).for_each(|(page, _)| page.prefetch());
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.cursors.iter().all(|cursor| cursor.start == cursor.end)
    }

    /// For each lane, a position no later than its `limit`, such that the rows before these come before all those
    /// after. `None` if no rows remain.
    fn boundaries(&self, limit: impl Fn(&RunCursor) -> usize) -> Option<Vec<usize>> {
        self.cursors.iter().find(|cursor| cursor.passed < cursor.end)?;
        let limit =
            |cursor: &RunCursor| if cursor.passed < cursor.end { limit(cursor).min(cursor.end) } else { cursor.end };
        let stopping_early = self.cursors.iter().filter(|cursor| limit(cursor) < cursor.end);
        let lasts = stopping_early.map(|cursor| cursor.run.mark_at(&self.format, limit(cursor) - 1));
        let horizon: Option<Cow<'_, RowMark>> = lasts.min_by(|this, that| that.compare_mark(&self.format, this));
        let boundary = |cursor: &RunCursor| match &horizon {
            Some(horizon) => cursor.run.seek(&self.format, cursor.passed..limit(cursor), horizon, Ordering::is_le),
            None => cursor.end,
        };
        Some(self.cursors.iter().map(boundary).collect())
    }

    /// The page that `boundaries` would pass, if that is all they would, and it is full enough to be worth keeping.
    fn lone_page(&self, boundaries: &[usize]) -> Option<Arc<Page>> {
        let (cursor, &boundary) = self
            .cursors
            .iter()
            .zip(boundaries)
            .filter(|&(cursor, &boundary)| boundary > cursor.passed)
            .exactly_one()
            .ok()?;
        let (page, rows) = cursor.run.extents(cursor.passed..boundary).next()?;
        (rows.len() == page.len && page.weight() >= PAGE_ROWS / 2).then(|| Arc::clone(page))
    }

    fn pass(&mut self, boundaries: Vec<usize>) {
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
        self.next_piece(PIECE_WEIGHT / 2)
    }
}
