//! Gives each key a dense id.
//!
//! Ids are handed out a block at a time, so keys that arrive together lie together, and their values pack into few bits.
//! Invariant: an id never leaves its worker, and decides neither an answer nor the order of one.

use std::collections::VecDeque;

/// The number of a key in its [group](crate::KeyGroup), and the position of its slots.
pub type KeyId = u32;

/// Stands for a key that has no id.
pub(crate) const NO_ID: KeyId = KeyId::MAX;

/// A block is filled again once this fraction of it is free, which bounds the slots that lie unused.
const REUSE_FRACTION: usize = 8;

/// Knows which ids are in use.
pub(super) struct IdAllocator {
    block_bits: u32,
    /// For each id that has been handed out, whether it is free again.
    free: Vec<u64>,
    /// How many ids have ever been in use.
    end: usize,
    blocks: Vec<BlockUse>,
    /// The blocks that have enough free ids. The first is being filled.
    reusable: VecDeque<usize>,
    /// The search for a free id of that block goes on from this position in it.
    searched: usize,
}

#[derive(Clone, Copy, Default)]
struct BlockUse {
    free: usize,
    is_reusable: bool,
}

impl IdAllocator {
    pub(super) fn new(block_bits: u32) -> Self {
        Self { block_bits, free: Vec::new(), end: 0, blocks: Vec::new(), reusable: VecDeque::new(), searched: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.free) + size_of_val(&*self.blocks)
    }

    /// No id from this one on has ever been in use.
    #[inline]
    pub(super) fn end(&self) -> usize {
        self.end
    }

    #[inline]
    pub(super) fn is_free(&self, id: KeyId) -> bool {
        self.free[id as usize / 64] >> (id % 64) & 1 == 1
    }

    /// Takes an id. Those of a block that was empty come in ascending order.
    pub(super) fn take(&mut self) -> KeyId {
        while let Some(&block) = self.reusable.front() {
            let start = block << self.block_bits;
            let end = self.end.min(start + (1 << self.block_bits));
            if let Some(id) = (start + self.searched..end).find(|&id| self.is_free(id as KeyId)) {
                self.searched = id + 1 - start;
                self.free[id / 64] &= !(1 << (id % 64));
                self.blocks[block].free -= 1;
                return id as KeyId;
            }
            self.reusable.pop_front();
            self.searched = 0;
            self.blocks[block].is_reusable = false;
            self.offer(block);
        }
        self.take_new()
    }

    /// Takes an `id` that has never been in use, and leaves free the unused ones before it.
    pub(super) fn skip_to(&mut self, id: KeyId) {
        assert!(id as usize >= self.end, "ids are restored in ascending order");
        while let Some(skipped) = Some(self.take_new()).filter(|&new| new < id) {
            self.give_back(skipped);
        }
    }

    fn take_new(&mut self) -> KeyId {
        let id = self.end;
        assert!(id < NO_ID as usize, "one worker cannot hold more than 4 billion keys of one table or view");
        self.end += 1;
        self.free.resize(self.end.div_ceil(64), 0);
        self.blocks.resize((id >> self.block_bits) + 1, BlockUse::default());
        id as KeyId
    }

    /// Frees an id, and says whether its whole block is now free.
    pub(super) fn give_back(&mut self, id: KeyId) -> bool {
        assert!(!self.is_free(id), "an id is freed once");
        let block = id as usize >> self.block_bits;
        self.free[id as usize / 64] |= 1 << (id % 64);
        self.blocks[block].free += 1;
        self.offer(block);
        let is_empty = self.blocks[block].free == 1 << self.block_bits;
        if is_empty && self.reusable.front() == Some(&block) {
            self.searched = 0;
        }
        is_empty
    }

    fn offer(&mut self, block: usize) {
        let BlockUse { free, is_reusable } = &mut self.blocks[block];
        if !*is_reusable && *free * REUSE_FRACTION >= 1 << self.block_bits {
            *is_reusable = true;
            self.reusable.push_back(block);
        }
    }
}
