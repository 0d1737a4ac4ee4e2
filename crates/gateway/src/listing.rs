//! Takes the rows of an answer one at a time, without holding more than a chunk of them or blocking an async thread.

use deltaflow_cluster::{RowSet, RowStream, unreadable};
use deltaflow_model::{Chunk, Diff, Result};

use crate::offload::offload_if;

/// The rows of an answer that have yet to be sent. A row is listed once for each of its copies.
pub(crate) struct RowListing {
    /// It is `None` only while a chunk is being read.
    stream: Option<RowStream>,
    chunk: Chunk,
    /// The position in `chunk` of the next row, and how many of its copies have been listed.
    row: usize,
    listed_copies: Diff,
}

impl RowListing {
    pub(crate) fn new(rows: &RowSet) -> Self {
        Self { stream: Some(rows.stream()), chunk: Chunk::empty(&[]), row: 0, listed_copies: 0 }
    }

    /// Returns the next row, as a chunk and a position in it. If this is cancelled, the listing must be dropped.
    pub(crate) async fn next(&mut self) -> Result<Option<(&Chunk, usize)>> {
        loop {
            match self.chunk.diffs().get(self.row) {
                Some(&copies) if self.listed_copies < copies => {
                    self.listed_copies += 1;
                    return Ok(Some((&self.chunk, self.row)));
                }
                Some(_) => self.row += 1,
                None => {
                    let mut stream = self.stream.take().expect("a listing is not used after it was cancelled");
                    let (chunk, stream) = offload_if(stream.may_block(), move || (stream.try_next(), stream)).await;
                    self.stream = Some(stream);
                    let Some(chunk) = chunk.map_err(unreadable)? else { return Ok(None) };
                    self.chunk = chunk;
                    self.row = 0;
                }
            }
            self.listed_copies = 0;
        }
    }
}
