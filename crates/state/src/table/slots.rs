//! One bit-packed row of words for each dense id, changed in place.
//!
//! Each block of slots learns a base and a range of bits for each word. A row that does not fit them is kept *loose*, unpacked
//! beside the block, and the block is packed again only when a few of its rows are loose. So a value that is new to every
//! block, such as a later time, does not make one tick pack the whole table. All the rows of a new block are loose, so a
//! member that has few of its group's keys takes two bytes for each of the others, however wide its rows are.
//!
//! ```text
//! a packed slot:   | 0 | word 0 - its base | word 1 - its base | ... |
//! a loose slot:    | 1 | the row's position among the loose, 15 bits |
//! ```

use deltaflow_model::prefetch_at;

use super::cells::RowShape;
use super::ids::KeyId;
use super::row::{RowField, StoredRow, WORD_BYTES, append_unpacked, load, store};

/// The size of a loose slot, which no packed one is below.
const LOOSE_SLOT_BYTES: usize = size_of::<u16>();
/// A block is first packed when this fraction of it is loose. If its ids come in order, that waits until it is full.
const FIRST_FRACTION: usize = 4;
/// A block is packed again when this fraction of it is loose, so no update pays for packing more rows than this.
const LOOSE_FRACTION: usize = 16;
/// Once packing again has added this much in one write, further rows stay loose. Updates in no order bring all blocks to
/// that point together, and each may grow sixteenfold, before the table can see that it has outgrown its memory.
const MAX_WIDENING_BYTES: usize = 1 << 20;
/// With more blocks than this, the fields of a block are seldom in cache.
const MANY_BLOCKS: usize = 512;

/// Rows by id. Only a slot that has been written may be read.
pub(super) struct SlotArray {
    form: SlotForm,
    block_bits: u32,
    blocks: Vec<SlotBlock>,
    bytes: usize,
    /// What packing again has added since the write began.
    widened_bytes: usize,
}

/// What all the slots of an array have in common.
struct SlotForm {
    shape: RowShape,
    loose_fields: Box<[RowField]>,
}

#[derive(Default)]
struct SlotBlock {
    /// The slots up to the last that has been written, and padding.
    data: Vec<u8>,
    /// This is empty until the block is packed.
    fields: Box<[RowField]>,
    loose: Vec<u8>,
    slot_bytes: u32,
}

impl SlotArray {
    pub(super) fn new(shape: RowShape, block_bits: u32) -> Self {
        let form = SlotForm { shape, loose_fields: RowField::unpacked(shape.width, 0) };
        Self { form, block_bits, blocks: Vec::new(), bytes: 0, widened_bytes: 0 }
    }

    pub(super) fn begin_write(&mut self) {
        self.widened_bytes = 0;
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes + size_of_val(&*self.blocks)
    }

    #[inline(always)]
    pub(super) fn prefetch(&self, id: KeyId) {
        let (block, start) = self.place(id);
        prefetch_at(block.data.as_ptr().addr() + start, block.slot_bytes as usize + WORD_BYTES - 1);
        if self.blocks.len() > MANY_BLOCKS {
            prefetch_at(block.fields.as_ptr().addr(), size_of_val(&*block.fields));
        }
    }

    /// The row of `id`.
    #[inline(always)]
    pub(super) fn get(&self, id: KeyId) -> StoredRow<'_> {
        let (block, start) = self.place(id);
        block.get(start, &self.form)
    }

    /// The rows of `ids`.
    pub(super) fn get_all(&self, ids: &[KeyId]) -> Vec<StoredRow<'_>> {
        let row = |(at, &id): (usize, &KeyId)| {
            ids.get(at + super::AHEAD).inspect(|&&later| self.prefetch(later));
            self.get(id)
        };
        ids.iter().enumerate().map(row).collect()
    }

    /// Marks the row of `id` as vacant.
    #[inline]
    pub(super) fn vacate(&mut self, id: KeyId) {
        let (_, start) = self.place(id);
        let SlotBlock { data, fields, loose, .. } = &mut self.blocks[id as usize >> self.block_bits];
        let RowShape { first_flags: flags, width } = self.form.shape;
        match loose_position(load(data, start)) {
            Some(at) => loose[(at * width + flags) * WORD_BYTES] |= 1,
            None => data[start + fields[flags].byte as usize] |= 1 << fields[flags].rotation,
        }
    }

    /// Writes the row of `id`.
    #[inline]
    pub(super) fn set(&mut self, id: KeyId, row: &[i64]) {
        let slots = 1 << self.block_bits;
        if id as usize >> self.block_bits >= self.blocks.len() {
            self.blocks.resize_with((id as usize >> self.block_bits) + 1, SlotBlock::default);
        }
        let block = &mut self.blocks[id as usize >> self.block_bits];
        let slot = id as usize & (slots - 1);
        if block.set_in_place(&self.form, slot, row) {
            return;
        }
        self.bytes -= block.bytes();
        let loose_rows = block.set_loose(slot, row);
        let is_due = match block.is_packed() {
            true => loose_rows >= slots.div_ceil(LOOSE_FRACTION).max(2) && self.widened_bytes < MAX_WIDENING_BYTES,
            false => loose_rows >= slots / FIRST_FRACTION && (block.len() == slots || loose_rows < block.len()),
        };
        if is_due {
            let former_bytes = block.bytes();
            *block = block.repack(&self.form, slots);
            self.widened_bytes += block.bytes().saturating_sub(former_bytes);
        }
        self.bytes += block.bytes();
    }

    /// Frees the block of `id`, none of whose slots is in use.
    pub(super) fn clear_block(&mut self, id: KeyId) {
        self.bytes -= std::mem::take(&mut self.blocks[id as usize >> self.block_bits]).bytes();
    }

    /// The block of `id`, and the byte at which its slot begins.
    #[inline(always)]
    fn place(&self, id: KeyId) -> (&SlotBlock, usize) {
        let block = &self.blocks[id as usize >> self.block_bits];
        (block, (id as usize & ((1 << self.block_bits) - 1)) * block.slot_bytes as usize)
    }
}

