//! Searches several runs for the same ranks.
//!
//! A run that is not listed is searched through its pages' indexes. For listed runs the
//! [directory](crate::run::directory) is probed once, and each run is searched only for the ranks that it may hold.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{prefetch, prefetch_at, prefetch_start};

use crate::format::rank::KeyRank;
use crate::run::directory::{MemberTag, RunDirectory};
use crate::run::page::Page;
use crate::run::{RankFinder, Run};

/// This many of the newest runs are prefetched before a search. Older ones are large, or are listed.
const PREFETCHED_RUNS: usize = 32;
/// The indexes of a run of up to this many pages are prefetched, since a search will probably need each.
const PREFETCHED_PAGES: usize = 2;

/// A search for some ascending ranks. They are identified by their positions among the ranks that it began with.
pub(crate) struct RunSearch<'a> {
    ranks: &'a [KeyRank],
    /// The positions of the ranks that are still sought, and those ranks.
    sought: Vec<u32>,
    sought_ranks: Vec<KeyRank>,
    /// Room for a pair of a position and a page for each rank.
    scratch: Vec<(u32, u32)>,
    /// The directory that was last probed, and the candidates that it gave, in order.
    probed: Option<(Arc<RunDirectory>, Vec<Candidate>)>,
}

/// A listed run, and the position of a rank that it may hold.
type Candidate = (MemberTag, u32);

impl<'a> RunSearch<'a> {
    pub(crate) fn new(ranks: &'a [KeyRank]) -> Self {
        let sought = (0..ranks.len() as u32).collect();
        Self { ranks, sought, sought_ranks: ranks.to_vec(), scratch: vec![(0, 0); ranks.len()], probed: None }
    }

    /// How many ranks are still sought.
    pub(crate) fn len(&self) -> usize {
        self.sought.len()
    }

    /// Lets later searches leave out the ranks for whose positions `is_needed` is false. They may still report them.
    pub(crate) fn narrow(&mut self, is_needed: impl Fn(usize) -> bool) {
        let mut kept = 0;
        for at in 0..self.sought.len() {
            self.sought[kept] = self.sought[at];
            self.sought_ranks[kept] = self.sought_ranks[at];
            kept += usize::from(is_needed(self.sought[at] as usize));
        }
        self.sought.truncate(kept);
        self.sought_ranks.truncate(kept);
    }

    /// Searches `run` without reading the disk. For each rank that is present, calls `found` with its position, its
    /// page, and its rows in that page. A rank that spans several pages is reported once per page.
    ///
    /// The rows are `None` if the page's index is on disk. Then only the directory has said that the run has the rank,
    /// and very rarely it does not.
    #[inline]
    pub(crate) fn in_run<'r>(&mut self, run: &'r Run, found: impl FnMut(usize, &'r Arc<Page>, Option<Range<usize>>)) {
        let Some(member) = run.membership() else {
            work::count(Work::RunsSearched, self.sought.len());
            if !run.has_indexes() {
                let positions = self.sought.iter().copied();
                return run.locate(self.ranks, run.pages_of(self.ranks, positions, &mut self.scratch), found);
            }
            let likely = run.likely_pages(&self.sought_ranks, &mut self.scratch);
            likely.iter_mut().for_each(|(position, _)| *position = self.sought[*position as usize]);
            return run.locate(self.ranks, likely, found);
        };

        self.probed.take_if(|(directory, _)| !Arc::ptr_eq(directory, &member.directory));
        let (_, candidates) = self.probed.get_or_insert_with(|| {
            let mut candidates = Vec::with_capacity(self.sought.len());
            member.directory.probe(&self.sought_ranks, |at, tag| candidates.push((tag, self.sought[at])));
            candidates.sort_unstable();
            candidates.dedup();
            (Arc::clone(&member.directory), candidates)
        });
        let first = candidates.partition_point(|&(tag, _)| tag < member.tag());
        let positions = candidates[first..].iter().take_while(|&&(tag, _)| tag == member.tag()).map(|&(_, at)| at);
        work::count(Work::RunsSearched, candidates.partition_point(|&(tag, _)| tag <= member.tag()) - first);
        run.locate(self.ranks, run.pages_of(self.ranks, positions, &mut self.scratch), found);
    }
}

/// Prefetches a `run` itself, with the two reference counts that precede it.
#[inline]
pub(crate) fn prefetch_run(run: &Arc<Run>) {
    const COUNTS_BYTES: usize = 2 * size_of::<usize>();
    prefetch_at(Arc::as_ptr(run).addr() - COUNTS_BYTES, COUNTS_BYTES + size_of::<Run>());
}

/// Prefetches the way into each of `runs`. A search for a few ranks would otherwise miss the cache three times in each run,
/// one miss after another.
pub(crate) fn prefetch_for_search(runs: &[Arc<Run>]) {
    let runs = &runs[runs.len().saturating_sub(PREFETCHED_RUNS)..];
    runs.iter().for_each(prefetch_run);
    let indexed = runs.iter().filter_map(|run| match &run.finder {
        RankFinder::Indexes(indexes, _) => Some((run, indexes)),
        RankFinder::Directory(_) | RankFinder::Absent => None,
    });
    for (run, indexes) in indexed.clone() {
        prefetch_start(&run.outlines);
        prefetch_start(indexes);
        prefetch_start(&run.pages);
    }
    let of_small_runs =
        indexed.filter(|(_, indexes)| indexes.len() <= PREFETCHED_PAGES).flat_map(|(_, indexes)| indexes);
    of_small_runs.clone().for_each(|index| prefetch(&**index));
    of_small_runs.for_each(|index| index.prefetch_first_blocks());
}
