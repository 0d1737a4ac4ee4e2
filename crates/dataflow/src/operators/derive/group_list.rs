//! The [counts](super::counts) of the groups of 32 neighbouring ids, packed to the bit.
//!
//! An *entry* is a group's code and its count. The entries lie end to end in the order of their ids, so they need not name
//! those. Each field is as wide as this list's values need. With codes from 400 to 403 and counts up to 4, an entry has four bits:
//!
//! ```text
//! lengths    2 0 1 ...
//! entries    | code 401, count 3 | code 400, count 1 | code 403, count 1 |      the last is of the third id
//! stored     | 1, 2              | 0, 0              | 3, 0              |      the code less the base, and the count less one
//! ```
//!
//! Invariant: every bit after the last entry is zero.

use std::ops::Range;

use deltaflow_model::prefetch_at;

/// A list has this many ids, which makes its fixed part one line of the CPU's cache.
pub(super) const LIST_IDS: usize = 32;
/// A greater count would widen all of a list's entries for one group's sake.
pub(super) const MAX_COUNT: u32 = 256;
/// A list has no more entries than this, since adding or removing one moves the later ones.
const MAX_ENTRIES: usize = 1024;
const WORD_BITS: usize = u64::BITS as usize;

/// The entries of some ids, each of which is named by its `slot` among them.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct GroupList {
    /// How many entries each id has.
    lengths: [u8; LIST_IDS],
    words: Box<[u64]>,
    form: EntryForm,
    len: u16,
    /// How many groups of these ids the list's owner keeps elsewhere.
    pub(super) others: u32,
}

/// One group of an id.
#[derive(Clone, Copy)]
pub(super) struct GroupEntry {
    pub(super) code: u32,
    /// From one to [`MAX_COUNT`].
    pub(super) count: u32,
}

/// How a list's entries are packed. The default fits no entry.
#[derive(Clone, Copy, Default)]
struct EntryForm {
    base: u32,
    code_bits: u8,
    count_bits: u8,
}

impl GroupList {
    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// Prefetches what a change to the id in `slot` may read or move.
    #[inline]
    pub(super) fn prefetch(&self, slot: usize) {
        let start = self.entries_of(slot).start * self.form.bits() / 8;
        prefetch_at(self.words.as_ptr().addr() + start, self.heap_bytes() - start);
    }

    /// The position and the count of the entry that has this `code` among those of `slot`.
    #[inline]
    pub(super) fn find(&self, slot: usize, code: u32) -> Option<(usize, u32)> {
        let mut entries = self.entries_of(slot).map(|at| (at, self.get(at)));
        entries.find(|(_, entry)| entry.code == code).map(|(at, entry)| (at, entry.count))
    }

    /// Replaces the entry `at` a position.
    #[inline]
    pub(super) fn set(&mut self, at: usize, entry: GroupEntry) {
        if !self.form.fits(entry) {
            self.repack_for(entry);
        }
        self.put(at, entry);
    }

    /// Adds an `entry` to `slot`, unless there is no room.
    #[inline]
    pub(super) fn insert(&mut self, slot: usize, entry: GroupEntry) -> bool {
        if usize::from(self.len) == MAX_ENTRIES || self.lengths[slot] == u8::MAX {
            return false;
        } else if !self.form.fits(entry) {
            self.repack_for(entry);
        }
        let at = self.entries_of(slot).end;
        self.lengths[slot] += 1;
        self.len += 1;
        let used_words = self.used_words();
        if used_words > self.words.len() {
            self.resize(used_words);
        }
        let bits = self.form.bits();
        let words = &mut self.words[at * bits / WORD_BITS..used_words];
        let earlier = words[0] & low_bits(at * bits % WORD_BITS);
        words[0] ^= earlier;
        let mut carried = earlier;
        for word in words {
            carried = std::mem::replace(word, *word << bits | carried) >> (WORD_BITS - bits);
        }
        self.put(at, entry);
        true
    }

    /// Removes the entry `at` a position, which is one of `slot`.
    #[inline]
    pub(super) fn remove(&mut self, slot: usize, at: usize) {
        let bits = self.form.bits();
        let used_words = self.used_words();
        let words = &mut self.words[at * bits / WORD_BITS..used_words];
        let earlier_mask = low_bits(at * bits % WORD_BITS);
        let earlier = words[0] & earlier_mask;
        let mut carried = 0;
        for word in words.iter_mut().rev() {
            carried = std::mem::replace(word, *word >> bits | carried) << (WORD_BITS - bits);
        }
        words[0] = words[0] & !earlier_mask | earlier;
        self.lengths[slot] -= 1;
        self.len -= 1;
        // The spare word keeps a list whose entries come and go from being copied each time.
        if self.len == 0 {
            *self = Self { others: self.others, ..Self::default() };
        } else if allocated_words(self.used_words() + 1) < self.words.len() {
            self.resize(self.used_words());
        }
    }

