//! A hash table of rows that are changed in place, found a chunk at a time, and named by dense ids.
//!
//! Each row is one *record* of consecutive words, so that finding and changing it costs two cache misses however many
//! columns it has:
//!
//! ```text
//! hash ──▶ slot: hash bits, id ──▶ record: mark and null bits, a word for each number, two for each string
//! ```
//!
//! Invariant: ids follow the order in which keys were first seen, and so differ between replicas. They must not decide
//! an answer. See `journal/groups-in-place.md`.

use crate::column::ValueSlice;
use crate::work::{self, Work};
use crate::{Chunk, Column, Layout, Strings, diffs, prefetch};

/// How many keys go through each link of a probe together, so that their cache misses overlap.
const AT_ONCE: usize = 128;
/// A record's null bits follow this many bits of its mark.
const MARK_BITS: usize = 32;
/// The last byte of a string's two words, if the string is in the heap. That of a short string is its length.
const IN_HEAP: u8 = u8::MAX;

/// Rows with distinct keys, each with a mark that is its owner's to use.
pub struct KeyedRecords {
    fields: Vec<RecordField>,
    /// How many leading columns are the key.
    keys: usize,
    /// The number of words in a record.
    stride: usize,
    /// The number of records that have a slot. Any others are [copies](Self::copy).
    len: usize,
    words: Vec<i64>,
    /// The long strings. The space of one that is replaced is freed only by [`retain`](Self::retain).
    heap: Vec<u8>,
    replaced_bytes: usize,
    /// An open-addressing table that is at most two thirds full. A slot has the high half of a hash and then the id plus one,
    /// or is zero. Those bits also choose the slot, so growing needs no key.
    slots: Vec<u64>,
}

/// Where one column lies in each record.
#[derive(Clone, Copy)]
struct RecordField {
    layout: Layout,
    word: usize,
    null_bit: usize,
}

impl KeyedRecords {
    /// Creates an empty table of rows with these `layouts`, whose first `keys` columns are the key.
    pub fn new(layouts: &[Layout], keys: usize) -> Self {
        let mut stride = (MARK_BITS + layouts.len()).div_ceil(64);
        let mut fields = Vec::with_capacity(layouts.len());
        for (&layout, null_bit) in layouts.iter().zip(MARK_BITS..) {
            fields.push(RecordField { layout, word: stride, null_bit });
            stride += if layout == Layout::Word { 1 } else { 2 };
        }
        Self { fields, keys, stride, len: 0, words: Vec::new(), heap: Vec::new(), replaced_bytes: 0, slots: Vec::new() }
    }

    /// The number of keys, which is also the id that the next new key gets.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is no key.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The memory that the table takes.
    pub fn heap_bytes(&self) -> usize {
        size_of::<i64>() * (self.words.capacity() + self.slots.len()) + self.heap.capacity()
    }

    /// How much of that memory holds long strings that have been replaced.
    pub fn replaced_bytes(&self) -> usize {
        self.replaced_bytes
    }

    /// Returns the id of each row's key, which is its leading columns. A new key gets a record whose mark and other
    /// numbers are zero, and whose other strings are empty.
    pub fn ids(&mut self, rows: &Chunk) -> Vec<u32> {
        self.words.truncate(self.len * self.stride);
        let hashes = rows.seeded_hashes(0..self.keys);
        let keys = &rows.columns()[..self.keys];
        let mut ids = Vec::with_capacity(hashes.len());
        for hashes in hashes.chunks(AT_ONCE) {
            self.make_room(hashes.len());
            let first_row = ids.len();
            ids.extend(self.guess(hashes));
            let guesses = &mut ids[first_row..];
            keys.iter().zip(&self.fields).for_each(|(key, &field)| self.verify(guesses, field, key, first_row));
            for ((id, &hash), row) in guesses.iter_mut().zip(hashes).zip(first_row..) {
                if *id == u32::MAX {
                    *id = self.find_or_add(hash, keys, row);
                }
            }
        }
        ids
    }

