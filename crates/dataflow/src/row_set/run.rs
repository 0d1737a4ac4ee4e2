//! A sorted run of rows, as a sequence of packed blocks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Chunk, Diff, Packed, diffs, ranges_within};
use serde::{Deserialize, Serialize};

use super::has_retractions;
use super::store::{RowStore, StoredBytes};

/// Sorted, consolidated rows that never change. Unlike an arrangement's run, it has no index and is in
/// the order of its values, since it is only ever read from first to last.
#[derive(Debug, Default)]
pub struct SortedRun {
    blocks: Vec<Arc<RowBlock>>,
    summary: RowSummary,
    packed_bytes: usize,
    largest_block_bytes: usize,
}

/// Consecutive rows of a run.
#[derive(Debug)]
pub(super) struct RowBlock {
    summary: RowSummary,
    packed_bytes: usize,
    packed: StoredBytes,
}

/// One block of a run, in the form in which it is sent and saved.
#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedRows {
    summary: RowSummary,
    packed: Bytes,
}

/// What is known of some rows without reading them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct RowSummary {
    len: usize,
    value_bytes: usize,
    checksum: u64,
    volume: Diff,
    has_retractions: bool,
}

/// Builds a run from rows or blocks that are given in order.
pub struct SortedRunBuilder {
    store: RowStore,
    run: SortedRun,
    /// Rows that are too few for a block so far.
    pending: Vec<Chunk>,
    pending_bytes: usize,
}

impl SortedRun {
    /// The number of rows.
    pub fn len(&self) -> usize {
        self.summary.len
    }

    /// Whether the run has no rows.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The size of the blocks, in memory or on disk.
    pub fn packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    /// The size of the rows once they are unpacked.
    pub fn value_bytes(&self) -> usize {
        self.summary.value_bytes
    }

    /// The [checksum](Chunk::checksum) of the rows.
    pub fn checksum(&self) -> u64 {
        self.summary.checksum
    }

    /// Divides the run into parts of at most `max_bytes`, or of one block, that can be sent or saved one at a time.
    pub fn parts(&self, max_bytes: usize) -> Vec<Range<usize>> {
        ranges_within(max_bytes, self.blocks.iter().map(|block| block.packed_bytes))
    }

    /// Reads the blocks of one of the [`parts`](Self::parts), without unpacking them.
    pub fn encode(&self, part: Range<usize>) -> Vec<EncodedRows> {
        let blocks = &self.blocks[part];
        blocks.iter().for_each(|block| block.prefetch());
        blocks.iter().map(|block| EncodedRows { summary: block.summary, packed: block.packed.read() }).collect()
    }

    /// Reads again each block whose last read failed, and fails as that did unless the fault has passed.
    pub fn reread_failed_blocks(&self) {
        self.blocks.iter().filter(|block| block.packed.has_failed()).for_each(|block| drop(block.packed.read()));
    }

    /// About the most memory that a reader holds for this run: a block, its part of a sum, and the list of the others.
    pub fn stream_bytes(&self) -> usize {
        2 * self.largest_block_bytes + size_of_val(&*self.blocks)
    }

    /// The unpacked size of the largest block, which a reader of the run must have room for.
    pub(super) fn largest_block_bytes(&self) -> usize {
        self.largest_block_bytes
    }

    pub(super) fn has_retractions(&self) -> bool {
        self.summary.has_retractions
    }

    pub(super) fn blocks(&self) -> &[Arc<RowBlock>] {
        &self.blocks
    }
}

impl RowBlock {
    pub(super) fn unpack(&self) -> Chunk {
        postcard::from_bytes(&self.packed.read()).expect("a block holds what was packed into it")
    }

    pub(super) fn prefetch(&self) {
        self.packed.prefetch();
    }
}

impl SortedRunBuilder {
    /// Starts a run whose blocks `store` will hold.
    pub fn new(store: &RowStore) -> Self {
        Self { store: store.clone(), run: SortedRun::default(), pending: Vec::new(), pending_bytes: 0 }
    }

    /// Appends the next block of a run that was [encoded](SortedRun::encode).
    pub fn push_encoded(&mut self, EncodedRows { summary, packed }: EncodedRows) {
        let total = &mut self.run.summary;
        total.len += summary.len;
        total.value_bytes += summary.value_bytes;
        total.checksum = total.checksum.wrapping_add(summary.checksum);
        // This fails if the diffs could overflow, so that readers can count or consolidate the rows without checks.
        total.volume = diffs::add(total.volume, summary.volume);
        total.has_retractions |= summary.has_retractions;
        self.run.packed_bytes += packed.len();
        self.run.largest_block_bytes = self.run.largest_block_bytes.max(summary.value_bytes);
        let block = RowBlock { summary, packed_bytes: packed.len(), packed: self.store.keep(packed) };
        self.run.blocks.push(Arc::new(block));
    }

    /// Appends consolidated rows that sort after all earlier ones.
    pub(super) fn push(&mut self, rows: Chunk) {
        self.pending_bytes += rows.value_bytes();
        self.pending.extend(Some(rows).filter(|rows| !rows.is_empty()));
        if self.pending_bytes >= self.store.block_bytes() {
            self.pack(false);
        }
    }

    /// Returns the finished run.
    pub fn finish(mut self) -> Arc<SortedRun> {
        if !self.pending.is_empty() {
            self.pack(true);
        }
        Arc::new(self.run)
    }

    /// Packs the pending rows into blocks. Unless the run `is_ending`, the rows of the last block stay pending.
    fn pack(&mut self, is_ending: bool) {
        let rows = Chunk::concat(&std::mem::take(&mut self.pending));
        let fixed_bytes = rows.fixed_row_bytes();
        let sizes = rows.long_string_bytes_by_row().into_iter().map(|long_bytes| fixed_bytes + long_bytes);
        let mut ranges = ranges_within(self.store.block_bytes(), sizes);
        self.pending.extend(ranges.pop_if(|_| !is_ending).map(|last| rows.slice(last)));
        self.pending_bytes = self.pending.iter().map(Chunk::value_bytes).sum();
        for range in ranges {
            let rows = rows.slice(range);
            let summary = RowSummary {
                len: rows.len(),
                value_bytes: rows.value_bytes(),
                checksum: rows.checksum(),
                volume: diffs::volume(rows.diffs()),
                has_retractions: has_retractions(&rows),
            };
            let packed = postcard::to_stdvec(&Packed::new(&rows)).expect("rows are plain data");
            self.push_encoded(EncodedRows { summary, packed: packed.into_boxed_slice().into() });
        }
    }
}
