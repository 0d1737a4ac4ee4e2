//! Proves, for most groups that have no rows, that they have none, so that a change to one needs no lookup.
//!
//! Each row leaves one byte of its group's hash, its *fingerprint*, in a bucket that other bits of the hash choose. A row
//! that finds its bucket full is only counted. The matching fingerprints and that count are thus an upper bound on the
//! rows of a group. That takes two bytes a row and one cache miss, where a lookup takes a few for each row of the key.
//!
//! No checkpoint has the tally. It is taken from the source, a little at each time, after a start and whenever the
//! buckets have become too full or too empty. It proves nothing meanwhile.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Diff, prefetch};
use deltaflow_state::{Charge, MemoryBudget};

/// The fingerprints that a bucket has room for.
const SLOTS: usize = 15;
/// The rows for each bucket when a tally is taken.
const FIRST_LOAD: usize = 6;
/// At this load a tenth of the buckets have rows that did not fit.
const MAX_LOAD: usize = 11;
/// How many rows ahead a bucket is fetched into the cache.
const LOOKAHEAD: usize = 12;

/// The hash of each row's group, and the row's diff.
pub(super) type HashedRows = Vec<(u64, Diff)>;

/// A tally, which an operator shares with the work that it has yet to do for a time.
pub(super) type SharedTally = Rc<RefCell<GroupTally>>;

/// An upper bound on the number of rows in each group.
pub(super) struct GroupTally {
    buckets: Vec<TallyBucket>,
    rows: Diff,
    /// The rows that the source had when the tally began, and that have yet to be counted.
    uncounted: Option<Box<dyn Iterator<Item = HashedRows>>>,
    /// The retractions since then, which wait until their rows are sure to have been counted.
    postponed: HashedRows,
    charge: Charge,
}

#[derive(Clone, Copy, Default)]
#[repr(align(16))]
struct TallyBucket {
    /// Zero marks a free slot.
    fingerprints: [u8; SLOTS],
    /// The rows that have no slot. Once this is at its maximum, it stays there.
    others: u8,
}

impl GroupTally {
    /// Begins to count `rows`, of which there are about `expected_rows`.
    pub(super) fn new(
        rows: impl Iterator<Item = HashedRows> + 'static,
        expected_rows: usize,
        memory: &Arc<MemoryBudget>,
    ) -> Self {
        let buckets = vec![TallyBucket::default(); expected_rows / FIRST_LOAD + 1];
        let charge = Charge::new(memory);
        let mut tally = Self { buckets, rows: 0, uncounted: Some(Box::new(rows)), postponed: Vec::new(), charge };
        tally.apply(&Vec::new());
        tally
    }

    /// Counts the next piece of the first rows, and returns its length. Returns `None` once the tally is complete.
    pub(super) fn count_more(&mut self) -> Option<usize> {
        let rows = self.uncounted.as_mut()?.next().unwrap_or_else(|| {
            self.uncounted = None;
            std::mem::take(&mut self.postponed)
        });
        self.apply(&rows);
        Some(rows.len())
    }

    pub(super) fn is_complete(&self) -> bool {
        self.uncounted.is_none()
    }

    /// Counts some `changes`. A retraction must not come in an earlier call than the addition that it undoes.
    pub(super) fn apply(&mut self, changes: &HashedRows) {
        let (additions, retractions): (HashedRows, HashedRows) = changes.iter().partition(|(_, diff)| *diff > 0);
        self.visit(&additions, TallyBucket::add);
        match self.uncounted {
            Some(_) => self.postponed.extend(retractions),
            None => self.visit(&retractions, |bucket, fingerprint, diff| bucket.remove(fingerprint, -diff)),
        }
        self.rows = changes.iter().fold(self.rows, |rows, (_, diff)| rows.saturating_add(diff.signum()));
        self.charge.set(size_of_val(&self.buckets[..]) + size_of_val(&self.postponed[..]));
    }

    /// For each of the `changes`, which have been applied, whether its group has no rows but those that it added. Returns
    /// `None` if the tally is not complete.
    pub(super) fn are_alone(&mut self, changes: &HashedRows) -> Option<Vec<bool>> {
        self.is_complete().then(|| {
            let mut are_alone = Vec::with_capacity(changes.len());
            self.visit(changes, |bucket, fingerprint, diff| {
                are_alone.push(bucket.has_at_most(fingerprint, diff.max(0)))
            });
            are_alone
        })
    }

    /// Whether a tally of a source with this many `stored_rows` would have a far better size.
    pub(super) fn is_ill_fitting(&self, stored_rows: usize) -> bool {
        let max_rows = MAX_LOAD * self.buckets.len();
        self.rows > max_rows as Diff && stored_rows > max_rows || stored_rows + 1 < self.buckets.len()
    }

    /// Calls `action` with the bucket, the fingerprint and the diff of each of the `rows`.
    fn visit(&mut self, rows: &HashedRows, mut action: impl FnMut(&mut TallyBucket, u8, Diff)) {
        let count = self.buckets.len() as u128;
        let position = |hash: u64| ((u128::from(hash) * count) >> u64::BITS) as usize;
        for (row, &(hash, diff)) in rows.iter().enumerate() {
            rows.get(row + LOOKAHEAD).inspect(|(later, _)| prefetch(&self.buckets[position(*later)]));
            action(&mut self.buckets[position(hash)], ((hash >> 24) as u8).max(1), diff);
        }
    }
}

impl TallyBucket {
    fn add(&mut self, fingerprint: u8, copies: Diff) {
        let unplaced = self.replace(0, fingerprint, copies);
        self.others = self.others.saturating_add(unplaced.try_into().unwrap_or(u8::MAX));
    }

    fn remove(&mut self, fingerprint: u8, copies: Diff) {
        let unplaced = self.replace(fingerprint, 0, copies);
        if self.others < u8::MAX {
            self.others = u8::try_from(Diff::from(self.others) - unplaced).expect("only rows that were counted leave");
        }
    }

    fn has_at_most(&self, fingerprint: u8, rows: Diff) -> bool {
        self.others == 0 && Diff::from(self.slots_with(fingerprint).count_ones()) <= rows
    }

    /// Puts `new` in as many slots that hold `old` as there are `copies`. Returns how many found no such slot.
    fn replace(&mut self, old: u8, new: u8, mut copies: Diff) -> Diff {
        let mut slots = self.slots_with(old);
        while copies > 0 && slots != 0 {
            self.fingerprints[slots.trailing_zeros() as usize] = new;
            slots &= slots - 1;
            copies -= 1;
        }
        copies
    }

    /// A bit for each slot that holds this `fingerprint`.
    fn slots_with(&self, fingerprint: u8) -> u16 {
        (0..SLOTS).fold(0, |slots, slot| slots | u16::from(self.fingerprints[slot] == fingerprint) << slot)
    }
}