    /// Finds the keys of `rows` without adding any. Returns the positions of the rows whose key has a record with a mark
    /// other than zero, and the ids of those records.
    pub fn find_marked(&self, rows: &Chunk) -> (Vec<u32>, Vec<u32>) {
        let hashes = if self.is_empty() { Vec::new() } else { rows.seeded_hashes(0..self.keys) };
        let keys = &rows.columns()[..self.keys];
        let mut positions = vec![0; hashes.len()];
        let mut ids = vec![0; hashes.len()];
        let mut found = 0;
        for (hashes, first_row) in hashes.chunks(AT_ONCE).zip((0..).step_by(AT_ONCE)) {
            let mut guesses = [u32::MAX; AT_ONCE];
            guesses.iter_mut().zip(self.guess(hashes)).for_each(|(guess, id)| *guess = id);
            let verified = &mut { guesses }[..hashes.len()];
            keys.iter().zip(&self.fields).for_each(|(key, &field)| self.verify(verified, field, key, first_row));
            for (at, &(mut id)) in verified.iter().enumerate() {
                if id != guesses[at] {
                    id = self.search(hashes[at], keys, first_row + at).unwrap_or(u32::MAX);
                }
                if id != u32::MAX {
                    positions[found] = (first_row + at) as u32;
                    ids[found] = id;
                    found += usize::from(self.mark(id) != 0);
                }
            }
        }
        positions.truncate(found);
        ids.truncate(found);
        (positions, ids)
    }

    /// Copies the records at `ids`, and returns the id of the first copy. The others follow it. No key finds a copy, and
    /// it lasts until keys are next looked up.
    pub fn copy(&mut self, ids: &[u32]) -> u32 {
        let first = self.words.len() / self.stride;
        self.reserve(ids.len());
        for start in ids.iter().map(|&id| id as usize * self.stride) {
            self.words.extend_from_within(start..start + self.stride);
        }
        first as u32
    }

    /// The mark of a record.
    #[inline]
    pub fn mark(&self, id: u32) -> u32 {
        self.words[id as usize * self.stride] as u32
    }

    /// Changes the mark of a record.
    #[inline]
    pub fn set_mark(&mut self, id: u32, mark: u32) {
        let word = &mut self.words[id as usize * self.stride];
        *word = *word >> MARK_BITS << MARK_BITS | i64::from(mark);
    }

    /// The value of a record in a `column` of words.
    #[inline]
    pub fn word(&self, id: u32, column: usize) -> i64 {
        self.words[id as usize * self.stride + self.fields[column].word]
    }

    /// Adds each of `terms` to a `column` of words, in the record that `ids` has at its position.
    #[inline]
    pub fn add(&mut self, column: usize, ids: &[u32], terms: impl Iterator<Item = i64>) {
        let word = self.fields[column].word;
        for (&id, term) in ids.iter().zip(terms) {
            let sum = &mut self.words[id as usize * self.stride + word];
            *sum = diffs::add(*sum, term);
        }
    }

    /// Gives the records at `ids` these `values` in a `column` that is not part of the key.
    pub fn set(&mut self, column: usize, ids: &[u32], values: &Column) {
        assert!(column >= self.keys && ids.len() == values.len(), "each record gets one value, and keeps its key");
        for (row, &id) in ids.iter().enumerate() {
            self.write(id, self.fields[column], values, row);
        }
    }

    /// Whether a record has, in one `column`, the value at `row` of `values`.
    #[inline]
    pub fn has(&self, id: u32, column: usize, values: &Column, row: usize) -> bool {
        self.matches(self.record(id), self.fields[column], values, row)
    }

    /// Whether two records agree in every column that is not part of the key.
    #[inline]
    pub fn have_same_values(&self, this: u32, that: u32) -> bool {
        let this = self.record(this);
        let that = self.record(that);
        self.fields[self.keys..].iter().all(|&field| {
            field.is_null(this) == field.is_null(that)
                && match field.layout {
                    Layout::Word => this[field.word] == that[field.word],
                    Layout::Bytes => self.string(this, field) == self.string(that, field),
                }
        })
    }

    /// One `column` of the records at `ids`.
    pub fn column(&self, column: usize, ids: &[u32]) -> Column {
        let field = self.fields[column];
        let records = ids.iter().map(|&id| self.record(id));
        let mut has_nulls = false;
        let noting_nulls = |record| {
            has_nulls |= field.is_null(record);
            record
        };
        let values = match field.layout {
            Layout::Word => Column::from_words(records.clone().map(noting_nulls).map(|record| record[field.word])),
            Layout::Bytes => {
                let mut strings = Strings::with_capacity(ids.len());
                for record in records.clone().map(noting_nulls) {
                    match self.string(record, field) {
                        StoredString::Short(number) => strings.extend_inline(std::iter::once(number)),
                        StoredString::Long(bytes) => strings.push(bytes),
                    }
                }
                strings.into()
            }
        };
        if has_nulls { values.with_nulls(&Vec::from_iter(records.map(|record| field.is_null(record)))) } else { values }
    }

