//! Merges some runs into one for each slab that they have rows of, a piece at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use deltaflow_model::work::{self, Work};

use super::coder::SlabCoder;
use super::cut::SlabCut;
use crate::format::rank::KeyRank;
use crate::format::{Sorted, StateFormat};
use crate::memory::MemoryBudget;
use crate::run::builder::RunBuilder;
use crate::run::cursor::MergeCursor;
use crate::run::page::{PAGE_ROWS, Page};
use crate::run::{Run, RunRole};
use crate::snapshot::Snapshot;
use crate::snapshot::coded::DecodingCursors;
use crate::trace::stepwise::{Steps, Stepwise};

/// A merge in progress.
pub(super) struct Seal {
    format: Arc<StateFormat>,
    memory: Arc<MemoryBudget>,
    cut: SlabCut,
    unmerged: MergeCursor,
    /// The input that follows, if it has to be decoded.
    undecoded: Option<DecodingCursors>,
    coder: Option<SlabCoder>,
    /// The role of the input, and the rows of each slab that keep that role.
    role: RunRole,
    merged: BTreeMap<CommitTime, RunBuilder>,
    /// The runs that have been made. It is empty until the last step.
    pub(super) output: Vec<Arc<Run>>,
}

impl Seal {
    /// Prepares to merge `runs` of one role, without the rows that expire before `since`.
    pub(super) fn job(
        format: &Arc<StateFormat>,
        runs: &[Arc<Run>],
        since: CommitTime,
        cut: SlabCut,
        coder: Option<SlabCoder>,
    ) -> Stepwise<Self> {
        let memory = runs[0].memory();
        let seal = Self {
            format: Arc::clone(format),
            memory: Arc::clone(memory),
            cut,
            unmerged: MergeCursor::new(format, runs, |run| 0..run.len()).without_expired(since),
            undecoded: None,
            coder,
            role: runs[0].role(),
            merged: BTreeMap::new(),
            output: Vec::new(),
        };
        Stepwise::of(seal, runs.iter().map(|run| run.weight()).sum(), format, memory)
            .writing(runs.iter().map(|run| run.bytes()).sum())
    }

    /// Prepares to merge the plain and the coded `rows` of one slab, and to give them the ids of a new `coder`.
    pub(super) fn recoding(rows: Snapshot, cut: SlabCut, coder: SlabCoder) -> Stepwise<Self> {
        let format = Arc::clone(rows.format());
        let memory = Arc::clone(rows.runs_of_rows().next().expect("the slab has rows").memory());
        let weight = rows.runs_of_rows().map(|run| run.weight()).sum();
        let bytes = rows.runs_of_rows().map(|run| run.bytes()).sum();
        let mut undecoded = DecodingCursors::new(rows, KeyRank::MIN..=KeyRank::MAX);
        let seal = Self {
            format: Arc::clone(&format),
            memory: Arc::clone(&memory),
            cut,
            unmerged: undecoded.next().expect("there are ranks to read"),
            undecoded: Some(undecoded),
            coder: Some(coder),
            role: RunRole::Plain,
            merged: BTreeMap::new(),
            output: Vec::new(),
        };
        Stepwise::of(seal, weight, &format, &memory).writing(bytes)
    }

    /// Takes a `page` that no other run overlaps, and passes it on unchanged if it can.
    fn push_page(&mut self, page: Arc<Page>) {
        let slab = self.cut.slab_of(page.expiries.first);
        let is_to_be_coded = page.keys > 1 && self.coder.as_ref().is_some_and(|coder| coder.slab == slab);
        if is_to_be_coded || slab != self.cut.slab_of(page.expiries.last) {
            let lone = [Arc::new(Run::unindexed(&self.memory, vec![page]))];
            let mut cursor = MergeCursor::new(&self.format, &lone, |run| 0..run.len());
            let (ranks, rows) = cursor.take_from_one_run(lone[0].weight());
            work::count(Work::RowsMerged, rows.len());
            self.push_rows(Sorted { ranks, rows });
        } else {
            let empty = || RunBuilder::new(&self.memory, self.role);
            self.merged.entry(slab).or_insert_with(empty).push_page(&self.format, page);
        }
    }

    fn push_rows(&mut self, sorted: Sorted) {
        self.cut.divide(sorted, |slab, rows| {
            let plain = match self.coder.as_mut().filter(|coder| coder.slab == slab) {
                Some(coder) => coder.push(&self.format, rows),
                None => Some(rows),
            };
            if let Some(rows) = plain {
                let empty = || RunBuilder::new(&self.memory, self.role);
                self.merged.entry(slab).or_insert_with(empty).push_rows(&self.format, rows);
            }
        });
    }
}

impl Steps for Seal {
    fn step(&mut self) -> bool {
        if self.unmerged.is_done() {
            if let Some(next) = self.undecoded.as_mut().and_then(Iterator::next) {
                self.unmerged = next;
                return true;
            }
            let merged = std::mem::take(&mut self.merged).into_values().map(|slab| slab.finish(&self.format));
            let coded = self.coder.take().into_iter().flat_map(|coder| coder.finish(&self.format));
            for mut run in coded.chain(merged).filter(|run| run.len() > 0) {
                // A run of a few late rows will be merged again.
                run.is_sealed = run.pages().len() > 1;
                self.output.push(Arc::new(run));
            }
            return false;
        }
        if let Some(page) = self.unmerged.pass_until_page(4 * PAGE_ROWS) {
            self.push_page(page);
        } else {
            let (ranks, rows) = self.unmerged.take_passed();
            work::count(Work::RowsMerged, rows.len());
            self.push_rows(self.format.merge(&rows, &ranks));
        }
        true
    }
}
