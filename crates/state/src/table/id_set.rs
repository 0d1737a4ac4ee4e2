//! The ids of a [group](super::group) that one of its members holds.

use super::ids::KeyId;

/// A bit for each id, and a count for each block of them.
#[derive(Default)]
pub(crate) struct IdSet {
    words: Vec<u64>,
    block_bits: u32,
    block_lens: Vec<u16>,
    len: usize,
}

impl IdSet {
    pub(super) fn new(block_bits: u32) -> Self {
        Self { block_bits, ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.words) + size_of_val(&*self.block_lens)
    }

    /// No id from this one on is in the set.
    pub(crate) fn end(&self) -> usize {
        64 * self.words.len()
    }

    /// Whether the set has `id`, which may be [`NO_ID`](super::ids::NO_ID).
    #[inline(always)]
    pub(crate) fn has(&self, id: KeyId) -> bool {
        self.words.get(id as usize / 64).is_some_and(|word| word >> (id % 64) & 1 == 1)
    }

    /// Adds an `id` that the set lacks.
    #[inline]
    pub(crate) fn insert(&mut self, id: KeyId) {
        let block = id as usize >> self.block_bits;
        self.words.resize(self.words.len().max(id as usize / 64 + 1), 0);
        self.block_lens.resize(self.block_lens.len().max(block + 1), 0);
        self.words[id as usize / 64] |= 1 << (id % 64);
        self.block_lens[block] += 1;
        self.len += 1;
    }

    /// Removes an `id` that the set has, and says whether that was the last of its block.
    #[inline]
    pub(crate) fn remove(&mut self, id: KeyId) -> bool {
        let block_len = &mut self.block_lens[id as usize >> self.block_bits];
        self.words[id as usize / 64] &= !(1 << (id % 64));
        *block_len -= 1;
        self.len -= 1;
        *block_len == 0
    }

    /// Removes the greatest id.
    pub(super) fn pop(&mut self) -> Option<KeyId> {
        while self.words.pop_if(|word| *word == 0).is_some() {}
        let id = (self.end() - 1.min(self.end())) as KeyId - self.words.last()?.leading_zeros();
        self.remove(id);
        Some(id)
    }
}
