//! One column of a chunk.
//!
//! Invariant: a null's slot holds zero or the empty string, so kernels may read it without looking at the mask.

use std::ops::Range;
use std::sync::Arc;

use crate::{Layout, Strings, ValueRef, prefetch, prefetch_start};

/// An immutable column of values. Cloning one is cheap.
#[derive(Clone, Debug)]
pub struct Column(ColumnBody);

#[derive(Clone, Debug)]
enum ColumnBody {
    /// Words without nulls, as most columns are. They take one allocation, and their length is known without reading it.
    Plain(Arc<[i64]>),
    Built(Arc<ColumnBuilder>),
}

/// The values of a column, whatever holds them.
#[derive(Clone, Copy)]
pub(crate) enum ValueSlice<'a> {
    Words(&'a [i64]),
    Strings(&'a Strings),
}

/// A column that is still growing.
#[derive(Clone, Debug)]
pub struct ColumnBuilder {
    pub(crate) values: Values,
    /// The null mask. It is empty until there is a null, and from then on as long as `values`.
    pub(crate) nulls: Vec<bool>,
}

#[derive(Clone, Debug)]
pub(crate) enum Values {
    Words(Vec<i64>),
    Strings(Strings),
}

impl Column {
    /// Builds a column from `values`, each of which must be null or have this `layout`.
    pub fn from_values<'a>(layout: Layout, values: impl IntoIterator<Item = ValueRef<'a>>) -> Self {
        let values = values.into_iter();
        let mut builder = ColumnBuilder::new(layout, values.size_hint().0);
        values.for_each(|value| builder.push(value));
        builder.finish()
    }

    /// Builds a column without nulls. It takes one allocation if `words` maps or zips slices and ranges.
    #[inline]
    pub fn from_words(words: impl Iterator<Item = i64>) -> Self {
        Self(ColumnBody::Plain(words.collect()))
    }

    /// Builds a column of `len` copies of `value`.
    pub fn repeat(layout: Layout, value: ValueRef<'_>, len: usize) -> Self {
        if let (Layout::Word, ValueRef::Word(word)) = (layout, value) {
            return Self::from_words(std::iter::repeat_n(word, len));
        }
        let mut builder = ColumnBuilder::new(layout, len);
        builder.extend_from(&Self::from_values(layout, [value]), std::iter::repeat_n(0, len));
        builder.finish()
    }

    /// Returns this column with additional nulls wherever the mask `nulls` is true.
    pub fn with_nulls(mut self, nulls: &[bool]) -> Self {
        assert_eq!(nulls.len(), self.len(), "a mask is as long as its column");
        if !nulls.contains(&true) {
            return self;
        }
        let builder = self.make_mut();
        match &mut builder.values {
            Values::Words(words) => words.iter_mut().zip(nulls).for_each(|(word, &null)| *word *= i64::from(!null)),
            Values::Strings(strings) => {
                *strings = strings.iter().zip(nulls).map(|(string, &null)| if null { &[] } else { string }).collect();
            }
        }
        builder.nulls.resize(nulls.len(), false);
        builder.nulls.iter_mut().zip(nulls).for_each(|(null, more)| *null |= more);
        self
    }

    /// How the column's values are stored.
    #[inline]
    pub fn layout(&self) -> Layout {
        match self.values() {
            ValueSlice::Words(_) => Layout::Word,
            ValueSlice::Strings(_) => Layout::Bytes,
        }
    }

    /// The number of values, including nulls.
    #[inline]
    pub fn len(&self) -> usize {
        match self.values() {
            ValueSlice::Words(words) => words.len(),
            ValueSlice::Strings(strings) => strings.len(),
        }
    }

    /// Whether the column has no values.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The values of a column whose layout is [`Layout::Word`].
    #[inline]
    pub fn words(&self) -> &[i64] {
        match self.values() {
            ValueSlice::Words(words) => words,
            ValueSlice::Strings(_) => panic!("a column of bytes was read as words"),
        }
    }

    /// The values of a column whose layout is [`Layout::Bytes`].
    #[inline]
    pub fn strings(&self) -> &Strings {
        match self.values() {
            ValueSlice::Strings(strings) => strings,
            ValueSlice::Words(_) => panic!("a column of words was read as bytes"),
        }
    }

    /// The null mask, or `None` if no value is null.
    #[inline]
    pub fn nulls(&self) -> Option<&[bool]> {
        match &self.0 {
            ColumnBody::Built(built) if !built.nulls.is_empty() => Some(&built.nulls),
            _ => None,
        }
    }

    /// Whether the value at `row` is null.
    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        matches!(&self.0, ColumnBody::Built(built) if built.nulls.get(row) == Some(&true))
    }

    /// Borrows the value at `row`.
    #[inline]
    pub fn get(&self, row: usize) -> ValueRef<'_> {
        match self.values() {
            _ if self.is_null(row) => ValueRef::Null,
            ValueSlice::Words(words) => ValueRef::Word(words[row]),
            ValueSlice::Strings(strings) => ValueRef::Bytes(strings.get(row)),
        }
    }

    /// Borrows each value in turn.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = ValueRef<'_>> {
        (0..self.len()).map(|row| self.get(row))
    }

    /// The values at `rows`, in that order.
    pub fn gather(&self, rows: &[u32]) -> Self {
        if let (ValueSlice::Words(words), None) = (self.values(), self.nulls()) {
            return Self::from_words(rows.iter().map(move |&row| words[row as usize]));
        }
        let mut builder = ColumnBuilder::new(self.layout(), rows.len());
        builder.extend_from(self, rows.iter().map(|&row| row as usize));
        builder.finish()
    }

    /// A copy of the values in a range of `rows`.
    pub(crate) fn slice(&self, rows: Range<usize>) -> Self {
        if let (ValueSlice::Words(words), None) = (self.values(), self.nulls()) {
            return Self(ColumnBody::Plain(words[rows].into()));
        }
        let mut builder = ColumnBuilder::new(self.layout(), rows.len());
        builder.extend_from_slice(self, rows);
        builder.finish()
    }

    /// Whether this column equals what [`gather`](Self::gather) would take from `source` at `rows`.
    pub fn equals_gathered(&self, source: &Self, rows: &[u32]) -> bool {
        fn all(rows: &[u32], same: impl Fn(usize, usize) -> bool) -> bool {
            rows.iter().enumerate().fold(true, |all, (this, &that)| all & same(this, that as usize))
        }
        assert_eq!(rows.len(), self.len(), "each value is compared with one of the source");
        let has_nulls = self.nulls().or(source.nulls()).is_some();
        (!has_nulls || all(rows, |this, that| self.is_null(this) == source.is_null(that)))
            && match self.values() {
                ValueSlice::Words(words) => {
                    let others = source.words();
                    all(rows, |this, that| words[this] == others[that])
                }
                ValueSlice::Strings(strings) => {
                    let others = source.strings();
                    all(rows, |this, that| strings.is_equal(this, others, that))
                }
            }
    }

    /// Clears the flag of each row whose value differs from the next row's. The last row has no flag.
    pub fn keep_if_next_is_equal(&self, flags: &mut [bool]) {
        fn keep<T: PartialEq>(flags: &mut [bool], values: &[T]) {
            flags.iter_mut().zip(values.windows(2)).for_each(|(flag, pair)| *flag &= pair[0] == pair[1]);
        }
        assert_eq!(flags.len(), self.len().saturating_sub(1), "each row but the last has a flag");
        keep(flags, self.nulls().unwrap_or_default());
        match self.values() {
            ValueSlice::Words(words) => keep(flags, words),
            ValueSlice::Strings(strings) => {
                for row in crate::positions_where(flags.iter().copied()).into_iter().map(|row| row as usize) {
                    flags[row] = strings.is_equal(row, strings, row + 1);
                }
            }
        }
    }

    /// Mixes each value into the hash of its row. Files and routing depend on this, so it must never change.
    pub fn mix_into(&self, hashes: &mut [u64]) {
        self.mix_with(hashes, xxhash_rust::xxh3::xxh3_64);
    }

    /// Like [`mix_into`](Self::mix_into), but with the given hash function for the strings that are not stored inline.
    pub(crate) fn mix_with(&self, hashes: &mut [u64], hash_string: impl Fn(&[u8]) -> u64) {
        match self.values() {
            ValueSlice::Words(words) => hashes.iter_mut().zip(words).for_each(|(hash, &word)| mix(hash, word as u64)),
            ValueSlice::Strings(strings) => {
                for (row, hash) in hashes.iter_mut().enumerate() {
                    match strings.inline(row) {
                        Some(short) => [short >> 64, short].into_iter().for_each(|half| mix(hash, half as u64)),
                        None => mix(hash, hash_string(strings.get(row))),
                    }
                }
            }
        }
        for (hash, _) in hashes.iter_mut().zip(self.nulls().unwrap_or_default()).filter(|&(_, &null)| null) {
            *hash = !*hash;
        }
    }

    /// The memory that the column keeps alive, including any that it shares with other columns.
    pub fn heap_bytes(&self) -> usize {
        self.nulls().map_or(0, <[bool]>::len)
            + match self.values() {
                ValueSlice::Words(words) => size_of_val(words),
                ValueSlice::Strings(strings) => strings.heap_bytes(),
            }
    }

    /// Prefetches what must be read to find the column's values.
    #[inline]
    pub(crate) fn prefetch_body(&self) {
        if let ColumnBody::Built(built) = &self.0 {
            prefetch(&**built);
        }
    }

    /// Prefetches the first of some `rows`.
    #[inline]
    pub(crate) fn prefetch_rows(&self, rows: &Range<usize>) {
        self.nulls().inspect(|nulls| prefetch_start(&nulls[rows.clone()]));
        match self.values() {
            ValueSlice::Words(words) => prefetch_start(&words[rows.clone()]),
            ValueSlice::Strings(strings) => strings.prefetch_views(rows.clone()),
        }
    }

    pub(crate) fn make_mut(&mut self) -> &mut ColumnBuilder {
        if let ColumnBody::Plain(words) = &self.0 {
            *self = words.to_vec().into();
        }
        let ColumnBody::Built(built) = &mut self.0 else { unreachable!("it was just made so") };
        Arc::make_mut(built)
    }

    #[inline]
    pub(crate) fn values(&self) -> ValueSlice<'_> {
        match &self.0 {
            ColumnBody::Plain(words) => ValueSlice::Words(words),
            ColumnBody::Built(built) => match &built.values {
                Values::Words(words) => ValueSlice::Words(words),
                Values::Strings(strings) => ValueSlice::Strings(strings),
            },
        }
    }
}

