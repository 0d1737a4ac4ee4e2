//! The sizes of a key table's parts. None of them changes an answer.

use std::time::Duration;

/// How large the parts of a key table are.
#[derive(Clone, Copy, Debug)]
pub struct TableSizes {
    /// A table of more rows than this turns into runs, and a stream of more keys adds none, even if it has the memory.
    pub(crate) max_rows: usize,
    /// The most keys in a segment of the index, until the table is large.
    pub(super) segment_keys: usize,
    /// A block has two to the power of this many slots. It is at most 15.
    pub(crate) block_bits: u32,
    /// A chunk of the undo log has two to the power of this many entries.
    pub(super) log_chunk_bits: u32,
    /// The most strings of one column that are stored once for all rows.
    pub(super) dictionary_strings: usize,
    /// A snapshot holds the undo log for at least this much commit time, which is longer than lookups keep theirs.
    pub(super) rescue_age: Duration,
    /// A snapshot may hold this much of the undo log, however small the table is.
    pub(super) rescue_bytes: usize,
    /// The keys that have changed since the last image may have this weight, however small the table is.
    pub(super) journal_weight: usize,
    /// An image's runs are merged until they have this weight, and stay in memory until then.
    pub(super) small_run_weight: usize,
    /// How many entries and ids one call frees, besides two for each row that it writes.
    pub(crate) upkeep_steps: usize,
    /// About how many expired rows are deleted at once.
    pub(super) expired_rows: usize,
}

impl TableSizes {
    /// The sizes for real work.
    pub const USUAL: Self = Self {
        max_rows: 1 << 31,
        segment_keys: 1024,
        block_bits: 12,
        log_chunk_bits: 9,
        dictionary_strings: 1024,
        rescue_age: Duration::from_secs(3),
        rescue_bytes: 1 << 20,
        journal_weight: 16 << 10,
        small_run_weight: 64 << 10,
        upkeep_steps: 1024,
        expired_rows: 8 << 10,
    };

    /// Sizes for tests, with which a few rows take every path.
    pub const TINY: Self = Self {
        max_rows: 1 << 31,
        segment_keys: 16,
        block_bits: 3,
        log_chunk_bits: 3,
        dictionary_strings: 2,
        rescue_age: Duration::ZERO,
        rescue_bytes: 0,
        journal_weight: 1024,
        small_run_weight: 8,
        upkeep_steps: 1,
        expired_rows: 2,
    };

    /// For tests: the same sizes, with which a table turns into runs once it has more than `max_rows`.
    pub const fn up_to(self, max_rows: usize) -> Self {
        Self { max_rows, ..self }
    }
}
