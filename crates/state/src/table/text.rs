//! Gives each string of a table two words.
//!
//! The first strings that a column has go in its dictionary and stay there, so a column of a few kinds takes a few bits. Any
//! other short string is its own two words, or in a key its [spelling](super::alphabet), so a barcode is compared in its slot. A long
//! one has one owner, who frees it. It lies in a pool of cells of its size, so nothing is ever moved.

use deltaflow_model::{Strings, prefetch};
use foldhash::HashMap;

use super::alphabet::KeyAlphabet;

/// The high and the low half of a short string's [number](Strings::inline), a spelling, or a position and [`LISTED`] or [`OWNED`].
pub(super) type TextWords = [i64; 2];

/// Marks a position in a dictionary. A short string's number ends in its length, which is less than this.
const LISTED: i64 = 16;
/// Marks a position in the pools.
const OWNED: i64 = 17;

/// A longer string never enters a dictionary, which bounds what a dictionary wastes on strings that do not repeat.
const MAX_DICTIONARY_BYTES: usize = 64;
/// Cells come in multiples of this size, and begin with one byte for the string's length.
const CELL_STEP_BYTES: usize = 8;
/// The number of sizes of cells. A string that fits in none is allocated by itself, and counts as one more size.
const CELL_SIZES: usize = 31;
/// A pool grows by this many cells at a time.
const PAGE_CELLS: usize = 1024;

/// The strings of one table.
pub(super) struct TextStore {
    dictionaries: Vec<TextDictionary>,
    dictionary_strings: usize,
    alphabet: KeyAlphabet,
    short: Vec<CellPool<u8>>,
    long: CellPool<Box<[u8]>>,
    owned_strings: usize,
    bytes: usize,
}

#[derive(Clone, Default)]
struct TextDictionary {
    strings: Strings,
    short: HashMap<u128, u16>,
    long: HashMap<Box<[u8]>, u16>,
}

/// Cells of `cell_len` items each, which are used again once they are free.
struct CellPool<T> {
    cell_len: usize,
    pages: Vec<Vec<T>>,
    cells: usize,
    free: Vec<usize>,
}

/// Where an owned string is.
enum TextPlace {
    Short { size: usize, cell: usize },
    Long(usize),
}

impl TextStore {
    pub(super) fn new(columns: usize, dictionary_strings: usize) -> Self {
        Self {
            dictionaries: vec![TextDictionary::default(); columns],
            dictionary_strings,
            alphabet: KeyAlphabet::new(),
            short: Vec::new(),
            long: CellPool::new(1),
            owned_strings: 0,
            bytes: 0,
        }
    }

    /// The memory that the strings take, with the cells that are free.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether any string is in the pools.
    #[inline]
    pub(super) fn has_owned_strings(&self) -> bool {
        self.owned_strings > 0
    }

    /// Stores the string `at` in `strings`, for a `column` that is not of the key.
    #[inline]
    pub(super) fn insert(&mut self, column: usize, strings: &Strings, at: usize) -> TextWords {
        let dictionary = &mut self.dictionaries[column];
        let number = strings.inline(at);
        let listed = match number {
            Some(number) => dictionary.short.get(&number),
            None if strings.get(at).len() > MAX_DICTIONARY_BYTES => return self.insert_owned(strings.get(at)),
            None => dictionary.long.get(strings.get(at)),
        };
        if let Some(&position) = listed {
            return [position.into(), LISTED];
        }
        let position = dictionary.strings.len();
        if position == self.dictionary_strings {
            return number.map_or_else(|| self.insert_owned(strings.get(at)), halves);
        }
        match number {
            Some(number) => dictionary.short.insert(number, position as u16),
            None => dictionary.long.insert(strings.get(at).into(), position as u16),
        };
        dictionary.strings.push_from(strings, at);
        self.bytes += 2 * strings.get(at).len() + size_of::<(u128, u128, u16)>();
        [position as i64, LISTED]
    }

    /// Stores the string `at` in `strings`, for a key. Keys seldom repeat, so they have no dictionary.
    #[inline]
    pub(super) fn insert_key(&mut self, strings: &Strings, at: usize) -> TextWords {
        match strings.inline(at) {
            Some(number) => self.alphabet.spell(number),
            None => self.insert_owned(strings.get(at)),
        }
    }

    /// Whether a key's `text` is the string `at` in `strings`.
    #[inline(always)]
    pub(super) fn is_key(&self, text: TextWords, strings: &Strings, at: usize) -> bool {
        match strings.inline(at) {
            Some(number) => self.alphabet.read(text) == Some(number),
            None => self.owned(text) == Some(strings.get(at)),
        }
    }

    /// The same string, for another owner.
    pub(super) fn copy(&mut self, text: TextWords) -> TextWords {
        self.owned(text).map(Vec::from).map_or(text, |string| self.insert_owned(&string))
    }

