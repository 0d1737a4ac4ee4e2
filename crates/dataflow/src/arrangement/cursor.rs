//! Reads a stretch of several runs in step, a piece at a time.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::{Chunk, Unpacker};
use itertools::Itertools;

use super::format::{Format, with_words};
use super::mark::Mark;
use super::page::{PAGE_ROWS, Page};
use super::rank::Rank;
use super::run::Run;
use crate::PIECE_WEIGHT;

const PIECES_AHEAD: usize = 3;

/// Yields pieces that follow each other in the runs' order, though the rows within one are in no order.
///
/// All the updates to a row fall in one piece, where retractions have been applied.
pub(crate) struct Cursor {
    format: Arc<Format>,
    lanes: Vec<Lane>,
}

/// One run's positions. Those from `start` to `passed` are in the next piece, and those from there to `end` remain.
struct Lane {
    run: Arc<Run>,
    start: usize,
    passed: usize,
    end: usize,
}

impl Cursor {
    pub(super) fn new(format: &Arc<Format>, runs: &[Arc<Run>], positions: impl Fn(&Run) -> Range<usize>) -> Self {
        let lane = |run: &Arc<Run>| {
            let Range { start, end } = positions(run);
            (start < end).then(|| Lane { run: Arc::clone(run), start, passed: start, end })
        };
        Self { format: Arc::clone(format), lanes: runs.iter().filter_map(lane).collect() }
    }

    /// The next piece, for which each run gives rows of about this `weight` at most. It may be empty, if they all cancel.
    pub(crate) fn next_piece(&mut self, weight: usize) -> Option<Chunk> {
        let cuts = self.cuts(|lane| lane.run.reach(lane.passed, weight))?;
        self.pass(cuts);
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
        let is_little = |size: fn(&Lane) -> usize| self.lanes.iter().map(size).sum::<usize>() < PAGE_ROWS / 2;
        // Rows are counted first, since weighing them takes a look at each page.
        if is_little(|lane| lane.end - lane.start) && is_little(|lane| lane.run.weight_of(lane.start..lane.end)) {
            self.lanes.iter_mut().for_each(|lane| lane.passed = lane.end);
        }
        while self.passed_weight() < weight {
            let cuts = self.cuts(|lane| lane.run.page_end(lane.passed))?;
            let lone_page = self.lone_page(&cuts);
            if lone_page.is_some() && self.passed_rows() > 0 {
                break;
            }
            self.pass(cuts);
            if lone_page.is_some() {
                self.lanes.iter_mut().for_each(|lane| lane.start = lane.passed);
                return lone_page;
            }
        }
        None
    }

    /// The rows that have been passed and their ranks, just as they lie in the runs.
    pub(super) fn take_passed(&mut self) -> (Vec<Rank>, Chunk) {
        if self.passed_weight() >= PAGE_ROWS {
            self.read_ahead();
        }
        let mut ranks = Vec::with_capacity(self.passed_rows());
        let mut unpacker = Unpacker::new(self.format.layouts.iter().copied().enumerate(), self.passed_rows());
        for lane in &mut self.lanes {
            for (page, rows) in lane.run.extents(std::mem::replace(&mut lane.start, lane.passed)..lane.passed) {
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
        for lane in &self.lanes {
            let end = lane.end.min(lane.passed + PIECES_AHEAD * (lane.passed - lane.start));
            lane.run.extents(lane.start..end).for_each(|(page, _)| page.prefetch());
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.lanes.iter().all(|lane| lane.start == lane.end)
    }

    /// For each lane, a position no later than its `limit`, such that the rows before these come before all those
    /// after. `None` if no rows remain.
    fn cuts(&self, limit: impl Fn(&Lane) -> usize) -> Option<Vec<usize>> {
        self.lanes.iter().find(|lane| lane.passed < lane.end)?;
        let limit = |lane: &Lane| if lane.passed < lane.end { limit(lane).min(lane.end) } else { lane.end };
        let cut_short = self.lanes.iter().filter(|lane| limit(lane) < lane.end);
        let lasts = cut_short.map(|lane| lane.run.mark_at(&self.format, limit(lane) - 1));
        let horizon: Option<Cow<'_, Mark>> = lasts.min_by(|this, that| that.compare_mark(&self.format, this));
        let cut = |lane: &Lane| match &horizon {
            Some(horizon) => lane.run.seek(&self.format, lane.passed..limit(lane), horizon, Ordering::is_le),
            None => lane.end,
        };
        Some(self.lanes.iter().map(cut).collect())
    }

    /// The page that `cuts` would pass, if that is all they would, and it is full enough to be worth keeping.
    fn lone_page(&self, cuts: &[usize]) -> Option<Arc<Page>> {
        let (lane, &cut) = self.lanes.iter().zip(cuts).filter(|&(lane, &cut)| cut > lane.passed).exactly_one().ok()?;
        let (page, rows) = lane.run.extents(lane.passed..cut).next()?;
        (rows.len() == page.len && page.weight() >= PAGE_ROWS / 2).then(|| Arc::clone(page))
    }

    fn pass(&mut self, cuts: Vec<usize>) {
        self.lanes.iter_mut().zip(cuts).for_each(|(lane, cut)| lane.passed = cut);
    }

    fn passed_weight(&self) -> usize {
        self.lanes.iter().map(|lane| lane.run.weight_of(lane.start..lane.passed)).sum()
    }

    fn passed_rows(&self) -> usize {
        self.lanes.iter().map(|lane| lane.passed - lane.start).sum()
    }
}

impl Iterator for Cursor {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        self.next_piece(PIECE_WEIGHT / 2)
    }
}
