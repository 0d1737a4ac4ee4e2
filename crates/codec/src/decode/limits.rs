//! The limits on the size of one batch.

use deltaflow_model::{Code, Error};

/// The most rows that one batch may hold.
pub const MAX_ROWS: usize = 100_000;

/// The most rows that one part of an import may hold.
pub(super) const MAX_PART_ROWS: usize = 1_000_000;

/// The most bytes that one batch may hold. The limit applies to the body as it is sent, and again after decompression
/// and the expansion of dictionaries.
pub const MAX_BYTES: usize = 64 << 20;

/// The error for a batch that exceeds [`MAX_ROWS`] or [`MAX_BYTES`].
pub(crate) fn too_large() -> Error {
    let message = format!("a batch may hold at most {MAX_ROWS} rows and {} MiB", MAX_BYTES >> 20);
    let detail = format!("A part of an import may hold {MAX_PART_ROWS} rows.");
    Error::new(Code::TooLarge, message).with_detail(detail).with_hint("Send it as several batches.")
}

/// The error for a part of an import in which more than [`MAX_ROWS`] are malformed.
pub(super) fn too_many_malformed() -> Error {
    Error::new(Code::TooLarge, format!("more than {MAX_ROWS} rows are malformed")).with_hint("Send smaller parts.")
}
