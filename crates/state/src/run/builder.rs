//! Builds a run from rows that may come a few at a time, without making a small page of each few.

use std::sync::Arc;

use deltaflow_model::Chunk;

use crate::format::{Sorted, StateFormat};
use crate::memory::MemoryBudget;
use crate::run::page::{PAGE_ROWS, Page};
use crate::run::{Run, RunRole};

pub(crate) struct RunBuilder {
    run: Run,
    /// The rows after those of the run. They weigh less than a page.
    waiting: Vec<Sorted>,
    waiting_weight: usize,
}

impl RunBuilder {
    pub(crate) fn new(memory: &Arc<MemoryBudget>, role: RunRole) -> Self {
        Self { run: Run { role, ..Run::new(memory) }, waiting: Vec::new(), waiting_weight: 0 }
    }

    /// Appends rows that sort after all the rows so far.
    pub(crate) fn push_rows(&mut self, format: &StateFormat, sorted: Sorted) {
        self.waiting_weight += sorted.rows.heap_weight();
        self.waiting.push(sorted);
        if self.waiting_weight >= PAGE_ROWS * 3 / 4 {
            self.flush(format);
        }
    }

    /// Appends a page whose rows sort after all the rows so far.
    pub(crate) fn push_page(&mut self, format: &StateFormat, page: Arc<Page>) {
        self.flush(format);
        self.run.push_page(page);
    }

    /// Appends all the rows of `other`, which sort after all the rows so far.
    pub(crate) fn append(&mut self, format: &StateFormat, other: Self) {
        other.run.pages().iter().for_each(|page| self.push_page(format, Arc::clone(page)));
        other.waiting.into_iter().for_each(|rows| self.push_rows(format, rows));
    }

    /// Packs the rows that are waiting.
    fn flush(&mut self, format: &StateFormat) {
        if !self.waiting.is_empty() {
            let (ranks, rows): (Vec<_>, Vec<_>) = self.waiting.drain(..).map(|it| (it.ranks, it.rows)).unzip();
            self.run.push_rows(format, &Sorted { ranks: ranks.concat(), rows: Chunk::concat(&rows) });
            self.waiting_weight = 0;
        }
    }

    pub(crate) fn finish(mut self, format: &StateFormat) -> Run {
        self.flush(format);
        self.run
    }
}