    #[inline]
    pub(super) fn free(&mut self, text: TextWords) {
        match place(text) {
            None => return,
            Some(TextPlace::Short { size, cell }) => self.short[size].free.push(cell),
            Some(TextPlace::Long(cell)) => {
                self.bytes -= std::mem::take(&mut self.long.cell_mut(cell)[0]).len();
                self.long.free.push(cell);
            }
        }
        self.owned_strings -= 1;
    }

    /// About the length of a string, or zero if it has no owner.
    #[inline]
    pub(super) fn owned_bytes(&self, text: TextWords) -> usize {
        match place(text) {
            None => 0,
            Some(TextPlace::Short { size, .. }) => self.short[size].cell_len,
            Some(TextPlace::Long(cell)) => self.long.cell(cell)[0].len(),
        }
    }

    /// Appends some `texts` of `column` to `strings`.
    #[inline]
    pub(super) fn read_into(
        &self,
        column: usize,
        texts: impl Iterator<Item = TextWords> + Clone,
        strings: &mut Strings,
    ) {
        let dictionary = &self.dictionaries[column];
        let number = |[high, low]: TextWords| match low {
            LISTED => dictionary.strings.inline(high as usize),
            OWNED => None,
            _ => {
                self.alphabet.read([high, low]).or(Some(u128::from(high as u64) << u64::BITS | u128::from(low as u64)))
            }
        };
        if !self.has_owned_strings() && dictionary.long.is_empty() {
            return strings.extend_inline(texts.map(|text| number(text).unwrap_or_default()));
        }
        texts.clone().for_each(|text| self.prefetch(text));
        for text in texts {
            match number(text) {
                Some(number) => strings.extend_inline(std::iter::once(number)),
                None => strings.push(self.owned(text).unwrap_or_else(|| dictionary.strings.get(text[0] as usize))),
            }
        }
    }

    #[inline]
    pub(super) fn prefetch(&self, text: TextWords) {
        match place(text) {
            None => {}
            Some(TextPlace::Short { size, cell }) => prefetch(self.short[size].cell(cell)),
            Some(TextPlace::Long(cell)) => prefetch(self.long.cell(cell)),
        }
    }

    #[inline]
    fn owned(&self, text: TextWords) -> Option<&[u8]> {
        Some(match place(text)? {
            TextPlace::Short { size, cell } => {
                let cell = self.short[size].cell(cell);
                &cell[1..=usize::from(cell[0])]
            }
            TextPlace::Long(cell) => &self.long.cell(cell)[0],
        })
    }

    fn insert_owned(&mut self, string: &[u8]) -> TextWords {
        self.owned_strings += 1;
        let size = (string.len() / CELL_STEP_BYTES).min(CELL_SIZES);
        let cell = if size < CELL_SIZES {
            self.short.extend((self.short.len()..=size).map(|size| CellPool::new((size + 1) * CELL_STEP_BYTES)));
            let cell = self.short[size].take(&mut self.bytes);
            let bytes = self.short[size].cell_mut(cell);
            bytes[0] = string.len() as u8;
            bytes[1..=string.len()].copy_from_slice(string);
            cell
        } else {
            let cell = self.long.take(&mut self.bytes);
            self.long.cell_mut(cell)[0] = string.into();
            self.bytes += string.len();
            cell
        };
        [(cell * (CELL_SIZES + 1) + size) as i64, OWNED]
    }
}

#[inline(always)]
fn halves(number: u128) -> TextWords {
    [(number >> u64::BITS) as i64, number as i64]
}

#[inline]
fn place([position, mark]: TextWords) -> Option<TextPlace> {
    let cell = position as usize / (CELL_SIZES + 1);
    match position as usize % (CELL_SIZES + 1) {
        _ if mark != OWNED => None,
        CELL_SIZES => Some(TextPlace::Long(cell)),
        size => Some(TextPlace::Short { size, cell }),
    }
}

impl<T: Clone + Default> CellPool<T> {
    fn new(cell_len: usize) -> Self {
        Self { cell_len, pages: Vec::new(), cells: 0, free: Vec::new() }
    }

    /// Takes a cell, and adds to `bytes` if the pool must grow for it.
    fn take(&mut self, bytes: &mut usize) -> usize {
        if let Some(cell) = self.free.pop() {
            return cell;
        }
        if self.cells.is_multiple_of(PAGE_CELLS) {
            // The first page grows by itself, since most pools stay small.
            self.pages.push(Vec::with_capacity(self.cells.min(PAGE_CELLS) * self.cell_len));
        }
        self.pages[self.cells / PAGE_CELLS].extend(std::iter::repeat_n(T::default(), self.cell_len));
        *bytes += self.cell_len * size_of::<T>();
        self.cells += 1;
        self.cells - 1
    }

    #[inline]
    fn cell(&self, cell: usize) -> &[T] {
        &self.pages[cell / PAGE_CELLS][cell % PAGE_CELLS * self.cell_len..][..self.cell_len]
    }

    #[inline]
    fn cell_mut(&mut self, cell: usize) -> &mut [T] {
        &mut self.pages[cell / PAGE_CELLS][cell % PAGE_CELLS * self.cell_len..][..self.cell_len]
    }
}
