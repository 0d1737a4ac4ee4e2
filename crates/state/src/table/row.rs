//! Reads the words of a row where they lie, whether they are packed or not.

/// A buffer of packed rows ends with this many spare bytes, so that a whole word can be read at any field.
pub(super) const WORD_BYTES: usize = size_of::<u64>();

/// A row in a slot or in the undo log.
#[derive(Clone, Copy)]
pub(super) struct StoredRow<'a> {
    /// The bytes from the start of the row on.
    pub(super) data: &'a [u8],
    pub(super) fields: &'a [RowField],
}

/// A word is stored as its distance from `base`, which has only the bits of `mask`. They are rotated left by `rotation`
/// within the word that begins at `byte`.
#[derive(Clone, Copy)]
pub(super) struct RowField {
    pub(super) base: i64,
    pub(super) mask: u64,
    pub(super) byte: u32,
    pub(super) rotation: u32,
}

impl StoredRow<'_> {
    #[inline(always)]
    pub(super) fn word(self, at: usize) -> i64 {
        self.fields[at].read(self.data)
    }

    #[inline]
    pub(super) fn unpack(self, words: &mut [i64]) {
        words.iter_mut().zip(self.fields).for_each(|(word, field)| *word = field.read(self.data));
    }
}

impl RowField {
    /// The fields of a row of this `width` whose words lie unpacked from `first_byte` on.
    pub(super) fn unpacked(width: usize, first_byte: usize) -> Box<[Self]> {
        let bytes = (first_byte as u32..).step_by(WORD_BYTES).take(width);
        bytes.map(|byte| Self { base: 0, mask: u64::MAX, byte, rotation: 0 }).collect()
    }

    #[inline(always)]
    pub(super) fn fits(&self, word: i64) -> bool {
        word.wrapping_sub(self.base) as u64 & !self.mask == 0
    }

    #[inline(always)]
    fn read(&self, data: &[u8]) -> i64 {
        self.base.wrapping_add_unsigned(load(data, self.byte as usize).rotate_right(self.rotation) & self.mask)
    }
}

/// Appends the `words` of a row to `bytes`, unpacked.
#[inline]
pub(super) fn append_unpacked(bytes: &mut Vec<u8>, words: &[i64]) {
    bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}

#[inline(always)]
pub(super) fn load(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + WORD_BYTES].try_into().expect("the range is as long as a word"))
}

#[inline(always)]
pub(super) fn store(bytes: &mut [u8], at: usize, word: u64) {
    bytes[at..at + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
}
