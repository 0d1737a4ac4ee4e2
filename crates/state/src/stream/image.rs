//! Saves and restores the numbered rows of a stream, with the keys of their ids.
//!
//! ```text
//! an image:   plain runs │ the keys of each block of ids, a run for each │ numbered runs
//! ```
//!
//! Ids follow arrival, so between two checkpoints few blocks gain a key, and only those are written. A restart counts the rows of
//! each id, and gives the keys that have any their old ids.
//!
//! Invariant: an image has the key of every id that has rows. It may have other keys, which mean nothing.

use std::sync::Arc;

use deltaflow_model::work::WorkAccount;
use deltaflow_model::{Chunk, Column, CommitTime, Layout};

use super::counts::RowCounts;
use super::held::{KeysPin, SavedBlock};
use super::{NumberedPart, ids_in, numbered_format, with_keys};
use crate::arrangement::Arrangement;
use crate::format::StateFormat;
use crate::format::rank::KeyRank;
use crate::memory::table_share::TableShare;
use crate::run::{Run, RunRole};
use crate::snapshot::Snapshot;
use crate::table::{KeyGroup, KeyId};

/// About what a key takes in a group besides its own bytes.
const INDEX_BYTES: usize = 12;

/// The numbered part of a stream as of one time, which any thread can turn into runs.
#[derive(Clone)]
pub(crate) struct NumberedImage {
    pub(crate) format: Arc<StateFormat>,
    pub(crate) pin: Arc<KeysPin>,
    pub(crate) runs: Vec<Arc<Run>>,
}

impl NumberedImage {
    /// The runs of keys, and then those of rows. Without a key no row is left, and there are none of either.
    pub(crate) fn into_runs(self) -> Vec<Arc<Run>> {
        let _charged = self.format.owner.get().map(WorkAccount::charge);
        let keys = self.pin.image.get_or_init(|| self.runs_of_keys());
        if keys.is_empty() { Vec::new() } else { [&keys[..], &self.runs].concat() }
    }

    fn runs_of_keys(&self) -> Vec<Arc<Run>> {
        let shared = &self.pin.keys.0;
        let format = format_of_keys(&self.format);
        let saved = &mut *shared.saved.lock();
        saved.resize(shared.state.read().blocks.len(), None);
        let run_of = |(block, saved): (usize, &mut Option<SavedBlock>)| {
            let state = shared.state.read();
            let version = state.blocks[block].version;
            // A snapshot from before a purge may have rows of the keys that later images lack.
            let is_recent = self.pin.before > state.erased_at;
            if let Some((_, run)) = saved.as_ref().filter(|(saved, _)| is_recent && *saved == version) {
                return Arc::clone(run);
            }
            let group = state.group.read();
            let ids = (block << group.sizes.block_bits..(block + 1) << group.sizes.block_bits).map(|id| id as KeyId);
            let ids = Vec::from_iter(ids.filter(|id| state.held.has(*id) && !(is_recent && state.erased.contains(id))));
            let keys = group.decode(&ids);
            let mut run = Run::of_group_keys(&group.memory);
            drop(group);
            drop(state);
            let ids = Column::from_words(ids.into_iter().map(i64::from));
            if !keys.is_empty() {
                run.push_rows(&format, &format.as_sorted(keys.with_columns([&[ids], keys.columns()].concat())));
            }
            let run = Arc::new(run);
            if is_recent {
                *saved = Some((version, Arc::clone(&run)));
            }
            run
        };
        saved.iter_mut().enumerate().map(run_of).filter(|run| run.len() > 0).collect()
    }
}

impl NumberedPart {
    /// Takes the runs of keys and the numbered runs off the end of an image's `runs`.
    pub(crate) fn split_image(runs: &mut Vec<Arc<Run>>) -> Vec<Arc<Run>> {
        runs.split_off(runs.iter().position(|run| run.role() == RunRole::GroupKeys).unwrap_or(runs.len()))
    }

    /// Restores the part from the `runs` that were [split off](Self::split_image) an image of `time`. If the keys do not fit
    /// in memory, or the `group` has given their ids to others, the rows are added to the `plain` part instead.
    pub(crate) fn restore(plain: &Arrangement, group: &KeyGroup, time: CommitTime, mut runs: Vec<Arc<Run>>) -> Self {
        let format = plain.format();
        let (memory, sizes) = group.context();
        let of_rows = runs.split_off(runs.partition_point(|run| run.role() == RunRole::GroupKeys));
        let stored = Snapshot::new(numbered_format(format), of_rows.clone().into(), time);
        let of_keys = Arc::new(format_of_keys(format));
        let blocks = runs.iter().flat_map(|run| {
            let keys = Snapshot::of_plain_runs(&of_keys, vec![Arc::clone(run)], CommitTime::default());
            let pieces = Vec::from_iter(keys.scan().filter(|keys| !keys.is_empty()));
            run.pages().iter().for_each(|page| page.evict_if_saved());
            pieces
        });

        let expected_bytes = runs.iter().map(|run| run.bytes() + INDEX_BYTES * run.len()).sum();
        let is_suited = group.read().is_unused() && runs.iter().map(|run| run.len()).sum::<usize>() <= sizes.max_rows;
        let Some(mut reserved) = TableShare::reserve(&memory, expected_bytes).filter(|_| is_suited) else {
            blocks.for_each(|keys| copy_to(plain, time, &keys, &stored));
            return Self::new(format, group, time);
        };

        let mut counts = RowCounts::default();
        for rows in stored.sweep_pages(vec![0]) {
            ids_in(&rows).into_iter().zip(rows.diffs()).for_each(|(id, &diff)| _ = counts.add(id, diff));
        }
        let rows = Arrangement::restore(numbered_format(format), &memory, time, of_rows.into());
        let part = Self::of_rows(rows, group, time);
        for keys in blocks {
            let keys = keys.filter(|row| counts.of(keys.column(0).words()[row] as KeyId) > 0);
            let ids = ids_in(&keys);
            group.write().restore(&keys.project(1..keys.width()), &ids);
            part.keys.hold(&ids);
            part.review_size();
            reserved.set(expected_bytes.saturating_sub(part.keys.bytes()));
        }
        part.counts.replace(counts);
        part.review_size();
        part
    }
}

/// Adds to the `plain` part the `stored` rows of some `keys`, which begin with their ascending ids.
fn copy_to(plain: &Arrangement, time: CommitTime, keys: &Chunk, stored: &Snapshot) {
    let ids: &[KeyRank] = keys.column(0).words();
    for rows in stored.scan_ranks(ids[0]..=ids[ids.len() - 1]).filter(|rows| !rows.is_empty()) {
        let position = |id| ids.binary_search(id).expect("an image has the key of each row") as u32;
        let own = keys.gather_columns(&Vec::from_iter(rows.column(0).words().iter().map(position)));
        plain.apply(time, &with_keys(plain.format(), &rows, &own[1..]));
        while plain.help_to_merge() {}
    }
}

/// The format of a run of keys: the id, and then the key.
fn format_of_keys(format: &StateFormat) -> StateFormat {
    StateFormat::multiset(&[&[Layout::Word], &format.of_keys().layouts[..]].concat(), &[0])
}
