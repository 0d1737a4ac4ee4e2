//! Measures state.

/// The size of some state, counting updates that will cancel when they are merged.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::AddAssign, derive_more::Sum)]
pub struct StateSize {
    /// The number of updates.
    pub rows: usize,
    pub(crate) retractions: usize,
    pub(crate) replacements: usize,
    /// The bytes in memory and on disk together.
    pub bytes: usize,
    /// How many of those bytes are in key tables, and not in runs.
    pub key_table_bytes: usize,
}

impl StateSize {
    pub(crate) fn of_key_table(rows: usize, bytes: usize) -> Self {
        Self { rows, bytes, key_table_bytes: bytes, ..Self::default() }
    }

    /// How many rows would disappear if these runs were merged with all older ones.
    pub fn undone_rows(self) -> usize {
        2 * self.retractions + self.replacements
    }
}
