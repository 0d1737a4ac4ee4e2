//! Replaces the keys of a slab's rows with small numbers, while the slab is sealed.
//!
//! A parcel that is scanned for hours has a row in many slabs, and its barcode, with the index that finds it, takes twice
//! as much room as the rest of the row. So such a key is stored once, in a run of *keys*, where its diff is its *id*. A
//! *coded* run has blank key columns, and ids for ranks. Those are dense, so its index is a bitmap.
//!
//! ```text
//!  slab        rows, by key           run of keys       coded run
//!  first       a:x  c:y  f:z          a=1 c=2 f=3       1:x  2:y  3:z
//!  second      a:u  b:v  f:w          b=4               1:u  3:w  4:v
//! ```
//!
//! Ids rise with the keys within each run of keys. So rows that are sorted by key need only be divided by the run that
//! has their key, to be sorted by id.
//!
//! Invariant: a run of keys gives out its ids only until its own slab has expired, so it is dropped with the last slab that
//! uses it. A key that outlives its run gets another id, and may have several at once. Ids never leave this crate.

use std::sync::Arc;

use deltaflow_model::CommitTime;
use itertools::Itertools;

use super::SLABS;
use super::cut::SlabCut;
use crate::format::rank::KeyRank;
use crate::format::{Sorted, StateFormat};
use crate::run::builder::RunBuilder;
use crate::run::search::RunSearch;
use crate::run::{Run, RunRole};
use crate::size::StateSize;
use crate::snapshot::Snapshot;

/// A rank with more rows than this in one piece of a merge keeps its key. It would gain nothing, and so all the coded rows
/// of one key can be decoded at once.
const MAX_ROWS_PER_RANK: usize = 64;
/// At most this many runs of keys give out their ids, since up to a page of unpacked rows waits for each.
const MAX_KNOWN_RUNS: usize = 8 * SLABS;
/// About what a short key and its index take in a run.
const KEY_BYTES: usize = 12;
/// A smaller slab is not coded, since its pages would be nearly empty. Under a small budget the limit is lower.
const MIN_ROWS: usize = 8192;
const BUDGET_BYTES_PER_MIN_ROW: usize = 16 << 10;
/// A slab is first coded once it has this fraction of the rows of a usual one, since more are likely to follow until then.
const FIRST_FRACTION: usize = 4;
/// The rows that follow are coded once they are this fraction of those limits.
const LATER_FRACTION: usize = 4;
/// How many of a slab's keys are looked for in the others.
const SAMPLES: usize = 64;

/// Codes the rows of one slab, which it is given in order of their keys.
pub(crate) struct SlabCoder {
    /// The slab whose rows are coded.
    pub(crate) slab: CommitTime,
    /// The runs of keys whose ids may be used, in order.
    known: Snapshot,
    /// The first id of each of those, and then of the new keys.
    first_ids: Vec<KeyRank>,
    /// The coded rows that have the keys of each of those.
    rows: Vec<RunBuilder>,
    new_keys: RunBuilder,
    next_id: KeyRank,
}

impl SlabCoder {
    /// A coder for the `slab` that is to be made of the `input`, if that would save much. `runs` are all that there are.
    pub(super) fn if_worthwhile(
        format: &StateFormat,
        cut: SlabCut,
        slab: CommitTime,
        input: &[Arc<Run>],
        runs: &[Arc<Run>],
        least_id: KeyRank,
        now: CommitTime,
    ) -> Option<Self> {
        let largest = input.iter().max_by_key(|run| run.len()).filter(|_| format.may_code_keys())?;
        let memory = largest.memory();
        let size: StateSize = runs.iter().map(|run| run.size()).sum();
        let pages = input.iter().flat_map(|run| run.pages());
        let rows: usize = pages.filter(|page| cut.slab_of(page.expiries.sampled) == slab).map(|page| page.len).sum();
        let min_rows = MIN_ROWS.min(memory.budget_bytes() / BUDGET_BYTES_PER_MIN_ROW);
        let min_rows = min_rows.max(size.rows / (FIRST_FRACTION * SLABS));
        let is_begun = runs.iter().any(|run| run.role() == RunRole::Coded && cut.home_of(run) == slab);
        let min_rows = if is_begun { min_rows.div_ceil(LATER_FRACTION) } else { min_rows };
        // A coded row meets its retraction only after a purge, so few rows may be retracted early.
        let is_lasting = rows >= min_rows && 16 * size.retractions <= size.rows && slab != CommitTime::END;
        // A retraction keeps its key. If it counted, what is left of a coded slab would be coded again without end.
        let codable_keys = largest.keys().saturating_sub(largest.size().retractions);
        let has_costly_keys = 4 * KEY_BYTES * codable_keys >= largest.bytes();
        let is_other = |run: &&Arc<Run>| run.role() != RunRole::Coded && !input.iter().any(|it| Arc::ptr_eq(it, run));
        (is_lasting && has_costly_keys && shares_keys(largest, runs.iter().filter(is_other)))
            .then(|| Self::new(format, slab, runs, least_id, now))
    }