impl ColumnBuilder {
    /// Starts an empty column with room for `capacity` values.
    pub fn new(layout: Layout, capacity: usize) -> Self {
        let values = match layout {
            Layout::Word => Values::Words(Vec::with_capacity(capacity)),
            Layout::Bytes => Values::Strings(Strings::with_capacity(capacity)),
        };
        Self { values, nulls: Vec::new() }
    }

    /// How the column's values are stored.
    pub fn layout(&self) -> Layout {
        match self.values {
            Values::Words(_) => Layout::Word,
            Values::Strings(_) => Layout::Bytes,
        }
    }

    /// The number of values appended so far.
    pub fn len(&self) -> usize {
        match &self.values {
            Values::Words(words) => words.len(),
            Values::Strings(strings) => strings.len(),
        }
    }

    /// Whether no value has been appended yet.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Appends `value`. It panics unless the value is null or has the column's layout.
    #[inline]
    pub fn push(&mut self, value: ValueRef<'_>) {
        if value == ValueRef::Null || !self.nulls.is_empty() {
            self.nulls.resize(self.len(), false);
            self.nulls.push(value == ValueRef::Null);
        }
        match (&mut self.values, value) {
            (Values::Words(words), ValueRef::Word(word)) => words.push(word),
            (Values::Words(words), ValueRef::Null) => words.push(0),
            (Values::Strings(strings), ValueRef::Bytes(bytes)) => strings.push(bytes),
            (Values::Strings(strings), ValueRef::Null) => strings.push(&[]),
            _ => panic!("{value:?} does not have its column's layout"),
        }
    }

