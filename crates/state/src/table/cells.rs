//! The form of a row between a chunk and a slot: a word for each number, two for each string, and then words of flags.
//!
//! [`TextStore`] says what a string's words are. The words of a null are arbitrary. A *vacant* row is that of a key that has
//! none, and all its words but its flags are arbitrary.

use deltaflow_model::{Chunk, Column, Layout, NARROW_ROW_BYTES, Strings};

use super::AT_ONCE;
use super::row::StoredRow;
use super::text::{TextStore, TextWords};

/// Says where the words and the flags of a row are. Flag 0 marks a vacant row, and each later one a word of a null.
#[derive(Clone, Copy)]
pub(super) struct RowShape {
    /// The position of the first word of flags.
    pub(super) first_flags: usize,
    /// The number of words in a row.
    pub(super) width: usize,
}

/// Converts between chunks and rows of words, and holds the strings that such rows refer to.
pub(super) struct RowCodec {
    pub(super) shape: RowShape,
    pub(super) text: TextStore,
    layouts: Vec<Layout>,
    /// The position of each column's first word.
    pub(super) words: Vec<usize>,
    /// The columns that hold strings. Each version of a row owns these.
    texts: Vec<usize>,
    /// Whether the rows are keys, which seldom repeat and so have no dictionary.
    is_of_keys: bool,
}

/// Compares the keys of a chunk with those of stored rows.
pub(super) struct KeyMatcher<'a> {
    codec: &'a RowCodec,
    terms: Vec<KeyTerm<'a>>,
}

struct KeyTerm<'a> {
    word: usize,
    nulls: &'a [bool],
    values: SoughtValues<'a>,
}

