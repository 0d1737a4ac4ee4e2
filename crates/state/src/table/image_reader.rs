//! Reads the rows of an image in the order of their ranks, to fill a table with them.
//!
//! Invariant: a page that has been read leaves memory again, so a restore needs little more than the table itself.

use std::iter::Peekable;
use std::slice;
use std::sync::Arc;

use deltaflow_model::CommitTime;

use super::TableSizes;
use crate::format::{Sorted, StateFormat};
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::run::mark::RowMark;
use crate::run::page::Page;

/// The share of an image's rows that are not superseded is measured at this many places.
const SAMPLED_PLACES: usize = 8;

/// Yields sorted pieces, which may be empty.
pub(super) struct ImageReader<'a> {
    format: &'a StateFormat,
    cursor: MergeCursor,
    /// The pages of each large run that have yet to leave memory.
    pages: Vec<Peekable<slice::Iter<'a, Arc<Page>>>>,
}

impl<'a> ImageReader<'a> {
    /// A reader of the rows that `runs` held at `time`.
    pub(super) fn new(format: &'a Arc<StateFormat>, runs: &'a [Arc<Run>], time: CommitTime, sizes: TableSizes) -> Self {
        let large = runs.iter().filter(|run| run.weight() >= sizes.small_run_weight);
        Self {
            format,
            cursor: MergeCursor::new(format, runs, |run| 0..run.len()).without_expired(time.next()),
            pages: large.map(|run| run.pages().iter().peekable()).collect(),
        }
    }

    /// About the size of those rows. An image may have three times as many, and its counts do not tell, so this takes a sample.
    pub(super) fn expected_bytes(format: &'a Arc<StateFormat>, runs: &[Arc<Run>], time: CommitTime) -> usize {
        let bytes: usize = runs.iter().map(|run| run.bytes()).sum();
        let pages = Vec::from_iter(runs.iter().flat_map(|run| run.pages()));
        if runs.len() < 2 || pages.len() < 8 * SAMPLED_PLACES {
            return bytes;
        }
        let mut stored_rows = 1;
        let mut rows = 1;
        for page in pages.iter().step_by(pages.len() / SAMPLED_PLACES) {
            let [first, last] = [page.first_rank, page.last.rank].map(|rank| RowMark { rank, values: Vec::new() });
            let positions = |run: &Run| {
                let start = run.seek(format, 0..run.len(), &first, |order| order.is_lt());
                start..run.seek(format, start..run.len(), &last, |order| order.is_le())
            };
            let cursor = MergeCursor::new(format, runs, positions).without_expired(time.next());
            let mut reader = Self { format, cursor, pages: Vec::new() };
            stored_rows += reader.cursor.updates_left();
            rows += reader.next().map_or(0, |piece| piece.rows.len());
            stored_rows -= reader.cursor.updates_left();
        }
        (bytes as f64 * rows as f64 / stored_rows as f64) as usize
    }
}

impl Iterator for ImageReader<'_> {
    type Item = Sorted;

    fn next(&mut self) -> Option<Sorted> {
        let rows = self.format.sort(&self.cursor.next()?);
        if let Some(&last) = rows.ranks.last() {
            for pages in &mut self.pages {
                std::iter::from_fn(|| pages.next_if(|page| page.last.rank < last))
                    .for_each(|page| page.evict_if_saved());
            }
        }
        Some(rows)
    }
}
