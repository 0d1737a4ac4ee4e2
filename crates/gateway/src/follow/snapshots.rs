//! Shares the rows of large initial contents and large updates among the subscribers that are being sent them.
//!
//! Subscribers start at different times, and so need different contents. But those mostly differ by little, so a
//! subscriber takes the snapshot that an earlier one still holds, and keeps only its own [`Correction`] to it.
//!
//! Invariant: whatever is held here for longer than one piece is charged to one budget, of which a token may take half
//! at most. See `journal/openings-in-pieces.md`.

use std::sync::{Arc, Weak};

use deltaflow_catalog::View;
use deltaflow_cluster::{Changes, Update, ViewFeed, visible_changes};
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Result, ValueRef, ViewId};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::encoding::PIECE_BYTES;
use crate::budget::{Allowance, ByteBudget};

/// The budget for snapshots and corrections. It is the same size as the budget for input.
const BUDGET_BYTES: usize = 512 << 20;
/// A larger snapshot is charged only this much, so that a view of any size can be subscribed to.
const MAX_CHARGED_BYTES: usize = BUDGET_BYTES / 2;
/// A snapshot is reused while it has this many times the rows that have changed since. The hundred connections that a
/// token has by default then hold corrections of about three times the size of the view, at worst.
const ROWS_PER_CHANGE: usize = 32;

/// The snapshots that some subscriber of this gateway still holds.
pub(crate) struct Snapshots {
    pub(crate) budget: ByteBudget,
    slots: Mutex<HashMap<SnapshotKey, Arc<Slot>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum SnapshotKey {
    /// The most recently read content of a view.
    Content(ViewId),
    /// One large update of a view.
    Update(ViewId, CommitTime),
}

/// Refers to the snapshot for one key. It is locked while the snapshot is being made, so that subscribers who arrive
/// together make only one.
pub(super) type Slot = tokio::sync::Mutex<Weak<SharedSnapshot>>;

/// A view's content at one time, or its changes at one time, in the columns that subscribers see.
pub(super) struct SharedSnapshot {
    time: CommitTime,
    pub changes: Changes,
    _allowance: Allowance,
}

/// What turns a snapshot into the content at another time.
///
/// If the snapshot is `[a × 1, b × 2]` and the changes since are `[b × -1, c × 1]`, then `diffs` is `[(1, -1)]` and
/// `new_rows` is `[c × 1]`.
pub(super) struct Correction {
    /// What to add to the diffs of the snapshot's rows, by rising position.
    pub diffs: Vec<(usize, Diff)>,
    /// The rows that the snapshot lacks.
    pub new_rows: Chunk,
    _allowance: Allowance,
}

impl Default for Snapshots {
    fn default() -> Self {
        Self { budget: ByteBudget::new(BUDGET_BYTES), slots: Mutex::default() }
    }
}

impl Snapshots {
    pub(super) fn slot(&self, key: SnapshotKey) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        // Slots that are not in use are forgotten whenever the map would otherwise grow.
        if slots.len() == slots.capacity() {
            slots
                .retain(|_, slot| Arc::strong_count(slot) > 1 || slot.try_lock().is_ok_and(|it| it.strong_count() > 0));
        }
        slots.entry(key).or_default().clone()
    }
}

impl SharedSnapshot {
    pub(super) fn new(time: CommitTime, changes: Changes, mut allowance: Allowance) -> Result<Arc<Self>> {
        charge(&mut allowance, changes.rows.heap_bytes())?;
        Ok(Arc::new(Self { time, changes, _allowance: allowance }))
    }

    /// Returns the updates between this snapshot's time and `time`, unless they are too many or no longer known.
    pub(super) fn few_updates_to(&self, time: CommitTime, feed: &ViewFeed) -> Option<Vec<Arc<Update>>> {
        let updates = feed.updates_between(self.time.min(time), self.time.max(time)).ok()?;
        let changed_rows: usize = updates.iter().map(|update| update.rows()).sum();
        (changed_rows * ROWS_PER_CHANGE <= self.changes.rows.len()).then_some(updates)
    }

    /// Computes the correction that turns this snapshot into the content at `time`. Returns `None` if the view's errors
    /// have changed, which is rare enough to be worth a new snapshot.
    pub(super) fn correction(
        &self,
        view: &View,
        time: CommitTime,
        updates: &[Arc<Update>],
        mut allowance: Allowance,
    ) -> Result<Option<Correction>> {
        // Sum the changes that lead from the snapshot to `time`, which may be the earlier of the two.
        let mut parts = Vec::new();
        for update in updates {
            let Changes { rows, errors } = visible_changes(view, &update.changes());
            if !errors.is_empty() {
                return Ok(None);
            }
            parts.push(if time < self.time { rows.negate() } else { rows });
        }
        let changed = Chunk::concat(&parts).consolidate();

        // Find each changed row in the snapshot. Those that are left over are new.
        let mut unmatched: HashMap<Vec<ValueRef<'_>>, usize> =
            (0..changed.len()).map(|row| (changed.row(row).collect(), row)).collect();
        let mut diffs = Vec::new();
        let mut values = Vec::new();
        for position in 0..self.changes.rows.len() {
            values.clear();
            values.extend(self.changes.rows.row(position));
            if let Some(row) = unmatched.remove(&values) {
                diffs.push((position, changed.diffs()[row]));
            }
        }
        let new_rows = changed.gather(&Vec::from_iter(unmatched.into_values().map(|row| row as u32)));
        charge(&mut allowance, size_of_val(&*diffs) + new_rows.heap_bytes())?;
        Ok(Some(Correction { diffs, new_rows, _allowance: allowance }))
    }
}

/// Charges `bytes` to the allowance. What fits in one piece is free, since every subscriber may hold a piece anyway.
pub(super) fn charge(allowance: &mut Allowance, bytes: usize) -> Result<()> {
    if bytes <= PIECE_BYTES {
        return Ok(());
    }
    allowance.grow(bytes.min(MAX_CHARGED_BYTES)).map_err(|_| {
        Error::new(Code::Overloaded, "this node holds as many rows for slow readers as it may")
            .with_hint("Try again shortly, or at another node.")
    })
}