    /// A coder that gives out no id below `least_id`.
    pub(super) fn new(
        format: &StateFormat,
        slab: CommitTime,
        runs: &[Arc<Run>],
        least_id: KeyRank,
        now: CommitTime,
    ) -> Self {
        tracing::debug!("coding the keys of a slab that expires at {slab}");
        let memory = runs[0].memory();
        let keys = runs.iter().filter(|run| run.ids().is_some_and(|ids| ids.start >= least_id));
        let keys = keys.sorted_by_key(|run| run.ids().map(|ids| ids.start));
        let next_id = keys.clone().next_back().and_then(|run| run.ids()).map_or(least_id, |ids| ids.end);
        let gives_ids = |run: &&Arc<Run>| matches!(run.role(), RunRole::Keys { slab, .. } if slab >= now);
        let known = Vec::from_iter(keys.filter(gives_ids).tail(MAX_KNOWN_RUNS).cloned());
        let first_ids = Vec::from_iter(known.iter().filter_map(|run| Some(run.ids()?.start)).chain([next_id]));
        Self {
            slab,
            known: Snapshot::of_plain_runs(format.of_keys(), known, CommitTime::default()),
            rows: first_ids.iter().map(|_| RunBuilder::new(memory, RunRole::Coded)).collect(),
            first_ids,
            new_keys: RunBuilder::new(memory, RunRole::Keys { first_id: next_id, slab }),
            next_id,
        }
    }

    /// Codes those of the `sorted` rows that can be, and returns the others.
    pub(crate) fn push(&mut self, format: &StateFormat, sorted: Sorted) -> Option<Sorted> {
        let mut plain = Vec::new();
        let mut coded = Vec::with_capacity(sorted.rows.len());
        let diffs = sorted.rows.diffs();
        for alike in sorted.ranks.chunk_by(KeyRank::eq) {
            let start = plain.len() + coded.len();
            for (row, &diff) in (start..).zip(&diffs[start..start + alike.len()]) {
                if alike.len() <= MAX_ROWS_PER_RANK && diff > 0 { &mut coded } else { &mut plain }.push(row as u32);
            }
        }
        let left = (!plain.is_empty()).then(|| sorted.gather(&plain));
        if !coded.is_empty() {
            self.code(format, if plain.is_empty() { sorted } else { sorted.gather(&coded) });
        }
        left
    }

    fn code(&mut self, format: &StateFormat, sorted: Sorted) {
        let groups = format.groups(sorted);
        let mut ids = vec![0; groups.len()];
        self.known.ids_of(&groups, (0..groups.len() as u32).collect()).for_each(|(id, group)| ids[group as usize] = id);

        let unknown = Vec::from_iter(ids.iter().positions(|&id| id == 0).map(|group| group as u32));
        let new_ids = Vec::from_iter((self.next_id..).take(unknown.len()));
        unknown.iter().zip(&new_ids).for_each(|(&group, &id)| ids[group as usize] = id);
        self.next_id += new_ids.len() as KeyRank;
        let new = groups.select(&unknown);
        let keys = new.rows.project(new.key).with_diffs(new_ids);
        self.new_keys.push_rows(format.of_keys(), Sorted { ranks: new.ranks, rows: keys });

        // Divide the rows by the run that has their key.
        let mut parts = vec![(Vec::new(), Vec::new()); self.rows.len()];
        for (group, &id) in ids.iter().enumerate() {
            let (rows, ranks) = &mut parts[self.first_ids.partition_point(|&first| first <= id) - 1];
            for row in groups.rows_of(group) {
                rows.push(row as u32);
                ranks.push(id);
            }
        }
        let value_columns = Vec::from_iter(format.value_columns());
        let values = groups.rows.project(value_columns.iter().copied());
        for (builder, (rows, ranks)) in self.rows.iter_mut().zip(parts).filter(|(_, (rows, _))| !rows.is_empty()) {
            let rows = values.gather(&rows).spread(&format.layouts, &value_columns);
            builder.push_rows(format, Sorted { ranks, rows });
        }
    }

    /// The coded run and the run of new keys. Either may be empty.
    pub(crate) fn finish(self, format: &StateFormat) -> [Run; 2] {
        let keys = self.new_keys.finish(format.of_keys());
        let mut coded = RunBuilder::new(keys.memory(), RunRole::Coded);
        self.rows.into_iter().for_each(|part| coded.append(format, part));
        [coded.finish(format), keys]
    }
}

/// Whether a fifth of the keys of `run` are in some of the `others`, going by a sample. From there on, the keys that are
/// saved pay for the ids of the rest.
fn shares_keys<'a>(run: &Run, others: impl Iterator<Item = &'a Arc<Run>>) -> bool {
    let page = run.pages().iter().position_max_by_key(|page| page.keys);
    let ranks = page.and_then(|page| run.pinned_index(page)).map(|index| index.distinct_ranks());
    let mut ranks = ranks.unwrap_or_else(|| run.pages().iter().map(|page| page.first_rank).dedup().collect());
    ranks.truncate(SAMPLES);
    let mut is_shared = vec![false; ranks.len()];
    let mut search = RunSearch::new(&ranks);
    others.for_each(|other| search.in_run(other, |rank, _, _| is_shared[rank] = true));
    5 * is_shared.iter().filter(|&&is_shared| is_shared).count() >= ranks.len()
}
