//! Keeps the rows that have arrived from other shards in blocks, each of which is spilled and read back as one.
//!
//! Most payloads are a few hundred bytes, and a replica that is a minute behind holds hundreds of thousands of them. If it
//! waited for the disk once for each, it would never catch up. Rows are used in about the order in which they arrive from
//! each sender, so a block that has been read back stays in the pool for the rest of its rows.

use std::sync::Arc;

use deltaflow_model::Packed;
use parking_lot::Mutex;

use crate::{Buffer, BufferPool, MemoryBudget, Spillable};

/// A block of this size takes about as long to read as the disk takes to answer.
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// A replica has about one block in use for each replica that sends to it, of which there are at most a hundred.
const MIN_BLOCKS_IN_POOL: usize = 128;

type BlockContent = Arc<Vec<Arc<Packed>>>;

/// Gathers received rows into blocks.
pub(super) struct Blocks {
    pool: Arc<BufferPool<BlockContent>>,
    /// The block that is being filled, which is the only one outside the pool.
    open: Arc<Mutex<ReceivedBlock>>,
    open_bytes: usize,
}

enum ReceivedBlock {
    Open(Vec<Arc<Packed>>),
    Sealed(Arc<Buffer<BlockContent>>),
}

/// Packed rows that have arrived, and are in memory or on disk.
pub(crate) struct ReceivedRows {
    block: Arc<Mutex<ReceivedBlock>>,
    index: usize,
    weight: usize,
    /// Whether the block has no other rows.
    is_alone: bool,
}

impl Blocks {
    pub(super) fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { pool: BufferPool::for_shard_exchange(memory), open: ReceivedBlock::empty(), open_bytes: 0 }
    }

    /// Whether the blocks fit neither in memory nor on disk.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.pool.is_overdrawn()
    }

    /// Takes charge of `rows`.
    pub(super) fn hold(&mut self, rows: Packed) -> ReceivedRows {
        let block_bytes = MAX_BLOCK_BYTES.min(self.pool.limit_bytes() / MIN_BLOCKS_IN_POOL);
        let weight = rows.weight();
        let bytes = size_in_memory(&rows);
        if bytes >= block_bytes {
            let block = ReceivedBlock::Sealed(self.pool.hold(Arc::new(vec![Arc::new(rows)])));
            return ReceivedRows { block: Arc::new(Mutex::new(block)), index: 0, weight, is_alone: true };
        }
        let block = Arc::clone(&self.open);
        let mut open = block.lock();
        let ReceivedBlock::Open(pieces) = &mut *open else { unreachable!("a block is replaced when it is sealed") };
        let index = pieces.len();
        pieces.push(Arc::new(rows));
        self.open_bytes += bytes;
        if self.open_bytes >= block_bytes {
            *open = ReceivedBlock::Sealed(self.pool.hold(Arc::new(std::mem::take(pieces))));
            self.open = ReceivedBlock::empty();
            self.open_bytes = 0;
        }
        drop(open);
        ReceivedRows { block, index, weight, is_alone: false }
    }
}

impl ReceivedBlock {
    fn empty() -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self::Open(Vec::new())))
    }
}

impl ReceivedRows {
    /// The rows, which are read from disk if their block was spilled.
    pub(super) fn read(&self) -> Arc<Packed> {
        match &mut *self.block.lock() {
            ReceivedBlock::Open(pieces) => Arc::clone(&pieces[self.index]),
            ReceivedBlock::Sealed(buffer) => {
                if !self.is_alone {
                    *buffer = buffer.in_memory();
                }
                Arc::clone(&buffer.read()[self.index])
            }
        }
    }

    /// Has the disk begin to read the rows, if their block was spilled.
    pub(super) fn prefetch(&self) {
        if let ReceivedBlock::Sealed(buffer) = &*self.block.lock() {
            buffer.prefetch();
        }
    }

    /// The [weight](deltaflow_model::weight) of the rows.
    pub(super) fn weight(&self) -> usize {
        self.weight
    }
}

impl Spillable for BlockContent {
    fn bytes(&self) -> usize {
        self.iter().map(|rows| size_in_memory(rows)).sum()
    }
}

/// Rows that are all alike pack into no bytes at all, and must still fill a block.
fn size_in_memory(rows: &Packed) -> usize {
    size_of::<Packed>() + rows.heap_bytes()
}

#[cfg(test)]
mod tests {
    use deltaflow_model::Chunk;

    use super::*;

    fn reads_by_this_thread() -> usize {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
    }

    #[test]
    fn a_backlog_of_small_payloads_comes_back_from_disk_in_few_reads() {
        const SENDERS: i64 = 4;
        const PAYLOADS: i64 = 10_000;
        let rows = |first: i64| {
            Chunk::new(vec![Vec::from_iter((0..40).map(|row| first * 1_000_003 * row)).into()], vec![1; 40])
        };
        let folder = tempfile::tempdir().unwrap();
        let mut blocks = Blocks::new(&MemoryBudget::new(64 << 20, folder.path().into()));
        // The senders' backlogs arrive one after the other, and are used side by side.
        let held = Vec::from_iter((0..SENDERS * PAYLOADS).map(|first| blocks.hold(Packed::new(&rows(first)))));
        assert!(!blocks.is_overdrawn());

        let before = reads_by_this_thread();
        for first in (0..PAYLOADS).flat_map(|payload| (0..SENDERS).map(move |sender| sender * PAYLOADS + payload)) {
            assert_eq!(held[first as usize].read().unpack(), rows(first));
        }
        let reads = reads_by_this_thread() - before;
        assert!((100..held.len() / 20).contains(&reads), "{reads} reads");
    }
}