/// The position among the loose rows that the first word of a slot gives, if the slot is loose.
#[inline(always)]
fn loose_position(head: u64) -> Option<usize> {
    (head & 1 == 1).then_some(usize::from(head as u16 >> 1))
}

impl SlotBlock {
    fn bytes(&self) -> usize {
        self.data.capacity() + size_of_val(&*self.fields) + self.loose.capacity()
    }

    fn is_packed(&self) -> bool {
        !self.fields.is_empty()
    }

    /// The number of slots up to the last that has been written.
    fn len(&self) -> usize {
        self.data.len().saturating_sub(WORD_BYTES).checked_div(self.slot_bytes as usize).unwrap_or(0)
    }

    #[inline(always)]
    fn get<'a>(&'a self, start: usize, form: &'a SlotForm) -> StoredRow<'a> {
        let data = &self.data[start..];
        let fields = &*form.loose_fields;
        match loose_position(load(data, 0)) {
            Some(at) => StoredRow { data: &self.loose[at * fields.len() * WORD_BYTES..], fields },
            None => StoredRow { data, fields: &self.fields },
        }
    }

    /// Overwrites a slot. Returns false if the row must become loose, and leaves the slot in pieces.
    #[inline]
    fn set_in_place(&mut self, form: &SlotForm, slot: usize, row: &[i64]) -> bool {
        let slot_bytes = self.slot_bytes as usize;
        let is_packed = self.is_packed();
        let Some(slot) = self.data.get_mut(slot * slot_bytes..).filter(|slot| slot.len() > WORD_BYTES) else {
            return false;
        };
        if let Some(at) = loose_position(load(slot, 0)) {
            store_unpacked(&mut self.loose[at * size_of_val(row)..], row);
            return true;
        } else if !is_packed {
            return false;
        }
        // Whole words are stored, each with the bits so far, so the bytes of the next slot are put back afterwards.
        let following = load(slot, slot_bytes);
        store(slot, 0, 0);
        let mut fits = true;
        let mut pending = 0_u64;
        let mut byte = 0;
        for (at, (&word, field)) in row.iter().zip(&self.fields).enumerate() {
            if !field.fits(word) {
                fits &= form.shape.is_arbitrary(row, at);
            }
            let bits = (word.wrapping_sub(field.base) as u64 & field.mask).rotate_left(field.rotation);
            pending = pending.unbounded_shr(8 * (field.byte - byte)) | bits;
            byte = field.byte;
            store(slot, byte as usize, pending);
        }
        store(slot, slot_bytes, following);
        fits
    }

    /// Makes a slot loose, and returns how many are.
    fn set_loose(&mut self, slot: usize, row: &[i64]) -> usize {
        if !self.is_packed() {
            self.slot_bytes = LOOSE_SLOT_BYTES as u32;
            self.data.resize(self.data.len().max((slot + 1) * LOOSE_SLOT_BYTES + WORD_BYTES), 0);
        }
        let at = self.loose.len() / size_of_val(row);
        append_unpacked(&mut self.loose, row);
        let head = (at as u16) << 1 | 1;
        self.data[slot * self.slot_bytes as usize..][..LOOSE_SLOT_BYTES].copy_from_slice(&head.to_le_bytes());
        at + 1
    }

