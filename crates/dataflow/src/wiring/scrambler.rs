//! Cuts and shuffles the changes of a time, so that tests of a few rows show what only very wide ticks otherwise would.
//!
//! Invariant: a scrambler does nothing that other workers and a wide tick could not do, so no answer may change.

use std::cell::RefCell;

use deltaflow_model::Chunk;

/// The random choices of one worker. See [`Shape::scramble_seed`](crate::Shape::scramble_seed).
pub(crate) struct Scrambler(RefCell<fastrand::Rng>);

impl Scrambler {
    /// An operator may begin on a time that is not complete once more than this weight of it has arrived.
    pub(super) const EARLY_WEIGHT: usize = 8;

    pub(crate) fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed).into())
    }

    /// Cuts `rows` into one, two or three pieces, unless their time has many `others` already. Pieces would otherwise
    /// multiply at each operator.
    pub(super) fn cut(&self, rows: &Chunk, others: usize) -> Vec<Chunk> {
        const MANY_PIECES: usize = 8;
        if others >= MANY_PIECES {
            return vec![rows.clone()];
        }
        let random = &mut *self.0.borrow_mut();
        let cuts = random.usize(..3).min(rows.len().saturating_sub(1));
        let mut bounds = Vec::from_iter((0..cuts).map(|_| random.usize(1..rows.len())).chain([0]));
        bounds.sort_unstable();
        bounds.dedup();
        bounds.push(rows.len());
        bounds.windows(2).map(|bounds| rows.slice(bounds[0]..bounds[1])).collect()
    }

    /// Whether a chunk that its reader could take at once is queued all the same.
    pub(super) fn delays(&self) -> bool {
        self.0.borrow_mut().bool()
    }

    /// The place of a new piece among this many `others`.
    pub(super) fn place_among(&self, others: usize) -> usize {
        self.0.borrow_mut().usize(..=others)
    }

    /// The weight of an operator's next part, of which this much is `waiting`.
    pub(super) fn part_weight(&self, waiting: usize) -> usize {
        self.0.borrow_mut().usize(1..=1 + waiting / 2)
    }
}