enum SoughtValues<'a> {
    Words(&'a [i64]),
    Strings(&'a Strings),
}

/// A column that is being decoded.
enum DecodedValues {
    Words(Vec<i64>),
    Strings(Strings),
}

impl RowShape {
    #[inline(always)]
    pub(super) fn is_vacant(self, row: StoredRow<'_>) -> bool {
        row.word(self.first_flags) & 1 == 1
    }

    /// Whether the word at this position of `row` means nothing, since it is a null's or the row is vacant.
    #[inline]
    pub(super) fn is_arbitrary(self, row: &[i64], word: usize) -> bool {
        word < self.first_flags && row[self.first_flags] & 1 == 1 || self.is_null(row, word)
    }

    /// Whether any word of `row` is [arbitrary](Self::is_arbitrary).
    #[inline]
    pub(super) fn has_flags(self, row: &[i64]) -> bool {
        row[self.first_flags..].iter().any(|&flags| flags != 0)
    }

    /// Whether the word at this position of `row` is that of a null.
    #[inline]
    pub(super) fn is_null(self, row: &[i64], word: usize) -> bool {
        let (flags, bit) = self.null_flag(word);
        word < self.first_flags && row[flags] & bit != 0
    }

    #[inline(always)]
    fn is_stored_null(self, row: StoredRow<'_>, word: usize) -> bool {
        let (flags, bit) = self.null_flag(word);
        row.word(flags) & bit != 0
    }

    #[inline(always)]
    fn null_flag(self, word: usize) -> (usize, i64) {
        (self.first_flags + (word + 1) / 64, 1 << ((word + 1) % 64))
    }
}

impl RowCodec {
    pub(super) fn of_keys(layouts: &[Layout]) -> Self {
        Self { is_of_keys: true, ..Self::new(layouts, 0) }
    }

    pub(super) fn new(layouts: &[Layout], dictionary_strings: usize) -> Self {
        let columns = layouts.len();
        let mut first_flags = 0;
        let place = |&layout: &Layout| {
            first_flags += words_of(layout);
            first_flags - words_of(layout)
        };
        Self {
            words: layouts.iter().map(place).collect(),
            shape: RowShape { first_flags, width: first_flags + (first_flags + 1).div_ceil(64) },
            text: TextStore::new(columns, dictionary_strings),
            layouts: layouts.to_vec(),
            texts: (0..columns).filter(|&column| layouts[column] == Layout::Bytes).collect(),
            is_of_keys: false,
        }
    }

    /// Converts the `picked` of some `rows` into `cells`, and stores their strings.
    #[inline]
    pub(super) fn encode(&mut self, rows: &Chunk, picked: &[u32], cells: &mut [i64]) {
        let width = self.shape.width;
        cells[..picked.len() * width].fill(0);
        let picked = picked.iter().map(|&at| at as usize);
        for &column in &self.texts {
            let strings = rows.column(column).strings();
            for (row, at) in cells.chunks_exact_mut(width).zip(picked.clone()) {
                *text_mut(row, self.words[column]) = match self.is_of_keys {
                    true => self.text.insert_key(strings, at),
                    false => self.text.insert(column, strings, at),
                };
            }
        }
        for (column, &word) in rows.columns().iter().zip(&self.words) {
            if column.layout() == Layout::Word {
                let words = column.words();
                cells.chunks_exact_mut(width).zip(picked.clone()).for_each(|(row, at)| row[word] = words[at]);
            }
            let Some(nulls) = column.nulls() else { continue };
            for (flags, bit) in (word..word + words_of(column.layout())).map(|word| self.shape.null_flag(word)) {
                for (row, at) in cells.chunks_exact_mut(width).zip(picked.clone()) {
                    row[flags] |= bit * i64::from(nulls[at]);
                }
            }
        }
    }

    /// Whether a version of a row may own strings.
    pub(super) fn may_own_text(&self) -> bool {
        !self.texts.is_empty() && self.text.has_owned_strings()
    }

    /// About the size of the strings that one version of a `row` owns.
    #[inline]
    pub(super) fn owned_bytes(&self, row: &[i64]) -> usize {
        let columns = if self.may_own_text() { &self.texts[..] } else { &[] };
        texts_of(self.shape, &self.words, columns, row).map(|text| self.text.owned_bytes(text)).sum()
    }

    /// Frees the strings that one version of a `row` owns.
    #[inline]
    pub(super) fn free_values(&mut self, row: &[i64]) {
        texts_of(self.shape, &self.words, &self.texts, row).for_each(|text| self.text.free(text));
    }

    /// Gives a copy of a `row` its own strings.
    pub(super) fn copy_values(&mut self, row: &mut [i64]) {
        for word in self.texts.iter().map(|&column| self.words[column]) {
            if !self.shape.is_null(row, word) {
                let text = text_mut(row, word);
                *text = self.text.copy(*text);
            }
        }
    }

    /// Prepares to compare `keys`, which have just the key's columns.
    pub(super) fn matcher<'a>(&'a self, keys: &'a Chunk) -> KeyMatcher<'a> {
        let term = |(own, column): (usize, &'a Column)| KeyTerm {
            word: self.words[own],
            nulls: column.nulls().unwrap_or_default(),
            values: match self.layouts[own] {
                Layout::Word => SoughtValues::Words(column.words()),
                Layout::Bytes => SoughtValues::Strings(column.strings()),
            },
        };
        KeyMatcher { codec: self, terms: keys.columns().iter().enumerate().map(term).collect() }
    }

    /// How many of `rows`, from the first on, have `columns` of at most this `weight` together.
    pub(super) fn rows_within(&self, rows: &[StoredRow<'_>], columns: &[usize], weight: usize) -> usize {
        let max_bytes = weight.saturating_add(1).saturating_mul(NARROW_ROW_BYTES) - 1;
        let fixed_bytes: usize = columns.iter().map(|&column| words_of(self.layouts[column]) * size_of::<i64>()).sum();
        let rows = &rows[..rows.len().min(weight).min(max_bytes / fixed_bytes.max(1))];
        let may_be_long = |&&column: &&usize| self.layouts[column] == Layout::Bytes && self.text.has_owned_strings();
        let texts = Vec::from_iter(columns.iter().filter(may_be_long).map(|&column| self.words[column]));
        let mut bytes = 0;
        let fits = |&&row: &&StoredRow<'_>| {
            let texts = texts.iter().filter(|&&word| !self.shape.is_stored_null(row, word));
            bytes += fixed_bytes + texts.map(|&word| self.text.owned_bytes(stored_text(row, word))).sum::<usize>();
            bytes <= max_bytes
        };
        if texts.is_empty() { rows.len() } else { rows.iter().take_while(fits).count() }
    }

    /// Converts some `columns` of `rows`.
    pub(super) fn decode(&self, rows: &[StoredRow<'_>], columns: &[usize]) -> Vec<Column> {
        let shape = self.shape;
        let empty = |&column: &usize| match self.layouts[column] {
            Layout::Word => DecodedValues::Words(Vec::with_capacity(rows.len())),
            Layout::Bytes => DecodedValues::Strings(Strings::with_capacity(rows.len())),
        };
        let mut decoded = Vec::from_iter(columns.iter().map(empty));
        // This has every flag that any of the rows so far has.
        let mut any = vec![0; shape.width];
        // All the columns of a few rows are read together, while those are in cache.
        for rows in rows.chunks(AT_ONCE).take_while(|_| !columns.is_empty()) {
            for (word, any) in any.iter_mut().enumerate().skip(shape.first_flags) {
                *any = rows.iter().fold(*any, |any, row| any | row.word(word));
            }
            for (&column, values) in columns.iter().zip(&mut decoded) {
                let word = self.words[column];
                match values {
                    DecodedValues::Words(words) => words.extend(rows.iter().map(|row| row.word(word))),
                    DecodedValues::Strings(strings) => {
                        let has_nulls = shape.is_null(&any, word);
                        let text = move |&row: &StoredRow<'_>| match has_nulls && shape.is_stored_null(row, word) {
                            true => TextWords::default(),
                            false => stored_text(row, word),
                        };
                        self.text.read_into(column, rows.iter().map(text), strings);
                    }
                }
            }
        }
        let finish = |(&column, values): (&usize, DecodedValues)| {
            let word = self.words[column];
            let values = match values {
                DecodedValues::Words(words) => Column::from(words),
                DecodedValues::Strings(strings) => Column::from(strings),
            };
            match shape.is_null(&any, word) {
                true => values.with_nulls(&Vec::from_iter(rows.iter().map(|&row| shape.is_stored_null(row, word)))),
                false => values,
            }
        };
        columns.iter().zip(decoded).map(finish).collect()
    }

    /// Converts all the columns of `rows`, which are keys.
    pub(super) fn decode_keys(&self, rows: &[StoredRow<'_>]) -> Chunk {
        Chunk::new(self.decode(rows, &Vec::from_iter(0..self.layouts.len())), vec![1; rows.len()])
    }
}

impl KeyMatcher<'_> {
    /// Prefetches the long strings of the key of `row`.
    #[inline]
    pub(super) fn prefetch(&self, row: StoredRow<'_>) {
        for term in self.terms.iter().filter(|term| matches!(term.values, SoughtValues::Strings(_))) {
            if !self.codec.shape.is_stored_null(row, term.word) {
                self.codec.text.prefetch(stored_text(row, term.word));
            }
        }
    }

    /// Whether `row` has the key at the position `at`.
    #[inline(always)]
    pub(super) fn matches(&self, at: usize, row: StoredRow<'_>) -> bool {
        for &KeyTerm { word, nulls, ref values } in &self.terms {
            let is_null = nulls.get(at) == Some(&true);
            let is_equal = match values {
                _ if self.codec.shape.is_stored_null(row, word) != is_null => false,
                _ if is_null => true,
                SoughtValues::Words(words) => words[at] == row.word(word),
                SoughtValues::Strings(strings) => self.codec.text.is_key(stored_text(row, word), strings, at),
            };
            if !is_equal {
                return false;
            }
        }
        true
    }
}

fn words_of(layout: Layout) -> usize {
    if layout == Layout::Bytes { 2 } else { 1 }
}

#[inline(always)]
fn stored_text(row: StoredRow<'_>, word: usize) -> TextWords {
    [row.word(word), row.word(word + 1)]
}

#[inline]
fn text_mut(row: &mut [i64], word: usize) -> &mut TextWords {
    row[word..].first_chunk_mut().expect("a string has two words")
}

/// The strings in these `columns` of `row` that are not null, given the position of each column's first word.
#[inline]
fn texts_of(shape: RowShape, words: &[usize], columns: &[usize], row: &[i64]) -> impl Iterator<Item = TextWords> {
    let words = columns.iter().map(|&column| words[column]).filter(move |&word| !shape.is_null(row, word));
    words.map(|word| [row[word], row[word + 1]])
}