    /// The same rows, all packed. The slots that have never been written are vacant.
    #[cold]
    fn repack(&self, form: &SlotForm, slots: usize) -> Self {
        let shape = form.shape;
        let row = &mut vec![0; shape.width][..];
        let written_slots = self.len();
        let unpack = |slot: usize, words: &mut [i64]| {
            let stored = (slot < written_slots).then(|| self.get(slot * self.slot_bytes as usize, form));
            let Some(stored) = stored.filter(|stored| !stored.fields.is_empty()) else {
                words.fill(0);
                words[shape.first_flags] = 1;
                return;
            };
            stored.unpack(words);
        };
        let mut spans = vec![WordSpan::EMPTY; shape.width];
        for slot in 0..slots {
            unpack(slot, row);
            if shape.has_flags(row) {
                let words = (0..shape.width).filter(|&word| !shape.is_arbitrary(row, word));
                words.for_each(|word| spans[word].add(row[word]));
            } else {
                spans.iter_mut().zip(&*row).for_each(|(span, &word)| span.add(word));
            }
        }

        let mut bit = 1;
        let field = |word: usize| {
            let (base, mask) = match word == shape.first_flags {
                // With no base, the flag of a vacant row is one bit of the slot.
                true => (0, u64::MAX >> (spans[word].any_bits | 1).leading_zeros()),
                false => spans[word].fit(self.fields.get(word)),
            };
            // A field must lie within one word that begins at a byte.
            if bit % 8 + mask.count_ones() > u64::BITS {
                bit = bit.next_multiple_of(8);
            }
            let rotation = (bit % 8).wrapping_sub(mask.trailing_zeros()) % u64::BITS;
            let field = RowField { base, mask, byte: bit / 8, rotation };
            bit += mask.count_ones();
            field
        };
        let fields = (0..shape.width).map(field).collect();
        let slot_bytes = bit.div_ceil(8).max(LOOSE_SLOT_BYTES as u32);

        let data = vec![0; slots * slot_bytes as usize + WORD_BYTES];
        let mut packed = Self { data, fields, loose: Vec::new(), slot_bytes };
        for slot in 0..slots {
            unpack(slot, row);
            let fits = packed.set_in_place(form, slot, row);
            assert!(fits, "a block's fields fit its rows");
        }
        packed
    }
}

#[inline]
fn store_unpacked(bytes: &mut [u8], row: &[i64]) {
    bytes.as_chunks_mut().0.iter_mut().zip(row).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
}

/// What a field must hold.
#[derive(Clone, Copy)]
struct WordSpan {
    least: i64,
    most: i64,
    any_bits: i64,
    all_bits: i64,
}

impl WordSpan {
    const EMPTY: Self = Self { least: i64::MAX, most: i64::MIN, any_bits: 0, all_bits: -1 };

    #[inline(always)]
    fn add(&mut self, word: i64) {
        self.least = self.least.min(word);
        self.most = self.most.max(word);
        self.any_bits |= word;
        self.all_bits &= word;
    }

    /// The base and the mask of a field for these words. Low bits in which they all agree, as the ends of equally long strings
    /// do, are left out. A field that has been outgrown gets room to grow by half, on the side where it grew, so that a
    /// drifting value outgrows it ever more seldom.
    fn fit(self, old: Option<&RowField>) -> (i64, u64) {
        let Self { least, most, any_bits, all_bits } = self;
        if least > most {
            return (0, 0);
        }
        let agreed_bits = (any_bits ^ all_bits).trailing_zeros();
        let has_all = |old: &&RowField| {
            let distance = |word: i64| word.wrapping_sub(old.base) as u64;
            old.fits(least)
                && old.fits(most)
                && distance(least) <= distance(most)
                && agreed_bits >= old.mask.trailing_zeros()
        };
        if let Some(old) = old.filter(has_all) {
            return (old.base, old.mask);
        }
        let agreed_bits = agreed_bits % u64::BITS;
        let steps = most.abs_diff(least) >> agreed_bits;
        let wanted_steps = if old.is_some() { steps.saturating_add(steps / 2) } else { steps };
        let max_steps = u64::MAX.unbounded_shr(wanted_steps.leading_zeros().max(agreed_bits));
        let steps_below = if old.is_some_and(|old| least < old.base) { (max_steps - steps) / 2 } else { 0 };
        (least.wrapping_sub_unsigned(steps_below << agreed_bits), max_steps << agreed_bits)
    }
}

#[test]
fn one_write_that_fills_the_empty_columns_of_every_block_adds_little_more_than_its_rows() {
    let mut slots = SlotArray::new(RowShape { first_flags: 40, width: 41 }, 12);
    let ids = 0..32 << 12;
    ids.clone().for_each(|id| slots.set(id, &[0; 41]));
    let empty_bytes = slots.bytes();
    let mut random = fastrand::Rng::with_seed(1);
    let mut row = || std::array::from_fn::<i64, 41, _>(|word| if word < 40 { random.i64(..) } else { 0 });
    let rows = Vec::from_iter(ids.step_by(LOOSE_FRACTION / 2).map(|id| (id, row())));
    slots.begin_write();
    rows.iter().for_each(|(id, row)| slots.set(*id, row));
    assert!(slots.bytes() - empty_bytes < 2 * size_of_val(&*rows), "the slots take {} bytes", slots.bytes());
    assert!(rows.iter().all(|(id, row)| (0..41).all(|word| slots.get(*id).word(word) == row[word])));
}