    /// Appends the values at `rows` in `source`.
    pub fn extend_from(&mut self, source: &Column, rows: impl Iterator<Item = usize> + Clone) {
        let start = self.len();
        match &mut self.values {
            Values::Words(words) => {
                let source = source.words();
                words.extend(rows.clone().map(move |row| source[row]));
            }
            Values::Strings(strings) => strings.extend_from(source.strings(), rows.clone()),
        }
        self.extend_nulls(start, source.nulls().map(|nulls| rows.map(|row| nulls[row])));
    }

    /// Appends the values in a contiguous range of `rows` in `source`.
    pub fn extend_from_slice(&mut self, source: &Column, rows: Range<usize>) {
        let start = self.len();
        match &mut self.values {
            Values::Words(words) => words.extend_from_slice(&source.words()[rows.clone()]),
            Values::Strings(strings) => strings.extend_from(source.strings(), rows.clone()),
        }
        self.extend_nulls(start, source.nulls().map(|nulls| nulls[rows].iter().copied()));
    }

    /// Freezes the column, so that it can be shared.
    pub fn finish(mut self) -> Column {
        if !self.nulls.contains(&true) {
            self.nulls = Vec::new();
        }
        if let Values::Strings(strings) = &mut self.values {
            *strings = std::mem::take(strings).shared();
        }
        Column(ColumnBody::Built(Arc::new(self)))
    }

    /// Brings the mask up to date with the values that were appended from `start` on.
    pub(crate) fn extend_nulls(&mut self, start: usize, nulls: Option<impl Iterator<Item = bool>>) {
        match nulls {
            Some(nulls) => {
                self.nulls.resize(start, false);
                self.nulls.extend(nulls);
            }
            None if self.nulls.is_empty() => {}
            None => self.nulls.resize(self.len(), false),
        }
    }
}

impl From<Vec<i64>> for Column {
    fn from(words: Vec<i64>) -> Self {
        ColumnBuilder { values: Values::Words(words), nulls: Vec::new() }.finish()
    }
}

impl From<Strings> for Column {
    fn from(strings: Strings) -> Self {
        ColumnBuilder { values: Values::Strings(strings), nulls: Vec::new() }.finish()
    }
}

impl PartialEq for Column {
    fn eq(&self, other: &Self) -> bool {
        self.layout() == other.layout() && self.iter().eq(other.iter())
    }
}

impl Eq for Column {}

/// Mixes `word` into `hash` with two rounds of folded multiplication. With one round, consecutive keys leave patterns
/// in the low bits.
#[inline]
fn mix(hash: &mut u64, word: u64) {
    let fold = |value: u64, odd: u64| {
        let product = u128::from(value) * u128::from(odd);
        (product >> 64) as u64 ^ product as u64
    };
    *hash = fold(fold(*hash ^ word ^ 0x2545_f491_4f6c_dd1d, 0x9e37_79b9_7f4a_7c15), 0xd6e8_feb8_6659_fd93);
}
