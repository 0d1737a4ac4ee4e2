//! Applies a step's changes to state that has one row for a key, with no sort and one probe for each key.

use deltaflow_model::{Chunk, Column, CommitTime};
use deltaflow_state::{Arrangement, HeldRows, KeyRevision};

use super::{Pieces, in_bounded_pieces};

/// Changes in the order in which they came, with a number for each of their keys.
pub(super) struct KeyedChanges {
    pub(super) rows: Chunk,
    /// The first row of each key.
    pub(super) firsts: Vec<u32>,
    /// The number of each row's key.
    pub(super) keys: Vec<u32>,
}

impl KeyedChanges {
    pub(super) fn new(rows: Chunk, key: &[usize]) -> Self {
        let (firsts, keys) = rows.group(key.iter().copied());
        Self { rows, firsts, keys }
    }

    /// Changes to `state`, which are told apart by their keys' ids if those are known.
    fn of(state: &Arrangement, rows: Chunk) -> Self {
        let Some(ids) = state.known_ids(&rows) else { return Self::new(rows, &state.format().key) };
        let (firsts, keys) = rows.with_columns(vec![Column::from_words(ids.iter().map(|&id| id.into()))]).group(0..1);
        Self { rows, firsts, keys }
    }
}

/// Revises each key of `changes` in `state` as `choose` says, and yields the changes to the state.
///
/// A few kilobytes of keys may replace gigabytes of rows, so no more than `max_weight` of those are read at once. Each key is
/// in one batch only.
pub(super) fn revise_in_batches(
    state: &Arrangement,
    time: CommitTime,
    changes: Chunk,
    max_weight: usize,
    choose: impl Fn(&KeyedChanges, &HeldRows) -> Vec<KeyRevision> + 'static,
) -> Pieces {
    let state = state.clone();
    let mut waiting = Vec::from_iter(Some(changes).filter(|changes| !changes.is_empty()));
    let mut has_begun = false;
    in_bounded_pieces(std::iter::from_fn(move || {
        // A table that one batch has outgrown must give way before the next.
        if !waiting.is_empty() && std::mem::replace(&mut has_begun, true) && state.help_to_merge() {
            return Some(Chunk::empty(&[]));
        }
        let batch = KeyedChanges::of(&state, waiting.pop()?);
        let KeyedChanges { rows, firsts, keys } = &batch;
        Some(state.revise(time, rows, firsts, max_weight, |held| choose(&batch, held)).unwrap_or_else(|| {
            let is_upper = |row: usize| keys[row] as usize >= firsts.len() / 2;
            waiting.extend([true, false].map(|upper| rows.filter(|row| is_upper(row) == upper)));
            Chunk::empty(&[])
        }))
    }))
}