    /// The first `width` columns of the records at `ids`.
    pub fn columns(&self, width: usize, ids: &[u32]) -> Vec<Column> {
        work::count(Work::RowsCopied, ids.len());
        (0..width).map(|column| self.column(column, ids)).collect()
    }

    /// Keeps only the records whose marks `keep` accepts, and numbers them afresh in the same order.
    pub fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        let mut words = Vec::new();
        let mut heap = Vec::new();
        let mut len = 0;
        // For each old id, the new one plus one, or zero.
        let mut renamed = vec![0_u32; self.len];
        words.reserve_exact(self.stride * (0..self.len as u32).filter(|&id| keep(self.mark(id))).count());
        for id in (0..self.len as u32).filter(|&id| keep(self.mark(id))) {
            let start = words.len();
            words.extend_from_slice(self.record(id));
            for &field in self.fields.iter().filter(|field| field.layout == Layout::Bytes) {
                if let StoredString::Long(bytes) = self.string(self.record(id), field) {
                    words[start + field.word] = heap.len() as i64;
                    heap.extend_from_slice(bytes);
                }
            }
            len += 1;
            renamed[id as usize] = len;
        }
        self.words = words;
        self.heap = heap;
        self.replaced_bytes = 0;
        self.len = len as usize;
        self.rebuild_slots(self.len, |number| renamed[number as usize - 1]);
    }

    /// Guesses the record of each key from the bits of its hash alone, and prefetches it. A key that gets `u32::MAX` has none.
    #[inline]
    fn guess(&self, hashes: &[u64]) -> impl Iterator<Item = u32> {
        hashes.iter().for_each(|&hash| prefetch(&self.slots[self.first_slot(hash)]));
        hashes.iter().map(|&hash| {
            let id = (self.slots[self.next_slot_like(hash, self.first_slot(hash))] as u32).wrapping_sub(1);
            let start = if id == u32::MAX { 0 } else { id as usize * self.stride };
            prefetch_index::prefetch_index(&self.words, start);
            prefetch_index::prefetch_index(&self.words, start + self.stride - 1);
            id
        })
    }

    /// Replaces with `u32::MAX` each of `guesses` whose record lacks its value of `key`. Those begin at `first_row`.
    fn verify(&self, guesses: &mut [u32], field: RecordField, key: &Column, first_row: usize) {
        let guesses = guesses.iter_mut().zip(first_row..).filter(|(id, _)| **id != u32::MAX);
        match (key.values(), key.nulls()) {
            (ValueSlice::Words(words), None) => guesses.for_each(|(id, row)| {
                let record = self.record(*id);
                *id = if (record[field.word] != words[row]) | field.is_null(record) { u32::MAX } else { *id };
            }),
            _ => guesses.for_each(|(id, row)| {
                *id = if self.matches(self.record(*id), field, key, row) { *id } else { u32::MAX };
            }),
        }
    }

    /// The first slot from `at` on that is vacant or has the bits of `hash`.
    #[inline(always)]
    fn next_slot_like(&self, hash: u64, mut at: usize) -> usize {
        while (self.slots[at] != 0) & ((self.slots[at] ^ hash) >> 32 != 0) {
            at = self.slot_after(at);
        }
        at
    }

    #[inline(always)]
    fn slot_after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The id of the key at `row`, or else the vacant slot at which the search ended.
    #[inline]
    fn search(&self, hash: u64, keys: &[Column], row: usize) -> Result<u32, usize> {
        let mut at = self.next_slot_like(hash, self.first_slot(hash));
        while self.slots[at] != 0 {
            let id = self.slots[at] as u32 - 1;
            if keys.iter().zip(&self.fields).all(|(key, &field)| self.matches(self.record(id), field, key, row)) {
                return Ok(id);
            }
            at = self.next_slot_like(hash, self.slot_after(at));
        }
        Err(at)
    }

    fn find_or_add(&mut self, hash: u64, keys: &[Column], row: usize) -> u32 {
        let at = match self.search(hash, keys, row) {
            Ok(id) => return id,
            Err(at) => at,
        };
        let id = self.len as u32;
        self.len += 1;
        self.slots[at] = hash >> 32 << 32 | self.len as u64;
        self.words.resize(self.len * self.stride, 0);
        for (column, key) in keys.iter().enumerate() {
            self.write(id, self.fields[column], key, row);
        }
        id
    }

    #[inline(always)]
    fn matches(&self, record: &[i64], field: RecordField, values: &Column, row: usize) -> bool {
        field.is_null(record) == values.is_null(row)
            && match field.layout {
                Layout::Word => record[field.word] == values.words()[row],
                Layout::Bytes => self.string(record, field) == StoredString::of(values.strings(), row),
            }
    }

    #[inline]
    fn write(&mut self, id: u32, field: RecordField, values: &Column, row: usize) {
        let record = &mut self.words[id as usize * self.stride..][..self.stride];
        record[field.null_bit / 64] ^= i64::from(field.is_null(record) != values.is_null(row)) << (field.null_bit % 64);
        if field.layout == Layout::Word {
            record[field.word] = values.words()[row];
            return;
        }
        if record[field.word + 1] as u8 == IN_HEAP {
            self.replaced_bytes += record[field.word + 1] as usize >> 8;
        }
        let words = match StoredString::of(values.strings(), row) {
            StoredString::Short(number) => [(number >> 64) as i64, number as i64],
            StoredString::Long(bytes) => {
                self.heap.extend_from_slice(bytes);
                [(self.heap.len() - bytes.len()) as i64, (bytes.len() as i64) << 8 | i64::from(IN_HEAP)]
            }
        };
        record[field.word..][..2].copy_from_slice(&words);
    }

    #[inline(always)]
    fn string(&self, record: &[i64], field: RecordField) -> StoredString<'_> {
        let high = record[field.word] as u64;
        let low = record[field.word + 1] as u64;
        match low as u8 {
            IN_HEAP => StoredString::Long(&self.heap[high as usize..][..(low >> 8) as usize]),
            _ => StoredString::Short(u128::from(high) << 64 | u128::from(low)),
        }
    }

    #[inline(always)]
    fn record(&self, id: u32) -> &[i64] {
        &self.words[id as usize * self.stride..][..self.stride]
    }

    #[inline(always)]
    fn first_slot(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    /// Makes room for this many more records. It adds a quarter and does not double, since all of it is charged.
    fn reserve(&mut self, records: usize) {
        if self.words.capacity() - self.words.len() < records * self.stride {
            self.words.reserve_exact(records * self.stride + self.words.capacity() / 4);
        }
    }

    /// Makes room for this many more keys.
    fn make_room(&mut self, keys: usize) {
        self.reserve(keys);
        if 2 * self.slots.len() <= 3 * (self.len + keys) {
            self.rebuild_slots(self.len + keys, |number| number);
        }
    }

    /// Makes slots for this many `keys`. `rename` maps each id plus one to what it becomes, or to zero if it goes.
    fn rebuild_slots(&mut self, keys: usize, rename: impl Fn(u32) -> u32) {
        // A small table is kept emptier, since each collision is a mispredicted branch and its memory hardly matters.
        let slots = 9 * keys / 4 + (2 * keys).min(4096);
        let old = std::mem::replace(&mut self.slots, vec![0; slots]);
        for slot in old.into_iter().filter(|&slot| slot != 0 && rename(slot as u32) != 0) {
            let mut at = self.first_slot(slot);
            while self.slots[at] != 0 {
                at = self.slot_after(at);
            }
            self.slots[at] = slot >> 32 << 32 | u64::from(rename(slot as u32));
        }
    }
}

impl RecordField {
    #[inline(always)]
    fn is_null(self, record: &[i64]) -> bool {
        record[self.null_bit / 64] >> (self.null_bit % 64) & 1 == 1
    }
}

/// A string as a record holds it. A string that can be short is never long.
#[derive(PartialEq)]
enum StoredString<'a> {
    Short(u128),
    Long(&'a [u8]),
}

impl<'a> StoredString<'a> {
    #[inline(always)]
    fn of(strings: &'a Strings, row: usize) -> Self {
        strings.inline(row).map_or_else(|| Self::Long(strings.get(row)), Self::Short)
    }
}
