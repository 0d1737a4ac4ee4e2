//! The limits on the size of one batch.

use deltaflow_model::{Code, Error};

/// The most rows that one batch may hold.
pub const MAX_ROWS: usize = 100_000;

/// The most bytes that one batch may hold. The limit applies to the body as it is sent, and again after decompression
/// and the expansion of dictionaries.
pub const MAX_BYTES: usize = 64 << 20;

/// The error for a batch that exceeds [`MAX_ROWS`] or [`MAX_BYTES`].
pub(crate) fn too_large() -> Error {
    let message = format!("a batch may hold at most {MAX_ROWS} rows and {} MiB", MAX_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Send it as several batches.")
}
