//! Keeps a join from pairing a row that leaves with a row that arrives at the same time.
//!
//! The usual rule, `Δleft ⋈ right after` plus `left before ⋈ Δright`, emits each such pair once with each sign. They
//! cancel, but only after the join's readers have worked on them, and they may be far more, or far costlier, than the
//! pairs that ever exist. So the left rows are divided three ways:
//!
//! ```text
//! rows that leave    ⋈ right before
//! rows that arrive   ⋈ right after
//! rows that stay     ⋈ Δright            the rows that stay are those before, less those that leave
//! ```
//!
//! Invariant: the sum is right whichever changes are taken for departures, as long as exactly those are subtracted.

use std::cell::OnceCell;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::{Arrangement, KeyGroup, KeyId, MemoryBudget, Snapshot, Sorted};

use super::Pieces;

/// The rows that have left a join's left input at the current time. They spill like any state, but no checkpoint has them.
pub(super) struct Departures {
    memory: Arc<MemoryBudget>,
    retractions: Option<Arrangement>,
}

/// The keys under which a join's right input may change at the current time. Under the others it is the same before
/// and after, so no departure has to be recorded.
pub(super) enum ChangingKeys {
    /// The changes are in a later part of the time.
    Any,
    /// The keys of the changes, and their filters.
    Among(Vec<Chunk>, KeyFilters),
}

/// Each filter is made when it is first needed.
#[derive(Default)]
pub(super) struct KeyFilters {
    by_hash: OnceCell<ChangedKeyFilter>,
    /// The group that has the keys of both inputs, if one does.
    group: Option<KeyGroup>,
    by_id: OnceCell<ChangedKeyFilter>,
}

/// The hashes of some keys.
pub(super) struct ChangedKeyFilter {
    sorted: Vec<u64>,
    /// A bit for each hash among dozens that are clear, which spares most keys the search.
    bits: Vec<u64>,
}

impl ChangingKeys {
    /// The values of the `key` in these `changes`, which are all that there are.
    pub(super) fn of<'a>(changes: impl IntoIterator<Item = &'a Chunk>, key: &[usize]) -> Self {
        let changes = changes.into_iter().filter(|rows| !rows.is_empty());
        Self::Among(changes.map(|rows| rows.project(key.iter().copied())).collect(), KeyFilters::default())
    }

    /// Has the keys be told by their ids in a `group` that both inputs share, wherever those are known.
    pub(super) fn in_group(mut self, group: Option<KeyGroup>) -> Self {
        if let Self::Among(_, filters) = &mut self {
            filters.group = group;
        }
        self
    }

    /// The positions of the retractions among `rows` whose `key` may be one of these.
    fn retractions_among(&self, rows: &Chunk, key: &[usize]) -> Vec<u32> {
        let diffs = rows.diffs();
        match self {
            Self::Any => rows.positions().filter(|&row| diffs[row as usize] < 0).collect(),
            Self::Among(keys, _) if keys.is_empty() || diffs.iter().all(|&diff| diff > 0) => Vec::new(),
            Self::Among(keys, KeyFilters { by_hash, group, by_id }) => {
                let ids = group
                    .as_ref()
                    .and_then(|group| Some((group, group.known_ids(&rows.project(key.iter().copied()))?)));
                let (filter, hashes) = match ids {
                    Some((group, ids)) => {
                        let changed = keys.iter().flat_map(|keys| group.ids_among(keys)).map(spread);
                        (
                            by_id.get_or_init(|| ChangedKeyFilter::new(changed)),
                            ids.iter().copied().map(spread).collect(),
                        )
                    }
                    None => {
                        let changed = keys.iter().flat_map(|keys| keys.hashes(0..keys.width()));
                        (by_hash.get_or_init(|| ChangedKeyFilter::new(changed)), rows.hashes(key.iter().copied()))
                    }
                };
                rows.positions().filter(|&row| filter.has(hashes[row as usize]) && diffs[row as usize] < 0).collect()
            }
        }
    }
}

impl ChangedKeyFilter {
    fn new(hashes: impl Iterator<Item = u64>) -> Self {
        let mut sorted = Vec::from_iter(hashes);
        sorted.sort_unstable();
        let mut bits = vec![0; sorted.len().next_power_of_two()];
        for &hash in &sorted {
            let (word, bit) = Self::place(hash, &bits);
            bits[word] |= bit;
        }
        Self { sorted, bits }
    }

    #[inline]
    fn has(&self, hash: u64) -> bool {
        let (word, bit) = Self::place(hash, &self.bits);
        self.bits[word] & bit != 0 && self.sorted.binary_search(&hash).is_ok()
    }

    /// This takes the middle of the hash, since the keys of one worker agree in the bits that routed them.
    #[inline]
    fn place(hash: u64, bits: &[u64]) -> (usize, u64) {
        ((hash >> 22) as usize & (bits.len() - 1), 1 << ((hash >> 16) % 64))
    }
}

/// A hash of an `id` that no other has.
fn spread(id: KeyId) -> u64 {
    u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Departures {
    pub(super) fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { memory: Arc::clone(memory), retractions: None }
    }

    /// Records the departures among `changes` to the left input, which held the rows `before`. Returns those, which are
    /// to be joined with the right input as it was, and the others, which are to be joined with it as it is now.
    pub(super) fn divide(&mut self, changes: Sorted, before: &Snapshot, keys: &ChangingKeys) -> [Option<Sorted>; 2] {
        match self.record(&changes.rows, before, keys) {
            None => [None, Some(changes)],
            Some(parts) => parts.map(|rows| (!rows.is_empty()).then(|| changes.gather(&rows))),
        }
    }

    /// Does what [`divide`](Self::divide) does for `changes` in any order. Returns the positions of the departures and of the
    /// others, unless there is no departure.
    pub(super) fn record(&mut self, changes: &Chunk, before: &Snapshot, keys: &ChangingKeys) -> Option<[Vec<u32>; 2]> {
        let mut departed = keys.retractions_among(changes, &before.format().key);
        departed.retain(|&row| !before.hides(changes, row as usize));
        if departed.is_empty() {
            return None;
        }
        let empty = || Arrangement::new(before.format_of_retractions(), &self.memory, CommitTime(0));
        let retractions = self.retractions.get_or_insert_with(empty);
        retractions.insert(CommitTime(1), &retractions.format().sort(&changes.gather(&departed)));
        let mut upcoming = departed.iter().peekable();
        let others = changes.positions().filter(|row| upcoming.next_if_eq(&row).is_none()).collect();
        Some([departed, others])
    }

    /// The rows that stay, of those that the left input held `before`. All its changes must have been divided.
    pub(super) fn staying(&self, before: Snapshot) -> Snapshot {
        self.retractions.iter().fold(before, |before, retractions| before.followed_by(retractions.latest()))
    }

    /// If departures come faster than their runs are merged, does that merging, in empty pieces of output.
    pub(super) fn merging(&self) -> Pieces {
        let retractions = self.retractions.clone();
        Box::new(std::iter::from_fn(move || retractions.as_ref()?.help_to_merge().then(|| Chunk::empty(&[]))))
    }

    /// Forgets the departures, once the last part of their time has been taken.
    pub(super) fn clear(&mut self) {
        self.retractions = None;
    }
}