    /// Replaces each code by its place in `new_codes`, which ascend by no more than one at a time.
    pub(super) fn renumber(&mut self, new_codes: &[u32]) {
        let old = self.form;
        self.form.base = if self.len == 0 { 0 } else { new_codes[old.base as usize] };
        for at in 0..self.len.into() {
            let entry = old.unpack(self.stored(at));
            self.put(at, GroupEntry { code: new_codes[entry.code as usize], ..entry });
        }
    }

    #[inline]
    fn entries_of(&self, slot: usize) -> Range<usize> {
        // A loop of fixed length is vectorized.
        let earlier = |(other, &length): (u8, &u8)| u16::from(length & 0_u8.wrapping_sub((other < slot as u8).into()));
        let start = usize::from((0..LIST_IDS as u8).zip(&self.lengths).map(earlier).sum::<u16>());
        start..start + usize::from(self.lengths[slot])
    }

    #[inline]
    fn used_words(&self) -> usize {
        (usize::from(self.len) * self.form.bits()).div_ceil(WORD_BITS)
    }

    #[inline]
    fn get(&self, at: usize) -> GroupEntry {
        self.form.unpack(self.stored(at))
    }

    /// The bits of an entry. It may lie in two words.
    #[inline]
    fn stored(&self, at: usize) -> u64 {
        let first_bit = at * self.form.bits();
        let low = self.words[first_bit / WORD_BITS];
        let high = self.words[(first_bit + self.form.bits() - 1) / WORD_BITS];
        let both = u128::from(high) << WORD_BITS | u128::from(low);
        (both >> (first_bit % WORD_BITS)) as u64 & low_bits(self.form.bits())
    }

    /// Writes an `entry` that fits the form.
    #[inline]
    fn put(&mut self, at: usize, entry: GroupEntry) {
        let first_bit = at * self.form.bits();
        let flipped = u128::from(self.stored(at) ^ self.form.pack(entry)) << (first_bit % WORD_BITS);
        self.words[first_bit / WORD_BITS] ^= flipped as u64;
        self.words[(first_bit + self.form.bits() - 1) / WORD_BITS] ^= (flipped >> WORD_BITS) as u64;
    }

    fn resize(&mut self, used_words: usize) {
        let mut words = vec![0; allocated_words(used_words)];
        let kept = self.words.len().min(used_words);
        words[..kept].copy_from_slice(&self.words[..kept]);
        self.words = words.into();
    }

    /// Packs the entries in the narrowest form that fits them and one more.
    #[cold]
    fn repack_for(&mut self, more: GroupEntry) {
        let entries = Vec::from_iter((0..self.len.into()).map(|at| self.get(at)));
        self.form = EntryForm::fitting(entries.iter().copied().chain([more]));
        self.words = vec![0; allocated_words(self.used_words())].into();
        entries.into_iter().enumerate().for_each(|(at, entry)| self.put(at, entry));
    }
}

impl EntryForm {
    /// The narrowest form for some `entries`. The codes that it has to spare are on both sides of theirs.
    fn fitting(entries: impl Iterator<Item = GroupEntry> + Clone) -> Self {
        let codes = entries.clone().map(|entry| entry.code);
        let least = codes.clone().min().unwrap_or(0);
        let most = codes.max().unwrap_or(0);
        let bits_of = |value: u32| (u32::BITS - value.leading_zeros()) as u8;
        let code_bits = bits_of(most - least);
        let spare = low_bits(code_bits.into()) as u32 - (most - least);
        let count_bits = bits_of(entries.fold(1, |all, entry| all | (entry.count - 1)));
        Self { base: least.saturating_sub(spare / 2), code_bits, count_bits }
    }

    #[inline]
    fn bits(self) -> usize {
        usize::from(self.code_bits + self.count_bits)
    }

    #[inline]
    fn fits(self, GroupEntry { code, count }: GroupEntry) -> bool {
        let distance = u64::from(code).wrapping_sub(self.base.into());
        self.count_bits > 0 && distance >> self.code_bits == 0 && (count - 1) >> self.count_bits == 0
    }

    #[inline]
    fn pack(self, GroupEntry { code, count }: GroupEntry) -> u64 {
        u64::from(code - self.base) << self.count_bits | u64::from(count - 1)
    }

    #[inline]
    fn unpack(self, stored: u64) -> GroupEntry {
        let count = (stored & low_bits(self.count_bits.into())) as u32 + 1;
        GroupEntry { code: self.base + (stored >> self.count_bits) as u32, count }
    }
}

#[inline]
fn low_bits(bits: usize) -> u64 {
    (1 << bits) - 1
}

/// Rounds a number of words up as the allocator does, to three leading bits, so that all the room is both usable and counted.
#[inline]
fn allocated_words(words: usize) -> usize {
    let spare_bits = (words | 8).ilog2() - 2;
    (words + (1 << spare_bits) - 1) >> spare_bits << spare_bits
}
